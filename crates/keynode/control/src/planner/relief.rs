//! Which groups to move off the nodes that are behind, so that a job ends sooner.
//!
//! These are ordinary moves (rule 10). The new member copies from the two others, and the slow node
//! then drops its copies unread. But a move carries every tenant's data, at a rebuild's rate, so it
//! pays only where the sweep would take longer still.
//!
//! A node sheds all its groups or none. Those that stayed would be scattered through the same files,
//! and on a slow machine take as long to read one by one as the whole files would have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::view::{Code, Group, Move};
use keyfall_sched::MOST_REBUILD_BYTES_PER_S;
use keyfall_types::{GroupId, NodeId};

use super::moves::{GROUPS_PER_MOVE, MAX_BALANCING_PER_NODE};
use super::space::groups_that_fit;
use super::triples::GROUPS_PER_TRIPLE;
use super::zones::{Zones, shuffle, without};
use super::{Loads, can_fill, keeps_groups_for_backup};
use crate::state::State;

/// For starting a move, ending it, and the former member's offer and drop.
const MOVE_OVERHEAD_S: f64 = 1.5;
/// How many times as long as one move alone the moves may take together.
const STRETCHES: [f64; 12] = [1.25, 1.5, 2.0, 2.5, 3.0, 4.0, 6.0, 8.0, 12.0, 16.0, 24.0, 32.0];
/// In the time of one move. Each occupies a target and a source, and they never spread evenly.
const MOVES_PER_HELPER: f64 = 0.35;
/// Copying takes about its own time from a sweep, and the busiest helper has this many times the mean.
const COST_TO_HELPERS: f64 = 4.0;
/// Relief must cut a node's time left to this part of it. Slow nodes mostly speed up again, and a byte
/// that is copied delays all clients far more than one that is swept (journal/writes-beside-a-job.md).
const WORTHWHILE_SHARE: f64 = 0.5;
/// A node must have been behind for this part of a move's time, so that a short spell moves nothing.
const PATIENCE: f64 = 0.25;
/// Sound machines have slow spells this long, however small their groups are.
const LEAST_PATIENCE_S: f64 = 15.0;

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

struct Straggler<'a> {
    id: NodeId,
    /// Those that are not moving off it yet.
    groups: Vec<(GroupId, &'a Group)>,
    /// Zero if there are none.
    seconds_left: f64,
    /// For one group alone.
    copy_s: f64,
    has_waited: bool,
}

impl Straggler<'_> {
    /// How many must go for it to end in `goal_s`, if they can by then.
    fn groups_to_shed(&self, goal_s: f64, stretch: f64) -> Option<usize> {
        let move_s = MOVE_OVERHEAD_S + self.copy_s * stretch;
        if self.seconds_left * WORTHWHILE_SHARE <= goal_s {
            return Some(0);
        }
        (goal_s >= move_s).then_some(self.groups.len())
    }
}

/// The job cannot end before `earliest_s` anyway. `seconds_left` has all nodes that still sweep.
pub(super) fn plan(
    state: &State,
    loads: &Loads,
    behind: &BTreeMap<NodeId, Outlook>,
    seconds_left: &BTreeMap<NodeId, f64>,
    earliest_s: f64,
) -> Option<Plan> {
    if behind.is_empty() || state.awaits_disks() || keeps_groups_for_backup(state) {
        return None;
    }
    let mut stragglers = stragglers(state, loads, behind);
    stragglers.sort_by(|a, b| b.seconds_left.total_cmp(&a.seconds_left));
    let mut helpers = Helpers::new(state, loads, behind);
    let worthwhile_s = stragglers[0].seconds_left * WORTHWHILE_SHARE;
    let goals = std::iter::successors(Some(earliest_s.max(MOVE_OVERHEAD_S)), |s| Some(s * 1.03));
    let (goal_s, counts) =
        goals.take_while(|goal_s| *goal_s < worthwhile_s).find_map(|goal_s| {
            STRETCHES.into_iter().find_map(|stretch| {
                let counts = stragglers.iter().map(|it| it.groups_to_shed(goal_s, stretch));
                let counts: Vec<_> = counts.collect::<Option<_>>()?;
                let each = helpers.moves_for_each(counts.iter().sum());
                let helpers_end_s = earliest_s + each * stragglers[0].copy_s * COST_TO_HELPERS;
                (each <= MOVES_PER_HELPER * stretch && helpers_end_s <= goal_s)
                    .then_some((goal_s, counts))
            })
        })?;
    let shedding = stragglers.iter().zip(counts).filter(|(_, count)| *count > 0);
    let relieved = shedding.clone().filter(|(it, _)| it.has_waited);
    let their_groups = relieved.clone().flat_map(|(straggler, _)| &straggler.groups);
    let sources = their_groups.flat_map(|(_, group)| group.nodes()).collect();
    for (straggler, count) in relieved {
        (0..count).try_for_each(|_| helpers.take_a_group(straggler, &sources, seconds_left));
    }
    let moves = helpers.planned.clone();
    // These moves are not made. They only show whether any node could take a group.
    for (straggler, _) in shedding.filter(|(it, _)| !it.has_waited) {
        helpers.take_a_group(straggler, &sources, seconds_left);
    }
    let nodes = helpers.planned.values().map(|step| step.from).collect();
    Some(Plan { moves, ends_in: Duration::from_secs_f64(goal_s), nodes })
}

fn stragglers<'a>(
    state: &'a State,
    loads: &Loads,
    behind: &BTreeMap<NodeId, Outlook>,
) -> Vec<Straggler<'a>> {
    let mut groups_on = BTreeMap::<_, Vec<_>>::new();
    for (id, group) in &state.view.groups {
        for node in group.nodes().filter(|node| behind.contains_key(node)) {
            groups_on.entry(node).or_default().push((*id, group));
        }
    }
    // A straggler's own bytes would include the groups that it has already shed.
    let stored = state.storage_members().filter_map(|(id, _)| Some(loads.get(&id)?.stored_bytes));
    let group_bytes =
        stored.sum::<u64>() as f64 / (state.view.groups.len() * Code::Copies.seats()).max(1) as f64;
    let copy_s = group_bytes / MOST_REBUILD_BYTES_PER_S;
    let patience_s = (copy_s * PATIENCE).max(LEAST_PATIENCE_S);
    let stragglers = behind.iter().map(|(id, outlook)| {
        let mut groups = groups_on.remove(id).unwrap_or_default();
        groups.retain(|(_, group)| group.moving.is_none_or(|step| step.from != *id));
        let seconds_left = if groups.is_empty() { 0.0 } else { outlook.seconds_left };
        let has_waited = outlook.behind_for.as_secs_f64() >= patience_s;
        Straggler { id: *id, groups, seconds_left, copy_s, has_waited }
    });
    stragglers.collect()
}

struct Helpers<'a> {
    state: &'a State,
    behind: &'a BTreeMap<NodeId, Outlook>,
    zones: Zones<'a>,
    /// The nodes that may take groups, and how many each has space for.
    fitting: BTreeMap<NodeId, u64>,
    /// In halves of a move: each of its two sources has one, and its target two.
    burden: BTreeMap<NodeId, u32>,
    moves: usize,
    planned: BTreeMap<GroupId, Move>,
}

impl<'a> Helpers<'a> {
    fn new(state: &'a State, loads: &Loads, behind: &'a BTreeMap<NodeId, Outlook>) -> Self {
        let (zones, (fitting, burden, planned)) =
            (Zones::new(state, Code::Copies.seats()), Default::default());
        let mut helpers = Self { state, behind, zones, fitting, burden, moves: 0, planned };
        let staying = state.staying_storage().map(|(id, _)| id);
        let able = staying.filter(|id| can_fill(state, *id) && helpers.is_quick(*id));
        helpers.fitting = groups_that_fit(state, loads, &Vec::from_iter(able));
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

    fn moves_for_each(&self, more_moves: usize) -> f64 {
        (self.moves + more_moves) as f64 / self.fitting.len() as f64
    }

    /// Chooses the group with the idlest sources, and the target with most time to spare.
    /// Each of `sources` may yet have to send all the groups of a triple.
    fn take_a_group(
        &mut self,
        straggler: &Straggler,
        sources: &BTreeSet<NodeId>,
        seconds_left: &BTreeMap<NodeId, f64>,
    ) -> Option<()> {
        let (view, from) = (&self.state.view, straggler.id);
        if self.moves >= view.groups.len() / GROUPS_PER_MOVE {
            return None;
        }
        let idle = straggler.groups.iter().filter(|(id, group)| {
            group.moving.is_none()
                && !self.planned.contains_key(id)
                && view.witnesses_up(group).count() == group.members.len()
                && group.nodes().any(|node| self.is_quick(node))
        });
        let mut idle: Vec<_> = idle.collect();
        idle.sort_by_cached_key(|(_, group)| {
            let (quick, slow): (Vec<_>, Vec<_>) = group.nodes().partition(|it| self.is_quick(*it));
            (slow.len(), quick.into_iter().map(|node| self.burden_of(node)).sum::<u32>())
        });
        let (id, group, to) = idle.into_iter().find_map(|(id, group)| {
            let staying = without(group.nodes(), from);
            let targets = self.fitting.iter().filter(|(node, fitting)| {
                **fitting > 0
                    && self.burden_of(**node) < 2 * MAX_BALANCING_PER_NODE
                    && self.zones.fits(&staying, **node)
            });
            let targets = targets.map(|(node, _)| *node);
            let to = targets.min_by_key(|node| {
                let reserved = if sources.contains(node) { 2 * GROUPS_PER_TRIPLE } else { 0 };
                let copying_s =
                    f64::from(self.burden_of(*node) + reserved) / 2.0 * straggler.copy_s;
                let busy_s = copying_s + seconds_left.get(node).unwrap_or(&0.0);
                ((busy_s * 1000.0) as u64, self.burden_of(*node), shuffle(*node, id.0))
            })?;
            Some((*id, *group, to))
        })?;
        self.occupy(group, Move { from, to });
        self.fitting.entry(to).and_modify(|fitting| *fitting -= 1);
        self.planned.insert(id, Move { from, to });
        Some(())
    }
}
