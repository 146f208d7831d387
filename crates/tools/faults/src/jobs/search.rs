//! Searching disks for raw bytes, with no knowledge of their formats.

use std::fs;
use std::path::{Path, PathBuf};

use aho_corasick::AhoCorasick;
use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::{Cli, Holding, disk};
use crate::record::PLAINTEXT_MARKER;
use crate::report::Problem;

/// Longer than the ids and digests that rightly outlive a job, so each sample has ciphertext or a wrapped key.
const SAMPLE_BYTES: usize = 256;
/// Random bytes have about 162 different values in a sample. Padding and names have far fewer.
const MIN_DISTINCT_BYTES: usize = 130;
/// The search looks for this much of each sample, and then compares the rest.
const NEEDLE_BYTES: usize = 12;
const FILES_PER_NODE: usize = 4;
const SAMPLES_PER_FILE: usize = 4;

#[derive(Clone)]
pub struct Sample {
    bytes: Vec<u8>,
    origin: PathBuf,
}

/// Samples some of the segment files of which `inspect`, given each alone, says that they are `wanted`.
pub async fn take_samples(
    cli: &Cli,
    data_dir: &Path,
    scratch: &Path,
    wanted: impl Fn(&Holding) -> bool,
) -> Result<Vec<Sample>> {
    let files = disk::files(&data_dir.join("segments"));
    let chosen: Vec<_> = files.sample(&mut rand::rng(), FILES_PER_NODE).collect();
    let mut samples = Vec::new();
    for (path, _) in chosen {
        // A running node may have removed it.
        let Ok(bytes) = fs::read(path) else { continue };
        let lone_disk = tempfile::tempdir_in(scratch)?;
        let copy = lone_disk.path().join(path.strip_prefix(data_dir)?);
        fs::create_dir_all(copy.parent().context("a file has a folder")?)?;
        fs::write(copy, &bytes)?;
        if cli.inspect(lone_disk.path()).await.is_ok_and(|holdings| holdings.iter().any(&wanted)) {
            samples.extend(sample(&bytes, path));
        }
    }
    Ok(samples)
}

/// From the first half of what is written, since a list at a file's end may have no ciphertext.
fn sample(bytes: &[u8], origin: &Path) -> Vec<Sample> {
    let written = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
    let mut rng = rand::rng();
    let windows =
        (0..200).filter_map(|_| bytes[rng.random_range(0..=written / 2)..].get(..SAMPLE_BYTES));
    let windows = windows.filter(|window| {
        distinct(window) >= MIN_DISTINCT_BYTES && distinct(&window[..NEEDLE_BYTES]) == NEEDLE_BYTES
    });
    windows
        .take(SAMPLES_PER_FILE)
        .map(|window| Sample { bytes: window.to_vec(), origin: origin.to_owned() })
        .collect()
}

fn distinct(bytes: &[u8]) -> usize {
    bytes.iter().collect::<std::collections::BTreeSet<_>>().len()
}

/// Looks for the samples and for plaintext in every file under `dir`. Blocks.
pub fn search(dir: &Path, samples: &[Sample]) -> Result<Vec<(Problem, String)>> {
    let needles = AhoCorasick::new(
        samples.iter().map(|sample| &sample.bytes[..NEEDLE_BYTES]).chain([PLAINTEXT_MARKER]),
    )?;
    let search_file = |(path, _): (PathBuf, u64)| {
        let bytes = disk::read_without_tail_hole(&path).ok()?;
        needles.find_iter(&bytes).find_map(|hit| {
            let place = format!("{} at {}", path.display(), hit.start());
            match samples.get(hit.pattern().as_usize()) {
                None => {
                    Some((Problem::PlaintextOnDisk, format!("an object's plaintext is in {place}")))
                }
                Some(sample) => bytes[hit.start()..].starts_with(&sample.bytes).then(|| {
                    (
                        Problem::RevokedDataOnDisk,
                        format!("ciphertext from {} is in {place}", sample.origin.display()),
                    )
                }),
            }
        })
    };
    Ok(disk::files(dir).into_iter().filter_map(search_file).collect())
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;

    #[test]
    fn ciphertext_and_plaintext_are_found_in_any_file() {
        let (dir, mut segment) = (tempfile::tempdir().unwrap(), vec![0; 100_000]);
        rand::rng().fill_bytes(&mut segment[..40_000]);
        let samples = sample(&segment, Path::new("old"));
        assert_eq!(samples.len(), SAMPLES_PER_FILE);
        let problems = || {
            search(dir.path(), &samples)
                .unwrap()
                .into_iter()
                .map(|found| found.0)
                .collect::<Vec<_>>()
        };

        fs::create_dir(dir.path().join("deep")).unwrap();
        fs::write(dir.path().join("padding"), &segment[30_000..]).unwrap();
        assert_eq!(problems(), []);
        fs::write(dir.path().join("deep/leftover"), [b"moved", &segment[..]].concat()).unwrap();
        fs::write(dir.path().join("log"), [b"body: ", PLAINTEXT_MARKER].concat()).unwrap();
        assert_eq!(problems(), [Problem::RevokedDataOnDisk, Problem::PlaintextOnDisk]);
    }
}
