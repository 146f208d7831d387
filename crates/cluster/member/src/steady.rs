//! The clock that retention and `delete_grace` run on.

use keyfall_types::Timestamp;
use tokio::time::Instant;

/// Runs on from a reading by the monotonic clock alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct SteadyClock(Option<(Timestamp, Instant)>);

impl SteadyClock {
    pub fn now(&self) -> Option<Timestamp> {
        self.0.map(|(reading, at)| reading.plus(at.elapsed()))
    }

    /// What it was last told, without the time since.
    pub fn last_reading(&self) -> Option<Timestamp> {
        self.0.map(|(reading, _)| reading)
    }

    /// A reading is a little old when it arrives, so only one that is ahead is news.
    pub fn raise_to(&mut self, reading: Timestamp) {
        if Some(reading) > self.now() {
            *self = Some(reading).into();
        }
    }
}

impl From<Option<Timestamp>> for SteadyClock {
    fn from(reading: Option<Timestamp>) -> Self {
        Self(reading.map(|reading| (reading, Instant::now())))
    }
}
