//! Promises that the clients' history cannot show. Each is watched beside the load, through the faults.

mod garbage;
mod key_states;
mod retention;

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::context::Context;

pub use garbage::Overwritten;

/// Watches until `stop`.
pub async fn run(context: &Context<'_>, stop: &CancellationToken) -> Overwritten {
    let (overwritten, (), ()) = tokio::join!(
        garbage::overwrite(context),
        key_states::watch(context, stop),
        retention::watch(context, stop)
    );
    overwritten
}

/// Makes the buckets, before any fault.
pub async fn prepare(context: &Context<'_>) -> Result<()> {
    garbage::prepare(context).await?;
    retention::prepare(context).await
}

/// Waits, and says whether to go on.
async fn pause(time: Duration, stop: &CancellationToken) -> bool {
    stop.run_until_cancelled(sleep(time)).await.is_some()
}
