//! Which disks the search for a lost chunk covers, and which it cannot reach.

use keyfall_proto::certificate::OutstandingDisk;
use keyfall_proto::view::{ClusterView, Node, NodeKind};
use keyfall_proto::write_off::Unsearched;
use keyfall_types::NodeId;

use super::Members;

impl Members {
    /// Every storage member, but for those that an operator has given up and that are still down.
    pub fn nodes_to_search<'a>(
        &self,
        view: &'a ClusterView,
    ) -> impl Iterator<Item = (NodeId, &'a Node)> {
        view.storage_members().filter(|(id, _)| !is_gone(view, *id))
    }

    pub fn unsearched_disks(&self, view: &ClusterView) -> Vec<(NodeId, Unsearched)> {
        let mut disks = Vec::new();
        for (&id, _) in view.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage) {
            let record = &self.records[&id];
            if view.is_evicted(id) {
                disks.extend(record.unerased_since.map(|_| (id, Unsearched::Evicted)));
            } else if is_gone(view, id) {
                disks.push((id, Unsearched::Abandoned));
            }
            if record.disk_replaced.is_some()
                || record.former_disks.any_unerased_since(Default::default())
            {
                disks.push((id, Unsearched::FormerDisk));
            }
        }
        disks
    }

    pub fn describe_unsearched(
        &self,
        view: &ClusterView,
        disks: &[(NodeId, Unsearched)],
    ) -> Vec<OutstandingDisk> {
        let describe = |(id, why): &(NodeId, Unsearched)| OutstandingDisk {
            node: view.nodes.get(id).map_or_else(|| id.to_string(), |node| node.name.clone()),
            kind: NodeKind::Storage,
            reason: why.reason().into(),
        };
        disks.iter().map(describe).collect()
    }
}

fn is_gone(view: &ClusterView, node: NodeId) -> bool {
    view.is_abandoned(node) && !view.is_up(node)
}
