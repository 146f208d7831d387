//! How hard each storage node works, so that callers can spare one that is much busier than the rest.
//!
//! Any request meets several nodes, so the few that cannot keep up set every client's tail latency.
//! Their calls are too few at any one caller to show that, and so each says it along with its replies.
//! Like health, this is a hint for choosing among replicas, never a safety input.

use std::collections::HashMap;
use std::time::Duration;

use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

/// A connection that is in use carries the server's strain this often.
pub(crate) const TELL_EVERY: Duration = Duration::from_secs(1);
const BELIEVED_FOR: Duration = Duration::from_secs(10);
/// Much longer than the news takes to travel, or all callers would leave and come back together.
const AVERAGED_OVER: Duration = Duration::from_secs(5);
const SHORTEST_SAMPLE: Duration = Duration::from_millis(100);

/// Under this, a node has time for everything.
const AT_EASE: Strain = Strain(50);
/// Relief begins at this multiple of the median, and is at its most at the second.
const RELIEF_BETWEEN: (f64, f64) = (1.12, 1.45);
/// The calls that are left bring the news that a node has recovered.
const MOST_RELIEF: f64 = 0.9;

/// The share of the time that a node's request threads are not asleep, in 255ths. Waiting for a
/// core counts, so a slow machine and a crowded one look alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Strain(pub u8);

impl Strain {
    fn relief_beside(self, median: Self) -> f64 {
        let (from, to) = RELIEF_BETWEEN;
        let multiple = f64::from(self.0) / f64::from(median.max(AT_EASE).0);
        MOST_RELIEF * ((multiple - from) / (to - from)).clamp(0.0, 1.0)
    }
}

/// This node's own strain. It is sampled when asked for, so an idle node runs no timer.
#[derive(Default)]
pub(crate) struct Gauge {
    /// When, and how long the mean thread had been awake by then.
    sampled: Option<(Instant, Duration)>,
    share: f64,
}

impl Gauge {
    fn read(&mut self, awake: impl FnOnce() -> Duration) -> Strain {
        if self.sampled.is_none_or(|(at, _)| at.elapsed() >= SHORTEST_SAMPLE) {
            let awake = awake();
            if let Some((at, before)) = self.sampled.replace((Instant::now(), awake)) {
                let share = awake.saturating_sub(before).div_duration_f64(at.elapsed());
                let weight = 1.0 - (-at.elapsed().div_duration_f64(AVERAGED_OVER)).exp();
                self.share += weight * (share - self.share);
            }
        }
        Strain((self.share * f64::from(u8::MAX)) as u8)
    }
}

fn mean_time_awake() -> Duration {
    let runtime = Handle::current().metrics();
    let threads = runtime.num_workers();
    (0..threads).map(|nth| runtime.worker_total_busy_duration(nth)).sum::<Duration>()
        / threads as u32
}

#[derive(Default)]
pub(crate) struct Strains {
    own: Mutex<Gauge>,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    of: HashMap<NodeId, (Strain, Instant)>,
    median: Option<(Strain, Instant)>,
}

impl Strains {
    /// Also counts it among the others.
    pub fn measure_own(&self, me: NodeId) -> Strain {
        let strain = self.own.lock().read(mean_time_awake);
        self.hear(me, strain);
        strain
    }

    pub fn hear(&self, node: NodeId, strain: Strain) {
        let Heard { of, median } = &mut *self.heard.lock();
        of.insert(node, (strain, Instant::now()));
        if median.is_none_or(|(_, at)| at.elapsed() >= TELL_EVERY) {
            of.retain(|_, (_, at)| at.elapsed() < BELIEVED_FOR);
            let mut all: Vec<_> = of.values().map(|(strain, _)| *strain).collect();
            let middle = all.len() / 2;
            *median = Some((*all.select_nth_unstable(middle).1, Instant::now()));
        }
    }

    pub fn relief(&self, node: NodeId) -> f64 {
        let Heard { of, median } = &*self.heard.lock();
        let strain = of.get(&node).filter(|(_, at)| at.elapsed() < BELIEVED_FOR);
        strain.zip(*median).map_or(0.0, |((strain, _), (median, _))| strain.relief_beside(median))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn reliefs<const N: usize>(strains: [u8; N]) -> [f64; N] {
        let known = Strains::default();
        for _ in 0..2 {
            advance(TELL_EVERY).await;
            (0..).zip(strains).for_each(|(node, strain)| known.hear(NodeId(node), Strain(strain)));
        }
        let reliefs = std::array::from_fn(|node| known.relief(NodeId(node as u32)));
        advance(BELIEVED_FOR).await;
        assert!((0..N as u32).all(|node| known.relief(NodeId(node)) == 0.0), "old news");
        reliefs
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_node_that_is_busy_and_busier_than_most_is_spared() {
        assert_eq!(reliefs([5, 5, 5, 50]).await, [0.0; 4]);
        assert_eq!(reliefs([230, 240, 250]).await, [0.0; 3]);
        let [.., usual, busier, busiest] = reliefs([90, 100, 100, 130, 200]).await;
        assert!(usual == 0.0 && (0.3..0.7).contains(&busier) && busiest == MOST_RELIEF);
    }

    #[tokio::test(start_paused = true)]
    async fn the_gauge_follows_a_lasting_load_but_not_a_burst() {
        let (mut gauge, mut awake) = (Gauge::default(), Duration::ZERO);
        let mut work = async |ticks, share| {
            for _ in 0..ticks {
                advance(SHORTEST_SAMPLE).await;
                awake += SHORTEST_SAMPLE.mul_f64(share);
                gauge.read(|| awake);
            }
            gauge.read(|| awake).0
        };
        assert!(work(4, 1.0).await < 25);
        assert!((120..=128).contains(&work(300, 0.5).await));
    }
}
