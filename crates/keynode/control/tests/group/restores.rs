//! Restoring control from what a stopped voter's files have.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_control::state::Backup;
use keyfall_control::{salvage, stage_restore};
use keyfall_disk::{Format, MemoryDisk};
use keyfall_proto::operator::*;
use keyfall_types::{FormatVersion, NodeId};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;

/// These states fit in one piece.
fn whole_state() -> ReadControlState {
    ReadControlState { id: rand::random(), offset: 0 }
}

#[tokio::test(start_paused = true)]
async fn what_a_cut_off_leader_logged_in_vain_does_not_outrank_a_later_revocation() {
    let mut cluster = Cluster::new().await;
    sleep(LEASE).await;
    let list = ListAccessKeys { tenant: "acme".into() };
    let access_key = cluster.call(list.clone()).await.unwrap().remove(0).access_key;
    let leader = cluster.leader().await;
    cluster.network.isolate(NodeId(leader));
    let change = Administration::SetAdmin { name: "dana".into(), token_hash: None };
    let in_vain = cluster.nodes[&leader].net.call(
        NodeId(leader),
        Administer { order: order(), change },
        LEASE / 9,
    );
    assert!(!matches!(in_vain.await, Ok(Ok(()))));
    let revoke = RevokeAccessKey { order: order(), tenant: "acme".into(), access_key };
    cluster.member(leader % 3 + 1).await.call_control(revoke).await.unwrap();
    sleep(LEASE * 2).await;
    for id in KEY_NODES.into_iter().chain(STORAGE) {
        cluster.crash(id).await;
    }
    cluster.network.heal();

    let backup = salvage(cluster.disk(leader)).await.unwrap();
    for id in KEY_NODES {
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), &backup).unwrap();
    }
    KEY_NODES.into_iter().chain(STORAGE).for_each(|id| cluster.start(id));
    cluster.settle().await;
    assert_eq!(cluster.call(list).await.unwrap().len(), 0);
}

/// Returns the cluster with its voters restored from before a revocation, which only the nodes that
/// keep running have stored. The other storage nodes have started again.
async fn restored_beside(running: &[u32]) -> Cluster {
    let mut cluster = Cluster::new().await;
    let backup = Backup::decode(&cluster.call(whole_state()).await.unwrap().bytes).unwrap();
    let stopped = Vec::from_iter(STORAGE.into_iter().filter(|id| !running.contains(id)));
    for id in &stopped {
        cluster.crash(*id).await;
    }
    let list = ListAccessKeys { tenant: "acme".into() };
    let access_key = cluster.call(list).await.unwrap().remove(0).access_key;
    let revoke = RevokeAccessKey { order: order(), tenant: "acme".into(), access_key };
    cluster.call(revoke).await.unwrap();
    for id in KEY_NODES {
        cluster.crash(id).await;
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), &backup).unwrap();
    }
    KEY_NODES.into_iter().chain(stopped).for_each(|id| cluster.start(id));
    cluster
}

/// Each is told to start again, which a real node does by itself.
async fn assert_revoked_after_restart_of(mut cluster: Cluster, running: &[u32]) {
    sleep(LEASE * 20).await;
    for id in running {
        timeout(LEASE, cluster.member(*id).await.superseded()).await.unwrap();
        cluster.crash(*id).await;
        cluster.start(*id);
    }
    cluster.settle().await;
    let keys = cluster.call(ListAccessKeys { tenant: "acme".into() }).await.unwrap();
    assert!(keys.is_empty(), "the revoked access key is back");
}

#[tokio::test(start_paused = true)]
async fn storage_nodes_that_run_on_through_a_restore_keep_what_they_remember() {
    for running in [&STORAGE[..1], &STORAGE] {
        let cluster = restored_beside(running).await;
        assert_revoked_after_restart_of(cluster, running).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_node_that_was_given_up_still_tells_of_a_revocation() {
    let cluster = restored_beside(&[11]).await;
    cluster.network.isolate(NodeId(11));
    sleep(LEASE * 4).await;
    let resume = ChangeNode { order: order(), node: "node-11".into(), change: NodeChange::Resume };
    cluster.call(resume).await.unwrap();
    cluster.member(12).await;
    cluster.network.heal();
    assert_revoked_after_restart_of(cluster, &[11]).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_cannot_reach_the_one_with_the_newest_backup_get_no_rival() {
    let mut cluster = Cluster::new().await;
    let mut older = Backup::decode(&cluster.call(whole_state()).await.unwrap().bytes).unwrap();
    // As before node 3 was added.
    older.0.members.forget(&mut older.0.view, NodeId(3));
    cluster.call(CreateTenants { order: order(), names: vec!["beta".into()] }).await.unwrap();
    let newer = Backup::decode(&cluster.call(whole_state()).await.unwrap().bytes).unwrap();
    for id in KEY_NODES.into_iter().chain(STORAGE) {
        cluster.crash(id).await;
    }
    cluster.network.watch(|message| {
        let is_lost = message.to == NodeId(3) && message.from != NodeId(3) && !message.is_reply;
        if is_lost { LEASE * 1000 } else { Duration::ZERO }
    });
    for (id, backup) in [(1, &older), (2, &older), (3, &newer)] {
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), backup).unwrap();
        cluster.start(id);
    }
    let mut leaders = BTreeSet::new();
    for _ in 0..200 {
        sleep(LEASE / 100).await;
        for id in KEY_NODES {
            let status = cluster.nodes[&id].net.call(NodeId(id), GetClusterStatus, LEASE / 100);
            leaders.extend(matches!(status.await, Ok(Ok(_))).then_some(id));
        }
    }
    assert_eq!(leaders.len(), 1, "{leaders:?} have led a control");
}

/// The stopped cluster, a leader that logged many orders in vain, its backup, and its successor's.
async fn rival_backups() -> (Cluster, u32, Backup, Backup) {
    let mut cluster = Cluster::new().await;
    sleep(LEASE).await;
    let leader = cluster.leader().await;
    cluster.network.isolate(NodeId(leader));
    let in_vain = (0..20).map(|number| {
        let change = Administration::SetAdmin { name: format!("dana{number}"), token_hash: None };
        let administer = Administer { order: order(), change };
        cluster.nodes[&leader].net.call(NodeId(leader), administer, LEASE / 9)
    });
    futures::future::join_all(in_vain).await;
    let other = cluster.member(leader % 3 + 1).await;
    other.call_control(CreateTenants { order: order(), names: vec!["beta".into()] }).await.unwrap();
    let newer = Backup::decode(&other.call_control(whole_state()).await.unwrap().bytes).unwrap();
    sleep(LEASE).await;
    for id in KEY_NODES.into_iter().chain(STORAGE) {
        cluster.crash(id).await;
    }
    cluster.network.heal();

    let older = salvage(cluster.disk(leader)).await.unwrap();
    assert!(older.0.view.revision > newer.0.view.revision);
    (cluster, leader, older, newer)
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_leaders_backup_from_before_format_4_does_not_outrank_its_successors() {
    let (mut cluster, leader, mut older, mut newer) = rival_backups().await;
    for Backup(state) in [&mut older, &mut newer] {
        state.recovery.note_term(&state.view, 0);
        state.view.format = FormatVersion::V3;
    }
    for id in KEY_NODES {
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), if id == leader { &older } else { &newer }).unwrap();
    }
    KEY_NODES.into_iter().chain(STORAGE).for_each(|id| cluster.start(id));
    sleep(LEASE * 4).await;
    for id in KEY_NODES {
        let why = cluster.nodes[&id].net.call(NodeId(id), WhyNoVote, LEASE).await.unwrap();
        assert!(matches!(why, Some(NoVote::BackupsDiffer)), "node {id}: {why:?}");
    }

    for id in KEY_NODES {
        cluster.crash(id).await;
        stage_restore(&*cluster.disk(id), &newer).unwrap();
    }
    KEY_NODES.into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 4).await;
    let confirm = Administer { order: order(), change: Administration::ConfirmAccessKeys(()) };
    cluster.member(1).await.call_control(confirm).await.unwrap();
    cluster.settle().await;
    assert_eq!(cluster.call(ListAccessKeys { tenant: "beta".into() }).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_leaders_backup_does_not_outrank_its_successors() {
    let (mut cluster, leader, older, newer) = rival_backups().await;
    for id in KEY_NODES {
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), if id == leader { &older } else { &newer }).unwrap();
    }
    KEY_NODES.into_iter().chain(STORAGE).for_each(|id| cluster.start(id));
    cluster.settle().await;
    assert_eq!(cluster.call(ListAccessKeys { tenant: "beta".into() }).await.unwrap().len(), 1);
    let restored = Backup::decode(&cluster.call(whole_state()).await.unwrap().bytes).unwrap();
    assert!(restored.0.is_later_than(&newer.0) && newer.0.is_later_than(&older.0));
}

#[tokio::test(start_paused = true)]
async fn full_disks_store_orders_within_their_reserve_and_control_says_when_they_cannot() {
    let cluster = Cluster::new().await;
    let set_capacity = |bytes| STORAGE.iter().for_each(|id| cluster.disks[id].set_capacity(bytes));
    let create = async |numbers: std::ops::Range<u32>| {
        let names = numbers.map(|number| format!("customer-{number}")).collect();
        cluster.call(CreateTenants { order: order(), names }).await.unwrap();
        cluster.call(FindUnstoredOrders { up_to: None }).await.unwrap()
    };
    set_capacity(0);
    assert_eq!(create(0..500).await, None);
    assert!(create(500..3000).await.is_some());
    let status = async || cluster.call(GetClusterStatus).await.unwrap();
    let is_warned = async || status().await.warnings.iter().any(|it| it.kind == "order-unstored");
    assert!(is_warned().await && cluster.member(11).await.has_lease());
    set_capacity(1 << 30);
    sleep(LEASE).await;
    assert!(!is_warned().await);
}

async fn revoke(cluster: &Cluster) -> Option<u64> {
    let order = order();
    cluster
        .call(Reprotect { order: order.clone(), tenants: Tenants::All, again: true })
        .await
        .unwrap();
    Some(order.id)
}

#[tokio::test(start_paused = true)]
async fn a_stored_revocation_is_not_called_unstored_because_a_later_order_is() {
    let cluster = Cluster::new().await;
    let first = revoke(&cluster).await;
    STORAGE.iter().for_each(|id| cluster.network.isolate(NodeId(*id)));
    let second = revoke(&cluster).await;
    assert_eq!(cluster.call(FindUnstoredOrders { up_to: first }).await.unwrap(), None);
    for up_to in [second, None, Some(order().id)] {
        assert!(cluster.call(FindUnstoredOrders { up_to }).await.unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_fences_wait_stores_a_revocation_within_its_six_seconds() {
    let cluster = Cluster::new().await;
    STORAGE.iter().for_each(|id| cluster.nodes[id].fences.jammed.store(true, Ordering::Relaxed));
    for _ in 0..2 {
        let began = Instant::now();
        let up_to = revoke(&cluster).await;
        assert_eq!(cluster.call(FindUnstoredOrders { up_to }).await.unwrap(), None);
        assert!(began.elapsed() < Duration::from_secs(6));
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_stored_within_a_lease_is_not_called_unstored() {
    let cluster = Cluster::new().await;
    STORAGE.iter().for_each(|id| cluster.network.isolate(NodeId(*id)));
    cluster.call(CreateTenants { order: order(), names: vec!["beta".into()] }).await.unwrap();
    let heal = async {
        sleep(Duration::from_secs(1)).await;
        cluster.network.heal();
    };
    let (warning, ()) = tokio::join!(cluster.call(FindUnstoredOrders { up_to: None }), heal);
    assert_eq!(warning.unwrap(), None);
}
