//! `keyfall-crowd`: exits 0 only if no request failed and no answer was wrong.

use std::process::{Command, ExitCode};

use keyfall_crowd::Scenario;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const STANDARD_RUNS: [&str; 6] = [
    "young-bucket --nodes 1000",
    "hot-key --nodes 1000",
    "ascending --nodes 1000",
    "young-bucket --nodes 3000 --reads 90000 --writes 24000",
    "hot-key --nodes 3000",
    "ascending --nodes 3000",
];

fn passes(line: &str) -> bool {
    let words: Vec<_> = line.split_whitespace().collect();
    let report = keyfall_crowd::run(&Scenario::from_words(&words).unwrap_or_else(|it| it.exit()));
    println!("{line}: {}\n{report}", if report.has_passed() { "passed" } else { "FAILED" });
    report.has_passed()
}

/// Each has a process of its own, so that it can be replayed alone.
fn standard_runs_pass() -> bool {
    let start = |line: &str| Command::new(std::env::current_exe()?).args(line.split(' ')).spawn();
    let statuses = STANDARD_RUNS.map(start).map(|run| run?.wait());
    statuses.into_iter().all(|status| status.expect("this program can start itself").success())
}

fn main() -> ExitCode {
    // A panic in any task ends the run.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::exit(1);
    }));
    let given = Vec::from_iter(std::env::args().skip(1)).join(" ");
    let have_passed = if given.is_empty() { standard_runs_pass() } else { passes(&given) };
    if have_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
