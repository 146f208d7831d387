//! Turns for the costly steps of requests: each large chunk, each page of a listing, and each key
//! of a batch. The gate counts a request once, though it may take thousands of such steps.
//!
//! They have a window apart from the tenant's requests, so its small ones wait behind none of them.
//! Writes of chunks have a third window, since they can take seconds while all else is quick.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_types::TenantId;
use parking_lot::Mutex;
use s3s::S3Result;
use tokio::time::{Instant, sleep};

use super::window::{Demand, Window, Work};
use super::{Gate, Requester, WINDOW};
use crate::budget::{Budget, PATIENCE, Share};

/// About as much work as a small request.
const BYTES_PER_COST: u64 = 128 << 10;
const ENTRIES_PER_COST: u64 = 64;
/// The request's own turn covers a chunk or a page that costs no more.
const COST_OF_A_REQUEST: u64 = 2;
/// A turn has stalled, as in a failover, once it has taken this many times as long as the latest.
const STALLED_AT_TIMES: u32 = 4;
const STALLED_AT_LATEST: Duration = Duration::from_secs(8);
const MOST_STRAGGLERS: usize = 2;
const BACKLOGS_IN_A_BURST: f32 = 4.0;
const SHORTEST_TIMER: Duration = Duration::from_millis(1);
/// On busy cores a window can leave a tenant a sixth of its rate, and must not get it refused for that.
const PATIENCE_BEHIND_TURNS: Duration = PATIENCE.saturating_mul(8);

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Read { bytes: u64 },
    Write { bytes: u64 },
    Page { entries: u32 },
    KeyOfBatch,
}

impl Step {
    pub fn takes_a_turn(self) -> bool {
        self.cost().is_some()
    }

    fn cost(self) -> Option<u64> {
        let cost = match self {
            Self::Read { bytes } | Self::Write { bytes } => 1 + bytes / BYTES_PER_COST,
            Self::Page { entries } => 1 + u64::from(entries) / ENTRIES_PER_COST,
            Self::KeyOfBatch => return Some(1),
        };
        (cost > COST_OF_A_REQUEST).then_some(cost)
    }
}

pub(crate) struct Turns {
    writes: Queue,
    others: Queue,
}

struct Queue {
    gate: Arc<Gate>,
    /// Only its queues and its caps are used.
    budget: Budget,
    tenants: Mutex<BTreeMap<TenantId, Steps>>,
}

/// One tenant's, by cost.
#[derive(Default)]
struct Steps {
    window: Window,
    waiting: u64,
    at_work: u64,
    stalled: u64,
    /// Those at work, oldest first.
    running: BTreeMap<(Instant, u64), u64>,
    begun: u64,
}

/// A step that has its turn, or waits for it.
struct Turn<'a> {
    queue: &'a Queue,
    tenant: TenantId,
    cost: u64,
    began: Option<((Instant, u64), Share)>,
    /// The part of its time in which it only waited for its timer to be due.
    idle: Duration,
}

impl Steps {
    fn demand(&self, now: Duration) -> Demand {
        Demand {
            now,
            at_work: self.at_work,
            waiting: self.waiting,
            work: Work::CostlySteps,
            is_overloaded: false,
        }
    }

    fn set_stalled_aside(&mut self) {
        // A timing must outwait a deep queue, in which all turns end late together.
        let patience = match self.window.is_timing() && self.running.len() > MOST_STRAGGLERS {
            true => STALLED_AT_LATEST,
            false => {
                (self.window.latest_time() * STALLED_AT_TIMES).clamp(WINDOW, STALLED_AT_LATEST)
            }
        };
        while let Some(oldest) = self.running.first_entry()
            && oldest.key().0.elapsed() >= patience
        {
            let cost = oldest.remove();
            (self.at_work, self.stalled) = (self.at_work - cost, self.stalled + cost);
        }
    }
}

impl Turns {
    pub fn new(gate: Arc<Gate>) -> Self {
        let queue = |gate| Queue { gate, budget: Budget::new(u64::MAX), tenants: Mutex::default() };
        Self { writes: queue(gate.clone()), others: queue(gate) }
    }

    /// Runs `work` in the tenant's turn. It refuses nothing, since the request has been admitted.
    /// `work` must wait for no client, and for no other turn.
    pub async fn take<T>(
        &self,
        tenant: TenantId,
        request: &impl Requester,
        step: Step,
        work: impl Future<Output = T>,
    ) -> T {
        let Some(cost) = step.cost() else { return work.await };
        let queue = if let Step::Write { .. } = step { &self.writes } else { &self.others };
        queue.update(tenant, |steps, _| steps.waiting += cost);
        let mut turn = Turn { queue, tenant, cost, began: None, idle: Duration::ZERO };
        let look_for_stalls = |_, _| {
            queue.update(tenant, |_, _| ());
            false
        };
        let share = match queue.budget.try_take(tenant, cost) {
            Some(share) => Ok(share),
            None => {
                // Or the tenant's window for requests would narrow too, and keep its small ones out.
                let _idle = request.idle();
                queue.budget.take_unless(tenant, cost, look_for_stalls).await
            }
        };
        let Ok(share) = share else { return work.await };
        let is_open = queue.update(tenant, |steps, _| {
            (steps.waiting, steps.at_work) = (steps.waiting - cost, steps.at_work + cost);
            steps.begun += 1;
            let began = (Instant::now(), steps.begun);
            steps.running.insert(began, cost);
            turn.began = Some((began, share));
            steps.window.is_open()
        });
        let timer = (!is_open).then(|| sleep(SHORTEST_TIMER));
        let outcome = work.await;
        // A cached chunk is ready at once, and costs only as it is sent. So the turn lasts until
        // this thread has run what was ahead of it, which includes the sending of earlier chunks.
        // Behind a window it awaits a timer, which is also late while the thread leaves its sockets
        // waiting or gets no core, as a neighbour's requests are.
        match timer {
            Some(timer) => {
                turn.idle = timer.deadline().saturating_duration_since(Instant::now());
                timer.await
            }
            None => tokio::task::yield_now().await,
        }
        drop(turn);
        outcome
    }

    /// Takes `bytes` of the gateway's `buffers`. While a tenant's steps wait for turns, its requests
    /// keep their buffers for longer, so a wait for those is one for turns too.
    pub async fn take_buffers(
        &self,
        tenant: TenantId,
        request: &impl Requester,
        buffers: &Budget,
        bytes: u64,
    ) -> S3Result<Share> {
        if let Some(share) = buffers.try_take(tenant, bytes) {
            return Ok(share);
        }
        let is_behind_turns = self.writes.holds_back(tenant) || self.others.holds_back(tenant);
        let _idle = is_behind_turns.then(|| request.idle());
        let patience = if is_behind_turns { PATIENCE_BEHIND_TURNS } else { PATIENCE };
        buffers.take_unless(tenant, bytes, |waited, _| waited >= patience).await
    }
}

impl Queue {
    fn holds_back(&self, tenant: TenantId) -> bool {
        self.tenants.lock().get(&tenant).is_some_and(|steps| steps.waiting > 0)
    }

    fn update<T>(&self, tenant: TenantId, change: impl FnOnce(&mut Steps, Duration) -> T) -> T {
        let (now, has_neighbours) = (self.gate.now(), self.gate.has_neighbours(tenant));
        let mut tenants = self.tenants.lock();
        let steps = tenants.entry(tenant).or_default();
        let outcome = change(steps, now);
        steps.set_stalled_aside();
        let limit = steps.window.limit(steps.demand(now), has_neighbours);
        // The window narrows only once a turn has ended, and a whole burst could take long to drain.
        let burst = (steps.window.backlog_from() * BACKLOGS_IN_A_BURST) as u64;
        let limit = limit.or(has_neighbours.then_some(burst));
        // Under the lock, or an older limit could replace this one.
        self.budget.resize(u64::MAX, tenant, limit.map(|limit| limit + steps.stalled));
        outcome
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let cost = self.cost;
        let Some((began, share)) = self.began.take() else {
            return self.queue.update(self.tenant, |steps, _| steps.waiting -= cost);
        };
        let rest = self.queue.update(self.tenant, |steps, now| {
            match steps.running.remove(&began) {
                Some(_) => steps.at_work -= cost,
                None => steps.stalled -= cost,
            }
            let took = began.0.elapsed().saturating_sub(self.idle);
            steps.window.note_turn(cost, took, steps.demand(now));
            steps.window.rest(steps.demand(now))
        });
        share.give_back_after(rest);
    }
}
