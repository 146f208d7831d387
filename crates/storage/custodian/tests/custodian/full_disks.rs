//! Whatever frees or mends space goes on when the disk is full, and leaves space for the catalog.

use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Disk, MemoryDisk};
use keyfall_proto::view::{ClusterView, Steering};
use keyfall_types::TenantId;
use tokio::time::sleep;

use crate::fixture::*;

const A_WHILE: Duration = Duration::from_secs(30);
const SEGMENT_BYTES: u64 = DISK_BYTES / 64;
const CHUNK_BYTES: usize = 10_000;
const OTHERS: [TenantId; 8] = [
    TenantId(10),
    TenantId(11),
    TenantId(12),
    TenantId(13),
    TenantId(14),
    TenantId(15),
    TenantId(16),
    TenantId(17),
];

fn free_bytes(node: &Node) -> u64 {
    node.disk.space().unwrap().free_bytes
}

/// `view` with the other tenants, each as the one tenant of `others`.
fn with_others(mut view: ClusterView, others: &ClusterView) -> ClusterView {
    view.tenants.extend(OTHERS.map(|id| (id, Arc::clone(&others.tenants[&TENANT]))));
    view
}

/// Writes to `tenants` by turns until a record is refused.
async fn filled_by_clients(tenants: &[TenantId]) -> (Node, Vec<Chunk>) {
    let node = Node::start(MemoryDisk::new(DISK_BYTES), with_others(view(1), &view(1))).await;
    let mut chunks = Vec::new();
    for (number, &tenant) in (0..).zip(tenants.iter().cycle()) {
        let chunk = Chunk { tenant, ..Chunk::new(number, CHUNK_BYTES) };
        if node.put(chunk.sealed(1)).await.is_err() {
            break;
        }
        chunks.push(chunk);
        sleep(Duration::from_millis(20)).await;
    }
    (node, chunks)
}

/// Three segments, and then another program's file that leaves only the ballast.
async fn filled_by_a_stranger() -> (Node, Vec<Chunk>) {
    let node = Node::new().await;
    let chunks: Vec<_> = (0..78).map(|number| Chunk::new(number, CHUNK_BYTES)).collect();
    for chunk in &chunks {
        node.put(chunk.sealed(1)).await.unwrap();
    }
    sleep(A_WHILE).await;
    let file = node.disk.create("stranger", keyfall_disk::Access::Cached).unwrap();
    file.allocate(free_bytes(&node)).unwrap();
    file.sync().unwrap();
    node.disk.sync_dir().unwrap();
    (node, chunks)
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_sweep_on_a_full_disk_ends_after_crashes_and_power_cuts_at_any_step() {
    let (node, chunks) = filled_by_a_stranger().await;
    let slow = || steered(2, false, Some(100_000));
    for (steps, view) in (0..60).flat_map(|steps| [(steps, view(2)), (steps, slow())]) {
        let mut disk = node.disk.image();
        for round in 0..3 {
            let node = Node::start(disk, steered(2, true, None)).await;
            node.disk.stop_after(steps);
            node.control.publish(view.clone());
            until(|| node.disk.has_stopped() || node.is_clean(TENANT, 2)).await;
            disk = if round == 1 { node.disk.power_loss(steps) } else { node.disk.crash() };
        }
        let node = Node::start(disk, view).await;
        node.swept(2).await;
        node.assert_holds(&chunks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_sweep_goes_on_in_less_space_than_a_segment_takes() {
    let (node, chunks) = filled_by_a_stranger().await;
    sleep(A_WHILE).await;
    let file = node.disk.open("stranger", keyfall_disk::Access::Cached).unwrap();
    file.allocate(file.size().unwrap() + free_bytes(&node) - SEGMENT_BYTES / 4).unwrap();
    node.set_view(view(2)).await;
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn jobs_that_are_paused_half_way_on_a_full_disk_hold_up_no_other() {
    let (node, chunks) = filled_by_clients(&[&OTHERS[..], &[TENANT]].concat()).await;
    let mut all = with_others(view(1), &view(1));
    for tenant in OTHERS {
        all.tenants.insert(tenant, steered(2, false, Some(100_000)).tenants[&TENANT].clone());
        node.set_view(all.clone()).await;
        sleep(Duration::from_secs(2)).await;
        Arc::make_mut(&mut all.tenants[&tenant]).steering =
            Steering { paused: true, ..Steering::default() };
        node.set_view(all.clone()).await;
        sleep(Duration::from_secs(5)).await;
        assert!(free_bytes(&node) > 3 * SEGMENT_BYTES);
    }
    node.set_view(with_others(view(2), &steered(2, true, None))).await;
    node.swept(2).await;
    node.set_view(with_others(view(2), &view(2))).await;
    until(|| OTHERS.iter().all(|tenant| node.is_clean(*tenant, 2))).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn jobs_under_a_limit_hold_no_space_that_clients_or_other_jobs_need() {
    let (node, chunks) = filled_by_clients(&[&OTHERS[..], &[TENANT]].concat()).await;
    node.disk.set_capacity(DISK_BYTES + 2 * SEGMENT_BYTES);
    node.set_view(with_others(view(1), &steered(2, false, Some(1)))).await;
    sleep(A_WHILE).await;
    node.put(Chunk::new(1 << 40, CHUNK_BYTES).sealed(1)).await.unwrap();
    node.disk.set_capacity(DISK_BYTES);
    node.set_view(with_others(steered(2, false, Some(1 << 20)), &steered(2, false, Some(1)))).await;
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn jobs_under_a_limit_end_on_a_full_disk_that_cannot_punch_holes() {
    // Once metadata has taken its share of the headroom, a part is less than a segment.
    for metadata_bytes in [0, SEGMENT_BYTES * 5 / 4] {
        let (node, chunks) = filled_by_clients(&[&OTHERS[..], &[TENANT]].concat()).await;
        node.disk.refuse_holes();
        node.disk.set_capacity(DISK_BYTES - metadata_bytes);
        let least_bytes = free_bytes(&node) - SEGMENT_BYTES * 5 / 4;
        let slow = steered(2, false, Some(20_000));
        node.set_view(with_others(slow.clone(), &slow)).await;
        until(|| {
            assert!(free_bytes(&node) > least_bytes, "more than one output holds space");
            OTHERS.iter().all(|tenant| node.is_clean(*tenant, 2))
        })
        .await;
        node.swept(2).await;
        node.assert_holds(&chunks).await;
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_on_a_full_disk_leave_the_half_of_the_headroom_that_deletes_need() {
    let (node, chunks) = filled_by_clients(&[&OTHERS[..], &[TENANT]].concat()).await;
    node.set_view(with_others(steered(2, true, None), &steered(2, true, None))).await;
    node.disk.hold_jobs();
    node.control.publish(with_others(view(2), &view(2)));
    until(|| {
        node.disk.run_held_jobs();
        assert!(free_bytes(&node) > 2 * SEGMENT_BYTES);
        node.store.segment_infos().iter().filter(|s| s.name.key.version.0 == 2).count() > 12
    })
    .await;
    node.disk.release_jobs();
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_damaged_copy_is_replaced_on_a_full_disk() {
    let (node, chunks) = filled_by_clients(&[TENANT]).await;
    node.damage(&chunks[40], 5).await;
    node.peers.copies.lock().insert(chunks[40].id, chunks[40].sealed(2));
    // Not even the slack that a sweep leaves is free for new records.
    node.disk.set_capacity(DISK_BYTES - SEGMENT_BYTES / 2);
    node.set_view(view(2)).await;
    node.swept(2).await;
    node.assert_holds(&chunks).await;
}

#[tokio::test(start_paused = true)]
async fn rule_3_segments_that_lost_chunks_keep_hold_up_no_other_copy() {
    let (node, mut chunks) = filled_by_clients(&[TENANT]).await;
    for at in (0..10).rev().map(|nth| nth * 100) {
        node.damage(&chunks.remove(at), 5).await;
    }
    node.set_view(view(2)).await;
    until(|| node.progress().stuck.len() == 10 && node.progress().copies_left == 10).await;
    assert!(free_bytes(&node) > 3 * SEGMENT_BYTES);
    // The footers alone say what the holes have taken.
    node.disk.remove("drops").unwrap();
    let node = Node::start(node.disk.crash(), view(2)).await;
    node.assert_holds(&chunks).await;
    until(|| node.progress().stuck.len() == 10 && node.progress().copies_left == 10).await;
}

#[tokio::test(start_paused = true)]
async fn scattered_deletes_make_space_on_a_full_disk() {
    for one_in in [4, 20] {
        let (node, chunks) = filled_by_clients(&[TENANT]).await;
        let (deleted, kept): (Vec<_>, Vec<_>) =
            chunks.into_iter().enumerate().partition(|(at, _)| at % one_in == 0);
        let copies: Vec<_> = deleted.iter().map(|(_, chunk)| (GROUP, chunk.id)).collect();
        node.store.drop_copies(&copies).await;
        for number in 0..copies.len() as u64 * 9 / 10 {
            sleep(Duration::from_secs(1)).await;
            while node.put(Chunk::new(number + (1 << 40), CHUNK_BYTES).sealed(1)).await.is_err() {
                assert_eq!(number, 0, "one in {one_in} was deleted");
                until(|| free_bytes(&node) > 5 * SEGMENT_BYTES).await;
            }
        }
        node.assert_holds(&kept.into_iter().map(|(_, chunk)| chunk).collect::<Vec<_>>()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_whose_last_copies_are_dropped_between_two_parts_is_no_trouble() {
    let (node, chunks) = filled_by_a_stranger().await;
    let segment_of = |chunk: &Chunk| node.store.entry(GROUP, chunk.id).unwrap().place().segment;
    let before = Vec::from_iter(chunks.iter().map(|chunk| (chunk, segment_of(chunk))));
    let begun = || before.iter().find(|(chunk, old)| segment_of(chunk) != *old).map(|it| it.1);
    node.set_view(steered(2, false, Some(30_000))).await;
    until(|| begun().is_some()).await;
    let rest = chunks.iter().filter(|chunk| Some(segment_of(chunk)) == begun());
    node.store.drop_copies(&Vec::from_iter(rest.map(|chunk| (GROUP, chunk.id)))).await;
    for _ in 0..6000 {
        if node.is_clean(TENANT, 2) {
            return;
        }
        assert_eq!(node.progress().trouble, None);
        sleep(Duration::from_millis(10)).await;
    }
    panic!("the sweep has not ended");
}
