//! One thread's share of the load.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use keyfall_s3_client::Error;
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep_until};

use super::Clock;
use super::dataset::{Dataset, Place};
use super::known_writes::{KnownWrites, LastingWrite};
use super::shared::{SHARED_OBJECTS, Sightings};
use super::transfer::{self, Failure};
use crate::args::{RunArgs, WriteTo};
use crate::results::{Results, Second, Tally};
use crate::target::Target;

const MAX_TIMED_BYTES: u64 = 1 << 20;
const REQUESTS_PER_THREAD_S: f64 = 5000.0;
/// An open loop counts what it would send beyond this as errors.
const MAX_UNDER_WAY_PER_THREAD: usize = 2048;
const CLAIM_ATTEMPTS: usize = 16;

/// What all threads share.
pub struct Plan {
    pub args: RunArgs,
    pub dataset: Dataset,
    pub known_writes: KnownWrites,
    pub sightings: Sightings,
    pub clock: Clock,
}

impl Plan {
    pub fn threads(&self) -> u64 {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        match self.args.closed {
            _ if self.requests_per_s() == 0.0 => 0,
            Some(requests) => self.args.threads.unwrap_or(cores).min(requests),
            None => self.args.threads.unwrap_or(
                cores.min((self.requests_per_s() / REQUESTS_PER_THREAD_S).ceil() as u64),
            ),
        }
    }

    fn is_shared(&self, object: u64) -> bool {
        self.args.write_to == WriteTo::Shared && object < SHARED_OBJECTS.min(self.args.data.objects)
    }

    /// Notes what a request that has just ended wrote or read.
    fn saw(&self, object: u64, generation: u64, began: Instant) -> Result<(), Failure> {
        if !self.is_shared(object) {
            self.known_writes.saw(object, generation);
            return Ok(());
        }
        // Of its generations, only the preloaded one is known to be older than others.
        self.known_writes.saw(object, generation.min(1));
        self.sightings.note(object, generation, began).then_some(()).ok_or_else(|| {
            let Place { bucket, key, .. } = self.dataset.place(object);
            Failure::Wrong(format!("{bucket}/{key}: generation {generation} after it was replaced"))
        })
    }

    fn others(&self) -> f64 {
        if self.dataset.has_small_tenants() { self.args.others } else { 0.0 }
    }

    /// From this machine.
    fn requests_per_s(&self) -> f64 {
        (self.args.reads + self.args.writes) * (1.0 + self.others())
            / self.args.data.machines as f64
    }
}

#[derive(Clone, Copy)]
struct PlannedRequest {
    scheduled: Instant,
    is_write: bool,
    for_small_tenant: bool,
}

pub struct Sender {
    plan: Arc<Plan>,
    target: Target,
    rng: RefCell<SmallRng>,
    results: RefCell<Results>,
}

impl Sender {
    /// Sends load until the run's end, on a runtime of its own so that a request never changes threads.
    pub fn run_thread(plan: Arc<Plan>, thread: u64) -> Result<Results> {
        let seconds = vec![Second::default(); plan.args.duration.as_secs_f64().ceil() as usize];
        let sender = Rc::new(Self {
            target: Target::new(&plan.args.data.target)?,
            rng: RefCell::new(rand::make_rng()),
            results: RefCell::new(Results {
                start_s: plan.clock.start_s,
                seconds,
                ..Results::default()
            }),
            plan,
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, async {
            match sender.plan.args.closed {
                Some(requests) => {
                    sender.closed_loop((requests - thread).div_ceil(sender.plan.threads())).await
                }
                None => sender.open_loop().await,
            }
        });
        Ok(sender.results.take())
    }

    /// Poisson arrivals, which wait for no answer.
    async fn open_loop(self: &Rc<Self>) {
        let mean_gap_s = self.plan.threads() as f64 / self.plan.requests_per_s();
        let (mut under_way, mut elapsed_s) = (JoinSet::new(), 0.0);
        loop {
            elapsed_s -= mean_gap_s * (1.0 - self.rng.borrow_mut().random::<f64>()).ln();
            if elapsed_s >= self.plan.args.duration.as_secs_f64() {
                break;
            }
            let planned = self.draw(self.plan.clock.start + Duration::from_secs_f64(elapsed_s));
            sleep_until(planned.scheduled).await;
            while under_way.try_join_next().is_some() {}
            if under_way.len() < MAX_UNDER_WAY_PER_THREAD {
                let sender = self.clone();
                under_way.spawn_local(async move { sender.send(planned).await });
            } else {
                self.count_error(planned, "TooManyUnderWay");
            }
        }
        under_way.join_all().await;
    }

    async fn closed_loop(self: &Rc<Self>, requests: u64) {
        sleep_until(self.plan.clock.start).await;
        let end = self.plan.clock.start + self.plan.args.duration;
        let mut loops = JoinSet::new();
        for _ in 0..requests {
            let sender = self.clone();
            loops.spawn_local(async move {
                while let Some(now) = Some(Instant::now()).filter(|now| *now < end) {
                    sender.send(sender.draw(now)).await;
                }
            });
        }
        loops.join_all().await;
    }

    fn draw(&self, scheduled: Instant) -> PlannedRequest {
        let (RunArgs { reads, writes, .. }, others) = (&self.plan.args, self.plan.others());
        let mut rng = self.rng.borrow_mut();
        let is_write = rng.random_bool(writes / (reads + writes));
        PlannedRequest {
            scheduled,
            is_write,
            for_small_tenant: rng.random_bool(others / (1.0 + others)),
        }
    }

    async fn send(&self, planned: PlannedRequest) {
        let outcome =
            if planned.is_write { self.write(planned).await } else { self.read(planned).await };
        match outcome {
            Ok(bytes) => self.tally(planned, |tally| {
                tally.bytes += bytes;
                match bytes {
                    ..=MAX_TIMED_BYTES => tally.latency.record(planned.scheduled.elapsed()),
                    _ => tally.large += 1,
                }
            }),
            Err(Failure::Error(error)) => self.count_error(planned, &error_label(&error)),
            Err(Failure::Wrong(problem)) => {
                self.count_error(planned, "WrongAnswer");
                let checks = &mut self.results.borrow_mut().checks;
                checks.wrong_answers += 1;
                checks.note(problem);
            }
        }
    }

    async fn read(&self, planned: PlannedRequest) -> Result<u64, Failure> {
        let Plan { args, dataset, known_writes, .. } = &*self.plan;
        let object =
            dataset.draw_read(&mut *self.rng.borrow_mut(), args.keys, planned.for_small_tenant);
        let (place, began) = (dataset.place(object), Instant::now());
        let generations = known_writes.newest(object)..=u64::MAX;
        let content =
            transfer::read(&self.target.client(place.tenant), &place, None, generations).await?;
        self.plan.saw(object, content.generation(), began)?;
        Ok(content.size())
    }

    async fn write(&self, planned: PlannedRequest) -> Result<u64, Failure> {
        let Plan { args, dataset, known_writes, clock, .. } = &*self.plan;
        let draw =
            || dataset.draw_write(&mut *self.rng.borrow_mut(), args.keys, planned.for_small_tenant);
        let overwrites = matches!(args.write_to, WriteTo::Existing | WriteTo::Shared);
        let attempts = if overwrites { CLAIM_ATTEMPTS } else { 0 };
        let popular =
            dataset.draw_read(&mut *self.rng.borrow_mut(), args.keys, planned.for_small_tenant);
        let existing = Some(popular).filter(|object| self.plan.is_shared(*object)).or_else(|| {
            std::iter::repeat_with(draw).take(attempts).find(|&object| known_writes.claim(object))
        });
        let began = Instant::now();
        let generation = known_writes.next_generation(clock.unix_us(planned.scheduled));
        let place = match existing {
            Some(object) => dataset.place(object),
            None => dataset.new_place(dataset.tenant_of(draw()), generation, args.write_to),
        };
        let size = dataset.sizes().at(self.rng.borrow_mut().random());
        let written =
            transfer::write(&self.target.client(place.tenant), &place, generation, size).await;
        if let Some(object) = existing {
            match &written {
                Ok(_) => {
                    self.plan.saw(object, generation, began)?;
                    known_writes.release(object);
                }
                Err(error) if error.may_have_applied() => {}
                Err(_) => known_writes.release(object),
            }
        }
        let version_id = written?.version_id;
        if place.held || existing.is_none() {
            known_writes.keep(LastingWrite { place, generation, version_id });
        }
        Ok(size)
    }

    fn count_error(&self, planned: PlannedRequest, label: &str) {
        self.tally(planned, |tally| {
            tally.errors += 1;
            tally.error_latency.record(planned.scheduled.elapsed());
        });
        *self.results.borrow_mut().errors.entry(label.to_owned()).or_default() += 1;
    }

    fn tally(&self, planned: PlannedRequest, count: impl FnOnce(&mut Tally)) {
        let seconds = &mut self.results.borrow_mut().seconds;
        let index =
            ((planned.scheduled - self.plan.clock.start).as_secs() as usize).min(seconds.len() - 1);
        count(if planned.is_write {
            &mut seconds[index].writes
        } else {
            &mut seconds[index].reads
        });
    }
}

fn error_label(error: &Error) -> String {
    error
        .status()
        .map_or_else(|| error.code().to_owned(), |status| format!("{status} {}", error.code()))
}
