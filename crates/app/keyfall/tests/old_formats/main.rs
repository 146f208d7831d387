//! Data that a released format wrote must stay readable.
//!
//! Each archive in `fixtures/` is a whole stopped cluster, a backup of it, and what its clients saw.
//! Its keys protect nothing. Never change one that was released; add one for each new format:
//!
//! ```sh
//! KEYFALL_SAVE_FIXTURE=format-8 cargo test -p keyfall --test old_formats this_release
//! ```

mod aging;
#[path = "../common/mod.rs"]
mod common;
mod format_5;
mod migration;
mod new_features;
mod purged;
mod records;
mod rolling;
mod strangers;

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use aging::{BUSY_ADMIN, RANGE_SPLIT_BYTES};
use bytes::Bytes;
use common::{Cluster, eventually};
use keyfall_control::state::Backup;
use keyfall_disk::Format;
use keyfall_s3_client::{Client, Upload};
use keyfall_testing::files_under;
use keyfall_types::FormatVersion;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Control's state holds each node's address, so every fixture has these. Nothing else listens on
/// this loopback address, and tests take turns by holding the port below the first.
const HOST: &str = "127.75.70.1";
const FIRST_PORT: u16 = 12_901;
const BUCKET: &str = "files";
/// One has a finished job and a retired key; the other is in the middle of a job.
const TENANTS: [&str; 2] = ["finished", "paused"];
const SEEN_FILE: &str = "seen.json";

#[derive(Serialize, Deserialize)]
struct Seen {
    objects: Value,
    keys: Value,
    audit: Vec<Value>,
    signed_certificate: Value,
    open_upload_id: String,
    open_upload_etag: String,
    /// Only an aged cluster has these.
    details: Option<Value>,
    #[serde(default)]
    busy_admins_entries: usize,
    /// Since format 2.
    records: Option<Value>,
    format_5: Option<Value>,
}

fn fixtures_dir() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn empty_cluster() -> Cluster {
    // A test may have to wait for all the others, each of which has its own limits.
    let deadline = Instant::now() + Duration::from_mins(20);
    loop {
        if let Ok(turn) = TcpListener::bind((HOST, FIRST_PORT - 1)) {
            return Cluster::empty(turn);
        }
        assert!(Instant::now() < deadline, "gave up waiting for the fixtures' ports");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn tar(cluster: &Cluster, mode: &str, archive: &Path, arguments: &[&str]) {
    let mut tar = Command::new("tar");
    // The largest dictionary, which finds what replicas have in common.
    tar.env("XZ_OPT", "-9").current_dir(cluster.dir()).arg(mode).arg(archive).args(arguments);
    assert!(tar.status().unwrap().success());
}

fn body(text: &str) -> Bytes {
    text.repeat(300).into()
}

async fn write_objects(client: &Client) {
    client.create_locked_bucket(BUCKET).await.unwrap();
    client.put_held(BUCKET, "held", body("under hold")).await.unwrap();
    client.put(BUCKET, "held", body("newer")).await.unwrap();
    client.put(BUCKET, "empty", Bytes::new()).await.unwrap();
    client.put(BUCKET, "dir/näme", body("behind a marker")).await.unwrap();
    client.delete(BUCKET, "dir/näme", None).await.unwrap();
    let gone = client.put(BUCKET, "gone", body("dead space")).await.unwrap();
    client.delete(BUCKET, "gone", gone.version_id.as_deref()).await.unwrap();
    let (upload, etag) = upload_a_part(client, "multipart").await;
    client.complete_upload(&upload, &[etag]).await.unwrap();
}

async fn upload_a_part(client: &Client, key: &str) -> (Upload, String) {
    let upload = client.start_upload(BUCKET, key).await.unwrap();
    let etag = client.send(upload.part(1).body(body(key))).await.unwrap().meta().etag;
    (upload, etag)
}

/// Listings gave milliseconds until format 4.
fn whole_seconds(ms: i64) -> i64 {
    ms / 1000 * 1000
}

/// Every version of every tenant. Checks on the way that held ones refuse deletion.
async fn read_objects(cluster: &Cluster) -> Value {
    let mut versions = Vec::new();
    for tenant in TENANTS {
        let client = cluster.tenant(tenant).remove(0);
        for entry in client.versions(BUCKET, "").await.unwrap() {
            let (key, id) = (&entry.key, entry.version_id.as_deref());
            let mut content = None;
            if !entry.delete_marker {
                let object = client.get(BUCKET, key, id).await.unwrap();
                if object.meta.held {
                    let refusal = client.delete(BUCKET, key, id).await.unwrap_err();
                    assert_eq!(refusal.code(), "AccessDenied");
                }
                content = Some((String::from_utf8(object.body.into()).unwrap(), object.meta.held));
            }
            versions.push(json!([tenant, key, id, entry.etag, entry.modified_ms, content]));
        }
    }
    versions.into()
}

fn read_keys(cluster: &Cluster) -> Value {
    TENANTS.map(|tenant| json!(cluster.key_states(tenant))).into()
}

/// The busy admin's entries are only counted.
fn read_audit(cluster: &Cluster) -> (Vec<Value>, usize) {
    let entries = cluster.json_lines("audit list").into_iter();
    let (busy, others): (Vec<_>, _) = entries.partition(|entry| entry["actor"] == BUSY_ADMIN);
    (others, busy.len())
}

/// Aging takes minutes.
async fn make_fixture(archive: &Path, ages: bool) {
    let cluster = empty_cluster();
    cluster.run(&format!(
        "init --dir . --key {HOST},{HOST},{HOST} --storage {HOST}@a,{HOST}@b,{HOST}@c \
         --port {FIRST_PORT} --data-dir data --no-s3-tls --set delete_grace=1s \
         --set range_split_bytes={RANGE_SPLIT_BYTES}"
    ));
    cluster.dev("up");
    format_5::write_early(&cluster).await;
    records::write(&cluster).await;
    let [finished, paused] = TENANTS.map(|tenant| cluster.tenant(tenant).remove(0));
    write_objects(&finished).await;
    write_objects(&paused).await;
    format_5::write_late(&cluster).await;
    if ages {
        aging::age_catalog(&cluster, &finished).await;
    }
    cluster.run("reprotect finished --yes");
    if ages {
        aging::write_details(&finished).await;
    }
    let (upload, open_upload_etag) = upload_a_part(&finished, "open").await;
    cluster.run("key rotate finished");
    finished.put(BUCKET, "late", body("under the third key")).await.unwrap();
    cluster.run("sweep pause paused");
    cluster.run("key revoke paused --yes");
    let mut details = None;
    if ages {
        aging::age_audit(&cluster);
        aging::age_control(&cluster, "paused");
        // So that a start has a log to replay on top of the checkpoint.
        cluster.run("key rotate paused");
        details = Some(aging::read_details(&finished).await);
    }
    let drops = cluster.storage_nodes()[0].data_dir.join("segments/drops");
    eventually("a dropped copy", || fs::metadata(&drops).ok().filter(|file| file.len() > 0));

    cluster.run("pki attest --dir .");

    let (audit, busy_admins_entries) = read_audit(&cluster);
    let seen = Seen {
        objects: read_objects(&cluster).await,
        keys: read_keys(&cluster),
        audit,
        busy_admins_entries,
        details,
        records: Some(records::read(&cluster)),
        format_5: Some(format_5::read(&cluster).await),
        signed_certificate: cluster.json("certificate show finished"),
        open_upload_id: upload.id,
        open_upload_etag,
    };
    assert_eq!(seen.objects.as_array().unwrap().len(), 13);
    fs::write(cluster.dir().join(SEEN_FILE), serde_json::to_vec(&seen).unwrap()).unwrap();
    cluster.run("backup create backup --node nodes/key-1/keyfall.toml --backup-key backup.key");
    // One crash leaves what a clean stop does not: segments without a footer, and an unapplied log.
    cluster.dev("stop storage-3 --kill");
    cluster.dev("down");
    pack(&cluster, archive);
}

fn pack(cluster: &Cluster, archive: &Path) {
    let leave_out = ["--exclude=ballast", "--exclude=keyfall.log", "--exclude=keyfall.pid"];
    let anonymous = ["--sparse", "--owner=0", "--group=0", "--numeric-owner", "."];
    tar(cluster, "-cJf", archive, &[&leave_out[..], &anonymous].concat());
}

fn unpack_as_is(archive: &Path) -> Cluster {
    let cluster = empty_cluster();
    tar(&cluster, "-xf", archive, &["--no-same-owner"]);
    // The nodes' certificates may have expired since.
    cluster.run("pki renew --dir .");
    cluster
}

fn unpack(archive: &Path) -> (Cluster, Seen) {
    let cluster = unpack_as_is(archive);
    migration::migrate_with_kills(&cluster);
    let mut seen: Seen =
        serde_json::from_slice(&fs::read(cluster.dir().join(SEEN_FILE)).unwrap()).unwrap();
    for version in seen.objects.as_array_mut().unwrap() {
        version[4] = whole_seconds(version[4].as_i64().unwrap()).into();
    }
    let bulk = seen.details.as_mut().and_then(|details| details.get_mut("bulk")?.as_array_mut());
    for entry in bulk.into_iter().flatten() {
        entry[1] = whole_seconds(entry[1].as_i64().unwrap()).into();
    }
    (cluster, seen)
}

async fn assert_as_seen(cluster: &Cluster, seen: &Seen) {
    assert_eq!(read_objects(cluster).await, seen.objects);
    assert_eq!(read_keys(cluster), seen.keys);
    cluster.run("audit verify");
    if let Some(records) = &seen.records {
        assert_eq!(records::read(cluster), *records);
    }
    if let Some(then) = &seen.format_5 {
        let now = format_5::read(cluster).await;
        assert!(has_all_of(&now, then), "{now} was {then}");
    }
    if let Some(details) = &seen.details {
        let now = aging::read_details(&cluster.tenant("finished")[0]).await;
        assert!(has_all_of(&now, details), "{now} was {details}");
    }
    let (audit, busy_admins_entries) = read_audit(cluster);
    assert_eq!(busy_admins_entries, seen.busy_admins_entries);
    for entry in &seen.audit {
        assert!(audit.iter().any(|now| has_all_of(now, entry)), "the audit lost {entry}");
    }
    let mut certificate = seen.signed_certificate.clone();
    fs::write(cluster.dir().join("certificate.json"), certificate.to_string()).unwrap();
    let verified = cluster.json("certificate verify certificate.json --ca ca.pem");
    let reservation = match seen.format_5 {
        Some(_) => "whose place an exact copy has taken",
        None => "a node with the same root key",
    };
    assert_eq!(verified.to_string().matches(reservation).count(), 1);
    let (_, shown) = cluster.try_run("certificate show finished");
    assert_eq!(shown.matches(reservation).count(), 1, "{shown}");
    for said in [verified.to_string(), shown] {
        assert_eq!(said.contains("may be too early"), seen.format_5.is_none(), "{said}");
    }
    _ = fs::remove_dir_all(cluster.dir().join("proof"));
    let other_ways = [
        "certificate show finished --json",
        "certificate show finished --html",
        "evidence export finished --out proof",
        "evidence verify proof --ca ca.pem",
    ];
    let misleading = Vec::from_iter(other_ways.into_iter().filter(|line| {
        let (code, said) = cluster.try_run(line);
        assert_eq!(code, 0, "{line}: {said}");
        let warnings = ["may be too early", "a node with the same root key"];
        warnings.iter().any(|it| said.contains(it) != seen.format_5.is_none())
    }));
    assert!(misleading.is_empty(), "{misleading:?}");
    // Release 0.1.0 had one signer.
    assert_eq!(verified["signers"].as_array().unwrap().len() == 1, seen.records.is_none());
    certificate.as_object_mut().unwrap().remove("signature");
    assert!(has_all_of(&cluster.json("certificate show finished"), &certificate));
}

/// A later release may add fields.
fn has_all_of(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(field, value)| has_all_of(&now[field], value))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| has_all_of(now, then))
        }
        _ => now == then,
    }
}

/// Names, metadata, tags and digests of what the clients wrote.
fn telling_bytes(seen: &Seen) -> Vec<Vec<u8>> {
    let mut needles = ["näme", "x-amz-meta", "text/plain", "sample"].map(Vec::from).to_vec();
    for version in seen.objects.as_array().unwrap() {
        if let Some(body) = version[5][0].as_str().filter(|body| !body.is_empty()) {
            needles.extend(common::digests_of(body.as_bytes(), version[3].as_str().unwrap()));
        }
    }
    needles
}

async fn assert_opens(archive: &Path) {
    let (cluster, seen) = unpack(archive);
    let is_sealed = cluster.storage_nodes()[0].data_dir.join("sealed").try_exists().unwrap();
    assert!(is_sealed || cluster.files_with(&telling_bytes(&seen)).len() >= 9);
    cluster.dev("up");
    let is_newest = || cluster.json("status")["format"] == FormatVersion::NEWEST.0;
    eventually("the format to rise", || is_newest().then_some(()));
    assert_as_seen(&cluster, &seen).await;
    // A node that took its old files for damaged ones would be refilled by the others, unnoticed.
    for node in cluster.json("node list").as_array().unwrap() {
        assert_eq!(node["incarnation"], 1, "{node}");
    }

    cluster.run("sweep resume paused");
    cluster.run("key destroy paused --wait --yes");
    // A sweep of format 1 stored no counts, so the certificate must not call its own complete.
    let show = || Some(cluster.try_run("certificate show paused")).filter(|(code, _)| *code == 0);
    let (_, certificate) = eventually("the certificate", show);
    assert_eq!(certificate.contains("restart in format 1"), seen.format_5.is_none());
    let needles = telling_bytes(&seen);
    eventually("the old files to be sealed", || {
        cluster.files_with(&needles).is_empty().then_some(())
    });
    cluster.dev("down");
    cluster.dev("up");
    assert_eq!(read_objects(&cluster).await, seen.objects);
    let client = cluster.tenant("finished").remove(0);
    let upload = Upload { bucket: BUCKET.into(), key: "open".into(), id: seen.open_upload_id };
    client.complete_upload(&upload, &[seen.open_upload_etag]).await.unwrap();
    assert_eq!(client.get(BUCKET, "open", None).await.unwrap().body, body("open"));
}

/// Starts every node of a cluster whose control was restored from before format 4.
fn start_unconfirmed(cluster: &Cluster) {
    cluster.nodes().iter().for_each(|it| _ = cluster.dev(&format!("start {} --no-wait", it.name)));
    let is_asked = || cluster.try_run("status").1.contains("keyfall access-key confirm");
    eventually("control to ask for a confirmation", || is_asked().then_some(()));
}

/// Until the confirmation, no storage node opens its S3 port.
fn assert_unserved(error: keyfall_s3_client::Error) {
    assert_eq!(error.code(), "Unreachable", "{error}");
}

fn restore_every_voter(cluster: &Cluster, backup: &str) {
    for node in cluster.key_nodes() {
        fs::remove_dir_all(&node.data_dir).unwrap();
        let config = format!("nodes/{}/keyfall.toml", node.name);
        cluster.run(&format!("backup restore {backup} --node {config} --control"));
    }
}

async fn assert_its_backup_restores(archive: &Path) {
    let (cluster, seen) = unpack(archive);
    let has_views = cluster.storage_nodes()[0].data_dir.join("last-view.0").try_exists().unwrap();
    restore_every_voter(&cluster, "backup --backup-key backup.key");
    if !has_views {
        start_unconfirmed(&cluster);
        // Nothing shows which access keys were revoked after the backup, so none may get an answer.
        for node in cluster.storage_nodes() {
            let endpoint = keyfall_s3_client::Endpoint::new(&node.s3_url.unwrap()).unwrap();
            let client = Client::new(endpoint, keyfall_s3_client::Credentials::new("any", "any"));
            assert_unserved(client.get(BUCKET, "held", None).await.unwrap_err());
        }
        cluster.run("access-key confirm --yes");
    }
    cluster.dev("up");
    assert_as_seen(&cluster, &seen).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_released_format_is_read_back_and_comes_to_be_sealed() {
    let mut archives = files_under(&fixtures_dir());
    archives.retain(|archive| !archive.ends_with(purged::ARCHIVE));
    assert!(!archives.is_empty());
    for archive in archives {
        assert_opens(&archive).await;
        assert_its_backup_restores(&archive).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn this_release_makes_a_fixture_that_it_reads_back() {
    let scratch = tempfile::tempdir().unwrap();
    let archive = scratch.path().join("fixture.tar.xz");
    let name = std::env::var("KEYFALL_SAVE_FIXTURE").ok();
    make_fixture(&archive, name.is_some()).await;
    assert_opens(&archive).await;
    if let Some(name) = name {
        fs::copy(archive, fixtures_dir().join(format!("{name}.tar.xz"))).unwrap();
    }
}

#[test]
fn renewed_identities_of_the_first_release_ask_for_further_signatures() {
    let cluster = unpack_as_is(&fixtures_dir().join("format-1.tar.gz"));
    let pem = fs::read_to_string(cluster.dir().join("nodes/key-1/identity/node.pem")).unwrap();
    assert_eq!(keyfall_net::pki::Terms::of(&pem).unwrap().quorum.unwrap().signers, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_before_format_4_revives_no_access_key_token_or_voter() {
    let (cluster, _) = unpack(&fixtures_dir().join("format-3.tar.xz"));
    let insist = |line: &str| eventually(line, || (cluster.try_run(line).0 == 0).then_some(()));
    // No storage node runs, so none stores a view, as none did before format 4. Each withdrawal says so.
    let withdraw = |line: &str| {
        let is_unstored = |(code, said): &(i32, String)| *code == 3 && said.contains("is in force");
        eventually(line, || Some(cluster.try_run(line)).filter(is_unstored));
    };
    for node in cluster.key_nodes() {
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    insist("tenant create acme");
    let leaked = cluster.tenant("acme").remove(0);
    let revoke = cluster.json("access-key list acme")[0]["access_key"].clone();
    let revoke = format!("access-key revoke acme {} --yes", revoke.as_str().unwrap());
    cluster.run("access-key add acme");
    for name in ["dana", "eve"] {
        cluster.run(&format!("admin-token add {name} --dir ."));
        let [file, kept] =
            ["admin", "kept"].map(|it| cluster.dir().join(format!("{it}-{name}.toml")));
        fs::copy(file, kept).unwrap();
    }
    let file = |name: &str| cluster.dir().join(format!("nodes/{name}/admins.toml"));
    let old_file = fs::read_to_string(file("key-1")).unwrap();
    let backup =
        |name: &str| format!("later --node nodes/{name}/keyfall.toml --backup-key later.key");
    insist(&format!("backup create {}", backup("key-1")));
    let state = cluster.dir().join("later/control.state");
    let mut old = Backup::load(&state).unwrap().unwrap();
    old.0.view.format = FormatVersion::V3;
    old.save(&state).unwrap();
    withdraw(&revoke);
    cluster.run("admin-token add fay --dir .");
    fs::copy(cluster.dir().join("admin-fay.toml"), cluster.dir().join("kept-fay.toml")).unwrap();
    let file_with_fay = fs::read_to_string(file("key-1")).unwrap();
    for name in ["fay", "dana", "eve"] {
        withdraw(&format!("admin-token remove {name} --dir ."));
    }
    // The folder of such a release kept no record of a removal.
    cluster.forget_removed_tokens();
    cluster.dev("stop key-4 --kill");
    insist("node evict key-4 --yes");
    cluster.dev("down");
    for node in cluster.key_nodes() {
        fs::remove_dir_all(&node.data_dir).unwrap();
        // It has another token of one name, and has missed the removal of the other.
        fs::write(file(&node.name), old_file.replace(r#"dana = ""#, r#"dana = "0"#)).unwrap();
        let restore = format!("backup restore --control {}", backup(&node.name));
        let (code, said) = cluster.try_run(&format!("--config kept-dana.toml {restore}"));
        assert!(code == 1 && said.contains("under a new name"), "{code}: {said}");
        cluster.run(&restore);
    }
    start_unconfirmed(&cluster);

    let answer = async |client: &Client| client.create_bucket("data").await;
    let assert_refused = |line: &str, reasons: [&str; 3]| {
        for (name, why) in ["dana", "eve", "fay"].into_iter().zip(reasons) {
            let (code, said) = cluster.try_run(&format!("--config kept-{name}.toml {line}"));
            assert!(code == 1 && said.contains(why), "{name}, {code}: {said}");
        }
    };
    let unknown = "the admin token is unknown";
    let not_yet = "accepts only the admin token that `keyfall backup restore` was run with";
    assert_unserved(answer(&leaked).await.unwrap_err());
    assert_refused("access-key confirm --yes", [unknown, not_yet, unknown]);
    assert_eq!(cluster.try_run("tenant create other").0, 3, "key-4 would get its key");
    cluster.run(&revoke);
    cluster.run("admin-token remove eve --dir .");
    // Neither the backup nor the node that answers has that name, but a file turns up that does.
    cluster.run("admin-token remove fay --dir .");
    cluster.key_nodes().iter().for_each(|it| fs::write(file(&it.name), &file_with_fay).unwrap());
    insist("node evict key-4 --yes");
    cluster.run("access-key confirm --yes");
    cluster
        .storage_nodes()
        .iter()
        .for_each(|node| _ = cluster.dev(&format!("start {}", node.name)));
    assert_refused("tenant list", [unknown; 3]);
    let nodes = cluster.json("node list");
    let evicted = nodes.as_array().unwrap().iter().filter(|node| node["state"] == "evicted");
    assert!(evicted.map(|node| &node["name"]).eq(["key-4"]), "{nodes}");
    assert_eq!(answer(&leaked).await.unwrap_err().code(), "InvalidAccessKeyId");
    answer(&cluster.tenant("acme")[0]).await.unwrap();
}
