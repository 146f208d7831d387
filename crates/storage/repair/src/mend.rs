//! Replaces single copies that are damaged, forged or missing (rule 3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use keyfall_custodian::{Rescue, Rescuer};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::store::StoreError;
use keyfall_proto::view::COPIES;
use keyfall_types::{ChunkId, Digest, GroupId};
use tokio::time::{Instant, sleep};

use crate::wire::FetchCopies;
use crate::{Repair, SLOW_CALL};

const RETRY_DAMAGED: Duration = Duration::from_secs(5);

impl Repair {
    /// Tries each peer, and returns the chunks that none of them could supply. Where the catalog's
    /// digest is in `digests`, a copy with another counts as none, whether it was here or is a peer's.
    async fn mend(
        &self,
        group: GroupId,
        mut chunks: Vec<ChunkId>,
        digests: &BTreeMap<ChunkId, Digest>,
    ) -> Vec<ChunkId> {
        let view = self.member.view();
        let members = view.groups.get(&group).into_iter().flat_map(|group| group.nodes());
        let is_lacking = |chunk: &ChunkId| !self.store.has(group, *chunk);
        self.drop_forged(group, &chunks, digests).await;
        chunks.retain(is_lacking);
        for peer in self.peers_among(members) {
            if let Err(error) = self.copy_from(peer, group, chunks.clone()).await {
                tracing::debug!(%group, %peer, %error, "a peer did not supply copies");
            }
            self.drop_forged(group, &chunks, digests).await;
            chunks.retain(is_lacking);
        }
        chunks
    }

    async fn drop_forged(
        &self,
        group: GroupId,
        chunks: &[ChunkId],
        digests: &BTreeMap<ChunkId, Digest>,
    ) {
        if digests.is_empty() {
            return;
        }
        let headers = self.store.headers(group, chunks).await;
        let forged: Vec<_> = headers
            .iter()
            .filter(|header| digests.get(&header.chunk.id) != Some(&header.chunk.digest))
            .map(|header| (group, header.chunk.id))
            .collect();
        self.store.drop_copies(&forged).await;
    }

    /// Whether every other member is a witness, and has no copy of the chunk, sound or damaged.
    ///
    /// A copy whose head is damaged names no owner, so no range can condemn it. It can never be
    /// opened either, and if it is the only one, its chunk was never acknowledged or is garbage.
    /// Were it live after all, the survey would still block destruction and name its object.
    async fn is_only_here(&self, id: GroupId, chunk: ChunkId) -> bool {
        let view = self.member.view();
        let Some(group) = view.groups.get(&id) else { return false };
        let lacks_it = async |peer| {
            let fetch = FetchCopies { group: id, chunks: vec![chunk] };
            self.net.call(peer, fetch, SLOW_CALL).await == Ok(vec![Err(StoreError::NotHere)])
        };
        let answers = join_all(self.peers_among(group.witnesses()).into_iter().map(lacks_it)).await;
        group.has_member(self.net.me())
            && answers == [true; COPIES - 1]
            && self.member.view().groups.get(&id) == Some(group)
            && !self.store.has(id, chunk)
    }

    /// `since` says when each such copy was first found. Read errors may pass, so a copy is given
    /// as long to come back as a silent node is.
    async fn give_up_headless(
        &self,
        copies: Vec<(GroupId, ChunkId)>,
        since: &mut BTreeMap<(GroupId, ChunkId), Instant>,
    ) {
        let first_found = |copy| (copy, since.get(&copy).copied().unwrap_or_else(Instant::now));
        *since = copies.into_iter().map(first_found).collect();
        let patience = self.member.view().settings.evict_after;
        for (&(group, chunk), found) in &*since {
            if found.elapsed() >= patience && self.is_only_here(group, chunk).await {
                tracing::warn!(%group, %chunk, "dropping an unreadable copy that no peer knows of");
                self.store.drop_copies(&[(group, chunk)]).await;
            }
        }
    }

    pub(crate) async fn mend_damage(&self) {
        let mut headless_since = BTreeMap::new();
        loop {
            let mut headless = Vec::new();
            for (group, chunks) in by_group(self.store.damaged()) {
                let beyond_peers = self.mend(group, chunks, &BTreeMap::new()).await;
                let headers = self.store.headers(group, &beyond_peers).await;
                let named: BTreeSet<_> = headers.iter().map(|header| header.chunk.id).collect();
                let unnamed = beyond_peers.into_iter().filter(|chunk| !named.contains(chunk));
                headless.extend(unnamed.map(|chunk| (group, chunk)));
                if let Err(error) = self.drop_condemned(headers).await {
                    tracing::debug!(%group, %error, "cannot tell whether damaged copies are garbage");
                }
            }
            self.give_up_headless(headless, &mut headless_since).await;
            if self.store.damaged().is_empty() {
                self.store.damage_found().await;
            } else {
                sleep(RETRY_DAMAGED).await;
            }
        }
    }

    /// The survey's digests are the catalog's, so a copy here with another digest is forged.
    pub(crate) async fn mend_for_survey(&self, chunks: Vec<ChunkRef>) -> Result<(), StoreError> {
        let digests: BTreeMap<_, _> = chunks.iter().map(|chunk| (chunk.id, chunk.digest)).collect();
        for (group, chunks) in by_group(chunks.iter().map(|chunk| (chunk.group, chunk.id))) {
            self.mend(group, chunks, &digests).await;
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Rescuer for Repair {
    async fn rescue(&self, group: GroupId, chunk: ChunkId, owner: Option<Owner>) -> Rescue {
        if self.mend(group, vec![chunk], &BTreeMap::new()).await.is_empty() {
            return Rescue::Replaced;
        }
        let Some(owner) = owner else { return Rescue::NoGoodCopy };
        match self.catalog.condemned(vec![(chunk, owner)]).await.as_deref() {
            Ok([true]) => Rescue::Condemned,
            _ => Rescue::NoGoodCopy,
        }
    }
}

fn by_group(
    copies: impl IntoIterator<Item = (GroupId, ChunkId)>,
) -> BTreeMap<GroupId, Vec<ChunkId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (group, chunk) in copies {
        groups.entry(group).or_default().push(chunk);
    }
    groups
}
