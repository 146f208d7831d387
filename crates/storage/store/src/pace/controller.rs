//! Chooses the rate of background I/O from foreground latency (rule 12). No clock and no I/O.

use std::ops::RangeInclusive;
use std::time::Duration;

use keyfall_member::Percentiles;

use super::limits::{Judge, Verdict};

/// Below this nothing would ever finish, whatever the deadline.
pub const MIN_BYTES_PER_S: f64 = 24e6;
const FIRST_BYTES_PER_S: f64 = 64e6;
const DOUBLES_UP_TO: f64 = 200e6;
/// While only the cores hold the rate back, it climbs by this much at each observation, and by
/// more the longer that goes well. Lag comes partly by chance, so a climb by a factor would let
/// nodes that are alike drift far apart.
const STEP_BYTES_PER_S: f64 = 4e6;
/// Latency that is seen this soon after a cut was caused before it.
pub const CUT_TAKES: Duration = ms(250);

/// A disk wait this long is no queue that built up, but a disk that stopped.
pub const STALL: Duration = ms(65);
/// The promise holds in every such window, which has room for two stalls but not for a third. So
/// the second is taken for a cap on the disk, and marks a cliff.
const WINDOW: Duration = Duration::from_secs(10);
/// The rate stays this far under a cliff at first, and reaches it again after about 20 s.
const CLIFF_MARGIN: f64 = 0.85;
const CLIFF_DOUBLES_IN: Duration = Duration::from_secs(36);

/// A block is worth this long at the rate. A client's I/O may queue behind a few of them, but each
/// costs a fixed number of wake-ups, so they grow for as long as the disk shows no queue.
const BLOCK_TAKES: RangeInclusive<Duration> = ms(4)..=ms(24);
const DISK_AT_EASE_P90: Duration = ms(7);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// What happened since the last one.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    pub elapsed: Duration,
    pub background_bytes: u64,
    pub disk_waits: Percentiles,
    /// How late this node's tasks ran.
    pub lag: Percentiles,
    pub requests: Percentiles,
}

impl Observation {
    pub fn is_idle(&self) -> bool {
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

/// Climbs fast until latency first suffers; from then on cuts sharply and climbs back gently.
#[derive(Clone, Debug)]
pub struct Controller {
    bytes_per_s: f64,
    /// The rate before the present run of cuts.
    calm_bytes_per_s: f64,
    floor_bytes_per_s: f64,
    judge: Judge,
    /// `None` before the first cut.
    since_cut: Option<Duration>,
    since_stall: Duration,
    /// Over about the last second.
    mean_used_bytes_per_s: f64,
    cliff: Option<Cliff>,
    block_takes: Duration,
}

impl Default for Controller {
    fn default() -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            calm_bytes_per_s: FIRST_BYTES_PER_S,
            floor_bytes_per_s: 0.0,
            judge: Judge::default(),
            since_cut: None,
            since_stall: Duration::MAX,
            mean_used_bytes_per_s: FIRST_BYTES_PER_S,
            cliff: None,
            block_takes: *BLOCK_TAKES.start(),
        }
    }
}

impl Controller {
    pub fn bytes_per_s(&self) -> f64 {
        let ceiling = self.cliff.map_or(f64::INFINITY, |cliff| cliff.ceiling());
        let wanted = if self.judge.is_resting() { 0.0 } else { self.bytes_per_s.min(ceiling) };
        wanted.max(self.least_bytes_per_s())
    }

    pub fn block_bytes(&self) -> f64 {
        self.bytes_per_s() * self.block_takes.as_secs_f64()
    }

    pub fn least_bytes_per_s(&self) -> f64 {
        self.floor_bytes_per_s.max(MIN_BYTES_PER_S)
    }

    /// The rate that keeps the deadlines, which no latency overrides.
    pub fn set_floor(&mut self, bytes_per_s: f64) {
        self.floor_bytes_per_s = bytes_per_s;
    }

    pub fn observe(&mut self, seen: Observation) {
        let rate = self.bytes_per_s();
        let used = seen.background_bytes as f64 / seen.elapsed.as_secs_f64();
        self.since_cut = self.since_cut.map(|since| since.saturating_add(seen.elapsed));
        self.watch_for_cliff(&seen, used);
        let takes = self.block_takes.mul_f64(if self.is_disk_at_ease(&seen) { 1.1 } else { 0.8 });
        self.block_takes = takes.clamp(*BLOCK_TAKES.start(), *BLOCK_TAKES.end());
        match self.judge.observe(&seen) {
            Verdict::Pressure(pressure) => self.steer(&seen, pressure, rate, used),
            Verdict::Resting => {}
            Verdict::Cleared => self.bytes_per_s = self.bytes_per_s.max(self.calm_bytes_per_s),
        }
    }

    fn steer(&mut self, seen: &Observation, pressure: f64, rate: f64, used: f64) {
        if self.judge.is_calm() {
            self.calm_bytes_per_s = rate;
        }
        if pressure > 1.0 {
            if self.since_cut.is_none_or(|since| since >= CUT_TAKES) {
                // Cutting an allowance that is not used would change nothing.
                let factor = if pressure > 2.0 { 0.6 } else { 0.85 };
                self.bytes_per_s = used.clamp(rate / 2.0, rate) * factor;
                self.since_cut = Some(Duration::ZERO);
            }
        } else if used >= rate / 2.0 {
            self.bytes_per_s = match pressure {
                _ if seen.is_idle() => rate * 2.0,
                ..0.5 if self.since_cut.is_none() && rate < DOUBLES_UP_TO => rate * 2.0,
                _ if self.since_cut.is_some() && self.is_disk_at_ease(seen) => {
                    let calm_s = self.since_cut.unwrap_or_default().as_secs_f64();
                    rate + STEP_BYTES_PER_S * calm_s.clamp(1.0, 8.0)
                }
                ..0.5 => rate * 1.1,
                ..0.85 => rate * 1.06,
                _ => rate * 1.03,
            };
        }
    }

    fn is_disk_at_ease(&self, seen: &Observation) -> bool {
        let may_be_capped = self.cliff.is_some() || self.since_stall < WINDOW;
        !may_be_capped && seen.disk_waits.p90 < DISK_AT_EASE_P90
    }

    fn watch_for_cliff(&mut self, seen: &Observation, used: f64) {
        let weight = seen.elapsed.as_secs_f64().min(1.0);
        self.mean_used_bytes_per_s += weight * (used - self.mean_used_bytes_per_s);
        self.since_stall = self.since_stall.saturating_add(seen.elapsed);
        self.cliff.iter_mut().for_each(|cliff| cliff.age += seen.elapsed);
        self.cliff.take_if(|cliff| cliff.age > 2 * CLIFF_DOUBLES_IN || seen.is_idle());
        // At the least rate, a stall is the clients' own doing, and says nothing about a cap.
        let is_crawling = self.mean_used_bytes_per_s < 1.5 * MIN_BYTES_PER_S;
        let has_stalled = seen.disk_waits.p99 > STALL;
        if has_stalled && is_crawling {
            self.cliff = None;
        } else if has_stalled && self.since_stall >= CUT_TAKES {
            let bytes_per_s = self.mean_used_bytes_per_s;
            let at_cliff = self.cliff.is_some_and(|cliff| bytes_per_s > 0.9 * cliff.bytes_per_s);
            // A stall well under a cliff shows that the cliff was not the cause, or has moved. Were
            // it lowered instead, chance stalls would walk the rate down to the floor.
            let is_repeat = self.cliff.is_none() && self.since_stall < WINDOW;
            self.cliff =
                (at_cliff || is_repeat).then_some(Cliff { bytes_per_s, age: Duration::ZERO });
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
                lag: Percentiles::default(),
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
                    lag: seen,
                    requests: seen,
                });
            }
            controller.bytes_per_s()
        };
        let stalled = Percentiles { samples: 50, p50: ms(90), p90: ms(90), p99: ms(90) };
        assert!(observe(300, stalled) <= MIN_BYTES_PER_S);
        assert!(observe(10, Percentiles::default()) > 1e9);
    }

    fn all_at(wait: Duration) -> Percentiles {
        Percentiles { samples: 50, p50: wait, p90: wait, p99: wait }
    }

    /// Two minutes on a node that can sweep at `MOST`. `waits` gives the disk's, the lag and clients'
    /// latency in ms, from the tick and the rate. Returns the mean rate.
    fn mean_rate(waits: impl Fn(u64, f64) -> [u64; 3]) -> f64 {
        let (mut controller, mut total) = (Controller::default(), 0.0);
        for tick in 0..1200 {
            let rate = controller.bytes_per_s().min(MOST);
            let [disk_waits, lag, requests] = waits(tick, rate).map(ms).map(all_at);
            let background_bytes = (rate * TICK.as_secs_f64()) as u64;
            controller.observe(Observation {
                elapsed: TICK,
                background_bytes,
                disk_waits,
                lag,
                requests,
            });
            total += rate;
        }
        total / 1200.0
    }

    const MOST: f64 = 600e6;

    #[test]
    fn slowness_that_the_background_does_not_cause_hardly_holds_it_back() {
        type Waits = fn(u64, f64) -> [u64; 3];
        let cases: [(&str, Waits); 5] = [
            ("other nodes are slow", |_, _| [3, 2, 80]),
            ("clients do not mind the lag", |_, _| [3, 9, 20]),
            ("the lag is there anyway", |tick, _| [3, 5 + tick * 7 % 5, 80]),
            ("the disk is slow anyway", |tick, _| [13 + tick * 7 % 9, 2, 45]),
            ("the disk stalls by chance", |tick, _| [if tick % 40 == 0 { 90 } else { 3 }, 2, 45]),
        ];
        let shares = cases.map(|(case, waits)| (case, mean_rate(waits) / MOST));
        assert!(shares.iter().all(|(_, share)| *share > 0.7), "{shares:?}");
    }

    #[test]
    fn rule_12_the_background_backs_off_for_lag_that_it_causes() {
        for at_rest in [1, 7] {
            let rate = mean_rate(|_, rate| [3, at_rest + if rate > 200e6 { 6 } else { 0 }, 60]);
            assert!((140e6..210e6).contains(&rate), "{rate} with a lag of {at_rest} ms at rest");
        }
        assert!(mean_rate(|_, _| [3, 30, 200]) < 1.1 * MIN_BYTES_PER_S);
    }

    #[test]
    fn an_idle_node_is_not_held_back() {
        let mut controller = Controller::default();
        run(&mut controller, 2e9, 0);
        assert!((2e9..2e10).contains(&controller.bytes_per_s()));
    }
}
