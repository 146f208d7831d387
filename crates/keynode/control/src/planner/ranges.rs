//! Choosing the nodes for a range's voters.

use keyfall_proto::view::{FEWEST_VOTERS, Membership};
use keyfall_types::NodeId;

use super::can_wait;
use super::zones::{Zones, has_zones_for_a_range, shuffle, voters_wanted, without};
use crate::state::State;

/// Where a range that has voters on `current` should have them. `load` counts a node's ranges, and
/// only nodes that `is_ready` accepts get new ones. To even out, it moves one voter at a time.
pub fn place_range(
    state: &State,
    current: &[NodeId],
    load: impl Fn(NodeId) -> u32,
    is_ready: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let view = &state.view;
    let place = |wanted| place_voters(state, current, wanted, &load, &is_ready);
    let voters = place(voters_wanted(state));
    if view.outlast_a_zone(&voters) {
        return voters;
    }
    let is_as_safe = view.is_as_safe(&voters, current);
    let must_change = current.iter().any(|node| !stays(state, *node) && !can_wait(state, *node));
    // While the small zones have too few nodes ready, more voters would make the range weaker.
    let fewer = (is_as_safe || must_change).then(|| place(FEWEST_VOTERS));
    if let Some(fewer) = fewer.filter(|fewer| view.outlast_a_zone(fewer)) {
        return fewer;
    }
    // A zone is lost only once none of its nodes can be expected to take a vote.
    let may_vote = |node: NodeId| {
        (current.contains(&node) || !view.condition(node).full)
            && (view.is_fit(node)
                || state.members.unfit_for(&state.clock, node) < view.settings.evict_after)
    };
    let is_forced =
        || current.iter().any(|it| !stays(state, *it)) && !has_zones_for_a_range(state, may_vote);
    if is_as_safe || is_forced() { voters } else { current.to_vec() }
}

fn stays(state: &State, node: NodeId) -> bool {
    state.view.nodes.get(&node).is_some_and(|node| node.membership == Membership::Member)
}

fn place_voters(
    state: &State,
    current: &[NodeId],
    wanted: usize,
    load: impl Fn(NodeId) -> u32,
    is_ready: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let staying: Vec<_> = state.view.staying_nodes().map(|(id, _)| id).collect();
    let zones = Zones::for_range(state, wanted);
    let free = || staying.iter().copied().filter(|node| is_ready(*node));
    let weight = |node: NodeId| (load(node), shuffle(node, load(node)));
    let lightest = |others: &[NodeId]| {
        free().filter(|node| zones.fits(others, *node)).min_by_key(|node| weight(*node))
    };
    let neighbours = |others: &[NodeId], node| state.view.count_in_zone_of(node, others);
    let least_crowded = |others: &[NodeId]| {
        let free = free().filter(|node| !others.contains(node));
        free.min_by_key(|node| (neighbours(others, *node), weight(*node)))
    };
    let stays = |node: &NodeId| stays(state, *node);
    let mut voters: Vec<_> = current.iter().copied().filter(stays).collect();
    voters.sort_by_key(|node| (!is_ready(*node), load(*node)));
    while voters.len() > wanted {
        let worst = (0..voters.len()).max_by_key(|nth| {
            let node = voters[*nth];
            let crowding = neighbours(&voters, node);
            (!state.view.is_fit(node), crowding, !is_ready(node))
        });
        voters.remove(worst.expect("there are too many"));
    }
    let is_complete = voters.len() == wanted && current.len() == wanted;
    let leaving = current.iter().copied().filter(|node| !stays(node));
    let (working, failed): (Vec<_>, Vec<_>) = leaving.partition(|node| can_wait(state, *node));
    while voters.len() < wanted {
        // A leaving voter that works can wait for a node that keeps the zones apart.
        let waits = voters.len() + working.len() >= wanted
            && staying.iter().any(|node| zones.fits(&voters, *node));
        let crowded = || least_crowded(&voters).filter(|_| !waits);
        let Some(node) = lightest(&voters).or_else(crowded) else { break };
        voters.push(node);
    }
    if voters.len() < wanted {
        // Rather keep a leaving voter than leave the range short of one. But the eviction of
        // one that has failed or is barred waits for this.
        voters.extend(working.into_iter().take(wanted - voters.len()));
        if failed.is_empty() || voters.len() < FEWEST_VOTERS {
            return current.to_vec();
        }
    }
    let apart = |others: &[NodeId], from| {
        let is_better = |to: &NodeId| neighbours(others, *to) < neighbours(others, from);
        let to = (!zones.fits(others, from)).then(|| lightest(others).or(least_crowded(others)));
        to.flatten().filter(is_better)
    };
    let lighter =
        |others: &[NodeId], from| lightest(others).filter(|to| load(from) > load(*to) + 1);
    let mut may_even_out = is_complete && voters.iter().all(|node| is_ready(*node));
    while let Some(better) = swap_one(&voters, apart) {
        (voters, may_even_out) = (better, false);
    }
    if may_even_out {
        voters = swap_one(&voters, lighter).unwrap_or(voters);
    }
    voters.sort();
    voters
}

/// Replaces the last of `voters` that has a `successor` beside the others.
fn swap_one(
    voters: &[NodeId],
    successor: impl Fn(&[NodeId], NodeId) -> Option<NodeId>,
) -> Option<Vec<NodeId>> {
    voters.iter().rev().find_map(|from| {
        let mut others = without(voters.iter().copied(), *from);
        others.push(successor(&others, *from)?);
        Some(others)
    })
}
