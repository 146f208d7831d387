//! A job ends with its slowest node, so the others take what they can of that node's clients' work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keyfall_proto::control::NodeLoad;
use keyfall_types::NodeId;

use crate::state::State;

/// How much longer than the median node one must need to count as behind, and to stay so.
const FALLS_BEHIND_AT: f64 = 1.3;
const CATCHES_UP_AT: f64 = 1.1;
/// Leaderships take a few seconds to move.
const LEAST_SECONDS_LEFT: u64 = 10;
/// The rest must carry what these shed.
const NODES_PER_NODE_BEHIND: usize = 4;

/// Time left is measured in the time spent so far, which is the same for all.
fn time_left(load: &NodeLoad) -> f64 {
    let sweeps = || load.sweeps.iter().map(|(_, sweep)| sweep);
    let left: u64 = sweeps().map(|sweep| sweep.bytes_left).sum();
    left as f64 / sweeps().map(|sweep| sweep.bytes_done).sum::<u64>().max(1) as f64
}

pub fn nodes_behind(state: &State, loads: &BTreeMap<NodeId, Arc<NodeLoad>>) -> BTreeSet<NodeId> {
    let fit = state.storage_members().filter(|(id, _)| state.view.is_fit(*id));
    let mut nodes: Vec<_> = fit.filter_map(|(id, _)| Some((id, &**loads.get(&id)?))).collect();
    nodes.sort_by(|(_, a), (_, b)| time_left(b).total_cmp(&time_left(a)));
    let median = nodes.get(nodes.len() / 2).map_or(0.0, |(_, load)| time_left(load));
    let slowest = nodes.iter().take(nodes.len().div_ceil(NODES_PER_NODE_BEHIND));
    let behind = slowest.filter(|(id, load)| {
        let limit = if state.view.condition(*id).behind { CATCHES_UP_AT } else { FALLS_BEHIND_AT };
        let left: u64 = load.sweeps.iter().map(|(_, sweep)| sweep.bytes_left).sum();
        // A node whose sweep is paused has no rate, and nothing to gain.
        let seconds_left = left.checked_div(load.sweep_bytes_per_s).unwrap_or(0);
        time_left(load) > median * limit && seconds_left >= LEAST_SECONDS_LEFT
    });
    behind.map(|(id, _)| *id).collect()
}
