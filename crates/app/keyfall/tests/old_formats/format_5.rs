//! What nodes keep since format 5.

use std::fs;
use std::io::Write;

use keyfall_control::state::Backup;
use keyfall_disk::Format;
use keyfall_s3_client::{Client, Credentials, Endpoint, Method, Request};
use keyfall_testing::files_under;
use serde_json::{Value, json};

use crate::common::{Cluster, Node, eventually, root_key};
use crate::new_features::{SETTINGS, ask, import};
use crate::{
    BUCKET, FIRST_PORT, HOST, body, fixtures_dir, read_objects, restore_every_voter, unpack,
};

/// It has a quota, a bucket with rules, a lost chunk, and the lists of two jobs.
const TENANT: &str = "ruled";
const NARROW_KEY_FILE: &str = "narrow-key.json";
/// Nothing in a fixture may expire.
const FOR_GOOD: &str = "30000d";
const LOST_BYTES: usize = 3000;

fn extend_config(node: &Node, table: &str) {
    let mut config = fs::File::options().append(true).open(node.config_path()).unwrap();
    writeln!(config, "\n{table}").unwrap();
}

/// Comes before the job for every tenant.
pub async fn write_early(cluster: &Cluster) {
    cluster.run(&format!("settings set access_log_keep={FOR_GOOD}"));
    let client = cluster.tenant(TENANT).remove(0);
    client.create_locked_bucket(BUCKET).await.unwrap();
    for (setting, xml, _) in SETTINGS {
        ask(&client, Method::PUT, setting, xml).await.unwrap();
    }
    for key in ["open/first", "secret"] {
        client.put(BUCKET, key, body(key)).await.unwrap();
    }
    let limits = "--bytes 1GB --objects 1000 --requests-per-s 5000 --bytes-per-s 100MB";
    cluster.run(&format!("tenant quota {TENANT} {limits}"));
    let expiry = format!("--expires {FOR_GOOD}");
    let rights = format!("--label narrow --scope {BUCKET}/open/ --allow read,list {expiry}");
    let key = cluster.json(&format!("access-key add {TENANT} {rights}"));
    fs::write(cluster.dir().join(NARROW_KEY_FILE), key.to_string()).unwrap();
    cluster.run(&format!("admin-token add viewer --dir . --role viewer {expiry}"));
    cluster.run(&format!("admin-token add responder --dir . --role responder --tenant {TENANT}"));
}

/// Comes after a node has had another disk, and once there is a bucket to import.
pub async fn write_late(cluster: &Cluster) {
    let client = cluster.tenant(TENANT).remove(0);
    // No other tenant has a third key yet, so the object has the only such file on each node.
    cluster.run(&format!("key rotate {TENANT}"));
    // A running node may go on with the older key for a moment.
    ["stop storage-1", "start storage-1"].iter().for_each(|line| _ = cluster.dev(line));
    client.put_held(BUCKET, "lost", vec![7; LOST_BYTES].into()).await.unwrap();
    let copies = || {
        let mut files = files_under(&cluster.dir().join("nodes"));
        files.retain(|it| it.to_string_lossy().contains("-v3-"));
        files
    };
    eventually("three copies", || (copies().len() == 3).then_some(()));
    cluster.dev("down");
    for file in copies() {
        let mut bytes = fs::read(&file).unwrap();
        let middle = bytes.iter().rposition(|byte| *byte != 0).unwrap() - LOST_BYTES / 2;
        bytes[middle] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    let voters = cluster.key_nodes();
    let public_key = cluster.run("backup public-key --backup-key automatic.key");
    fs::create_dir(cluster.dir().join("automatic")).unwrap();
    let table = format!("[backup]\ndir = '../../automatic'\npublic_key = '{}'", public_key.trim());
    extend_config(&voters[0], &table);
    extend_config(&voters[1], "[kms]\nwrap = ['base64']\nunwrap = ['base64', '-d']");
    cluster.dev("up");

    // The test holds that port and never answers, so the job's events wait in control.
    cluster.run(&format!("webhook set http://{HOST}:{}", FIRST_PORT - 1));
    cluster.run(&format!("reprotect {TENANT} --reason drill --no-wait --yes"));
    eventually("the job to end with a write-off", || {
        cluster.try_run(&format!("key write-off {TENANT} --yes"));
        (cluster.json(&format!("status {TENANT}"))["phase"] == "done").then_some(())
    });
    let attest = "--node storage-2 --former --statement Shredded --yes";
    cluster.run(&format!("certificate disk-destroyed {TENANT} {attest}"));
    let jobs = read_jobs(cluster);
    add_disks(cluster);
    assert_eq!(read_jobs(cluster), jobs);
    cluster.run("tenant create arrived");
    let (is_imported, said) = import(cluster);
    assert!(is_imported, "{said}");
}

/// With twice the disks, the groups split.
fn add_disks(cluster: &Cluster) {
    for node in cluster.storage_nodes() {
        cluster.dev(&format!("stop {}", node.name));
        fs::create_dir(node.dir().join("disk-1")).unwrap();
        extend_config(&node, "[disks]\n1 = 'disk-1'");
        cluster.dev(&format!("start {}", node.name));
    }
    eventually("groups on every further disk", || {
        let nodes = cluster.json("node list");
        let has_groups = |node: &&Value| node["disks"][1]["groups"].as_u64() >= Some(25);
        (nodes.as_array()?.iter().filter(has_groups).count() == 3).then_some(())
    });
    cluster.wait_until_settled();
}

/// Checks on the way that narrow keys and tokens are refused what they lack.
pub async fn read(cluster: &Cluster) -> Value {
    let client = cluster.tenant(TENANT).remove(0);
    let key: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join(NARROW_KEY_FILE)).unwrap()).unwrap();
    let [access, secret] = ["access_key", "secret_key"].map(|field| key[field].as_str().unwrap());
    let endpoint = Endpoint::new(&cluster.storage_nodes().remove(0).s3_url.unwrap()).unwrap();
    let narrow = Client::new(endpoint, Credentials::new(access, secret));
    assert_eq!(narrow.get(BUCKET, "open/first", None).await.unwrap().body, body("open/first"));
    assert_eq!(narrow.get(BUCKET, "secret", None).await.unwrap_err().code(), "AccessDenied");
    assert_eq!(narrow.put(BUCKET, "open/new", body("")).await.unwrap_err().code(), "AccessDenied");
    for (name, refused) in [("viewer", "key rotate ruled"), ("responder", "key list finished")] {
        cluster.run(&format!("key list {TENANT} --config admin-{name}.toml"));
        assert_eq!(cluster.try_run(&format!("{refused} --config admin-{name}.toml")).0, 1);
    }
    assert!(client.head(BUCKET, "lost", None).await.unwrap().held);

    let mut rules = Vec::new();
    for (setting, ..) in SETTINGS {
        let answer = client.send(Request::new(Method::GET, BUCKET, "").query(setting, "")).await;
        rules.push(String::from_utf8(answer.unwrap().body.into()).unwrap());
    }
    let (arrived, mut imported) = (cluster.tenant("arrived").remove(0), Vec::new());
    for it in arrived.versions(BUCKET, "").await.unwrap() {
        if !it.delete_marker {
            arrived.get(BUCKET, &it.key, it.version_id.as_deref()).await.unwrap();
        }
        imported.push(json!([it.key, it.version_id, it.etag, it.modified_ms]));
    }
    let mut writes = cluster.json_lines(&format!("access-log {TENANT}"));
    writes.retain(|it| it["operation"] == "PutObject" && it["status"] == 200);
    assert_eq!((imported.len(), writes.len()), (6, 3));
    json!({
        "rules": rules,
        "imported": imported,
        "writes": writes,
        "jobs": read_jobs(cluster),
        "narrow_rights": cluster.json(&format!("access-key list {TENANT}"))[1]["rights"],
        "tokens": cluster.json("admin-token list --dir . --long"),
        "usage": cluster.json(&format!("tenant usage {TENANT}")),
        "webhook": cluster.json("webhook show")["url"],
    })
}

fn read_jobs(cluster: &Cluster) -> Vec<Value> {
    let listed = cluster.json(&format!("certificate list {TENANT}"));
    assert_eq!(listed[0]["disks_accounted_for"], 1);
    let read = |job: &Value| {
        let which = format!("{TENANT} --serial {}", job["serial"]);
        let mut certificate = cluster.json(&format!("certificate show {which}"));
        certificate.as_object_mut().unwrap().remove("signature");
        // This also checks the list against the certificate's hashes.
        let exposed = cluster.json_lines(&format!("exposure {which}"));
        let exposed = Vec::from_iter(exposed.iter().map(|it| [&it["key"], &it["version_id"]]));
        json!({ "certificate": certificate, "exposed": exposed })
    };
    let jobs = Vec::from_iter(listed.as_array().unwrap().iter().map(read));
    assert!(jobs.iter().map(|it| it["exposed"].as_array().unwrap().len()).eq([3, 2]), "{jobs:?}");
    assert!(jobs[0]["certificate"]["written_off"][0]["chunks"][0].is_string());
    jobs
}

/// What only a stopped cluster's files show.
fn assert_stored(cluster: &Cluster) {
    let Backup(state) = Backup::load(&cluster.dir().join("backup/control.state")).unwrap().unwrap();
    assert!(state.view.groups.keys().all(|group| group.splits() == 1));
    let wrapped = fs::read_to_string(root_key(&cluster.key_nodes()[1])).unwrap();
    assert!(wrapped.starts_with("keyfall-wrapped-root-key"));
    for node in cluster.storage_nodes() {
        let files = files_under(&node.dir().join("disk-1"));
        assert!(files.iter().any(|file| file.extension().is_some_and(|it| it == "seg")));
    }
}

/// It may lack the latest audit entries, so those are not compared.
#[tokio::test(flavor = "multi_thread")]
async fn an_automatic_backup_of_format_5_restores() {
    let (cluster, seen) = unpack(&fixtures_dir().join("format-5.tar.xz"));
    assert_stored(&cluster);
    restore_every_voter(&cluster, "automatic/key-1 --backup-key automatic.key");
    cluster.dev("up");
    assert_eq!(read_objects(&cluster).await, seen.objects);
}
