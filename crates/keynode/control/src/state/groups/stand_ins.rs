//! When a disk that may only stand in for a missed mount becomes a witness (rule 11).

use std::time::Duration;

use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::view::{ClusterView, Group};
use keyfall_types::{FormatVersion, Incarnation, NodeId};

use crate::state::State;

/// Long enough to mend a mount. After that, disks that are lost are refilled with no operator.
const EARLIER_DISK_AWAITED: Duration = Duration::from_mins(10);

impl State {
    /// Whether the present disk may not become a witness of `group` yet. Only beside a majority can it
    /// give way, at any time, to the disk that it stands in for.
    pub(super) fn must_not_join(&self, id: NodeId, group: &Group) -> bool {
        let ranges_wait = || {
            self.is_new_to_ranges(id)
                // Or an operator has had the group go on with new disks.
                && !group.witnesses().any(|witness| self.is_new_to_ranges(witness))
        };
        self.format() >= FormatVersion::V4
            && group.witnesses().count() < group.code().majority()
            && self.nodes[&id].former_disks.awaits_one_before(self.view.nodes[&id].incarnation)
            && (self.waits_by_time(id) || ranges_wait())
    }

    /// Whether a group without a majority takes no writes, as it waits for this node's earlier disk.
    pub fn is_held_as_stand_in(&self, id: NodeId) -> bool {
        self.nodes[&id].former_disks.awaits_one_before(self.view.nodes[&id].incarnation)
            && self.groups_kept_on(id).any(|(_, group)| {
                group.witnesses().filter(|witness| *witness != id).count() >= group.code().needed()
                    && self.must_not_join(id, group)
            })
    }

    /// A disk that replaces another is mounted where that was. One whose segments lie deeper is
    /// what the mount used to hide, and will be hidden again once that is mended. That holds after an
    /// eviction or a restore too, though the hidden disk can then not resume.
    pub(in crate::state) fn note_segments_depth(&mut self, id: NodeId, depth: Option<u32>) {
        if self.format() < FormatVersion::V6 {
            return;
        }
        let (former, present) = (&self.nodes[&id].former_disks, self.view.nodes[&id].incarnation);
        // The same disk may move deeper. A mount point that was used before resumes a lower number.
        let unmounted =
            former.segments_depth.filter(|(disk, known)| depth > Some(*known) && *disk != present);
        let depth = depth.map(|depth| (present, depth));
        if unmounted.is_none() && former.segments_depth != depth {
            self.nodes[&id].former_disks.segments_depth = depth;
        }
        self.change_condition(id, |condition| condition.unmounted = unmounted);
    }

    /// A lost control may have marked a bare mount point since the backup, or accepted another disk.
    pub(in crate::state) fn take_segments_depth(&mut self, id: NodeId, later: &ClusterView) {
        if later.format >= FormatVersion::V6 && self.format() >= FormatVersion::V6 {
            let known = &mut self.nodes[&id].former_disks.segments_depth;
            let of_same_disk = known.filter(|(disk, _)| *disk == later.nodes[&id].incarnation);
            *known = later.condition(id).unmounted.or(of_same_disk);
        }
    }

    /// Ranges stop when many nodes miss their only mount. They see no further disk, so on a node
    /// with several, or with no range, their going on shows nothing.
    fn waits_by_time(&self, id: NodeId) -> bool {
        let since = self.nodes[&id].former_disks.stand_in_since;
        since.is_some_and(|since| self.uptime < since + EARLIER_DISK_AWAITED)
            && (self.view.disks_beside(id).count() > 1 || self.directory.ranges_on(id) == 0)
    }

    /// Whether it has changed its disk, and none of its ranges has reported a voter on the present one.
    fn is_new_to_ranges(&self, id: NodeId) -> bool {
        let present = self.view.nodes[&id].incarnation;
        let names_it = |range: &RangeDescriptor| {
            range.voters.iter().zip(&range.incarnations).any(|voter| voter == (&id, &present))
        };
        present != Incarnation::FIRST
            && self.directory.ranges_on(id) > 0
            && !self.directory.onward_from(&Position::default()).any(names_it)
    }

    /// An operator's order, which takes a bare mount point for the node's disk. Otherwise it counts
    /// only if a group waits. In a group with too few witnesses it says that the other disks are lost.
    pub(in crate::state) fn give_up_earlier_disk(&mut self, id: NodeId) {
        if self.view.condition(id).is_unmounted() {
            self.note_segments_depth(id, None);
        }
        let groups = || self.groups_kept_on(id).map(|(_, group)| group);
        let lost = groups().filter(|group| group.has_too_few_witnesses());
        let lost = Vec::from_iter(lost.flat_map(Group::nodes));
        if !lost.is_empty() || groups().any(|group| self.must_not_join(id, group)) {
            self.nodes[&id].former_disks.forbid_resuming();
        }
        lost.iter().for_each(|member| self.nodes[member].former_disks.stand_in_since = None);
    }
}
