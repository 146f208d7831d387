//! Takes a key voter's place back from a later process of the same node (`core::starts`).

use std::io;
use std::sync::{Arc, Weak};

use tokio::time::sleep;

use super::{Host, Inner};
use crate::replica::{Context, Past};
use crate::wal::Change;

/// Two processes that both live would otherwise do nothing but take turns.
const REST_TICKS: u32 = 40;

pub(super) async fn recover_when_outranked(inner: Weak<Inner>, context: Arc<Context>) {
    while !context.stopped.is_cancelled() {
        if context.queues.starts.is_outranked() {
            let Some(host) = inner.upgrade().map(Host) else { return };
            tracing::warn!("another process has started as this node; recovering as after a crash");
            _ = host.start_again().await.map_err(host.fatal());
            drop(host);
            sleep(context.config.timing.ticks(REST_TICKS)).await;
        }
        sleep(context.config.timing.ticks(2)).await;
    }
}

impl Host {
    /// This disk lacks what the other process has promised, as if it had been rolled back.
    async fn start_again(&self) -> io::Result<()> {
        let mut stopped = Vec::new();
        for key in self.0.replicas().iter().map(|replica| replica.key) {
            let only = self.lock(key).lock_owned().await;
            if let Some(replica) = self.replica(key) {
                replica.stop().await;
                stopped.push((replica, only));
            }
        }
        self.0.context.wal.proof.change(|lineage| lineage.floors.clear());
        self.0.context.queues.starts.give_up_number();
        for (old, _only) in stopped {
            // A replica that starts takes its log and its machine for synced.
            let vote = old.log.read().vote;
            old.log.change_durably(Change::Vote(vote)).await?;
            old.machine.make_durable().await?;
            let past = Past::Unknown { contact: None };
            self.restart(&old, old.log.clone(), old.machine.clone(), past).await?;
        }
        Ok(())
    }
}
