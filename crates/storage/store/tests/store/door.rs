//! What the door refuses, and whom a fence or a closed group waits for.

use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::store::{ConfirmCopies, PutCopy, StoreError};
use keyfall_proto::view::Move;
use keyfall_sched::Class;
use keyfall_store::{Admission, SegmentKey};
use keyfall_types::{GroupEpoch, KeyVersion, NodeId, Revision};

use crate::fixture::*;

const OLD_KEY: SegmentKey = SegmentKey { tenant: TENANT, version: KeyVersion(1) };

#[tokio::test(start_paused = true)]
async fn rule_1_writes_repairs_and_rewrites_alike_are_refused_under_a_fenced_version() {
    let node = Node::new().await;
    let output = node.store.create_output(OLD_KEY, 8192, 1).await.unwrap();
    node.control.set_view(view(2)).await.unwrap();
    let fenced = Some(StoreError::Fenced(Revision(2)));
    for admission in [WRITE, Admission::Repair] {
        assert_eq!(node.store.admit(record(0, 1, 9), admission).await.err(), fenced);
    }
    let mut block = keyfall_disk::AlignedBuffer::new(4096);
    let turn = node.store.scheduler().turn(keyfall_sched::Class::Sweep, 999).await;
    assert_eq!(output.write(&mut block, output.first_offset()..999, &turn).err(), fenced);
    assert_eq!(output.swap(Vec::new()).await.err(), fenced);
    assert_eq!(node.store.create_output(OLD_KEY, 8192, 1).await.err(), fenced);
    node.put(&record(0, 2, 9)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_fence_outlasts_a_power_cut_and_an_older_view() {
    for seed in 0..20 {
        let node = Node::new().await;
        node.control.set_view(view(2)).await.unwrap();
        let node = Node::start(node.disk.power_loss(seed), view(1)).await;
        assert!(matches!(node.put(&record(0, 1, 9)).await, Err(StoreError::Fenced(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_exempts_a_retired_version_until_that_is_revoked_too() {
    let node = Node::new().await;
    let mut partly = view(3);
    let tenant = std::sync::Arc::make_mut(&mut partly.tenants[&TENANT]);
    tenant.live_keys.get_mut(&KeyVersion(1)).unwrap().revoked = false;
    node.control.set_view(partly.clone()).await.unwrap();
    node.put(&record(0, 1, 9)).await.unwrap();
    assert!(node.put(&record(1, 2, 9)).await.is_err());
    node.control.set_view(view(3)).await.unwrap();
    node.control.set_view(partly).await.unwrap();
    assert!(node.put(&record(2, 1, 9)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn rule_1_a_fence_is_stored_only_when_earlier_writes_have_finished() {
    let node = Node::new().await;
    node.disk.hold_jobs();
    // More batches than one job takes, so some still wait when the fence's own file is synced.
    let records: Vec<_> = (0..40).map(|number| record(number, 1, 20_000)).collect();
    for record in records.clone() {
        let store = node.store.clone();
        tokio::spawn(async move { store.admit(record, WRITE).await });
    }
    let_others_run().await;
    let control = node.control.clone();
    let fence = tokio::spawn(async move { control.set_view(view(2)).await });
    while !fence.is_finished() {
        node.disk.run_held_jobs();
        let_others_run().await;
    }
    assert!(records.iter().all(|record| node.store.has(GROUP, record.header.chunk.id)));
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_closed_group_takes_only_repairs_and_drains_after_its_last_write() {
    let node = Node::new().await;
    node.disk.hold_jobs();
    let store = node.store.clone();
    tokio::spawn(async move { store.admit(record(0, 1, 9), WRITE).await });
    let store = node.store.clone();
    let drained = tokio::spawn(async move { store.drain_writes(GROUP, GroupEpoch(2)).await });
    let_others_run().await;
    assert!(!drained.is_finished(), "its view is behind");
    let mut closed = view(1);
    closed.groups[&GROUP].epoch = GroupEpoch(2);
    closed.groups[&GROUP].moving = Some(Move { from: NodeId(3), to: NodeId(4) });
    node.control.publish(closed);
    let_others_run().await;
    assert!(!drained.is_finished(), "a write is still under way");
    node.disk.release_jobs();
    drained.await.unwrap().unwrap();
    assert!(node.store.has(GROUP, id(0)));
    for epoch in [1, 2].map(GroupEpoch) {
        let refusal = node.store.admit(record(1, 1, 9), Admission::Write { epoch }).await;
        assert!(matches!(refusal, Err(StoreError::GroupChanged(_))));
    }
    node.store.admit(record(1, 1, 9), Admission::Repair).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rule_10_an_open_group_refuses_a_write_of_another_epoch() {
    let node = Node::new().await;
    let refusal = node.store.admit(record(1, 1, 9), Admission::Write { epoch: GroupEpoch(0) });
    assert!(matches!(refusal.await, Err(StoreError::GroupChanged(_))));
}

#[tokio::test(start_paused = true)]
async fn records_past_a_limit_under_an_unknown_key_or_without_a_lease_are_refused() {
    let node = Node::new().await;
    let mut long_name = record(0, 1, 9);
    long_name.header.owner.object.key = "k".repeat(70_000);
    for bad in [record(0, 1, (1 << 20) + 1), record(0, 9, 9), long_name] {
        assert!(matches!(node.put(&bad).await, Err(StoreError::Invalid(_))));
    }
    node.control.set_lease(false);
    assert_eq!(node.put(&record(0, 1, 9)).await, Err(StoreError::NoLease));
    assert_eq!(node.store.segments(), []);
}

#[tokio::test(start_paused = true)]
async fn rule_4_only_a_witness_confirms_and_only_sound_unrevoked_copies_of_that_digest() {
    let node = Node::new().await;
    let net = Network::new(0).join(ME, Role::Storage);
    node.store.serve(&net, |_, _| ());
    let mut records = node.fill(1, 99).await;
    node.control.set_view(view(2)).await.unwrap();
    for number in 1..4 {
        records.push(record(number, 2, 99));
        node.put(records.last().unwrap()).await.unwrap();
    }
    records[2].header.chunk.digest.0[0] ^= 1;
    node.damage(&records[3], 5);
    assert_eq!(node.get(&records[3]).await, Err(StoreError::Damaged));
    let ask = async |accepts_revoked, revision| {
        let chunks = records.iter().map(|record| record.header.chunk).collect();
        let call = ConfirmCopies { chunks, accepts_revoked, revision: Revision(revision) };
        net.call(ME, call, std::time::Duration::from_secs(9)).await.unwrap()
    };
    assert_eq!(ask(false, 2).await.unwrap(), [false, true, false, false]);
    assert_eq!(ask(true, 2).await.unwrap(), [true, true, false, false]);
    assert!(ask(false, 3).await.is_err(), "it might have missed a revocation");
    let mut unfilled = view(2);
    unfilled.groups[&GROUP].members[0].filled = false;
    node.control.publish(unfilled);
    assert_eq!(ask(true, 2).await.unwrap(), [false; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_write_that_hangs_gives_up_its_data_key_at_a_revocation() {
    let node = Node::new().await;
    let (net, patience) =
        (Network::new(0).join(ME, Role::Storage), std::time::Duration::from_secs(9));
    node.store.serve(&net, |_, _| ());
    node.disk.hold_jobs();
    let (record, data_key) = (record(0, 1, 9), Some(Default::default()));
    let put = PutCopy { record, epoch: GroupEpoch(1), revision: Revision(1), data_key };
    assert!(net.call(ME, put, patience).await.is_err());
    assert_eq!(node.store.unplaced_data_keys(), 1);
    assert!(tokio::time::timeout(patience, node.control.set_view(view(2))).await.is_err());
    assert_eq!(node.store.unplaced_data_keys(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_had_to_wait_replaces_no_copy_that_came_meanwhile() {
    let node = Node::new().await;
    let records = [9, 10, 11].map(|len| record(1, 1, len));
    let admit = |at: usize, class| {
        node.store.admit_if_lacking(GROUP, records[at].clone(), Admission::Repair, class)
    };
    node.store.scheduler().turn(Class::Move, 1).await;
    let _job = node.store.scheduler().go_before_moves();
    tokio::try_join!(biased; admit(0, Class::Move), admit(1, Class::Rebuild), admit(2, Class::Rebuild)).unwrap();
    node.assert_holds(&records[1..2]).await;
}
