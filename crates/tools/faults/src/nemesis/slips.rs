//! An operator's slips with disks, backups and clocks. Each may cost time, and nothing else.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::{join_all, try_join_all};
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::sleep;

use super::Kind;
use super::inject::draw_outage;
use crate::backups::Backup;
use crate::cluster::{Node, Role, disk};
use crate::context::{Context, SIDE_TENANT};
use crate::jobs::{CANARY_BUCKET, SideJob, await_sweep_of_every_tenant};
use crate::record::fresh_body;
use crate::report::Problem;

/// The nodes start once on the empty folders beneath their mounts, and are left stopped with their disks back.
pub async fn miss_mounts(context: &Context<'_>, nodes: &[Node], rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    let end = async |node, cleanly| {
        if cleanly { cluster.stop(node).await } else { cluster.kill(node).await }
    };
    let cleanly = rng.random();
    try_join_all(nodes.iter().map(|node| end(node, cleanly))).await?;
    let disks = Vec::from_iter(nodes.iter().flat_map(Node::disks));
    let places = try_join_all(disks.iter().map(|disk| take_disk(context, disk))).await?;
    // A node may refuse to start so.
    join_all(nodes.iter().map(|node| cluster.start(node))).await;
    sleep(draw_outage(rng) + Duration::from_secs(1)).await;
    let cleanly = rng.random();
    try_join_all(nodes.iter().map(|node| end(node, cleanly))).await?;
    for (disk, real_disk) in disks.iter().zip(places) {
        put_back(context, disk, real_disk).await?;
    }
    Ok(())
}

/// By then every Raft group lists the stand-in, and no voter can recover without an answer for it.
pub async fn mount_late(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    let cluster = context.cluster;
    super::await_every_node(context).await?;
    cluster.stop(node).await?;
    let real_disk = take_disk(context, node).await?;
    super::recover(context, node, Kind::EmptyDisk).await?;
    let restart = async {
        cluster.cut_power().await?;
        put_back(context, node, real_disk).await?;
        sleep(draw_outage(rng)).await;
        super::await_every_node(context).await
    };
    super::during(context, Kind::RestartAll, "restart-all", &cluster.nodes(), restart).await
}

async fn put_back(context: &Context<'_>, node: &Node, real_disk: PathBuf) -> Result<()> {
    if node.role != Role::Storage {
        // It stays hidden beneath the mount, with whatever keys it was given.
        take_disk(context, node).await?;
    }
    context.absent_disks.lock().remove(&real_disk);
    disk::copy(&real_disk, &node.data_dir).await?;
    Ok(std::fs::remove_dir_all(real_disk)?)
}

/// Leaves the stopped node an empty data directory, and says where its files are now.
async fn take_disk(context: &Context<'_>, node: &Node) -> Result<PathBuf> {
    let place = tempfile::tempdir_in(context.round.scratch_dir())?.keep();
    disk::copy(&node.data_dir, &place).await?;
    disk::empty(&node.data_dir)?;
    context.absent_disks.lock().insert(place.clone(), node.full_name());
    Ok(place)
}

/// A node that is evicted erases its disk when it returns, so an eviction that is wrongly allowed loses data.
pub async fn evict_hastily(
    context: &Context<'_>,
    nodes: &[Node],
    rng: &mut SmallRng,
) -> Result<()> {
    let cluster = context.cluster;
    for node in nodes {
        cluster.kill(node).await?;
        sleep(draw_outage(rng) / 2).await;
        let outcome = cluster.cli.run(&format!("node evict {} --yes", node.name)).await;
        context.note(format!(
            "evicting {}: {:?}",
            node.name,
            outcome.map(drop).map_err(|it| it.to_string())
        ));
    }
    sleep(draw_outage(rng)).await;
    for node in nodes {
        cluster.start(node).await?;
    }
    sleep(draw_outage(rng)).await;
    for node in nodes {
        context.order(&format!("node resume {}", node.name)).await?;
    }
    Ok(())
}

/// One voter gets a backup that is some jobs old, while the others are sound. Any of this may be refused.
pub async fn restore_old_backup(
    context: &Context<'_>,
    voter: &Node,
    rng: &mut SmallRng,
) -> Result<()> {
    let backup = Backup::named(context, "forgotten");
    if !backup.folder.try_exists()? {
        context.eventually("a backup", async || backup.create(voter).await).await?;
        context.eventually("`backup forget`", async || backup.forget().await).await?;
        await_sweep_of_every_tenant(context).await;
    }
    backup.confirm_refusal_without_key(voter).await?;
    context.cluster.stop(voter).await?;
    let (options, empties) =
        [("", false), ("--control", false), ("--control", true)][rng.random_range(0..3)];
    if empties {
        disk::empty(&voter.data_dir)?;
    }
    let outcome = backup.restore(voter, options).await.map_err(|error| error.to_string());
    context
        .note(format!("restored {} with `{options}`, emptied: {empties}: {outcome:?}", voter.name));
    Ok(())
}

/// With all these disks full, no node may end, and reads, deletes and a whole job must go on.
pub async fn fill_disks(context: &Context<'_>, nodes: &[Node], rng: &mut SmallRng) -> Result<()> {
    let (cluster, disks) = (context.cluster, Vec::from_iter(nodes.iter().flat_map(Node::disks)));
    let mut job = SideJob::prepare(context, rng).await?;
    let client = || context.client(SIDE_TENANT);
    let put = async || Ok(client().put(CANARY_BUCKET, "doomed", fresh_body(2000)).await?);
    context.eventually("a write", put).await?;
    try_join_all(disks.iter().map(|it| disk::fill(&it.data_dir, 0))).await?;
    let carry_on = async {
        sleep(draw_outage(rng)).await;
        job.revoke_while_paused().await?;
        job.read().await?;
        let delete = async || Ok(client().delete(CANARY_BUCKET, "doomed", None).await?);
        context.eventually("a delete", delete).await?;
        job.finish().await
    };
    let outcome = carry_on.await;
    for node in &disks {
        if cluster.pid(node).await?.is_none() {
            context.find(Problem::Disruption, format!("{} ended on a full disk", node.name));
        }
        disk::free_space(&node.data_dir).await?;
    }
    context.destroyed.lock().extend(outcome.context("with the disks full")?);
    Ok(())
}
