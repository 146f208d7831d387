//! How many groups a node can take before an eviction, and still leave its clients their space.

use std::collections::BTreeMap;

use keyfall_types::NodeId;

use super::Loads;
use crate::state::State;

/// An early rebuild leaves this part of each disk free.
const FREE_DIVISOR: u64 = 10;

/// For each of `nodes`, beyond those that are moving to it. A node that has not told its space gets none.
///
/// Groups are taken to be of one size. Where that errs, the node itself refuses in time.
pub(super) fn groups_that_fit(
    state: &State,
    loads: &Loads,
    nodes: &[NodeId],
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
        let kept_bytes = (load.stored_bytes + load.free_bytes) / FREE_DIVISOR;
        let count = load.free_bytes.saturating_sub(kept_bytes) / group_bytes;
        (*id, count.saturating_sub(arriving.get(id).copied().unwrap_or(0)))
    });
    fitting.collect()
}
