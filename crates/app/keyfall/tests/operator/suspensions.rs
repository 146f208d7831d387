//! What stops a thief who has an access key: a suspension, and a cap on retention.

use std::time::Duration;

use keyfall_s3_client::{Client, Error, Method, Request};
use keyfall_types::Timestamp;

use crate::common::Cluster;
use crate::{BUCKET, assert_filled, assert_says, audited, body, fill};

#[track_caller]
fn assert_denied<T>(outcome: Result<T, Error>) {
    assert_eq!(outcome.err().as_ref().map(Error::code), Some("AccessDenied"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_responder_suspends_a_tenant_whose_job_goes_on_until_an_admin_resumes_it() {
    let cluster = Cluster::up(3);
    let (acme, globex) = (cluster.tenant("acme"), cluster.tenant("globex"));
    fill(&acme[0]).await;
    cluster.run("admin-token add dana --dir . --role responder --tenant acme");
    let dana = |line: &str| cluster.try_run(&format!("--config admin-dana.toml {line}"));
    assert_says(dana("tenant suspend --all --yes"), 1, &["limited to one tenant"]);
    assert_says(dana("tenant suspend acme --yes"), 0, &[]);
    for s3 in &acme {
        assert_denied(s3.get(BUCKET, "0", None).await);
        assert_denied(s3.put(BUCKET, "new", body(0)).await);
        assert_denied(s3.bucket_names().await);
    }
    globex[0].create_bucket(BUCKET).await.unwrap();
    assert_says(dana("reprotect acme --yes"), 0, &[]);
    assert_says(dana("tenant resume acme"), 1, &["needs the role admin"]);
    assert_eq!(cluster.problems("tenant-suspended").len(), 1);
    audited(&cluster, "dana", "suspend-tenant");
    cluster.run("tenant resume acme");
    assert_filled(&acme[1]).await;
}

async fn put_for(s3: &Client, days: u64) -> Result<(), Error> {
    let until = Timestamp::now().plus(Duration::from_hours(24 * days));
    let put = Request::new(Method::PUT, BUCKET, "locked").checksummed_body(body(0));
    let put = put.header("x-amz-object-lock-mode", "COMPLIANCE");
    s3.send(put.header("x-amz-object-lock-retain-until-date", until.to_string())).await.map(drop)
}

async fn set_default(s3: &Client, years: u32) -> Result<(), Error> {
    let rule = format!(
        "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>\
         <Mode>COMPLIANCE</Mode><Years>{years}</Years></DefaultRetention></Rule></ObjectLockConfiguration>"
    );
    s3.send(Request::new(Method::PUT, BUCKET, "").query("object-lock", "").digested_body(rule))
        .await
        .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_new_retention_is_longer_than_the_cap_not_even_by_an_earlier_default() {
    let cluster = Cluster::up(3);
    let s3 = cluster.tenant("acme").remove(0);
    s3.create_locked_bucket(BUCKET).await.unwrap();
    set_default(&s3, 100).await.unwrap();
    cluster.run("tenant max-retention acme 10y");
    cluster.run("tenant quota acme --none");
    assert_denied(s3.put(BUCKET, "by-default", body(0)).await);
    assert_denied(put_for(&s3, 3654).await);
    put_for(&s3, 3652).await.unwrap();
    let longer = "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>9999-01-01T00:00:00Z</RetainUntilDate></Retention>";
    assert_denied(
        s3.send(
            Request::new(Method::PUT, BUCKET, "locked")
                .query("retention", "")
                .digested_body(longer),
        )
        .await,
    );
    assert_denied(set_default(&s3, 11).await);
    set_default(&s3, 10).await.unwrap();
    s3.put(BUCKET, "by-default", body(0)).await.unwrap();
    cluster.run("tenant max-retention acme none");
    put_for(&s3, 5000).await.unwrap();
}
