//! Makes a disk quota look like a full volume.
//!
//! `statvfs` does not show user, group or btrfs quotas, and a write beyond one gives `EDQUOT`. From the
//! first such error on, the bytes that the volume then called free count as taken. So what the node
//! frees afterwards shows as free, and nothing more does, until the ballast shows that more fits.

use std::io;
use std::time::Duration;

use tokio::time::Instant;

use super::Ledger;
use crate::Space;

/// A trial may take the rest of the quota for a moment, so trials are rare.
const TRY_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct Quota {
    /// The volume calls them free, but the quota forbids them.
    forbidden_bytes: u64,
    met_at: Instant,
}

impl Ledger {
    /// Turns a quota's refusal into [`io::ErrorKind::StorageFull`], and notes the quota.
    pub(crate) fn as_full(
        &self,
        error: io::Error,
        measure: impl FnOnce() -> io::Result<Space>,
    ) -> io::Error {
        if error.kind() != io::ErrorKind::QuotaExceeded {
            return error;
        }
        if let Ok(Space { free_bytes, .. }) = measure() {
            *self.quota.lock() =
                Some(Quota { forbidden_bytes: free_bytes, met_at: Instant::now() });
        }
        io::Error::new(io::ErrorKind::StorageFull, error)
    }

    pub(crate) fn within_quota(&self, volume: Space) -> Space {
        // Without a ballast, the next write is the trial.
        if self.is_quota_due_for_trial() && self.ballast().is_none() {
            self.forget_quota();
        }
        let forbidden_bytes = self.quota.lock().map_or(0, |quota| quota.forbidden_bytes);
        Space { free_bytes: volume.free_bytes.saturating_sub(forbidden_bytes), ..volume }
    }

    pub(super) fn is_quota_due_for_trial(&self) -> bool {
        self.quota.lock().is_some_and(|quota| quota.met_at.elapsed() >= TRY_EVERY)
    }

    pub(super) fn forget_quota(&self) {
        *self.quota.lock() = None;
    }
}
