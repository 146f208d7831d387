//! A node that is down, barred or without a lease leads nothing that a fit one could.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keyfall_catalog::machine::merge::Offer;
use keyfall_catalog::wire::{Absorb, Judge, Target, Write};
use keyfall_net::{Request, Role, Score};
use keyfall_proto::limping::{Limp, Symptom};
use keyfall_proto::settings::Settings;
use keyfall_types::{NodeId, RangeId};
use tokio::time::sleep;

use crate::cluster::{Cluster, nodes};
use crate::departures::bar;
use crate::traffic::put;

/// The leader keeps its view, and so does nothing to help.
async fn unknown_to_leader(change: impl FnOnce(&mut Cluster, NodeId)) -> (Cluster, NodeId) {
    let mut cluster = Cluster::in_memory(5, 5, Settings::default()).await;
    sleep(Duration::from_secs(5)).await;
    let (leader, view) = (cluster.a_leader().await, cluster.view().clone());
    change(&mut cluster, leader);
    cluster.handle(leader).publish(view);
    (cluster, leader)
}

#[tokio::test(start_paused = true)]
async fn followers_replace_a_leader_that_their_views_show_as_down() {
    let (cluster, leader) =
        unknown_to_leader(|it, leader| it.change_view(|view| view.nodes[&leader].up = false)).await;
    sleep(Duration::from_secs(3)).await;
    assert_ne!(cluster.a_leader().await, leader);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_range_takes_writes_though_its_leader_never_hears_of_its_eviction() {
    let (cluster, _) = unknown_to_leader(bar).await;
    put(&cluster.catalog, "later").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_passes_no_names_on_to_a_barred_leader() {
    let (cluster, leader) = unknown_to_leader(bar).await;
    expect_no_names_passed_on(cluster, leader).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_may_have_missed_an_eviction_passes_no_names_on() {
    let (cluster, leader) = unknown_to_leader(|_, _| {}).await;
    cluster.handle(NodeId(leader.0 % 5 + 1)).set_lease(false);
    expect_no_names_passed_on(cluster, leader).await;
}

async fn expect_no_names_passed_on(cluster: Cluster, leader: NodeId) {
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    cluster.network.watch(move |message| {
        let has_names = [Write::METHOD, Judge::METHOD, Absorb::METHOD].contains(&message.method);
        counted.fetch_add((message.to == leader && has_names).into(), Ordering::Relaxed);
        Duration::ZERO
    });
    let caller = cluster.network.join(NodeId(51), Role::Storage);
    let (follower, limit) = (NodeId(leader.0 % 5 + 1), Duration::from_secs(5));
    let target = Target { range: RangeId(1), generation: 1 };
    let shape =
        cluster.ranges(follower).replica(RangeId(1)).replica.header().unwrap().shape.clone();
    let offer =
        Box::new(Offer { shape, ledger: Vec::new(), rows: Vec::new(), holds_up_commits: true });
    let write = Write { target, submissions: Vec::new(), may_forward: true };
    let judge = Judge { target, chunks: Vec::new(), may_forward: true };
    caller.call(follower, write, limit).await.unwrap();
    caller.call(follower, judge, limit).await.unwrap();
    caller.call(follower, Absorb { left: target, offer }, limit).await.unwrap();
    assert_eq!(cluster.a_leader().await, leader, "it was replaced too soon to tell");
    assert_eq!(calls.load(Ordering::Relaxed), 0);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_without_a_lease_hands_over_once_another_voter_has_one() {
    let (cluster, leader) = unknown_to_leader(|_, _| {}).await;
    let term = cluster.status_on(leader).term;
    nodes(1..=5).into_iter().for_each(|node| cluster.handle(node).set_lease(false));
    sleep(Duration::from_secs(20)).await;
    assert_eq!((cluster.a_leader().await, cluster.status_on(leader).term), (leader, term));

    let fit = NodeId(leader.0 % 5 + 1);
    cluster.handle(fit).set_lease(true);
    sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.a_leader().await, fit);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_voter_whose_lease_ran_out_helps_to_elect_nobody_until_it_renews_or_restarts() {
    for restarts in [false, true] {
        let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
        cluster.lead_at(RangeId(1), NodeId(1)).await;
        // A restored machine still has the view and the lease that it had.
        let (lapsed, its_view) = (NodeId(2), cluster.view().clone());
        cluster.change_view(|view| view.nodes[&lapsed].up = false);
        cluster.handle(lapsed).publish(its_view);
        cluster.kill(NodeId(1)).await;
        crate::traffic::put_padded(&cluster.catalog, "a", 1).await.err().unwrap();
        assert_eq!(cluster.leaders(), []);

        if restarts {
            cluster.kill(lapsed).await;
            cluster.open_node(lapsed, true).await.unwrap();
        } else {
            cluster.change_view(|view| view.nodes[&lapsed].up = true);
        }
        cluster.a_leader().await;
        put(&cluster.catalog, "b").await;
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_answers_late_hands_over_unless_many_do() {
    for (symptom, others, stays) in [
        (Symptom::LateAnswers, 0, false),
        (Symptom::LateAnswers, 3, true),
        (Symptom::NoAnswers, 3, true),
        (Symptom::SlowDisk, 3, false),
    ] {
        let mut cluster = Cluster::in_memory(12, 5, Settings::default()).await;
        let leader = cluster.a_leader().await;
        let marked = nodes(6..6 + others).into_iter().chain([leader]);
        let limp = Some(Limp { symptom, is_sickness: false });
        cluster.change_view(|view| {
            marked.for_each(|id| view.conditions.entry(id).or_default().limp = limp)
        });
        cluster.net(leader).mark(leader, Score::Limping);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.a_leader().await == leader, stays, "{symptom:?} beside {others}");
        cluster.stop().await;
    }
}
