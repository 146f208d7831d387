//! Which groups to move off the nodes whose sweeps crawl, so that a job ends sooner.
//!
//! These are ordinary moves (rule 10). The new member copies from the others, and the slow node
//! then drops its copies unread. But a move carries every tenant's data, at a rebuild's rate, so it
//! pays only where the sweep would take longer still.
//!
//! A node sheds all its groups or none. Those that stayed would be scattered through the same files,
//! and on a slow machine take as long to read one by one as the whole files would have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::view::{Group, Move};
use keyfall_types::{GroupId, NodeId};

use super::moves::{GROUPS_PER_MOVE, MAX_BALANCING_PER_NODE};
use super::space::{Room, seat_bytes};
use super::zones::{GroupZones, shuffle, without};
use super::{Loads, can_fill, keeps_groups_for_backup};
use crate::state::State;

/// A node crawls if it needs this many times as long as the median node.
const CRAWLS_AT: f64 = 4.0;
/// Sound machines have slow spells this long (journal/writes-beside-a-job.md).
const LEAST_PATIENCE_S: f64 = 15.0;
/// What the pace leaves to copying on four busy cores.
const COPIED_BYTES_PER_S: f64 = 128e6;
/// For starting a move, ending it, and the former member's offer and drop.
const MOVE_OVERHEAD_S: f64 = 1.5;
/// All of a node's groups take about as long as this many would one after the other.
const COPIES_IN_A_ROW: f64 = 2.0;

/// Of a node that is behind.
pub(super) struct Outlook {
    pub seconds_left: f64,
    pub behind_for: Duration,
}

pub(super) struct Plan {
    pub moves: BTreeMap<GroupId, Move>,
    pub ends_in: Duration,
    /// Those that the moves relieve, and those that will be relieved if they stay behind.
    pub nodes: BTreeSet<NodeId>,
}

/// The median node ends in `line_s`.
pub(super) fn plan(
    state: &State,
    loads: &Loads,
    behind: &BTreeMap<NodeId, Outlook>,
    line_s: f64,
) -> Option<Plan> {
    if behind.is_empty() || state.awaits_disks() || keeps_groups_for_backup(state) {
        return None;
    }
    let copy_s = seconds_to_copy_a_group(state, loads);
    let moves_s = MOVE_OVERHEAD_S + COPIES_IN_A_ROW * copy_s;
    // Once the median node has ended, every other needs four times as long. Moves must also pay.
    let least_s = (line_s * CRAWLS_AT).max(moves_s * 2.0);
    let patience = Duration::from_secs_f64(LEAST_PATIENCE_S.max(copy_s / 4.0));
    let mut crawling = Vec::from_iter(behind.iter().filter(|(_, it)| it.seconds_left > least_s));
    crawling.sort_by(|(_, a), (_, b)| b.seconds_left.total_cmp(&a.seconds_left));
    let mut helpers = Helpers::new(state, loads, behind);
    for (id, _) in crawling.iter().filter(|(_, it)| it.behind_for >= patience) {
        while helpers.take_a_group(**id).is_some() {}
    }
    let moves = helpers.planned.clone();
    // These moves are not made. They only show whether any node could take a group.
    for (id, _) in crawling.iter().filter(|(_, it)| it.behind_for < patience) {
        helpers.take_a_group(**id);
    }
    let nodes = helpers.planned.values().map(|step| step.from).collect();
    Some(Plan { moves, ends_in: Duration::from_secs_f64(moves_s.max(line_s)), nodes })
}

/// The mean group counts, since a straggler's own bytes would include groups that it has shed.
fn seconds_to_copy_a_group(state: &State, loads: &Loads) -> f64 {
    let members = Vec::from_iter(state.storage_members().map(|(id, _)| id));
    let seat_bytes = seat_bytes(state, loads, &members);
    // A shard that is not taken from the straggler is decoded from several others.
    let fetched = state.view.codes().map(|code| seat_bytes[&code] * code.needed() as u64);
    fetched.sum::<u64>() as f64 / COPIED_BYTES_PER_S
}

struct Helpers<'a> {
    state: &'a State,
    behind: &'a BTreeMap<NodeId, Outlook>,
    zones: GroupZones<'a>,
    /// The nodes that may take groups, and their space.
    fitting: Room,
    /// In halves of a move: each of its sources has one, and its target two.
    burden: BTreeMap<NodeId, u32>,
    moves: usize,
    planned: BTreeMap<GroupId, Move>,
}

impl<'a> Helpers<'a> {
    fn new(state: &'a State, loads: &Loads, behind: &'a BTreeMap<NodeId, Outlook>) -> Self {
        let (zones, (fitting, burden, planned)) = (GroupZones::new(state), Default::default());
        let mut helpers = Self { state, behind, zones, fitting, burden, moves: 0, planned };
        let staying = state.staying_storage().map(|(id, _)| id);
        let able = staying.filter(|id| can_fill(state, *id) && helpers.is_quick(*id));
        helpers.fitting = Room::beside_clients(state, loads, &Vec::from_iter(able));
        for group in state.view.groups.values() {
            group.moving.inspect(|step| helpers.occupy(group, *step));
        }
        helpers
    }

    fn is_quick(&self, node: NodeId) -> bool {
        self.state.view.is_quick_source(node) && !self.behind.contains_key(&node)
    }

    fn burden_of(&self, node: NodeId) -> u32 {
        self.burden.get(&node).copied().unwrap_or(0)
    }

    fn occupy(&mut self, group: &Group, step: Move) {
        self.moves += 1;
        for node in without(group.nodes(), step.from).into_iter().chain([step.to; 2]) {
            *self.burden.entry(node).or_default() += 1;
        }
    }

    /// Chooses the group with the idlest sources, and the idlest target.
    fn take_a_group(&mut self, from: NodeId) -> Option<()> {
        let view = &self.state.view;
        if self.moves >= view.groups.len() / GROUPS_PER_MOVE {
            return None;
        }
        let idle = view.groups.iter().filter(|(id, group)| {
            group.nodes().any(|node| node == from)
                && group.moving.is_none()
                && !self.planned.contains_key(id)
                && view.witnesses_up(group).count() == group.members.len()
                && group.nodes().filter(|node| self.is_quick(*node)).count()
                    >= group.code().needed()
        });
        let mut idle: Vec<_> = idle.collect();
        idle.sort_by_cached_key(|(_, group)| {
            let (quick, slow): (Vec<_>, Vec<_>) = group.nodes().partition(|it| self.is_quick(*it));
            (slow.len(), quick.into_iter().map(|node| self.burden_of(node)).sum::<u32>())
        });
        let (id, group, to) = idle.into_iter().find_map(|(id, group)| {
            let staying = without(group.nodes(), from);
            let targets = self.fitting.nodes().filter(|node| {
                self.fitting.has_one(*node, group.code())
                    && self.burden_of(*node) < 2 * MAX_BALANCING_PER_NODE
                    && self.zones.fits(group.code(), &staying, *node)
            });
            let to = targets.min_by_key(|node| (self.burden_of(*node), shuffle(*node, id.0)))?;
            Some((*id, group, to))
        })?;
        self.occupy(group, Move { from, to });
        self.fitting.take(to, group.code());
        self.planned.insert(id, Move { from, to });
        Some(())
    }
}
