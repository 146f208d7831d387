//! How late this node's tasks get a core: its own part in its clients' latency, whether the cause is
//! its threads, other programs, or a host that takes the processor away.

use std::sync::Arc;
use std::time::Duration;

use keyfall_member::{ForegroundLatency, Percentiles};
use parking_lot::Mutex;
use tokio::time::{Instant, interval};

const PROBE_EVERY: Duration = Duration::from_millis(5);
const PROBE_FOR: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Lag(Arc<Probe>);

#[derive(Default)]
struct Probe {
    lateness: ForegroundLatency,
    /// `None` while no task is measuring.
    until: Mutex<Option<Instant>>,
}

impl Lag {
    pub fn recent(&self, window: Duration) -> Percentiles {
        self.0.lateness.recent(window)
    }

    /// For a little longer, so that a node with no background work runs no timer.
    pub fn keep_measuring(&self) {
        if self.0.until.lock().replace(Instant::now() + PROBE_FOR).is_none() {
            tokio::spawn(self.0.clone().run());
        }
    }
}

impl Probe {
    async fn run(self: Arc<Self>) {
        // Missed ticks all come at once, so a long pause counts for as many samples as it lasted.
        let mut ticks = interval(PROBE_EVERY);
        while self.until.lock().take_if(|until| *until < Instant::now()).is_none() {
            self.lateness.record(ticks.tick().await.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_shows_as_lag_and_the_probe_stops_by_itself() {
        let (lag, window) = (Lag::default(), Duration::from_secs(1));
        lag.keep_measuring();
        sleep(Duration::from_millis(100)).await;
        assert!(lag.recent(window).p99 < Duration::from_millis(2));
        advance(Duration::from_millis(60)).await;
        sleep(PROBE_EVERY).await;
        assert!(lag.recent(window).p90 > Duration::from_millis(30));
        sleep(2 * window).await;
        assert_eq!(lag.recent(window).samples, 0);
    }
}
