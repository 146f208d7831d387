//! How much of the time this process gets no core, though it wants one.
//!
//! A thread of its own measures that. The kernel runs such a sleeper ahead of busy threads, so it is
//! late for a host, a quota or a stop, and hardly for the node's own load, as a task would be.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use crate::Member;

const STARVED_FROM_PERCENT: u8 = 25;
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The kernel may let a busy thread finish its time slice first.
const HARMLESS_LATENESS: Duration = Duration::from_millis(3);
/// The share is a mean over about this long.
const MEAN_OVER: Duration = Duration::from_secs(3);
/// One long pause must not count as starvation.
const LONGEST_COUNTED: Duration = Duration::from_millis(500);
const READ_STEAL_EVERY: Duration = Duration::from_millis(500);

/// A moving mean of the share of time that was lost.
#[derive(Default)]
struct Lost(f32);

impl Lost {
    fn note(&mut self, share: f32, over: Duration) {
        let kept = (-over.min(LONGEST_COUNTED).div_duration_f32(MEAN_OVER)).exp();
        self.0 = share + (self.0 - share) * kept;
    }

    fn note_sleep(&mut self, took: Duration) {
        let late = took.saturating_sub(LOOK_EVERY + HARMLESS_LATENESS);
        self.note(late.div_duration_f32(took.max(LOOK_EVERY)), took);
    }
}

/// The ticks that the host has taken from all cores, and all ticks, from the text of `/proc/stat`.
fn stolen_and_all(stat: &str) -> Option<(u64, u64)> {
    let fields = stat.lines().next()?.split_whitespace().skip(1).take(8);
    let ticks: Vec<u64> = fields.map(str::parse).collect::<Result<_, _>>().ok()?;
    Some((*ticks.get(7)?, ticks.iter().sum()))
}

impl Member {
    /// Measures until the member stops. A simulated node has no threads, and so does without.
    pub fn watch_for_starvation(&self) -> io::Result<()> {
        let shared = Arc::downgrade(&self.shared);
        let read_steal = || stolen_and_all(&fs::read_to_string("/proc/stat").ok()?);
        let watch = move || {
            // A host may run a core that wakes at once, and still take most of a busy one.
            let (mut by_lateness, mut by_steal) = (Lost::default(), Lost::default());
            let (mut steal, mut steal_read, mut woke) =
                (read_steal(), Instant::now(), Instant::now());
            loop {
                thread::sleep(LOOK_EVERY);
                by_lateness.note_sleep(std::mem::replace(&mut woke, Instant::now()).elapsed());
                if steal_read.elapsed() >= READ_STEAL_EVERY {
                    let before = std::mem::replace(&mut steal, read_steal());
                    if let Some((before, now)) = before.zip(steal).filter(|(a, b)| b.1 > a.1) {
                        let share =
                            now.0.saturating_sub(before.0) as f32 / (now.1 - before.1) as f32;
                        by_steal.note(share, steal_read.elapsed());
                    }
                    steal_read = woke;
                }
                let Some(shared) = shared.upgrade().filter(|it| !it.stopped.is_cancelled()) else {
                    return;
                };
                let percent = by_lateness.0.max(by_steal.0) * 100.0;
                shared.starved_percent.store(percent as u8, Ordering::Relaxed);
            }
        };
        thread::Builder::new().name("starvation".into()).spawn(watch).map(drop)
    }

    /// The share of the last seconds in which the process got no core, if that starves it.
    pub fn starvation(&self) -> Option<f32> {
        let percent = self.shared.starved_percent.load(Ordering::Relaxed);
        (percent >= STARVED_FROM_PERCENT).then(|| f32::from(percent) / 100.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The highest share, while each sleep is as many milliseconds late as the next of `lates`.
    fn highest_percent(lates: impl Iterator<Item = u64>) -> u8 {
        let mut lost = Lost::default();
        let shares = lates.map(|late| {
            lost.note_sleep(LOOK_EVERY + Duration::from_millis(late));
            (lost.0 * 100.0) as u8
        });
        shares.max().unwrap()
    }

    #[test]
    fn stalls_that_recur_starve_a_node_and_busy_cores_or_one_pause_do_not() {
        let percent = |lates: &[u64]| highest_percent(lates.iter().copied().cycle().take(2000));
        assert!((55..70).contains(&percent(&[0, 0, 100])));
        assert!(percent(&[3, 6, 0]) < STARVED_FROM_PERCENT / 2);
        assert!(highest_percent([0, 60_000, 0].into_iter()) < STARVED_FROM_PERCENT);
    }

    #[test]
    fn guests_time_is_not_counted_twice() {
        let stat = "cpu  10 0 5 20 1 0 4 60 7 0\ncpu0 1 0 0 0 0 0 0 0 0 0\n";
        assert_eq!(stolen_and_all(stat), Some((60, 100)));
        assert_eq!(stolen_and_all("cpu  10 0 5 20\n"), None);
    }
}
