//! Whom a move copies from, and when a group may move without a majority of its members (rule 10).

use std::time::Duration;

use keyfall_types::{GroupId, NodeId};

use super::{ClusterView, Group, Move, count_nodes};
use crate::limping::Symptom;

impl Move {
    /// For how long a move off a lost member waits for a source that is up, and supplies nothing.
    pub const PATIENCE: Duration = Duration::from_secs(10);
}

impl ClusterView {
    /// Whether a fill should take the bulk of its copies from this node, if it has the choice.
    pub fn is_quick_source(&self, node: NodeId) -> bool {
        let condition = self.condition(node);
        self.is_fit(node) && !condition.behind && condition.limp.is_none()
    }

    /// Whether every chunk that has reached all the group's sound members would outlast one more of them.
    pub fn bears_further_loss(&self, id: GroupId) -> bool {
        self.group_containing(id).is_some_and(|(id, group)| {
            let is_sound = |node: &NodeId| {
                let condition = self.condition(*node);
                !condition.sick && !condition.groups_short.contains(&id)
            };
            self.witnesses_up(group).filter(is_sound).count() > group.code().needed()
        })
    }

    /// Whether a fill of the group asks this member, and waits for it.
    ///
    /// Beside a member that is down, a fill would wait for good for one that limps too badly to
    /// answer. To go on without both is as safe as if both were down: a write needs `safe` members
    /// with a lease, and so one of the others, which know of the move.
    pub fn is_source(&self, group: &Group, node: NodeId) -> bool {
        let limps = |node| self.condition(node).limp.is_some_and(|limp| limp.is_sickness);
        let is_passed_over = limps(node)
            && group.nodes().any(|other| !self.is_up(other))
            && self.witnesses_up(group).filter(|other| !limps(*other)).count()
                >= group.code().needed();
        self.is_up(node) && !is_passed_over
    }

    /// Whether the node reaches control, but answers no other node.
    pub fn is_deaf(&self, node: NodeId) -> bool {
        self.condition(node).limp.is_some_and(|it| it.symptom == Symptom::NoAnswers)
    }

    /// Whether one of this deaf node's groups could move only if the node let its lease run out.
    ///
    /// Deaf members supply nothing, and yet could acknowledge a write together. Once one is down, a
    /// fill may pass over the other. That one keeps its lease, so its recovery ends this too.
    pub fn needs_to_stand_down(&self, node: NodeId) -> bool {
        let is_deaf = |id: &NodeId| *id == node || self.is_deaf(*id);
        let is_stuck = |group: &Group| {
            let (deaf, sound): (Vec<_>, Vec<_>) = group.witnesses().partition(is_deaf);
            group.nodes().all(|id| id == node || self.is_up(id))
                && (group.code().needed()..group.code().majority()).contains(&sound.len())
                && deaf.len() > 1
                && deaf.into_iter().min() == Some(node)
        };
        // With more, the network is the likelier cause, and nothing would be rebuilt.
        let members = || self.storage_members().map(|(id, _)| id);
        let sound = || members().filter(|id| self.is_fit(*id) && !is_deaf(id));
        let all = count_nodes(members());
        all - count_nodes(sound()) <= all.div_ceil(3)
            && count_nodes(sound().filter(|id| !self.condition(*id).full)) >= self.most_seats()
            && self.groups_kept_on(node).any(|(_, group)| is_stuck(group))
    }

    /// Whether a move may replace `from` with only what the group's sources can give.
    ///
    /// Those may lack acknowledged writes, so the fill is in doubt until a survey has judged it.
    pub fn may_replace_in_doubt(&self, group: &Group, from: NodeId) -> bool {
        // A node that is denied keys cannot refill, so to wait for it would never end.
        let stays_empty =
            |node| self.is_denied_keys(node) && group.witnesses().all(|witness| witness != node);
        let is_given_up = || {
            group.members.iter().all(|member| match member.filled {
                true => self.is_up(member.node) || self.is_abandoned(member.node),
                false => !group.has_too_few_witnesses() || stays_empty(member.node),
            })
        };
        (!self.is_source(group, from) || stays_empty(from))
            && (self.witnesses_up(group).count() >= group.code().needed() || is_given_up())
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::{Incarnation, Start};

    use super::*;
    use crate::limping::Limp;
    use crate::view::{GroupMember, Membership, Node, NodeKind};

    #[test]
    fn a_deaf_node_keeps_its_lease_if_no_other_has_space_for_its_groups() {
        let mut view = ClusterView::default();
        for id in (1..=6).map(NodeId) {
            let (name, address, zone) = Default::default();
            let (kind, membership) = (NodeKind::Storage, Membership::Member);
            let (incarnation, start) = (Incarnation::FIRST, Start(1));
            let node = Node { name, kind, address, zone, incarnation, start, membership, up: true };
            view.nodes.insert(id, node);
        }
        let members = [1, 2, 3].map(|id| GroupMember { node: NodeId(id), filled: true });
        view.groups.insert(GroupId(1), Group::new(members));
        let limp = Limp { symptom: Symptom::NoAnswers, is_sickness: true };
        [1, 2]
            .into_iter()
            .for_each(|id| view.conditions.entry(NodeId(id)).or_default().limp = Some(limp));
        assert!(view.needs_to_stand_down(NodeId(1)));
        (4..=6).for_each(|id| view.conditions.entry(NodeId(id)).or_default().full = true);
        assert!(!view.needs_to_stand_down(NodeId(1)));
    }
}
