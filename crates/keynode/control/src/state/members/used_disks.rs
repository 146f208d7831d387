//! Telling a node's disks apart, so that what an admin says of one holds for no other.

use keyfall_proto::view::ClusterView;
use keyfall_types::{Incarnation, NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::Members;

/// A disk as it was last used. Any later use makes it another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum UsedDisk {
    /// With the last counter that it sent.
    Known(Incarnation, u64),
    /// A folder, or a disk that a restore lost sight of, which the node left at this revision.
    Left(Revision),
}

impl Members {
    pub(in crate::state) fn present_disk(&self, view: &ClusterView, id: NodeId) -> UsedDisk {
        UsedDisk::Known(view.nodes[&id].incarnation, self.records[&id].counter.0)
    }

    /// The former disks that may have keys or copies, each with the revision at which it left.
    pub(in crate::state) fn unerased_former_disks(
        &self,
        id: NodeId,
    ) -> impl Iterator<Item = (UsedDisk, Revision)> {
        let record = &self.records[&id];
        let lost = record.disk_replaced.map(|left| (UsedDisk::Left(left), left));
        record.former_disks.unerased().chain(lost)
    }

    /// Whether the node may have had another disk than its present one at `revision`.
    pub(in crate::state) fn may_have_changed_disk_since(
        &self,
        view: &ClusterView,
        id: NodeId,
        revision: Revision,
    ) -> bool {
        let record = &self.records[&id];
        record.former_disks.any_since(revision)
            || record.disk_replaced >= Some(revision)
            || view.restoration.forgot_disks_at >= Some(revision)
    }

    /// Whether the node was evicted, and has run on no other disk since.
    pub(in crate::state) fn is_evicted_with_disk(&self, view: &ClusterView, id: NodeId) -> bool {
        view.is_evicted(id)
            && !self.may_have_changed_disk_since(view, id, self.records[&id].evicted_at)
    }
}
