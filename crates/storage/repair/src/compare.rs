//! Finds the copies that a peer has and this node lacks, and takes them.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::chunk::{ChunkRef, RecordHeader};
use keyfall_proto::view::ShardId;
use keyfall_store::Admission;
use keyfall_types::{ChunkId, GroupEpoch, GroupId, NodeId};

use crate::obtain::Withheld;
use crate::wire::{
    CompareCopies, Comparison, Content, DescribeCopies, DropCondemned, ListCopies, ListedCopy,
};
use crate::{QUICK_CALL, Repair, RepairError, SLOW_CALL};

/// A thirty-second of a group at a time: about 200 KB of ids and digests on a full node.
pub const SLICES_PER_LIST: usize = 8;
const LISTS_AT_ONCE: usize = 3;
const HEADERS_PER_CALL: usize = 1024;

/// Which of a peer's chunks to take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Take {
    /// Garbage too, which is rare and harmless. A fill then needs the catalog only if two copies
    /// of a chunk disagree.
    Everything,
    /// Those that their range has not condemned. The peer is told to drop the others.
    Uncondemned,
}

impl Repair {
    pub(crate) async fn compare_with(
        &self,
        peer: NodeId,
        group: GroupId,
        epoch: GroupEpoch,
    ) -> Result<Comparison, RepairError> {
        let summary = self.store.summary(group).to_vec();
        Ok(self.net.call(peer, CompareCopies { group, epoch, summary }, QUICK_CALL).await??)
    }

    /// On success this node has every wanted chunk that `peer` had in `slices`, except those that
    /// are returned, which the peer could not supply.
    pub(crate) async fn pull(
        &self,
        peer: NodeId,
        group: GroupId,
        slices: &[u8],
        take: Take,
    ) -> Result<Vec<Withheld>, RepairError> {
        let lists: Vec<_> = slices.chunks(SLICES_PER_LIST).map(<[u8]>::to_vec).collect();
        let pulls = stream::iter(lists).map(|slices| self.pull_list(peer, group, slices, take));
        pulls.buffer_unordered(LISTS_AT_ONCE).try_concat().await
    }

    async fn pull_list(
        &self,
        peer: NodeId,
        group: GroupId,
        slices: Vec<u8>,
        take: Take,
    ) -> Result<Vec<Withheld>, RepairError> {
        let listed = self.net.call(peer, ListCopies { group, slices }, SLOW_CALL).await?;
        let (mut lacking, mut rivals) = (Vec::new(), Vec::new());
        for ListedCopy { content, is_damaged, .. } in listed {
            match self.sound_content(group, content.chunk) {
                None => lacking.push(content),
                Some(mine) if mine != content && !is_damaged => rivals.push(content),
                // What this node has is another seat's shard.
                Some(mine) if mine == content && !self.store.has(group, mine.chunk) => {
                    lacking.push(content)
                }
                Some(_) => {}
            }
        }
        if take == Take::Uncondemned {
            lacking = self.weed_out_condemned(peer, group, lacking).await?;
        }
        // Of two copies with different digests one is forged, and only their range knows which.
        if !rivals.is_empty() {
            let chunks: Vec<_> = rivals.iter().map(|rival| rival.chunk).collect();
            self.drop_condemned(self.store.headers(group, &chunks).await).await?;
            rivals = self.weed_out_condemned(peer, group, rivals).await?;
            lacking.extend(&rivals);
        }
        let withheld = self.copy_from(peer, group, &lacking, Admission::Repair).await?;
        let is_disputed = |theirs: &&Content| {
            self.sound_content(group, theirs.chunk).is_some_and(|mine| mine != **theirs)
        };
        match lacking.iter().find(is_disputed) {
            Some(disputed) => Err(RepairError::Disputed(disputed.chunk)),
            None => Ok(withheld),
        }
    }

    /// What `peer` has in `slices`, and believes to be sound.
    pub(crate) async fn list_sound(
        &self,
        peer: NodeId,
        group: GroupId,
        slices: &[u8],
    ) -> Result<BTreeMap<Content, ShardId>, RepairError> {
        let mut sound = BTreeMap::new();
        for slices in slices.chunks(SLICES_PER_LIST) {
            let list = ListCopies { group, slices: slices.to_vec() };
            let listed = self.net.call(peer, list, SLOW_CALL).await?.into_iter();
            sound.extend(listed.filter(|copy| !copy.is_damaged).map(|it| (it.content, it.shard)));
        }
        Ok(sound)
    }

    fn sound_content(&self, group: GroupId, chunk: ChunkId) -> Option<Content> {
        self.store.entry(group, chunk).filter(|entry| !entry.is_damaged()).map(Content::from)
    }

    async fn weed_out_condemned(
        &self,
        peer: NodeId,
        group: GroupId,
        mut copies: Vec<Content>,
    ) -> Result<Vec<Content>, RepairError> {
        let mut condemned = BTreeSet::new();
        for batch in copies.chunks(HEADERS_PER_CALL) {
            let chunks = batch.iter().map(|copy| copy.chunk).collect();
            let headers = self.net.call(peer, DescribeCopies { group, chunks }, SLOW_CALL).await?;
            let garbage = self.condemned_among(headers).await?;
            if !garbage.is_empty() {
                condemned.extend(garbage.iter().map(|chunk| chunk.id));
                // If the peer misses this, the next comparison tells it again.
                let _ = self.net.call(peer, DropCondemned { chunks: garbage }, QUICK_CALL).await;
            }
        }
        copies.retain(|copy| !condemned.contains(&copy.chunk));
        Ok(copies)
    }

    /// Rule 7: nothing here calls a copy garbage, or forged, but on its range's word.
    pub(crate) async fn condemned_among(
        &self,
        headers: Vec<RecordHeader>,
    ) -> Result<Vec<ChunkRef>, RepairError> {
        let (copies, asked): (Vec<_>, Vec<_>) = headers
            .into_iter()
            .map(|RecordHeader { chunk, owner, .. }| (chunk, (chunk, owner)))
            .unzip();
        let verdicts = self.catalog.condemned(asked).await?;
        Ok(copies
            .into_iter()
            .zip(verdicts)
            .filter_map(|(copy, condemned)| condemned.then_some(copy))
            .collect())
    }

    pub(crate) async fn drop_condemned(
        &self,
        headers: Vec<RecordHeader>,
    ) -> Result<(), RepairError> {
        self.discard(&self.condemned_among(headers).await?).await;
        Ok(())
    }

    pub(crate) async fn discard(&self, condemned: &[ChunkRef]) {
        let copies: Vec<_> = condemned.iter().map(|c| (c.group, c.id, c.digest.into())).collect();
        self.store.drop_matching(&copies).await;
    }
}
