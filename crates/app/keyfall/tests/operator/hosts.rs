//! A join token is an identity only on the host that has used it.

use std::fs;
use std::time::Duration;

use keyfall_member::ReadMemory;
use keyfall_net::pki::{HostKey, Identity};
use keyfall_net::{Net, RpcError};
use keyfall_node::NodeConfig;
use keyfall_proto::lease::WatchView;
use keyfall_types::Revision;
use rustix::process::Signal;

use crate::common::{Cluster, eventually};
use crate::{assert_filled, assert_says, audited, fill};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Calls as `host`, which has joined with a token but runs no node.
async fn net_of(cluster: &Cluster, host: &str) -> (NodeConfig, Net) {
    let config = NodeConfig::load(&cluster.dir().join(host).join("keyfall.toml")).unwrap();
    let dir = &config.identity_dir;
    let identity = Identity::load(&dir.join("node.pem"), &dir.join("ca.pem")).unwrap();
    let identity = identity.with_host_key(HostKey::load(&dir.join("host.key")).unwrap());
    let net = Net::listen(tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), identity);
    (config, net)
}

/// What each voter says to a call from `host`.
async fn answers_to(cluster: &Cluster, host: &str) -> Vec<Option<RpcError>> {
    let (config, net) = net_of(cluster, host).await;
    let mut answers = Vec::new();
    for voter in &config.key_nodes {
        net.set_address(voter.id, &voter.address);
        answers.push(net.call(voter.id, WatchView { have: Revision(0) }, CALL_TIMEOUT).await.err());
    }
    net.shutdown();
    answers
}

async fn until_refused(cluster: &Cluster, host: &str) {
    let polling = keyfall_testing::Polling { every_ms: 100, limit: Duration::from_secs(30) };
    let refused = vec![Some(RpcError::OtherHost); 3];
    polling.until("the refusals", async || answers_to(cluster, host).await == refused).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_refuse_a_token_once_it_is_used_or_has_expired() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let token = cluster.run("node token storage-1 --dir .");
    cluster.run(&format!("join {token} --dir other"));
    assert_eq!(answers_to(&cluster, "other").await, [None, None, None], "it is still unused");

    cluster.run(&format!("join {token} --dir nodes/storage-1"));
    cluster.signal("storage-1", Signal::HUP);
    until_refused(&cluster, "other").await;

    let unused = cluster.run("node token storage-2 --valid-for 5s --dir .");
    cluster.run(&format!("join {unused} --dir late"));
    until_refused(&cluster, "late").await;
    assert_filled(&client).await;
    eventually("the audit", || {
        cluster.run("audit list --json").contains("expired join token").then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_from_tokens_outlast_their_deadlines_an_empty_disk_a_renewal_and_new_hosts() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let nodes = cluster.nodes();
    let deliver = |valid_for: &str| {
        for node in &nodes {
            let token =
                cluster.run(&format!("node token {} --valid-for {valid_for} --dir .", node.name));
            cluster.run(&format!("join {token} --dir nodes/{}", node.name));
        }
    };
    // No node is told of these tokens before they expire.
    deliver("3s");
    cluster.dev("down");
    std::thread::sleep(Duration::from_secs(3));
    fs::remove_dir_all(&cluster.storage_nodes()[2].data_dir).unwrap();
    cluster.dev("up");
    cluster.wait_until_settled();

    cluster.run("pki renew --dir .");
    deliver("1h");
    cluster.dev("reload");
    cluster.run("reprotect acme --yes");

    let earlier = cluster.dir().join("earlier");
    keyfall_testing::copy_dir(&nodes[0].dir().join("identity"), &earlier.join("identity"));
    fs::copy(nodes[0].config_path(), earlier.join("keyfall.toml")).unwrap();
    // A running node spends a delivered token a moment after its reload.
    let (host_key, aside) = (earlier.join("identity/host.key"), earlier.join("aside"));
    fs::rename(&host_key, &aside).unwrap();
    until_refused(&cluster, "earlier").await;
    fs::rename(&aside, &host_key).unwrap();
    assert_eq!(answers_to(&cluster, "earlier").await, [None, None, None]);

    // Every node takes its disk to a new host at once, so the voters start with outdated pins.
    cluster.dev("down");
    for node in &nodes {
        fs::remove_file(node.dir().join("identity/host.key")).unwrap();
    }
    deliver("2h");
    cluster.dev("up");
    cluster.wait_until_settled();
    assert_filled(&client).await;
    audited(&cluster, "cluster", "node-new-host");
    until_refused(&cluster, "earlier").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_storage_node_refuses_a_spent_token_before_it_has_heard_from_control() {
    let cluster = Cluster::up(3);
    let token = cluster.run("node token key-1 --dir .");
    cluster.run(&format!("join {token} --dir other"));
    cluster.run(&format!("join {token} --dir nodes/key-1"));
    cluster.signal("key-1", Signal::HUP);
    let polling = keyfall_testing::Polling { every_ms: 100, limit: Duration::from_secs(30) };
    let is_spent =
        async || answers_to(&cluster, "other").await.contains(&Some(RpcError::OtherHost));
    polling.until("a refusal", is_spent).await;
    // The order returns once each storage node has stored the view.
    cluster.tenant("acme");
    cluster.run("key revoke acme --yes");
    cluster.dev("down");
    cluster.dev("start storage-1 --no-wait");

    let (storage, own) = net_of(&cluster, "nodes/storage-1").await;
    let (id, read) = (own.me(), ReadMemory { known: Revision(0), offset: 0 });
    own.shutdown();
    let ask_as = async |host| {
        let (_, net) = net_of(&cluster, host).await;
        net.set_address(id, &storage.advertise);
        let refusal = net.call(id, read.clone(), CALL_TIMEOUT).await.err();
        net.shutdown();
        refusal
    };
    polling.until("its answer to the voter", async || ask_as("nodes/key-1").await.is_none()).await;
    assert_eq!(ask_as("other").await, Some(RpcError::OtherHost));
}

#[test]
fn a_voter_is_told_that_its_token_was_used_on_another_host() {
    let cluster = Cluster::up(3);
    let token = cluster.run("node token key-3 --dir .");
    cluster.dev("stop key-3");
    cluster.run(&format!("join {token} --dir nodes/key-3"));
    cluster.dev("start key-3");
    cluster.wait_until_settled();
    cluster.dev("stop key-3");
    cluster.run(&format!("join {token} --dir other"));
    assert_says(cluster.try_run("server --config other/keyfall.toml"), 1, &["already used"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn peers_refuse_a_token_that_a_host_used_which_cannot_write_its_key() {
    let cluster = Cluster::up(3);
    let token = cluster.run("node token storage-1 --dir .");
    cluster.dev("stop storage-1");
    cluster.run(&format!("join {token} --dir other"));
    cluster.run(&format!("join {token} --dir nodes/storage-1"));
    let key = cluster.dir().join("nodes/storage-1/identity/host.key");
    fs::remove_file(&key).unwrap();
    fs::create_dir(key.with_added_extension("draft")).unwrap();
    cluster.dev("start storage-1");
    cluster.wait_until_settled();
    assert!(!key.try_exists().unwrap(), "not set up");
    let is_served = answers_to(&cluster, "other").await.contains(&None);
    assert!(!is_served, "the voters send their view to another holder of the token");
    cluster.dev("stop storage-1");
    cluster.dev("start storage-1");
    cluster.wait_until_settled();
}
