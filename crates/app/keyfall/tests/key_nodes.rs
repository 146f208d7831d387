//! Looking after the key nodes: root keys, backups, lost disks and crashes.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use common::{Cluster, Node, eventually, read, root_key, write};
use futures::StreamExt;
use keyfall_audit::copy_chains;
use keyfall_keys::{RootKeys, read_key_file};
use keyfall_proto::audit::ChainHead;
use keyfall_s3_client::{Client, Credentials, Endpoint, Method, Request};
use keyfall_testing::{copy_dir, files_under};
use rustix::process::Signal;
use serde_json::Value;

async fn with_an_object() -> (Cluster, Vec<Client>) {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme");
    s3[0].create_bucket("data").await.unwrap();
    write(&s3[0], "first").await;
    (cluster, s3)
}

fn lose_disk_and_root_key(node: &Node) {
    fs::remove_dir_all(&node.data_dir).unwrap();
    fs::remove_file(root_key(node)).unwrap();
}

fn backup(verb: &str, dir: &str, node: &Node) -> String {
    format!("backup {verb} {dir} --node {} --backup-key backup.key", node.config_path().display())
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_rotation_the_old_root_keys_open_nothing() {
    let (cluster, s3) = with_an_object().await;
    let nodes = cluster.key_nodes();
    let old_roots: Vec<_> =
        nodes.iter().map(|node| RootKeys::load(&root_key(node)).unwrap()).collect();
    let opened_by_old_roots = || {
        let files = files_under(cluster.dir()).into_iter().filter_map(|file| fs::read(file).ok());
        files
            .filter(|bytes| old_roots.iter().any(|root| read_key_file(bytes, root).is_ok()))
            .count()
    };
    assert!(opened_by_old_roots() > 0);
    cluster.run("root-key rotate");
    assert_eq!(opened_by_old_roots(), 0);
    read(&s3[1], "first").await;
    write(&s3[2], "second").await;
    let audit = cluster.json_lines("audit list");
    assert_eq!(audit.iter().filter(|line| line["action"] == "rotate-root-key").count(), 3);

    cluster.dev("down");
    cluster.dev("up");
    read(&s3[0], "second").await;
    cluster.dev(&format!("stop {}", nodes[2].name));
    let (code, said) = cluster.try_run("root-key rotate");
    assert!(code == 1 && said.contains("NOT ROTATED"), "{code}: {said}");
}

#[test]
fn a_rotation_of_root_keys_is_audited_though_its_command_is_interrupted() {
    let cluster = Cluster::up(3);
    let nodes = cluster.key_nodes();
    let path = root_key(&nodes[0]);
    let old = fs::read(&path).unwrap();
    // The answer waits for this one.
    cluster.signal(&nodes[2].name, Signal::STOP);
    let mut command = cluster.command("root-key rotate").stdout(Stdio::null()).spawn().unwrap();
    eventually("a new root key", || fs::read(&path).ok().filter(|new| *new != old));
    command.kill().unwrap();
    command.wait().unwrap();
    cluster.signal(&nodes[2].name, Signal::CONT);
    eventually("the rotation's audit entry", || {
        let audit = cluster.json_lines("audit list");
        audit.into_iter().find(|line| line["action"] == "rotate-root-key")
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_brings_back_lost_keys_but_no_destroyed_one() {
    let (cluster, s3) = with_an_object().await;
    let nodes = cluster.key_nodes();
    cluster.run(&backup("create", "old", &nodes[0]));
    copy_dir(&cluster.dir().join("old"), &cluster.dir().join("fresh"));
    cluster.run("reprotect acme --without-backup --yes");
    assert_eq!(cluster.json(&backup("create", "fresh", &nodes[0]))["erased_keys"], 1);
    let (code, said) = cluster.try_run(&backup("restore", "old", &nodes[1]));
    assert!(code == 1 && said.contains("stop the node first"), "{code}: {said}");

    cluster.dev("down");
    for node in &nodes {
        fs::remove_file(root_key(node)).unwrap();
        keyfall_keys::create_root_key(&root_key(node)).unwrap();
    }
    assert_eq!(cluster.json(&backup("restore", "old", &nodes[1]))["destroyed_keys"], 1);
    let has_first_version = |node: &Node| {
        let is_it = |file: &PathBuf| {
            let name = file.file_name().unwrap().to_string_lossy();
            name.contains("-1-")
                && !name.starts_with("0000000000000000")
                && !name.starts_with("ffffffffffffffff")
        };
        files_under(&node.data_dir.join("keys")).iter().any(is_it)
    };
    assert!(!has_first_version(&nodes[1]));
    cluster.run(&backup("restore", "fresh", &nodes[1]));
    // This node has lost its record of the destruction too, so only control can tell it.
    fs::remove_dir_all(nodes[2].data_dir.join("keys")).unwrap();
    cluster.run(&backup("restore", "old", &nodes[2]));
    assert!(has_first_version(&nodes[2]));
    cluster.dev("up");
    common::eventually("the erasure", || (!nodes.iter().any(has_first_version)).then_some(()));
    read(&s3[1], "first").await;
    write(&s3[2], "second").await;
    assert_eq!(cluster.key_states("acme")[0], "destroyed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_a_voter_that_missed_a_destruction_loses_that_key() {
    let (cluster, _) = with_an_object().await;
    let node = &cluster.key_nodes()[2];
    let (keys, stale_keys) = (node.data_dir.join("keys"), cluster.dir().join("stale-keys"));
    cluster.run("key revoke acme --yes");
    let create = backup("create", "backup", node);
    common::eventually("the new key", || (cluster.try_run(&create).0 == 0).then_some(()));
    cluster.dev(&format!("stop {}", node.name));
    copy_dir(&keys, &stale_keys);
    cluster.dev(&format!("start {}", node.name));
    cluster.run("key destroy acme --wait --yes");
    // This waits until the node has the certificate's audit entries.
    cluster.run(&backup("create", "other", node));

    cluster.dev(&format!("stop {}", node.name));
    fs::remove_dir_all(&keys).unwrap();
    fs::rename(stale_keys, keys).unwrap();
    assert_eq!(cluster.json(&create)["erased_keys"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_replaces_every_key_node() {
    let (cluster, s3) = with_an_object().await;
    let nodes = cluster.key_nodes();
    cluster.run("reprotect acme --yes");
    cluster.run(&backup("create", "backup", &nodes[0]));
    // The backup knows neither of these starts nor of this write.
    cluster.dev("down");
    cluster.dev("up");
    write(&s3[0], "second").await;

    for node in &nodes {
        cluster.dev(&format!("stop {} --kill", node.name));
        lose_disk_and_root_key(node);
    }
    cluster.dev("down");
    for node in &nodes {
        cluster.run(&format!("{} --control", backup("restore", "backup", node)));
    }
    cluster.dev("up");
    write(&s3[0], "third").await;
    assert_eq!(cluster.json("certificate show acme")["versions"][0]["version"], 1);
    cluster.run("audit verify");
    cluster.run("reprotect acme --without-backup --again --yes");
    assert_eq!(cluster.key_states("acme"), ["destroyed", "destroyed", "active"]);
    // The lost disks had the key that has just been destroyed.
    let not_scanned = cluster.json("certificate show acme")["not_scanned"].to_string();
    assert!(nodes.iter().all(|node| not_scanned.contains(&node.name)), "{not_scanned}");
    for key in ["first", "second", "third"] {
        read(&s3[1], key).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_waits_for_the_audit_entries_that_a_certificate_names() {
    let (cluster, _) = with_an_object().await;
    let nodes = cluster.key_nodes();
    // It gets the new key, but misses the certificate's entries.
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    cluster.dev(&format!("stop {}", nodes[2].name));
    cluster.run("sweep resume acme");
    cluster.run("key destroy acme --wait --yes");

    let mut command = cluster.command(&backup("create", "backup", &nodes[2]));
    let mut creating = command.stdout(Stdio::null()).spawn().unwrap();
    // The keys are copied just before the audit.
    let keys = cluster.dir().join("backup/keys");
    common::eventually("the first key", || (!files_under(&keys).is_empty()).then_some(()));
    cluster.dev(&format!("start {}", nodes[2].name));
    assert!(creating.wait().unwrap().success());

    let held = copy_chains(&cluster.dir().join("backup"), &cluster.dir().join("counted"), &[])
        .unwrap()
        .entries;
    let heads = cluster.json("certificate show acme")["audit_heads"].clone();
    let heads: Vec<ChainHead> = serde_json::from_value(heads).unwrap();
    assert!(!heads.is_empty());
    assert!(heads.iter().all(|head| held[&head.chain] >= head.entries), "{held:?} {heads:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_5_every_written_chunk_keeps_its_key_while_key_nodes_crash_and_lose_disks() {
    let (cluster, s3) = with_an_object().await;
    let done = AtomicBool::new(false);
    let runtime = tokio::runtime::Handle::current();
    let rotate_and_write = || {
        let keys = (0..).map(|number| format!("key{number}"));
        let written = keys.take_while(|_| !done.load(Ordering::Relaxed)).inspect(|key| {
            cluster.run("key rotate acme");
            runtime.block_on(write(&s3[0], key));
        });
        written.collect::<Vec<_>>()
    };
    let harm = || {
        for (turn, node) in cluster.key_nodes().iter().cycle().take(6).enumerate() {
            cluster.dev(&format!("stop {} --kill", node.name));
            if turn % 2 == 1 {
                fs::remove_dir_all(&node.data_dir).unwrap();
            }
            cluster.dev(&format!("start {}", node.name));
            cluster.wait_until_settled();
        }
    };
    let written = std::thread::scope(|scope| {
        let (writer, harmed) = (scope.spawn(rotate_and_write), scope.spawn(harm).join());
        done.store(true, Ordering::Relaxed);
        harmed.and(writer.join()).unwrap()
    });
    cluster.dev("down");
    cluster.dev("up");
    assert!(!written.is_empty());
    for key in &written {
        read(&s3[1], key).await;
    }
    cluster.run("audit verify");
}

/// The calls that the key nodes have taken, from their metrics.
async fn key_calls(cluster: &Cluster) -> u64 {
    let ca = fs::read(cluster.dir().join("ca.pem")).unwrap();
    let mut calls = 0;
    for node in cluster.key_nodes() {
        let admin = Client::new(
            Endpoint::with_ca(&node.admin_url, Some(&ca)).unwrap(),
            Credentials::new("", ""),
        );
        let page = admin.send(Request::new(Method::GET, "metrics", "")).await.unwrap().body;
        let mut lines = std::str::from_utf8(&page).unwrap().lines();
        let count = lines.find_map(|line| line.strip_prefix("keyfall_key_calls_total "));
        calls += count.unwrap().parse::<u64>().unwrap();
    }
    calls
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_need_few_key_calls_and_a_listing_none() {
    let (cluster, s3) = with_an_object().await;
    let s3 = &s3[0];
    let writes = (0..999).map(|number| async move { write(s3, &number.to_string()).await });
    futures::stream::iter(writes).buffer_unordered(32).count().await;
    let for_writes = key_calls(&cluster).await;
    assert!(for_writes < 250, "{for_writes} calls for 1,000 writes");
    // A restart ends every refill that is under way, and empties every cache.
    cluster.dev("down");
    cluster.dev("up");
    s3.list("data", "none").await.expect("the first request fetches the access key's secret");
    let before = key_calls(&cluster).await;
    assert_eq!(s3.list("data", "").await.unwrap().len(), 1000);
    // The fetch of the secret may have been hedged to the two other key nodes.
    assert!(key_calls(&cluster).await <= before + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_archive_or_backup_rests_on_files_that_the_key_nodes_erase() {
    let (cluster, _) = with_an_object().await;
    let nodes = cluster.key_nodes();
    let (config, before) = (nodes[0].config_path(), cluster.json_lines("audit list acme"));
    std::os::unix::fs::symlink(&nodes[0].data_dir, cluster.dir().join("link")).unwrap();
    let (config, other) = (config.display(), nodes[1].data_dir.display());
    let slips = [
        format!("audit archive link --node {config} --yes"),
        format!("audit archive {other} --node {config} --yes"),
        format!("backup create new --node {config} --backup-key {}", root_key(&nodes[0]).display()),
    ];
    let outcomes = slips.map(|slip| cluster.try_run(&slip));
    let after = cluster.json_lines("audit list acme");
    assert!(!before.is_empty() && before.iter().all(|line| after.contains(line)), "{outcomes:#?}");
    assert!(
        outcomes.iter().all(|(code, said)| *code != 0 && said.contains("apart")),
        "{outcomes:#?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_control_that_was_restored_does_not_overwrite_the_state_in_a_newer_backup() {
    let (cluster, _) = with_an_object().await;
    let (nodes, newer) = (cluster.key_nodes(), cluster.dir().join("new/control.state"));
    let create = |dir| {
        let line = backup("create", dir, &nodes[0]);
        eventually("the backup", || (cluster.try_run(&line).0 == 0).then_some(()));
    };
    create("old");
    cluster.run("key rotate acme");
    create("new");
    let state = fs::read(&newer).unwrap();
    cluster.dev("down");
    for node in &nodes {
        lose_disk_and_root_key(node);
        cluster.run(&format!("{} --control", backup("restore", "old", node)));
    }
    cluster.dev("up");
    eventually("the recall", || (cluster.key_states("acme").len() == 2).then_some(()));
    let (code, said) = cluster.try_run(&backup("create", "new", &nodes[0]));
    assert!(code == 1 && fs::read(&newer).unwrap() == state, "{code}: {said}");

    cluster.dev(&format!("stop {}", nodes[0].name));
    cluster.run(&backup("restore", "new", &nodes[0]));
    cluster.dev(&format!("start {}", nodes[0].name));
    create("new");
    let files = files_under(&cluster.dir().join("new"));
    assert!(files.iter().any(|file| *file != newer && fs::read(file).unwrap() == state));
}

#[test]
fn a_voter_that_has_left_erases_its_keys_and_identity_though_its_root_key_hangs() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.wait_until_settled();
    let leaver = cluster.key_nodes().remove(2);
    let has_keys = || {
        let files = keyfall_testing::files_under(&leaver.data_dir);
        files.iter().any(|file| file.extension().is_some_and(|it| it == "key"))
    };
    assert!(has_keys());
    cluster.dev(&format!("stop {}", leaver.name));
    let evict = format!("node evict {} --yes", leaver.name);
    common::eventually("the eviction", || (cluster.try_run(&evict).0 == 0).then_some(()));
    // Opening a pipe that nobody writes to never returns.
    let root_key = common::root_key(&leaver);
    std::fs::remove_file(&root_key).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &root_key, rustix::fs::Mode::RWXU).unwrap();
    cluster.dev(&format!("start {} --no-wait", leaver.name));

    let identity = leaver.dir().join("identity/node.pem");
    common::eventually("the erasure", || (!identity.try_exists().unwrap()).then_some(()));
    assert!(!has_keys());
}

/// Puts an empty folder in the place of the node's keys, and returns where those are now.
fn swap_keys(node: &Node) -> PathBuf {
    let (keys, volume) = (node.data_dir.join("keys"), node.dir().join("volume"));
    fs::rename(&keys, &volume).unwrap();
    fs::create_dir(keys).unwrap();
    volume
}

fn put_keys_back(node: &Node, from: &Path) {
    fs::remove_dir_all(node.data_dir.join("keys")).unwrap();
    fs::rename(from, node.data_dir.join("keys")).unwrap();
}

/// The nodes whose disks the certificate of a new job lists.
fn outstanding_after_a_job(cluster: &Cluster) -> Vec<String> {
    cluster.wait_until_settled();
    cluster.run("reprotect acme --yes");
    let disks = cluster.json("certificate show acme")["disks_outstanding"].take();
    disks.as_array().unwrap().iter().map(|it| it["node"].as_str().unwrap().into()).collect()
}

fn has_lost_a_key(cluster: &Cluster) -> bool {
    cluster.try_run("status --json").1.contains("key-lost")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_lists_a_folder_of_keys_that_was_swapped() {
    let (cluster, s3) = with_an_object().await;
    let (nodes, copy) = (cluster.key_nodes(), cluster.dir().join("copy"));
    cluster.dev("stop key-1");
    copy_dir(&nodes[0].data_dir.join("keys"), &copy);
    cluster.dev("start key-1");
    assert_eq!(outstanding_after_a_job(&cluster), [""; 0]);

    cluster.dev("stop key-1 --kill");
    put_keys_back(&nodes[0], &copy);
    cluster.dev("start key-1");
    assert_eq!(outstanding_after_a_job(&cluster), ["key-1"], "an older copy");

    // Each job destroys a key that was made after the swap before.
    cluster.dev("stop key-2");
    swap_keys(&nodes[1]);
    cluster.dev("start key-2");
    assert!(outstanding_after_a_job(&cluster).contains(&"key-2".into()), "an empty one");

    cluster.signal("key-3", Signal::STOP);
    swap_keys(&nodes[2]);
    cluster.signal("key-3", Signal::CONT);
    assert!(outstanding_after_a_job(&cluster).contains(&"key-3".into()), "under a running node");

    // The next key may have been on its way to the former folder.
    outstanding_after_a_job(&cluster);
    assert_eq!(outstanding_after_a_job(&cluster), [""; 0]);
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_is_lost_when_every_voter_misses_its_folder_of_keys() {
    let (cluster, s3) = with_an_object().await;
    cluster.wait_until_settled();
    let nodes = cluster.key_nodes();
    let on_each = |verb: &str, option: &str| {
        nodes.iter().for_each(|node| _ = cluster.dev(&format!("{verb} {} {option}", node.name)));
    };
    let volumes: Vec<_> = nodes.iter().map(swap_keys).collect();
    on_each("stop", "--kill");
    on_each("start", "--no-wait");
    eventually("the loss", || has_lost_a_key(&cluster).then_some(()));

    on_each("stop", "--kill");
    nodes.iter().zip(&volumes).for_each(|(node, volume)| put_keys_back(node, volume));
    cluster.dev("up");
    assert_eq!(outstanding_after_a_job(&cluster).len(), 3);
    assert!(!has_lost_a_key(&cluster));
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_leaves_without_its_folder_of_keys_confirms_no_erasure() {
    let (cluster, _) = with_an_object().await;
    cluster.wait_until_settled();
    let leaver = cluster.key_nodes().remove(2);
    cluster.dev("stop key-3");
    eventually("the eviction", || (cluster.try_run("node evict key-3 --yes").0 == 0).then_some(()));
    swap_keys(&leaver);
    cluster.dev("start key-3 --no-wait");
    eventually("the erasure", || {
        (!leaver.dir().join("identity/node.pem").try_exists().unwrap()).then_some(())
    });
    cluster.run("reprotect acme --yes");
    assert_eq!(cluster.json("certificate show acme")["disks_outstanding"][0]["node"], "key-3");
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_voters_that_restart_together_vote_beside_a_lost_key_and_a_gone_voter() {
    let (cluster, s3) = with_an_object().await;
    let nodes = cluster.key_nodes();
    cluster.wait_until_settled();
    cluster.run(&backup("create", "old", &nodes[0]));
    let later = cluster.tenant("later");
    later[0].create_bucket("theirs").await.unwrap();
    later[0].put("theirs", "lost", "lost".into()).await.unwrap();
    cluster.dev("down");
    for node in &nodes[..2] {
        lose_disk_and_root_key(node);
        cluster.run(&format!("{} --control", backup("restore", "old", node)));
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    let skip = "node skip-recovery key-1";
    eventually("the advice", || cluster.try_run("status").1.contains(skip).then_some(()));
    cluster.run(&format!("{skip} --yes"));
    for node in cluster.storage_nodes() {
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    let have_voted = || {
        let listed: Value = serde_json::from_str(&cluster.try_run("node list --json").1).ok()?;
        let is_settled = |node: &Value| node["settled"] == true || node["name"] == "key-3";
        (listed.as_array()?.iter().all(is_settled) && has_lost_a_key(&cluster)).then_some(())
    };
    eventually("the restore", have_voted);

    nodes[..2].iter().for_each(|node| cluster.cut_power(&node.name));
    nodes[..2].iter().for_each(|node| _ = cluster.dev(&format!("start {} --no-wait", node.name)));
    eventually("a leader", have_voted);
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_key_holds_up_the_sweep_of_no_other_version() {
    let (cluster, s3) = with_an_object().await;
    let nodes = cluster.key_nodes();
    cluster.wait_until_settled();
    cluster.run(&backup("create", "old", &nodes[0]));
    cluster.run("key rotate acme");
    let holds = |node: &Node, version: u32| {
        let found = cluster.json(&format!("inspect {}", node.data_dir.display()));
        found.as_array().unwrap().iter().any(|it| it["key_version"] == version)
    };
    let storage = cluster.storage_nodes();
    while !storage.iter().all(|node| holds(node, 2)) {
        write(&s3[0], "lost").await;
    }
    cluster.dev("down");
    for node in &nodes {
        lose_disk_and_root_key(node);
        cluster.run(&format!("{} --control", backup("restore", "old", node)));
    }
    cluster.dev("up");
    eventually("the loss", || has_lost_a_key(&cluster).then_some(()));
    let order = "reprotect acme --without-backup --yes --no-wait";
    eventually("the order", || (cluster.try_run(order).0 == 0).then_some(()));

    eventually("the sweep", || (!storage.iter().any(|node| holds(node, 1))).then_some(()));
    assert!(storage.iter().all(|node| holds(node, 2)));
    read(&s3[1], "first").await;
}
