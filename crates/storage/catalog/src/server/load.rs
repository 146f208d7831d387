//! How busy a range is, and where in its span.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use keyfall_proto::catalog::Position;
use parking_lot::Mutex;

const SAMPLES: usize = 128;

#[derive(Clone, Debug)]
pub struct Sample {
    pub position: Position,
    pub write: bool,
    /// The requests in the call that it was drawn from.
    pub requests: u64,
}

/// The requests of about a second.
#[derive(Clone, Debug, Default)]
pub struct Window {
    pub reads: u64,
    pub writes: u64,
    calls: usize,
    /// An even draw from the calls.
    pub samples: Vec<Sample>,
}

impl Window {
    pub fn note(
        &mut self,
        write: bool,
        requests: u64,
        position: impl FnOnce() -> Option<Position>,
    ) {
        *(if write { &mut self.writes } else { &mut self.reads }) += requests;
        self.calls += 1;
        let slot =
            if self.calls <= SAMPLES { self.calls - 1 } else { rand::random_range(..self.calls) };
        if slot < SAMPLES
            && let Some(position) = position()
        {
            let sample = Sample { position, write, requests };
            match self.samples.get_mut(slot) {
                Some(earlier) => *earlier = sample,
                None => self.samples.push(sample),
            }
        }
    }
}

#[derive(Default)]
pub struct Meter {
    window: Mutex<Window>,
    requests_per_s: AtomicU64,
    spread: AtomicBool,
}

impl Meter {
    pub fn note_reads(&self, requests: usize, position: impl FnOnce() -> Option<Position>) {
        self.window.lock().note(false, requests as u64, position);
    }

    pub fn note_writes(&self, requests: usize, position: impl FnOnce() -> Option<Position>) {
        self.window.lock().note(true, requests as u64, position);
    }

    /// Ends the window, which was open for `length`, and scales its counts to one second.
    pub fn close_window(&self, length: Duration) -> Window {
        let mut window = std::mem::take(&mut *self.window.lock());
        for count in [&mut window.reads, &mut window.writes] {
            *count = *count * 1000 / (length.as_millis() as u64).max(1);
        }
        self.requests_per_s.store(window.reads + window.writes, Ordering::Relaxed);
        window
    }

    /// Forgets what was counted under an earlier leader.
    pub fn reset(&self) {
        *self.window.lock() = Window::default();
        self.requests_per_s.store(0, Ordering::Relaxed);
        self.set_spread(false);
    }

    pub fn requests_per_s(&self) -> u64 {
        self.requests_per_s.load(Ordering::Relaxed)
    }

    pub fn spreads(&self) -> bool {
        self.spread.load(Ordering::Relaxed)
    }

    pub fn set_spread(&self, spread: bool) {
        self.spread.store(spread, Ordering::Relaxed);
    }
}
