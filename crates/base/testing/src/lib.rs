//! What the tests of several crates share. No part of the product uses it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::time::{sleep, timeout};

/// How a suite waits for a condition, in tokio's time, which a test may have paused.
#[derive(Clone, Copy)]
pub struct Polling {
    pub every_ms: u64,
    pub limit: Duration,
}

impl Polling {
    /// Panics, naming `what`, unless it comes to hold within the limit.
    pub async fn until(self, what: &str, mut holds: impl AsyncFnMut() -> bool) {
        let wait = async {
            while !holds().await {
                sleep(Duration::from_millis(self.every_ms)).await;
            }
        };
        assert!(timeout(self.limit, wait).await.is_ok(), "never happened: {what}");
    }
}

/// Every file under `dir`, at any depth.
pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Copies the files under `from`, and the folders that hold any.
pub fn copy_dir(from: &Path, to: &Path) {
    for file in files_under(from) {
        let target = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(target.parent().expect("a file is in a folder")).expect("a new folder");
        fs::copy(file, target).expect("a copy");
    }
}
