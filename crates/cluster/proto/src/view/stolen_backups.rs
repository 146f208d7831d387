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
    /// The place may have had a backup before format 8, which recorded no keys and no forgotten places.
    pub may_be_older: bool,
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

impl ClusterView {
    /// Whether the key's mark shows that it was drawn after this theft's report.
    fn is_key_later_than(&self, theft: &Theft, key: Fingerprint) -> bool {
        let mut since = self.thefts.iter().skip_while(|(_, it)| !it.is_same_report(theft));
        since.any(|(number, _)| key.is_marked_after(*number))
    }

    /// `None` if the theft was reported before format 8.
    pub fn may_have_backup_key(&self, theft: &Theft, key: Fingerprint) -> Option<bool> {
        let StolenBackupKeys { known, may_be_another, may_be_older } =
            theft.backup_keys.as_ref()?;
        let last = self.thefts.get_max().map_or(0, |(number, _)| *number);
        let is_older = || !(0..=last).any(|incident| key.is_marked_after(incident));
        Some(
            known.contains(&key)
                || *may_be_another && !self.is_key_later_than(theft, key)
                || *may_be_older && is_older(),
        )
    }

    fn may_open(&self, theft: &Theft, run: BackupRun) -> bool {
        let BackupRun { place, key, is_by_voter, earlier } = run;
        let Stolen::Backup(stolen) = theft.stolen() else { return false };
        // Such a folder's key was in use at the report, whether or not control knew of it.
        let is_from_before =
            earlier.is_some_and(|view| view.thefts.values().all(|it| !it.is_same_report(theft)));
        // A theft from format 7 names no key. Backups that have answered it may have old keys too,
        // so only an old key that would begin a new one is refused for it.
        let begins_with_old_key = earlier.is_none()
            && !self.backup_places.contains_key(place)
            && key.is_some_and(|key| !self.is_key_later_than(theft, key))
            && self.backup_places.values().all(|it| it.key != key);
        match (key.and_then(|key| self.may_have_backup_key(theft, key)), &theft.backup_keys) {
            (Some(has_key), Some(keys)) => has_key || keys.may_be_another && is_from_before,
            _ if stolen == place || begins_with_old_key => true,
            // Without keys to compare, the waiver is the only word that the voters have another.
            _ if is_by_voter => {
                (theft.may_open_backup(place) || is_from_before)
                    && !theft.is_waived(TheftStep::BackupKey)
            }
            _ => theft.may_be_stolen_backup(place) || is_from_before,
        }
    }

    /// Refuses a run under a stolen backup key, also after the incident has closed.
    pub fn check_backup_key(&self, run: BackupRun) -> Result<(), String> {
        let theft = self.thefts.iter().rfind(|(_, it)| self.may_open(it, run));
        theft.map_or(Ok(()), |(number, _)| Err(stolen_backup_refusal(*number)))
    }
}

impl Theft {
    fn is_same_report(&self, other: &Self) -> bool {
        (self.stolen(), self.opened()) == (other.stolen(), other.opened())
    }
}

pub fn stolen_backup_refusal(incident: u64) -> String {
    format!(
        "that backup's key may be the one that is reported as stolen in incident {incident}, so no \
         new key is put under it; make a backup in another folder, with a new backup key. On a machine \
         that cannot ask the cluster, make that with `keyfall backup public-key --after-incident {incident}`"
    )
}
