//! Which disk a node has now, and which it had before (rule 11).

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::control::{ControlResult, KeyReport, RootAtUpgrade};
use keyfall_proto::lease::DiskMark;
use keyfall_proto::view::{ClusterView, FolderWait, Membership, NodeKind};
use keyfall_types::{DiskCounter, FormatVersion, GroupId, Incarnation, NodeId, Revision, Start};
use serde::{Deserialize, Serialize};

use super::departures::Reason;
use super::{Members, UsedDisk};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Placement, Recovery, invalid};

const FORMER_DISKS_KEPT: usize = 64;
/// No disk has this number, so it stands for the folders that a node's disks have gone on without.
const FORMER_FOLDERS: Incarnation = Incarnation(0);
/// More renewals than any start makes.
const COUNTERS_PER_START: u64 = 1 << 32;

/// The disks that a node has had, and that have not come back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerDisks {
    disks: BTreeMap<Incarnation, FormerDisk>,
    /// The highest incarnation that the node has had, so that no two disks get one number.
    highest: Incarnation,
    #[serde(default, with = "keyfall_types::since_v5")]
    root_at_upgrade: Option<RootAtUpgrade>,
    /// When the present disk came, by control's uptime, if it may be a bare mount point.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) stand_in_since: Option<Duration>,
    /// The incarnation and the counter that the present disk showed as it came. It shows them again
    /// if it could not store control's answer.
    #[serde(default, with = "keyfall_types::since_v6")]
    came_with: Option<(Incarnation, DiskCounter)>,
    /// The last disk that was no bare mount point, and how deep its segments lay.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub(super) segments_depth: Option<(Incarnation, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FormerDisk {
    /// The last counter that the disk sent. A disk with a lower one is only an old copy of it.
    counter: DiskCounter,
    /// When the node started on another disk in its place.
    left: Revision,
    /// False once the node was evicted, or an operator has given the disk up.
    may_resume: bool,
    /// The disk had been drained or evicted, and had shown that it holds no copies.
    #[serde(default, with = "keyfall_types::since_v6")]
    left_empty: bool,
}

impl FormerDisks {
    /// Whether one of them was still in use at `revision`, and so may have what existed then.
    pub fn any_since(&self, revision: Revision) -> bool {
        self.disks.values().any(|disk| disk.left >= revision)
    }

    /// Whether one of them may have copies or keys that existed at `revision`. A disk that left
    /// empty has neither, though it may still have its catalog.
    pub fn any_unerased_since(&self, revision: Revision) -> bool {
        self.disks.values().any(|disk| disk.left >= revision && !disk.left_empty)
    }

    pub(super) fn unerased(&self) -> impl Iterator<Item = (UsedDisk, Revision)> {
        self.disks.iter().filter(|(_, disk)| !disk.left_empty).map(|(id, disk)| match *id {
            FORMER_FOLDERS => (UsedDisk::Left(disk.left), disk.left),
            _ => (UsedDisk::Known(*id, disk.counter.0), disk.left),
        })
    }

    /// Whether `found` is the present disk, which has not stored the incarnation that it was given.
    /// `counter` is the last that control has of the present disk, and any renewal raises it.
    fn has_missed_answer(&self, found: DiskMark, counter: DiskCounter) -> bool {
        let former = self.disks.get(&found.incarnation);
        self.came_with == Some((found.incarnation, counter))
            && found.counter >= counter
            && former.is_none_or(|former| found.counter < former.counter)
    }

    /// Whether `present` may only be a substitute for the disk that it displaced, as a directory does
    /// for a missing mount.
    pub(in crate::state) fn awaits_one_before(&self, present: Incarnation) -> bool {
        let disks = self.disks.iter().filter(|(id, _)| **id != FORMER_FOLDERS);
        let displaced = disks.max_by_key(|(_, disk)| disk.left);
        displaced.is_some_and(|(incarnation, disk)| disk.may_resume && *incarnation < present)
    }

    /// When the node last left a disk that may have copies or keys.
    pub(super) fn last_left(&self) -> Option<Revision> {
        self.disks.values().filter(|disk| !disk.left_empty).map(|disk| disk.left).max()
    }

    pub(in crate::state) fn has(&self, incarnation: Incarnation) -> bool {
        self.disks.contains_key(&incarnation)
    }

    pub fn may_any_resume(&self) -> bool {
        self.disks.values().any(|disk| disk.may_resume)
    }

    pub(super) fn forbid_resuming(&mut self) {
        self.disks.values_mut().for_each(|disk| disk.may_resume = false);
    }

    pub(in crate::state) fn would_resume(&self, mark: DiskMark) -> bool {
        let disk = self.disks.get(&mark.incarnation);
        mark.trusted && disk.is_some_and(|disk| disk.may_resume && mark.counter >= disk.counter)
    }

    /// Notes that a lost control had given the node the incarnation `later` in place of `present`.
    pub(super) fn take_up(&mut self, present: Incarnation, later: Incarnation) {
        self.highest = self.highest.max(present);
        self.disks.remove(&later);
        self.forbid_resuming();
    }

    fn note_folder(&mut self, left: Revision) {
        let left = self.disks.get(&FORMER_FOLDERS).map_or(left, |known| known.left.max(left));
        let folder =
            FormerDisk { counter: DiskCounter(0), left, may_resume: false, left_empty: false };
        self.disks.insert(FORMER_FOLDERS, folder);
    }

    /// Notes that `found` is in the place of `present`. Returns the incarnation that it resumes.
    fn swap(
        &mut self,
        present: Option<(Incarnation, FormerDisk)>,
        found: Option<DiskMark>,
        may_lack_folder: bool,
    ) -> Option<Incarnation> {
        self.highest = self.highest.max(present.map(|(id, _)| id).unwrap_or_default());
        self.disks.extend(present);
        if self.disks.len() > FORMER_DISKS_KEPT {
            let oldest = self.disks.iter().min_by_key(|(_, disk)| disk.left).map(|(id, _)| *id);
            self.disks.retain(|id, _| Some(*id) != oldest);
        }
        let mark = found?;
        let resumes = self.would_resume(mark);
        let left = self.disks.get(&mark.incarnation).filter(|it| mark.counter >= it.counter)?.left;
        self.disks.remove(&mark.incarnation);
        // A disk that resumes checks its folders itself. A new incarnation takes whichever are there.
        if may_lack_folder && !resumes {
            self.note_folder(left);
        }
        resumes.then_some(mark.incarnation)
    }
}

impl Members {
    /// Whether a disk that the node had before its present one is neither back nor given up.
    pub(super) fn awaits_earlier_disk(&self, view: &ClusterView, id: NodeId) -> bool {
        self.records[&id].former_disks.awaits_one_before(view.nodes[&id].incarnation)
    }

    /// Whether a group with too few witnesses waits for this node's earlier disk, or an operator's word.
    pub fn awaits_disk_for_group(&self, view: &ClusterView, id: NodeId) -> bool {
        self.awaits_earlier_disk(view, id)
            && view.groups_kept_on(id).any(|(_, group)| {
                group.has_too_few_witnesses() && group.witnesses().all(|witness| witness != id)
            })
    }

    pub(in crate::state) fn is_same_disk(
        &self,
        view: &ClusterView,
        id: NodeId,
        disk: Option<DiskMark>,
    ) -> bool {
        // The ranges have gone on without an abandoned disk, and may have lost what it applied.
        !view.is_abandoned(id)
            && self.is_last_disk(view, id, disk)
            && (disk.is_none() || self.records[&id].unerased_since.is_none())
    }

    /// Whether the node last ran on this very disk, and not on another or on a later state of it.
    pub fn is_last_disk(&self, view: &ClusterView, id: NodeId, disk: Option<DiskMark>) -> bool {
        let (node, record) = (&view.nodes[&id], &self.records[&id]);
        disk.map_or(node.start == Start(0), |mark| {
            mark.trusted && mark.incarnation == node.incarnation && mark.counter >= record.counter
        })
    }

    /// Each start counts on from above all earlier ones. Otherwise an image of a start that counted
    /// without reaching control could pass for the disk of a later start.
    pub(super) fn first_counter(
        &self,
        view: &ClusterView,
        id: NodeId,
        disk: Option<DiskMark>,
    ) -> DiskCounter {
        let on_disk = disk.map(|mark| mark.counter).unwrap_or_default();
        if view.format < FormatVersion::V2 {
            return on_disk;
        }
        let given = self.records[&id].registration.as_ref().map(|(_, answer)| answer.disk.counter);
        DiskCounter(on_disk.max(given.unwrap_or_default()).0.saturating_add(COUNTERS_PER_START))
    }

    /// Whether the node has started, and serves nothing until its folder is back or given up.
    pub fn waits_for_folder(&self, view: &ClusterView, id: NodeId) -> bool {
        view.condition(id).folder_wait == Some(FolderWait::Waiting)
    }

    /// Lets the node go on without its missing folder. A `node resume` that takes back a drain or
    /// an eviction does not do that, since the operator has said nothing of the folder.
    pub(super) fn give_up_folder(&mut self, cx: &mut Context, actor: &str, id: NodeId) {
        let departure = self.records[&id].departure.as_ref();
        if self.waits_for_folder(cx.view, id)
            && departure.is_none_or(|it| it.reason == Reason::Silent)
        {
            cx.change_condition(id, |condition| condition.folder_wait = Some(FolderWait::GivenUp));
            let name = cx.view.nodes[&id].name.clone();
            cx.audit(actor, "node-folder-given-up", About::Cluster, name);
        }
    }

    /// A key node runs with another folder of keys, so certificates list the former one. The node
    /// keeps its incarnation, as its Raft replica has forgotten nothing. If the former folder comes
    /// back, the entry stays, for the folder that stood in for it.
    pub(in crate::state) fn note_other_keys_folder(
        &mut self,
        cx: &mut Context,
        id: NodeId,
    ) -> ControlResult<()> {
        if cx.view.nodes.get(&id).is_none_or(|it| it.kind == NodeKind::Storage) {
            return invalid("that is no key node");
        }
        self.note_former_folder(cx, id, "its folder of keys");
        Ok(())
    }

    pub(in crate::state) fn note_former_folder(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        which: &str,
    ) {
        let (detail, left) =
            (format!("{}, {which}", cx.view.nodes[&id].name), cx.view.next_revision());
        self.records[&id].former_disks.note_folder(left);
        self.publish_exit(cx, id);
        cx.audit(CLUSTER_ACTOR, "node-new-disk", About::Cluster, detail);
    }

    /// Nodes with one root key have the same key files. So one of them may have been upgraded with
    /// a copy of the other's folder, and its own is then elsewhere.
    pub(super) fn note_root_at_upgrade(&mut self, cx: &mut Context, id: NodeId) {
        let record = &self.records[&id];
        let is_news = record.former_disks.root_at_upgrade.is_none();
        let is_news = is_news && cx.view.format >= FormatVersion::V5;
        let Some(root) = record.keys.root_at_upgrade.filter(|_| is_news) else { return };
        self.records[&id].former_disks.root_at_upgrade = Some(root);
        let roots = self.records.iter();
        let roots = roots.filter_map(|(id, it)| Some((*id, it.former_disks.root_at_upgrade?)));
        let mut sharing =
            Vec::from_iter(roots.filter(|(_, it)| it.fingerprint == root.fingerprint));
        match sharing.len() {
            1 => return,
            2 => {}
            // The others are listed already.
            _ => sharing = vec![(id, root)],
        }
        for (id, _) in sharing.into_iter().filter(|(_, root)| root.is_only_proof) {
            _ = self.note_other_keys_folder(cx, id);
        }
    }

    /// Whether a certificate would leave out the disk that this storage node last ran on.
    fn is_present_disk_empty(&self, view: &ClusterView, recovery: &Recovery, id: NodeId) -> bool {
        let is_erased = view.is_evicted(id) && self.records[&id].unerased_since.is_none();
        view.is_storage(id) && (is_erased || self.has_emptied_disk(view, recovery, id))
    }

    /// Whether a key was destroyed without this disk's walk, and the node has not started since.
    /// Only a start removes the copies under that key.
    pub(in crate::state) fn may_have_destroyed_copies(
        &self,
        view: &ClusterView,
        id: NodeId,
    ) -> bool {
        self.records[&id].closed && view.condition(id).missed_destruction
    }

    /// The members of the group, and the nodes that it has been on. A node is evicted only once the
    /// members have every live chunk.
    pub fn possible_holders(&self, view: &ClusterView, group: GroupId) -> Vec<NodeId> {
        let present = Vec::from_iter(view.groups_overlapping(group));
        let may_hold = |id: &NodeId| {
            let former = self.records[id].former_groups.as_ref();
            present.iter().any(|(_, group)| group.is_held_on(*id))
                || former.is_none_or(|ids| ids.iter().any(|id| id.overlaps(group)))
        };
        view.storage_members().map(|(id, _)| id).filter(may_hold).collect()
    }

    /// Notes that the node has started on another disk than its last. A disk that comes back as it left
    /// resumes its incarnation, since its Raft replicas have forgotten nothing.
    pub(in crate::state) fn swap_disk(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        placement: &Placement,
        id: NodeId,
        disk: Option<DiskMark>,
        suspects_folder: bool,
    ) {
        let may_lack_folder = suspects_folder && cx.view.format >= FormatVersion::V5;
        let (revision, remembers) = (cx.view.next_revision(), cx.view.format >= FormatVersion::V2);
        let notes_time = cx.view.format >= FormatVersion::V5;
        let is_exact = cx.view.format >= FormatVersion::V6;
        let left_empty = is_exact && self.is_present_disk_empty(cx.view, recovery, id);
        let was_abandoned = cx.view.is_abandoned(id);
        cx.change_condition(id, |it| (it.abandoned, it.missed_destruction) = (false, false));
        let (node, record) = (&mut cx.view.nodes[&id], &mut self.records[&id]);
        let is_member = node.membership != Membership::Evicted;
        let mut resumed = None;
        if remembers {
            let may_resume = is_member && !was_abandoned;
            let (former, counter) = (&mut record.former_disks, record.counter);
            if !disk.is_some_and(|mark| former.has_missed_answer(mark, counter)) {
                let present = FormerDisk { counter, left: revision, may_resume, left_empty };
                let present = (node.start > Start(0)).then_some((node.incarnation, present));
                resumed = former.swap(present, disk, may_lack_folder);
            } else if may_lack_folder {
                former.note_folder(revision);
            }
            former.came_with = disk.filter(|_| is_exact).map(|it| (it.incarnation, it.counter));
            record.refilling_since = cx.clock.uptime();
            // The node may have started without its disk mounted if the folder is empty, or
            // unchanged since it last ran there.
            let may_stand_in = notes_time && (disk.is_none() || resumed.is_some());
            record.former_disks.stand_in_since = may_stand_in.then_some(cx.clock.uptime());
        } else {
            record.disk_replaced = disk.map_or(Some(revision), |_| record.disk_replaced);
            let ranges = placement.directory().onward_from(&Position::default());
            let ranges = ranges.filter(|range| range.voters.contains(&id));
            record.ranges_to_mend = ranges.map(|r| (r.span.start.clone(), r.generation)).collect();
        }
        let highest = node.incarnation.max(record.former_disks.highest);
        let on_disk = disk.map(|mark| mark.incarnation).unwrap_or_default();
        // A disk is ahead of control only after a restore. Its Raft replicas are then still good.
        let is_ahead = on_disk > highest && disk.is_some_and(|mark| mark.trusted);
        if is_ahead {
            // This disk is no stand-in, since the lost control had given up the disks before it.
            record.former_disks.forbid_resuming();
        }
        node.incarnation =
            resumed.unwrap_or(if is_ahead { on_disk } else { highest.max(on_disk).next() });
        record.counter = disk.map(|mark| mark.counter).unwrap_or_default();
        (record.keys, record.stopped_cleanly) = (KeyReport::default(), false);
        record.has_unspent_stop = false;
        if disk.is_some() && !is_member {
            // This may be a disk from before the erasure, which no proof since has covered.
            record.unerased_since.get_or_insert(revision);
        }
        let detail = format!("{}, incarnation {}", node.name, node.incarnation);
        let action = if resumed.is_some() { "node-disk-back" } else { "node-new-disk" };
        cx.audit(CLUSTER_ACTOR, action, About::Cluster, detail);
        self.publish_exit(cx, id);
    }

    /// The earlier disks of this node may no longer resume their incarnations.
    pub(in crate::state) fn give_up_former_disks(&mut self, id: NodeId) {
        if let Some(record) = self.records.get_mut(&id) {
            record.former_disks.forbid_resuming();
        }
    }

    /// A key is being destroyed without this disk's walk, so its present start gets no more leases.
    pub(in crate::state) fn note_missed_destruction(&mut self, cx: &mut Context, id: NodeId) {
        self.records[&id].closed = true;
        cx.change_condition(id, |condition| condition.missed_destruction = true);
    }

    /// The node may keep copies of this group from now on, also after it has left the group.
    pub(in crate::state) fn note_holding(&mut self, id: NodeId, group: GroupId) {
        self.records[&id].former_groups.iter_mut().for_each(|ids| _ = ids.insert(group));
    }
}

/// Notes whether the node waits for a missing folder. A start may begin that wait. A renewal ends
/// it, since a node renews only once its folders are in order.
pub(in crate::state) fn note_folder_wait(cx: &mut Context, id: NodeId, waits: bool) {
    if cx.view.format >= FormatVersion::V5 {
        let wait = waits.then_some(FolderWait::Waiting).filter(|_| !cx.view.is_evicted(id));
        cx.change_condition(id, |condition| condition.folder_wait = wait);
    }
}
