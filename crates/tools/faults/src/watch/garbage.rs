//! Overwritten data leaves the disks, with no job to rewrite them.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::Instant;

use crate::cluster::Role;
use crate::context::{Context, NEVER_SWEPT_TENANT};
use crate::history::now_us;
use crate::nemesis::Kind;
use crate::record::fresh_body;
use crate::report::Problem;

const BUCKET: &str = "overwritten";
const OBJECT_BYTES: u64 = 128 << 10;
const WRITE_EVERY: Duration = Duration::from_millis(200);
/// The writes end this long before the round, so that their grace period does not prolong it.
const QUIET_END: Duration = Duration::from_secs(60);
/// The live object, and dead space that is too little to be worth compacting.
const SLACK_BYTES_PER_DISK: u64 = 2 << 20;
/// Three copies, in segments that may be a third dead.
const MOST_DISK_BYTES_PER_OBJECT: u64 = OBJECT_BYTES * 5;

#[derive(Default)]
pub struct Overwritten {
    acknowledged: u64,
    /// A range whose clock is ahead keeps what it releases until that time has come.
    under_false_clocks: u64,
}

pub async fn prepare(context: &Context<'_>) -> Result<()> {
    Ok(context.client(NEVER_SWEPT_TENANT).create_bucket(BUCKET).await?)
}

pub async fn overwrite(context: &Context<'_>) -> Overwritten {
    let end = Instant::now() + context.round.options.duration.saturating_sub(QUIET_END);
    let mut overwritten = Overwritten::default();
    while Instant::now() < end && super::pause(WRITE_EVERY, &context.winding_down).await {
        let (since_us, body) = (now_us(), fresh_body(OBJECT_BYTES as usize));
        let outcome = context.client(NEVER_SWEPT_TENANT).put(BUCKET, "object", body).await;
        overwritten.acknowledged += u64::from(outcome.is_ok());
        let nodes = context.cluster.nodes_of(Role::Storage);
        overwritten.under_false_clocks += u64::from(
            nodes.iter().any(|node| context.was_hit(node, since_us, Kind::falsifies_clock)),
        );
    }
    overwritten
}

impl Overwritten {
    pub async fn check_disks(&self, context: &Context<'_>) {
        if context.round.options.reprotect_all {
            // The jobs would hide a failure to collect.
            return;
        }
        let disks = context.cluster.storage_disks();
        let most = disks.len() as u64 * SLACK_BYTES_PER_DISK
            + self.under_false_clocks * MOST_DISK_BYTES_PER_OBJECT;
        let has_shrunk = async || {
            let mut bytes = Vec::new();
            for disk in &disks {
                let mut holdings = context.cluster.holdings(disk).await?;
                holdings.retain(|holding| holding.tenant == NEVER_SWEPT_TENANT);
                bytes.push(holdings.iter().map(|holding| holding.bytes).sum::<u64>());
            }
            let total: u64 = bytes.iter().sum();
            ensure!(total <= most, "the disks keep {bytes:?} bytes, where {most} in all would do");
            Ok(total)
        };
        match context.eventually("garbage to go", has_shrunk).await {
            Ok(total) => {
                context.note(format!("{} overwrites left {total} bytes", self.acknowledged));
                context.tally("overwrites collected", self.acknowledged);
            }
            Err(error) => context.find(Problem::GarbageKept, format!("{error:#}")),
        }
    }
}
