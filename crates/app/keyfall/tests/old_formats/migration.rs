//! What `keyfall migrate` does for a fixture, and what a node does without it.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use keyfall_testing::files_under;
use keyfall_types::FormatVersion;

use crate::common::{Cluster, Node, eventually};
use crate::{BUCKET, body, fixtures_dir, read_objects, unpack, unpack_as_is};

fn contents(node: &Node) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = files_under(&node.data_dir).into_iter();
    files.map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

/// Kills the command ever later, until one run ends by itself.
pub fn migrate_with_kills(cluster: &Cluster) {
    let mut delay = Duration::from_millis(1);
    loop {
        let mut run = cluster.command("migrate --dir .").stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(delay);
        run.kill().unwrap();
        match run.wait().unwrap().code() {
            None => delay = delay.mul_f64(1.1),
            Some(code) => return assert_eq!(code, 0),
        }
    }
}

#[test]
fn a_node_of_an_old_format_asks_for_migration_and_changes_nothing() {
    for number in 1..FormatVersion::OLDEST.0 {
        let archive = format!("format-{number}.tar.{}", if number == 1 { "gz" } else { "xz" });
        let cluster = unpack_as_is(&fixtures_dir().join(&archive));
        for node in [&cluster.key_nodes()[0], &cluster.storage_nodes()[0]] {
            let (before, config) = (contents(node), node.config_path());
            let (code, said) = cluster.try_run(&format!("server --config {}", config.display()));
            assert!(code == 1 && said.contains("keyfall migrate"), "{archive}, {code}: {said}");
            assert!(contents(node) == before, "{archive}: {} changed its files", node.name);
        }
    }
}

#[test]
fn hosts_migrate_one_at_a_time_and_a_running_node_is_refused() {
    let cluster = unpack_as_is(&fixtures_dir().join("format-1.tar.gz"));
    let migrates = |name: &str| {
        cluster.json(&format!("migrate --node nodes/{name}/keyfall.toml"))[0]["migrated"] == true
    };
    for node in cluster.nodes() {
        assert!(migrates(&node.name) && !migrates(&node.name));
        cluster.dev(&format!("start {} --no-wait", node.name));
        let (code, said) = cluster.try_run("migrate --dir .");
        assert!(code == 3 && said.contains("is running"), "{code}: {said}");
    }
    cluster.dev("up");
    assert_eq!(cluster.key_states("paused"), ["revoked", "active"]);
    // No later start has to replay an entry of the old format.
    for node in cluster.key_nodes() {
        let checkpoint = node.data_dir.join("control/1/state");
        let version =
            || u16::from_le_bytes(fs::read(&checkpoint).unwrap()[4..6].try_into().unwrap());
        // A file has the lowest version that loses nothing, and every risen state needs this one.
        eventually("a checkpoint", || (version() >= FormatVersion::V6.0).then_some(()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migrated_cluster_waits_for_no_absent_node_and_takes_it_back_once_it_is_migrated() {
    const ABSENT: &str = "storage-3";
    let cluster = unpack_as_is(&fixtures_dir().join("format-5.tar.xz"));
    let migrate = |name: &str| cluster.run(&format!("migrate --node nodes/{name}/keyfall.toml"));
    for node in cluster.nodes().iter().filter(|node| node.name != ABSENT) {
        migrate(&node.name);
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    ["storage-1", "storage-2"].iter().for_each(|name| _ = cluster.dev(&format!("start {name}")));
    assert_eq!(cluster.json("status")["format"], FormatVersion::NEWEST.0);
    let client = cluster.tenant("finished").remove(0);
    cluster.run("key revoke finished --yes");
    client.put_held(BUCKET, "between", body("while one is away")).await.unwrap();
    let objects = read_objects(&cluster).await;

    let (code, said) = cluster.try_run(&format!("server --config nodes/{ABSENT}/keyfall.toml"));
    assert!(code == 1 && said.contains("keyfall migrate"), "{code}: {said}");
    migrate(ABSENT);
    cluster.dev("up");
    cluster.run("key destroy finished --wait --yes");
    assert_eq!(read_objects(&cluster).await, objects);
    cluster.run("audit verify");
    for node in cluster.json("node list").as_array().unwrap() {
        assert_eq!(node["incarnation"], 1, "{node}");
    }
}

#[test]
fn the_previous_format_needs_no_migration() {
    let cluster = unpack_as_is(&fixtures_dir().join("format-7.tar.xz"));
    let before: Vec<_> = cluster.nodes().iter().map(contents).collect();
    let reports = cluster.json("migrate --dir .");
    assert!(reports.as_array().unwrap().iter().all(|it| it["migrated"] == false), "{reports}");
    assert!(cluster.nodes().iter().map(contents).eq(before));
}

#[test]
fn an_offline_backup_of_an_old_format_replaces_no_other() {
    let (cluster, _) = unpack(&fixtures_dir().join("format-3.tar.xz"));
    let create = |folder: &str| {
        format!("backup create {folder} --node nodes/key-1/keyfall.toml --backup-key backup.key")
    };
    let state = || fs::read(cluster.dir().join("backup/control.state")).unwrap();
    let before = state();
    let (code, said) = cluster.try_run(&format!("{} --offline", create("backup")));
    assert!(code == 1 && said.contains("too old to show") && state() == before, "{code}: {said}");
    cluster.run(&format!("{} --offline", create("another")));
    cluster.dev("up");
    cluster.run(&create("backup"));
}
