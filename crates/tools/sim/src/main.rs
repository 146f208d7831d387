//! `keyfall-sim`: runs one seed, or a range of them.

mod many;

use std::fmt;
use std::num::NonZero;
use std::ops::Range;
use std::process::{ExitCode, exit};

use clap::{ArgGroup, Parser};
use keyfall_proto::view::Code;
use rustix::process::{Resource, Rlimit, setrlimit};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs a Keyfall cluster in memory under seeded faults, and checks every promise.
#[derive(Parser)]
#[command(group = ArgGroup::new("which").required(true))]
struct Args {
    /// Run this seed. The same build always does the same with it.
    #[arg(long, group = "which")]
    seed: Option<u64>,
    /// Run these seeds, such as 0..1000, and end with a summary.
    #[arg(long, group = "which", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// The cluster's code: copies, 3+3 or 4+2. With shards it has more nodes, and may change its code.
    #[arg(long, default_value_t = Code::Copies)]
    code: Code,
    /// A seed fails once it has used so much CPU. An unoptimised build needs more.
    #[arg(long, default_value_t = 120)]
    cpu_seconds: u64,
    /// How many seeds run at once [default: one for each core].
    #[arg(long, requires = "seeds")]
    threads: Option<NonZero<usize>>,
    /// Start no more seeds once one has failed.
    #[arg(long, requires = "seeds")]
    until_failure: bool,
    /// Print what happens, through a log filter such as `info` or `debug`.
    #[arg(long, requires = "seed", value_name = "FILTER")]
    trace: Option<tracing_subscriber::filter::Targets>,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("give a range such as 0..1000".into())
}

struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        write!(out, "{:8.3}", keyfall_sim::world::elapsed().as_secs_f64())
    }
}

/// Prints the trace's hash, and how often each thing happened.
fn run_seed(seed: u64, code: Code, filter: Option<tracing_subscriber::filter::Targets>) {
    use tracing_subscriber::prelude::*;

    keyfall_sim::world::seed_this_thread(seed);
    let report = keyfall_sim::world::run_story(async {
        // Drawn first, so that whatever the log draws changes nothing.
        _ = rand::random::<u64>();
        let layer = tracing_subscriber::fmt::layer().with_ansi(false);
        let layer = layer.with_timer(SimulatedTime);
        if let Some(filter) = filter {
            tracing_subscriber::registry().with(layer).with(filter).init();
        }
        keyfall_sim::run(code).await
    });
    let counts: Vec<_> = report.counts.iter().map(|(event, n)| format!("{event}={n}")).collect();
    println!("seed {seed} passed, trace {:016x}: {}", report.trace_hash, counts.join(" "));
    exit(0);
}

fn main() -> ExitCode {
    let Args { seed, seeds, code, cpu_seconds, threads, until_failure, trace } = Args::parse();
    if let Some(seeds) = seeds {
        let cores = std::thread::available_parallelism().ok();
        let options = [format!("--code={code}"), format!("--cpu-seconds={cpu_seconds}")];
        return many::run(
            seeds,
            &options,
            threads.or(cores).map_or(1, NonZero::get),
            until_failure,
        );
    }
    let seed = seed.expect("one of the two is required");
    // A task that spins stops simulated time.
    let limit = Some(cpu_seconds);
    setrlimit(Resource::Cpu, Rlimit { current: limit, maximum: limit }).ok();
    // A panic in any task fails the seed.
    std::panic::set_hook(Box::new(move |panic| {
        println!("seed {seed} FAILED: {}", panic.to_string().replace('\n', " "));
        exit(1);
    }));
    // A thread of its own has drawn nothing yet.
    _ = std::thread::Builder::new()
        .stack_size(16 << 20)
        .spawn(move || run_seed(seed, code, trace))
        .map(|t| t.join());
    ExitCode::FAILURE
}
