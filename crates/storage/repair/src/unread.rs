//! Keeps trying the segments that could not be read or synced as this node started.

use std::time::Duration;

use keyfall_types::Backoff;
use tokio::time::sleep;

use crate::Repair;

const RETRY: Backoff = Backoff::between(Duration::from_millis(250), Duration::from_secs(30));

impl Repair {
    /// Ends once none is left. Until then this node cannot vouch that it lacks a chunk, which holds
    /// up the fills that need its word.
    pub(crate) async fn reload_unread_segments(&self) {
        let mut retry = RETRY;
        while self.store.has_unread_segments() {
            sleep(retry.next_pause()).await;
            let mut failures = Vec::new();
            for segment in self.store.unread_segments() {
                failures.extend(self.store.reload(segment).await.err());
            }
            if let Some(error) = failures.first().filter(|_| retry.is_at_longest()) {
                let segments = failures.len();
                tracing::warn!(segments, %error, "segments still cannot be read; check the disk");
            }
        }
    }
}
