//! Keeps the log within its volume. A failed write ends the node, so entries are refused before one fails.
//!
//! The newest file has a *runway*: blocks past its end that are already its own, so that no other
//! program can take them.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use keyfall_disk::{Class, Disk, Earmark};

use super::files::Files;
use crate::core::checkpoint::host_log_bytes;

const MOST_RUNWAY_BYTES: u64 = 4 << 20;
/// An entry takes space in the log, in the log's next file, and in its machine.
const DISK_BYTES_PER_ENTRY_BYTE: u64 = 3;

pub struct LogSpace {
    /// For the copy of the live entries to the next file.
    earmark: Earmark,
    most_live_bytes: AtomicU64,
    /// Of commands, until the next review.
    allowed_bytes: AtomicU64,
    is_short: AtomicBool,
    /// A runway that is no longer than this calls for a review.
    review_at_bytes: AtomicU64,
}

impl LogSpace {
    /// Blocks.
    pub fn new(disk: &dyn Disk) -> Self {
        Self {
            earmark: disk.ledger().earmark(),
            most_live_bytes: host_log_bytes(u64::MAX).into(),
            allowed_bytes: u64::MAX.into(),
            is_short: false.into(),
            review_at_bytes: u64::MAX.into(),
        }
    }

    /// Of all groups together.
    pub fn most_live_bytes(&self) -> u64 {
        self.most_live_bytes.load(Relaxed)
    }

    /// Whether commands of so many bytes may be appended.
    pub fn admit(&self, bytes: u64) -> bool {
        self.allowed_bytes.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).is_ok()
    }

    /// Whether the volume could not renew the runway, so that commands may soon be refused.
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    pub(super) fn ask_for_review(&self) {
        self.review_at_bytes.store(u64::MAX, Relaxed);
    }

    pub(super) fn is_review_due(&self, files: &Files) -> bool {
        files.runway_bytes() <= self.review_at_bytes.load(Relaxed)
    }

    /// Renews the runway, and sets the limits by what the volume has left. Blocks.
    pub(super) fn review(
        &self,
        disk: &dyn Disk,
        files: &mut Files,
        live_bytes: u64,
    ) -> io::Result<()> {
        self.earmark.set(live_bytes);
        let balance = disk.balance()?;
        let usable_bytes = balance.bytes_for(Class::Recovery);
        // The machines must be able to store the live entries, or the log could never shrink.
        let spare_bytes = usable_bytes.saturating_sub(live_bytes);
        let whole_runway = (balance.space.headroom_bytes() / 8).min(MOST_RUNWAY_BYTES);
        // Votes, purges and a new leader's first entry are never refused.
        let kept_bytes = whole_runway / 4;
        let missing_bytes = whole_runway.saturating_sub(files.runway_bytes());
        let is_renewed = missing_bytes < kept_bytes
            || missing_bytes <= spare_bytes
                && disk.admit(Class::Recovery, missing_bytes).is_ok()
                && files.extend_runway(whole_runway).is_ok();
        if !is_renewed && kept_bytes <= usable_bytes {
            _ = files.extend_runway(kept_bytes);
        }
        let in_runway = files.runway_bytes().saturating_sub(kept_bytes);
        let beyond = if is_renewed { spare_bytes / DISK_BYTES_PER_ENTRY_BYTE } else { 0 };
        self.allowed_bytes.store(in_runway.max(beyond), Relaxed);
        self.most_live_bytes.store(host_log_bytes(usable_bytes), Relaxed);
        self.is_short.store(spare_bytes < whole_runway, Relaxed);
        self.review_at_bytes.store(whole_runway - kept_bytes, Relaxed);
        Ok(())
    }
}
