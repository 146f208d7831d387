//! When the next call of read confirmations may leave for one peer.
//!
//! Where round trips are slow they are costly too. So calls are then spaced by a few of them, and
//! the readers of all groups share each. That is done only while readers overlap, since a lone or
//! rare reader would wait and save nothing.

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

const ROUND_TRIPS_BETWEEN_CALLS: u32 = 8;
/// A timer cannot keep a shorter gap, and a longer one saves few calls for its delay.
const GAPS: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(8);
const LEAST_OVERLAP: f32 = 0.15;
const OVERLAP_MEMORY_READERS: f32 = 64.0;

#[derive(Debug, Default)]
pub struct Spacing {
    /// The quickest recent call, which load on the machines does not inflate.
    round_trip: Option<Duration>,
    last_sent: Option<Instant>,
    readers: u32,
    /// The share of recent readers that came while another was waiting.
    overlap: f32,
}

impl Spacing {
    pub fn handle_reader_came(&mut self) {
        self.overlap += (f32::from(self.readers > 0) - self.overlap) / OVERLAP_MEMORY_READERS;
        self.readers += 1;
    }

    pub fn handle_reader_left(&mut self) {
        self.readers -= 1;
    }

    pub fn handle_sent(&mut self, now: Instant) {
        self.last_sent = Some(now);
    }

    pub fn handle_answered(&mut self, took: Duration) {
        let aged = self.round_trip.map_or(Duration::MAX, |least| least.mul_f64(1.001));
        self.round_trip = Some(took.max(Duration::from_micros(50)).min(aged));
    }

    /// `None` if a call may leave now.
    pub fn due(&self, now: Instant) -> Option<Instant> {
        let gap = (self.round_trip? * ROUND_TRIPS_BETWEEN_CALLS).min(*GAPS.end());
        let due = self.last_sent? + gap;
        (self.overlap > LEAST_OVERLAP && GAPS.contains(&gap) && due > now).then_some(due)
    }
}
