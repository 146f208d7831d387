//! Starts that a node must refuse, leaving its disk as it was.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::{Kind, recover};
use crate::cluster::{Node, disk};
use crate::context::Context;
use crate::history::now_us;
use crate::report::Problem;

/// A node listens before it opens its disk, so `dev start` may succeed for one that is about to refuse.
const TIME_TO_REFUSE: Duration = Duration::from_secs(15);

/// The released binary, on the disk of a cluster whose format has risen beyond it.
pub async fn wrong_binary(context: &Context<'_>, node: &Node) -> Result<()> {
    let cluster = context.cluster;
    let released = context.round.options.released.as_deref().context("it needs --released")?;
    cluster.stop(node).await?;
    cluster.install(node, released);
    confirm_refusal(context, node, "with the released binary").await?;
    cluster.install(node, &context.round.keyfall);
    recover(context, node, Kind::Stop).await
}

/// The disk is another node's, or another of its own. Leaves the node stopped, with the right one.
pub async fn wrong_disk(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    let (cluster, own_disk) = (context.cluster, tempfile::tempdir_in(context.round.scratch_dir())?);
    let is_sound = |other: &Node| !context.was_hit(other, now_us(), |_| true);
    let other = cluster.nodes_of(node.role).into_iter().find(is_sound);
    let Some(other) = other.or_else(|| cluster.nodes().into_iter().find(is_sound)) else {
        return Ok(());
    };
    let owner = if node.disk.is_some() && rng.random() { node.whole() } else { other };
    let others = owner.disks().into_iter().filter(|it| it.data_dir != node.data_dir);
    let other = others.choose(rng).context("it has a disk")?;
    cluster.stop(node).await?;
    disk::copy(&node.data_dir, own_disk.path()).await?;
    // The other node runs, and may remove a file while it is being copied.
    context
        .eventually("a copy", async || disk::copy(&other.data_dir, &node.data_dir).await)
        .await?;
    confirm_refusal(context, node, &format!("on the disk of {}", other.full_name())).await?;
    disk::copy(own_disk.path(), &node.data_dir).await
}

/// The node is stopped before and after. One that refuses a single disk runs on, and logs that.
async fn confirm_refusal(context: &Context<'_>, node: &Node, how: &str) -> Result<()> {
    let (cluster, before, refusals_before) = (context.cluster, digests(node)?, refusals(node)?);
    let outcome = cluster.start(node).await.map_err(|error| error.to_string());
    context.note(format!("started {} {how}: {outcome:?}", node.full_name()));
    let deadline = Instant::now() + TIME_TO_REFUSE;
    while cluster.pid(node).await?.is_some() {
        if node.disk.is_some() && refusals(node)? > refusals_before {
            cluster.kill(node).await?;
        } else if Instant::now() > deadline {
            context.find(Problem::WrongStart, format!("{} runs {how}", node.full_name()));
            cluster.kill(node).await?;
        }
        sleep(Duration::from_millis(200)).await;
    }
    let after = digests(node)?;
    let changed: Vec<_> =
        before.keys().filter(|path| after.get(*path) != before.get(*path)).take(5).collect();
    if !changed.is_empty() {
        context
            .find(Problem::ErasedUnknown, format!("a start {how} changed or erased {changed:?}"));
    }
    context.tally("starts that must be refused", 1);
    Ok(())
}

fn digests(node: &Node) -> Result<BTreeMap<PathBuf, [u8; 16]>> {
    let mut digests = BTreeMap::new();
    for Node { data_dir, .. } in node.disks() {
        digests.extend(disk::digests(&data_dir)?);
    }
    Ok(digests)
}

fn refusals(disk: &Node) -> Result<usize> {
    let refusal = format!("cannot use {} as", disk.data_dir.display());
    Ok(String::from_utf8_lossy(&std::fs::read(&disk.log)?).matches(&refusal).count())
}
