//! Orders that change nothing are audited too.

use keyfall_proto::operator::*;
use keyfall_proto::view::Rights;

use crate::cluster::{Cluster, order};

fn details_of(cluster: &Cluster, action: &str) -> Vec<String> {
    let audit = cluster.audit.lock();
    audit.iter().filter(|entry| entry.action == action).map(|entry| entry.detail.clone()).collect()
}

#[tokio::test(start_paused = true)]
async fn each_secret_that_a_repeated_order_shows_is_audited() {
    let cluster = Cluster::new().await;
    let create = CreateTenants { order: order(), names: vec!["new".into()] };
    let first = cluster.call(create.clone()).await.unwrap().remove(0).access_key.unwrap();
    let rights = Rights { write: true, release_locks: false, terms: None };
    let add = AddAccessKey { order: order(), tenant: "new".into(), rights };
    let later = cluster.call(add.clone()).await.unwrap().access_key;
    let revoke = RevokeAccessKey { order: order(), tenant: "new".into(), access_key: first };
    cluster.call(revoke).await.unwrap();
    assert!(details_of(&cluster, "show-access-key").is_empty());

    assert_eq!(cluster.call(create).await.unwrap()[0].access_key.as_ref(), Some(&later));
    assert_eq!(details_of(&cluster, "show-access-key"), [&*later]);
    cluster.call(add).await.unwrap();
    assert_eq!(details_of(&cluster, "show-access-key"), [&*later; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_reprotection_that_an_open_job_refuses_is_audited() {
    let cluster = Cluster::new().await;
    // Keeps the job open.
    cluster.member(11).await.stop_cleanly().await;
    for refusals in 0..2 {
        let reprotect = Reprotect { order: order(), tenants: Tenants::one("acme"), again: false };
        cluster.call(reprotect).await.unwrap();
        assert_eq!(details_of(&cluster, "reprotect-refused").len(), refusals);
    }
}
