//! Giving a disk that is short of space back what deleted rows take.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::{LocalReplicas, Replica};

const CHECK_EVERY: Duration = Duration::from_millis(50);

impl LocalReplicas {
    /// Returns whether it freed anything. Deletes free nothing while `replicas` or the store hold them
    /// in memory, so those are synced first.
    pub async fn reclaim(self: &Arc<Self>, replicas: Vec<Replica>) -> io::Result<bool> {
        let Some(store) = self.database.sealed() else { return Ok(false) };
        let (home, sealed) = (self.clone(), store.clone());
        let is_due = move || {
            if !sealed.is_cramped().unwrap_or(false) {
                return Ok(false);
            }
            // Any failure but that of a replica with a bad block fails the node.
            replicas.iter().for_each(|replica| _ = home.watch_over(replica.write_out()));
            // A sealed store's sync may fail, and be made again.
            Ok(sealed.is_worth_reclaiming().unwrap_or(false) && home.database.sync().is_ok())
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
