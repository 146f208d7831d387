//! Where groups and ranges should be. Only proposes: the state machine checks every step again.

mod balance;
mod copysets;
mod deputies;
mod finish_line;
mod limping;
mod moves;
mod new_groups;
mod outages;
mod ranges;
mod relief;
mod retired;
mod space;
mod splits;
mod stalls;
mod takers;
mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::NodeLoad;
use keyfall_types::{GroupId, NodeId};

pub use balance::shares;
pub use deputies::{
    Share, has_work_for_deputies, is_safe_without_space, may_await_deputies, share_of,
};
pub use finish_line::FinishLine;
pub use limping::{LimpJudge, silences, unreached};
pub use new_groups::{awaits_coded_groups, coded_groups, first_groups, forgotten_groups};
pub use outages::Outages;
pub use ranges::place_range;
pub use space::without_room;
pub use stalls::Stalls;
pub use takers::{Hindrance, groups_without_taker, takers};
pub use zones::{
    Shortage, crowds_zones_without, default_code, has_zones_for_a_range, most_in_a_zone, shortage,
    voters_wanted, zones_too_small_for_five,
};

use crate::state::{State, Step, Without};

/// A move that has stalled for this many times `evict_after` is tried afresh.
const STUCK_AFTER_EVICTIONS: u32 = 6;
/// One fetch may take 30 s, and wait as long for its turn, so a shorter stall means nothing.
const LEAST_STALL: Duration = Duration::from_mins(1);

/// What each node last told the leader.
pub type Loads = BTreeMap<NodeId, Arc<NodeLoad>>;

/// What this key node has timed since it started.
pub trait Ages {
    fn silence(&self, node: NodeId) -> Duration;
    fn move_stall(&self, group: GroupId) -> Duration;
}

pub fn plan(state: &State, ages: &impl Ages, loads: &Loads) -> Vec<Step> {
    let outages = Outages::of(state, ages);
    let mut steps = aborts(state, &outages, ages);
    steps.extend(evictions(state, &outages));
    steps.extend(readmissions(state, &outages, loads));
    steps.extend(retired::replacements(state));
    steps.extend(coded_groups(state));
    steps.extend(splits::splits(state));
    // A move goes to its seat's deputy, so those come first.
    if steps.is_empty() {
        steps = moves::appointments(state, loads, &deputies::needing_deputies(state, &outages));
    }
    if steps.is_empty() {
        steps = moves::plan_moves(state, &outages, loads);
        steps.extend(deputies::surveys(state, &outages, loads));
    }
    steps.extend(deputies::releases(state, &outages));
    steps
}

/// Whether a leaving node still does its work. A barred one takes no copies and cannot sweep, so a
/// job would wait with it.
pub fn can_wait(state: &State, node: NodeId) -> bool {
    state.view.is_fit(node) && !state.view.condition(node).barred
}

/// A move seals copies of a revoked key under the new one, and drops those that a backup can open.
/// So while a sweep waits for a backup, no group leaves a member that can wait.
fn keeps_groups_for_backup(state: &State) -> bool {
    state.jobs.held_for_backup(&state.view).is_some()
}

/// A node may be sound, and yet unable to reach one source. Another target may fare better.
pub fn can_fill(state: &State, node: NodeId) -> bool {
    let standing = state.members[&node].standing.as_ref();
    state.view.has_space(node)
        && !state.view.condition(node).catalog_only
        && standing.is_none_or(|standing| !standing.fails_to_fill())
}

/// A group takes no writes while it moves, so a move that cannot finish must not linger. Nor does
/// one whose member has come back.
fn aborts(state: &State, outages: &Outages, ages: &impl Ages) -> Vec<Step> {
    let stuck_after = state.view.settings.evict_after.saturating_mul(STUCK_AFTER_EVICTIONS);
    let hopeless = state.view.groups.iter().filter(|(id, group)| {
        group.moving.is_some_and(|step| {
            let is_due_back = state.view.condition(step.from).groups_due_back.contains_key(id);
            is_due_back && state.view.is_fit(step.from)
                || !can_fill(state, step.to)
                || !outages.has_sources(group, step.from)
                || ages.move_stall(**id) > stuck_after.max(LEAST_STALL)
        })
    });
    hopeless.map(|(id, group)| Step::AbortMove(*id, group.epoch)).collect()
}

/// A node that may have the last copies of a group begins to leave once that group is rebuilt.
fn evictions(state: &State, outages: &Outages) -> Vec<Step> {
    let overdue = outages.overdue().into_iter().filter(|_| !outages.is_widespread());
    let overdue = overdue.filter(|id| state.is_safe(Without::Member(*id)));
    overdue.chain(outages.stuck_drains()).map(Step::EvictSilent).collect()
}

/// An evicted node erases a group only once that is safe, which may take a seat that only it could fill.
fn readmissions(state: &State, outages: &Outages, loads: &Loads) -> Vec<Step> {
    let nodes = state.view.nodes.keys().copied();
    let kept_out = nodes.filter(|id| state.members.is_kept_out_by_copies(&state.view, *id));
    let is_needed = |_: &NodeId| groups_without_taker(state, outages, loads).next().is_some();
    kept_out.filter(is_needed).map(Step::Readmit).collect()
}
