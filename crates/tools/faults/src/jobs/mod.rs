//! Jobs for each tenant in turn, and the checks of the disks and the evidence after each.

mod audit;
mod canaries;
mod certificate;
mod evidence;
mod exposure;
pub mod incident;
mod job;
pub mod key_files;
mod search;

use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::context::{Context, SWEPT_TENANTS};

pub use canaries::{BUCKET as CANARY_BUCKET, Canaries};
pub use evidence::Destroyed;
use job::Job;
pub use job::SideJob;

/// Runs jobs until the round winds down. Returns what they destroyed.
pub async fn run(context: &Context<'_>) -> Destroyed {
    let mut rng = SmallRng::seed_from_u64(!context.round.seed);
    let mut destroyed = Destroyed::default();
    let turns = SWEPT_TENANTS.into_iter().flat_map(|tenant| [Some(tenant), None]);
    let turns = turns.filter(|turn| turn.is_some() || context.round.options.reprotect_all);
    for turn in turns.cycle() {
        let pause = sleep(Duration::from_millis(rng.random_range(500..4000)));
        if context.winding_down.run_until_cancelled(pause).await.is_none() {
            break;
        }
        let _turn = context.turn_of_jobs.lock().await;
        let (whom, outcome) = match turn {
            Some(tenant) => (tenant, Job::run(context, tenant, &mut rng).await),
            None => ("all tenants", run_for_all(context, &mut rng).await),
        };
        match outcome {
            Ok(more) => destroyed.extend(more),
            Err(error) => context.give_up(format!("the job for {whom}: {error:#}")).await,
        }
    }
    destroyed
}

/// Half the time, the report of a stolen backup begins the jobs.
async fn run_for_all(context: &Context<'_>, rng: &mut SmallRng) -> Result<Destroyed> {
    let is_theft = !context.round.options.backups && rng.random_bool(0.5);
    let theft = is_theft.then(|| incident::report_stolen_backup(context));
    let destroyed = Job::run_for_all(context, theft, rng).await?;
    incident::close(context, "backup").await.map(|()| destroyed)
}

/// The caller must hold [`Context::turn_of_jobs`].
pub async fn run_after_theft(
    context: &Context<'_>,
    theft: impl Future<Output = Result<()>>,
    rng: &mut SmallRng,
) -> Result<Destroyed> {
    Job::run_for_all(context, Some(theft), rng).await
}

/// With every node healthy, and no other job under way.
pub async fn run_last(context: &Context<'_>) -> Destroyed {
    let (mut rng, tenant) = (SmallRng::seed_from_u64(context.round.seed), SWEPT_TENANTS[0]);
    match Job::run(context, tenant, &mut rng).await {
        Ok(destroyed) => destroyed,
        Err(error) => {
            context.give_up(format!("the last job, for {tenant}: {error:#}")).await;
            Destroyed::default()
        }
    }
}

/// Returns once every tenant has had a whole job since the call, or the round winds down.
pub async fn await_sweep_of_every_tenant(context: &Context<'_>) {
    let goal = context.report.lock().jobs + 1 + SWEPT_TENANTS.len() as u64;
    while context.report.lock().jobs < goal && !context.winding_down.is_cancelled() {
        sleep(Duration::from_millis(100)).await;
    }
}
