//! Disks that fill up.

use std::time::Duration;

use keyfall_catalog::CatalogError;
use keyfall_catalog::machine::{RangeOrder, Split};
use keyfall_disk::{Access, Disk};
use keyfall_objects::{Command, Commit, ObjectChange};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::Membership;
use keyfall_raft::Machine;
use keyfall_types::{ChunkId, NodeId, RangeId};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, DISK_BYTES, GATEWAY, eventually, nodes};
use crate::departures::bar;
use crate::traffic::{
    all_versions, bucket, delete, newest, put, put_command, put_many, put_padded,
};

const HEADROOM_BYTES: u64 = DISK_BYTES / 16;

async fn leave_free(cluster: &Cluster, node: NodeId, bytes: u64) {
    let disk = &cluster.memory_disks[&node];
    disk.remove("filler").unwrap();
    let filler = disk.space().unwrap().free_bytes.saturating_sub(bytes);
    disk.create("filler", Access::Cached).unwrap().allocate(filler).unwrap();
    sleep(Duration::from_secs(3)).await;
}

/// Also takes what the node then frees of its log.
async fn keep_full(cluster: &Cluster, node: NodeId, bytes: u64) {
    leave_free(cluster, node, bytes).await;
    leave_free(cluster, node, bytes).await;
    let free_bytes = cluster.memory_disks[&node].space().unwrap().free_bytes;
    assert!(free_bytes < HEADROOM_BYTES / 2, "{free_bytes} bytes are enough to follow");
}

#[tokio::test(start_paused = true)]
async fn full_disks_stop_new_objects_and_neither_reads_nor_deletes() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let catalog = &cluster.catalog;
    let (kept, doomed) = (put(catalog, "kept").await, put(catalog, "doomed").await);
    for node in nodes(1..=3) {
        leave_free(&cluster, node, HEADROOM_BYTES).await;
    }
    let long_name = "x".repeat(1000);
    let mut accepted = 0;
    let refusal = loop {
        let (ticket, key) = (catalog.begin_write(), format!("{accepted}{long_name}"));
        match catalog.write(put_command(&key, ticket.id(), ChunkId::random())).await {
            Ok(_) => accepted += 1,
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal, CatalogError::Full, "after {accepted} objects");
    assert!(accepted > 100);
    let commit = Commit { nonce: 1, ..Commit::default() };
    let marker = ObjectChange::Delete { version: None, bypass_governance: false, commit };
    let marker = Command::Object(bucket().object("doomed"), marker);
    catalog.write(marker.clone()).await.unwrap().unwrap();

    for node in nodes(1..=3) {
        leave_free(&cluster, node, HEADROOM_BYTES / 4).await;
    }
    assert_eq!(catalog.write(marker).await, Err(CatalogError::Full));
    delete(catalog, &doomed).await;
    assert_eq!(newest(catalog, "kept").await, kept.version);

    for node in nodes(1..=2) {
        leave_free(&cluster, node, DISK_BYTES).await;
    }
    put(catalog, "again").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_full_alone_falls_behind_and_later_catches_up() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let full = cluster.a_leader().await;
    leave_free(&cluster, full, 100_000).await;
    put_many(&cluster.catalog, 2000).await;
    assert!(cluster.memory_disks[&full].space().unwrap().free_bytes > 50_000);

    leave_free(&cluster, full, DISK_BYTES).await;
    cluster.kill(nodes(1..=3).into_iter().find(|node| *node != full).unwrap()).await;
    put(&cluster.catalog, "after").await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2001);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_answer_was_lost_is_not_refused_once_the_disks_are_full() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let catalog = &cluster.catalog;
    put(catalog, "first").await;
    nodes(1..=3).into_iter().for_each(|node| cluster.network.cut_one_way(node, GATEWAY));
    let ticket = catalog.begin_write();
    let fill = async {
        sleep(Duration::from_millis(500)).await;
        let filling = |node| leave_free(&cluster, node, HEADROOM_BYTES / 8 * 5);
        futures::future::join_all(nodes(1..=3).into_iter().map(filling)).await;
        cluster.network.heal();
    };
    let (answer, ()) =
        tokio::join!(catalog.write(put_command("key", ticket.id(), ChunkId::random())), fill);
    assert_eq!(all_versions(catalog).await.len(), 2);
    assert!(matches!(answer, Ok(Ok(_)) | Err(CatalogError::Unavailable(_))), "{answer:?}");
    let other = catalog.write(put_command("other", ticket.id(), ChunkId::random())).await;
    assert_eq!(other, Err(CatalogError::Full));
    cluster.stop().await;
}

async fn restart_each(cluster: &mut Cluster) {
    for node in nodes(1..=3) {
        cluster.sync_and_restart(node).await;
    }
}

fn run_bytes(cluster: &Cluster, node: NodeId) -> usize {
    let files = cluster.memory_disks[&node].shared_files().into_iter();
    files.filter(|(name, _)| name.ends_with(".run")).map(|(_, bytes)| bytes.len()).sum()
}

#[tokio::test(start_paused = true)]
async fn deletes_shrink_a_catalog_on_full_disks_and_a_voter_that_gets_none_keeps_its_vote() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let mut stored = Vec::new();
    for number in 0..100 {
        let bytes = HEADROOM_BYTES as usize / 100;
        stored.push(put_padded(&cluster.catalog, &number.to_string(), bytes).await.unwrap());
    }
    sleep(Duration::from_secs(5)).await;
    restart_each(&mut cluster).await;
    let before = run_bytes(&cluster, NodeId(3));
    assert!(before as u64 > HEADROOM_BYTES / 2);
    for (node, eighths) in nodes(1..=3).into_iter().zip([6, 6, 3]) {
        leave_free(&cluster, node, HEADROOM_BYTES / 8 * eighths).await;
    }
    keep_full(&cluster, NodeId(3), HEADROOM_BYTES / 8 * 3).await;
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.leaders().iter().all(|(range, _)| range.voters.len() == 3));

    for object in &stored[1..] {
        delete(&cluster.catalog, object).await;
    }
    for _ in 0..300 {
        assert!(cluster.leaders().iter().all(|(range, _)| range.voters.len() == 3));
        sleep(Duration::from_millis(100)).await;
    }
    leave_free(&cluster, NodeId(3), HEADROOM_BYTES / 8 * 7).await;
    for node in nodes(1..=3) {
        eventually("a smaller catalog", || run_bytes(&cluster, node) < before / 4).await;
    }
    cluster.kill(NodeId(1)).await;
    put(&cluster.catalog, "after").await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_its_log_makes_too_full_to_follow_gives_the_log_up_and_gets_deletes() {
    let (mut cluster, full) = (Cluster::in_memory(3, 3, Settings::default()).await, NodeId(3));
    seal_and_lead_at_first(&mut cluster).await;
    for _ in 0..8 {
        let doomed = put_padded(&cluster.catalog, "doomed", 1 << 20).await.unwrap();
        delete(&cluster.catalog, &doomed).await;
    }
    sleep(Duration::from_secs(5)).await;
    leave_free(&cluster, full, HEADROOM_BYTES / 8 * 3).await;
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.memory_disks[&full].space().unwrap().free_bytes > HEADROOM_BYTES);

    let last = put(&cluster.catalog, "last").await;
    delete(&cluster.catalog, &last).await;
    let applied = |node| cluster.ranges(node).replica(RangeId(1)).replica.applied().index();
    eventually("it follows", || applied(full) == applied(NodeId(1))).await;
    cluster.stop().await;
}

async fn assert_runs_on(cluster: &Cluster, node: NodeId) {
    let failure = timeout(Duration::from_secs(30), cluster.ranges(node).failed()).await;
    assert_eq!(failure.ok(), None);
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_deletes_do_not_fit_is_erased_once_they_do() {
    let (mut cluster, full) = (Cluster::in_memory(4, 3, Settings::default()).await, NodeId(3));
    for _ in 0..16 {
        let name = || (0..1000).map(|_| rand::random_range('a'..='z')).collect::<String>();
        let puts = (0..500).map(|_| async { put(&cluster.catalog, &name()).await });
        futures::future::join_all(puts).await;
    }
    sleep(Duration::from_secs(5)).await;
    restart_each(&mut cluster).await;
    sleep(Duration::from_secs(30)).await;
    let before = run_bytes(&cluster, full);
    keep_full(&cluster, full, HEADROOM_BYTES / 4).await;
    cluster.world.lock().placement = nodes([1, 2, 4]);
    cluster.change_view(|view| view.nodes[&full].membership = Membership::Leaving);
    eventually("the move", || cluster.replicas_on(full) == 0).await;
    assert_runs_on(&cluster, full).await;
    assert!(cluster.memory_disks[&full].space().unwrap().free_bytes > HEADROOM_BYTES / 32);

    leave_free(&cluster, full, before as u64 + HEADROOM_BYTES / 4).await;
    eventually("a smaller catalog", || run_bytes(&cluster, full) < before / 4).await;
    cluster.stop().await;
}

async fn seal_and_lead_at_first(cluster: &mut Cluster) {
    restart_each(cluster).await;
    cluster.a_leader().await;
    cluster.lead_at(RangeId(1), NodeId(1)).await;
}

async fn put_large(cluster: &Cluster, count: usize, bytes: usize) {
    for number in 0..count {
        put_padded(&cluster.catalog, &number.to_string(), bytes).await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_voter_takes_deletes_while_another_awaits_a_snapshot_that_does_not_fit() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let (full, behind) = (NodeId(2), NodeId(3));
    seal_and_lead_at_first(&mut cluster).await;
    let doomed = put(&cluster.catalog, "doomed").await;
    cluster.kill(behind).await;
    put_large(&cluster, 10, 2 << 20).await;
    // Space for entries, but not for one such row of a snapshot.
    leave_free(&cluster, behind, HEADROOM_BYTES / 16 * 13).await;
    cluster.open_node(behind, true).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    keep_full(&cluster, full, HEADROOM_BYTES / 4).await;

    delete(&cluster.catalog, &doomed).await;
    assert_eq!(put_padded(&cluster.catalog, "new", 10).await.err(), Some(CatalogError::Full));
    leave_free(&cluster, behind, DISK_BYTES).await;
    sleep(Duration::from_secs(30)).await;
    put(&cluster.catalog, "new").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_voter_that_is_needed_again_takes_no_more_of_its_backlog_than_fits() {
    let (mut cluster, full) = (Cluster::in_memory(3, 3, Settings::default()).await, NodeId(3));
    seal_and_lead_at_first(&mut cluster).await;
    leave_free(&cluster, full, HEADROOM_BYTES / 8 * 3).await;
    put_large(&cluster, 60, 100 << 10).await;
    cluster.kill(NodeId(2)).await;
    cluster.change_view(|view| view.nodes[&NodeId(2)].up = false);
    assert_runs_on(&cluster, full).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 60);

    leave_free(&cluster, full, DISK_BYTES).await;
    put(&cluster.catalog, "after").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_voter_takes_no_more_than_fits_from_a_new_leader_either() {
    let (mut cluster, full) = (Cluster::in_memory(3, 3, Settings::default()).await, NodeId(3));
    seal_and_lead_at_first(&mut cluster).await;
    leave_free(&cluster, full, HEADROOM_BYTES / 8 * 3).await;
    put_large(&cluster, 60, 100 << 10).await;
    cluster.kill(NodeId(1)).await;
    cluster.change_view(|view| view.nodes[&NodeId(1)].up = false);
    assert_runs_on(&cluster, full).await;

    leave_free(&cluster, full, DISK_BYTES).await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 60);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_leader_passes_over_barred_voters_and_refuses_data_if_only_those_are_left() {
    for barred in [1..=1, 1..=2] {
        let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
        let full = NodeId(3);
        cluster.a_leader().await;
        cluster.lead_at(RangeId(1), full).await;
        barred.clone().for_each(|id| {
            bar(&mut cluster, NodeId(id));
            crate::departures::share_names(&mut cluster, NodeId(id), true);
        });
        put(&cluster.catalog, "earlier").await;
        leave_free(&cluster, full, 100_000).await;
        let written = put_padded(&cluster.catalog, "later", 10).await;
        let outcome = (cluster.a_leader().await, written.is_ok());
        assert_eq!(outcome, if barred.contains(&2) { (full, false) } else { (NodeId(2), true) });
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_whose_majority_needs_a_full_voter_beside_a_barred_one_says_that_it_is_full() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    cluster.a_leader().await;
    cluster.lead_at(RangeId(1), NodeId(2)).await;
    bar(&mut cluster, NodeId(1));
    leave_free(&cluster, NodeId(3), 100_000).await;
    let refusal = put_padded(&cluster.catalog, "later", 10).await.err();
    assert_eq!(refusal, Some(CatalogError::Full));
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_with_no_space_to_sync_a_split_runs_on_and_joins_the_child_later() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    for number in 0..50 {
        put_padded(&cluster.catalog, &format!("{number:02}"), 4000).await.unwrap();
    }
    let leader = cluster.a_leader().await;
    let (full, hosted) = (NodeId(leader.0 % 3 + 1), cluster.ranges(leader).replica(RangeId(1)));
    let (disk, mut founders) = (&cluster.memory_disks[&full], hosted.replica.applied().voters());
    founders.sort_by_key(|founder| founder.node != leader);
    let (at, child) = (crate::traffic::bucket().object("25").position(), RangeId(2));
    let split = Split { at, child, founders, left_bytes: 0, right_bytes: 0, scatter: false };
    // The node has yet to notice, so it takes the entry.
    disk.set_capacity(DISK_BYTES - disk.space().unwrap().free_bytes + 20_000);
    hosted.commit(&RangeOrder::Split(split)).await.unwrap();
    hosted.commit(&RangeOrder::Weighed { excess_bytes: 0 }).await.unwrap();
    let failed = timeout(Duration::from_secs(30), cluster.ranges(full).failed());
    assert_eq!(failed.await.ok(), None);
    let [parent] = &cluster.ranges_on(full)[..] else { panic!("the child has started") };
    assert!(parent.span.end.is_some(), "not set up");

    disk.set_capacity(DISK_BYTES);
    let stored = put_padded(&cluster.catalog, "99", 1).await.unwrap();
    eventually("the child", || cluster.ranges_on(full).len() == 2).await;
    eventually("its vote", || !cluster.has_waiting_replica(full)).await;
    assert_eq!(crate::traffic::newest(&cluster.catalog, "99").await, stored.version);
    drop(hosted);
    cluster.stop().await;
}
