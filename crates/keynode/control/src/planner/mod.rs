//! Where groups and ranges should be. Only proposes: the state machine checks every step again.

mod balance;
mod moves;
mod new_groups;
mod ranges;
mod zones;

use std::time::Duration;

use keyfall_proto::view::MAJORITY;
use keyfall_types::{GroupId, NodeId};

pub use new_groups::more_groups;
pub use ranges::place_range;

use crate::state::{State, Step};

/// A move that has lasted this many times `evict_after` is tried afresh.
const STUCK_AFTER_EVICTIONS: u32 = 6;

/// What the leader has timed.
pub trait Ages {
    fn silence(&self, node: NodeId) -> Duration;
    fn move_age(&self, group: GroupId) -> Duration;
}

pub fn plan(state: &State, ages: &impl Ages) -> Vec<Step> {
    let mut steps = aborts(state, ages);
    steps.extend(evictions(state, ages));
    steps.extend(more_groups(state, |node| state.is_up(node)));
    if steps.is_empty() { moves::plan_moves(state) } else { steps }
}

/// A group takes no writes while it moves, so a move that cannot finish must not linger.
fn aborts(state: &State, ages: &impl Ages) -> Vec<Step> {
    let stuck_after = state.view.settings.evict_after.saturating_mul(STUCK_AFTER_EVICTIONS);
    let hopeless = state.view.groups.iter().filter(|(id, group)| {
        group.moving.is_some_and(|step| {
            !state.is_up(step.to)
                || state.view.witnesses_up(group).count() < MAJORITY
                || ages.move_age(**id) > stuck_after
        })
    });
    hopeless.map(|(id, group)| Step::AbortMove(*id, group.epoch)).collect()
}

fn evictions(state: &State, ages: &impl Ages) -> Vec<Step> {
    // When more than a third fall silent, the fault is more likely the network's than theirs.
    let down = state.storage_members().filter(|(_, node)| !node.up).count();
    if down * 3 > state.storage_members().count() {
        return Vec::new();
    }
    let silent = state.staying_storage().filter(|(id, node)| {
        !node.up
            && ages.silence(*id) >= state.view.settings.evict_after
            && state.departure_gaps(*id).is_empty()
    });
    silent.map(|(id, _)| Step::EvictSilent(id)).collect()
}
