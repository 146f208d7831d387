//! What a storage node is denied once an operator has evicted it.

use std::fs;
use std::time::Duration;

use keyfall_net::Net;
use keyfall_net::pki::Identity;
use keyfall_node::NodeConfig;
use keyfall_proto::keys::NodeSealingKey;
use keyfall_proto::lease::WatchView;
use keyfall_proto::view::ViewUpdate;
use keyfall_types::Revision;
use rustix::process::Signal;

use crate::common::{Cluster, Node, eventually};
use crate::{BUCKET, assert_filled, assert_says, audited, body, fill};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

fn state_of(cluster: &Cluster, name: &str) -> String {
    let nodes = cluster.json("node list");
    let node = nodes.as_array().unwrap().iter().find(|node| node["name"] == name).unwrap();
    node["state"].as_str().unwrap().into()
}

fn await_problem(cluster: &Cluster, kind: &str) -> String {
    eventually(kind, || {
        let status = cluster.json("status");
        let problem = status["problems"].as_array()?.iter().find(|it| it["kind"] == kind)?;
        Some(problem["advice"].as_str()?.into())
    })
}

/// How many voters give the holder of `node`'s identity its sealing key.
async fn voters_that_give_the_key(node: &Node) -> usize {
    let config = NodeConfig::load(&node.config_path()).unwrap();
    let dir = &config.identity_dir;
    let identity = Identity::load(&dir.join("node.pem"), &dir.join("ca.pem")).unwrap();
    let net = Net::listen(tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), identity);
    let mut count = 0;
    for voter in &config.key_nodes {
        net.set_address(voter.id, &voter.address);
        let update = net.call(voter.id, WatchView { have: Revision(0) }, CALL_TIMEOUT).await;
        let ViewUpdate::Whole(view) = &*update.unwrap().unwrap() else { panic!("a delta") };
        let asked = NodeSealingKey { fingerprint: view.credential_key.unwrap() };
        count += usize::from(net.call(voter.id, asked, CALL_TIMEOUT).await.unwrap().is_ok());
    }
    net.shutdown();
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_evicted_while_down_erases_its_catalog_once_that_is_safe_and_then_gets_no_key() {
    let cluster = Cluster::up(4);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let node = cluster.storage_nodes().remove(2);
    let (catalog, image) = (node.data_dir.join("catalog/1"), node.dir().join("image"));
    cluster.dev("stop storage-3");
    keyfall_testing::copy_dir(&node.data_dir, &image);
    cluster.run("node evict storage-3 --wait --yes");

    // With these down, no range has a majority, and its catalog may be the last one.
    for line in ["stop storage-2", "stop storage-4", "start storage-3"] {
        cluster.dev(line);
    }
    std::thread::sleep(Duration::from_secs(8));
    assert!(catalog.try_exists().unwrap());
    assert_eq!(voters_that_give_the_key(&node).await, 3);

    cluster.dev("up");
    assert_eq!(audited(&cluster, "cluster", "catalogs-erased"), "storage-3");
    assert!(!catalog.try_exists().unwrap());
    let polling = keyfall_testing::Polling { every_ms: 100, limit: Duration::from_secs(30) };
    polling.until("the refusals", async || voters_that_give_the_key(&node).await == 0).await;

    // An earlier disk stays as it is, until the operator takes the node back.
    cluster.dev("stop storage-3");
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::rename(image, &node.data_dir).unwrap();
    cluster.dev("start storage-3");
    assert!(await_problem(&cluster, "sealing-key-withheld").contains("node resume storage-3"));
    assert_eq!(voters_that_give_the_key(&node).await, 0);
    assert!(catalog.try_exists().unwrap());
    cluster.run("node resume storage-3");
    eventually("it to rejoin", || (state_of(&cluster, "storage-3") == "member").then_some(()));
    eventually("the erasure", || (!catalog.try_exists().unwrap()).then_some(()));
    assert_filled(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_eviction_says_which_ranges_wait_and_its_advice_ends_the_wait() {
    let cluster = Cluster::up(4);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    cluster.wait_until_settled();
    cluster.dev("stop storage-4");
    let evicting = cluster.try_run("node evict storage-3 --yes");
    let advice = "keyfall node evict storage-3 --share-names";
    assert_says(evicting, 0, &["RANGES WAIT", "Start storage-4", advice]);
    assert!(await_problem(&cluster, "names-withheld").contains(advice));

    cluster.run("node evict storage-3 --share-names --yes");
    assert_eq!(audited(&cluster, "admin", "evict-sharing-names"), "storage-3");
    assert!(!cluster.run("status").contains("names-withheld"));
    client.put(BUCKET, "0", body(0)).await.unwrap();
    assert_filled(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_eviction_that_would_stop_ranges_whose_voters_all_run_is_refused() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme").remove(0)).await;
    cluster.dev("add --count 3");
    // The ranges keep their three voters for as long as the new nodes cannot catch up.
    let added = ["storage-4", "storage-5", "storage-6"];
    added.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    let evict = |name| cluster.try_run(&format!("node evict {name} --yes"));
    assert_eq!(evict("storage-1").0, 0);
    let (second, third) = (evict("storage-2"), evict("storage-3"));
    assert_says(if second.0 == 0 { third } else { second }, 3, &["--share-names", "storage-1"]);

    added.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    assert_filled(&cluster.tenant("acme").remove(4)).await;
    for name in ["storage-1", "storage-2", "storage-3"] {
        cluster.run(&format!("node evict {name} --wait --yes"));
    }
    assert_filled(&cluster.tenant("acme").remove(4)).await;
}
