//! Which key each backup is under, and so which backups a thief can open.

use keyfall_proto::control::ControlResult;
use keyfall_proto::view::{
    BackupRun, ClusterView, Stolen, StolenBackupKeys, Theft, TheftStep, stolen_backup_refusal,
};
use keyfall_types::{Fingerprint, FormatVersion, Revision};

use super::{BackupRecord, Backups, MAX_BACKUPS};
use crate::state::invalid;

impl BackupRecord {
    fn keys(&self) -> impl Iterator<Item = Fingerprint> + use<> {
        self.key.into_iter().chain(self.begun_key)
    }

    fn may_be_under_stolen_key(&self, view: &ClusterView, place: &str, theft: &Theft) -> bool {
        let by_key = self.key.and_then(|key| view.may_have_backup_key(theft, key));
        by_key.unwrap_or_else(|| theft.may_open_backup(place))
    }
}

impl Backups {
    /// A run has ended, so the folder is under that run's key.
    pub(super) fn settle_key(&mut self, place: &str) {
        let record = &mut self.by_place[place];
        let earlier = record.key;
        record.key = record.begun_key.or(earlier);
        let former = earlier.filter(|_| earlier != record.key);
        self.keep_former_keys(place, former);
    }

    pub(super) fn keep_former_keys(&mut self, place: &str, key: Option<Fingerprint>) {
        self.former_keys.extend(key.map(|key| (place.to_owned(), key)));
        if self.former_keys.len() > MAX_BACKUPS {
            self.former_keys.remove_min();
        }
    }

    /// The keys that count as stolen with a backup. Any may be it, if control does not
    /// know that backup's key.
    pub(in crate::state) fn keys_stolen_with(
        &self,
        view: &ClusterView,
        stolen: &Stolen,
        founded_in: FormatVersion,
    ) -> Option<StolenBackupKeys> {
        let place = place_of(view, stolen)?;
        let present = self.by_place.iter().flat_map(|(at, it)| it.keys().map(move |key| (at, key)));
        let all = present.chain(self.former_keys.iter().map(|(at, key)| (at, *key)));
        let may_be_another = match self.by_place.get(place) {
            Some(record) => record.key.is_none(),
            None => self.former_keys.iter().all(|(at, _)| at != place),
        };
        let known = all.filter(|(at, _)| may_be_another || *at == place).map(|(_, key)| key);
        let may_be_older = founded_in < FormatVersion::V8;
        Some(StolenBackupKeys { known: known.collect(), may_be_another, may_be_older })
    }

    /// Whether the reported place has had a backup under a key that no earlier report covers.
    pub(in crate::state) fn is_under_new_key(&self, view: &ClusterView, stolen: &Stolen) -> bool {
        place_of(view, stolen).is_some_and(|place| {
            let former = self.former_keys.iter().filter(|(at, _)| at == place).map(|it| it.1);
            let is_barred = |key| {
                view.thefts.values().any(|it| view.may_have_backup_key(it, key) == Some(true))
            };
            !former.chain(self.by_place.get(place).and_then(|it| it.key)).all(is_barred)
        })
    }

    /// The incident for which the backup at `place` gets no new key, if control can tell.
    pub fn incident_of(&self, view: &ClusterView, place: &str) -> Option<u64> {
        let record = self.by_place.get(place)?;
        let is_it =
            |theft: &Theft| match record.key.and_then(|key| view.may_have_backup_key(theft, key)) {
                Some(has_key) => has_key,
                None => theft.may_be_stolen_backup(place),
            };
        view.thefts.iter().find(|(_, theft)| is_it(theft)).map(|(number, _)| *number)
    }

    /// The places at which voters may go on putting new keys under a stolen backup's key.
    pub fn backups_under_stolen_key(&self, view: &ClusterView, theft: &Theft) -> Vec<String> {
        let kept = self.by_place.iter().filter(|(_, it)| it.has_keeper);
        let suspect = kept.filter(|(place, it)| it.may_be_under_stolen_key(view, place, theft));
        suspect.map(|(place, _)| place.clone()).collect()
    }
}

/// The run checks this too, with what its folder shows. But a refused place must not be registered.
pub(super) fn refuse_stolen_key(view: &ClusterView, run: BackupRun) -> ControlResult<()> {
    if view.format >= FormatVersion::V8 {
        return view.check_backup_key(run).or_else(invalid);
    }
    let is_it = |theft: &Theft| {
        (theft.may_be_stolen_backup(run.place)
            || run.is_by_voter && theft.may_open_backup(run.place))
            && !theft.is_waived(TheftStep::BackupKey)
    };
    let theft = view.thefts.iter().find(|(_, theft)| is_it(theft));
    theft.map_or(Ok(()), |(number, _)| invalid(stolen_backup_refusal(*number)))
}

/// The backups that were reported as stolen, and may have had a key that was made at `made`.
pub(in crate::state) fn stolen_backups_with(
    view: &ClusterView,
    made: Revision,
) -> Vec<(u64, String)> {
    let thefts = view.thefts.iter().filter(|(_, it)| it.may_have_key_from(made));
    thefts.filter_map(|(number, it)| Some((*number, place_of(view, it.stolen())?.into()))).collect()
}

/// `None` for a node, and before format 8, which records nothing of a stolen backup but its theft.
fn place_of<'a>(view: &ClusterView, stolen: &'a Stolen) -> Option<&'a str> {
    match stolen {
        Stolen::Backup(place) if view.format >= FormatVersion::V8 => Some(place),
        _ => None,
    }
}
