//! Bringing a backup's folder up to date. Everything here may block.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keyfall_audit::{
    Copied, chains_in, copy_chains, erase_chains_within, update_chains, wait_for_heads,
};
use keyfall_control::state::Backup;
use keyfall_disk::{Format, RealDisk};
use keyfall_keys::{BackupKey, KeyName, KeySource, back_up_keys, erase_from_backup, live_keys};
use keyfall_member::read_disk_mark;
use keyfall_proto::audit::{AuditProblem, ChainHead};
use keyfall_proto::keys::CREDENTIAL_KEY;
use keyfall_proto::operator::{BackupStep, quoted};
use keyfall_proto::view::BackupRun;
use keyfall_types::FormatVersion;
use tokio::time::timeout;

use crate::NodeConfig;

const CONTROL_FILE: &str = "control.state";
/// A voter that missed audit entries fetches them within 10 s.
const AUDIT_PATIENCE: Duration = Duration::from_secs(30);

/// How the cluster names a folder on a node's host.
pub fn place(node: &NodeConfig, dir: &Path) -> String {
    format!("{}:{}", node.name, dir.components().as_path().display())
}

/// With links and `..` resolved, as far as the path exists.
pub fn resolved(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve =
        |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    Ok(path.ancestors().find_map(resolve).unwrap_or(path.clone()))
}

/// A node erases archived chains and destroyed keys from its data directory, whoever put them there.
pub fn belongs_to_a_node(dir: &Path, node: &NodeConfig) -> Result<bool> {
    let dir = resolved(dir)?;
    Ok(dir.starts_with(resolved(&node.data_dir)?)
        || dir.is_dir() && read_disk_mark(&RealDisk::read_only(&dir)?)?.is_some())
}

/// Refuses a new backup a volume on which no key could be erased. One that exists is still updated,
/// since the data needs its new keys.
pub fn refuse_copy_on_write(dir: &Path, way_around: &str) -> Result<()> {
    let keys = dir.join("keys");
    // A folder that cannot be read is refused later, with better advice.
    match keys.try_exists() {
        Ok(false) => crate::data_dir::check_erases_keys(&keys, way_around),
        _ => Ok(()),
    }
}

/// How much of the folder's audit an update reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuditPass {
    NewEntries,
    /// Also finds and mends damage.
    Whole,
}

pub struct Updated {
    /// What to tell control.
    pub step: Option<BackupStep>,
    pub live_keys: Vec<KeyName>,
    pub erased_keys: usize,
    pub audit_entries: u64,
    /// The file system may keep the old bytes of what is overwritten, so erased keys may remain.
    pub is_copy_on_write: bool,
    gaps: Vec<String>,
}

impl Updated {
    /// Whether the folder lacks nothing but keys that no voter has.
    pub fn lacks_only_lost_keys(&self) -> bool {
        matches!(self.step, Some(BackupStep::FinishWithoutLostKeys(_))) && self.gaps.len() == 1
    }

    pub fn check_whole(&self) -> Result<()> {
        let gaps = self.gaps.join(" ");
        ensure!(gaps.is_empty(), "the backup has all that this node can give. {gaps}");
        Ok(())
    }
}

/// A backup's folder, which no other run can change meanwhile.
pub struct Folder {
    dir: PathBuf,
    place: String,
    data_dir: PathBuf,
    /// A node that runs fetches the keys that it lacks.
    pub is_node_stopped: bool,
    /// Some file systems have no locks.
    pub lock_error: Option<io::Error>,
    _lock: File,
}

impl Folder {
    /// A run that overlapped another could write a key after that one had erased it.
    pub fn lock(node: &NodeConfig, dir: &Path) -> Result<Self> {
        keyfall_disk::check_host_has(dir)?;
        let lock = keyfall_disk::create_dir(dir).and_then(|()| File::open(dir));
        let lock = lock.with_context(|| format!("cannot write in {}", dir.display()))?;
        let lock_error = match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "a voter or another `keyfall backup create` is at work in {}; run this again once \
                 it has ended",
                dir.display()
            ),
            Err(TryLockError::Error(error)) => Some(error),
            Ok(()) => None,
        };
        let (place, data_dir) = (place(node, dir), node.data_dir.clone());
        Ok(Self {
            dir: dir.into(),
            place,
            data_dir,
            is_node_stopped: false,
            lock_error,
            _lock: lock,
        })
    }

    /// A full volume does not keep a destroyed key, though the state that stays there still names it.
    pub async fn update(
        &self,
        backup: Backup,
        keys: KeySource<'_>,
        backup_key: BackupKey<'_>,
        pass: AuditPass,
    ) -> Result<Updated> {
        let destroyed = destroyed(&backup);
        match self.update_in_order(backup, keys, backup_key, pass).await {
            Err(error) if is_lack_of_space(&error) => {
                Err(match erase_from_backup(&self.dir, destroyed).await {
                    Ok(erased @ 1..) => error.context(format!(
                        "{erased} destroyed key(s) were erased, but the rest is not up to date"
                    )),
                    _ => error,
                })
            }
            updated => updated,
        }
    }

    /// What a state refers to is there before it, and stays until it is replaced. So the folder can
    /// be restored wherever this stops.
    async fn update_in_order(
        &self,
        mut backup: Backup,
        keys: KeySource<'_>,
        backup_key: BackupKey<'_>,
        pass: AuditPass,
    ) -> Result<Updated> {
        let Self { dir, place, .. } = self;
        let (shown, file) = (dir.display(), dir.join(CONTROL_FILE));
        let (earlier, is_damaged) = match load_control(dir) {
            Err(error) if is_damage(&error) => (None, true),
            loaded => (loaded?, false),
        };
        if let Some(earlier) = &earlier {
            check_may_replace(earlier, &backup, dir)?;
        }
        let key = backup_key.fingerprint_for(dir).await?;
        // Every run passes here, and copies only the keys that this view has.
        let run = BackupRun {
            place,
            key: Some(key),
            is_by_voter: matches!(backup_key, BackupKey::Public(..)),
            earlier: earlier.as_ref().map(|it| &it.0.view),
        };
        backup.0.view.check_backup_key(run).map_err(anyhow::Error::msg)?;
        let has_state = earlier.is_some();
        check_is_there(dir, place, earlier.as_ref(), &backup)?;
        let erasable = match backup_key {
            // An order to archive proves only that its giver had a copy, so it must not erase this one.
            BackupKey::Public(..) => Ok(Vec::new()),
            // A folder whose audit cannot be read still takes the keys.
            _ => chains_in(dir).map(|held| erasable_chains(earlier.as_ref(), &backup, &held)),
        };
        // Control may have come from an older backup.
        let newer = earlier.filter(|Backup(it)| backup.0.was_restored_since(it));
        backup.0.note_own_backup(place, BackupStep::Begin, key)?;

        let (live, destroyed) = (live_keys(&backup.0.view), destroyed(&backup));
        let may_have_forgotten = |key: &KeyName| {
            let is_unknown = |newer| !was_made_in_vain(key, newer, &backup);
            (is_damaged || newer.as_ref().is_some_and(is_unknown))
                && !destroyed(key)
                && !is_lost_credential_key(key, &backup)
        };
        let lacking = back_up_keys(keys, dir, backup_key, &live, may_have_forgotten).await?;
        // No later run would find a key that all have lost.
        let may_come = |key: &&KeyName| {
            !self.is_node_stopped
                && !backup.0.members.has_lost_key(&backup.0.view, key.tenant, key.version)
        };
        if let Some(KeyName { version, fingerprint, .. }) = lacking.iter().find(may_come) {
            bail!(
                "this node lacks a key (version {version}, fingerprint {fingerprint}), or it was destroyed \
                 just now; check that the node is up, see `keyfall status`, and run this again"
            );
        }
        let audit = self.copy_certified_audit(&backup, pass).await;
        if audit.is_err() && !has_state {
            backup.save(&file)?;
        }
        let audit = audit.with_context(|| {
            format!(
                "{shown} has the keys, but its update ended at the audit; run this again, or \
                 give another folder"
            )
        })?;
        if let Some(newer) = newer {
            newer.save(&dir.join(format!("{CONTROL_FILE}.{}", newer.0.view.revision)))?;
        }
        // A gap in the audit must not stand in the way of backing up the rest.
        backup.save(&file)?;
        let erased_keys = erase_from_backup(dir, &destroyed).await?;
        if lacking.is_empty() {
            backup.0.note_own_backup(place, BackupStep::Finish(backup.0.view.revision), key)?;
            backup.save(&file)?;
        }
        erasable
            .and_then(|heads| erase_chains_within(dir, heads.iter()))
            .with_context(|| format!("cannot erase the archived audit from {shown}"))?;
        let mut gaps = Vec::from_iter((!lacking.is_empty()).then(|| {
            let lacking = Vec::from_iter(lacking.iter().map(|key| key.fingerprint.to_string()));
            format!(
                "It lacks the keys {}; restore it, and then those from another.",
                lacking.join(", ")
            )
        }));
        gaps.extend(audit_gaps(&audit, &backup).map(|gaps| {
            format!(
                "It lacks audit entries: {gaps}. Check that this node is a voter and is up, run `keyfall \
                 audit verify`, and run this again."
            )
        }));
        let audit_entries = audit.entries.values().sum();
        let is_copy_on_write = !keyfall_disk::overwrites_in_place(&dir.join("keys"))?;
        Ok(Updated {
            step: backup.0.backups.end_of_backup(
                &backup.0.view,
                !lacking.is_empty(),
                is_copy_on_write,
            ),
            live_keys: live,
            erased_keys,
            audit_entries,
            is_copy_on_write,
            gaps,
        })
    }

    /// An entry is committed on any two key nodes, so this one may get it later. Waits a while for all
    /// that the backup's certificates name.
    async fn copy_certified_audit(&self, backup: &Backup, pass: AuditPass) -> io::Result<Copied> {
        // A chain that cannot be read is named by the copying.
        _ = timeout(AUDIT_PATIENCE, wait_for_heads(&self.data_dir, certified_heads(backup))).await;
        match pass {
            AuditPass::NewEntries => copy_chains(&self.data_dir, &self.dir, &[]),
            AuditPass::Whole => update_chains(&self.data_dir, &self.dir, &[]),
        }
    }
}

fn check_may_replace(Backup(earlier): &Backup, Backup(later): &Backup, dir: &Path) -> Result<()> {
    let shown = dir.display();
    ensure!(
        earlier.cluster == later.cluster,
        "{shown} is another cluster's backup; give another folder"
    );
    ensure!(
        earlier.progress().is_comparable_to(later.progress()),
        "the backup in {shown} is too old to show whether this node knows more, and is unchanged; \
             give another folder"
    );
    ensure!(
        !earlier.is_later_than(later),
        "the backup in {shown} is newer than what this node knows, and is unchanged; restore from \
             it as it is, or give another folder"
    );
    Ok(())
}

/// A new backup would take the place of the one in control's list, which may only be out of sight.
fn check_is_there(
    dir: &Path,
    place: &str,
    found: Option<&Backup>,
    Backup(state): &Backup,
) -> Result<()> {
    let Some(made) = state.backups.backup_revision(place) else { return Ok(()) };
    ensure!(
        found.is_none_or(|Backup(found)| found.view.revision >= made),
        "{} has an older backup than the last one that was made there, which may be on another \
         medium. Give each medium a path of its own. If that backup is destroyed, run `keyfall \
         backup forget {}` first",
        dir.display(),
        quoted(place)
    );
    ensure!(
        dir.join("keys").try_exists()?,
        "{} lacks the backup that was made there. Mount it, or give another folder. If it is \
         destroyed, run `keyfall backup forget {}` first",
        dir.display(),
        quoted(place)
    );
    Ok(())
}

pub fn destroyed(Backup(state): &Backup) -> impl Fn(&KeyName) -> bool + use<> {
    let state = state.clone();
    move |key| state.keys.has_destroyed(&state.view, key.tenant, key.version, key.fingerprint)
}

/// The folder's own state does not vouch for the key, and control has given its number to another.
fn was_made_in_vain(key: &KeyName, Backup(folder): &Backup, Backup(control): &Backup) -> bool {
    let KeyName { tenant, version, fingerprint } = *key;
    let sure_key = |state: &keyfall_control::state::State| {
        state.keys.sure_key(&state.view, &state.recovery, tenant, version)
    };
    sure_key(folder) != Some(fingerprint)
        && sure_key(control).is_some_and(|real| real != fingerprint)
}

/// A restored control makes a new credential key under each number that the lost one had used, and
/// refuses the access keys of that time. So no node fetches this key. Its file stays in the folder.
fn is_lost_credential_key(key: &KeyName, Backup(control): &Backup) -> bool {
    let name = (key.tenant, key.version);
    // The storage nodes' disks are sealed under the first.
    name != CREDENTIAL_KEY && control.view.cluster_key(name).is_some_and(|it| it != key.fingerprint)
}

/// Before format 6, an earlier release may have taken the order to archive with no proof of a copy.
/// So a chain that the folder `held` goes only if its `earlier` state shows that the order came later.
fn erasable_chains(earlier: Option<&Backup>, backup: &Backup, held: &[String]) -> Vec<ChainHead> {
    let earlier = earlier.map(|it| &it.0.view).filter(|view| view.format >= FormatVersion::V6);
    let is_erasable = |ChainHead { chain, entries, .. }: &&ChainHead| {
        !held.contains(chain) || earlier.is_some_and(|view| !view.has_archived(chain, *entries))
    };
    backup.0.view.archived_chains.values().filter(is_erasable).cloned().collect()
}

fn certified_heads(Backup(state): &Backup) -> impl Iterator<Item = &ChainHead> {
    state
        .evidence
        .certified_heads()
        .values()
        .filter(|head| !state.view.has_archived(&head.chain, head.entries))
}

/// Names the entries that damage has cost, and those of the backup's certificates that are not there.
pub fn audit_gaps(copied: &Copied, backup: &Backup) -> Option<String> {
    let is_kept = |it: &&AuditProblem| !backup.0.view.has_archived(&it.chain, it.entry);
    let damaged = copied.problems.iter().filter(is_kept);
    let damaged = damaged.map(|problem| format!("{problem}, which ends that chain"));
    let absent = certified_heads(backup).filter_map(|ChainHead { chain, entries, .. }| {
        let first = copied.entries.get(chain).unwrap_or(&0) + 1;
        (first <= *entries)
            .then(|| format!("a certificate names entries {first} to {entries} of chain {chain}"))
    });
    Some(damaged.chain(absent).collect::<Vec<_>>().join("; ")).filter(|gaps| !gaps.is_empty())
}

fn is_lack_of_space(error: &anyhow::Error) -> bool {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    let cause = error.downcast_ref::<io::Error>();
    cause.is_some_and(|it| matches!(it.kind(), StorageFull | QuotaExceeded))
}

pub fn is_damage(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::InvalidData)
}

pub fn load_control(dir: &Path) -> Result<Option<Backup>> {
    let path = dir.join(CONTROL_FILE);
    Backup::load(&path).with_context(|| format!("cannot read {}", path.display()))
}
