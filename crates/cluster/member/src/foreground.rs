//! How long clients' requests have lately taken on this node, for pacing (rule 12) and for display.

use std::collections::VecDeque;
use std::time::Duration;

use keyfall_proto::waits::{ClientWaits, Histogram};
use parking_lot::Mutex;
use tokio::time::Instant;

const SLICE: Duration = Duration::from_millis(100);
const SLICES: usize = 32;

#[derive(Default)]
pub struct ForegroundLatency(Mutex<Recorded>);

#[derive(Default)]
struct Recorded {
    /// Each has the time at which it began. The newest comes first.
    slices: VecDeque<(Instant, Histogram)>,
    unreported: ClientWaits,
}

impl ForegroundLatency {
    pub fn record_read(&self, latency: Duration) {
        self.record_in(latency, |waits| &mut waits.reads);
    }

    pub fn record_write(&self, latency: Duration) {
        self.record_in(latency, |waits| &mut waits.writes);
    }

    fn record_in(&self, latency: Duration, kind: fn(&mut ClientWaits) -> &mut Histogram) {
        let now = Instant::now();
        let Recorded { slices, unreported } = &mut *self.0.lock();
        if slices.front().is_none_or(|(began, _)| now >= *began + SLICE) {
            slices.truncate(SLICES - 1);
            slices.push_front((now, Histogram::default()));
        }
        slices[0].1.record(latency, 1);
        kind(unreported).record(latency, 1);
    }

    pub(crate) fn take_unreported(&self) -> ClientWaits {
        std::mem::take(&mut self.0.lock().unreported)
    }

    /// Over about the last `window`, of three seconds at most.
    pub(crate) fn recent(&self, window: Duration) -> Histogram {
        let recorded = self.0.lock();
        let slices = recorded.slices.iter().filter(|(began, _)| began.elapsed() < window + SLICE);
        slices.map(|(_, slice)| slice).sum()
    }

    /// Over the last second.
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

        let ClientWaits { reads, writes } = latency.take_unreported();
        assert_eq!((reads.count(), writes.count()), (100, 2));
        assert_eq!(latency.take_unreported(), ClientWaits::default());
    }
}
