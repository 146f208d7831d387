//! Who probes whom. Each node has a few watchers, however large the cluster is.

use std::collections::BTreeMap;

use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::NodeId;

/// A majority of these outvotes two that are at fault themselves.
const WATCHERS: usize = 5;

/// The nodes, with each zone and the key nodes spread evenly. So a node's watchers are in several
/// zones, and no watcher has many key nodes.
fn ring(view: &ClusterView) -> Vec<NodeId> {
    let mut classes = BTreeMap::<_, Vec<_>>::new();
    let nodes = view.nodes.iter().filter(|(id, _)| !id.is_further_disk());
    for (id, node) in nodes.filter(|(id, _)| !view.is_evicted(**id)) {
        let zone = (node.kind == NodeKind::Storage).then_some(&node.zone);
        classes.entry(zone).or_default().push(*id);
    }
    let mut places = Vec::new();
    for (class, ids) in classes.values().enumerate() {
        let angle = |nth: usize| ((nth as u64) << 32) / ids.len() as u64;
        places.extend(ids.iter().enumerate().map(|(nth, id)| (angle(nth), class, *id)));
    }
    places.sort_unstable();
    places.into_iter().map(|(_, _, id)| id).collect()
}

/// The nodes that are up and follow `me` on the ring, as far as the fifth storage node.
pub fn watched_by(view: &ClusterView, me: NodeId) -> Vec<NodeId> {
    let mut ring = ring(view);
    let Some(place) = ring.iter().position(|id| *id == me) else { return Vec::new() };
    ring.rotate_left(place);
    let mut storage_nodes = 0;
    let is_near = |id: &NodeId| {
        let is_near = storage_nodes < WATCHERS;
        storage_nodes += usize::from(view.nodes[id].kind == NodeKind::Storage);
        is_near
    };
    ring.into_iter().skip(1).filter(|id| view.is_up(*id)).take_while(is_near).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use keyfall_proto::view::{Membership, Node};

    use super::*;

    #[test]
    fn every_node_has_five_watchers_in_all_zones_and_no_watcher_has_many_nodes() {
        for storage in [6, 15, 150, 999] {
            let node = |id: u32| Node {
                name: String::new(),
                kind: if id < storage { NodeKind::Storage } else { NodeKind::KeyVoter },
                address: String::new(),
                zone: (id * 3 / storage).to_string(),
                incarnation: Default::default(),
                start: Default::default(),
                membership: Membership::Member,
                up: true,
            };
            let nodes = (0..storage + 3).map(|id: u32| (NodeId(id), node(id))).collect();
            let view = ClusterView { nodes, ..ClusterView::default() };
            let mut zones = BTreeMap::<_, Vec<_>>::new();
            for watcher in (0..storage).map(NodeId) {
                let watched = watched_by(&view, watcher);
                assert!(watched.len() <= 8 && !watched.contains(&watcher));
                for id in watched {
                    zones.entry(id).or_default().push(&view.nodes[&watcher].zone);
                }
            }
            assert_eq!(zones.len(), view.nodes.len());
            for zones in zones.into_values() {
                assert_eq!((zones.len(), BTreeSet::from_iter(zones).len()), (WATCHERS, 3));
            }
        }
    }
}
