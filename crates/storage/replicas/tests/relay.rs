//! Many gateways that all want one chunk, which three other nodes hold.

extern crate keyfall_replay; // Seeds the tests' randomness.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keyfall_key_client::{FakeKeyService, KeyClient};
use keyfall_member::Member;
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::store::{ReadChunk, RelayChunk};
use keyfall_proto::view::{ClusterView, Group, GroupMember, Node, NodeKind};
use keyfall_replicas::{Demand, Replicas};
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};
use tokio::sync::watch;
use tokio::time::sleep;

const TENANT: TenantId = TenantId(1);
const HOLDERS: [u32; 3] = [2001, 2002, 2003];

#[derive(Clone, Copy)]
enum Relays {
    Sound,
    /// Each takes 50 ms to send the chunk to its team.
    Busy,
    Wrong,
    Frozen,
}

fn view_of(gateways: u32) -> ClusterView {
    let mut view = FakeKeyService::view(&[NodeId(2000)], TENANT, 1);
    let storage = Node { kind: NodeKind::Storage, ..view.nodes[&NodeId(2000)].clone() };
    view.nodes.extend((1..=gateways).map(|id| (NodeId(id), storage.clone())));
    // These stand-ins cannot relay, so they are of a kind that has no place in the square.
    let holder = view.nodes[&NodeId(2000)].clone();
    view.nodes.extend(HOLDERS.map(|id| (NodeId(id), holder.clone())));
    let members = HOLDERS.map(|id| GroupMember { node: NodeId(id), filled: true });
    view.groups.insert(GroupId(1), Group::new(members));
    view
}

async fn sent_by_holders(demand: Demand, relays: Relays) -> [u32; 3] {
    sent_to(100, 256 << 10, demand, relays).await
}

/// Checks that each gateway gets the content. Returns how often each holder sent it.
async fn sent_to(gateways: u32, bytes: usize, demand: Demand, relays: Relays) -> [u32; 3] {
    let (network, content) = (Network::new(1), Bytes::from(vec![7; bytes]));
    network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    if matches!(relays, Relays::Busy) {
        network.watch(|sent| {
            Duration::from_millis(if sent.is_reply && sent.method == "store.relay" {
                50
            } else {
                0
            })
        });
    }
    let view = view_of(gateways);
    let holders = HOLDERS.map(|id| {
        let (net, sent) = (network.join(NodeId(id), Role::Storage), Arc::new(AtomicU32::new(0)));
        let (content, counted) = (content.clone(), sent.clone());
        net.handle(move |_, _: ReadChunk| {
            counted.fetch_add(1, Relaxed);
            std::future::ready(Ok(content.clone()))
        });
        (net, sent)
    });
    let gateways = (1..=gateways).map(NodeId).map(|id| {
        let (net, (member, handle)) =
            (network.join(id, Role::Storage), Member::fake(id, view.clone()));
        let keys = KeyClient::new(net.clone(), member.clone());
        let replicas = Replicas::new(
            net.clone(),
            member,
            keys,
            watch::channel(0).1,
            keyfall_proto::chunk::MAX_CHUNK_BYTES,
        );
        match relays {
            Relays::Sound | Relays::Busy => {}
            Relays::Wrong => net.handle(|_, _: RelayChunk| async { Some(Bytes::from("wrong")) }),
            Relays::Frozen => net.handle(|_, _: RelayChunk| std::future::pending()),
        }
        (replicas, handle)
    });
    let gateways: Vec<_> = gateways.collect();
    let (digest, len) = (keyfall_crypto::digest(&content), content.len() as u32);
    let chunk = ChunkRef { id: ChunkId::random(), group: GroupId(1), digest, len };
    let reads =
        join_all(gateways.iter().map(|(replicas, _)| replicas.read(TENANT, &chunk, demand)));
    let reads = tokio::time::timeout(Duration::from_millis(100), reads).await.unwrap();
    assert!(reads.iter().all(|read| read.as_ref() == Ok(&content)));
    sleep(Duration::from_secs(1)).await;
    holders.map(|(_, sent)| sent.load(Relaxed))
}

#[tokio::test(start_paused = true)]
async fn a_popular_chunk_leaves_its_holders_once_for_each_team() {
    let sent = sent_by_holders(Demand::Repeated, Relays::Sound).await;
    assert_eq!(sent.iter().sum::<u32>(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_team_waits_for_a_relay_that_is_busy_sending() {
    let sent = sent_by_holders(Demand::Repeated, Relays::Busy).await;
    assert_eq!(sent.iter().sum::<u32>(), 10);
}

#[tokio::test(start_paused = true)]
async fn the_holders_share_the_readers_that_have_no_relay_or_a_bad_one() {
    for (demand, relays) in [
        (Demand::Once, Relays::Sound),
        (Demand::Repeated, Relays::Wrong),
        (Demand::Repeated, Relays::Frozen),
    ] {
        let sent = sent_by_holders(demand, relays).await;
        assert!(sent.iter().all(|sent| (33..=34).contains(sent)), "{sent:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_popular_chunk_has_relays_among_a_thousand_gateways_but_not_among_a_hundred() {
    for (gateways, expected) in [(1000, 31), (100, 100)] {
        let sent = sent_to(gateways, 1000, Demand::Repeated, Relays::Sound).await;
        assert_eq!(sent.iter().sum::<u32>(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_lacks_a_revocation_answers_nothing_from_before_it() {
    let (network, content) = (Network::new(1), Bytes::from("content"));
    let [relay, gateway, holder] =
        [1, 2, HOLDERS[0]].map(|id| network.join(NodeId(id), Role::Storage));
    let (heard, mut asked_of_holder) = tokio::sync::mpsc::unbounded_channel();
    let (digest, len) = (keyfall_crypto::digest(&content), content.len() as u32);
    holder.handle(move |_, read: ReadChunk| {
        heard.send(read.fenced_versions).unwrap();
        std::future::ready(Ok(content.clone()))
    });
    let (member, _control) = Member::fake(relay.me(), view_of(2));
    let keys = KeyClient::new(relay.clone(), member.clone());
    let _replicas = Replicas::new(
        relay.clone(),
        member,
        keys,
        watch::channel(0).1,
        keyfall_proto::chunk::MAX_CHUNK_BYTES,
    );
    let chunk = ChunkRef { id: ChunkId::random(), group: GroupId(1), digest, len };

    for (fenced_versions, passed_on) in [(0, Some(0)), (1, Some(1)), (1, None)] {
        let read = RelayChunk(ReadChunk { tenant: TENANT, chunk, fenced_versions });
        assert!(gateway.call(relay.me(), read, Duration::from_secs(10)).await.unwrap().is_some());
        assert_eq!(asked_of_holder.try_recv().ok(), passed_on);
    }
}
