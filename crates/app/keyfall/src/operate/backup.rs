//! `keyfall backup`: a folder with a key node's keys, audit chains and control's state.
//!
//! Keys are read from the node's own files, so an admin token alone never yields them.

use std::fs::{File, TryLockError};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use keyfall_admin::Admins;
use keyfall_admin::bodies::{BeginBackup, ControlBackup, Done, EndBackup, RootKeyUse};
use keyfall_audit::{chains_within, copy_chains};
use keyfall_control::state::Backup;
use keyfall_disk::{Format, RealDisk};
use keyfall_keys::{
    BackupKey, KeyName, KeyPlace, KeySource, RootKeys, create_backup_key, live_keys,
    public_backup_key, restore_keys,
};
use keyfall_member::{VolumeKind, check_trusted_cas, check_volumes, claim_file, read_disk_mark};
use keyfall_node::backup::{
    AuditPass, Folder, Updated, audit_gaps, belongs_to_a_node, destroyed, is_damage, load_control,
    place, refuse_copy_on_write, resolved,
};
use keyfall_node::{NodeConfig, claim_data_dir, load_identity};
use keyfall_proto::grant::{Grant, Role};
use keyfall_proto::operator::{BackupInfo, BackupStep};
use keyfall_proto::view::NodeKind;
use keyfall_types::{Fingerprint, FormatVersion, Timestamp};
use rustix::process::geteuid;
use serde_json::json;
use tokio::time::timeout;

use super::Session;
use crate::client::ClientConfig;
use crate::setup::hosts::check_owner;
use crate::{exit, output};

/// A public key may be wanted before the cluster runs.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a backup, or bring one up to date and erase its destroyed keys. Run on a voter's host
    #[command(mut_arg("backup_key", |it| it.help("Seals the backup's keys, and is made if it is missing. Keep it apart from the backup")))]
    Create {
        #[command(flatten)]
        places: Places,
        /// From this stopped voter's files alone. For when most voters have lost their disks
        #[arg(long)]
        offline: bool,
        /// Make a new backup on a file system that may keep an erased key, such as btrfs or NFS
        #[arg(long)]
        allow_copy_on_write: bool,
    },
    /// Put a backup's keys and audit on a stopped key node. Keys that it knows as destroyed stay out
    Restore {
        #[command(flatten)]
        places: Places,
        /// Control's state too. Only if most voters have lost their disks; run it for each voter, with
        /// the same --config
        #[arg(long)]
        control: bool,
    },
    /// Print the public key with which voters keep a backup current by themselves
    PublicKey {
        /// Is made if it is missing. Only a restore needs it, so keep it off the nodes' hosts
        #[arg(long, value_name = "FILE")]
        backup_key: PathBuf,
        /// The newest incident, for a new key on a machine that cannot ask the cluster
        #[arg(long, value_name = "NUMBER")]
        after_incident: Option<u64>,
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
    /// The key that opens this backup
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

pub fn check_apart_from_nodes(dir: &Path, node: &NodeConfig) -> Result<()> {
    if belongs_to_a_node(dir, node)? {
        return Err(exit::usage(format!(
            "{} is a node's; keep this apart from data directories",
            resolved(dir)?.display()
        )));
    }
    Ok(())
}

fn keys_of(node: &NodeConfig) -> KeyPlace<'_> {
    KeyPlace {
        dir: &node.data_dir,
        sealing_key: node.root_key.as_deref().expect("a voter has one"),
        kms: node.kms.as_ref(),
    }
}

impl Places {
    fn backup(&self) -> KeyPlace<'_> {
        KeyPlace { dir: &self.dir, sealing_key: &self.backup_key, kms: None }
    }
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    match command {
        Command::Create { places, offline, allow_copy_on_write } => {
            if !allow_copy_on_write {
                refuse_copy_on_write(&places.dir, "give --allow-copy-on-write")?;
            }
            noting_new_key(&places.backup_key, create(&places, offline, session)).await
        }
        Command::PublicKey { backup_key, after_incident } => {
            let print = print_public_key(&backup_key, after_incident, session);
            noting_new_key(&backup_key, print).await
        }
        Command::Restore { places, control } => restore(&places, control, session).await,
        Command::List => list(session).await,
        Command::Forget { place } => {
            let forget = EndBackup::of(place, BackupStep::Forget);
            let done: Done = session.api()?.post("/backups", &forget).await?;
            session.out.report(&done, || "Certificates and `keyfall status` no longer name it.")
        }
    }
}

async fn noting_new_key(key: &Path, command: impl Future<Output = Result<()>>) -> Result<()> {
    let had_key = key.try_exists()?;
    let outcome = command.await;
    if !had_key && key.try_exists()? {
        eprintln!(
            "Made a new backup key, {}. Only it opens this backup, so check that it is on the \
             medium that you meant.",
            key.display()
        );
    }
    outcome
}

/// Asks the key nodes, if they can be reached. A key that cannot be read is reported where it is used.
async fn refuse_root_key(path: &Path, session: &Session) -> Result<()> {
    let Ok(file) = RootKeys::load(path) else { return Ok(()) };
    let (Some(key), Ok(api)) = (file.check_as_backup_key()?, session.api()) else { return Ok(()) };
    let found = timeout(LOOKUP_PATIENCE, api.get(&format!("/root-keys/{key}"))).await;
    if let Ok(Ok(RootKeyUse { node: Some(node), .. })) = found {
        bail!(
            "{} is the root key of {}, which a rotation erases; keep the backup key apart",
            path.display(),
            output::plain(&node)
        );
    }
    Ok(())
}

/// The number of the newest incident, with which a new key shows that it is not the stolen one. Zero if
/// the key exists, or the key nodes cannot be reached.
async fn last_incident_for(key: &Path, patience: Duration, session: &Session) -> u64 {
    let Some(api) = session.api().ok().filter(|_| !key.try_exists().unwrap_or(true)) else {
        return 0;
    };
    let Ok(Ok(incidents)) = timeout(patience, super::incident::list(&api)).await else { return 0 };
    incidents.iter().map(|it| it.number).max().unwrap_or(0)
}

async fn print_public_key(backup_key: &Path, after: Option<u64>, session: &Session) -> Result<()> {
    refuse_root_key(backup_key, session).await?;
    let last_incident = match after {
        Some(number) => number,
        None => last_incident_for(backup_key, LOOKUP_PATIENCE, session).await,
    };
    let key = public_backup_key(backup_key, last_incident)?;
    session.out.report(&json!({ "public_key": key }), || key.to_string())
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
async fn claim_for_restore(
    node: &NodeConfig,
    control: bool,
    backup: Option<&Backup>,
) -> Result<(TcpListener, File)> {
    let (port, dir) = (ensure_stopped(node)?, &node.data_dir);
    ensure!(
        control || claim_file(dir)?.is_some(),
        "no node has run in {}; mount its disk, or if that is new, start the node once",
        dir.display()
    );
    let (lock, volumes) = claim_data_dir(node)?;
    if let Some(backup @ Backup(state)) = backup {
        state.cluster.map_or(Ok(()), |cluster| volumes.check_cluster(cluster))?;
        refuse_strangers_audit(node, backup)?;
        // A backup from before the first key knows none of the node's own.
        let may_judge = volumes.is_format_4() && state.view.credential_key.is_some();
        if may_judge && volumes.is_unlabelled(VolumeKind::Keys) {
            keyfall_keys::refuse_other_clusters_keys(&volumes, &state.view).await?;
        }
    }
    volumes.claim_unlabelled()?;
    volumes.note_mounts()?;
    volumes.note_stand_in_for_keys()?;
    Ok((port, lock))
}

async fn create(places: &Places, offline: bool, session: &Session) -> Result<()> {
    let config = voter_config(&places.node)?;
    let data_dir = config.data_dir.clone();
    let dir = std::path::absolute(&places.dir)?;
    check_apart_from_nodes(&dir, &config)?;
    let automatic = config.backup.as_ref().map(|it| resolved(&it.dir)).transpose()?;
    let is_automatic = automatic.as_ref().map(|it| it.join(&config.name)) == Some(resolved(&dir)?);
    // A new backup takes any key, so it would pass for a check of the automatic one's.
    // One that is already there must still have its destroyed keys erased.
    if automatic == Some(resolved(&dir)?) && matches!(load_control(&dir), Ok(None)) {
        return Err(exit::usage(format!(
            "{} holds the automatic backups, and is not one itself; give {}, or a folder elsewhere",
            dir.display(),
            dir.join(&config.name).display()
        )));
    }
    // The node may keep a folder of its own current, and could not replace root's files there.
    let owner = |path: &Path| path.metadata().ok().map(|it| it.uid());
    if dir.ancestors().find_map(owner) == owner(&data_dir) {
        check_owner(&data_dir, geteuid())?;
    }
    if resolved(&places.backup_key)?.starts_with(resolved(&dir)?) {
        return Err(exit::usage("keep the backup key and the backup apart"));
    }
    // The node must not start before its keys and audit are copied too.
    let _stopped = offline.then(|| lock_stopped(&config)).transpose()?;
    if offline {
        let disk = RealDisk::read_only(&data_dir)?;
        check_volumes(&disk, &config.name, config.kind)?;
        // A disaster may have left the host no identity.
        if let Ok(identity) = load_identity(&config.identity_dir, keyfall_net::Role::Key) {
            check_trusted_cas(&disk, identity.trust())?;
        }
    }
    let mut folder = Folder::lock(&config, &dir)?;
    folder.is_node_stopped = offline;
    if let Some(error) = &folder.lock_error {
        eprintln!("Cannot lock {} ({error}), so let no two runs overlap.", dir.display());
    }
    // A place that is registered and then refused would be named in certificates.
    refuse_root_key(&places.backup_key, session).await?;
    // Control's state comes first, so that the keys and the audit are no older than it.
    let place = place(&config, &dir);
    let (keys, key) = (KeySource::Files(keys_of(&config)), BackupKey::File(&places.backup_key));
    let salvaged = match offline {
        true => Some(keyfall_control::salvage(Arc::new(RealDisk::read_only(&data_dir)?)).await?),
        false => None,
    };
    let last_incident = match &salvaged {
        Some(Backup(state)) => state.view.thefts.get_max().map_or(0, |(number, _)| *number),
        None => last_incident_for(&places.backup_key, Duration::MAX, session).await,
    };
    create_backup_key(places.backup(), last_incident).await?;
    let fingerprint = key.fingerprint_for(&dir).await?;
    let (backup, is_registered) = if let Some(salvaged) = salvaged {
        (salvaged, false)
    } else {
        let answer = begin(&place, fingerprint, session).await?;
        (Backup::decode(&BASE64_STANDARD.decode(answer.control)?)?, answer.registered)
    };
    if offline {
        refuse_strangers_audit(&config, &backup)?;
    }
    let updated = folder.update(backup, keys, key, AuditPass::Whole).await?;
    if updated.is_copy_on_write {
        eprintln!(
            "Warning: {} is on a file system that may keep destroyed keys, as copy-on-write ones do. \
             Use XFS or plain ext4, or else replace the folder and its backup key after each leak.",
            dir.display()
        );
    }
    if let Some(step) = updated.step.filter(|_| is_registered) {
        session.api()?.post::<Done>("/backups", &EndBackup::of(place, step)).await?;
    }
    updated.check_whole()?;
    let Updated { live_keys, erased_keys: erased, audit_entries: entries, .. } = updated;
    let count = live_keys.len();
    let upkeep = match is_automatic {
        true => "The voter keeps it current by itself while it runs.",
        false => {
            "It keeps a key that is destroyed later until you run this again, so do that after each change of keys."
        }
    };
    session.out.report(&json!({ "keys": count, "erased_keys": erased, "audit_entries": entries }), || {
        format!(
            "{} holds {count} keys, {entries} audit entries and control's state. Destroyed keys erased from it: {erased}.\n{upkeep}",
            dir.display()
        )
    })
}

async fn begin(place: &str, key: Fingerprint, session: &Session) -> Result<ControlBackup> {
    let api = session.api()?;
    let begin = async |key| api.post("/backup", &BeginBackup { place: place.into(), key }).await;
    match begin(Some(key.to_string())).await {
        // A key node of the previous release runs, and its format keeps no backup's key anyway.
        Err(error) if error.to_string().contains("unknown field `key`") => begin(None).await,
        answer => answer,
    }
}

/// Format 4 left no superblock that names the owner.
fn refuse_strangers_audit(node: &NodeConfig, Backup(state): &Backup) -> Result<()> {
    let data_dir = RealDisk::read_only(&node.data_dir)?;
    Ok(keyfall_audit::refuse_audit_of_other_tenants(&data_dir, &node.name, &state.view)?)
}

fn committed_keys(Backup(state): &Backup) -> Vec<KeyName> {
    let is_committed = |key: &KeyName| {
        state.keys.sure_key(&state.view, &state.recovery, key.tenant, key.version).is_some()
    };
    live_keys(&state.view).into_iter().filter(is_committed).collect()
}

async fn restore(places: &Places, control: bool, session: &Session) -> Result<()> {
    let config = voter_config(&places.node)?;
    let data_dir = config.data_dir.clone();
    let claimed = claim_file(&data_dir)?;
    check_owner(claimed.as_ref().unwrap_or(&data_dir), geteuid())?;
    let unfinished =
        || format!("{} holds no finished backup; check the path", places.dir.display());
    let mut backup = match load_control(&places.dir) {
        Err(error) if is_damage(&error) && control => {
            bail!("{error:#}; restore control from another backup, and then this one's keys")
        }
        Err(error) if is_damage(&error) => {
            let _claim = claim_for_restore(&config, control, None).await?;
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
    check_has_not_left(&backup, &config.name)?;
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
    } else {
        // Keys and audit chains are only ever added, so that cluster's would stay.
        ensure!(
            keyfall_control::staged_cluster(&disk)?.is_none_or(|it| Some(it) == backup.0.cluster),
            "another cluster's backup was restored to {}. If this backup is the right one, erase \
             that directory, which has the other cluster's keys, and run this again",
            data_dir.display()
        );
    }
    if control {
        check_token_is_unspent(&backup, &config)?;
    }
    // A node that runs would go on writing to the same audit files.
    let _claim = claim_for_restore(&config, control, Some(&backup)).await?;
    if let Some(tokens) = config.admin.tokens.as_ref().filter(|_| control) {
        withdraw_tokens(&mut backup, tokens, session)?;
        let token = name_restorer(&mut backup, tokens, session)?;
        keyfall_control::stage_restorer(&disk, token.trim())?;
    }
    if control {
        keyfall_control::begin_restore(&disk, &backup)?;
    }
    let committed = committed_keys(&backup);
    let live = Some(live_keys(&backup.0.view));
    let keys =
        restore_keys(places.backup(), keys_of(&config), live, committed, &destroyed(&backup))
            .await?;
    if control && config.kms.is_none() {
        eprintln!(
            "{} has no [kms] table, so this node's root key is stored unwrapped. If the voters had \
             [kms] or [backup] tables, add them before you start it.",
            places.node.display()
        );
    }
    let archived = chains_within(&places.dir, backup.0.view.archived_chains.values())?;
    let audit = copy_chains(&places.dir, &data_dir, &archived)
        .with_context(|| format!("cannot copy the audit to {}", data_dir.display()))?;
    if control {
        backup.0.backups.reopen_backups();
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

/// It could not join, and would get keys that were made after it left.
fn check_has_not_left(Backup(state): &Backup, name: &str) -> Result<()> {
    let newest = state.view.nodes.iter().rfind(|(_, node)| node.name == name);
    ensure!(
        newest.is_none_or(|(id, _)| !state.view.is_former_key_node(*id)),
        "{name} had left the cluster before this backup was made, so leave it out. The voters were {}",
        output::list(state.view.key_voters().map(|id| output::plain(&state.view.nodes[&id].name)))
    );
    Ok(())
}

/// The other voters would refuse this host, and control might find no majority.
fn check_token_is_unspent(Backup(state): &Backup, node: &NodeConfig) -> Result<()> {
    // The node's start reports an identity that is missing or has expired.
    let Ok(identity) = load_identity(&node.identity_dir, keyfall_net::Role::Key) else {
        return Ok(());
    };
    let now = Timestamp::now();
    let pin = state
        .members
        .pins_if_restored(&state.view, now)
        .find(|(id, _)| *id == identity.peer().node);
    ensure!(
        pin.is_none_or(|(_, pin)| pin.admits(identity.shown(), now)),
        "the join token of {} was already used on another host, or has expired; give this host a \
         new one with `keyfall node token` and `keyfall join`, and run this again",
        node.name
    );
    Ok(())
}

/// Storage nodes tell of later removals too, but only once they are up, and only from format 4.
fn withdraw_tokens(Backup(state): &mut Backup, file: &Path, session: &Session) -> Result<()> {
    let is_only_record = state.format() < FormatVersion::V4;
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
    let mut gone = Vec::from_iter(admins.withdrawn().map(String::from));
    // The folder knows of its removals even if the node's file was delivered before them.
    let folder = session.cluster_folder().map(|path| crate::setup::ClusterDir::open(&path));
    for record in folder.transpose()?.map(|it| it.inventory.admins).iter().chain([&admins]) {
        gone.extend(record.removed_from(&state.view).map(String::from));
    }
    state.view.admins.extend(gone.into_iter().map(|name| (name, None)));
    Ok(())
}

/// Whoever has the backup key vouches for one token, which may then give up disks, or confirm the others.
/// Returns that token.
fn name_restorer(Backup(state): &mut Backup, file: &Path, session: &Session) -> Result<String> {
    let path = session.config.as_ref().ok_or_else(|| {
        exit::usage(
            "after this restore only your own admin token will work at first; \
             name its admin.toml with --config FILE or KEYFALL_CONFIG",
        )
    })?;
    let (config, admins) = (keyfall_node::read_toml::<ClientConfig>(path)?, Admins::load(file)?);
    let is_valid = |name: &&str| {
        let is_fit = |grant: Grant| {
            grant.role == Role::Admin && grant.expires_at.is_none_or(|end| end > Timestamp::now())
        };
        state.view.admins.get(*name).is_none_or(|known| known.as_deref() == admins.hash_of(name))
            && admins.grant_of(name).is_some_and(is_fit)
    };
    let name = admins.holder(config.token.trim()).filter(is_valid).with_context(|| {
        format!(
            "the token in {} is not in {}, or is withdrawn, expired or no admin's, or the backup has \
             another of its name. Add one under a new name with `keyfall \
             admin-token add`, deliver it to the voters, and give its file with --config",
            path.display(),
            file.display()
        )
    })?;
    let entry = admins.hash_of(name).map(String::from);
    state.view.restoration.confirmer =
        entry.clone().filter(|_| state.recovery.may_need_confirmation(&state.view));
    state.view.restoration.restorer = entry;
    if state.view.restoration.confirmer.is_none() {
        // Control must know of these to withdraw them, should it give up the only disk that did.
        for (name, entry) in admins.entries().filter(|it| !state.view.admins.contains_key(it.0)) {
            state.view.restoration.later_admins.entry(name.into()).or_insert_with(|| entry.into());
        }
    }
    Ok(config.token.to_string())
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
