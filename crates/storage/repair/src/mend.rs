//! Replaces single copies that are damaged, forged or missing (rule 3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_custodian::{Rescue, Rescuer};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::store::StoreError;
use keyfall_types::{ChunkId, GroupId};
use tokio::time::sleep;

use crate::Repair;
use crate::wire::Content;

const RETRY_DAMAGED: Duration = Duration::from_secs(5);

impl Repair {
    /// Tries each peer, and returns the chunks that none of them could supply with that digest.
    async fn mend(&self, group: GroupId, mut wanted: Vec<Content>) -> Vec<ChunkId> {
        let view = self.member.view();
        let members = view.groups.get(&group).into_iter().flat_map(|group| group.nodes());
        let is_lacking = |wanted: &Content| !self.store.has(group, wanted.chunk);
        wanted.retain(is_lacking);
        for peer in self.peers_among(members) {
            if let Err(error) = self.copy_from(peer, group, &wanted).await {
                tracing::debug!(%group, %peer, %error, "a peer did not supply copies");
            }
            wanted.retain(is_lacking);
        }
        wanted.into_iter().map(|wanted| wanted.chunk).collect()
    }

    /// The index still knows the digest of a damaged copy.
    async fn replace(&self, group: GroupId, damaged: Vec<ChunkId>) -> Vec<ChunkId> {
        let entries = damaged.into_iter().filter_map(|chunk| self.store.entry(group, chunk));
        self.mend(group, entries.map(Content::from).collect()).await
    }

    pub(crate) async fn mend_damage(&self) {
        let mut ownerless_since = BTreeMap::new();
        loop {
            let mut ownerless = Vec::new();
            for (group, chunks) in by_group(self.store.damaged()) {
                for chunk in &chunks {
                    // The failure may have passed.
                    self.store.check(group, *chunk).await.ok();
                }
                let beyond_peers = self.replace(group, chunks).await;
                let headers = self.store.headers(group, &beyond_peers).await;
                let named: BTreeSet<_> = headers.iter().map(|header| header.chunk.id).collect();
                let unnamed = beyond_peers.into_iter().filter(|chunk| !named.contains(chunk));
                ownerless.extend(unnamed.map(|chunk| (group, chunk)));
                if let Err(error) = self.drop_condemned(headers).await {
                    tracing::debug!(%group, %error, "cannot tell whether damaged copies are garbage");
                }
            }
            self.give_up_ownerless(ownerless, &mut ownerless_since).await;
            if self.store.damaged().is_empty() {
                self.store.damage_found().await;
            } else {
                sleep(RETRY_DAMAGED).await;
            }
        }
    }

    /// The survey's digests are the catalog's, so a copy here with another digest is forged.
    pub(crate) async fn mend_for_survey(&self, chunks: Vec<ChunkRef>) -> Result<(), StoreError> {
        let forged_here = |chunk: &ChunkRef| {
            let digest = self.store.entry(chunk.group, chunk.id)?.digest;
            (digest != chunk.digest.into()).then_some((chunk.group, chunk.id, digest))
        };
        self.store.drop_matching(&chunks.iter().filter_map(forged_here).collect::<Vec<_>>()).await;
        for (group, wanted) in by_group(chunks.iter().map(|c| (c.group, Content::from(*c)))) {
            self.mend(group, wanted).await;
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Rescuer for Repair {
    async fn rescue(&self, group: GroupId, chunk: ChunkId, owner: Option<Owner>) -> Rescue {
        if self.replace(group, vec![chunk]).await.is_empty() {
            return Rescue::Replaced;
        }
        if owner.is_none() {
            return Rescue::NoGoodCopy;
        }
        match self.condemned_among(self.store.headers(group, &[chunk]).await).await.as_deref() {
            Ok([_]) => Rescue::Condemned,
            _ => Rescue::NoGoodCopy,
        }
    }
}

fn by_group<T>(copies: impl IntoIterator<Item = (GroupId, T)>) -> BTreeMap<GroupId, Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (group, copy) in copies {
        groups.entry(group).or_default().push(copy);
    }
    groups
}
