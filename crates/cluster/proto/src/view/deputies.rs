//! Who stands for a member in a job that cannot wait for it, and whose copies then count (rule 4).

use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::{Code, Group, Move, Survey};

/// A node that keeps a member's copies for the tenants that have jobs, while the group stays open.
///
/// It is no witness of the group's other chunks. An aborted move does not end its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deputy {
    pub member: NodeId,
    pub node: NodeId,
    pub since: Revision,
}

/// What a proof asks of the groups of a disk that it does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Excuse {
    /// Every seat has each chunk, and a deputy has the disk's.
    AllCopies,
    /// No node has space for the tenant's share, and an operator has abandoned the disk.
    SafeCopies,
}

impl Group {
    pub fn deputy_for(&self, member: NodeId) -> Option<&Deputy> {
        let is_valid = |it: &&Deputy| self.has_member(it.member) && !self.has_member(it.node);
        self.deputies.iter().filter(is_valid).find(|it| it.member == member)
    }

    pub fn has_deputy_on(&self, node: NodeId) -> bool {
        self.deputies.iter().any(|deputy| deputy.node == node)
    }

    /// Whether a member that still refills confirms the shards that it has, as a deputy does.
    ///
    /// A coded group has few seats to spare, and its refill may wait for another tenant's chunk. Only a
    /// job may count on such a member, since it asks for copies under keys that are not revoked.
    pub fn lets_unfilled_confirm(&self, accepts_revoked: bool) -> bool {
        !accepts_revoked && self.code() != Code::Copies && !self.has_too_few_witnesses()
    }

    /// Whether `node` takes the group's copies from its peers, and keeps them.
    pub fn is_held_on(&self, node: NodeId) -> bool {
        self.is_kept_on(node) || self.has_deputy_on(node)
    }

    /// Each node that holds the group's copies or is getting them, after the member whose seat that is for.
    pub(super) fn holders(&self) -> impl Iterator<Item = Move> {
        let members = self.nodes().map(|node| Move { from: node, to: node });
        let deputies = self.deputies.iter().map(|it| Move { from: it.member, to: it.node });
        members.chain(self.moving).chain(deputies)
    }

    /// Whether `to` may hold the copies of `from`'s seat. No node may hold those of two seats.
    pub fn has_place_for(&self, Move { from, to }: Move) -> bool {
        let others = Vec::from_iter(self.holders().filter(|it| it.from != from).map(|it| it.to));
        self.has_member(from) && from != to && to.is_apart_from(&others)
    }
}

impl Survey {
    /// For each seat, the node whose word counts, if there is one.
    pub fn witnesses_in(&self, group: &Group) -> impl Iterator<Item = Option<NodeId>> {
        let counts_unfilled = group.lets_unfilled_confirm(self.accepts_revoked);
        group.members.iter().map(move |member| match self.excused.contains_key(&member.node) {
            true => group.deputy_for(member.node).map(|deputy| deputy.node),
            false => (member.filled || counts_unfilled).then_some(member.node),
        })
    }

    pub fn copies_needed_in(&self, group: &Group) -> u8 {
        match group.nodes().filter_map(|node| self.excused.get(&node)).max() {
            Some(Excuse::AllCopies) => group.code().seats() as u8,
            Some(Excuse::SafeCopies) | None => self.seats_needed(group.code()),
        }
    }
}
