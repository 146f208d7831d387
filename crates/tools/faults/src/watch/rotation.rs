//! Root keys and node certificates are replaced beside the faults. The other checks show any harm.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use tokio_util::sync::CancellationToken;

use crate::context::Context;
use crate::history::now_us;

/// Rare enough that some old disks still match their root key, and some do not.
const PAUSE_SECONDS: std::ops::Range<u64> = 2..30;

pub async fn rotate(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    let cluster = context.cluster;
    while super::pause(Duration::from_secs(rand::random_range(PAUSE_SECONDS)), stop).await {
        if rand::random() {
            // It fails if any key node is down, and the others have new root keys all the same.
            let everywhere = cluster.cli.run("root-key rotate").await.is_ok();
            context.note(format!("rotated root keys, on every key node: {everywhere}"));
            context.tally("rotations of root keys", 1);
            continue;
        }
        context.order("pki renew").await?;
        for node in cluster.nodes() {
            // The others read their certificates when they next start, or at a later renewal.
            if !context.was_hit(&node, now_us(), |_| true) {
                cluster.signal(&node, Signal::HUP).await?;
            }
        }
        context.note("renewed node certificates");
        context.tally("renewals of certificates", 1);
    }
    Ok(())
}
