//! The pause between tries of something that keeps failing.

use std::time::Duration;

/// From half of `time` to all of it, so that nodes which failed together do not try again together.
pub fn jittered(time: Duration) -> Duration {
    time.mul_f32(rand::random_range(0.5..=1.0))
}

/// Doubles with each failure, up to a limit. It reads no clock: the caller sleeps.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    next: Duration,
}

impl Backoff {
    pub const fn between(first: Duration, longest: Duration) -> Self {
        Self { first, longest, next: first }
    }

    pub fn next_pause(&mut self) -> Duration {
        let pause = self.next;
        self.next = (pause * 2).min(self.longest);
        pause
    }

    pub fn is_at_first(&self) -> bool {
        self.next == self.first
    }

    pub fn is_at_longest(&self) -> bool {
        self.next == self.longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_up_to_the_limit() {
        let mut backoff = Backoff::between(Duration::from_millis(3), Duration::from_millis(20));
        assert!(backoff.is_at_first());
        assert_eq!([(); 5].map(|()| backoff.next_pause().as_millis()), [3, 6, 12, 20, 20]);
        assert!(backoff.is_at_longest() && !backoff.is_at_first());
    }
}
