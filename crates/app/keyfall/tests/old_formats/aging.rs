//! Brings about the files that only a cluster with some history has. The bulk repeats itself, so
//! that the archive stays small.

use std::path::Path;

use bytes::Bytes;
use futures::{StreamExt, stream};
use keyfall_s3_client::{Client, Method, Request};
use keyfall_testing::files_under;
use serde_json::{Value, json};

use crate::common::{Cluster, eventually};
use crate::{HOST, body};

/// Small, since a sealed log does not compress.
pub const RANGE_SPLIT_BYTES: usize = 64 << 10;
/// Fills the audit. The name is long, since it compresses and an entry's hash does not.
pub const BUSY_ADMIN: &str = "an-admin-who-gives-the-same-order-again-and-again-and-yet-again";
/// A little more than makes control purge its log.
const BULK_BYTES: usize = 18 << 20;
const METADATA_BYTES: usize = 7000;
const BULK_BUCKET: &str = "bulk";
const DETAILED_BUCKET: &str = "detailed";

const THREADS: usize = 8;

fn in_parallel(work: impl Fn() + Sync) {
    std::thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(&work)));
}

fn wait_for_file(dir: &Path, what: &str, is_it: impl Fn(&Path) -> bool) {
    eventually(what, || files_under(dir).into_iter().find(|file| is_it(file)));
}

/// Split ranges, and the runs of rows that their syncs leave.
pub async fn age_catalog(cluster: &Cluster, client: &Client) {
    client.create_bucket(BULK_BUCKET).await.unwrap();
    let put = async |number: usize| {
        let put = Request::new(Method::PUT, BULK_BUCKET, &format!("{number:03}"));
        client.send(put.header("x-amz-meta-bulk", "a".repeat(METADATA_BYTES))).await.unwrap();
    };
    let names_in_a_range = RANGE_SPLIT_BYTES / METADATA_BYTES;
    let ranges = || cluster.json("status")["ranges"].as_u64().unwrap();
    let before = ranges();
    stream::iter(0..2 * names_in_a_range).for_each_concurrent(4, put).await;
    eventually("a split", || (ranges() > before).then_some(()));
}

/// Every field that a version can have, and a record that is large enough for a direct write.
pub async fn write_details(client: &Client) {
    client.create_locked_bucket(DETAILED_BUCKET).await.unwrap();
    let put = Request::new(Method::PUT, DETAILED_BUCKET, "all")
        .header("content-type", "text/plain")
        .header("cache-control", "no-store")
        .header("x-amz-meta-colour", "green")
        .header("x-amz-tagging", "kind=sample")
        .header("x-amz-server-side-encryption", "aws:kms")
        .header("x-amz-object-lock-mode", "COMPLIANCE")
        .header("x-amz-object-lock-retain-until-date", "2099-01-01T00:00:00Z");
    client.send(put.checksummed_body(Bytes::from(body("direct").repeat(20)))).await.unwrap();
}

/// What `age_catalog` and `write_details` left.
pub async fn read_details(client: &Client) -> Value {
    let get = || Request::new(Method::GET, DETAILED_BUCKET, "all");
    let object = client.send(get().header("x-amz-checksum-mode", "ENABLED")).await.unwrap();
    assert_eq!(object.body, body("direct").repeat(20));
    let headers = (object.headers.iter())
        .filter(|(name, _)| !["date", "x-amz-request-id"].contains(&name.as_str()))
        .map(|(name, value)| (name.to_string(), value.to_str().unwrap().into()));
    let mut details = serde_json::Map::from_iter(headers);
    let tags = client.send(get().query("tagging", "")).await.unwrap().body;
    details.insert("tags".into(), str::from_utf8(&tags).unwrap().into());
    let mut bulk = Vec::new();
    for entry in client.list(BULK_BUCKET, "").await.unwrap() {
        let head = client.send(Request::new(Method::HEAD, BULK_BUCKET, &entry.key)).await.unwrap();
        assert_eq!(head.headers["x-amz-meta-bulk"].len(), METADATA_BYTES);
        bulk.push(json!([entry.key, entry.modified_ms]));
    }
    details.insert("bulk".into(), bulk.into());
    details.into()
}

/// A chain that is long enough to have an index.
pub fn age_audit(cluster: &Cluster) {
    let tenants: String = (0..40).map(|number| format!(" idle-{number}")).collect();
    cluster.run(&format!("tenant create {tenants}"));
    cluster.run(&format!("admin-token add {BUSY_ADMIN} --dir ."));
    let audit = cluster.key_nodes()[0].data_dir.join("audit");
    let is_index = |file: &Path| file.extension().is_some_and(|ending| ending == "index");
    let order = format!("sweep resume {tenants} --config admin-{BUSY_ADMIN}.toml");
    let has_index = || files_under(&audit).iter().any(|file| is_index(file));
    in_parallel(|| (0..200).take_while(|_| !has_index()).for_each(|_| _ = cluster.run(&order)));
    assert!(has_index());
}

/// A voter that the others' configs did not name at their start, and a checkpoint in place of the log.
pub fn age_control(cluster: &Cluster, tenant: &str) {
    cluster.run(&format!("node add {HOST} --role key --dir ."));
    cluster.dev("start key-4");
    cluster.wait_until_settled();
    let first = &cluster.storage_nodes()[0].data_dir;
    wait_for_file(first, "the list of voters", |file| file.ends_with("voters"));
    // An order that is refused has been logged all the same.
    let unknown_key = "K".repeat(50_000);
    let order = format!("access-key revoke {tenant} {unknown_key} --yes");
    let orders = BULK_BYTES / unknown_key.len() / THREADS;
    in_parallel(|| (0..orders).for_each(|_| assert_eq!(cluster.try_run(&order).0, 1)));
    for node in cluster.key_nodes() {
        let names_tenant = |file: &Path| {
            file.ends_with("state")
                && String::from_utf8_lossy(&std::fs::read(file).unwrap()).contains(tenant)
        };
        wait_for_file(&node.data_dir.join("control"), "a checkpoint", names_tenant);
    }
}
