//! What format 4 lacked works on its buckets once they are migrated.

use keyfall_s3_client::{Client, Error, Method, Request};

use crate::common::Cluster;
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
async fn import_lifecycle_and_cors_work_on_data_of_format_4() {
    let (cluster, _) = unpack(&fixtures_dir().join("format-4.tar.xz"));
    cluster.dev("up");
    let [s3, arrived] = ["finished", "arrived"].map(|tenant| cluster.tenant(tenant).remove(0));
    let (is_imported, said) = import(&cluster);
    assert!(is_imported, "{said}");
    assert_eq!(arrived.versions(BUCKET, "").await.unwrap(), s3.versions(BUCKET, "").await.unwrap());
    for (setting, xml, unset) in SETTINGS {
        assert_eq!(ask(&s3, Method::GET, setting, "").await.unwrap_err().code(), unset);
        ask(&s3, Method::PUT, setting, xml).await.unwrap();
        ask(&s3, Method::GET, setting, "").await.unwrap();
    }
}
