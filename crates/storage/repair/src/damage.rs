//! Damaged copies that no peer has replaced: when they may go.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::Group;
use keyfall_store::Unmended;
use keyfall_types::{ChunkId, GroupId, NodeId};
use tokio::time::Instant;

use crate::duty::{Condition, Own, is_still_stray, may_drop, may_give_up};
use crate::wire::InspectCopies;
use crate::{Repair, SLOW_CALL};

const CHUNKS_PER_INSPECTION: usize = 256;

/// The answers of the other witnesses, by node.
type Answers = BTreeMap<NodeId, Vec<Condition>>;

/// Those that have just read the chunk that was asked for `at` that place.
fn readers(answers: &Answers, at: usize) -> BTreeSet<NodeId> {
    let sound = answers.iter().filter(|(_, answer)| answer.get(at) == Some(&Condition::Sound));
    sound.map(|(node, _)| *node).collect()
}

impl Repair {
    pub(crate) fn damaged_in(&self, group: GroupId) -> Vec<ChunkId> {
        let is_its = |(origin, chunk): &(GroupId, _)| group.contains(origin.narrowed_to(*chunk));
        self.store.damaged().into_iter().filter(is_its).map(|(_, chunk)| chunk).collect()
    }

    pub(crate) async fn condition(&self, group: GroupId, chunk: ChunkId) -> Condition {
        let has_unread_segments = self.store.has_unread_segments();
        // The index knows no damage that it has not met since this start.
        if self.store.check(group, chunk).await.is_ok() {
            return if self.store.has(group, chunk) {
                Condition::Sound
            } else {
                Condition::Damaged
            };
        }
        match self.store.header(group, chunk).await {
            _ if has_unread_segments => Condition::Damaged,
            Err(StoreError::NotHere) => Condition::Absent,
            Err(StoreError::Damaged) => Condition::Headless,
            Ok(_) | Err(_) => Condition::Damaged,
        }
    }

    /// From each other witness that answers, the condition of each chunk.
    async fn inspect(&self, id: GroupId, group: &Group, chunks: &[ChunkId]) -> Answers {
        let ask = async |peer| {
            let inspect = InspectCopies { group: id, chunks: chunks.to_vec() };
            Some((peer, self.net.call(peer, inspect, SLOW_CALL).await.ok()?))
        };
        let answers = join_all(self.peers_among(group.witnesses()).into_iter().map(ask)).await;
        answers.into_iter().flatten().collect()
    }

    /// A copy is marked as damaged after a failed read too, so only a new read shows that it is ruined.
    pub(crate) async fn is_ruined(&self, id: GroupId, chunk: ChunkId) -> bool {
        self.store.entry(id, chunk).is_some_and(|entry| entry.is_damaged())
            && self.store.is_ruined(id, chunk).await == Ok(true)
    }

    /// A node without a seat cannot replace its damaged copies. They would hold up its sweep, so they
    /// go even while it keeps the group's others. `takers` have taken its offer.
    pub(crate) async fn drop_damaged_strays(
        &self,
        id: GroupId,
        group: &Group,
        takers: &BTreeSet<NodeId>,
    ) {
        let (me, chunks) = (self.net.me(), self.damaged_in(id));
        if chunks.is_empty() {
            return;
        }
        let written_off = self.member.view().written_off_chunks();
        for batch in chunks.chunks(CHUNKS_PER_INSPECTION) {
            let (answers, mut spare) = (self.inspect(id, group, batch).await, Vec::new());
            for (at, &chunk) in batch.iter().enumerate().filter(|it| !written_off.contains(it.1)) {
                let readers = readers(&answers, at);
                let may_go = may_drop(me, group, Own::Intact, &(&readers & takers))
                    || may_drop(me, group, Own::Ruined, &readers)
                        && self.is_ruined(id, chunk).await;
                spare.extend(may_go.then_some((id, chunk)));
            }
            self.store.drop_while(&spare, |view| is_still_stray(view, me, id, group)).await;
        }
    }

    /// Those of which the other witnesses that answer have too few sound shards.
    pub(crate) async fn unmended_among(
        &self,
        id: GroupId,
        chunks: &[ChunkId],
    ) -> Vec<(ChunkId, Unmended)> {
        let (view, mut unmended) = (self.member.view(), Vec::new());
        let Some(group) = view.groups.get(&id) else { return unmended };
        for batch in chunks.chunks(CHUNKS_PER_INSPECTION) {
            let answers = self.inspect(id, group, batch).await;
            let has_answered = |node: &NodeId| {
                *node == self.net.me()
                    || answers.get(node).is_some_and(|it| it.len() == batch.len())
            };
            let silent = group.witnesses().find(|node| !has_answered(node));
            let why = silent.map_or(Unmended::Lost, Unmended::Awaits);
            let is_short = |at: &usize| readers(&answers, *at).len() < group.code().needed();
            unmended.extend((0..batch.len()).filter(is_short).map(|at| (batch[at], why)));
        }
        unmended
    }

    async fn is_beyond_hope(&self, id: GroupId, chunk: ChunkId) -> bool {
        let view = self.member.view();
        let Some(group) = view.groups.get(&id) else { return false };
        let others =
            Vec::from_iter(self.inspect(id, group, &[chunk]).await.into_values().flatten());
        let mine = self.condition(id, chunk).await;
        others.len() == group.nodes().filter(|node| *node != self.net.me()).count()
            && may_give_up(mine, &others)
            && self.member.view().groups.get(&id) == Some(group)
            && !self.store.has(id, chunk)
    }

    /// `since` says when each such copy was first found. A write that is on its way to the peers is
    /// given as long as a silent node is.
    pub(crate) async fn give_up_ownerless(
        &self,
        copies: Vec<(GroupId, ChunkId)>,
        since: &mut BTreeMap<(GroupId, ChunkId), Instant>,
    ) {
        let first_found = |copy| (copy, since.get(&copy).copied().unwrap_or_else(Instant::now));
        *since = copies.into_iter().map(first_found).collect();
        let patience = self.member.view().settings.evict_after;
        for (&(group, chunk), found) in &*since {
            if found.elapsed() >= patience && self.is_beyond_hope(group, chunk).await {
                tracing::warn!(%group, %chunk, "dropping a copy that no node can read");
                self.store.drop_copies(&[(group, chunk)]).await;
            }
        }
    }
}
