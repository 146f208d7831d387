//! Reads every segment in turn, to find damage and the garbage that no range announced.

use std::time::Duration;

use tokio::time::sleep;

use crate::Repair;

const LONGEST_TICK: Duration = Duration::from_mins(1);
const FEWEST_TICKS_PER_PASS: u32 = 8;

impl Repair {
    /// Spreads each pass evenly over `scrub_every`.
    pub(crate) async fn scrub(&self) {
        let mut pass = Vec::new();
        let mut segments_due = 0.0;
        loop {
            let every = self.member.view().settings.scrub_every;
            let tick = LONGEST_TICK.min(every / FEWEST_TICKS_PER_PASS);
            sleep(tick).await;
            let segments = self.store.segments();
            segments_due += segments.len() as f64 * tick.div_duration_f64(every);
            if pass.is_empty() && !segments.is_empty() {
                // The date picks where a pass begins, so restarts don't keep it on the same files.
                let period = every.as_millis().max(1) as u64;
                let start =
                    self.member.retention_clock().0 % period * segments.len() as u64 / period;
                pass = segments;
                pass.rotate_left(start as usize);
                pass.reverse();
            }
            while segments_due >= 1.0 {
                segments_due -= 1.0;
                let Some(segment) = pass.pop() else { continue };
                let headers = self.store.scrub(segment).await;
                if let Err(error) = self.drop_condemned(headers).await {
                    tracing::warn!(%error, "garbage in a segment waits for the next scrub");
                }
            }
        }
    }
}
