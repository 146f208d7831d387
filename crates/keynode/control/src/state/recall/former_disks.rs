//! The view says when each node last left a disk, so that certificates list it after a restore too.

use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, Revision};

use crate::state::State;

impl State {
    fn left_disk_at(&self, id: NodeId) -> Option<Revision> {
        let record = &self.nodes[&id];
        record.former_disks.last_left().max(record.disk_replaced)
    }

    pub(in crate::state) fn publish_former_disks(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 {
            let left = self.left_disk_at(id);
            self.change_condition(id, |condition| condition.left_disk_at = left);
        }
    }

    /// The view does not say which disk it was, so it stays outstanding even if it comes back.
    pub(super) fn take_former_disks(&mut self, later: &ClusterView) {
        for &id in self.nodes.clone().keys() {
            let theirs = later.condition(id).left_disk_at.min(Some(self.next_revision()));
            if theirs > self.left_disk_at(id) {
                self.nodes[&id].disk_replaced = theirs;
            }
            self.publish_former_disks(id);
        }
    }

    pub(in crate::state) fn note_forgotten_disks(&mut self, revision: Revision) {
        let known = &mut self.view.restoration.forgot_disks_at;
        *known = Some(revision).max(*known);
    }

    /// A control that reached format 6 has put all its former disks in the view.
    pub(in crate::state) fn take_forgotten_disks(&mut self, later: &ClusterView) {
        if later.format >= FormatVersion::V6 {
            self.view.restoration.forgot_disks_at = later.restoration.forgot_disks_at;
        }
    }
}
