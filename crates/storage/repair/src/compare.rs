//! Finds the copies that a peer has and this node lacks, and takes them.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_catalog::CatalogError;
use keyfall_proto::chunk::{ChunkRef, RecordHeader};
use keyfall_proto::view::ShardId;
use keyfall_store::Admission;
use keyfall_types::{ChunkId, GroupEpoch, GroupId, NodeId};
use tokio::time::timeout;

use crate::obtain::{Awaited, Withheld};
use crate::wire::{
    CompareCopies, Comparison, Content, DescribeCopies, DropCondemned, ListCopies, ListedCopy,
};
use crate::{QUICK_CALL, Repair, RepairError, SLOW_CALL};

/// A thirty-second of a group at a time: about 200 KB of ids and digests on a full node.
pub const SLICES_PER_LIST: usize = 8;
/// For each fill, and for all of a node's comparisons together.
pub const LISTS_AT_ONCE: usize = 3;
/// After this, a peer that owes a list no longer holds up the comparisons with others.
const LONGEST_TURN: Duration = Duration::from_secs(1);
const CHUNKS_JUDGED_TOGETHER: usize = 4096;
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

/// Of a peer's copies, those that this node lacks, and those that it has with another digest.
#[derive(Default)]
struct Differences {
    lacking: Vec<Content>,
    rivals: Vec<Content>,
}

#[derive(Default)]
struct Verdicts {
    condemned: Vec<ChunkRef>,
    unjudged: BTreeMap<ChunkId, CatalogError>,
}

impl Verdicts {
    fn outcome(&self) -> Result<(), CatalogError> {
        self.unjudged.values().next().cloned().map_or(Ok(()), Err)
    }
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
        if take == Take::Everything {
            let pulls = stream::iter(lists).map(|slices| async move {
                let found = self.differences(peer, group, slices, take).await?;
                self.take_differences(peer, group, found, take).await
            });
            return pulls.buffer_unordered(LISTS_AT_ONCE).try_concat().await;
        }
        // Lists are judged together, since each has only a few chunks for any one range.
        let (last, mut batch) = (lists.len().saturating_sub(1), Differences::default());
        let (mut withheld, mut judged) = (Vec::new(), Ok(()));
        for (nth, slices) in lists.into_iter().enumerate() {
            let found = self.differences(peer, group, slices, take).await?;
            batch.lacking.extend(found.lacking);
            batch.rivals.extend(found.rivals);
            if nth == last || batch.lacking.len() + batch.rivals.len() >= CHUNKS_JUDGED_TOGETHER {
                match self.take_differences(peer, group, std::mem::take(&mut batch), take).await {
                    Ok(chunks) => withheld.extend(chunks),
                    Err(error @ RepairError::Catalog(_)) => judged = Err(error),
                    Err(error) => return Err(error),
                }
            }
        }
        judged.map(|()| withheld)
    }

    async fn differences(
        &self,
        peer: NodeId,
        group: GroupId,
        slices: Vec<u8>,
        take: Take,
    ) -> Result<Differences, RepairError> {
        // The groups of a node that has returned all differ, and take turns. A fill does not wait.
        let turn = match take {
            Take::Uncondemned => self.lists_of_comparisons.acquire().await.ok(),
            Take::Everything => None,
        };
        let mut list = pin!(self.net.call(peer, ListCopies { group, slices }, SLOW_CALL));
        let prompt = timeout(LONGEST_TURN, &mut list).await;
        drop(turn);
        let listed = match prompt {
            Ok(listed) => listed?,
            Err(_) => list.await?,
        };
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
        Ok(Differences { lacking, rivals })
    }

    /// Takes those that have a verdict, even if it fails for want of others.
    async fn take_differences(
        &self,
        peer: NodeId,
        group: GroupId,
        Differences { mut lacking, mut rivals }: Differences,
        take: Take,
    ) -> Result<Vec<Withheld>, RepairError> {
        let mut judged = Ok(());
        if take == Take::Uncondemned {
            judged = self.weed_out_condemned(peer, group, &mut lacking, take).await?;
        }
        // Of two copies with different digests one is forged, and only their range knows which.
        if !rivals.is_empty() {
            let chunks: Vec<_> = rivals.iter().map(|rival| rival.chunk).collect();
            let mine = self.judge(self.store.headers(group, &chunks).await, take).await;
            self.discard(&mine.condemned).await;
            let theirs = self.weed_out_condemned(peer, group, &mut rivals, take).await?;
            judged = judged.and(mine.outcome()).and(theirs);
            lacking.extend(&rivals);
        }
        let mut withheld = self.copy_from(peer, group, &lacking, Admission::Repair).await?;
        judged?;
        let is_disputed = |theirs: &&Content| {
            self.sound_content(group, theirs.chunk).is_some_and(|mine| mine != **theirs)
        };
        for &Content { chunk, .. } in lacking.iter().filter(is_disputed) {
            if take == Take::Uncondemned {
                return Err(RepairError::Disputed(chunk));
            }
            withheld.push(Withheld { chunk, awaits: Some(Awaited::Verdict) });
        }
        Ok(withheld)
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

    /// Leaves out of `copies` those that got no verdict too. The inner error then says why.
    async fn weed_out_condemned(
        &self,
        peer: NodeId,
        group: GroupId,
        copies: &mut Vec<Content>,
        take: Take,
    ) -> Result<Result<(), CatalogError>, RepairError> {
        let (mut left_out, mut outcome) = (BTreeSet::new(), Ok(()));
        for batch in copies.chunks(CHUNKS_JUDGED_TOGETHER) {
            let mut headers = Vec::new();
            for part in batch.chunks(HEADERS_PER_CALL) {
                let chunks = part.iter().map(|copy| copy.chunk).collect();
                headers.extend(
                    self.net.call(peer, DescribeCopies { group, chunks }, SLOW_CALL).await?,
                );
            }
            let verdicts = self.judge(headers, take).await;
            outcome = outcome.and(verdicts.outcome());
            left_out.extend(verdicts.unjudged.keys());
            left_out.extend(verdicts.condemned.iter().map(|chunk| chunk.id));
            if !verdicts.condemned.is_empty() {
                // If the peer misses this, the next comparison tells it again.
                let drop = DropCondemned { chunks: verdicts.condemned };
                let _ = self.net.call(peer, drop, QUICK_CALL).await;
            }
        }
        copies.retain(|copy| !left_out.contains(&copy.chunk));
        Ok(outcome)
    }

    /// Rule 7: nothing here calls a copy garbage, or forged, but on its range's word.
    async fn judge(&self, headers: Vec<RecordHeader>, take: Take) -> Verdicts {
        let (copies, asked): (Vec<_>, Vec<_>) = headers
            .into_iter()
            .map(|RecordHeader { chunk, owner, .. }| (chunk, (chunk, owner)))
            .unzip();
        let answers = match take {
            Take::Everything => self.catalog.condemned_at_once(asked).await,
            Take::Uncondemned => self.catalog.condemned(asked).await,
        };
        let mut verdicts = Verdicts::default();
        for (copy, answer) in copies.into_iter().zip(answers) {
            match answer {
                Ok(condemned) => verdicts.condemned.extend(condemned.then_some(copy)),
                Err(error) => _ = verdicts.unjudged.insert(copy.id, error),
            }
        }
        verdicts
    }

    pub(crate) async fn drop_condemned(
        &self,
        headers: Vec<RecordHeader>,
    ) -> Result<(), RepairError> {
        let verdicts = self.judge(headers, Take::Uncondemned).await;
        self.discard(&verdicts.condemned).await;
        Ok(verdicts.outcome()?)
    }

    pub(crate) async fn discard(&self, condemned: &[ChunkRef]) {
        let copies: Vec<_> = condemned.iter().map(|c| (c.group, c.id, c.digest.into())).collect();
        self.store.drop_matching(&copies).await;
    }
}
