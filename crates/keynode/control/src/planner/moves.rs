//! Choosing moves: off leaving nodes first, then toward an even spread.

use std::collections::BTreeMap;

use keyfall_proto::view::{COPIES, Group, MAJORITY, Membership, Move};
use keyfall_types::{GroupId, NodeId};

use super::balance::{Balance, cohort_of, evens_out};
use super::zones::{Zones, shuffle, without};
use crate::state::{State, Step};

/// Moves that one node may receive at once, when they restore copies and when they only even out.
const MAX_REBUILDS_PER_NODE: u32 = 8;
const MAX_BALANCING_PER_NODE: u32 = 4;
/// At most one group in this many is closed for a move, so that writes always have somewhere to go.
const GROUPS_PER_MOVE: usize = 3;

struct Mover<'a> {
    state: &'a State,
    zones: Zones<'a>,
    balance: Balance,
    /// Staying and up.
    ready: Vec<NodeId>,
    /// Moves from or to each node.
    busy: BTreeMap<NodeId, u32>,
    moves_allowed: usize,
    planned: BTreeMap<GroupId, Move>,
}

pub(super) fn plan_moves(state: &State) -> Vec<Step> {
    let mut mover = Mover::new(state);
    mover.empty_leaving_nodes();
    for cohort in 1..=state.cohorts.len() {
        mover.even_out(cohort);
    }
    let planned = mover.planned.into_iter();
    planned.map(|(id, step)| Step::StartMove(id, state.view.groups[&id].epoch, step)).collect()
}

impl<'a> Mover<'a> {
    fn new(state: &'a State) -> Self {
        let mut mover = Self {
            state,
            zones: Zones::new(state, COPIES),
            balance: Balance::of(state),
            ready: state.staying_storage().filter(|(_, node)| node.up).map(|(id, _)| id).collect(),
            busy: BTreeMap::new(),
            moves_allowed: state.view.groups.len() / GROUPS_PER_MOVE,
            planned: BTreeMap::new(),
        };
        state
            .view
            .groups
            .values()
            .filter_map(|group| group.moving)
            .for_each(|step| mover.occupy(step));
        mover
    }

    fn occupy(&mut self, step: Move) {
        self.moves_allowed = self.moves_allowed.saturating_sub(1);
        [step.from, step.to].iter().for_each(|node| *self.busy.entry(*node).or_default() += 1);
    }

    fn has_room(&self, node: NodeId, limit: u32) -> bool {
        self.moves_allowed > 0 && self.busy.get(&node).copied().unwrap_or(0) < limit
    }

    fn start(&mut self, id: GroupId, step: Move) {
        self.occupy(step);
        self.balance.shift(cohort_of(self.state, id), step);
        self.planned.insert(id, step);
    }

    fn is_idle(&self, id: GroupId, group: &Group, sources_needed: usize) -> bool {
        let sources = self.state.view.witnesses_up(group);
        group.moving.is_none()
            && !self.planned.contains_key(&id)
            && sources.count() >= sources_needed
    }

    fn empty_leaving_nodes(&mut self) {
        let nodes = &self.state.view.nodes;
        for (id, group) in &self.state.view.groups {
            // Of two that leave, the dead one goes first, while the other can still be copied from.
            let leaving = group.nodes().filter(|node| nodes[node].membership != Membership::Member);
            let Some(from) = leaving.min_by_key(|node| nodes[node].up) else { continue };
            if !self.is_idle(*id, group, MAJORITY) {
                continue;
            }
            let cohort = cohort_of(self.state, *id);
            let staying = without(group.nodes(), from);
            let free = self.ready.iter().copied().filter(|node| {
                !group.has_member(*node) && self.has_room(*node, MAX_REBUILDS_PER_NODE)
            });
            let can_keep_apart = self.ready.iter().any(|node| self.zones.fits(&staying, *node));
            let best = free
                .filter(|node| !can_keep_apart || self.zones.fits(&staying, *node))
                .min_by_key(|node| (self.balance.weight(cohort, *node), shuffle(*node, id.0)));
            if let Some(to) = best {
                self.start(*id, Move { from, to });
            }
        }
    }

    fn even_out(&mut self, cohort: usize) {
        let mut groups_on = BTreeMap::<_, Vec<_>>::new();
        let groups = self.state.view.groups.range(self.state.cohorts[cohort - 1]..);
        for (id, group) in groups.take_while(|(id, _)| cohort_of(self.state, **id) == cohort) {
            group.nodes().for_each(|node| groups_on.entry(node).or_default().push((*id, group)));
        }
        let mut nodes = self.ready.clone();
        nodes.sort_by_key(|node| self.balance.weight(cohort, *node));
        let sum: u32 = nodes.iter().map(|node| self.balance.weight(cohort, *node).0).sum();
        let mean = sum / (nodes.len() as u32).max(1);
        for _ in 0..MAX_BALANCING_PER_NODE {
            let mut targets = nodes.clone();
            targets.retain(|node| self.has_room(*node, MAX_BALANCING_PER_NODE));
            for from in nodes.iter().rev() {
                let groups = groups_on.get(from).map_or(&[][..], Vec::as_slice);
                if let Some((id, to)) = self.find_move(cohort, mean, *from, groups, &targets) {
                    targets.retain(|node| *node != to);
                    self.start(id, Move { from: *from, to });
                }
            }
            nodes.sort_by_key(|node| self.balance.weight(cohort, *node));
        }
    }

    /// `targets` come emptiest first.
    fn find_move(
        &self,
        cohort: usize,
        mean: u32,
        from: NodeId,
        groups: &[(GroupId, &Group)],
        targets: &[NodeId],
    ) -> Option<(GroupId, NodeId)> {
        if !self.has_room(from, MAX_BALANCING_PER_NODE) {
            return None;
        }
        let weight = self.balance.weight(cohort, from);
        let lighter =
            targets.iter().take_while(|to| evens_out(weight, self.balance.weight(cohort, **to)));
        // A node below the mean would only get back what it gives, unless no other can give.
        let lighter = if weight.0 > mean || self.busy.is_empty() { lighter.count() } else { 0 };
        let mut idle = groups.iter().filter(|(id, group)| self.is_idle(*id, group, COPIES));
        idle.find_map(|(id, group)| {
            let staying = without(group.nodes(), from);
            // Members share a zone only if the cluster once had too few zones.
            let crowded = !self.zones.fits(&staying, from);
            let candidates = if crowded { targets } else { &targets[..lighter] };
            let to =
                candidates.iter().find(|to| **to != from && self.zones.fits(&staying, **to))?;
            Some((*id, *to))
        })
    }
}
