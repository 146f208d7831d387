//! The manual's recovery procedures, step by step as it gives them. After each, every object reads
//! back and a job finishes. Those for backups, keys and credentials are beside their other tests.

mod common;

use std::fs;

use bytes::Bytes;
use common::{Cluster, Node, eventually};
use keyfall_s3_client::{Client, Method, Request};
use keyfall_testing::files_under;
use serde_json::Value;

const BUCKET: &str = "files";
/// Enough to be in nearly every placement group.
const OBJECTS: usize = 120;

fn body(number: usize) -> Bytes {
    vec![number as u8; 1000 + number].into()
}

/// Returns a client of each storage node, once every object has all its copies.
async fn fill(cluster: &Cluster) -> Vec<Client> {
    let clients = cluster.tenant("acme");
    clients[0].create_locked_bucket(BUCKET).await.unwrap();
    for (number, client) in (0..OBJECTS).zip(clients.iter().cycle()) {
        client.put_held(BUCKET, &number.to_string(), body(number)).await.unwrap();
    }
    eventually("every copy", || {
        (copies(cluster, &cluster.storage_nodes(), 1) >= 3 * OBJECTS).then_some(())
    });
    cluster.wait_until_settled();
    clients
}

fn copies(cluster: &Cluster, nodes: &[Node], key_version: u32) -> usize {
    let inspect = |node: &Node| cluster.json(&format!("inspect {}", node.data_dir.display()));
    let lines = nodes.iter().flat_map(|node| inspect(node).as_array().unwrap().clone());
    let wanted = lines.filter(|line| line["key_version"] == key_version);
    wanted.map(|line| line["copies"].as_u64().unwrap() as usize).sum()
}

async fn assert_all_read(client: &Client) {
    for number in 0..OBJECTS {
        assert_eq!(client.get(BUCKET, &number.to_string(), None).await.unwrap().body, body(number));
    }
}

async fn assert_recovered(cluster: &Cluster, client: &Client) {
    begin_job(cluster);
    assert_job_ends(cluster, client).await;
}

fn begin_job(cluster: &Cluster) {
    eventually("an order to be taken", || {
        (cluster.try_run("reprotect acme --again --no-wait --yes").0 == 0).then_some(())
    });
}

/// A job's proof needs every range, so the reads need no second try.
async fn assert_job_ends(cluster: &Cluster, client: &Client) {
    await_end_of_job(cluster);
    assert_all_read(client).await;
    cluster.run("audit verify");
}

fn await_end_of_job(cluster: &Cluster) {
    eventually("the job to end", || (cluster.json("status acme")["phase"] == "done").then_some(()));
}

fn await_blocker(cluster: &Cluster, kind: &str) -> Value {
    eventually(kind, || {
        let status = cluster.json("status acme");
        status["blockers"].as_array()?.iter().find(|blocker| blocker["kind"] == kind).cloned()
    })
}

fn start_on_an_empty_disk(cluster: &Cluster, name: &str) {
    fs::remove_dir_all(cluster.dir().join("nodes").join(name).join("data")).unwrap();
    cluster.dev(&format!("start {name}"));
}

/// Stores the object `lost`, damages all its copies, and begins a job. Returns the version's id.
async fn block_a_job(
    cluster: &Cluster,
    client: &Client,
    lock: fn(Request) -> Request,
) -> Option<String> {
    const SIZE: usize = 200_000;
    // So that the object has a file to itself on each node.
    cluster.run("key rotate acme");
    let nodes = cluster.storage_nodes();
    let lost = loop {
        let put = lock(Request::new(Method::PUT, BUCKET, "lost")).digested_body(vec![7; SIZE]);
        let put = client.send(put).await.unwrap().meta();
        if copies(cluster, &nodes, 2) > 0 {
            break put.version_id;
        }
    };
    eventually("its copies", || (copies(cluster, &nodes, 2) == 3).then_some(()));
    cluster.dev("down");
    let segments = nodes.iter().flat_map(|node| files_under(&node.data_dir.join("segments")));
    for file in segments.filter(|file| file.to_string_lossy().contains("-v2-")) {
        let mut bytes = fs::read(&file).unwrap();
        bytes[SIZE / 2] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    cluster.dev("up");

    cluster.run("reprotect acme --no-wait --yes");
    assert_eq!(await_blocker(cluster, "no-good-copy")["object"], "files/lost");
    lost
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_off_ends_the_job_and_keeps_the_version_and_its_compliance_lock() {
    let cluster = Cluster::up_with("--nodes 3");
    let client = fill(&cluster).await.remove(0);
    let retain = |put: Request| {
        put.header("x-amz-object-lock-mode", "COMPLIANCE")
            .header("x-amz-object-lock-retain-until-date", "2099-01-01T00:00:00Z")
    };
    let lost = block_a_job(&cluster, &client, retain).await;
    let found = cluster.json("key write-off acme --dry-run");
    assert_eq!(found["chunks"][0]["object"], "files/lost");
    assert!(!cluster.run("audit list acme").contains("write-off"));

    assert_eq!(cluster.json("key write-off acme --yes"), found);
    await_end_of_job(&cluster);
    let chunk = found["chunks"][0]["chunk"].as_str().unwrap();
    assert_eq!(cluster.json("certificate show acme")["written_off"][0]["chunks"][0], chunk);
    assert!(cluster.run("certificate show acme").contains("listed as written off"));
    let audit = cluster.run("audit list acme --json");
    assert!(audit.lines().any(|line| line.contains("write-off") && line.contains(chunk)));
    let version = lost.as_deref();
    client.head(BUCKET, "lost", version).await.unwrap();
    assert_eq!(client.delete(BUCKET, "lost", version).await.unwrap_err().code(), "AccessDenied");
    assert_eq!(client.get(BUCKET, "lost", version).await.unwrap_err().code(), "ServiceUnavailable");
    cluster.wait_until_settled();
    assert_recovered(&cluster, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_with_no_good_copy_is_named_and_its_deletion_ends_the_job() {
    let cluster = Cluster::up_with("--nodes 3 --set delete_grace=1s");
    let client = fill(&cluster).await.remove(0);
    let lost = block_a_job(&cluster, &client, Request::held).await;
    let refusal = client.get(BUCKET, "lost", lost.as_deref()).await.unwrap_err();
    assert_eq!(refusal.code(), "ServiceUnavailable");
    client.set_hold(BUCKET, "lost", lost.as_deref(), false).await.unwrap();
    client.delete(BUCKET, "lost", lost.as_deref()).await.unwrap();
    await_end_of_job(&cluster);
    assert_all_read(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_has_lost_two_disks_refills_from_the_third() {
    let cluster = Cluster::up_with("--nodes 5 --set lease=2s");
    let client = fill(&cluster).await.remove(4);
    cluster.dev("stop storage-1 --kill");
    cluster.dev("stop storage-2 --kill");
    start_on_an_empty_disk(&cluster, "storage-1");
    eventually("its lease to end", || {
        (cluster.json("status")["storage_nodes_up"] == 4).then_some(())
    });
    let (code, said) = cluster.try_run("node evict storage-2 --yes --json");
    assert!(code == 3 && said.contains("data-at-risk"), "{code}: {said}");
    start_on_an_empty_disk(&cluster, "storage-2");
    cluster.wait_until_settled();
    assert_recovered(&cluster, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_node_is_evicted_listed_as_outstanding_and_erased_when_it_returns() {
    let cluster = Cluster::up_with("--nodes 4 --set lease=2s");
    let client = fill(&cluster).await.remove(0);
    let dead = &cluster.storage_nodes()[3..];
    cluster.dev("stop storage-4 --kill");
    cluster.run("reprotect acme --no-wait --yes");
    assert_eq!(await_blocker(&cluster, "node-down")["node"], "storage-4");
    cluster.run("node evict storage-4 --yes");
    await_end_of_job(&cluster);
    assert_eq!(cluster.json("certificate show acme")["disks_outstanding"][0]["node"], "storage-4");
    assert!(copies(&cluster, dead, 1) > 0);

    cluster.dev("start storage-4");
    cluster.run("node resume storage-4");
    cluster.wait_until_settled();
    assert_eq!(copies(&cluster, dead, 1), 0);
    assert_recovered(&cluster, &client).await;
    assert_eq!(cluster.json("certificate show acme")["disks_outstanding"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_is_replaced_in_turn() {
    let cluster = Cluster::up(3);
    let client = fill(&cluster).await.remove(0);
    cluster.run("reprotect acme --yes");
    for node in cluster.nodes() {
        cluster.dev(&format!("stop {}", node.name));
        start_on_an_empty_disk(&cluster, &node.name);
        cluster.wait_until_settled();
    }
    assert_recovered(&cluster, &client).await;
    let audit = cluster.json_lines("audit list acme");
    assert!(audit.iter().any(|line| line["action"] == "revoke" && line["version"] == 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_that_all_stopped_go_on_once_the_lost_one_starts_on_an_empty_disk() {
    let cluster = Cluster::up(3);
    let client = fill(&cluster).await.remove(0);
    for node in cluster.key_nodes() {
        cluster.cut_power(&node.name);
    }
    cluster.dev("start key-1 --no-wait");
    cluster.dev("start key-2 --no-wait");
    start_on_an_empty_disk(&cluster, "key-3");
    assert_recovered(&cluster, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crashed_storage_node_skips_recovery_when_another_is_lost() {
    let cluster = Cluster::up(3);
    let client = fill(&cluster).await.remove(0);
    cluster.cut_power("storage-2");
    cluster.cut_power("storage-3");
    cluster.dev("start storage-2");
    let advises = || cluster.run("status").contains("keyfall node abandon storage-3");
    eventually("the advice", || advises().then_some(()));
    cluster.run("node skip-recovery storage-2 --yes");
    let listing =
        keyfall_testing::Polling { every_ms: 100, limit: std::time::Duration::from_secs(90) };
    listing.until("the ranges to serve", async || client.list(BUCKET, "").await.is_ok()).await;
    assert_all_read(&client).await;
    start_on_an_empty_disk(&cluster, "storage-3");
    cluster.wait_until_settled();
    assert_recovered(&cluster, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_voter_with_a_disk_gives_the_backup_that_restores_all() {
    let cluster = Cluster::up(3);
    let client = fill(&cluster).await.remove(0);
    cluster.run("reprotect acme --yes");
    cluster.wait_until_settled();
    let voters = cluster.key_nodes();
    voters.iter().for_each(|node| _ = cluster.dev(&format!("stop {} --kill", node.name)));
    cluster.dev("start key-1 --no-wait");
    let advises = || cluster.try_run("status").1.contains("keyfall backup create --offline");
    eventually("the advice", || advises().then_some(()));

    let backup = |verb: &str, node: &Node| {
        format!(
            "backup {verb} saved --node {} --backup-key saved.key",
            node.config_path().display()
        )
    };
    let (code, said) = cluster.try_run(&backup("create --offline", &voters[0]));
    assert!(code == 1 && said.contains("stop the node first"), "{code}: {said}");
    cluster.dev("down");
    cluster.run(&backup("create --offline", &voters[0]));
    for node in &voters {
        fs::remove_dir_all(&node.data_dir).unwrap();
        cluster.run(&backup("restore --control", node));
    }
    cluster.dev("up");
    assert_eq!(cluster.key_states("acme"), ["destroyed", "active"]);
    begin_job(&cluster);
    await_blocker(&cluster, "backup-needed");
    cluster.run(&backup("create", &voters[0]));
    assert_job_ends(&cluster, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_moves_to_another_host_and_an_empty_disk_still_finds_the_voters() {
    let cluster = Cluster::up(3);
    fill(&cluster).await;
    for node in cluster.nodes() {
        cluster.dev(&format!("stop {}", node.name));
        cluster.run(&format!("node move {} 127.75.70.2 --dir .", node.name));
        cluster.dev(&format!("start {}", node.name));
        cluster.wait_until_settled();
    }
    let statuses = cluster.json("pki status --dir .");
    assert!(statuses.as_array().unwrap().iter().all(|node| node["up"] == true), "{statuses}");
    cluster.dev("stop storage-1");
    start_on_an_empty_disk(&cluster, "storage-1");
    cluster.wait_until_settled();
    assert_recovered(&cluster, &cluster.tenant("acme")[0]).await;
}

#[test]
fn an_archive_with_entries_that_the_cluster_never_had_is_not_intact() {
    let [cluster, other] = [(); 2].map(|()| Cluster::up(3));
    for cluster in [&cluster, &other] {
        cluster.run("sweep pause --all");
        let config = cluster.key_nodes()[0].config_path();
        cluster.run(&format!("audit archive old --node {} --yes", config.display()));
        cluster.run("audit verify --archive old");
    }
    for file in keyfall_testing::files_under(&other.dir().join("old/audit")) {
        let copy = cluster.dir().join("old/audit").join(file.file_name().unwrap());
        if !copy.try_exists().unwrap() {
            std::fs::copy(&file, copy).unwrap();
        }
    }
    let (code, said) = cluster.try_run("audit verify --archive old");
    assert!(code == 1 && said.contains("added to the archive"), "{code}: {said}");
}

#[test]
fn a_voter_that_leaves_without_its_root_key_erases_its_keys_and_identity() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.wait_until_settled();
    let leaver = cluster.key_nodes().remove(2);
    let key_files = || {
        let files = keyfall_testing::files_under(&leaver.data_dir).into_iter();
        files.filter(|file| file.extension().is_some_and(|it| it == "key")).count()
    };
    assert!(key_files() > 0);
    std::fs::remove_file(common::root_key(&leaver)).unwrap();
    let evict = format!("node evict {} --yes", leaver.name);
    common::eventually("the eviction", || (cluster.try_run(&evict).0 == 0).then_some(()));

    let identity = leaver.dir().join("identity/node.pem");
    common::eventually("the erasure", || (!identity.try_exists().unwrap()).then_some(()));
    assert_eq!(key_files(), 0);
}

#[test]
fn an_archive_whose_last_copy_was_torn_is_listed_and_said_to_be_cut_short() {
    let cluster = Cluster::up(3);
    cluster.run("sweep pause --all");
    let config = cluster.key_nodes()[0].config_path();
    cluster.run(&format!("audit archive old --node {} --yes", config.display()));
    let whole = cluster.run("audit list --archive old");
    assert!(!whole.is_empty());
    for file in keyfall_testing::files_under(&cluster.dir().join("old/audit")) {
        let bytes = std::fs::read(&file).unwrap();
        if file.extension().is_some_and(|it| it == "chain") && !bytes.is_empty() {
            std::fs::write(file, [&bytes[..], &bytes[..3]].concat()).unwrap();
        }
    }
    let (code, said) = cluster.try_run("audit list --archive old");
    assert!(code == 1 && said.contains(&whole) && said.contains("cut short"), "{code}: {said}");
}
