//! When a disk that may only stand in for a missed mount becomes a witness (rule 11).

use std::time::Duration;

use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::view::{ClusterView, Group};
use keyfall_types::{FormatVersion, Incarnation, NodeId};

use super::Members;
use crate::state::context::Context;
use crate::state::{Clock, Placement};

/// Long enough to mend a mount. After that, disks that are lost are refilled with no operator.
const EARLIER_DISK_AWAITED: Duration = Duration::from_mins(10);

impl Members {
    /// Whether the present disk may not become a witness of `group` yet. It may only stand in for a
    /// missed mount, and can give way to the real disk only if the other witnesses are a majority.
    pub(in crate::state) fn must_not_join(
        &self,
        view: &ClusterView,
        clock: &Clock,
        placement: &Placement,
        id: NodeId,
        group: &Group,
    ) -> bool {
        let ranges_wait = || {
            is_new_to_ranges(view, placement, id)
                // If another witness is new too, an operator has had the group go on with new
                // disks.
                && !group.witnesses().any(|witness| is_new_to_ranges(view, placement, witness))
        };
        view.format >= FormatVersion::V4
            && group.witnesses().count() < group.code().majority()
            && self.awaits_earlier_disk(view, id)
            && (self.waits_by_time(view, clock, placement, id) || ranges_wait())
    }

    /// Whether a group without a majority takes no writes, as it waits for this node's earlier disk.
    pub fn is_held_as_stand_in(
        &self,
        view: &ClusterView,
        clock: &Clock,
        placement: &Placement,
        id: NodeId,
    ) -> bool {
        self.awaits_earlier_disk(view, id)
            && view.groups_kept_on(id).any(|(_, group)| {
                group.witnesses().filter(|witness| *witness != id).count() >= group.code().needed()
                    && self.must_not_join(view, clock, placement, id, group)
            })
    }

    /// Marks the node as unmounted if its segments lie deeper in their file system than its last
    /// disk's did. A replacement is mounted at the same place, so a deeper folder is the one that
    /// the mount used to hide, and will be hidden again. That holds after an eviction or a restore
    /// too, though the hidden disk can then not resume.
    pub(super) fn note_segments_depth(&mut self, cx: &mut Context, id: NodeId, depth: Option<u32>) {
        if cx.view.format < FormatVersion::V6 {
            return;
        }
        let (former, present) = (&self.records[&id].former_disks, cx.view.nodes[&id].incarnation);
        // The same disk may move deeper. A mount point that was used before resumes a lower number.
        let unmounted =
            former.segments_depth.filter(|(disk, known)| depth > Some(*known) && *disk != present);
        let depth = depth.map(|depth| (present, depth));
        if unmounted.is_none() && former.segments_depth != depth {
            self.records[&id].former_disks.segments_depth = depth;
        }
        cx.change_condition(id, |condition| condition.unmounted = unmounted);
    }

    /// A lost control may have marked a bare mount point since the backup, or accepted another disk.
    pub(in crate::state) fn take_segments_depth(
        &mut self,
        view: &ClusterView,
        id: NodeId,
        later: &ClusterView,
    ) {
        if later.format >= FormatVersion::V6 && view.format >= FormatVersion::V6 {
            let known = &mut self.records[&id].former_disks.segments_depth;
            let of_same_disk = known.filter(|(disk, _)| *disk == later.nodes[&id].incarnation);
            *known = later.condition(id).unmounted.or(of_same_disk);
        }
    }

    /// Whether a timer holds this disk back. Usually the ranges do, since they stop when many nodes
    /// miss their only mount. That shows nothing for a node with several disks, or with no range.
    fn waits_by_time(
        &self,
        view: &ClusterView,
        clock: &Clock,
        placement: &Placement,
        id: NodeId,
    ) -> bool {
        let since = self.records[&id].former_disks.stand_in_since;
        since.is_some_and(|since| clock.uptime() < since + EARLIER_DISK_AWAITED)
            && (view.disks_of(id.node()).count() > 1 || placement.directory().ranges_on(id) == 0)
    }

    /// By an operator's order, takes a bare mount point for the node's disk. If a group waits for
    /// the node's earlier disk, that disk is given up. If the group has too few witnesses, no other
    /// member's earlier disk is waited for either.
    pub(super) fn give_up_earlier_disk(
        &mut self,
        cx: &mut Context,
        placement: &Placement,
        id: NodeId,
    ) {
        if cx.view.condition(id).is_unmounted() {
            self.note_segments_depth(cx, id, None);
        }
        let groups = || cx.view.groups_kept_on(id).map(|(_, group)| group);
        let lost = groups().filter(|group| group.has_too_few_witnesses());
        let lost = Vec::from_iter(lost.flat_map(Group::nodes));
        if !lost.is_empty()
            || groups().any(|group| self.must_not_join(cx.view, cx.clock, placement, id, group))
        {
            self.records[&id].former_disks.forbid_resuming();
        }
        lost.iter().for_each(|member| self.records[member].former_disks.stand_in_since = None);
    }
}

/// Whether the node has changed its disk, and none of its ranges has reported a voter on the
/// present one.
fn is_new_to_ranges(view: &ClusterView, placement: &Placement, id: NodeId) -> bool {
    let present = view.nodes[&id].incarnation;
    let names_it = |range: &RangeDescriptor| {
        range.voters.iter().zip(&range.incarnations).any(|voter| voter == (&id, &present))
    };
    present != Incarnation::FIRST
        && placement.directory().ranges_on(id) > 0
        && !placement.directory().onward_from(&Position::default()).any(names_it)
}
