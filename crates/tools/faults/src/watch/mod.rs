//! Promises that the clients' history cannot show. Each is watched beside the load, through the faults.

pub mod access;
pub mod access_log;
mod buckets;
pub mod copies;
mod garbage;
mod key_states;
mod large;
mod lifecycle;
mod members;
mod retention;
mod rotation;
mod schedule;
pub mod sealed;

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::context::Context;

pub use garbage::Overwritten;

/// Watches until `stop`.
pub async fn run(context: &Context<'_>, stop: &CancellationToken) -> Overwritten {
    let (overwritten, ..) = tokio::join!(
        garbage::overwrite(context),
        key_states::watch(context, stop),
        retention::watch(context, stop),
        sealed::watch(context, stop),
        unless_stuck(context, "access keys", access::watch(context, stop)),
        unless_stuck(context, "buckets", buckets::watch(context, stop)),
        unless_stuck(context, "large objects", large::watch(context, stop)),
        unless_stuck(context, "lifecycle rules", lifecycle::watch(context, stop)),
        unless_stuck(context, "members", members::watch(context, stop)),
        unless_stuck(context, "rotations", rotation::rotate(context, stop)),
        unless_stuck(context, "schedules", schedule::watch(context, stop)),
    );
    overwritten
}

/// Makes the buckets, before any fault.
pub async fn prepare(context: &Context<'_>) -> Result<()> {
    garbage::prepare(context).await?;
    retention::prepare(context).await?;
    access::prepare(context).await?;
    schedule::prepare(context).await?;
    buckets::prepare(context).await?;
    lifecycle::prepare(context).await
}

async fn unless_stuck(context: &Context<'_>, what: &str, watch: impl Future<Output = Result<()>>) {
    if let Err(error) = watch.await {
        context.give_up(format!("watching {what}: {error:#}")).await;
    }
}

/// Waits, and says whether to go on.
async fn pause(time: Duration, stop: &CancellationToken) -> bool {
    stop.run_until_cancelled(sleep(time)).await.is_some()
}
