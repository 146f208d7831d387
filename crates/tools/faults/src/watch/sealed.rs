//! No storage node's files show an object's name or its metadata.

use std::path::{Path, PathBuf};
use std::time::Duration;

use aho_corasick::AhoCorasick;
use anyhow::{Result, ensure};
use tokio_util::sync::CancellationToken;

use crate::cluster::disk;
use crate::context::Context;
use crate::history::NAME_MARKER;
use crate::report::Problem;

const LOOK_EVERY: Duration = Duration::from_secs(10);

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) {
    while super::pause(LOOK_EVERY, stop).await {
        if let Err(error) = confirm(context).await {
            return context.find(Problem::NamesOnDisk, format!("{error:#}"));
        }
    }
}

/// Needs every node to be healthy.
pub async fn check(context: &Context<'_>) {
    if let Err(error) = context.eventually("sealing", async || confirm(context).await).await {
        context.find(Problem::NamesOnDisk, format!("{error:#}"));
    }
}

async fn confirm(context: &Context<'_>) -> Result<()> {
    for node in context.cluster.storage_disks() {
        let found =
            tokio::task::spawn_blocking(move || files_with_marker(&node.data_dir)).await??;
        ensure!(found.is_empty(), "{} files show names, such as {:?}", found.len(), found[0]);
        context.tally("disks searched for names", 1);
    }
    Ok(())
}

fn files_with_marker(dir: &Path) -> Result<Vec<PathBuf>> {
    let marker = AhoCorasick::new([NAME_MARKER])?;
    let has_marker =
        |path: &PathBuf| disk::read_without_tail_hole(path).is_ok_and(|it| marker.is_match(&it));
    Ok(disk::files(dir).into_iter().map(|(path, _)| path).filter(has_marker).collect())
}
