//! What control and the key nodes keep since format 2.

use std::fs;

use serde_json::{Value, json};

use crate::common::Cluster;
use crate::{BUCKET, body};

const DELETED_TENANT: &str = "deleted";

/// Comes before the other tenants, since it archives the audit and has a job for every tenant.
pub async fn write(cluster: &Cluster) {
    cluster.run("settings set job_deadline=5h");
    let client = cluster.tenant(DELETED_TENANT).remove(0);
    client.create_bucket(BUCKET).await.unwrap();
    client.put(BUCKET, "doomed", body("doomed")).await.unwrap();
    let node = "--node nodes/key-1/keyfall.toml";
    cluster.run(&format!("backup create stale-backup {node} --backup-key stale-backup.key"));
    // This also replaces the key that S3 secrets derive from.
    cluster.run("reprotect --all --without-backup --yes");
    cluster.run(&format!("tenant delete {DELETED_TENANT} --yes"));
    cluster.run(&format!("audit archive archive {node} --yes"));

    // A disk that control remembers, and that never comes back.
    let (data, aside) = (&cluster.storage_nodes()[1].data_dir, cluster.dir().join("aside"));
    cluster.dev("stop storage-2");
    fs::rename(data, &aside).unwrap();
    cluster.dev("start storage-2");
    cluster.wait_until_settled();
    cluster.dev("stop storage-2");
    fs::remove_dir_all(data).unwrap();
    fs::rename(aside, data).unwrap();
    cluster.dev("start storage-2");
    cluster.wait_until_settled();
}

pub fn read(cluster: &Cluster) -> Value {
    cluster.run("audit verify --archive archive");
    json!({
        "job_deadline": cluster.json("settings list")["job_deadline"],
        "knows_stale_backup": cluster.run("backup list").contains("stale-backup"),
        "archived_entries": cluster.json_lines("audit list --archive archive").len(),
        "deleted_keys": cluster.key_states(DELETED_TENANT),
        "deleted_at": cluster.json(&format!("certificate show {DELETED_TENANT}"))["destroyed_at"],
    })
}
