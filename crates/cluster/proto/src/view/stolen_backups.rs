//! Which backup keys a thief may have. A backup is known by its key, since a folder has many names.

use std::collections::BTreeSet;

use keyfall_types::Fingerprint;
use serde::{Deserialize, Serialize};

use super::{ClusterView, Stolen, Theft, TheftStep};

/// What the view keeps of a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPlace {
    /// That of its backup key.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub key: Option<Fingerprint>,
}

/// The backup keys that count as stolen with a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StolenBackupKeys {
    pub known: BTreeSet<Fingerprint>,
    /// Control did not know the stolen backup's key, so `known` has every key that it did know.
    pub may_be_another: bool,
}

/// A run that would put the live keys into a backup.
#[derive(Clone, Copy)]
pub struct BackupRun<'a> {
    pub place: &'a str,
    /// `None` from a release before format 8.
    pub key: Option<Fingerprint>,
    pub is_by_voter: bool,
    /// The view that the folder has from its last run. Control cannot see it.
    pub earlier: Option<&'a ClusterView>,
}

impl Theft {
    /// `None` if the theft was reported before format 8.
    pub fn may_have_backup_key(&self, key: Fingerprint) -> Option<bool> {
        let StolenBackupKeys { known, may_be_another } = self.backup_keys.as_ref()?;
        Some(known.contains(&key) || *may_be_another && !key.is_marked())
    }

    fn may_open(&self, BackupRun { place, key, is_by_voter, earlier }: BackupRun) -> bool {
        let Stolen::Backup(stolen) = self.stolen() else { return false };
        // Such a folder's key was in use at the report, whether or not control knew of it.
        let is_from_before = earlier.is_some_and(|view| {
            view.thefts
                .values()
                .all(|it| (it.stolen(), it.opened()) != (self.stolen(), self.opened()))
        });
        match (key.and_then(|key| self.may_have_backup_key(key)), &self.backup_keys) {
            (Some(has_key), Some(keys)) => has_key || keys.may_be_another && is_from_before,
            _ if stolen == place => true,
            // Without keys to compare, the waiver is the only word that the voters have another.
            _ if is_by_voter => {
                (self.may_open_backup(place) || is_from_before)
                    && !self.is_waived(TheftStep::BackupKey)
            }
            _ => self.may_be_stolen_backup(place) || is_from_before,
        }
    }
}

impl ClusterView {
    /// Refuses a run under a stolen backup key, also after the incident has closed.
    pub fn check_backup_key(&self, run: BackupRun) -> Result<(), String> {
        // A theft from format 7 names no key. Backups that have answered it may have old keys too,
        // so only an old key that would begin a new one is refused for it.
        let begins_with_old_key = run.earlier.is_none()
            && !self.backup_places.contains_key(run.place)
            && run.key.is_some_and(|key| !key.is_marked())
            && self.backup_places.values().all(|it| it.key != run.key);
        let names_no_key = |it: &Theft| it.stolen().node().is_none() && it.backup_keys.is_none();
        let theft = (self.thefts.iter())
            .find(|(_, it)| it.may_open(run) || begins_with_old_key && names_no_key(it));
        theft.map_or(Ok(()), |(number, _)| Err(stolen_backup_refusal(*number)))
    }
}

pub fn stolen_backup_refusal(incident: u64) -> String {
    format!(
        "that backup's key may be the one that is reported as stolen in incident {incident}, so no \
         new key is put under it; make a backup in another folder, with a new backup key"
    )
}
