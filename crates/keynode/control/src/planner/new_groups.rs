//! Adding placement groups as the cluster grows.

use std::collections::BTreeSet;

use keyfall_proto::view::COPIES;
use keyfall_types::{GroupId, NodeId};

use super::balance::{cost, shares};
use super::zones::{Zones, shuffle};
use crate::state::{State, Step};

const GROUPS_PER_NODE: usize = 30;
/// Groups are added in a few large cohorts, as a small one cannot be spread evenly.
const FEWEST_GROUPS_PER_NODE: usize = 20;

/// A cohort on the staying nodes that `is_ready` accepts, if they have too few groups.
pub fn more_groups(state: &State, is_ready: impl Fn(NodeId) -> bool) -> Option<Step> {
    let nodes: Vec<_> =
        state.staying_disks().map(|(id, _)| id).filter(|id| is_ready(*id)).collect();
    let existing = state.view.groups.len();
    if existing * COPIES >= FEWEST_GROUPS_PER_NODE * nodes.len() {
        return None;
    }
    cohort(state, &nodes, GROUPS_PER_NODE * nodes.len() / COPIES - existing)
}

/// A cohort up to `stored`, which a disk has copies of. A restored control may have forgotten it, if
/// no disk had stored a view. Any members will do, since the holders hand their copies over.
pub fn forgotten_groups(state: &State, stored: GroupId) -> Option<Step> {
    let count = stored.0.checked_sub(state.next_group().0).filter(|_| state.was_restored())? + 1;
    let nodes = state.staying_disks().map(|(id, _)| id).filter(|id| state.view.has_space(*id));
    cohort(state, &Vec::from_iter(nodes), count as usize)
}

fn cohort(state: &State, nodes: &[NodeId], count: usize) -> Option<Step> {
    let zones = Zones::new(state, COPIES);
    let shares = shares(state);
    let entry = |node, count| (cost(count + 1, shares[&node]), shuffle(node, count), node, count);
    let mut emptiest: BTreeSet<_> = nodes.iter().map(|id| entry(*id, 0)).collect();
    let mut members = Vec::new();
    for _ in 0..count {
        let mut chosen = Vec::new();
        for _ in 0..COPIES {
            let best = *emptiest.iter().find(|(_, _, node, _)| zones.fits(&chosen, *node))?;
            let (_, _, node, count) = best;
            emptiest.remove(&best);
            emptiest.insert(entry(node, count + 1));
            chosen.push(node);
        }
        members.push(chosen.try_into().ok()?);
    }
    Some(Step::AddGroups { first: state.next_group(), members })
}
