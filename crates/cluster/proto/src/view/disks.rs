//! Storage nodes with several disks, each of which is a member with an entry in the view.

use std::collections::BTreeSet;

use keyfall_types::NodeId;

use super::ClusterView;

/// No node can be given such a name.
pub fn disk_name(node: &str, disk: u8) -> String {
    format!("{node}/{disk}")
}

/// On how many nodes these disks are.
pub fn count_nodes(disks: impl IntoIterator<Item = NodeId>) -> usize {
    BTreeSet::from_iter(disks.into_iter().map(NodeId::node)).len()
}

impl ClusterView {
    /// All disks of the node that `id` is on, evicted ones too, from disk 0 on.
    pub fn disks_beside(&self, id: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let highest = self.nodes.get_max().map_or(0, |(id, _)| id.disk());
        (0..=highest).map(move |disk| id.with_disk(disk)).filter(|id| self.nodes.contains_key(id))
    }
}
