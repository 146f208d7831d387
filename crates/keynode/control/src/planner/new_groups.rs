//! Adding placement groups as the cluster grows.

use std::collections::BTreeSet;

use keyfall_proto::view::COPIES;
use keyfall_types::NodeId;

use super::balance::{cost, shares};
use super::zones::{Zones, shuffle};
use crate::state::{State, Step};

const GROUPS_PER_NODE: usize = 30;
/// Groups are added in a few large cohorts, as a small one cannot be spread evenly.
const FEWEST_GROUPS_PER_NODE: usize = 20;

/// A cohort on the staying nodes that `is_ready` accepts, if they have too few groups.
pub fn more_groups(state: &State, is_ready: impl Fn(NodeId) -> bool) -> Option<Step> {
    let nodes: Vec<_> =
        state.staying_storage().map(|(id, _)| id).filter(|id| is_ready(*id)).collect();
    let existing = state.view.groups.len();
    if existing * COPIES >= FEWEST_GROUPS_PER_NODE * nodes.len() {
        return None;
    }
    let zones = Zones::new(state, COPIES);
    let shares = shares(state);
    let entry = |node, count| (cost(count + 1, shares[&node]), shuffle(node, count), node, count);
    let mut emptiest: BTreeSet<_> = nodes.iter().map(|id| entry(*id, 0)).collect();
    let mut members = Vec::new();
    for _ in existing..GROUPS_PER_NODE * nodes.len() / COPIES {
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
