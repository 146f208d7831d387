//! Giving a disk that is short of space back what deleted rows take.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Class, Disk};

use super::{LocalReplicas, Replica};

const CHECK_EVERY: Duration = Duration::from_millis(50);
/// With this much space, the rows in memory are too few to be worth counting.
const AMPLE_BYTES: u64 = 256 << 20;

impl LocalReplicas {
    /// It may be a volume of its own.
    pub fn folder(&self) -> &Arc<dyn Disk> {
        self.database.disk()
    }

    /// The usable bytes that the rows in memory will leave. It blocks.
    pub fn bytes_left(&self) -> u64 {
        let usable = self.folder().balance().map_or(0, |balance| {
            // The second floor is for the log, which goes on meanwhile.
            balance.bytes_for(Class::Recovery).saturating_sub(balance.floor_bytes())
        });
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

    /// Deletes free nothing while `replicas` or the store hold them in memory, so those are synced first.
    pub async fn reclaim(self: &Arc<Self>, replicas: Vec<Replica>) -> io::Result<()> {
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
        if self.blocking(is_due).await? {
            store.begin_reclaiming();
        }
        while store.is_reclaiming() {
            self.database.write_back_soon();
            tokio::time::sleep(CHECK_EVERY).await;
        }
        Ok(())
    }
}
