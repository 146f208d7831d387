//! A disk that was found to seek. One in memory takes no time, so the tests make up its first timings.

use std::time::Duration;

use keyfall_disk::{MemoryDisk, Queue};
use keyfall_proto::store::StoreError;
use keyfall_sched::{Class, Scheduler, SeekSample};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

async fn show_seeks(scheduler: &Scheduler) {
    let (elsewhere, following) = (Duration::from_millis(8), Duration::from_micros(100));
    let turn = scheduler.turn(Class::Scrub, 1).await;
    turn.record_transfer(scheduler.block_bytes(), 5 * elsewhere);
    turn.measure_seeks(|| Some(SeekSample { elsewhere, following }));
}

#[tokio::test(start_paused = true)]
async fn a_hard_disk_keeps_its_long_transfers_beside_clients_however_slow_they_are() {
    let scheduler = Scheduler::default();
    for transfers_of_a_block in [16, 1] {
        for _ in 0..100 {
            scheduler.record_request(Duration::from_millis(60));
            let turn = scheduler.turn(Class::Sweep, scheduler.block_bytes()).await;
            turn.record_transfer(scheduler.block_bytes(), Duration::from_millis(50));
            sleep(Duration::from_millis(50)).await;
        }
        let turn = scheduler.turn(Class::Sweep, 1).await;
        assert_eq!(turn.parts(4 << 20).count().next_power_of_two(), transfers_of_a_block);
        show_seeks(&scheduler).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_hard_disk_is_swept_whole_and_a_wrong_finding_does_not_last() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(120, 1 << 20).await;
    show_seeks(node.store.scheduler()).await;
    for (version, queue) in [(2, Queue::BulkReads), (3, Queue::BulkWrites)] {
        node.set_view(view(version)).await;
        node.swept(version).await;
        assert_eq!(node.store.queue_for_bulk_writes(), queue);
        node.assert_holds(&chunks).await;
        sleep(Duration::from_secs(3)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_hard_disk_rests_between_transfers_only_while_clients_wait_very_long() {
    let (scheduler, took) = (Scheduler::default(), Duration::from_millis(40));
    show_seeks(&scheduler).await;
    for (wait_ms, rest) in [(100, Duration::ZERO), (900, took), (100, Duration::ZERO)] {
        for _ in 0..30 {
            scheduler.turn(Class::Sweep, 1).await;
            scheduler.record_request(Duration::from_millis(wait_ms));
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(scheduler.turn(Class::Sweep, 1).await.record_transfer(4 << 20, took), rest);
    }
}

/// How many transfers the disk makes for a peer that fetches the chunks whose ids begin with these two bits.
async fn reads_to_export_a_quarter(node: &Node, chunks: &[Chunk]) -> u64 {
    let mut wanted = Vec::from_iter(chunks.iter().filter(|chunk| chunk.id.0[0] >> 6 == 1));
    wanted.sort_by_key(|chunk| node.store.entry(GROUP, chunk.id).unwrap().place());
    let before = node.disk.reads();
    let copies = node.opener.export(wanted.iter().map(|chunk| (GROUP, chunk.id)).collect()).await;
    let exported = copies.records.into_iter().map(|record| record.unwrap().header.chunk);
    assert!(exported.eq(wanted.iter().map(|chunk| chunk.reference())));
    node.disk.reads() - before
}

fn descents(node: &Node) -> u64 {
    node.store.segment_infos().iter().map(|segment| segment.descents).sum()
}

#[tokio::test(start_paused = true)]
async fn a_sweep_of_a_hard_disk_leaves_each_group_in_one_piece_of_each_segment() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(100, 256 << 10).await;
    assert!(reads_to_export_a_quarter(&node, &chunks).await > 12);
    show_seeks(node.store.scheduler()).await;
    node.set_view(view(2)).await;
    node.swept(2).await;
    assert_eq!(descents(&node), 0);
    assert_eq!(reads_to_export_a_quarter(&node, &chunks).await, 1);
    let node = Node::start(node.disk.power_loss(0), view(2)).await;
    assert_eq!(descents(&node), 0);
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_hard_disk_sorts_what_clients_have_written() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(100, 256 << 10).await;
    let node = Node::start(node.disk.power_loss(0), view(1)).await;
    sleep(Duration::from_mins(1)).await;
    assert!(descents(&node) > 30);
    show_seeks(node.store.scheduler()).await;
    until(|| descents(&node) == 0).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_spoils_neither_a_sorted_output_nor_a_read_of_its_neighbours() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(20, 8 << 10).await;
    node.damage(&chunks[7], 3).await;
    let copies = node.opener.export(chunks.iter().map(|chunk| (GROUP, chunk.id)).collect()).await;
    let failed =
        copies.records.iter().enumerate().filter_map(|(at, it)| Some((at, it.clone().err()?)));
    assert_eq!(Vec::from_iter(failed), [(7, StoreError::Damaged)]);
    node.damage(&chunks[12], 3).await;
    show_seeks(node.store.scheduler()).await;
    node.set_view(view(2)).await;
    until(|| node.store.damaged().len() == 2).await;
    node.peers.copies.lock().extend([7, 12].map(|at| (chunks[at].id, chunks[at].sealed(2))));
    node.swept(2).await;
    Node::start(node.disk.power_loss(0), view(2)).await.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_at_any_step_of_a_sorted_rewrite_loses_nothing() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(12, 64 << 10).await;
    for changes in 0.. {
        let node = Node::start(node.disk.synced_image(), view(1)).await;
        show_seeks(node.store.scheduler()).await;
        node.set_view(view(2)).await;
        node.disk.stop_after(changes);
        until(|| node.disk.has_stopped() || node.is_clean(TENANT, 2)).await;
        let has_ended = !node.disk.has_stopped();
        let node = Node::start(node.disk.power_loss(changes), view(2)).await;
        node.swept(2).await;
        node.assert_holds(&chunks).await;
        if has_ended {
            assert_eq!(descents(&node), 0);
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_does_not_wait_for_a_sort_that_its_revocation_has_overtaken() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(100, 256 << 10).await;
    let node = Node::start(node.disk.power_loss(0), view(1)).await;
    let scheduler = node.store.scheduler();
    // Beside these two the sort has less than a scrub's least share.
    let slow_clients = async {
        loop {
            scheduler.record_request(Duration::from_millis(400));
            sleep(Duration::from_millis(5)).await;
        }
    };
    let scrub = async {
        loop {
            scheduler.turn(Class::Scrub, 256 << 10).await;
            sleep(Duration::from_millis(1)).await;
        }
    };
    let job = async {
        sleep(Duration::from_secs(20)).await;
        let segments = node.store.segment_infos().len();
        show_seeks(scheduler).await;
        until(|| node.store.segment_infos().len() > segments).await;
        let began = Instant::now();
        node.set_view(view(2)).await;
        node.swept(2).await;
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
    };
    tokio::select! {
        () = slow_clients => {}
        () = scrub => {}
        () = job => {}
    }
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_read_across_gaps_keep_no_gap_in_memory() {
    let node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let chunks = node.fill(200, 4 << 10).await;
    show_seeks(node.store.scheduler()).await;
    let mut copies = Vec::from_iter(chunks.iter().map(|chunk| (GROUP, chunk.id)));
    copies.sort_by_key(|(group, chunk)| node.store.entry(*group, *chunk).unwrap().place());
    let (few, before) = (Vec::from_iter(copies.into_iter().step_by(20)), node.disk.reads());
    let reads = node.store.read_together(keyfall_sched::Class::Rebuild, &few).await;
    assert_eq!((reads.len(), node.disk.reads() - before), (10, 1));
    assert!(reads.iter().all(|read| read.as_ref().unwrap().0.ciphertext.is_unique()));
}
