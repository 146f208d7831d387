//! Counts a node's calls for metadata at the reference load, in simulated time.
//!
//! `cargo run -p keyfall-catalog --example calls -- NODES RANGES_PER_NODE`
//!
//! Every write overwrites an object.

#[path = "../tests/ranges/stand_ins.rs"]
mod stand_ins;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ranges/traffic.rs"]
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_catalog::{Catalog, Ranges};
use keyfall_disk::MemoryDisk;
use keyfall_member::Member;
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_objects::{BucketState, Command, Phase, Query, Wanted};
use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::PlaceRange;
use keyfall_proto::view::{ClusterView, Group, GroupMember, Membership, Node, NodeKind};
use keyfall_types::{ChunkId, FormatVersion, GroupId, Incarnation, NodeId, RangeId, Start};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, sleep_until};

use crate::traffic::{bucket, put_command};

const CONTROL: NodeId = NodeId(10_000);
const KEYS: u32 = 20_000;
const GROUPS: u32 = 200;
const READS_PER_S: f64 = 220.0;
const WRITES_PER_S: f64 = 59.0;
const MEASURED_S: u64 = 20;

fn key(number: u32) -> String {
    format!("{number:06}")
}

fn view_of(nodes: u32, ranges: u32) -> ClusterView {
    let cut = |nth: u32| bucket().object(key(KEYS * nth / ranges)).position();
    let describe = |nth: u32| {
        let leader = nth % nodes;
        let others = (0..nodes).filter(|node| *node != leader);
        let voters = [leader].into_iter().chain(others.sample(&mut rand::rng(), 4));
        let start = if nth == 0 { Position::default() } else { cut(nth) };
        RangeDescriptor {
            id: RangeId(nth.into()),
            span: Span { start, end: (nth + 1 < ranges).then(|| cut(nth + 1)) },
            generation: 1,
            voters: voters.map(NodeId).collect(),
            incarnations: Vec::new(),
        }
    };
    let first_ranges = Arc::new((0..ranges).map(describe).collect());
    let mut view =
        ClusterView { format: FormatVersion::NEWEST, first_ranges, ..Default::default() };
    view.settings.delete_grace = Duration::from_secs(20);
    for id in (0..nodes).map(NodeId) {
        let (name, address, zone) = Default::default();
        let (kind, membership) = (NodeKind::Storage, Membership::Member);
        let (incarnation, start) = (Incarnation::FIRST, Start(1));
        view.nodes.insert(
            id,
            Node { name, kind, address, zone, incarnation, start, membership, up: true },
        );
    }
    for id in 0..GROUPS {
        let members =
            [0, 1, 7].map(|step| GroupMember { node: NodeId((id + step) % nodes), filled: true });
        view.groups.insert(GroupId(id), Group::new(members));
    }
    view
}

async fn request(catalog: Catalog, writes: bool) {
    let (key, ticket) = (key(rand::random_range(0..KEYS)), catalog.begin_write());
    if writes {
        let mut put = put_command(&key, ticket.id(), ChunkId::random());
        if let Command::Object(_, keyfall_objects::ObjectChange::Put { body, .. }) = &mut put {
            let ChunkRef { group, .. } = &mut body.written.chunks[0];
            *group = GroupId(rand::random_range(0..GROUPS));
        }
        catalog.write(put).await.unwrap().unwrap();
    } else {
        let query =
            Query::Version { name: bucket().object(key), version: None, bytes: Wanted::Nothing };
        _ = catalog.read(query).await.unwrap();
    }
}

async fn offer_load(catalog: Catalog) {
    let (mut next, per_s) = (Instant::now(), READS_PER_S + WRITES_PER_S);
    loop {
        next += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / per_s);
        sleep_until(next).await;
        tokio::spawn(request(catalog.clone(), rand::random_bool(WRITES_PER_S / per_s)));
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let (nodes, per_node): (u32, f64) = (args[0].parse().unwrap(), args[1].parse().unwrap());
    let view = view_of(nodes, (f64::from(nodes) * per_node) as u32);
    let (network, world) = (Network::new(1), Arc::default());
    network.set_delay(Duration::from_millis(1), Duration::from_millis(2));
    let control = network.join(CONTROL, Role::Key);
    stand_ins::serve_control(&control, &world);
    control.handle(|_, PlaceRange { range }| std::future::ready(Ok(range.voters)));
    let (mut nets, mut catalogs, mut servers) = (Vec::new(), Vec::new(), Vec::new());
    for id in (0..nodes).map(NodeId) {
        let net = network.join(id, Role::Storage);
        stand_ins::serve_store(&net, &world);
        let (member, _) = Member::fake_calling(net.clone(), CONTROL, view.clone());
        let disk = Arc::new(MemoryDisk::new(1 << 32));
        servers.push(Ranges::start(net.clone(), member.clone(), disk, None).await.unwrap());
        catalogs.push(Catalog::new(net.clone(), member));
        nets.push(net);
    }
    for range in view.first_ranges.iter() {
        let at = range.span.start.clone().max(bucket().span("").start);
        let state = BucketState { epoch: 1, phase: Phase::Open, config: Default::default() };
        catalogs[0].write(Command::Install { bucket: bucket(), at, state }).await.unwrap().unwrap();
    }
    catalogs.into_iter().for_each(|catalog| _ = tokio::spawn(offer_load(catalog)));
    sleep(Duration::from_secs(40)).await;
    let mut calls = BTreeMap::<_, i64>::new();
    for sign in [-1, 1] {
        for (method, sent) in nets.iter().flat_map(|net| net.calls_sent()) {
            *calls.entry(method).or_default() += sign * sent as i64;
        }
        sleep(Duration::from_secs(if sign < 0 { MEASURED_S } else { 0 })).await;
    }
    let rate = |count: i64| count as f64 / MEASURED_S as f64 / f64::from(nodes);
    calls
        .iter()
        .filter(|call| *call.1 > 0)
        .for_each(|(method, count)| println!("{:8.1} {method}", rate(*count)));
    let replicas: usize = servers.iter().map(Ranges::replica_count).sum();
    println!(
        "{:8.1} calls a second from each node, with {} ranges",
        rate(calls.values().sum()),
        replicas / 5
    );
}
