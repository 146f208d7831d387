//! Hands out turns, and watches how clients fare meanwhile.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::metrics::Metrics;
use crate::pace::{LONG_WAIT, Observation, Pace};
use crate::precedence::Yielding;
use crate::queue::{FairQueue, Ticket};
use crate::seeks::{Finding, SeekSample, judge};
use crate::{Activity, Class, Throttle};

/// One block is being read, one written, and the others are with the ciphers.
pub const TURNS_AT_ONCE: usize = 4;
const OBSERVE_EVERY: Duration = Duration::from_millis(10);
const OBSERVE_EVERY_WITHOUT_CLIENTS: Duration = Duration::from_millis(100);
/// A class has work for this long after it has asked for a turn.
const ACTIVE_FOR: Duration = Duration::from_secs(1);
const LONGEST_TRANSFER: Duration = Duration::from_millis(250);
const MAX_LONG_WAITS: usize = 1024;
/// What a disk discards in the time that it takes to read a byte.
const FREED_PER_BYTE_READ: usize = 4;
/// A multiple of what direct I/O needs.
const TRANSFER_UNIT_BYTES: usize = 64 << 10;

/// One for a node. Clones share everything.
#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    metrics: Metrics,
    /// Shared by the transfers, so that a measurement of seeks can have the disk without them.
    at_disk: RwLock<()>,
    /// Moves ask for their turns one at a time, so that only one is past holding back.
    next_move: tokio::sync::Mutex<()>,
    move_may_go: Notify,
}

struct State {
    queue: FairQueue<Arc<Notify>>,
    yielding: Yielding,
    turns: usize,
    throttle: Throttle,
    pace: Pace,
    classes: [ClassState; Class::ALL.len()],
    seen: Observation,
    observed_at: Instant,
    has_observer: bool,
}

#[derive(Default)]
struct ClassState {
    needed_bytes_per_s: f64,
    asked_at: Option<Instant>,
}

/// Leave to read a block, compute on it and write it. Others wait until it is dropped.
pub struct Turn {
    shared: Arc<Shared>,
    class: Class,
    /// Until it is served.
    ticket: Option<Ticket>,
}

/// Until it is dropped, [`Class::Move`] gets only an eighth of the disk.
pub struct Precedence(Arc<Shared>);

impl State {
    fn weight(&self, class: Class) -> f64 {
        let needed = self.classes[class as usize].needed_bytes_per_s;
        class.least_bytes_per_s().max(needed.min(self.pace.safe_bytes_per_s()))
    }

    /// For all the classes that have work, and so zero if none has.
    fn least_bytes_per_s(&self, now: Instant) -> f64 {
        let asked_at = |class: &Class| self.classes[*class as usize].asked_at;
        let active =
            Class::ALL.iter().filter(|c| asked_at(c).is_some_and(|at| now < at + ACTIVE_FOR));
        let least: f64 = active.clone().map(|class| class.least_bytes_per_s()).sum();
        let wanted: f64 = active.map(|class| self.weight(*class)).sum();
        least.max(wanted.min(self.pace.safe_bytes_per_s()))
    }

    fn wake_first(&self) {
        if let Some((_, waiter)) = self.queue.first().filter(|_| self.turns < TURNS_AT_ONCE) {
            waiter.notify_one();
        }
    }
}

impl Default for Scheduler {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let state = State {
            queue: FairQueue::default(),
            yielding: Yielding::default(),
            turns: 0,
            throttle: Throttle::default(),
            pace: Pace::new(cores),
            classes: Default::default(),
            seen: Observation::default(),
            observed_at: Instant::now(),
            has_observer: false,
        };
        Self(Arc::new(Shared {
            state: state.into(),
            metrics: Metrics::default(),
            at_disk: RwLock::default(),
            next_move: Default::default(),
            move_may_go: Notify::new(),
        }))
    }
}

impl Scheduler {
    pub(crate) fn metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.0.metrics.register(registry);
    }

    /// Counts the time of a rewrite's `work` in the metrics.
    pub async fn during<T>(&self, activity: Activity, work: impl Future<Output = T>) -> T {
        self.0.metrics.rewrites.during(activity, work).await
    }

    /// For each read and write of a client, with how long the disk kept it.
    pub fn record_request(&self, wait: Duration) {
        let seen = &mut self.0.state.lock().seen;
        seen.requests += 1;
        if wait > LONG_WAIT && seen.long_waits.len() < MAX_LONG_WAITS {
            seen.long_waits.push(wait);
        }
    }

    /// For each request to the node's gateway. A node that others avoid may have no other clients.
    pub fn note_client(&self) {
        self.0.state.lock().seen.has_own_clients = true;
    }

    /// Raises the class's least share to what its work needs, as far as that is known to be safe.
    pub fn set_need(&self, class: Class, bytes_per_s: f64) {
        self.0.state.lock().classes[class as usize].needed_bytes_per_s = bytes_per_s;
    }

    pub fn set_position(&self, is_behind: bool, shares_machine: bool) {
        let pace = &mut self.0.state.lock().pace;
        (pace.is_behind, pace.shares_machine) = (is_behind, shares_machine);
    }

    /// How much to take a turn for.
    pub fn block_bytes(&self) -> usize {
        self.0.state.lock().pace.block_bytes()
    }

    pub fn is_hard_disk(&self) -> bool {
        self.0.state.lock().pace.seeks.time().is_some()
    }

    /// Frees a file's bytes a few at a time, by calling `keep` with ever fewer. Blocks.
    pub fn free<E>(
        &self,
        mut bytes: u64,
        mut keep: impl FnMut(u64) -> Result<(), E>,
    ) -> Result<(), E> {
        while bytes > 0 {
            let step = self.0.state.lock().pace.transfer_bytes() * FREED_PER_BYTE_READ;
            bytes = bytes.saturating_sub(step as u64);
            let began = Instant::now();
            keep(bytes)?;
            let rest = self.0.state.lock().pace.rest_after(began.elapsed());
            std::thread::sleep(rest);
        }
        Ok(())
    }

    pub fn go_before_moves(&self) -> Precedence {
        self.0.state.lock().yielding.add_work_ahead();
        Precedence(self.0.clone())
    }

    pub async fn turn(&self, class: Class, bytes: usize) -> Turn {
        if class != Class::Move {
            let turn = self.fair_turn(class, bytes).await;
            self.0.state.lock().yielding.note_other_work(bytes);
            self.0.move_may_go.notify_one();
            return turn;
        }
        let _next = self.0.next_move.lock().await;
        let held_until = || self.0.state.lock().yielding.held_until(Instant::now());
        let began = Instant::now();
        while let Some(until) = held_until() {
            timeout_at(until, self.0.move_may_go.notified()).await.ok();
        }
        self.0.state.lock().yielding.note_move(Instant::now(), bytes, began.elapsed());
        self.fair_turn(class, bytes).await
    }

    async fn fair_turn(&self, class: Class, bytes: usize) -> Turn {
        let waiter = Arc::new(Notify::new());
        let ticket = self.join(class, bytes, waiter.clone());
        let mut turn = Turn { shared: self.0.clone(), class, ticket: Some(ticket) };
        loop {
            match self.try_start(ticket, class, bytes) {
                Ok(()) => break,
                Err(Some(free_at)) => sleep_until(free_at).await,
                Err(None) => waiter.notified().await,
            }
        }
        turn.ticket = None;
        self.0.metrics.bytes.get_or_create(&[("class", class.name())]).inc_by(bytes as u64);
        turn
    }

    fn join(&self, class: Class, bytes: usize, waiter: Arc<Notify>) -> Ticket {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        state.classes[class as usize].asked_at = Some(now);
        if !std::mem::replace(&mut state.has_observer, true) {
            // Waits without background work were none of its doing.
            state.seen.long_waits.clear();
            self.0.observe(&mut state, now, Duration::ZERO);
            tokio::spawn(keep_observing(Arc::downgrade(&self.0)));
        }
        let weight = state.weight(class);
        state.queue.join(class, bytes, weight, waiter)
    }

    /// Or says until when to wait. With no time, the waiter will be woken.
    fn try_start(&self, ticket: Ticket, class: Class, bytes: usize) -> Result<(), Option<Instant>> {
        let (mut state, now) = (self.0.state.lock(), Instant::now());
        if state.turns == TURNS_AT_ONCE || state.queue.first().is_none_or(|it| it.0 != ticket) {
            return Err(None);
        } else if state.throttle.free_at(now) > now {
            return Err(Some(state.throttle.free_at(now)));
        }
        let bytes_per_s = state.pace.bytes_per_s();
        state.throttle.book(now, bytes, bytes_per_s);
        state.queue.serve(ticket);
        state.turns += 1;
        state.seen.background_bytes += bytes as u64;
        state.seen.cost_to_cores += bytes as u64 * class.cost_to_cores();
        state.wake_first();
        Ok(())
    }
}

impl Shared {
    fn observe(&self, state: &mut State, now: Instant, lag: Duration) {
        let elapsed = now - std::mem::replace(&mut state.observed_at, now);
        let seen = Observation { elapsed, lag, ..std::mem::take(&mut state.seen) };
        let harm = state.pace.observe(&seen, state.least_bytes_per_s(now));
        self.metrics.harm_by_disk.inc_by(harm.by_disk_s);
        self.metrics.harm_by_lag.inc_by(harm.by_lag_s);
        let allowed = Some(state.pace.bytes_per_s()).filter(|rate| rate.is_finite());
        self.metrics.allowed_bytes_per_s.set(allowed.unwrap_or(0.0) as i64);
        self.metrics.transfer_bytes.set(state.pace.transfer_bytes() as i64);
    }
}

/// Only while there is background work, so that an idle node runs no timer.
async fn keep_observing(shared: Weak<Shared>) {
    let mut due = Instant::now() + OBSERVE_EVERY;
    loop {
        sleep_until(due).await;
        let Some(shared) = shared.upgrade() else { return };
        let (mut state, now) = (shared.state.lock(), Instant::now());
        shared.observe(&mut state, now, now - due);
        if state.least_bytes_per_s(now) == 0.0 && state.queue.first().is_none() {
            state.has_observer = false;
            state.pace.forget_disks_speed();
            return;
        }
        let has_clients = state.pace.has_clients();
        due = now + if has_clients { OBSERVE_EVERY } else { OBSERVE_EVERY_WITHOUT_CLIENTS };
    }
}

impl Turn {
    /// Reads or writes `len` bytes, by calling `each` with the parts in order. Blocks, and belongs on
    /// the disk's thread for bulk reads or writes.
    pub fn transfer<E>(
        &self,
        len: usize,
        mut each: impl FnMut(Range<usize>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.parts(len).try_for_each(|part| {
            let _at_disk = self.shared.at_disk.read();
            let (bytes, began) = (part.len(), Instant::now());
            each(part).map(|()| std::thread::sleep(self.record_transfer(bytes, began.elapsed())))
        })
    }

    /// Now and then, if transfers are slow enough for a hard disk. A small job cannot spare the time. Blocks.
    pub fn measure_seeks(&self, sample: impl FnMut() -> Option<SeekSample>) {
        if self.class == Class::SmallJob
            || !self.shared.state.lock().pace.seeks.is_due(Instant::now())
        {
            return;
        }
        // A write that hangs must not stop the reads too.
        let alone = self.shared.at_disk.try_write_for(LONGEST_TRANSFER);
        let finding = alone.map_or(Finding::Unclear, |_alone| judge(std::iter::from_fn(sample)));
        let seeks = &mut self.shared.state.lock().pace.seeks;
        seeks.note(Instant::now(), finding);
        self.shared.metrics.seek.set(seeks.time().unwrap_or_default().as_secs_f64());
    }

    /// This and the next are for a model, whose disk takes time without blocking.
    pub fn parts(&self, len: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let count = len.div_ceil(self.shared.state.lock().pace.transfer_bytes()).max(1);
        let step = (len / count + 1).next_multiple_of(TRANSFER_UNIT_BYTES);
        (0..len.max(1)).step_by(step).map(move |start| start..len.min(start + step))
    }

    /// Returns how long to rest.
    pub fn record_transfer(&self, bytes: usize, took: Duration) -> Duration {
        self.shared.metrics.disk.inc_by(took.as_secs_f64());
        self.shared.state.lock().pace.observe_transfer(bytes, took)
    }
}

impl Drop for Precedence {
    fn drop(&mut self) {
        self.0.state.lock().yielding.remove_work_ahead();
        self.0.move_may_go.notify_one();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        match self.ticket {
            Some(ticket) => state.queue.leave(ticket),
            None => state.turns -= 1,
        }
        state.wake_first();
    }
}
