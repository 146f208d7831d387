//! One backup folder is brought up to date through the faults, and at the end replaces every voter's disk.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result};
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cluster::{KeyState, KeyVersion, Node, Role, disk, execute};
use crate::context::{ALL_TENANTS, Context};
use crate::jobs::key_files;
use crate::report::Problem;

const BACKUP_EVERY: Duration = Duration::from_secs(2);

/// Asks any voter, healthy or not. The command may fail, but must not succeed wrongly.
pub async fn keep_up_to_date(context: &Context<'_>, stop: &CancellationToken) {
    while context.round.options.backups
        && stop.run_until_cancelled(sleep(BACKUP_EVERY)).await.is_some()
    {
        if let Err(error) = back_up(context).await {
            context.note(format!("no backup: {error:#}"));
            context.tally("backups that failed", 1);
        }
    }
}

/// Needs a cluster that is healthy and has no job. Returns whether it serves again.
pub async fn restore_every_voter(context: &Context<'_>) -> bool {
    let cluster = context.cluster;
    let restore = async {
        context.eventually("a last backup", async || back_up(context).await).await?;
        context.note("restoring every voter");
        context.is_restoring.store(true, Ordering::Relaxed);
        cluster.cli.run("dev down").await?;
        for voter in cluster.nodes_of(Role::Key) {
            disk::empty(&voter.data_dir)?;
            run(context, "backup restore --control", &voter).await?;
        }
        for role in [Role::Key, Role::Learner, Role::Storage] {
            for node in cluster.nodes_of(role) {
                cluster.start(&node).await?;
            }
        }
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
            false
        }
    }
}

/// The backup must then have each key that was live throughout, and none that was destroyed before.
async fn back_up(context: &Context<'_>) -> Result<()> {
    let voters = context.cluster.nodes_of(Role::Key);
    let voter = voters.choose(&mut rand::rng()).context("there is no voter")?;
    let before = every_key(context).await?;
    run(context, "backup create", voter).await?;
    let after = every_key(context).await?;
    for key in before {
        let is_held = !key_files::find_in(&folder(context), std::slice::from_ref(&key.fingerprint))
            .is_empty();
        let is_live = after
            .iter()
            .any(|it| it.fingerprint == key.fingerprint && it.state != KeyState::Destroyed);
        if is_held && key.state == KeyState::Destroyed {
            context.find(Problem::KeyKept, format!("a backup from {} has {key:?}", voter.name));
        } else if is_live && !is_held {
            context.find(Problem::BadBackup, format!("a backup from {} lacks {key:?}", voter.name));
        }
    }
    context.tally("backups", 1);
    Ok(())
}

async fn every_key(context: &Context<'_>) -> Result<Vec<KeyVersion>> {
    let lists = futures::future::try_join_all(ALL_TENANTS.map(|tenant| context.keys(tenant)));
    Ok(lists.await?.concat())
}

async fn run(context: &Context<'_>, line: &str, voter: &Node) -> Result<()> {
    let mut command = context.cluster.cli.command(line);
    command.arg(folder(context)).arg("--node").arg(voter.config());
    command.arg("--backup-key").arg(context.round.dir.join("backup.key"));
    execute(&mut command).await?.success().map(drop)
}

fn folder(context: &Context<'_>) -> PathBuf {
    context.round.dir.join("backup")
}
