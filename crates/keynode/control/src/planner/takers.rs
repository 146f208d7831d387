//! Which disks can take a seat of a group. The planner and the reports both ask here.

use keyfall_proto::view::{Deputy, Group, Move};
use keyfall_types::NodeId;

use super::{Loads, Outages, can_fill, without_room};
use crate::state::State;

/// What keeps a disk from a seat. A later one lasts longer, and hides the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hindrance {
    None,
    /// It has failed to fill another group, and may still serve as a deputy.
    FailsToFill,
    /// Its node is the deputy of a member that works, and is released if a lost seat needs it.
    SpareDeputy,
    /// It is down or sick.
    Unfit,
    Full,
    /// Its node has the copies of another seat.
    NoPlace,
}

/// The deputies whose members are back, or only slow. One that refills may wait for a lost witness too.
fn spare_deputies<'a>(state: &'a State, group: &'a Group) -> impl Iterator<Item = &'a Deputy> {
    group.deputies.iter().filter(|&&Deputy { member, .. }| {
        state.members[&member].departure.is_none()
            && group.moving.is_none()
            && state.view.is_fit(member)
    })
}

fn hindrance(state: &State, group: &Group, step: Move) -> Hindrance {
    let (view, to) = (&state.view, step.to);
    let has_place = group.has_place_for(step);
    let has_place_once_released = || {
        spare_deputies(state, group).any(|spare| {
            let deputies = group.deputies.iter().filter(|it| *it != spare).copied().collect();
            spare.node.node() == to.node()
                && Group { deputies, ..group.clone() }.has_place_for(step)
        })
    };
    if !has_place && !has_place_once_released() {
        Hindrance::NoPlace
    } else if view.condition(to).full {
        Hindrance::Full
    } else if !view.is_fit(to) {
        Hindrance::Unfit
    } else if !has_place {
        Hindrance::SpareDeputy
    } else if !can_fill(state, to) {
        Hindrance::FailsToFill
    } else {
        Hindrance::None
    }
}

/// The staying disks that nothing worse than `borne` keeps from the seat of `from`.
pub fn takers<'a>(
    state: &'a State,
    group: &'a Group,
    from: NodeId,
    borne: Hindrance,
) -> impl Iterator<Item = NodeId> + use<'a> {
    let staying = state.view.staying_disks().map(|(id, _)| id);
    staying.filter(move |&to| hindrance(state, group, Move { from, to }) <= borne)
}

/// The groups with a lost member that does not work, and whose seat no disk can take.
pub fn groups_without_taker<'a>(
    state: &'a State,
    outages: &Outages,
    loads: &Loads,
) -> impl Iterator<Item = &'a Group> + use<'a> {
    let mut lost = outages.lost();
    // A barred node that works still has its copy.
    lost.retain(|node| !state.view.is_fit(*node));
    let without_room =
        if lost.is_empty() { Default::default() } else { without_room(state, loads) };
    state.view.groups.values().filter(move |group| {
        let mut seats = group.nodes().filter(|node| lost.contains(node)).peekable();
        let takers = |from| takers(state, group, from, Hindrance::SpareDeputy);
        let can_take = |to| can_fill(state, to) && !without_room.contains(&to);
        seats.peek().is_some() && group.moving.is_none() && !seats.flat_map(takers).any(can_take)
    })
}

/// Whether the deputy must make way for a seat of `lost`. Its member may never end a comparison
/// beside that one, so this does not wait. It keeps its copies until they are safe, as a former holder does.
pub(super) fn is_in_the_way(state: &State, group: &Group, deputy: &Deputy, lost: NodeId) -> bool {
    let mut freed = takers(state, group, lost, Hindrance::SpareDeputy);
    spare_deputies(state, group).any(|spare| spare == deputy)
        && freed.any(|to| to.node() == deputy.node.node())
}
