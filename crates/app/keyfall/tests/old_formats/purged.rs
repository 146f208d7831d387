//! A sealed log does not compress, so no aged fixture has a purged log of a range. This one has, and
//! stays small: after the purge each storage node is refilled in turn, from a snapshot.
//!
//! ```sh
//! KEYFALL_SAVE_PURGED_WITH=old/keyfall cargo test -p keyfall --test old_formats purged
//! ```

use std::fs;
use std::path::Path;
use std::process::Command;

use futures::{StreamExt, stream};
use keyfall_s3_client::{Client, Method, Request};
use keyfall_testing::files_under;
use keyfall_types::FormatVersion;
use serde_json::{Value, json};

use crate::common::{Cluster, eventually};
use crate::{
    BUCKET, FIRST_PORT, HOST, SEEN_FILE, empty_cluster, fixtures_dir, migration, pack, unpack_as_is,
};

pub const ARCHIVE: &str = "format-3-purged.tar.xz";
/// A little more than makes a range purge its log.
const BULK_BYTES: usize = 18 << 20;
/// Two such rows fill a block.
const METADATA_BYTES: usize = 7000;
const NAMES: usize = 40;

fn metadata(number: usize) -> String {
    format!("{number:04}").repeat(METADATA_BYTES / 4)
}

async fn put(client: &Client, number: usize) {
    let put = Request::new(Method::PUT, BUCKET, &format!("{number:04}"));
    client.send(put.header("x-amz-meta-bulk", metadata(number))).await.unwrap();
}

/// The first `NAMES` are in runs, and one more may be in the logs alone.
async fn assert_has_every_object(cluster: &Cluster) {
    for client in cluster.tenant("acme") {
        let listed = client.list(BUCKET, "").await.unwrap();
        assert_eq!(listed.len(), NAMES + 1);
        for (number, entry) in listed.iter().enumerate() {
            let head = client.send(Request::new(Method::HEAD, BUCKET, &entry.key)).await.unwrap();
            assert_eq!(head.headers["x-amz-meta-bulk"], metadata(number));
        }
    }
}

fn incarnations(cluster: &Cluster) -> Value {
    let nodes = cluster.json("node list");
    nodes.as_array().unwrap().iter().map(|it| json!([it["name"], it["incarnation"]])).collect()
}

async fn write_with(binary: &Path, archive: &Path) {
    let cluster = empty_cluster();
    let run = |line: &str| {
        let mut command = Command::new(binary);
        command.args(line.split_whitespace()).args(["--dir", "."]).current_dir(cluster.dir());
        assert!(command.status().unwrap().success(), "{line}");
    };
    run(&format!(
        "init --key {HOST},{HOST},{HOST} --storage {HOST}@a,{HOST}@b,{HOST}@c \
         --port {FIRST_PORT} --data-dir data --no-s3-tls"
    ));
    run("dev up");
    let client = cluster.tenant("acme").remove(0);
    client.create_bucket(BUCKET).await.unwrap();
    let overwrites = (0..NAMES).cycle().take(BULK_BYTES / METADATA_BYTES);
    stream::iter(overwrites).for_each_concurrent(4, |number| put(&client, number)).await;
    for node in cluster.storage_nodes() {
        run(&format!("dev stop {}", node.name));
        fs::remove_dir_all(&node.data_dir).unwrap();
        run(&format!("dev start {}", node.name));
        cluster.wait_until_settled();
    }
    put(&client, NAMES).await;
    fs::write(cluster.dir().join(SEEN_FILE), incarnations(&cluster).to_string()).unwrap();
    run("dev stop storage-3 --kill");
    run("dev down");
    for node in cluster.storage_nodes() {
        let files = files_under(&node.data_dir.join("catalog"));
        let bytes: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
        assert!(bytes < 1 << 20, "{} was refilled from the log", node.name);
    }
    pack(&cluster, archive);
}

#[tokio::test(flavor = "multi_thread")]
async fn purged_logs_and_runs_of_several_blocks_of_format_3_are_read_back() {
    let archive = fixtures_dir().join(ARCHIVE);
    if let Some(binary) = std::env::var_os("KEYFALL_SAVE_PURGED_WITH") {
        write_with(&fs::canonicalize(binary).unwrap(), &archive).await;
    }
    let cluster = unpack_as_is(&archive);
    migration::migrate_with_kills(&cluster);
    let seen: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join(SEEN_FILE)).unwrap()).unwrap();
    // The second start reads what the first has added to those files.
    for _ in 0..2 {
        cluster.dev("up");
        assert_has_every_object(&cluster).await;
        eventually("the format", || {
            (cluster.json("status")["format"] == FormatVersion::NEWEST.0).then_some(())
        });
        cluster.wait_until_settled();
        // A node that took its old files for damaged ones would be refilled by the others, unnoticed.
        assert_eq!(incarnations(&cluster), seen);
        cluster.dev("down");
    }
}
