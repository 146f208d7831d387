//! What becomes of an order that was not safe yet.

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::*;
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, LEASE, eventually, order};

/// The job of "acme" stays open until node 13 is started. "free" has none.
async fn with_open_job() -> Cluster {
    let mut cluster = Cluster::new().await;
    cluster.crash(13).await;
    cluster.reprotect().await.unwrap();
    cluster.call(CreateTenants { order: order(), names: vec!["free".into()] }).await.unwrap();
    cluster
}

fn keyed_reprotection(tenants: Tenants) -> Reprotect {
    Reprotect { order: Order { key: Some(1), ..order() }, tenants, again: false }
}

/// Each tenant's active version, and whether the order has left the tenant out.
async fn send(cluster: &Cluster, request: &Reprotect) -> ControlResult<Vec<(u32, bool)>> {
    let changes = cluster.call(request.clone()).await?;
    Ok(changes.iter().map(|change| (change.active_version.0, change.attached)).collect())
}

#[tokio::test(start_paused = true)]
async fn a_reprotection_that_met_an_open_job_is_judged_again_and_revokes_each_key_once() {
    let mut cluster = with_open_job().await;
    let request = keyed_reprotection(Tenants::All);
    for _repeat in 0..2 {
        assert_eq!(send(&cluster, &request).await.unwrap(), [(2, true), (2, false)]);
    }
    cluster.start(13);
    for _repeat in 0..2 {
        cluster.finish_job().await;
        assert_eq!(send(&cluster, &request).await.unwrap(), [(3, false), (2, false)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_reprotection_leaves_its_key_free_and_gives_way_to_a_later_order() {
    let mut cluster = with_open_job().await;
    let request = keyed_reprotection(Tenants::one("acme"));
    assert_eq!(send(&cluster, &request).await.unwrap(), [(2, true)]);
    cluster.call(RotateKeys { order: order(), tenants: Tenants::one("acme") }).await.unwrap();
    cluster.start(13);
    cluster.finish_job().await;
    assert!(send(&cluster, &request).await.unwrap_err().to_string().contains("overtaken"));
    let mended = Reprotect { again: true, ..keyed_reprotection(Tenants::one("acme")) };
    assert_eq!(send(&cluster, &mended).await.unwrap(), [(4, false)]);
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_an_abandonment_voids_is_made_again() {
    let mut cluster = Cluster::new().await;
    let revoke = RevokeKeys { order: order(), tenants: Tenants::one("acme"), versions: Vec::new() };
    cluster.call(revoke).await.unwrap();
    let is_proven = async |cluster: &Cluster| {
        let status = cluster.call(GetTenantStatus { tenant: "acme".into() }).await.unwrap();
        assert_eq!(status.blockers.is_empty(), status.phase == Phase::Proven);
        status.phase == Phase::Proven
    };
    eventually(async || is_proven(&cluster).await).await;
    cluster.crash(13).await;
    sleep(LEASE * 2).await;
    let change =
        Administration::Abandon(AbandonedNodes { nodes: vec![NodeId(13)], is_in_effect: false });
    cluster.call(Administer { order: order(), change }).await.unwrap();
    eventually(async || is_proven(&cluster).await).await;
    let (tenant, when) = ("acme".into(), Destruction::Now);
    cluster.call(DestroyKeys { order: order(), tenant, versions: Vec::new(), when }).await.unwrap();
    cluster.finish_job().await;
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_an_order_for_an_unknown_tenant_does_not_meet_a_later_one() {
    let cluster = Cluster::new().await;
    let (tenants, tenant) = (Tenants::one("later"), String::from("later"));
    let revoke = RevokeKeys { order: order(), tenants, versions: Vec::new() };
    let rights = Default::default();
    let add = AddAccessKey { order: order(), tenant: tenant.clone(), rights };
    assert!(cluster.call(revoke.clone()).await.is_err());
    assert!(cluster.call(add.clone()).await.is_err());
    cluster.call(CreateTenants { order: order(), names: vec![tenant] }).await.unwrap();
    let refusals =
        [cluster.call(revoke.clone()).await.unwrap_err(), cluster.call(add).await.unwrap_err()];
    assert!(refusals.iter().all(|it| it.to_string().contains("first came")), "{refusals:?}");
    let anew = cluster.call(RevokeKeys { order: order(), ..revoke }).await.unwrap();
    assert_eq!(anew[0].active_version.0, 2);
}
