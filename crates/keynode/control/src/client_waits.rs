//! What the clients of the whole cluster wait, second by second. The caller brings the time.
//!
//! A node cannot time the requests that wait while it stands still. Once it runs again it says how long
//! it stood, and a job's estimate assumes that its usual requests waited meanwhile. The cluster's own
//! p99 has only timed requests. Nothing is assumed of a silent node, since a dead one keeps nobody waiting.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keyfall_proto::waits::{ClientWaits, Histogram};
use keyfall_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const SECONDS_KEPT: usize = 10;
/// A node's own p99 covers as many.
const SECONDS_OF_A_STALL: usize = 3;
/// The requests that arrive during a stall are spread over so many lengths of wait.
const STEPS_OF_A_STALL: u32 = 16;

#[derive(Default)]
pub struct WaitLog {
    reports: BTreeMap<NodeId, LastReport>,
    open: Second,
    opened_at: Duration,
    /// The newest comes first.
    closed: VecDeque<Second>,
    /// Timed or presumed since the last [`WaitLog::take_new`].
    new: ClientWaits,
}

#[derive(Default)]
struct Second {
    timed: ClientWaits,
    stalls: Histogram,
}

struct LastReport {
    at: Duration,
    reads_per_s: f64,
    writes_per_s: f64,
}

impl LastReport {
    /// The requests that would arrive during a stall, and so wait for any part of it.
    fn arrivals(&self, stall: Duration, times: u64) -> ClientWaits {
        let step = stall / STEPS_OF_A_STALL;
        let spread = |per_s: f64| {
            let per_step = per_s * step.as_secs_f64() * times as f64;
            let up_to = |steps: u32| (per_step * f64::from(steps)).round() as u64;
            let mut waits = Histogram::default();
            for nth in 0..STEPS_OF_A_STALL {
                waits.record(stall - step * nth, up_to(nth + 1) - up_to(nth));
            }
            waits
        };
        ClientWaits { reads: spread(self.reads_per_s), writes: spread(self.writes_per_s) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RecentWaits {
    /// These two cover the requests that were timed in ten seconds.
    pub read_p99_us: u32,
    pub write_p99_us: u32,
    /// The longest for which a node with clients has lately stood still.
    pub stall_us: u32,
}

impl WaitLog {
    /// Call this before [`Self::note`], with the stalls of the same renewal.
    pub fn note_stalls(&mut self, node: NodeId, stalls: &Histogram) {
        self.open.stalls.merge(stalls);
        let Some(last) = self.reports.get(&node) else { return };
        for (stall, times) in stalls.buckets() {
            self.new.merge(&last.arrivals(stall, times));
        }
    }

    /// `waits` are those since the node's last renewal.
    pub fn note(&mut self, node: NodeId, waits: &ClientWaits, now: Duration) {
        self.open.timed.merge(waits);
        self.new.merge(waits);
        let last = self.reports.get(&node);
        let elapsed = last.map_or(SECOND, |last| now.saturating_sub(last.at));
        // A renewal that comes early covers too short a time to tell the rate by itself.
        let rate = |before: Option<f64>, seen: &Histogram| {
            let carried = before.unwrap_or(0.0) * SECOND.saturating_sub(elapsed).as_secs_f64();
            (carried + seen.count() as f64) / elapsed.max(SECOND).as_secs_f64()
        };
        let report = LastReport {
            at: now,
            reads_per_s: rate(last.map(|last| last.reads_per_s), &waits.reads),
            writes_per_s: rate(last.map(|last| last.writes_per_s), &waits.writes),
        };
        self.reports.insert(node, report);
    }

    /// Call this several times a second. Returns whether a second has ended.
    pub fn advance(&mut self, now: Duration) -> bool {
        let has_ended = now.as_secs() > self.opened_at.as_secs();
        if has_ended {
            self.closed.push_front(std::mem::take(&mut self.open));
            self.closed.truncate(SECONDS_KEPT);
            self.opened_at = now;
        }
        has_ended
    }

    /// All waits since the last call.
    pub fn take_new(&mut self) -> ClientWaits {
        std::mem::take(&mut self.new)
    }

    pub fn recent(&self) -> RecentWaits {
        let mut all = ClientWaits::default();
        self.closed.iter().for_each(|second| all.merge(&second.timed));
        let seconds = [&self.open].into_iter().chain(&self.closed);
        let stalls = seconds.take(1 + SECONDS_OF_A_STALL).map(|it| &it.stalls);
        RecentWaits {
            read_p99_us: all.reads.percentile_us(99),
            write_p99_us: all.writes.percentile_us(99),
            stall_us: stalls.sum::<Histogram>().percentile_us(100),
        }
    }
}
