//! Nodes with several disks, which come and go while the processes run on.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;

use crate::common::{Cluster, eventually};
use crate::{assert_filled, assert_says, fill};

fn folders(cluster: &Cluster) -> Vec<PathBuf> {
    serde_json::from_value(cluster.json("dev nodes --dir .")[0]["disks"].take()).unwrap()
}

/// Of storage-1.
fn disk(cluster: &Cluster, number: usize) -> Value {
    cluster.json("node list")[0]["disks"][number].clone()
}

fn until_disk(cluster: &Cluster, number: usize, field: &str, value: impl Into<Value>) {
    let value = value.into();
    eventually(field, || (disk(cluster, number)[field] == value).then_some(()));
}

fn incarnations_and_pid(cluster: &Cluster) -> ([Value; 3], Option<i32>) {
    ([0, 1, 2].map(|number| disk(cluster, number)["incarnation"].take()), cluster.nodes()[0].pid)
}

#[tokio::test]
async fn a_lost_disk_blocks_the_proof_until_it_is_evicted_and_is_then_replaced() {
    let cluster = Cluster::up_with("--nodes 3 --disks 3");
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    cluster.wait_until_settled();
    let (lost, pid) = (&folders(&cluster)[2], cluster.nodes()[0].pid);
    fs::rename(lost, lost.with_extension("lost")).unwrap();
    until_disk(&cluster, 2, "up", false);
    assert_says(cluster.try_run("status"), 0, &["keyfall node evict storage-1/2"]);
    assert_says(cluster.try_run("status"), 0, &["3 of 3 up, but not all their disks"]);
    let nodes = cluster.run("node list");
    let row = nodes.lines().find(|line| line.starts_with("storage-1 ")).unwrap();
    assert!(row.contains("LACKS A DISK") && !row.contains("settling"), "{nodes}");
    cluster.run("key revoke acme --yes");
    assert_says(cluster.try_run("key destroy acme --yes"), 3, &["storage-1/2"]);
    assert_filled(&client).await;

    assert_says(cluster.try_run("node evict storage-1 --yes"), 3, &["too-few-nodes"]);
    assert_says(cluster.try_run("node abandon storage-1/1 --dry-run"), 3, &["node-up"]);
    cluster.run("node abandon storage-1/2 --dry-run");
    cluster.run("node evict storage-1/2 --yes --wait");
    cluster.run("key destroy acme --yes --wait");
    let certificate = cluster.json("certificate show acme").to_string();
    assert!(certificate.contains("storage-3/2") && certificate.contains("storage-1/2"));
    let destroyed = "certificate disk-destroyed --all --node storage-1 --statement Wiped --yes";
    assert_says(cluster.try_run(destroyed), 1, &["name a disk as the certificate does"]);

    fs::create_dir(lost).unwrap();
    cluster.run("node resume storage-1/2");
    eventually("its groups", || (disk(&cluster, 2)["groups"] != 0).then_some(()));
    assert_eq!(incarnations_and_pid(&cluster), ([1, 1, 2].map(Value::from), pid));
    assert_filled(&client).await;
}

#[tokio::test]
async fn the_other_disks_serve_while_the_data_directory_is_gone() {
    let cluster = Cluster::up_with("--nodes 3 --disks 3");
    let clients = cluster.tenant("acme");
    fill(&clients[0]).await;
    let (first, pid) = (&folders(&cluster)[0], cluster.nodes()[0].pid);
    fs::rename(first, first.with_extension("away")).unwrap();
    until_disk(&cluster, 0, "up", false);
    assert!(disk(&cluster, 1)["up"] == true && disk(&cluster, 2)["up"] == true);
    assert_filled(&clients[1]).await;
    eventually("its files to be closed", || {
        let files = fs::read_dir(format!("/proc/{}/fd", pid.unwrap())).unwrap().flatten();
        let mut paths = files.filter_map(|file| fs::read_link(file.path()).ok());
        (!paths.any(|path| path.starts_with(first.with_extension("away")))).then_some(())
    });

    fs::rename(first.with_extension("away"), first).unwrap();
    cluster.wait_until_settled();
    assert_eq!(incarnations_and_pid(&cluster), ([1; 3].map(Value::from), pid));
    cluster.run("reprotect acme --yes");
    assert_filled(&clients[0]).await;
}

#[tokio::test]
async fn a_node_gains_disks_keeps_its_first_for_the_catalog_and_is_evicted_with_them_all() {
    let cluster = Cluster::up(4);
    let client = cluster.tenant("acme").remove(1);
    fill(&client).await;
    let node = cluster.nodes().remove(0);
    let plain = fs::read_to_string(node.config_path()).unwrap();
    let restart_with = |disks: &str| {
        cluster.dev("stop storage-1");
        let config = format!("catalog_only = true\n{plain}\n[disks]\n{disks}");
        fs::write(node.config_path(), config).unwrap();
        cluster.try_run("dev start storage-1 --dir .")
    };
    ["a", "b", "c"].iter().for_each(|dir| fs::create_dir(node.dir().join(dir)).unwrap());
    assert_says(restart_with("0 = 'a'"), 1, &["from 1 to 127"]);
    assert_says(restart_with("1 = 'a'\n2 = 'a/b'"), 1, &["overlaps"]);
    assert_says(restart_with("1 = 'a'\n2 = 'b'"), 0, &[]);
    until_disk(&cluster, 2, "up", true);
    until_disk(&cluster, 0, "groups", 0);
    assert_filled(&client).await;

    cluster.run("node evict storage-1 --yes --wait");
    assert!((0..3).all(|number| disk(&cluster, number)["state"] == "evicted"));
    restart_with("1 = 'a'\n2 = 'b'\n3 = 'c'");
    let log = || fs::read_to_string(node.dir().join("keyfall.log")).unwrap();
    eventually("the refusal", || log().contains("gets no new disk").then_some(()));
    assert_eq!(disk(&cluster, 3), Value::Null);
}

#[test]
fn a_disk_that_waits_for_an_order_is_not_called_broken_too() {
    let cluster = Cluster::up_with("--nodes 3 --disks 2");
    cluster.run("tenant create acme");
    for node in &cluster.storage_nodes()[..2] {
        cluster.wait_until_settled();
        cluster.dev(&format!("stop {}", node.name));
        let config = fs::read_to_string(node.config_path()).unwrap();
        let elsewhere = config.replace("data_dir = \"data\"", "data_dir = \"other\"");
        assert_ne!(elsewhere, config);
        fs::write(node.config_path(), elsewhere).unwrap();
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    eventually("the refusal beside a disk that runs", || {
        let disks = cluster.json("node list")[1]["disks"].take();
        let is_alone = disks[0]["up"] == false && disks[1]["up"] == true;
        (is_alone && !cluster.problems("other-disk").is_empty()).then_some(())
    });
    assert_eq!(cluster.problems("disk-down"), [""; 0]);
}
