//! How long to wait for an answer before asking someone else too.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A multiple of the time that one kind of call has lately taken. A fixed limit would add calls
/// just when everything is slow, and so turn a hiccup into a lasting overload.
#[derive(Debug)]
pub struct Patience {
    shortest: Duration,
    longest: Duration,
    usual_micros: AtomicU64,
}

impl Patience {
    pub const fn between(shortest: Duration, longest: Duration) -> Self {
        Self { shortest, longest, usual_micros: AtomicU64::new(0) }
    }

    /// Samples that race may be lost, which an average can bear.
    pub fn record(&self, took: Duration) {
        let sample = took.min(self.longest).as_micros() as u64;
        self.usual_micros.store((self.usual_micros.load(Relaxed) * 31 + sample) / 32, Relaxed);
    }

    pub fn usual(&self) -> Duration {
        Duration::from_micros(self.usual_micros.load(Relaxed))
    }

    pub fn limit(&self) -> Duration {
        (4 * self.usual()).clamp(self.shortest, self.longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_usual_time_within_its_bounds() {
        let ms = Duration::from_millis;
        let patience = Patience::between(ms(10), ms(300));
        let limit_after = |took| {
            (0..500).for_each(|_| patience.record(took));
            patience.limit()
        };
        assert_eq!(limit_after(ms(1)), ms(10));
        assert!((ms(79)..=ms(80)).contains(&limit_after(ms(20))));
        assert_eq!(limit_after(ms(5000)), ms(300));
    }
}
