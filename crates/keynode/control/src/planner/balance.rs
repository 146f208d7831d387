//! How many groups each node will hold once the running moves have finished, against its share.
//!
//! The groups of one cohort hold like shares of every tenant, and those of different cohorts do
//! not. So each cohort is evened out by itself, and the totals only break ties.

use std::collections::BTreeMap;

use keyfall_proto::view::{Code, Group, Move};
use keyfall_types::{GroupId, NodeId};

use super::copysets::{Copyset, Copysets};
use crate::state::{NodeRecord, State};

/// The share of a node with the median capacity.
const USUAL_SHARE: u64 = 1000;
/// Smaller differences in capacity are not worth any moves.
const TOLERANCE_PERCENT: u64 = 20;

/// How full a group makes a node, for its share: within the cohort, then in all.
pub(super) type Weight = (u64, u64);

#[derive(Default)]
pub(super) struct Balance {
    in_cohort: BTreeMap<(usize, NodeId), u32>,
    total: BTreeMap<NodeId, u32>,
    shares: BTreeMap<NodeId, u64>,
    pub copysets: Copysets,
}

/// Follows the disk's capacity.
pub fn shares(state: &State) -> BTreeMap<NodeId, u64> {
    let records = || state.view.staying_disks().map(|(id, _)| (id, &state.members[&id]));
    let known = records().map(|(_, record)| record.capacity_bytes).filter(|bytes| *bytes > 0);
    let mut capacities: Vec<_> = known.collect();
    capacities.sort_unstable();
    let median = capacities.get(capacities.len() / 2).copied().unwrap_or(1);
    let share = |record: &NodeRecord| {
        let (low, high) = (record.capacity_bytes.min(median), record.capacity_bytes.max(median));
        let differs = low > 0 && high - low > high / 100 * TOLERANCE_PERCENT;
        let ratio = if differs { record.capacity_bytes as f64 / median as f64 } else { 1.0 };
        ((ratio * USUAL_SHARE as f64) as u64).max(1)
    };
    records().map(|(id, record)| (id, share(record))).collect()
}

/// What a node's group number `count` adds to the sum of `count * count / share` over all nodes.
/// That sum is least when groups follow shares, and each move lowers it, so moves come to an end.
pub(super) fn cost(count: u32, share: u64) -> u64 {
    (u64::from(count) * 2).saturating_sub(1) * USUAL_SHARE * USUAL_SHARE / share
}

pub(super) fn cohort_of(state: &State, group: GroupId) -> usize {
    state.placement.cohorts().partition_point(|first| *first <= group)
}

pub(super) fn code_of(state: &State, cohort: usize) -> Code {
    Code::of_group(state.placement.cohorts()[cohort - 1])
}

pub(super) fn groups_of(state: &State, cohort: usize) -> impl Iterator<Item = (GroupId, &Group)> {
    let onward =
        state.view.groups.range(state.placement.cohorts()[cohort - 1]..).map(|(id, it)| (*id, it));
    onward.take_while(move |(id, _)| cohort_of(state, *id) == cohort)
}

fn future_members(group: &Group) -> impl Iterator<Item = NodeId> {
    group
        .nodes()
        .map(|node| group.moving.filter(|step| step.from == node).map_or(node, |step| step.to))
}

impl Balance {
    pub fn of(state: &State) -> Self {
        let mut balance = Self { shares: shares(state), ..Self::default() };
        for (id, group) in &state.view.groups {
            future_members(group).for_each(|node| balance.add(cohort_of(state, *id), node, 1));
            balance.copysets.add(Copyset::of(future_members(group)), 1);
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

    pub fn count(&self, cohort: usize, node: NodeId) -> u32 {
        self.in_cohort.get(&(cohort, node)).copied().unwrap_or(0)
    }

    pub fn share(&self, node: NodeId) -> u64 {
        self.shares.get(&node).copied().unwrap_or(USUAL_SHARE)
    }

    /// Of the node's last group. A move evens out if that outweighs the target's next.
    pub fn last_weight(&self, cohort: usize, node: NodeId) -> Weight {
        self.weight(cohort, node, 0)
    }

    pub fn next_weight(&self, cohort: usize, node: NodeId) -> Weight {
        self.weight(cohort, node, 1)
    }

    /// Whether the last of so many groups that take `step` still does.
    pub fn evens_out(&self, cohort: usize, step: Move, groups: u32) -> bool {
        self.weight(cohort, step.from, 1 - groups as i32)
            > self.weight(cohort, step.to, groups as i32)
    }

    fn weight(&self, cohort: usize, node: NodeId, more: i32) -> Weight {
        let (total, share) = (self.total.get(&node).copied().unwrap_or(0), self.share(node));
        [self.count(cohort, node), total]
            .map(|it| cost(it.saturating_add_signed(more), share))
            .into()
    }

    pub fn shift(&mut self, state: &State, id: GroupId, step: Move) {
        let (cohort, copyset) = (cohort_of(state, id), Copyset::of(state.view.groups[&id].nodes()));
        self.copysets.add(copyset, -1);
        self.copysets.add(copyset.after(step), 1);
        self.add(cohort, step.from, -1);
        self.add(cohort, step.to, 1);
    }
}
