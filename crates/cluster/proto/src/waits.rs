//! How long clients' requests took, in a form that adds up over time and over nodes.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Eight buckets for each doubling of microseconds, so a percentile is at most 12.5% too high.
const STEPS: u32 = 8;
/// What p99 should stay under during a job, for reads and for writes, in every ten seconds.
pub const P99_TARGET: Duration = Duration::from_millis(50);
/// A request that failed through no fault of its own counts as having taken at least this long.
pub const WAIT_OF_A_FAILURE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u8, u64>);

/// Of GET, HEAD, PUT and DELETE requests for objects of up to 1 MiB.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientWaits {
    pub reads: Histogram,
    pub writes: Histogram,
}

pub fn micros(wait: Duration) -> u32 {
    wait.as_micros().try_into().unwrap_or(u32::MAX)
}

fn bucket_of(wait: Duration) -> u8 {
    let micros = micros(wait).max(STEPS);
    let shift = micros.ilog2() - STEPS.ilog2();
    (shift * STEPS + (micros >> shift)) as u8
}

fn upper_bound(bucket: u8) -> Duration {
    let bucket = u32::from(bucket).max(STEPS);
    Duration::from_micros(u64::from(bucket % STEPS + STEPS + 1) << (bucket / STEPS - 1))
}

impl Histogram {
    pub fn record(&mut self, wait: Duration, requests: u64) {
        *self.0.entry(bucket_of(wait)).or_default() += requests;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(bucket, count)| *self.0.entry(*bucket).or_default() += count);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The upper bound and the count of each bucket.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.0.iter().map(|(bucket, count)| (upper_bound(*bucket), *count))
    }

    /// Zero if nothing was recorded.
    pub fn percentile(&self, percent: u64) -> Duration {
        let (all, mut seen) = (self.count(), 0);
        let found = self.0.iter().find(|(_, count)| {
            seen += **count;
            seen > 0 && seen * 100 >= all * percent
        });
        found.map_or(Duration::ZERO, |(bucket, _)| upper_bound(*bucket))
    }

    pub fn percentile_us(&self, percent: u64) -> u32 {
        micros(self.percentile(percent))
    }
}

impl<'a> Sum<&'a Self> for Histogram {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum.merge(part));
        sum
    }
}

impl ClientWaits {
    pub fn merge(&mut self, other: &Self) {
        self.reads.merge(&other.reads);
        self.writes.merge(&other.writes);
    }
}
