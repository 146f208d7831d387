//! Which followers a leader asks first.
//!
//! A call costs far more than its bytes. So only the favourites, just enough for a quorum, get each
//! append and each read's confirmation at once. The others get the log in larger, later batches.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::ReplicaId;
use crate::machine::Members;

#[derive(Debug)]
pub struct Ranking {
    me: ReplicaId,
    members: Arc<Members>,
    /// The other voters, best first.
    order: Vec<ReplicaId>,
    favourites: BTreeSet<ReplicaId>,
}

impl Ranking {
    pub fn new(me: ReplicaId, members: Arc<Members>) -> Self {
        // The next nodes round the ring come first: the work is then spread evenly over the nodes,
        // and groups with one leader tend to share calls.
        let mut order = Vec::from_iter(members.voters().into_iter().filter(|id| *id != me));
        order.sort_by_key(|id| id.node.0.wrapping_sub(me.node.0));
        let mut ranking = Self { me, members, order, favourites: BTreeSet::new() };
        ranking.choose();
        ranking
    }

    /// The best voters that make a quorum with `part`.
    pub fn completing(&self, part: &BTreeSet<ReplicaId>) -> BTreeSet<ReplicaId> {
        let (mut quorum, mut candidates) = (part.clone(), self.order.iter());
        while !self.members.is_quorum(&quorum)
            && let Some(next) = candidates.next()
        {
            quorum.insert(*next);
        }
        &quorum - part
    }

    /// Learners never wait: they are catching up, and somebody waits for that. Nor does anyone
    /// during a change of voters, so that those who leave have heard of those who come.
    pub fn can_wait(&self, follower: ReplicaId) -> bool {
        self.members.configs.len() == 1
            && self.order.contains(&follower)
            && !self.favourites.contains(&follower)
    }

    /// `follower` was slow or failed. Returns whether the favourites changed.
    pub fn demote(&mut self, follower: ReplicaId) -> bool {
        self.order.sort_by_key(|id| *id == follower);
        self.choose()
    }

    /// Returns whether the favourites changed.
    pub fn promote(&mut self, follower: ReplicaId) -> bool {
        self.order.sort_by_key(|id| *id != follower);
        self.choose()
    }

    fn choose(&mut self) -> bool {
        let favourites = self.completing(&[self.me].into());
        std::mem::replace(&mut self.favourites, favourites) != self.favourites
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::{Incarnation, NodeId};

    use super::*;

    fn id(node: u32) -> ReplicaId {
        ReplicaId::founder(NodeId(node), Incarnation::FIRST)
    }

    fn ranking(me: u32, configs: &[&[u32]]) -> Ranking {
        let configs = configs.iter().map(|nodes| nodes.iter().copied().map(id).collect()).collect();
        Ranking::new(id(me), Arc::new(Members { configs, ..Members::default() }))
    }

    #[test]
    fn a_slow_favourite_makes_way_for_the_next_voter() {
        let mut ranking = ranking(4, &[&[1, 2, 3, 4, 5]]);
        assert_eq!(ranking.favourites, [id(5), id(1)].into());
        assert!(ranking.can_wait(id(2)) && !ranking.can_wait(id(5)) && !ranking.can_wait(id(9)));
        assert!(ranking.demote(id(5)) && !ranking.demote(id(3)));
        assert_eq!(ranking.favourites, [id(1), id(2)].into());
        assert!(ranking.promote(id(3)));
        assert_eq!(ranking.favourites, [id(3), id(1)].into());
    }

    #[test]
    fn during_a_change_the_favourites_make_both_majorities() {
        assert_eq!(ranking(1, &[&[1, 2, 3], &[1, 4, 5]]).favourites, [2, 3, 4].map(id).into());
    }
}
