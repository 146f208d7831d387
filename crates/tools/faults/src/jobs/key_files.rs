//! A destroyed key's files leave the key nodes (P4). Each has the key's fingerprint in its name.

use std::path::{Path, PathBuf};

use crate::cluster::{Node, disk};

pub fn find<'a>(
    nodes: impl IntoIterator<Item = &'a Node>,
    fingerprints: &[String],
) -> Vec<PathBuf> {
    nodes.into_iter().flat_map(|node| find_in(&node.data_dir, fingerprints)).collect()
}

/// `dir` is a key node's data directory, or a backup.
pub fn find_in(dir: &Path, fingerprints: &[String]) -> Vec<PathBuf> {
    let files = disk::files(&dir.join("keys")).into_iter();
    let is_named =
        |path: &PathBuf| fingerprints.iter().any(|it| path.to_string_lossy().contains(it));
    // `stray-file` leaves noise under such a name, which the node must not erase.
    let is_own = |path: &PathBuf| path.extension().is_none_or(|it| it != "bak");
    files.map(|(path, _)| path).filter(is_named).filter(is_own).collect()
}
