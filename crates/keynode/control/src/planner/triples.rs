//! Keeping the groups on few triples of nodes.
//!
//! Data is lost when all of some triple fail together, so the odds grow with the number of triples.
//! But a lost node is rebuilt only from the others in its triples. `journal/few-triples.md` weighs the two.

use std::collections::BTreeMap;

use keyfall_proto::view::{Code, Move};
use keyfall_types::NodeId;

/// Groups are founded, and moved to even out, so many to a triple.
pub(super) const GROUPS_PER_TRIPLE: u32 = 3;

/// In order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Triple([NodeId; Code::Copies.seats()]);

impl Triple {
    pub fn of(mut nodes: impl Iterator<Item = NodeId>) -> Self {
        let mut nodes = std::array::from_fn(|_| nodes.next().expect("a group is complete"));
        nodes.sort_unstable();
        Self(nodes)
    }

    pub fn after(self, Move { from, to }: Move) -> Self {
        Self::of(self.0.into_iter().map(|node| if node == from { to } else { node }))
    }

    pub fn without(self, member: NodeId) -> [NodeId; Code::Copies.seats() - 1] {
        let mut others = self.0.into_iter().filter(|node| *node != member);
        std::array::from_fn(|_| others.next().expect("its nodes differ"))
    }
}

/// How many groups each triple has. It is listed under each of its pairs.
#[derive(Default)]
pub(super) struct Triples(BTreeMap<([NodeId; Code::Copies.seats() - 1], NodeId), u32>);

impl Triples {
    pub fn add(&mut self, triple: Triple, change: i32) {
        for key in triple.0.map(|node| (triple.without(node), node)) {
            let count = self.0.remove(&key).unwrap_or(0).saturating_add_signed(change);
            self.0.extend((count > 0).then_some((key, count)));
        }
    }

    pub fn groups_on(&self, triple: Triple) -> u32 {
        let node = triple.0[0];
        self.0.get(&(triple.without(node), node)).copied().unwrap_or(0)
    }

    /// The nodes with which `pair` has a group already.
    pub fn completing(
        &self,
        pair: [NodeId; Code::Copies.seats() - 1],
    ) -> impl Iterator<Item = NodeId> {
        self.0.range((pair, NodeId(0))..=(pair, NodeId(u32::MAX))).map(|((_, node), _)| *node)
    }
}
