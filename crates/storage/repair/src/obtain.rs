//! Obtains the shard of this node's seat: as it is from whoever has it, or else from other shards.
//!
//! Under copies every record is that shard, so the first peer's is always enough.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use keyfall_custodian::Unbuilt;
use keyfall_proto::chunk::{ChunkRef, Record};
use keyfall_proto::store::{ConfirmCopies, StoreError};
use keyfall_proto::view::{ClusterView, Group, ShardId};
use keyfall_store::Admission;
use keyfall_types::{ChunkId, GroupId, NodeId};

use crate::copy::Answer;
use crate::duty::{Own, fellow_witnesses, may_drop};
use crate::wire::Content;
use crate::{QUICK_CALL, Repair, RepairError};

/// The records so far of a chunk that this node wants.
struct Gathered {
    wanted: Content,
    records: Vec<Record>,
    /// The nodes that have given a record, or shown that they have no sound one.
    heard: Vec<NodeId>,
    /// What stopped the last try at decoding.
    unbuilt: Option<Unbuilt>,
}

/// A chunk that a peer lists, and that this node did not get.
#[derive(Clone, Copy, Debug)]
pub struct Withheld {
    pub chunk: ChunkId,
    /// `None` if the end of no passing fault would bring it.
    pub awaits: Option<Awaited>,
}

impl Withheld {
    pub fn for_good(chunk: ChunkId) -> Self {
        Self { chunk, awaits: None }
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Awaited {
    #[error("node {0} cannot supply it; check that node and its disk")]
    Member(NodeId),
    #[error("node {0} does not say whether it has its shard; check that node")]
    Confirmation(NodeId),
    #[error("too few members answer")]
    Members,
    #[error("no key node gives its key")]
    Key,
    #[error("two copies of it differ, and its write is still open")]
    Verdict,
}

/// Obtains one fetch's chunks.
pub struct Obtainer<'a> {
    repair: &'a Repair,
    view: &'a ClusterView,
    id: GroupId,
    group: &'a Group,
    shard: ShardId,
    admission: Admission,
}

impl<'a> Obtainer<'a> {
    pub fn new(
        repair: &'a Repair,
        view: &'a ClusterView,
        id: GroupId,
        admission: Admission,
    ) -> Result<Self, StoreError> {
        let group = view.group_containing(id).map(|(_, group)| group);
        let seat = group.and_then(|group| Some((group, group.shard_of(repair.net.me())?)));
        let (group, shard) = seat.ok_or(StoreError::GroupChanged(view.revision))?;
        Ok(Self { repair, view, id, group, shard, admission })
    }

    /// Whether it is in vain to read `peer`'s shards, since too few nodes answer to decode them.
    pub fn is_hopeless(&self, peer: NodeId) -> bool {
        if !self.has_other_seat(peer) {
            return false;
        }
        let mut up = self.repair.peers_among(self.holders());
        up.retain(|node| *node == peer || !self.repair.net.is_silent(*node));
        // This node may have another seat's shard itself.
        let most = up.len() + usize::from(self.repair.store.has_other_shards(self.id));
        most < self.shard.code().needed() && up.into_iter().all(|it| self.has_other_seat(it))
    }

    pub fn has_other_seat(&self, node: NodeId) -> bool {
        self.group.shard_of(node).is_some_and(|shard| shard != self.shard)
    }

    /// Begins with what `peer` has answered for each chunk. Returns those that it lists in vain.
    pub async fn obtain(
        &self,
        peer: NodeId,
        answers: impl Iterator<Item = (Content, Answer)>,
    ) -> Result<Vec<Withheld>, RepairError> {
        let (mut pending, mut withheld, mut failure) = (Vec::new(), Vec::new(), None);
        for (wanted, Answer { record, is_unread }) in answers {
            match record {
                Ok(record) if self.is_of(wanted, &record) => {
                    let (records, heard) = (vec![record], vec![peer]);
                    pending.push(Gathered { wanted, records, heard, unbuilt: None });
                }
                Ok(_) | Err(StoreError::Damaged) => {
                    let awaits = is_unread.then_some(Awaited::Member(peer));
                    withheld.push(Withheld { chunk: wanted.chunk, awaits });
                }
                Err(StoreError::NotHere) => {}
                // It may fail at every try, and must not hold up the others.
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        let mut ready = self.take_ready(&mut pending).await?;
        let mut helpers = self.helpers(peer, &pending);
        while !pending.is_empty() && !helpers.is_empty() {
            let lacking = pending.iter().map(|chunk| self.lacking(chunk)).max().unwrap_or(0);
            let has_mine = self.group.shard_of(helpers[0]) == Some(self.shard);
            let count = if has_mine { 1 } else { lacking.clamp(1, helpers.len()) };
            self.gather(helpers.drain(..count).collect(), &mut pending).await;
            ready.extend(self.take_ready(&mut pending).await?);
        }
        let undecoded = pending.iter().filter(|chunk| self.lacking(chunk) == 0);
        let sources = Vec::from_iter(undecoded.flat_map(|it| &it.records).map(|it| &it.header));
        self.repair.note_undecoded(sources).await;
        withheld.extend(
            pending
                .iter()
                .map(|it| Withheld { chunk: it.wanted.chunk, awaits: self.awaited_by(it) }),
        );
        withheld.extend(self.admit(ready).await?);
        failure.map_or(Ok(withheld), |error| Err(error.into()))
    }

    /// What may yet bring a chunk that the shards at hand did not give.
    fn awaited_by(&self, chunk: &Gathered) -> Option<Awaited> {
        if self.repair.undecodable.contains(chunk.wanted.chunk) {
            return None;
        } else if chunk.unbuilt == Some(Unbuilt::KeyUnavailable) {
            return Some(Awaited::Key);
        }
        let may_add = |node: &NodeId| !chunk.heard.contains(node) && !self.view.is_abandoned(*node);
        let unheard = Vec::from_iter(self.group.witnesses().filter(may_add));
        let first = unheard.first().filter(|_| unheard.len() >= self.lacking(chunk));
        first.copied().map(Awaited::Member)
    }

    /// A proof may have counted a deputy's shard in place of its member's.
    fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.group.nodes().chain(self.group.deputies.iter().map(|deputy| deputy.node))
    }

    fn is_of(&self, wanted: Content, Record { header, .. }: &Record) -> bool {
        Content::from(header.chunk) == wanted
            && header.chunk.group == self.id.origin()
            && header.shard.code() == self.shard.code()
    }

    fn lacking(&self, chunk: &Gathered) -> usize {
        let shards = BTreeSet::from_iter(chunk.records.iter().map(|record| record.header.shard));
        self.shard.code().needed().saturating_sub(shards.len())
    }

    /// The nodes to ask for further shards, the best first. A member with this very shard saves the
    /// most, and a slow one comes last. A silent one would hold a fetch's turn until it timed out.
    fn helpers(&self, peer: NodeId, pending: &[Gathered]) -> Vec<NodeId> {
        let net = &self.repair.net;
        let Some(first) = pending.first() else { return Vec::new() };
        let mut helpers = self.repair.peers_among(self.holders().filter(|node| *node != peer));
        helpers.retain(|node| !net.is_silent(*node));
        let spread = usize::from(first.wanted.chunk.0[15]) % helpers.len().max(1);
        helpers.rotate_left(spread);
        helpers.sort_by_cached_key(|&node| {
            let is_slow = !self.view.is_quick_source(node);
            let is_filling = !self.group.witnesses().any(|witness| witness == node);
            (is_filling, is_slow, self.group.shard_of(node) != Some(self.shard))
        });
        let has_one = |chunk: &Gathered| self.other_shard_here(chunk.wanted.chunk).is_some();
        helpers.extend(pending.iter().any(has_one).then(|| net.me()));
        helpers
    }

    /// A helper that fails only leaves more to the next.
    async fn gather(&self, helpers: Vec<NodeId>, pending: &mut [Gathered]) {
        let wanted = &Vec::from_iter(pending.iter().map(|chunk| chunk.wanted));
        let fetch_all = |helper| async move {
            let mut answers = Vec::new();
            while answers.len() < wanted.len() {
                match self.repair.fetch(helper, self.id, &wanted[answers.len()..]).await {
                    Ok(more) if !more.is_empty() => answers.extend(more),
                    _ => break,
                }
            }
            (helper, answers)
        };
        for (helper, answers) in join_all(helpers.into_iter().map(fetch_all)).await {
            for (chunk, Answer { record, is_unread }) in pending.iter_mut().zip(answers) {
                let has_looked =
                    matches!(record, Ok(_) | Err(StoreError::Damaged | StoreError::NotHere));
                chunk.heard.extend((has_looked && !is_unread).then_some(helper));
                chunk.records.extend(record.ok().filter(|record| self.is_of(chunk.wanted, record)));
            }
        }
    }

    /// Takes out the chunks whose shard has come or can be computed, and returns those shards.
    async fn take_ready(&self, pending: &mut Vec<Gathered>) -> Result<Vec<Record>, StoreError> {
        let (mut ready, mut decodable) = (Vec::new(), Vec::new());
        for mut chunk in std::mem::take(pending) {
            match chunk.records.iter().position(|record| record.header.shard == self.shard) {
                Some(at) => ready.push(chunk.records.swap_remove(at)),
                None if self.lacking(&chunk) == 0 => decodable.push(chunk),
                None => pending.push(chunk),
            }
        }
        if !decodable.is_empty() {
            let sources = Vec::from_iter(decodable.iter().map(|chunk| &chunk.records[..]));
            let rebuilt = self
                .repair
                .opener
                .rebuild(self.shard, &sources, self.repair.class_in(self.id))
                .await?;
            for (chunk, record) in decodable.into_iter().zip(rebuilt) {
                match record {
                    Ok(record) => ready.push(record),
                    Err(cause) => pending.push(Gathered { unbuilt: Some(cause), ..chunk }),
                }
            }
        }
        Ok(ready)
    }

    /// Also one that is marked as damaged, since its next read may work.
    fn other_shard_here(&self, chunk: ChunkId) -> Option<(Content, ShardId)> {
        let entry = self.repair.store.entry(self.id, chunk)?;
        let is_other = entry.shard() != self.shard && entry.shard().code() == self.shard.code();
        is_other.then(|| (entry.into(), entry.shard()))
    }

    /// Returns the chunks of which this node must keep another seat's shard for now.
    async fn admit(&self, records: Vec<Record>) -> Result<Vec<Withheld>, StoreError> {
        let store = &self.repair.store;
        let kept = self.not_displaceable(&records).await;
        // A sound copy may have come meanwhile, and only its range's word may remove that.
        let is_wanted = |chunk| !store.has(self.id, chunk) && !kept.contains_key(&chunk);
        let class = self.repair.class_in(self.id);
        let admit = |record| async {
            store
                .admit_if_lacking(self.id, record, self.admission, class)
                .await
                .map(|()| self.repair.note_fetched(self.id))
        };
        let wanted = Vec::from_iter(records.into_iter().filter(|it| is_wanted(it.header.chunk.id)));
        try_join_all(wanted.into_iter().map(admit)).await?;
        Ok(kept.into_iter().map(|(chunk, awaits)| Withheld { chunk, awaits }).collect())
    }

    /// What this seat's shard of the chunk would take the place of, since a disk has only one.
    async fn displaced_by(&self, chunk: ChunkRef) -> Option<(Content, Own)> {
        let store = &self.repair.store;
        // This comes first, since a segment's copies are in the index before it counts as read.
        let may_hide_one = self.shard != ShardId::WHOLE && store.has_unread_segments();
        match self.other_shard_here(chunk.id) {
            Some(_) if self.repair.is_ruined(self.id, chunk.id).await => None,
            Some((content, old)) => Some((content, Own::OldShard(Some(old)))),
            // The index has one shard of a chunk, so this one would keep a hidden one out of it.
            None => (may_hide_one && store.entry(self.id, chunk.id).is_none())
                .then(|| (chunk.into(), Own::OldShard(None))),
        }
    }

    /// The chunks whose old shards must stay, each with what may yet let it go.
    async fn not_displaceable(&self, records: &[Record]) -> BTreeMap<ChunkId, Option<Awaited>> {
        let mut here = Vec::new();
        for record in records {
            let chunk = record.header.chunk;
            here.extend(self.displaced_by(chunk).await.map(|old| (chunk, old)));
        }
        self.still_needed(here).await
    }

    /// Those that can do without whichever other shard this node has beside its seat's.
    pub async fn tradable(&self, mut chunks: Vec<ChunkRef>) -> Vec<ChunkRef> {
        let here = chunks.iter().map(|chunk| (*chunk, ((*chunk).into(), Own::OldShard(None))));
        let kept = self.still_needed(here.collect()).await;
        chunks.retain(|chunk| !kept.contains_key(&chunk.id));
        chunks
    }

    async fn still_needed(
        &self,
        here: Vec<(ChunkRef, (Content, Own))>,
    ) -> BTreeMap<ChunkId, Option<Awaited>> {
        let me = self.repair.net.me();
        if here.is_empty() {
            return BTreeMap::new();
        }
        let chunks = Vec::from_iter(here.iter().map(|(chunk, _)| *chunk));
        let call = &ConfirmCopies { chunks, accepts_revoked: true, revision: self.view.revision };
        let ask = |peer| async move {
            let answer = self.repair.net.call(peer, call.clone(), QUICK_CALL).await;
            (peer, answer.ok().and_then(Result::ok))
        };
        let peers = self.repair.peers_among(fellow_witnesses(me, self.group));
        let answers = join_all(peers.into_iter().map(ask)).await;
        let unheard = Vec::from_iter(answers.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        let kept = here.into_iter().enumerate().filter_map(|(at, (chunk, (content, own)))| {
            let has_it = |held: &Vec<bool>| held.get(at) == Some(&true);
            let holders = answers.iter().filter(|(_, held)| held.as_ref().is_some_and(has_it));
            let may_go_with = |others: &[NodeId]| {
                let holders = holders.clone().map(|it| it.0).chain(others.iter().copied());
                content == chunk.into() && may_drop(me, self.group, own, &holders.collect())
            };
            let awaited = unheard.first().copied().filter(|_| may_go_with(&unheard));
            (!may_go_with(&[])).then_some((chunk.id, awaited.map(Awaited::Confirmation)))
        });
        kept.collect()
    }
}

#[cfg(test)]
mod tests;
