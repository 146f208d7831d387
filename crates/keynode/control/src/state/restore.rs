//! Founding control again from a backup, after every voter has lost its disk.
//!
//! The storage nodes have lived on since the backup, and remember revisions, starts and epochs that
//! it does not. None may be used twice, so each jumps to a number taken from the date, which is far
//! beyond anything reached by counting.

use keyfall_disk::Format;
use keyfall_proto::control::ControlResult;
use keyfall_proto::view::{Deletion, NodeKind, UNSTORED_REVISIONS};
use keyfall_types::{FormatVersion, GroupEpoch, Incarnation, NodeId, Revision, Start};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, State, invalid};

/// Control's whole state. It has fingerprints, but no keys and no secrets.
#[derive(Serialize, Deserialize)]
pub struct Backup(pub State);

impl Format for Backup {
    const MAGIC: [u8; 4] = *b"KFCB";
    const VERSION: u16 = 1;
}

/// Part of an encoded [`Backup`] or of a disk's memory, which may be too large for one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPiece {
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

impl State {
    /// For a backup that is to be restored. The cluster's format may have risen since, and only in
    /// that format can nodes tell all that they remember.
    #[must_use]
    pub fn in_newest_format(mut self) -> Self {
        if self.may_need_confirmation() {
            self.view.restoration.confirmer.get_or_insert_default();
        }
        if self.format() < FormatVersion::V6 {
            self.note_forgotten_disks(self.next_revision());
        }
        self.enter_format(FormatVersion::NEWEST);
        self
    }

    /// Then this state need not descend from `earlier`.
    pub fn was_restored_since(&self, earlier: &Self) -> bool {
        self.least_start != earlier.least_start
    }

    /// A process from before a restore would store the view over the one that its disk remembers,
    /// and act on outdated orders. It is refused a lease too, and so starts again.
    pub fn has_outlived_its_control(&self, id: NodeId) -> bool {
        self.recall.is_some()
            && self.view.nodes.get(&id).is_none_or(|node| match node.kind {
                // An eviction closes its start too, and it has to see that one.
                NodeKind::Storage => self.is_gathering() || !self.has_started_since_restore(id),
                _ => self.nodes[&id].closed,
            })
    }

    /// A key node checks its volumes against the view before it registers. It is shown no more than a
    /// registration would now give it.
    pub fn would_admit_key_node(&self, id: NodeId) -> bool {
        let is_member = !self.view.is_evicted(id) && !self.view.is_abandoned(id);
        let kind = self.view.nodes.get(&id).map(|node| node.kind);
        is_member && kind.is_some_and(|kind| kind != NodeKind::Storage && self.lets_start(kind))
    }

    pub(super) fn restore(&mut self, piece: BackupPiece) -> ControlResult<()> {
        if self.cluster.is_some() {
            return Ok(());
        }
        let Some(bytes) = self.assemble(piece) else { return Ok(()) };
        let Ok(Backup(state)) = Backup::decode(&bytes) else {
            return invalid("the backup is damaged; restore another");
        };
        let (taken_at, revision, era) = (state.now, state.view.revision, state.least_start);
        *self = Self { now: self.now, ..state };
        self.jump_ahead();
        self.went_back_at = None;
        self.audit(CLUSTER_ACTOR, "restore", About::Cluster, format!("to the state of {taken_at}"));
        if self.format() >= FormatVersion::V4 {
            self.begin_recall(revision, era);
        }
        Ok(())
    }

    /// All of the pieces, once this is the last.
    pub(super) fn assemble(&mut self, piece: BackupPiece) -> Option<Vec<u8>> {
        if piece.is_first {
            self.restoring.clear();
        }
        self.restoring.extend(piece.bytes);
        piece.is_last.then(|| std::mem::take(&mut self.restoring))
    }

    /// The date may be wrong. No counter outruns the revision, so that of the newest view bounds them all.
    pub(super) fn jump_past(&mut self, newest: Revision) {
        let floor = self.view.revision.0.max(newest.0 + UNSTORED_REVISIONS) + 1;
        (self.view.revision, self.least_start) = (Revision(floor), Start(floor));
        self.went_back_at = (self.format() >= FormatVersion::V6).then_some(self.now);
        for counter in [&mut self.last_survey, &mut self.last_job, &mut self.last_serial] {
            *counter = floor.max(*counter);
        }
        for id in self.view.groups.keys().copied().collect::<Vec<_>>() {
            let epoch = &mut self.view.groups[&id].epoch;
            *epoch = GroupEpoch(floor.max(epoch.0 + 1));
        }
        self.renumber_unissued_certificates();
        self.void_surveys();
    }

    /// Until then it is not known which serials the lost control has used.
    pub fn may_issue_certificates(&self) -> bool {
        !self.is_gathering() || self.format() < FormatVersion::V6
    }

    /// The lost control may have issued them, in other words than this one would.
    fn renumber_unissued_certificates(&mut self) {
        if self.format() < FormatVersion::V6 {
            return;
        }
        for old in std::mem::take(&mut self.uncertified) {
            let facts = self.destructions.remove(&old).expect("an unissued certificate has facts");
            self.last_serial += 1;
            let (new, tenant) = (self.last_serial, facts.tenant);
            self.destructions.insert(new, facts);
            self.uncertified.insert(new);
            let serials = &mut self.record_mut(tenant).destructions;
            serials.retain(|serial| *serial != old);
            serials.push(new);
            let detail = format!("certificate {new} takes the place of certificate {old}");
            self.audit(CLUSTER_ACTOR, "renumber-certificate", About::Tenant(tenant), detail);
        }
    }

    fn jump_ahead(&mut self) {
        let jump = |number: u64| number.max(self.now.0) + 1;
        self.view.revision = Revision(jump(self.view.revision.0));
        self.last_survey = jump(self.last_survey);
        self.least_start = Start(jump(self.least_start.0));
        let has_eras = self.format() >= FormatVersion::V4;
        for id in self.view.groups.keys().copied().collect::<Vec<_>>() {
            self.view.groups[&id].epoch = GroupEpoch(jump(self.view.groups[&id].epoch.0));
        }
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            let (node, record) = (&mut self.view.nodes[&id], &mut self.nodes[&id]);
            if node.kind == NodeKind::KeyVoter && record.unerased_since.is_none() {
                // The founders of the new Raft group.
                let incarnation = if has_eras { node.incarnation } else { Incarnation::FIRST };
                (node.incarnation, node.start) = (incarnation, Start(0));
                let former = std::mem::take(record);
                record.needs_kms = former.needs_kms;
                if self.view.format >= FormatVersion::V6 {
                    record.tokens = former.tokens;
                }
                record.disk_replaced = Some(self.view.revision);
            }
            (node.up, record.closed, record.stopped_cleanly) = (false, true, false);
            (record.standing, record.unfit_since) = (None, None);
            // Groups may have moved to it since.
            record.former_groups = None;
            self.void_disk_reports(id);
            self.publish_former_disks(id);
        }
        self.outdate_pins();
        // It may have been cancelled since, and the tenant used again.
        for (id, tenant) in self.view.tenants.clone() {
            if tenant.deletion == Some(Deletion::Emptying) {
                (self.tenant_mut(id).deletion, self.record_mut(id).deleted_by) = (None, None);
            }
        }
        self.void_surveys();
        self.forget_pairings();
    }
}
