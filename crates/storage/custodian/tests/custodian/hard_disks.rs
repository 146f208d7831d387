//! A disk that was found to seek. One in memory takes no time, so the tests make up its first timings.

use std::time::Duration;

use keyfall_disk::{MemoryDisk, Queue};
use keyfall_sched::{Class, Scheduler, SeekSample};
use tokio::time::sleep;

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
