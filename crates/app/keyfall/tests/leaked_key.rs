//! What a leaked key is worth, before the job and after it.

mod common;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use aho_corasick::AhoCorasick;
use bytes::Bytes;
use common::{Cluster, Node, eventually};
use keyfall_crypto::{TenantKey, open};
use keyfall_disk::RealDisk;
use keyfall_keys::{KeyName, RootKeys, read_key_file};
use keyfall_proto::chunk::Record;
use keyfall_proto::keys::{DataKey, KeyMaterial};
use keyfall_s3_client::{Client, Upload};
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
    let read = |node: Node| {
        all_records(&RealDisk::read_only(&segments_dir(&node.data_dir)).unwrap()).unwrap()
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
        let keys = self.records.iter().map(|(_, key)| key.0).chain([self.material.0]);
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
