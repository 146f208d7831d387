//! A latency histogram with no header, since a result file holds two for every second.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Buckets are 1/32 of an octave wide, so a figure is at most 3.2% too high.
const OCTAVE_BITS: u32 = 5;
const UNIT_US: u64 = 8;
const MAX_LATENCY: Duration = Duration::from_secs(100_000);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(Vec<u64>);

impl Histogram {
    pub fn record(&mut self, latency: Duration) {
        let units = latency.min(MAX_LATENCY).as_micros() as u64 / UNIT_US;
        let shift = (units | 1).ilog2().saturating_sub(OCTAVE_BITS);
        let bucket = ((u64::from(shift) << OCTAVE_BITS) + (units >> shift)) as usize;
        self.0.resize(self.0.len().max(bucket + 1), 0);
        self.0[bucket] += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(count, other)| *count += other);
    }

    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// The upper edge of a quantile's bucket, with each of `errors` counted as an endless wait.
    pub fn quantile_ms(&self, quantile: f64, errors: u64) -> f64 {
        let rank = (quantile * (self.count() + errors) as f64).ceil() as u64;
        if rank == 0 {
            return 0.0;
        }
        let mut seen = 0;
        let bucket = self.0.iter().position(|count| {
            seen += count;
            seen >= rank
        });
        bucket.map_or(f64::INFINITY, |bucket| upper_edge_us(bucket as u64) as f64 / 1e3)
    }
}

fn upper_edge_us(bucket: u64) -> u64 {
    let shift = (bucket >> OCTAVE_BITS).saturating_sub(1);
    ((bucket - (shift << OCTAVE_BITS) + 1) << shift) * UNIT_US
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_is_never_too_low_and_barely_too_high() {
        for micros in (300..10_000_000).step_by(997) {
            let mut histogram = Histogram::default();
            histogram.record(Duration::from_micros(micros));
            let ratio = histogram.quantile_ms(1.0, 0) * 1e3 / micros as f64;
            assert!(
                (1.0..=1.032).contains(&ratio),
                "{micros} us is reported {ratio} times as high"
            );
        }
    }

    #[test]
    fn errors_count_as_endless_waits() {
        let mut histogram = Histogram::default();
        (0..99).for_each(|_| histogram.record(Duration::from_millis(1)));
        assert!(histogram.quantile_ms(0.99, 1) < 1.1);
        assert_eq!(histogram.quantile_ms(0.99, 2), f64::INFINITY);
    }
}
