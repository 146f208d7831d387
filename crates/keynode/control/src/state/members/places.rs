//! Keeps a node from starting where its disk seems to be missing (rule 11).
//!
//! A node that is refused counts as down, so the cluster may rebuild its data elsewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::lease::{Place, Register};
use keyfall_proto::operator::quoted;
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::Members;
use super::departures::Reason;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Clock, Placement, Recovery};

/// How long control misses a disk that a node has left behind. That outlasts the gaps of a rolling
/// restart. After it, control takes the disk for lost.
const EARLIER_DISK_MISSED_FOR: Duration = Duration::from_hours(24);

/// Why control keeps a node from starting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Misplaced {
    /// What the node wrote there would be hidden once the mount is mended.
    BareMountPoint,
    /// The named node shares a group or a range with this one, and has just come with an empty disk
    /// too. One mistake may have hidden both their disks.
    SecondEmptyDisk(NodeId),
}

impl Members {
    /// What a refused node logs, and what `status` advises.
    pub fn advice_for_misplaced(&self, view: &ClusterView, id: NodeId, why: Misplaced) -> String {
        let resume = format!("`keyfall node resume {}`", quoted(&view.nodes[&id].name));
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
                view.nodes[&first].name
            ),
        }
    }

    pub(in crate::state) fn why_misplaced(
        &self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        placement: &Placement,
        id: NodeId,
        request: &Register,
    ) -> Option<Misplaced> {
        let (found, known) = (request.place?, self.known_place(view, id)?);
        // Restored key nodes may be on other hosts, and no order can be given before they run.
        if !view.is_storage(id) && !recovery.has_started_since_restore(view, id) {
            return None;
        }
        // A node's own files may move to a deeper folder.
        let has_own_files = self.is_last_disk(view, id, request.disk)
            && !request.suspects_folder
            && !view.condition(id).is_unmounted();
        if found.lies_deeper_than(&known) && !has_own_files {
            return Some(Misplaced::BareMountPoint);
        }
        let first = leaves_disk_behind(view, id, request)
            .then(|| self.partner_missing_a_disk(view, clock, placement, id));
        first.flatten().map(Misplaced::SecondEmptyDisk)
    }

    /// By an operator's order, lets the node start where it was last refused. A `node resume` that
    /// takes back a drain or an eviction does not do that.
    pub(super) fn accept_place(&mut self, cx: &mut Context, actor: &str, id: NodeId) {
        let record = &mut self.records[&id];
        if record.stays_out
            || record.departure.as_ref().is_some_and(|it| it.reason != Reason::Silent)
        {
            return;
        }
        record.left_disk_behind = None;
        if let Some((_, place)) = record.misplaced.take() {
            self.note_segments_depth(cx, id, None);
            note_place(cx, id, Some(place));
            let name = cx.view.nodes[&id].name.clone();
            cx.audit(actor, "node-place-accepted", About::Cluster, name);
        }
    }

    fn known_place(&self, view: &ClusterView, id: NodeId) -> Option<Place> {
        let of_format_6 = || {
            let (_, segments_depth) = self.records.get(&id)?.former_disks.segments_depth?;
            Some(Place { segments_depth, catalog_depth: u32::MAX, site: 0 })
        };
        view.condition(id).place.or_else(of_format_6)
    }

    /// A member of one of its groups or ranges whose earlier disk is neither back nor given up.
    fn partner_missing_a_disk(
        &self,
        view: &ClusterView,
        clock: &Clock,
        placement: &Placement,
        id: NodeId,
    ) -> Option<NodeId> {
        let members = view.groups_kept_on(id).flat_map(|(_, group)| group.nodes());
        let ranges = placement.directory().onward_from(&Position::default());
        let voters = ranges.filter(|it| it.voters.contains(&id)).flat_map(|it| it.voters.clone());
        let partners: BTreeSet<_> = members.chain(voters).filter(|other| *other != id).collect();
        partners.into_iter().find(|other| {
            self.records.get(other).is_some_and(|record| {
                record
                    .left_disk_behind
                    .is_some_and(|at| clock.uptime() < at + EARLIER_DISK_MISSED_FOR)
                    && self.awaits_earlier_disk(view, *other)
            })
        })
    }

    /// Returns why the node may not start there, and keeps that for `status` and for `node resume`.
    pub(in crate::state) fn judge_place(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        placement: &Placement,
        id: NodeId,
        request: &Register,
    ) -> Option<Misplaced> {
        let why = self.why_misplaced(view, clock, recovery, placement, id, request);
        self.records.get_mut(&id)?.misplaced = why.zip(request.place);
        if why.is_none() && leaves_disk_behind(view, id, request) {
            self.records[&id].left_disk_behind = Some(clock.uptime());
        }
        why
    }
}

/// Notes the node's place at each renewal. Format 6 let a node run on a bare mount point, which
/// does not count as its place.
pub(super) fn note_place(cx: &mut Context, id: NodeId, place: Option<Place>) {
    if place.is_some() && !cx.view.condition(id).is_unmounted() {
        cx.change_condition(id, |condition| condition.place = place);
    }
}

/// Whether the member starts empty, and its last disk may be intact elsewhere. A directory that
/// was emptied where it lay leaves nothing behind.
fn leaves_disk_behind(view: &ClusterView, id: NodeId, request: &Register) -> bool {
    let places = request.place.zip(view.condition(id).place);
    request.disk.is_none()
        && places.is_some_and(|(found, known)| found.site != known.site)
        && !view.is_evicted(id)
        && !view.is_abandoned(id)
}
