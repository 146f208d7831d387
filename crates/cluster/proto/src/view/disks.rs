//! Storage nodes with several disks, each of which is a member with an entry in the view.

use std::collections::BTreeSet;

use keyfall_types::NodeId;

use super::{ClusterView, Node, NodeKind};

/// Of one node. They are numbered from 0.
pub const MOST_DISKS: u8 = 128;

/// No node can be given such a name.
pub fn disk_name(node: &str, disk: u8) -> String {
    format!("{node}/{disk}")
}

/// On how many nodes these disks are.
pub fn count_nodes(disks: impl IntoIterator<Item = NodeId>) -> usize {
    BTreeSet::from_iter(disks.into_iter().map(NodeId::node)).len()
}

impl Node {
    /// A node's name also finds its disk 0.
    pub fn goes_by(&self, name: &str) -> bool {
        self.name == name || self.name.strip_suffix("/0") == Some(name)
    }

    /// Without the number of the disk.
    pub fn node_name(&self) -> &str {
        self.name.rsplit_once('/').map_or(&self.name, |(node, _)| node)
    }
}

impl ClusterView {
    /// Disk 0 of each storage node, which has its gateway, its ranges and its part of the access log.
    pub fn gateways(&self) -> impl Iterator<Item = (&NodeId, &Node)> {
        let nodes = self.nodes.iter().take_while(|(id, _)| !id.is_further_disk());
        nodes.filter(|(_, node)| node.kind == NodeKind::Storage)
    }

    /// All disks of the node that `id` is on, evicted ones too, from disk 0 on.
    pub fn disks_beside(&self, id: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let highest = self.nodes.get_max().map_or(0, |(id, _)| id.disk());
        (0..=highest).map(move |disk| id.with_disk(disk)).filter(|id| self.nodes.contains_key(id))
    }
}
