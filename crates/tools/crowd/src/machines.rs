//! Each machine's CPU, disk and stalls, and the wires between machines, in ticks of a millisecond.
//!
//! A message occupies its sender's CPU, a wire, and then its receiver's CPU. A stalled machine sends,
//! receives and syncs nothing, though its timers run on. The constants are fitted to the waits that
//! 150 rented machines showed during jobs; `journal/crowd-model.md` has the comparison.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Job, Queue};
use keyfall_net::Lane;
use keyfall_net::memory::Message;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;

use crate::Scenario;

const TICK: Duration = Duration::from_millis(1);
/// It stands for the work on each query, commit and log entry.
const BYTE_US: f64 = 0.1;
const BACKGROUND_BYTE_US: f64 = 0.03;
/// At each end of a link for Raft, or of any to a node that has restarted. The others are open already.
const HANDSHAKE_US: f64 = 3000.0;
const CONTROL_CORES: f64 = 16.0;
const WIRE: Time = Time { median_ms: 2.1, spread: 0.4 };
const SYNC: Time = Time { median_ms: 1.6, spread: 0.6 };
/// Stalls come in spells, so a request that meets one often meets another.
const SPELL_MS: u64 = 500;
/// In a calm spell, and in a rough one.
const STALL: [Time; 2] =
    [Time { median_ms: 1.5, spread: 0.8 }, Time { median_ms: 12.0, spread: 0.7 }];
const STALLS_PER_S: [f64; 2] = [90.0, 120.0];
/// The share of rough spells for two thirds of the machines, for the restless third, and for its worst.
const ROUGH_SPELLS: [f64; 3] = [0.03, 0.06, 0.3];
const WORST_ONE_IN: usize = 30;

/// A log-normal distribution.
struct Time {
    median_ms: f64,
    spread: f64,
}

impl Time {
    fn draw_ms(&self, random: &mut impl RngExt) -> u64 {
        let angle = std::f64::consts::TAU * random.random::<f64>();
        let normal = (2.0 * exponential(random)).sqrt() * angle.cos();
        ((self.median_ms * (self.spread * normal).exp()).round() as u64).max(1)
    }
}

/// With a mean of 1.
pub fn exponential(random: &mut impl RngExt) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}

fn restlessness(node: usize) -> u8 {
    u8::from(is_restless(node)) + u8::from(node % WORST_ONE_IN == 2)
}

pub fn is_restless(node: usize) -> bool {
    node % 3 == 2
}

struct Work {
    to: usize,
    cost_us: f64,
    sent_ms: u64,
    arrived: oneshot::Sender<()>,
}

enum Event {
    Arrival(Work),
    Synced(usize, Job),
}

/// When one machine stalls depends on the seed alone, so two designs meet the same stalls.
struct Stalls {
    random: SmallRng,
    scale: f64,
    rough_share: f64,
    /// The number of the latest spell, and whether it is rough.
    spell: (u64, bool),
    next_ms: std::ops::Range<u64>,
}

impl Stalls {
    fn resumes_at(&mut self, now_ms: u64) -> u64 {
        while self.scale > 0.0 && self.next_ms.end <= now_ms {
            if self.spell.0 != self.next_ms.end / SPELL_MS {
                self.spell =
                    (self.next_ms.end / SPELL_MS, self.random.random_bool(self.rough_share));
            }
            let spell = usize::from(self.spell.1);
            let gap_ms = exponential(&mut self.random) * 1e3 / (STALLS_PER_S[spell] * self.scale);
            let start = self.next_ms.end + u64::from(gap_ms as u32);
            self.next_ms = start..start + STALL[spell].draw_ms(&mut self.random);
        }
        if self.next_ms.contains(&now_ms) { self.next_ms.end } else { now_ms }
    }
}

struct Machine {
    cores: f64,
    stalls: Stalls,
    /// These go first, so that a call queues once at each end.
    outgoing: VecDeque<Work>,
    incoming: VecDeque<Work>,
    /// The CPU has been given work until then.
    free_at_ms: f64,
    busy_ms: f64,
    has_restarted: bool,
}

impl Machine {
    fn is_idle(&self) -> bool {
        self.outgoing.is_empty() && self.incoming.is_empty()
    }

    fn can_work(&mut self, now_ms: u64) -> bool {
        self.free_at_ms < (now_ms + 1) as f64 && self.stalls.resumes_at(now_ms) == now_ms
    }
}

#[derive(Default)]
struct State {
    /// Until then everything is free and takes no time.
    is_modelling: bool,
    message_us: f64,
    now_ms: u64,
    machines: Vec<Machine>,
    working: Vec<usize>,
    events: BTreeMap<u64, Vec<Event>>,
    /// From, to, and whether it is for Raft.
    links: HashSet<(usize, usize, bool)>,
    usage: Usage,
}

#[derive(Default)]
pub struct Usage {
    /// How long the busiest CPU worked.
    pub busiest_ms: f64,
    /// Each message's time from sender to receiver.
    pub legs_ms: Vec<u32>,
}

impl State {
    fn wake(&mut self, node: usize) -> &mut Machine {
        if self.machines[node].is_idle() {
            self.working.push(node);
        }
        &mut self.machines[node]
    }

    fn schedule(&mut self, at_ms: u64, event: Event) {
        self.events.entry(at_ms).or_default().push(event);
    }

    /// Returns the disk jobs that are due.
    fn tick(&mut self) -> Vec<Job> {
        let mut jobs = Vec::new();
        self.work(|machine| machine.outgoing.pop_front(), Self::put_on_wire);
        self.now_ms += 1;
        for event in self.events.remove(&self.now_ms).unwrap_or_default() {
            match event {
                Event::Arrival(work) => {
                    self.wake(work.to).incoming.push_back(work);
                }
                Event::Synced(node, job) => {
                    match self.machines[node].stalls.resumes_at(self.now_ms) {
                        later if later > self.now_ms => {
                            self.schedule(later, Event::Synced(node, job))
                        }
                        _ => jobs.push(job),
                    }
                }
            }
        }
        let next = |it: &mut Machine| it.incoming.pop_front_if(|_| it.outgoing.is_empty());
        self.work(next, Self::deliver);
        jobs
    }

    fn work(&mut self, next: fn(&mut Machine) -> Option<Work>, finish: fn(&mut Self, Work)) {
        for node in std::mem::take(&mut self.working) {
            while let machine = &mut self.machines[node]
                && machine.can_work(self.now_ms)
                && let Some(work) = next(machine)
            {
                let takes_ms = work.cost_us / machine.cores / 1e3;
                machine.free_at_ms = machine.free_at_ms.max(self.now_ms as f64) + takes_ms;
                machine.busy_ms += takes_ms;
                finish(self, work);
            }
            if !self.machines[node].is_idle() {
                self.working.push(node);
            }
        }
    }

    fn deliver(&mut self, work: Work) {
        self.usage.legs_ms.push((self.now_ms - work.sent_ms) as u32);
        _ = work.arrived.send(());
    }

    fn put_on_wire(&mut self, work: Work) {
        self.schedule(self.now_ms + WIRE.draw_ms(&mut rand::rng()), Event::Arrival(work));
    }
}

/// Storage nodes are numbered from 0. All nodes with higher numbers are one large machine.
#[derive(Clone)]
pub struct Machines(Arc<Mutex<State>>);

impl Machines {
    pub fn start(scenario: &Scenario) -> Self {
        let nodes = scenario.nodes as usize;
        let machine = |node: usize| {
            let class = usize::from(restlessness(node));
            let random = SmallRng::seed_from_u64(scenario.seed << 16 | node as u64);
            let (scale, rough_share) = (scenario.stalls, ROUGH_SPELLS[class]);
            let cores = if node < nodes { scenario.cores } else { CONTROL_CORES };
            let (outgoing, incoming, free_at_ms, busy_ms, has_restarted) = Default::default();
            let stalls = Stalls { random, scale, rough_share, spell: (0, false), next_ms: 0..0 };
            Machine { cores, stalls, outgoing, incoming, free_at_ms, busy_ms, has_restarted }
        };
        let (machines, message_us) =
            ((0..=nodes).map(machine).collect(), f64::from(scenario.call_us) / 2.0);
        let state = Arc::new(Mutex::new(State { machines, message_us, ..State::default() }));
        tokio::spawn(Self(state.clone()).keep_ticking());
        Self(state)
    }

    async fn keep_ticking(self) {
        for ticks in 1.. {
            tokio::time::sleep(TICK).await;
            keyfall_replay::ELAPSED.set(Some(TICK * ticks));
            let jobs = self.0.lock().tick();
            jobs.into_iter().for_each(|job| job());
        }
    }

    pub fn begin_to_model(&self) {
        self.0.lock().is_modelling = true;
    }

    pub fn carry(&self, message: &Message) -> oneshot::Receiver<()> {
        let ((arrived, arrival), state) = (oneshot::channel(), &mut *self.0.lock());
        let control = state.machines.len() - 1;
        let [from, to] = [message.from, message.to].map(|node| control.min(node.0 as usize));
        let is_for_raft = message.lane == Lane::Consensus;
        let opens_link = (is_for_raft
            || [from, to].iter().any(|it| state.machines[*it].has_restarted))
            && !message.is_reply
            && state.links.insert((from, to, is_for_raft));
        if state.is_modelling {
            let byte_us =
                if message.lane == Lane::Background { BACKGROUND_BYTE_US } else { BYTE_US };
            let cost_us = state.message_us
                + byte_us * message.bytes as f64
                + HANDSHAKE_US * f64::from(opens_link);
            let work = Work { to, cost_us, sent_ms: state.now_ms, arrived };
            state.wake(from).outgoing.push_back(work);
        }
        arrival
    }

    pub fn run_disk_job(&self, node: usize, queue: Queue, job: Job) {
        let mut state = self.0.lock();
        if state.is_modelling && queue == Queue::Writes {
            let at_ms = state.now_ms + SYNC.draw_ms(&mut rand::rng());
            return state.schedule(at_ms, Event::Synced(node, job));
        }
        drop(state);
        job();
    }

    pub fn stall_left(&self, node: usize) -> Duration {
        let State { machines, now_ms, .. } = &mut *self.0.lock();
        Duration::from_millis(machines[node].stalls.resumes_at(*now_ms) - *now_ms)
    }

    /// Without `seconds`, it never thaws.
    pub fn freeze(&self, node: usize, seconds: Option<u64>) {
        let state = &mut *self.0.lock();
        let until_ms = seconds.map_or(u32::MAX.into(), |seconds| state.now_ms + seconds * 1000);
        state.machines[node].stalls.next_ms = 0..until_ms;
    }

    pub fn set_cores(&self, node: usize, cores: f64) {
        self.0.lock().machines[node].cores = cores;
    }

    pub fn drop_links(&self, node: usize) {
        let state = &mut *self.0.lock();
        state.links.retain(|(from, to, _)| ![*from, *to].contains(&node));
        state.machines[node].has_restarted = true;
    }

    pub fn take_usage(&self) -> Usage {
        let State { machines, usage, .. } = &mut *self.0.lock();
        let busy = machines.iter_mut().map(|machine| std::mem::take(&mut machine.busy_ms));
        Usage { busiest_ms: busy.fold(0.0, f64::max), ..std::mem::take(usage) }
    }
}
