//! Control must know of every vote on a node before it lets that node go.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keyfall_catalog::wire::{LookUp, Read, Write};
use keyfall_net::Request;
use keyfall_objects::{Query, Wanted};
use keyfall_proto::catalog::Span;
use keyfall_proto::settings::Settings;
use keyfall_proto::view::{Condition, Membership, Survey};
use keyfall_types::{NodeId, RangeId, SurveyId};
use tokio::time::sleep;

use crate::cluster::{Cluster, GATEWAY, eventually, nodes};
use crate::traffic::{all_versions, bucket, put, put_many, put_padded};

const NEWCOMER: NodeId = NodeId(4);

/// Returns the leader, whose next placement adds the newcomer.
async fn about_to_move() -> (Cluster, NodeId) {
    let cluster = Cluster::in_memory(4, 3, Settings::default()).await;
    let leader = cluster.a_leader().await;
    cluster.world.lock().placement = nodes([leader.0, leader.0 % 3 + 1, NEWCOMER.0]);
    (cluster, leader)
}

fn is_listed(cluster: &Cluster) -> bool {
    cluster.world.lock().ranges.get(&RangeId(1)).is_some_and(|r| r.voters.contains(&NEWCOMER))
}

fn votes(cluster: &Cluster, leader: NodeId) -> bool {
    cluster.status_on(leader).voters.iter().any(|voter| voter.node == NEWCOMER)
}

/// The range has moved, and its report is lost.
async fn moved_unheard() -> Cluster {
    let (cluster, leader) = about_to_move().await;
    cluster.network.isolate(NEWCOMER);
    eventually("a learner", || !cluster.status_on(leader).learners.is_empty()).await;
    cluster.world.lock().reports_to_lose = 1;
    cluster.network.heal();
    eventually("the loss", || cluster.world.lock().reports_to_lose == 0).await;
    assert!(votes(&cluster, leader) && !is_listed(&cluster));
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_learner_whose_node_begins_to_leave_gets_no_vote() {
    let (mut cluster, leader) = about_to_move().await;
    cluster.network.isolate(NEWCOMER);
    eventually("a learner", || !cluster.status_on(leader).learners.is_empty()).await;
    cluster.change_view(|view| view.nodes[&NEWCOMER].membership = Membership::Leaving);
    cluster.world.lock().placement = nodes(1..=3);
    cluster.network.heal();
    eventually("no learner", || cluster.status_on(leader).learners.is_empty()).await;
    assert!(!votes(&cluster, leader));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn control_hears_of_a_vote_on_a_leaving_node_before_its_survey_is_answered() {
    let mut cluster = moved_unheard().await;
    let (span, groups) = (Span::everything(), Some(Default::default()));
    let survey = Survey { groups, ..Survey::new(span, 2, true) };
    cluster.change_view(|view| {
        view.nodes[&NEWCOMER].membership = Membership::Leaving;
        view.surveys.insert(SurveyId(1), Arc::new(survey));
    });
    eventually("a finding", || !cluster.world.lock().findings.is_empty()).await;
    assert!(is_listed(&cluster));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_report_is_sent_again() {
    let cluster = moved_unheard().await;
    eventually("the report", || is_listed(&cluster)).await;
    cluster.stop().await;
}

pub fn bar(cluster: &mut Cluster, node: NodeId) {
    cluster.change_view(|view| {
        view.nodes[&node].membership = Membership::Leaving;
        view.conditions.insert(node, Condition { barred: true, ..Condition::default() });
    });
}

pub fn share_names(cluster: &mut Cluster, node: NodeId, shares: bool) {
    cluster.change_view(|view| view.conditions[&node].gets_names = shares);
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_is_dropped_before_its_successor_has_caught_up() {
    let voters = 5;
    for is_leader in [false, true] {
        let mut cluster = Cluster::in_memory(voters + 1, voters, Settings::default()).await;
        let leader = cluster.a_leader().await;
        let barred = if is_leader { leader } else { NodeId(leader.0 % voters + 1) };
        cluster.network.isolate(NodeId(voters + 1));
        cluster.world.lock().placement = nodes((1..=voters + 1).filter(|it| *it != barred.0));
        bar(&mut cluster, barred);
        sleep(Duration::from_secs(5)).await;
        let status = cluster.status_on(cluster.a_leader().await);
        assert!(status.voters.iter().all(|voter| voter.node != barred), "{status:?}");
        put(&cluster.catalog, "later").await;
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_stays_while_its_range_needs_it() {
    let mut cluster = Cluster::in_memory(5, 5, Settings::default()).await;
    let leader = cluster.a_leader().await;
    let others = nodes((1..=5).filter(|it| *it != leader.0));
    sleep(Duration::from_secs(5)).await;
    cluster.kill(others[0]).await;
    cluster.kill(others[1]).await;
    bar(&mut cluster, others[2]);
    share_names(&mut cluster, others[2], true);
    sleep(Duration::from_secs(10)).await;
    put(&cluster.catalog, "later").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_gateway_finds_a_range_whose_former_voters_are_all_barred() {
    let mut cluster = Cluster::in_memory(6, 3, Settings::default()).await;
    put(&cluster.catalog, "a").await;
    cluster.world.lock().placement = nodes(4..=6);
    sleep(Duration::from_secs(90)).await;
    assert_eq!(cluster.world.lock().ranges[&RangeId(1)].voters, nodes(4..=6));
    nodes(1..=3).into_iter().for_each(|node| bar(&mut cluster, node));
    cluster.catalog.read(crate::majority::query_of("a")).await.unwrap().unwrap();
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_that_gets_names_stays_until_those_that_get_none_are_gone() {
    // In the second case the range shrinks to three voters, and no successor comes.
    for (sharing, placement) in [([1, 4], nodes(1..=5)), ([3, 4], nodes(5..=7))] {
        let mut cluster = Cluster::in_memory(7, 5, Settings::default()).await;
        cluster.lead_at(RangeId(1), NodeId(5)).await;
        cluster.world.lock().placement = placement;
        nodes(6..=7).iter().for_each(|it| cluster.change_view(|view| view.nodes[it].up = false));
        for node in nodes(1..=4) {
            bar(&mut cluster, node);
            share_names(&mut cluster, node, sharing.contains(&node.0));
        }
        sleep(Duration::from_secs(30)).await;
        put(&cluster.catalog, "later").await;
        cluster.stop().await;
    }
}

/// A range whose barred voter has no successor.
async fn keeping_a_barred_voter(voters: u32, is_leader: bool) -> (Cluster, NodeId) {
    let mut cluster = Cluster::in_memory(voters, voters, Settings::default()).await;
    let leader = cluster.a_leader().await;
    let barred = if is_leader { leader } else { NodeId(leader.0 % voters + 1) };
    if voters > 3 {
        cluster.kill(NodeId(barred.0 % voters + 1)).await;
    }
    bar(&mut cluster, barred);
    sleep(Duration::from_secs(5)).await;
    (cluster, barred)
}

fn log_end(cluster: &Cluster, node: NodeId) -> (u64, u64) {
    cluster.ranges(node).replica(RangeId(1)).group.log_end()
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_that_must_stay_gets_no_entry_and_no_snapshot() {
    for (voters, is_leader) in [(3, false), (3, true), (5, false)] {
        let (cluster, barred) = keeping_a_barred_voter(voters, is_leader).await;
        let before = log_end(&cluster, barred);
        put_many(&cluster.catalog, 100).await;
        // The leader's log is cut.
        for number in 0..10 {
            put_padded(&cluster.catalog, &number.to_string(), 2 << 20).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(log_end(&cluster, barred), before, "{voters} voters, {is_leader}");
        assert_eq!(cluster.status_on(cluster.a_leader().await).voters.len(), voters as usize);
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_catches_up_only_while_an_operator_shares_names_with_it() {
    for loses_leader in [false, true] {
        let (mut cluster, barred) = keeping_a_barred_voter(3, false).await;
        put_many(&cluster.catalog, 100).await;
        let leader = cluster.a_leader().await;
        let away = if loses_leader { leader } else { NodeId(6 - leader.0 - barred.0) };
        cluster.kill(away).await;
        sleep(Duration::from_secs(60)).await;
        share_names(&mut cluster, barred, true);
        put(&cluster.catalog, "needs it").await;

        cluster.start_node(away).await.unwrap();
        share_names(&mut cluster, barred, false);
        sleep(Duration::from_secs(10)).await;
        let before = log_end(&cluster, barred);
        put(&cluster.catalog, "does not").await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(log_end(&cluster, barred), before);
        assert_eq!(all_versions(&cluster.catalog).await.len(), 102);
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_gets_no_entry_while_another_is_away() {
    let (mut cluster, barred) = keeping_a_barred_voter(3, false).await;
    let (leader, before) = (cluster.a_leader().await, log_end(&cluster, barred));
    let away = NodeId(6 - leader.0 - barred.0);
    cluster.kill(away).await;
    put_padded(&cluster.catalog, "later", 1).await.err().unwrap();
    assert_eq!(log_end(&cluster, barred), before, "it got a new name");

    cluster.start_node(away).await.unwrap();
    put(&cluster.catalog, "once the other is back").await;
    assert_eq!(log_end(&cluster, barred), before, "it got a new name");
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_barred_voter_is_asked_nothing_by_gateways() {
    let (cluster, barred) = keeping_a_barred_voter(3, false).await;
    put(&cluster.catalog, "a").await;
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    cluster.network.watch(move |message| {
        let is_to_barred = (message.from, message.to) == (GATEWAY, barred);
        let has_names = [LookUp::METHOD, Read::METHOD, Write::METHOD].contains(&message.method);
        counted.fetch_add((is_to_barred && has_names).into(), Ordering::Relaxed);
        Duration::ZERO
    });
    // The gateway tries every replica that it may.
    for node in nodes(1..=3).into_iter().filter(|node| *node != barred) {
        cluster.network.cut(GATEWAY, node);
    }
    put_padded(&cluster.catalog, "b", 1).await.err().unwrap();
    cluster.catalog.read(crate::majority::query_of("a")).await.unwrap_err();
    assert_eq!(calls.load(Ordering::Relaxed), 0);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_barred_node_reads_no_name() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    put(&cluster.catalog, "a").await;
    bar(&mut cluster, GATEWAY);
    let query =
        Query::Version { name: bucket().object("a"), version: None, bytes: Wanted::Nothing };
    assert!(cluster.catalog.read(query).await.is_err());
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_missed_an_eviction_gives_the_evicted_no_entry_once_it_leads() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let leader = cluster.a_leader().await;
    let [barred, cut_off] = [1, 2].map(|nth| NodeId((leader.0 + nth - 1) % 3 + 1));
    let stale = cluster.view().clone();
    bar(&mut cluster, barred);
    cluster.handle(cut_off).publish(stale);
    cluster.handle(cut_off).set_lease(false);
    let before = log_end(&cluster, barred);
    put_many(&cluster.catalog, 10).await;

    cluster.kill(leader).await;
    let leads = || cluster.ranges(cut_off).replica(RangeId(1)).group.is_leader();
    eventually("the election", leads).await;
    sleep(Duration::from_secs(10)).await;
    assert!(log_end(&cluster, barred).1 <= before.1 + 1, "the evicted voter got names");

    // A lease comes with the present view, which outranks what the former leader said.
    share_names(&mut cluster, barred, true);
    cluster.handle(cut_off).set_lease(true);
    put(&cluster.catalog, "needs it").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_move_reports_the_voters_that_have_left() {
    let (survivor, lost, leaver) = (NodeId(1), NodeId(2), NodeId(3));
    let mut cluster = Cluster::in_memory(4, 3, Settings::default()).await;
    cluster.lead_at(RangeId(1), lost).await;
    cluster.kill(survivor).await;
    cluster.world.lock().placement = vec![survivor, lost, NEWCOMER];
    cluster.change_view(|view| view.nodes[&leaver].membership = Membership::Leaving);
    eventually("the move", || cluster.replicas_on(leaver) == 0).await;
    for node in [lost, NEWCOMER] {
        cluster.kill(node).await;
        cluster.change_view(|view| view.nodes[&node].up = false);
    }

    cluster.start_node(survivor).await.unwrap();

    let reports = || cluster.handle(survivor).load().stopped_replicas;
    eventually("its report", || reports().iter().any(|it| it.departed == [leaver])).await;
    cluster.stop().await;
}
