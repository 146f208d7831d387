//! Format 7 stays, and nothing is stored that its release cannot read, until the last node has come.

use std::fs;

use crate::common::{Cluster, eventually};
use crate::{BUCKET, body, fixtures_dir, read_objects, unpack};

const LAST: &str = "storage-3";

/// The small files whose heads name format 8.
fn files_of_format_8(cluster: &Cluster) -> Vec<std::path::PathBuf> {
    let mut files = keyfall_testing::files_under(&cluster.dir().join("nodes"));
    files.retain(|file| {
        fs::read(file).is_ok_and(|bytes| matches!(bytes[..], [b'K', b'F', _, _, 8, 0, ..]))
    });
    files
}

#[tokio::test(flavor = "multi_thread")]
async fn format_7_serves_and_revokes_until_the_last_node_has_come_and_then_rises() {
    let (cluster, _) = unpack(&fixtures_dir().join("format-7.tar.xz"));
    // The one that stays down last ran the previous release.
    for node in cluster.nodes().iter().filter(|node| node.name != LAST) {
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    ["storage-1", "storage-2"].iter().for_each(|name| _ = cluster.dev(&format!("start {name}")));
    let client = cluster.tenant("finished").remove(0);
    cluster.run("key revoke finished --yes");
    client.put_held(BUCKET, "between", body("in mid-upgrade")).await.unwrap();
    let (code, said) = cluster.try_run("tenant pause-rules finished");
    assert!(code == 3 && said.contains("upgrade"), "{code}: {said}");
    let objects = read_objects(&cluster).await;
    assert_eq!(cluster.json("status")["format"], 7);
    cluster.dev("down");
    assert_eq!(files_of_format_8(&cluster), [""; 0].map(std::path::PathBuf::from));

    cluster.dev("up");
    eventually("the format to rise", || (cluster.json("status")["format"] == 8).then_some(()));
    cluster.run("tenant pause-rules finished");
    cluster.run("key destroy finished --wait --yes");
    assert_eq!(read_objects(&cluster).await, objects);
    cluster.run("audit verify");
}
