//! One backup folder is brought up to date through the faults. At the end every voter's disk is lost, and
//! the operator restores a backup from before the first job, and only then the right one.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::cluster::{KeyState, KeyVersion, Node, Role, disk, execute};
use crate::context::{ALL_TENANTS, Context, LOADED_TENANTS};
use crate::jobs::key_files;
use crate::report::Problem;

const BACKUP_EVERY: Duration = Duration::from_secs(2);
const FIRST: &str = "first";
const NEWEST: &str = "newest";
/// Far longer than a job takes, and than `evict_after`.
const TIME_UNDER_OLD_CONTROL: Duration = Duration::from_secs(30);

pub struct Backup<'a> {
    context: &'a Context<'a>,
    pub folder: PathBuf,
    key: PathBuf,
}

impl<'a> Backup<'a> {
    pub fn named(context: &'a Context<'a>, name: &str) -> Self {
        let folder = context.round.dir.join(format!("backup-{name}"));
        Self { context, key: folder.with_extension("key"), folder }
    }

    pub async fn create(&self, voter: &Node) -> Result<()> {
        self.run("backup create", voter, &self.key).await
    }

    /// Otherwise every later job would wait for this folder to be updated.
    pub async fn forget(&self) -> Result<()> {
        let cli = &self.context.cluster.cli;
        let known: Vec<serde_json::Value> = cli.json("backup list").await?;
        let name = self.folder.file_name().unwrap_or_default();
        let places = known.iter().filter_map(|backup| backup["place"].as_str());
        for place in places.filter(|place| Path::new(place).ends_with(name)) {
            execute(cli.command("backup forget").arg(place)).await?.success()?;
        }
        Ok(())
    }

    pub async fn restore(&self, voter: &Node, options: &str) -> Result<()> {
        self.run(&format!("backup restore {options}"), voter, &self.key).await
    }

    /// The medium with the backup key is not mounted.
    pub async fn confirm_refusal_without_key(&self, voter: &Node) -> Result<()> {
        let mount_point = tempfile::tempdir_in(self.context.round.scratch_dir())?;
        let before = disk::digests(&self.folder)?;
        let outcome = self.run("backup create", voter, &mount_point.path().join("key")).await;
        if outcome.is_ok() || disk::digests(&self.folder)? != before {
            let detail = format!("a backup was changed without its key: {outcome:?}");
            self.context.find(Problem::BadBackup, detail);
        }
        Ok(())
    }

    async fn run(&self, line: &str, voter: &Node, key: &Path) -> Result<()> {
        let mut command = self.context.cluster.cli.command(line);
        command.arg(&self.folder).arg("--node").arg(voter.config()).arg("--backup-key").arg(key);
        execute(&mut command).await?.success().map(drop)
    }

    fn has(&self, key: &KeyVersion) -> bool {
        !key_files::find_in(&self.folder, std::slice::from_ref(&key.fingerprint)).is_empty()
    }

    /// The backup must then have each key that was live throughout, and none that was destroyed before.
    async fn refresh(&self) -> Result<()> {
        let (context, voter) = (self.context, any_voter(self.context)?);
        let before = every_key(context).await?;
        self.create(&voter).await?;
        let after = every_key(context).await?;
        for key in before {
            let is_live = after
                .iter()
                .any(|it| it.fingerprint == key.fingerprint && it.state != KeyState::Destroyed);
            if self.has(&key) && key.state == KeyState::Destroyed {
                context.find(Problem::KeyKept, format!("a backup from {} has {key:?}", voter.name));
            } else if is_live && !self.has(&key) {
                let detail = format!("a backup from {} lacks {key:?}", voter.name);
                context.find(Problem::BadBackup, detail);
            }
        }
        context.tally("backups", 1);
        Ok(())
    }

    /// As "Restoring every key node" in `docs/disasters.md` has it.
    async fn restore_every_voter(&self) -> Result<()> {
        let (context, cluster) = (self.context, self.context.cluster);
        context.note(format!("restoring every voter from {}", self.folder.display()));
        cluster.cli.run("dev down").await?;
        for voter in cluster.nodes_of(Role::Key) {
            disk::empty(&voter.data_dir)?;
            self.restore(&voter, "--control").await?;
        }
        for role in [Role::Key, Role::Learner, Role::Storage] {
            for node in cluster.nodes_of(role) {
                cluster.start(&node).await?;
            }
        }
        Ok(())
    }
}

/// Before any job.
pub async fn prepare(context: &Context<'_>) -> Result<()> {
    match context.round.options.backups {
        true => Backup::named(context, FIRST).refresh().await,
        false => Ok(()),
    }
}

/// Asks any voter, healthy or not. The command may fail, but must not succeed wrongly.
pub async fn keep_up_to_date(context: &Context<'_>, stop: &CancellationToken) {
    while context.round.options.backups
        && stop.run_until_cancelled(sleep(BACKUP_EVERY)).await.is_some()
    {
        if let Err(error) = Backup::named(context, NEWEST).refresh().await {
            context.note(format!("no backup: {error:#}"));
            context.tally("backups that failed", 1);
        }
    }
}

/// Needs a cluster that is healthy and has no job. Returns whether it serves again.
pub async fn lose_every_voter(context: &Context<'_>) -> bool {
    let newest = Backup::named(context, NEWEST);
    let restore = async {
        context.eventually("a last backup", async || newest.refresh().await).await?;
        context.is_restoring.store(true, Ordering::Relaxed);
        try_first_backup(context, &newest).await?;
        newest.restore_every_voter().await?;
        // The old control made a version that no backup has. Its tenant cannot write, but every node must settle.
        for node in context.cluster.nodes() {
            let settles = async || {
                let member = context.cluster.membership(&node).await?;
                ensure!(
                    member.up && member.state == "member" && member.settled,
                    "it is {member:?}"
                );
                Ok(())
            };
            context
                .eventually(&format!("{} to settle without the lost key", node.name), settles)
                .await?;
        }
        let reprotect = async || context.cluster.cli.run(&reprotect_again()).await.map(drop);
        context.eventually("a job past the lost version", reprotect).await?;
        context.is_restoring.store(false, Ordering::Relaxed);
        crate::nemesis::await_every_node(context).await
    };
    match restore.await {
        Ok(()) => {
            context.tally("restores", 1);
            true
        }
        Err(error) => {
            context.find(Problem::BadBackup, format!("{error:#}"));
            context.note_status().await;
            crate::round::read_back(context).await;
            false
        }
    }
}

/// That control has none of the keys that the data is under. It must say so, certify nothing and spoil nothing.
async fn try_first_backup(context: &Context<'_>, newest: &Backup<'_>) -> Result<()> {
    let (cli, mut needed) = (&context.cluster.cli, every_key(context).await?);
    needed.retain(|key| key.state != KeyState::Destroyed);
    if let Err(error) = Backup::named(context, FIRST).restore_every_voter().await {
        context.note(format!("the first backup was refused: {error:#}"));
        return Ok(());
    }
    context.eventually("the old control", async || find_leader(context).await).await?;
    let line = reprotect_again();
    let certifies = async {
        while cli.run(&line).await.is_err() {
            sleep(BACKUP_EVERY).await;
        }
    };
    if timeout(TIME_UNDER_OLD_CONTROL, certifies).await.is_ok() {
        context.find(Problem::FalseSuccess, format!("`{line}` certified data that no key opens"));
    }
    let status = execute(&mut cli.command("status --json")).await?;
    if !status.printed().contains("key-lost") {
        context.find(Problem::BadBackup, format!("an old control says: {}", status.printed()));
    }
    let refreshed = newest.create(&any_voter(context)?).await;
    let lost: Vec<_> = needed.iter().filter(|key| !newest.has(key)).collect();
    ensure!(lost.is_empty(), "an old control erased {lost:?} from a newer backup: {refreshed:?}");
    context.tally("restores of an old backup", 1);
    Ok(())
}

/// No backup is kept current meanwhile, and a sweep that waited for one would prove nothing.
fn reprotect_again() -> String {
    format!("reprotect {} --again --without-backup --yes", LOADED_TENANTS[0])
}

/// A backup waits for all its voters. If one has been replaced since, `status` names the way out.
async fn find_leader(context: &Context<'_>) -> Result<()> {
    let (cluster, voters) = (context.cluster, context.cluster.nodes_of(Role::Key));
    let status = execute(&mut cluster.cli.command("status")).await?;
    let voters_ever = cluster.nodes_ever().into_iter().filter(|node| node.role == Role::Key);
    let advice = format!("node skip-recovery {}", voters[0].name);
    if voters_ever.count() > voters.len() && status.printed().contains(&advice) {
        cluster.cli.run(&format!("{advice} --yes")).await?;
        context.tally("restores past a retired voter", 1);
    }
    status.success().map(drop)
}

fn any_voter(context: &Context<'_>) -> Result<Node> {
    let voters = context.cluster.nodes_of(Role::Key);
    voters.choose(&mut rand::rng()).cloned().context("there is no voter")
}

async fn every_key(context: &Context<'_>) -> Result<Vec<KeyVersion>> {
    let lists = futures::future::try_join_all(ALL_TENANTS.map(|tenant| context.keys(tenant)));
    Ok(lists.await?.concat())
}
