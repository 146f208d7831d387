//! Spaces work out to a rate. No clock.

use std::time::Duration;

use tokio::time::Instant;

/// Timers are coarse, so a taker that woke late may catch up by this much.
const BURST: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub struct Throttle {
    free_at: Option<Instant>,
}

impl Throttle {
    /// When the next taker may start.
    pub fn free_at(&self, now: Instant) -> Instant {
        let earliest = now.checked_sub(BURST).unwrap_or(now);
        self.free_at.map_or(earliest, |free_at| free_at.max(earliest))
    }

    /// Returns when this taker may start.
    pub fn book(&mut self, now: Instant, bytes: usize, bytes_per_s: f64) -> Instant {
        let start = self.free_at(now);
        self.free_at = Some(start + Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1.0)));
        start
    }
}
