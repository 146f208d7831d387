//! Keeping the groups on few copysets, which are the sets of nodes that share a group.
//!
//! Data is lost when too many of some copyset fail together, so the odds grow with their number.
//! But a lost node is rebuilt only from the others in its copysets. `journal/few-triples.md` weighs the two.

use std::collections::BTreeMap;
use std::ops::Deref;

use keyfall_proto::view::{MOST_SEATS, Move};
use keyfall_types::NodeId;

/// Groups are founded, and moved to even out, so many to a copyset.
pub(super) const GROUPS_PER_COPYSET: u32 = 3;

/// In the order of the nodes' ids, whatever their seats.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Copyset {
    len: usize,
    nodes: [NodeId; MOST_SEATS],
}

impl Copyset {
    pub fn of(members: impl Iterator<Item = NodeId>) -> Self {
        let (mut nodes, mut len) = ([NodeId(0); MOST_SEATS], 0);
        for member in members {
            nodes[len] = member;
            len += 1;
        }
        nodes[..len].sort_unstable();
        Self { len, nodes }
    }

    pub fn after(self, Move { from, to }: Move) -> Self {
        Self::of(self.iter().map(|node| if *node == from { to } else { *node }))
    }

    pub fn without(self, member: NodeId) -> Self {
        Self::of(self.iter().copied().filter(|node| *node != member))
    }
}

impl Deref for Copyset {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.nodes[..self.len]
    }
}

/// How many groups each copyset has. It is listed once for each member, under the other members.
#[derive(Default)]
pub(super) struct Copysets(BTreeMap<(Copyset, NodeId), u32>);

impl Copysets {
    pub fn add(&mut self, copyset: Copyset, change: i32) {
        for key in copyset.iter().map(|node| (copyset.without(*node), *node)) {
            let count = self.0.remove(&key).unwrap_or(0).saturating_add_signed(change);
            self.0.extend((count > 0).then_some((key, count)));
        }
    }

    pub fn groups_on(&self, copyset: Copyset) -> u32 {
        let node = copyset[0];
        self.0.get(&(copyset.without(node), node)).copied().unwrap_or(0)
    }

    /// The nodes with which `others` have a group already.
    pub fn completing(&self, others: Copyset) -> impl Iterator<Item = NodeId> {
        self.0.range((others, NodeId(0))..=(others, NodeId(u32::MAX))).map(|((_, node), _)| *node)
    }
}
