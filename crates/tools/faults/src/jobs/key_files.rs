//! A destroyed key's files leave the key nodes (P4). Each has the key's fingerprint in its name.

use std::fs;
use std::path::{Path, PathBuf};

use crate::cluster::{Node, disk};

/// Ends each file that the run itself plants.
pub const STRAY_MARK: &[u8] = b"left by stray-file";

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
    // `stray-file` may leave its noise under such a name, and the node must not erase that.
    let is_own = |path: &PathBuf| !fs::read(path).is_ok_and(|bytes| bytes.ends_with(STRAY_MARK));
    files.map(|(path, _)| path).filter(is_named).filter(is_own).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_planted_file_is_passed_over() {
        let dir = tempfile::tempdir().unwrap();
        let keys = dir.path().join("keys");
        fs::create_dir(&keys).unwrap();
        fs::write(keys.join("1-abc.key.bak"), "a key").unwrap();
        fs::write(keys.join("2-abc.key.bak"), [b"noise", STRAY_MARK].concat()).unwrap();
        assert_eq!(find_in(dir.path(), &["abc".into()]), [keys.join("1-abc.key.bak")]);
    }
}
