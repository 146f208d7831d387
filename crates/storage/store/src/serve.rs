//! The calls that other nodes make of the store. The custodian serves reads.

use std::collections::BTreeSet;

use keyfall_net::Net;
use keyfall_proto::chunk::{ChunkRef, RecordHeader};
use keyfall_proto::operator::GetBytesByVersion;
use keyfall_proto::store::{ConfirmCopies, DropCopies, PutCopy, StoreError, VersionsInUse};
use keyfall_proto::write_off::SearchForCopies;
use keyfall_types::NodeId;

use crate::bulk::ENTRIES_PER_LOCK;
use crate::door::Admission;
use crate::format::SegmentKey;
use crate::store::Store;

impl Store {
    /// `observe_write` is told the sender and the header of each client's write.
    pub fn serve(
        &self,
        net: &Net,
        observe_write: impl Fn(NodeId, &RecordHeader) + Send + Sync + 'static,
    ) {
        let store = self.clone();
        net.handle(move |peer, call: PutCopy| {
            observe_write(peer.node, &call.record.header);
            store.clone().put(call)
        });
        let store = self.clone();
        net.handle(move |_, GetBytesByVersion(tenant)| {
            let mut bytes = std::collections::BTreeMap::<_, u64>::new();
            for info in store.segment_infos().iter().filter(|it| it.name.key.tenant == tenant) {
                *bytes.entry(info.name.key.version).or_default() +=
                    info.file_bytes.saturating_sub(info.hole_bytes);
            }
            std::future::ready(bytes.into_iter().collect())
        });
        let store = self.clone();
        net.handle(move |_, VersionsInUse| {
            let keys = store.segment_infos().into_iter().map(|info| info.name.key);
            let versions: BTreeSet<_> = keys.map(|key| (key.tenant, key.version)).collect();
            std::future::ready(versions.into_iter().collect())
        });
        let store = self.clone();
        net.handle(move |_, call: ConfirmCopies| store.clone().witness(call));
        let store = self.clone();
        net.handle(move |_, SearchForCopies(chunks)| {
            let store = store.clone();
            async move { (store.0.member.incarnation(), store.search_for(&chunks).await) }
        });
        let store = self.clone();
        net.handle(move |_, call: DropCopies| {
            let store = store.clone();
            async move {
                store.drop_copies(&call.chunks).await;
                Ok(())
            }
        });
    }

    async fn put(self, put: PutCopy) -> Result<(), StoreError> {
        let PutCopy { record, epoch, revision, data_key } = put;
        let (chunk, owner) = (record.header.chunk, record.header.owner.clone());
        if let Some(key) = data_key {
            self.0.hold_data_key(chunk.id, SegmentKey::of(&record.header), key);
        }
        self.0.member.catch_up(revision).await;
        let admitted = self.admit(record, Admission::Write { epoch }).await;
        let data_key = self.0.take_held_data_key(chunk.id);
        admitted?;
        self.0.latest_writes.note(chunk, owner);
        if let Some((entry, key)) = self.entry(chunk.group, chunk.id).zip(data_key) {
            self.keep_data_keys(entry.segment, &[(entry.offset, key)]);
        }
        Ok(())
    }

    async fn witness(self, call: ConfirmCopies) -> Result<Vec<bool>, StoreError> {
        let member = &self.0.member;
        let view = member.catch_up(call.revision).await;
        // A node that is behind might not know that a key is revoked.
        if view.revision < call.revision {
            return Err(StoreError::GroupChanged(view.revision));
        }
        let is_witness = |chunk: &ChunkRef| {
            view.group_of(chunk).is_some_and(|group| {
                group.witnesses().any(|node| node == member.me())
                    || group.has_deputy_on(member.me())
                    || group.has_member(member.me())
                        && group.lets_unfilled_confirm(call.accepts_revoked)
            })
        };
        let mut answers = Vec::with_capacity(call.chunks.len());
        for slice in call.chunks.chunks(ENTRIES_PER_LOCK) {
            let held = self.confirm_in(&view, slice, call.accepts_revoked);
            answers.extend(slice.iter().zip(held).map(|(chunk, held)| held && is_witness(chunk)));
            tokio::task::yield_now().await;
        }
        Ok(answers)
    }
}
