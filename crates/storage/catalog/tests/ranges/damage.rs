//! Flipped bits in the sealed rows of running nodes.

use std::time::Duration;

use keyfall_disk::Disk;
use keyfall_proto::settings::Settings;
use keyfall_types::{NodeId, RangeId};
use tokio::time::sleep;

use crate::cluster::{Cluster, eventually, nodes};
use crate::departures::bar;
use crate::traffic::{Stored, all_versions, delete, newest, put};

const OBJECTS: usize = 1500;

/// Each node has all its rows in one run.
async fn sealed(settings: Settings) -> (Cluster, Vec<Stored>) {
    sealed_among(3, settings).await
}

async fn sealed_among(count: u32, settings: Settings) -> (Cluster, Vec<Stored>) {
    let mut cluster = Cluster::in_memory(count, 3, settings).await;
    // One at a time, or remembered replies would fill much of the run.
    let mut stored = Vec::new();
    for number in 0..OBJECTS {
        stored.push(put(&cluster.catalog, &format!("{number:06}")).await);
    }
    sleep(Duration::from_secs(5)).await;
    for node in nodes(1..=3) {
        cluster.sync_and_restart(node).await;
    }
    (cluster, stored)
}

/// Returns the file's name.
fn flip_bit(cluster: &Cluster, node: NodeId, percent: usize) -> String {
    let disk = &cluster.memory_disks[&node];
    let runs = disk.files().into_iter().filter(|(name, _)| name.ends_with(".run"));
    let (name, bytes) = runs.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    disk.flip_bit(&name, bytes.len() * percent / 100, 0);
    name
}

async fn until_mended(cluster: &Cluster, node: NodeId, file: &str) {
    let disk = &cluster.memory_disks[&node];
    eventually("the damaged file's end", || !disk.shared_files().contains_key(file)).await;
    eventually("a settled node", || !cluster.ranges(node).has_waiting_replica()).await;
    assert!(cluster.leaders().iter().all(|(range, _)| range.voters.len() == 3));
}

async fn stop_unfailed(cluster: Cluster) {
    for node in nodes(1..=3) {
        let failed = tokio::time::timeout(Duration::from_secs(1), cluster.ranges(node).failed());
        assert_eq!(failed.await.ok(), None);
    }
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_a_bad_block_which_costs_only_the_replicas_with_rows_in_it() {
    let (range_split_bytes, scrub_every) = (100_000, Duration::from_secs(10));
    let (cluster, _) =
        sealed(Settings { range_split_bytes, scrub_every, ..Settings::default() }).await;
    let versions = all_versions(&cluster.catalog).await;
    for node in nodes(1..=3) {
        let file = flip_bit(&cluster, node, 20 * node.0 as usize);
        until_mended(&cluster, node, &file).await;
        let hosted = cluster.ranges(node).hosted();
        let is_new = |voter: &keyfall_raft::ReplicaId| voter.node == node && voter.serial > 0;
        let replaced = hosted.iter().filter(|(_, status)| status.voters.iter().any(is_new)).count();
        assert!((1..hosted.len()).contains(&replaced), "{replaced} of {}", hosted.len());
    }
    assert_eq!(all_versions(&cluster.catalog).await, versions);
    stop_unfailed(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_meets_a_bad_block_stalls_one_replica_until_it_is_replaced() {
    for on_leader in [false, true] {
        let (cluster, stored) = sealed(Settings::default()).await;
        let leader = cluster.a_leader().await;
        let node = if on_leader { leader } else { NodeId(leader.0 % 3 + 1) };
        let file = flip_bit(&cluster, node, 50);
        for one in &stored {
            delete(&cluster.catalog, one).await;
        }
        until_mended(&cluster, node, &file).await;
        assert_eq!(all_versions(&cluster.catalog).await, []);
        stop_unfailed(cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_replica_is_replaced_once_a_barred_voter_has_its_successor() {
    let (mut cluster, stored) = sealed_among(4, Settings::default()).await;
    let (leader, successor) = (cluster.a_leader().await, NodeId(4));
    let [barred, damaged] = [0, 1].map(|nth| NodeId((leader.0 + nth) % 3 + 1));
    cluster.network.isolate(successor);
    cluster.world.lock().placement = vec![leader, damaged, successor];
    bar(&mut cluster, barred);
    sleep(Duration::from_secs(5)).await;
    let log_end = || cluster.ranges(barred).replica(RangeId(1)).group.log_end();
    let (before, file) = (log_end(), flip_bit(&cluster, damaged, 50));
    for one in &stored {
        delete(&cluster.catalog, one).await;
    }
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.ranges(damaged).has_waiting_replica());
    assert_eq!(log_end(), before, "the barred voter got entries");
    cluster.network.heal();
    until_mended(&cluster, damaged, &file).await;
    assert_eq!(all_versions(&cluster.catalog).await, []);
    stop_unfailed(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn old_rot_on_every_voter_erases_nothing_and_every_object_still_reads() {
    let (mut cluster, stored) = sealed(Settings::default()).await;
    for node in nodes(1..=3) {
        cluster.kill(node).await;
        flip_bit(&cluster, node, 5 + 10 * node.0 as usize);
        cluster.open_node(node, true).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
    for one in &stored {
        assert_eq!(newest(&cluster.catalog, &one.owner.object.key).await, one.version);
    }
    for node in nodes(1..=3) {
        assert!(cluster.ranges(node).has_waiting_replica());
        assert_eq!(cluster.status_on(node).voters.len(), 3);
    }
    stop_unfailed(cluster).await;
}

/// Damages every node alike, and restarts them all long before any scrub is due.
async fn outlasts_a_restart_of_all(damage: impl Fn(&Cluster, NodeId)) {
    let (mut cluster, stored) = sealed(Settings::default()).await;
    sleep(Duration::from_mins(10)).await;
    nodes(1..=3).into_iter().for_each(|node| damage(&cluster, node));
    sleep(Duration::from_secs(10)).await;
    for node in nodes(1..=3) {
        assert!(!cluster.has_waiting_replica(node));
        let disk = cluster.memory_disks[&node].power_loss(0);
        cluster.kill(node).await;
        cluster.memory_disks.insert(node, disk);
    }
    for node in nodes(1..=3) {
        cluster.start_node(node).await.unwrap();
    }
    assert_eq!(all_versions(&cluster.catalog).await.len(), stored.len());
    stop_unfailed(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn rot_in_the_manifest_and_the_mark_is_gone_before_the_next_start() {
    outlasts_a_restart_of_all(|cluster, node| {
        for file in ["catalog.mark", "catalog/1/sealed-rows/manifest"] {
            cluster.memory_disks[&node].flip_bit(file, 8, 0);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_bad_block_of_ledgers_or_headers_is_written_again_from_memory() {
    // Ledgers sort first, and a small run has its headers in that block too.
    outlasts_a_restart_of_all(|cluster, node| {
        let disk = &cluster.memory_disks[&node];
        for run in disk.files().keys().filter(|name| name.ends_with(".run")) {
            disk.flip_bit(run, 8, 0);
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn runs_that_are_deleted_while_their_node_runs_are_written_again() {
    outlasts_a_restart_of_all(|cluster, node| {
        let disk = cluster.memory_disks[&node].at("catalog/1/sealed-rows");
        disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
        disk.sync_dir().unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn rot_in_different_rows_on_every_voter_is_mended() {
    let (mut cluster, _) = sealed(Settings::default()).await;
    let versions = all_versions(&cluster.catalog).await;
    for node in nodes(1..=3) {
        cluster.kill(node).await;
        flip_bit(&cluster, node, 5 + 10 * node.0 as usize);
        cluster.open_node(node, true).await.unwrap();
    }
    sleep(Duration::from_mins(2)).await;
    let waits = nodes(1..=3).into_iter().any(|node| cluster.ranges(node).has_waiting_replica());
    assert!(!waits);
    assert_eq!(all_versions(&cluster.catalog).await, versions);
    assert!(cluster.leaders().iter().all(|(range, _)| range.voters.len() == 3));
    stop_unfailed(cluster).await;
}

#[tokio::test(start_paused = true)]
async fn rot_in_the_same_rows_on_every_voter_costs_no_replica_and_few_splits() {
    let (mut cluster, stored) = sealed(Settings::default()).await;
    for node in nodes(1..=3) {
        cluster.kill(node).await;
        (20..=30).for_each(|percent| _ = flip_bit(&cluster, node, percent));
        cluster.open_node(node, true).await.unwrap();
    }
    sleep(Duration::from_mins(20)).await;
    for node in nodes(1..=3) {
        let ranges = cluster.ranges_on(node);
        assert!(ranges.len() <= 4 && ranges.iter().all(|it| it.voters.len() == 3), "{ranges:?}");
        assert!(cluster.ranges(node).has_waiting_replica());
    }
    let last = stored.last().unwrap();
    assert_eq!(newest(&cluster.catalog, &last.owner.object.key).await, last.version);
    stop_unfailed(cluster).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: small-damage-costs-a-catalog"]
async fn a_bad_block_of_ledgers_or_headers_that_a_start_finds_does_not_cost_the_catalog() {
    let (mut cluster, _) = sealed(Settings::default()).await;
    let node = NodeId(1);
    cluster.kill(node).await;
    let disk = &cluster.memory_disks[&node];
    for run in disk.files().keys().filter(|name| name.ends_with(".run")) {
        disk.flip_bit(run, 8, 0);
    }
    if let Err(error) = cluster.open_node(node, true).await {
        assert!(error.to_string().contains("it will fetch its ranges from other nodes"), "{error}");
        panic!("open bug: small-damage-costs-a-catalog");
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_voter_that_its_zone_needs_is_replaced_beside_a_sick_one() {
    let scrub_every = Duration::from_secs(10);
    let (mut cluster, _) = sealed_among(4, Settings { scrub_every, ..Settings::default() }).await;
    let sick = keyfall_proto::view::Condition { sick: true, ..Default::default() };
    cluster.change_view(|view| _ = view.conditions.insert(NodeId(2), sick));
    let file = flip_bit(&cluster, NodeId(3), 50);
    until_mended(&cluster, NodeId(3), &file).await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_voter_that_its_zone_needs_keeps_its_vote_until_another_node_has_one() {
    let scrub_every = Duration::from_secs(10);
    let (cluster, _) = sealed_among(4, Settings { scrub_every, ..Settings::default() }).await;
    let file = flip_bit(&cluster, NodeId(3), 50);
    tokio::select! {
        () = crate::zones::check_each_step(&cluster) => {}
        () = until_mended(&cluster, NodeId(3), &file) => {}
    }
    cluster.stop().await;
}
