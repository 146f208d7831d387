//! Giving new members to the groups that a restored backup has on nodes which have retired since.

use keyfall_proto::view::Move;

use super::zones::{GroupZones, shuffle, without};
use super::{Hindrance, takers};
use crate::state::{State, Step};

pub(super) fn replacements(state: &State) -> Vec<Step> {
    let zones = GroupZones::new(state);
    let steps = state.view.groups.iter().filter_map(|(id, group)| {
        let from = state
            .recovery
            .retired_members(&state.view, group)
            .next()
            .filter(|_| group.moving.is_none())?;
        let staying = without(group.nodes(), from);
        let free = takers(state, group, from, Hindrance::FailsToFill);
        let to = free.min_by_key(|node| {
            (!zones.fits(group.code(), &staying, *node), shuffle(*node, id.0))
        })?;
        Some(Step::StartMove(*id, group.epoch, Move { from, to }))
    });
    steps.collect()
}
