//! Measures an outage of control on this machine's boot clock, which no process or wall clock moves.

use std::fs;
use std::sync::LazyLock;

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

/// A time that had surely come when this machine's boot clock read zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootTime {
    boot: u128,
    began: Timestamp,
}

impl BootTime {
    /// From a time that has surely come.
    pub fn at_least(now: Timestamp) -> Option<Self> {
        let began = Timestamp(now.0.checked_sub(since_boot().as_millis() as u64 + 1)?);
        Some(Self { boot: (*THIS_BOOT)?, began })
    }

    /// A time that has surely come. `None` after a reboot, or on another machine.
    pub fn least_time(self) -> Option<Timestamp> {
        (Some(self.boot) == *THIS_BOOT).then(|| self.began.plus(since_boot()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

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
}
