//! Which backups exist, and whether each lacks a key or still holds a destroyed one.

mod thefts;
mod waits;

use std::mem::take;

use imbl::{OrdMap, OrdSet};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{BackupInfo, BackupStep, RecordBackup};
use keyfall_proto::view::{BackupPlace, BackupRun, ClusterView};
use keyfall_types::{Fingerprint, FormatVersion, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use self::thefts::refuse_stolen_key;
pub(super) use self::thefts::stolen_backups_with;
pub use self::waits::BackupMaker;
pub(super) use self::waits::sweep_without_backup;
use super::audit::About;
use super::context::Context;
use super::stored::Stored;
use super::{Keys, invalid};

/// A voter records the steps of its own backup under this prefix and its name.
pub const KEEPER_ACTOR: &str = "key:";
const MAX_BACKUPS: usize = 1000;
const MAX_PLACE_BYTES: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Backups {
    by_place: OrdMap<String, BackupRecord>,
    /// The keys of forgotten backups, with their places, since those can be reported as stolen too.
    former_keys: OrdSet<(String, Fingerprint)>,
}

impl Backups {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            by_place: take(&mut stored.backups),
            former_keys: take(&mut stored.former_backup_keys),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { by_place, former_keys } = self;
        stored.former_backup_keys = former_keys;
        stored.backups = by_place;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRecord {
    finished_at: Option<Timestamp>,
    /// The revision of the state that the last finished run copied.
    revision: Revision,
    /// A run has begun and not finished, so the backup may hold any key.
    is_open: bool,
    /// The revision of the latest destruction of a key that the backup may hold.
    destruction: Revision,
    /// The voter that the place names keeps this backup current, and is not failing at that.
    #[serde(default, with = "keyfall_types::since_v6")]
    is_kept: bool,
    /// That voter tries to keep it current, whether or not it succeeds.
    #[serde(default, with = "keyfall_types::since_v7")]
    has_keeper: bool,
    /// The revision that the last run copied which lacked lost keys. It is apart from `revision`,
    /// since such a run must not pass for whole.
    #[serde(default, with = "keyfall_types::since_v7")]
    without_lost_keys: Revision,
    /// That of the backup key. `None` if no run has ended since format 8 began.
    #[serde(default, with = "keyfall_types::since_v8")]
    key: Option<Fingerprint>,
    /// That of the last run that began. It may have met an empty mount point, so it proves nothing yet.
    #[serde(default, with = "keyfall_types::since_v8")]
    begun_key: Option<Fingerprint>,
}

impl BackupRecord {
    fn is_made(&self) -> bool {
        self.finished_at.is_some() || self.without_lost_keys > Revision::default()
    }

    fn holds_destroyed_keys(&self) -> bool {
        self.revision < self.destruction
    }
}

impl Backups {
    pub fn backup_infos(&self, keys: &Keys) -> Vec<BackupInfo> {
        let newest_key = keys.newest_key_revision();
        let info = |(place, record): (&String, &BackupRecord)| BackupInfo {
            place: place.clone(),
            finished_at: record.finished_at,
            lacks_keys: record.revision < newest_key,
            holds_destroyed_keys: record.holds_destroyed_keys(),
            automatic: record.is_kept,
            has_keeper: record.has_keeper,
        };
        self.by_place.iter().map(info).collect()
    }

    /// The revision of the state that the last finished run at `place` copied.
    pub fn backup_revision(&self, place: &str) -> Option<Revision> {
        self.by_place.get(place).filter(|it| it.finished_at.is_some()).map(|it| it.revision)
    }

    /// Whether the loss of every key node would cost a key.
    pub fn has_keys_without_backup(&self, keys: &Keys) -> bool {
        self.newest_backup() < keys.newest_key_revision()
    }

    /// Marks every backup as unfinished, in a state that is to be restored. Any of them may have
    /// gained keys since.
    pub fn reopen_backups(&mut self) {
        for place in self.by_place.keys().cloned().collect::<Vec<_>>() {
            self.by_place[&place].is_open = true;
        }
    }

    pub(super) fn publish_backup_places(&mut self, view: &mut ClusterView) {
        let places =
            || self.by_place.iter().map(|(place, it)| (place, BackupPlace { key: it.key }));
        let is_published = view.backup_places.iter().map(|(place, it)| (place, *it)).eq(places());
        if !is_published && view.format >= FormatVersion::V6 {
            view.backup_places = places().map(|(place, it)| (place.clone(), it)).collect();
        }
        if view.former_backup_keys != self.former_keys {
            view.former_backup_keys = self.former_keys.clone();
        }
    }

    /// A folder that was first used after the restored backup may hold any key, destroyed ones too.
    pub(super) fn take_backup_places(&mut self, view: &mut ClusterView, later: &ClusterView) {
        for (place, key) in &later.former_backup_keys {
            self.keep_former_keys(place, Some(*key));
        }
        for (place, theirs) in &later.backup_places {
            if !self.by_place.contains_key(place) && self.by_place.len() < MAX_BACKUPS {
                let destruction = view.next_revision();
                let record = BackupRecord { is_open: true, destruction, ..Default::default() };
                self.by_place.insert(place.clone(), record);
            }
            if let Some((record, key)) = self.by_place.get_mut(place).zip(theirs.key) {
                let former = record.key.replace(key).filter(|it| *it != key);
                self.keep_former_keys(place, former);
            }
        }
        self.publish_backup_places(view);
    }

    /// The step that ends a run which has copied this view. `None` if the run lacks a key and the
    /// format is below 7, where such a run cannot end.
    pub fn end_of_backup(
        &self,
        view: &ClusterView,
        lacks_lost_keys: bool,
        is_copy_on_write: bool,
    ) -> Option<BackupStep> {
        let (revision, format) = (view.revision, view.format);
        if lacks_lost_keys {
            (format >= FormatVersion::V7).then_some(BackupStep::FinishWithoutLostKeys(revision))
        } else if is_copy_on_write {
            Some(BackupStep::FinishCopyOnWrite(revision))
        } else {
            Some(BackupStep::Finish(revision))
        }
    }

    /// Fills in `has_keeper` as the format rises to 7. A voter that is failing is marked when it
    /// next begins a run.
    pub(super) fn note_keepers_of_backups(&mut self) {
        for place in self.by_place.keys().cloned().collect::<Vec<_>>() {
            let record = &mut self.by_place[&place];
            record.has_keeper = record.is_kept;
        }
    }

    pub(super) fn newest_backup(&self) -> Revision {
        self.by_place.values().map(|backup| backup.revision).max().unwrap_or_default()
    }

    pub(super) fn take_backup_step(
        &mut self,
        cx: &mut Context,
        record: RecordBackup,
    ) -> ControlResult<()> {
        let RecordBackup { order, place, step, key } = record;
        let key = key.filter(|_| cx.view.format >= FormatVersion::V8);
        match (step, self.by_place.get_mut(&place)) {
            (BackupStep::Begin, Some(record)) => (record.is_open, record.begun_key) = (true, key),
            (BackupStep::Begin, None) => {
                if place.len() > MAX_PLACE_BYTES || place.chars().any(char::is_control) {
                    return invalid("give the backup a shorter path, with no control character");
                }
                if self.by_place.len() >= MAX_BACKUPS {
                    return invalid("too many backups are known; see `keyfall backup forget`");
                }
                let record =
                    BackupRecord { is_open: true, key, begun_key: key, ..Default::default() };
                self.by_place.insert(place, record);
            }
            (
                BackupStep::Finish(revision) | BackupStep::FinishCopyOnWrite(revision),
                Some(record),
            ) => {
                if record.revision <= revision && revision <= cx.view.revision {
                    (record.revision, record.finished_at) = (revision, Some(cx.clock.now()));
                    record.is_open = false;
                    self.settle_key(&place);
                }
            }
            (BackupStep::FinishWithoutLostKeys(revision), Some(record)) => {
                if revision <= cx.view.revision {
                    record.without_lost_keys = record.without_lost_keys.max(revision);
                    self.settle_key(&place);
                }
            }
            (BackupStep::Keep(is_kept), Some(record)) => record.is_kept = is_kept,
            (BackupStep::LeaveToOperator(()), Some(record)) => {
                (record.is_kept, record.has_keeper) = (false, false);
            }
            (BackupStep::Forget, Some(record)) => {
                let key = record.key;
                self.keep_former_keys(&place, key);
                self.by_place.remove(&place);
                cx.audit(&order.actor, "forget-backup", About::Cluster, place);
            }
            (_, None) => {
                let why = format!("no backup is known at {place:?}; see `keyfall backup list`");
                return Err(ControlError::NotFound(why));
            }
        }
        Ok(())
    }

    /// Marks the backups that may hold keys which are being destroyed, and returns their places.
    /// `made` is the revision of the oldest of those keys.
    pub(super) fn note_destruction_in_backups(
        &mut self,
        view: &ClusterView,
        made: Revision,
    ) -> Vec<String> {
        let holding = self.by_place.iter().filter(|(_, b)| b.is_open || b.revision >= made);
        let places: Vec<_> = holding.map(|(place, _)| place.clone()).collect();
        for place in &places {
            self.by_place[place].destruction = view.next_revision();
        }
        places
    }

    pub(super) fn places(&self) -> impl Iterator<Item = &String> {
        self.by_place.keys()
    }

    /// Whether there is a backup, and each has everything up to `revision`.
    pub(super) fn all_have(&self, revision: Revision) -> bool {
        !self.by_place.is_empty()
            && self.by_place.values().all(|backup| backup.revision >= revision)
    }

    /// Notes a step of a backup's run, and lets the jobs go on that waited for it.
    pub(super) fn record_step(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        record: RecordBackup,
    ) -> ControlResult<()> {
        let (actor, place) = (record.order.actor.clone(), record.place.clone());
        if record.step == BackupStep::Begin {
            let is_by_voter = actor.starts_with(KEEPER_ACTOR);
            let run = BackupRun { place: &place, key: record.key, is_by_voter, earlier: None };
            refuse_stolen_key(cx.view, run)?;
        }
        let held_destroyed_keys = self.holds_destroyed_keys(&place);
        let action = match record.step {
            BackupStep::FinishCopyOnWrite(_) => "delete-from-backup",
            _ => "erase-from-backup",
        };
        let is_keeping = actor.starts_with(KEEPER_ACTOR)
            && matches!(record.step, BackupStep::Begin | BackupStep::Keep(true));
        let had_backup = self.is_any_made();
        self.take_backup_step(cx, record)?;
        if !had_backup {
            self.hold_open_jobs(cx.view, keys);
        }
        if is_keeping && cx.view.format >= FormatVersion::V7 {
            self.by_place[&place].has_keeper = true;
        }
        self.end_waits_for_backup(cx, keys);
        self.publish_backup_places(cx.view);
        // Certificates name this backup as holding their keys. Only this entry of the audit says
        // that it has dropped them.
        if (held_destroyed_keys, self.holds_destroyed_keys(&place)) == (Some(true), Some(false))
            && cx.view.format >= FormatVersion::V5
        {
            cx.audit(&actor, action, About::Cluster, place);
        }
        Ok(())
    }

    /// `None` if no backup is known at this place.
    fn holds_destroyed_keys(&self, place: &str) -> Option<bool> {
        self.by_place.get(place).map(BackupRecord::holds_destroyed_keys)
    }
}
