//! How large segments get when many tenants write, and what a start must read.

use keyfall_disk::{Disk, MemoryDisk};
use keyfall_proto::chunk::Record;
use keyfall_proto::view::ClusterView;
use keyfall_store::{Phase, SegmentKey};
use keyfall_types::TenantId;

use crate::fixture::*;

/// Makes segments of 1 MiB, and so 8 MiB of records that no footer lists.
const DISK_BYTES: u64 = 64 << 20;
const SMALL_TENANTS: u32 = 100;

fn many_tenants() -> ClusterView {
    let mut many = view(1);
    let tenant = many.tenants[&TENANT].clone();
    many.tenants
        .extend((0..SMALL_TENANTS).map(|n| (TenantId(1000 + u64::from(n)), tenant.clone())));
    many
}

/// The small tenants by turns, and the large one with every fourth.
fn by_turns(number: u32) -> Record {
    let mut record = record(number, 1, 8000);
    if !number.is_multiple_of(4) {
        record.header.owner.object.tenant = TenantId((1000 + number / 4 % SMALL_TENANTS).into());
    }
    record
}

#[tokio::test(start_paused = true)]
async fn segments_stay_large_and_the_unlisted_records_few_when_tenants_write_by_turns() {
    let node = Node::start(MemoryDisk::new(DISK_BYTES), many_tenants()).await;
    let records: Vec<_> = (0..5000).map(by_turns).collect();
    for record in &records {
        node.put(record).await.unwrap();
    }
    let (sealed, open): (Vec<_>, Vec<_>) =
        node.store.segment_infos().into_iter().partition(|s| s.phase == Phase::Sealed);
    assert_eq!(open.len(), SMALL_TENANTS as usize + 1);
    assert!(sealed.iter().all(|segment| segment.live_bytes > 1_000_000), "{sealed:?}");
    assert!(open.iter().all(|s| s.file_bytes < s.live_bytes + s.live_bytes / 10 + 200));
    let unlisted_bytes = |bytes: &Vec<u8>| {
        bytes.len() - memchr::memmem::rfind(bytes, b"\xFFKF1").map_or(0, |at| at + 4)
    };
    let files = node.disk.files();
    let unlisted: usize = open.iter().map(|s| unlisted_bytes(&files[&s.name.file_name()])).sum();
    assert!(unlisted <= 8 << 20, "{unlisted}");
    for seed in 0..4 {
        let node = Node::start(node.disk.image().power_loss(seed), many_tenants()).await;
        node.assert_holds(&records).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_footer_inside_a_segment_costs_no_copy() {
    let node = Node::start(MemoryDisk::new(DISK_BYTES), many_tenants()).await;
    let records: Vec<_> = (0..4000).map(by_turns).collect();
    for (number, record) in records.iter().enumerate() {
        node.put(record).await.unwrap();
        if number == 2500 {
            let footers = node.disk.files().into_iter().filter_map(|(name, bytes)| {
                Some((name, memchr::memmem::rfind(&bytes, b"\xFFKF1")?))
            });
            let flips = footers.map(|(name, at)| node.disk.flip_bit(&name, at - 20, 0));
            assert!(flips.count() > 50);
            Node::start(node.disk.image(), many_tenants())
                .await
                .assert_holds(&records[..=2500])
                .await;
        }
    }
    Node::start(node.disk.power_loss(0), many_tenants()).await.assert_holds(&records).await;
}

#[tokio::test(start_paused = true)]
async fn sealed_segments_keep_none_of_the_space_that_the_file_system_took_in_advance() {
    let node = Node::start(MemoryDisk::new(DISK_BYTES), view(1)).await;
    node.disk.preallocate();
    let records = node.fill(400, 8000).await;
    node.store.seal(SegmentKey::of(&records[0].header));
    let file_bytes: usize = node.disk.files().values().map(Vec::len).sum();
    assert_eq!(DISK_BYTES - node.disk.space().unwrap().free_bytes, file_bytes as u64);
    node.assert_holds(&records).await;
}
