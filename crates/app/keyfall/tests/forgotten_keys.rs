//! Key voters go on without the one that has their latest keys, and that one returns.

mod common;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use common::{Cluster, eventually, read, write};
use keyfall_s3_client::Client;
use keyfall_testing::files_under;

const STORAGE: [&str; 3] = ["storage-1", "storage-2", "storage-3"];

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn start(cluster: &Cluster, names: &[&str]) {
    names.iter().for_each(|name| _ = cluster.dev(&format!("start {name} --no-wait")));
}

fn insist(cluster: &Cluster, line: &str) {
    eventually(line, || (cluster.try_run(line).0 == 0).then_some(()));
}

/// Leaves an object under a key that only the abandoned key-1 has, and every storage node down.
/// This `folder` of key-2's data directory goes back to before that key.
async fn abandon_the_only_holder_of_a_key(folder: &str) -> (Cluster, Client) {
    abandon_the_only_holder_of_a_key_with(folder, ThirdNodeHas::TheKey).await
}

/// How much storage-3 stores of what control will forget.
#[derive(Clone, Copy, PartialEq)]
enum ThirdNodeHas {
    Nothing,
    AnEarlierOrder,
    TheKey,
}

async fn abandon_the_only_holder_of_a_key_with(
    folder: &str,
    third: ThirdNodeHas,
) -> (Cluster, Client) {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    s3.create_bucket("data").await.unwrap();
    cluster.wait_until_settled();
    let data: PathBuf = cluster.key_nodes()[1].data_dir.join(folder).components().collect();
    let image = cluster.dir().join("image");
    if third == ThirdNodeHas::Nothing {
        // Control also changes the view with no order, so the node must stop before the image.
        cluster.dev("stop storage-3");
    }
    cluster.dev("stop key-3 --kill");
    cluster.dev("stop key-2 --kill");
    copy(&data, &image);
    cluster.dev("start key-2");
    if third == ThirdNodeHas::AnEarlierOrder {
        insist(&cluster, "tenant create globex");
        cluster.dev("stop storage-3");
    }
    insist(&cluster, "key revoke acme --yes");
    await_service(&s3).await;
    write(&s3, "late").await;
    ["key-1", "key-2"].iter().chain(&STORAGE).for_each(|name| cluster.cut_power(name));
    fs::remove_dir_all(&data).unwrap();
    copy(&image, &data);
    start(&cluster, &["key-2", "key-3"]);
    cluster.abandon_voter_while_storage_is_down("key-1", &STORAGE);
    eventually("the voter's eviction", || {
        let nodes = cluster.json("node list");
        let voter = nodes.as_array()?.iter().find(|node| node["name"] == "key-1")?;
        (voter["state"] == "evicted").then_some(())
    });
    (cluster, s3)
}

fn await_in_log_of_first_voter(cluster: &Cluster, phrase: &str) {
    let log = cluster.key_nodes()[0].dir().join("keyfall.log");
    eventually(phrase, || fs::read_to_string(&log).unwrap().contains(phrase).then_some(()));
}

fn key_files_of_first_voter(cluster: &Cluster) -> usize {
    let files = files_under(&cluster.key_nodes()[0].data_dir.join("keys"));
    files.iter().filter(|file| file.extension().is_some_and(|it| it == "key")).count()
}

async fn await_service(s3: &Client) {
    let limit = std::time::Duration::from_secs(60);
    let polling = keyfall_testing::Polling { every_ms: 100, limit };
    polling.until("a write", async || s3.put("data", "probe", "".into()).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_has_left_keeps_a_forgotten_key_until_it_can_hand_it_over() {
    let (cluster, s3) = abandon_the_only_holder_of_a_key("").await;
    let before = key_files_of_first_voter(&cluster);
    start(&cluster, &["key-1"]);
    await_in_log_of_first_voter(&cluster, "keeping the keys, since no voter has this one");
    assert_eq!(key_files_of_first_voter(&cluster), before);

    start(&cluster, &STORAGE);
    await_in_log_of_first_voter(&cluster, "has erased its keys");
    assert_eq!(key_files_of_first_voter(&cluster), 0);
    await_service(&s3).await;
    read(&s3, "late").await;
    assert_eq!(cluster.key_states("acme")[0], "revoked");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_has_left_hands_over_a_key_that_the_others_have_lost() {
    let (cluster, s3) = abandon_the_only_holder_of_a_key("keys").await;
    start(&cluster, &STORAGE);
    eventually("advice on the lost key", || {
        let said = cluster.try_run("status").1;
        let steps = ["even one that was abandoned", "`keyfall key rotate acme`"];
        steps.iter().all(|step| said.contains(step)).then_some(())
    });
    start(&cluster, &["key-1"]);
    await_in_log_of_first_voter(&cluster, "has erased its keys");
    await_service(&s3).await;
    read(&s3, "late").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_takes_a_forgotten_ones_number_and_other_orders_outlast_a_late_recall() {
    let (cluster, s3) = abandon_the_only_holder_of_a_key("").await;
    let (code, said) = cluster.try_run("key rotate acme");
    assert!(code == 3 && said.contains("may have forgotten keys"), "{code}: {said}");
    let added = cluster.json("access-key add acme");

    start(&cluster, &STORAGE);
    eventually("control to recall the revocation", || {
        (cluster.key_states("acme") == ["revoked", "active"]).then_some(())
    });
    insist(&cluster, "key rotate acme");
    start(&cluster, &["key-1"]);
    await_in_log_of_first_voter(&cluster, "has erased its keys");
    await_service(&s3).await;
    read(&s3, "late").await;
    assert!(cluster.run("access-key list acme").contains(added["access_key"].as_str().unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_storage_node_that_missed_a_forgotten_key_does_not_speak_for_the_others() {
    assert_no_key_is_made_on_the_word_of(ThirdNodeHas::Nothing, "keyfall node abandon storage-1")
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_proves_the_loss_of_an_earlier_order() {
    assert_no_key_is_made_on_the_word_of(
        ThirdNodeHas::AnEarlierOrder,
        "keyfall node resume storage-1",
    )
    .await;
}

async fn assert_no_key_is_made_on_the_word_of(third: ThirdNodeHas, advice: &str) {
    let (cluster, s3) = abandon_the_only_holder_of_a_key_with("", third).await;
    start(&cluster, &["storage-3"]);
    eventually("the node's lease", || {
        let (_, said) = cluster.try_run("key rotate acme");
        (!said.contains("storage-3")).then_some(())
    });
    for line in ["key rotate acme", "key revoke acme --yes"] {
        let (code, said) = cluster.try_run(line);
        assert!(code == 3 && said.contains(advice), "{code}: {said}");
    }

    start(&cluster, &["storage-1", "storage-2", "key-1"]);
    await_in_log_of_first_voter(&cluster, "has erased its keys");
    insist(&cluster, "key rotate acme");
    await_service(&s3).await;
    read(&s3, "late").await;
}
