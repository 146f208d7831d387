//! Founding control again from a backup, after every voter has lost its disk.
//!
//! The storage nodes have lived on since the backup, and remember revisions, starts and epochs that
//! it does not. None may be used twice, so each jumps to a number taken from the date, which is far
//! beyond anything reached by counting.

use keyfall_disk::Format;
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{BackupStep, Order, RecordBackup};
use keyfall_proto::view::NodeKind;
use keyfall_types::{Fingerprint, FormatVersion, NodeId, Revision, Start};
use serde::{Deserialize, Serialize};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{BackupPiece, CLUSTER_ACTOR, State, invalid, placement, recovery};

/// How far a state has come. Of two backups, the one with the greater progress is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// The era comes first, since a restored control counts its terms anew.
    pub era: Start,
    /// The term comes before the revision, since a deposed leader may have logged revisions that
    /// were never committed.
    pub term: u64,
    pub revision: Revision,
    /// Not every order makes a new revision of the view, but each is audited.
    pub actions: u64,
}

impl Progress {
    /// Whether the greater progress is sure to be the later state. Before format 4 a state had no
    /// term, so the one with more revisions may be a deposed leader's.
    pub fn is_comparable_to(self, other: Self) -> bool {
        self == other || self.era != other.era || self.term.max(other.term) > 0
    }
}

/// Control's whole state. It has fingerprints, but no keys and no secrets.
#[derive(Serialize, Deserialize)]
pub struct Backup(pub State);

impl Format for Backup {
    const MAGIC: [u8; 4] = *b"KFCB";
    const VERSION: u16 = 1;
}

impl State {
    /// Whether a restore could undo an order that was given up to `revision`, as no storage node
    /// has stored it and some backup lacks it. Nodes say what they have stored from format 5.
    pub fn may_forget(&self, revision: Revision) -> bool {
        let has_stored =
            |id: &NodeId| self.members[id].stored_view >= revision && self.view.would_be_asked(*id);
        let is_backed_up = self.backups.all_have(revision);
        self.format() >= FormatVersion::V5 && !is_backed_up && !self.members.keys().any(has_stored)
    }

    /// Notes a backup's step in the copy of the state that goes into that backup. No command
    /// reaches that copy.
    pub fn note_own_backup(
        &mut self,
        place: &str,
        step: BackupStep,
        key: Fingerprint,
    ) -> ControlResult<()> {
        self.backups.take_backup_step(
            cx!(self),
            RecordBackup {
                order: Order::by(CLUSTER_ACTOR),
                place: place.into(),
                step,
                key: Some(key),
            },
        )
    }

    /// Raises the format of a backup that is to be restored. The cluster's format may have risen
    /// since, and only in that format can nodes tell all that they remember.
    #[must_use]
    pub fn in_newest_format(mut self) -> Self {
        if self.recovery.may_need_confirmation(&self.view) {
            self.view.restoration.confirmer.get_or_insert_default();
        }
        if self.format() < FormatVersion::V6 {
            let revision = self.view.next_revision();
            recovery::note_forgotten_disks(&mut self.view, revision);
        }
        self.enter_format(FormatVersion::NEWEST);
        self
    }

    /// Whether control went back after `earlier`, so that this state need not descend from it.
    pub fn was_restored_since(&self, earlier: &Self) -> bool {
        self.recovery.least_start() != earlier.recovery.least_start()
    }

    /// Whether this node's process dates from before a restore, and so must be shown no view. It
    /// would store the view over the one that its disk remembers, and act on outdated orders. It is
    /// refused a lease too, and so starts again.
    pub fn has_outlived_its_control(&self, id: NodeId) -> bool {
        self.recovery.has_recall()
            && self.view.nodes.get(&id).is_none_or(|node| match node.kind {
                // An eviction closes a storage node's start too, and the node must still see that
                // view.
                NodeKind::Storage => {
                    self.recovery.is_gathering()
                        || !self.recovery.has_started_since_restore(&self.view, id)
                }
                _ => self.members[&id].closed,
            })
    }

    /// A key node checks its volumes against the view before it registers. It is shown no more than a
    /// registration would now give it.
    pub fn would_admit_key_node(&self, id: NodeId) -> bool {
        let is_member = !self.view.is_evicted(id) && !self.view.is_abandoned(id);
        let kind = self.view.nodes.get(&id).map(|node| node.kind);
        is_member
            && kind.is_some_and(|kind| kind != NodeKind::Storage && self.recovery.lets_start(kind))
    }

    pub(in crate::state) fn restore(&mut self, piece: BackupPiece) -> ControlResult<()> {
        if self.cluster.is_some() {
            return Ok(());
        }
        let Some(bytes) = self.recovery.assemble(piece) else { return Ok(()) };
        let Ok(Backup(state)) = Backup::decode(&bytes) else {
            return invalid("the backup is damaged; restore another");
        };
        let (taken_at, revision, era) =
            (state.clock.now(), state.view.revision, state.recovery.least_start());
        let now = self.clock.now();
        *self = state;
        self.clock.begin_command(now);
        self.jump_ahead();
        self.audit(CLUSTER_ACTOR, "restore", About::Cluster, format!("to the state of {taken_at}"));
        if self.format() >= FormatVersion::V4 {
            self.begin_recall(revision, era);
        }
        Ok(())
    }

    /// Moves every counter past what a lost control can have used. No counter outruns the revision,
    /// so the newest view's revision bounds them all, even if the date is wrong.
    pub(super) fn jump_past(&mut self, newest: Revision) {
        let floor = self.recovery.begin_era_past(cx!(self), newest);
        self.surveys.skip_ids_to(floor);
        self.jobs.skip_ids_to(floor);
        placement::raise_epochs_to(&mut self.view, floor);
        self.evidence.skip_serials_to(cx!(self), floor);
        self.void_surveys();
    }

    fn jump_ahead(&mut self) {
        let date = self.clock.now();
        self.recovery.begin_era_after(&mut self.view, date);
        self.surveys.jump_ids_past(date);
        placement::raise_epochs_to(&mut self.view, date.0 + 1);
        self.members.reset_for_restore(cx!(self));
        for id in Vec::from_iter(self.members.keys().copied()) {
            self.jobs.void_disk_reports(id);
        }
        self.keys.drop_open_deletions(&mut self.view);
        self.void_surveys();
        placement::forget_pairings(&mut self.view);
    }
}
