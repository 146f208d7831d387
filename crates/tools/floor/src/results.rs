//! What one machine measured, and its file: a marker with the version, then deflated postcard.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use keyfall_histogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::design::Design;

const MARKER: &[u8] = b"keyfall-floor 1\n";
const MAX_INFLATED_BYTES: usize = 1 << 30;

#[derive(Serialize, Deserialize)]
pub struct Results {
    pub machine: usize,
    pub machines: usize,
    /// In seconds since 1970.
    pub start_s: u64,
    /// Requests belong to the second in which they were due.
    pub seconds: Vec<Second>,
    pub ticks: Vec<Ticks>,
}

pub type Second = BTreeMap<Design, Tally>;

/// The whole machine's processor time in one second, in hundredths of a core.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ticks {
    pub busy: u64,
    /// Taken by the host of a virtual machine.
    pub stolen: u64,
}

/// The fields are named as in the JSON of `keyfall bench`, so this reads its histograms too.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub latency: Histogram,
    /// Requests that had no good answer. Each counts as an endless wait.
    pub errors: u64,
}

impl Tally {
    pub fn sum<'a>(tallies: impl Iterator<Item = &'a Self>) -> Self {
        let mut total = Self::default();
        for tally in tallies {
            total.latency.merge(&tally.latency);
            total.errors += tally.errors;
        }
        total
    }

    pub fn count(&self) -> u64 {
        self.latency.count() + self.errors
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.latency.quantile_ms(quantile, self.errors)
    }
}

impl Results {
    pub fn save(&self, path: &Path) -> Result<()> {
        let deflated = miniz_oxide::deflate::compress_to_vec(&postcard::to_stdvec(self)?, 9);
        std::fs::write(path, [MARKER, &deflated].concat())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let name = path.display();
        let file = std::fs::read(path).with_context(|| format!("cannot read {name}"))?;
        let decode = || {
            let deflated = file.strip_prefix(MARKER)?;
            let bytes =
                miniz_oxide::inflate::decompress_to_vec_with_limit(deflated, MAX_INFLATED_BYTES);
            let results: Self = postcard::from_bytes(&bytes.ok()?).ok()?;
            (results.ticks.len() == results.seconds.len()).then_some(results)
        };
        decode().with_context(|| format!("{name} is not a whole result of this version's floor"))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use clap::ValueEnum;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::load::MAX_REQUESTS_PER_S;

    #[test]
    fn five_wild_minutes_at_the_highest_rate_fit_in_100_kib_and_a_cut_file_is_refused() {
        let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
        let (designs, mut seconds) = (Design::value_variants(), vec![Second::new(); 300]);
        for _ in 0..300 * MAX_REQUESTS_PER_S as usize {
            let design = designs[rng.random_range(0..designs.len())];
            let wait = Duration::from_secs_f64(10_f64.powf(rng.random_range(-3.5..1.0)));
            seconds[rng.random_range(0..300)].entry(design).or_default().latency.record(wait);
        }
        let mut tick = || rng.random_range(0..3200);
        let ticks = (0..300).map(|_| Ticks { busy: tick(), stolen: tick() }).collect();
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("0.floor");
        Results { machine: 0, machines: 7, start_s: 9, seconds, ticks }.save(&path).unwrap();

        let file = std::fs::read(&path).unwrap();
        assert!(file.len() < 100 << 10, "{} bytes", file.len());
        let seconds = Results::load(&path).unwrap().seconds;
        assert_eq!(Tally::sum(seconds.iter().flat_map(Second::values)).count(), 18_000);
        std::fs::write(&path, &file[..file.len() / 2]).unwrap();
        assert!(Results::load(&path).is_err());
    }
}
