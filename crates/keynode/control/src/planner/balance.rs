//! How many groups each node will hold once the running moves have finished.
//!
//! The groups of one cohort hold like shares of every tenant, and those of different cohorts do
//! not. So each cohort is evened out by itself, and the totals only break ties.

use std::collections::BTreeMap;

use keyfall_proto::view::{Group, Move};
use keyfall_types::{GroupId, NodeId};

use crate::state::State;

/// Groups of one cohort on a node, then its groups of all cohorts.
pub(super) type Weight = (u32, u32);

#[derive(Default)]
pub(super) struct Balance {
    in_cohort: BTreeMap<(usize, NodeId), u32>,
    total: BTreeMap<NodeId, u32>,
}

pub(super) fn cohort_of(state: &State, group: GroupId) -> usize {
    state.cohorts.partition_point(|first| *first <= group)
}

/// Whether a move leaves the two nodes more even than before, so that moves come to an end.
pub(super) fn evens_out(from: Weight, to: Weight) -> bool {
    from.0 > to.0 + 1 || (from.0 > to.0 && from.1 > to.1 + 1)
}

fn future_members(group: &Group) -> impl Iterator<Item = NodeId> {
    group
        .nodes()
        .map(|node| group.moving.filter(|step| step.from == node).map_or(node, |step| step.to))
}

impl Balance {
    pub fn of(state: &State) -> Self {
        let mut balance = Self::default();
        for (id, group) in &state.view.groups {
            future_members(group).for_each(|node| balance.add(cohort_of(state, *id), node, 1));
        }
        balance
    }

    fn add(&mut self, cohort: usize, node: NodeId, change: i32) {
        for count in
            [self.in_cohort.entry((cohort, node)).or_default(), self.total.entry(node).or_default()]
        {
            *count = count.saturating_add_signed(change);
        }
    }

    pub fn weight(&self, cohort: usize, node: NodeId) -> Weight {
        let in_cohort = self.in_cohort.get(&(cohort, node)).copied().unwrap_or(0);
        (in_cohort, self.total.get(&node).copied().unwrap_or(0))
    }

    pub fn shift(&mut self, cohort: usize, step: Move) {
        self.add(cohort, step.from, -1);
        self.add(cohort, step.to, 1);
    }
}
