//! Storage nodes with several disks, each of which is a member with an entry in the view.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{FormatVersion, NodeId, WholeNode};

use super::{ClusterView, Node, NodeKind};

/// Of one node. They are numbered from 0.
pub const MOST_DISKS: u8 = 128;

/// No node can be given such a name.
pub fn disk_name(node: &str, disk: u8) -> String {
    format!("{node}/{disk}")
}

/// On how many nodes these disks are.
pub fn count_nodes(disks: impl IntoIterator<Item = NodeId>) -> usize {
    one_of_each_node(disks).count()
}

/// The first of these disks on each node, to stand for that node.
pub fn one_of_each_node(disks: impl IntoIterator<Item = NodeId>) -> impl Iterator<Item = NodeId> {
    let mut seen = BTreeSet::new();
    disks.into_iter().filter(move |disk| seen.insert(disk.node()))
}

pub fn by_node(disks: impl IntoIterator<Item = NodeId>) -> BTreeMap<WholeNode, Vec<NodeId>> {
    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    disks.into_iter().for_each(|disk| nodes.entry(disk.node()).or_default().push(disk));
    nodes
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
    /// What a key node keeps spare, since each revocation makes a key file. Earlier releases would
    /// list the files that hold them.
    pub fn inodes_for_revocations(&self) -> u64 {
        if self.format >= FormatVersion::V8 { self.tenants.len() as u64 } else { 0 }
    }

    pub fn node_name(&self, node: WholeNode) -> &str {
        self.nodes[&node.first_disk()].node_name()
    }

    /// Disk 0 of each storage node, which has its gateway, its ranges and its part of the access log.
    pub fn gateways(&self) -> impl Iterator<Item = (&NodeId, &Node)> {
        let nodes = self.nodes.iter().take_while(|(id, _)| !id.is_further_disk());
        nodes.filter(|(_, node)| node.kind == NodeKind::Storage)
    }

    /// All disks of the node, evicted ones too, from disk 0 on.
    pub fn disks_of(&self, node: WholeNode) -> impl Iterator<Item = NodeId> + '_ {
        let highest = self.nodes.get_max().map_or(0, |(id, _)| id.disk().number());
        let disks = (0..=highest).map(move |number| node.disk(number).member());
        disks.filter(|id| self.nodes.contains_key(id))
    }
}
