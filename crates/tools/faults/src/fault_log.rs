//! When each fault was in force. The file has one JSON object a line, so any injector can write it.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: String,
    #[serde(default)]
    pub nodes: Vec<String>,
    /// The S3 endpoints of those nodes, as the recorders were given them.
    #[serde(default)]
    pub endpoints: Vec<String>,
    /// Microseconds since 1970. A fault lasts until its nodes serve again.
    pub from_us: u64,
    pub until_us: u64,
}

impl Fault {
    pub fn overlaps(&self, from_us: u64, until_us: u64) -> bool {
        self.from_us <= until_us && from_us <= self.until_us
    }

    pub fn load_all(path: &Path) -> Result<Vec<Self>> {
        let text =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let faults: Result<_, _> =
            serde_json::Deserializer::from_slice(&text).into_iter().collect();
        faults.with_context(|| {
            format!(
                "{} should hold objects with kind, endpoints, from_us, until_us",
                path.display()
            )
        })
    }

    pub fn save_all(faults: &[Self], path: &Path) -> Result<()> {
        let lines: Result<String, _> = faults
            .iter()
            .map(|fault| serde_json::to_string(fault).map(|line| line + "\n"))
            .collect();
        std::fs::write(path, lines?).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// In UTC, as the nodes' logs have it.
pub fn time_of_day(unix_us: u64) -> String {
    let seconds = unix_us / 1_000_000;
    format!(
        "{:02}:{:02}:{:02}.{:06}",
        seconds / 3600 % 24,
        seconds / 60 % 60,
        seconds % 60,
        unix_us % 1_000_000
    )
}
