//! Nodes and their disks.
//!
//! Each disk of a storage node is a member of the cluster, with its own lease and its own entry in the
//! view. A [`NodeId`] names such a member. Ask it for its [`WholeNode`] or its [`DiskId`] wherever the
//! difference matters, and the compiler then refuses to compare the one with the other.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Decimal, so that people can read a member's id: 2000007 is disk 2 of node 7.
const MEMBER_IDS_PER_DISK_NUMBER: u32 = 1_000_000;

/// A node with all its disks. What they share, such as a link or a clock, is judged and counted by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WholeNode(u32);

/// One disk of a node. It is stored and ordered as its member's id is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(NodeId);

impl WholeNode {
    pub const fn disk(self, number: u8) -> DiskId {
        DiskId(NodeId(self.0 + number as u32 * MEMBER_IDS_PER_DISK_NUMBER))
    }

    /// The member that the node's certificate names. Its entry in the view has the node's name and
    /// address, even while that disk is down.
    pub const fn first_disk(self) -> NodeId {
        self.disk(0).member()
    }
}

impl fmt::Display for WholeNode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl DiskId {
    pub const fn node(self) -> WholeNode {
        WholeNode(self.0.0 % MEMBER_IDS_PER_DISK_NUMBER)
    }

    /// Disk 0 is the data directory. The node's config numbers the others.
    pub const fn number(self) -> u8 {
        (self.0.0 / MEMBER_IDS_PER_DISK_NUMBER) as u8
    }

    /// The id under which the view has this disk, and under which it is called.
    pub const fn member(self) -> NodeId {
        self.0
    }
}

impl NodeId {
    /// The node that this member is on.
    pub const fn node(self) -> WholeNode {
        self.disk().node()
    }

    /// The disk that this member is.
    pub const fn disk(self) -> DiskId {
        DiskId(self)
    }

    /// Such a member holds only copies. It has no gateway, no range and no access log.
    pub const fn is_further_disk(self) -> bool {
        self.0 >= MEMBER_IDS_PER_DISK_NUMBER
    }

    /// Whether none of `others` is on the same node.
    pub fn is_apart_from(self, others: &[Self]) -> bool {
        others.iter().all(|other| other.node() != self.node())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_has_the_member_id_that_released_clusters_have_stored() {
        let node = NodeId(7).node();
        assert_eq!((node.first_disk(), node.disk(2).member()), (NodeId(7), NodeId(2_000_007)));
        let disk = NodeId(2_000_007).disk();
        assert_eq!((disk.node(), disk.number()), (node, 2));
        assert_eq!(postcard::to_stdvec(&disk), postcard::to_stdvec(&2_000_007_u32));
    }
}
