//! A node that runs but cannot do its work. It stays so until a whole job has finished beside it.
//!
//! A job must finish, or name the node, within a minute. Nobody mends or evicts the node meanwhile.

use std::convert::Infallible;
use std::fs;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};
use rustix::process::Signal;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::inject::{cuts, draw_losses};
use super::{Kind, limps};
use crate::cluster::sickness::{CHANGES, HANG, LOOKUPS, READS, SYNCS, SickDisk};
use crate::cluster::{Node, disk, network};
use crate::context::{Context, SWEPT_TENANTS};
use crate::jobs::key_files::STRAY_MARK;
use crate::report::Problem;

const TIME_TO_NAME: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_TO_NOTICE: u32 = 10;
/// These name a node that is working, too.
const BLOCKERS_OF_PROGRESS: [&str; 3] = ["sweeping", "surveying", "paused"];

#[derive(Debug, Deserialize)]
struct Status {
    blockers: Vec<Blocker>,
}

#[derive(Debug, Deserialize)]
pub struct Blocker {
    kind: String,
    node: Option<String>,
    pub object: Option<serde_json::Value>,
    advice: String,
}

/// A cut link has two `victims`.
pub async fn inject(
    context: &Context<'_>,
    kind: Kind,
    victims: &[Node],
    rng: &mut SmallRng,
) -> Result<()> {
    let node = &victims[0];
    match kind {
        Kind::CutLink => {
            let one_way = rng.random();
            let (what, lost) = draw_losses(one_way, rng);
            context.note(format!("{} loses {what}, towards {}", node.name, victims[1].name));
            network::partition("link", &cuts(node, &victims[1], lost)).await?;
            await_job(context, victims).await;
            network::heal("link").await
        }
        Kind::PulledDisk => context.cluster.pull(node, await_job(context, victims).map(Ok)).await,
        Kind::StaysFull => {
            disk::fill(&node.data_dir, 0).await?;
            endure(context, node, keep_running(context, node)).await?;
            disk::free_space(&node.data_dir).await
        }
        Kind::StrayFile => add_stray_file(context, node, rng).await,
        _ if kind.is_limp() => {
            limps::during(context, kind, node, rng, await_job(context, victims)).await
        }
        _ => sicken_disk(context, kind, node, rng).await,
    }
}

async fn sicken_disk(
    context: &Context<'_>,
    kind: Kind,
    node: &Node,
    rng: &mut SmallRng,
) -> Result<()> {
    let (cluster, mut only_under) = (context.cluster, node.disk.map(|_| node.data_dir.clone()));
    let (calls, effect) = match kind {
        Kind::ReadsFail => (READS.into(), "error=EIO"),
        Kind::ReadsHang => (READS.into(), HANG),
        Kind::SyncsFail => (SYNCS.into(), "error=EIO"),
        Kind::SyncsHang => (SYNCS.into(), HANG),
        Kind::ReadOnly => (CHANGES.into(), "error=EROFS"),
        Kind::DiskGone => ([READS, CHANGES, LOOKUPS].join(","), "error=EIO"),
        Kind::UnreadableFile => {
            let (file, _) = disk::choose_file(&node.data_dir, rng).context("it has no file")?;
            context.note(format!("{} cannot be read", file.display()));
            only_under = Some(file);
            (format!("{READS},read,openat"), "error=EIO")
        }
        _ => bail!("{kind} is no sickness of a disk"),
    };
    restart_sometimes(context, node, rng).await?;
    endure(context, node, SickDisk { calls, effect, only_under }.afflict(cluster, node)).await?;
    match effect {
        HANG => cluster.signal(node, Signal::CONT).await.map(drop),
        // Mending such a disk takes a restart.
        _ => cluster.kill(node).await,
    }
}

/// Something that an operator or a tool has left beside the node's files.
async fn add_stray_file(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    let (sibling, _) = disk::choose_file(&node.data_dir, rng).context("it has no file")?;
    let stray = match rng.random_range(0..3) {
        0 => sibling.with_added_extension("bak"),
        1 => sibling.with_file_name("notes.txt"),
        _ => sibling.with_file_name("lost+found").join("#12"),
    };
    let mut junk = vec![0; 5000];
    rng.fill_bytes(&mut junk);
    junk[5000 - STRAY_MARK.len()..].copy_from_slice(STRAY_MARK);
    let incarnation = async || {
        let look = async || context.cluster.membership(node).await;
        context.eventually("`node list`", look).await.map(|member| member.incarnation)
    };
    let incarnation_before = incarnation().await?;
    fs::create_dir_all(stray.parent().context("a file has a folder")?)?;
    fs::write(&stray, &junk)?;
    context.note(format!("left {}", stray.display()));
    restart_sometimes(context, node, rng).await?;
    endure(context, node, keep_running(context, node)).await?;

    let is_kept = (disk::files(&node.data_dir).iter())
        .any(|(path, size)| *size == 5000 && fs::read(path).is_ok_and(|bytes| bytes == junk));
    // An evicted node erases all that it has.
    if !is_kept && incarnation().await? == incarnation_before {
        context.find(Problem::ErasedUnknown, format!("{} is gone", stray.display()));
    }
    if stray.try_exists()? {
        fs::remove_file(&stray)?;
    }
    if let Some(folder) = stray.parent().filter(|it| it.ends_with("lost+found"))
        && folder.try_exists()?
    {
        fs::remove_dir(folder)?;
    }
    Ok(())
}

/// A start reads what a running node has in memory.
async fn restart_sometimes(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    if rng.random_bool(0.4) {
        context.note(format!("{} starts on its sick disk", node.name));
        context.cluster.kill(node).await?;
    }
    Ok(())
}

/// As a service manager would.
pub async fn keep_running(context: &Context<'_>, node: &Node) -> Result<Infallible> {
    loop {
        // The node may well refuse to start.
        let _ = context.cluster.start(node).await;
        sleep(LOOK_EVERY).await;
    }
}

async fn endure(
    context: &Context<'_>,
    node: &Node,
    sickness: impl Future<Output = Result<Infallible>>,
) -> Result<()> {
    tokio::select! {
        Err(error) = sickness => Err(error),
        () = await_job(context, std::slice::from_ref(node)) => Ok(()),
    }
}

/// Returns once a job has begun and ended. One that takes too long ends the round by itself.
pub async fn await_job(context: &Context<'_>, sick: &[Node]) {
    let (jobs, name) = (|| context.report.lock().jobs, sick[0].full_name());
    let (goal, mut seen) = (jobs() + 2, jobs());
    // When a job last finished, or named the node; and for how many looks in a row it has.
    let (mut explained_at, mut looks_named) = (Instant::now(), 0);
    while seen < goal && context.winding_down.run_until_cancelled(sleep(LOOK_EVERY)).await.is_some()
    {
        let blockers = blockers(context).await;
        let naming = blockers.iter().find(|it| it.names_any(sick));
        looks_named = if naming.is_some() { looks_named + 1 } else { 0 };
        if naming.is_some() || jobs() > seen {
            (seen, explained_at) = (jobs(), Instant::now());
        } else if explained_at.elapsed() > TIME_TO_NAME {
            context.find(Problem::Unnamed, format!("{name} is sick, and jobs say {blockers:?}"));
            explained_at = Instant::now();
        }
        if let Some(Blocker { kind, advice, .. }) =
            naming.filter(|_| looks_named == LOOKS_TO_NOTICE)
        {
            context.note(format!("jobs name the sick node: {kind}: {advice}"));
            context.tally("sick nodes named", 1);
        }
    }
    context.tally("jobs that finished beside a sick node", (seen >= goal).into());
}

pub async fn blockers(context: &Context<'_>) -> Vec<Blocker> {
    let ask = async |tenant| context.cluster.cli.json::<Status>(&format!("status {tenant}")).await;
    let statuses = futures::future::join_all(SWEPT_TENANTS.map(ask)).await;
    statuses.into_iter().flatten().flat_map(|status| status.blockers).collect()
}

impl Blocker {
    fn names_any(&self, nodes: &[Node]) -> bool {
        !BLOCKERS_OF_PROGRESS.contains(&self.kind.as_str())
            && nodes.iter().any(|node| self.node.as_ref().is_some_and(|name| node.overlaps(name)))
    }
}
