//! Where groups and ranges should be. Only proposes: the state machine checks every step again.

mod balance;
mod finish_line;
mod moves;
mod new_groups;
mod ranges;
mod retired;
mod zones;

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::view::MAJORITY;
use keyfall_types::{GroupId, NodeId};

pub use balance::shares;
pub use finish_line::{finish_line_steps, nodes_ahead, nodes_behind};
pub use new_groups::{forgotten_groups, more_groups};
pub use ranges::place_range;
pub use zones::{crowds_zones_without, voters_wanted};

use crate::state::{State, Step, Without};

/// A move that has lasted this many times `evict_after` is tried afresh.
const STUCK_AFTER_EVICTIONS: u32 = 6;
/// While a job waits for a node, its rebuild starts after this part of `evict_after`.
const EARLY_REBUILD_DIVISOR: u32 = 10;

/// What this key node has timed since it started.
pub trait Ages {
    fn silence(&self, node: NodeId) -> Duration;
    fn move_age(&self, group: GroupId) -> Duration;
}

pub fn plan(state: &State, ages: &impl Ages) -> Vec<Step> {
    let mut steps = aborts(state, ages);
    steps.extend(evictions(state, ages));
    steps.extend(retired::replacements(state));
    steps.extend(more_groups(state, |node| state.view.has_room(node)));
    if steps.is_empty() { moves::plan_moves(state, &awaited_by_jobs(state, ages)) } else { steps }
}

/// Whether a leaving node still does its work. A barred one takes no copies and cannot sweep, so a
/// job would wait with it.
fn can_wait(state: &State, node: NodeId) -> bool {
    state.view.is_fit(node) && !state.view.condition(node).barred
}

/// A node may be sound, and yet unable to reach one source. Another target may fare better.
fn can_fill(state: &State, node: NodeId) -> bool {
    let standing = state.nodes[&node].standing.as_ref();
    state.view.has_room(node) && standing.is_none_or(|standing| standing.fill_failure.is_none())
}

/// A group takes no writes while it moves, so a move that cannot finish must not linger.
fn aborts(state: &State, ages: &impl Ages) -> Vec<Step> {
    let stuck_after = state.view.settings.evict_after.saturating_mul(STUCK_AFTER_EVICTIONS);
    let hopeless = state.view.groups.iter().filter(|(id, group)| {
        group.moving.is_some_and(|step| {
            !can_fill(state, step.to)
                || state.view.witnesses_up(group).count() < MAJORITY
                || ages.move_age(**id) > stuck_after
        })
    });
    hopeless.map(|(id, group)| Step::AbortMove(*id, group.epoch)).collect()
}

fn evictions(state: &State, ages: &impl Ages) -> Vec<Step> {
    let unfit = unfit_for(state, ages, state.view.settings.evict_after);
    unfit.filter(|id| state.is_safe(Without::Member(*id))).map(Step::EvictSilent).collect()
}

/// Their groups move now, so that their eviction need not wait for that. It comes no sooner.
fn awaited_by_jobs(state: &State, ages: &impl Ages) -> BTreeSet<NodeId> {
    let unfit = unfit_for(state, ages, state.view.settings.evict_after / EARLY_REBUILD_DIVISOR);
    let is_awaited = |id: &NodeId| {
        state.jobs.values().any(|job| !job.has_report(*id, state.view.nodes[id].incarnation))
    };
    unfit.filter(is_awaited).collect()
}

/// The staying nodes that have been down or sick for at least `time`.
fn unfit_for(state: &State, ages: &impl Ages, time: Duration) -> impl Iterator<Item = NodeId> {
    // When more than a third fail, the fault is more likely the network's or a key node's than theirs.
    let unfit = state.storage_members().filter(|(id, _)| !state.view.is_fit(*id)).count();
    let is_their_fault = unfit * 3 <= state.storage_members().count();
    let lasted = move |id: NodeId| match state.is_up(id) {
        true => state.unfit_for(id),
        false => state.unfit_for(id).max(ages.silence(id)),
    };
    let staying = state.staying_storage().map(|(id, _)| id);
    staying.filter(move |id| is_their_fault && !state.view.is_fit(*id) && lasted(*id) >= time)
}
