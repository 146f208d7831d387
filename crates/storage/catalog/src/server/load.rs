//! How busy a range is, and where in its span.

use std::time::Duration;

use keyfall_proto::catalog::Position;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::wire::Spread;

const SAMPLES: usize = 128;
const SHORTEST_WINDOW: Duration = Duration::from_millis(500);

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

pub struct Meter(Mutex<Metered>);

struct Metered {
    window: Window,
    opened: Instant,
    requests_per_s: Option<u64>,
    spread: Spread,
}

impl Metered {
    fn new() -> Self {
        Self {
            window: Window::default(),
            opened: Instant::now(),
            requests_per_s: None,
            spread: Spread::default(),
        }
    }
}

impl Default for Meter {
    fn default() -> Self {
        Self(Mutex::new(Metered::new()))
    }
}

impl Meter {
    pub fn note_reads(&self, requests: usize, position: impl FnOnce() -> Option<Position>) {
        self.0.lock().window.note(false, requests as u64, position);
    }

    pub fn note_writes(&self, requests: usize, position: impl FnOnce() -> Option<Position>) {
        self.0.lock().window.note(true, requests as u64, position);
    }

    /// Ends the window, unless it has only just opened, and scales its counts to one second.
    pub fn close_window(&self) -> Option<Window> {
        let mut metered = self.0.lock();
        let length = Some(metered.opened.elapsed()).filter(|length| *length >= SHORTEST_WINDOW)?;
        let mut window = std::mem::take(&mut metered.window);
        for count in [&mut window.reads, &mut window.writes] {
            *count = *count * 1000 / length.as_millis() as u64;
        }
        metered.opened = Instant::now();
        metered.requests_per_s = Some(window.reads + window.writes);
        Some(window)
    }

    /// Forgets what was counted under another leader, or with other bounds.
    pub fn reset(&self) {
        *self.0.lock() = Metered::new();
    }

    /// `None` until a window has closed.
    pub fn requests_per_s(&self) -> Option<u64> {
        self.0.lock().requests_per_s
    }

    pub fn spread(&self) -> Spread {
        self.0.lock().spread
    }

    pub fn set_spread(&self, spread: Spread) {
        self.0.lock().spread = spread;
    }
}
