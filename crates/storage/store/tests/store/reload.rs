//! Segments that a start could not read.

use keyfall_disk::MemoryDisk;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::ClusterView;
use keyfall_store::{Admission, SegmentKey};

use crate::fixture::*;

/// Starts on `disk`, whose reads fail from after the log of drops until the start has ended.
async fn start_with_all_unread(disk: MemoryDisk) -> Node {
    start_unread_in(disk, view(1)).await
}

pub async fn start_unread_in(disk: MemoryDisk, view: ClusterView) -> Node {
    disk.hold_jobs();
    let start = tokio::spawn(Node::start(disk.clone(), view));
    // One job reads the fences, and the next the drops.
    for _ in 0..2 {
        let_others_run().await;
        assert_eq!(disk.run_held_jobs(), 1);
    }
    disk.fail_reads(true);
    disk.release_jobs();
    let node = start.await.unwrap();
    disk.fail_reads(false);
    assert_eq!(node.store.unread_segments(), node.store.segments());
    node
}

pub async fn reload_all(node: &Node) {
    for segment in node.store.unread_segments() {
        node.store.reload(segment).await.unwrap();
    }
    assert!(!node.store.has_unread_segments());
}

#[tokio::test(start_paused = true)]
async fn what_was_dropped_from_an_unread_segment_stays_dropped() {
    for restarts_first in [false, true] {
        let node = Node::new().await;
        let records = node.fill(2, 500).await;
        node.store.drop_copies(&[(GROUP, id(0))]).await;
        let mut node = start_with_all_unread(node.disk.crash()).await;
        // The first drop of a start writes the log afresh.
        node.put(&record(2, 1, 500)).await.unwrap();
        node.store.drop_copies(&[(GROUP, id(2))]).await;
        if restarts_first {
            node = Node::start(node.disk.crash(), view(1)).await;
        }
        reload_all(&node).await;
        assert_eq!(node.get(&records[0]).await, Err(StoreError::NotHere));
        node.assert_holds(&records[1..]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn of_a_late_record_and_a_later_copy_a_reload_keeps_a_sound_one() {
    for later_is_damaged in [false, true] {
        let node = Node::new().await;
        let old = node.fill(1, 500).await.remove(0);
        let node = start_with_all_unread(node.disk.crash()).await;
        let mut later = old.clone();
        later.ciphertext = vec![9; 516].into();
        node.store.admit(later.clone(), Admission::Repair).await.unwrap();
        node.store.seal(SegmentKey::of(&later.header));
        if later_is_damaged {
            node.damage(&later, 3);
        }
        reload_all(&node).await;
        node.assert_holds(&[if later_is_damaged { old } else { later }]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damage_in_a_reloaded_segment_is_announced() {
    let node = Node::new().await;
    let records = node.fill(2, 500).await;
    node.damage(&records[0], 3);
    let node = start_with_all_unread(node.disk.crash()).await;
    reload_all(&node).await;
    assert_eq!(node.store.damaged(), [(GROUP, id(0))]);
    let announced = futures::FutureExt::now_or_never(node.store.damage_found());
    assert_eq!(announced, Some(()));
}

#[tokio::test(start_paused = true)]
async fn a_reload_buries_no_record_under_one_that_it_has_not_read() {
    let node = Node::new().await;
    let old = node.fill(1, 500).await.remove(0);
    node.store.seal(SegmentKey::of(&old.header));
    node.damage(&old, 3);
    let node = start_with_all_unread(node.disk.crash()).await;
    let mut later = old.clone();
    later.ciphertext = vec![9; 516].into();
    node.store.admit(later.clone(), Admission::Repair).await.unwrap();
    node.disk.fail_reads(true);
    assert_eq!(node.get(&later).await, Err(StoreError::Damaged));
    node.disk.fail_reads(false);
    reload_all(&node).await;
    node.assert_holds(&[later]).await;
}
