//! Beside peers whose answers are scripted.

use std::sync::Arc;

use keyfall_catalog::Catalog;
use keyfall_custodian::Opener;
use keyfall_disk::MemoryDisk;
use keyfall_key_client::{CustodianKeys, FakeKeyService, KeyClient};
use keyfall_member::{FakeHandle, Member};
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{GroupMember, Node, NodeKind, ShardId};
use keyfall_store::{Admission, Place, SegmentId, Store};
use keyfall_types::{KeyVersion, Start, TenantId};

use super::*;
use crate::duty::Condition;
use crate::wire::{
    CompareCopies, Comparison, DescribeCopies, FetchCopies, InspectCopies, ListCopies, ListedCopy,
    LocateCopies, LocatedCopy,
};

const ME: NodeId = NodeId(1);
const KEY_NODE: NodeId = NodeId(10);
const TENANT: TenantId = TenantId(7);
const GROUP: GroupId = GroupId(1);

fn group(epoch: u64, nodes: [u32; 3]) -> Group {
    let members = nodes.map(|node| GroupMember { node: NodeId(node), filled: true });
    Group { epoch: GroupEpoch(epoch), ..Group::new(members) }
}

async fn start() -> (Repair, FakeHandle, Network) {
    start_on(MemoryDisk::new(16 << 20)).await
}

async fn start_on(disk: MemoryDisk) -> (Repair, FakeHandle, Network) {
    let mut view = FakeKeyService::view(&[KEY_NODE], TENANT, 1);
    let node = Node { kind: NodeKind::Storage, ..view.nodes[&KEY_NODE].clone() };
    view.nodes.extend((1..=4).map(|id| (NodeId(id), node.clone())));
    view.groups.insert(GROUP, group(1, [1, 2, 3]));
    let (network, (member, control)) = (Network::new(0), Member::fake(ME, view));
    let net = network.join(ME, Role::Storage);
    let store = Store::open(Arc::new(disk), member.clone()).await.unwrap();
    let keys = KeyClient::new(net.clone(), member.clone());
    let custodian = CustodianKeys::new(network.join(ME, Role::Custodian), member.clone());
    let opener = Opener::new(store.clone(), keys, custodian, member.clone());
    let catalog = Catalog::new(net.clone(), member.clone());
    (Repair::new(net, member, store, opener, catalog), control, network)
}

async fn store_one_chunk(repair: &Repair) -> ChunkId {
    let chunk = ChunkId([1; 16]);
    let key = FakeKeyService::tenant_key(TENANT, KeyVersion(1)).mint(&[chunk], KEY_NODE).remove(0);
    let object = ObjectName { tenant: TENANT, bucket: "b".into(), key: "k".into() };
    let owner = Owner { object, write: WriteId { node: ME, start: Start(1), sequence: 1 } };
    let record = keyfall_crypto::seal(&key, GROUP, owner, b"bytes");
    repair.store.admit(record, Admission::Write { epoch: GroupEpoch(1) }).await.unwrap();
    chunk
}

#[tokio::test(start_paused = true)]
async fn an_evicted_node_keeps_a_copy_that_it_could_not_read_during_its_offer() {
    let disk = MemoryDisk::new(16 << 20);
    let (repair, control, network) = start_on(disk.clone()).await;
    let chunk = store_one_chunk(&repair).await;
    let (mut view, moved) = (ClusterView::clone(&repair.member.view()), group(2, [2, 3, 4]));
    (view.groups[&GROUP], view.nodes[&ME].membership) = (moved.clone(), Membership::Evicted);
    // With members down, the copy may be the last.
    view.nodes[&NodeId(4)].up = false;
    view.conditions.entry(NodeId(3)).or_default().groups_short.insert(GROUP);
    control.set_view(view).await.unwrap();
    let takers = [2, 3].map(|id| network.join(NodeId(id), Role::Storage));
    takers[0].handle(|_, _: OfferCopies| async { true });
    let store = repair.store.clone();
    takers[1].handle(move |_, _: OfferCopies| {
        let (store, disk) = (store.clone(), disk.clone());
        async move {
            // The fetch meets a bad read, and the node's own next try does not.
            disk.fail_next_reads(1);
            assert_eq!(store.check(GROUP, chunk).await, Err(StoreError::Damaged));
            store.check(GROUP, chunk).await.is_ok()
        }
    });
    repair.hand_over(GROUP, &moved).await.unwrap();
    assert!(repair.store.has(GROUP, chunk));

    takers[1].handle(|_, _: OfferCopies| async { true });
    repair.hand_over(GROUP, &moved).await.unwrap();
    assert!(!repair.store.has(GROUP, chunk));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_is_dropped_only_once_a_witness_has_read_its_own() {
    let (repair, control, network) = start().await;
    let witness = network.join(NodeId(2), Role::Storage);
    let chunk = store_one_chunk(&repair).await;
    repair.store.mark_unopenable(GROUP, chunk, repair.store.entry(GROUP, chunk).unwrap().place());

    let (mut view, moved) = (ClusterView::clone(&repair.member.view()), group(2, [2, 3, 4]));
    view.groups[&GROUP] = moved.clone();
    control.set_view(view).await.unwrap();
    for is_kept in [true, false] {
        if !is_kept {
            witness.handle(|_, call: InspectCopies| async move {
                vec![Condition::Sound; call.chunks.len()]
            });
        }
        assert_eq!(repair.hand_over(GROUP, &moved).await.is_err(), is_kept);
        assert_eq!(repair.store.entry(GROUP, chunk).is_some(), is_kept);
    }
}

#[tokio::test(start_paused = true)]
async fn an_evicted_nodes_offer_is_not_taken_while_a_sound_copy_stays_behind() {
    for (is_evicted, is_damaged, is_taken) in
        [(false, false, true), (true, true, true), (true, false, false)]
    {
        let ((repair, control, network), from) = (start().await, NodeId(4));
        let source = network.join(from, Role::Storage);
        source.handle(|_, _: CompareCopies| async {
            Ok(Comparison {
                slices: vec![1],
                has_unread_segments: false,
                start: None,
                has_recovered: true,
            })
        });
        let chunk =
            ChunkRef { id: ChunkId([1; 16]), group: GROUP, digest: Default::default(), len: 1 };
        source.handle(move |_, _: ListCopies| async move {
            vec![ListedCopy { content: chunk.into(), is_damaged, shard: ShardId::WHOLE }]
        });
        source.handle(|_, _: DescribeCopies| async { Vec::new() });
        // This is also what becomes of a copy whose key is lost.
        source.handle(|_, _: FetchCopies| async { vec![Err(StoreError::Damaged)].into() });
        if is_evicted {
            let mut view = ClusterView::clone(&repair.member.view());
            view.nodes[&from].membership = Membership::Evicted;
            control.set_view(view).await.unwrap();
        }
        let answer = repair.take_offer(from, GROUP, GroupEpoch(1)).await;
        assert_eq!(answer, is_taken, "evicted: {is_evicted}, damaged: {is_damaged}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_notices_the_restart_of_its_source() {
    let (repair, control, network) = start().await;
    for peer in [2, 3].map(NodeId) {
        let (member, control) = (repair.member.clone(), control.clone());
        network.join(peer, Role::Storage).handle(move |_, _: CompareCopies| {
            let mut view = ClusterView::clone(&member.view());
            view.nodes[&peer].start.0 += 1;
            let start = Some(view.nodes[&peer].start);
            control.publish(view);
            async move {
                Ok(Comparison {
                    slices: Vec::new(),
                    has_unread_segments: false,
                    start,
                    has_recovered: true,
                })
            }
        });
    }
    let filled = repair.fill(GROUP, &group(1, [1, 2, 3]), None).await;
    assert!(matches!(filled, Err(RepairError::Restarted(_))), "{filled:?}");
}

#[tokio::test(start_paused = true)]
async fn a_fill_asks_in_file_order_for_many_copies_at_once_and_for_revoked_ones_last() {
    let (repair, _control, network) = start().await;
    let (source, fetches) =
        (network.join(NodeId(2), Role::Storage), watch::Sender::new(Vec::new()));
    source.handle(|_, _: CompareCopies| async {
        let slices = (0..200).collect();
        Ok(Comparison { slices, has_unread_segments: false, start: None, has_recovered: true })
    });
    let locate = |slice: u8| {
        let chunk =
            ChunkRef { id: ChunkId([slice; 16]), group: GROUP, digest: Default::default(), len: 1 };
        let place = Place { segment: SegmentId(1), offset: u32::from(!slice) };
        LocatedCopy { content: chunk.into(), place, bytes: 300, is_revoked: slice >= 150 }
    };
    source.handle(move |_, call: LocateCopies| async move {
        call.slices.into_iter().map(locate).collect()
    });
    let seen = fetches.clone();
    source.handle(move |_, FetchCopies { chunks, .. }| {
        seen.send_modify(|seen| seen.push(Vec::from_iter(chunks.iter().map(|id| id.0[0]))));
        async move { Vec::from_iter(chunks.iter().map(|_| Err(StoreError::NotHere))).into() }
    });
    BulkCopy::new(&repair, GROUP).take_from(NodeId(2), GroupEpoch(1)).await.unwrap();
    assert_eq!(*fetches.borrow(), [Vec::from_iter((0..150).rev().chain((150..200).rev()))]);
}

#[tokio::test(start_paused = true)]
async fn a_target_reports_its_copies_and_how_long_it_has_waited_for_the_next() {
    let ((repair, control, network), (donor, ..)) = (start().await, start().await);
    let chunk = store_one_chunk(&donor).await;
    let (entry, record) = (donor.store.entry(GROUP, chunk), donor.store.read(GROUP, chunk).await);
    let source = network.join(NodeId(2), Role::Storage);
    source.handle(|_, _: CompareCopies| async {
        Ok(Comparison {
            slices: vec![1],
            has_unread_segments: false,
            start: None,
            has_recovered: true,
        })
    });
    source.handle(move |_, _: LocateCopies| async move {
        let (content, place) = (entry.unwrap().into(), Place { segment: SegmentId(1), offset: 0 });
        vec![LocatedCopy { content, place, bytes: 5, is_revoked: false }]
    });
    source.handle(move |_, _: FetchCopies| {
        let record = record.clone();
        async move {
            sleep(Duration::from_millis(10_500)).await;
            vec![record].into()
        }
    });
    source.handle(|_, _: ListCopies| std::future::pending());
    let mut view = ClusterView::clone(&repair.member.view());
    let moving = Some(Move { from: NodeId(4), to: ME });
    view.groups[&GROUP] = Group { moving, ..group(2, [2, 3, 4]) };
    control.set_view(view.clone()).await.unwrap();
    tokio::spawn(repair.clone().tend(GROUP));
    sleep(Duration::from_millis(250)).await;
    for expected in [(0, 5), (0, 10), (1, 5), (1, 10)] {
        sleep(Duration::from_secs(5)).await;
        let fill = control.load().fills[&GROUP];
        assert_eq!((fill.copies, fill.stalled_for.as_secs()), expected);
    }
    view.groups[&GROUP] = group(3, [2, 3, 4]);
    control.set_view(view).await.unwrap();
    sleep(SLOW_CALL * 10).await;
    assert!(control.load().fills.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_fill_yields_to_jobs_only_while_its_group_bears_a_further_loss() {
    let ((repair, control, network), (donor, ..)) = (start().await, start().await);
    let chunk = store_one_chunk(&donor).await;
    let entry = donor.store.entry(GROUP, chunk).unwrap();
    let (source, asked) = (network.join(NodeId(2), Role::Storage), watch::Sender::new(Vec::new()));
    source.handle(|_, _: CompareCopies| async {
        let slices = vec![1];
        Ok(Comparison { slices, has_unread_segments: false, start: None, has_recovered: true })
    });
    source.handle(move |_, _: LocateCopies| async move {
        let (content, place) = (entry.into(), entry.place());
        vec![LocatedCopy { content, place, bytes: 5, is_revoked: false }]
    });
    let seen = asked.clone();
    source.handle(move |_, FetchCopies { is_move, .. }| {
        seen.send_modify(|seen| seen.push(is_move));
        async { vec![Err(StoreError::NotHere)].into() }
    });
    let mut view = ClusterView::clone(&repair.member.view());
    let moving = Some(Move { from: NodeId(4), to: ME });
    view.groups[&GROUP] = Group { moving, ..group(2, [2, 3, 4]) };
    view.nodes[&NodeId(4)].up = false;
    control.set_view(view.clone()).await.unwrap();
    let tenants = BTreeSet::from([TENANT]);
    let share = BulkCopy::of_shares(&repair, GROUP, &tenants);
    share.take_from(NodeId(2), GroupEpoch(2)).await.unwrap();
    assert_eq!(asked.send_replace(Vec::new()), [false]);

    tokio::spawn(repair.clone().tend(GROUP));
    for (is_third_up, is_third_sick) in [(true, false), (false, false), (true, true), (true, false)]
    {
        view.nodes[&NodeId(3)].up = is_third_up;
        view.conditions.entry(NodeId(3)).or_default().sick = is_third_sick;
        control.set_view(view.clone()).await.unwrap();
        sleep(SLOW_CALL).await;
        assert_eq!(asked.send_replace(Vec::new()).last(), Some(&(is_third_up && !is_third_sick)));
    }
}

#[tokio::test(start_paused = true)]
async fn comparisons_keep_their_time_while_a_member_keeps_restarting() {
    let (repair, control, network) = start().await;
    let times = watch::Sender::new(vec![Instant::now()]);
    for peer in [2, 3].map(NodeId) {
        let times = times.clone();
        network.join(peer, Role::Storage).handle(move |_, _: CompareCopies| {
            times.send_modify(|times| times.push(Instant::now()));
            let slices = Vec::new();
            async {
                Ok(Comparison {
                    slices,
                    has_unread_segments: false,
                    start: None,
                    has_recovered: true,
                })
            }
        });
    }
    let mut view = ClusterView::clone(&repair.member.view());
    let period = view.settings.compare_every;
    tokio::spawn(repair.tend(GROUP));
    for _ in 0..30 {
        sleep(period / 6).await;
        view.groups[&GROUP].epoch.0 += 1;
        control.set_view(view.clone()).await.unwrap();
    }
    times.send_modify(|times| times.push(Instant::now()));
    let longest = times.borrow().windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest <= period, "no comparison came for {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_comparison_that_keeps_failing_comes_no_more_often_until_a_member_returns() {
    let (repair, control, network) = start().await;
    let (peer, calls) = (network.join(NodeId(2), Role::Storage), watch::Sender::new(0));
    let counted = calls.clone();
    peer.handle(move |_, _: CompareCopies| {
        counted.send_modify(|calls| *calls += 1);
        async { Err(StoreError::NotHere) }
    });
    let mut view = ClusterView::clone(&repair.member.view());
    view.nodes[&NodeId(3)].up = false;
    control.set_view(view.clone()).await.unwrap();
    tokio::spawn(repair.tend(GROUP));
    sleep(view.settings.compare_every * 10).await;
    // A sound group compares ten to twenty times.
    assert!((10..=20).contains(&*calls.borrow()), "{calls:?}");

    calls.subscribe().changed().await.unwrap();
    view.nodes[&NodeId(3)].up = true;
    control.set_view(view).await.unwrap();
    let mut next = calls.subscribe();
    tokio::time::timeout(FIRST_COMPARISON_WITHIN * 2, next.changed()).await.unwrap().unwrap();
}
