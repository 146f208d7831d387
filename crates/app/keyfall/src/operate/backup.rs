//! `keyfall backup`: a folder with a key node's keys, audit chains and control's state.
//!
//! Keys are read from the node's own files, so an admin token alone never yields them.

use std::fs::{File, TryLockError};
use std::io;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use keyfall_admin::Admins;
use keyfall_admin::bodies::{BeginBackup, ControlBackup, Done, EndBackup};
use keyfall_audit::{Copied, copy_chains, update_chains, wait_for_heads};
use keyfall_control::state::Backup;
use keyfall_disk::{Format, RealDisk};
use keyfall_keys::{KeyName, KeyPlace, back_up_keys, erase_from_backup, live_keys, restore_keys};
use keyfall_member::{check_volumes, claim_file, read_disk_mark};
use keyfall_node::{NodeConfig, claim_data_dir};
use keyfall_proto::audit::{AuditProblem, ChainHead};
use keyfall_proto::lease::ClusterId;
use keyfall_proto::operator::{BackupInfo, BackupStep, quoted};
use keyfall_proto::view::NodeKind;
use keyfall_types::FormatVersion;
use rustix::process::geteuid;
use serde_json::json;
use tokio::time::timeout;

use super::Session;
use crate::client::ClientConfig;
use crate::setup::hosts::check_owner;
use crate::{exit, output};

const CONTROL_FILE: &str = "control.state";
/// A voter that missed audit entries fetches them within 10 s.
const AUDIT_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a backup, or bring one up to date and erase its destroyed keys. Run on a voter's host
    Create {
        #[command(flatten)]
        places: Places,
        /// From this stopped voter's files alone. For when most voters have lost their disks
        #[arg(long)]
        offline: bool,
    },
    /// Put a backup's keys and audit on a stopped key node. Keys that it knows as destroyed stay out
    Restore {
        #[command(flatten)]
        places: Places,
        /// Control's state too. Only if every voter has lost its disk; run it for each of them
        #[arg(long)]
        control: bool,
    },
    /// List the backups that were made, and say which lack a key or hold a destroyed one
    List,
    /// Stop naming a backup that you have destroyed, or whose backup key you have destroyed
    Forget {
        /// As `backup list` shows it
        place: String,
    },
}

#[derive(clap::Args)]
pub struct Places {
    /// The backup's folder
    dir: PathBuf,
    /// The keyfall.toml of a voting key node on this host
    #[arg(long, value_name = "FILE")]
    node: PathBuf,
    /// Seals the backup's keys, and is made if it is missing. Keep it apart from the backup
    #[arg(long, value_name = "FILE")]
    backup_key: PathBuf,
}

pub fn voter_config(path: &Path) -> Result<NodeConfig> {
    let config = NodeConfig::load(path)?;
    if config.kind != NodeKind::KeyVoter || config.root_key.is_none() {
        return Err(exit::usage(format!(
            "{} is no voting key node; give one's config",
            config.name
        )));
    }
    Ok(config)
}

/// How the cluster names a folder on a node's host.
pub fn place(node: &NodeConfig, dir: &Path) -> String {
    format!("{}:{}", node.name, dir.components().as_path().display())
}

/// With links and `..` resolved, as far as the path exists.
fn resolved(path: &Path) -> Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolve =
        |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    Ok(path.ancestors().find_map(resolve).unwrap_or(path.clone()))
}

/// A node erases archived chains and destroyed keys from its data directory, whoever put them there.
pub fn check_apart_from_nodes(dir: &Path, node: &NodeConfig) -> Result<()> {
    let dir = resolved(dir)?;
    if dir.starts_with(resolved(&node.data_dir)?)
        || dir.is_dir() && read_disk_mark(&RealDisk::read_only(&dir)?)?.is_some()
    {
        let dir = dir.display();
        return Err(exit::usage(format!(
            "{dir} is a node's; keep this apart from data directories"
        )));
    }
    Ok(())
}

fn keys_of(node: &NodeConfig) -> KeyPlace<'_> {
    KeyPlace {
        dir: &node.data_dir,
        sealing_key: node.root_key.as_deref().expect("a voter has one"),
    }
}

impl Places {
    fn backup(&self) -> KeyPlace<'_> {
        KeyPlace { dir: &self.dir, sealing_key: &self.backup_key }
    }
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    match command {
        Command::Create { places, offline } => {
            let had_key = places.backup_key.exists();
            let created = create(&places, offline, session).await;
            if !had_key && places.backup_key.exists() {
                eprintln!(
                    "Made a new backup key, {}. Only it opens this backup, so check that it is on \
                     the medium that you meant.",
                    places.backup_key.display()
                );
            }
            created
        }
        Command::Restore { places, control } => restore(&places, control, session).await,
        Command::List => list(session).await,
        Command::Forget { place } => {
            let forget = EndBackup { place, finished_at_revision: None };
            let done: Done = session.api()?.post("/backups", &forget).await?;
            session.out.report(&done, || "Certificates and `keyfall status` no longer name it.")
        }
    }
}

async fn list(session: &Session) -> Result<()> {
    let backups: Vec<BackupInfo> = session.api()?.get("/backups").await?;
    let row = |backup: &BackupInfo| {
        let state = match (backup.holds_destroyed_keys, backup.lacks_keys) {
            (true, true) => "HOLDS A DESTROYED KEY, and lacks a live one",
            (true, false) => "HOLDS A DESTROYED KEY",
            (false, true) => "LACKS A LIVE KEY",
            (false, false) => "current",
        };
        [backup.place.clone(), output::list(backup.finished_at), state.into()]
    };
    session
        .out
        .report(&backups, || output::table(["PLACE", "MADE", "KEYS"], backups.iter().map(row)))
}

/// Keeps the node from starting, too.
fn ensure_stopped(node: &NodeConfig) -> Result<TcpListener> {
    TcpListener::bind(node.listen).with_context(|| {
        format!("cannot use the node's address {}; stop the node first", node.listen)
    })
}

/// A node in another container has ports of its own, so only the lock on its directory shows it.
fn lock_stopped(node: &NodeConfig) -> Result<(TcpListener, File)> {
    let (port, dir) = (ensure_stopped(node)?, node.data_dir.display());
    let handle = File::open(&node.data_dir).with_context(|| format!("cannot read {dir}"))?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("{dir} is in use; stop the node first"),
        locked => locked.with_context(|| format!("cannot lock {dir}"))?,
    }
    Ok((port, handle))
}

/// Checks the directory as a start does. No node would ever erase keys that lie beneath a mount.
fn claim_for_restore(
    node: &NodeConfig,
    control: bool,
    cluster: Option<ClusterId>,
) -> Result<(TcpListener, File)> {
    let (port, dir) = (ensure_stopped(node)?, &node.data_dir);
    ensure!(
        control || claim_file(dir).is_some(),
        "no node has run in {}; mount its disk, or if that is new, start the node once",
        dir.display()
    );
    let (lock, volumes) = claim_data_dir(node)?;
    cluster.map_or(Ok(()), |cluster| volumes.check_cluster(cluster))?;
    volumes.claim_unlabelled()?;
    volumes.note_mounts()?;
    volumes.note_stand_in_for_keys()?;
    Ok((port, lock))
}

/// A run that overlapped another could write a key after that one had erased it.
fn lock_folder(dir: &Path) -> Result<File> {
    let folder = keyfall_disk::create_dir(dir).and_then(|()| File::open(dir));
    let folder = folder.with_context(|| format!("cannot write in {}", dir.display()))?;
    match folder.try_lock() {
        Err(TryLockError::WouldBlock) => bail!(
            "another `keyfall backup create` is at work in {}; run this again once it has ended",
            dir.display()
        ),
        Err(TryLockError::Error(error)) => {
            eprintln!("Cannot lock {} ({error}), so let no two runs overlap.", dir.display());
        }
        Ok(()) => {}
    }
    Ok(folder)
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

async fn create(places: &Places, offline: bool, session: &Session) -> Result<()> {
    let config = voter_config(&places.node)?;
    let data_dir = config.data_dir.clone();
    let dir = std::path::absolute(&places.dir)?;
    check_apart_from_nodes(&dir, &config)?;
    if resolved(&places.backup_key)?.starts_with(resolved(&dir)?) {
        return Err(exit::usage("keep the backup key and the backup apart"));
    }
    // The node must not start before its keys and audit are copied too.
    let _stopped = offline.then(|| lock_stopped(&config)).transpose()?;
    if offline {
        check_volumes(&RealDisk::read_only(&data_dir)?, &config.name, config.kind)?;
    }
    let _only_run = lock_folder(&dir)?;
    // Control's state comes first, so that the keys and the audit are no older than it.
    let place = place(&config, &dir);
    let (mut backup, is_registered) = if offline {
        (keyfall_control::salvage(Arc::new(RealDisk::read_only(&data_dir)?)).await?, false)
    } else {
        let begin = BeginBackup { place: place.clone() };
        let answer: ControlBackup = session.api()?.post("/backup", &begin).await?;
        (Backup::decode(&BASE64_STANDARD.decode(answer.control)?)?, answer.registered)
    };
    let (shown, file) = (dir.display(), dir.join(CONTROL_FILE));
    let (earlier, is_damaged) = match load_control(&dir) {
        Err(error) if is_damage(&error) => (None, true),
        loaded => (loaded?, false),
    };
    if let Some(earlier) = &earlier {
        check_may_replace(earlier, &backup, &dir)?;
    }
    let has_state = earlier.is_some();
    check_is_there(&dir, &place, &backup)?;
    // Control may have come from an older backup.
    let newer = earlier.filter(|Backup(it)| backup.0.was_restored_since(it));
    backup.0.note_own_backup(&place, BackupStep::Begin)?;

    // What a state refers to is there before it, and stays until it is replaced. So the folder can
    // be restored wherever this stops.
    let (live, destroyed) = (live_keys(&backup.0.view), destroyed(&backup));
    let may_have_forgotten = |key: &KeyName| {
        let is_unknown = |newer| !was_made_in_vain(key, newer, &backup);
        (is_damaged || newer.as_ref().is_some_and(is_unknown)) && !destroyed(key)
    };
    let lacking =
        back_up_keys(keys_of(&config), places.backup(), &live, may_have_forgotten).await?;
    // No later run would find a key that all have lost.
    let may_come = |key: &&KeyName| !offline && !backup.0.has_lost_key(key.tenant, key.version);
    if let Some(KeyName { version, fingerprint, .. }) = lacking.iter().find(may_come) {
        bail!(
            "this node lacks a key (version {version}, fingerprint {fingerprint}), or it was destroyed \
             just now; check that the node is up, see `keyfall status`, and run this again"
        );
    }
    let audit = copy_certified_audit(&data_dir, &dir, &backup).await;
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
    let erased = erase_from_backup(&dir, &destroyed).await?;
    let revision = backup.0.view.revision;
    if lacking.is_empty() {
        backup.0.note_own_backup(&place, BackupStep::Finish(revision))?;
        backup.save(&file)?;
    }
    if is_registered && lacking.is_empty() {
        let finish = EndBackup { place, finished_at_revision: Some(revision) };
        session.api()?.post::<Done>("/backups", &finish).await?;
    }
    let mut gaps = Vec::from_iter((!lacking.is_empty()).then(|| {
        let lacking = output::list(lacking.iter().map(|key| key.fingerprint));
        format!("It lacks the keys {lacking}; restore it, and then those from another.")
    }));
    gaps.extend(audit_gaps(&audit, &backup).map(|gaps| {
        format!(
            "It lacks audit entries: {gaps}. Check that this node is a voter and is up, run `keyfall \
             audit verify`, and run this again."
        )
    }));
    ensure!(gaps.is_empty(), "the backup has all that this node can give. {}", gaps.join(" "));
    let (count, entries) = (live.len(), audit.entries.values().sum::<u64>());
    session.out.report(&json!({ "keys": count, "erased_keys": erased, "audit_entries": entries }), || {
        format!(
            "{} holds {count} keys, {entries} audit entries and control's state. Destroyed keys erased from it: {erased}.\n\
             It keeps a key that is destroyed later until you run this again, so do that after each change of keys.",
            dir.display()
        )
    })
}

/// A new backup would take the place of the one in control's list, which may only be out of sight.
fn check_is_there(dir: &Path, place: &str, Backup(state): &Backup) -> Result<()> {
    let was_made_here = |known: &BackupInfo| known.place == place && known.finished_at.is_some();
    ensure!(
        dir.join("keys").exists() || !state.backup_infos().iter().any(was_made_here),
        "{} lacks the backup that was made there. Mount it, or give another folder. If it is \
         destroyed, run `keyfall backup forget {}` first",
        dir.display(),
        quoted(place)
    );
    Ok(())
}

fn destroyed(Backup(state): &Backup) -> impl Fn(&KeyName) -> bool + use<> {
    let state = state.clone();
    move |key| state.has_destroyed(key.tenant, key.version, key.fingerprint)
}

fn committed_keys(Backup(state): &Backup) -> Vec<KeyName> {
    let is_committed = |key: &KeyName| state.sure_key(key.tenant, key.version).is_some();
    live_keys(&state.view).into_iter().filter(is_committed).collect()
}

/// The folder's own state does not vouch for the key, and control has given its number to another.
fn was_made_in_vain(key: &KeyName, Backup(folder): &Backup, Backup(control): &Backup) -> bool {
    let KeyName { tenant, version, fingerprint } = *key;
    folder.sure_key(tenant, version) != Some(fingerprint)
        && control.sure_key(tenant, version).is_some_and(|real| real != fingerprint)
}

fn certified_heads(Backup(state): &Backup) -> impl Iterator<Item = &ChainHead> {
    state
        .certified_heads
        .values()
        .filter(|head| !state.view.has_archived(&head.chain, head.entries))
}

/// An entry is committed on any two key nodes, so this one may get it later. Waits a while for all
/// that the backup's certificates name.
async fn copy_certified_audit(data_dir: &Path, dir: &Path, backup: &Backup) -> io::Result<Copied> {
    // A chain that cannot be read is named by the copying.
    _ = timeout(AUDIT_PATIENCE, wait_for_heads(data_dir, certified_heads(backup))).await;
    update_chains(data_dir, dir, &[])
}

/// Names the entries that damage has cost, and those of the backup's certificates that are not there.
fn audit_gaps(copied: &Copied, backup: &Backup) -> Option<String> {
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

async fn restore(places: &Places, control: bool, session: &Session) -> Result<()> {
    let config = voter_config(&places.node)?;
    let data_dir = config.data_dir.clone();
    let claimed = claim_file(&data_dir);
    check_owner(claimed.as_ref().unwrap_or(&data_dir), geteuid())?;
    let unfinished =
        || format!("{} holds no finished backup; check the path", places.dir.display());
    let mut backup = match load_control(&places.dir) {
        Err(error) if is_damage(&error) && control => {
            bail!("{error:#}; restore control from another backup, and then this one's keys")
        }
        Err(error) if is_damage(&error) => {
            let _claim = claim_for_restore(&config, control, None)?;
            let keys = restore_keys(places.backup(), keys_of(&config), None, Vec::new(), |_| false)
                .await?;
            let lacking = lacking_keys(&keys.lacking).unwrap_or_default();
            bail!(
                "{error:#}. Its {} keys are restored, but not its audit. Start the node, and run \
                 `keyfall backup create` again. {lacking}",
                keys.keys
            );
        }
        loaded => loaded?.with_context(unfinished)?,
    };
    let disk = RealDisk::new(&data_dir)?;
    let mark = read_disk_mark(&disk)?;
    if let Some(mark) = mark {
        ensure!(
            Some(mark.cluster) == backup.0.cluster,
            "that backup is another cluster's; check the path"
        );
        ensure!(
            !control,
            "{} has been in use; --control needs an empty data directory",
            data_dir.display()
        );
    }
    // A node that runs would go on writing to the same audit files.
    let _claim = claim_for_restore(&config, control, backup.0.cluster)?;
    if let Some(tokens) = config.admin.tokens.as_ref().filter(|_| control) {
        withdraw_tokens(&mut backup, tokens)?;
        if backup.0.may_need_confirmation() {
            name_confirmer(&mut backup, tokens, session)?;
        }
    }
    let committed = committed_keys(&backup);
    let live = Some(live_keys(&backup.0.view));
    let keys =
        restore_keys(places.backup(), keys_of(&config), live, committed, &destroyed(&backup))
            .await?;
    let audit = copy_chains(&places.dir, &data_dir)?;
    if control {
        backup.0.reopen_backups();
        keyfall_control::stage_restore(&disk, &backup)?;
    }
    let mut gaps = Vec::from_iter(lacking_keys(&keys.lacking));
    gaps.extend(
        audit_gaps(&audit, &backup)
            .map(|gaps| format!("The backup lacks audit entries, which another may have: {gaps}.")),
    );
    let entries: u64 = audit.entries.values().sum();
    let (count, refused) = (keys.keys, keys.destroyed);
    let next = if control {
        "Do the same for every voter, start them all, and see `keyfall status`."
    } else {
        "Start the node."
    };
    ensure!(gaps.is_empty(), "{} All else is restored. {next}", gaps.join(" "));
    session.out.report(&json!({ "keys": count, "destroyed_keys": refused, "audit_entries": entries }), || {
        format!("Restored {count} keys and {entries} audit entries. Destroyed keys left out: {refused}.\n{next}")
    })
}

/// Storage nodes tell of later removals too, but only once they are up, and only from format 4.
fn withdraw_tokens(Backup(state): &mut Backup, file: &Path) -> Result<()> {
    let is_only_record = state.format() < FormatVersion::V4;
    if !file.exists() && !is_only_record {
        return Ok(());
    }
    let admins =
        Admins::load(file).context("first bring the node its files with `keyfall join`")?;
    for (name, hash) in state.view.admins.clone() {
        if is_only_record && hash.is_some() && hash.as_deref() != admins.hash_of(&name) {
            eprintln!(
                "{} lacks the backup's token of {name}, so that is withdrawn.",
                file.display()
            );
            state.view.admins.insert(name, None);
        }
    }
    state.view.admins.extend(admins.withdrawn().map(|name| (name.to_owned(), None)));
    Ok(())
}

/// Whoever has the backup key vouches for one token, which may then confirm the others.
fn name_confirmer(Backup(state): &mut Backup, file: &Path, session: &Session) -> Result<()> {
    let path = session.config.as_ref().ok_or_else(|| {
        exit::usage(
            "this backup is from before format 4, so only your own admin token will work at first; \
             name its admin.toml with --config FILE or KEYFALL_CONFIG",
        )
    })?;
    let (config, admins) = (keyfall_node::read_toml::<ClientConfig>(path)?, Admins::load(file)?);
    let is_valid = |name: &&str| state.view.admins.get(*name) != Some(&None);
    let name = admins.holder(config.token.trim()).filter(is_valid).with_context(|| {
        format!(
            "the token in {} is not in {}, or is withdrawn. Add one under a new name with `keyfall \
             admin-token add`, deliver it to the voters, and give its file with --config",
            path.display(),
            file.display()
        )
    })?;
    state.view.restoration.confirmer = admins.hash_of(name).map(String::from);
    Ok(())
}

fn lacking_keys(keys: &[KeyName]) -> Option<String> {
    let names = output::list(keys.iter().map(|key| key.fingerprint));
    (!keys.is_empty()).then(|| {
        format!(
            "The backup's files of the keys {names} are missing or damaged; restore those from \
             another backup, without --control."
        )
    })
}

fn is_damage(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::InvalidData)
}

fn load_control(dir: &Path) -> Result<Option<Backup>> {
    let path = dir.join(CONTROL_FILE);
    Backup::load(&path).with_context(|| format!("cannot read {}", path.display()))
}
