//! Decides when a move may have a turn, beside work that goes first. No clock and no I/O.
//!
//! Weights cannot do this. A job has only a few blocks under way, so moves would take each turn that it
//! leaves free for a moment, and the job's next block would wait behind them at the disk.

use std::time::Duration;

use tokio::time::Instant;

/// Moves get one byte for so many of other work, and so an eighth of the disk.
const BYTES_PER_BYTE_MOVED: i64 = 7;
/// More than the largest block earns, so that small turns get their full share too.
const MOST_CREDIT: i64 = BYTES_PER_BYTE_MOVED << 20;
/// The work that goes first may be stuck, and control aborts a move that makes no progress.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Jobs may follow each other without end, while the groups that move lack a copy.
const LONGEST_DELAY: Duration = Duration::from_hours(1);
/// Moves that come after such a gap are another rebuild's, and have not been delayed yet.
const REBUILD_ENDS_AFTER: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct Yielding {
    /// How many pieces of work go first at present.
    ahead: usize,
    /// In bytes of other work.
    credit: i64,
    moved_at: Option<Instant>,
    delayed_for: Duration,
}

impl Yielding {
    pub fn add_work_ahead(&mut self) {
        if self.ahead == 0 {
            self.credit = self.credit.min(0);
        }
        self.ahead += 1;
    }

    pub fn remove_work_ahead(&mut self) {
        self.ahead -= 1;
    }

    /// Until when the next move waits at most, if it must.
    pub fn held_until(&self, now: Instant) -> Option<Instant> {
        let is_held = self.ahead > 0 && self.credit <= 0 && self.delayed_for < LONGEST_DELAY;
        Some(self.moved_at? + LONGEST_PAUSE).filter(|until| is_held && now < *until)
    }

    pub fn note_other_work(&mut self, bytes: usize) {
        self.credit = (self.credit + bytes as i64).min(MOST_CREDIT);
    }

    pub fn note_move(&mut self, now: Instant, bytes: usize, waited: Duration) {
        let is_same_rebuild = self.moved_at.is_some_and(|at| now < at + REBUILD_ENDS_AFTER);
        self.delayed_for = if is_same_rebuild { self.delayed_for + waited } else { waited };
        self.moved_at = Some(now);
        // A turn that was not earned leaves no debt.
        self.credit = match self.ahead > 0 && self.credit > 0 {
            true => self.credit - bytes as i64 * BYTES_PER_BYTE_MOVED,
            false => self.credit.min(0),
        };
    }
}
