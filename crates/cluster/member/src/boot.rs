//! Measures an outage of control on this machine's boot clock, which no process or wall clock moves.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::lease::since_boot;

/// `None` where readings of the boot clock cannot be compared between processes.
static THIS_BOOT: LazyLock<Option<u128>> = LazyLock::new(|| {
    // A time namespace shifts that clock. Each line is a clock's name and its offset.
    let offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let mut offsets = offsets.lines().flat_map(|line| line.split_whitespace().skip(1));
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let id = u128::from_str_radix(&id.trim().replace('-', ""), 16).ok();
    id.filter(|_| offsets.all(|offset| offset == "0"))
});

/// As of the last renewal.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clocks {
    /// Zero until the node has had a lease in its mark's era, whose clock may be behind the last one.
    pub steady: Timestamp,
    pub boot: Option<BootTime>,
    /// What `boot` gave as this was written. Unlike that, it holds after a reboot.
    pub least_time: Option<Timestamp>,
}

/// A time that had surely come when this machine's boot clock read zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootTime {
    boot: u128,
    began: Timestamp,
}

impl BootTime {
    /// From a time that has surely come.
    fn at_least(now: Timestamp) -> Option<Self> {
        let began = Timestamp(now.0.checked_sub(since_boot().as_millis() as u64 + 1)?);
        Some(Self { boot: (*THIS_BOOT)?, began })
    }

    /// For a start. After a reboot, or on another machine, the count goes on from the last reading.
    pub fn resumed(stored: Clocks) -> Option<Self> {
        let of_this_boot = stored.boot.filter(|it| it.least_time().is_some());
        of_this_boot.or_else(|| Self::at_least(stored.least_time?))
    }

    /// What to keep once a lease has `told` a time, after control `ran` for that long since the last.
    /// Control takes no measurement that is ahead of its wall clock, which may be behind for now. So a
    /// later one is kept, less the 2% by which this machine's clock may have gained meanwhile.
    pub fn renewed(kept: Option<Self>, told: Timestamp, ran: Duration) -> Option<Self> {
        let told = Self::at_least(told)?;
        let kept = kept.filter(|kept| kept.boot == told.boot).map_or(0, |kept| kept.began.0);
        let gained = (ran.as_millis() as u64).div_ceil(50);
        Some(Self { began: told.began.max(Timestamp(kept.saturating_sub(gained))), ..told })
    }

    /// A time that has surely come. `None` after a reboot, or on another machine.
    pub fn least_time(self) -> Option<Timestamp> {
        (Some(self.boot) == *THIS_BOOT).then(|| self.began.plus(since_boot()))
    }
}

/// A smaller step of the wall clocks may be only the delay of a message.
const LEAST_JUMP: Duration = Duration::from_secs(1);
/// The dates that further jumps skip get the answer that they may have come.
const MOST_JUMPS: usize = 64;

/// The dates that the wall clocks have jumped over since this node started.
///
/// A date must be ahead when it is set. So one that was jumped over was set by the clocks as they
/// were before, and has not come by those. A later date may have been set by corrected clocks.
pub(crate) struct SkippedDates {
    /// The wall clocks at the start, which the boot clock counts on from.
    unjumped: BootTime,
    /// How far they were ahead of that at the last look.
    lead: Duration,
    /// For each jump, their lead before it and what they showed after it.
    jumps: Vec<(Duration, Timestamp)>,
}

impl SkippedDates {
    /// `None` for the first start after a reboot, when the clocks may be far behind until they are set.
    pub fn new(stored: Option<Clocks>, wall: Timestamp) -> Option<Self> {
        let is_rebooted = stored.is_some_and(|it| it.boot.and_then(BootTime::least_time).is_none());
        let unjumped = BootTime::at_least(wall).filter(|_| !is_rebooted)?;
        Some(Self { unjumped, lead: Duration::ZERO, jumps: Vec::new() })
    }

    pub fn look(&mut self, wall: Timestamp) {
        let unjumped = self.unjumped_now();
        let before = std::mem::replace(&mut self.lead, wall.since(unjumped));
        // Clocks that overshot have been set back, and later dates may be set by them.
        self.jumps.iter_mut().for_each(|(_, landed)| *landed = wall.min(*landed));
        self.jumps.retain(|(lead, landed)| unjumped.plus(*lead) <= *landed);
        if self.lead > before + LEAST_JUMP && self.jumps.len() < MOST_JUMPS {
            self.jumps.push((before, wall));
        }
    }

    /// Whether `date` was jumped over, and has not come by the clocks as they were before that.
    pub fn contains(&self, date: Timestamp) -> bool {
        let unjumped = self.unjumped_now();
        self.jumps.iter().any(|(lead, landed)| (unjumped.plus(*lead)..=*landed).contains(&date))
    }

    fn unjumped_now(&self) -> Timestamp {
        self.unjumped.began.plus(since_boot())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn time_is_counted_within_one_boot_and_never_too_much() {
        let (told, since) = (Timestamp(1_800_000_000_000), Instant::now());
        let noted = BootTime::at_least(told).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        let passed = noted.least_time().unwrap().since(told);
        assert!(Duration::from_millis(48) <= passed && passed <= since.elapsed(), "{passed:?}");
        assert_eq!(BootTime { boot: noted.boot ^ 1, ..noted }.least_time(), None);
    }

    #[test]
    fn only_a_date_that_the_clocks_jumped_over_counts_as_skipped() {
        let (start, hour) = (Timestamp(1_800_000_000_000), Duration::from_hours(1));
        let mut skipped = SkippedDates::new(None, start).unwrap();
        let landed = start.plus(2 * hour);
        skipped.look(landed);
        let dates = [start.minus(hour), start.plus(hour), landed.plus(LEAST_JUMP / 2)];
        skipped.look(landed.plus(LEAST_JUMP));
        assert_eq!(dates.map(|date| skipped.contains(date)), [false, true, false]);
        skipped.look(landed.plus(hour));
        assert_eq!(dates.map(|date| skipped.contains(date)), [false, true, false]);
        assert!(skipped.contains(landed.plus(hour / 2)));
    }

    #[test]
    fn dates_past_the_correction_of_an_overshoot_do_not_count_as_skipped() {
        let (start, hour) = (Timestamp(1_800_000_000_000), Duration::from_hours(1));
        let mut skipped = SkippedDates::new(None, start).unwrap();
        skipped.look(start.plus(2 * hour));
        skipped.look(start.plus(hour));
        let dates = [start.plus(hour / 2), start.plus(hour * 3 / 2)];
        assert_eq!(dates.map(|date| skipped.contains(date)), [true, false]);
    }

    #[test]
    fn a_measured_outage_outlasts_a_lease_that_lacks_it_but_not_the_drift_that_could_explain_it() {
        let (told, hour) = (Timestamp(1_800_000_000_000), Duration::from_hours(1));
        let measured = BootTime::at_least(told.plus(hour)).unwrap();
        let renewed = |kept, ran| BootTime::renewed(Some(kept), told, ran).unwrap();
        assert_eq!(renewed(measured, Duration::ZERO), measured);
        assert_eq!(measured.began.since(renewed(measured, 25 * hour).began), hour / 2);
        let of_another_boot = BootTime { boot: measured.boot ^ 1, ..measured };
        for forgotten in [renewed(measured, 100 * hour), renewed(of_another_boot, Duration::ZERO)] {
            let least = forgotten.least_time().unwrap();
            assert!(least.plus(hour / 4) > told && least < told.plus(hour / 4));
        }
    }
}
