//! What differs where a seat has a shard of its own. Under copies, every record is the one shard.

use super::*;

impl World<'_> {
    pub(super) fn shard(&self, node: NodeId, chunk: usize) -> ShardId {
        self.nodes[&node].disk.shards[&chunk]
    }

    /// Whether the node's record is the shard that `view` gives it. Any will do if it has no seat.
    pub(super) fn fits_seat(&self, node: NodeId, chunk: usize, view: &ClusterView) -> bool {
        let own = self.chunks[chunk].group_in(view).shard_of(node);
        own.is_none_or(|own| own == self.shard(node, chunk))
    }

    pub(super) fn has_good_own(&self, node: NodeId, chunk: usize, view: &ClusterView) -> bool {
        self.is_good(node, chunk) && self.fits_seat(node, chunk, view)
    }

    pub(super) fn can_give(&self, nodes: impl IntoIterator<Item = NodeId>, chunk: usize) -> bool {
        let good = nodes.into_iter().filter(|node| self.is_good(*node, chunk));
        BTreeSet::from_iter(good.map(|node| self.shard(node, chunk))).len() >= self.code.needed()
    }

    /// Among random faults few writes get enough acknowledgements, and under 4+2 hardly any.
    pub(super) fn commit_chunks_at_rest(&mut self) {
        for _ in 0..10 {
            for id in Vec::from_iter(self.nodes.keys().copied()) {
                self.renew(id);
                self.follow(id);
            }
        }
        for _ in 1..MOST_CHUNKS {
            self.write();
        }
        (0..MOST_CHUNKS * self.code.seats()).for_each(|_| _ = self.send_copy());
        (0..MOST_CHUNKS * 3).for_each(|_| _ = self.commit());
    }

    /// The writes that count as acknowledged.
    pub(super) fn acks_needed(&self) -> usize {
        self.code.safe() - usize::from(self.flag("one-ack-fewer"))
    }

    /// `obtain` in repair/obtain.rs: whether `me` gets `shard`, starting from the record of `peer`.
    pub(super) fn obtains(&mut self, me: NodeId, peer: NodeId, n: usize, shard: ShardId) -> bool {
        let view = self.view_of(me).expect("it is pulling");
        let group = self.chunks[n].group_in(&view);
        if self.shard(peer, n) != shard {
            let mut sources =
                Vec::from_iter(group.nodes().filter(|it| view.is_up(*it)).chain([me]));
            sources.retain(|it| self.nodes[it].process.is_some() && self.entry(*it, n).is_some());
            sources.retain(|_| self.rng.random_bool(0.95));
            let has_it = |it: &NodeId| self.is_good(*it, n) && self.shard(*it, n) == shard;
            if !sources.iter().any(has_it) && !self.can_give(sources.into_iter().chain([peer]), n) {
                return false;
            }
            self.seen.insert("decoded");
        }
        if self.entry(me, n).is_none_or(|(_, health)| health == Damaged) {
            return true;
        }
        self.seen.insert("back in another seat");
        let others = duty::fellow_witnesses(me, group).filter(|it| view.is_up(*it));
        let holders = others.filter(|it| self.nodes[it].process.is_some() && self.has(*it, n));
        duty::may_drop(me, group, Own::OldShard(Some(self.shard(me, n))), &holders.collect())
    }

    /// The sources that have nothing of what the fill lacks, as `fill` in repair/groups.rs finds them.
    pub(super) fn exhausted(&self, me: NodeId, task: &Task) -> BTreeSet<NodeId> {
        let id = |n: &usize| ChunkId([*n as u8; 16]);
        let lists = Vec::from_iter(task.withheld.values().map(|it| it.iter().map(id).collect()));
        let wanted = duty::may_be_acknowledged(self.code, &lists);
        let is_lacking = |n: &usize| wanted.contains(&id(n)) && !self.has(me, *n);
        let given = task.withheld.iter().filter(|(_, chunks)| !chunks.iter().any(is_lacking));
        given.map(|(peer, _)| *peer).collect()
    }
}

const SHARDED: [Code; 2] = [Code::ThreePlusThree, Code::FourPlusTwo];

#[test]
fn no_order_of_events_breaks_a_proof_for_shards() {
    for code in SHARDED {
        let seen = search(code, 400);
        let rare =
            ["back in another seat", "certified", "committed", "decoded", "disk lost", "evicted"];
        assert!(rare.iter().all(|event| seen.contains(event)), "{code} met only {seen:?}");
    }
}

#[test]
fn the_search_notices_an_acknowledgement_too_few() {
    for code in SHARDED {
        let broken = (0..1000).find_map(|seed| run(seed, code, "one-ack-fewer", false).broken);
        assert_eq!(broken, Some("P1 too many witnesses lack a chunk"), "{code}");
    }
}
