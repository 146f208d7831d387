//! Replaces single copies that are damaged, forged or missing (rule 3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::store::StoreError;
use keyfall_proto::write_off::Found;
use keyfall_sched::{Class, Next, Task};
use keyfall_store::{Admission, Unmended};
use keyfall_types::{Backoff, ChunkId, GroupId};
use tokio::time::Instant;

use crate::wire::Content;
use crate::{Repair, RepairError};

pub(crate) struct Mend {
    repair: Repair,
    ownerless_since: BTreeMap<(GroupId, ChunkId), Instant>,
}

impl Mend {
    pub fn new(repair: Repair) -> Self {
        Self { repair, ownerless_since: BTreeMap::new() }
    }
}

impl Task for Mend {
    const NAME: &'static str = "mend";
    const CLASS: Class = Class::Rebuild;
    const RETRY: Backoff = Backoff::between(Duration::from_millis(500), Duration::from_secs(5));
    type Error = RepairError;

    async fn step(&mut self) -> Result<Next, RepairError> {
        let (repair, mut ownerless) = (&self.repair, Vec::new());
        for (group, chunks) in repair.damaged_by_group() {
            ownerless.extend(repair.mend_damaged(group, chunks).await.map(|chunk| (group, chunk)));
        }
        repair.let_go_of_damaged_strays().await;
        let mut unmended = BTreeMap::new();
        for (group, chunks) in repair.damaged_by_group() {
            let found = repair.unmended_among(group, &chunks).await.into_iter();
            unmended.extend(found.map(|(chunk, why)| ((group.origin(), chunk), why)));
        }
        let lost = unmended.iter().filter(|(_, why)| **why == Unmended::Lost);
        repair.drop_written_off(&lost.map(|(copy, _)| *copy).collect()).await;
        repair.store.set_unmended(unmended);
        repair.give_up_ownerless(ownerless, &mut self.ownerless_since).await;
        match repair.store.damaged().len() {
            0 => Ok(Next::Wait),
            left => Err(RepairError::Damaged(left)),
        }
    }

    async fn wait(&mut self) {
        self.repair.store.damage_found().await;
    }
}

impl Repair {
    /// The task of a group that is due back makes no hand-over, which would do this too.
    async fn let_go_of_damaged_strays(&self) {
        let view = self.member.view();
        let due_back = &view.condition(self.net.me()).groups_due_back;
        for id in self.damaged_by_group().into_keys().filter(|id| due_back.contains_key(id)) {
            if let Some(group) = view.groups.get(&id).filter(|it| !it.is_held_on(self.net.me())) {
                let takers = self.offer(id, group).await.unwrap_or_default();
                self.drop_damaged_strays(id, group, &takers).await;
            }
        }
    }

    /// A damaged record would keep its segment, and with it the revoked key.
    async fn drop_written_off(&self, lost: &BTreeSet<(GroupId, ChunkId)>) {
        if lost.is_empty() {
            return;
        }
        let written_off = self.member.view().written_off_chunks();
        for &(group, chunk) in lost.iter().filter(|(_, chunk)| written_off.contains(chunk)) {
            // A disk that has come back since may have a sound record that it cannot read just now.
            if self.store.search_for(&[chunk]).await == [Found::NoCopy] {
                tracing::warn!(%group, %chunk, "dropping the damaged copy of a chunk that is written off");
                self.store.drop_copies(&[(group, chunk)]).await;
            }
        }
    }

    /// Tries each peer, and returns the chunks that none of them could supply with that digest.
    async fn mend(&self, group: GroupId, mut wanted: Vec<Content>) -> Vec<ChunkId> {
        let view = self.member.view();
        let members =
            view.groups.get(&group).into_iter().flat_map(|group| {
                group.nodes().chain(group.deputies.iter().map(|deputy| deputy.node))
            });
        let is_lacking = |wanted: &Content| !self.store.has(group, wanted.chunk);
        wanted.retain(is_lacking);
        for peer in self.peers_among(members) {
            if let Err(error) = self.copy_from(peer, group, &wanted, Admission::Mend).await {
                tracing::debug!(%group, %peer, %error, "a peer did not supply copies");
            }
            wanted.retain(is_lacking);
        }
        wanted.into_iter().map(|wanted| wanted.chunk).collect()
    }

    /// Reads each again, or else replaces it, or else asks whether it is garbage. Returns those
    /// that are left and name no owner.
    async fn mend_damaged(
        &self,
        group: GroupId,
        chunks: Vec<ChunkId>,
    ) -> impl Iterator<Item = ChunkId> + use<> {
        for chunk in &chunks {
            self.store.check(group, *chunk).await.ok();
        }
        // The index still knows the digest of a damaged copy.
        let entries = chunks.into_iter().filter_map(|chunk| self.store.entry(group, chunk));
        let beyond_peers = self.mend(group, entries.map(Content::from).collect()).await;
        let headers = self.store.headers(group, &beyond_peers).await;
        let named: BTreeSet<_> = headers.iter().map(|header| header.chunk.id).collect();
        if let Err(error) = self.drop_condemned(headers).await {
            tracing::debug!(%group, %error, "cannot tell whether damaged copies are garbage");
        }
        beyond_peers.into_iter().filter(move |chunk| !named.contains(chunk))
    }

    /// The survey's digests are the catalog's, so a copy here with another digest is forged.
    pub(crate) async fn mend_for_survey(&self, chunks: Vec<ChunkRef>) -> Result<(), StoreError> {
        let forged_here = |chunk: &ChunkRef| {
            let digest = self.store.entry(chunk.group, chunk.id)?.digest;
            (digest != chunk.digest.into()).then_some((chunk.group, chunk.id, digest))
        };
        self.store.drop_matching(&chunks.iter().filter_map(forged_here).collect::<Vec<_>>()).await;
        let wanted = chunks.iter().map(|chunk| (chunk.narrowest_group(), Content::from(*chunk)));
        for (group, wanted) in self.by_group(wanted) {
            self.mend(group, wanted).await;
        }
        Ok(())
    }

    fn damaged_by_group(&self) -> BTreeMap<GroupId, Vec<ChunkId>> {
        let damaged = self.store.damaged().into_iter();
        self.by_group(damaged.map(|(origin, chunk)| (origin.narrowed_to(chunk), chunk)))
    }

    /// Each copy comes with its narrowest group.
    fn by_group<T>(&self, copies: impl Iterator<Item = (GroupId, T)>) -> BTreeMap<GroupId, Vec<T>> {
        let (view, mut groups) = (self.member.view(), BTreeMap::<_, Vec<_>>::new());
        for (narrowest, copy) in copies {
            let id = view.group_containing(narrowest).map_or(narrowest.origin(), |(id, _)| id);
            groups.entry(id).or_default().push(copy);
        }
        groups
    }
}
