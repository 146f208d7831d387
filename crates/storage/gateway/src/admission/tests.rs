//! The gate before a model of a cluster, in simulated time.

mod crowds;
mod floods;
mod turns;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, sleep_until};

use super::*;

const GREEDY: TenantId = TenantId(1);
const QUIET: TenantId = TenantId(2);

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn gate() -> Arc<Gate> {
    Gate::new(2048, Timestamp(1_800_000_000_000))
}

/// A cluster that serves one request a millisecond, in turn.
struct Model {
    gate: Arc<Gate>,
    began: Instant,
    server: tokio::sync::Mutex<()>,
    /// What every seventh request takes besides.
    tail: Duration,
}

impl Model {
    fn new() -> Arc<Self> {
        Self::with_tail(Duration::ZERO)
    }

    fn with_tail(tail: Duration) -> Arc<Self> {
        let (gate, began) = (gate(), Instant::now());
        Arc::new(Self { gate, began, server: Default::default(), tail })
    }

    /// For each request of those seconds: whether it was served, and when it was answered.
    async fn send(
        self: &Arc<Self>,
        tenant: TenantId,
        per_s: u64,
        seconds: std::ops::Range<u64>,
    ) -> Vec<(bool, Duration)> {
        let requests = (seconds.start * per_s..seconds.end * per_s).map(|nth| {
            let (model, at) = (self.clone(), self.began + ms(nth * 1000 / per_s));
            tokio::spawn(async move {
                sleep_until(at).await;
                let Ok(_pass) = model.gate.admit(tenant).await else {
                    return (false, at.elapsed());
                };
                let turn = model.server.lock().await;
                sleep(ms(1)).await;
                drop(turn);
                sleep(model.tail * u32::from(nth % 7 == 0)).await;
                (true, at.elapsed())
            })
        });
        join_all(requests).await.into_iter().map(Result::unwrap).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_the_peak_rate_serves_a_quiet_tenant_and_ends_with_the_load() {
    for times in [2, 5] {
        let model = Model::new();
        let (_, greedy, quiet, after) = tokio::join!(
            model.send(GREEDY, 1000 * times, 0..1),
            model.send(GREEDY, 1000 * times, 1..5),
            model.send(QUIET, 20, 0..5),
            model.send(GREEDY, 500, 6..7),
        );
        let (served, refused): (Vec<_>, Vec<_>) = greedy.iter().partition(|(served, _)| *served);
        assert!(served.len() > 3800, "{} were served", served.len());
        assert!(refused.iter().all(|(_, took): &(bool, Duration)| *took <= ms(200)));
        assert!(quiet.iter().all(|(served, took)| *served && *took < ms(100)), "{quiet:?}");
        assert!(after.iter().all(|(served, took)| *served && *took <= ms(2)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_overload_is_told_quickly_though_some_requests_are_slow_or_the_excess_is_small() {
    for (per_s, tail_ms, from_s) in [(2000, 250, 1), (1100, 0, 25)] {
        let model = Model::with_tail(ms(tail_ms));
        let (_, answers) = tokio::join!(
            model.send(GREEDY, per_s, 0..from_s),
            model.send(GREEDY, per_s, from_s..from_s + 4),
        );
        let longest = answers.iter().map(|(_, took)| *took).max().unwrap();
        assert!(longest <= ms(200 + tail_ms), "{longest:?} at {per_s} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_half_a_second_of_work_is_served() {
    let model = Model::new();
    let burst = join_all((0..500).map(|_| model.send(GREEDY, 1, 0..1))).await;
    assert!(burst.concat().iter().all(|(served, _)| *served));
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_a_second_and_a_half_turns_nobody_away() {
    let model = Model::new();
    let stall = async {
        sleep(ms(1000)).await;
        let _turn = model.server.lock().await;
        sleep(ms(1500)).await;
    };
    let (answers, ()) = tokio::join!(model.send(GREEDY, 500, 0..6), stall);
    assert_eq!(answers.iter().filter(|(served, _)| !served).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_second_at_a_quarter_of_the_speed_turns_nobody_away() {
    let model = Model::new();
    let slow_down = async {
        sleep(ms(1000)).await;
        while model.began.elapsed() < ms(2000) {
            let _turn = model.server.lock().await;
            sleep(ms(75)).await;
        }
    };
    let (answers, ()) = tokio::join!(model.send(GREEDY, 800, 0..6), slow_down);
    assert_eq!(answers.iter().filter(|(served, _)| !served).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn requests_that_wait_for_their_clients_keep_nobody_out() {
    let (gate, began, mut passes) = (gate(), Instant::now(), Vec::new());
    for _ in 0..1000 {
        let mut pass = gate.admit(GREEDY).await.unwrap();
        pass.set_working(false);
        passes.push(pass);
    }
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn in_a_congested_cluster_stalled_requests_keep_others_out_but_slow_clients_do_not() {
    let gate = gate();
    gate.follow_control(Some(4));
    let mut passes = join_all((0..4).map(|_| async { gate.admit(GREEDY).await.unwrap() })).await;
    assert!(gate.admit(GREEDY).await.is_err());
    let began = Instant::now();
    assert!(gate.admit(GREEDY).await.is_err() && began.elapsed() <= TICK);
    assert!(gate.admit(QUIET).await.is_ok());
    passes[0].set_working(false);
    passes.push(gate.admit(GREEDY).await.unwrap());
    gate.follow_control(None);
    assert!(gate.admit(GREEDY).await.is_ok());
}

/// A gateway that stands still for 140 ms in each 200, before a cluster that needs `steps` of 20 ms
/// for a request. Its core works on one request at a time, for `work`. Returns what each took.
async fn starved(per_s: u64, work: Duration, steps: u32) -> Vec<Option<Duration>> {
    let (gate, began, core) = (gate(), Instant::now(), tokio::sync::Mutex::new(()));
    gate.note_starvation(Some(0.7));
    let wake = || sleep(ms(140u64.saturating_sub(began.elapsed().as_millis() as u64 % 200)));
    let request = async |nth: u64| {
        let sent = began + ms(nth * 1000 / per_s);
        sleep_until(sent).await;
        wake().await;
        let _pass = gate.admit(GREEDY).await.ok()?;
        for _ in 0..steps {
            sleep(ms(20)).await;
            wake().await;
        }
        let _core = core.lock().await;
        wake().await;
        sleep(work).await;
        Some(sent.elapsed())
    };
    join_all((0..per_s * 12).map(request)).await.split_off(per_s as usize * 6)
}

#[tokio::test(start_paused = true)]
async fn a_starved_gateway_adds_no_queue_to_its_stalls() {
    let lightly_loaded = starved(10, Duration::ZERO, 4).await.into_iter().flatten().max().unwrap();
    for took in starved(400, Duration::ZERO, 4).await {
        assert!(took.is_some_and(|took| took <= lightly_loaded + TICK), "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_starved_gateway_still_refuses_what_its_cores_cannot_serve() {
    let answers = starved(900, ms(1), 1).await;
    let served = Vec::from_iter(answers.into_iter().flatten());
    assert!(served.len() > 6 * 270, "{} were served", served.len());
    let p99 = p99(served);
    assert!(p99 < PATIENCE, "{p99:?}");
}

/// Gateways before one cluster, which works on `CORES` requests at a time for a millisecond each.
struct Site {
    gates: Vec<Arc<Gate>>,
    cores: tokio::sync::Semaphore,
    began: Instant,
    /// What a request takes besides, however few there are, by the second in which it comes.
    delay: fn(u64) -> Duration,
    /// The milliseconds that the cores take in each spell of 300, as beside other programs.
    spells: [u64; 5],
    /// Whether a client takes any gateway for each request, as behind a load balancer.
    is_balanced: bool,
}

const CORES: usize = 5;

impl Site {
    fn new(gateways: usize, delay: fn(u64) -> Duration) -> Self {
        let gates = (0..gateways).map(|_| gate()).collect();
        Self {
            gates,
            cores: tokio::sync::Semaphore::new(CORES),
            began: Instant::now(),
            delay,
            spells: [1; 5],
            is_balanced: false,
        }
    }

    /// It must not be refused. Returns what it took.
    async fn request(&self, tenant: TenantId, nth: u64) -> Duration {
        let sent = Instant::now();
        let _pass = self.gates[nth as usize % self.gates.len()].admit(tenant).await.unwrap();
        let core = self.cores.acquire().await;
        let spell = self.began.elapsed().as_millis() as usize / 300;
        sleep(ms(self.spells[spell % 5])).await;
        drop(core);
        sleep((self.delay)(self.began.elapsed().as_secs())).await;
        sent.elapsed()
    }

    /// Each client waits for its last answer. Returns how many are served a second.
    async fn rate_of_clients(&self, clients: u64, seconds: u64) -> u64 {
        let client = async |nth| {
            let (mut served, mut random) = (0, SmallRng::seed_from_u64(nth));
            while self.began.elapsed().as_secs() < seconds {
                self.request(GREEDY, if self.is_balanced { random.random() } else { nth }).await;
                served += 1;
            }
            served
        };
        join_all((0..clients).map(client)).await.into_iter().sum::<u64>() / seconds
    }

    /// Requests come whatever the answers. Returns what each took, in the order of their coming.
    async fn steady(&self, tenant: TenantId, per_s: u64, seconds: u64) -> Vec<Duration> {
        let request = async |nth| {
            sleep_until(self.began + ms(nth * 1000 / per_s)).await;
            self.request(tenant, nth).await
        };
        join_all((0..per_s * seconds).map(request)).await
    }
}

fn p99(mut times: Vec<Duration>) -> Duration {
    times.sort();
    times[times.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_saturates_the_cluster_keeps_its_rate_and_leaves_a_quiet_one_short_queues() {
    for (clients, is_balanced) in [(512, false), (2048, false), (512, true), (2048, true)] {
        let site = Site { is_balanced, ..Site::new(12, |_| ms(2)) };
        let (rate, quiet) =
            tokio::join!(site.rate_of_clients(clients, 50), site.steady(QUIET, 100, 50));
        let p99 = p99(quiet);
        assert!(p99 < ms(50) && rate > 4500, "{p99:?} beside {rate} a second");
    }
}

/// On real cores the p99 is about three times the median, and it is judged over ten seconds.
#[tokio::test(start_paused = true)]
async fn a_surge_slows_others_only_until_its_first_requests_have_drained() {
    for (work_ms, is_balanced) in [(1, false), (1, true), (2, false), (2, true)] {
        let site = Site { spells: [work_ms; 5], is_balanced, ..Site::new(12, |_| ms(2)) };
        let surge = async {
            sleep(ms(1000)).await;
            site.rate_of_clients(512, 11).await
        };
        let (_, mut quiet) = tokio::join!(surge, site.steady(QUIET, 100, 11));
        quiet.sort();
        let (median, slow) =
            (quiet[quiet.len() / 2], quiet.iter().filter(|it| **it > ms(50)).count());
        assert!(median < ms(17) && slow <= 11, "{slow} slow ones, and a median of {median:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenant_whose_requests_are_slow_by_themselves_keeps_over_half_its_rate_beside_another() {
    for delay in [|_| ms(30), |_| ms(100), |_| ms(400)] {
        let alone = Site::new(1, delay).rate_of_clients(100, 30).await;
        let site = Site::new(1, delay);
        let (rate, _) = tokio::join!(site.rate_of_clients(100, 30), site.steady(QUIET, 5, 30));
        assert!(rate > alone / 2, "{rate} of {alone} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_steady_load_that_meets_a_slow_spell_catches_up_beside_another_tenant() {
    let site = Site::new(1, |second| ms(if second == 0 { 130 } else { 60 }));
    let (times, _) = tokio::join!(site.steady(GREEDY, 250, 20), site.steady(QUIET, 5, 20));
    assert!(p99(times[250 * 5..].to_vec()) < ms(70));
}

#[tokio::test(start_paused = true)]
async fn a_slow_spell_holds_none_of_the_usual_load_back() {
    let site = Site::new(1, |second| ms(if (20..25).contains(&second) { 150 } else { 5 }));
    let (times, _) = tokio::join!(site.steady(GREEDY, 250, 30), site.steady(QUIET, 5, 30));
    let longest = times.into_iter().max().unwrap();
    assert!(longest < ms(200), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_window_holds_on_a_cluster_whose_speed_varies() {
    let site = Site { spells: [2, 1, 3, 2, 3], is_balanced: true, ..Site::new(12, |_| ms(2)) };
    let (_, mut quiet) = tokio::join!(site.rate_of_clients(512, 30), site.steady(QUIET, 100, 30));
    quiet.sort();
    let median = quiet[quiet.len() / 2];
    assert!(median < ms(50), "{median:?}");
}

#[tokio::test(start_paused = true)]
async fn a_window_holds_on_a_cluster_whose_queue_takes_long_to_drain() {
    // Behind a load balancer, the first drain may be too short to show that the clients wait.
    for (is_balanced, from_s) in [(false, 1), (true, 12)] {
        let site = Site { spells: [3; 5], is_balanced, ..Site::new(12, |_| ms(2)) };
        let (_, quiet) = tokio::join!(site.rate_of_clients(512, 20), site.steady(QUIET, 100, 20));
        let p99 = p99(quiet[100 * from_s..].to_vec());
        assert!(p99 < ms(50), "{p99:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_steady_load_that_is_taken_for_a_surge_is_never_refused_and_is_let_go() {
    let delays: [fn(u64) -> Duration; 4] = [
        |second| ms(if second == 0 { 130 } else { 10 }),
        |second| ms(if second == 0 { 130 } else { 25 }),
        |second| ms(if second == 0 { 130 } else { 35 }),
        |second| ms(if second == 0 { 130 } else { 45 }),
    ];
    for delay in delays {
        let site = Site::new(1, delay);
        let (times, _) = tokio::join!(site.steady(GREEDY, 250, 25), site.steady(QUIET, 5, 25));
        let (during, after) = (p99(times.clone()), p99(times[250 * 20..].to_vec()));
        assert!(during < ms(500) && after < delay(1) + ms(10), "{during:?}, then {after:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_leaves_no_standing_queue_before_a_load_whose_times_vary() {
    let mut longest_waits = Vec::new();
    let quick = [10, 13, 16, 20].into_iter().cycle().zip(0..32);
    for (mean_ms, seed) in quick.chain([25, 30, 35, 40, 50].into_iter().cycle().zip(32..72)) {
        let (site, mut random) = (Site::new(1, |_| ms(5)), SmallRng::seed_from_u64(seed));
        let request = async |at_ms: u64, luck: f64| {
            // Caches are cold at first, and in half of the cases the machine then stands still.
            let is_held = seed % 2 == 0 && (2000..2300).contains(&at_ms);
            let came = site.began + ms(if is_held { 2300 } else { at_ms });
            sleep_until(came).await;
            let _pass = site.gates[0].admit(GREEDY).await.unwrap();
            let waited = came.elapsed();
            sleep(ms(if at_ms < 1000 { 130 } else { mean_ms }).mul_f64(-luck.ln())).await;
            waited * u32::from(at_ms > 4000)
        };
        let load = (0..2800).map(|_| request(random.random_range(..10_000), random.random()));
        let (waits, _) = tokio::join!(join_all(load), site.steady(QUIET, 25, 10));
        longest_waits.push(p99(waits));
    }
    assert!(longest_waits.iter().all(|wait| *wait < ms(10)), "{longest_waits:?}");
}

/// Each request that waits holds a connection, and opening thousands slows every tenant.
#[tokio::test(start_paused = true)]
async fn a_flood_is_refused_nearly_as_soon_beside_another_tenant_as_alone() {
    for per_s in [2000, 5000] {
        let longest_wait = async |quiet_per_s| {
            let model = Model::new();
            let (flood, _) =
                tokio::join!(model.send(GREEDY, per_s, 0..2), model.send(QUIET, quiet_per_s, 0..2));
            flood.into_iter().map(|(_, took)| took).max().unwrap()
        };
        let (alone, beside) = (longest_wait(0).await, longest_wait(20).await);
        assert!(beside <= alone + TICK * 2, "{beside:?} against {alone:?} at {per_s} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_connect_as_fast_as_a_flood_are_still_held_back() {
    let site = Site { spells: [2; 5], ..Site::new(3, |_| ms(2)) };
    let wave = async |nth: u64| {
        sleep(ms(1000 + nth * 10)).await;
        site.rate_of_clients(120, 5).await
    };
    let (_, quiet) = tokio::join!(join_all((0..8).map(wave)), site.steady(QUIET, 100, 5));
    let p99 = p99(quiet[200..].to_vec());
    assert!(p99 < ms(25), "{p99:?}");
}

#[tokio::test(start_paused = true)]
async fn a_surge_is_held_back_though_its_backlog_is_under_a_usual_seconds_work() {
    let site = Site::new(12, |_| ms(2));
    let greedy = async {
        site.steady(GREEDY, 600, 10).await;
        site.rate_of_clients(512, 30).await
    };
    let (rate, mut quiet) = tokio::join!(greedy, site.steady(QUIET, 100, 30));
    let p99 = p99(quiet.split_off(1200));
    assert!(p99 < ms(20) && rate * 30 / 20 > 3500, "{p99:?}, {rate}");
}
