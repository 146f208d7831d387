//! Lets in only as many requests as the cluster answers promptly, and turns the excess away early.
//!
//! By Little's law, a limit of `rate x TARGET` requests at work grows while they take less than
//! `TARGET`, and stops growing when they queue inside the cluster. The queue then forms here, where
//! tenants take turns and nothing has been spent on it. Reads and writes share it, so both keep their share.

use std::sync::Arc;
use std::time::Duration;

use keyfall_types::TenantId;
use parking_lot::Mutex;
use s3s::S3Result;
use tokio::time::Instant;

use crate::budget::{Budget, PATIENCE, RECHECK, Share};

const TARGET: Duration = Duration::from_millis(15);
/// On top of what the rate allows: a margin for bursts, and for a gateway to win its share of the cluster.
const ALWAYS_AT_WORK: u64 = 24;
const TICK: Duration = RECHECK;
/// Rates are taken over this many ticks. A request that works longer has stalled, as in a failover, and
/// no longer keeps others out.
const TICKS: usize = 4;
/// A growing queue is no burst once the work of so many ticks has arrived, over three ticks or more.
const OVERLOADED_AT_TICKS_OF_WORK: f32 = 9.0;
/// It halves in seven seconds.
const BEST_RATE_KEPT_A_TICK: f32 = 0.995;
/// After the last refusal. A small excess takes about as long to fill the queue again.
const OVERLOAD_LASTS_TICKS: u64 = 20;

#[derive(Clone, Copy, Default)]
struct Tick {
    arrived: u64,
    admitted: u64,
    /// Those that went to work in this tick, and are still at it.
    working: u64,
    /// Those that stalled in this tick, less the stalled ones that ended in it.
    stalled: i64,
}

/// The decisions, by ticks.
#[derive(Default)]
struct Load {
    now: u64,
    ticks: [Tick; TICKS],
    /// All that are admitted: at work, stalled, or waiting for their clients.
    held: u64,
    /// What has arrived since the queue began to grow.
    ticks_of_work: f32,
    /// The most that were admitted in `TICKS`, of late.
    best_rate: f32,
    overloaded_until: u64,
}

impl Load {
    fn sum(&self, count: impl Fn(&Tick) -> u64) -> u64 {
        self.ticks.iter().map(count).sum()
    }

    fn tick(&mut self, number: u64) -> &mut Tick {
        &mut self.ticks[number as usize % TICKS]
    }

    fn advance_to(&mut self, now: u64) {
        for number in self.now.max(now.saturating_sub(TICKS as u64)) + 1..=now {
            // Clients of a backlog that is clearing, or of a machine that is briefly slow, arrive no faster.
            let admitted = self.sum(|tick| tick.admitted) as f32;
            self.best_rate = admitted.max(self.best_rate * BEST_RATE_KEPT_A_TICK);
            let is_growing = self.sum(|tick| tick.arrived) as f32 > self.best_rate * 1.125;
            // Slow requests end about as fast as they stall. In a failover they pile up.
            let stalled: i64 = self.ticks.iter().map(|tick| tick.stalled).sum();
            let is_growing = is_growing && stalled < ALWAYS_AT_WORK as i64 / 2;
            let work = self.tick(number - 1).arrived as f32 / self.best_tick() as f32;
            let work = work.min(OVERLOADED_AT_TICKS_OF_WORK / 3.0);
            self.ticks_of_work = if is_growing { self.ticks_of_work + work } else { 0.0 };
            *self.tick(number) =
                Tick { stalled: self.tick(number).working as i64, ..Tick::default() };
        }
        self.now = self.now.max(now);
    }

    fn best_tick(&self) -> u64 {
        self.ticks.iter().map(|tick| tick.admitted).fold(1, u64::max)
    }

    /// Under overload, whoever would wait for over a tick holds a connection for nothing.
    fn turns_away(&mut self, waited: Duration, ahead: usize) -> bool {
        let is_overloaded =
            self.now < self.overloaded_until || self.ticks_of_work >= OVERLOADED_AT_TICKS_OF_WORK;
        let turns_away = waited >= PATIENCE
            || is_overloaded && (waited >= TICK || ahead as u64 > self.best_tick() / 2);
        if turns_away {
            self.overloaded_until = self.now + OVERLOAD_LASTS_TICKS;
        }
        turns_away
    }

    fn most_held(&self) -> u64 {
        let share_of_window = TARGET.div_duration_f32(TICK * TICKS as u32);
        let by_rate = (self.sum(|tick| tick.admitted) as f32 * share_of_window) as u64;
        ALWAYS_AT_WORK + by_rate + self.held - self.sum(|tick| tick.working)
    }
}

pub(crate) struct Gate {
    budget: Budget,
    most_requests: u64,
    opened: Instant,
    load: Mutex<Load>,
}

/// An admitted request.
pub(crate) struct Pass {
    gate: Arc<Gate>,
    working_since_tick: Option<u64>,
    _share: Share,
}

impl Gate {
    pub fn new(most_requests: u64) -> Arc<Self> {
        let (budget, opened) = (Budget::new(0), Instant::now());
        Arc::new(Self { budget, most_requests, opened, load: Mutex::default() })
    }

    fn update<T>(&self, change: impl FnOnce(&mut Load) -> T) -> T {
        let (result, most_held) = {
            let mut load = self.load.lock();
            load.advance_to((self.opened.elapsed().as_millis() / TICK.as_millis()) as u64);
            (change(&mut load), load.most_held())
        };
        self.budget.resize(Budget::capacity_for_one_to_hold(most_held).min(self.most_requests));
        result
    }

    pub async fn admit(self: &Arc<Self>, tenant: TenantId) -> S3Result<Pass> {
        self.update(|load| load.tick(load.now).arrived += 1);
        let gives_up = |waited, ahead| self.update(|load| load.turns_away(waited, ahead));
        let _share = self.budget.take_unless(tenant, 1, gives_up).await?;
        let now = self.update(|load| {
            load.held += 1;
            load.tick(load.now).admitted += 1;
            load.tick(load.now).working += 1;
            load.now
        });
        Ok(Pass { gate: self.clone(), working_since_tick: Some(now), _share })
    }
}

impl Pass {
    /// A request that waits for its client is no load.
    pub fn set_working(&mut self, is_working: bool) {
        if is_working != self.working_since_tick.is_some() {
            let since = self.working_since_tick;
            self.working_since_tick = self.gate.update(|load| {
                end_work(load, since);
                load.tick(load.now).working += u64::from(is_working);
                is_working.then_some(load.now)
            });
        }
    }
}

fn end_work(load: &mut Load, since_tick: Option<u64>) {
    match since_tick {
        Some(since) if since + TICKS as u64 > load.now => load.tick(since).working -= 1,
        Some(_) => load.tick(load.now).stalled -= 1,
        None => {}
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.gate.update(|load| {
            end_work(load, self.working_since_tick);
            load.held -= 1;
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const GREEDY: TenantId = TenantId(1);
    const QUIET: TenantId = TenantId(2);

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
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
            let (gate, began) = (Gate::new(2048), Instant::now());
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
            let (served, refused): (Vec<_>, Vec<_>) =
                greedy.iter().partition(|(served, _)| *served);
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
        let (gate, began, mut passes) = (Gate::new(2048), Instant::now(), Vec::new());
        for _ in 0..1000 {
            let mut pass = gate.admit(GREEDY).await.unwrap();
            pass.set_working(false);
            passes.push(pass);
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }
}
