//! A job ends with its slowest node, and the slowest nodes set every client's p99. So the others take
//! what they can of those nodes' leaderships, chunk reads and new copies, and the fastest leave
//! their clients more of the disks' time.

use std::collections::BTreeSet;

use keyfall_proto::control::NodeLoad;
use keyfall_proto::view::Condition;
use keyfall_types::NodeId;

use super::Loads;
use crate::state::{State, Step};

/// How much longer than the median node one must need to count as behind, and to stay so. To count as
/// ahead, the median must need as much longer than it.
const FALLS_BEHIND_AT: f64 = 1.3;
const CATCHES_UP_AT: f64 = 1.1;
/// Leaderships take a few seconds to move.
const LEAST_SECONDS_LEFT: u64 = 10;
/// The rest must carry what these shed.
const NODES_PER_NODE_BEHIND: usize = 4;
/// How much longer than at the median node its own clients must wait. It stays so down to the median.
const SLOW_AT: f64 = 1.3;
/// Clients that wait less than this are served well enough.
const LEAST_P90_US: u32 = 15_000;
const NODES_PER_SLOW_NODE: usize = 7;

/// Time left is measured in the time spent so far, which is the same for all.
fn time_left(load: &NodeLoad) -> f64 {
    let sweeps = || load.sweeps.iter().map(|(_, sweep)| sweep);
    let left: u64 = sweeps().map(|sweep| sweep.bytes_left).sum();
    left as f64 / sweeps().map(|sweep| sweep.bytes_done).sum::<u64>().max(1) as f64
}

/// The fit nodes, from the slowest on.
fn ranking<'a>(state: &State, loads: &'a Loads) -> Vec<(NodeId, &'a NodeLoad)> {
    let fit = state.storage_members().filter(|(id, _)| state.view.is_fit(*id));
    let mut nodes: Vec<_> = fit.filter_map(|(id, _)| Some((id, &**loads.get(&id)?))).collect();
    nodes.sort_by(|(_, a), (_, b)| time_left(b).total_cmp(&time_left(a)));
    nodes
}

/// Whether `slow` will finish well after `fast`, and not soon. A paused sweep has no rate, and never will.
fn trails(slow: &NodeLoad, fast: &NodeLoad, was_marked: bool) -> bool {
    let left: u64 = slow.sweeps.iter().map(|(_, sweep)| sweep.bytes_left).sum();
    time_left(slow) > time_left(fast) * if was_marked { CATCHES_UP_AT } else { FALLS_BEHIND_AT }
        && left.checked_div(slow.sweep_bytes_per_s).is_some_and(|s| s >= LEAST_SECONDS_LEFT)
}

/// Those that would change a mark.
pub fn finish_line_steps(state: &State, loads: &Loads) -> Vec<Step> {
    let differs = |nodes: &BTreeSet<NodeId>, is_marked: fn(&Condition) -> bool| {
        !state.view.conditions.iter().filter(|(_, it)| is_marked(it)).map(|(id, _)| id).eq(nodes)
    };
    let behind = Some(nodes_behind(state, loads)).filter(|nodes| differs(nodes, |it| it.behind));
    let ahead = Some(nodes_ahead(state, loads)).filter(|nodes| differs(nodes, |it| it.ahead));
    behind.map(Step::SetBehind).into_iter().chain(ahead.map(Step::SetAhead)).collect()
}

/// Measured against the median, which this never slows, so the job ends no later.
pub fn nodes_ahead(state: &State, loads: &Loads) -> BTreeSet<NodeId> {
    let nodes = ranking(state, loads);
    let ahead = nodes.iter().filter(|(id, load)| {
        !load.sweeps.is_empty()
            && trails(nodes[nodes.len() / 2].1, load, state.view.condition(*id).ahead)
    });
    ahead.map(|(id, _)| *id).collect()
}

pub fn nodes_behind(state: &State, loads: &Loads) -> BTreeSet<NodeId> {
    let nodes = ranking(state, loads);
    let slowest = nodes.iter().take(nodes.len().div_ceil(NODES_PER_NODE_BEHIND));
    let behind = slowest.filter(|(id, load)| {
        trails(load, nodes[nodes.len() / 2].1, state.view.condition(*id).behind)
    });
    let mut behind: BTreeSet<_> = behind.map(|(id, _)| *id).collect();
    let waits = nodes.iter().map(|(id, load)| (load.foreground_p90_us, *id)).collect();
    behind.extend(slow_nodes(waits, |id| state.view.condition(id).behind));
    behind
}

fn slow_nodes(mut p90s_us: Vec<(u32, NodeId)>, was_slow: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    p90s_us.sort_unstable_by(|a, b| b.cmp(a));
    let median = p90s_us.get(p90s_us.len() / 2).map_or(0, |(p90, _)| *p90).max(LEAST_P90_US);
    p90s_us.truncate(p90s_us.len() / NODES_PER_SLOW_NODE);
    let limit = |id| f64::from(median) * if was_slow(id) { 1.0 } else { SLOW_AT };
    p90s_us.into_iter().filter(|(p90, id)| f64::from(*p90) > limit(*id)).map(|(_, id)| id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow(usual_ms: u32, first_ms: &[u32], was_slow: bool) -> Vec<u32> {
        let waits = first_ms.iter().copied().chain(std::iter::repeat(usual_ms)).take(14);
        let waits = waits.zip(0..).map(|(ms, id)| (ms * 1000, NodeId(id))).collect();
        slow_nodes(waits, |_| was_slow).into_iter().map(|id| id.0).collect()
    }

    #[test]
    fn only_a_few_nodes_are_slow_and_only_beside_quicker_ones() {
        assert_eq!(slow(30, &[50, 90, 70, 35], false), [1, 2]);
        assert_eq!(slow(30, &[35], false), [0; 0]);
        assert_eq!(slow(30, &[35], true), [0]);
        assert_eq!(slow(2, &[14], false), [0; 0]);
    }
}
