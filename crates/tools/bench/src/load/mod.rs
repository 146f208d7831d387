//! A run: preload, load threads beside the jobs, and the final read-back.

mod aging;
mod bulk;
mod choice;
mod dataset;
mod known_writes;
mod sender;
mod shared;
mod transfer;

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

pub use choice::Sizes;
pub use transfer::checked_download;

use crate::args::{DataArgs, RunArgs};
use crate::jobs::{self, Jobs};
use crate::results::Results;
use crate::target::Target;
use dataset::Dataset;
use known_writes::KnownWrites;
use sender::{Plan, Sender};

/// The run's common start, on the wall clock and on this machine's steady clock.
#[derive(Clone, Copy)]
pub struct Clock {
    pub start: Instant,
    pub start_s: u64,
}

impl Clock {
    fn new(start_at_s: Option<u64>) -> Result<Self> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let start_s = start_at_s.unwrap_or(now.as_secs() + 1);
        let wait = Duration::from_secs(start_s).checked_sub(now);
        let wait = wait.with_context(|| {
            format!("--start-at has passed (it is {}); give a later one", now.as_secs())
        })?;
        Ok(Self { start: Instant::now() + wait, start_s })
    }

    pub fn unix_us(self, at: Instant) -> u64 {
        self.start_s * 1_000_000 + (at - self.start).as_micros() as u64
    }
}

pub async fn preload(args: &DataArgs, api: &dyn Jobs) -> Result<()> {
    let target = Target::new(&args.target)?;
    let dataset = Dataset::new(args, target.tenants())?;
    if let Some(nodes) = args.aged.filter(|_| args.machine == 0) {
        let scale = aging::range_scale(dataset.objects(), nodes);
        api.age(scale, aging::DELETE_GRACE)
            .await
            .context("cannot change the cluster's settings")?;
    }
    bulk::preload(&target, &dataset, args).await
}

pub async fn run(args: &RunArgs, api: &dyn Jobs) -> Result<Results> {
    ensure!(
        !args.preload || args.data.machines == 1,
        "with several machines, run `bench preload` on all of them first"
    );
    let (args, warm_up) = &aging::with_warm_up(args)?;
    let target = Target::new(&args.data.target)?;
    let dataset = Dataset::new(&args.data, target.tenants())?;
    if args.preload {
        preload(&args.data, api).await?;
    }
    if args.reads > 0.0 {
        bulk::confirm_preloaded(&target, &dataset).await?;
    }
    let (clock, cpu_before) = (Clock::new(args.start_at)?, cpu_time_s());
    let plan = Arc::new(Plan {
        args: args.clone(),
        known_writes: KnownWrites::new(&args.data),
        sightings: Default::default(),
        dataset,
        clock,
    });
    let threads = (0..plan.threads()).map(|thread| {
        let plan = plan.clone();
        tokio::task::spawn_blocking(move || Sender::run_thread(plan, thread))
    });
    let (parts, jobs) = tokio::join!(try_join_all(threads), jobs::drive(&args.job, api, clock));

    let measured_share = 1.0 - warm_up.div_duration_f64(args.duration.max(Duration::from_secs(1)));
    let mut results = Results {
        workload: describe(args, target.tenants()),
        machines: [args.data.machine].into(),
        machines_expected: args.data.machines,
        start_s: clock.start_s,
        jobs,
        cpu_s: (cpu_time_s() - cpu_before) * measured_share,
        ..Results::default()
    };
    for part in parts? {
        results.merge(part?);
    }
    results.seconds.drain(..results.seconds.len().min(warm_up.as_secs() as usize));
    results.start_s += warm_up.as_secs();
    if args.data.aged.is_some() && args.data.machine == 0 {
        let ranges = api.ranges().await.map_or("uncounted".into(), |count| count.to_string());
        results.workload += &format!("; aged, with {ranges} ranges");
    }
    results.checks.merge(bulk::read_back(&target, &plan).await);
    Ok(results)
}

fn describe(args: &RunArgs, tenants: u64) -> String {
    let RunArgs {
        reads, writes, keys, write_to, data: DataArgs { objects, size, held, .. }, ..
    } = args;
    let pace = match args.closed {
        Some(requests) => {
            format!("closed loop of {requests} a machine, reads to writes {reads}:{writes}")
        }
        None => format!("open loop of {reads} reads/s and {writes} writes/s"),
    };
    let choice = format!("{keys:?} keys, writes to {write_to:?} names").to_lowercase();
    let others = if tenants > 1 {
        format!("; {} more tenants add {}", tenants - 1, args.others)
    } else {
        String::new()
    };
    format!("{pace}; {objects} objects, size {size}, {held} held; {choice}{others}")
}

fn cpu_time_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
