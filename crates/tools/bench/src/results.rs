//! What a run measured, and its file: a marker with the version, then deflated postcard.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keyfall_histogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::jobs::Job;

const MARKER: &[u8] = b"keyfall-bench 2\n";
const MAX_INFLATED_BYTES: usize = 1 << 30;
const MAX_EXAMPLES: usize = 10;
const MAX_START_GAP_S: u64 = 3600;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Results {
    pub workload: String,
    pub machines: BTreeSet<u64>,
    pub machines_expected: u64,
    /// In seconds since 1970.
    pub start_s: u64,
    /// Requests belong to the second for which they were scheduled.
    pub seconds: Vec<Second>,
    pub errors: BTreeMap<String, u64>,
    pub checks: Checks,
    pub jobs: Vec<Job>,
    /// The load tool's own processor time.
    pub cpu_s: f64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Second {
    pub reads: Tally,
    pub writes: Tally,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Of good answers up to 1 MiB.
    pub latency: Histogram,
    /// Good answers over 1 MiB.
    pub large: u64,
    /// Failed requests of any size, and wrong answers.
    pub errors: u64,
    /// How long those took to fail.
    pub error_latency: Histogram,
    pub bytes: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Checks {
    pub wrong_answers: u64,
    pub read_back: u64,
    pub read_back_failed: u64,
    pub examples: Vec<String>,
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        self.latency.merge(&other.latency);
        self.large += other.large;
        self.errors += other.errors;
        self.error_latency.merge(&other.error_latency);
        self.bytes += other.bytes;
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.latency.quantile_ms(quantile, self.errors)
    }
}

impl Checks {
    pub fn note(&mut self, example: String) {
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(example);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.wrong_answers += other.wrong_answers;
        self.read_back += other.read_back;
        self.read_back_failed += other.read_back_failed;
        other.examples.into_iter().for_each(|example| self.note(example));
    }
}

impl Results {
    /// Adds results that started no earlier than these.
    pub fn merge(&mut self, other: Self) {
        let offset = (other.start_s - self.start_s) as usize;
        self.seconds
            .resize(self.seconds.len().max(offset + other.seconds.len()), Second::default());
        for (second, other) in self.seconds[offset..].iter_mut().zip(&other.seconds) {
            second.reads.merge(&other.reads);
            second.writes.merge(&other.writes);
        }
        for (code, count) in other.errors {
            *self.errors.entry(code).or_default() += count;
        }
        self.machines.extend(other.machines);
        self.machines_expected = self.machines_expected.max(other.machines_expected);
        self.checks.merge(other.checks);
        self.jobs.extend(other.jobs);
        self.cpu_s += other.cpu_s;
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let deflated = miniz_oxide::deflate::compress_to_vec(&postcard::to_stdvec(self)?, 9);
        std::fs::write(path, [MARKER, &deflated].concat())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn load(path: &Path) -> Result<Self> {
        let file =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        file.strip_prefix(MARKER)
            .and_then(|rest| {
                miniz_oxide::inflate::decompress_to_vec_with_limit(rest, MAX_INFLATED_BYTES).ok()
            })
            .and_then(|bytes| postcard::from_bytes(&bytes).ok())
            .with_context(|| {
                format!(
                    "{} is not a whole file from this version's `bench run --out`",
                    path.display()
                )
            })
    }

    pub fn load_all(paths: &[PathBuf]) -> Result<Self> {
        let mut merged = Self::load(paths.first().context("name at least one result file")?)?;
        for path in &paths[1..] {
            let mut next = Self::load(path)?;
            ensure!(
                next.start_s.abs_diff(merged.start_s) <= MAX_START_GAP_S,
                "{} is from another run; merge only files with the same --start-at",
                path.display()
            );
            if next.start_s < merged.start_s {
                std::mem::swap(&mut next, &mut merged);
            }
            merged.merge(next);
        }
        Ok(merged)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{RngExt, SeedableRng};

    use super::*;

    fn busy_machine(start_s: u64, seconds: usize) -> Results {
        let mut rng = rand::rngs::SmallRng::seed_from_u64(start_s);
        let mut tally = |requests| {
            let mut tally = Tally { bytes: 30_000_000, ..Tally::default() };
            (0..requests).for_each(|_| {
                tally.latency.record(Duration::from_secs_f64(0.002 / rng.random::<f64>()))
            });
            tally
        };
        let seconds =
            (0..seconds).map(|_| Second { reads: tally(220), writes: tally(60) }).collect();
        Results { start_s, seconds, ..Results::default() }
    }

    #[test]
    fn files_are_small_and_merge_by_the_second() {
        let dir = tempfile::tempdir().unwrap();
        let paths = ["late", "early"].map(|name| dir.path().join(name));
        busy_machine(102, 300).save(&paths[0]).unwrap();
        busy_machine(100, 300).save(&paths[1]).unwrap();
        assert!(std::fs::metadata(&paths[0]).unwrap().len() < 64 << 10);

        let merged = Results::load_all(&paths).unwrap();
        let reads: Vec<_> =
            merged.seconds.iter().map(|second| second.reads.latency.count()).collect();
        assert_eq!((merged.start_s, reads.len()), (100, 302));
        assert_eq!((reads[1], reads[2], reads[301]), (220, 440, 220));
    }
}
