//! Tells a node that keeps crashing from one that has restarted. Each start may renew within the lease
//! of the one before, so such a node is never down.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const CRASHES_IN_A_ROW: u32 = 5;
/// No run that lasts this long is part of a row, whatever `evict_after` is.
const LONG_RUN: Duration = Duration::from_mins(5);

/// A storage node's latest row of short runs that did not end in a clean stop. Times are control's uptime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crashes {
    started_at: Option<Duration>,
    count: u32,
    /// A run of this length shows that the node has recovered. It is well under `evict_after`.
    recovery: Duration,
}

impl Crashes {
    pub fn note_start(&mut self, now: Duration, stop_was_meant: bool, evict_after: Duration) {
        let long_run = LONG_RUN.min(evict_after / 2);
        let run = self.started_at.replace(now).map(|before| now.saturating_sub(before));
        (self.count, self.recovery) = match run.filter(|run| *run < long_run && !stop_was_meant) {
            Some(run) => (self.count.saturating_add(1), self.recovery.max(run * 2).min(long_run)),
            None => (0, Duration::ZERO),
        };
    }

    pub fn trouble(&self, now: Duration) -> Option<String> {
        let has_recovered = now >= self.started_at? + self.recovery;
        (self.count >= CRASHES_IN_A_ROW && !has_recovered).then(|| {
            format!(
                "It has crashed soon after each of {} starts; see its log and its host's",
                self.count
            )
        })
    }
}
