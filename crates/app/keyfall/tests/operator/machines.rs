//! Replacing machines and disks.

use std::fs;

use crate::common::{Cluster, eventually};
use crate::{assert_filled, assert_says, fill};

#[tokio::test(flavor = "multi_thread")]
async fn nodes_find_voters_that_came_after_their_configs() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    cluster.dev("stop storage-3");
    // As if nobody brought the storage nodes their new files.
    let configs = cluster.storage_nodes().into_iter().map(|node| node.config_path());
    let configs: Vec<_> = configs.map(|path| (fs::read(&path).unwrap(), path)).collect();
    cluster.dev("add --role key --count 2");
    configs.into_iter().for_each(|(old, path)| fs::write(path, old).unwrap());
    let wait_for_voters = || {
        eventually("the voters to settle", || {
            let nodes = cluster.json("node list");
            let mut voters = nodes.as_array()?.iter().filter(|node| node["kind"] == "key-voter");
            voters.all(|node| node["settled"] == true || node["state"] == "evicted").then_some(())
        })
    };
    assert_says(cluster.try_run("node drain key-1"), 2, &["evicts it for good", "--yes"]);
    for old in ["key-1", "key-2"] {
        wait_for_voters();
        cluster.run(&format!("node evict {old} --wait --yes"));
    }
    // From here on a new voter leads. key-3 has only its config to go by, and storage-3 must ask.
    cluster.dev("stop key-3");
    fs::remove_dir_all(cluster.dir().join("nodes/key-3/data")).unwrap();
    cluster.dev("start key-3");
    cluster.dev("start storage-3");
    wait_for_voters();

    // With all the first voters gone, only a node's own memory leads to the new ones.
    cluster.run("node evict key-3 --wait --yes");
    for node in cluster.storage_nodes() {
        cluster.dev(&format!("stop {}", node.name));
        cluster.dev(&format!("start {}", node.name));
    }
    cluster.run("reprotect acme --yes");
    assert_filled(&client).await;
}

#[test]
fn a_node_refuses_the_disk_of_another() {
    let cluster = Cluster::up(3);
    let config = cluster.dir().join("nodes/storage-1/keyfall.toml");
    let serve_from = |data_dir: &str| {
        let text = fs::read_to_string(&config).unwrap().replace("\"data\"", data_dir);
        fs::write(config.with_file_name("other.toml"), text).unwrap();
        cluster.try_run("server --config nodes/storage-1/other.toml")
    };
    cluster.dev("stop storage-1");
    assert_says(serve_from("\"../storage-2/data\""), 1, &["another Keyfall node is using it"]);
    cluster.dev("stop storage-2");
    assert_says(serve_from("\"../storage-2/data\""), 1, &["the data of storage-2", "`data_dir`"]);
    assert_says(serve_from("\"keyfall.log/data\""), 1, &["keyfall.log/data", "`data_dir`"]);
}
