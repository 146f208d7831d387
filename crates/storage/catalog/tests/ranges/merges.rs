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
use tokio::time::{Instant, sleep, timeout};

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

/// Freezes the second of two ranges. Gives the first with its leader, and the order that merges them.
/// Before format 8, no such order `holds_up_commits`.
async fn merge_to_commit(voters: u32, holds_up_commits: bool) -> (Cluster, Led, RangeOrder) {
    let settings = Settings { range_split_bytes: 40_000, ..Settings::default() };
    let mut cluster = Cluster::in_memory(voters, voters, settings).await;
    for number in 0..10 {
        put_padded(&cluster.catalog, &format!("key-{number}"), 5000).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    let [left, right] = &cluster.ranges_on(NodeId(1))[..] else { panic!("not one split") };
    // Too large to merge by themselves, and too small to split again.
    cluster.change_view(|view| view.settings.range_split_bytes = 100_000);
    let leader_of = |id| cluster.leaders().into_iter().find(|(it, _)| it.id == id).unwrap().1;
    let (leader, frozen) =
        (leader_of(left.id), cluster.ranges(leader_of(right.id)).replica(right.id));
    let freeze = RangeOrder::Freeze(Target { range: left.id, generation: left.generation });
    frozen.commit(&freeze).await.unwrap();
    let mut offer = frozen.replica.offer().await.unwrap().unwrap();
    offer.holds_up_commits = holds_up_commits;
    (cluster, (left.clone(), leader), RangeOrder::Absorb(offer.into()))
}

/// One node of three is left, with a merge and a later write to the absorbed half that it has only logged.
/// Gives that node, and the write's version.
async fn survivor_of_an_unapplied_merge(holds_up_commits: bool) -> (Cluster, NodeId, VersionId) {
    let (mut cluster, (left, leader), merge) = merge_to_commit(3, holds_up_commits).await;
    let survivor = NodeId(leader.0 % 3 + 1);
    let lost = Vec::from_iter(nodes(1..=3).into_iter().filter(|node| *node != survivor));
    // A follower applies at once only the first commits that it hears of after a pause.
    for key in ["a", "b"] {
        put(&cluster.catalog, key).await;
    }
    cluster.ranges(leader).replica(left.id).commit(&merge).await.unwrap();
    // A client that tried the frozen range first would give the follower time to ask its leader.
    cluster.restart_gateway();
    let version = put(&cluster.catalog, "z").await.version;
    sleep(Duration::from_millis(10)).await;
    lost.iter().for_each(|node| cluster.network.isolate(*node));
    let log_end = |node| cluster.ranges(node).replica(left.id).group.log_end();
    assert_eq!(log_end(survivor), log_end(leader));
    for node in lost {
        cluster.kill(node).await;
    }
    sleep(Duration::from_mins(1)).await;
    assert_eq!(cluster.ranges_on(survivor)[0], left, "the merge is applied");
    (cluster, survivor, version)
}

/// Rebuilds the survivor's replicas as control does, and says whether the version is there afterwards.
async fn is_kept_by_a_rebuild(cluster: &Cluster, survivor: NodeId, version: VersionId) -> bool {
    let (control, limit) = (cluster.network.join(NodeId(101), Role::Key), Duration::from_secs(5));
    let reports = control.call(survivor, ListReplicas, limit).await.unwrap().unwrap();
    let ranges = Vec::from_iter(reports.into_iter().map(|report| report.range));
    for range in &ranges {
        let is_later = |it: &RangeDescriptor| {
            it.generation > range.generation && it.span.contains(&range.span.start)
        };
        if !ranges.iter().any(is_later) {
            let order = RebuildReplica { range: range.id, cut_at: None, generation: 1000 };
            assert_eq!(control.call(survivor, order, limit).await, Ok(Some(Ok(()))));
        }
    }
    sleep(Duration::from_secs(5)).await;
    let versions = all_versions(&cluster.catalog).await;
    assert!(versions.len() >= 12, "earlier writes are lost");
    versions.contains(&version)
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_the_writes_after_a_merge_that_the_survivor_had_not_applied() {
    let (cluster, survivor, version) = survivor_of_an_unapplied_merge(false).await;
    assert!(is_kept_by_a_rebuild(&cluster, survivor, version).await);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_keeps_the_writes_after_a_merge_that_a_restarted_survivor_had_not_applied() {
    let (mut cluster, survivor, version) = survivor_of_an_unapplied_merge(true).await;
    cluster.kill(survivor).await;
    cluster.start_node(survivor).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert!(is_kept_by_a_rebuild(&cluster, survivor, version).await);
}

#[tokio::test(start_paused = true)]
async fn a_list_of_replicas_names_the_merge_that_a_rebuild_would_undo() {
    for restarts in [false, true] {
        let (mut cluster, survivor, _) = survivor_of_an_unapplied_merge(false).await;
        if restarts {
            cluster.kill(survivor).await;
            cluster.start_node(survivor).await.unwrap();
            sleep(Duration::from_secs(5)).await;
        }
        let control = cluster.network.join(NodeId(101), Role::Key);
        let reports = control.call(survivor, ListReplicas, Duration::from_secs(5)).await;
        assert_eq!(reports.unwrap().unwrap().iter().any(|it| it.has_unapplied_merge), restarts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_of_replicas_applies_no_merge_that_a_majority_lacks() {
    let (mut cluster, (left, leader), merge) = merge_to_commit(5, true).await;
    let (follower, limit) = (NodeId(leader.0 % 5 + 1), Duration::from_secs(5));
    let others = nodes(1..=5).into_iter().filter(|node| ![leader, follower].contains(node));
    others.for_each(|node| cluster.network.isolate(node));
    let log_end = || cluster.ranges(follower).replica(left.id).group.log_end();
    let before = log_end();
    _ = timeout(limit / 50, cluster.ranges(leader).replica(left.id).commit(&merge)).await;
    assert!(log_end() > before, "not set up");

    // A write that got into the log behind the merge would pass for its proof.
    _ = timeout(limit, put_padded(&cluster.catalog, "a", 1)).await;

    let control = cluster.network.join(NodeId(101), Role::Key);
    let reports = control.call(follower, ListReplicas, limit).await.unwrap().unwrap();
    assert!(reports.iter().any(|it| it.range.span == left.span));
    cluster.kill(follower).await;
    cluster.start_node(follower).await.unwrap();
    sleep(limit).await;
    assert!(cluster.ranges_on(follower).iter().any(|it| it.span == left.span));
}

/// As if the second range's leader had been paused just before the freeze. Meanwhile the first moves from
/// nodes 3 to 5 to nodes 1 to 3, and these of them die. Says whether the second serves again.
async fn serves_after_a_late_freeze(dead: &[u32]) -> bool {
    let (mut cluster, right) = small_neighbours_apart().await;
    // Too large to merge by themselves, and too small to split again.
    cluster.change_view(|view| view.settings.range_split_bytes = 100_000);
    cluster.world.lock().placement = nodes(3..=5);
    sleep(Duration::from_secs(45)).await;
    let (left, _) = cluster.leaders().into_iter().find(|(it, _)| it.id != right).unwrap();
    assert_eq!(left.voters, nodes(3..=5), "not set up");
    cluster.world.lock().placement = nodes(1..=3);
    sleep(Duration::from_secs(45)).await;
    cluster.lead_at(right, NodeId(4)).await;
    for node in dead {
        cluster.kill(NodeId(*node)).await;
    }
    let read = || {
        let (name, bytes) = (bucket().object("z"), Wanted::Nothing);
        cluster.catalog.read(Query::Version { name, version: None, bytes })
    };
    assert!(read().await.is_ok(), "not set up");
    let freeze = RangeOrder::Freeze(Target { range: left.id, generation: left.generation });
    cluster.ranges(NodeId(4)).replica(right).commit(&freeze).await.unwrap();
    // The next leader finds the merge begun.
    cluster.lead_at(right, NodeId(5)).await;
    sleep(Duration::from_secs(5)).await;
    read().await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_range_that_froze_late_serves_while_its_neighbour_has_no_majority() {
    assert!(serves_after_a_late_freeze(&[1, 2]).await);
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: frozen-range-waits-for-neighbour"]
async fn a_range_that_froze_late_serves_while_its_neighbour_has_no_voter() {
    let serves = serves_after_a_late_freeze(&[1, 2, 3]).await;
    assert!(serves, "open bug: frozen-range-waits-for-neighbour");
}
