//! How many chunks may be written again while their first try is only late.
//!
//! That gets around a stalled member. But in an overload all tries are late, and each that loses is
//! garbage for a range to judge. The budget of `Net::ask` is no limit, since reads fill it too.

use parking_lot::Mutex;

const WRITES_PER_REWRITE: u32 = 10;
/// Enough for the writes that meet a stalled member before its score has fallen.
const MOST_SAVED_REWRITES: u32 = 32;

/// It counts the writes that must yet succeed until it is full again.
#[derive(Default)]
pub struct Rewrites(Mutex<u32>);

impl Rewrites {
    pub fn note_written(&self) {
        let mut owed = self.0.lock();
        *owed = owed.saturating_sub(1);
    }

    pub fn try_pay(&self) -> bool {
        let mut owed = self.0.lock();
        let can_pay = *owed + WRITES_PER_REWRITE <= MOST_SAVED_REWRITES * WRITES_PER_REWRITE;
        *owed += WRITES_PER_REWRITE * u32::from(can_pay);
        can_pay
    }
}
