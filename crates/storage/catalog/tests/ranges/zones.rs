//! Each step of a change of voters leaves the range able to outlast a zone.

use std::time::Duration;

use keyfall_catalog::machine::{RangeOrder, Split};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::Membership;
use keyfall_raft::ReplicaId;
use keyfall_types::{Incarnation, NodeId, RangeId};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, nodes};
use crate::departures::bar;
use crate::traffic::{bucket, put};

/// Node N is in the zone N % 3, so five voters have only node 3 in theirs. Node 1 leads.
async fn in_three_zones(voters: u32) -> Cluster {
    let mut cluster = Cluster::in_memory(9, voters, Settings::default()).await;
    for node in nodes(1..=9) {
        cluster.change_view(|view| view.nodes[&node].zone = (node.0 % 3).to_string());
    }
    cluster.lead_at(RangeId(1), NodeId(1)).await;
    cluster
}

/// It never returns.
pub async fn check_each_step(cluster: &Cluster) {
    loop {
        for (range, _) in cluster.leaders() {
            assert!(cluster.view().outlast_a_zone(&range.voters), "{:?}", range.voters);
        }
        sleep(Duration::from_millis(5)).await;
    }
}

/// Checks each step for a while, and gives the voters that the last range then has.
async fn voters_later(cluster: &Cluster) -> Vec<NodeId> {
    _ = timeout(Duration::from_secs(90), check_each_step(cluster)).await;
    let ranges = cluster.leaders().into_iter().map(|(range, _)| range);
    let mut voters = ranges.max_by_key(|range| range.span.start.clone()).unwrap().voters;
    voters.sort();
    voters
}

#[tokio::test(start_paused = true)]
async fn a_move_crowds_no_zone_whichever_newcomer_is_late() {
    for (voters, goal) in [(5, [1, 6, 7, 8, 9]), (5, [3, 5, 6, 7, 8]), (3, [1, 2, 3, 4, 5])] {
        for on_time in goal.into_iter().filter(|node| *node > voters) {
            let cluster = in_three_zones(voters).await;
            let late = nodes((voters + 1..=9).filter(|node| *node != on_time));
            late.into_iter().for_each(|node| cluster.network.isolate(node));
            cluster.world.lock().placement = nodes(goal);
            voters_later(&cluster).await;
            cluster.network.heal();
            assert_eq!(voters_later(&cluster).await, nodes(goal));
            cluster.stop().await;
        }
    }
}

/// The successor never catches up.
async fn losing(leaver: u32, goal: [u32; 5]) -> Cluster {
    let mut cluster = in_three_zones(5).await;
    nodes(6..=9).into_iter().for_each(|node| cluster.network.isolate(node));
    cluster.kill(NodeId(leaver)).await;
    cluster.world.lock().placement = nodes(goal);
    cluster.change_view(|view| {
        let node = &mut view.nodes[&NodeId(leaver)];
        (node.up, node.membership) = (false, Membership::Leaving);
    });
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_leaver_with_no_successor_leaves_three_voters_in_three_zones() {
    for is_barred in [false, true] {
        let mut cluster = losing(5, [1, 2, 3, 4, 8]).await;
        if is_barred {
            bar(&mut cluster, NodeId(5));
        }
        assert_eq!(voters_later(&cluster).await, nodes(1..=3));
        put(&cluster.catalog, "later").await;
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_voter_of_a_zone_stays_until_it_has_a_successor_or_control_gives_the_zone_up() {
    let cluster = losing(3, [1, 2, 4, 5, 6]).await;
    assert_eq!(voters_later(&cluster).await, nodes(1..=5));
    cluster.world.lock().placement = nodes([1, 2, 4, 5, 7]);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.leaders()[0].0.voters, nodes([1, 2, 4, 5]));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_range_that_was_split_by_load_does_not_scatter_into_one_zone() {
    let (mut cluster, child) = (in_three_zones(5).await, RangeId(1 << 32));
    cluster.world.lock().placed_apart.insert(child, nodes([1, 4, 5, 7, 8]));
    let founders = nodes(1..=5).into_iter().map(|it| ReplicaId::founder(it, Incarnation::FIRST));
    let (at, founders) = (bucket().object("m").position(), founders.collect());
    let split = Split { at, child, founders, left_bytes: 0, right_bytes: 0, scatter: true };
    // With no room for a merge, the halves stay apart.
    cluster.change_view(|view| view.settings.range_split_bytes = 80_000);
    crate::traffic::put_padded(&cluster.catalog, "a", 20_000).await.unwrap();
    cluster.ranges(NodeId(1)).replica(RangeId(1)).commit(&RangeOrder::Split(split)).await.unwrap();
    assert_eq!(voters_later(&cluster).await, nodes(1..=5));
    assert_eq!(cluster.leaders().len(), 2);
    cluster.stop().await;
}
