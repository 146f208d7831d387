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
