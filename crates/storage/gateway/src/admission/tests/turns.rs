//! Costly steps before a model of a cluster.

use futures::FutureExt;

use super::*;

const CHUNK: Step = Step::Write { bytes: 1 << 20 };
const PAGE: Step = Step::Page { entries: 1001 };
const SECONDS: u64 = 12;
static NO_PASS: Admitted = Admitted(None);

struct Admitted(Option<Mutex<Pass>>);

impl Requester for Admitted {
    fn with_pass(&self, change: impl FnOnce(&mut Pass)) {
        if let Some(pass) = &self.0 {
            change(&mut pass.lock());
        }
    }
}

/// Each client takes `step` again and again, for `work` on a core and `delay` besides.
/// Returns how many steps end in a second.
async fn rate_of_steps(site: &Site, clients: usize, step: Step, work: u64, delay: u64) -> u64 {
    let turns = Vec::from_iter(site.gates.iter().cloned().map(Turns::new));
    let take_step = async || {
        let core = site.cores.acquire().await;
        sleep(ms(work)).await;
        drop(core);
        sleep(ms(delay)).await;
    };
    let client = async |nth: usize| {
        let mut steps = 0;
        while site.began.elapsed().as_secs() < SECONDS {
            turns[nth % turns.len()].take(GREEDY, &NO_PASS, step, take_step()).await;
            steps += 1;
        }
        steps
    };
    join_all((0..clients).map(client)).await.into_iter().sum::<u64>() / SECONDS
}

#[tokio::test(start_paused = true)]
async fn costly_steps_keep_their_rate_and_a_quiet_tenants_p99_within_three_times_its_own() {
    let site = || Site::new(3, |_| ms(4));
    let alone = p99(site().steady(QUIET, 60, SECONDS).await);
    for (step, work) in [(CHUNK, 4), (PAGE, 6), (Step::KeyOfBatch, 1)] {
        let site = site();
        let (rate, quiet) =
            tokio::join!(rate_of_steps(&site, 300, step, work, 1), site.steady(QUIET, 60, SECONDS));
        // The first steps are let in together.
        let (beside, most) = (p99(quiet[60..].to_vec()), CORES as u64 * 1000 / work);
        assert!(beside <= alone * 3, "{beside:?} against {alone:?}");
        assert!(rate > most * 9 / 10, "{rate} of {most} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn chunks_leave_short_queues_though_one_at_each_gateway_would_fill_the_cores() {
    let site = Site::new(12, |_| ms(4));
    let (rate, quiet) =
        tokio::join!(rate_of_steps(&site, 480, CHUNK, 4, 0), site.steady(QUIET, 240, SECONDS));
    let beside = p99(quiet[480..].to_vec());
    assert!(beside <= ms(5) * 3 && rate > 1000, "{beside:?} beside {rate} a second");
}

#[tokio::test(start_paused = true)]
async fn chunks_that_began_with_nobody_beside_them_do_not_pass_for_the_usual_load() {
    let site = Site::new(3, |_| ms(4));
    let quiet = async |nth: u64| {
        sleep(ms(6000 + nth * 10)).await;
        site.request(QUIET, nth).await
    };
    let (_, quiet) =
        tokio::join!(rate_of_steps(&site, 300, CHUNK, 4, 1), join_all((0..600).map(quiet)));
    let beside = p99(quiet[100..].to_vec());
    assert!(beside <= ms(5) * 3, "{beside:?}");
}

#[tokio::test(start_paused = true)]
async fn chunks_that_are_slow_by_themselves_keep_most_of_their_rate_beside_another_tenant() {
    for (clients, delay) in [(3, 30), (60, 30), (60, 150), (60, 400)] {
        let alone = rate_of_steps(&Site::new(1, |_| ms(1)), clients, CHUNK, 1, delay).await;
        let site = Site::new(1, |_| ms(1));
        let (rate, _) = tokio::join!(
            rate_of_steps(&site, clients, CHUNK, 1, delay),
            site.steady(QUIET, 5, SECONDS)
        );
        assert!(rate > alone * 3 / 4, "{rate} of {alone} a second, at {delay} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deep_queue_is_not_taken_for_the_time_that_a_chunk_needs() {
    let site = Site::new(1, |_| ms(4));
    let turns = Turns::new(site.gates[0].clone());
    let client = async |nth: u64| {
        sleep(ms(100)).await;
        while site.began.elapsed() < ms(6000) {
            // The cores share their time, so all chunks but the first end late together.
            let slices = async {
                for _ in 0..if nth == 0 { 1 } else { 20 } {
                    let _core = site.cores.acquire().await;
                    sleep(ms(2)).await;
                }
            };
            turns.take(GREEDY, &NO_PASS, CHUNK, slices).await;
            sleep(ms(6000 * u64::from(nth == 0))).await;
        }
    };
    let clients = (1..200).chain([0]).map(client);
    let (_, quiet) = tokio::join!(join_all(clients), site.steady(QUIET, 50, 6));
    let p99 = p99(quiet[150..].to_vec());
    assert!(p99 < ms(15), "{p99:?}");
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_chunks_is_let_in_whole_only_if_its_tenant_is_alone() {
    for (tenant, let_in) in [(GREEDY, 300), (QUIET, 11)] {
        let gate = gate();
        drop(gate.admit(tenant).await.unwrap());
        let (turns, begun) = (Turns::new(gate), std::cell::Cell::new(0));
        let chunk = async || {
            begun.set(begun.get() + 1);
            std::future::pending::<()>().await;
        };
        let burst = join_all((0..300).map(|_| turns.take(GREEDY, &NO_PASS, CHUNK, chunk())));
        _ = tokio::time::timeout(ms(100), burst).await;
        assert_eq!(begun.get(), let_in);
    }
}

/// The tenant has just been given one turn at a time.
async fn turns_being_timed() -> Turns {
    let gate = gate();
    drop(gate.admit(QUIET).await.unwrap());
    let turns = Turns::new(gate);
    join_all((0..10).map(|_| turns.take(GREEDY, &NO_PASS, CHUNK, sleep(ms(30))))).await;
    turns
}

#[tokio::test(start_paused = true)]
async fn a_step_that_hangs_or_is_dropped_holds_no_other_up_for_long() {
    let (turns, began) = (turns_being_timed().await, Instant::now());
    let mut hung = Box::pin(turns.take(GREEDY, &NO_PASS, CHUNK, std::future::pending::<()>()));
    assert!((&mut hung).now_or_never().is_none());
    let mut has_run = false;
    _ = turns.take(GREEDY, &NO_PASS, CHUNK, async { has_run = true }).now_or_never();
    assert!(!has_run);
    turns.take(GREEDY, &NO_PASS, CHUNK, async {}).await;
    assert!(began.elapsed() <= ms(300), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_cached_chunks_turn_waits_for_a_timer_only_behind_a_window() {
    for (turns, least) in [(Turns::new(gate()), Duration::ZERO), (turns_being_timed().await, ms(1))]
    {
        let began = turns.take(GREEDY, &NO_PASS, CHUNK, async { Instant::now() }).await;
        assert_eq!(began.elapsed(), least);
    }
}

#[tokio::test(start_paused = true)]
async fn small_chunks_and_other_tenants_wait_for_no_turn() {
    let (turns, began) = (turns_being_timed().await, Instant::now());
    let mut running = Box::pin(turns.take(GREEDY, &NO_PASS, CHUNK, std::future::pending::<()>()));
    assert!((&mut running).now_or_never().is_none());
    turns.take(GREEDY, &NO_PASS, Step::Write { bytes: 133_000 }, async {}).await;
    turns.take(QUIET, &NO_PASS, CHUNK, async {}).await;
    assert_eq!(began.elapsed(), Duration::ZERO);
}

/// After two seconds, each of the tenant's writes takes `stall` ms, as when stores are full or fail.
async fn longest_page(writers: u32, stall: u64) -> Duration {
    let site = Site::new(1, |_| ms(1));
    let turns = Turns::new(site.gates[0].clone());
    let goes_on = || site.began.elapsed() < ms(90_000);
    let writer = async |_| {
        while goes_on() {
            let time = if site.began.elapsed() < ms(2000) { 30 } else { stall };
            turns.take(GREEDY, &NO_PASS, CHUNK, async { sleep(ms(time)).await }).await;
        }
    };
    let lister = async {
        let mut longest = Duration::ZERO;
        while goes_on() {
            let began = Instant::now();
            turns.take(GREEDY, &NO_PASS, PAGE, async { sleep(ms(5)).await }).await;
            longest = longest.max(began.elapsed());
            sleep(ms(100)).await;
        }
        longest
    };
    let (_, longest, _) =
        tokio::join!(join_all((0..writers).map(writer)), lister, site.steady(QUIET, 5, 90));
    longest
}

#[tokio::test(start_paused = true)]
async fn chunks_that_turn_slow_by_themselves_do_not_end_up_going_one_at_a_time() {
    let longest = longest_page(24, 3000).await;
    assert!(longest < ms(10_000), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_page_does_not_wait_long_behind_its_tenants_stalled_writes() {
    let longest = longest_page(64, 7000).await;
    assert!(longest < ms(10), "{longest:?}");
}

/// The clients' pages take 15 ms of a core each, and the buffers hold 153 of them. None may be refused.
/// Returns the p99 of the same tenant's small requests, and of a quiet tenant's.
async fn p99s_beside_listings(clients: u64) -> (Duration, Duration) {
    let site = Site::new(1, |_| ms(1));
    let (turns, buffers) = (Turns::new(site.gates[0].clone()), Budget::new(192 << 20));
    let request = async |tenant, bytes, step, work| {
        let sent = Instant::now();
        let request = Admitted(Some(Mutex::new(site.gates[0].admit(tenant).await.unwrap())));
        let _memory = turns.take_buffers(tenant, &request, &buffers, bytes).await.unwrap();
        let work = async {
            let _core = site.cores.acquire().await;
            sleep(ms(work)).await;
        };
        turns.take(tenant, &request, step, work).await;
        sleep(ms(1)).await;
        sent.elapsed()
    };
    let lister = async |_| {
        while site.began.elapsed().as_secs() < SECONDS {
            request(GREEDY, 1 << 20, PAGE, 15).await;
        }
    };
    let small = async |tenant, nth| {
        sleep(ms(nth * 50)).await;
        request(tenant, 16 << 10, Step::Read { bytes: 16 << 10 }, 1).await
    };
    let steady = |tenant| join_all((0..SECONDS * 20).map(move |nth| small(tenant, nth)));
    let (_, own, quiet) =
        tokio::join!(join_all((0..clients).map(lister)), steady(GREEDY), steady(QUIET));
    (p99(own[40..].to_vec()), p99(quiet[40..].to_vec()))
}

#[tokio::test(start_paused = true)]
async fn a_tenants_small_requests_do_not_wait_behind_its_listings() {
    let (own, quiet) = p99s_beside_listings(100).await;
    assert!(own <= quiet * 3, "{own:?} against {quiet:?}");
}

#[tokio::test(start_paused = true)]
async fn listings_that_fill_the_buffers_behind_turns_are_queued_and_let_small_requests_pass() {
    for clients in [300, 1000] {
        let (own, quiet) = p99s_beside_listings(clients).await;
        assert!(own <= quiet * 3, "{own:?} against {quiet:?} beside {clients}");
    }
}
