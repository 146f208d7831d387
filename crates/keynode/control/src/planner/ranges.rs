//! Choosing the nodes for a range's voters.

use keyfall_proto::view::Membership;
use keyfall_types::NodeId;

use super::can_wait;
use super::zones::{FEWEST_VOTERS, Zones, outlast_a_zone, shuffle, voters_wanted, without};
use crate::state::State;

/// Where a range that has voters on `current` should have them. `load` counts a node's ranges, and
/// only nodes that `is_ready` accepts get new ones. To even out, it moves one voter at a time.
pub fn place_range(
    state: &State,
    current: &[NodeId],
    load: impl Fn(NodeId) -> u32,
    is_ready: impl Fn(NodeId) -> bool,
) -> Vec<NodeId> {
    let place = |wanted| place_voters(state, current, wanted, &load, &is_ready);
    let voters = place(voters_wanted(state));
    // While the small zones have too few nodes ready, more voters would make the range weaker.
    let grows_into_a_zone =
        voters.len() > current.len().max(FEWEST_VOTERS) && !outlast_a_zone(state, &voters);
    let fewer = grows_into_a_zone.then(|| place(FEWEST_VOTERS));
    fewer.filter(|fewer| outlast_a_zone(state, fewer)).unwrap_or(voters)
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
    let lightest = |others: &[NodeId], keeps_apart: bool| {
        let free = staying.iter().copied().filter(|node| is_ready(*node) && !others.contains(node));
        free.filter(|node| !keeps_apart || zones.fits(others, *node))
            .min_by_key(|node| (load(*node), shuffle(*node, load(*node))))
    };
    let stays = |node: &NodeId| {
        state.view.nodes.get(node).is_some_and(|node| node.membership == Membership::Member)
    };
    let mut voters: Vec<_> = current.iter().copied().filter(stays).collect();
    voters.sort_by_key(|node| (!is_ready(*node), load(*node)));
    while voters.len() > wanted {
        let is_crowded = |node| !zones.fits(&without(voters.iter().copied(), node), node);
        let worst =
            (0..voters.len()).max_by_key(|nth| (!is_ready(voters[*nth]), is_crowded(voters[*nth])));
        voters.remove(worst.expect("there are too many"));
    }
    let is_complete = voters.len() == wanted && current.len() == wanted;
    let leaving = current.iter().copied().filter(|node| !stays(node));
    let (working, failed): (Vec<_>, Vec<_>) = leaving.partition(|node| can_wait(state, *node));
    while voters.len() < wanted {
        // A leaving voter that works can wait for a node that keeps the zones apart.
        let waits = voters.len() + working.len() >= wanted
            && staying.iter().any(|node| zones.fits(&voters, *node));
        let crowded = || lightest(&voters, false).filter(|_| !waits);
        let Some(node) = lightest(&voters, true).or_else(crowded) else { break };
        voters.push(node);
    }
    if voters.len() < wanted {
        // Rather keep a leaving voter than leave the range short of one. But one that has failed
        // or is barred adds nothing, and its eviction waits for this.
        voters.extend(working.into_iter().take(wanted - voters.len()));
        if failed.is_empty() || voters.len() < FEWEST_VOTERS {
            return current.to_vec();
        }
    }
    if is_complete && voters.iter().all(|node| is_ready(*node)) {
        let swap = voters.iter().rev().find_map(|from| {
            let mut others = without(voters.iter().copied(), *from);
            let to = lightest(&others, true)?;
            let improves = load(*from) > load(to) + 1 || !zones.fits(&others, *from);
            others.push(to);
            improves.then_some(others)
        });
        voters = swap.unwrap_or(voters);
    }
    voters.sort();
    voters
}
