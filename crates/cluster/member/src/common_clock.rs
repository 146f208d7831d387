//! The clock that dates evidence. It follows most nodes, so that dates from several can be compared.

use std::time::Duration;

use keyfall_proto::access_log::{Moment, TOLERATED_LEAD};
use keyfall_types::Timestamp;
use tokio::time::Instant;

use crate::Member;
use crate::member::Shared;

/// The common time is old when it arrives, and usually by less than this.
const USUAL_LAG: Duration = Duration::from_secs(1);
/// A stall of control's leader makes it older, so a clock that is less far ahead may be right.
const MOST_LAG: Duration = Duration::from_secs(30);
/// A new leader of control knows no common time at first, so the last one bridges that.
const READING_LASTS: Duration = Duration::from_secs(15);

impl Shared {
    pub fn take_common_time(&self, time: Timestamp) {
        *self.common_time.lock() = Some((time, Instant::now()));
        if time.since(Timestamp::now()) <= MOST_LAG {
            *self.clock_kept_up_at.lock() = Some(Instant::now());
        }
    }
}

impl Member {
    /// Whether this node's clock kept up with the others until lately. If it is behind them now, all
    /// clocks may have been corrected.
    pub fn has_clock_lately_kept_up(&self) -> bool {
        self.shared.clock_kept_up_at.lock().is_some_and(|at| at.elapsed() < MOST_LAG)
    }

    /// A time that both most storage nodes and control have reached. A signature's age goes by it too.
    pub fn time_of_others(&self) -> Option<Timestamp> {
        self.common_time().min(self.control_clock().max(self.least_time()))
    }

    /// This node's wall clock, unless most storage nodes or control contradict it. In doubt it errs
    /// towards later, since an early date would hide a read from a search since a leak.
    pub fn common_clock(&self) -> Timestamp {
        let control = self.control_clock().unwrap_or_default();
        match self.common_time() {
            Some(time) => {
                with_control(corrected(Timestamp::now(), time), control, || self.least_time())
            }
            None => Timestamp::now().max(control),
        }
    }

    /// The present, as the access log has it.
    pub fn moment(&self) -> Moment {
        let stamp = self.steady_estimate().and_then(|it| self.shared.view.load().stamp(it));
        Moment { date: self.common_clock(), stamp }
    }

    /// The steady clock's last reading plus the time since, even if the lease has ended. It must
    /// end nothing.
    pub fn steady_estimate(&self) -> Option<Timestamp> {
        self.shared.steady_clock.lock().now()
    }

    /// The time on which most storage nodes have lately agreed, if any.
    pub(crate) fn common_time(&self) -> Option<Timestamp> {
        let (time, age) = self.shared.common_time.lock().map(|(time, at)| (time, at.elapsed()))?;
        (age < READING_LASTS).then(|| time.plus(age))
    }
}

fn corrected(wall: Timestamp, common: Timestamp) -> Timestamp {
    let is_wrong = common.since(wall) > USUAL_LAG || wall.since(common) > MOST_LAG;
    if is_wrong { common.plus(USUAL_LAG) } else { wall.max(common) }
}

/// If the clock of control's leader is far ahead of the storage nodes', the least time tells whose is wrong.
fn with_control(
    storage: Timestamp,
    control: Timestamp,
    least_time: impl FnOnce() -> Option<Timestamp>,
) -> Timestamp {
    let is_believed = control.since(storage) <= TOLERATED_LEAD * 2
        || least_time().is_some_and(|least| least.since(storage) > USUAL_LAG);
    if is_believed { storage.max(control) } else { storage }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_time_decides_between_slow_storage_nodes_and_a_fast_leader() {
        let date = |storage, control| {
            with_control(Timestamp(storage), Timestamp(control), || Some(Timestamp(990_000))).0
        };
        assert_eq!(date(400_000, 1_000_000), 1_000_000);
        assert_eq!(date(1_000_000, 1_600_000), 1_000_000);
        assert_eq!(date(1_000_000, 400_000), 1_000_000);
        // Control does not correct a revocation's date by so little.
        assert_eq!(date(1_000_000, 1_002_000), 1_002_000);
    }

    #[test]
    fn a_right_clock_is_kept_and_a_wrong_one_dates_nothing_early() {
        let (now, common) = (1_000_000, Timestamp(999_800));
        assert_eq!(corrected(Timestamp(now), common), Timestamp(now));
        assert_eq!(corrected(Timestamp(now), Timestamp(now - 5000)), Timestamp(now));
        for wrong in [0, now - 300_000, now - 2000, now + 600_000] {
            assert!((now..=now + 1000).contains(&corrected(Timestamp(wrong), common).0));
        }
    }
}
