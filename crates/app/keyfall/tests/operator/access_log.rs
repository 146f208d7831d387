//! `keyfall access-log`, against what clients really sent.

use keyfall_s3_client::{Client, Credentials, Endpoint};
use keyfall_types::Timestamp;
use serde_json::{Value, json};

use crate::common::{Cluster, eventually};
use crate::{BUCKET, OBJECTS, assert_filled, assert_says, fill};

fn client(cluster: &Cluster, key: &Value, secret: Option<&str>) -> Client {
    let [id, real] = ["access_key", "secret_key"].map(|field| key[field].as_str().unwrap());
    let endpoint = Endpoint::new(cluster.storage_nodes()[1].s3_url.as_ref().unwrap()).unwrap();
    Client::new(endpoint, Credentials::new(id, secret.unwrap_or(real)))
}

/// The records, and the node of each gap. That of a gap with only refusals is in a list of its own.
fn log(cluster: &Cluster, options: &str) -> (Vec<Value>, Vec<Value>) {
    let lines = cluster.json_lines(&format!("access-log {options}")).into_iter();
    let (records, gaps): (_, Vec<_>) = lines.partition(|line| line["gap"].is_null());
    let node = |gap: &Value| match gap["only_refusals"] == true {
        true => json!([gap["node"]]),
        false => gap["node"].clone(),
    };
    (records, gaps.iter().map(|line| node(&line["gap"])).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_request_has_one_record_at_once_refusals_and_cached_reads_too() {
    let cluster = Cluster::up(3);
    let (acme, globex) = (cluster.tenant("acme"), cluster.tenant("globex"));
    fill(&globex[0]).await;
    acme[0].create_bucket(BUCKET).await.unwrap();
    acme[2].put(BUCKET, "scans/1", vec![7; 5000].into()).await.unwrap();
    let key = cluster.json("access-key add acme --read-only");
    let (reader, since) = (client(&cluster, &key, None), Timestamp::now());
    for _ in 0..3 {
        reader.get(BUCKET, "scans/1", None).await.unwrap();
    }
    reader.get(BUCKET, "absent", None).await.map(drop).unwrap_err();
    reader.delete(BUCKET, "scans/1", None).await.map(drop).unwrap_err();
    client(&cluster, &key, Some("guessed"))
        .get(BUCKET, "scans/2", None)
        .await
        .map(drop)
        .unwrap_err();
    let id = key["access_key"].as_str().unwrap();
    cluster.run(&format!("access-key revoke acme {id} --yes"));
    reader.get(BUCKET, "scans/1", None).await.map(drop).unwrap_err();

    let (records, gaps) = log(&cluster, "acme");
    let brief = |it: &Value| json!([it["operation"], it["key"], it["status"], it["bytes"]]);
    let read = json!(["GetObject", "scans/1", 200, 5000]);
    let expected = json!([
        ["CreateBucket", null, 200, 0],
        ["PutObject", "scans/1", 200, 5000],
        read,
        read,
        read,
        ["GetObject", "absent", 404, 0],
        ["DeleteObject", "scans/1", 403, 0],
        ["GetObject", "scans/2", 403, 0],
        ["GetObject", null, 403, 0],
    ]);
    assert_eq!((Value::from_iter(records.iter().map(brief)), gaps), (expected, vec![]));
    let who = |it: &Value| json!([it["access_key"], it["address"], it["bucket"], it["version_id"]]);
    assert_eq!(who(&records[2]), json!([id, "127.0.0.1", BUCKET, "null"]));
    for (options, count) in [
        (format!("acme --access-key {id}"), 7),
        (format!("acme --until {since}"), 2),
        (format!("acme --since {since} --prefix scans/"), 5),
        ("acme --since 1h --bucket other".into(), 0),
        ("--strangers".into(), 1),
        ("globex".into(), OBJECTS + 1),
    ] {
        assert_eq!(log(&cluster, &options).0.len(), count, "{options}");
    }
    assert_says(cluster.try_run("access-log acme"), 0, &["\"files/scans/1\"", "9 request(s)"]);
    assert_says(cluster.try_run("access-log acme --since yesterday"), 2, &["RFC 3339"]);
    cluster.run("tenant delete acme --yes");
    assert_says(cluster.try_run("access-log acme"), 1, &["deleted"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clean_stop_leaves_no_gap_and_a_lost_node_only_its_last_seconds() {
    let cluster = Cluster::up(4);
    let clients = cluster.tenant("acme");
    fill(&clients[0]).await;
    cluster.dev("stop storage-1");
    let counts = |options| {
        Some(log(&cluster, options)).map(|(records, gaps)| (records.len(), gaps)).unwrap()
    };
    assert_eq!(counts("acme"), (OBJECTS + 1, vec![]));
    cluster.dev("start storage-1");
    assert_filled(&clients[0]).await;
    cluster.dev("down");
    cluster.dev("up");
    assert_eq!(counts("acme"), (2 * OBJECTS + 1, vec![]));

    cluster.cut_power("storage-1");
    assert_eq!(counts("acme"), (2 * OBJECTS + 1, vec![json!("storage-1")]));
    eventually("the gap to end with the node's lease", || {
        (log(&cluster, "acme --since 1s").1 == [json!(["storage-1"])]).then_some(())
    });
    let data_dir = &cluster.storage_nodes()[0].data_dir;
    std::fs::remove_dir_all(data_dir).unwrap();
    cluster.dev("start storage-1");
    assert_eq!(counts("acme"), (2 * OBJECTS + 1, vec![json!("storage-1")]));
}
