//! What holds once `key revoke` has returned, and what destruction waits for.

mod common;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use common::{Cluster, Node, eventually};
use keyfall_disk::RealDisk;
use keyfall_net::pki::Identity;
use keyfall_net::{Net, Role, RpcError};
use keyfall_node::{NodeConfig, TRUST_FILE, identity_file};
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::keys::{AccessSecret, CustodianUnwrap, Envelope, KeyError, Purpose, Unwrap};
use keyfall_proto::store::{DropCopies, ReadChunk};
use keyfall_s3_client::{Client, Content};
use keyfall_store::{all_records, segments_dir};
use keyfall_types::{ChunkId, KeyVersion, NodeId, Revision};
use rustix::process::Signal;
use serde_json::Value;

const OBJECTS: usize = 12;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

fn body(key: &str) -> Bytes {
    Content::new(1, key, 0, 20_000).bytes()
}

async fn write_objects(s3: &Client, prefix: &str) {
    for key in (0..OBJECTS).map(|number| format!("{prefix}{number}")) {
        s3.put("data", &key, body(&key)).await.unwrap();
    }
}

async fn read_objects(s3: &Client, prefix: &str) {
    for key in (0..OBJECTS).map(|number| format!("{prefix}{number}")) {
        assert_eq!(s3.get("data", &key, None).await.unwrap().body, body(&key));
    }
}

/// A cluster whose tenant `acme` has objects `old0`, `old1` and so on, in three copies each.
async fn loaded(nodes: u16) -> (Cluster, Vec<Client>) {
    let cluster = Cluster::up(nodes);
    let s3 = cluster.tenant("acme");
    s3[0].create_bucket("data").await.unwrap();
    write_objects(&s3[0], "old").await;
    eventually("all copies", || (under_first_key(&cluster).len() == 3 * OBJECTS).then_some(()));
    (cluster, s3)
}

fn under_first_key(cluster: &Cluster) -> Vec<RecordHeader> {
    let read = |node: Node| {
        all_records(&RealDisk::read_only(&segments_dir(&node.data_dir)).unwrap(), None).unwrap()
    };
    let headers = cluster.storage_nodes().into_iter().flat_map(read).map(|record| record.header);
    headers.filter(|header| header.key_version == KeyVersion::FIRST).collect()
}

/// Calls the key nodes with one of a storage node's own identities.
async fn act_as(node: &Node, role: Role) -> (Net, Vec<NodeId>) {
    let config = NodeConfig::load(&node.config_path()).unwrap();
    let dir = &config.identity_dir;
    let identity = Identity::load(&dir.join(identity_file(role)), &dir.join(TRUST_FILE)).unwrap();
    let net = Net::listen(tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), identity);
    config.key_nodes.iter().for_each(|key_node| net.set_address(key_node.id, &key_node.address));
    (net, config.key_nodes.iter().map(|key_node| key_node.id).collect())
}

fn unwrap_of(header: &RecordHeader) -> Unwrap {
    let (tenant, chunk) = (header.owner.object.tenant, header.chunk.id);
    let envelope =
        Envelope { tenant, version: header.key_version, chunk, wrapped: header.wrapped_key };
    Unwrap { envelopes: vec![envelope], revision: Revision(0) }
}

fn released(audit: &[Value], purpose: &str) -> u64 {
    let matching = audit
        .iter()
        .filter(|line| line["action"] == "custodian-unwrap" && line["purpose"] == purpose);
    matching.map(|line| line["count"].as_u64().unwrap()).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_audited_custodian_can_use_a_revoked_key() {
    let (cluster, s3) = loaded(3).await;
    let copies = under_first_key(&cluster);
    let (gateway, key_nodes) = act_as(&cluster.storage_nodes()[0], Role::Storage).await;
    let routine = async |node| {
        gateway
            .call(node, unwrap_of(&copies[0]), CALL_TIMEOUT)
            .await
            .unwrap()
            .unwrap()
            .keys
            .remove(0)
    };
    routine(key_nodes[0]).await.unwrap();

    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    for &node in &key_nodes {
        assert_eq!(routine(node).await.unwrap_err(), KeyError::Revoked);
        let asked = CustodianUnwrap { unwrap: unwrap_of(&copies[0]), purpose: Purpose::Read };
        assert_eq!(gateway.call(node, asked, CALL_TIMEOUT).await.unwrap_err(), RpcError::Forbidden);
    }
    read_objects(&s3[1], "old").await;
    let audit = cluster.json_lines("audit list acme");
    let read = audit.iter().flat_map(|line| line["chunks"].as_array().unwrap());
    let read: BTreeSet<ChunkId> =
        read.map(|chunk| chunk.as_str().unwrap().parse().unwrap()).collect();
    assert_eq!(read, copies.iter().map(|header| header.chunk.id).collect());
    assert_eq!(released(&audit, "sweep"), 0);
    eventually("the six refusals", || {
        let refusals =
            cluster.json_lines("audit list").into_iter().filter(|line| line["action"] == "refused");
        (refusals.count() == 6).then_some(())
    });

    cluster.run("sweep resume acme");
    cluster.run("key destroy acme --wait --yes");
    let audit = cluster.json_lines("audit list acme");
    assert!(released(&audit, "sweep") >= copies.len() as u64);
    for action in ["revoke", "destroy"] {
        assert!(
            audit.iter().any(|line| line["action"] == action && line["version"] == 1),
            "{action}"
        );
    }
    let (custodian, _) = act_as(&cluster.storage_nodes()[0], Role::Custodian).await;
    for node in key_nodes {
        let asked = CustodianUnwrap { unwrap: unwrap_of(&copies[0]), purpose: Purpose::Read };
        let answer = custodian.call(node, asked, CALL_TIMEOUT).await.unwrap().unwrap();
        assert_eq!(answer.keys[0].clone().unwrap_err(), KeyError::Destroyed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_slept_through_the_revocation_stores_nothing_under_the_old_key() {
    // With three nodes the sleeper is a member of every group, so its own store is tried too.
    let (cluster, s3) = loaded(3).await;
    let sleeper = cluster.storage_nodes().remove(0).name;
    cluster.run("sweep pause acme");
    cluster.signal(&sleeper, Signal::STOP);
    let waiting: Vec<_> = (0..OBJECTS)
        .map(|number| (s3[0].clone().with_timeout(Duration::from_mins(1)), format!("late{number}")))
        .map(|(s3, key)| {
            tokio::spawn(async move { s3.put("data", &key, body(&key)).await.map(|_| key) })
        })
        .collect();
    cluster.run("key revoke acme --yes");
    cluster.signal(&sleeper, Signal::CONT);
    for write in waiting {
        // Without a lease it may refuse, but what it accepts must be there.
        if let Ok(key) = write.await.unwrap() {
            assert_eq!(s3[1].get("data", &key, None).await.unwrap().body, body(&key));
        }
    }
    cluster.wait_until_settled();
    write_objects(&s3[0], "new").await;
    assert_eq!(under_first_key(&cluster).len(), 3 * OBJECTS);
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_4_a_stopped_node_blocks_destruction_until_it_is_back() {
    let (cluster, s3) = loaded(5).await;
    let absent = cluster.storage_nodes().remove(4).name;
    cluster.dev(&format!("stop {absent}"));
    cluster.run("key revoke acme --yes");
    write_objects(&s3[1], "new").await;
    read_objects(&s3[2], "old").await;
    eventually("the other nodes' sweeps", || {
        let status = cluster.json("status acme");
        let blockers = status["blockers"].as_array().unwrap();
        let by_node: Vec<_> =
            blockers.iter().filter_map(|blocker| blocker["node"].as_str()).collect();
        (by_node == [&absent]).then_some(())
    });
    let (code, said) = cluster.try_run("key destroy acme --yes");
    assert!(code == 3 && said.contains(&absent), "{code}: {said}");
    assert_eq!(cluster.key_states("acme"), ["revoked", "active"]);

    cluster.dev(&format!("start {absent}"));
    cluster.run("key destroy acme --wait --yes");
    assert_eq!(cluster.key_states("acme"), ["destroyed", "active"]);
    assert_eq!(under_first_key(&cluster), []);
    read_objects(&s3[4], "old").await;
    read_objects(&s3[4], "new").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_others_take_no_call_from_a_stolen_node_that_cannot_be_evicted() {
    let (cluster, s3) = loaded(3).await;
    let (nodes, copy) = (cluster.storage_nodes(), under_first_key(&cluster).remove(0));
    let (holder, stolen) = (NodeConfig::load(&nodes[0].config_path()).unwrap(), &nodes[2]);
    let listed = cluster.json("node list");
    let listed = listed.as_array().unwrap().iter().find(|node| node["name"] == *holder.name);
    let holder_id = NodeId(listed.unwrap()["id"].as_u64().unwrap() as u32);
    cluster.dev(&format!("stop {}", stolen.name));
    let (thief, _) = act_as(stolen, Role::Storage).await;
    thief.set_address(holder_id, &holder.advertise);
    let read =
        ReadChunk { tenant: copy.owner.object.tenant, chunk: copy.chunk, fenced_versions: 1 };
    assert_eq!(thief.call(holder_id, read.clone(), CALL_TIMEOUT).await.err(), None);

    let report = format!("incident open --storage-node {} --yes", stolen.name);
    assert_eq!(cluster.try_run(&report).0, 3);
    let refused = Some(RpcError::Evicted);
    assert_eq!(thief.call(holder_id, read, CALL_TIMEOUT).await.err(), refused);
    let drop = DropCopies { chunks: vec![(copy.chunk.group, copy.chunk.id)] };
    assert_eq!(thief.call(holder_id, drop, CALL_TIMEOUT).await.err(), refused);
    write_objects(&s3[0], "new").await;

    cluster.run("incident waive shut-out --reason Needed --yes");
    cluster.dev(&format!("start {}", stolen.name));
    read_objects(&s3[2], "new").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_node_gets_no_key_and_no_data_until_it_is_a_member_again() {
    let (cluster, s3) = loaded(4).await;
    let nodes = cluster.storage_nodes();
    let (holder, evicted) = (NodeConfig::load(&nodes[0].config_path()).unwrap(), &nodes[3]);
    let listed = |name: &str| {
        let nodes = cluster.json("node list");
        nodes.as_array().unwrap().iter().find(|node| node["name"] == name).unwrap().clone()
    };
    let holder_id = NodeId(listed(&holder.name)["id"].as_u64().unwrap() as u32);
    cluster.dev(&format!("stop {}", evicted.name));
    cluster.run(&format!("node evict {} --wait --yes", evicted.name));
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");

    let copy = under_first_key(&cluster).remove(0);
    let (gateway, key_nodes) = act_as(evicted, Role::Storage).await;
    let (custodian, _) = act_as(evicted, Role::Custodian).await;
    let refused = Some(RpcError::Evicted);
    for node in key_nodes {
        assert_eq!(gateway.call(node, unwrap_of(&copy), CALL_TIMEOUT).await.err(), refused);
        let asked = AccessSecret { access_key: "any".into(), revision: Revision(0) };
        assert_eq!(gateway.call(node, asked, CALL_TIMEOUT).await.err(), refused);
        let asked = CustodianUnwrap { unwrap: unwrap_of(&copy), purpose: Purpose::Repair };
        assert_eq!(custodian.call(node, asked, CALL_TIMEOUT).await.err(), refused);
    }
    gateway.set_address(holder_id, &holder.advertise);
    let read =
        ReadChunk { tenant: copy.owner.object.tenant, chunk: copy.chunk, fenced_versions: 1 };
    assert_eq!(gateway.call(holder_id, read, CALL_TIMEOUT).await.err(), refused);
    let drop = DropCopies { chunks: vec![(copy.chunk.group, copy.chunk.id)] };
    assert_eq!(gateway.call(holder_id, drop, CALL_TIMEOUT).await.err(), refused);
    eventually("the nine refusals", || {
        let audit = cluster.json_lines("audit list");
        let refusals = audit.iter().filter(|line| line.to_string().contains("an evicted node"));
        (refusals.count() == 9).then_some(())
    });

    cluster.dev(&format!("start {} --no-wait", evicted.name));
    eventually("the erasure", || {
        let audit = cluster.json_lines("audit list");
        audit.iter().any(|line| line["action"] == "disk-erased").then_some(())
    });
    assert!(s3[3].get("data", "old0", None).await.is_err(), "an operator sent it away");
    cluster.run(&format!("node resume {}", evicted.name));
    eventually("the node to rejoin", || (listed(&evicted.name)["state"] == "member").then_some(()));
    cluster.run("sweep resume acme");
    cluster.run("key destroy acme --wait --yes");
    read_objects(&s3[3], "old").await;
}
