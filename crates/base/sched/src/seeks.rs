//! How long the disk takes to seek, or else to answer at all. No clock and no I/O.
//!
//! A queue, a cap or a failing disk makes every read slow. Only a seek makes a read at a new place
//! slow, and the one that follows on from it quick (journal/hard-disks.md).

use std::ops::RangeInclusive;
use std::time::Duration;

use tokio::time::Instant;

/// Less than any hard disk takes, and more than flash does across a network.
const SHORTEST_SEEK: Duration = Duration::from_millis(2);
/// More than any hard disk gives.
const MOST_BYTES_PER_S: f64 = 400e6;
const SAMPLES: usize = 8;
/// The second quickest counts: clients delay many reads, and the drive's cache may have one.
const COUNTED: usize = 1;
/// No other background work has the disk meanwhile, so samples that show nothing end after this long.
const PATIENCE: Duration = Duration::from_millis(500);
/// It doubles for as long as the finding stays the same.
const PAUSE: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_mins(2);

/// How long two small reads took.
#[derive(Clone, Copy, Debug)]
pub struct SeekSample {
    pub elsewhere: Duration,
    pub following: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Seeks(Duration),
    NoSeeks,
    /// No read was quicker than this, wherever it was. That may hide seeks.
    Latency(Duration),
    Unclear,
}

/// Takes no more of `samples` than it needs, which on flash are two.
pub fn judge(samples: impl Iterator<Item = SeekSample>) -> Finding {
    let (mut elsewhere, mut following) = (Vec::new(), Vec::new());
    for sample in samples.take(SAMPLES) {
        elsewhere.push(sample.elsewhere);
        following.push(sample.following);
        if elsewhere.iter().filter(|took| **took < SHORTEST_SEEK).count() > COUNTED {
            return Finding::NoSeeks;
        }
        let has_sign = elsewhere.iter().zip(&following).any(|(far, near)| *near * 4 < *far);
        if !has_sign && elsewhere.iter().chain(&following).sum::<Duration>() > PATIENCE {
            return latency_of(&elsewhere, &following);
        }
    }
    if elsewhere.len() < SAMPLES {
        return Finding::Unclear;
    }
    let [far, near] =
        [&mut elsewhere, &mut following].map(|times| *times.select_nth_unstable(COUNTED).1);
    if near * 4 < far { Finding::Seeks(far - near) } else { latency_of(&elsewhere, &following) }
}

/// The quickest counts, as a cap on bytes lets some small reads through at once.
fn latency_of(elsewhere: &[Duration], following: &[Duration]) -> Finding {
    elsewhere.iter().chain(following).min().copied().map_or(Finding::Unclear, Finding::Latency)
}

/// A disk whose transfers are too quick to have had a seek is never measured.
#[derive(Debug, Default)]
pub struct Seeks {
    time: Option<Duration>,
    latency: Option<Duration>,
    was_transfer_slow: bool,
    pause: Duration,
    measured_at: Option<Instant>,
}

impl Seeks {
    /// `None` unless it is a hard disk.
    pub fn time(&self) -> Option<Duration> {
        self.time
    }

    /// What even the smallest read takes, or zero if that is less than a seek.
    pub fn latency(&self) -> Duration {
        self.latency.unwrap_or_default()
    }

    pub fn observe_transfer(&mut self, bytes: usize, took: Duration) {
        self.was_transfer_slow =
            took > SHORTEST_SEEK + Duration::from_secs_f64(bytes as f64 / MOST_BYTES_PER_S);
    }

    pub fn is_due(&self, now: Instant) -> bool {
        (self.was_transfer_slow || self.time.is_some() || self.latency.is_some())
            && self.measured_at.is_none_or(|at| now >= at + self.pause)
    }

    pub fn note(&mut self, now: Instant, finding: Finding) {
        let (time, latency) = match finding {
            Finding::Seeks(time) => (Some(time), None),
            Finding::NoSeeks => (None, None),
            Finding::Latency(took) => (self.time, (took >= SHORTEST_SEEK).then_some(took)),
            Finding::Unclear => (self.time, self.latency),
        };
        let is_same =
            time.is_some() == self.time.is_some() && latency.is_some() == self.latency.is_some();
        let pause = self.pause * 2 * u32::from(is_same);
        (self.time, self.latency, self.measured_at) = (time, latency, Some(now));
        self.pause = pause.clamp(*PAUSE.start(), *PAUSE.end());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_whose_every_read_is_slow_is_not_kept_for_all_the_samples() {
        let (slow, mut taken) = (Duration::from_millis(200), 0);
        let samples = std::iter::repeat(SeekSample { elsewhere: slow, following: slow });
        assert_eq!(judge(samples.inspect(|_| taken += 1)), Finding::Latency(slow));
        assert_eq!(taken, 2);
    }

    fn judged(micros: &[(u64, u64)]) -> Finding {
        let samples = micros.iter().cycle().map(|&(elsewhere, following)| SeekSample {
            elsewhere: Duration::from_micros(elsewhere),
            following: Duration::from_micros(following),
        });
        judge(samples)
    }

    #[test]
    fn only_a_slow_read_with_a_quick_one_after_it_shows_a_seek() {
        let busy_hard_disk = [(8100, 100), (40_000, 17_000), (19_000, 200)];
        assert_eq!(judged(&busy_hard_disk), Finding::Seeks(Duration::from_millis(8)));
        let flash_with_stalls = [(100_000, 90), (100_000, 90), (120, 90)];
        assert_eq!(judged(&flash_with_stalls), Finding::NoSeeks);
        let flash_with_a_queue = [(20_000, 12_000), (9000, 25_000)];
        assert_eq!(judged(&flash_with_a_queue), Finding::Latency(Duration::from_millis(9)));
        assert_eq!(judged(&[]), Finding::Unclear);
    }

    #[test]
    fn a_quick_disk_is_never_measured_and_a_capped_one_ever_less() {
        let measurements = |took_ms| {
            let (mut seeks, began) = (Seeks::default(), Instant::now());
            let seconds = (0..3600).map(|second| began + Duration::from_secs(second));
            let measured = seconds.filter_map(|now| {
                seeks.observe_transfer(1 << 20, Duration::from_millis(took_ms));
                seeks.is_due(now).then(|| seeks.note(now, Finding::NoSeeks))
            });
            measured.count()
        };
        assert_eq!([2, 8].map(measurements), [0, 35]);
    }
}
