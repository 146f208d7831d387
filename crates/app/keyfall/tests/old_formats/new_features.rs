//! What the previous release would not understand is refused until an upgrade has ended.

use keyfall_s3_client::{Client, Error, Method, Request};

use crate::common::{Cluster, eventually};
use crate::{BUCKET, fixtures_dir, unpack};

/// Each with the error that says that a bucket has none.
pub const SETTINGS: [(&str, &str, &str); 2] = [
    (
        "lifecycle",
        "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>\
         <Expiration><Days>30000</Days></Expiration></Rule></LifecycleConfiguration>",
        "NoSuchLifecycleConfiguration",
    ),
    (
        "cors",
        "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>\
         <AllowedOrigin>*</AllowedOrigin></CORSRule></CORSConfiguration>",
        "NoSuchCORSConfiguration",
    ),
];

pub async fn ask(
    s3: &Client,
    method: Method,
    setting: &'static str,
    xml: &'static str,
) -> Result<(), Error> {
    s3.send(Request::new(method, BUCKET, "").query(setting, "").digested_body(xml)).await.map(drop)
}

/// From one of the cluster's tenants to another. Returns whether it succeeded, and its complaints.
pub fn import(cluster: &Cluster) -> (bool, String) {
    let (keys, from) = (cluster.json("tenant create finished"), cluster.storage_nodes().remove(0));
    let output = (cluster.command(&format!("import arrived --from {}", from.s3_url.unwrap())))
        .env("AWS_ACCESS_KEY_ID", keys["access_key"].as_str().unwrap())
        .env("AWS_SECRET_ACCESS_KEY", keys["secret_key"].as_str().unwrap())
        .output()
        .unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn import_lifecycle_and_cors_are_refused_until_every_node_has_left_format_4() {
    let (cluster, _) = unpack(&fixtures_dir().join("format-4.tar.xz"));
    // The one that stays down last ran the previous release.
    for node in cluster.nodes().iter().filter(|node| node.name != "storage-3") {
        cluster.dev(&format!("start {} --no-wait", node.name));
    }
    eventually("control", || (cluster.try_run("tenant create arrived").0 == 0).then_some(()));
    ["storage-1", "storage-2"].iter().for_each(|name| _ = cluster.dev(&format!("start {name}")));
    let [s3, arrived] = ["finished", "arrived"].map(|tenant| cluster.tenant(tenant).remove(0));
    let access_keys = || cluster.json("access-key list arrived").as_array().unwrap().len();
    for (setting, xml, unset) in SETTINGS {
        let refusal = ask(&s3, Method::PUT, setting, xml).await.unwrap_err();
        assert!(
            refusal.status() == Some(501) && refusal.to_string().contains("upgrade"),
            "{refusal}"
        );
        assert_eq!(ask(&s3, Method::GET, setting, "").await.unwrap_err().code(), unset);
    }
    let (is_imported, said) = import(&cluster);
    assert!(!is_imported && said.contains("during the upgrade"), "{said}");
    assert_eq!(arrived.list(BUCKET, "").await.unwrap_err().code(), "NoSuchBucket");
    assert_eq!((access_keys(), &cluster.json("status")["format"]), (1, &4.into()));

    cluster.dev("up");
    eventually("the import", || import(&cluster).0.then_some(()));
    assert_eq!(arrived.versions(BUCKET, "").await.unwrap(), s3.versions(BUCKET, "").await.unwrap());
    for (setting, xml, _) in SETTINGS {
        ask(&s3, Method::PUT, setting, xml).await.unwrap();
        ask(&s3, Method::GET, setting, "").await.unwrap();
    }
}
