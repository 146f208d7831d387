use std::iter::repeat_with;
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use keyfall_net::{Role, RpcError};
use keyfall_proto::control::ReportSurveys;
use keyfall_proto::lease::WatchView;
use keyfall_proto::operator::*;
use keyfall_types::{Incarnation, NodeId, Revision};
use tokio::time::sleep;

use crate::cluster::{Cluster, KEY_NODES, LEASE, eventually, order};

/// Control still knows the tenant, and can run a job without the key node `absent`.
async fn assert_works_without(cluster: &mut Cluster, absent: u32) {
    cluster.settle().await;
    cluster.crash(absent).await;
    assert_eq!(cluster.reprotect().await.unwrap().len(), 1);
    cluster.finish_job().await;
}

#[tokio::test(start_paused = true)]
async fn a_job_outlasts_a_crash_of_everything() {
    let mut cluster = Cluster::new().await;
    cluster.crash(13).await;
    cluster.reprotect().await.unwrap();
    let status = || GetTenantStatus { tenant: "acme".into() };
    let deadline = cluster.call(status()).await.unwrap().deadline.unwrap();
    for id in [1, 2, 3, 11, 12] {
        cluster.crash(id).await;
    }
    [1, 2, 3, 11, 12].into_iter().for_each(|id| cluster.start(id));
    assert_eq!(cluster.call(status()).await.unwrap().deadline, Some(deadline));
    cluster.start(13);
    cluster.finish_job().await;
    assert_eq!(cluster.member(1).await.incarnation(), Incarnation::FIRST);
}

#[tokio::test(start_paused = true)]
async fn rule_11_each_key_node_in_turn_comes_back_empty() {
    let mut cluster = Cluster::new().await;
    for id in KEY_NODES {
        cluster.crash(id).await;
        cluster.disks.remove(&id);
        cluster.start(id);
        cluster.settle().await;
        assert_eq!(cluster.member(id).await.incarnation(), Incarnation(2));
    }
    assert_works_without(&mut cluster, 1).await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_wiped_founders_never_found_a_second_cluster() {
    let mut cluster = Cluster::new().await;
    for id in KEY_NODES {
        cluster.crash(id).await;
    }
    for id in [1, 2] {
        cluster.disks.remove(&id);
        cluster.start(id);
    }
    sleep(LEASE * 4).await;
    cluster.start(3);
    sleep(LEASE * 4).await;
    assert!(KEY_NODES.iter().all(|id| !cluster.has_joined(*id)));
}

#[tokio::test(start_paused = true)]
async fn rule_5_a_wiped_key_node_gets_its_vote_only_with_its_keys() {
    let mut cluster = Cluster::new().await;
    cluster.crash(3).await;
    cluster.disks.remove(&3);
    cluster.start(3);
    cluster.nodes[&3].holds_keys.store(false, Ordering::Relaxed);
    sleep(LEASE * 4).await;
    assert!(cluster.member(3).await.has_lease() && !cluster.is_settled(3).await);
    cluster.nodes[&3].holds_keys.store(true, Ordering::Relaxed);
    assert_works_without(&mut cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_control_lives_on_when_every_voter_has_an_old_counter() {
    let mut cluster = Cluster::new().await;
    let old = KEY_NODES.map(|id| (id, cluster.disks[&id].files()["superblock"].clone()));
    sleep(LEASE).await;
    for id in KEY_NODES {
        cluster.crash(id).await;
    }
    old.iter().for_each(|(id, mark)| cluster.disk(*id).replace_file("superblock", mark).unwrap());
    KEY_NODES.into_iter().for_each(|id| cluster.start(id));
    assert_eq!(cluster.member(2).await.incarnation(), Incarnation(2));
    assert_works_without(&mut cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_key_node_with_an_old_or_damaged_disk_is_replaced() {
    let mut cluster = Cluster::new().await;
    let copy = cluster.disks[&1].image();
    sleep(LEASE).await;
    cluster.crash(1).await;
    cluster.disks.insert(1, copy);
    cluster.start(1);
    cluster.settle().await;
    cluster.crash(1).await;
    cluster.disk(1).replace_file("control/2/state", b"damaged").unwrap();
    cluster.start(1);
    assert_eq!(cluster.member(1).await.incarnation(), Incarnation(3));
    assert_works_without(&mut cluster, 2).await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_key_node_starts_from_a_disk_whose_other_voters_are_gone() {
    let mut cluster = Cluster::new().await;
    // Only a checkpoint gives a replica a view of its own as it starts.
    let (disk, reporter) = (cluster.disk(1), cluster.member(11).await);
    let checkpoint = || disk.read_file("control/1/state").unwrap();
    let first = checkpoint();
    while checkpoint() == first {
        let report = || reporter.call_control(ReportSurveys { findings: Vec::new() });
        try_join_all(repeat_with(report).take(1000)).await.unwrap();
    }
    // With another disk in between, no leader brings the old replica up to date.
    cluster.crash(1).await;
    let copy = cluster.disks.remove(&1).unwrap();
    cluster.start(1);
    for (old, new) in [(2, 4), (3, 5)] {
        cluster.start(new);
        cluster.settle().await;
        let evict =
            ChangeNode { order: order(), node: format!("node-{old}"), change: NodeChange::Evict };
        cluster.call(evict).await.unwrap();
        cluster.crash(old).await;
        sleep(LEASE * 2).await;
    }
    cluster.crash(1).await;
    // As a config that lists the new voters would.
    let voters = cluster.disks.insert(1, copy).unwrap().files()["voters"].clone();
    cluster.disk(1).replace_file("voters", &voters).unwrap();
    cluster.start(1);
    assert_works_without(&mut cluster, 4).await;
}

#[tokio::test(start_paused = true)]
async fn a_key_node_is_replaced_by_a_new_one_even_if_it_leads() {
    let mut cluster = Cluster::new().await;
    cluster.start(4);
    cluster.settle().await;
    let leader = cluster.leader().await;
    let evict =
        ChangeNode { order: order(), node: format!("node-{leader}"), change: NodeChange::Evict };
    // Not through the node itself, whose calls are refused before the answer is ready.
    let evicted = cluster.member(4).await.call_control(evict).await.unwrap();
    assert_eq!(evicted.state, NodeState::Evicted);
    cluster.member(leader).await.superseded().await;
    cluster.crash(leader).await;
    sleep(LEASE).await;
    let absent = KEY_NODES.into_iter().find(|id| *id != leader).unwrap();
    assert_works_without(&mut cluster, absent).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_never_joined_is_refused_and_a_former_key_node_gets_no_view() {
    let mut cluster = Cluster::new().await;
    let (leader, watch) = (NodeId(cluster.leader().await), WatchView { have: Revision(0) });
    let stranger = cluster.network.join(NodeId(4), Role::Key);
    assert_eq!(stranger.call(leader, ListNodes, LEASE).await.err(), Some(RpcError::NotJoined));
    cluster.network.crash(NodeId(4));

    cluster.start(4);
    cluster.settle().await;
    let net = cluster.nodes[&4].net.clone();
    assert!(net.call(leader, watch.clone(), LEASE).await.unwrap().is_some());
    let evict = ChangeNode { order: order(), node: "node-4".into(), change: NodeChange::Evict };
    cluster.call(evict).await.unwrap();
    cluster.member(4).await.superseded().await;
    for voter in KEY_NODES.map(NodeId) {
        assert_eq!(net.call(voter, watch.clone(), LEASE * 10).await, Ok(None));
        assert_eq!(net.call(voter, ListNodes, LEASE).await.err(), Some(RpcError::Evicted));
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_are_evicted_in_quick_succession_leave_a_majority() {
    let mut cluster = Cluster::new().await;
    [4, 5].into_iter().for_each(|id| cluster.start(id));
    cluster.settle().await;
    for id in KEY_NODES {
        let evict =
            ChangeNode { order: order(), node: format!("node-{id}"), change: NodeChange::Evict };
        cluster.member(4).await.call_control(evict).await.unwrap();
        cluster.crash(id).await;
    }
    assert_eq!(cluster.reprotect().await.unwrap().len(), 1);
    cluster.finish_job().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_has_lost_its_vote_before_its_eviction_stops_it() {
    for (evicted, restarted) in [(1, 2), (2, 3), (3, 1), (1, 3), (2, 1), (3, 2)] {
        let mut cluster = Cluster::new().await;
        sleep(LEASE).await;
        let admin = cluster.member(restarted).await;
        let node = format!("node-{evicted}");
        let evict = ChangeNode { order: order(), node, change: NodeChange::Evict };
        let mut views = admin.watch();
        let order = tokio::spawn(async move { admin.call_control(evict).await });
        views.wait_for(|view| view.is_evicted(NodeId(evicted))).await.unwrap();
        order.abort();
        cluster.crash(evicted).await;
        cluster.crash(restarted).await;
        cluster.start(restarted);
        cluster.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_11_two_restarted_voters_wait_for_the_third_or_an_audited_override() {
    let mut cluster = Cluster::new().await;
    for id in KEY_NODES {
        cluster.crash(id).await;
    }
    [1, 2].into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 4).await;
    assert!(!cluster.has_joined(1));
    for id in [1, 2] {
        let skip = SkipOwnRecovery { order: order(), node: format!("node-{id}") };
        assert_eq!(cluster.nodes[&1].net.call(NodeId(id), skip, LEASE).await, Ok(Ok(1)));
    }
    cluster.settle().await;
    let overrides =
        || cluster.audit.lock().iter().filter(|entry| entry.action == "skip-recovery").count();
    eventually(async || overrides() == 2).await;
}

#[derive(serde::Serialize, serde::Deserialize)]
struct IsFounded;

keyfall_net::requests! { IsFounded => bool, "control.is-founded", Consensus, [Key]; }

/// A restored voter that joined after its backup asks this before it can register.
#[tokio::test(start_paused = true)]
async fn a_voter_that_the_view_lacks_is_told_that_control_is_founded() {
    let cluster = Cluster::new().await;
    let stranger = cluster.network.join(NodeId(4), Role::Key);
    for id in KEY_NODES.map(NodeId) {
        let refusal = stranger.call(id, ListNodes, LEASE).await.err();
        assert_eq!(refusal, Some(RpcError::NotJoined));
        assert_eq!(stranger.call(id, IsFounded, LEASE).await, Ok(true));
    }
}
