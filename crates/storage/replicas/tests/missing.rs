//! When a read may call a chunk missing, or its key lost.

extern crate keyfall_replay; // Seeds the tests' randomness.

use std::time::Duration;

use bytes::Bytes;
use keyfall_key_client::{FakeKeyService, KeyClient};
use keyfall_member::Member;
use keyfall_net::memory::Network;
use keyfall_net::{Net, Role};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::FindHolders;
use keyfall_proto::store::{ReadChunk, StoreError};
use keyfall_proto::view::{ClusterView, Group, GroupMember, Node, NodeKind};
use keyfall_replicas::{Demand, ReplicaError, Replicas};
use keyfall_types::{ChunkId, GroupEpoch, GroupId, NodeId, TenantId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const TENANT: TenantId = TenantId(1);
const GATEWAY: NodeId = NodeId(5);
const CONTROL: NodeId = NodeId(2000);
const NEVER: Duration = Duration::from_hours(1);
const CONTENT: &[u8] = b"content";

fn view(epoch: GroupEpoch, members: [u32; 3]) -> ClusterView {
    let mut view = FakeKeyService::view(&[CONTROL], TENANT, 1);
    let storage = Node { kind: NodeKind::Storage, ..view.nodes[&CONTROL].clone() };
    view.nodes.extend((1..=GATEWAY.0).map(|id| (NodeId(id), storage.clone())));
    let members = members.map(|id| GroupMember { node: NodeId(id), filled: true });
    view.groups.insert(GroupId(1), Group { epoch, ..Group::new(members) });
    view
}

async fn read(net: Net, member: Member) -> Result<Bytes, ReplicaError> {
    let keys = KeyClient::new(net.clone(), member.clone());
    let replicas = Replicas::new(
        net,
        member,
        keys,
        watch::channel(0).1,
        keyfall_proto::chunk::MAX_CHUNK_BYTES,
    );
    let (digest, len) = (keyfall_crypto::digest(CONTENT), CONTENT.len() as u32);
    let chunk = ChunkRef { id: ChunkId::random(), group: GroupId(1), digest, len };
    replicas.read(TENANT, &chunk, Demand::Once).await
}

/// The read has waited 5 s for node 1 when node 4 takes its place. The members lack the chunk
/// until `repair` later. From the move on, node 1 answers with `former`.
async fn read_across_a_move(
    repair: Duration,
    former: Result<Bytes, StoreError>,
) -> Result<Bytes, ReplicaError> {
    let (network, moved) = (Network::new(1), Instant::now() + Duration::from_secs(5));
    let _members = [2, 3, 4].map(|id| {
        let net = network.join(NodeId(id), Role::Storage);
        net.handle(move |_, _: ReadChunk| {
            let is_repaired = Instant::now() >= moved + repair;
            std::future::ready(is_repaired.then(|| CONTENT.into()).ok_or(StoreError::NotHere))
        });
        net
    });
    let (first, control) =
        (network.join(NodeId(1), Role::Storage), network.join(CONTROL, Role::Key));
    first.handle(move |_, _: ReadChunk| {
        std::future::ready(if Instant::now() > moved {
            former.clone()
        } else {
            Err(StoreError::Busy)
        })
    });
    control.handle(|_, _: FindHolders| std::future::ready(Ok([1, 2, 3, 4].map(NodeId).into())));
    let net = network.join(GATEWAY, Role::Storage);
    let (member, handle) =
        Member::fake_calling(net.clone(), CONTROL, view(GroupEpoch(1), [1, 2, 3]));
    let moving = async {
        sleep_until(moved).await;
        handle.publish(view(GroupEpoch(2), [4, 2, 3]));
    };
    tokio::join!(read(net, member), moving).0
}

#[tokio::test(start_paused = true)]
async fn a_read_from_before_a_move_gets_a_chunk_that_is_repaired_just_after_it() {
    let outcome = read_across_a_move(Duration::from_secs(1), Err(StoreError::NotHere)).await;
    assert_eq!(outcome, Ok(CONTENT.into()));
}

#[tokio::test(start_paused = true)]
async fn a_read_gets_a_chunk_that_only_a_former_member_has() {
    assert_eq!(read_across_a_move(NEVER, Ok(CONTENT.into())).await, Ok(CONTENT.into()));
}

#[tokio::test(start_paused = true)]
async fn no_chunk_is_called_missing_before_each_former_member_has_looked_for_it() {
    let outcome = read_across_a_move(NEVER, Err(StoreError::Busy)).await;
    assert!(matches!(outcome, Err(ReplicaError::Unavailable(_))), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_read_from_before_a_move_calls_a_chunk_missing_that_no_member_gets() {
    let outcome = read_across_a_move(NEVER, Err(StoreError::NotHere)).await;
    assert_eq!(outcome, Err(ReplicaError::Missing));
}

#[tokio::test(start_paused = true)]
async fn a_read_under_a_lost_key_ends_once_no_holder_that_runs_can_open_its_copy() {
    let lost = Some(Err(StoreError::KeyLost(())));
    for (other, outcome) in [
        (lost.clone(), Err(ReplicaError::KeyLost)),
        (Some(Err(StoreError::NotHere)), Err(ReplicaError::KeyLost)),
        (None, Err(ReplicaError::KeyLost)),
        (Some(Ok(Bytes::from(CONTENT))), Ok(Bytes::from(CONTENT))),
    ] {
        for odd_one in 1..=3 {
            let (network, began) = (Network::new(1), Instant::now());
            let _members = [1, 2, 3].map(|id| {
                let reply = if id == odd_one { other.clone()? } else { lost.clone()? };
                let net = network.join(NodeId(id), Role::Storage);
                net.handle(move |_, _: ReadChunk| std::future::ready(reply.clone()));
                Some(net)
            });
            let (member, _handle) = Member::fake(GATEWAY, view(GroupEpoch(1), [1, 2, 3]));
            assert_eq!(read(network.join(GATEWAY, Role::Storage), member).await, outcome);
            assert!(began.elapsed() < Duration::from_secs(1), "{other:?}");
        }
    }
}
