//! Founding control again from a backup, after every voter has lost its disk.
//!
//! The storage nodes have lived on since the backup, and remember revisions, starts and epochs that
//! it does not. None may be used twice, so each jumps to a number taken from the date, which is far
//! beyond anything reached by counting.

use keyfall_disk::Format;
use keyfall_proto::control::ControlResult;
use keyfall_proto::view::{Deletion, NodeKind};
use keyfall_types::{GroupEpoch, Incarnation, Revision, Start};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, NodeRecord, State, invalid};

/// Control's whole state. It has fingerprints, but no keys and no secrets.
#[derive(Serialize, Deserialize)]
pub struct Backup(pub State);

impl Format for Backup {
    const MAGIC: [u8; 4] = *b"KFCB";
    const VERSION: u16 = 1;
}

/// Part of an encoded [`Backup`], which may be too large for one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPiece {
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

impl State {
    /// Then this state need not descend from `earlier`.
    pub fn was_restored_since(&self, earlier: &Self) -> bool {
        self.least_start != earlier.least_start
    }

    pub(super) fn restore(&mut self, piece: BackupPiece) -> ControlResult<()> {
        if self.cluster.is_some() {
            return Ok(());
        }
        if piece.is_first {
            self.restoring.clear();
        }
        self.restoring.extend(piece.bytes);
        if piece.is_last {
            let Ok(Backup(state)) = Backup::decode(&std::mem::take(&mut self.restoring)) else {
                return invalid("the backup is damaged; restore another");
            };
            let taken_at = state.now;
            *self = Self { now: self.now, ..state };
            self.jump_ahead();
            self.audit(
                CLUSTER_ACTOR,
                "restore",
                About::Cluster,
                format!("to the state of {taken_at}"),
            );
        }
        Ok(())
    }

    fn jump_ahead(&mut self) {
        let jump = |number: u64| number.max(self.now.0) + 1;
        self.view.revision = Revision(jump(self.view.revision.0));
        self.last_survey = jump(self.last_survey);
        self.least_start = Start(jump(self.least_start.0));
        for id in self.view.groups.keys().copied().collect::<Vec<_>>() {
            self.view.groups[&id].epoch = GroupEpoch(jump(self.view.groups[&id].epoch.0));
        }
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            let (node, record) = (&mut self.view.nodes[&id], &mut self.nodes[&id]);
            if node.kind == NodeKind::KeyVoter && record.unerased_since.is_none() {
                // The founders of the new Raft group.
                (node.incarnation, node.start) = (Incarnation::FIRST, Start(0));
                *record = NodeRecord::default();
                record.disk_replaced = Some(self.view.revision);
            }
            (node.up, record.closed, record.stopped_cleanly) = (false, true, false);
            (record.standing, record.unfit_since) = (None, None);
            // Groups may have moved to it since.
            record.former_groups = None;
            self.void_disk_reports(id);
        }
        // It may have been abandoned since, and the tenant used again.
        for (id, tenant) in self.view.tenants.clone() {
            if tenant.deletion == Some(Deletion::Emptying) {
                (self.tenant_mut(id).deletion, self.record_mut(id).deleted_by) = (None, None);
            }
        }
        self.void_surveys();
        self.forget_pairings();
    }
}
