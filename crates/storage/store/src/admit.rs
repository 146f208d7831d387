//! Takes records from outside through the door to the appender, and waits out a group's last ones.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use keyfall_proto::chunk::{ChunkRef, Record, RecordHeader};
use keyfall_proto::store::StoreError;
use keyfall_proto::view::ClusterView;
use keyfall_sched::Class;
use keyfall_types::{ChunkId, GroupEpoch, GroupId};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::append::Append;
use crate::door::{Admission, Entrant};
use crate::format::SegmentKey;
use crate::format::record::Head;
use crate::space::Need;
use crate::store::Store;

const EPOCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The chunks that [`Store::admit_if_lacking`] is appending.
pub(crate) type Arriving = watch::Sender<BTreeSet<ChunkId>>;

struct Arrival<'a>(&'a Arriving, ChunkId);

impl<'a> Arrival<'a> {
    async fn after_any_other(arriving: &'a Arriving, chunk: ChunkId) -> Self {
        while !arriving.send_if_modified(|chunks| chunks.insert(chunk)) {
            _ = arriving.subscribe().wait_for(|chunks| !chunks.contains(&chunk)).await;
        }
        Self(arriving, chunk)
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|chunks| _ = chunks.remove(&self.1));
    }
}

fn head_of(header: RecordHeader, ciphertext: &[u8]) -> Result<Head, StoreError> {
    let too_long = || StoreError::Invalid("its chunk or its object's name is too long".into());
    Some(Head::new(header, ciphertext)).filter(Head::is_within_limits).ok_or_else(too_long)
}

impl Store {
    /// Stores a record from outside, in place of any earlier copy. Returns once it is synced.
    pub async fn admit(&self, record: Record, admission: Admission) -> Result<(), StoreError> {
        let head = head_of(record.header, &record.ciphertext)?;
        if !matches!(admission, Admission::Write { .. }) {
            self.0.scheduler.turn(Class::Rebuild, head.record_len()).await;
        }
        self.append(head, record.ciphertext, admission).await
    }

    /// The same for a repair, unless a sound copy has come by the time that it has its turn. A move
    /// may wait for that while the same chunk is fetched as part of a job's share.
    pub async fn admit_if_lacking(
        &self,
        group: GroupId,
        record: Record,
        admission: Admission,
        class: Class,
    ) -> Result<(), StoreError> {
        let (chunk, head) = (record.header.chunk.id, head_of(record.header, &record.ciphertext)?);
        let _first = (class != Class::Move).then(|| self.0.scheduler.go_before_moves());
        // Not held while it waits for its sync, or few records would share one.
        self.0.scheduler.turn(class, head.record_len()).await;
        let _arrival = Arrival::after_any_other(&self.0.arriving, chunk).await;
        if self.has(group, chunk) {
            return Ok(());
        }
        self.append(head, record.ciphertext, admission).await
    }

    async fn append(
        &self,
        head: Head,
        body: Bytes,
        admission: Admission,
    ) -> Result<(), StoreError> {
        let (bytes, is_client) = (head.record_len(), matches!(admission, Admission::Write { .. }));
        let need = self.need_of(&head.header.chunk, admission);
        let from_outside =
            Some((head.header.chunk.narrowest_group(), head.header.shard, admission));
        let key = SegmentKey::of(&head.header);
        let pass = self.0.door.enter(Entrant { key, from_outside, bytes })?;
        let (began, (done, outcome)) = (Instant::now(), oneshot::channel());
        self.0.append(Append { head, body, is_clients: is_client, need, pass, done });
        let outcome = outcome.await.expect("the appender answers every record");
        if is_client {
            self.0.scheduler.record_request(began.elapsed());
        }
        outcome
    }

    fn need_of(&self, chunk: &ChunkRef, admission: Admission) -> Need {
        let member = &self.0.member;
        let is_member =
            || member.view().group_of(chunk).is_some_and(|it| it.has_member(member.me()));
        match admission {
            Admission::Mend if self.entry(chunk.group, chunk.id).is_some() => Need::Replacement,
            Admission::Mend => Need::MissingCopy,
            Admission::Repair if !is_member() => Need::MovedCopy,
            Admission::Repair | Admission::Write { .. } => Need::NewData,
        }
    }

    /// Returns once the view has the group at `epoch` or later, and every write that was admitted
    /// under an earlier one has finished (rule 10).
    pub async fn drain_writes(&self, group: GroupId, epoch: GroupEpoch) -> Result<(), StoreError> {
        let mut views = self.0.member.watch();
        let is_reached =
            |view: &ClusterView| view.groups.get(&group).is_some_and(|it| it.epoch >= epoch);
        let decided = views.wait_for(|view| is_reached(view) || view.has_split(group));
        let view = timeout(EPOCH_TIMEOUT, decided);
        if !view.await.is_ok_and(|view| view.is_ok_and(|view| is_reached(&view))) {
            return Err(StoreError::GroupChanged(self.0.member.view().revision));
        }
        self.0.door.drain_group(group, epoch).await;
        Ok(())
    }
}
