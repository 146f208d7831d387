//! Starts that a node must refuse, leaving its disk as it was.

use std::time::Duration;

use anyhow::{Context as _, Result};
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

/// Leaves the node stopped, with its own disk.
pub async fn wrong_disk(context: &Context<'_>, node: &Node) -> Result<()> {
    let (cluster, own_disk) = (context.cluster, tempfile::tempdir_in(context.round.scratch_dir())?);
    let is_sound = |other: &Node| !context.was_hit(other, now_us(), |_| true);
    let other = cluster.nodes_of(node.role).into_iter().find(is_sound);
    let Some(other) = other.or_else(|| cluster.nodes().into_iter().find(is_sound)) else {
        return Ok(());
    };
    cluster.stop(node).await?;
    disk::copy(&node.data_dir, own_disk.path()).await?;
    // The other node runs, and may remove a file while it is being copied.
    context
        .eventually("a copy", async || disk::copy(&other.data_dir, &node.data_dir).await)
        .await?;
    confirm_refusal(context, node, &format!("on the disk of {}", other.name)).await?;
    disk::copy(own_disk.path(), &node.data_dir).await
}

/// The node is stopped before and after.
async fn confirm_refusal(context: &Context<'_>, node: &Node, how: &str) -> Result<()> {
    let (cluster, before) = (context.cluster, disk::digests(&node.data_dir)?);
    let outcome = cluster.start(node).await.map_err(|error| error.to_string());
    context.note(format!("started {} {how}: {outcome:?}", node.name));
    let deadline = Instant::now() + TIME_TO_REFUSE;
    while cluster.pid(node).await?.is_some() {
        if Instant::now() > deadline {
            context.find(Problem::WrongStart, format!("{} runs {how}", node.name));
            cluster.kill(node).await?;
        }
        sleep(Duration::from_millis(200)).await;
    }
    let after = disk::digests(&node.data_dir)?;
    let changed: Vec<_> =
        before.keys().filter(|path| after.get(*path) != before.get(*path)).take(5).collect();
    if !changed.is_empty() {
        context
            .find(Problem::ErasedUnknown, format!("a start {how} changed or erased {changed:?}"));
    }
    context.tally("starts that must be refused", 1);
    Ok(())
}
