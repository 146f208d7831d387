//! A range is out of service from its freeze until the one before it has answered.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keyfall_catalog::machine::RangeOrder;
use keyfall_catalog::wire::{Absorb, AskToMerge, Target};
use keyfall_net::{Request, Role};
use keyfall_objects::{Query, Wanted};
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::operator::{ListReplicas, RebuildReplica};
use keyfall_proto::settings::Settings;
use keyfall_types::{NodeId, RangeId, VersionId};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, eventually, nodes};
use crate::departures::bar;
use crate::traffic::{all_versions, bucket, put, put_many, put_padded};

type Led = (RangeDescriptor, NodeId);

/// Neighbours with different leaders, neither of which is node 1.
async fn neighbours() -> (Cluster, Led, Led) {
    neighbours_among(3).await
}

async fn neighbours_among(count: u32) -> (Cluster, Led, Led) {
    let settings = Settings { range_split_bytes: 30_000, ..Settings::default() };
    let cluster = Cluster::in_memory(count, 3, settings).await;
    put_many(&cluster.catalog, 200).await;
    eventually("a split", || cluster.leaders().len() >= 2).await;
    sleep(Duration::from_secs(5)).await;
    let mut ranges = cluster.ranges_on(NodeId(1));
    ranges.sort_by(|a, b| a.span.start.cmp(&b.span.start));
    let [left, right] = [0, 1].map(|nth| (ranges[nth].clone(), NodeId(nth as u32 + 2)));
    (cluster, left, right)
}

/// Freezes the right range under another leader, so that its own finds the merge begun.
async fn begin_merge(cluster: &Cluster, (left, its_leader): &Led, (right, leader): &Led) {
    cluster.lead_at(left.id, *its_leader).await;
    cluster.lead_at(right.id, NodeId(1)).await;
    let freeze = RangeOrder::Freeze(Target { range: left.id, generation: left.generation });
    cluster.ranges(NodeId(1)).replica(right.id).commit(&freeze).await.unwrap();
    cluster.network.cut(*its_leader, *leader);
}

#[tokio::test(start_paused = true)]
async fn a_merge_ends_though_the_two_leaders_do_not_reach_each_other() {
    let (cluster, left, right) = neighbours().await;
    begin_merge(&cluster, &left, &right).await;
    cluster.lead_at(right.0.id, right.1).await;
    let began = Instant::now();
    assert_eq!(all_versions(&cluster.catalog).await.len(), 200);
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_does_not_wait_for_a_voter_that_hangs() {
    let (cluster, left, right) = neighbours().await;
    begin_merge(&cluster, &left, &right).await;
    cluster.network.heal();
    sleep(Duration::from_millis(100)).await;
    cluster.lead_at(right.0.id, right.1).await;
    cluster.network.isolate(NodeId(1));
    let began = Instant::now();
    assert_eq!(all_versions(&cluster.catalog).await.len(), 200);
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_offers_no_rows_to_a_barred_voter() {
    let (mut cluster, (left, _), (right, _)) = neighbours().await;
    let (barred, offers) = (NodeId(1), Arc::new(AtomicUsize::new(0)));
    bar(&mut cluster, barred);
    sleep(Duration::from_secs(5)).await;
    let counted = offers.clone();
    // Slow enough for the question to go to every voter that it may.
    cluster.network.watch(move |message| {
        let is_offer = message.method == Absorb::METHOD;
        counted.fetch_add((is_offer && message.to == barred).into(), Ordering::Relaxed);
        Duration::from_millis(300) * u32::from(is_offer)
    });
    let (_, leader) = cluster.leaders().into_iter().find(|(it, _)| it.id == right.id).unwrap();
    let replica = cluster.ranges(leader).replica(right.id);
    let freeze = RangeOrder::Freeze(Target { range: left.id, generation: left.generation });
    replica.commit(&freeze).await.unwrap();
    // The next leader finds the merge begun.
    _ = replica.group.transfer_leadership(NodeId(5 - leader.0)).await;
    eventually("the merge", || cluster.ranges_on(leader).iter().all(|it| it.id != right.id)).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 200);
    assert_eq!(offers.load(Ordering::Relaxed), 0);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_large_range_whose_estimate_is_too_low_is_not_frozen() {
    let (mut cluster, _, (right, _)) = neighbours().await;
    cluster.change_view(|view| view.settings = Settings::default());
    let mut ranges = cluster.leaders();
    ranges.sort_by(|a, b| a.0.span.start.cmp(&b.0.span.start));
    let (last, leader) = ranges.pop().unwrap();
    assert!(last.span.start >= right.span.start);
    for number in 0..100 {
        put_padded(&cluster.catalog, &format!("z{number}"), 50_000).await.unwrap();
    }
    let correction = RangeOrder::Weighed { excess_bytes: u64::MAX };
    cluster.ranges(leader).replica(last.id).commit(&correction).await.unwrap();
    sleep(Duration::from_mins(5)).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 300);
    assert_eq!(cluster.leaders().len(), 2);
    cluster.stop().await;
}

/// Two ranges that have just become small enough to merge, on nodes 1 to 3 and 3 to 5. Gives the second.
async fn small_neighbours_apart() -> (Cluster, RangeId) {
    let settings = Settings { range_split_bytes: 40_000, ..Settings::default() };
    let mut cluster = Cluster::in_memory(5, 3, settings).await;
    for number in 0..10 {
        put_padded(&cluster.catalog, &format!("key-{number}"), 5000).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    let [_, right] = &cluster.ranges_on(NodeId(1))[..] else { panic!("not one split") };
    cluster.world.lock().placed_apart.insert(right.id, nodes(3..=5));
    let has_moved = |(range, _): &Led| range.id == right.id && range.voters == nodes(3..=5);
    eventually("the move", || cluster.leaders().iter().any(has_moved)).await;
    cluster.lead_at(right.id, NodeId(5)).await;
    sleep(Duration::from_secs(5)).await;
    cluster.change_view(|view| view.settings = Settings::default());
    (cluster, right.id)
}

#[tokio::test(start_paused = true)]
async fn a_merging_range_serves_while_its_neighbour_has_no_majority() {
    let (mut cluster, _) = small_neighbours_apart().await;
    let (agreed, mut has_agreed) = tokio::sync::watch::channel(false);
    cluster.network.watch(move |message| {
        let is_agreement = message.method == AskToMerge::METHOD && message.is_reply;
        agreed.send_modify(|agreed| *agreed |= is_agreement && message.from == NodeId(3));
        Duration::from_millis(50) * u32::from(is_agreement)
    });
    cluster.lead_at(RangeId(1), NodeId(3)).await;
    has_agreed.wait_for(|agreed| *agreed).await.unwrap();
    for node in nodes(1..=2) {
        cluster.kill(node).await;
    }
    for _ in 0..60 {
        sleep(Duration::from_secs(1)).await;
        let (name, bytes) = (bucket().object("z"), Wanted::Nothing);
        let read = cluster.catalog.read(Query::Version { name, version: None, bytes }).await;
        assert!(read.is_ok(), "a range with all its voters does not serve");
    }
}

#[tokio::test(start_paused = true)]
async fn ranges_merge_though_control_places_them_apart() {
    let (cluster, right) = small_neighbours_apart().await;
    eventually("the merge", || cluster.leaders().iter().all(|(range, _)| range.id != right)).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 10);
    cluster.stop().await;
}

/// Node 1 is left of three, with a merge and a later write to the absorbed half that it has only logged.
/// Gives that write's version.
async fn survivor_of_an_unapplied_merge() -> (Cluster, VersionId) {
    let settings = Settings { range_split_bytes: 40_000, ..Settings::default() };
    let mut cluster = Cluster::in_memory(3, 3, settings).await;
    for number in 0..10 {
        put_padded(&cluster.catalog, &format!("key-{number}"), 5000).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    let [left, right] = &cluster.ranges_on(NodeId(1))[..] else { panic!("not one split") };
    let leader = NodeId(2);
    cluster.lead_at(left.id, leader).await;
    cluster.lead_at(right.id, leader).await;
    sleep(Duration::from_secs(5)).await;
    let replica_on = |node, range: &RangeDescriptor| cluster.ranges(node).replica(range.id);
    let (absorbing, frozen) = (replica_on(leader, left), replica_on(leader, right));
    let freeze = RangeOrder::Freeze(Target { range: left.id, generation: left.generation });
    frozen.commit(&freeze).await.unwrap();
    let offer = frozen.replica.offer().await.unwrap().unwrap();
    // A follower applies at once only the first commits that it hears of after a pause.
    for key in ["a", "b"] {
        put(&cluster.catalog, key).await;
    }
    absorbing.commit(&RangeOrder::Absorb(offer.into())).await.unwrap();
    let version = put(&cluster.catalog, "z").await.version;
    sleep(Duration::from_millis(10)).await;
    nodes(2..=3).into_iter().for_each(|node| cluster.network.isolate(node));
    assert_eq!(replica_on(NodeId(1), left).group.log_end(), absorbing.group.log_end());
    drop((absorbing, frozen));
    for node in nodes(2..=3) {
        cluster.kill(node).await;
    }
    sleep(Duration::from_mins(1)).await;
    assert!(cluster.ranges_on(NodeId(1))[0].span.end.is_some(), "the merge is applied");
    (cluster, version)
}

/// Rebuilds node 1's replicas as control does, and says whether the version is there afterwards.
async fn is_kept_by_a_rebuild(cluster: &Cluster, version: VersionId) -> bool {
    let (control, limit) = (cluster.network.join(NodeId(101), Role::Key), Duration::from_secs(5));
    let reports = control.call(NodeId(1), ListReplicas, limit).await.unwrap().unwrap();
    let ranges = Vec::from_iter(reports.into_iter().map(|report| report.range));
    for range in &ranges {
        let is_later = |it: &RangeDescriptor| {
            it.generation > range.generation && it.span.contains(&range.span.start)
        };
        if !ranges.iter().any(is_later) {
            let order = RebuildReplica { range: range.id, cut_at: None, generation: 1000 };
            assert_eq!(control.call(NodeId(1), order, limit).await, Ok(Some(Ok(()))));
        }
    }
    sleep(Duration::from_secs(5)).await;
    let versions = all_versions(&cluster.catalog).await;
    assert!(versions.len() >= 12, "earlier writes are lost");
    versions.contains(&version)
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_the_writes_after_a_merge_that_the_survivor_had_not_applied() {
    let (cluster, version) = survivor_of_an_unapplied_merge().await;
    assert!(is_kept_by_a_rebuild(&cluster, version).await);
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: rebuild-undoes-a-merge"]
async fn a_rebuild_keeps_the_writes_after_a_merge_that_a_restarted_survivor_had_not_applied() {
    let (mut cluster, version) = survivor_of_an_unapplied_merge().await;
    cluster.kill(NodeId(1)).await;
    cluster.start_node(NodeId(1)).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert!(is_kept_by_a_rebuild(&cluster, version).await, "open bug: rebuild-undoes-a-merge");
}

/// As if its leader had been paused, while the neighbour moved away, just before the freeze.
#[tokio::test(start_paused = true)]
#[should_panic = "open bug: frozen-range-waits-for-neighbour"]
async fn a_range_that_froze_late_serves_while_its_neighbour_has_no_majority() {
    let (mut cluster, right) = small_neighbours_apart().await;
    let left = cluster.ranges_on(NodeId(1)).remove(0);
    for node in nodes(1..=2) {
        cluster.kill(node).await;
    }
    let read = || {
        let (name, bytes) = (bucket().object("z"), Wanted::Nothing);
        cluster.catalog.read(Query::Version { name, version: None, bytes })
    };
    assert!(read().await.is_ok(), "not set up");
    let freeze = RangeOrder::Freeze(Target { range: left.id, generation: left.generation });
    cluster.ranges(NodeId(5)).replica(right).commit(&freeze).await.unwrap();
    sleep(Duration::from_mins(1)).await;
    assert!(read().await.is_ok(), "open bug: frozen-range-waits-for-neighbour");
}
