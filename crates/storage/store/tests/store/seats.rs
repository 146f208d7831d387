//! A disk in a coded group, where only the shard of its seat counts.

use keyfall_disk::MemoryDisk;
use keyfall_proto::chunk::Record;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, Code, Group, GroupMember, Move, Seats};
use keyfall_proto::write_off::Found;
use keyfall_store::Admission;
use keyfall_types::NodeId;

use crate::fixture::*;
use crate::reload::{reload_all, start_unread_in};

const CODE: Code = Code::FourPlusTwo;

/// This node has no seat if `seat` is past the last.
fn seated_at(seat: usize) -> ClusterView {
    let node = |at| if at == seat { ME } else { NodeId(20 + at as u32) };
    let members = [0, 1, 2, 3, 4, 5].map(|at| GroupMember { node: node(at), filled: true });
    let mut view = view(1);
    view.groups[&GROUP] = Group::new(Seats::new(CODE, &members).unwrap());
    view
}

fn shard(number: u32, seat: usize) -> Record {
    let mut record = record(number, 1, 500);
    record.header.shard = CODE.shard_at(seat).unwrap();
    record
}

async fn start(seat: usize) -> Node {
    Node::start(MemoryDisk::new(DISK_BYTES), seated_at(seat)).await
}

#[tokio::test(start_paused = true)]
async fn rule_1_the_door_takes_only_the_shard_of_this_nodes_seat() {
    let node = start(4).await;
    let mut of_other_code = shard(0, 4);
    of_other_code.header.shard = Code::ThreePlusThree.shard_at(4).unwrap();
    for bad in [shard(0, 0), shard(0, 5), record(0, 1, 500), of_other_code] {
        for admission in [WRITE, Admission::Repair, Admission::Mend] {
            let refusal = node.store.admit(bad.clone(), admission).await;
            assert!(matches!(refusal, Err(StoreError::Invalid(_))), "{refusal:?}");
        }
    }
    node.put(&shard(0, 4)).await.unwrap();

    let mut moving = seated_at(6);
    moving.groups[&GROUP].moving = Some(Move { from: NodeId(22), to: ME });
    node.control.publish(moving);
    assert!(node.store.admit(shard(1, 4), Admission::Repair).await.is_err());
    node.store.admit(shard(1, 2), Admission::Repair).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_shard_keeps_its_number_through_a_scan_and_through_a_footer() {
    let (mut node, record) = (start(5).await, shard(0, 5));
    node.put(&record).await.unwrap();
    // The first start scans the segment, and gives it the footer that the second reads.
    for _ in 0..2 {
        node = Node::start(node.disk.crash(), seated_at(5)).await;
        assert_eq!(node.get(&record).await.as_ref(), Ok(&record));
        assert_eq!(node.store.confirm(&[record.header.chunk], false), [true]);
        assert_eq!(node.store.search_for(&[id(0)]).await, [Found::Shard(record.header.shard)]);
    }
}

/// As in HDFS-14699, where a duplicate hid a missing shard.
#[tokio::test(start_paused = true)]
async fn rule_4_a_node_that_returns_to_another_seat_does_not_count_its_old_shard() {
    let (node, peer) = (start(1).await, start(2).await);
    node.put(&shard(0, 1)).await.unwrap();
    peer.put(&shard(0, 2)).await.unwrap();
    let counts = || {
        let is_level = node.store.summary(GROUP) == peer.store.summary(GROUP);
        let is_confirmed = node.store.confirm(&[shard(0, 1).header.chunk], false)[0];
        [is_confirmed, node.store.has(GROUP, id(0)), is_level]
    };
    assert_eq!(counts(), [true; 3]);
    node.control.publish(seated_at(3));
    assert_eq!(counts(), [false; 3]);
    // The old shard still serves readers and peers.
    assert_eq!(node.store.summary_of_all_shards(GROUP), peer.store.summary(GROUP));
    node.assert_holds(&[shard(0, 1)]).await;
    node.store.admit(shard(0, 3), Admission::Repair).await.unwrap();
    assert_eq!(counts(), [true; 3]);
}

#[tokio::test(start_paused = true)]
async fn of_two_shards_of_a_chunk_a_start_keeps_both_until_that_of_its_seat_is_enough() {
    for seat in [1, 3] {
        let node = start(1).await;
        node.put(&shard(0, 1)).await.unwrap();
        node.control.publish(seated_at(3));
        node.store.admit(shard(0, 3), Admission::Repair).await.unwrap();
        // The crash comes before the log of drops has the older record.
        let node = Node::start(node.disk.crash(), seated_at(seat)).await;
        let [segment] = node.store.unread_segments()[..] else { panic!("one shard has gone") };
        assert_eq!(node.store.take_awaited_trades(), [(GROUP, id(0))].into());
        node.store.reload_trading(segment, [id(0)].into()).await.unwrap();
        node.assert_holds(&[shard(0, seat)]).await;
    }
}

/// As in SeaweedFS 9941, where a start deleted the only shards.
#[tokio::test(start_paused = true)]
async fn a_start_that_cannot_read_or_has_no_seat_deletes_no_shard_and_denies_none() {
    for seat in [2, 3, 6] {
        let node = start(2).await;
        node.put(&shard(0, 2)).await.unwrap();
        let node = start_unread_in(node.disk.crash(), seated_at(seat)).await;
        assert_eq!(node.store.search_for(&[id(0)]).await, [Found::Unreadable]);
        reload_all(&node).await;
        node.assert_holds(&[shard(0, 2)]).await;
    }
}
