//! Giving a disk that is short of space back what deleted rows take.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::Space;

use super::{LocalReplicas, Replica};

const CHECK_EVERY: Duration = Duration::from_millis(50);
/// With this much space, the rows in memory are too few to be worth counting.
const AMPLE_BYTES: u64 = 256 << 20;

/// For writes that can wait. The rest is for those that would end the node if they failed.
fn usable_bytes(space: Space) -> u64 {
    space.free_bytes.saturating_sub(space.headroom_bytes() / 16)
}

impl LocalReplicas {
    /// Of the catalog's own volume. It blocks.
    pub fn space(&self) -> io::Result<Space> {
        self.database.disk().space()
    }

    /// The usable bytes that the rows in memory will leave. It blocks.
    pub fn bytes_left(&self) -> u64 {
        let usable = self.space().map_or(0, usable_bytes);
        let unflushed =
            if usable < AMPLE_BYTES { self.database.store.unflushed_bytes() } else { 0 };
        usable.saturating_sub(unflushed)
    }

    /// Syncs if that may help, since rows take less in a run than in memory.
    pub(super) fn make_space_for(&self, bytes: u64) -> bool {
        let may_help = || self.database.store.unflushed_bytes() >= bytes / 2;
        // A sync may fail, and be made again.
        bytes <= self.bytes_left()
            || may_help() && self.database.sync().is_ok() && bytes <= self.bytes_left()
    }

    /// Returns whether it freed anything. Deletes free nothing while `replicas` or the store hold them
    /// in memory, so those are synced first.
    pub async fn reclaim(self: &Arc<Self>, replicas: Vec<Replica>) -> io::Result<bool> {
        let (home, store) = (self.clone(), &self.database.store);
        let is_due = move || {
            let store = &home.database.store;
            if !store.is_cramped().unwrap_or(false) {
                return Ok(false);
            }
            // Any failure but that of a replica with a bad block fails the node.
            replicas.iter().for_each(|replica| _ = home.watch_over(replica.write_out()));
            // A sync may fail, and be made again.
            Ok(store.is_worth_reclaiming().unwrap_or(false) && home.database.sync().is_ok())
        };
        if !self.blocking(is_due).await? {
            return Ok(false);
        }
        store.begin_reclaiming();
        loop {
            self.database.write_back_soon();
            tokio::time::sleep(CHECK_EVERY).await;
            if let Some(has_freed) = store.reclaimed() {
                return Ok(has_freed);
            }
        }
    }
}
