//! Nodes that never come back, the restarts beside them, and `keyfall node abandon`.

mod common;

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use common::{Cluster, eventually};
use keyfall_s3_client::{Client, Credentials, Endpoint};
use serde_json::{Value, json};

const BUCKET: &str = "files";
const OBJECTS: usize = 30;

async fn fill(cluster: &Cluster) -> Client {
    let client = cluster.tenant("acme").pop().unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    for key in (0..OBJECTS).map(|number| number.to_string()) {
        client.put(BUCKET, &key, key.clone().into()).await.unwrap();
    }
    cluster.wait_until_settled();
    client
}

async fn assert_serves(client: &Client) {
    let polling = keyfall_testing::Polling { every_ms: 100, limit: Duration::from_secs(60) };
    polling.until("the ranges to serve", async || client.list(BUCKET, "").await.is_ok()).await;
    for key in (0..OBJECTS).map(|number| number.to_string()) {
        assert_eq!(client.get(BUCKET, &key, None).await.unwrap().body, key);
    }
}

fn cut_power_for_all_and_start_all_but(cluster: &Cluster, dead: &[&str]) {
    let names = Vec::from_iter(cluster.nodes().into_iter().map(|node| node.name));
    names.iter().for_each(|name| cluster.cut_power(name));
    for name in names.iter().filter(|name| !dead.contains(&name.as_str())) {
        cluster.dev(&format!("start {name} --no-wait"));
    }
}

fn await_advice(cluster: &Cluster, command: &str) {
    let advice = format!("`keyfall {command}`");
    eventually(command, || cluster.try_run("status").1.contains(&advice).then_some(()));
}

/// The actor and the node of each entry.
fn abandonments(cluster: &Cluster) -> Vec<Value> {
    let mut entries = cluster.json_lines("audit list");
    entries.retain(|entry| entry["action"] == "abandon");
    entries.iter().map(|entry| json!([entry["actor"], entry["detail"]])).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_nodes_serve_again_unaided_beside_a_dead_key_voter_and_a_dead_storage_node() {
    let cluster = Cluster::up(5);
    let client = fill(&cluster).await;
    let dead = ["key-1", "storage-1"];
    dead.iter().for_each(|name| cluster.cut_power(name));
    let mut others = Vec::from_iter(cluster.nodes().into_iter().map(|node| node.name));
    others.retain(|name| !dead.contains(&name.as_str()));
    for _ in 0..2 {
        others.iter().for_each(|name| _ = cluster.dev(&format!("stop {name} --kill")));
        others.iter().for_each(|name| _ = cluster.dev(&format!("start {name} --no-wait")));
        assert_serves(&client).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_voter_that_stops_cleanly_beside_a_dead_one_votes_again_after_a_reboot() {
    let cluster = Cluster::up(3);
    cluster.wait_until_settled();
    cluster.cut_power("key-1");
    for voter in &cluster.key_nodes()[1..] {
        cluster.dev(&format!("stop {}", voter.name));
        let erased = cluster.json(&format!("erase-proof {}", voter.data_dir.display()));
        assert_eq!(erased["erased"], true);
        cluster.dev(&format!("start {}", voter.name));
        cluster.run(&format!("tenant create after-{}", voter.name));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_command_ends_a_power_cut_that_a_key_voter_and_a_storage_node_do_not_survive() {
    let cluster = Cluster::up(5);
    let client = fill(&cluster).await;
    cut_power_for_all_and_start_all_but(&cluster, &["key-1", "storage-1"]);
    await_advice(&cluster, "node abandon key-1");
    await_advice(&cluster, "node abandon key-1 storage-1");
    let plan = cluster.json("node abandon key-1 storage-1 --dry-run");
    assert_eq!((&plan["nodes"], &plan["nodes_left"]), (&json!(["key-1"]), &json!(["storage-1"])));

    let (code, said) = cluster.try_run("node abandon key-1 storage-1 --yes");
    assert_eq!(code, 0, "{said}");
    for loss in ["Control: ", "The catalog: ", "Objects: "] {
        assert!(said.contains(loss), "{said}");
    }
    assert_serves(&client).await;
    cluster.run("node abandon key-1 storage-1 --yes");
    cluster.run("reprotect acme --yes");
    assert_eq!(abandonments(&cluster), [json!(["admin", "key-1"]), json!(["admin", "storage-1"])]);
    let certificate = cluster.run("certificate show acme");
    assert!(certificate.contains("key-1") && certificate.contains("storage-1"), "{certificate}");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_storage_node_to_start_before_a_voter_can_be_abandoned() {
    let cluster = Cluster::up(3);
    cluster.wait_until_settled();
    cut_power_for_all_and_start_all_but(&cluster, &["key-1", "storage-1"]);
    let await_words =
        |words| eventually(words, || cluster.try_run("status").1.contains(words).then_some(()));
    await_words("start at least storage-1, and then run `keyfall node abandon key-1`");
    cluster.dev("start storage-1 --no-wait");
    await_words("If that cannot be done, run `keyfall node abandon key-1`");
    // A node that is still starting may miss a roll call.
    let abandon = || (cluster.try_run("node abandon key-1 --yes").0 == 0).then_some(());
    eventually("the abandonment", abandon);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_order_is_refused_for_a_node_that_is_up_and_without_most_voters() {
    let cluster = Cluster::up(3);
    let exit = |line: &str, code: i32, phrase: &str| {
        let outcome = cluster.try_run(&format!("node abandon {line}"));
        assert!(outcome.0 == code && outcome.1.contains(phrase), "{line}: {outcome:?}");
    };
    exit("--yes", 2, "NAME");
    exit("storage-9 --yes", 1, "no node is named");
    exit("--zone nowhere --yes", 1, "no node is in the zone");
    exit("storage-1 --yes", 3, "node-up");
    cluster.dev("stop storage-1");
    exit("storage-1", 2, "--yes");
    assert_eq!(abandonments(&cluster), Vec::<Value>::new());
    cut_power_for_all_and_start_all_but(&cluster, &["key-1", "key-2"]);
    exit("key-1 key-2 --yes", 3, "Most voting key nodes must run");
}

#[tokio::test(flavor = "multi_thread")]
async fn with_trusted_syncs_such_a_power_cut_ends_unaided() {
    let cluster = Cluster::up(5);
    let client = fill(&cluster).await;
    cluster.run("settings set trust_syncs=true");
    cut_power_for_all_and_start_all_but(&cluster, &["key-1", "storage-1"]);
    assert_serves(&client).await;
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Control takes `orders` on two of its three voters. One of those is then abandoned, and the other
/// goes back to before them. The nodes of `also_cut` lose power too.
fn lose_the_end_of_controls_log(cluster: &Cluster, also_cut: &[&str], orders: impl FnOnce()) {
    let (data, image) = (cluster.key_nodes().remove(1).data_dir, cluster.dir().join("image"));
    cluster.dev("stop key-3 --kill");
    cluster.dev("stop key-2 --kill");
    copy(&data, &image);
    cluster.dev("start key-2");
    orders();
    ["key-1", "key-2"].iter().chain(also_cut).for_each(|name| cluster.cut_power(name));
    std::fs::remove_dir_all(&data).unwrap();
    copy(&image, &data);
    for name in ["key-2", "key-3"].iter().chain(also_cut) {
        cluster.dev(&format!("start {name} --no-wait"));
    }
    await_advice(cluster, "node abandon key-1");
    let nodes = cluster.nodes();
    let down = nodes.iter().filter(|node| node.pid.is_none() && node.name != "key-1");
    match &Vec::from_iter(down.map(|node| node.name.as_str()))[..] {
        // The order is refused until the storage nodes that are starting answer.
        [] => eventually("the order", || {
            let (code, said) = cluster.try_run("node abandon key-1 --yes");
            let is_starting = said.contains("may know of voting key nodes")
                && also_cut.iter().any(|name| said.contains(name));
            assert!(code == 0 || code == 3 && is_starting, "{code}: {said}");
            (code == 0).then_some(())
        }),
        storage => cluster.abandon_voter_while_storage_is_down("key-1", storage),
    }
}

fn await_key_states(cluster: &Cluster, states: &[&str]) {
    eventually("control to recall the keys", || {
        let takes_orders = cluster.try_run("settings set scrub_every=7d").0 == 0;
        (takes_orders && cluster.key_states("acme") == states).then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn revocations_hold_on_running_nodes_although_control_lost_the_end_of_its_log() {
    let cluster = Cluster::up(3);
    let client = fill(&cluster).await;
    let [earlier, later] = [(); 2].map(|()| cluster.json("access-key add acme"));
    let revoke = |key: &Value| {
        cluster
            .run(&format!("access-key revoke acme {} --yes", key["access_key"].as_str().unwrap()))
    };
    lose_the_end_of_controls_log(&cluster, &[], || {
        (0..30).for_each(|number| _ = cluster.run(&format!("tenant create lost-{number}")));
        revoke(&earlier);
    });
    eventually("control to recall", || cluster.try_run("key list lost-29").0.eq(&0).then_some(()));
    await_key_states(&cluster, &["active"]);
    assert_serves(&client).await;
    revoke(&later);
    for (node, key) in cluster.storage_nodes().iter().flat_map(|it| [(it, &earlier), (it, &later)])
    {
        let [access, secret] = ["access_key", "secret_key"].map(|it| key[it].as_str().unwrap());
        let endpoint = Endpoint::new(node.s3_url.as_ref().unwrap()).unwrap();
        let revoked = Client::new(endpoint, Credentials::new(access, secret));
        let error = revoked.get(BUCKET, "0", None).await.map(drop).unwrap_err();
        assert!(error.to_string().contains("InvalidAccessKeyId"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_control_forgot_keeps_its_number_and_the_one_before_stays_revoked() {
    let cluster = Cluster::up(3);
    fill(&cluster).await;
    let storage = ["storage-1", "storage-2", "storage-3"];
    lose_the_end_of_controls_log(&cluster, &storage, || _ = cluster.run("key revoke acme --yes"));
    await_key_states(&cluster, &["revoked", "active"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_trusted_syncs_control_recalls_again_after_it_has_lost_its_first_recall() {
    let cluster = Cluster::up(3);
    let client = fill(&cluster).await;
    let keys = [(); 2].map(|()| cluster.json("access-key add acme")["access_key"].clone());
    let keys = keys.map(|id| id.as_str().unwrap().to_owned());
    cluster.run("settings set trust_syncs=true");
    cluster.wait_until_settled();
    let voters = &cluster.key_nodes()[1..];
    for voter in voters {
        cluster.dev(&format!("stop {} --kill", voter.name));
        copy(&voter.data_dir, &cluster.dir().join(format!("image-of-{}", voter.name)));
    }
    cluster.dev("start key-2");
    for (losses, key) in keys.iter().enumerate() {
        let revoke = format!("access-key revoke acme {key} --yes");
        eventually(&revoke, || (cluster.try_run(&revoke).0 == 0).then_some(()));
        ["key-1", "key-2", "key-3"].iter().for_each(|name| cluster.cut_power(name));
        for voter in voters {
            std::fs::remove_dir_all(&voter.data_dir).unwrap();
            copy(&cluster.dir().join(format!("image-of-{}", voter.name)), &voter.data_dir);
            cluster.dev(&format!("start {} --no-wait", voter.name));
        }
        eventually("control to recall the revocations", || {
            let (code, listed) = cluster.try_run("access-key list acme");
            (code == 0 && !keys[..=losses].iter().any(|key| listed.contains(key))).then_some(())
        });
        assert_serves(&client).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_outlast_moves_of_their_groups_that_control_recalls_too_late() {
    let cluster = Cluster::up(5);
    let client = fill(&cluster).await;
    let storage = Vec::from_iter(cluster.storage_nodes().into_iter().map(|node| node.name));
    let body = |number: usize| vec![number as u8; 20_000];
    lose_the_end_of_controls_log(&cluster, &[], || {
        for name in &storage[..2] {
            let drain = format!("node drain {name} --wait");
            eventually(&drain, || (cluster.try_run(&drain).0 == 0).then_some(()));
        }
        let writes = async {
            for number in 0..OBJECTS {
                client.put(BUCKET, &format!("moved-{number}"), body(number).into()).await.unwrap();
            }
        };
        tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(writes));
        storage.iter().for_each(|name| cluster.cut_power(name));
    });
    cluster.run("access-key add acme");
    storage.iter().for_each(|name| _ = cluster.dev(&format!("start {name} --no-wait")));
    assert_serves(&client).await;
    assert!(cluster.run("audit list").contains("had other members"));
    cluster.run("reprotect acme --yes");
    for number in 0..OBJECTS {
        let object = client.get(BUCKET, &format!("moved-{number}"), None).await.unwrap();
        assert_eq!(object.body, body(number));
    }
}

#[test]
fn status_says_to_resume_abandoned_nodes_that_return_when_too_few_are_left() {
    let cluster = Cluster::up(3);
    cluster.wait_until_settled();
    cluster.cut_power("storage-1");
    cluster.run("node abandon storage-1 --yes");
    cluster.dev("start storage-1 --no-wait");
    await_advice(&cluster, "node resume storage-1");
}
