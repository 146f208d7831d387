//! Keeps a node from starting where its disk seems to be missing (rule 11).
//!
//! A node that is refused counts as down, so the cluster may rebuild its data elsewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::{Place, Register};
use keyfall_proto::operator::quoted;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{About, Reason, State, invalid};

/// Outlasts the gaps of a rolling restart. After that, control takes the earlier disk for lost.
const EARLIER_DISK_MISSED_FOR: Duration = Duration::from_hours(24);

/// Why control keeps a node from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Misplaced {
    /// What it wrote there would be hidden once the mount is mended.
    BareMountPoint,
    /// This node shares a group or a range with it, and has just come with an empty disk too. One
    /// mistake may have hidden both their disks.
    SecondEmptyDisk(NodeId),
}

impl State {
    /// What a refused node logs, and what `status` advises.
    pub fn advice_for_misplaced(&self, id: NodeId, why: Misplaced) -> String {
        let resume = format!("`keyfall node resume {}`", quoted(&self.view.nodes[&id].name));
        match why {
            Misplaced::BareMountPoint => format!(
                "It may not start, since its data directory, or a folder in it, seems to be a bare \
                 mount point. Mount its disk, and start it. If it is meant to run there, first run \
                 {resume}."
            ),
            Misplaced::SecondEmptyDisk(first) => format!(
                "It may not start, since it has an empty disk in place of its own, and so had {} \
                 within the last day. Check its mounts and its `data_dir`, and start it. If its \
                 disk was replaced, first run {resume}.",
                self.view.nodes[&first].name
            ),
        }
    }

    pub(super) fn why_misplaced(&self, id: NodeId, request: &Register) -> Option<Misplaced> {
        let (found, known) = (request.place?, self.known_place(id)?);
        // Restored key nodes may be on other hosts, and no order can be given before they run.
        if !self.view.is_storage(id) && !self.has_started_since_restore(id) {
            return None;
        }
        // A node's own files may move to a deeper folder.
        let has_own_files = self.is_last_disk(id, request.disk)
            && !request.suspects_folder
            && !self.view.condition(id).is_unmounted();
        if found.lies_deeper_than(&known) && !has_own_files {
            return Some(Misplaced::BareMountPoint);
        }
        let first = self.leaves_disk_behind(id, request).then(|| self.partner_missing_a_disk(id));
        first.flatten().map(Misplaced::SecondEmptyDisk)
    }

    /// Notes a refusal for `status` and for `node resume`. Call it last before a registration applies.
    pub(super) fn admit_place(&mut self, id: NodeId, request: &Register) -> ControlResult<()> {
        let why = self.why_misplaced(id, request);
        let Some(record) = self.nodes.get_mut(&id) else { return Ok(()) };
        let earlier = std::mem::replace(&mut record.misplaced, why.zip(request.place));
        if let Some(why) = why {
            if earlier.is_none() && self.view.is_storage(id) {
                self.distrust_folder(id);
            }
            return invalid(self.advice_for_misplaced(id, why));
        }
        if self.leaves_disk_behind(id, request) {
            self.nodes[&id].left_disk_behind = Some(self.uptime);
        }
        Ok(())
    }

    /// At each renewal. Format 6 let a node run on a bare mount point, which is not its place.
    pub(super) fn note_place(&mut self, id: NodeId, place: Option<Place>) {
        if place.is_some() && !self.view.condition(id).is_unmounted() {
            self.change_condition(id, |condition| condition.place = place);
        }
    }

    /// An operator's order, which lets the node start where it was last refused. An operator who
    /// takes back a drain or an eviction has said nothing of that.
    pub(super) fn accept_place(&mut self, actor: &str, id: NodeId) {
        let record = &mut self.nodes[&id];
        if record.stays_out
            || record.departure.as_ref().is_some_and(|it| it.reason != Reason::Silent)
        {
            return;
        }
        record.left_disk_behind = None;
        if let Some((_, place)) = record.misplaced.take() {
            self.note_segments_depth(id, None);
            self.note_place(id, Some(place));
            let name = self.view.nodes[&id].name.clone();
            self.audit(actor, "node-place-accepted", About::Cluster, name);
        }
    }

    fn known_place(&self, id: NodeId) -> Option<Place> {
        let of_format_6 = || {
            let (_, segments_depth) = self.nodes.get(&id)?.former_disks.segments_depth?;
            Some(Place { segments_depth, catalog_depth: u32::MAX, site: 0 })
        };
        self.view.condition(id).place.or_else(of_format_6)
    }

    /// Whether the member starts empty, and its last disk may be intact elsewhere. A directory that
    /// was emptied where it lay leaves nothing behind.
    fn leaves_disk_behind(&self, id: NodeId, request: &Register) -> bool {
        let places = request.place.zip(self.view.condition(id).place);
        request.disk.is_none()
            && places.is_some_and(|(found, known)| found.site != known.site)
            && !self.view.is_evicted(id)
            && !self.view.is_abandoned(id)
    }

    /// A member of one of its groups or ranges whose earlier disk is neither back nor given up.
    fn partner_missing_a_disk(&self, id: NodeId) -> Option<NodeId> {
        let members = self.groups_kept_on(id).flat_map(|(_, group)| group.nodes());
        let ranges = self.directory.onward_from(&Position::default());
        let voters = ranges.filter(|it| it.voters.contains(&id)).flat_map(|it| it.voters.clone());
        let partners: BTreeSet<_> = members.chain(voters).filter(|other| *other != id).collect();
        partners.into_iter().find(|other| {
            self.nodes.get(other).is_some_and(|record| {
                record.left_disk_behind.is_some_and(|at| self.uptime < at + EARLIER_DISK_MISSED_FOR)
                    && record.former_disks.awaits_one_before(self.view.nodes[other].incarnation)
            })
        })
    }
}
