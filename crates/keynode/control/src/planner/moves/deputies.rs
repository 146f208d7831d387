//! Choosing deputies. A deputy is the node that the group would move to, so nothing is copied twice.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::control::STORED_PER_SPARE_BYTE;
use keyfall_proto::view::{Group, Move};
use keyfall_types::{GroupId, NodeId};

use super::Mover;
use crate::planner::balance::cohort_of;
use crate::planner::space::spare_beside_clients;
use crate::planner::zones::{shuffle, without};
use crate::planner::{Hindrance, Loads, takers};
use crate::state::{State, Step};

struct Appointer<'a> {
    mover: Mover<'a>,
    loads: &'a Loads,
    /// For how many groups each node is a deputy.
    terms: BTreeMap<NodeId, u64>,
    /// The deputies that give up a group in this round, or get one from another.
    swapping: BTreeSet<NodeId>,
}

/// Gives each seat of these members a deputy, and replaces one that lacks space or links if
/// another has them.
pub(in crate::planner) fn appointments(
    state: &State,
    loads: &Loads,
    members: &[NodeId],
) -> Vec<Step> {
    if members.is_empty() {
        return Vec::new();
    }
    let mut appointer = Appointer::new(state, loads);
    // Each group gets one in a round, since a second depends on the first.
    let steps = state.view.groups.iter().filter_map(|(&id, group)| {
        let mut seats = group.nodes().filter(|node| members.contains(node));
        let step =
            seats.find_map(|from| Some(Move { from, to: appointer.choose(id, group, from)? }))?;
        appointer.note(id, group, step);
        Some(Step::AppointDeputy((id, step)))
    });
    steps.collect()
}

/// For members whose sweeps crawl, slowest first, each with the bytes of its share. No node that is `slow` takes part.
///
/// Relief can wait, so it leaves clients their space and keeps the zones apart.
pub(in crate::planner) fn deputies_for_stragglers(
    state: &State,
    loads: &Loads,
    shares: &[(NodeId, u64)],
    slow: &BTreeSet<NodeId>,
) -> Vec<(GroupId, Move)> {
    if shares.is_empty() {
        return Vec::new();
    }
    let (mut appointer, view, mut steps) = (Appointer::new(state, loads), &state.view, Vec::new());
    let is_quick = |node: NodeId| view.is_quick_source(node) && !slow.contains(&node);
    for (&id, group) in view.groups.iter().filter(|(_, group)| group.deputies.is_empty()) {
        // Only one member of a group can drop its copies on the others' word.
        let Some(&(from, bytes)) = shares.iter().find(|it| group.has_member(it.0)) else {
            continue;
        };
        let (code, staying) = (group.code(), without(group.nodes(), from));
        let others = Vec::from_iter(view.witnesses_up(group).filter(|node| *node != from));
        // The member may drop only what is safe on the others.
        let is_of_use = others.len() >= code.safe()
            && others.into_iter().filter(|node| is_quick(*node)).count() >= code.needed();
        if !is_of_use || group.moving.is_some() {
            continue;
        }
        let bytes = bytes / state.view.groups_kept_on(from).count() as u64;
        let is_able = |node| {
            let spare_bytes = loads.get(&node).map_or(0, |load| spare_beside_clients(load));
            is_quick(node)
                && appointer.mover.zones.fits(code, &staying, node)
                && spare_bytes / (appointer.terms_of(node) + 1) > bytes
        };
        if let Some(to) = appointer.best(id, group, from, None, is_able) {
            appointer.note(id, group, Move { from, to });
            steps.push((id, Move { from, to }));
        }
    }
    steps
}

impl<'a> Appointer<'a> {
    fn new(state: &'a State, loads: &'a Loads) -> Self {
        let (terms, swapping) = Default::default();
        let mut appointer = Self { mover: Mover::new(state, loads), loads, terms, swapping };
        for (id, group) in &state.view.groups {
            for deputy in group.nodes().filter_map(|member| group.deputy_for(member)) {
                appointer.note(*id, group, Move { from: deputy.member, to: deputy.node });
            }
        }
        appointer
    }

    fn note(&mut self, id: GroupId, group: &Group, step: Move) {
        *self.terms.entry(step.to).or_default() += 1;
        if group.moving != Some(step) {
            self.mover.start(id, step);
        }
    }

    fn terms_of(&self, node: NodeId) -> u64 {
        self.terms.get(&node).copied().unwrap_or(0)
    }

    fn spare_bytes(&self, node: NodeId) -> u64 {
        let load = self.loads.get(&node);
        load.map_or(0, |it| it.free_bytes.saturating_sub(it.stored_bytes / STORED_PER_SPARE_BYTE))
    }

    fn choose(&mut self, id: GroupId, group: &Group, from: NodeId) -> Option<NodeId> {
        let Some(present) = group.deputy_for(from).map(|deputy| deputy.node) else {
            let target = group.moving.filter(|step| step.from == from).map(|step| step.to);
            return self.best(id, group, from, target, |_| true);
        };
        // A node that two others cannot reach only limps, and a shard may need four of five sources.
        let reaches_enough = |node| {
            let up = self.mover.state.view.witnesses_up(group).count();
            up - self.mover.cut_sources(group, node) >= group.code().needed()
        };
        if !reaches_enough(present)
            && let Some(other) = self.best(id, group, from, None, reaches_enough)
        {
            return Some(other);
        }
        // The least share that does not fit, as far as it is in this group.
        let bytes = self.loads.get(&present)?.shares.too_large.values().min()?;
        let bytes = bytes.div_ceil(self.terms_of(present));
        // The other must have space for as much in each group of its own, or the two would take turns.
        let has_space = |node| {
            !self.swapping.contains(&node)
                && self.mover.cut_sources(group, node) <= self.mover.cut_sources(group, present)
                && self.loads.get(&node).is_some_and(|load| load.shares.too_large.is_empty())
                && self.spare_bytes(node) / (self.terms_of(node) + 1) >= bytes
        };
        let is_current = group.deputy_for(from)?.since <= self.loads[&present].shares.as_of;
        let other = self.best(id, group, from, None, has_space);
        let other = other.filter(|_| is_current && self.swapping.insert(present))?;
        self.swapping.insert(other);
        Some(other)
    }

    fn best(
        &self,
        id: GroupId,
        group: &Group,
        from: NodeId,
        target: Option<NodeId>,
        is_able: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let Mover { state, zones, balance, .. } = &self.mover;
        let staying = without(group.nodes(), from);
        let able = takers(state, group, from, Hindrance::FailsToFill)
            .filter(|&to| !group.has_deputy_on(to) && is_able(to));
        able.min_by_key(|&node| {
            let takes_group =
                self.mover.ready.contains(&node) && self.mover.room_on(node, group.code()) > 0;
            let bytes = self.spare_bytes(node) / (self.terms_of(node) + 1);
            (
                Some(node) != target,
                self.mover.cut_sources(group, node),
                !zones.fits(group.code(), &staying, node),
                Reverse(if takes_group { u64::MAX } else { bytes }),
                !state.view.is_quick_source(node),
                balance.next_weight(cohort_of(state, id), node),
                shuffle(node, id.0),
            )
        })
    }
}
