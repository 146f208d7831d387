//! The cluster gives up no healthy node. It would otherwise hide one that hangs, by evicting it.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio_util::sync::CancellationToken;

use crate::context::Context;
use crate::history::now_us;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    while super::pause(LOOK_EVERY, stop).await {
        let since_us = now_us();
        // Control may have no leader.
        let Ok(members) = context.cluster.members().await else { continue };
        for node in context.cluster.nodes() {
            let leaving = members.iter().find(|it| it.name == node.name && it.state != "member");
            ensure!(
                leaving.is_none() || context.was_hit(&node, since_us, |_| true),
                "no fault explains {leaving:?}"
            );
        }
    }
    Ok(())
}
