//! What a leaked key is worth, before the job and after it.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use aho_corasick::AhoCorasick;
use bytes::Bytes;
use common::{Cluster, Node, eventually};
use futures::{StreamExt, stream};
use keyfall_crypto::{Decoder, SealingKey, TenantKey, node_sealing_key, open};
use keyfall_disk::RealDisk;
use keyfall_keys::{KeyName, RootKeys, read_key_file};
use keyfall_proto::chunk::Record;
use keyfall_proto::keys::{CREDENTIAL_KEY, DataKey, KeyMaterial};
use keyfall_proto::view::Code;
use keyfall_s3_client::{Client, Method, Request, Upload};
use keyfall_store::{all_records, segments_dir};
use keyfall_testing::{copy_dir, files_under};
use keyfall_types::{KeyVersion, TenantId};
use rustix::process::{Pid, Signal, kill_process};

const MARKER: &str = "nobody but the tenant may ever read this";

fn secret(name: &str, bytes: usize) -> Bytes {
    format!("{MARKER}: {name}\n").bytes().cycle().take(bytes).collect()
}

/// Every key that any of a key node's files yields to its root key.
fn keys_on(node: &Node) -> BTreeMap<KeyName, KeyMaterial> {
    let roots = RootKeys::load(&common::root_key(node)).unwrap();
    let files = files_under(&node.data_dir).into_iter().filter_map(|file| std::fs::read(file).ok());
    files.filter_map(|bytes| read_key_file(&bytes, &roots).ok()).collect()
}

/// Dead ones too.
fn records_of(cluster: &Cluster) -> Vec<Record> {
    let mut keys = cluster.key_nodes().into_iter().flat_map(|node| keys_on(&node));
    let (_, source) = keys.find(|(name, _)| (name.tenant, name.version) == CREDENTIAL_KEY).unwrap();
    let nodes = cluster.json("node list");
    let read = |node: Node| {
        let listed = nodes.as_array().unwrap().iter().find(|listed| listed["name"] == node.name);
        let id = serde_json::from_value(listed.unwrap()["id"].clone()).unwrap();
        let key = SealingKey::new(&node_sealing_key(&source, id));
        all_records(&RealDisk::read_only(&segments_dir(&node.data_dir)).unwrap(), Some(&key))
            .unwrap()
    };
    cluster.storage_nodes().into_iter().flat_map(read).collect()
}

fn files_with(dir: &Path, needles: &[Vec<u8>]) -> Vec<PathBuf> {
    let search = AhoCorasick::new(needles).unwrap();
    let holds_one = |file: &PathBuf| std::fs::read(file).is_ok_and(|bytes| search.is_match(&bytes));
    files_under(dir).into_iter().filter(holds_one).collect()
}

/// Puts data in every kind of place: current, overwritten, held, behind a delete marker, deleted,
/// in an unfinished upload and in a second bucket. Returns the upload and its part's ETag.
async fn fill(s3: &Client) -> (Upload, String) {
    s3.create_locked_bucket("vault").await.unwrap();
    s3.create_bucket("scratch").await.unwrap();
    s3.put("vault", "large", secret("large", 2_500_000)).await.unwrap();
    s3.put("vault", "versions", secret("old", 5000)).await.unwrap();
    s3.put("vault", "versions", secret("new", 5000)).await.unwrap();
    s3.put_held("vault", "held", secret("held", 70_000)).await.unwrap();
    s3.put("vault", "hidden", secret("hidden", 100)).await.unwrap();
    s3.delete("vault", "hidden", None).await.unwrap();
    s3.put("scratch", "deleted", secret("deleted", 9000)).await.unwrap();
    s3.delete("scratch", "deleted", None).await.unwrap();
    s3.put("scratch", "replaced", secret("first", 9000)).await.unwrap();
    s3.put("scratch", "replaced", secret("second", 9000)).await.unwrap();
    let upload = s3.start_upload("scratch", "unfinished").await.unwrap();
    let part = s3.send(upload.part(1).body(secret("part", 30_000))).await.unwrap();
    (upload, part.meta().etag)
}

/// The tenant's first key, and all that it unlocks.
struct Loot {
    name: KeyName,
    material: KeyMaterial,
    records: Vec<(Record, DataKey)>,
}

impl Loot {
    fn take(cluster: &Cluster, tenant: TenantId) -> Self {
        let keys = cluster.key_nodes().iter().flat_map(keys_on).collect::<Vec<_>>();
        let (name, material) = keys.into_iter().find(|(name, _)| name.tenant == tenant).unwrap();
        let key = TenantKey::new(tenant, name.version, &material);
        let unlock = |record: Record| {
            let data_key = key.unwrap(record.header.chunk.id, &record.header.wrapped_key).unwrap();
            (record, data_key)
        };
        Self { name, material, records: records_of(cluster).into_iter().map(unlock).collect() }
    }

    fn opens(&self, record: &Record) -> bool {
        let header = &record.header;
        let unwraps = |version| {
            let key = TenantKey::new(self.name.tenant, version, &self.material);
            key.unwrap(header.chunk.id, &header.wrapped_key).is_ok()
        };
        unwraps(self.name.version)
            || unwraps(header.key_version)
            || self.records.iter().any(|(_, key)| open(key, record).is_ok())
    }

    /// Plaintext and bare keys, which no disk may hold at any time.
    fn secrets(&self) -> Vec<Vec<u8>> {
        let keys = self.records.iter().map(|(_, key)| *key.0).chain([*self.material.0]);
        let in_any_form = |key: [u8; 32]| [key.to_vec(), hex::encode(key).into_bytes()];
        keys.flat_map(in_any_form).chain([MARKER.into()]).collect()
    }

    /// Samples of the old ciphertext, close enough together that no page of it could be missed.
    fn traces(&self) -> Vec<Vec<u8>> {
        let of = |(record, _): &(Record, DataKey)| {
            let samples = record.ciphertext.chunks(2048).filter_map(|piece| piece.get(..16));
            samples
                .chain([&record.header.wrapped_key.sealed[..]])
                .map(Vec::from)
                .collect::<Vec<_>>()
        };
        self.records.iter().flat_map(of).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leaked_key_opens_everything_before_the_job_and_nothing_after() {
    let cluster = Cluster::up(4);
    let s3 = cluster.tenant("acme").remove(0);
    let (upload, part_etag) = fill(&s3).await;
    // Eleven chunks, whose third copies may still be on their way.
    let records =
        eventually("all copies", || Some(records_of(&cluster)).filter(|all| all.len() >= 33));
    let loot = Loot::take(&cluster, records[0].header.owner.object.tenant);
    let opened: Vec<_> =
        loot.records.iter().map(|(record, key)| open(key, record).unwrap()).collect();
    for (name, bytes) in [("old", 5000), ("held", 70_000), ("deleted", 9000), ("part", 30_000)] {
        assert!(opened.contains(&secret(name, bytes)), "the leaked key should open {name:?}");
    }
    let key_node = cluster.key_nodes().remove(0);
    let key_file = eventually("the key's file", || {
        let named =
            |file: &PathBuf| file.to_string_lossy().contains(&loot.name.fingerprint.to_string());
        files_under(&key_node.data_dir).into_iter().find(named)
    });
    let traces = [loot.traces(), vec![std::fs::read(key_file).unwrap()]].concat();
    assert!(files_with(cluster.dir(), &traces).len() > 3, "the search should see old ciphertext");
    assert_eq!(files_with(cluster.dir(), &loot.secrets()), [] as [PathBuf; 0]);
    let old_disk = tempfile::tempdir().unwrap();
    cluster.dev(&format!("stop {}", key_node.name));
    copy_dir(&key_node.data_dir, old_disk.path());
    cluster.dev(&format!("start {}", key_node.name));
    cluster.wait_until_settled();

    cluster.run("reprotect acme --yes");

    assert_eq!(files_with(cluster.dir(), &[traces, loot.secrets()].concat()), [] as [PathBuf; 0]);
    let records = records_of(&cluster);
    assert!(!records.is_empty() && !records.iter().any(|record| loot.opens(record)));
    let versions_on = |node: &Node| {
        let names = keys_on(node).into_keys().filter(|name| name.tenant == loot.name.tenant);
        names.map(|name| name.version).collect::<Vec<_>>()
    };
    for node in cluster.key_nodes() {
        assert_eq!(versions_on(&node), [KeyVersion(2)], "on {}", node.name);
    }
    s3.complete_upload(&upload, &[part_etag]).await.unwrap();
    assert_eq!(s3.get("scratch", "unfinished", None).await.unwrap().body, secret("part", 30_000));
    assert_eq!(s3.get("vault", "large", None).await.unwrap().body, secret("large", 2_500_000));

    cluster.dev(&format!("stop {}", key_node.name));
    std::fs::remove_dir_all(&key_node.data_dir).unwrap();
    copy_dir(old_disk.path(), &key_node.data_dir);
    assert_eq!(versions_on(&key_node), [KeyVersion(1)]);
    cluster.dev(&format!("start {}", key_node.name));
    eventually("the old disk's erasure", || {
        (versions_on(&key_node) == [KeyVersion(2)]).then_some(())
    });
}

/// One data shard is plaintext, and parity gives it away with others, so not one may open.
async fn the_leaked_key_opens_no_shard_after_the_job(code: Code) {
    let cluster = Cluster::up_with(&format!("--nodes 7 --set code={code}"));
    let s3 = cluster.tenant("acme").remove(0);
    s3.create_bucket("data").await.unwrap();
    let whole_sets = |records: &[Record]| {
        let mut by_chunk = BTreeMap::<_, BTreeSet<_>>::new();
        for header in records.iter().map(|it| &it.header).filter(|it| it.shard.code() == code) {
            by_chunk.entry(header.owner.object.key.clone()).or_default().insert(header.shard);
        }
        by_chunk.retain(|_, shards| shards.len() == code.seats());
        Vec::from_iter(by_chunk.into_keys())
    };
    // A chunk gets copies until the code has its groups, and whenever a member is late.
    let (mut number, mut coded) = (0, Vec::new());
    while coded.len() < 3 {
        number += 1;
        assert!(number < 200, "too few chunks were coded");
        s3.put("data", &number.to_string(), secret("coded", 300_000)).await.unwrap();
        coded = whole_sets(&records_of(&cluster));
    }
    s3.delete("data", &coded[0], None).await.unwrap();
    let loot = Loot::take(&cluster, records_of(&cluster)[0].header.owner.object.tenant);
    let shards = loot.records.iter().filter(|(it, _)| it.header.shard.code() == code);
    let (first, _) = shards.clone().find(|(it, _)| it.header.owner.object.key == coded[1]).unwrap();
    let mut decoder = Decoder::new(first.header.chunk, code);
    // It has all the parity, and as little data as will do.
    let is_used = |it: &Record| it.header.shard.number() >= code.seats() - code.needed();
    for (record, key) in
        shards.filter(|(it, _)| it.header.chunk.digest == first.header.chunk.digest)
    {
        if is_used(record) {
            decoder.add(record.header.shard, open(key, record).unwrap()).unwrap();
        }
    }
    assert!(decoder.decode().unwrap() == secret("coded", 300_000));
    assert!(files_with(cluster.dir(), &loot.traces()).len() >= code.seats());
    assert_eq!(files_with(cluster.dir(), &loot.secrets()), [] as [PathBuf; 0]);

    cluster.run("reprotect acme --yes");

    let traces = [loot.traces(), loot.secrets()].concat();
    assert_eq!(files_with(cluster.dir(), &traces), [] as [PathBuf; 0]);
    let records = records_of(&cluster);
    assert!(whole_sets(&records).contains(&coded[1]));
    assert!(!records.iter().any(|record| loot.opens(record)));
    assert!(s3.get("data", &coded[1], None).await.unwrap().body == secret("coded", 300_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leaked_key_opens_no_shard_of_3_plus_3_after_the_job() {
    the_leaked_key_opens_no_shard_after_the_job(Code::ThreePlusThree).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leaked_key_opens_no_shard_of_4_plus_2_after_the_job() {
    the_leaked_key_opens_no_shard_after_the_job(Code::FourPlusTwo).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_data_directory_shows_a_name_metadata_a_tag_or_a_digest() {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    s3.create_locked_bucket("telling-bucket").await.unwrap();
    let texts = ["telling-bucket", "telling-name", "telling-metadata", "telling-tag"];
    let mut needles = texts.map(Vec::from).to_vec();
    for number in 0..6 {
        let (name, body) = (format!("telling-name-{number}"), Bytes::from(format!("PIN {number}")));
        let put = Request::new(Method::PUT, "telling-bucket", &name)
            .header("x-amz-meta-note", "telling-metadata")
            .header("x-amz-tagging", "kind=telling-tag");
        let meta = s3.send(put.body(body.clone())).await.unwrap().meta();
        needles.extend(common::digests_of(&body, &meta.etag));
        if number % 2 == 0 {
            s3.delete("telling-bucket", &name, meta.version_id.as_deref()).await.unwrap();
        }
    }
    cluster.run("reprotect acme --yes");
    assert_eq!(cluster.files_with(&needles), [] as [PathBuf; 0]);
    // A clean stop writes out the rows and the footers.
    cluster.dev("down");
    assert_eq!(cluster.files_with(&needles), [] as [PathBuf; 0]);
    let holdings = cluster.json("inspect nodes/storage-1/data");
    assert_eq!((&holdings[0]["tenant"], &holdings[0]["key_version"]), (&"acme".into(), &2.into()));
    cluster.dev("up");
    assert_eq!(s3.get("telling-bucket", "telling-name-1", None).await.unwrap().body, "PIN 1");
}

#[test]
fn a_cluster_is_sealed_before_it_has_a_tenant() {
    let cluster = Cluster::up(3);
    cluster.dev("down");
    for node in cluster.storage_nodes() {
        let catalog = node.data_dir.join("catalog/1");
        assert!(
            catalog.join("sealed-rows/manifest").try_exists().unwrap()
                && !catalog.join("rows").try_exists().unwrap()
        );
        let first_log = std::fs::read(catalog.join("raft/000000000001.log")).unwrap();
        assert!(first_log.starts_with(b"KFRAFT\x03\x00"), "the log began in the clear");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_its_sealing_key_erases_nothing_and_gets_it_from_a_backup() {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    s3.create_bucket("data").await.unwrap();
    cluster.run("backup create backup --node nodes/key-1/keyfall.toml --backup-key backup.key");
    common::write(&s3, "kept").await;
    cluster.run("key rotate acme");
    cluster.dev("down");
    let (key_nodes, storage) = (cluster.key_nodes(), cluster.storage_nodes().remove(0));
    for file in key_nodes.iter().flat_map(|node| files_under(&node.data_dir.join("keys"))) {
        let bytes = std::fs::read(&file).unwrap();
        let mut roots =
            key_nodes.iter().map(|node| RootKeys::load(&common::root_key(node)).unwrap());
        let name = roots.find_map(|roots| read_key_file(&bytes, &roots).ok()).map(|(name, _)| name);
        if name.is_some_and(|name| name.tenant == CREDENTIAL_KEY.0) {
            std::fs::remove_file(file).unwrap();
        }
    }
    let kept = || {
        let files =
            ["catalog", "segments"].map(|folder| files_under(&storage.data_dir.join(folder)));
        files.concat().into_iter().map(|file| (file.metadata().unwrap().modified().unwrap(), file))
    };
    let before: Vec<_> = kept().collect();
    let start = |node: &Node| {
        let line = format!("server --config {}", node.config_path().display());
        cluster.command(&line).stderr(Stdio::piped()).spawn().unwrap()
    };
    let mut servers: Vec<_> = [&storage].into_iter().chain(&key_nodes).map(start).collect();
    let mut log = BufReader::new(servers[0].stderr.take().unwrap()).lines().map(Result::unwrap);
    let waits =
        log.find(|line| line.contains("waiting for the key") || line.contains(r#""started""#));
    servers.iter_mut().for_each(|server| _ = server.kill().and(server.wait()).unwrap());
    assert!(waits.unwrap().contains("waiting for the key"));
    assert_eq!(kept().collect::<Vec<_>>(), before);

    cluster.run("backup restore backup --node nodes/key-1/keyfall.toml --backup-key backup.key");
    cluster.dev("up");
    common::read(&s3, "kept").await;
}

/// How many of `keys` are in the writable memory of a process. Only root may read a node's.
fn keys_in_memory(pid: i32, keys: &[Vec<u8>]) -> usize {
    let (search, mut found) = (AhoCorasick::new(keys).unwrap(), BTreeSet::new());
    let memory = std::fs::File::open(format!("/proc/{pid}/mem")).expect("this test needs root");
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    for line in maps.lines().filter(|line| line.contains(" rw")) {
        let mut ends = line.split(['-', ' ']).map(|hex| u64::from_str_radix(hex, 16).unwrap());
        let (start, end) = (ends.next().unwrap(), ends.next().unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        // It may have been unmapped since.
        _ = memory.read_exact_at(&mut bytes, start);
        found.extend(search.find_iter(&bytes).map(|hit| hit.pattern()));
    }
    found.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_job_no_node_has_an_old_key_in_its_memory() {
    let cluster = Cluster::up(4);
    let clients = cluster.tenant("acme");
    fill(&clients[0]).await;
    clients[0].create_bucket("data").await.unwrap();
    let names = || (0..1500).map(|number| (number, format!("key-{number}")));
    let write =
        async |(number, name): (usize, String)| common::write(&clients[number % 4], &name).await;
    stream::iter(names()).for_each_concurrent(16, write).await;
    // One node must fetch its data keys, and the others have them from the writes.
    cluster.dev("stop storage-1");
    cluster.dev("start storage-1");
    let read =
        async |(number, name): (usize, String)| common::read(&clients[number % 3], &name).await;
    stream::iter(names().take(200)).for_each_concurrent(16, read).await;
    let loot = Loot::take(&cluster, records_of(&cluster)[0].header.owner.object.tenant);
    let keys = loot.records.iter().map(|(_, key)| &key.0).chain([&loot.material.0]);
    let keys = Vec::from_iter(keys.map(|key| key.to_vec()).collect::<BTreeSet<_>>());
    let held = || cluster.nodes().into_iter().map(|node| keys_in_memory(node.pid.unwrap(), &keys));
    assert!(held().all(|found| found > 0), "the search should see keys that are in use");

    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    stream::iter(names().skip(200).take(100)).for_each_concurrent(16, read).await;
    cluster.run("sweep resume acme");
    cluster.run("key destroy acme --wait --yes");
    assert_eq!(held().collect::<Vec<_>>(), [0; 7]);
}

#[test]
fn a_node_that_aborts_leaves_no_core_dump() {
    let cluster = Cluster::up(3);
    let node = cluster.key_nodes().remove(0);
    cluster.dev(&format!("stop {}", node.name));
    let script = r#"ulimit -c "$(ulimit -H -c)"; exec "$0" server --config "$1""#;
    let mut server = std::process::Command::new("sh");
    server.args(["-c", script, env!("CARGO_BIN_EXE_keyfall")]).arg(node.config_path());
    let mut server = server.current_dir(cluster.dir()).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(server.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains(r#""started""#)));
    kill_process(Pid::from_child(&server), Signal::ABORT).unwrap();
    assert!(!server.wait().unwrap().core_dumped());
}
