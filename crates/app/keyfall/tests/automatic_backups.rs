//! Backups that voters keep current by themselves.

mod common;

use std::fs;
use std::path::{Path, PathBuf};

use common::{Cluster, Node, eventually, read, root_key, write};
use keyfall_s3_client::Client;
use keyfall_testing::files_under;
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::Value;

/// A cluster with one object, whose voters each have a current backup in `backups`.
async fn backed_up() -> (Cluster, Vec<Client>, Vec<Node>) {
    let cluster = Cluster::up(3);
    let (s3, voters) = (cluster.tenant("acme"), cluster.key_nodes());
    s3[0].create_bucket("data").await.unwrap();
    write(&s3[0], "first").await;
    let key = cluster.run("backup public-key --backup-key backup.key");
    fs::create_dir(cluster.dir().join("backups")).unwrap();
    cluster.dev("down");
    for voter in &voters {
        let dir = cluster.dir().join("backups");
        let table = format!("\n[backup]\ndir = {dir:?}\npublic_key = {:?}\n", key.trim());
        edit_config(voter, |text| text + &table);
    }
    cluster.dev("up");
    wait_until_current(&cluster);
    (cluster, s3, voters)
}

fn edit_config(node: &Node, edit: impl FnOnce(String) -> String) {
    fs::write(node.config_path(), edit(fs::read_to_string(node.config_path()).unwrap())).unwrap();
}

fn folder(cluster: &Cluster, voter: &Node) -> PathBuf {
    cluster.dir().join("backups").join(&voter.name)
}

fn wait_until_current(cluster: &Cluster) {
    let is_current = |it: &&Value| it["lacks_keys"] == false && it["holds_destroyed_keys"] == false;
    eventually("three current backups", || {
        let backups = cluster.json("backup list");
        let current = backups.as_array()?.iter().filter(is_current);
        (current.filter(|it| it["automatic"] == true).count() == 3
            && cluster.problems("backup-failing").is_empty())
        .then_some(())
    });
}

fn wait_for_problem(cluster: &Cluster, kind: &str, words: &str) {
    eventually(words, || cluster.problems(kind).into_iter().find(|it| it.contains(words)));
}

fn has_key(dir: &Path, key: &Value) -> bool {
    let fingerprint = key["fingerprint"].as_str().unwrap();
    files_under(&dir.join("keys")).iter().any(|file| file.to_str().unwrap().contains(fingerprint))
}

fn restore_every_voter(cluster: &Cluster, dir: &Path, voters: &[Node]) {
    put_backup_on_voters(cluster, dir, voters);
    cluster.dev("up");
}

fn put_backup_on_voters(cluster: &Cluster, dir: &Path, voters: &[Node]) {
    for voter in voters {
        fs::remove_dir_all(&voter.data_dir).unwrap();
        fs::remove_file(root_key(voter)).unwrap();
        cluster.run(&format!(
            "backup restore {} --control --node {} --backup-key backup.key",
            dir.display(),
            voter.config_path().display()
        ));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_asks_for_no_backup_while_a_restore_waits_for_the_storage_nodes() {
    let (cluster, _, voters) = backed_up().await;
    cluster.dev("down");
    put_backup_on_voters(&cluster, &folder(&cluster, &voters[0]), &voters);
    voters.iter().for_each(|voter| _ = cluster.dev(&format!("start {} --no-wait", voter.name)));
    eventually("a leader", || (cluster.try_run("status").0 == 0).then_some(()));
    // Long enough for two updates to fail.
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    let said = cluster.run("status");
    assert!(!said.contains("[backup-") && !said.contains("backup create"), "{said}");
    cluster.dev("up");
    cluster.run("reprotect acme --yes");
    wait_until_current(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_job_and_a_rotation_every_key_node_is_lost_and_restored() {
    let (cluster, s3, voters) = backed_up().await;
    let [key, safe] = ["backup.key", "safe"].map(|name| cluster.dir().join(name));
    fs::rename(&key, &safe).unwrap();
    cluster.run("root-key rotate");
    cluster.run("reprotect acme --yes");
    write(&s3[0], "second").await;
    wait_until_current(&cluster);

    let (keys, certificate) =
        (cluster.json("key list acme"), cluster.json("certificate show acme"));
    for dir in voters.iter().map(|voter| folder(&cluster, voter)) {
        assert!(!has_key(&dir, &keys[0]) && has_key(&dir, &keys[1]));
        let names_it = |it: &Value| it.to_string().contains(dir.to_str().unwrap());
        assert!(names_it(&certificate), "{certificate}");
        eventually("the erasure's entry", || {
            let mut entries = cluster.json_lines("audit list").into_iter();
            entries.find(|it| it["action"] == "erase-from-backup" && names_it(it))
        });
    }
    let dir = folder(&cluster, &voters[1]);
    eventually("the certificate to be copied", || {
        keyfall_node::backup::load_control(&dir).ok()?.filter(|it| it.0.changes().uncertified == 0)
    });
    voters.iter().for_each(|voter| cluster.cut_power(&voter.name));
    cluster
        .storage_nodes()
        .iter()
        .for_each(|it| _ = cluster.dev(&format!("stop {} --kill", it.name)));
    fs::rename(&safe, &key).unwrap();
    restore_every_voter(&cluster, &dir, &voters);

    read(&s3[1], "first").await;
    read(&s3[2], "second").await;
    assert_eq!(cluster.key_states("acme"), ["destroyed", "active"]);
    cluster.run("certificate show acme");
    cluster.run("reprotect acme --yes");
    wait_until_current(&cluster);
    assert!(voters.iter().all(|voter| !has_key(&folder(&cluster, voter), &keys[1])));
    cluster.run("audit verify");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_waits_while_every_folder_hangs_and_says_so_until_an_admin_does_without() {
    let (cluster, s3, voters) = backed_up().await;
    cluster.dev("down");
    // A named pipe never opens while nobody has its other end.
    let pipes =
        Vec::from_iter(voters.iter().map(|it| folder(&cluster, it).join("control.state.draft")));
    pipes.iter().for_each(|pipe| mkfifoat(CWD, pipe, Mode::RWXU).unwrap());
    cluster.dev("up");
    cluster.run("reprotect acme --yes --no-wait");
    read(&s3[1], "first").await;
    eventually("each hang", || (cluster.problems("backup-failing").len() == 3).then_some(()));
    wait_for_problem(&cluster, "backup-failing", "takes too long");
    wait_for_problem(&cluster, "backup-needed", "updates take long");
    assert!(cluster.run("status acme").contains("backup-slow"));
    assert_eq!(cluster.key_states("acme"), ["revoked", "active"]);
    cluster.run("sweep resume acme --without-backup");
    cluster.run("reprotect acme --attach");
    wait_for_problem(&cluster, "backup-stale", "holds a destroyed key");

    cluster.dev("down");
    pipes.iter().for_each(|pipe| fs::remove_file(pipe).unwrap());
    cluster.dev("up");
    wait_until_current(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_gone_is_named_and_catches_up_and_mends_its_keys_once_it_is_back() {
    let (cluster, _, voters) = backed_up().await;
    let [mounted, away] = ["backups", "away"].map(|name| cluster.dir().join(name));
    cluster.dev("down");
    fs::rename(&mounted, &away).unwrap();
    cluster.dev("up");
    let (code, said) = cluster.try_run("reprotect acme --yes");
    assert!(code == 3 && said.contains("backup-needed"), "{code}: {said}");
    wait_for_problem(&cluster, "backup-needed", "No voter can update its backup");
    wait_for_problem(&cluster, "backup-failing", "mount or make it");
    wait_for_problem(&cluster, "no-backup", "No backup has the newest keys");
    fs::create_dir(&mounted).unwrap();
    wait_for_problem(&cluster, "backup-failing", "lacks the backup that was made there");
    assert_eq!(files_under(&mounted), [""; 0].map(PathBuf::from));

    let damaged = files_under(&away.join(&voters[0].name).join("keys"));
    damaged.iter().for_each(|file| fs::write(file, "damaged").unwrap());
    assert_eq!(cluster.key_states("acme"), ["revoked", "active"]);
    rustix::fs::renameat_with(CWD, &away, CWD, &mounted, rustix::fs::RenameFlags::EXCHANGE)
        .unwrap();
    eventually("the job's end", || (cluster.key_states("acme")[0] == "destroyed").then_some(()));
    wait_until_current(&cluster);
    let key = keyfall_keys::RootKeys::load(&cluster.dir().join("backup.key")).unwrap();
    let mended = files_under(&folder(&cluster, &voters[0]).join("keys"));
    assert_eq!(mended.len(), damaged.len());
    for file in mended {
        keyfall_keys::read_key_file(&fs::read(file).unwrap(), &key).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_that_were_restored_from_an_older_backup_spare_the_newer_one() {
    let (cluster, s3, voters) = backed_up().await;
    let node = format!("--node {} --backup-key backup.key", voters[0].config_path().display());
    cluster.run(&format!("backup create old {node}"));
    cluster.run("reprotect acme --yes");
    wait_until_current(&cluster);
    cluster.dev("down");
    let newer = folder(&cluster, &voters[0]);
    let before = common::volumes::contents(&newer);
    restore_every_voter(&cluster, Path::new("old"), &voters);
    eventually("each refusal", || {
        let refusals = cluster.problems("backup-failing").into_iter();
        (refusals.filter(|it| it.contains("control is older")).count() == 3).then_some(())
    });
    assert!(common::volumes::contents(&newer) == before);

    cluster.dev(&format!("stop {}", voters[0].name));
    cluster.run(&format!("backup restore {} {node}", newer.display()));
    cluster.dev(&format!("start {}", voters[0].name));
    cluster.run("key destroy acme --wait --yes");
    read(&s3[1], "first").await;
    wait_until_current(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_public_key_adds_nothing_to_a_folder() {
    let (cluster, _, voters) = backed_up().await;
    let [key, other] = ["backup", "other"]
        .map(|name| cluster.run(&format!("backup public-key --backup-key {name}.key")));
    cluster.dev(&format!("stop {}", voters[0].name));
    let before = common::volumes::contents(&folder(&cluster, &voters[0]));
    edit_config(&voters[0], |text| text.replace(key.trim(), other.trim()));
    cluster.dev(&format!("start {}", voters[0].name));
    cluster.run("key rotate acme");
    wait_for_problem(&cluster, "backup-failing", "is under another backup key");
    assert!(common::volumes::contents(&folder(&cluster, &voters[0])) == before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_key_is_checked_on_the_voters_folder_and_not_on_the_one_above() {
    let (cluster, _, voters) = backed_up().await;
    let (node, own) = (voters[0].config_path(), format!("backups/{}", voters[0].name));
    let create = |dir: &str, key: &str| {
        cluster
            .try_run(&format!("backup create {dir} --node {} --backup-key {key}", node.display()))
    };
    let (code, said) = create("backups", "wrong.key");
    assert!(code == 2 && said.contains(&own), "{code}: {said}");
    assert!(!cluster.dir().join("wrong.key").try_exists().unwrap());
    assert_eq!(cluster.json("backup list").as_array().unwrap().len(), 3);

    // The voter locks its folder while it updates it.
    let said =
        eventually("the update", || Some(create(&own, "backup.key")).filter(|it| it.0 == 0)).1;
    assert!(said.contains("keeps it current") && !said.contains("run this again"), "{said}");
}
