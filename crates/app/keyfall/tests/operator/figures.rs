//! The figures of a job, before it and while it runs.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::api::Http;
use crate::assert_says;
use crate::common::{Cluster, eventually};

const OBJECT_BYTES: u64 = 500_000;

async fn with_objects(count: usize) -> (Cluster, keyfall_s3_client::Client) {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    client.create_bucket("data").await.unwrap();
    for key in 0..count {
        client.put("data", &key.to_string(), vec![7; OBJECT_BYTES as usize].into()).await.unwrap();
    }
    (cluster, client)
}

fn number(report: &Value, field: &str) -> u64 {
    report[field].as_u64().unwrap()
}

#[tokio::test]
async fn a_dry_run_counts_deleted_data_and_a_silent_node_is_unknown() {
    let (cluster, client) = with_objects(4).await;
    for key in ["0", "1", "2"] {
        client.delete("data", key, None).await.unwrap();
    }
    let plan = eventually("every third copy", || {
        Some(cluster.json("reprotect acme --dry-run"))
            .filter(|plan| number(plan, "bytes_to_rewrite") / OBJECT_BYTES == 12)
    });
    assert_eq!(number(&plan, "bytes_deleted") / OBJECT_BYTES, 9);
    cluster.tenant("other");
    cluster.run("sweep limit acme 100kB");
    let said =
        ["awaits collection", "Fullest", "Space", "All 2 tenants: 6.0 MB to rewrite, in about 21s"];
    assert_says(cluster.try_run("reprotect --all --dry-run"), 0, &said);
    cluster.run("tenant create t1 t2 t3 t4 t5 t6 t7 t8 t9");
    cluster.run("sweep pause t7");
    let summary = cluster.run("reprotect --all --dry-run");
    assert!(summary.lines().count() < 8, "{summary}");
    for said in ["All 11 tenants: 6.0 MB", "Largest   acme (6.0 MB), ", "Blocker   of t7: "] {
        assert!(summary.contains(said), "{summary}");
    }

    cluster.run("sweep limit acme none");
    cluster.dev("stop storage-3");
    cluster.run("reprotect acme --no-wait --yes");
    eventually("the others", || (cluster.json("status acme")["nodes_clean"] == 2).then_some(()));
    assert_says(cluster.try_run("status acme"), 0, &["Left: unknown on 1 disk"]);
    assert_says(cluster.try_run("tenant list"), 0, &["unknown on 1 disk"]);
}

#[tokio::test]
async fn a_pause_takes_no_progress_back_and_the_rate_keeps_to_the_cap() {
    let (cluster, _) = with_objects(40).await;
    cluster.run("sweep limit acme 1MB");
    cluster.run("reprotect acme --no-wait --yes");
    let before = eventually("progress", || {
        Some(cluster.json("status acme")).filter(|status| number(status, "bytes_done") > 6_000_000)
    });
    assert!(number(&before, "bytes_per_s") <= 3_000_000, "{before}");
    cluster.run("sweep pause acme");
    // Long enough for every node to report again.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let after = cluster.json("status acme");
    assert!(number(&after, "bytes_done") >= number(&before, "bytes_done"), "{before}\n{after}");
    assert_eq!(number(&after, "bytes_per_s"), 0);
    cluster.run("sweep limit acme none");
    cluster.run("sweep resume acme");
    assert_eq!(cluster.json("reprotect acme --attach")["rewritten"]["copies"], 120);
}

#[tokio::test]
async fn the_voters_together_count_each_read_under_a_revoked_key_once() {
    let (cluster, client) = with_objects(12).await;
    // A repair would release keys too.
    for node in cluster.storage_nodes() {
        let inspect = format!("inspect {}", node.data_dir.display());
        eventually("every copy", || {
            (cluster.json(&inspect)[0]["copies"].as_u64()? >= 12).then_some(())
        });
    }
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    for key in 0..12 {
        client.get("data", &key.to_string(), None).await.unwrap();
    }
    let sum = |metric| {
        let count = |voter| Http::to(&cluster, voter, true).metric(metric) as u64;
        ["key-1", "key-2", "key-3"].map(count).iter().sum::<u64>()
    };
    // A slow read also asks for other copies, each with a key of its own. Each key takes two shares or three.
    eventually("every read to count, and no key to count twice", || {
        let keys = sum("custodian_unwraps_total");
        (keys >= 12 && 2 * keys <= sum("key_shares_total")).then_some(())
    });
}

#[tokio::test]
async fn status_says_why_requests_fail() {
    let (cluster, client) = with_objects(1).await;
    assert_eq!(cluster.json("status")["problems"], serde_json::json!([]));
    cluster.dev("stop storage-2");
    cluster.dev("stop storage-3");
    assert_eq!(client.get("data", "0", None).await.unwrap_err().status(), Some(503));
    // What the alert `KeyfallRequestsFailing` goes by.
    assert!(Http::to(&cluster, "storage-1", true).metric("s3_failures_total") > 0.0);
    eventually("both problems", || {
        let said = cluster.run("status");
        (said.contains("[no-quorum]") && said.contains("[requests-failing storage-1]"))
            .then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn stalls_that_delay_no_renewal_are_in_the_summary_after_a_change_of_leader() {
    let (cluster, client) = with_objects(1).await;
    cluster.run("sweep pause acme");
    cluster.run("reprotect acme --no-wait --yes");
    let has_spike = |node| {
        let (_, answer) =
            Http::to(&cluster, node, true).send("GET", "/v1/tenants/acme/timeline", "");
        let timeline: Value = serde_json::from_str(&answer).unwrap();
        // The last sample is not stored yet.
        let mut stored = timeline["samples"].as_array().unwrap().iter().rev().skip(1);
        stored.any(|sample| sample["read_p99_us"].as_u64() > Some(150_000))
    };
    // No request is under way during a stall, so the node times none as slow.
    for round in 0.. {
        for _ in 0..20 {
            client.get("data", "0", None).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(150)).await;
        cluster.signal("storage-1", Signal::STOP);
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.signal("storage-1", Signal::CONT);
        if has_spike("key-1") {
            break;
        }
        assert!(round < 100, "no stall was recorded");
    }
    let leader = cluster.json("status")["leader"].as_str().unwrap().to_owned();
    cluster.dev(&format!("stop {leader} --kill"));
    let is_named = || number(&cluster.json("status acme")["latency"], "unmeasured_s") > 0;
    eventually("the gap", || is_named().then_some(()));
    cluster.dev(&format!("start {leader}"));
    cluster.run("sweep resume acme");
    let said = ["worst ten seconds: reads", "over the target of 50ms", "no figure for"];
    assert_says(cluster.try_run("reprotect acme --attach"), 0, &said);
    assert!(number(&cluster.json("status acme")["latency"]["worst_read"], "p99_us") > 150_000);
}
