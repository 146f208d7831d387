//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Subcommand, ValueEnum, value_parser};
use keyfall_types::duration::parse as parse_duration;

use crate::load::Sizes;

/// Measures any S3 endpoint under checked load
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) command: Command,
}

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Creates the buckets and writes this machine's share of the objects
    Preload(Box<DataArgs>),
    /// Sends load, checks every read, and may run re-protection jobs meanwhile
    Run(Box<RunArgs>),
    /// Merges the result files of one run's machines
    Report(ReportArgs),
    /// Times listing, holds, bulk delete, multipart uploads, large objects or writes to hot keys
    Time(Box<TimeArgs>),
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Target")]
pub struct TargetArgs {
    /// S3 endpoints, separated by commas; requests are spread over them
    #[arg(long = "endpoint", value_name = "URL", required = true, value_delimiter = ',')]
    pub endpoints: Vec<String>,
    /// One `tenant create --json` answer a tenant, the large one first [default: $AWS_ACCESS_KEY_ID and its secret]
    #[arg(long, value_name = "FILE")]
    pub credentials: Option<PathBuf>,
    /// The CA certificate of https endpoints
    #[arg(long, value_name = "FILE")]
    pub ca: Option<PathBuf>,
    #[arg(long, default_value = "us-east-1")]
    pub region: String,
    /// The start of every bucket's name
    #[arg(long, default_value = "bench")]
    pub bucket: String,
    /// A request that takes longer is an error
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub timeout: Duration,
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Data (the same for preload and run)")]
pub struct DataArgs {
    /// The large tenant's objects, over all machines
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u64).range(1..=1_000_000_000))]
    pub objects: u64,
    /// Each other tenant's objects
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=100_000))]
    pub small_objects: u64,
    /// Age a Keyfall cluster of so many storage nodes: this changes its settings, and fills its small tenants
    #[arg(long, value_name = "NODES", conflicts_with = "small_objects", value_parser = value_parser!(u64).range(1..=10_000))]
    pub aged: Option<u64>,
    /// One size, such as 4KiB, or `mix`: heavy-tailed with a mean of 133 KB
    #[arg(long, default_value = "mix")]
    pub size: Sizes,
    /// The share of objects under legal hold
    #[arg(long, default_value_t = 0.2, value_parser = share)]
    pub held: f64,
    /// Decides every object's content
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// This machine's number, from 0
    #[arg(long, default_value_t = 0)]
    pub machine: u64,
    /// How many machines take part
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    pub machines: u64,
    /// Requests at once while preloading and reading back
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u64).range(1..=4096))]
    pub parallel: u64,
    /// Carry on with a preload that was interrupted, and write no object twice
    #[arg(long)]
    pub resume: bool,
    #[command(flatten)]
    pub target: TargetArgs,
}

#[derive(Debug, Clone, clap::Args)]
pub struct RunArgs {
    /// Preload first (with several machines, use `bench preload`)
    #[arg(long)]
    pub preload: bool,
    /// The large tenant's reads a second, over all machines
    #[arg(long, default_value_t = 300.0, value_parser = rate)]
    pub reads: f64,
    /// The large tenant's writes a second, over all machines
    #[arg(long, default_value_t = 80.0, value_parser = rate)]
    pub writes: f64,
    /// What the other tenants add, as a share of the large tenant's rates
    #[arg(long, default_value_t = 0.1, value_parser = rate)]
    pub others: f64,
    /// Closed loop: keep this many requests under way; --reads and --writes then give only the ratio
    #[arg(long, value_name = "REQUESTS", value_parser = value_parser!(u64).range(1..=10_000))]
    pub closed: Option<u64>,
    /// Which of the large tenant's objects are chosen
    #[arg(long, value_enum, default_value_t = Keys::Skewed)]
    pub keys: Keys,
    /// Where writes go
    #[arg(long, value_enum, default_value_t = WriteTo::Existing)]
    pub write_to: WriteTo,
    #[arg(long, default_value = "30s", value_parser = duration_up_to_a_day)]
    pub duration: Duration,
    /// The start that all machines share, in seconds since 1970 [default: now]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(..1 << 36))]
    pub start_at: Option<u64>,
    /// Threads that send load [default: one for each 5,000 requests a second; in a closed loop, one a core]
    #[arg(long, value_parser = value_parser!(u64).range(1..=256))]
    pub threads: Option<u64>,
    /// The share of this machine's objects that is read back at the end
    #[arg(long, default_value_t = 1.0, value_parser = share)]
    pub read_back: f64,
    /// Where to save this machine's results, for `bench report`
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    #[command(flatten)]
    pub output: OutputArgs,
    #[command(flatten)]
    pub job: JobArgs,
    #[command(flatten)]
    pub data: DataArgs,
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Jobs (on one machine only)")]
pub struct JobArgs {
    /// Re-protect this tenant during the run. This revokes and destroys its keys, without asking
    #[arg(long = "job", value_name = "TENANT")]
    pub tenant: Option<String>,
    /// When the first job starts
    #[arg(long, default_value = "10s", value_parser = duration_up_to_a_day)]
    pub job_after: Duration,
    /// Keep starting jobs, back to back, for this long [default: one job]
    #[arg(long, value_parser = duration_up_to_a_day)]
    pub jobs_for: Option<Duration>,
    /// Stop waiting for a job that takes longer
    #[arg(long, default_value = "10m", value_parser = duration_up_to_a_day)]
    pub job_timeout: Duration,
}

#[derive(Debug, Clone, clap::Args)]
pub struct OutputArgs {
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Also plot the sweep's rate and p99 over time
    #[arg(long, value_name = "FILE")]
    pub svg: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct ReportArgs {
    /// Files from `bench run --out`
    #[arg(required = true)]
    pub files: Vec<PathBuf>,
    #[command(flatten)]
    pub output: OutputArgs,
}

#[derive(Debug, clap::Args)]
pub struct TimeArgs {
    pub what: Timed,
    /// Objects to use, or for hot-keys requests in each step [default: 5,000; for multipart and large, 3]
    #[arg(long, value_parser = value_parser!(u64).range(1..=100_000_000))]
    pub objects: Option<u64>,
    /// Their size [default: 1KiB; for multipart and large, 256MiB]
    #[arg(long)]
    pub size: Option<ByteSize>,
    #[arg(long, default_value = "8MiB")]
    pub part_size: ByteSize,
    /// Small requests, or parts, at once
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u64).range(1..=4096))]
    pub parallel: u64,
    /// For list: time this existing bucket, and write nothing
    #[arg(long, value_name = "BUCKET")]
    pub existing: Option<String>,
    /// Print the figures as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub target: TargetArgs,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Keys {
    /// Zipf, with exponent 0.99
    Skewed,
    Uniform,
    /// A tenth of the reads on one object, and all else uniform
    Hot,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum WriteTo {
    /// Over preloaded objects, chosen as --keys says
    Existing,
    /// The same, but all machines overwrite the 1,000 most popular objects
    Shared,
    /// To new names, spread over the bucket
    New,
    /// To new names that rise with time, on all machines alike
    Sequential,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Timed {
    List,
    Holds,
    BulkDelete,
    Multipart,
    Large,
    HotKeys,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

fn rate(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|rate| (0.0..=1e7).contains(rate))
        .ok_or("give a number from 0 to 10,000,000")
}

fn duration_up_to_a_day(text: &str) -> Result<Duration, &'static str> {
    parse_duration(text)
        .ok()
        .filter(|time| time.as_secs() <= 86_400)
        .ok_or("give a time of up to a day, such as 90s")
}
