//! The scheduler against models of a capped disk, on a paused clock, under a node's reference load.

extern crate keyfall_replay; // Seeds the tests' randomness.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_sched::{Class, Scheduler, SeekSample};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const CAP_BYTES_PER_S: f64 = 150.0 * 1024.0 * 1024.0;
const REQUESTS_PER_S: f64 = 400.0;
const MEAN_REQUEST_BYTES: f64 = 133_000.0;
const WINDOW: Duration = Duration::from_secs(10);
const WINDOWS: usize = 12;
/// Caps are enforced over about this long.
const PERIOD_S: f64 = 0.1;

#[derive(Clone, Copy, Debug)]
enum Cap {
    /// One queue for reads and writes, served at their two caps together.
    Steady,
    /// A queue for each, served at its cap.
    Duplex,
    /// Fast until a period's budget is spent, then stopped until the next period.
    Periods,
    /// Fast until a bucket of tokens is empty, then stopped for a whole period.
    Bucket,
}

/// Reads and writes are capped apart, and a sweep loads both alike.
struct Direction {
    cap: Cap,
    free_at_s: f64,
    budget_bytes: f64,
}

impl Direction {
    /// When a transfer that arrives at `now_s` is done.
    fn serve(&mut self, now_s: f64, bytes: f64) -> f64 {
        let (full, mut start_s) = (CAP_BYTES_PER_S * PERIOD_S, now_s.max(self.free_at_s));
        let period = |time_s: f64| (time_s / PERIOD_S + 1e-9).floor();
        let mut took_s = 0.0;
        match self.cap {
            Cap::Steady => took_s = bytes / (2.0 * CAP_BYTES_PER_S),
            Cap::Duplex => took_s = bytes / CAP_BYTES_PER_S,
            Cap::Periods if period(start_s) > period(self.free_at_s) => self.budget_bytes = full,
            Cap::Periods if self.budget_bytes < bytes => {
                (start_s, self.budget_bytes) = ((period(start_s) + 1.0) * PERIOD_S, full);
            }
            Cap::Periods => {}
            Cap::Bucket => {
                let refill = (start_s - self.free_at_s) * CAP_BYTES_PER_S;
                self.budget_bytes = full.min(self.budget_bytes + refill);
                if self.budget_bytes < bytes {
                    (start_s, self.budget_bytes) = (start_s + PERIOD_S, full);
                }
            }
        }
        self.budget_bytes -= bytes;
        self.free_at_s = start_s + took_s;
        self.free_at_s
    }
}

struct Node {
    scheduler: Scheduler,
    began: Instant,
    directions: Vec<Mutex<Direction>>,
    /// Stand for the disk's threads for bulk reads and writes.
    threads: [tokio::sync::Mutex<()>; 2],
    swept_bytes: Mutex<f64>,
    waits: Mutex<[Vec<Duration>; WINDOWS]>,
}

impl Node {
    async fn transfer(&self, direction: usize, bytes: f64) {
        let direction = &self.directions[direction % self.directions.len()];
        let done_s = direction.lock().serve(self.began.elapsed().as_secs_f64(), bytes);
        sleep_until(self.began + Duration::from_secs_f64(done_s + 0.001)).await;
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            let bytes = self.scheduler.block_bytes();
            let turn = self.scheduler.turn(Class::Sweep, bytes).await;
            for direction in [0, 1] {
                let _thread = self.threads[direction].lock().await;
                for part in turn.parts(bytes) {
                    let began = Instant::now();
                    self.transfer(direction, part.len() as f64).await;
                    sleep(turn.record_transfer(part.len(), began.elapsed())).await;
                }
            }
            *self.swept_bytes.lock() += bytes as f64;
        }
    }

    async fn request(self: Arc<Self>, direction: usize, bytes: f64) {
        let asked = Instant::now();
        self.transfer(direction, bytes).await;
        self.scheduler.record_request(asked.elapsed());
        let window = (asked - self.began).div_duration_f64(WINDOW) as usize;
        self.waits.lock()[window.min(WINDOWS - 1)].push(asked.elapsed());
    }
}

/// The share of the unused capacity that the sweep used, and the worst window's p99.
async fn run(cap: Cap, needed_bytes_per_s: f64) -> (f64, Duration) {
    let direction = |_| Direction { cap, free_at_s: 0.0, budget_bytes: 0.0 }.into();
    let node = Arc::new(Node {
        scheduler: Scheduler::default(),
        began: Instant::now(),
        directions: (0..if matches!(cap, Cap::Steady) { 1 } else { 2 }).map(direction).collect(),
        threads: Default::default(),
        swept_bytes: Mutex::default(),
        waits: Mutex::default(),
    });
    node.scheduler.set_need(Class::Sweep, needed_bytes_per_s);
    node.scheduler.record_request(Duration::ZERO);
    let sweeps = [(); 4].map(|()| tokio::spawn(node.clone().sweep()));
    let (mut rng, mut next) = (SmallRng::seed_from_u64(1), node.began);
    let mut draw = move |mean: f64| -mean * rng.random::<f64>().ln();
    for number in 0..(REQUESTS_PER_S * WINDOW.as_secs_f64()) as usize * WINDOWS {
        next += Duration::from_secs_f64(draw(1.0 / REQUESTS_PER_S));
        sleep_until(next).await;
        tokio::spawn(node.clone().request(number % 2, draw(MEAN_REQUEST_BYTES)));
    }
    sweeps.iter().for_each(|sweep| sweep.abort());
    let swept_per_s = *node.swept_bytes.lock() / node.began.elapsed().as_secs_f64();
    sleep(WINDOW).await;
    let p99 = |waits: &mut Vec<Duration>| {
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    };
    let worst = node.waits.lock().iter_mut().map(p99).max().unwrap_or_default();
    (swept_per_s / (CAP_BYTES_PER_S - REQUESTS_PER_S / 2.0 * MEAN_REQUEST_BYTES), worst)
}

async fn assert_clients_stay_fast(needed_bytes_per_s: f64) {
    let mut results = Vec::new();
    for cap in [Cap::Steady, Cap::Duplex, Cap::Periods, Cap::Bucket] {
        results.push((cap, run(cap, needed_bytes_per_s).await));
    }
    // What is left of the 50 ms is for the network and the catalog.
    let holds = |(_, (share, p99)): &(_, (f64, Duration))| *share >= 0.7 && p99.as_millis() < 40;
    assert!(results.iter().all(holds), "{results:.2?}");
}

#[tokio::test(start_paused = true)]
async fn rule_12_on_a_capped_disk_clients_stay_fast_and_the_sweep_takes_most_of_the_rest() {
    assert_clients_stay_fast(0.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_past_its_deadline_keeps_clients_fast() {
    assert_clients_stay_fast(f64::INFINITY).await;
}

/// The MB/s that each class gets in a minute in which every request waits this long.
async fn shares(scheduler: &Scheduler, classes: &[Class], wait: Duration) -> Vec<u64> {
    let work = async |class| {
        let mut bytes = 0;
        let forever = async {
            loop {
                let turn = scheduler.turn(class, 250_000).await;
                turn.record_transfer(scheduler.block_bytes(), Duration::ZERO);
                scheduler.record_request(wait);
                sleep(Duration::from_millis(1)).await;
                bytes += 250_000;
            }
        };
        timeout(Duration::from_mins(1), forever).await.ok();
        bytes
    };
    let of_class = async |class: &Class| join_all([*class; 4].map(work)).await.iter().sum::<u64>();
    join_all(classes.iter().map(of_class)).await.iter().map(|bytes| bytes / 60_000_000).collect()
}

#[tokio::test(start_paused = true)]
async fn rule_12_each_class_keeps_its_least_share_however_slow_clients_are() {
    let shares = shares(&Scheduler::default(), &Class::ALL, Duration::from_secs(1)).await;
    for (share, least) in shares.iter().zip([48, 24, 24, 12, 12, 2]) {
        assert!((least..least + least / 5 + 1).contains(share), "{shares:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_that_harms_no_client_is_as_quick_as_a_sweep() {
    let share = async |class| shares(&Scheduler::default(), &[class], Duration::ZERO).await[0];
    assert_eq!(share(Class::Rebuild).await, share(Class::Sweep).await);
}

#[tokio::test(start_paused = true)]
async fn rule_12_a_deadline_raises_the_sweeps_share_and_compaction_does_not_eat_it() {
    let (scheduler, classes) = (Scheduler::default(), [Class::Sweep, Class::Compaction]);
    assert_eq!(shares(&scheduler, &classes, Duration::ZERO).await.iter().sum::<u64>() / 100, 9);
    scheduler.set_need(Class::Sweep, 100e6);
    let shares = shares(&scheduler, &classes, Duration::from_secs(1)).await;
    assert!((100..115).contains(&shares[0]) && (12..15).contains(&shares[1]), "{shares:?}");
}

/// A disk of 4 MB/s that serves one turn at a time, with a job's two blocks and many moves at it.
struct SlowDisk {
    scheduler: Scheduler,
    arm: tokio::sync::Mutex<()>,
}

impl SlowDisk {
    fn new() -> Self {
        Self { scheduler: Scheduler::default(), arm: Default::default() }
    }

    /// The MB that so many workers get through in `time`.
    async fn work(&self, class: Class, workers: usize, time: Duration) -> f64 {
        let bytes = Mutex::new(0);
        let worker = async |_| {
            loop {
                let len =
                    if class == Class::Sweep { self.scheduler.block_bytes() } else { 131_072 };
                let turn = self.scheduler.turn(class, len).await;
                let _arm = self.arm.lock().await;
                for part in turn.parts(len) {
                    let took = Duration::from_secs_f64(part.len() as f64 / 4e6);
                    sleep(took).await;
                    turn.record_transfer(part.len(), took);
                }
                *bytes.lock() += len;
            }
        };
        timeout(time, join_all((0..workers).map(worker))).await.ok();
        bytes.into_inner() as f64 / 1e6
    }

    /// The part of the disk that `class` gets beside a sweep.
    async fn part_beside_sweep(&self, class: Class, time: Duration) -> f64 {
        let (swept, other) =
            tokio::join!(self.work(Class::Sweep, 2, time), self.work(class, 20, time));
        assert!(swept + other > 3.9 * time.as_secs_f64(), "the disk stood idle");
        other / (swept + other)
    }
}

#[tokio::test(start_paused = true)]
async fn rule_12_moves_get_an_eighth_beside_a_job_and_no_other_rebuild_yields() {
    let (disk, minute) = (SlowDisk::new(), Duration::from_mins(1));
    let job = disk.scheduler.go_before_moves();
    let part = disk.part_beside_sweep(Class::Move, minute).await;
    assert!((0.12..0.14).contains(&part), "{part}");
    assert!(disk.part_beside_sweep(Class::Rebuild, minute).await > 0.4);
    drop(job);
    assert!(disk.part_beside_sweep(Class::Move, minute).await > 0.4);
}

#[tokio::test(start_paused = true)]
async fn moves_go_on_beside_a_job_that_is_stuck() {
    let disk = SlowDisk::new();
    let _job = disk.scheduler.go_before_moves();
    let turns = disk.work(Class::Move, 20, Duration::from_mins(1)).await / 0.131_072;
    assert_eq!(turns.round(), 60.0);
}

#[tokio::test(start_paused = true)]
async fn endless_jobs_delay_each_rebuild_by_an_hour_at_most() {
    let disk = SlowDisk::new();
    let _job = disk.scheduler.go_before_moves();
    for _rebuild in 0..2 {
        assert!(disk.part_beside_sweep(Class::Move, Duration::from_mins(59)).await < 0.14);
        disk.part_beside_sweep(Class::Move, Duration::from_mins(15)).await;
        assert!(disk.part_beside_sweep(Class::Move, Duration::from_mins(1)).await > 0.4);
        sleep(Duration::from_hours(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_are_short_on_a_slow_disk_and_soon_large_on_a_quick_one() {
    let disk = SlowDisk::new();
    disk.work(Class::Sweep, 2, Duration::from_secs(10)).await;
    assert_eq!(disk.scheduler.block_bytes(), 256 << 10);
    for _ in 0..25 {
        let turn = disk.scheduler.turn(Class::Sweep, 1).await;
        turn.record_transfer(disk.scheduler.block_bytes(), Duration::from_millis(1));
    }
    assert_eq!(disk.scheduler.block_bytes(), 4 << 20);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(disk.scheduler.block_bytes(), 256 << 10);
}

/// A sweep of 128 KiB objects for a minute, on a disk whose reads take `latency` and their bytes'
/// time. Returns its MB/s, and the longest that a block's reads took.
async fn sweep_with_latency(
    scheduler: &Scheduler,
    latency: Duration,
    bytes_per_s: f64,
) -> (f64, Duration) {
    const RECORD_BYTES: usize = (128 << 10) + 200;
    let read_takes = |bytes: usize| latency + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
    let (began, mut swept, mut longest) = (Instant::now(), 0, Duration::ZERO);
    while began.elapsed() < Duration::from_mins(1) {
        let len = scheduler.block_bytes() / RECORD_BYTES * RECORD_BYTES;
        let (turn, mut sampled) = (scheduler.turn(Class::Sweep, len).await, 0);
        turn.measure_seeks(|| {
            sampled += 2;
            Some(SeekSample { elsewhere: read_takes(4096), following: read_takes(4096) })
        });
        sleep(sampled * read_takes(4096)).await;
        let reading = Instant::now();
        for part in turn.parts(len) {
            sleep(read_takes(part.len())).await;
            turn.record_transfer(part.len(), read_takes(part.len()));
        }
        (swept, longest) = (swept + len, longest.max(reading.elapsed()));
    }
    (swept as f64 / 60e6, longest)
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_slow_to_answer_gets_large_blocks_and_a_capped_one_does_not() {
    let (scheduler, latency) = (Scheduler::default(), Duration::from_millis(100));
    let (mb_per_s, longest) = sweep_with_latency(&scheduler, latency, 500e6).await;
    assert!(mb_per_s > 10.0 && longest < 20 * latency, "{mb_per_s} MB/s, {longest:?}");
    // The latency ends, and later a cap begins.
    sweep_with_latency(&scheduler, Duration::ZERO, 500e6).await;
    sleep(Duration::from_secs(5)).await;
    let (mb_per_s, longest) = sweep_with_latency(&scheduler, Duration::ZERO, 4e6).await;
    assert!(mb_per_s > 3.8 && longest.as_millis() < 50, "{mb_per_s} MB/s, {longest:?}");
}
