//! How many more groups a node has space for.
//!
//! Groups are taken to be of one size. Where that errs, the node itself refuses in time.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::control::{NodeLoad, STORED_PER_SPARE_BYTE};
use keyfall_types::NodeId;

use super::Loads;
use crate::state::State;

/// A move that can wait leaves this part of each disk free.
const FREE_DIVISOR: u64 = 10;

/// For each of `nodes`, if its clients are to keep their space. A node that has not told its space
/// gets none.
pub(super) fn groups_that_fit(
    state: &State,
    loads: &Loads,
    nodes: &[NodeId],
) -> BTreeMap<NodeId, u64> {
    count_fitting(state, loads, nodes, FREE_DIVISOR)
}

/// For each staying node that has told its space, how many groups it takes before it calls itself
/// nearly full, which ends every move to it.
pub(super) fn most_groups(state: &State, loads: &Loads) -> BTreeMap<NodeId, u64> {
    let has_told = |id: &NodeId| loads.get(id).is_some_and(|load| capacity(load) > 0);
    let nodes = Vec::from_iter(state.staying_disks().map(|(id, _)| id).filter(has_told));
    count_fitting(state, loads, &nodes, STORED_PER_SPARE_BYTE + 1)
}

/// The nodes to which a further move would fail.
pub fn without_room(state: &State, loads: &Loads) -> BTreeSet<NodeId> {
    most_groups(state, loads)
        .into_iter()
        .filter_map(|(id, most)| (most == 0).then_some(id))
        .collect()
}

fn capacity(load: &NodeLoad) -> u64 {
    load.stored_bytes + load.free_bytes
}

/// The count is beyond the groups that are moving to the node.
fn count_fitting(
    state: &State,
    loads: &Loads,
    nodes: &[NodeId],
    free_divisor: u64,
) -> BTreeMap<NodeId, u64> {
    let (mut held, mut arriving) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
    for group in state.view.groups.values() {
        group.nodes().for_each(|node| *held.entry(node).or_default() += 1);
        group.moving.iter().for_each(|step| *arriving.entry(step.to).or_default() += 1);
    }
    let known = || nodes.iter().filter_map(|id| Some((id, loads.get(id)?)));
    let bytes: u64 = known().map(|(_, load)| load.stored_bytes).sum();
    let groups: u64 = known().filter_map(|(id, _)| held.get(id)).sum();
    let group_bytes = bytes.div_ceil(groups.max(1)).max(1);
    let fitting = known().map(|(id, load)| {
        let count = load.free_bytes.saturating_sub(capacity(load) / free_divisor) / group_bytes;
        (*id, count.saturating_sub(arriving.get(id).copied().unwrap_or(0)))
    });
    fitting.collect()
}
