//! Floods and ordinary loads whose times vary, as on real cores.

use std::cell::RefCell;

use tokio::sync::Semaphore;

use super::*;

/// Twelve gateways behind a load balancer share four cores, which serve about 2,000 writes a second.
struct SmallSite {
    gates: Vec<Arc<Gate>>,
    cores: Semaphore,
    random: RefCell<SmallRng>,
    began: Instant,
}

impl SmallSite {
    fn new(seed: u64) -> Self {
        let opened = Timestamp(1_800_000_000_000 + seed * 1370);
        Self {
            gates: (0..12).map(|_| Gate::new(2048, opened)).collect(),
            cores: Semaphore::new(4),
            random: RefCell::new(SmallRng::seed_from_u64(seed)),
            began: Instant::now(),
        }
    }

    async fn write(&self, tenant: TenantId) -> Duration {
        self.try_write(tenant).await.unwrap()
    }

    async fn try_write(&self, tenant: TenantId) -> Option<Duration> {
        let (sent, draw) =
            (Instant::now(), |below| self.random.borrow_mut().random_range(0..below));
        let _pass = self.gates[draw(12) as usize % self.gates.len()].admit(tenant).await.ok()?;
        for _ in 0..2 {
            let core = self.cores.acquire().await;
            sleep(ms([0, 0, 1, 3][draw(4) as usize])).await;
            drop(core);
            sleep(ms(1)).await;
        }
        Some(sent.elapsed())
    }

    /// Returns how many are served a second.
    async fn flood(&self, clients: u64, seconds: std::ops::Range<u64>) -> u64 {
        let client = async |nth| {
            sleep_until(self.began + ms(seconds.start * 1000 + nth / 8)).await;
            let mut served = 0;
            while self.began.elapsed().as_secs() < seconds.end {
                self.write(GREEDY).await;
                served += 1;
            }
            served
        };
        let served: u64 = join_all((0..clients).map(client)).await.into_iter().sum();
        served / (seconds.end - seconds.start)
    }

    async fn quiet_p99(&self, seconds: std::ops::Range<u64>) -> Duration {
        let write = async |nth| {
            sleep_until(self.began + ms(nth * 10)).await;
            self.write(QUIET).await
        };
        let mut times = join_all((0..seconds.end * 100).map(write)).await;
        p99(times.split_off(seconds.start as usize * 100))
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_behind_a_load_balancer_is_held_back_though_its_tenant_has_just_loaded_its_data() {
    let mut seen = Vec::new();
    for seed in 0..8 {
        let site = SmallSite::new(seed);
        let greedy = async {
            site.flood(16, 0..4).await;
            site.flood(512, 9..34).await
        };
        let (rate, p99) = tokio::join!(greedy, site.quiet_p99(9..34));
        seen.push((p99, rate));
    }
    let alone = SmallSite::new(0).quiet_p99(0..10).await;
    assert!(seen.iter().all(|(p99, rate)| *p99 <= alone * 3 && *rate > 1500), "{alone:?} {seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_is_held_back_though_its_tenants_steady_load_goes_on() {
    let site = Site::new(3, |_| ms(2));
    let flood = async {
        sleep(ms(5000)).await;
        site.rate_of_clients(512, 17).await
    };
    let (_, _, mut quiet) =
        tokio::join!(flood, site.steady(GREEDY, 750, 17), site.steady(QUIET, 100, 17));
    let p99 = p99(quiet.split_off(600));
    assert!(p99 <= ms(9), "{p99:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_is_being_refused_is_not_let_go_like_a_steady_load() {
    let mut seen = Vec::new();
    for (per_s, seed) in [4000, 10_000].into_iter().cycle().zip(0..6) {
        let mut site = SmallSite::new(seed);
        site.gates.truncate(3);
        let write = async |nth: u64| {
            sleep_until(site.began + ms(nth * 1000 / per_s)).await;
            site.try_write(GREEDY).await
        };
        seen.push(tokio::join!(join_all((0..per_s * 6).map(write)), site.quiet_p99(2..6)).1);
    }
    assert!(seen.iter().all(|p99| *p99 < ms(50)), "{seen:?}");
}

/// One gateway's part of the reference load, for 40 s: 250 requests a second of one tenant, and 28
/// of many others. A job makes them `job_times` as slow from the 15th second on, and the machine
/// stands still for `stall_ms` about every three seconds. Returns the first tenant's waits at the gate.
async fn waits_of_reference_load(
    seed: u64,
    job_times: f64,
    stall_ms: u64,
    others: u64,
) -> Duration {
    let (gate, began) = (gate(), Instant::now());
    let wake = || {
        let now = began.elapsed().as_millis() as u64;
        sleep(ms(if now < 2900 { 0 } else { stall_ms.saturating_sub(now % 2900) }))
    };
    let request = async |tenant: TenantId, at_ms: u64, luck: f64| {
        sleep_until(began + ms(at_ms)).await;
        wake().await;
        let came = Instant::now();
        let _pass = gate.admit(tenant).await.unwrap();
        let waited = came.elapsed();
        let times = if at_ms < 15_000 { 1.0 } else { job_times };
        sleep(ms(12).mul_f64(-luck.ln() * times)).await;
        wake().await;
        waited
    };
    let mut random = SmallRng::seed_from_u64(seed);
    let mut draw = |tenant| request(tenant, random.random_range(..40_000), random.random());
    let large = join_all(Vec::from_iter((0..10_000).map(|_| draw(GREEDY))));
    let small = (0..1120)
        .map(|nth| draw(others.checked_sub(1).map_or(GREEDY, |_| TenantId(2 + nth % others))));
    let (waits, _) = tokio::join!(large, join_all(small));
    waits.into_iter().sum::<Duration>() / 10_000
}

#[tokio::test(start_paused = true)]
async fn the_reference_load_waits_no_longer_beside_others_than_alone_in_a_job_or_after_stalls() {
    let mut seen = Vec::new();
    for (job_times, stall_ms) in
        [(1.0, 0), (8.0, 0), (1.0, 300), (4.0, 300), (2.0, 700), (2.0, 1200)]
    {
        for seed in 0..2 {
            let alone = waits_of_reference_load(seed, job_times, stall_ms, 0).await;
            let beside = waits_of_reference_load(seed, job_times, stall_ms, 300).await;
            seen.push((alone, beside));
        }
    }
    assert!(seen.iter().all(|(alone, beside)| *beside <= alone.mul_f32(1.1) + ms(1)), "{seen:?}");
}

/// A steady load fills half of two cores, and its machine stands still for 1.2 s. The gateway then takes
/// `accept_ms` to read what came meanwhile. Returns how many requests are refused.
async fn refusals_after_a_stall(seed: u64, accept_ms: u64, others: u64) -> usize {
    let (gate, began, cores) = (gate(), Instant::now(), Semaphore::new(2));
    let stall = 10_000 + seed * 130..11_200 + seed * 130;
    let wake = || {
        let now = began.elapsed().as_millis() as u64;
        sleep(ms(if stall.contains(&now) { stall.end - now } else { 0 }))
    };
    let request = async |tenant: TenantId, sent_ms: u64, luck: f64| {
        let read_ms = match stall.contains(&sent_ms) {
            true => stall.end + (sent_ms - stall.start) * accept_ms / 1200,
            false => sent_ms,
        };
        sleep_until(began + ms(read_ms)).await;
        let Ok(_pass) = gate.admit(tenant).await else { return true };
        let core = cores.acquire().await;
        sleep(ms(5).mul_f64(-luck.ln())).await;
        drop(core);
        sleep(ms(5)).await;
        wake().await;
        false
    };
    let mut random = SmallRng::seed_from_u64(seed);
    let load = (0..3400).map(|nth| {
        let is_other = nth % 10 == 0 && others > 0;
        let tenant = if is_other { TenantId(2 + nth / 10 % others) } else { GREEDY };
        request(tenant, random.random_range(..16_000), random.random())
    });
    let under_way = request(GREEDY, stall.start - 1, 0.5);
    join_all(load.chain([under_way])).await.into_iter().filter(|is_refused| *is_refused).count()
}

#[tokio::test(start_paused = true)]
async fn what_a_stall_kept_away_is_no_flood_though_it_is_read_slowly() {
    let mut seen = Vec::new();
    for (accept_ms, others) in [(0, 10), (200, 0), (200, 10), (400, 0), (400, 10)] {
        for seed in 0..4 {
            seen.push(refusals_after_a_stall(seed, accept_ms, others).await);
        }
    }
    assert!(seen.iter().all(|refused| *refused == 0), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_follows_a_pause_of_its_clients_is_refused_at_once() {
    for pause_s in [1, 3] {
        let model = Model::new();
        let (_, flood) = tokio::join!(
            model.send(GREEDY, 500, 0..10),
            model.send(GREEDY, 5000, 10 + pause_s..12 + pause_s)
        );
        let longest = flood.into_iter().map(|(_, took)| took).max().unwrap();
        assert!(longest < ms(250), "{longest:?} after {pause_s} s");
    }
}

/// A tenant sends 1,000 requests a second to two cores, which need `work_ms` for each.
/// Returns the most that waited at once, and how many of a quiet tenant's requests were refused.
async fn flood_of_a_slow_cluster(seed: u64, work_ms: u64, quiet_per_s: u64) -> (u64, usize) {
    let gate = Gate::new(2048, Timestamp(1_800_000_000_000 + seed * 130));
    let (core, began, most_waiting) = (Semaphore::new(2), Instant::now(), std::cell::Cell::new(0));
    let request = async |tenant, at_ms: u64| {
        sleep_until(began + ms(at_ms)).await;
        most_waiting.set(most_waiting.get().max(gate.loads.lock().all.waiting));
        let Ok(_pass) = gate.admit(tenant).await else { return true };
        let _core = core.acquire().await;
        sleep(ms(work_ms)).await;
        false
    };
    let mut random = SmallRng::seed_from_u64(seed);
    let quiet = (0..quiet_per_s * 3).map(|_| request(QUIET, random.random_range(..3000)));
    let (_, refused) =
        tokio::join!(join_all((100..3000).map(|at| request(GREEDY, at))), join_all(quiet));
    (most_waiting.get(), refused.into_iter().filter(|is_refused| *is_refused).count())
}

/// Each request that waits holds a connection, whose handshake slows every tenant.
#[tokio::test(start_paused = true)]
async fn timings_that_follow_one_another_do_not_let_a_flood_pile_up() {
    let mut seen = Vec::new();
    for (work_ms, seed) in [10, 20, 30].into_iter().cycle().zip(0..9) {
        seen.push(flood_of_a_slow_cluster(seed, work_ms, 25).await.0);
    }
    assert!(seen.iter().all(|most_waiting| *most_waiting < 500), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_quiet_tenant_is_not_refused_for_anothers_flood_though_a_few_of_its_requests_wait() {
    let mut seen = Vec::new();
    for (work_ms, seed) in [10, 20, 30].into_iter().cycle().zip(0..9) {
        seen.push(flood_of_a_slow_cluster(seed, work_ms, 40).await.1);
    }
    assert!(seen.iter().all(|refused| *refused == 0), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_whose_requests_take_a_third_of_a_second_does_not_pile_up() {
    let mut seen = Vec::new();
    // The seeds cover a whole round of the plain limit.
    for seed in 0..62 {
        seen.push(flood_of_a_slow_cluster(seed, 30, 0).await.0);
    }
    assert!(seen.iter().all(|most_waiting| *most_waiting < 500), "{seen:?}");
}
