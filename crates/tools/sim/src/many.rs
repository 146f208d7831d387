//! Runs a range of seeds, each in a process of its own, so that none depends on those before it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::process::{Command, ExitCode};
use std::time::Instant;

use parking_lot::Mutex;

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: u64,
    counts: BTreeMap<String, u64>,
}

/// The seed's line, as an error if it failed.
fn run_one(seed: u64, options: &[String]) -> Result<String, String> {
    let run = || {
        Command::new(std::env::current_exe()?).arg(format!("--seed={seed}")).args(options).output()
    };
    let output =
        run().map_err(|error: io::Error| format!("seed {seed} FAILED to start: {error}"))?;
    let line = String::from_utf8_lossy(&output.stdout).trim().to_owned();
    match output.status {
        status if status.success() => Ok(line),
        status if line.is_empty() => Err(format!("seed {seed} FAILED: {status}")),
        _ => Err(line),
    }
}

impl Totals {
    fn add(&mut self, outcome: Result<String, String>) {
        match outcome {
            Ok(line) => {
                self.passed += 1;
                for (event, count) in line.split(' ').filter_map(|word| word.split_once('=')) {
                    *self.counts.entry(event.into()).or_default() += count.parse().unwrap_or(0);
                }
            }
            Err(line) => {
                self.failed += 1;
                println!("{line}");
            }
        }
    }
}

pub fn run(seeds: Range<u64>, options: &[String], threads: usize, until_failure: bool) -> ExitCode {
    let (began, left, totals) =
        (Instant::now(), Mutex::new(seeds.clone()), Mutex::<Totals>::default());
    let next = || left.lock().next().filter(|_| !until_failure || totals.lock().failed == 0);
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                std::iter::from_fn(next)
                    .map(|seed| run_one(seed, options))
                    .for_each(|one| totals.lock().add(one))
            });
        }
    });
    let Totals { passed, failed, counts } = totals.into_inner();
    let counts: Vec<_> = counts.iter().map(|(event, count)| format!("{event}={count}")).collect();
    if !until_failure {
        println!("{}", counts.join(" "));
    }
    if failed > 0 && !until_failure {
        println!("To see what happened: keyfall-sim --seed N {} --trace info", options.join(" "));
    }
    println!("seeds {seeds:?}: {passed} passed, {failed} failed in {:.0?}", began.elapsed());
    ExitCode::from(u8::from(failed > 0))
}
