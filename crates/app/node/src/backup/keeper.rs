//! A voter keeps its backup current. No order waits for it, but sweeps do.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use keyfall_audit::Audit;
use keyfall_control::state::{Backup, KEEPER_ACTOR};
use keyfall_disk::{Format, Threads};
use keyfall_keys::{BackupKey, KeyName, KeyRing, KeySource, PublicKey};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::operator::{
    BackupHealth, BackupStep, Changes, CheckCurrent, KeptBackup, ListBackups, Order, RecordBackup,
};
use keyfall_types::Fingerprint;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::schedule::Schedule;
use super::{AuditPass, Folder, Updated, belongs_to_a_node, place, refuse_copy_on_write};
use crate::{Node, NodeConfig};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RELEASE_RETRY: Duration = Duration::from_secs(1);
const SLOW_AFTER: Duration = Duration::from_secs(30);
/// Not that of the data directory, so a backup that hangs does not make the node sick.
const BACKUP_DISK: u8 = 1;
/// Each renewal of the lease carries it.
const MAX_CAUSE_CHARS: usize = 1000;

const USE_A_BACKUP_KEY: &str = "which a rotation erases; make a backup key with `keyfall backup \
                                public-key`, and give a new `backup.dir`";

/// `None` unless the node is a voter.
pub(crate) async fn keep_current(
    config: &NodeConfig,
    node: &Node,
    net: &Net,
) -> Result<Option<AbortOnDropHandle<()>>> {
    let (Node::Key(parts), Some(control)) = (node, node.control()) else { return Ok(None) };
    let Some(backup) = &config.backup else {
        let release = release_backups(parts.member.clone(), config.name.clone(), false);
        return Ok(Some(AbortOnDropHandle::new(tokio::spawn(release))));
    };
    ensure!(
        !parts.ring.has_root_key(backup.public_key.fingerprint).await,
        "`backup.public_key` belongs to this node's root key, {USE_A_BACKUP_KEY}"
    );
    // Voters may share a volume whose locks do not reach from one host to another.
    let dir = backup.dir.join(&config.name);
    let keeper = Keeper {
        place: place(config, &dir),
        dir,
        node: Arc::new(config.clone()),
        public_key: backup.public_key,
        is_key_apart: AtomicBool::new(false),
        net: net.clone(),
        member: parts.member.clone(),
        ring: parts.ring.clone(),
        audit: parts.audit.clone(),
        thread: Threads::new("backup", 1, || keyfall_disk::work_for_disk(BACKUP_DISK))?,
    };
    Ok(Some(AbortOnDropHandle::new(tokio::spawn(keeper.run(control.changes())))))
}

/// Tells control that this voter will update no backup. It is failing, or has no `[backup]` table.
async fn release_backups(member: Member, name: String, has_table: bool) {
    let release = async || {
        for backup in member.call_control(ListBackups).await? {
            let step = match backup.has_keeper && !has_table {
                true => Some(BackupStep::LeaveToOperator(())),
                false => backup.automatic.then_some(BackupStep::Keep(false)),
            };
            if let Some(step) = step.filter(|_| backup.place.starts_with(&format!("{name}:"))) {
                record(&member, &name, backup.place, step, None).await?;
            }
        }
        anyhow::Ok(())
    };
    while release().await.is_err() {
        sleep(RELEASE_RETRY).await;
    }
}

async fn record(
    member: &Member,
    voter: &str,
    place: String,
    step: BackupStep,
    key: Option<Fingerprint>,
) -> Result<()> {
    let order = Order::by(format!("{KEEPER_ACTOR}{voter}"));
    Ok(member.call_control(RecordBackup { order, place, step, key }).await?)
}

struct Keeper {
    node: Arc<NodeConfig>,
    dir: PathBuf,
    place: String,
    public_key: PublicKey,
    /// Every key node has said that the backup key is not its root key.
    is_key_apart: AtomicBool,
    net: Net,
    member: Member,
    ring: KeyRing,
    audit: Audit,
    thread: Threads,
}

impl Keeper {
    async fn run(self, changes: impl Fn() -> Changes) {
        self.report(BackupHealth::Working);
        let (mut schedule, mut tried_in) = (Schedule::new(Instant::now()), self.member.view());
        self.audit.erase_only_archived_in(tried_in.clone());
        loop {
            // Control would refuse the update, which is no fault of this backup.
            _ = self.member.watch().wait_for(|view| !view.restoration.awaits_disks).await;
            let (changes, began) = (changes(), Instant::now());
            let view = self.member.view();
            let has_new_archive = view.archived_chains != tried_in.archived_chains;
            let last_chance = has_new_archive.then_some(AuditPass::NewEntries);
            if let Some(pass) = schedule.due(changes, began).or(last_chance) {
                let mut update = pin!(self.update(pass, schedule.take_checked_keys(began)));
                let outcome = timeout(SLOW_AFTER, &mut update).await;
                // The audit's disk may be filling, so it waits for only one try.
                self.audit.erase_only_archived_in(view.clone());
                tried_in = view;
                let outcome = match outcome {
                    Ok(outcome) => outcome,
                    // It may yet end, so control hears of no failure.
                    Err(_) => {
                        if schedule.failures < 2 {
                            self.report(BackupHealth::Slow);
                        }
                        update.await
                    }
                };
                let now = Instant::now();
                let outcome = outcome.inspect(|_| schedule.note_pass(pass, now));
                let lacks_only_lost_keys =
                    outcome.as_ref().is_ok_and(Updated::lacks_only_lost_keys);
                match outcome.and_then(|updated| updated.check_whole().map(|()| updated.live_keys))
                {
                    Ok(keys) => {
                        schedule.checked_keys = keys;
                        schedule.note_success(changes, began, now);
                        self.report(BackupHealth::Working);
                        self.announce_keeping().await;
                    }
                    // The folder still takes each new key, so one tenant's loss exposes no other.
                    Err(error) if lacks_only_lost_keys => {
                        schedule.note_lost_keys(changes, now);
                        self.report(BackupHealth::Failing(self.log_failure(&error)));
                        self.announce_keeping().await;
                    }
                    Err(error) => {
                        schedule.note_failure(now);
                        self.report_failure(&error, schedule.failures).await;
                    }
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn announce_keeping(&self) {
        if let Err(error) = self.record_keeping().await {
            tracing::warn!(%error, "cannot tell control that the backup works");
        }
    }

    async fn record_keeping(&self) -> Result<()> {
        let known = self.member.call_control(ListBackups).await?;
        if !known.iter().any(|it| it.place == self.place && it.automatic) {
            self.record(BackupStep::Keep(true)).await?;
        }
        Ok(())
    }

    fn log_failure(&self, error: &anyhow::Error) -> String {
        let cause = String::from_iter(format!("{error:#}").chars().take(MAX_CAUSE_CHARS));
        tracing::warn!(place = self.place, cause, "cannot update the backup");
        cause
    }

    async fn report_failure(&self, error: &anyhow::Error, failures: u32) {
        let cause = self.log_failure(error);
        // One try may fail only because a new key is still on its way to this node.
        if failures > 1 {
            self.report(BackupHealth::Failing(cause));
            release_backups(self.member.clone(), self.node.name.clone(), true).await;
        }
    }

    fn report(&self, health: BackupHealth) {
        let backup = KeptBackup { place: self.place.clone(), health };
        self.member.update_load(|load| load.backup = Some(backup));
    }

    async fn update(&self, pass: AuditPass, checked: BTreeSet<KeyName>) -> Result<Updated> {
        // A restored control may have yet to learn of keys that the folder has.
        let is_current = self.member.call_control(CheckCurrent).await;
        is_current.context("control is not ready")?;
        self.check_key_is_apart().await?;
        let (began, node, dir) = (Instant::now(), self.node.clone(), self.dir.clone());
        let (ring, public_key) = (self.ring.clone(), self.public_key);
        let open = async move || {
            let folder = lock(&node, dir.clone())?;
            // Control must not take a wrong key for this folder's.
            BackupKey::Public(public_key, &BTreeSet::new()).fingerprint_for(&dir).await?;
            Ok(folder)
        };
        let folder = self.apart(open).await?;
        self.record(BackupStep::Begin).await?;
        let state = self.member.read_control_state().await?;
        let update = async move || {
            let (backup, key) = (Backup::decode(&state)?, BackupKey::Public(public_key, &checked));
            Ok((folder.update(backup, KeySource::Ring(&ring), key, pass).await?, folder))
        };
        let (updated, _locked) = self.apart(update).await?;
        if let Some(step) = updated.step {
            self.record(step).await?;
        }
        let (keys, erased_keys) = (updated.live_keys.len(), updated.erased_keys);
        let took_ms = began.elapsed().as_millis() as u64;
        tracing::info!(place = self.place, keys, erased_keys, took_ms, "updated the backup");
        Ok(updated)
    }

    async fn check_key_is_apart(&self) -> Result<()> {
        if !self.is_key_apart.load(Ordering::Relaxed) {
            let found =
                keyfall_admin::root_key_use(&self.net, &self.member, self.public_key.fingerprint)
                    .await;
            if let Some(node) = found.node {
                bail!("`backup.public_key` belongs to the root key of {node}, {USE_A_BACKUP_KEY}");
            }
            self.is_key_apart.store(found.all_answered, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn record(&self, step: BackupStep) -> Result<()> {
        let key = Some(self.public_key.fingerprint);
        record(&self.member, &self.node.name, self.place.clone(), step, key).await
    }

    /// The folder may hang, and must then hold no thread that the node needs.
    async fn apart<T: Send + 'static>(
        &self,
        work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let run = || {
            tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(work())
        };
        self.thread.handle().spawn_blocking(run).await?
    }
}

fn lock(node: &NodeConfig, dir: PathBuf) -> Result<Folder> {
    // To make it would hide that its volume is not mounted.
    let parent = dir.parent().expect("the node's name was added");
    ensure!(parent.is_dir(), "there is no folder {}; mount or make it", parent.display());
    ensure!(!belongs_to_a_node(&dir, node)?, "keep `backup.dir` apart from data directories");
    if !node.backup.as_ref().is_some_and(|backup| backup.allow_copy_on_write) {
        refuse_copy_on_write(&dir, "set `backup.allow_copy_on_write = true`")?;
    }
    Folder::lock(node, &dir)
}
