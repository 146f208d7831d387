use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand};
use keyfall_bench::Tenant;
use keyfall_faults::campaign::Campaign;
use keyfall_faults::check::Check;
use keyfall_faults::fault_log::Fault;
use keyfall_faults::record::{Load, Recorder};
use keyfall_faults::report::Report;
use keyfall_s3_client::Credentials;
use keyfall_types::duration::parse as parse_duration;
use tokio_util::sync::CancellationToken;

/// Injects faults into real Keyfall processes, and checks what clients saw against the promises
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Starts clusters on this machine, and checks them under load, jobs and faults
    Run(Campaign),
    /// Records a history against any S3 endpoints, while something else causes faults
    Record(RecordArgs),
    /// Checks the histories of all recorders of one run together
    Check(CheckArgs),
}

#[derive(clap::Args)]
struct RecordArgs {
    /// S3 endpoints, separated by commas
    #[arg(long = "endpoint", value_name = "URL", required = true, value_delimiter = ',')]
    endpoints: Vec<String>,
    /// One `keyfall tenant create --json` answer a tenant, the same for all recorders
    #[arg(long, value_name = "FILE")]
    credentials: PathBuf,
    /// The CA certificate of https endpoints
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// The start of every bucket's name
    #[arg(long, default_value = "faults")]
    bucket: String,
    /// How long to send load; Ctrl-C ends it sooner. Everything is then read back, so heal all faults first
    #[arg(long, default_value = "1m", value_parser = parse_duration)]
    duration: Duration,
    /// The new history file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    load: Load,
}

#[derive(clap::Args)]
struct CheckArgs {
    /// Files from `record`
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// How far apart the recorders' clocks may have been when they started
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    clock_error: Duration,
    /// When faults were in force: {"kind", "endpoints", "from_us", "until_us"} on each line
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Also fail if a client of a healthy node got an error or waited over 2 s
    #[arg(long)]
    single: bool,
    /// Where to write the history of each key that fails
    #[arg(long, value_name = "DIR", default_value = "evidence")]
    evidence: PathBuf,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> ExitCode {
    let interrupt = CancellationToken::new();
    match run(Cli::parse(), &interrupt).await {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Returns whether every check held.
async fn run(cli: Cli, interrupt: &CancellationToken) -> Result<bool> {
    if !matches!(cli.command, Command::Check(_)) {
        tokio::spawn(wind_down_on_ctrl_c(interrupt.clone()));
    }
    let (report, json) = match cli.command {
        Command::Run(campaign) => match campaign.run_if_isolated_round(interrupt).await {
            Some(report) => (report?, true),
            None => (campaign.run(interrupt).await?, cli.json),
        },
        Command::Check(args) => (check(&args)?, cli.json),
        Command::Record(args) => return record(&args, interrupt).await.map(|()| true),
    };
    print!("{}", if json { serde_json::to_string(&report)? + "\n" } else { report.to_string() });
    Ok(report.passed())
}

async fn wind_down_on_ctrl_c(interrupt: CancellationToken) {
    if tokio::signal::ctrl_c().await.is_ok() {
        eprintln!("Winding down: healing, reading back and checking.");
        interrupt.cancel();
    }
}

async fn record(args: &RecordArgs, interrupt: &CancellationToken) -> Result<()> {
    let read = |path: &PathBuf| {
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let (ca, tenants) =
        (args.ca.as_ref().map(read).transpose()?, Tenant::read_all(&args.credentials)?);
    let tenants = tenants.iter().map(|it| Credentials::new(&it.access_key, &it.secret_key));
    let tenants = Vec::from_iter(tenants);
    let recorder =
        Recorder::new(&args.endpoints, ca.as_deref(), &tenants, &args.bucket, &args.out).await?;
    let stop = interrupt.child_token();
    let timer = async {
        let _ = tokio::time::timeout(args.duration, stop.cancelled()).await;
        stop.cancel();
    };
    tokio::join!(timer, recorder.send_load(&args.load, rand::random(), &stop));
    let unreadable: Vec<String> =
        recorder.read_back().await.iter().map(ToString::to_string).collect();
    recorder.finish()?;
    ensure!(
        unreadable.is_empty(),
        "the history is saved, but these keys gave only errors: {}",
        unreadable.join(", ")
    );
    Ok(())
}

fn check(args: &CheckArgs) -> Result<Report> {
    let faults = args.faults.as_deref().map(Fault::load_all).transpose()?.unwrap_or_default();
    let CheckArgs { histories, clock_error, evidence, .. } = args;
    let mut report = Report::default();
    faults.iter().for_each(|fault| *report.faults.entry(fault.kind.clone()).or_default() += 1);
    Check { histories, faults: &faults, clock_error: *clock_error, evidence_dir: evidence }
        .run(&mut report)?;
    if args.single {
        report.demand_flawless_service();
    }
    Ok(report)
}
