//! Storage nodes with several disks. Groups are on disks and ranges on nodes, never twice on one node.

use keyfall_proto::view::Node;
use keyfall_types::NodeId;

use super::State;

impl State {
    /// The members that may be given groups.
    pub fn staying_disks(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.staying_storage().filter(|(id, _)| !self.view.condition(*id).catalog_only)
    }

    /// The members that may be given ranges.
    pub fn staying_nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.staying_storage().filter(|(id, _)| !id.is_further_disk())
    }
}
