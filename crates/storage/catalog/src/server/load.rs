//! How busy a range is, and where in its span.

use std::time::Duration;

use keyfall_proto::catalog::Position;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::wire::Spread;

const SAMPLES: usize = 128;
const SHORTEST_WINDOW: Duration = Duration::from_millis(200);
/// More than one small machine can take as single calls. There is no time to wait for a cut.
const SURGE_PER_S: u64 = 2000;
const SURGE_WINDOW: Duration = Duration::from_millis(100);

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

/// Notices within a tenth of a second that one kind of request is surging.
struct Surge {
    since: Instant,
    requests: u64,
    was_surging: bool,
}

impl Default for Surge {
    fn default() -> Self {
        Self { since: Instant::now(), requests: 0, was_surging: false }
    }
}

impl Surge {
    fn note(&mut self, requests: u64) {
        self.requests += requests;
        let length = self.since.elapsed();
        if length >= SURGE_WINDOW {
            let was_surging = self.requests * 1000 >= SURGE_PER_S * length.as_millis() as u64;
            *self = Self { was_surging, ..Self::default() };
        }
    }

    fn is_on(&self) -> bool {
        self.was_surging && self.since.elapsed() < 2 * SURGE_WINDOW
    }
}

pub struct Meter(Mutex<Metered>);

struct Metered {
    window: Window,
    opened: Instant,
    requests_per_s: Option<u64>,
    reads: Surge,
    writes: Surge,
}

impl Default for Meter {
    fn default() -> Self {
        Self(Mutex::new(Metered {
            window: Window::default(),
            opened: Instant::now(),
            requests_per_s: None,
            reads: Surge::default(),
            writes: Surge::default(),
        }))
    }
}

impl Meter {
    pub fn note_reads(&self, requests: usize, position: impl FnOnce() -> Option<Position>) {
        let mut metered = self.0.lock();
        metered.reads.note(requests as u64);
        metered.window.note(false, requests as u64, position);
    }

    pub fn note_writes(&self, requests: usize, position: impl FnOnce() -> Option<Position>) {
        let mut metered = self.0.lock();
        metered.writes.note(requests as u64);
        metered.window.note(true, requests as u64, position);
    }

    pub fn is_surging(&self) -> bool {
        let metered = self.0.lock();
        metered.reads.is_on() || metered.writes.is_on()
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
        let mut metered = self.0.lock();
        (metered.window, metered.opened) = (Window::default(), Instant::now());
        metered.requests_per_s = None;
    }

    /// `None` until a window has closed.
    pub fn requests_per_s(&self) -> Option<u64> {
        self.0.lock().requests_per_s
    }

    /// The calls that are too many for the leader alone, if there are many gateways.
    pub fn spread(&self) -> Spread {
        let Metered { reads, writes, .. } = &*self.0.lock();
        Spread { reads: reads.is_on(), writes: writes.is_on() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn write_for(meter: &Meter, millis: u32, per_ms: usize) {
        for _ in 0..millis {
            tokio::time::advance(Duration::from_millis(1)).await;
            meter.note_writes(per_ms, || None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_surge_is_spread_at_once_and_a_lesser_load_is_not() {
        let (meter, writes) = (Meter::default(), Spread { reads: false, writes: true });
        write_for(&meter, 1000, 1).await;
        meter.close_window();
        assert_eq!(meter.spread(), Spread::default());
        write_for(&meter, 100, 8).await;
        meter.reset();
        assert_eq!(meter.spread(), writes);
        write_for(&meter, 1000, 1).await;
        assert!(!meter.is_surging());
    }
}
