//! One budget for all background I/O on a node: sweeps, compaction, scrubs and repair (rule 12).

mod controller;
mod lag;
mod limits;
#[cfg(test)]
mod model;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

pub use controller::floor_for;
use controller::{Controller, Observation, STALL};
use keyfall_disk::Queue;
use keyfall_member::{ForegroundLatency, Member};
use lag::Lag;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::bulk::MAX_BLOCK_BYTES;

const OBSERVE_EVERY: Duration = Duration::from_millis(100);
/// Over less, p99 would be the one slowest request, which usually waited on another node.
const CLIENT_WINDOW: Duration = Duration::from_secs(1);
/// Waits seen after this long without background work are none of its doing.
const PAUSE: Duration = Duration::from_secs(1);
/// After this long without background work, what was learnt about the load no longer holds.
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// Timers are coarse, so a taker that woke late may catch up by this much.
const BURST: Duration = Duration::from_millis(10);
const MIN_BLOCK_BYTES: usize = 256 << 10;
/// Work on spare threads may stall. The floor's share is saved up for this long, to make up for it.
const FLOOR_SAVED_FOR: Duration = Duration::from_secs(10);

/// Spaces out takers to a rate, first come first served.
#[derive(Debug, Default)]
pub struct Throttle {
    free_at: Option<Instant>,
}

impl Throttle {
    /// When the taker may start.
    pub fn book(&mut self, now: Instant, bytes: usize, bytes_per_s: f64) -> Instant {
        let earliest = now.checked_sub(BURST).unwrap_or(now);
        let start = self.free_at.map_or(earliest, |free_at| free_at.max(earliest));
        self.free_at = Some(start + Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1.0)));
        start
    }
}

pub struct Pacer {
    member: Member,
    disk_waits: ForegroundLatency,
    lag: Lag,
    saw_long_wait: AtomicBool,
    budget: Mutex<Budget>,
}

struct Budget {
    controller: Controller,
    throttle: Throttle,
    floor_bytes_per_s: f64,
    /// When the floor's share will be saved up in full again.
    floor_used_until: Instant,
    has_clients: bool,
    observed_at: Instant,
    bytes_since: u64,
}

impl Budget {
    /// The floor must hold on a busy node too, so its share does not wait for an idle core. Nor does
    /// anything on a node with no clients, as a change of threads costs CPU.
    fn queue_for(&mut self, now: Instant, bytes: usize) -> Queue {
        let takes = Duration::from_secs_f64(bytes as f64 / self.controller.least_bytes_per_s());
        let used_until = self.floor_used_until.max(now) + takes;
        if used_until > now + FLOOR_SAVED_FOR {
            return if self.has_clients { Queue::Spare } else { Queue::Background };
        }
        self.floor_used_until = used_until;
        Queue::Background
    }
}

impl Pacer {
    pub(crate) fn new(member: Member) -> Self {
        let budget = Budget {
            controller: Controller::default(),
            throttle: Throttle::default(),
            floor_bytes_per_s: 0.0,
            floor_used_until: Instant::now(),
            has_clients: false,
            observed_at: Instant::now(),
            bytes_since: 0,
        };
        let (disk_waits, lag, saw_long_wait) = Default::default();
        Self { member, disk_waits, lag, saw_long_wait, budget: Mutex::new(budget) }
    }

    pub(crate) fn record_disk_wait(&self, wait: Duration) {
        self.disk_waits.record(wait);
        if wait > STALL {
            self.saw_long_wait.store(true, Relaxed);
        }
    }

    /// Waits for the turn of `bytes` of background work. Returns the threads to compute on.
    pub async fn take(&self, bytes: usize) -> Queue {
        let now = Instant::now();
        let (start, queue) = {
            let mut budget = self.budget.lock();
            self.observe(&mut budget, now);
            budget.bytes_since += bytes as u64;
            let bytes_per_s = budget.controller.bytes_per_s();
            let start = budget.throttle.book(now, bytes, bytes_per_s);
            (start, budget.queue_for(start.max(now), bytes))
        };
        if start > now {
            sleep_until(start).await;
        }
        queue
    }

    /// Driven by takers, so that an idle node runs no timer.
    fn observe(&self, budget: &mut Budget, now: Instant) {
        let elapsed = now.saturating_duration_since(budget.observed_at);
        if elapsed < OBSERVE_EVERY && (elapsed < BURST || !self.take_stall()) {
            return;
        }
        let background_bytes = std::mem::take(&mut budget.bytes_since);
        budget.observed_at = now;
        if elapsed > FORGET_AFTER {
            budget.controller = Controller::default();
        }
        budget.controller.set_floor(budget.floor_bytes_per_s);
        if elapsed > PAUSE {
            return;
        }
        let disk_waits = self.disk_waits.recent(OBSERVE_EVERY);
        let requests = self.member.foreground().recent(CLIENT_WINDOW);
        let lag = self.lag.recent(OBSERVE_EVERY);
        let seen = Observation { elapsed, background_bytes, disk_waits, lag, requests };
        budget.has_clients = !seen.is_idle();
        if budget.has_clients {
            self.lag.keep_measuring();
        }
        budget.controller.observe(seen);
        let controller = &budget.controller;
        tracing::debug!(bytes_per_s = controller.bytes_per_s(), ?seen, ?controller, "paced");
    }

    /// A stall is acted on at once: the rate that caused it would cause another within the tick.
    fn take_stall(&self) -> bool {
        self.saw_long_wait.swap(false, Relaxed) && self.disk_waits.recent(OBSERVE_EVERY).p99 > STALL
    }

    /// See [`floor_for`].
    pub fn set_floor(&self, bytes_per_s: f64) {
        self.budget.lock().floor_bytes_per_s = bytes_per_s;
    }

    /// What the background may use now.
    pub fn bytes_per_s(&self) -> f64 {
        self.budget.lock().controller.bytes_per_s()
    }

    /// How much to read or write at once.
    pub fn block_bytes(&self) -> usize {
        let bytes = self.budget.lock().controller.block_bytes();
        (bytes as usize).clamp(MIN_BLOCK_BYTES, MAX_BLOCK_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use keyfall_proto::view::ClusterView;
    use keyfall_types::NodeId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rule_12_only_the_floor_takes_a_core_that_others_want() {
        let (pacer, began) =
            (Pacer::new(Member::fake(NodeId(1), ClusterView::default()).0), Instant::now());
        pacer.set_floor(50e6);
        let (mut floor_mb, mut spare_mb) = (0, 0);
        while began.elapsed() < Duration::from_secs(30) {
            pacer.record_disk_wait(Duration::from_millis(1));
            let queue = pacer.take(1_000_000).await;
            *if queue == Queue::Spare { &mut spare_mb } else { &mut floor_mb } += 1;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        // Thirty seconds' share, and the ten that were saved up.
        assert!((1900..=2000).contains(&floor_mb), "{floor_mb} MB");
        assert!(spare_mb > 4 * floor_mb, "{spare_mb} MB");
    }
}
