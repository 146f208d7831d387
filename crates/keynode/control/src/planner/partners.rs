//! Each gateway's partner for reads (rule 13).

use std::collections::BTreeMap;

use keyfall_types::NodeId;

use crate::state::State;

/// With fewer, ranges have three voters, and a quorum costs no more.
const FEWEST_NODES: usize = 5;

/// Opposite places in a ring that is ordered by zone. So each node serves one other, and a zone that
/// has at most half of the nodes holds no whole pair.
pub fn partners(state: &State) -> BTreeMap<NodeId, NodeId> {
    let view = &state.view;
    let serves = |id: NodeId| view.is_fit(id) && !view.is_denied_keys(id);
    let members = state.storage_members().filter(|(id, _)| serves(*id));
    let mut ring: Vec<_> = members.map(|(id, node)| (&node.zone, id)).collect();
    if ring.len() < FEWEST_NODES {
        return BTreeMap::new();
    }
    ring.sort();
    let opposite = ring.iter().cycle().skip(ring.len() / 2);
    ring.iter().zip(opposite).map(|(gateway, partner)| (gateway.1, partner.1)).collect()
}
