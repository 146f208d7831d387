//! Volumes that are mounted in the wrong place. Each is a folder that is moved there.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use keyfall_testing::files_under;

use super::{Cluster, Node, eventually};

pub fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files_under(dir).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

pub fn exchange(one: &Path, other: &Path) {
    let aside = one.with_extension("aside");
    for (from, to) in [(one, &*aside), (other, one), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
}

/// Leaves an empty folder in its place.
pub fn unmount(node: &Node, folder: &str) {
    fs::rename(node.data_dir.join(folder), node.dir().join("real")).unwrap();
    fs::create_dir(node.data_dir.join(folder)).unwrap();
}

/// Damages a stopped node's catalog. The node registers a new incarnation, and ends before any stamp.
pub fn begin_second_incarnation(cluster: &Cluster, node: &Node) {
    let files = files_under(&node.data_dir.join("catalog"));
    fs::write(files.iter().find(|file| file.ends_with("manifest")).unwrap(), [7; 64]).unwrap();
    let obstacle = node.data_dir.join("catalog/2");
    fs::write(&obstacle, "").unwrap();
    let said = refusal(cluster, node);
    assert!(said.contains("it will be refilled"), "{said}");
    fs::remove_file(obstacle).unwrap();
}

/// Starts a node that must end, and returns what it has logged since.
pub fn refusal(cluster: &Cluster, node: &Node) -> String {
    let log = || fs::read_to_string(node.dir().join("keyfall.log")).unwrap_or_default();
    let before = log().len();
    cluster.try_run(&format!("dev start {} --dir . --no-wait", node.name));
    let has_ended = || cluster.nodes().iter().any(|it| it.name == node.name && it.pid.is_none());
    eventually("the node to refuse its volume", || has_ended().then_some(()));
    log().split_off(before)
}

#[track_caller]
pub fn assert_refused(cluster: &Cluster, node: &Node, folder: &str, volume: &Path, naming: &str) {
    let place = node.data_dir.join(folder).components().collect::<PathBuf>();
    exchange(&place, volume);
    let before = contents(&place);
    let said = refusal(cluster, node);
    assert!(said.contains(naming) && said.contains(&format!("{folder} holds")), "{said}");
    assert!(contents(&place) == before, "{} was changed", place.display());
    exchange(&place, volume);
}
