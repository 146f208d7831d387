//! Where the time of a node's rewrites goes.

use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use tokio::time::Instant;

/// Rewrites overlap, so each moment counts only for the first of these that any of them is in.
/// The later ones therefore show what kept the disk idle.
#[derive(Clone, Copy)]
pub enum Activity {
    /// Reading or writing a block.
    Transfer,
    /// Listing, creating, syncing or unlinking a segment.
    Files,
    /// Opening and sealing a block, or waiting for a core to do that.
    Ciphers,
    /// Waiting for the scheduler's turn, or for the operator's limit.
    Pace,
    /// Waiting for the key nodes.
    Keys,
}

const NAMES: [&str; 5] = ["transfer", "files", "ciphers", "pace", "keys"];

#[derive(Default)]
pub struct Activities {
    pub seconds: Family<[(&'static str, &'static str); 1], Counter<f64, AtomicU64>>,
    under_way: Mutex<UnderWay>,
}

#[derive(Default)]
struct UnderWay {
    counts: [isize; NAMES.len()],
    since: Option<Instant>,
}

impl Activities {
    pub async fn during<T>(&self, activity: Activity, work: impl Future<Output = T>) -> T {
        struct End<'a>(&'a Activities, Activity);
        impl Drop for End<'_> {
            fn drop(&mut self) {
                self.0.change(self.1, -1);
            }
        }
        self.change(activity, 1);
        let _end = End(self, activity);
        work.await
    }

    fn change(&self, activity: Activity, by: isize) {
        let (mut under_way, now) = (self.under_way.lock(), Instant::now());
        let first = under_way.counts.iter().position(|count| *count > 0);
        if let Some((since, first)) = under_way.since.replace(now).zip(first) {
            let seconds = self.seconds.get_or_create(&[("activity", NAMES[first])]);
            seconds.inc_by((now - since).as_secs_f64());
        }
        under_way.counts[activity as usize] += by;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_moment_counts_once_and_a_dropped_wait_ends() {
        let (all, second) = (Activities::default(), Duration::from_secs(1));
        let keys = timeout(second * 5, all.during(Activity::Keys, sleep(second * 100)));
        _ = tokio::join!(keys, all.during(Activity::Transfer, sleep(second * 2)));
        sleep(second * 10).await;
        all.during(Activity::Pace, sleep(second)).await;
        let seconds = NAMES.map(|name| all.seconds.get_or_create(&[("activity", name)]).get());
        assert_eq!(seconds, [2.0, 0.0, 0.0, 1.0, 3.0]);
    }
}
