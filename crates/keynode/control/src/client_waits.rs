//! What the clients of the whole cluster wait, second by second. The caller brings the time.
//!
//! A node cannot time the requests that wait while it stands still. So while its renewal is overdue,
//! its usual requests are taken to have waited since that was due.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keyfall_proto::lease::RENEWALS_PER_LEASE;
use keyfall_proto::view::ClusterView;
use keyfall_proto::waits::{ClientWaits, Histogram};
use keyfall_types::NodeId;

const SECOND: Duration = Duration::from_secs(1);
const SECONDS_KEPT: usize = 10;
/// A node's own p99 covers as many.
const SECONDS_OF_A_STALL: usize = 3;

#[derive(Default)]
pub struct WaitLog {
    reports: BTreeMap<NodeId, LastReport>,
    open: Second,
    opened_at: Duration,
    /// The newest comes first.
    closed: VecDeque<Second>,
}

#[derive(Default)]
struct Second {
    timed: ClientWaits,
    presumed: ClientWaits,
}

struct LastReport {
    at: Duration,
    presumed_until: Duration,
    reads_per_s: f64,
    writes_per_s: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RecentWaits {
    /// These two cover ten seconds.
    pub read_p99_us: u32,
    pub write_p99_us: u32,
    /// The longest for which a node with clients has lately stood still.
    pub stall_us: u32,
}

impl WaitLog {
    /// `waits` are those since the node's last renewal.
    pub fn note(&mut self, node: NodeId, waits: &ClientWaits, now: Duration) {
        self.open.timed.merge(waits);
        let last = self.reports.get(&node);
        let elapsed = last.map_or(SECOND, |last| now.saturating_sub(last.at));
        // A renewal that comes early covers too short a time to tell the rate by itself.
        let rate = |before: Option<f64>, seen: &Histogram| {
            let carried = before.unwrap_or(0.0) * SECOND.saturating_sub(elapsed).as_secs_f64();
            (carried + seen.count() as f64) / elapsed.max(SECOND).as_secs_f64()
        };
        let report = LastReport {
            at: now,
            presumed_until: now,
            reads_per_s: rate(last.map(|last| last.reads_per_s), &waits.reads),
            writes_per_s: rate(last.map(|last| last.writes_per_s), &waits.writes),
        };
        self.reports.insert(node, report);
    }

    /// Call this several times a second. Returns whether a second has ended.
    pub fn advance(&mut self, view: &ClusterView, now: Duration) -> bool {
        self.reports.retain(|node, _| view.is_up(*node));
        self.presume_waits(view.settings.lease / RENEWALS_PER_LEASE, now);
        let has_ended = now.as_secs() > self.opened_at.as_secs();
        if has_ended {
            self.closed.push_front(std::mem::take(&mut self.open));
            self.closed.truncate(SECONDS_KEPT);
            self.opened_at = now;
        }
        has_ended
    }

    fn presume_waits(&mut self, period: Duration, now: Duration) {
        let nodes = self.reports.len();
        let overdue = self.reports.values_mut().filter(|last| now > last.at + period * 5 / 4);
        let overdue: Vec<_> = overdue.collect();
        // If most are late, it is control that has kept them waiting.
        if overdue.len() * 2 > nodes {
            return;
        }
        for last in overdue {
            let due = last.at + period;
            let uncounted = now - std::mem::replace(&mut last.presumed_until, now).max(due);
            let requests = |per_s: f64| (per_s * uncounted.as_secs_f64()).round() as u64;
            self.open.presumed.reads.record(now - due, requests(last.reads_per_s));
            self.open.presumed.writes.record(now - due, requests(last.writes_per_s));
        }
    }

    /// What gateways have timed in each of the last ten seconds, from the newest back.
    pub fn timed(&self) -> impl Iterator<Item = &ClientWaits> + Clone {
        self.closed.iter().map(|second| &second.timed)
    }

    pub fn recent(&self) -> RecentWaits {
        let presumed = || [&self.open].into_iter().chain(&self.closed).map(|it| &it.presumed);
        let mut all = ClientWaits::default();
        self.timed().chain(presumed()).for_each(|waits| all.merge(waits));
        let stalls = presumed().take(1 + SECONDS_OF_A_STALL).flat_map(|it| [&it.reads, &it.writes]);
        RecentWaits {
            read_p99_us: all.reads.percentile_us(99),
            write_p99_us: all.writes.percentile_us(99),
            stall_us: stalls.sum::<Histogram>().percentile_us(100),
        }
    }
}
