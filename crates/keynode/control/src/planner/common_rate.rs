//! How fast the median node may sweep, judged each second by what the whole cluster's clients wait.
//!
//! Clients may be slow for other reasons, and a slower sweep then gains them nothing. So their share
//! of slow requests is compared with a *baseline*: that share while the sweeps rest, or hardly run.

use std::time::Duration;

use keyfall_proto::waits::{ClientWaits, Histogram};

/// Every sweep begins at this rate.
pub const GENTLE_BYTES_PER_S: f64 = 200e6;
const SLOW: Duration = Duration::from_millis(50);
/// The share of requests that may be slow. p99 allows a hundredth, in every ten seconds.
const BUDGET: f64 = 0.006;
const TOLERATED_OVER_BASELINE: f64 = 1.5;
/// Where p99 is missed even at rest, no pace can mend it. This much costs it about a third more.
const HOPELESS_BASELINE: f64 = 0.01;
const TOLERATED_IF_HOPELESS: f64 = 4.0;
/// Fewer requests say too little about one in a hundred, so earlier seconds count too.
const FEWEST_REQUESTS: u64 = 1000;
/// These are factors for one second.
const FIRST_GROWTH: f64 = 1.8;
const MOST_GROWTH: f64 = 1.1;
const DEEPEST_CUT: f64 = 0.85;
/// The rate follows this power of the distance between the slow share and its limit.
const GAIN: f64 = 0.2;
/// A rate holds the median node back if that uses this part of it.
const IN_USE: f64 = 0.85;
/// A sweep goes in bursts, so it gains even from a rate that is well above its mean.
const MOST_OVER_BEST: f64 = 2.0;
/// The part of the best rate so far that is kept in a rest, and below which nothing cuts.
const RESTING_SHARE: f64 = 1.0 / 3.0;
/// A rate reaches the nodes with their next leases, and its effect returns with the renewals after.
const LAG_S: usize = 2;
const REST_S: u32 = 3;
/// While clients are over the budget, a rest this often shows whether they still would be anyway.
const REST_EVERY_S: u32 = 90;
/// How far one second moves the baseline.
const BASELINE_WEIGHT: f64 = 0.4;

#[derive(Clone, Debug)]
pub(super) struct CommonRate {
    bytes_per_s: f64,
    best_bytes_per_s: f64,
    /// What was decided in the last seconds, from the newest back.
    decided: [Decision; LAG_S],
    baseline: f64,
    was_cut: bool,
    since_rest_s: u32,
}

#[derive(Clone, Copy, Debug)]
struct Decision {
    bytes_per_s: f64,
    is_rest: bool,
}

impl Default for CommonRate {
    fn default() -> Self {
        Self {
            bytes_per_s: GENTLE_BYTES_PER_S,
            best_bytes_per_s: 0.0,
            decided: [Decision { bytes_per_s: GENTLE_BYTES_PER_S, is_rest: true }; LAG_S],
            baseline: 0.0,
            was_cut: false,
            since_rest_s: 0,
        }
    }
}

/// Of reads or of writes, whichever is worse. `seconds` come from the newest back.
pub fn slow_share<'a>(seconds: impl Iterator<Item = &'a ClientWaits> + Clone) -> f64 {
    let share = |kind: fn(&ClientWaits) -> &Histogram| {
        let (mut slow, mut all) = (0, 0);
        for second in seconds.clone().map(kind) {
            (slow, all) = (slow + second.count_over(SLOW), all + second.count());
            if all >= FEWEST_REQUESTS {
                break;
            }
        }
        slow as f64 / all.max(FEWEST_REQUESTS) as f64
    };
    share(|waits| &waits.reads).max(share(|waits| &waits.writes))
}

impl CommonRate {
    pub fn bytes_per_s(&self) -> f64 {
        self.decided[0].bytes_per_s
    }

    /// For a second in which most nodes have nothing to sweep.
    pub fn idle(&mut self, slow_share: f64) {
        *self = Self { baseline: self.baseline, ..Self::default() };
        self.follow_baseline(slow_share);
    }

    fn follow_baseline(&mut self, slow_share: f64) {
        self.baseline += BASELINE_WEIGHT * (slow_share - self.baseline);
    }

    /// For a second in which the median node swept `used_bytes_per_s`.
    pub fn adjust(&mut self, slow_share: f64, used_bytes_per_s: f64) {
        let in_force = self.decided[LAG_S - 1];
        if in_force.is_rest {
            self.follow_baseline(slow_share);
        }
        self.best_bytes_per_s = self.best_bytes_per_s.max(used_bytes_per_s);
        let resting = self.best_bytes_per_s.max(GENTLE_BYTES_PER_S) * RESTING_SHARE;
        let is_hopeless = self.baseline > HOPELESS_BASELINE;
        let tolerated = if is_hopeless { TOLERATED_IF_HOPELESS } else { TOLERATED_OVER_BASELINE };
        let limit = BUDGET.max(self.baseline * tolerated);
        let factor = (limit / slow_share).powf(GAIN).clamp(DEEPEST_CUT, MOST_GROWTH);
        if factor < 1.0 && !in_force.is_rest {
            self.bytes_per_s = self.bytes_per_s.min(used_bytes_per_s / IN_USE) * factor;
            self.was_cut = true;
        } else {
            self.bytes_per_s *= if self.was_cut { factor.max(1.0) } else { FIRST_GROWTH };
        }
        if used_bytes_per_s < in_force.bytes_per_s * IN_USE {
            self.bytes_per_s = self.bytes_per_s.min(self.best_bytes_per_s * MOST_OVER_BEST);
        }
        self.bytes_per_s = self.bytes_per_s.max(resting);
        let is_rest = self.is_time_to_rest(limit) || self.bytes_per_s == resting;
        let bytes_per_s = if is_rest { resting } else { self.bytes_per_s };
        self.decided.rotate_right(1);
        self.decided[0] = Decision { bytes_per_s, is_rest };
    }

    fn is_time_to_rest(&mut self, limit: f64) -> bool {
        let is_resting = (REST_EVERY_S..REST_EVERY_S + REST_S).contains(&self.since_rest_s);
        let counts = is_resting || limit > BUDGET && self.since_rest_s < REST_EVERY_S;
        self.since_rest_s = if counts { self.since_rest_s + 1 } else { 0 };
        is_resting
    }
}
