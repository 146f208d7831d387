//! How long the calls to this node wait before it reads them. It reads no clock.
//!
//! One caller calls too seldom to tell a node that stalls from a calm one, but the node itself sees
//! every call, and each says when it was due (`shed.rs`). The figures are means over time, so they
//! are what a call at a random moment would wait, however many calls there were.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Lane;

const SHORT_SECONDS: usize = 10;
const LONG_SECONDS: usize = 30;
const KEPT_SECONDS: usize = 8 * LONG_SECONDS;
/// Calls carry whole milliseconds, and networks have some jitter.
const NOISE: Duration = Duration::from_millis(2);
/// One call speaks for no longer than this, and a longer wait counts as this.
const LONGEST: Duration = Duration::from_millis(250);
/// Calls that have queued up are read in any order, so those that are read within this count as one burst.
const BURST: Duration = Duration::from_millis(5);
/// A larger call takes a while to arrive at any node.
const LARGEST_CALL_BYTES: usize = 32 << 10;

/// Bounds on a node's mean wait. Stalls are few and come by chance, so each is a standard error off the
/// mean of the last ten or thirty seconds, whichever gives more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stalls {
    /// One pause alone leaves this at zero.
    pub at_least: Duration,
    /// It also covers what has recurred for minutes, so a lull does not pass for calm.
    pub at_most: Duration,
}

/// The calls that were read in one second.
#[derive(Clone, Copy, Default)]
struct Second {
    /// The time that they speak for.
    covered: Duration,
    /// Each wait, times the seconds that it speaks for.
    waited: Duration,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Call {
    due: Duration,
    wait: Duration,
}

struct Burst {
    began: Duration,
    /// By when they were due.
    first: Call,
    last: Call,
}

/// All times count from the node's start.
#[derive(Default)]
pub struct StallMeter {
    /// The latest first.
    seconds: VecDeque<Second>,
    latest_second: u64,
    /// The last before `burst`.
    counted: Call,
    burst: Option<Burst>,
}

impl StallMeter {
    pub(crate) fn counts(lane: Lane, bytes: usize) -> bool {
        lane != Lane::Background && bytes <= LARGEST_CALL_BYTES
    }

    pub fn note_call(&mut self, due: Duration, now: Duration) {
        self.end_burst_before(now);
        // A call that another has overtaken was held up by its own sender or link.
        if due >= self.counted.due {
            let call = Call { due, wait: now.saturating_sub(due + NOISE).min(LONGEST) };
            let burst = self.burst.get_or_insert(Burst { began: now, first: call, last: call });
            (burst.first, burst.last) = (burst.first.min(call), burst.last.max(call));
        }
    }

    /// Between two calls, the wait is taken to change evenly.
    fn end_burst_before(&mut self, now: Duration) {
        let Some(burst) = self.burst.take_if(|burst| now >= burst.began + BURST) else { return };
        for call in [burst.first, burst.last] {
            let earlier = std::mem::replace(&mut self.counted, call);
            let (covered, second) =
                ((call.due - earlier.due).min(LONGEST), self.second_at(burst.began));
            second.covered += covered;
            second.waited += (earlier.wait + call.wait).mul_f64(covered.as_secs_f64() / 2.0);
        }
    }

    fn second_at(&mut self, now: Duration) -> &mut Second {
        let passed = now.as_secs().saturating_sub(self.latest_second);
        self.latest_second += passed;
        for _ in 0..passed.min(KEPT_SECONDS as u64).max(self.seconds.is_empty().into()) {
            self.seconds.truncate(KEPT_SECONDS - 1);
            self.seconds.push_front(Second::default());
        }
        &mut self.seconds[0]
    }

    /// `None` if calls have covered under half of the last ten seconds.
    pub fn stalls(&mut self, now: Duration) -> Option<Stalls> {
        self.end_burst_before(now);
        self.second_at(now);
        let (short, long) = (self.bounds_over(SHORT_SECONDS)?, self.bounds_over(LONG_SECONDS));
        let long = long.unwrap_or(short);
        Some(Stalls {
            at_least: short.at_least.max(long.at_least),
            at_most: short.at_most.max(long.at_most).max(self.recurring_wait()),
        })
    }

    /// That of the third worst half minute, since one bad spell may lie in two.
    fn recurring_wait(&self) -> Duration {
        let mut waited = [Duration::ZERO; KEPT_SECONDS / LONG_SECONDS];
        for (age, second) in self.seconds.iter().enumerate() {
            waited[age / LONG_SECONDS] += second.waited;
        }
        waited.sort_unstable();
        waited[waited.len() - 3] / LONG_SECONDS as u32
    }

    fn bounds_over(&self, count: usize) -> Option<Stalls> {
        let seconds = || self.seconds.iter().take(count);
        let covered: f64 = seconds().map(|it| it.covered.as_secs_f64()).sum();
        if covered * 2.0 < count as f64 {
            return None;
        }
        let waits = || seconds().map(|it| it.waited.as_secs_f64());
        let (sum, squares) = (waits().sum::<f64>(), waits().map(|it| it * it).sum::<f64>());
        let count = seconds().count() as f64;
        let error = ((count * squares - sum * sum).max(0.0) / (count - 1.0).max(1.0)).sqrt();
        let mean_of = |total: f64| Duration::from_micros((total / covered * 1e6) as u64);
        Some(Stalls { at_least: mean_of(sum - error), at_most: mean_of(sum + error) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In microseconds, after 40 s of calls. `read_at` gives the time at which each is read.
    fn figures(gap_ms: usize, read_at: impl Fn(u64) -> u64) -> Option<[u128; 2]> {
        let mut calls = Vec::from_iter((0..40_000).step_by(gap_ms).map(|due| (read_at(due), due)));
        calls.retain(|(read, _)| *read < 40_000);
        // A runtime may well turn to the latest connection first.
        calls.sort_unstable_by_key(|(read, due)| (*read, std::cmp::Reverse(*due)));
        let (mut meter, ms) = (StallMeter::default(), Duration::from_millis);
        calls.iter().for_each(|(read, due)| meter.note_call(ms(*due), ms(*read)));
        meter.stalls(ms(39_999)).map(|it| [it.at_least.as_micros(), it.at_most.as_micros()])
    }

    #[test]
    fn the_mean_wait_is_about_the_same_for_a_busy_node_and_an_idle_one() {
        let stalls_for_82_ms_a_second = |due: u64| due.max(due / 1000 * 1000 + 82);
        for gap_ms in [1, 7, 37] {
            let figures = figures(gap_ms, stalls_for_82_ms_a_second).unwrap();
            assert!(figures.iter().all(|it| (2700..4400).contains(it)), "{gap_ms}: {figures:?}");
        }
    }

    #[test]
    fn a_standing_queue_counts_in_full() {
        assert!(matches!(figures(5, |due| due + 52), Some([45_000..55_000, 45_000..55_000])));
    }

    #[test]
    fn one_pause_is_remembered_but_is_not_stalling() {
        let pause = |at: u64| move |due| if (at..at + 900).contains(&due) { at + 900 } else { due };
        assert!(matches!(figures(5, pause(35_000)), Some([0, 5000..50_000])));
        assert!(matches!(figures(5, pause(15_000)), Some([0, 1500..20_000])));
        assert_eq!(figures(5, pause(5000)), Some([0, 0]));
    }

    #[test]
    fn one_slow_caller_does_not_count() {
        assert_eq!(figures(5, |due| if due % 15 == 0 { due + 80 } else { due }), Some([0, 0]));
    }

    #[test]
    fn a_node_that_is_hardly_called_has_no_figures() {
        assert_eq!(figures(1000, |due| due), None);
    }
}
