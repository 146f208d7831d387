//! How long foreground work has lately taken on this node, for pacing (rule 12) and for display.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const SLICE: Duration = Duration::from_millis(100);
const SLICES: usize = 32;
/// Eight buckets for each doubling of microseconds, so a percentile is at most 12.5% too high.
const STEPS: u32 = 8;
const BUCKETS: usize = 31 * STEPS as usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Percentiles {
    pub samples: u64,
    pub p50: Duration,
    pub p90: Duration,
    pub p99: Duration,
}

#[derive(Clone)]
struct Slice {
    number: u64,
    counts: [u32; BUCKETS],
}

/// A histogram over the last three seconds.
pub struct ForegroundLatency {
    origin: Instant,
    slices: Mutex<Vec<Slice>>,
}

impl Default for ForegroundLatency {
    fn default() -> Self {
        let empty = Slice { number: 0, counts: [0; BUCKETS] };
        Self { origin: Instant::now(), slices: Mutex::new(vec![empty; SLICES]) }
    }
}

fn bucket_of(latency: Duration) -> usize {
    let micros = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX).max(STEPS);
    let shift = micros.ilog2() - STEPS.ilog2();
    (shift * STEPS + (micros >> shift)) as usize
}

fn upper_bound(bucket: usize) -> Duration {
    let steps = STEPS as usize;
    Duration::from_micros(((bucket % steps + steps + 1) as u64) << (bucket / steps - 1))
}

impl ForegroundLatency {
    fn slice_number(&self) -> u64 {
        (self.origin.elapsed().as_millis() / SLICE.as_millis()) as u64
    }

    pub fn record(&self, latency: Duration) {
        let number = self.slice_number();
        let slice = &mut self.slices.lock()[number as usize % SLICES];
        if slice.number < number {
            *slice = Slice { number, counts: [0; BUCKETS] };
        }
        slice.counts[bucket_of(latency)] += 1;
    }

    /// Over about the last `window`, of three seconds at most. All zero if nothing was recorded.
    pub fn recent(&self, window: Duration) -> Percentiles {
        let reach = (window.as_millis() / SLICE.as_millis()).min(SLICES as u128 - 1) as u64;
        let oldest = self.slice_number().saturating_sub(reach);
        let mut counts = [0; BUCKETS];
        for slice in self.slices.lock().iter().filter(|slice| slice.number >= oldest) {
            counts.iter_mut().zip(slice.counts).for_each(|(sum, count)| *sum += u64::from(count));
        }
        let samples: u64 = counts.iter().sum();
        let percentile = |percent: u64| {
            let mut seen = 0;
            let bucket = counts.iter().position(|count| {
                seen += count;
                seen > 0 && seen * 100 >= samples * percent
            });
            bucket.map_or(Duration::ZERO, upper_bound)
        };
        Percentiles { samples, p50: percentile(50), p90: percentile(90), p99: percentile(99) }
    }

    /// Over the last second.
    pub fn p99(&self) -> Duration {
        self.recent(Duration::from_secs(1)).p99
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn percentiles_follow_recent_samples_and_forget_old_ones() {
        let latency = ForegroundLatency::default();
        (1..=100).for_each(|millis| latency.record(Duration::from_millis(millis)));
        let recent = latency.recent(Duration::from_secs(1));
        assert_eq!(recent.samples, 100);
        assert!((50..=57).contains(&recent.p50.as_millis()), "{recent:?}");
        assert!((99..=112).contains(&recent.p99.as_millis()), "{recent:?}");
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(latency.p99(), Duration::ZERO);
        latency.record(Duration::ZERO);
        latency.record(Duration::MAX);
        assert!(latency.p99() > Duration::from_hours(1));
    }
}
