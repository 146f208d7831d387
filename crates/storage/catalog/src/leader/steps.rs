//! The voters that a range takes next, on its way to those that control names.

use std::collections::BTreeSet;

use keyfall_proto::view::{ClusterView, FEWEST_VOTERS, Membership};
use keyfall_raft::ReplicaId;
use keyfall_types::NodeId;

type Voters = BTreeSet<ReplicaId>;

/// A node has two voters while its new disk takes over from the old one.
pub fn nodes_of(voters: &Voters) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(voters.iter().map(|voter| voter.node));
    nodes.dedup();
    nodes
}

/// Whether the replica's disk still exists, on a node that is staying.
pub fn is_sound(view: &ClusterView, replica: ReplicaId) -> bool {
    let node = view.nodes.get(&replica.node);
    exists(view, replica) && node.is_some_and(|node| node.membership == Membership::Member)
}

/// A node goes back to an earlier incarnation when that disk returns, so only equality tells. A view
/// that lags costs time alone: no voter is dropped until another has caught up.
pub fn exists(view: &ClusterView, replica: ReplicaId) -> bool {
    view.nodes.get(&replica.node).is_none_or(|node| {
        node.incarnation == replica.incarnation && node.membership != Membership::Evicted
    })
}

/// What a leader knows as it chooses.
pub struct Steps<'a> {
    pub view: &'a ClusterView,
    pub leader: ReplicaId,
    pub present: &'a Voters,
    pub can_take_entries: &'a dyn Fn(NodeId) -> bool,
}

impl Steps<'_> {
    /// The longest step toward `goal` that the `ready` replicas allow. A mix of two safe sets of voters
    /// may crowd a zone, and the range then stays as it is. Only control knows when a zone is lost, so
    /// any step may be taken toward a goal that gives one up.
    pub fn toward(&self, goal: &[NodeId], ready: Voters) -> Voters {
        let is_as_safe = |to: &[NodeId]| self.view.is_as_safe(to, &nodes_of(self.present));
        let mixed = self.filled_up(ready, goal.len());
        let mut steps = self.without_dead_leavers(&mixed).into_iter().chain([mixed]);
        let step = steps.find(|step| is_as_safe(&nodes_of(step)) || !is_as_safe(goal));
        step.unwrap_or_else(|| self.present.clone())
    }

    /// These voters, or three of them if only those outlast a zone. Four bear no more failures.
    pub fn kept_apart(&self, voters: Voters) -> Voters {
        if self.view.outlast_a_zone(&nodes_of(&voters)) {
            return voters;
        }
        let mut working = Vec::from_iter(voters.iter().copied().filter(|it| self.works(*it)));
        working.sort_by_key(|it| (*it != self.leader, self.view.condition(it.node).limp.is_some()));
        let mut apart = Voters::new();
        for voter in working {
            if self.view.count_in_zone_of(voter.node, &nodes_of(&apart)) == 0 {
                apart.insert(voter);
            }
        }
        if apart.len() >= FEWEST_VOTERS { apart } else { voters }
    }

    /// The `ready` replicas, and as many of the present voters as it takes to have `count`.
    fn filled_up(&self, mut ready: Voters, count: usize) -> Voters {
        let view = self.view;
        while ready.len() < count {
            let nodes = nodes_of(&ready);
            let others = self.present.iter().filter(|voter| !nodes.contains(&voter.node));
            let best = others.min_by_key(|voter| {
                (
                    !exists(view, **voter),
                    !view.is_up(voter.node),
                    !is_sound(view, **voter),
                    view.is_denied_names(voter.node),
                    view.count_in_zone_of(voter.node, &nodes),
                )
            });
            let Some(best) = best else { break };
            ready.insert(*best);
        }
        ready
    }

    /// The eviction of a voter that is leaving and down waits for this. So it goes even if its successor
    /// cannot catch up, as one that is cut from other voters never does.
    fn without_dead_leavers(&self, voters: &Voters) -> Option<Voters> {
        let is_dead_leaver = |voter: &ReplicaId| {
            let node = self.view.nodes.get(&voter.node);
            node.is_some_and(|it| !it.up && it.membership != Membership::Member)
        };
        let rest = Voters::from_iter(voters.iter().copied().filter(|it| !is_dead_leaver(it)));
        let is_enough = (FEWEST_VOTERS..voters.len()).contains(&rest.len())
            && rest.iter().all(|voter| self.works(*voter));
        is_enough.then(|| self.kept_apart(rest))
    }

    fn works(&self, voter: ReplicaId) -> bool {
        is_sound(self.view, voter) && (self.can_take_entries)(voter.node)
    }
}
