//! Lets in only as many requests as the cluster answers promptly, and turns the excess away early.
//!
//! By Little's law, a limit of `rate x TARGET` requests at work grows while they take less than
//! `TARGET`, and stops growing when they queue inside the cluster. The queue then forms here, where
//! tenants take turns and nothing has been spent on it. Reads and writes share it, so both keep their share.
//!
//! Beside other tenants, one with a backlog is also held to its `window`. So are its costly steps,
//! which take `turns`. Its `usual` load is not.

#[cfg(test)]
mod tests;
mod turns;
mod usual;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_types::{TenantId, Timestamp};
use parking_lot::Mutex;
use s3s::S3Result;
use tokio::time::Instant;

pub(crate) use self::turns::{Step, Turns};
use self::window::{Demand, Window, Work};
use crate::budget::{Budget, PATIENCE, RECHECK, Share};

const TARGET: Duration = Duration::from_millis(15);
/// On top of what the rate allows: a margin for bursts, and for a gateway to win its share of the cluster.
const ALWAYS_AT_WORK: u64 = 24;
/// The margin grows up to this with the usual load, so that a slow spell holds none of that back.
const MOST_MARGIN: u64 = 64;
/// While requests take no more than this many times as long as under the plain limit, more may work.
const SLOWDOWN_BEYOND_PLAIN_LIMIT: f32 = 1.25;
/// The plain limit holds for the first ticks of every eight seconds, at all gateways together.
const PLAIN_TICKS: u64 = 2 * TICKS as u64;
const PLAIN_EVERY_TICKS: u64 = 160;
const TICK: Duration = RECHECK;
/// Rates are taken over this many ticks. A request that works longer has stalled, as in a failover, and
/// no longer keeps others out.
const TICKS: usize = 4;
const WINDOW: Duration = TICK.saturating_mul(TICKS as u32);
/// A growing queue is no burst once the work of so many ticks has arrived, over three ticks or more.
const OVERLOADED_AT_TICKS_OF_WORK: f32 = 9.0;
/// It halves in seven seconds.
const BEST_RATE_KEPT_A_TICK: f32 = 0.995;
/// After the last refusal. A small excess takes about as long to fill the queue again.
const OVERLOAD_LASTS_TICKS: u64 = 20;
/// A smaller excess over the best rate may only show that a tenant's window has yet to grow.
const FLOOD_FROM_TIMES: f32 = 1.75;
/// A window that has just narrowed has hidden the best rate, and a short queue costs little.
const FLOOD_FROM_WAITING: u64 = 200;
/// A starved gateway's requests may take this long, times the share of the time that it loses.
const DELAY_WITH_NO_CORE: Duration = Duration::from_millis(1500);
/// The rate of answers is a mean over about a second, since a starved gateway gives them in bursts.
const SERVED_KEPT_A_TICK: f32 = 0.95;
/// The usual load is a mean over about five seconds.
const USUAL_KEPT_A_CALM_TICK: f32 = 0.99;
/// It halves in a minute, so a queue that lasts for long is no longer put down to a slow spell.
const USUAL_KEPT_A_CROWDED_TICK: f32 = 0.9994;
const UNUSUAL_FROM_TIMES: f32 = 1.5;
/// A tenant that sends nothing for ten seconds is forgotten.
const TENANT_STAYS_TICKS: u64 = 200;

#[derive(Clone, Copy, Default)]
struct Tick {
    arrived: u64,
    admitted: u64,
    ended: u64,
    /// Those that went to work in this tick, and are still at it.
    working: u64,
    /// Those that stalled in this tick, less the stalled ones that ended in it.
    stalled: i64,
}

/// The requests of a gateway or of one tenant there, by ticks.
#[derive(Default)]
struct Load {
    now: u64,
    ticks: [Tick; TICKS],
    /// All that are admitted: at work, stalled, or waiting for their clients.
    held: u64,
    /// Those at work or stalled.
    in_cluster: u64,
    /// What has arrived since the queue began to grow.
    ticks_of_work: f32,
    /// The arrivals that a stall has kept away. They are no flood, though a busy node takes them in slowly.
    missed: f32,
    /// The most that were admitted in `TICKS`, of late.
    best_rate: f32,
    overloaded_until: u64,
    /// They have arrived, and are neither admitted nor refused yet.
    waiting: u64,
    /// In `TICKS`, while it was not crowded.
    usual_arrivals: f32,
    /// Requests that end in a tick, of late.
    served: f32,
    /// What a request took under the plain limit, as a share of `WINDOW`. Zero if none had to wait.
    plain_time: f32,
    /// For how long some have been waiting.
    queue_ticks: u64,
}

impl Load {
    fn sum(&self, count: impl Fn(&Tick) -> u64) -> u64 {
        self.ticks.iter().map(count).sum()
    }

    fn tick(&mut self, number: u64) -> &mut Tick {
        &mut self.ticks[number as usize % TICKS]
    }

    fn advance_to(&mut self, now: u64) {
        let idle_ticks = now.saturating_sub(self.now + TICKS as u64);
        if idle_ticks > 0 {
            let silence = TICK.mul_f32((now - self.now) as f32);
            let usual = self.usual_arrivals * silence.div_duration_f32(WINDOW);
            // With nothing under way, the clients may only have paused.
            let is_stall = self.in_cluster > 0 && silence < PATIENCE;
            self.missed = if is_stall { usual * UNUSUAL_FROM_TIMES } else { 0.0 };
            self.usual_arrivals *= USUAL_KEPT_A_CALM_TICK.powf(idle_ticks as f32);
        }
        for number in self.now.max(now.saturating_sub(TICKS as u64)) + 1..=now {
            self.learn_usual_arrivals();
            let ended = self.tick(number - 1).ended as f32;
            self.served = ended + (self.served - ended) * SERVED_KEPT_A_TICK;
            // Clients of a backlog that is clearing, or of a machine that is briefly slow, arrive no faster.
            let admitted = self.sum(|tick| tick.admitted) as f32;
            self.best_rate = admitted.max(self.best_rate * BEST_RATE_KEPT_A_TICK);
            self.queue_ticks = if self.waiting > 0 { self.queue_ticks + 1 } else { 0 };
            self.plain_time = match number % PLAIN_EVERY_TICKS {
                // A time of a whole window cannot be seen to grow, so it would let a flood in.
                _ if number < self.overloaded_until || self.is_flooded() => 0.0,
                PLAIN_TICKS if self.queue_ticks > TICKS as u64 => {
                    self.working() as f32 / admitted.max(1.0)
                }
                ..=PLAIN_TICKS => 0.0,
                _ => self.plain_time,
            };
            let is_growing = self.sum(|tick| tick.arrived) as f32 > self.best_rate * 1.125;
            // Slow requests end about as fast as they stall. In a failover they pile up.
            let stalled: i64 = self.ticks.iter().map(|tick| tick.stalled).sum();
            // But a failover makes no client send more.
            let is_failover = stalled >= ALWAYS_AT_WORK as i64 / 2 && !self.is_flooded();
            let is_growing = is_growing && !is_failover;
            let arrived = self.tick(number - 1).arrived as f32;
            let work = (arrived - self.missed).max(0.0) / self.best_tick() as f32;
            self.missed = (self.missed - arrived).max(0.0);
            let work = work.min(OVERLOADED_AT_TICKS_OF_WORK / 3.0);
            self.ticks_of_work = if is_growing { self.ticks_of_work + work } else { 0.0 };
            *self.tick(number) =
                Tick { stalled: self.tick(number).working as i64, ..Tick::default() };
        }
        self.now = self.now.max(now);
    }

    fn is_flooded(&self) -> bool {
        self.sum(|it| it.arrived) as f32 > self.best_rate * FLOOD_FROM_TIMES
            && self.waiting > FLOOD_FROM_WAITING
    }

    fn best_tick(&self) -> u64 {
        self.ticks.iter().map(|tick| tick.admitted).fold(1, u64::max)
    }

    /// Under overload, whoever would wait for over a tick holds a connection for nothing.
    fn turns_away(&mut self, waited: Duration, ahead: usize, is_queue_explained: bool) -> bool {
        let is_overloaded = self.now < self.overloaded_until
            || self.ticks_of_work >= OVERLOADED_AT_TICKS_OF_WORK && !is_queue_explained;
        let turns_away = waited >= PATIENCE
            || is_overloaded && (waited >= TICK || ahead as u64 > self.best_tick() / 2);
        if turns_away {
            self.overloaded_until = self.now + OVERLOAD_LASTS_TICKS;
        }
        turns_away
    }

    fn learn_usual_arrivals(&mut self) {
        let arrived = self.sum(|tick| tick.arrived) as f32;
        self.usual_arrivals = match self.is_crowded() {
            true => self.usual_arrivals * USUAL_KEPT_A_CROWDED_TICK,
            false => arrived + (self.usual_arrivals - arrived) * USUAL_KEPT_A_CALM_TICK,
        };
    }

    fn has_unusual_arrivals(&self) -> bool {
        self.sum(|tick| tick.arrived) as f32 > self.usual_arrivals * UNUSUAL_FROM_TIMES
    }

    fn working(&self) -> u64 {
        self.sum(|tick| tick.working)
    }

    fn demand(&self) -> u64 {
        self.working() + self.waiting
    }

    fn is_crowded(&self) -> bool {
        self.demand() > ALWAYS_AT_WORK + self.allowed_by_rate()
    }

    fn allowed_by_rate(&self) -> u64 {
        (self.sum(|tick| tick.admitted) as f32 * TARGET.div_duration_f32(WINDOW)) as u64
    }

    fn not_working(&self) -> u64 {
        self.held - self.working()
    }

    fn most_held(&self) -> u64 {
        let usual = if self.has_unusual_arrivals() { 0 } else { self.usual_arrivals as u64 };
        let plain = usual.clamp(ALWAYS_AT_WORK, MOST_MARGIN) + self.allowed_by_rate();
        // Requests that are slow by themselves need more at work, and then share commits and syncs.
        let time = self.plain_time * SLOWDOWN_BEYOND_PLAIN_LIMIT;
        plain.max((self.sum(|tick| tick.admitted) as f32 * time) as u64) + self.not_working()
    }

    fn begin_work(&mut self) {
        self.tick(self.now).working += 1;
        self.in_cluster += 1;
    }

    fn end_work(&mut self, since_tick: Option<u64>) {
        self.in_cluster -= u64::from(since_tick.is_some());
        match since_tick {
            Some(since) if since + TICKS as u64 > self.now => self.tick(since).working -= 1,
            Some(_) => self.tick(self.now).stalled -= 1,
            None => {}
        }
    }
}

#[derive(Default)]
struct Loads {
    all: Load,
    tenants: BTreeMap<TenantId, (Load, Window)>,
    forget_tenants_at: u64,
    /// Up to this tick, some tenant counts as held back by its window.
    backlog_until: u64,
    /// From control, while the cluster is congested. Stalled requests then count too.
    most_at_work: Option<u32>,
    /// The share of the time in which this process gets no core.
    starvation: Option<f32>,
}

impl Loads {
    fn turns_away(&mut self, tenant: TenantId, waited: Duration, ahead: usize) -> bool {
        if self.tenants[&tenant].1.is_open() {
            // Its turns come first while another tenant's backlog is the overload.
            let is_spared = (ahead as u64) < ALWAYS_AT_WORK && self.all.now < self.backlog_until;
            return (!is_spared || waited >= PATIENCE) && self.all.turns_away(waited, ahead, false);
        }
        let is_flood = self.all.is_flooded();
        self.all.turns_away(waited, ahead, !is_flood)
    }

    fn most_held(&self) -> u64 {
        let with_clients = self.all.held - self.all.in_cluster;
        let allowed = self.most_at_work.map_or(u64::MAX, |most| u64::from(most) + with_clients);
        // Its requests are slow for its own stalls, which is no queue that a limit could shorten.
        let while_starved = self.starvation.map_or(0, |share| {
            let ticks = DELAY_WITH_NO_CORE.div_duration_f32(TICK) * share;
            ALWAYS_AT_WORK + (self.all.served * ticks) as u64 + with_clients
        });
        self.all.most_held().max(while_starved).min(allowed)
    }

    fn advance_to(&mut self, now: u64) {
        self.all.advance_to(now);
        if now >= self.forget_tenants_at {
            self.forget_tenants_at = now + TENANT_STAYS_TICKS / 10;
            self.tenants.retain(|_, (its, _)| {
                its.held + its.waiting > 0 || now < its.now + TENANT_STAYS_TICKS
            });
        }
    }
}

pub(crate) struct Gate {
    budget: Budget,
    most_requests: u64,
    /// Also by the wall clock, so that all gateways number their ticks alike.
    opened: (Instant, Timestamp),
    loads: Mutex<Loads>,
}

/// A request that is admitted, or waits to be.
pub(crate) struct Pass {
    gate: Arc<Gate>,
    tenant: TenantId,
    /// As a tick, and exactly.
    working_since: Option<(u64, Instant)>,
    worked: Duration,
    awaits_client: bool,
    /// Its other waits that are no load. Its steps can wait side by side.
    waits: u32,
    /// `None` while it waits.
    share: Option<Share>,
}

/// A request, as its steps know it. A download's later ones outlast its pass.
pub(crate) trait Requester: Sized {
    fn with_pass(&self, change: impl FnOnce(&mut Pass));

    /// The request is no load until the result is dropped.
    fn idle(&self) -> Idle<'_, Self> {
        self.with_pass(Pass::begin_wait);
        Idle(self)
    }
}

pub(crate) struct Idle<'a, R: Requester>(&'a R);

impl<R: Requester> Drop for Idle<'_, R> {
    fn drop(&mut self) {
        self.0.with_pass(Pass::end_wait);
    }
}

impl Gate {
    pub fn new(most_requests: u64, now: Timestamp) -> Arc<Self> {
        let (budget, opened) = (Budget::new(0), (Instant::now(), now));
        Arc::new(Self { budget, most_requests, opened, loads: Mutex::default() })
    }

    pub fn follow_control(&self, most_at_work: Option<u32>) {
        self.loads.lock().most_at_work = most_at_work;
    }

    pub fn note_starvation(&self, share: Option<f32>) {
        self.loads.lock().starvation = share;
    }

    /// Since the epoch.
    fn now(&self) -> Duration {
        Duration::from_millis(self.opened.1.0) + self.opened.0.elapsed()
    }

    /// Whether another tenant has lately sent a request.
    fn has_neighbours(&self, tenant: TenantId) -> bool {
        self.loads.lock().tenants.keys().any(|other| *other != tenant)
    }

    /// Changes the gateway's load and the tenant's alike. `work` is that of a request that has ended.
    /// Returns the tick, and the window's rest after a turn.
    fn update(
        &self,
        tenant: TenantId,
        work: Option<Duration>,
        change: impl Fn(&mut Load),
    ) -> (u64, Duration) {
        let mut loads = self.loads.lock();
        let now = self.now();
        let tick = (now.as_millis() / TICK.as_millis()) as u64;
        loads.advance_to(tick);
        change(&mut loads.all);
        let most_held = loads.most_held();
        let is_overloaded = loads.all.now < loads.all.overloaded_until;
        let has_neighbours = loads.tenants.len() > 1;
        let (its, window) = loads.tenants.entry(tenant).or_default();
        its.advance_to(tick);
        change(its);
        let (at_work, waiting) = (its.working(), its.waiting);
        let demand = Demand { now, at_work, waiting, work: Work::Requests, is_overloaded };
        if let Some(work) = work {
            window.note_turn(1, work.min(WINDOW), demand);
        }
        let cap = window.limit(demand, has_neighbours).map(|limit| limit + its.not_working());
        let rest = window.rest(demand);
        let is_open = window.is_open();
        if window.causes_the_backlog() {
            loads.all.ticks_of_work = 0.0;
        }
        if !is_open {
            loads.backlog_until = tick + TICKS as u64;
        }
        drop(loads);
        let capacity = Budget::capacity_for_one_to_hold(most_held).min(self.most_requests);
        self.budget.resize(capacity, tenant, cap);
        (tick, rest)
    }

    pub async fn admit(self: &Arc<Self>, tenant: TenantId) -> S3Result<Pass> {
        self.update(tenant, None, |load| {
            load.tick(load.now).arrived += 1;
            load.waiting += 1;
        });
        let (working_since, worked, awaits_client, waits, share) = Default::default();
        let gate = self.clone();
        let mut pass = Pass { gate, tenant, working_since, worked, awaits_client, waits, share };
        let gives_up = |waited, ahead| {
            self.update(tenant, None, |_| ());
            self.loads.lock().turns_away(tenant, waited, ahead)
        };
        pass.share = Some(self.budget.take_unless(tenant, 1, gives_up).await?);
        let (now, _) = self.update(tenant, None, |load| {
            load.waiting -= 1;
            load.held += 1;
            load.tick(load.now).admitted += 1;
            load.begin_work();
        });
        pass.working_since = Some((now, Instant::now()));
        Ok(pass)
    }
}

impl Pass {
    /// A request that waits for its client is no load.
    pub fn set_working(&mut self, is_working: bool) {
        self.awaits_client = !is_working;
        self.recount();
    }

    /// Nor is one that waits for the audit, or for its tenant's turns.
    fn begin_wait(&mut self) {
        self.waits += 1;
        self.recount();
    }

    fn end_wait(&mut self) {
        self.waits -= 1;
        self.recount();
    }

    fn recount(&mut self) {
        let is_working = !self.awaits_client && self.waits == 0;
        if is_working != self.working_since.is_some() {
            let since = self.stop_working();
            let (now, _) = self.gate.update(self.tenant, None, |load| {
                load.end_work(since);
                if is_working {
                    load.begin_work();
                }
            });
            self.working_since = is_working.then(|| (now, Instant::now()));
        }
    }

    /// Returns the tick in which it began to.
    fn stop_working(&mut self) -> Option<u64> {
        let (tick, began) = self.working_since.take()?;
        self.worked += began.elapsed();
        Some(tick)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let Some(share) = self.share.take() else {
            self.gate.update(self.tenant, None, |load| load.waiting -= 1);
            return;
        };
        let since = self.stop_working();
        let (_, rest) = self.gate.update(self.tenant, Some(self.worked), |load| {
            load.end_work(since);
            load.held -= 1;
            load.tick(load.now).ended += 1;
        });
        share.give_back_after(rest);
    }
}
