//! A destroyed key's files leave the key nodes (P4). Each has the key's fingerprint in its name.

use std::path::PathBuf;

use crate::cluster::{Node, disk};

pub fn find<'a>(
    nodes: impl IntoIterator<Item = &'a Node>,
    fingerprints: &[String],
) -> Vec<PathBuf> {
    let files = nodes.into_iter().flat_map(|node| disk::files(&node.data_dir.join("keys")));
    let is_named =
        |path: &PathBuf| fingerprints.iter().any(|it| path.to_string_lossy().contains(it));
    files.map(|(path, _)| path).filter(is_named).collect()
}
