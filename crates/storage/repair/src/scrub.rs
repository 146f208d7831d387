//! Reads every segment in turn, to find damage and the garbage that no range announced.

use std::time::Duration;

use keyfall_sched::{Class, Next, Task};
use keyfall_store::SegmentId;
use keyfall_types::{Backoff, Timestamp};
use tokio::time::sleep;

use crate::{Repair, RepairError};

const LONGEST_TICK: Duration = Duration::from_mins(1);
const FEWEST_TICKS_PER_PASS: u32 = 8;

/// Spreads each pass evenly over `scrub_every`.
pub(crate) struct Scrub {
    repair: Repair,
    /// The rest of this pass, last first.
    pass: Vec<SegmentId>,
    segments_due: f64,
}

impl Scrub {
    pub fn new(repair: Repair) -> Self {
        Self { repair, pass: Vec::new(), segments_due: 0.0 }
    }
}

impl Task for Scrub {
    const NAME: &'static str = "scrub";
    const CLASS: Class = Class::Scrub;
    /// Longer than a tick, so that a failure only lets the next one come.
    const RETRY: Backoff = Backoff::between(Duration::from_mins(2), Duration::from_mins(2));
    type Error = RepairError;

    async fn step(&mut self) -> Result<Next, RepairError> {
        let mut outcome = Ok(());
        while self.segments_due >= 1.0 {
            self.segments_due -= 1.0;
            let Some(segment) = self.pass.pop() else { continue };
            let headers = self.repair.store.scrub(segment).await;
            // After a failure, the segment's garbage waits for the next pass.
            outcome = outcome.and(self.repair.drop_condemned(headers).await);
        }
        outcome.map(|()| Next::Wait)
    }

    async fn wait(&mut self) {
        let every = self.repair.member.view().settings.scrub_every;
        let tick = LONGEST_TICK.min(every / FEWEST_TICKS_PER_PASS);
        sleep(tick).await;
        let segments = self.repair.store.segments();
        self.segments_due += segments.len() as f64 * tick.div_duration_f64(every);
        if self.pass.is_empty() && !segments.is_empty() {
            // The date picks where a pass begins, so restarts don't keep it on the same files.
            let period = every.as_millis().max(1) as u64;
            let start = Timestamp::now().0 % period * segments.len() as u64 / period;
            self.pass = segments;
            self.pass.rotate_left(start as usize);
            self.pass.reverse();
        }
    }
}
