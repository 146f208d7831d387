//! The cluster gives up no healthy node or disk. It would otherwise hide one that hangs, by evicting it.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio_util::sync::CancellationToken;

use crate::cluster::Membership;
use crate::context::Context;
use crate::history::now_us;
use crate::nemesis::Kind;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    while super::pause(LOOK_EVERY, stop).await {
        let since_us = now_us();
        // Control may have no leader.
        let Ok(members) = context.cluster.members().await else { continue };
        // These keep the node down for a while, with its sound disks.
        let stops_node = |kind: Kind| kind.swaps_disk() || kind == Kind::EmptyDisk;
        for disk in context.cluster.disks() {
            let mut lines = members.iter().flat_map(Membership::disks);
            let leaving = lines.find(|it| it.name == disk.full_name() && it.state != "member");
            ensure!(
                leaving.is_none()
                    || context.was_hit(&disk, since_us, |_| true)
                    || context.was_hit(&disk.whole(), since_us, stops_node),
                "no fault explains {leaving:?}"
            );
        }
    }
    Ok(())
}
