//! How fast background work may go beside clients, and in what blocks. No clock and no I/O.
//!
//! p99 allows one request in a hundred to be slow. So harm is counted as the seconds' worth of
//! requests that were slow because of this node, and each such second cuts the rate, which otherwise
//! climbs in a straight line. Harm that the rate causes levels off at a third of what p99 allows. Harm
//! that it does not cause lowers the rate in proportion, and not to nothing.

use std::f64::consts::LN_2;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::seeks::Seeks;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A wait for the disk counts as slow from the first of these, and fully at the second.
const SLOW_WAIT: RangeInclusive<Duration> = ms(20)..=ms(50);
/// A request waits for a core several times, on several nodes.
const HARMLESS_LAG: Duration = ms(10);
/// A node that is behind takes its waits for the disk as this many times shorter. So does one with a
/// hard disk, which would miss the usual mark with no background work at all.
const PATIENCE: u32 = 8;
/// A second's harm divides the rate by e to this power.
const CUT_PER_HARM_S: f64 = 8.0;
/// A cut by this much was for a stall, which shows that the allowance was above what the disk gives.
const STALL_CUT: f64 = 0.05;
const LONG_STALL_CUT: f64 = 0.15;
/// From nothing to the peak.
const CLIMB_TAKES: Duration = Duration::from_secs(40);
/// Above the peak, where nothing is known.
const DOUBLES_IN: Duration = ms(700);
/// A stall may be chance, or a cap. So the rate soon doubles again to find out: at first after a
/// moment, and once the signs of a cap add up, no more often than p99 allows a stall.
const RETRY_AFTER: Duration = Duration::from_secs(2);
const RETRY_CAP_AFTER: Duration = Duration::from_secs(11);
const RETRY_LASTS: Duration = Duration::from_secs(3);
const SIGNS_OF_A_CAP: u32 = 3;
const SIGNS_FADE_AFTER: Duration = Duration::from_secs(30);
/// Any disk is taken to give this much, so half of it is always there for a deadline.
const FIRST_BYTES_PER_S: f64 = 100e6;
/// What takes a tenth of a core. Below that, lag is not the background's doing, and it yields to
/// every other thread anyway.
const BYTES_PER_S_PER_CORE: f64 = 140e6;
const MEAN_OVER: Duration = ms(500);
const CLIENTS_STAY_FOR: Duration = Duration::from_secs(2);

/// Of a block, and of the transfers that it is read and written in.
const BYTES_AT_ONCE: RangeInclusive<f64> = 262_144.0..=4_194_304.0;
/// A client's write goes to the disk about ten times in a row, and may wait behind transfers each time.
/// But a disk that is slow to answer loses speed by short ones. So they are short only while more than
/// one request in a hundred waits long.
const TRANSFER_TAKES: RangeInclusive<Duration> = ms(1)..=ms(5);
pub const LONG_WAIT: Duration = ms(10);
/// On a shared machine all those times are at one disk, behind every node's transfers. So these may
/// take only twice the quickest, or this long, and else are followed by rests. A node with a disk of
/// its own never rests: it would take its host's delays for a queue.
const SHARED_TRANSFER_TAKES: Duration = Duration::from_micros(400);
const LEAST_SHARE_OF_TIME: f64 = 1.0 / 8.0;
/// Busy clients alone make transfers slow. Five nodes still sweep at half their idle speed with this.
const LONGEST_REST: Duration = Duration::from_micros(750);
const TRANSFER_TAKES_WITHOUT_CLIENTS: Duration = ms(20);
/// A hard disk's least transfer, for each second of a seek. At a usual 150 MB/s, seeks then take a
/// sixth of its time.
const BYTES_PER_SEEK_S: f64 = 750e6;
/// Each step of a sync waits behind one of those, so writes may come faster than they end. After a wait
/// this long, a hard disk rests between its transfers, and several steps pass in each rest.
const OVERLONG_WAIT: Duration = ms(500);
const HARD_DISK_RESTS_FOR: Duration = Duration::from_secs(2);
const LONGEST_HARD_DISK_REST: Duration = ms(60);
/// Or a disk whose cap allows bursts would be asked for all of one at once.
const BLOCKS_PER_S: f64 = 120.0;
/// Work that goes first waits for the blocks under way. And a disk only reads during a rewrite's first
/// block, and only writes during its last. The disk's latency comes on top of this.
const BLOCK_TAKES: Duration = ms(50);
const TRANSFERS_IN_MEAN: f64 = 8.0;

/// What happened since the last one.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub elapsed: Duration,
    pub background_bytes: u64,
    /// As so many bytes of a sweep.
    pub cost_to_cores: u64,
    /// Clients' reads and writes.
    pub requests: u64,
    pub has_own_clients: bool,
    /// Those over [`LONG_WAIT`].
    pub long_waits: Vec<Duration>,
    /// How late the observer ran: for want of a core, or because the host had stopped the machine.
    pub lag: Duration,
}

/// In seconds' worth of requests.
#[derive(Clone, Copy, Debug, Default)]
pub struct Harm {
    pub by_disk_s: f64,
    pub by_lag_s: f64,
}

#[derive(Debug)]
pub struct Pace {
    cores: usize,
    /// Others then take its clients' work, and a write needs only the two quicker copies. So its disk
    /// may keep requests waiting, though not for so long that it would seem to have failed.
    pub is_behind: bool,
    pub shares_machine: bool,
    pub seeks: Seeks,
    bytes_per_s: f64,
    mean_bytes_per_s: f64,
    mean_cost_per_s: f64,
    /// The highest mean so far.
    peak_bytes_per_s: f64,
    since_stall: Duration,
    signs_of_a_cap: u32,
    requests_per_s: f64,
    since_request: Duration,
    since_overlong_wait: Duration,
    /// The longest of late, which fades as fast as time passes.
    recent_lag: Duration,
    /// The mean of the last transfers, unless the disk has had no work since.
    seconds_per_byte: Option<f64>,
    /// Averaged over the rests, so it may be less than the smallest transfer.
    transfer_bytes: f64,
    transfer_takes: Duration,
    /// Of the smallest size. It drifts up, but so slowly that a lasting queue does not pass for the disk.
    quickest_transfer: Duration,
}

impl Pace {
    pub fn new(cores: usize) -> Self {
        Self {
            cores,
            is_behind: false,
            shares_machine: false,
            seeks: Seeks::default(),
            bytes_per_s: FIRST_BYTES_PER_S,
            mean_bytes_per_s: 0.0,
            mean_cost_per_s: 0.0,
            peak_bytes_per_s: FIRST_BYTES_PER_S,
            since_stall: SIGNS_FADE_AFTER,
            signs_of_a_cap: 0,
            requests_per_s: 0.0,
            since_request: CLIENTS_STAY_FOR,
            since_overlong_wait: HARD_DISK_RESTS_FOR,
            recent_lag: Duration::ZERO,
            seconds_per_byte: None,
            transfer_bytes: *BYTES_AT_ONCE.start(),
            transfer_takes: *TRANSFER_TAKES.start(),
            quickest_transfer: *TRANSFER_TAKES.end(),
        }
    }

    pub fn has_clients(&self) -> bool {
        self.since_request < CLIENTS_STAY_FOR
    }

    pub fn bytes_per_s(&self) -> f64 {
        if self.has_clients() { self.bytes_per_s } else { f64::INFINITY }
    }

    /// As much as a deadline may claim: what clients are known to leave, with a wide margin.
    pub fn safe_bytes_per_s(&self) -> f64 {
        self.peak_bytes_per_s / 2.0
    }

    /// As large as may be, since each costs the same few changes of thread.
    pub fn block_bytes(&self) -> usize {
        let bytes = (BLOCK_TAKES.as_secs_f64() / self.seconds_per_byte())
            .min(self.bytes_per_s() / BLOCKS_PER_S);
        bytes.clamp(self.least_bytes(), *BYTES_AT_ONCE.end()) as usize
    }

    /// The first blocks are small, and twenty quick transfers make them large. Beside clients the rate
    /// sees to that.
    fn seconds_per_byte(&self) -> f64 {
        let slowest = BLOCK_TAKES.as_secs_f64() / BYTES_AT_ONCE.start();
        self.seconds_per_byte.unwrap_or(if self.has_clients() { 0.0 } else { slowest })
    }

    /// A cap may have come into force by the time that there is more work.
    pub fn forget_disks_speed(&mut self) {
        self.seconds_per_byte = None;
    }

    pub fn transfer_bytes(&self) -> usize {
        let bytes = self.transfer_bytes.min(self.largest_transfer_bytes());
        self.block_bytes().min(bytes.max(self.least_bytes()) as usize)
    }

    /// Of a block or a transfer.
    fn least_bytes(&self) -> f64 {
        let bytes = self.seeks.time().unwrap_or_default().as_secs_f64() * BYTES_PER_SEEK_S;
        bytes.clamp(*BYTES_AT_ONCE.start(), *BYTES_AT_ONCE.end())
    }

    /// Or the nodes of a machine would all begin a job with the large ones of a quiet hour.
    fn largest_transfer_bytes(&self) -> f64 {
        let is_crowded = self.shares_machine && self.has_clients();
        *if is_crowded { BYTES_AT_ONCE.start() } else { BYTES_AT_ONCE.end() }
    }

    /// Returns how long to rest. The time includes the wait behind others, so nodes that share a disk
    /// together keep its queue as short as one would.
    pub fn observe_transfer(&mut self, bytes: usize, took: Duration) -> Duration {
        if bytes < self.transfer_bytes() / 2 {
            return Duration::ZERO;
        }
        self.seeks.observe_transfer(bytes, took);
        // Only here, as work that leaves the disk alone says nothing about it.
        self.peak_bytes_per_s = self.peak_bytes_per_s.max(self.mean_bytes_per_s);
        let (smallest, largest) = (*BYTES_AT_ONCE.start(), self.largest_transfer_bytes());
        // A shorter transfer would save none of the disk's latency.
        let for_bytes = took.saturating_sub(self.seeks.latency());
        let (mean, last) = (self.seconds_per_byte(), for_bytes.as_secs_f64() / bytes as f64);
        self.seconds_per_byte = Some(mean + (last - mean) / TRANSFERS_IN_MEAN);
        if (bytes as f64) < 1.5 * smallest {
            self.quickest_transfer = self.quickest_transfer.mul_f64(1.0001).min(took);
        }
        let (limit, least_share) = if !self.has_clients() {
            (TRANSFER_TAKES_WITHOUT_CLIENTS + self.seeks.latency(), 1.0)
        } else if self.shares_machine {
            (SHARED_TRANSFER_TAKES.max(2 * self.quickest_transfer), LEAST_SHARE_OF_TIME)
        } else if self.is_behind {
            (*TRANSFER_TAKES.end(), 1.0)
        } else {
            (self.transfer_takes, 1.0)
        };
        // The size levels off where three in four are quick enough, whatever the slowest take.
        let bytes = self.transfer_bytes * if took <= limit { 1.05 } else { 0.86 };
        self.transfer_bytes = bytes.clamp(smallest * least_share, largest);
        self.rest_after(took)
    }

    pub fn rest_after(&self, took: Duration) -> Duration {
        if self.seeks.time().is_some() && self.since_overlong_wait < HARD_DISK_RESTS_FOR {
            return took.min(LONGEST_HARD_DISK_REST);
        }
        took.mul_f64((BYTES_AT_ONCE.start() / self.transfer_bytes - 1.0).max(0.0)).min(LONGEST_REST)
    }

    /// The rate stays at `least_bytes_per_s` or above.
    pub fn observe(&mut self, seen: &Observation, least_bytes_per_s: f64) -> Harm {
        let elapsed_s = seen.elapsed.as_secs_f64().max(1e-6);
        let weight = 1.0 - (-seen.elapsed.div_duration_f64(MEAN_OVER)).exp();
        let follow = |mean: &mut f64, count| *mean += weight * (count as f64 / elapsed_s - *mean);
        follow(&mut self.mean_bytes_per_s, seen.background_bytes);
        follow(&mut self.mean_cost_per_s, seen.cost_to_cores);
        follow(&mut self.requests_per_s, seen.requests);
        self.since_request = if seen.requests > 0 || seen.has_own_clients {
            Duration::ZERO
        } else {
            self.since_request + seen.elapsed
        };
        let is_overlong = seen.long_waits.iter().any(|wait| *wait > OVERLONG_WAIT);
        self.since_overlong_wait =
            if is_overlong { Duration::ZERO } else { self.since_overlong_wait + seen.elapsed };
        let harm = self.harm_in(seen);
        let growth = seen.requests as f64 / 1000.0 - seen.long_waits.len() as f64 / 10.0;
        self.transfer_takes = (self.transfer_takes.mul_f64(growth.min(1.0).exp()))
            .clamp(*TRANSFER_TAKES.start(), *TRANSFER_TAKES.end());
        self.since_stall += seen.elapsed;
        if self.since_stall > SIGNS_FADE_AFTER {
            self.signs_of_a_cap = 0;
        }
        let rate = if self.has_clients() {
            self.bytes_per_s - self.cut_for(harm)
                + self.climb_per_s() * elapsed_s.min(MEAN_OVER.as_secs_f64())
        } else {
            self.bytes_per_s.max(self.mean_bytes_per_s)
        };
        self.bytes_per_s = rate.max(least_bytes_per_s);
        // Bursts of light work are too short to climb, so their cuts would add up against the next job.
        if self.mean_bytes_per_s < self.bytes_per_s / 4.0 {
            self.bytes_per_s = self.bytes_per_s.max(FIRST_BYTES_PER_S);
        }
        harm
    }

    fn harm_in(&mut self, seen: &Observation) -> Harm {
        self.recent_lag = self.recent_lag.saturating_sub(seen.elapsed / 4).max(seen.lag);
        let patience = if self.is_behind || self.seeks.time().is_some() { PATIENCE } else { 1 };
        // While the whole machine stands still, every wait for the disk looks long.
        let slowness = |wait: &Duration| {
            let wait = wait.saturating_sub(self.recent_lag) / patience;
            let over = wait.saturating_sub(*SLOW_WAIT.start());
            over.div_duration_f64(*SLOW_WAIT.end() - *SLOW_WAIT.start()).min(1.0)
        };
        let slow: f64 = seen.long_waits.iter().map(slowness).sum();
        let longest = seen.long_waits.iter().max().copied().unwrap_or_default();
        Harm {
            by_disk_s: (slow / self.requests_per_s.max(1.0)).min(longest.as_secs_f64()),
            by_lag_s: seen.lag.saturating_sub(HARMLESS_LAG).as_secs_f64(),
        }
    }

    /// Only what is in use can have done harm.
    fn cut_for(&mut self, harm: Harm) -> f64 {
        let (rate, used) = (self.bytes_per_s, self.mean_bytes_per_s.min(self.bytes_per_s));
        let [disk, lag] =
            [harm.by_disk_s, harm.by_lag_s].map(|s| 1.0 - (-CUT_PER_HARM_S * s).exp());
        let cost_per_byte = (self.mean_cost_per_s / self.mean_bytes_per_s.max(1.0)).max(1.0);
        let share_of_cores = self.cores as f64 * BYTES_PER_S_PER_CORE / cost_per_byte;
        let over_share_of_cores = (used - share_of_cores).max(0.0);
        let cut = (disk * used).max((lag * used).min(over_share_of_cores));
        if cut > STALL_CUT * used && used > rate / 3.0 {
            // Few disks are capped below the first rate, and hosts stall most as a job begins.
            let signs = match used < 0.9 * FIRST_BYTES_PER_S {
                true => 1,
                false if disk < LONG_STALL_CUT => 2,
                false => SIGNS_OF_A_CAP,
            };
            // One stall may be seen several times.
            let earlier = if self.since_stall >= RETRY_AFTER { self.signs_of_a_cap } else { 0 };
            self.signs_of_a_cap = self.signs_of_a_cap.max(earlier + signs).min(SIGNS_OF_A_CAP);
            self.since_stall = Duration::ZERO;
            return rate - used + cut;
        }
        cut
    }

    fn climb_per_s(&self) -> f64 {
        // Clients hardly wait for a node that is behind, and the job does.
        let is_wary = self.signs_of_a_cap >= SIGNS_OF_A_CAP && !self.is_behind;
        let pause = if is_wary { RETRY_CAP_AFTER } else { RETRY_AFTER };
        let is_unknown = self.is_behind
            || self.bytes_per_s >= self.peak_bytes_per_s
            || self.since_stall < pause + RETRY_LASTS;
        if self.bytes_per_s > 1.5 * self.mean_bytes_per_s {
            0.0
        } else if is_unknown && self.since_stall > pause {
            self.bytes_per_s * LN_2 / DOUBLES_IN.as_secs_f64()
        } else {
            self.peak_bytes_per_s / CLIMB_TAKES.as_secs_f64()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class;

    const MOST: f64 = 900e6;

    /// The mean rate over five minutes on four cores. `waits` gives one request's wait for the disk
    /// and the lag, in ms, from the tick and the rate. Four requests come in a tick.
    fn mean_rate(waits: impl Fn(u64, f64) -> (u64, u64)) -> f64 {
        mean_rate_at(false, waits)
    }

    fn mean_rate_at(is_behind: bool, waits: impl Fn(u64, f64) -> (u64, u64)) -> f64 {
        mean_rate_of(Class::Sweep, is_behind, waits)
    }

    fn mean_rate_of(class: Class, is_behind: bool, waits: impl Fn(u64, f64) -> (u64, u64)) -> f64 {
        let (mut pace, mut bytes, mut total) =
            (Pace { is_behind, ..Pace::new(4) }, 0.0, Duration::ZERO);
        for tick in 0..30_000 {
            let rate = pace.bytes_per_s().min(MOST);
            let (wait, lag) = waits(tick, rate);
            let elapsed = ms(10 + lag);
            let background_bytes = (rate * elapsed.as_secs_f64()) as u64;
            let seen = Observation {
                elapsed,
                background_bytes,
                cost_to_cores: background_bytes * class.cost_to_cores(),
                requests: 4,
                has_own_clients: false,
                long_waits: vec![ms(wait); if ms(wait) > LONG_WAIT { 4 } else { 0 }],
                lag: ms(lag),
            };
            pace.observe(&seen, 24e6);
            pace.observe_transfer(pace.block_bytes(), ms(2));
            (bytes, total) = (bytes + seen.background_bytes as f64, total + elapsed);
        }
        bytes / total.as_secs_f64()
    }

    #[test]
    fn waits_that_clients_can_bear_cost_nothing() {
        assert!(mean_rate(|tick, _| (12 + tick * 7 % 9, 2 + tick * 7 % 8)) > 0.98 * MOST);
    }

    #[test]
    fn rule_12_the_background_backs_off_before_clients_suffer_from_its_queue() {
        for unused in [60e6, 600e6] {
            let rate = mean_rate(|_, rate| (if rate > unused { 45 } else { 5 }, 0));
            assert!((0.8 * unused..unused).contains(&rate), "{rate} of {unused}");
        }
    }

    #[test]
    fn rule_12_a_host_that_stops_the_machine_cuts_the_background_to_its_share_of_the_cores() {
        let rate = mean_rate(|tick, _| if tick % 50 == 0 { (65, 60) } else { (3, 0) });
        assert!((500e6..680e6).contains(&rate), "{rate}");
    }

    #[test]
    fn rule_12_a_rebuild_takes_what_the_cores_can_spare_and_no_more() {
        for spare in [200e6, 400e6] {
            let lag = |_, rate| (3, if rate > spare { 25 } else { 0 });
            let rate = mean_rate_of(Class::Rebuild, false, lag);
            assert!((0.8 * spare..1.05 * spare).contains(&rate), "{rate} of {spare}");
        }
    }

    #[test]
    fn a_node_that_is_behind_bears_stalls_but_not_a_disk_that_stands_still() {
        let stalls = |wait| move |tick, _| (if tick % 30 == 0 { wait } else { 3 }, 0);
        assert!(mean_rate(stalls(120)) < 0.1 * MOST);
        assert!(mean_rate_at(true, stalls(120)) > 0.98 * MOST);
        assert!(mean_rate_at(true, stalls(500)) < 0.1 * MOST);
    }

    #[test]
    fn a_node_that_is_behind_is_soon_back_at_its_rate_after_a_long_stall() {
        let rate = mean_rate_at(true, |tick, _| (if tick % 3000 > 2970 { 500 } else { 3 }, 0));
        assert!(rate > 0.8 * MOST, "{rate}");
    }

    /// The share of the time for which each of `nodes` is at a disk that takes `alone` for the smallest
    /// transfer, while clients wait long.
    fn share_of_time(shares_machine: bool, nodes: f64, alone: Duration) -> f64 {
        let (mut pace, mut share, mut shares) = (Pace { shares_machine, ..Pace::new(4) }, 1.0, 0.0);
        for number in 0..10_000 {
            let seen = Observation { requests: 1, long_waits: vec![ms(15)], ..Default::default() };
            pace.observe(&seen, 24e6);
            let others = (nodes - 1.0) * share * f64::from(number % 16) / 8.0;
            let took = alone
                .mul_f64((1.0 + others) * pace.transfer_bytes() as f64 / BYTES_AT_ONCE.start());
            share =
                took.div_duration_f64(took + pace.observe_transfer(pace.transfer_bytes(), took));
            shares += share;
        }
        shares / 10_000.0
    }

    #[test]
    fn nodes_rest_only_if_they_share_a_machine_and_queue_up_at_its_disk() {
        let quick = Duration::from_micros(200);
        assert!((0.3..0.7).contains(&share_of_time(true, 10.0, quick)));
        assert!(share_of_time(false, 10.0, quick) > 0.99);
        assert!([quick, ms(3)].iter().all(|alone| share_of_time(true, 1.0, *alone) > 0.9));
    }

    #[test]
    fn stalls_as_a_job_begins_do_not_hold_it_back() {
        let is_stalled = |tick| (40..52).contains(&tick) || (160..166).contains(&tick);
        assert!(mean_rate(|tick, _| (if is_stalled(tick) { 120 } else { 3 }, 0)) > 0.97 * MOST);
    }

    #[test]
    fn stalls_beside_light_work_do_not_hold_back_the_next_job() {
        let mut pace = Pace::new(4);
        for tick in 0..11_000 {
            // A burst of compaction every 10 s, and a stall in each.
            let background_bytes = if tick % 1000 < 50 { 600_000 } else { 0 };
            let long_waits = vec![ms(if tick % 1000 == 49 { 90 } else { 0 }); 16];
            let seen = Observation {
                elapsed: ms(10),
                background_bytes,
                cost_to_cores: background_bytes,
                requests: 4,
                has_own_clients: false,
                long_waits,
                lag: ms(0),
            };
            pace.observe(&seen, 12e6);
            assert!(tick % 1000 < 999 || pace.bytes_per_s() >= FIRST_BYTES_PER_S, "{pace:?}");
        }
    }

    #[test]
    fn stalls_that_come_by_chance_slow_the_background_only_in_proportion() {
        let rate = |every| {
            mean_rate(move |tick, _| (if tick > 300 && tick % every == 0 { 90 } else { 3 }, 0))
        };
        assert!(rate(400) > 0.85 * MOST, "{}", rate(400));
        assert!(rate(100) > 0.2 * MOST, "{}", rate(100));
    }
}
