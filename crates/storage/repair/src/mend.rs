//! Replaces single copies that are damaged, forged or missing (rule 3).

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_custodian::{Rescue, Rescuer};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::store::StoreError;
use keyfall_types::{ChunkId, GroupId};
use tokio::time::sleep;

use crate::Repair;

const RETRY_DAMAGED: Duration = Duration::from_secs(5);

impl Repair {
    /// Tries each peer, and returns the chunks that none of them could supply.
    async fn mend(&self, group: GroupId, mut chunks: Vec<ChunkId>) -> Vec<ChunkId> {
        let view = self.member.view();
        let members = view.groups.get(&group).into_iter().flat_map(|group| group.nodes());
        let is_lacking = |chunk: &ChunkId| !self.store.has(group, *chunk);
        chunks.retain(is_lacking);
        for peer in self.peers_among(members) {
            if let Err(error) = self.copy_from(peer, group, chunks.clone()).await {
                tracing::debug!(%group, %peer, %error, "a peer did not supply copies");
            }
            chunks.retain(is_lacking);
        }
        chunks
    }

    pub(crate) async fn mend_damage(&self) {
        loop {
            for (group, chunks) in by_group(self.store.damaged()) {
                let beyond_peers = self.mend(group, chunks).await;
                let headers = self.store.headers(group, &beyond_peers).await;
                if let Err(error) = self.drop_condemned(headers).await {
                    tracing::debug!(%group, %error, "cannot tell whether damaged copies are garbage");
                }
            }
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
            let headers = self.store.headers(group, &chunks).await;
            let forged: Vec<_> = headers
                .iter()
                .filter(|header| digests.get(&header.chunk.id) != Some(&header.chunk.digest))
                .map(|header| (group, header.chunk.id))
                .collect();
            self.store.drop_copies(&forged).await;
            self.mend(group, chunks).await;
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Rescuer for Repair {
    async fn rescue(&self, group: GroupId, chunk: ChunkId, owner: Option<Owner>) -> Rescue {
        if self.mend(group, vec![chunk]).await.is_empty() {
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
