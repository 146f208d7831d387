//! What a job exposed, beside a client's own record.

use std::collections::BTreeSet;

use keyfall_s3_client::Client;

use crate::assert_says;
use crate::common::Cluster;

type Line = (String, String, String, u64, bool);

async fn put(client: &Client, bucket: &str, key: &str, size: u64, held: bool) -> Line {
    let body = vec![7; size as usize].into();
    let meta = if held {
        client.put_held(bucket, key, body).await
    } else {
        client.put(bucket, key, body).await
    };
    (bucket.into(), key.into(), meta.unwrap().version_id.unwrap_or("null".into()), size, held)
}

#[track_caller]
fn assert_exposed<'a>(cluster: &Cluster, expected: impl IntoIterator<Item = &'a Line>) {
    let lines = cluster.json_lines("exposure acme");
    let listed = lines.iter().map(|line| {
        let [bucket, key, id] =
            ["bucket", "key", "version_id"].map(|name| line[name].as_str().unwrap().to_owned());
        (bucket, key, id, line["size"].as_u64().unwrap(), line["held"] == true)
    });
    let expected: BTreeSet<_> = expected.into_iter().cloned().collect();
    assert_eq!((listed.collect::<BTreeSet<_>>(), lines.len()), (expected.clone(), expected.len()));
}

#[tokio::test]
async fn the_list_has_what_existed_at_the_fence_under_a_revoked_key_and_outlasts_the_job() {
    let cluster = Cluster::up_with("--nodes 3 --set range_split_bytes=20000");
    let client = &cluster.tenant("acme").remove(0);
    client.create_bucket("plain").await.unwrap();
    client.create_locked_bucket("locked").await.unwrap();
    assert_says(cluster.try_run("exposure acme"), 1, &["has been revoked"]);
    put(client, "plain", "=1+1", 1, false).await;
    put(client, "plain", "empty", 0, false).await;
    let mut first = vec![
        put(client, "plain", "=1+1", 2, false).await,
        put(client, "locked", "a", 3, true).await,
    ];
    for number in 0..200 {
        first.push(put(client, "plain", &number.to_string(), 4, false).await);
    }
    let upload = client.start_upload("plain", "parts").await.unwrap();
    let part = client.send(upload.part(1).body(vec![7; 1_500_000].into())).await.unwrap();
    client.complete_upload(&upload, &[part.meta().etag]).await.unwrap();
    first.push(("plain".into(), "parts".into(), "null".into(), 1_500_000, false));
    client.start_upload("plain", "unfinished").await.unwrap();
    cluster.run("key rotate acme");
    let second =
        [put(client, "locked", "a", 5, false).await, put(client, "plain", "b", 6, false).await];

    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --version 1 --yes");
    let third = [put(client, "plain", "=1+1", 7, false).await];
    client.delete("plain", "0", None).await.unwrap();
    assert_exposed(&cluster, &first);
    client.get("plain", "parts", None).await.unwrap();
    client.get("plain", "7", None).await.unwrap();
    client.get("plain", "b", None).await.unwrap();
    cluster.run("sweep resume acme");
    cluster.run("key destroy acme --wait --yes");
    client.delete("plain", "1", None).await.unwrap();
    cluster.dev("stop storage-2 --kill");
    assert_exposed(&cluster, &first);
    let read = cluster.json_lines("exposure acme").into_iter().filter(|line| line["read"] == true);
    assert_eq!(read.map(|line| line["key"].clone()).collect::<Vec<_>>(), ["7", "parts"]);
    assert!(cluster.run("exposure acme").contains("\"plain\",\"'=1+1\",\"null\",2,false,"));
    let certificate = cluster.json("certificate show acme").to_string();
    assert!(certificate.contains("\"exposed_versions\":203"), "{certificate}");
    cluster.dev("start storage-2");

    // The first job moved its copies to version 3, and left version 2 alone.
    cluster.run("key revoke acme --version 2 --yes");
    assert_exposed(&cluster, &second);
    cluster.run("key revoke acme --version 3 --yes");
    first.retain(|line| !["=1+1", "0", "1"].contains(&&*line.1));
    assert_exposed(&cluster, first.iter().chain(&second).chain(&third));
}

#[tokio::test]
async fn an_upload_that_ends_after_the_count_is_listed_as_late_and_the_rest_is_as_certified() {
    let cluster = Cluster::up(3);
    let client = &cluster.tenant("acme").remove(0);
    client.create_bucket("plain").await.unwrap();
    let mut uploads = Vec::new();
    for key in ["after", "during"] {
        let upload = client.start_upload("plain", key).await.unwrap();
        let part = client.send(upload.part(1).body(vec![7; 9000].into())).await.unwrap();
        uploads.push((upload, [part.meta().etag]));
    }
    let lateness =
        || Vec::from_iter(cluster.json_lines("exposure acme").iter().map(|it| it["late"] == true));
    cluster.run("sweep pause acme");
    cluster.run("key revoke acme --yes");
    client.complete_upload(&uploads[1].0, &uploads[1].1).await.unwrap();
    cluster.run("sweep resume acme");
    cluster.run("key destroy acme --wait --yes");
    assert_eq!(cluster.json("certificate show acme")["verified"]["exposed_versions"], 1);

    client.complete_upload(&uploads[0].0, &uploads[0].1).await.unwrap();
    assert_eq!(lateness(), [true, false]);
    let again = cluster.json("reprotect acme --yes");
    assert_eq!(again["verified"]["exposed_versions"], 2);
    client.delete("plain", "after", None).await.unwrap();
    assert_eq!(lateness(), [false, false]);
}

#[tokio::test]
async fn a_deletion_that_ends_a_leaks_job_keeps_its_list_and_any_other_leaves_none() {
    let cluster = Cluster::up(3);
    for (order, listed) in [("key revoke", 2), ("reprotect", 0)] {
        let client = &cluster.tenant("acme").remove(0);
        client.create_bucket("plain").await.unwrap();
        for key in ["a", "b"] {
            put(client, "plain", key, 9, false).await;
        }
        cluster.run(&format!("{order} acme --yes"));
        client.delete("plain", "a", None).await.unwrap();
        put(client, "plain", "later", 9, false).await;
        let certificate = cluster.json("tenant delete acme --yes");
        assert_eq!(certificate["verified"]["exposed_versions"], listed);
        assert_eq!(cluster.json_lines("exposure acme").len(), listed);
    }
}

#[tokio::test]
async fn an_object_that_was_cached_before_its_key_was_revoked_is_listed_as_read() {
    let cluster = Cluster::up(3);
    let client = &cluster.tenant("acme").remove(0);
    client.create_bucket("plain").await.unwrap();
    put(client, "plain", "first", 9, false).await;
    cluster.run("key rotate acme");
    put(client, "plain", "second", 9, false).await;
    cluster.run("key rotate acme");
    cluster.run("sweep pause acme");
    for (version, read) in [(1, &[true][..]), (2, &[true, true])] {
        client.get("plain", "first", None).await.unwrap();
        client.get("plain", "second", None).await.unwrap();
        cluster.run(&format!("key revoke acme --version {version} --yes"));
        client.get("plain", ["first", "second"][version - 1], None).await.unwrap();
        let lines = cluster.json_lines("exposure acme");
        assert_eq!(Vec::from_iter(lines.iter().map(|line| line["read"] == true)), read);
    }
}

#[tokio::test]
async fn each_certificates_list_outlasts_later_jobs_and_a_disk_and_goes_with_its_tenant() {
    let cluster = Cluster::up_with("--nodes 3 --set range_split_bytes=20000");
    let client = &cluster.tenant("acme").remove(0);
    cluster.run("tenant create globex");
    client.create_bucket("plain").await.unwrap();
    let mut first = Vec::from_iter((100..400).map(|number| number.to_string()));
    for key in &first {
        put(client, "plain", key, 4, false).await;
    }
    let upload = client.start_upload("plain", "late").await.unwrap();
    let part = client.send(upload.part(1).body(vec![7; 9].into())).await.unwrap();
    cluster.run("key rotate acme");
    put(client, "plain", "second", 5, false).await;
    let destroy = |version| {
        cluster.run(&format!("key revoke acme --version {version} --yes"));
        cluster.run("key destroy acme --wait --yes");
        cluster.json("certificate show acme")["exposure_list"].as_array().unwrap().clone()
    };
    let hashed = destroy(1).into_iter().map(|part| part["versions"].as_u64().unwrap());
    assert_eq!(hashed.sum::<u64>(), 300);
    client.delete("plain", "100", None).await.unwrap();

    // Until its second revocation, the second job has none of the first one's versions.
    cluster.run("key revoke acme --version 2 --yes");
    client.delete("plain", "101", None).await.unwrap();
    client.complete_upload(&upload, &[part.meta().etag]).await.unwrap();
    destroy(3);
    put(client, "plain", "102", 6, false).await;
    cluster.dev("stop storage-2 --kill");
    std::fs::remove_dir_all(&cluster.storage_nodes()[1].data_dir).unwrap();
    cluster.dev("start storage-2");

    // The command fails unless the list has its certificate's hashes.
    let keys = |serial, mark: &str| {
        let lines = cluster.json_lines(&format!("exposure acme --serial {serial}"));
        let marked = lines.iter().filter(|line| line[mark] != false);
        Vec::from_iter(marked.map(|line| line["key"].as_str().unwrap().to_owned()))
    };
    first.push("late".into());
    assert_eq!(keys(1, "key"), first);
    assert_eq!(keys(1, "deleted"), first[..3]);
    assert_eq!(keys(1, "late"), ["late"]);
    assert_eq!(keys(2, "key"), [&first[2..], &["second".into()]].concat());
    assert_says(cluster.try_run("exposure globex --serial 1"), 1, &["no certificate 1"]);
    cluster.run("evidence export acme --out before");
    assert_eq!(cluster.json("evidence verify before --ca ca.pem")["exposure_lists"], 2);

    cluster.run("tenant delete acme --yes");
    assert_says(cluster.try_run("exposure acme --serial 2"), 1, &["is gone"]);
    assert_says(cluster.try_run("evidence export acme --out after"), 0, &["no longer has"]);
    assert_says(cluster.try_run("evidence verify after --ca ca.pem"), 0, &["not in the folder"]);
}
