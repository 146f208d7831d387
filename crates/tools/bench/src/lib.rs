//! `keyfall bench`: checked load for any S3 endpoint, from one machine or many, and a job's figures under it.
//!
//! Machines never talk to each other. They share a command line, from which each derives the same
//! objects and contents, and a start time. Each writes a small file of histograms for `report` to merge.

mod args;
mod jobs;
mod load;
mod report;
mod results;
mod target;
mod timing;

pub use args::Args;
pub use jobs::{JobProgress, Jobs};
pub use target::Tenant;

use args::Command;
use futures::future::LocalBoxFuture;

/// Runs a `bench` subcommand. `jobs` is used only by `--job` and `--aged`.
pub fn run(args: Args, jobs: &dyn Jobs) -> LocalBoxFuture<'_, anyhow::Result<()>> {
    Box::pin(run_command(args, jobs))
}

async fn run_command(args: Args, jobs: &dyn Jobs) -> anyhow::Result<()> {
    match args.command {
        Command::Preload(args) => load::preload(&args, jobs).await,
        Command::Run(args) => {
            let results = load::run(&args, jobs).await?;
            if let Some(path) = &args.out {
                results.save(path)?;
            }
            report::publish(&results, &args.output, false)
        }
        Command::Report(args) => {
            report::publish(&results::Results::load_all(&args.files)?, &args.output, true)
        }
        Command::Time(args) => timing::run(&args).await,
    }
}
