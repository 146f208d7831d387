//! How long clients' requests have lately taken on this node, for pacing (rule 12) and for display.

use std::collections::VecDeque;
use std::time::Duration;

use keyfall_proto::waits::{ClientWaits, Histogram};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SLICE: Duration = Duration::from_millis(100);
const SLICES: usize = 32;
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// A timer that is less late than this shows only its own coarseness.
const SHORTEST_STALL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ForegroundLatency(Mutex<Recorded>);

#[derive(Default)]
struct Recorded {
    /// The newest comes first.
    slices: VecDeque<Slice>,
    unreported: ClientWaits,
    unreported_stalls: Histogram,
}

struct Slice {
    began: Instant,
    latencies: Histogram,
}

impl Recorded {
    fn newest_slice(&mut self) -> &mut Slice {
        let began = Instant::now();
        if self.slices.front().is_none_or(|slice| began >= slice.began + SLICE) {
            self.slices.truncate(SLICES - 1);
            self.slices.push_front(Slice { began, latencies: Histogram::default() });
        }
        &mut self.slices[0]
    }

    fn within(&self, window: Duration) -> impl Iterator<Item = &Slice> {
        self.slices.iter().take_while(move |slice| slice.began.elapsed() < window + SLICE)
    }
}

impl ForegroundLatency {
    pub fn record_read(&self, latency: Duration) {
        self.record_in(latency, |waits| &mut waits.reads);
    }

    pub fn record_write(&self, latency: Duration) {
        self.record_in(latency, |waits| &mut waits.writes);
    }

    fn record_in(&self, latency: Duration, kind: fn(&mut ClientWaits) -> &mut Histogram) {
        let mut recorded = self.0.lock();
        recorded.newest_slice().latencies.record(latency, 1);
        kind(&mut recorded.unreported).record(latency, 1);
    }

    /// Notes each time for which the process stands still while it has clients. Requests then wait
    /// in their sockets, where nothing times them.
    pub async fn watch_for_stalls<Never>(&self) -> Never {
        loop {
            let is_used = |slice: &Slice| slice.latencies.count() > 0;
            let has_clients = self.0.lock().within(SLICE * SLICES as u32).any(is_used);
            let (began, pause) = (Instant::now(), if has_clients { LOOK_EVERY } else { SLICE });
            sleep(pause).await;
            let stall = began.elapsed().saturating_sub(pause);
            if has_clients && stall >= SHORTEST_STALL {
                self.0.lock().unreported_stalls.record(stall, 1);
            }
        }
    }

    /// The waits and the stalls since the last call.
    pub(crate) fn take_unreported(&self) -> (ClientWaits, Histogram) {
        let Recorded { unreported, unreported_stalls, .. } = &mut *self.0.lock();
        (std::mem::take(unreported), std::mem::take(unreported_stalls))
    }

    /// Over about the last `window`, of three seconds at most.
    pub(crate) fn recent(&self, window: Duration) -> Histogram {
        self.0.lock().within(window).map(|slice| &slice.latencies).sum()
    }

    /// Of the requests that were timed in the last second.
    pub fn p99(&self) -> Duration {
        self.recent(Duration::from_secs(1)).percentile(99)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn percentiles_follow_recent_samples_and_forget_old_ones() {
        let latency = ForegroundLatency::default();
        (1..=100).for_each(|millis| latency.record_read(Duration::from_millis(millis)));
        let recent = latency.recent(Duration::from_secs(1));
        assert_eq!(recent.count(), 100);
        assert!((50..=57).contains(&recent.percentile(50).as_millis()), "{recent:?}");
        assert!((99..=112).contains(&recent.percentile(99).as_millis()), "{recent:?}");
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(latency.p99(), Duration::ZERO);
        latency.record_write(Duration::ZERO);
        latency.record_write(Duration::MAX);
        assert!(latency.p99() > Duration::from_hours(1));

        let ClientWaits { reads, writes } = latency.take_unreported().0;
        assert_eq!((reads.count(), writes.count()), (100, 2));
        assert_eq!(latency.take_unreported(), Default::default());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_counts_only_beside_clients() {
        let latency = ForegroundLatency::default();
        let stand_still = async || {
            sleep(2 * SLICE).await;
            tokio::time::advance(Duration::from_millis(500)).await;
            sleep(SLICE).await;
            assert!(latency.p99() < SHORTEST_STALL, "no request was timed as slow");
            let stalls = latency.take_unreported().1;
            (stalls.count(), stalls.percentile(100).as_millis() / 400)
        };
        let story = async {
            assert_eq!(stand_still().await, (0, 0));
            latency.record_read(Duration::from_millis(1));
            assert_eq!(stand_still().await, (1, 1));
        };
        tokio::select! {
            () = story => {}
            () = latency.watch_for_stalls() => {}
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic = "open bug: progress-misleads"]
    async fn a_request_that_waits_through_two_stalls_counts_for_both() {
        let latency = ForegroundLatency::default();
        let story = async {
            latency.record_read(Duration::from_millis(1));
            sleep(2 * SLICE).await;
            for _ in 0..2 {
                tokio::time::advance(Duration::from_millis(500)).await;
                // Enough for a timer, but not for the requests in the sockets.
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            () = story => {}
            () = latency.watch_for_stalls() => {}
        }
        // A job's p99 takes no request to have waited for longer than this.
        let longest = latency.take_unreported().1.percentile(100);
        assert!(longest > Duration::from_millis(400));
        assert!(longest > Duration::from_millis(900), "open bug: progress-misleads");
    }
}
