//! Each tenant's bytes and objects, and its quota.

use std::time::{Duration, Instant};

use futures::future::join_all;
use keyfall_s3_client::Client;
use keyfall_testing::Polling;

use crate::common::Cluster;
use crate::{assert_says, audited};

const POLLING: Polling = Polling { every_ms: 100, limit: Duration::from_mins(1) };

async fn is_refused(client: &Client) -> bool {
    let outcome = client.put("files", "probe", "".into()).await;
    outcome.is_err_and(|error| error.to_string().contains("QuotaExceeded"))
}

#[tokio::test]
async fn a_tenant_at_its_quota_stores_nothing_more_until_it_deletes() {
    let cluster = Cluster::up(3);
    let (acme, other) = (cluster.tenant("acme").remove(0), cluster.tenant("other").remove(0));
    acme.create_bucket("files").await.unwrap();
    other.create_bucket("files").await.unwrap();
    assert_says(cluster.try_run("tenant quota acme"), 2, &["--bytes"]);
    cluster.run("tenant quota acme --bytes 3kB");
    acme.put("files", "a", vec![0; 1000].into()).await.unwrap();
    let usage = cluster.json("tenant usage acme");
    assert_eq!(
        [&usage[0]["bytes"], &usage[0]["objects"], &usage[0]["quota"]["bytes"]],
        [1000, 1, 3000]
    );

    acme.put("files", "b", vec![0; 2000].into()).await.unwrap();
    POLLING.until("the refusal", async || is_refused(&acme).await).await;
    let with_bucket = 3000 + usage[0]["record_bytes"].as_u64().unwrap();
    let reached = audited(&cluster, "cluster", "quota-reached");
    // The count may have found the row of the empty probe too.
    let counted: u64 = reached.split_once(" bytes").unwrap().0.parse().unwrap();
    assert!((with_bucket..with_bucket + 150).contains(&counted), "{reached}");
    other.put("files", "a", vec![0; 5000].into()).await.unwrap();
    acme.get("files", "b", None).await.unwrap();
    acme.delete("files", "b", None).await.unwrap();
    POLLING.until("space again", async || !is_refused(&acme).await).await;

    cluster.run("tenant quota acme --objects 2");
    POLLING.until("the refusal", async || is_refused(&acme).await).await;
    cluster.run("tenant quota acme --none");
    POLLING.until("no quota", async || !is_refused(&acme).await).await;
}

#[tokio::test]
async fn a_quota_clears_though_no_gateway_reports_what_freed_the_space() {
    let cluster = Cluster::up(3);
    let acme = cluster.tenant("acme").remove(0);
    acme.create_bucket("files").await.unwrap();
    acme.create_bucket("unfinished").await.unwrap();
    let upload = acme.start_upload("unfinished", "a").await.unwrap();
    acme.send(upload.part(1).body(vec![0; 5000].into())).await.unwrap();
    cluster.run("tenant quota acme --bytes 3kB");
    POLLING.until("the refusal", async || is_refused(&acme).await).await;
    acme.delete_bucket("unfinished").await.unwrap();
    POLLING.until("space again", async || !is_refused(&acme).await).await;
}

#[tokio::test]
async fn the_count_of_a_deleted_tenant_does_not_go_to_its_namesake() {
    let cluster = Cluster::up(3);
    cluster.tenant("acme");
    cluster.run("tenant delete acme --yes");
    let acme = cluster.tenant("acme").remove(0);
    acme.create_bucket("files").await.unwrap();
    // As if its last count had been overtaken by the deletion.
    let deleted = cluster.json("certificate list")[0]["tenant"].as_str().unwrap().to_owned();
    let set = cluster.command("tenant quota --objects 0").arg(&deleted).output().unwrap();
    assert!(deleted != "acme" && set.status.success(), "{deleted}: {set:?}");

    cluster.run("tenant quota acme --objects 1");
    POLLING.until("the refusal", async || is_refused(&acme).await).await;
    audited(&cluster, "cluster", "quota-reached");
    let entries = cluster.json_lines("audit list acme");
    let noted = entries.iter().filter(|it| it["action"].as_str().unwrap().starts_with("quota-"));
    assert_eq!(noted.count(), 1, "{entries:?}");
}

#[tokio::test]
async fn a_quota_that_is_put_back_counts_what_was_written_without_it() {
    let cluster = Cluster::up(3);
    let acme = cluster.tenant("acme").remove(0);
    acme.create_bucket("files").await.unwrap();
    // Each order outlasts a tick of control's counting.
    for (quota, bytes) in [("--bytes 1MB", 0), ("--none", 2_000_000)] {
        cluster.run(&format!("tenant quota acme {quota}"));
        tokio::time::sleep(Duration::from_secs(3)).await;
        acme.put("files", "a", vec![0; bytes].into()).await.unwrap();
    }
    cluster.run("tenant quota acme --bytes 1MB");
    POLLING.until("the refusal", async || is_refused(&acme).await).await;
}

/// A busy machine only makes these take longer. That the rates are reached is tested in simulated time.
#[tokio::test]
async fn rates_hold_across_gateways_and_within_one_body() {
    const SIZE: usize = 6_000_000;
    let cluster = Cluster::up(3);
    let clients = cluster.tenant("acme");
    clients[0].create_bucket("files").await.unwrap();
    assert_says(cluster.try_run("tenant quota acme --bytes-per-s 0"), 2, &["above zero"]);
    cluster.run("tenant quota acme --bytes-per-s 1MB");
    let began = Instant::now();
    clients[0].put("files", "large", vec![7; SIZE].into()).await.unwrap();
    assert!(began.elapsed() > Duration::from_secs(3), "{:?}", began.elapsed());
    let began = Instant::now();
    assert!(clients[1].get("files", "large", None).await.unwrap().body == vec![7; SIZE]);
    assert!(began.elapsed() > Duration::from_secs(3), "{:?}", began.elapsed());

    cluster.run("tenant quota acme --requests-per-s 30");
    assert_eq!(cluster.json("tenant usage acme")[0]["quota"]["requests_per_s"], 30);
    let began = Instant::now();
    let one_by_one = async |client: &Client| {
        for _ in 0..70 {
            client.head("files", "large", None).await.unwrap();
        }
    };
    join_all(clients.iter().map(one_by_one)).await;
    assert!(began.elapsed() > Duration::from_secs(4), "{:?}", began.elapsed());

    let at_once = async || join_all((0..40).map(|_| clients[0].get("files", "none", None))).await;
    cluster.run("tenant quota acme --requests-per-s 1");
    assert!(at_once().await.into_iter().any(|answer| answer.unwrap_err().code() == "SlowDown"));
    cluster.run("tenant quota acme --none");
    assert!(at_once().await.into_iter().all(|answer| answer.unwrap_err().code() == "NoSuchKey"));
}
