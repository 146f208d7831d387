//! What the index answers, across drops and restarts.

use std::collections::BTreeSet;

use keyfall_disk::{MemoryDisk, RealDisk};
use keyfall_proto::view::{Group, GroupMember};
use keyfall_store::{all_records, inspect, segments_dir};
use keyfall_types::{KeyVersion, NodeId, TenantId};
use proptest::prelude::*;

use crate::fixture::*;

async fn follow_a_model(steps: Vec<(u8, u32)>) {
    let (mut node, mut model) = (Node::new().await, BTreeSet::new());
    for (action, number) in steps {
        match action {
            0 => node = Node::start(node.disk.crash(), view(1)).await,
            1..4 => {
                node.store.drop_copies(&[(GROUP, id(number))]).await;
                model.remove(&number);
            }
            _ => {
                node.put(&record(number, 1, 9000)).await.unwrap();
                model.insert(number);
            }
        }
    }
    let fresh = Node::new().await;
    for number in &model {
        fresh.put(&record(*number, 1, 9000)).await.unwrap();
    }
    assert_eq!(node.store.summary(GROUP), fresh.store.summary(GROUP));
    let listed: BTreeSet<_> =
        (0..=255).flat_map(|byte| node.store.entries(GROUP, byte)).map(|e| e.chunk).collect();
    assert_eq!(listed, model.iter().copied().map(id).collect());
    let live: u64 = node.store.segment_infos().iter().map(|segment| segment.live_copies).sum();
    assert_eq!(live, model.len() as u64);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn the_index_follows_puts_drops_and_restarts(
        steps in prop::collection::vec((0..10u8, 0..40u32), 0..150),
    ) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(follow_a_model(steps));
    }
}

#[tokio::test(start_paused = true)]
async fn lists_and_drops_that_go_in_many_pages_lose_and_revive_nothing() {
    let mut node = Node::start(MemoryDisk::new(1 << 30), view(1)).await;
    let numbers = Vec::from_iter(0..90_000);
    for numbers in numbers.chunks(1000) {
        let put = |number: &u32| node.store.admit(record(*number, 1, 1), WRITE);
        futures::future::try_join_all(numbers.iter().map(put)).await.unwrap();
    }
    let [first_half, second_half] = GROUP.halves().unwrap();
    let [kept, last_quarter] = second_half.halves().unwrap();
    let mut expected = BTreeSet::from_iter(numbers.into_iter().map(id));
    expected.retain(|chunk| kept.chunks().contains(chunk));
    let summary = node.store.summary(kept);
    node.store.drop_group(first_half).await;
    node.store.drop_group(last_quarter).await;
    // The second start reads the log that the first has written afresh.
    for _ in 0..3 {
        assert!(node.store.all_entries(GROUP).map(|it| it.chunk).eq(expected.iter().copied()));
        assert!(node.store.has_any(second_half) && !node.store.has_any(last_quarter));
        assert_eq!(node.store.summary(kept), summary);
        node = Node::start(node.disk.crash(), view(1)).await;
    }
    for entry in node.store.all_entries(kept).take(3000) {
        node.store.mark_unopenable(kept, entry.chunk, entry.place());
    }
    let damaged = Vec::from_iter(expected.iter().take(3000).map(|chunk| (GROUP, *chunk)));
    assert_eq!(node.store.damaged(), damaged);
    let by_segment = node.store.segments().into_iter().flat_map(|it| node.store.damaged_in(it));
    assert_eq!(by_segment.count(), damaged.len());
}

#[tokio::test(start_paused = true)]
async fn thousands_of_tenants_write_through_a_bounded_number_of_descriptors() {
    let mut many = view(1);
    let tenant = many.tenants[&TENANT].clone();
    many.tenants.extend((1000..4000).map(|id| (TenantId(id), tenant.clone())));
    let node = Node::start(MemoryDisk::new(1 << 30), many).await;
    let mut records: Vec<_> = (0..3000).map(|number| record(number, 1, 50)).collect();
    for (record, id) in records.iter_mut().zip(1000..) {
        record.header.owner.object.tenant = TenantId(id);
        node.put(record).await.unwrap();
    }
    node.assert_holds(&records).await;
    assert_eq!(node.store.segments().len(), 3000);
    assert!(node.disk.open_files() <= 2048);
    node.store.erase_all().await.unwrap();
    assert_eq!(node.disk.power_loss(0).files().keys().filter(|n| n.ends_with(".seg")).count(), 0);
}

#[tokio::test]
async fn a_real_directory_is_inspected_while_in_use_and_loads_again() {
    let dir = tempfile::tempdir().unwrap();
    let disk = || RealDisk::new(&segments_dir(dir.path())).unwrap();
    let (store, _) = open(disk(), view(1)).await;
    // Some of them cross the edges of a scan's window.
    let len = |number| if number % 10 == 0 { 1 << 20 } else { number as usize };
    let records: Vec<_> = (0..120).map(|number| record(number, 1, len(number))).collect();
    for record in &records {
        store.admit(record.clone(), WRITE).await.unwrap();
    }
    store.drop_copies(&[(GROUP, id(0))]).await;
    let [holding] = &inspect(dir.path()).unwrap()[..] else { panic!("one key was used") };
    assert_eq!(
        (&*holding.tenant, holding.key_version, holding.copies),
        ("acme", KeyVersion(1), 120)
    );
    let key = keyfall_crypto::SealingKey::new(&Default::default());
    assert!(all_records(&disk(), Some(&key)).unwrap() == records);
    drop(store);
    let (store, _) = open(disk(), view(1)).await;
    assert!(!store.has(GROUP, id(0)));
    for record in &records[1..] {
        assert!(store.read(GROUP, record.header.chunk.id).await.as_ref() == Ok(record));
    }
}

#[tokio::test(start_paused = true)]
async fn rule_15_the_halves_that_have_copies_here_are_found_though_they_have_moved_away() {
    let node = Node::new().await;
    node.fill(32, 1).await;
    let [first_half, second_half] = GROUP.halves().unwrap();
    let [third_quarter, last_quarter] = second_half.halves().unwrap();
    node.store.drop_group(last_quarter).await;
    let mut later = view(1);
    later.groups.remove(&GROUP);
    for id in [first_half, third_quarter, last_quarter] {
        let others = [2, 3, 4].map(|node| GroupMember { node: NodeId(node), filled: true });
        later.groups.insert(id, Group::new(others));
    }
    let found = BTreeSet::from_iter(node.store.groups_in(&later));
    assert_eq!(found, [first_half, third_quarter].into());
}
