//! Giving new members to the groups that a restored backup has on nodes which have retired since.

use keyfall_proto::view::Move;

use super::zones::{GroupZones, shuffle, without};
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
        let free = state.view.staying_disks().map(|(node, _)| node);
        let free = free.filter(|node| state.view.has_space(*node) && !group.has_member(*node));
        let free = free.filter(|node| node.is_apart_from(&staying));
        let to = free.min_by_key(|node| {
            (!zones.fits(group.code(), &staying, *node), shuffle(*node, id.0))
        })?;
        Some(Step::StartMove(*id, group.epoch, Move { from, to }))
    });
    steps.collect()
}
