//! Every key node is restored from a backup that later orders have outdated.

mod common;

use std::fs;
use std::thread;
use std::time::Duration;

use common::{Cluster, Node, eventually, read, write};
use keyfall_control::state::Backup;
use keyfall_disk::Format;
use keyfall_s3_client::Client;
use keyfall_testing::files_under;
use rustix::process::{Flock, FlockType, Signal, fcntl_getlk};
use serde_json::Value;

async fn with_an_object(nodes: u16) -> (Cluster, Vec<Client>) {
    let cluster = Cluster::up(nodes);
    let s3 = cluster.tenant("acme");
    s3[0].create_bucket("data").await.unwrap();
    write(&s3[0], "first").await;
    (cluster, s3)
}

fn insist(cluster: &Cluster, line: &str) {
    eventually(line, || (cluster.try_run(line).0 == 0).then_some(()));
}

fn backup(verb: &str, dir: &str, node: &Node) -> String {
    format!("backup {verb} {dir} --node {} --backup-key backup.key", node.config_path().display())
}

fn back_up(cluster: &Cluster, dir: &str) {
    insist(cluster, &backup("create", dir, &cluster.key_nodes()[0]));
}

fn restore(cluster: &Cluster, nodes: &[Node]) {
    restore_from(cluster, "old", nodes);
}

fn restore_from(cluster: &Cluster, dir: &str, nodes: &[Node]) {
    for node in nodes {
        fs::remove_dir_all(&node.data_dir).unwrap();
        cluster.run(&backup("restore --control", dir, node));
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
}

fn start(cluster: &Cluster, nodes: &[Node]) {
    nodes.iter().for_each(|node| _ = cluster.dev(&format!("start {} --no-wait", node.name)));
}

/// As a service manager does. A voter that gives way exits, perhaps before `dev start` has seen it listen.
fn revive(cluster: &Cluster, nodes: &[Node]) {
    for node in nodes {
        let (code, said) = cluster.try_run(&format!("dev start {} --no-wait --dir .", node.name));
        assert!(code == 0 || said.contains("has set its own state aside"), "{said}");
    }
}

fn await_advice(cluster: &Cluster, advice: &str) {
    eventually(advice, || cluster.try_run("status --json").1.contains(advice).then_some(()));
}

fn state_of(cluster: &Cluster, name: &str) -> Value {
    let nodes = cluster.json("node list");
    nodes.as_array().unwrap().iter().find(|node| node["name"] == name).unwrap()["state"].clone()
}

/// Leaves the storage disks with only that key's number, as release 0.1.0 does.
fn hide_fingerprint(cluster: &Cluster, key: &str) {
    for file in cluster.storage_nodes().iter().flat_map(|node| files_under(&node.data_dir)) {
        if file.file_stem().is_some_and(|stem| stem == "last-view" || stem == "known-keys") {
            fs::remove_file(file).unwrap();
        } else {
            fs::rename(&file, file.to_str().unwrap().replace(&format!("-{key}"), "")).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn orders_that_one_storage_node_alone_has_stored_hold_after_a_restore() {
    let (cluster, s3) = with_an_object(3).await;
    let storage = cluster.storage_nodes();
    cluster.run("admin-token add leaver --dir .");
    fs::copy(cluster.dir().join("admin-leaver.toml"), cluster.dir().join("kept.toml")).unwrap();
    let access_key = cluster.json("access-key add acme")["access_key"].as_str().unwrap().to_owned();
    back_up(&cluster, "old");
    storage[..2].iter().for_each(|node| _ = cluster.dev(&format!("stop {}", node.name)));
    cluster.run("key revoke acme --yes");
    cluster.run(&format!("access-key revoke acme {access_key} --yes"));
    cluster.run("admin-token remove leaver --dir .");
    back_up(&cluster, "new");
    cluster.dev(&format!("stop {} --kill", storage[2].name));
    cluster.dev("down");

    let voters = cluster.key_nodes();
    restore(&cluster, &voters);
    cluster.dev(&format!("stop {}", voters[0].name));
    cluster.run(&backup("restore", "new", &voters[0]));
    start(&cluster, &voters[..1]);
    start(&cluster, &storage[..2]);
    eventually("the two to be heard", || {
        let said = cluster.try_run("status --json").1;
        let awaits = |node: &Node| said.contains(&format!("keyfall node resume {}", node.name));
        (storage.iter().map(awaits).eq([false, false, true])).then_some(())
    });
    assert_eq!(cluster.json("status")["storage_nodes_up"], 0);
    let (code, said) = cluster.try_run("key rotate acme");
    assert!(code == 3 && said.contains(&storage[2].name), "{code}: {said}");

    cluster.dev("up");
    assert_eq!(cluster.key_states("acme"), ["revoked", "active"]);
    assert!(!cluster.run("access-key list acme").contains(&access_key));
    assert_eq!(cluster.try_run("--config kept.toml tenant list").0, 1);
    read(&s3[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_and_nodes_are_where_they_were_last_and_a_job_finds_every_object() {
    let (cluster, s3) = with_an_object(4).await;
    cluster.wait_until_settled();
    insist(&cluster, "node evict storage-4 --yes");
    eventually("the eviction", || (state_of(&cluster, "storage-4") == "evicted").then_some(()));
    back_up(&cluster, "old");
    cluster.dev("stop storage-4");
    cluster.run("node resume storage-4");
    cluster.dev("start storage-4 --no-wait");
    cluster.dev("add --count 2");
    eventually("the return", || (state_of(&cluster, "storage-4") == "member").then_some(()));
    for name in ["storage-2", "storage-3"] {
        insist(&cluster, &format!("node drain {name} --wait --yes"));
        cluster.dev(&format!("stop {name}"));
        let is_its_end = |it: &Value| it["action"] == "drained" && it["detail"] == name;
        let has_left = || cluster.json_lines("audit list").iter().any(is_its_end);
        eventually("the departure", || has_left().then_some(()));
    }
    let names: Vec<_> = (0..20).map(|index| format!("later-{index}")).collect();
    for name in &names {
        write(&s3[0], name).await;
    }
    // An order, which every node acknowledges with all that came before it.
    cluster.run("access-key add acme");
    cluster.dev("down");

    restore(&cluster, &cluster.key_nodes());
    let (gone, staying): (Vec<_>, Vec<_>) = (cluster.storage_nodes().into_iter())
        .partition(|node| ["storage-2", "storage-3"].contains(&&*node.name));
    start(&cluster, &staying);
    insist(&cluster, "reprotect acme --without-backup --no-wait --yes");
    assert!(gone.iter().all(|node| state_of(&cluster, &node.name) == "drained"));
    assert!(staying.iter().all(|node| state_of(&cluster, &node.name) == "member"));
    eventually("the job", || {
        assert!(!cluster.run("status acme --json").contains("no-good-copy"));
        (cluster.key_states("acme") == ["destroyed", "active"]).then_some(())
    });
    for name in &names {
        read(&s3[0], name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rule_15_a_backup_from_before_a_split_gets_the_halves_from_the_disks() {
    let (cluster, s3) = with_an_object(3).await;
    back_up(&cluster, "old");
    let names: Vec<_> = (0..60).map(|index| format!("object-{index}")).collect();
    for name in &names[..30] {
        write(&s3[0], name).await;
    }
    cluster.dev("add --count 3");
    let has_split = || cluster.json("status")["groups"] == 60;
    eventually("the split", || has_split().then_some(()));
    cluster.wait_until_settled();
    for name in &names[30..] {
        write(&s3[0], name).await;
    }
    cluster.dev("down");

    restore(&cluster, &cluster.key_nodes());
    start(&cluster, &cluster.storage_nodes());
    insist(&cluster, "reprotect acme --without-backup --no-wait --yes");
    eventually("the job", || (cluster.key_states("acme") == ["destroyed", "active"]).then_some(()));
    assert!(has_split());
    for name in &names {
        read(&s3[0], name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_with_no_stored_view_still_keep_a_number_from_a_second_key() {
    let (cluster, s3) = with_an_object(3).await;
    back_up(&cluster, "old");
    cluster.run("reprotect acme --without-backup --yes");
    let second = cluster.json("key list acme")[1]["fingerprint"].as_str().unwrap().to_owned();
    back_up(&cluster, "new");
    cluster.dev("down");
    hide_fingerprint(&cluster, &second);
    restore(&cluster, &cluster.key_nodes());
    cluster.dev("up");
    await_advice(&cluster, "key-lost");
    cluster.run("key rotate acme");
    assert_eq!(cluster.key_states("acme"), ["revoked", "revoked", "active"]);
    write(&s3[0], "second").await;

    let voter = &cluster.key_nodes()[..1];
    cluster.dev(&format!("stop {}", voter[0].name));
    cluster.run(&backup("restore", "new", &voter[0]));
    start(&cluster, voter);
    let is_known = || cluster.json("key list acme")[1]["fingerprint"] == second;
    eventually("the key's fingerprint", || is_known().then_some(()));
    cluster.run("reprotect acme --without-backup --again --yes");
    read(&s3[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_an_empty_directory_holds_clients_back_until_its_disk_is_given_up() {
    let (cluster, s3) = with_an_object(3).await;
    cluster.wait_until_settled();
    back_up(&cluster, "old");
    cluster.dev("down");
    fs::remove_dir_all(&cluster.storage_nodes()[2].data_dir).unwrap();
    restore(&cluster, &cluster.key_nodes());
    cluster.dev("up");
    await_advice(&cluster, "keyfall node resume storage-3");
    let refusal = s3[0].get("data", "first", None).await.expect_err("a refusal").to_string();
    assert!(refusal.contains("being restored"), "{refusal}");
    cluster.run("node resume storage-3");
    cluster.run("reprotect acme --without-backup --yes");
    read(&s3[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_that_were_taken_for_lost_give_way_to_the_restored_control() {
    let (cluster, s3) = with_an_object(3).await;
    cluster.wait_until_settled();
    back_up(&cluster, "old");
    let (voters, storage) = (cluster.key_nodes(), cluster.storage_nodes());
    cluster.dev("stop key-1 --kill");
    // The other two go on, and so have a log that the new control lacks.
    insist(&cluster, "access-key add acme");
    voters[1..].iter().for_each(|node| cluster.signal(&node.name, Signal::STOP));
    storage.iter().for_each(|node| _ = cluster.dev(&format!("stop {} --kill", node.name)));
    restore(&cluster, &voters[..1]);
    await_advice(&cluster, "node skip-recovery key-1");
    cluster.run("node skip-recovery key-1 --yes");
    start(&cluster, &storage);
    cluster.dev("add --role key --count 2");
    insist(&cluster, "key revoke acme --yes");
    // The disks' counts change as the sweep goes on, and are no part of control's state.
    let keys = || {
        let mut keys = cluster.json("key list acme");
        for key in keys.as_array_mut().unwrap() {
            key.as_object_mut()
                .unwrap()
                .retain(|name, _| name != "bytes" && name != "disks_unknown");
        }
        keys
    };
    let revoked = keys();

    voters[1..].iter().for_each(|node| cluster.signal(&node.name, Signal::CONT));
    eventually("the old voters to join", || {
        revive(&cluster, &voters[1..]);
        let nodes: Value = serde_json::from_str(&cluster.try_run("node list --json").1).ok()?;
        let nodes = nodes.as_array().filter(|nodes| nodes.len() == 8)?;
        nodes.iter().all(|node| node["settled"] == true).then_some(())
    });
    assert_eq!(keys(), revoked);
    write(&s3[0], "second").await;
    read(&s3[1], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_restarts_itself_never_lets_go_of_its_pid_file_and_outlives_broken_pipes() {
    let (cluster, _) = with_an_object(3).await;
    back_up(&cluster, "old");
    let (voters, home) = (cluster.key_nodes(), cluster.dir().join("nodes/storage-1"));
    voters.iter().for_each(|node| _ = cluster.dev(&format!("stop {} --kill", node.name)));
    let pid_file = fs::File::open(home.join("keyfall.pid")).unwrap();
    let log = || fs::read_to_string(home.join("keyfall.log")).unwrap();
    let starts = || log().matches(r#""message":"started""#).count();
    let before = starts();
    thread::scope(|scope| {
        let restart = scope.spawn(|| {
            restore(&cluster, &voters);
            eventually("the restart", || (starts() > before).then_some(()));
        });
        while !restart.is_finished() {
            let lock = fcntl_getlk(&pid_file, &Flock::from(FlockType::WriteLock)).unwrap();
            let pid = lock.and_then(|lock| lock.pid).expect("the node has ended, or let go");
            rustix::process::kill_process(pid, rustix::process::Signal::PIPE).unwrap();
            thread::sleep(Duration::from_micros(200));
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_voter_that_is_back_before_control_is_founded_does_not_stop_the_restore() {
    let (cluster, s3) = with_an_object(3).await;
    cluster.wait_until_settled();
    back_up(&cluster, "old");
    let voters = cluster.key_nodes();
    cluster.dev("down");
    start(&cluster, &voters[2..]);
    restore(&cluster, &voters[..2]);
    await_advice(&cluster, "it has a restored backup, whose voters include key-3.");
    cluster.run("node skip-recovery key-1 --yes");
    start(&cluster, &cluster.storage_nodes());
    eventually("the old voter to join", || {
        revive(&cluster, &voters[2..]);
        let nodes: Value = serde_json::from_str(&cluster.try_run("node list --json").1).ok()?;
        nodes.as_array()?.iter().all(|node| node["settled"] == true).then_some(())
    });
    read(&s3[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_token_is_refused_before_any_storage_node_is_back() {
    let (cluster, _) = with_an_object(3).await;
    cluster.run("admin-token add leaver --dir .");
    fs::copy(cluster.dir().join("admin-leaver.toml"), cluster.dir().join("kept.toml")).unwrap();
    back_up(&cluster, "old");
    cluster.run("admin-token remove leaver --dir .");
    let voters = cluster.key_nodes();
    for voter in &voters {
        let file = voter.config_path().with_file_name("admins.toml");
        let is_noted = || fs::read_to_string(&file).unwrap().contains(r#"leaver = """#);
        eventually("the removal", || is_noted().then_some(()));
    }
    cluster.dev("down");
    restore(&cluster, &voters);
    await_advice(&cluster, "keyfall node resume storage-1");
    let (code, said) = eventually("an answer", || {
        let (code, said) = cluster.try_run("--config kept.toml node resume storage-1");
        (code == 0 || said.contains("token is unknown")).then_some((code, said))
    });
    assert_eq!(code, 1, "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_may_have_been_withdrawn_does_nothing_during_a_restore() {
    let (cluster, _) = with_an_object(3).await;
    for name in ["replaced", "removed"] {
        cluster.run(&format!("admin-token add {name} --dir ."));
        let [own, kept] =
            ["admin", "kept"].map(|it| cluster.dir().join(format!("{it}-{name}.toml")));
        fs::copy(own, kept).unwrap();
    }
    back_up(&cluster, "old");
    let voters = cluster.key_nodes();
    let file = |voter: &Node| voter.dir().join("admins.toml");
    let old_file = fs::read_to_string(file(&voters[0])).unwrap();
    cluster.run("admin-token remove removed --dir .");
    cluster.run("admin-token remove replaced --dir .");
    cluster.run("admin-token add replaced --dir .");
    cluster.dev("down");
    cluster.forget_removed_tokens();
    // Each file knows of the replacement, but not of the removal.
    let outdated = old_file.replace(r#"replaced = ""#, r#"replaced = "0"#);
    voters.iter().for_each(|voter| fs::write(file(voter), &outdated).unwrap());
    restore(&cluster, &voters);
    await_advice(&cluster, "keyfall node resume storage-1");

    let answer = |line: &str| {
        eventually("an answer", || {
            let (code, said) = cluster.try_run(line);
            (code != 1 || said.contains("token is unknown")).then_some(code)
        })
    };
    assert_eq!(answer("--config kept-replaced.toml node list"), 1);
    for line in [
        "tenant create acme",
        "audit list",
        "node evict key-3 --yes",
        "node list",
        "node resume storage-1",
    ] {
        assert_eq!(answer(&format!("--config kept-removed.toml {line}")), 3, "{line}");
    }
    cluster.dev("up");
    insist(&cluster, "audit list");
    assert_eq!(answer("--config kept-removed.toml node list"), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_was_evicted_after_the_backup_is_evicted_again_though_it_was_restored() {
    let (cluster, s3) = with_an_object(3).await;
    back_up(&cluster, "old");
    let voters = cluster.key_nodes();
    cluster.dev("stop key-3 --kill");
    insist(&cluster, "node evict key-3 --yes");
    cluster.dev("down");
    restore(&cluster, &voters);
    eventually("the three voters", || {
        (cluster.try_run("status --json").1.contains(r#""key_nodes_up":3"#)).then_some(())
    });
    start(&cluster, &cluster.storage_nodes());
    insist(&cluster, "key rotate acme");
    assert_eq!(state_of(&cluster, "key-3"), "evicted");
    read(&s3[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_newest_of_the_restored_backups_counts() {
    let (cluster, s3) = with_an_object(3).await;
    back_up(&cluster, "old");
    cluster.run("reprotect acme --without-backup --yes");
    back_up(&cluster, "new");
    cluster.dev("down");
    let voters = cluster.key_nodes();
    restore(&cluster, &voters[..2]);
    restore_from(&cluster, "new", &voters[2..]);
    cluster.dev("up");
    insist(&cluster, "key rotate acme");
    assert_eq!(cluster.json("certificate list")[0]["serial"], 1);
    cluster.wait_until_settled();
    read(&s3[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_gives_up_a_key_that_was_made_and_destroyed_after_the_restored_one() {
    let (cluster, _) = with_an_object(3).await;
    back_up(&cluster, "between");
    back_up(&cluster, "old");
    cluster.run("reprotect acme --without-backup --yes");
    let second = cluster.json("key list acme")[1]["fingerprint"].as_str().unwrap().to_owned();
    back_up(&cluster, "between");
    cluster.run("reprotect acme --without-backup --again --yes");
    back_up(&cluster, "new");
    cluster.dev("down");
    let voters = cluster.key_nodes();
    restore(&cluster, &voters);
    cluster.dev("up");
    insist(&cluster, "backup list");
    assert_eq!(cluster.json("backup list")[0]["holds_destroyed_keys"], true);

    cluster.dev("stop key-1");
    cluster.run(&backup("restore", "new", &voters[0]));
    cluster.dev("start key-1");
    let has_second = || {
        let files = files_under(&cluster.dir().join("between"));
        files.iter().any(|file| file.to_str().unwrap().contains(&second))
    };
    assert!(has_second());
    back_up(&cluster, "between");
    assert!(!has_second());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_the_first_tenant_opens_the_sealed_disks() {
    let cluster = Cluster::up(3);
    back_up(&cluster, "old");
    cluster.dev("down");
    restore(&cluster, &cluster.key_nodes());
    cluster.dev("up");
    cluster.wait_until_settled();
    cluster.tenant("acme")[0].create_bucket("data").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_the_first_tenant_is_said_to_lack_the_key_that_seals_the_disks() {
    let cluster = Cluster::up(3);
    back_up(&cluster, "old");
    // Format 4 made that key with the first tenant, so such a backup of that format has no key at all.
    let mut old = load_backup(&cluster, "old");
    old.0.view.credential_key = None;
    old.save(&cluster.dir().join("old/control.state")).unwrap();
    for file in files_under(&cluster.dir().join("old")) {
        if file.ends_with("roster") || file.extension().is_some_and(|it| it == "key") {
            fs::remove_file(file).unwrap();
        }
    }
    let s3 = cluster.tenant("acme");
    s3[0].create_bucket("data").await.unwrap();
    back_up(&cluster, "new");
    cluster.dev("down");
    let voters = cluster.key_nodes();
    restore(&cluster, &voters);
    start(&cluster, &cluster.storage_nodes());
    await_advice(&cluster, "key that seals the storage nodes' disks");

    cluster.dev("stop key-1");
    cluster.run(&backup("restore", "new", &voters[0]));
    cluster.dev("up");
    cluster.wait_until_settled();
    let (code, said) = cluster.try_run("tenant create acme");
    assert!(code == 1 && said.contains("no access key"), "{code}: {said}");
    cluster.run("access-key add acme");
    write(&cluster.tenant("acme")[0], "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_outlast_a_restore_before_format_4_that_has_them_only_on_retired_nodes() {
    let (cluster, _) = with_an_object(3).await;
    back_up(&cluster, "old");
    let file = cluster.dir().join("old/control.state");
    let mut old = load_backup(&cluster, "old");
    old.0.view.format = keyfall_types::FormatVersion::V3;
    old.save(&file).unwrap();
    cluster.dev("add --count 3");
    let nodes = cluster.storage_nodes();
    let (retired, staying) = nodes.split_at(3);
    for node in retired {
        insist(&cluster, &format!("node drain {} --wait --yes", node.name));
        cluster.dev(&format!("stop {}", node.name));
    }
    cluster.dev("down");
    for (node, slot) in staying.iter().flat_map(|node| [(node, 0), (node, 1)]) {
        fs::remove_file(node.data_dir.join(format!("last-view.{slot}"))).unwrap();
    }
    restore(&cluster, &cluster.key_nodes());
    start(&cluster, staying);
    let count = |state: &str| {
        let nodes: Value = serde_json::from_str(&cluster.try_run("node list --json").1).ok()?;
        Some(
            nodes
                .as_array()?
                .iter()
                .filter(|node| state.is_empty() || node["state"] == state)
                .count(),
        )
    };
    eventually("the later nodes to be listed", || (count("")? == 9).then_some(()));
    for order in ["resume", "evict --yes"] {
        retired.iter().for_each(|it| insist(&cluster, &format!("node {order} {}", it.name)));
    }
    cluster.run("access-key confirm --yes");
    eventually("their eviction", || (count("evicted")? == 3).then_some(()));
    insist(&cluster, "reprotect acme --without-backup --yes");
    read(cluster.tenant("acme").last().unwrap(), "first").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_with_no_stored_view_bring_back_the_groups_that_the_backup_lacks() {
    let (cluster, s3) = with_an_object(3).await;
    back_up(&cluster, "old");
    let groups = || cluster.json("status")["groups"].as_u64().unwrap();
    let before = groups();
    cluster.dev("add --count 2");
    eventually("more groups", || (groups() > before).then_some(()));
    // Too few nodes stay for the restored control to add groups unasked.
    insist(&cluster, "node drain storage-5 --wait --yes");
    cluster.dev("stop storage-5");
    let names: Vec<_> = (0..40).map(|index| format!("later-{index}")).collect();
    for name in &names {
        write(&s3[0], name).await;
    }
    cluster.dev("down");
    for node in cluster.storage_nodes() {
        for slot in ["last-view.0", "last-view.1"] {
            fs::remove_file(node.data_dir.join(slot)).unwrap();
        }
    }
    restore(&cluster, &cluster.key_nodes());
    start(&cluster, &cluster.storage_nodes()[..4]);
    insist(&cluster, "reprotect acme --without-backup --no-wait --yes");
    eventually("the job", || (cluster.key_states("acme") == ["destroyed", "active"]).then_some(()));
    for name in &names {
        read(&s3[0], name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tenants_from_after_the_backup_stop_neither_backups_nor_a_repeated_deletion() {
    let (cluster, _) = with_an_object(3).await;
    back_up(&cluster, "old");
    let leaked = cluster.json("key list acme")[0]["fingerprint"].as_str().unwrap().to_owned();
    cluster.run("tenant create late gone");
    cluster.run("tenant delete gone --yes");
    cluster.dev("down");
    let voters = cluster.key_nodes();
    restore(&cluster, &voters);
    cluster.dev("up");
    await_advice(&cluster, "key-lost");

    insist(&cluster, "reprotect acme --without-backup --yes");
    let create = backup("create", "old", &voters[0]);
    let is_saved = |(_, said): &(i32, String)| said.contains("has all that this node can give");
    let (code, _) = eventually("a backup", || Some(cluster.try_run(&create)).filter(is_saved));
    let files = files_under(&cluster.dir().join("old"));
    assert!(code == 1 && !files.iter().any(|file| file.to_str().unwrap().contains(&leaked)));

    assert!(cluster.run("status gone").starts_with("gone: deleted"));
    let (code, said) = cluster.try_run("tenant delete gone --yes");
    assert!(code == 1 && said.contains("gone is deleted"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_whose_entry_a_restore_has_lost_is_still_in_the_list_of_exposed_objects() {
    let (cluster, s3) = with_an_object(3).await;
    let was_read = || {
        let said = eventually("the list", || {
            Some(cluster.try_run("exposure acme --json")).filter(|it| it.0 == 0)
        });
        let line = said.1.lines().find(|line| line.starts_with('{')).unwrap();
        serde_json::from_str::<Value>(line).unwrap()["read"].as_bool()
    };
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    back_up(&cluster, "old");
    read(&s3[0], "first").await;
    assert_eq!(was_read(), Some(true));
    cluster.dev("down");
    restore(&cluster, &cluster.key_nodes());
    start(&cluster, &cluster.storage_nodes());
    assert_eq!(was_read(), Some(true));

    insist(&cluster, "sweep resume acme");
    cluster.run("key destroy acme --wait --yes");
    cluster.run("reprotect acme --without-backup --yes");
    assert_eq!(was_read(), Some(false));
}

fn load_backup(cluster: &Cluster, dir: &str) -> Backup {
    Backup::load(&cluster.dir().join(dir).join("control.state")).unwrap().unwrap()
}

fn second_key(cluster: &Cluster) -> String {
    let list = || serde_json::from_str::<Value>(&cluster.try_run("key list acme --json").1).ok();
    eventually("the key", || Some(list()?[1]["fingerprint"].as_str()?.to_owned()))
}

/// Makes it the offline backup of a voter whose last entries came after the backup `committed`.
fn distrust_backup(cluster: &Cluster, dir: &str, committed: &str) {
    let mut backup = load_backup(cluster, dir);
    backup
        .0
        .recovery
        .distrust_changes_since(&backup.0.view, &load_backup(cluster, committed).0.view);
    backup.save(&cluster.dir().join(dir).join("control.state")).unwrap();
}

/// A stopped cluster whose disks have "second" under a version 2 that they cannot name, and that key.
/// The backup `old` is from before it, `new` has it, and `in-vain` is a cut-off leader's, with another.
async fn with_two_keys_of_one_number() -> (Cluster, Vec<Client>, String) {
    let (cluster, s3) = with_an_object(3).await;
    back_up(&cluster, "old");
    cluster.dev("down");
    let copy = |from: &str, to: &str| {
        let mut cp = std::process::Command::new("cp");
        assert!(cp.args(["-a", from, to]).current_dir(cluster.dir()).status().unwrap().success());
    };
    copy("nodes", "nodes-before");
    cluster.dev("up");
    insist(&cluster, "key rotate acme");
    back_up(&cluster, "in-vain");
    distrust_backup(&cluster, "in-vain", "old");
    cluster.dev("down");
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    copy("nodes-before", "nodes");
    cluster.dev("up");
    insist(&cluster, "key rotate acme");
    write(&s3[0], "second").await;
    back_up(&cluster, "new");
    let real = second_key(&cluster);
    cluster.dev("down");
    hide_fingerprint(&cluster, &real);
    (cluster, s3, real)
}

fn restore_keys(cluster: &Cluster, dir: &str, voter: &Node) {
    cluster.dev(&format!("stop {}", voter.name));
    cluster.run(&backup("restore", dir, voter));
    cluster.dev(&format!("start {}", voter.name));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_was_made_in_vain_does_not_replace_a_real_one_that_is_unverified() {
    let (cluster, s3, real) = with_two_keys_of_one_number().await;
    distrust_backup(&cluster, "new", "old");
    let voters = cluster.key_nodes();
    restore_from(&cluster, "new", &voters);
    cluster.dev("up");
    restore_keys(&cluster, "in-vain", &voters[0]);
    cluster.wait_until_settled();
    assert_eq!(second_key(&cluster), real);
    read(&s3[0], "second").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_was_made_in_vain_takes_no_data_under_an_unknown_number_and_gives_it_back() {
    let (cluster, s3, real) = with_two_keys_of_one_number().await;
    let voters = cluster.key_nodes();
    restore(&cluster, &voters);
    cluster.dev("up");
    restore_keys(&cluster, "in-vain", &voters[0]);
    await_advice(&cluster, "key-in-doubt");
    restore_keys(&cluster, "new", &voters[0]);
    eventually("the real key", || (second_key(&cluster) == real).then_some(()));
    cluster.wait_until_settled();
    read(&s3[0], "second").await;
    write(&s3[0], "third").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_offline_backup_whose_key_was_corrected_can_be_brought_up_to_date() {
    let (cluster, s3, real) = with_two_keys_of_one_number().await;
    let voters = cluster.key_nodes();
    restore_from(&cluster, "in-vain", &voters);
    cluster.dev("up");
    await_advice(&cluster, "key-in-doubt");
    restore_keys(&cluster, "new", &voters[0]);
    eventually("the real key", || (second_key(&cluster) == real).then_some(()));
    cluster.wait_until_settled();
    cluster.run("reprotect acme --without-backup --yes");
    read(&s3[0], "second").await;
    cluster.run(&backup("create", "in-vain", &voters[0]));
}

/// A retention that was set between the restores would end early by what the clock gains.
#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_one_restore_gave_up_does_not_put_the_steady_clock_ahead_in_the_next() {
    let (cluster, _) = with_an_object(3).await;
    back_up(&cluster, "old");
    let (voters, storage) = (cluster.key_nodes(), cluster.storage_nodes());
    storage[..2].iter().for_each(|node| _ = cluster.dev(&format!("stop {}", node.name)));
    thread::sleep(Duration::from_secs(30));
    let lag = |dir| {
        back_up(&cluster, dir);
        let Backup(state) = load_backup(&cluster, dir);
        state.clock.now().since(state.clock.steady_now())
    };
    cluster.dev("down");
    restore(&cluster, &voters);
    start(&cluster, &storage[..2]);
    await_advice(&cluster, "keyfall node resume storage-3");
    insist(&cluster, "node resume storage-3");
    insist(&cluster, "access-key add acme");
    let before = lag("between");

    cluster.dev("down");
    restore(&cluster, &voters);
    cluster.dev("up");
    let after = lag("after");
    assert!(after >= before, "the clock lagged by {before:?}, and now by {after:?}");
}
