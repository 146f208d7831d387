use std::time::Duration;

use futures::future::try_join_all;
use keyfall_catalog::wire::{Read, Target};
use keyfall_net::Role;
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::Membership;
use keyfall_types::{NodeId, RangeId};

use crate::cluster::{Cluster, GATEWAY, eventually, nodes};
use crate::traffic::{Stored, Traffic, all_versions, delete, newest, put_many};

fn drain(cluster: &mut Cluster, leaving: &[NodeId], placement: Vec<NodeId>) {
    cluster.world.lock().placement = placement;
    cluster.change_view(|view| {
        leaving.iter().for_each(|node| view.nodes[node].membership = Membership::Leaving);
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ranges_split_and_move_to_other_nodes_under_traffic() {
    let settings = Settings { range_split_bytes: 100_000, ..Settings::default() };
    let mut cluster = Cluster::start(6, 3, settings).await;
    let traffic = Traffic::start(&cluster.catalog, Duration::from_millis(50));
    eventually("splits", || cluster.leaders().len() >= 3).await;
    drain(&mut cluster, &nodes(1..=3), nodes(4..=6));
    let emptied = || nodes(1..=3).into_iter().all(|node| cluster.ranges_on(node).is_empty());
    eventually("the old replicas are erased", emptied).await;
    let written = traffic.finish().await;

    let reported =
        || cluster.world.lock().ranges.values().all(|r| r.voters.iter().all(|n| n.0 > 3));
    eventually("control knows", reported).await;
    cluster.restart_gateway();
    assert!(all_versions(&cluster.catalog).await == written);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_range_splits_though_it_is_small() {
    let cluster = Cluster::start(3, 3, Settings::default()).await;
    let stored = put_many(&cluster.catalog, 200).await;
    let reading = async {
        loop {
            let from = rand::random_range(0..150);
            let read = async |n: usize| {
                assert_eq!(
                    newest(&cluster.catalog, &format!("many-{n:06}")).await,
                    stored[n].version
                );
            };
            futures::future::join_all((from..from + 50).map(read)).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = reading => {}
        () = eventually("a split", || cluster.leaders().len() > 1) => {}
    }
    cluster.stop().await;
}

fn spans(ranges: impl IntoIterator<Item = RangeDescriptor>) -> Vec<Span> {
    let mut spans: Vec<_> = ranges.into_iter().map(|range| range.span).collect();
    spans.sort_by(|a, b| a.start.cmp(&b.start));
    spans
}

fn is_everything(spans: &[Span]) -> bool {
    let starts = spans.iter().map(|span| Some(span.start.clone())).chain([None]);
    let ends = spans.iter().map(|span| span.end.clone());
    starts.eq([Some(Span::everything().start)].into_iter().chain(ends))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_missed_splits_catches_up_and_leaders_even_out() {
    let settings = Settings { range_split_bytes: 30_000, ..Settings::default() };
    let mut cluster = Cluster::start(3, 3, settings).await;
    cluster.kill(NodeId(3)).await;
    put_many(&cluster.catalog, 1000).await;
    eventually("splits", || cluster.leaders().len() >= 8).await;
    cluster.start_node(NodeId(3)).await.unwrap();
    let even = || {
        let leaders = cluster.leaders();
        let counts =
            nodes(1..=3).into_iter().map(|id| leaders.iter().filter(|l| l.1 == id).count());
        let counts: Vec<_> = counts.collect();
        // A range has no leader during a handover, and then the others must not pass for all.
        let led = spans(leaders.iter().map(|(range, _)| range.clone()));
        is_everything(&led)
            && spans(cluster.ranges_on(NodeId(3))) == led
            && counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1
    };
    eventually("even leaders", even).await;
    cluster.until_recovered(&[NodeId(3)]).await;
    cluster.kill(NodeId(1)).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 1000);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_removed_while_away_is_erased() {
    let mut cluster = Cluster::start(4, 3, Settings::default()).await;
    put_many(&cluster.catalog, 10).await;
    cluster.kill(NodeId(3)).await;
    drain(&mut cluster, &[NodeId(3)], nodes([1, 2, 4]));
    let moved = || cluster.leaders().iter().any(|(range, _)| range.voters == nodes([1, 2, 4]));
    eventually("the move", moved).await;
    cluster.start_node(NodeId(3)).await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    eventually("the erasure", || cluster.ranges_on(NodeId(3)).is_empty()).await;
    cluster.kill(NodeId(3)).await;
    cluster.start_node(NodeId(3)).await.unwrap();
    assert_eq!(all_versions(&cluster.catalog).await.len(), 10);
    assert_eq!(cluster.ranges_on(NodeId(3)), []);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_removed_before_its_first_snapshot_is_erased() {
    let (mut cluster, newcomer) = (Cluster::start(5, 3, Settings::default()).await, NodeId(4));
    // It hears that it is wanted, but cannot ask for the state.
    nodes(1..=3).into_iter().for_each(|voter| cluster.network.cut_one_way(newcomer, voter));
    drain(&mut cluster, &[NodeId(3)], nodes([1, 2, 4]));
    eventually("an empty replica", || cluster.replicas_on(newcomer) == 1).await;
    cluster.kill(newcomer).await;
    cluster.network.heal();
    cluster.world.lock().placement = nodes([1, 2, 5]);
    let moved = || cluster.leaders().iter().any(|(range, _)| range.voters == nodes([1, 2, 5]));
    eventually("the move", moved).await;
    cluster.start_node(newcomer).await.unwrap();
    eventually("the replica again", || cluster.replicas_on(newcomer) == 1).await;
    eventually("the erasure", || cluster.replicas_on(newcomer) == 0).await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn emptied_ranges_merge_and_keep_what_is_left_through_crashes() {
    let delete_grace = Duration::from_secs(2);
    let settings = Settings { range_split_bytes: 30_000, delete_grace, ..Settings::default() };
    let mut cluster = Cluster::in_memory(3, 3, settings).await;
    let stored = put_many(&cluster.catalog, 2000).await;
    eventually("splits", || cluster.leaders().len() >= 10).await;
    // This gateway then knows ranges that will be gone.
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2000);
    for (_, one) in stored.iter().enumerate().filter(|(n, _)| n % 250 != 0) {
        delete(&cluster.catalog, one).await;
    }
    for round in 0..90 {
        tokio::time::sleep(Duration::from_secs(13)).await;
        if round < 9 {
            cluster.kill(NodeId(round % 3 + 1)).await;
            cluster.start_node(NodeId(round % 3 + 1)).await.unwrap();
        }
        let n = round as usize % 8 * 250;
        assert_eq!(newest(&cluster.catalog, &format!("many-{n:06}")).await, stored[n].version);
    }
    assert_eq!(nodes(1..=3).into_iter().map(|node| cluster.replicas_on(node)).max(), Some(1));
    assert_eq!(all_versions(&cluster.catalog).await.len(), 8);
    // They can split again where they did before.
    put_many(&cluster.catalog, 2000).await;
    eventually("splits again", || cluster.leaders().len() >= 10).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2008);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn every_replica_takes_part_in_a_merge_after_the_voters_have_grown() {
    let delete_grace = Duration::from_secs(2);
    let settings = Settings { range_split_bytes: 30_000, delete_grace, ..Settings::default() };
    let (mut cluster, away) = (Cluster::in_memory(5, 3, settings).await, NodeId(2));
    let stored = put_many(&cluster.catalog, 200).await;
    eventually("a split", || cluster.leaders().len() >= 2).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    // It will apply both steps of the change together.
    cluster.kill(away).await;
    cluster.world.lock().placement = nodes(1..=5);
    let has_grown = || cluster.world.lock().ranges.values().all(|range| range.voters.len() == 5);
    eventually("five voters", has_grown).await;
    cluster.start_node(away).await.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;
    let ranges_of = |cluster: &Cluster| {
        nodes(1..=5).into_iter().map(|node| cluster.ranges_on(node)).collect::<Vec<_>>()
    };
    let grown = ranges_of(&cluster);
    for one in &stored[..199] {
        delete(&cluster.catalog, one).await;
    }
    tokio::time::sleep(Duration::from_mins(15)).await;
    let merged = ranges_of(&cluster);
    let is_whole = |all: &Vec<RangeDescriptor>| all.len() == 1 && all[0].span == Span::everything();
    assert!(merged.iter().all(is_whole), "{merged:?}");
    assert!(grown.iter().all(|ranges| *ranges == grown[0]), "{grown:?}");
    assert_eq!(all_versions(&cluster.catalog).await.len(), 1);
    cluster.stop().await;
}

/// Splits the one range, and returns what to delete so that it merges again.
async fn split_for_a_while(nodes: u32) -> (Cluster, Vec<Stored>) {
    let delete_grace = Duration::from_secs(2);
    let settings = Settings { range_split_bytes: 30_000, delete_grace, ..Settings::default() };
    let cluster = Cluster::in_memory(nodes, 3, settings).await;
    let stored = put_many(&cluster.catalog, 200).await;
    eventually("a split", || cluster.leaders().len() >= 2).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    (cluster, stored)
}

async fn merge_again(cluster: &Cluster, stored: &[Stored]) {
    for one in stored {
        delete(&cluster.catalog, one).await;
    }
    tokio::time::sleep(Duration::from_mins(15)).await;
    assert_eq!(cluster.leaders().len(), 1, "they did not merge");
}

#[tokio::test(start_paused = true)]
async fn an_empty_replica_of_a_range_that_has_merged_away_keeps_no_node_from_settling() {
    let ((mut cluster, stored), newcomer) = (split_for_a_while(4).await, NodeId(4));
    // It hears that it is wanted, but cannot ask for the state.
    nodes(1..=3).into_iter().for_each(|voter| cluster.network.cut_one_way(newcomer, voter));
    drain(&mut cluster, &[NodeId(3)], nodes([1, 2, 4]));
    eventually("empty replicas", || cluster.replicas_on(newcomer) >= 2).await;
    cluster.kill(newcomer).await;
    cluster.network.heal();
    cluster.world.lock().placement = nodes(1..=3);
    merge_again(&cluster, &stored).await;
    cluster.start_node(newcomer).await.unwrap();
    assert!(cluster.has_waiting_replica(newcomer), "not set up");
    eventually("no replica waits", || !cluster.has_waiting_replica(newcomer)).await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_merge_stays_while_the_merged_range_has_no_majority() {
    let ((mut cluster, stored), away) = (split_for_a_while(3).await, NodeId(3));
    let before = cluster.ranges_on(away);
    cluster.kill(away).await;
    merge_again(&cluster, &stored).await;
    for node in nodes(1..=2) {
        cluster.kill(node).await;
    }
    cluster.start_node(away).await.unwrap();
    tokio::time::sleep(Duration::from_mins(5)).await;
    assert_eq!(cluster.ranges_on(away), before);
    for node in nodes(1..=2) {
        cluster.start_node(node).await.unwrap();
    }
    tokio::time::sleep(Duration::from_mins(5)).await;
    assert_eq!(cluster.replicas_on(away), 1);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_a_move_has_dropped_hold_no_read() {
    let mut cluster = Cluster::in_memory(10, 5, Settings::default()).await;
    cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    let (leader, mut dropped) = (cluster.a_leader().await, nodes(1..=5));
    dropped.retain(|node| *node != leader);
    drain(&mut cluster, &dropped, [vec![leader], nodes(6..=9)].concat());
    let (net, target) =
        (cluster.network.join(GATEWAY, Role::Storage), Target { range: RangeId(1), generation: 0 });
    for _ in 0..500 {
        let read = |node: &NodeId| {
            net.call(*node, Read::of(target, Vec::new()), Duration::from_millis(100))
        };
        try_join_all(dropped.iter().map(read)).await.expect("each answers or declines");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(cluster.leaders()[0].0.voters.iter().all(|voter| !dropped.contains(voter)));
    cluster.stop().await;
}
