//! Judges whether background work is harming clients (rule 12). No clock and no I/O.
//!
//! Clients are often slow because of other nodes or the network, which no pace here would mend. So
//! only waits on this node count: for its disk, and for its cores. If those stay long however the
//! rate is cut, the background rests for a moment, and what it sees then is not held against it.

use std::time::Duration;

use keyfall_member::Percentiles;

use super::controller::{CUT_TAKES, Observation, ms};

/// A request waits for a disk or two, and for the network, so these are well under the 50 ms that is
/// promised. Percentiles are rounded up, and a few bad samples are enough for a cut.
const DISK: Limits = Limits { p90: ms(14), p99: ms(26) };
/// A request waits for a core many times. Timers add a millisecond or two to what is measured.
const LAG: Limits = Limits { p90: ms(4), p99: ms(12) };
/// Clients that are faster than this can bear any lag.
const CLIENTS: Limits = Limits { p90: ms(28), p99: ms(42) };
/// A node whose waits pass these even at rest is overloaded, and has nothing to spare.
const MOST_DISK: Limits = Limits { p90: ms(28), p99: ms(52) };
const MOST_LAG: Limits = Limits { p90: ms(14), p99: ms(40) };

/// Of about the last second, the share over the limits that calls for a rest.
const TROUBLE_FOR_REST: f64 = 0.45;
const REST: Duration = Duration::from_secs(1);
const REST_AT_MOST_EVERY: Duration = Duration::from_secs(8);
const LESSON_HOLDS_FOR: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Limits {
    p90: Duration,
    p99: Duration,
}

impl Limits {
    /// 1 at the limit.
    fn pressure(&self, seen: &Percentiles) -> f64 {
        seen.p90.div_duration_f64(self.p90).max(seen.p99.div_duration_f64(self.p99))
    }

    fn allow(&mut self, seen: &Percentiles, most: Self) {
        const MARGIN: f64 = 1.25;
        self.p90 = seen.p90.mul_f64(MARGIN).clamp(self.p90, most.p90);
        self.p99 = seen.p99.mul_f64(MARGIN).clamp(self.p99, most.p99);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// Waits as a share of their limits.
    Pressure(f64),
    Resting,
    /// The rest is over, and waits were long without the background too.
    Cleared,
}

#[derive(Clone, Debug)]
pub struct Judge {
    disk: Limits,
    lag: Limits,
    trouble: f64,
    /// Since the last one began.
    since_rest: Duration,
}

impl Default for Judge {
    fn default() -> Self {
        Self { disk: DISK, lag: LAG, trouble: 0.0, since_rest: Duration::MAX }
    }
}

impl Judge {
    pub fn is_resting(&self) -> bool {
        self.since_rest < REST
    }

    pub fn is_calm(&self) -> bool {
        self.trouble < TROUBLE_FOR_REST / 4.0
    }

    pub fn observe(&mut self, seen: &Observation) -> Verdict {
        let was_resting = self.is_resting() && !seen.is_idle();
        self.since_rest = self.since_rest.saturating_add(seen.elapsed);
        if was_resting {
            return self.learn(seen);
        }
        if self.since_rest > LESSON_HOLDS_FOR {
            (self.disk, self.lag) = (DISK, LAG);
        }
        let pressure = self.pressure(seen);
        let weight = seen.elapsed.as_secs_f64().min(0.2);
        self.trouble += weight * (f64::from(pressure > 1.0) - self.trouble);
        if seen.is_idle() {
            *self = Self::default();
        } else if self.trouble > TROUBLE_FOR_REST && self.since_rest > REST_AT_MOST_EVERY {
            *self = Self { since_rest: Duration::ZERO, ..Self::default() };
        }
        Verdict::Pressure(pressure)
    }

    fn learn(&mut self, seen: &Observation) -> Verdict {
        if self.since_rest > CUT_TAKES {
            self.disk.allow(&seen.disk_waits, MOST_DISK);
            self.lag.allow(&seen.lag, MOST_LAG);
        }
        let is_cleared = !self.is_resting() && (self.disk, self.lag) != (DISK, LAG);
        if is_cleared && self.pressure(seen) <= 1.0 { Verdict::Cleared } else { Verdict::Resting }
    }

    fn pressure(&self, seen: &Observation) -> f64 {
        let mut lag = if seen.is_idle() { 0.0 } else { self.lag.pressure(&seen.lag) };
        if seen.requests.samples > 0 {
            lag = lag.min(CLIENTS.pressure(&seen.requests));
        }
        self.disk.pressure(&seen.disk_waits).max(lag)
    }
}
