//! Backups that are cut short, damaged, or updated from a voter that is behind.

mod common;

use std::fs;
use std::path::{Path, PathBuf};

use common::{Cluster, Node, eventually, read, root_key, write};
use keyfall_s3_client::Client;
use keyfall_testing::files_under;

/// A cluster with one object, and its backup.
async fn backed_up() -> (Cluster, Vec<Client>, Vec<Node>) {
    let cluster = Cluster::up(3);
    let (s3, nodes) = (cluster.tenant("acme"), cluster.key_nodes());
    s3[0].create_bucket("data").await.unwrap();
    write(&s3[0], "first").await;
    cluster.wait_until_settled();
    update(&cluster, &nodes[0]);
    (cluster, s3, nodes)
}

fn backup(verb: &str, node: &Node) -> String {
    format!("backup {verb} backup --node {} --backup-key backup.key", node.config_path().display())
}

/// A voter may lag behind the newest key for a moment.
fn update(cluster: &Cluster, node: &Node) {
    let (code, said) = eventually("the node to have its keys", || {
        Some(cluster.try_run(&backup("create", node))).filter(|it| !it.1.contains("lacks a key"))
    });
    assert_eq!(code, 0, "{said}");
}

/// Returns the last voter's exit code and words.
fn restore_all(cluster: &Cluster, nodes: &[Node]) -> (i32, String) {
    cluster.dev("down");
    let restore = |node: &Node| {
        fs::remove_dir_all(&node.data_dir).unwrap();
        cluster.try_run(&backup("restore --control", node))
    };
    nodes.iter().map(restore).collect::<Vec<_>>().pop().unwrap()
}

/// The longest first.
fn chains(dir: &Path) -> Vec<PathBuf> {
    let mut files = files_under(&dir.join("audit"));
    files.retain(|file| file.extension().is_some_and(|it| it == "chain"));
    files.sort_by_key(|file| std::cmp::Reverse(file.metadata().unwrap().len()));
    files
}

fn change(file: &Path, how: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    how(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn flip_a_bit(file: &Path) {
    change(file, |bytes| {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
    });
}

fn snapshot(dir: &Path) -> std::collections::BTreeMap<PathBuf, Vec<u8>> {
    files_under(dir).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_is_behind_does_not_replace_a_newer_backup() {
    let (cluster, _, nodes) = backed_up().await;
    cluster.dev(&format!("stop {}", nodes[2].name));
    cluster.run("access-key add acme");
    update(&cluster, &nodes[0]);
    cluster.dev("down");
    let before = snapshot(&cluster.dir().join("backup"));
    let (code, said) = cluster.try_run(&backup("create --offline", &nodes[2]));
    assert!(code == 1 && said.contains("is newer"), "{code}: {said}");
    assert!(snapshot(&cluster.dir().join("backup")) == before);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offline_backup_refuses_a_strangers_volume() {
    let (cluster, _, nodes) = backed_up().await;
    cluster.dev("down");
    let (before, audit) =
        (snapshot(&cluster.dir().join("backup")), nodes[0].data_dir.join("audit"));
    fs::remove_dir_all(&audit).unwrap();
    fs::rename(nodes[1].data_dir.join("audit"), &audit).unwrap();
    for owner in [&nodes[1].name, "an unknown node"] {
        let (code, said) = cluster.try_run(&backup("create --offline", &nodes[0]));
        assert!(code != 0 && said.contains(&format!("holds the audit of {owner}")), "{said}");
        assert!(snapshot(&cluster.dir().join("backup")) == before);
        _ = fs::remove_file(audit.join("superblock"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_torn_append_to_the_audit_stops_neither_a_backup_nor_a_restore() {
    let (cluster, _, nodes) = backed_up().await;
    cluster.dev("down");
    let mut sound = snapshot(&nodes[0].data_dir.join("audit"));
    // The node fills that at its next start, and no backup has it.
    sound.get_mut(&nodes[0].data_dir.join("audit/superblock")).unwrap().clear();
    let tear = |dir: &Path| {
        chains(dir).iter().for_each(|chain| change(chain, |bytes| bytes.extend([0; 90])));
    };
    tear(&nodes[0].data_dir);
    cluster.run(&backup("create --offline", &nodes[0]));
    tear(&cluster.dir().join("backup"));
    fs::remove_dir_all(&nodes[0].data_dir).unwrap();
    cluster.run(&backup("restore --control", &nodes[0]));
    assert!(snapshot(&nodes[0].data_dir.join("audit")) == sound);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_update_that_ends_at_the_audit_leaves_a_backup_that_restores() {
    let (cluster, _, nodes) = backed_up().await;
    cluster.run("reprotect acme --without-backup --yes");
    cluster.wait_until_settled();
    let [audit, aside] = ["backup/audit", "aside"].map(|name| cluster.dir().join(name));
    let state = || fs::read(cluster.dir().join("backup/control.state")).unwrap();
    let before = state();
    fs::rename(&audit, &aside).unwrap();
    fs::write(&audit, "no folder").unwrap();
    assert_eq!(cluster.try_run(&backup("create", &nodes[0])).0, 1);
    fs::remove_file(&audit).unwrap();
    fs::rename(&aside, &audit).unwrap();
    assert!(state() == before);
    assert_eq!(cluster.json("backup list")[0]["holds_destroyed_keys"], true);
    let (code, said) = restore_all(&cluster, &nodes);
    assert_eq!(code, 0, "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_chain_is_mended_by_an_update_and_costs_a_restore_only_its_entries() {
    let (cluster, s3, nodes) = backed_up().await;
    let chain = chains(&cluster.dir().join("backup")).remove(0);
    let sound = fs::read(&chain).unwrap();
    flip_a_bit(&chain);
    update(&cluster, &nodes[0]);
    assert!(fs::read(&chain).unwrap().starts_with(&sound));

    flip_a_bit(&chain);
    let (code, said) = restore_all(&cluster, &nodes);
    let name = chain.file_stem().unwrap().to_str().unwrap();
    assert!(code == 1 && said.contains(name), "{code}: {said}");
    assert_eq!(chains(&nodes[0].data_dir).len(), chains(&cluster.dir().join("backup")).len());
    cluster.dev("up");
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_names_certified_entries_that_the_backup_lacks() {
    let (cluster, _, nodes) = backed_up().await;
    let head = cluster.json("reprotect acme --without-backup --yes").to_string();
    update(&cluster, &nodes[0]);
    let chain = chains(&cluster.dir().join("backup")).remove(0);
    let name = chain.file_stem().unwrap().to_str().unwrap();
    assert!(head.contains(name), "{head}");
    fs::remove_file(&chain).unwrap();
    let (code, said) = restore_all(&cluster, &nodes);
    assert!(code == 1 && said.contains(name), "{code}: {said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_files_that_were_never_written_do_not_make_the_backup_key_wrong() {
    let (cluster, _, nodes) = backed_up().await;
    let keys = cluster.dir().join("backup/keys");
    fs::remove_file(cluster.dir().join("backup/control.state")).unwrap();
    files_under(&keys).iter().for_each(|file| change(file, Vec::clear));
    update(&cluster, &nodes[0]);
    assert!(snapshot(&keys).values().all(|bytes| !bytes.is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_knows_what_an_offline_update_put_into_its_backup() {
    let (cluster, _, nodes) = backed_up().await;
    cluster.tenant("later");
    cluster.wait_until_settled();
    cluster.dev("down");
    cluster.run(&backup("create --offline", &nodes[0]));
    assert_eq!(restore_all(&cluster, &nodes).0, 0);
    cluster.dev("up");
    cluster.wait_until_settled();
    let certificate = cluster.json("reprotect later --without-backup --yes").to_string();
    assert!(certificate.contains("/backup: it holds"), "{certificate}");
    assert_eq!(cluster.json("backup list")[0]["holds_destroyed_keys"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_state_is_replaced_by_an_update_and_does_not_keep_the_keys_back() {
    let (cluster, s3, nodes) = backed_up().await;
    let state = cluster.dir().join("backup/control.state");
    flip_a_bit(&state);
    update(&cluster, &nodes[0]);

    flip_a_bit(&state);
    cluster.dev("down");
    for node in &nodes {
        fs::write(root_key(node), format!("keyfall-root-key-1 {}\n", "5c".repeat(32))).unwrap();
    }
    let (code, said) = cluster.try_run(&backup("restore", &nodes[0]));
    assert!(code == 1 && said.contains("keys are restored"), "{code}: {said}");
    cluster.dev("up");
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_refused_while_another_run_works_on_its_folder() {
    let (cluster, _, nodes) = backed_up().await;
    cluster.run("key rotate acme");
    let dir = cluster.dir().join("backup");
    let (before, other_run) = (snapshot(&dir), fs::File::open(&dir).unwrap());
    other_run.lock().unwrap();
    let (code, said) = cluster.try_run(&backup("create", &nodes[0]));
    assert!(code == 1 && said.contains("is at work in"), "{code}: {said}");
    assert!(snapshot(&dir) == before);
    other_run.unlock().unwrap();
    update(&cluster, &nodes[0]);
}
