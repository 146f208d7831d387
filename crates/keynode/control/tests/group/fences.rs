use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::Role;
use keyfall_proto::control::{ControlError, FindRanges};
use keyfall_proto::operator::*;
use keyfall_proto::standing::Work;
use keyfall_types::{KeyVersion, NodeId};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, KEY_NODES, LEASE, STORAGE, eventually, order};

/// P3: a store that has a lease now has stored the fence, and a gateway that has one knows of it.
async fn assert_fence_holds(cluster: &Cluster, version: KeyVersion) {
    for (id, node) in &cluster.nodes {
        let member = cluster.member(*id).await;
        let view = member.view();
        let knows = view.tenants.values().all(|tenant| tenant.is_fenced(version));
        let stored = !node.fences.jammed.load(Ordering::Relaxed)
            && *node.fences.stored.lock() > Default::default();
        assert!(!member.has_lease() || (knows && stored), "node {id} may still use the key");
        assert!(!member.may_serve_clients() || knows, "the gateway of {id} may still use the key");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_runs_to_its_certificate_without_waiting_for_any_timer() {
    let cluster = Cluster::new().await;
    let began = Instant::now();
    cluster.reprotect().await.unwrap();
    assert_fence_holds(&cluster, KeyVersion(1)).await;
    cluster.finish_job().await;
    assert!(began.elapsed() < Duration::from_millis(200), "{:?}", began.elapsed());
    let certificate =
        cluster.call(GetCertificate { tenant: "acme".into(), serial: None }).await.unwrap();
    assert_eq!((certificate.nodes.len(), certificate.key_nodes_erased.len()), (3, 3));
    assert!(certificate.disks_outstanding.is_empty() && certificate.fenced_at.is_some());
    let actions: Vec<_> = cluster.audit.lock().iter().map(|entry| entry.action.clone()).collect();
    assert_eq!(
        actions,
        [
            "create-tenant",
            "add-access-key",
            "revoke",
            "reprotect",
            "replace-credential-key",
            "destroy"
        ]
    );
}

#[tokio::test(start_paused = true)]
async fn rule_1_revocation_outwaits_a_node_that_is_cut_off() {
    let cluster = Cluster::new().await;
    cluster.network.isolate(NodeId(12));
    let began = Instant::now();
    cluster.reprotect().await.unwrap();
    assert_fence_holds(&cluster, KeyVersion(1)).await;
    assert!(began.elapsed() < LEASE + Duration::from_secs(1));
    let (tenant, versions, when) = ("acme".into(), Vec::new(), Destruction::Now);
    let refusal = cluster.call(DestroyKeys { order: order(), tenant, versions, when }).await;
    let Err(ControlError::Blocked(blockers)) = refusal else { panic!("{refusal:?}") };
    assert_eq!((&*blockers[0].kind, blockers[0].node.as_deref()), ("node-down", Some("node-12")));
    cluster.network.heal();
    cluster.finish_job().await;
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_node_that_cannot_store_the_fence_loses_its_lease_though_it_renews() {
    let cluster = Cluster::new().await;
    cluster.nodes[&12].fences.jammed.store(true, Ordering::Relaxed);
    cluster.reprotect().await.unwrap();
    for _ in 0..20 {
        assert_fence_holds(&cluster, KeyVersion(1)).await;
        sleep(LEASE / 10).await;
    }
    let status = cluster.call(GetTenantStatus { tenant: "acme".into() }).await.unwrap();
    assert_eq!((status.phase, status.nodes_clean), (Phase::Sweeping, 2));
    cluster.nodes[&12].fences.jammed.store(false, Ordering::Relaxed);
    cluster.finish_job().await;
}

/// Returns once the store's lease has lapsed. The gateway has served throughout.
async fn stall_disk(cluster: &Cluster, id: u32) -> Member {
    let member = cluster.member(id).await;
    cluster.disks[&id].hold_jobs();
    for _ in 0..200 {
        sleep(LEASE / 100).await;
        assert!(member.may_serve_clients());
    }
    assert!(!member.has_lease());
    member
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_gateway_outlasts_its_disk_and_a_fence_in_memory_is_not_the_stores() {
    let cluster = Cluster::new().await;
    let member = stall_disk(&cluster, 12).await;
    let nodes = cluster.call(ListNodes).await.unwrap();
    let node = nodes.iter().find(|node| node.id == NodeId(12)).unwrap();
    assert!(node.up && !node.settled && node.troubles.contains_key(&Work::Lease), "{node:?}");

    let (began, stored) = (Instant::now(), member.fenced());
    cluster.reprotect().await.unwrap();
    assert!(began.elapsed() < LEASE / 10, "{:?}", began.elapsed());
    assert_fence_holds(&cluster, KeyVersion(1)).await;
    sleep(LEASE * 2).await;
    assert!(member.may_serve_clients() && !member.has_lease() && member.fenced() == stored);
    let status = cluster.call(GetTenantStatus { tenant: "acme".into() }).await.unwrap();
    assert_eq!((status.phase, status.nodes_clean), (Phase::Sweeping, 2));

    cluster.disks[&12].release_jobs();
    cluster.finish_job().await;
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_revocation_outwaits_the_stores_lease_though_the_gateway_has_the_fence() {
    let cluster = Cluster::new().await;
    let member = cluster.member(12).await;
    cluster.disks[&12].hold_jobs();
    cluster.reprotect().await.unwrap();
    assert!(member.may_serve_clients() && !member.has_lease());
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_revocation_outwaits_the_gateways_lease_though_the_stores_has_lapsed() {
    let cluster = Cluster::new().await;
    let member = stall_disk(&cluster, 12).await;
    cluster.network.isolate(NodeId(12));
    let began = Instant::now();
    cluster.reprotect().await.unwrap();
    assert!(!member.may_serve_clients() && began.elapsed() < LEASE + Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_gateway_that_renews_but_hears_of_no_fence_loses_its_lease() {
    let cluster = Cluster::new().await;
    let member = stall_disk(&cluster, 12).await;
    cluster.network.watch(|message| {
        let is_news =
            message.method == "control.watch" && [message.from, message.to].contains(&NodeId(12));
        LEASE * 10 * u32::from(is_news)
    });
    // This ends the poll that was open.
    cluster.call(CreateTenants { order: order(), names: vec!["other".into()] }).await.unwrap();
    cluster.reprotect().await.unwrap();
    sleep(LEASE / 2).await;
    assert!(
        !member.may_serve_clients() && !member.view().tenants.values().any(|it| it.job.is_some())
    );
}

#[tokio::test(start_paused = true)]
async fn rule_14_a_view_that_is_only_in_memory_does_not_count_as_stored() {
    let cluster = Cluster::new().await;
    for id in STORAGE {
        stall_disk(&cluster, id).await;
    }
    let order = order();
    let up_to = Some(order.id);
    cluster.call(RevokeKeys { order, tenants: Tenants::All, versions: Vec::new() }).await.unwrap();
    assert_fence_holds(&cluster, KeyVersion(1)).await;
    assert!(cluster.call(FindUnstoredOrders { up_to }).await.unwrap().is_some());
    cluster.disks[&11].release_jobs();
    eventually(async || cluster.call(FindUnstoredOrders { up_to }).await.unwrap().is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn a_frozen_leader_costs_revocation_one_lease_and_nobody_else_theirs() {
    let cluster = Cluster::new().await;
    let leader = cluster.leader().await;
    let others: Vec<_> = cluster.nodes.keys().copied().filter(|id| *id != leader).collect();
    let admin = cluster.member(others[0]).await;
    cluster.network.isolate(NodeId(leader));
    let began = Instant::now();
    let revoke = admin.call_control(RevokeKeys {
        order: order(),
        tenants: Tenants::All,
        versions: Vec::new(),
    });
    let watch_leases = async {
        loop {
            for id in &others {
                assert!(cluster.member(*id).await.has_lease(), "node {id} lost its lease");
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    let changes =
        tokio::select! { reply = revoke => reply.unwrap(), never = watch_leases => never };
    assert!(began.elapsed() < LEASE + Duration::from_secs(1), "{:?}", began.elapsed());
    assert_eq!(changes[0].active_version, KeyVersion(2));
    assert_fence_holds(&cluster, KeyVersion(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_reach_the_leader_keeps_its_lease_and_hears_of_the_fence() {
    let cluster = Cluster::new().await;
    cluster.network.cut(NodeId(12), NodeId(cluster.leader().await));
    let member = cluster.member(12).await;
    for _ in 0..200 {
        sleep(LEASE / 50).await;
        assert!(member.has_lease());
    }
    cluster.reprotect().await.unwrap();
    assert!(member.has_lease());
    assert_fence_holds(&cluster, KeyVersion(1)).await;
    cluster.finish_job().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stopped_cleanly_holds_up_no_revocation() {
    let mut cluster = Cluster::new().await;
    cluster.member(11).await.stop_cleanly().await;
    cluster.crash(11).await;
    let began = Instant::now();
    cluster.reprotect().await.unwrap();
    assert!(began.elapsed() < LEASE / 10);
    cluster.start(11);
    assert!(cluster.member(11).await.stopped_cleanly());
    cluster.finish_job().await;
}

#[tokio::test(start_paused = true)]
async fn a_schedule_rotates_keys_by_itself_also_after_a_restart_of_control() {
    let mut cluster = Cluster::new().await;
    cluster
        .call(ScheduleRotation { order: order(), tenants: Tenants::All, every_s: Some(1) })
        .await
        .unwrap();
    for id in KEY_NODES {
        cluster.crash(id).await;
    }
    KEY_NODES.into_iter().for_each(|id| cluster.start(id));
    let keys = async || cluster.call(ListKeys { tenant: "acme".into() }).await.unwrap().len();
    let at_restart = keys().await;
    // Schedules follow the wall clock, which is not simulated.
    std::thread::sleep(Duration::from_millis(1100));
    eventually(async || keys().await > at_restart).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_fails_at_every_start_is_down_and_silent() {
    let mut cluster = Cluster::new().await;
    cluster.crash(11).await;
    for _ in 0..10 {
        let net = cluster.network.join(NodeId(11), Role::Storage);
        Member::join(net, cluster.config(11)).await.unwrap().halt();
        cluster.network.crash(NodeId(11));
        sleep(LEASE / 3).await;
    }
    let nodes = cluster.call(ListNodes).await.unwrap();
    let node = nodes.iter().find(|node| node.id == NodeId(11)).unwrap();
    assert!(!node.up && node.silent_s >= 3 * LEASE.as_secs(), "{node:?}");
    cluster.start(11);
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_reprotection_orders_no_destruction_after_a_later_revocation() {
    let mut cluster = Cluster::new().await;
    // Keeps the job open.
    cluster.crash(11).await;
    let reprotect = Reprotect { order: order(), tenants: Tenants::All, again: false };
    cluster.call(reprotect.clone()).await.unwrap();
    let (tenant, versions, when) = ("acme".into(), Vec::new(), Destruction::Cancel);
    cluster.call(DestroyKeys { order: order(), tenant, versions, when }).await.unwrap();
    let revoke = RevokeKeys { order: order(), tenants: Tenants::All, versions: Vec::new() };
    cluster.call(revoke).await.unwrap();
    let changes = cluster.call(reprotect).await.unwrap();
    assert_eq!(changes[0].kept_versions, [KeyVersion(1), KeyVersion(2)]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_revocation_waits_for_no_node_that_had_stored_its_fence() {
    let cluster = Cluster::new().await;
    cluster.call(CreateTenants { order: order(), names: vec!["other".into()] }).await.unwrap();
    // Keeps the job open.
    cluster.member(11).await.stop_cleanly().await;
    let revoke = RevokeKeys { order: order(), tenants: Tenants::one("acme"), versions: Vec::new() };
    cluster.call(revoke.clone()).await.unwrap();
    cluster.network.isolate(NodeId(12));
    cluster.call(RotateKeys { order: order(), tenants: Tenants::one("other") }).await.unwrap();
    let began = Instant::now();
    cluster.call(revoke).await.unwrap();
    assert!(began.elapsed() < LEASE / 10, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_nodes_call_ends_though_control_shows_signs_of_life_and_never_answers_it() {
    let cluster = Cluster::new().await;
    for id in KEY_NODES {
        cluster.nodes[&id].net.handle(|_, _: FindRanges| std::future::pending());
    }
    let (member, began) = (cluster.member(11).await, Instant::now());
    member.call_control(FindRanges { from: Default::default(), limit: 1 }).await.unwrap_err();
    assert!(began.elapsed() <= Duration::from_secs(20), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_small_job_beside_a_dead_key_node_is_verified_only_after_its_fence_holds() {
    let mut cluster = Cluster::new().await;
    let leader = cluster.leader().await;
    cluster.crash(leader % 3 + 1).await;
    let (admin, tenants) = (cluster.member(11).await, Tenants::one("acme"));
    let order = Reprotect { order: order(), tenants, again: true };
    // The operator gives up, so the order's own wait is never over.
    let call = cluster.nodes[&leader].net.call(NodeId(leader), order, LEASE / 10);
    call.await.unwrap_err();
    assert!(admin.view().surveys.is_empty());
    assert!(admin.view().tenants.values().all(|tenant| tenant.job.is_some()));
    cluster.finish_job().await;
    let certificate =
        cluster.call(GetCertificate { tenant: "acme".into(), serial: None }).await.unwrap();
    assert!(certificate.fenced_at.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_revocation_does_not_outwait_a_dead_leader_that_had_stored_the_fence() {
    let mut cluster = Cluster::new().await;
    let leader = cluster.leader().await;
    let admin = cluster.member(leader % 3 + 1).await;
    cluster.crash(13).await;
    let revoke = RevokeKeys { order: order(), tenants: Tenants::one("acme"), versions: Vec::new() };
    let began = Instant::now();
    let revoking = tokio::spawn(async move { admin.call_control(revoke).await });
    sleep(LEASE * 3 / 5).await;
    assert!(!revoking.is_finished());
    cluster.crash(leader).await;
    revoking.await.unwrap().unwrap();
    assert!(began.elapsed() < LEASE + Duration::from_secs(1), "{:?}", began.elapsed());
    assert_fence_holds(&cluster, KeyVersion(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_revocation_takes_under_six_seconds_though_the_leader_dies_before_it_stores_the_fence() {
    let mut cluster = Cluster::new().await;
    let leader = cluster.leader().await;
    let admin = cluster.member(leader % 3 + 1).await;
    cluster.nodes[&leader].fences.jammed.store(true, Ordering::Relaxed);
    let revoke = RevokeKeys { order: order(), tenants: Tenants::All, versions: Vec::new() };
    let began = Instant::now();
    let revoking = tokio::spawn(async move { admin.call_control(revoke).await });
    sleep(LEASE * 3 / 5).await;
    cluster.crash(leader).await;
    revoking.await.unwrap().unwrap();
    let took = began.elapsed();
    assert!(took < Duration::from_secs(6), "{took:?}");
}
