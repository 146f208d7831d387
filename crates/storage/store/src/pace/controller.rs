//! Chooses the rate of background I/O from foreground latency (rule 12). No clock and no I/O.

use std::time::Duration;

use keyfall_member::Percentiles;

/// Below this nothing would ever finish, whatever the deadline.
pub const MIN_BYTES_PER_S: f64 = 24e6;
const FIRST_BYTES_PER_S: f64 = 64e6;
/// The rate is cut when a percentile passes its limit. Percentiles are rounded up, and a few bad
/// samples are enough for a cut, so over ten seconds p99 settles under the 50 ms that is promised.
/// A request waits for a disk or two, and for the network, so the disk's limits are lower.
const DISK_LIMITS: Limits = Limits { p90: ms(14), p99: ms(26) };
const CLIENT_LIMITS: Limits = Limits { p90: ms(34), p99: ms(50) };
/// Latency that is seen this soon after a cut was caused before it.
const CUT_TAKES: Duration = ms(250);

/// A disk wait this long is no queue that built up, but a disk that stopped.
pub const STALL: Duration = ms(65);
/// Stalls this close together are taken for a cap on the disk, and not for chance.
const STALLS_REPEAT_WITHIN: Duration = Duration::from_secs(2);
/// The promise holds in every such window, which has room for two stalls but not for a third. So
/// the second marks a cliff, unless one is known and the rate is well under it.
const WINDOW: Duration = Duration::from_secs(10);
/// The rate stays this far under a cliff at first, and reaches it again after about 20 s.
const CLIFF_MARGIN: f64 = 0.85;
const CLIFF_DOUBLES_IN: Duration = Duration::from_secs(36);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

struct Limits {
    p90: Duration,
    p99: Duration,
}

impl Limits {
    /// 1 at the limit.
    fn pressure(&self, seen: &Percentiles) -> f64 {
        seen.p90.div_duration_f64(self.p90).max(seen.p99.div_duration_f64(self.p99))
    }
}

/// What happened since the last one.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    pub elapsed: Duration,
    pub background_bytes: u64,
    pub disk_waits: Percentiles,
    pub requests: Percentiles,
}

impl Observation {
    fn is_idle(&self) -> bool {
        self.disk_waits.samples + self.requests.samples == 0
    }
}

/// Some caps give no warning: the disk is fast up to a rate, and then stops for a while. Probing
/// for that rate every second would spoil p99, so it is remembered and approached slowly.
#[derive(Clone, Copy, Debug)]
struct Cliff {
    bytes_per_s: f64,
    age: Duration,
}

impl Cliff {
    fn ceiling(&self) -> f64 {
        self.bytes_per_s
            * CLIFF_MARGIN
            * (1.0 + self.age.div_duration_f64(CLIFF_DOUBLES_IN).powi(3))
    }
}

/// Doubles until latency first suffers; from then on cuts sharply and climbs back gently.
#[derive(Clone, Debug)]
pub struct Controller {
    bytes_per_s: f64,
    floor_bytes_per_s: f64,
    /// `None` before the first cut.
    since_cut: Option<Duration>,
    since_stall: Duration,
    /// Over about the last second.
    mean_used_bytes_per_s: f64,
    cliff: Option<Cliff>,
}

impl Default for Controller {
    fn default() -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            floor_bytes_per_s: 0.0,
            since_cut: None,
            since_stall: Duration::MAX,
            mean_used_bytes_per_s: 0.0,
            cliff: None,
        }
    }
}

impl Controller {
    pub fn bytes_per_s(&self) -> f64 {
        let ceiling = self.cliff.map_or(f64::INFINITY, |cliff| cliff.ceiling());
        self.bytes_per_s.min(ceiling).max(self.floor_bytes_per_s).max(MIN_BYTES_PER_S)
    }

    /// The rate that keeps the deadlines, which no latency overrides.
    pub fn set_floor(&mut self, bytes_per_s: f64) {
        self.floor_bytes_per_s = bytes_per_s;
    }

    pub fn observe(&mut self, seen: Observation) {
        let rate = self.bytes_per_s();
        let used = seen.background_bytes as f64 / seen.elapsed.as_secs_f64();
        let pressure =
            DISK_LIMITS.pressure(&seen.disk_waits).max(CLIENT_LIMITS.pressure(&seen.requests));
        self.since_cut = self.since_cut.map(|since| since.saturating_add(seen.elapsed));
        self.watch_for_cliff(&seen, used);
        if pressure > 1.0 {
            if self.since_cut.is_none_or(|since| since >= CUT_TAKES) {
                // Cutting an allowance that is not used would change nothing.
                let factor = if pressure > 2.0 { 0.6 } else { 0.85 };
                self.bytes_per_s = used.clamp(rate / 2.0, rate) * factor;
                self.since_cut = Some(Duration::ZERO);
            }
        } else if used >= rate / 2.0 {
            self.bytes_per_s = rate
                * match pressure {
                    ..0.5 if seen.is_idle() || self.since_cut.is_none() => 2.0,
                    ..0.5 => 1.1,
                    _ => 1.03,
                };
        }
    }

    fn watch_for_cliff(&mut self, seen: &Observation, used: f64) {
        let weight = seen.elapsed.as_secs_f64().min(1.0);
        self.mean_used_bytes_per_s += weight * (used - self.mean_used_bytes_per_s);
        self.since_stall = self.since_stall.saturating_add(seen.elapsed);
        self.cliff.iter_mut().for_each(|cliff| cliff.age += seen.elapsed);
        self.cliff.take_if(|cliff| cliff.age > 2 * CLIFF_DOUBLES_IN || seen.is_idle());
        // At the least rate, a stall is the clients' own doing, and says nothing about a cap.
        let is_crawling = self.mean_used_bytes_per_s < 1.5 * MIN_BYTES_PER_S;
        if seen.disk_waits.p99 > STALL && !is_crawling && self.since_stall >= CUT_TAKES {
            let bytes_per_s = self.mean_used_bytes_per_s;
            let at_cliff = self.cliff.is_some_and(|cliff| bytes_per_s > 0.9 * cliff.bytes_per_s);
            let repeat_within = if self.cliff.is_some() { STALLS_REPEAT_WITHIN } else { WINDOW };
            if at_cliff || self.since_stall < repeat_within {
                self.cliff = Some(Cliff { bytes_per_s, age: Duration::ZERO });
            }
            self.since_stall = Duration::ZERO;
        }
    }
}

/// The rate that rewrites `bytes_left` in time, with a margin. A deadline that is near or past
/// must not take the whole disk from clients, so it counts as some minutes away.
pub fn floor_for(bytes_left: u64, time_left: Duration) -> f64 {
    const MARGIN: f64 = 1.25;
    MARGIN * bytes_left as f64 / time_left.max(Duration::from_mins(5)).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = ms(100);

    /// Runs against a disk that has `spare` bytes/s for the background, and whose queue grows when
    /// asked for more. Returns the mean rate and the worst wait, after a few seconds to settle.
    fn run(controller: &mut Controller, spare: f64, clients: u64) -> (f64, Duration) {
        let (mut backlog, mut total, mut worst) = (0.0_f64, 0.0, Duration::ZERO);
        for tick in 0..600 {
            // Like the sweep, it keeps only a few blocks in flight.
            let asked = controller.bytes_per_s().min(spare * 1.3) * TICK.as_secs_f64();
            backlog = (backlog + asked - spare * TICK.as_secs_f64()).max(0.0);
            let wait = ms(3) + Duration::from_secs_f64(backlog / spare);
            let seen = Percentiles { samples: clients, p50: wait, p90: wait, p99: wait };
            let disk_waits = if clients == 0 { Percentiles::default() } else { seen };
            let (background_bytes, requests) = (asked as u64, Percentiles::default());
            controller.observe(Observation {
                elapsed: TICK,
                background_bytes,
                disk_waits,
                requests,
            });
            if tick >= 100 {
                (total, worst) = (total + asked, worst.max(wait));
            }
        }
        (total / 50.0, worst)
    }

    #[test]
    fn rule_12_the_background_takes_what_is_left_and_backs_off_before_clients_suffer() {
        let mut controller = Controller::default();
        for spare in [600e6, 40e6, 900e6] {
            let (rate, worst) = run(&mut controller, spare, 50);
            assert!(rate > 0.8 * spare, "{rate} of {spare}");
            assert!(worst < ms(50), "{worst:?} at {spare}");
        }
    }

    #[test]
    fn rule_12_the_floor_keeps_the_deadline_however_slow_clients_are() {
        let mut controller = Controller::default();
        let needed = 800e9 / Duration::from_hours(6).as_secs_f64();
        controller.set_floor(floor_for(800_000_000_000, Duration::from_hours(6)));
        run(&mut controller, 10e6, 50);
        assert!((needed..2.0 * needed).contains(&controller.bytes_per_s()));
    }

    #[test]
    fn stalls_of_an_overloaded_node_do_not_hold_it_back_afterwards() {
        let mut controller = Controller::default();
        let mut observe = |ticks, seen: Percentiles| {
            for _ in 0..ticks {
                let background_bytes =
                    (controller.bytes_per_s().min(1e9) * TICK.as_secs_f64()) as u64;
                controller.observe(Observation {
                    elapsed: TICK,
                    background_bytes,
                    disk_waits: seen,
                    requests: seen,
                });
            }
            controller.bytes_per_s()
        };
        let stalled = Percentiles { samples: 50, p50: ms(90), p90: ms(90), p99: ms(90) };
        assert!(observe(300, stalled) <= MIN_BYTES_PER_S);
        assert!(observe(10, Percentiles::default()) > 1e9);
    }

    #[test]
    fn an_idle_node_is_not_held_back() {
        let mut controller = Controller::default();
        run(&mut controller, 2e9, 0);
        assert!((2e9..2e10).contains(&controller.bytes_per_s()));
    }
}
