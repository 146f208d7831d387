//! Orders that change nothing are audited too, and nobody adds entries without limit.

use std::time::Duration;

use futures::{StreamExt, stream};
use keyfall_evidence::receipt::EXPORT_ACTION;
use keyfall_proto::control::ControlError;
use keyfall_proto::grant::{Grant, Role};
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

#[tokio::test(start_paused = true)]
async fn one_tenant_cannot_add_entries_without_limit() {
    let cluster = Cluster::new().await;
    let gateway = cluster.member(11).await;
    let tenant = *gateway.view().tenants.keys().next().unwrap();
    let change = RecordLifecycleChange {
        tenant,
        access_key: "key".into(),
        bucket_created: Default::default(),
        enabled_rules: 0,
        request_id: None,
    };
    let changes = stream::repeat(change.clone()).take(11_000).map(|it| gateway.call_control(it));
    let answers: Vec<_> = changes.buffer_unordered(200).collect().await;
    let refused = answers.iter().filter(|it| matches!(it, Err(ControlError::Blocked(_)))).count();
    assert!((900..=1000).contains(&refused), "{refused} were refused");

    let (access_key, version) = ("key".into(), "1".into());
    let release = RecordLockRelease { tenant, access_key, bypasses_retention: true, version };
    gateway.call_control(release).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    gateway.call_control(change).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_token_cannot_export_or_be_refused_without_limit() {
    let cluster = Cluster::new().await;
    let export = |actor: &str| {
        let change = Administration::Note { action: EXPORT_ACTION.into(), detail: String::new() };
        cluster.call(Administer { order: Order::by(actor), change })
    };
    let exports = stream::repeat_with(|| export("dana")).take(11_000).buffer_unordered(200);
    let answers: Vec<_> = exports.collect().await;
    assert!(answers.iter().any(|it| matches!(it, Err(ControlError::Blocked(_)))));
    export("another").await.unwrap();

    // Keeps the job open.
    cluster.member(11).await.stop_cleanly().await;
    cluster.reprotect().await.unwrap();
    let tenant = cluster.member(1).await.view().tenants.keys().next().copied();
    let token_hash = Some(Grant { role: Role::Responder, tenant, expires_at: None }.entry("hash"));
    let refused = stream::repeat_with(|| {
        let order = Order { token_hash: token_hash.clone(), ..Order::by("dana") };
        cluster.call(Reprotect { order, tenants: Tenants::one("acme"), again: false })
    });
    let answers: Vec<_> = refused.take(200).buffer_unordered(200).collect().await;
    let is_too_many = |it: &_| matches!(it, Err(ControlError::Blocked(_)));
    assert!(answers.iter().any(is_too_many), "{:?}", answers[0]);
}

#[tokio::test(start_paused = true)]
async fn a_tenants_token_that_has_used_up_its_allowance_can_only_withdraw() {
    let cluster = Cluster::new().await;
    let view = cluster.member(1).await.view();
    let (tenant, access_key) =
        (view.tenants.keys().next().copied(), view.access_keys.keys().next().unwrap());
    let token_hash = Some(Grant { role: Role::Responder, tenant, expires_at: None }.entry("hash"));
    let order = || Order { token_hash: token_hash.clone(), ..Order::by("dana") };
    let tenants = || Tenants::one("acme");
    let use_up = async || {
        let refusal = RecordRefusal { actor: "dana".into(), tenant, detail: String::new() };
        let all = stream::repeat_with(|| cluster.call(refusal.clone())).buffer_unordered(200);
        std::pin::pin!(all).any(async |it| it.is_err()).await
    };
    let withdraw = async |which| match which {
        0 => {
            cluster
                .call(ChangeTenants {
                    order: order(),
                    tenants: tenants(),
                    change: TenantChange::Suspend,
                })
                .await
        }
        1 => {
            cluster
                .call(RevokeAccessKey {
                    order: order(),
                    tenant: "acme".into(),
                    access_key: access_key.clone(),
                })
                .await
        }
        _ => {
            let versions = vec![keyfall_types::KeyVersion::FIRST];
            cluster
                .call(RevokeKeys { order: order(), tenants: tenants(), versions })
                .await
                .map(drop)
        }
    };
    for which in 0..3 {
        use_up().await;
        withdraw(which).await.unwrap();
        let repeats: Vec<_> =
            stream::repeat(which).take(100).map(withdraw).buffer_unordered(100).collect().await;
        let refused = repeats.iter().filter(|it| matches!(it, Err(ControlError::Blocked(_))));
        assert!(refused.count() > 80, "order {which}");
    }
}
