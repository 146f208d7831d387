//! Most of a range's voters start without their disks.

mod several;

use std::path::PathBuf;

use crate::common::{Cluster, eventually};
use crate::{assert_filled, assert_says, audited, fill};

const VICTIMS: [&str; 2] = ["storage-1", "storage-2"];

fn data_dir(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.nodes().into_iter().find(|node| node.name == name).unwrap().data_dir
}

/// Starts the victims on what is set aside as `take`, or on nothing, and sets their disks aside as `put`.
fn swap_disks(cluster: &Cluster, put: &str, take: &str) {
    VICTIMS.iter().for_each(|name| _ = cluster.dev(&format!("stop {name} --kill")));
    for name in VICTIMS {
        let dir = data_dir(cluster, name);
        // A node would notice a disk that lay beside its directory.
        let aside = |label: &str| cluster.dir().join(format!("{name}.{label}"));
        std::fs::rename(&dir, aside(put)).unwrap();
        if aside(take).try_exists().unwrap() {
            std::fs::rename(aside(take), &dir).unwrap();
        }
        cluster.dev(&format!("start {name}"));
    }
}

fn until_advised(cluster: &Cluster, is_advised: bool) {
    let advises = || cluster.try_run("status").1.contains("keyfall node rebuild-ranges");
    eventually("the advice", || (advises() == is_advised).then_some(()));
}

#[tokio::test]
async fn everything_reads_again_once_the_disks_are_mounted() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(2);
    fill(&client).await;
    cluster.wait_until_settled();
    swap_disks(&cluster, "real", "none");
    until_advised(&cluster, true);
    swap_disks(&cluster, "unmounted", "real");
    cluster.wait_until_settled();
    assert_filled(&client).await;
    assert_says(cluster.try_run("node rebuild-ranges --yes"), 0, &["nothing was changed"]);
}

#[tokio::test]
async fn a_range_is_rebuilt_from_its_last_replica_and_the_old_disks_never_vote_again() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(2);
    fill(&client).await;
    cluster.wait_until_settled();
    swap_disks(&cluster, "old", "none");
    until_advised(&cluster, true);
    let named = ["storage-1, storage-2", "that storage-3 had not received are lost"];
    assert_says(cluster.try_run("node rebuild-ranges --dry-run"), 0, &named);
    assert_eq!(cluster.run("node rebuild-ranges --dry-run").matches("acme").count(), 1);
    assert_says(cluster.try_run("node rebuild-ranges --yes"), 0, &named);
    assert!(audited(&cluster, "admin", "rebuild-ranges").contains(named[1]));
    assert_filled(&client).await;
    client.put(crate::BUCKET, "later", "later".into()).await.unwrap();
    until_advised(&cluster, false);
    cluster.wait_until_settled();

    // The old disks know nothing of that write, and would be a majority.
    swap_disks(&cluster, "new", "old");
    until_advised(&cluster, true);
    cluster.run("node rebuild-ranges --yes");
    cluster.wait_until_settled();
    client.get(crate::BUCKET, "later", None).await.unwrap();
    cluster.run("reprotect acme --yes");
    assert_filled(&client).await;
}

#[tokio::test]
async fn a_file_that_goes_back_under_a_running_node_makes_a_new_incarnation() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(1);
    fill(&client).await;
    let data = cluster.storage_nodes().remove(0).data_dir;
    let new_disks = || {
        let entries = cluster.json_lines("audit list");
        entries.iter().filter(|entry| entry["action"] == "node-new-disk").count()
    };
    for file in ["superblock", "segments/superblock"].map(|name| data.join(name)) {
        cluster.wait_until_settled();
        let read = || std::fs::read(&file).ok();
        let (old, before) = (eventually("the file", read), new_disks());
        (0..4)
            .fold(old.clone(), |last, _| eventually("a write", || read().filter(|it| *it != last)));
        std::fs::write(cluster.dir().join("old"), old).unwrap();
        std::fs::rename(cluster.dir().join("old"), &file).unwrap();
        eventually("a new incarnation", || (new_disks() > before).then_some(()));
    }
    cluster.wait_until_settled();
    assert_filled(&client).await;
}

#[tokio::test]
async fn nodes_that_all_start_without_one_folders_mount_give_up_no_disk() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let nodes = cluster.storage_nodes();
    for name in ["segments", "catalog"] {
        cluster.wait_until_settled();
        for node in &nodes {
            cluster.dev(&format!("stop {}", node.name));
            std::fs::rename(node.data_dir.join(name), node.dir().join("volume")).unwrap();
        }
        nodes.iter().for_each(|node| _ = cluster.dev(&format!("start {} --no-wait", node.name)));
        for node in &nodes {
            let log = || std::fs::read_to_string(node.dir().join("keyfall.log")).unwrap();
            let waits = format!("/{name} has lost all its files, and");
            eventually("the node to wait", || log().contains(&waits).then_some(()));
        }
        for node in &nodes {
            cluster.dev(&format!("stop {} --kill", node.name));
            std::fs::remove_dir_all(node.data_dir.join(name)).unwrap();
            std::fs::rename(node.dir().join("volume"), node.data_dir.join(name)).unwrap();
        }
        cluster.dev("up");
        assert_filled(&client).await;
    }
    assert!(!cluster.run("audit list").contains("node-new-disk"));
}
