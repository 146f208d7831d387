//! The manual's procedures for backups and the audit, and the slips that they must survive.

mod common;

use std::fs;
use std::path::PathBuf;

use common::{Cluster, Node, eventually, read, root_key, write};
use keyfall_keys::{RootKeys, read_key_file};
use keyfall_s3_client::Client;
use keyfall_testing::files_under;
use serde_json::Value;

async fn with_an_object() -> (Cluster, Vec<Client>, Vec<Node>) {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme");
    s3[0].create_bucket("data").await.unwrap();
    write(&s3[0], "first").await;
    let nodes = cluster.key_nodes();
    (cluster, s3, nodes)
}

fn backup(verb: &str, dir: &str, node: &Node) -> String {
    format!("backup {verb} {dir} --node {} --backup-key backup.key", node.config_path().display())
}

/// A voter may lag behind the newest key for a moment.
fn create(cluster: &Cluster, dir: &str, node: &Node) {
    let line = backup("create", dir, node);
    eventually("the backup", || (cluster.try_run(&line).0 == 0).then_some(()));
}

fn contents(dir: PathBuf) -> Vec<Vec<u8>> {
    files_under(&dir).into_iter().map(|file| fs::read(file).unwrap()).collect()
}

fn restore_every_key_node(cluster: &Cluster, dir: &str, nodes: &[Node]) {
    cluster.dev("down");
    for node in nodes {
        fs::remove_dir_all(&node.data_dir).unwrap();
        fs::remove_file(root_key(node)).unwrap();
        cluster.run(&format!("{} --control", backup("restore", dir, node)));
    }
    cluster.dev("up");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_backup_revives_no_key_reuses_no_number_and_names_the_backup_that_is_needed() {
    let (cluster, s3, nodes) = with_an_object().await;
    create(&cluster, "old", &nodes[0]);
    cluster.run("reprotect acme --without-backup --yes");
    let later = cluster.tenant("later");
    later[0].create_bucket("data").await.unwrap();
    write(&later[0], "theirs").await;
    create(&cluster, "new", &nodes[0]);
    let real = cluster.json("key list acme")[1]["fingerprint"].as_str().unwrap().to_owned();

    assert!(!cluster.run("evidence export acme --out before").contains("restored"));
    restore_every_key_node(&cluster, "old", &nodes);
    assert_eq!(cluster.key_states("acme"), ["revoked", "active"]);
    let names_it = |advice: &String| advice.contains(&real);
    eventually("the advice", || cluster.problems("key-lost").into_iter().find(names_it));
    eventually("the revocation", || {
        (cluster.try_run("key revoke acme --yes").0 == 0).then_some(())
    });
    let keys = cluster.json("key list acme");
    assert_eq!((&keys[1]["fingerprint"], &keys[2]["version"]), (&real.clone().into(), &3.into()));
    let (code, said) = cluster.try_run("key destroy acme --yes");
    assert!(code == 3 && said.contains(&real), "{code}: {said}");
    cluster.try_run(&backup("create", "new", &nodes[0]));

    cluster.dev(&format!("stop {}", nodes[1].name));
    cluster.run(&backup("restore", "new", &nodes[1]));
    cluster.dev(&format!("start {}", nodes[1].name));
    eventually("the waiver", || {
        (cluster.try_run("sweep resume acme --without-backup").0 == 0).then_some(())
    });
    cluster.run("key destroy acme --wait --yes");
    assert_eq!(cluster.key_states("acme"), ["destroyed", "destroyed", "active"]);
    read(&s3[1], "first").await;
    cluster.run("access-key add later");
    read(&cluster.tenant("later")[1], "theirs").await;
    assert!(cluster.run("evidence export acme --out after").contains("have been restored"));
    assert_eq!(cluster.problems("key-lost"), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_a_voter_was_replaced_is_restored_as_status_advises() {
    for founder in ["key-2", "key-4"] {
        let (cluster, s3, nodes) = with_an_object().await;
        create(&cluster, "old", &nodes[1]);
        cluster.dev("add --role key");
        cluster.wait_until_settled();
        cluster.run("node evict key-1 --yes");
        cluster.dev("down");
        for node in &cluster.key_nodes()[1..] {
            fs::remove_dir_all(&node.data_dir).unwrap();
            cluster.run(&format!("{} --control", backup("restore", "old", node)));
            cluster.dev(&format!("start {} --no-wait", node.name));
        }
        let step = format!("node skip-recovery {founder}");
        let advises = |advice: &String| advice.contains("include key-1.") && advice.contains(&step);
        eventually("the advice", || cluster.problems("no-leader").into_iter().find(advises));
        // The runbook has this given to each waiting node.
        for name in [founder, "key-3"] {
            cluster.run(&format!("node skip-recovery {name} --yes"));
        }
        cluster
            .storage_nodes()
            .iter()
            .for_each(|node| _ = cluster.dev(&format!("start {}", node.name)));
        eventually("the eviction", || {
            (cluster.try_run("node evict key-1 --yes").0 == 0).then_some(())
        });
        let is_settled = |node: &Value| node["settled"] == true || node["name"] == "key-1";
        eventually("the voters", || {
            cluster.json("node list").as_array()?.iter().all(is_settled).then_some(())
        });
        cluster.dev(&format!("stop {founder} --kill"));
        cluster.run("reprotect acme --without-backup --yes");
        read(&s3[1], "first").await;
        let (code, said) = cluster.try_run("audit verify");
        let is_only_down = said.contains(&format!("copies on {founder} were not checked"));
        assert!(code == 3 && said.contains("intact") && is_only_down, "{code}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_left_alone_without_its_key() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "backup", &nodes[0]);
    let (key, before) = (cluster.dir().join("backup.key"), contents(cluster.dir().join("backup")));
    fs::remove_file(&key).unwrap();
    for has_another_key in [false, true] {
        let (code, said) = cluster.try_run(&backup("create", "backup", &nodes[0]));
        assert!(code == 1 && said.contains("opens no key"), "{code}: {said}");
        assert_eq!(key.try_exists().unwrap(), has_another_key);
        assert!(contents(cluster.dir().join("backup")) == before);
        keyfall_keys::create_root_key(&key).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backup_is_named_until_it_is_brought_up_to_date_or_forgotten() {
    let (cluster, _, nodes) = with_an_object().await;
    for dir in ["disk", "tape"] {
        create(&cluster, dir, &nodes[0]);
    }
    assert_eq!(cluster.problems("backup-stale"), [""; 0]);
    cluster.run("key rotate acme");
    assert!(cluster.problems("backup-stale")[0].contains("lacks a live key"));
    let not_scanned = cluster.json("reprotect acme --without-backup --yes").to_string();
    assert!(not_scanned.contains("/disk: it holds") && not_scanned.contains("/tape: it holds"));
    create(&cluster, "disk", &nodes[0]);
    let stale = cluster.problems("backup-stale");
    assert!(stale.len() == 1 && stale[0].contains("tape' holds a destroyed key"), "{stale:?}");
    let tape = cluster.json("backup list")[1]["place"].as_str().unwrap().to_owned();
    cluster.run(&format!("backup forget {tape}"));
    assert_eq!(cluster.problems("backup-stale"), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiver_of_the_backup_neither_fails_a_job_nor_is_lost_beside_an_open_one() {
    let (cluster, _, nodes) = with_an_object().await;
    cluster.run("admin-token add responder --role responder --dir .");
    let by_responder = "--config admin-responder.toml reprotect acme --without-backup --yes";
    let (code, said) = cluster.try_run(by_responder);
    assert!(code == 0 && said.contains("despite --without-backup"), "{said}");

    let beta = cluster.tenant("beta");
    beta[0].create_bucket("data").await.unwrap();
    write(&beta[0], "theirs").await;
    create(&cluster, "disk", &nodes[0]);
    let (code, said) = cluster.try_run(by_responder);
    assert!(code == 3 && said.contains("[backup-needed]"), "{said}");
    for order in ["key revoke acme --yes", "reprotect acme --again --no-wait --yes"] {
        let (code, said) = cluster.try_run(order);
        assert!(code == 0 && said.contains("[backup-needed]"), "{said}");
    }

    let (code, said) = cluster.try_run("reprotect acme beta --without-backup --yes");
    assert!(code == 3 && said.contains("[job-open]"), "{said}");
    cluster.run("reprotect acme beta --attach");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_does_not_stop_for_a_job_that_waits_for_a_backup() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "disk", &nodes[0]);
    let (code, said) = cluster.try_run("key rekey acme --yes");
    assert!(code == 3 && said.contains("[backup-needed]"), "{said}");
    cluster.run("tenant delete acme --yes");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_root_key_is_lost_gets_a_new_one_and_fetches_the_keys_again() {
    let (cluster, s3, nodes) = with_an_object().await;
    for node in &nodes {
        cluster.dev(&format!("stop {}", node.name));
        fs::write(root_key(node), format!("keyfall-root-key-1 {}\n", "7e".repeat(32))).unwrap();
        cluster.dev(&format!("start {}", node.name));
        cluster.wait_until_settled();
    }
    cluster.dev("down");
    cluster.dev("up");
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_entries_leave_the_key_nodes_and_can_still_be_read_and_checked() {
    let (cluster, _, nodes) = with_an_object().await;
    cluster.run("reprotect acme --yes");
    let before = cluster.json_lines("audit list acme");
    let chain = format!("{}.chain", before[0]["chain"].as_str().unwrap());
    cluster.dev(&format!("stop {}", nodes[2].name));
    cluster.run(&format!("audit archive old --node {} --yes", nodes[0].config_path().display()));
    cluster.dev(&format!("start {}", nodes[2].name));
    let has_it = |node: &Node| node.data_dir.join("audit").join(&chain).try_exists().unwrap();
    eventually("the erasure", || (!nodes.iter().any(has_it)).then_some(()));
    let archived = cluster.json_lines("audit list acme --archive old");
    assert!(before.iter().all(|line| archived.contains(line)), "{archived:?}");
    cluster.run("audit verify --archive old");
    cluster.run("reprotect acme --yes");
    cluster.run("audit verify");
    create(&cluster, "backup", &nodes[0]);
    assert!(cluster.json_lines("audit list").iter().any(|line| line["action"] == "audit-archive"));

    let file = cluster.dir().join("old/audit").join(&chain);
    let bytes = fs::read(&file).unwrap();
    let first_entry = u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize + 40;
    fs::write(&file, &bytes[..first_entry]).unwrap();
    let (code, said) = cluster.try_run("audit verify --archive old");
    assert!(code == 1 && said.contains("entry 2"), "{code}: {said}");
    fs::remove_file(file).unwrap();
    assert_eq!(cluster.try_run("audit verify --archive old").0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaked_key_is_traced_to_its_tenant_before_and_after_its_destruction() {
    let (cluster, _, nodes) = with_an_object().await;
    cluster.tenant("other");
    let fingerprint = cluster.json("key list acme")[0]["fingerprint"].as_str().unwrap().to_owned();
    let is_it = |file: &PathBuf| file.to_string_lossy().contains(&fingerprint);
    let files = || files_under(&nodes[0].data_dir.join("keys")).into_iter().find(is_it);
    let roots = RootKeys::load(&root_key(&nodes[0])).unwrap();
    let (_, key) =
        read_key_file(&fs::read(eventually("the file", files)).unwrap(), &roots).unwrap();
    fs::write(cluster.dir().join("leak"), hex::encode(key.0)).unwrap();
    cluster.run("backup public-key --backup-key found.key");
    for (file, wanted, advice) in [
        ("leak".into(), 0, "Next: keyfall reprotect acme"),
        (files().unwrap(), 0, "alone it exposes nothing"),
        (root_key(&nodes[0]), 1, "keyfall root-key rotate"),
        ("found.key".into(), 1, "holds a backup key"),
    ] {
        let (code, said) = cluster.try_run(&format!("key find --file {}", file.display()));
        assert!(code == wanted && said.contains(advice), "{code}: {said}");
    }
    for state in ["active", "destroyed"] {
        for how in [&fingerprint[..], "--file leak"] {
            let found = cluster.json(&format!("key find {how}"));
            let said = (&found["tenant"], &found["key"]["version"], &found["key"]["state"]);
            assert_eq!(said, (&"acme".into(), &1.into(), &state.into()));
        }
        cluster.run("reprotect acme --yes");
    }
    assert_eq!(cluster.try_run(&format!("key find {}", "0".repeat(32))).0, 1);
    assert_eq!(cluster.try_run("key find acme").0, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_an_incident_new_secrets_need_a_new_key_and_certificates_two_voters() {
    let (cluster, s3, nodes) = with_an_object().await;
    let roots = RootKeys::load(&root_key(&nodes[0])).unwrap();
    let keys = contents(nodes[0].data_dir.join("keys"));
    let copied: Vec<_> = keys.iter().filter_map(|file| read_key_file(file, &roots).ok()).collect();
    let first = cluster.json("tenant create acme");
    cluster.run("reprotect --all --yes");
    let later = cluster.json("access-key add acme");
    create(&cluster, "backup", &nodes[0]);
    let state = fs::read(cluster.dir().join("backup/control.state")).unwrap();
    let state = <keyfall_control::state::Backup as keyfall_disk::Format>::decode(&state).unwrap().0;
    let follows_from_the_copy = |credentials: &Value| {
        let id = credentials["access_key"].as_str().unwrap();
        let secret = |key| keyfall_crypto::derive_secret(key, id, &state.view.access_keys[id].salt);
        copied.iter().any(|(_, key)| secret(key) == credentials["secret_key"])
    };
    assert_eq!([first, later].each_ref().map(follows_from_the_copy), [true, false]);
    read(&s3[1], "first").await;

    cluster.dev(&format!("stop {}", nodes[2].name));
    let mut certificate = cluster.json("certificate show acme");
    let verify = |certificate: &Value| {
        fs::write(cluster.dir().join("certificate.json"), certificate.to_string()).unwrap();
        cluster.try_run("certificate verify certificate.json --ca ca.pem")
    };
    assert!(verify(&certificate).1.contains("the key nodes with ids"));
    certificate["signature"].as_object_mut().unwrap().remove("cosignatures").unwrap();
    let (code, said) = verify(&certificate);
    assert!(code == 1 && said.contains("signatures of 2"), "{code}: {said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_that_is_drained_erases_its_keys_and_its_root_key() {
    let (cluster, s3, nodes) = with_an_object().await;
    cluster.wait_until_settled();
    cluster.run(&format!("node drain {} --yes", nodes[2].name));
    let has =
        |action: &str| cluster.json_lines("audit list").iter().any(|line| line["action"] == action);
    eventually("the erasure", || {
        (has("keys-erased") && has("replace-credential-key")).then_some(())
    });
    let left = files_under(&nodes[2].data_dir.join("keys"));
    assert!(left.iter().all(|file| file.ends_with("roster") || file.ends_with("superblock")));
    assert!(!root_key(&nodes[2]).try_exists().unwrap());
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_versions_are_pruned_unless_data_is_under_them() {
    let (cluster, s3, _) = with_an_object().await;
    for _ in 0..3 {
        cluster.run("key rotate acme");
    }
    assert_eq!(cluster.json("key prune --all --yes")[0]["versions"], serde_json::json!([2, 3]));
    let pruned = ["retired", "destroyed", "destroyed", "retired", "active"];
    eventually("the destruction", || (cluster.key_states("acme") == pruned).then_some(()));
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_names_the_key_whose_file_is_damaged_and_fails() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "backup", &nodes[0]);
    let fingerprint = cluster.json("key list acme")[0]["fingerprint"].as_str().unwrap().to_owned();
    let is_it = |file: &PathBuf| file.to_string_lossy().contains(&fingerprint);
    fs::write(files_under(&cluster.dir().join("backup")).into_iter().find(is_it).unwrap(), "rot")
        .unwrap();
    cluster.dev("down");
    fs::remove_dir_all(&nodes[0].data_dir).unwrap();
    let (code, said) = cluster.try_run(&backup("restore --control", "backup", &nodes[0]));
    assert!(code == 1 && said.contains(&fingerprint), "{code}: {said}");
    assert!(!files_under(&nodes[0].data_dir.join("keys")).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_puts_no_key_beneath_a_volume_that_is_not_mounted() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "disk", &nodes[0]);
    cluster.dev("down");
    // A link to another device counts as a mount.
    let (keys, volume) =
        (nodes[0].data_dir.join("keys"), tempfile::tempdir_in("/dev/shm").unwrap());
    fs::remove_dir_all(&keys).unwrap();
    std::os::unix::fs::symlink(volume.path(), &keys).unwrap();
    cluster.run(&backup("restore", "disk", &nodes[0]));
    for (node, volume) in nodes.iter().zip(["keys", ""]) {
        let volume = node.data_dir.join(volume);
        fs::remove_dir_all(&volume).unwrap();
        fs::create_dir(&volume).unwrap();
        let (code, said) = cluster.try_run(&backup("restore", "disk", node));
        assert!(code == 1 && said.contains("mount"), "{code}: {said}");
        assert_eq!(files_under(&volume), [] as [PathBuf; 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_says_when_it_makes_its_key() {
    let (cluster, _, nodes) = with_an_object().await;
    for (dir, is_new) in [("first", true), ("second", false)] {
        let said = cluster.try_run(&backup("create", dir, &nodes[0])).1;
        assert_eq!(said.contains("Made a new backup key"), is_new, "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_not_mounted_is_not_called_current() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "disk", &nodes[0]);
    cluster.run("reprotect acme --without-backup --yes");
    fs::rename(cluster.dir().join("disk"), cluster.dir().join("unmounted")).unwrap();
    let (code, said) = cluster.try_run(&backup("create", "disk", &nodes[0]));
    assert!(code == 1 && said.contains("backup forget"), "{code}: {said}");
    let listed = &cluster.json("backup list")[0];
    assert_eq!(listed["holds_destroyed_keys"], true);
    cluster.run(&format!("backup forget {}", listed["place"].as_str().unwrap()));
    create(&cluster, "disk", &nodes[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn root_restores_nothing_into_the_directory_of_another_user() {
    // Only root can give a directory away, or write in one.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "disk", &nodes[0]);
    cluster.dev("down");
    let give_away = |path: &std::path::Path| std::os::unix::fs::chown(path, Some(65534), None);
    give_away(&nodes[0].data_dir).unwrap();
    // The node itself still runs as root, as in a container.
    cluster.run(&backup("restore", "disk", &nodes[0]));
    give_away(&nodes[0].data_dir.join("superblock")).unwrap();
    let (code, said) = cluster.try_run(&backup("restore", "disk", &nodes[0]));
    assert!(code == 1 && said.contains("run this as that user"), "{code}: {said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offline_backup_refuses_a_running_voter_and_changes_nothing_of_a_stopped_one() {
    let (cluster, _, nodes) = with_an_object().await;
    let node = &nodes[0];
    // In another container the node's port would be free, as this one is.
    let elsewhere = node.config_path().with_file_name("elsewhere.toml");
    let mut config: toml::Table = fs::read_to_string(node.config_path()).unwrap().parse().unwrap();
    config.insert("listen".into(), "127.0.0.1:0".into());
    fs::write(&elsewhere, config.to_string()).unwrap();
    let line =
        format!("backup create copy --offline --node {} --backup-key key", elsewhere.display());
    let (code, said) = cluster.try_run(&line);
    assert!(code == 1 && said.contains("stop the node first"), "{code}: {said}");

    cluster.dev("down");
    let before = contents(node.data_dir.clone());
    cluster.run(&line);
    assert!(contents(node.data_dir.clone()) == before, "the voter's files have changed");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_warns_while_a_live_key_is_in_no_backup() {
    let (cluster, _, nodes) = with_an_object().await;
    assert!(cluster.try_run("status").1.contains("The keys have no backup"));
    create(&cluster, "disk", &nodes[0]);
    assert_eq!(cluster.problems("no-backup"), [""; 0]);
    cluster.run("reprotect acme --without-backup --yes");
    assert!(cluster.problems("no-backup")[0].contains("No backup has the newest keys"));
    create(&cluster, "tape", &nodes[0]);
    assert_eq!(cluster.problems("no-backup"), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_no_storage_node_has_stored_says_so_until_one_has_or_the_backup_has() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "disk", &nodes[0]);
    let is_warned_of_revocation = || {
        let key = cluster.json("access-key add acme")["access_key"].as_str().unwrap().to_owned();
        let (code, said) = cluster.try_run(&format!("access-key revoke acme {key} --yes"));
        let is_warned = said.contains("no storage node has stored");
        assert_eq!(code, if is_warned { 3 } else { 0 }, "{said}");
        assert_eq!(cluster.problems("order-unstored").len(), usize::from(is_warned));
        is_warned
    };
    assert!(!is_warned_of_revocation());
    (1..=3).for_each(|number| _ = cluster.dev(&format!("stop storage-{number}")));
    assert!(is_warned_of_revocation());
    create(&cluster, "disk", &nodes[0]);
    assert_eq!(cluster.problems("order-unstored"), [""; 0]);
    assert!(is_warned_of_revocation());
    cluster.run("admin-token add erin --dir .");
    let others = [
        "admin-token remove erin --dir .",
        "key revoke acme -y",
        "reprotect acme --without-backup -y --again --no-wait",
    ];
    for order in others {
        let (code, said) = cluster.try_run(order);
        assert!(code == 3 && said.contains("a restore may undo it"), "{order}: {said}");
    }
    cluster.dev("start storage-1 --no-wait");
    eventually("the store", || cluster.problems("order-unstored").is_empty().then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_chains_leave_a_backup_unless_it_is_the_archive_and_are_not_restored() {
    let (cluster, _, nodes) = with_an_object().await;
    let chains = |dir: PathBuf| {
        let names = files_under(&dir.join("audit")).into_iter();
        let names = names.filter(|it| it.extension().is_some_and(|it| it == "chain"));
        Vec::from_iter(names.map(|it| it.file_name().unwrap().to_owned()))
    };
    create(&cluster, "plain", &nodes[0]);
    cluster.run(&format!("audit archive both --node {} --yes", nodes[0].config_path().display()));
    let archived = chains(cluster.dir().join("both"));
    let count_in = |dir| chains(dir).iter().filter(|it| archived.contains(it)).count();
    assert_ne!(count_in(cluster.dir().join("plain")), 0);

    for (dir, kept) in [("plain", 0), ("both", archived.len())] {
        create(&cluster, dir, &nodes[0]);
        assert_eq!(count_in(cluster.dir().join(dir)), kept);
    }

    cluster.dev("down");
    fs::remove_dir_all(&nodes[0].data_dir).unwrap();
    cluster.run(&format!("{} --control", backup("restore", "both", &nodes[0])));
    assert_eq!(count_in(nodes[0].data_dir.clone()), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_medium_is_refused_until_the_backup_at_its_path_is_forgotten() {
    let (cluster, _, nodes) = with_an_object().await;
    create(&cluster, "older", &nodes[0]);
    cluster.run("key rotate acme");
    create(&cluster, "mounted", &nodes[0]);
    for (from, to) in [("mounted", "safe"), ("older", "mounted")] {
        fs::rename(cluster.dir().join(from), cluster.dir().join(to)).unwrap();
    }

    let (code, said) = cluster.try_run(&backup("create", "mounted", &nodes[0]));

    assert!(code == 1 && said.contains("another medium"), "{code}: {said}");
    let place = cluster.json("backup list")[0]["place"].as_str().unwrap().to_owned();
    cluster.run(&format!("backup forget {place}"));
    create(&cluster, "mounted", &nodes[0]);
}
