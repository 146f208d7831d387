//! Which backups exist, and whether each lacks a key or still holds a destroyed one.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{BackupInfo, BackupStep, Changes, Order, RecordBackup};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{
    Fingerprint, FormatVersion, KeyVersion, NodeId, Revision, Start, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, Stage, State, invalid};

/// A voter records the steps of its backup under this and its name.
pub const KEEPER_ACTOR: &str = "key:";
const MAX_BACKUPS: usize = 1000;
const MAX_PLACE_BYTES: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRecord {
    finished_at: Option<Timestamp>,
    /// Of the state that the last finished run copied.
    revision: Revision,
    /// A run has begun and not finished, so the backup may hold any key.
    is_open: bool,
    /// The latest destruction of a key that it may hold.
    destruction: Revision,
    /// The voter that its place names keeps it current, and is not failing at that.
    #[serde(default, with = "keyfall_types::since_v6")]
    is_kept: bool,
    /// That voter tries to, whether or not it fails.
    #[serde(default, with = "keyfall_types::since_v7")]
    has_keeper: bool,
    /// As `revision`, for the last run that lacked lost keys. Such a run must not pass for whole.
    #[serde(default, with = "keyfall_types::since_v7")]
    without_lost_keys: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupMaker {
    Voter,
    Operator,
}

impl BackupRecord {
    fn is_made(&self) -> bool {
        self.finished_at.is_some() || self.without_lost_keys > Revision::default()
    }

    fn holds_destroyed_keys(&self) -> bool {
        self.revision < self.destruction
    }
}

/// Orders states by age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// A restored control counts its terms anew.
    pub era: Start,
    /// What a deposed leader logged in vain counts for less than anything that its successor did.
    pub term: u64,
    pub revision: Revision,
    /// Not every order makes a new revision of the view, but each is audited.
    pub actions: u64,
}

impl Progress {
    /// Before format 4 a state had no term. Of two that differ, the one with more revisions may then
    /// be a deposed leader's, and nothing shows that.
    pub fn is_comparable_to(self, other: Self) -> bool {
        self == other || self.era != other.era || self.term.max(other.term) > 0
    }
}

impl State {
    pub fn changes(&self) -> Changes {
        let (newest_key, actions) = (self.newest_key_revision(), self.progress().actions);
        Changes { newest_key, actions, uncertified: self.uncertified.len() }
    }

    pub fn backup_infos(&self) -> Vec<BackupInfo> {
        let newest_key = self.newest_key_revision();
        let info = |(place, record): (&String, &BackupRecord)| BackupInfo {
            place: place.clone(),
            finished_at: record.finished_at,
            lacks_keys: record.revision < newest_key,
            holds_destroyed_keys: record.holds_destroyed_keys(),
            automatic: record.is_kept,
            has_keeper: record.has_keeper,
        };
        self.backups.iter().map(info).collect()
    }

    /// That of the state which the last finished run at `place` copied.
    pub fn backup_revision(&self, place: &str) -> Option<Revision> {
        self.backups.get(place).filter(|it| it.finished_at.is_some()).map(|it| it.revision)
    }

    /// Whether a restored control would wait for this node's disk.
    pub fn would_be_asked(&self, id: NodeId) -> bool {
        let is_storage = self.view.nodes.get(&id).is_some_and(|it| it.kind == NodeKind::Storage);
        is_storage && !self.view.is_denied_keys(id)
    }

    /// Whether a restore could undo an order that was given up to `revision`, as no storage node
    /// has stored it and some backup lacks it. Nodes say what they have stored from format 5.
    pub fn may_forget(&self, revision: Revision) -> bool {
        let has_stored =
            |id: &NodeId| self.nodes[id].stored_view >= revision && self.would_be_asked(*id);
        let has_it = |backup: &BackupRecord| backup.revision >= revision;
        let is_backed_up = !self.backups.is_empty() && self.backups.values().all(has_it);
        self.format() >= FormatVersion::V5 && !is_backed_up && !self.nodes.keys().any(has_stored)
    }

    /// Whether the loss of every key node would cost a key.
    pub fn has_keys_without_backup(&self) -> bool {
        self.newest_backup() < self.newest_key_revision()
    }

    pub fn progress(&self) -> Progress {
        let actions = self.recorded + self.unrecorded.len() as u64;
        Progress { era: self.least_start, term: self.term, revision: self.view.revision, actions }
    }

    pub fn is_later_than(&self, other: &Self) -> bool {
        self.progress() > other.progress()
    }

    /// Whether this key is destroyed. A number alone counts only if a restore has left control no
    /// fingerprint for it: the destruction proved that no object needs any key of that number.
    pub fn has_destroyed(&self, tenant: TenantId, version: KeyVersion, key: Fingerprint) -> bool {
        match self.tenants.get(&tenant).and_then(|record| record.versions.get(&version)) {
            Some(record) => {
                record.destroyed_at.is_some()
                    && [key, Fingerprint::UNKNOWN].contains(&record.fingerprint)
            }
            None => self
                .view
                .tenants
                .get(&tenant)
                .is_some_and(|it| version < it.active && !it.live_keys.contains_key(&version)),
        }
    }

    /// For the copy of the state that goes into that backup, which no command reaches.
    pub fn note_own_backup(&mut self, place: &str, step: BackupStep) -> ControlResult<()> {
        self.take_backup_step(RecordBackup {
            order: Order::by(CLUSTER_ACTOR),
            place: place.into(),
            step,
        })
    }

    /// For a state that is to be restored: any backup may have gained keys since.
    pub fn reopen_backups(&mut self) {
        for place in self.backups.keys().cloned().collect::<Vec<_>>() {
            self.backups[&place].is_open = true;
        }
    }

    pub(super) fn record_backup(&mut self, record: RecordBackup) -> ControlResult<()> {
        let (actor, place) = (record.order.actor.clone(), record.place.clone());
        if record.step == BackupStep::Begin {
            self.refuse_stolen_backup(&place, actor.starts_with(KEEPER_ACTOR))?;
        }
        let holds_destroyed =
            |state: &Self| state.backups.get(&place).map(BackupRecord::holds_destroyed_keys);
        let before = holds_destroyed(self);
        let action = match record.step {
            BackupStep::FinishCopyOnWrite(_) => "delete-from-backup",
            _ => "erase-from-backup",
        };
        let is_keeping = actor.starts_with(KEEPER_ACTOR)
            && matches!(record.step, BackupStep::Begin | BackupStep::Keep(true));
        self.take_backup_step(record)?;
        if is_keeping && self.format() >= FormatVersion::V7 {
            self.backups[&place].has_keeper = true;
        }
        self.end_waits_for_backup();
        self.publish_backup_places();
        // Certificates name this backup as holding their keys, and only this entry says that it ended.
        if (before, holds_destroyed(self)) == (Some(true), Some(false))
            && self.format() >= FormatVersion::V5
        {
            self.audit(&actor, action, About::Cluster, place);
        }
        Ok(())
    }

    pub(super) fn publish_backup_places(&mut self) {
        let is_published = self.view.backup_places.keys().eq(self.backups.keys());
        if !is_published && self.format() >= FormatVersion::V6 {
            self.view.backup_places = self.backups.keys().map(|it| (it.clone(), ())).collect();
        }
    }

    /// A folder that was first used after the restored backup may hold any key, destroyed ones too.
    pub(super) fn take_backup_places(&mut self, later: &ClusterView) {
        for place in later.backup_places.keys() {
            if !self.backups.contains_key(place) && self.backups.len() < MAX_BACKUPS {
                let destruction = self.next_revision();
                let record = BackupRecord { is_open: true, destruction, ..Default::default() };
                self.backups.insert(place.clone(), record);
            }
        }
        self.publish_backup_places();
    }

    /// Who is to bring a new key into a backup. Nobody is while the voters that keep one all fail at
    /// that. A voter that takes no calls is sick, and never hears of the key.
    pub fn backup_maker(&self) -> Option<BackupMaker> {
        let keeper = |place: &str| {
            let (name, _) = place.split_once(':')?;
            self.view.key_voters().find(|id| self.view.nodes[id].name == name)
        };
        let made = || self.backups.iter().filter(|(_, record)| record.is_made());
        let works = |place| keeper(place).is_some_and(|id| self.view.is_fit(id));
        if made().any(|(place, record)| record.is_kept && works(place)) {
            return Some(BackupMaker::Voter);
        }
        let is_by_hand = made().next().is_some()
            && made().all(|(place, record)| !record.has_keeper || keeper(place).is_none());
        (is_by_hand && self.format() >= FormatVersion::V7).then_some(BackupMaker::Operator)
    }

    /// The tenant has a new active version. A sweep would leave its data under that alone, and so
    /// make every backup useless until one has the key.
    pub(super) fn await_backup(&mut self, id: TenantId) {
        if self.jobs.contains_key(&id) && self.backup_maker().is_some() {
            self.tenant_mut(id).awaits_backup = true;
        }
    }

    /// A tenant whose sweep waits for a backup, and which has disks left to sweep.
    pub fn held_for_backup(&self) -> Option<TenantId> {
        let sweeping = self.jobs.iter().filter(|(_, job)| job.stage == Stage::Sweeping);
        sweeping.map(|(id, _)| *id).find(|id| self.view.tenants[id].is_held_for_backup())
    }

    /// No job waits for a backup that fails, or whose voter is down or sick.
    pub(super) fn end_waits_for_backup(&mut self) {
        let saved = self.backups.values().map(|it| it.revision.max(it.without_lost_keys)).max();
        let (saved, has_maker) = (saved.unwrap_or_default(), self.backup_maker().is_some());
        let waiting = self.view.tenants.iter().filter(|(_, tenant)| tenant.awaits_backup);
        for id in Vec::from_iter(waiting.map(|(id, _)| *id)) {
            if self.tenants[&id].active().created_revision <= saved {
                self.tenant_mut(id).awaits_backup = false;
            } else if !has_maker {
                self.sweep_without_backup(CLUSTER_ACTOR, id, "no voter can update its backup");
            }
        }
    }

    pub(super) fn sweep_without_backup(&mut self, actor: &str, id: TenantId, why: &str) {
        if self.view.tenants[&id].is_held_for_backup() {
            self.audit(actor, "sweep-without-backup", About::Tenant(id), why);
        }
        self.tenant_mut(id).awaits_backup = false;
    }

    /// How a run that has copied this state ends. Before format 7, one that lacks a key never does.
    pub fn end_of_backup(
        &self,
        lacks_lost_keys: bool,
        is_copy_on_write: bool,
    ) -> Option<BackupStep> {
        let (revision, format) = (self.view.revision, self.format());
        if lacks_lost_keys {
            (format >= FormatVersion::V7).then_some(BackupStep::FinishWithoutLostKeys(revision))
        } else if is_copy_on_write {
            Some(BackupStep::FinishCopyOnWrite(revision))
        } else {
            Some(BackupStep::Finish(revision))
        }
    }

    /// As the format rises to 7. A keeper that is failing shows itself as it next begins a run.
    pub(super) fn note_keepers_of_backups(&mut self) {
        for place in self.backups.keys().cloned().collect::<Vec<_>>() {
            let record = &mut self.backups[&place];
            record.has_keeper = record.is_kept;
        }
    }

    pub(super) fn newest_backup(&self) -> Revision {
        self.backups.values().map(|backup| backup.revision).max().unwrap_or_default()
    }

    fn take_backup_step(&mut self, record: RecordBackup) -> ControlResult<()> {
        let RecordBackup { order, place, step } = record;
        match (step, self.backups.get_mut(&place)) {
            (BackupStep::Begin, Some(record)) => record.is_open = true,
            (BackupStep::Begin, None) => {
                if place.len() > MAX_PLACE_BYTES || place.chars().any(char::is_control) {
                    return invalid("give the backup a shorter path, with no control character");
                }
                if self.backups.len() >= MAX_BACKUPS {
                    return invalid("too many backups are known; see `keyfall backup forget`");
                }
                self.backups.insert(place, BackupRecord { is_open: true, ..Default::default() });
            }
            (
                BackupStep::Finish(revision) | BackupStep::FinishCopyOnWrite(revision),
                Some(record),
            ) => {
                if record.revision <= revision && revision <= self.view.revision {
                    (record.revision, record.finished_at) = (revision, Some(self.now));
                    record.is_open = false;
                }
            }
            (BackupStep::FinishWithoutLostKeys(revision), Some(record)) => {
                if revision <= self.view.revision {
                    record.without_lost_keys = record.without_lost_keys.max(revision);
                }
            }
            (BackupStep::Keep(is_kept), Some(record)) => record.is_kept = is_kept,
            (BackupStep::LeaveToOperator(()), Some(record)) => {
                (record.is_kept, record.has_keeper) = (false, false);
            }
            (BackupStep::Forget, Some(_)) => {
                self.backups.remove(&place);
                self.audit(&order.actor, "forget-backup", About::Cluster, place);
            }
            (_, None) => {
                let why = format!("no backup is known at {place:?}; see `keyfall backup list`");
                return Err(ControlError::NotFound(why));
            }
        }
        Ok(())
    }

    /// Keys are being destroyed, of which the oldest was `made` then. Returns the backups with any.
    pub(super) fn note_destruction_in_backups(&mut self, made: Revision) -> Vec<String> {
        let holding = self.backups.iter().filter(|(_, b)| b.is_open || b.revision >= made);
        let places: Vec<_> = holding.map(|(place, _)| place.clone()).collect();
        for place in &places {
            self.backups[place].destruction = self.next_revision();
        }
        places
    }
}
