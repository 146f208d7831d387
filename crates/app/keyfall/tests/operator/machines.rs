//! Replacing machines and disks.

use std::fs;

use keyfall_node::NodeConfig;

use crate::common::{Cluster, Node, eventually};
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

/// Each waits for the others.
fn start_together(cluster: &Cluster, nodes: &[Node]) {
    std::thread::scope(|scope| {
        for node in nodes {
            scope.spawn(|| cluster.dev(&format!("start {}", node.name)));
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn most_storage_nodes_start_once_without_their_disks_and_nothing_is_lost() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let unmounted = &cluster.storage_nodes()[1..];
    for node in unmounted {
        cluster.dev(&format!("stop {} --kill", node.name));
        fs::rename(&node.data_dir, cluster.dir().join(&node.name)).unwrap();
    }
    start_together(&cluster, unmounted);
    // They take every copy, but count for nothing while the ranges wait for the disks.
    let copies = |node: &Node| {
        cluster.json(&format!("inspect {}", node.data_dir.display()))[0]["copies"].as_u64()
    };
    let all = copies(&cluster.storage_nodes()[0]).unwrap();
    eventually("the empty directories to be filled", || {
        unmounted.iter().all(|node| copies(node) >= Some(all)).then_some(())
    });
    for node in unmounted {
        cluster.dev(&format!("stop {}", node.name));
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::rename(cluster.dir().join(&node.name), &node.data_dir).unwrap();
    }
    start_together(&cluster, unmounted);
    cluster.wait_until_settled();
    assert_filled(&client).await;
    cluster.run("reprotect acme --yes");
    let outstanding = &cluster.json("certificate show acme").to_string();
    assert_eq!(outstanding.matches("ran on another disk").count(), 2, "{outstanding}");
}

/// An address in the cluster's block of ports that no node has.
fn unused_address(cluster: &Cluster, number: u16) -> String {
    let port = |node: &Node| NodeConfig::load(&node.config_path()).unwrap().listen.port();
    format!("127.0.0.1:{}", cluster.nodes().iter().map(port).min().unwrap() + 30 + number)
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_move_to_other_addresses_all_at_once_or_one_by_one() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let (nodes, voters) = (cluster.nodes(), cluster.key_nodes());
    cluster.dev("down");
    let unused: Vec<_> = (0..6).map(|number| unused_address(&cluster, number)).collect();
    let readdress = |node: &Node, number: usize, configs: &[Node]| {
        let old = NodeConfig::load(&node.config_path()).unwrap().advertise;
        for path in configs.iter().map(Node::config_path) {
            let text = fs::read_to_string(&path).unwrap().replace(&old, &unused[number]);
            fs::write(path, text).unwrap();
        }
    };
    voters.iter().zip(0..).for_each(|(voter, number)| readdress(voter, number, &nodes));
    start_together(&cluster, &nodes);
    cluster.wait_until_settled();

    // Now only the node's own config is corrected.
    for (voter, number) in voters.iter().zip(3..) {
        cluster.dev(&format!("stop {}", voter.name));
        readdress(voter, number, std::slice::from_ref(voter));
        cluster.dev(&format!("start {}", voter.name));
        cluster.wait_until_settled();
    }
    cluster.dev("down");
    start_together(&cluster, &nodes);
    cluster.wait_until_settled();
    assert_filled(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_node_has_no_ciphertext_and_no_certificate_lists_it() {
    let cluster = Cluster::up(4);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    assert_eq!(cluster.json("node drain storage-4 --wait")["state"], "drained");
    assert_eq!(cluster.json("inspect nodes/storage-4/data"), serde_json::json!([]));
    cluster.dev("stop storage-4");
    cluster.run("reprotect acme --yes");
    assert_eq!(cluster.json("certificate list acme")[0]["disks_outstanding"], 0);
    assert_filled(&client).await;
}

#[test]
fn control_refuses_a_token_that_was_used_or_whose_date_was_edited() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    let cluster = Cluster::up(3);
    cluster.run("node add late=127.0.0.1 --role key-learner --dir .");
    let token = cluster.run("node token late --valid-for 1ms --dir .");
    let json = BASE64_URL_SAFE_NO_PAD.decode(token.trim().strip_prefix("kfj1_").unwrap()).unwrap();
    let mut json: serde_json::Value = serde_json::from_slice(&json).unwrap();
    json["expires_at"] = "2999-01-01T00:00:00Z".into();
    json["bundle"]["config"]["data_dir"] = "data".into();
    cluster
        .run(&format!("join kfj1_{} --dir host", BASE64_URL_SAFE_NO_PAD.encode(json.to_string())));
    assert_says(cluster.try_run("server --config host/keyfall.toml"), 1, &["token expired"]);
    assert_eq!(keyfall_testing::files_under(&cluster.dir().join("host/data/keys")).len(), 0);

    let token = cluster.run("node token late --dir .");
    cluster.run(&format!("join {token} --dir host"));
    let mut node = cluster.command("server --config host/keyfall.toml").spawn().unwrap();
    let has_joined = || cluster.run("node list").contains("late").then_some(());
    let joined =
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| eventually("it", has_joined)));
    node.kill().and(node.wait()).unwrap();
    joined.unwrap();

    cluster.run(&format!("join {token} --dir thief"));
    std::fs::copy(
        cluster.dir().join("host/keyfall.toml"),
        cluster.dir().join("thief/keyfall.toml"),
    )
    .unwrap();
    assert_says(cluster.try_run("server --config thief/keyfall.toml"), 1, &["already used"]);
    assert_eq!(keyfall_testing::files_under(&cluster.dir().join("thief/data/keys")).len(), 0);
}

#[test]
fn a_voter_that_has_left_keeps_no_identity_to_sign_with_and_is_given_none() {
    let cluster = Cluster::up(3);
    let identity = cluster.dir().join("nodes/key-3/identity/node.pem");
    cluster.wait_until_settled();
    cluster.run("node drain key-3 --wait --yes");
    eventually("the erasure", || (!identity.try_exists().unwrap()).then_some(()));
    cluster.run("pki renew --dir .");
    cluster.run("admin-token add dana --dir .");
    assert!(!identity.try_exists().unwrap());
    assert_says(cluster.try_run("node token key-3 --dir ."), 1, &["has left"]);
    assert_says(cluster.try_run("server --config nodes/key-3/keyfall.toml"), 4, &["has left"]);
    let unit = include_str!("../../../../../deploy/keyfall.service");
    assert!(unit.lines().any(|line| line == "RestartPreventExitStatus=4"));
}

#[test]
fn a_learner_cannot_make_itself_a_voter() {
    let cluster = Cluster::up(3);
    cluster.run("node add late=127.0.0.1 --role key-learner --data-dir data --dir .");
    let config = cluster.dir().join("nodes/late/keyfall.toml");
    let promoted = fs::read_to_string(&config).unwrap().replace("key-learner", "key-voter");
    fs::write(&config, promoted).unwrap();
    let (_, said) = cluster.try_run("dev start late --dir .");
    assert!(!cluster.run("node list").contains("late"));
    assert!(said.contains("--role key"), "{said}");
}
