//! How much of the log refusals may take, so that no flood of them displaces the other records.

use std::time::Duration;

use crate::COPIES;

/// Each kind may take one part in this many of the log.
const SHARE: u64 = 12;
/// One part in this many of that may come at once. Each start of a gateway adds as much.
const BURST_SHARE: u64 = 8;

/// Requests that no rate of a tenant's limits. A flood of one kind hides none of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It names no access key.
    Unsigned,
    /// It names one, but was not shown to have its secret, or the key has ended.
    Unverified,
    OverRate,
}

/// A leaky bucket for each kind of refusal.
#[derive(Default)]
pub struct Allowances {
    levels: [f64; 3],
    /// Since the gateway's start.
    drained_at: Duration,
}

impl Allowances {
    /// Whether one more record fits, if a node keeps `log_bytes` for `keep`.
    pub fn admit(&mut self, kind: Refusal, now: Duration, log_bytes: u64, keep: Duration) -> bool {
        // A node holds the records of about as many gateways as each record has copies.
        let share = (log_bytes / SHARE / COPIES as u64) as f64;
        let passed = now.saturating_sub(std::mem::replace(&mut self.drained_at, now));
        let drained = share * passed.div_duration_f64(keep);
        self.levels = self.levels.map(|level| (level - drained).max(0.0));
        self.levels[kind as usize] < share / BURST_SHARE as f64
    }

    pub fn charge(&mut self, kind: Refusal, bytes: usize) {
        self.levels[kind as usize] += bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_of_every_kind_take_under_a_third_of_the_log_for_as_long_as_it_is_kept() {
        let (log_bytes, keep) = (36 << 20, Duration::from_hours(1000));
        let (mut allowances, mut taken) = (Allowances::default(), 0);
        for now in (0..1000).map(Duration::from_hours) {
            for kind in [Refusal::Unsigned, Refusal::Unverified, Refusal::OverRate] {
                let before = taken;
                while allowances.admit(kind, now, log_bytes, keep) {
                    allowances.charge(kind, 100);
                    taken += 100 * COPIES as u64;
                }
                assert!(taken > before, "some of each kind are kept in every hour");
            }
        }
        assert!((log_bytes / 4..log_bytes / 3).contains(&taken), "{taken}");
    }
}
