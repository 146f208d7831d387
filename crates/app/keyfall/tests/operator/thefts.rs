//! `keyfall incident`, followed to its end as an operator would.

use keyfall_s3_client::{Client, Credentials, Endpoint};
use serde_json::Value;

use crate::common::{Cluster, eventually};
use crate::{BUCKET, OBJECTS, assert_filled, assert_says, audited, fill};

fn step(cluster: &Cluster, name: &str) -> Value {
    let incident = cluster.json("incident show");
    incident["steps"].as_array().unwrap().iter().find(|step| step["name"] == name).unwrap().clone()
}

fn await_done(cluster: &Cluster, name: &str) {
    eventually(name, || (step(cluster, name)["state"] == "done").then_some(()));
}

fn await_stop(cluster: &Cluster, name: &str) {
    let has_stopped = || cluster.nodes().iter().any(|it| it.name == name && it.pid.is_none());
    eventually("the node's stop", || has_stopped().then_some(()));
}

fn replace_ca(cluster: &Cluster) {
    for step in ["new-ca", "renew --skip-down", "drop-old-ca --skip-down"] {
        // Each step is refused until the nodes have read their files.
        eventually(step, || (cluster.try_run(&format!("pki {step} --dir .")).0 == 0).then_some(()));
        cluster.dev("reload");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_key_node_is_answered_in_full_but_for_the_names() {
    let cluster = Cluster::up(3);
    let old = cluster.tenant("acme").remove(0);
    fill(&old).await;
    cluster.run("admin-token add dana --dir . --role responder --tenant acme");
    cluster.dev("stop key-3 --kill");
    assert_says(cluster.try_run("incident open --storage-node key-3 --yes"), 1, &["--key-node"]);
    for _ in 0..2 {
        let opened = cluster.json("incident open --key-node key-3 --reason INC-7 --yes");
        assert!(opened["number"] == 1 && opened["closed"] == false, "{opened}");
        assert_eq!(cluster.key_states("acme").len(), 2);
    }
    let too_late = cluster.try_run("incident open --key-node key-3 --leaked-at 1h --yes");
    assert_says(too_late, 1, &["did not take this --leaked-at"]);
    await_done(&cluster, "tenant-keys");
    assert_says(cluster.try_run("certificate show acme"), 0, &["INC-7", "STOLEN: incident 1"]);
    assert_eq!(cluster.json_lines("exposure acme").len(), OBJECTS);
    for name in ["admin-tokens", "ca", "access-keys", "sealing-keys"] {
        assert_eq!(step(&cluster, name)["state"], "waiting", "{name}");
    }

    replace_ca(&cluster);
    await_done(&cluster, "ca");
    let new = cluster.json("access-key rotate --all --overlap 0 --tenant-fetches");
    let fetched = cluster.try_run("--config admin-dana.toml access-key successors acme");
    assert_says(fetched, 1, &["stolen key node"]);
    await_done(&cluster, "access-keys");
    assert_eq!(old.get(BUCKET, "0", None).await.unwrap_err().status(), Some(403));
    assert_filled(&cluster.clients(&new[0])[0]).await;

    cluster.run("incident waive admin-tokens --reason OnlyFiles --yes");
    assert!(cluster.problems("incident-open")[0].contains("waived: sealing-keys."));
    let closed = cluster.try_run("incident waive sealing-keys --reason Told --yes");
    assert_says(closed, 0, &["was closed", "NAMES STAY EXPOSED"]);
    assert_eq!(cluster.problems("incident-open"), [""; 0]);
    audited(&cluster, "admin", "close-incident");
    cluster.run("evidence export acme --out saved");
    let verified = cluster.try_run("evidence verify saved --ca ca.pem");
    assert_says(verified, 0, &["sealing-keys of incident 1 is waived", "key-3 that was STOLEN"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_storage_node_stays_out_and_its_disk_is_recorded_as_stolen() {
    let cluster = Cluster::up(4);
    let s3 = cluster.tenant("acme").remove(0);
    fill(&s3).await;
    cluster.wait_until_settled();
    cluster.dev("stop storage-4 --kill");
    cluster.run("incident open --storage-node storage-4 --yes");
    assert_says(cluster.try_run("node resume storage-4"), 1, &["reported as stolen"]);
    assert_eq!(cluster.key_states("acme"), ["active"]);
    assert_eq!(cluster.json("access-key at-risk").as_array().unwrap().len(), 1);
    let advice = cluster.problems("access-keys-at-risk").remove(0);
    assert!(advice.contains("stole storage-4") && !advice.contains("waive"), "{advice}");
    cluster.run("reprotect acme --yes");
    await_done(&cluster, "data-keys");
    cluster.run("certificate disk-stolen acme --node storage-4 --statement Again --yes");
    cluster.run("certificate disk-destroyed acme --node storage-4 --statement Found --yes");
    let shown = cluster.run("certificate show acme");
    assert!(shown.matches("STOLEN").count() == 1 && shown.contains("destroyed: Found"), "{shown}");
    assert_filled(&s3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_is_recorded_as_stolen_after_its_incident_has_closed() {
    let cluster = Cluster::up(4);
    fill(&cluster.tenant("acme")[0]).await;
    cluster.wait_until_settled();
    cluster.dev("stop storage-4 --kill");
    cluster.run("incident open --storage-node storage-4 --yes");
    let waive = "incident waive s3-ca ca access-keys sealing-keys --reason Drill --yes";
    assert_eq!(cluster.json(waive)["closed"], false);
    assert_eq!(step(&cluster, "data-keys")["state"], "waiting");
    assert_eq!(cluster.json("incident waive data-keys --reason Drill --yes")["closed"], true);
    assert_says(cluster.try_run("key rekey acme --yes"), 0, &["exposure list includes them"]);
    let shown = cluster.try_run("certificate show acme");
    assert_says(shown, 0, &["STOLEN: incident 1", "had a copy on it may be exposed"]);
    cluster.run("node resume storage-4");
    cluster.run("key rekey acme --yes");
    assert!(!cluster.run("certificate show acme").contains("STOLEN"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_stays_stolen_after_a_waiver_and_a_tenants_own_export_says_so() {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    fill(&s3).await;
    cluster.run("tenant create globex");
    cluster.run("admin-token add dana --dir . --role viewer --tenant acme");
    let report = "incident open --storage-node storage-3 --yes";
    assert_says(cluster.try_run(report), 3, &["NOT CONTAINED"]);
    await_stop(&cluster, "storage-3");
    assert_says(cluster.try_run("dev start storage-3 --dir ."), 1, &["reported as stolen"]);
    assert_filled(&s3).await;
    let waived = cluster.try_run("incident waive shut-out --reason Unplugged --yes");
    assert_says(waived, 0, &["counts as stolen until", "acme, globex"]);
    assert_says(cluster.try_run("node token storage-3 --dir ."), 1, &["reported as stolen"]);
    cluster.dev("start storage-3");
    cluster.run("key rekey acme --yes");

    cluster.run("--config admin-dana.toml evidence export acme --out saved");
    let told =
        ["storage-3 was reported as STOLEN", "storage-3 that was STOLEN", "shut-out of incident 1"];
    assert_says(cluster.try_run("evidence verify saved --ca ca.pem"), 0, &told);
    let incidents = std::fs::read_to_string(cluster.dir().join("saved/incidents.json")).unwrap();
    assert!(incidents.contains("storage-3") && !incidents.contains("globex"), "{incidents}");

    cluster.run("node resume storage-3");
    audited(&cluster, "admin", "stolen-node-back");
    cluster.run("key rekey acme --yes");
    assert!(!cluster.run("certificate show acme").contains("STOLEN"));
}

#[test]
fn a_stolen_node_gets_nothing_from_the_new_ca_until_it_is_resumed() {
    let cluster = Cluster::up_with("--nodes 4 --tls");
    cluster.wait_until_settled();
    cluster.dev("stop storage-4 --kill");
    cluster.run("incident open --storage-node storage-4 --yes");
    let token = || cluster.try_run("node token storage-4 --dir .");
    assert_says(token(), 1, &["reported as stolen"]);
    let identity = cluster.dir().join("nodes/storage-4/identity");
    let files = || ["node.pem", "s3.pem"].map(|it| std::fs::read(identity.join(it)).unwrap());
    let stolen = files();
    // As if the theft had been reported from a machine that lacks the cluster's folder.
    for step in ["renew", "new-ca"] {
        std::fs::remove_file(cluster.dir().join("stolen.toml")).unwrap();
        cluster.run(&format!("pki {step} --dir ."));
        assert_says(token(), 1, &["reported as stolen"]);
    }
    let too_early = cluster.try_run("pki renew --skip-down --dir .");
    assert_says(too_early, 3, &["stolen S3 certificate of storage-4"]);
    cluster.run("pki new-s3-ca --dir .");
    replace_ca(&cluster);
    await_done(&cluster, "ca");
    cluster.run("incident waive data-keys s3-ca access-keys sealing-keys --reason Drill --yes");
    cluster.run("pki renew --dir .");
    assert!(files() == stolen);
    assert_says(token(), 1, &["reported as stolen"]);

    cluster.run("node resume storage-4");
    cluster.run("pki renew --dir .");
    assert_says(token(), 0, &[]);
    cluster.dev("start storage-4");
    cluster.wait_until_settled();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stolen_backup_gets_no_new_key() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    let back_up = |dir: &str, key: &str, voter: &str| {
        cluster.try_run(&format!(
            "backup create {dir} --node nodes/{voter}/keyfall.toml --backup-key {key}.key"
        ))
    };
    assert_says(back_up("old", "old", "key-1"), 0, &[]);
    let place = cluster.json("backup list")[0]["place"].as_str().unwrap().to_owned();
    assert_says(back_up("other", "other", "key-1"), 0, &[]);
    assert_says(back_up("old", "other", "key-1"), 1, &["opens no key"]);
    cluster.run(&format!("incident open --backup {place} --yes"));
    assert_eq!(step(&cluster, "tenant-keys")["state"], "waiting");
    let advice = cluster.problems("backup-stale").into_iter().find(|it| it.contains(&place));
    assert!(!advice.unwrap().contains("backup create"));

    let old = cluster.dir().join("old");
    let stolen = crate::common::volumes::contents(&old);
    std::os::unix::fs::symlink(&old, cluster.dir().join("link")).unwrap();
    for (dir, voter) in [("old", "key-1"), ("link", "key-1"), ("old", "key-2"), ("new", "key-1")] {
        assert_says(back_up(dir, "old", voter), 1, &["reported as stolen"]);
    }
    cluster.dev("stop key-1");
    for dir in ["old --offline", "new --offline"] {
        assert_says(back_up(dir, "old", "key-1"), 1, &["reported as stolen"]);
    }
    cluster.dev("start key-1");
    assert!(crate::common::volumes::contents(&old) == stolen);
    assert_eq!(cluster.json("backup list").as_array().unwrap().len(), 2);
    assert_says(back_up("other", "other", "key-2"), 0, &[]);
    assert_says(back_up("new", "new", "key-2"), 0, &[]);
    await_done(&cluster, "tenant-keys");
    assert_eq!(cluster.key_states("acme"), ["destroyed", "active"]);
    assert_says(
        cluster.try_run("certificate show acme"),
        0,
        &[&format!("{place}, which was STOLEN")],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn s3_clients_outlast_a_new_ca_for_the_nodes_but_not_one_for_s3() {
    let cluster = Cluster::up_with("--nodes 3 --tls");
    let (keys, url) =
        (cluster.json("tenant create acme"), cluster.storage_nodes().remove(0).s3_url.unwrap());
    let read = |name: &str| std::fs::read(cluster.dir().join(name)).unwrap();
    let is_served = async |ca: &[u8]| {
        let [access, secret] = ["access_key", "secret_key"].map(|it| keys[it].as_str().unwrap());
        let s3 = Client::new(
            Endpoint::with_ca(&url, Some(ca)).unwrap(),
            Credentials::new(access, secret),
        );
        s3.bucket_names().await.is_ok()
    };
    let await_refusal = async |ca: &[u8]| {
        let refused = async { while is_served(ca).await {} };
        tokio::time::timeout(std::time::Duration::from_secs(90), refused).await.unwrap();
    };
    let (for_nodes, for_s3) = (read("ca.pem"), read("s3-ca.pem"));
    assert!(is_served(&for_nodes).await && is_served(&for_s3).await);
    replace_ca(&cluster);
    await_refusal(&for_nodes).await;
    assert!(is_served(&read("ca.pem")).await && is_served(&for_s3).await);
    std::fs::remove_file(cluster.dir().join("s3-ca.key")).unwrap();
    assert_says(cluster.try_run("pki renew --dir ."), 1, &["s3-ca.key is missing"]);
    cluster.run("pki new-s3-ca --dir .");
    cluster.run("pki renew --dir .");
    cluster.dev("reload");
    await_refusal(&for_s3).await;
    assert!(is_served(&read("s3-ca.pem")).await);
}

#[test]
fn an_unused_join_token_is_withdrawn_by_an_eviction_or_an_incident() {
    let cluster = Cluster::up(3);
    cluster.run("tenant create acme");
    let names = ["key-8", "storage-8", "key-9"];
    for (name, role) in names.iter().zip(["key", "storage", "key-learner"]) {
        cluster.run(&format!("node add {name}=127.0.0.1 --role {role} --data-dir data --dir ."));
    }
    assert_says(cluster.try_run("node evict key-7 --yes"), 1, &["no node is named"]);
    for name in &names[..2] {
        assert_eq!(cluster.json(&format!("node evict {name} --yes"))["state"], "evicted");
    }
    cluster.run("reprotect acme --yes");
    assert_eq!(cluster.json("certificate show acme")["disks_outstanding"], serde_json::json!([]));

    assert_eq!(cluster.json("incident open --key-node key-9 --yes")["contained"], true);
    assert_says(cluster.try_run("node token key-9 --dir ."), 1, &["reported as stolen"]);
    audited(&cluster, "admin", "withdraw-node");
}

#[test]
fn a_stolen_node_that_runs_learns_of_no_later_tenant() {
    let cluster = Cluster::up(4);
    cluster.wait_until_settled();
    cluster.run("incident open --storage-node storage-4 --yes");
    cluster.run("tenant create made-after-the-theft");
    await_stop(&cluster, "storage-4");
    assert_says(cluster.try_run("dev start storage-4 --dir ."), 1, &["reported as stolen"]);
    let files = cluster.files_with(&[b"made-after-the-theft".to_vec()]);
    let is_on = |name| files.iter().any(|path| path.iter().any(|part| part == name));
    assert!(is_on("storage-1") && !is_on("storage-4"), "{files:?}");
}
