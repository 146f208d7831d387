//! Replacing certificates, tokens and access keys while the cluster serves.

use std::fs;

use keyfall_s3_client::{Client, Credentials, Endpoint};
use tokio_util::sync::CancellationToken;

use crate::common::{Cluster, eventually};
use crate::{BUCKET, assert_filled, assert_says, body, fill};

fn reload_until(cluster: &Cluster, field: &str) {
    cluster.dev("reload");
    eventually(field, || {
        let nodes = cluster.json("pki status --dir .");
        nodes.as_array().unwrap().iter().all(|node| node[field] == true).then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ca_is_replaced_under_traffic_and_no_step_can_be_skipped() {
    let cluster = Cluster::up(3);
    let client = cluster.tenant("acme").remove(0);
    fill(&client).await;
    let pids = |cluster: &Cluster| cluster.nodes().iter().map(|node| node.pid).collect::<Vec<_>>();
    let (pids_before, stop) = (pids(&cluster), CancellationToken::new());
    let traffic = tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
        loop {
            client.put(BUCKET, "0", body(0)).await.unwrap();
            assert_filled(&client).await;
        }
    }));
    fs::copy(cluster.dir().join("ca.pem"), cluster.dir().join("old.pem")).unwrap();

    cluster.run("pki new-ca --dir .");
    assert_says(cluster.try_run("pki renew --dir ."), 3, &["do not trust the new CA", "storage-1"]);
    reload_until(&cluster, "trust_is_current");
    cluster.run("pki renew --dir .");
    assert_says(cluster.try_run("pki drop-old-ca --dir ."), 3, &["old CA", "key-1"]);
    reload_until(&cluster, "issued_by_newest_ca");
    cluster.run("pki drop-old-ca --dir .");
    reload_until(&cluster, "trust_is_current");

    fs::write(cluster.dir().join("c.json"), cluster.run("reprotect acme --yes --json")).unwrap();
    assert_says(cluster.try_run("certificate verify c.json --ca ca.pem"), 0, &["Valid"]);
    assert_says(cluster.try_run("certificate verify c.json --ca old.pem"), 1, &["CA"]);
    stop.cancel();
    traffic.await.unwrap();
    assert_eq!(pids(&cluster), pids_before);
}

#[tokio::test]
async fn admin_tokens_and_access_keys_can_be_added_and_withdrawn() {
    let cluster = Cluster::up(3);
    fill(&cluster.tenant("acme")[0]).await;
    let reader = cluster.json("access-key add acme --read-only");
    let [access, secret] =
        ["access_key", "secret_key"].map(|field| reader[field].as_str().unwrap());
    let endpoint = Endpoint::new(cluster.nodes()[0].s3_url.as_ref().unwrap()).unwrap();
    let reader = Client::new(endpoint, Credentials::new(access, secret));
    assert_filled(&reader).await;
    assert_eq!(reader.put(BUCKET, "0", body(1)).await.unwrap_err().status(), Some(403));
    cluster.run(&format!("access-key revoke acme {access} --yes"));
    assert_eq!(reader.get(BUCKET, "0", None).await.unwrap_err().status(), Some(403));

    assert_says(cluster.try_run("admin-token remove admin --dir ."), 1, &["only token"]);
    cluster.run("admin-token add dana --dir .");
    cluster.run("admin-token remove admin --dir .");
    assert_says(cluster.try_run("status"), 1, &["token is unknown", "admin-token add"]);
    let certificate = cluster.json("reprotect acme --yes --config admin-dana.toml");
    assert_eq!(certificate["versions"][0]["revoked_by"], "dana");
}
