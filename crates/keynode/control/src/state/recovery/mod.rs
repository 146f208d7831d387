//! What a restored control does before it takes its state for the present (rule 14).
//!
//! Every backup is a little old. Any one storage node may be the only one that stored a later order, so
//! control reads what each remembers, and the newest wins.
//!
//! | Until | Control |
//! |---|---|
//! | Every member has answered | Lets only voters start, and takes nodes and groups from the newest view |
//! | A disk has had a view, or an operator [has confirmed](unconfirmed) | Starts no storage node, if the backup is from before format 4 |
//! | Each has done so from its own disk, and evicted voters are out again | Takes no order, moves nothing, and has gateways refuse clients |
//! | For good | Takes revocations from any disk that turns up |
//!
//! An operator may give a node's disk up, which stands in for its answer.
//!
//! This machine keeps count of that wait, and writes the view's `restoration`. What a disk remembers is
//! merged into the other machines by `flows`.

mod answers;
mod clock;
mod lost_ends;
mod lost_views;
mod unconfirmed;
mod unverified_keys;

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use keyfall_proto::keys::CREDENTIAL_KEY;
use keyfall_proto::lease::DiskMark;
use keyfall_proto::settings::Founder;
use keyfall_proto::view::{ClusterView, UNSTORED_REVISIONS};
use keyfall_types::{
    FormatVersion, Incarnation, KeyVersion, NodeId, Revision, Start, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

pub(super) use self::lost_ends::LostEnd;
use self::lost_views::Subject;
pub(super) use self::lost_views::{Dismissal, NodeBaseline, dismissal};
pub(super) use self::unverified_keys::keep_unverified;
use super::context::Context;
use super::stored::Stored;
use super::{Clock, Keys};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Recovery {
    /// The present era. After a restore, every start is above this.
    least_start: Start,
    /// Raft's term of the latest command, from format 4.
    term: u64,
    /// Present once control has gone back to an earlier state, in format 4 or later.
    recall: Option<Recall>,
    /// The gaps in control's log since its last recall, oldest first.
    lost_ends: Vec<LostEnd>,
    /// When control last went back to an earlier state.
    went_back_at: Option<Timestamp>,
    /// The pieces of a backup, or of a disk's memory, that have arrived so far.
    restoring: Vec<u8>,
}

impl Recovery {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            least_start: take(&mut stored.least_start),
            term: take(&mut stored.term),
            recall: take(&mut stored.recall),
            lost_ends: take(&mut stored.lost_ends),
            went_back_at: take(&mut stored.went_back_at),
            restoring: take(&mut stored.restoring),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { least_start, term, recall, lost_ends, went_back_at, restoring } = self;
        stored.least_start = least_start;
        stored.term = term;
        stored.recall = recall;
        stored.lost_ends = lost_ends;
        stored.went_back_at = went_back_at;
        stored.restoring = restoring;
    }

    pub(super) fn least_start(&self) -> Start {
        self.least_start
    }

    pub fn term(&self) -> u64 {
        self.term
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// Tells this control from every other of the cluster.
    id: u64,
    is_gathering: bool,
    /// The backup's revision. Whatever a disk adds was made after it.
    pub(super) backup: Revision,
    /// The revision of the newest view that a disk has had, or else the backup's.
    pub(super) newest: Revision,
    /// The nonce of the start that each node last answered in, and the disk that it had.
    answers: OrdMap<NodeId, (u64, Incarnation)>,
    given_up: OrdSet<NodeId>,
    /// The nodes that have not answered from this disk, or a later one.
    awaited: OrdMap<NodeId, Incarnation>,
    /// The revoked versions whose destruction may have been ordered, and may have been cancelled.
    pub(super) undecided: OrdSet<(TenantId, KeyVersion)>,
    /// The credential key had been replaced up to this version.
    pub(super) credential_version: KeyVersion,
    /// The access keys and admins as of the end of the wait. A disk that is heard later can
    /// withdraw only these.
    pub(super) access_keys: OrdSet<String>,
    pub(super) admins: OrdMap<String, Option<String>>,
    /// The key versions that the backup has from entries which may never have been committed.
    /// Another key may have had such a number, and the first disk that knows the number decides.
    pub(super) unverified_keys: OrdSet<(TenantId, KeyVersion)>,
    awaits_confirmation: bool,
    was_confirmed: bool,
    /// The era whose steady clock this control carries on.
    pub(super) clock_era: Start,
    /// The last era from before format 4. Disks that registered in it have not noted that.
    pub(super) unmarked_era: Start,
    /// Only a snapshot has the [`Clock`]'s setback here. It is zero in memory.
    pub(super) clock_setback: Duration,
    /// The last certificate before a restore that may have left later nodes unknown.
    unlisted_nodes_after: Option<u64>,
    /// By earlier era, the lowest reading of the steady clock that a disk has had.
    #[serde(default, with = "keyfall_types::since_v5")]
    lowest_readings: OrdMap<Start, Timestamp>,
    /// The uptime until which a node may have a lease from before the clock was set back.
    #[serde(default, with = "keyfall_types::since_v5")]
    old_clock_until: Duration,
    /// The gaps in control's log that came before this recall, oldest first. None after a restore.
    #[serde(default, with = "keyfall_types::since_v5")]
    lost_ends: Vec<LostEnd>,
    /// The latest era that a disk has had. A disk may have noted an era, and stored no view of it.
    #[serde(default, with = "keyfall_types::since_v5")]
    latest_era: Start,
    /// Advice on each lost order that control has not taken back.
    #[serde(default, with = "keyfall_types::since_v5")]
    lost_orders: OrdMap<Subject, String>,
}

/// Part of an encoded [`Memory`], from the process that registers with this nonce and this disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemoryPiece {
    pub node: Founder,
    pub nonce: u64,
    pub disk: Option<DiskMark>,
    pub piece: BackupPiece,
}

/// Which control of a cluster a state belongs to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Era {
    id: u64,
    least_start: Start,
}

impl Era {
    pub fn is_before(self, other: Self) -> bool {
        self.id != other.id && self.least_start < other.least_start
    }
}

/// Part of an encoded [`Backup`] or of a disk's memory, which may be too large for one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPiece {
    pub is_first: bool,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

impl Recovery {
    pub fn may_appoint_deputies(&self, view: &ClusterView) -> bool {
        view.format >= FormatVersion::V7 && !self.is_gathering() && !view.awaits_disks()
    }

    /// Has a restore replace a credential key that `committed` lacks. The control that went on may
    /// have given its number to another key, because this one had leaked. Call this after
    /// [`Self::distrust_changes_since`].
    pub fn distrust_credential_key_since(&mut self, view: &ClusterView, committed: &ClusterView) {
        let version = view.credential_version();
        if let Some(recall) =
            self.recall.as_mut().filter(|_| committed.credential_version() < version)
        {
            recall.credential_version = recall.credential_version.max(version.next());
        }
    }

    pub fn was_restored(&self) -> bool {
        self.least_start > Start(0)
    }

    pub fn takes_reports_of_keys(&self) -> bool {
        self.was_restored() && self.recall.is_none()
    }

    /// The tenants with a revoked version about which no operator has decided since the restore.
    pub fn undecided_destructions(&self, keys: &Keys) -> BTreeSet<TenantId> {
        let undecided = self.recall.iter().flat_map(|recall| &recall.undecided);
        let is_open = |(id, version): &&(TenantId, KeyVersion)| {
            let record = &keys.tenants()[id].versions[version];
            record.destroy.is_none() && record.destroyed_at.is_none()
        };
        undecided.filter(is_open).map(|(id, _)| *id).collect()
    }

    /// About when control was last restored, or found that it had lost the end of its log.
    pub fn restored_at(&self, clock: &Clock) -> Option<Timestamp> {
        self.went_back_at.or(self.date_of_era(clock))
    }

    /// The latest date at which the present era can have begun, since its number is no lower than
    /// that date.
    pub(super) fn date_of_era(&self, clock: &Clock) -> Option<Timestamp> {
        (self.least_start > Start(0)).then(|| Timestamp(self.least_start.0).min(clock.now()))
    }

    pub fn is_gathering(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.is_gathering)
    }

    /// Marks what came after `committed` as uncertain, in a backup from a log whose end may never
    /// have been committed. The control that went on may have used those revisions for other
    /// orders, so a disk's view of such a revision counts as later.
    pub fn distrust_changes_since(&mut self, view: &ClusterView, committed: &ClusterView) {
        if committed.revision >= view.revision || self.is_gathering() {
            return;
        }
        let id = self.least_start.0;
        let recall = self.recall.get_or_insert_with(|| Recall { id, ..Recall::default() });
        recall.backup = committed.revision;
        (recall.is_gathering, recall.newest) = (true, committed.revision.max(recall.newest));
        for (id, tenant) in &view.tenants {
            let first = committed.tenants.get(id).map_or(KeyVersion::FIRST, |it| it.active.next());
            let later = tenant.live_keys.range(first..).map(|(version, _)| (*id, *version));
            recall.unverified_keys.extend(later);
        }
        if committed.credential_key != view.credential_key {
            recall.unverified_keys.insert(CREDENTIAL_KEY);
        }
    }

    pub(super) fn is_key_unverified(
        &self,
        view: &ClusterView,
        name: (TenantId, KeyVersion),
    ) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.unverified_keys.contains(&name))
            || view.restoration.unverified_keys.contains(&name)
    }

    fn recall_mut(&mut self) -> &mut Recall {
        self.recall.as_mut().expect("control was restored")
    }

    pub(super) fn has_started_since_restore(&self, view: &ClusterView, node: NodeId) -> bool {
        view.nodes[&node].start > self.least_start
    }

    /// This also holds for a start while control gathered, which the era's jump has since passed.
    pub(super) fn has_started_since_backup(&self, view: &ClusterView, node: NodeId) -> bool {
        view.nodes[&node].start.0 > self.present_era().id
    }

    /// Adds a piece. Returns the bytes of all pieces once this is the last.
    pub(super) fn assemble(&mut self, piece: BackupPiece) -> Option<Vec<u8>> {
        if piece.is_first {
            self.restoring.clear();
        }
        self.restoring.extend(piece.bytes);
        piece.is_last.then(|| std::mem::take(&mut self.restoring))
    }

    /// False while control gathers, since it does not know yet which serials the lost control has
    /// used.
    pub fn may_issue_certificates(&self, view: &ClusterView) -> bool {
        !self.is_gathering() || view.format < FormatVersion::V6
    }

    /// Whether control has ever had to read what the disks remember.
    pub(super) fn has_recall(&self) -> bool {
        self.recall.is_some()
    }

    /// Begins the era of a restored control, which knows only the date.
    pub(super) fn begin_era_after(&mut self, view: &mut ClusterView, date: Timestamp) {
        let jump = |number: u64| number.max(date.0) + 1;
        view.revision = Revision(jump(view.revision.0));
        (self.least_start, self.went_back_at) = (Start(jump(self.least_start.0)), None);
    }

    /// Begins an era above every revision that a control with a view of `newest` can have used. Returns
    /// its number.
    pub(super) fn begin_era_past(&mut self, cx: &mut Context, newest: Revision) -> u64 {
        let floor = cx.view.revision.0.max(newest.0 + UNSTORED_REVISIONS) + 1;
        (cx.view.revision, self.least_start) = (Revision(floor), Start(floor));
        self.went_back_at = (cx.view.format >= FormatVersion::V6).then_some(cx.clock.now());
        floor
    }

    /// Call this after each command.
    pub fn note_term(&mut self, view: &ClusterView, term: u64) {
        if view.format >= FormatVersion::V4 {
            self.term = term;
        }
    }

    /// Tells this control from every other of the cluster.
    pub(super) fn present_era(&self) -> Era {
        let id = self.recall.as_ref().map_or(self.least_start.0, |recall| recall.id);
        Era { id, least_start: self.least_start }
    }

    /// Begins to wait for the disks. `backup` is the revision that control has gone back to, and `era` is
    /// of the control that made it. `last_serial` is that of the latest certificate.
    pub(super) fn await_disks(
        &mut self,
        view: &mut ClusterView,
        backup: Revision,
        era: Start,
        last_serial: u64,
    ) {
        let earlier = self.recall.take().unwrap_or_default();
        // This recall reads every disk, so it also covers the earlier gaps in the log.
        self.lost_ends.clear();
        let is_first = !view.awaits_disks() && earlier.answers.is_empty();
        self.recall = Some(Recall {
            id: self.least_start.0,
            is_gathering: true,
            backup: if earlier.is_gathering { earlier.backup } else { backup },
            // A backup that was made while control gathered is no newer than what it had by then.
            newest: if earlier.is_gathering { earlier.newest } else { backup },
            undecided: earlier.undecided,
            credential_version: earlier.credential_version,
            unverified_keys: earlier.unverified_keys,
            clock_era: if view.awaits_disks() { earlier.clock_era } else { era },
            unmarked_era: if is_first { era } else { earlier.unmarked_era },
            unlisted_nodes_after: (earlier.unlisted_nodes_after).or(view
                .restoration
                .confirmer
                .as_ref()
                .map(|_| last_serial)),
            ..Recall::default()
        });
        (view.restoration.awaits_disks, view.restoration.recalled_by) = (true, None);
    }

    /// The revision of the restored backup. Whatever a disk adds was made after it.
    pub fn restored_revision(&self) -> Option<Revision> {
        self.recall.as_ref().map(|recall| recall.backup)
    }

    /// A lost control had replaced the credential key up to this version.
    pub(super) fn least_credential_version(&self) -> KeyVersion {
        self.recall.as_ref().map(|recall| recall.credential_version).unwrap_or_default()
    }

    pub(super) fn note_credential_version(&mut self, version: KeyVersion) {
        let known = &mut self.recall_mut().credential_version;
        *known = version.max(*known);
    }

    /// A lost control may have ordered or cancelled the destruction of these revoked versions.
    pub(super) fn await_decisions(
        &mut self,
        versions: impl IntoIterator<Item = (TenantId, KeyVersion)>,
    ) {
        self.recall_mut().undecided.extend(versions);
    }

    pub(super) fn note_decision(&mut self, id: TenantId, version: KeyVersion) {
        if let Some(recall) = &mut self.recall {
            recall.undecided.remove(&(id, version));
        }
    }

    pub(super) fn is_undecided(&self, id: TenantId, version: KeyVersion) -> bool {
        self.recall.iter().any(|it| it.undecided.contains(&(id, version)))
    }

    /// Whether control had this access key as its wait for the disks ended. Only then can a late disk's
    /// view have withdrawn it.
    pub(super) fn had_access_key(&self, id: &str) -> bool {
        self.recall.iter().any(|it| it.access_keys.contains(id))
    }

    /// The entry that control had for this admin as its wait for the disks ended.
    pub(super) fn token_after_wait(&self, name: &str) -> Option<&Option<String>> {
        self.recall.as_ref()?.admins.get(name)
    }
}

pub(super) fn note_forgotten_disks(view: &mut ClusterView, revision: Revision) {
    let known = &mut view.restoration.forgot_disks_at;
    *known = Some(revision).max(*known);
}

/// A control that reached format 6 has put all its former disks in the view.
pub(super) fn take_forgotten_disks(view: &mut ClusterView, later: &ClusterView) {
    if later.format >= FormatVersion::V6 {
        view.restoration.forgot_disks_at = later.restoration.forgot_disks_at;
    }
}
