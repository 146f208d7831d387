//! Finds the copies that a peer has and this node lacks, and takes them.

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::store::DropCopies;
use keyfall_types::{ChunkId, GroupEpoch, GroupId, NodeId};

use crate::wire::{CompareCopies, DescribeCopies, ListCopies};
use crate::{QUICK_CALL, Repair, RepairError, SLOW_CALL};

/// A thirty-second of a group at a time: about 100 KB of ids on a full node.
const SLICES_PER_LIST: usize = 8;
const LISTS_AT_ONCE: usize = 3;
const HEADERS_PER_CALL: usize = 1024;

/// Which of a peer's chunks to take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Take {
    /// Garbage too, which is rare and harmless. A fill then needs no catalog.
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
    ) -> Result<Vec<u8>, RepairError> {
        let summary = self.store.summary(group).to_vec();
        Ok(self.net.call(peer, CompareCopies { group, epoch, summary }, QUICK_CALL).await??)
    }

    /// On success this node has every wanted chunk of which `peer` had a sound copy in `slices`.
    pub(crate) async fn pull(
        &self,
        peer: NodeId,
        group: GroupId,
        slices: &[u8],
        take: Take,
    ) -> Result<(), RepairError> {
        let lists: Vec<_> = slices.chunks(SLICES_PER_LIST).map(<[u8]>::to_vec).collect();
        let pull_list = |slices| async move {
            let mut lacking = self.net.call(peer, ListCopies { group, slices }, SLOW_CALL).await?;
            lacking.retain(|chunk| !self.store.has(group, *chunk));
            if take == Take::Uncondemned {
                lacking = self.weed_out_condemned(peer, group, lacking).await?;
            }
            self.copy_from(peer, group, lacking).await
        };
        stream::iter(lists).map(Ok).try_for_each_concurrent(LISTS_AT_ONCE, pull_list).await
    }

    async fn weed_out_condemned(
        &self,
        peer: NodeId,
        group: GroupId,
        mut chunks: Vec<ChunkId>,
    ) -> Result<Vec<ChunkId>, RepairError> {
        let mut condemned = Vec::new();
        for batch in chunks.chunks(HEADERS_PER_CALL) {
            let describe = DescribeCopies { group, chunks: batch.to_vec() };
            let headers = self.net.call(peer, describe, SLOW_CALL).await?;
            let garbage = self.condemned_among(headers).await?;
            if !garbage.is_empty() {
                condemned.extend(garbage.iter().map(|(_, chunk)| *chunk));
                // If the peer misses this, the next comparison tells it again.
                let _ = self.net.call(peer, DropCopies { chunks: garbage }, QUICK_CALL).await;
            }
        }
        condemned.sort_unstable();
        chunks.retain(|chunk| condemned.binary_search(chunk).is_err());
        Ok(chunks)
    }

    /// Rule 7: nothing here calls a chunk garbage but on its range's word.
    pub(crate) async fn condemned_among(
        &self,
        headers: Vec<RecordHeader>,
    ) -> Result<Vec<(GroupId, ChunkId)>, RepairError> {
        let (copies, asked): (Vec<_>, Vec<_>) = headers
            .into_iter()
            .map(|RecordHeader { chunk, owner, .. }| ((chunk.group, chunk.id), (chunk.id, owner)))
            .unzip();
        let verdicts = self.catalog.condemned(asked).await?;
        Ok(copies
            .into_iter()
            .zip(verdicts)
            .filter_map(|(copy, condemned)| condemned.then_some(copy))
            .collect())
    }
}
