use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use keyfall_catalog::wire::{AskLeaderLoad, AskProgress, Judge, Progress};
use keyfall_catalog::{CatalogError, higher_floors};
use keyfall_member::Member;
use keyfall_net::memory::Network;
use keyfall_net::{Request, Role};
use keyfall_objects::{Command, ObjectChange};
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_proto::settings::Settings;
use keyfall_proto::store::DropCopies;
use keyfall_proto::view::{ClusterView, Group, GroupMember, Membership, Node, NodeKind};
use keyfall_types::{ChunkId, Digest, GroupId, Incarnation, NodeId, Start};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, eventually, nodes};
use crate::traffic::{Stored, bucket, delete, newest, put, put_command, put_many, reference};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_7_a_chunk_is_condemned_only_once_its_write_can_never_commit() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    let catalog = cluster.catalog.clone();
    let live = put(&catalog, "live").await;
    let released = put(&catalog, "released").await;
    delete(&catalog, &released).await;
    let (ticket, chunk) = (catalog.begin_write(), ChunkId::random());
    let write = ticket.id();
    let asked = vec![
        (reference(chunk), Owner { object: bucket().object("slow"), write }),
        (reference(live.chunk), live.owner.clone()),
        (reference(released.chunk), released.owner),
        // Stored for a committed write, which then used another chunk in its place.
        (reference(ChunkId::random()), live.owner.clone()),
        // Forged.
        (ChunkRef { digest: Digest([7; 32]), ..reference(live.chunk) }, live.owner),
    ];
    assert_eq!(catalog.condemned(asked.clone()).await, [false, false, false, true, true].map(Ok));

    drop(ticket);
    assert_eq!(catalog.condemned(asked).await, [true, false, false, true, true].map(Ok));
    let late = catalog.write(put_command("slow", write, chunk)).await;
    assert_eq!(late, Err(CatalogError::WriteClosed));

    let ticket = catalog.begin_write();
    let orphan =
        vec![(reference(chunk), Owner { object: bucket().object("orphan"), write: ticket.id() })];
    assert_eq!(catalog.condemned(orphan.clone()).await, [false].map(Ok));
    cluster.restart_gateway();
    assert_eq!(cluster.catalog.condemned(orphan).await, [true].map(Ok));
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deleted_chunks_are_dropped_after_their_grace_and_no_others() {
    let delete_grace = Duration::from_millis(300);
    let settings = Settings { delete_grace, range_split_bytes: 20_000, ..Settings::default() };
    let cluster = Cluster::start(3, 3, settings).await;
    let stored = put_many(&cluster.catalog, 300).await;
    eventually("a split", || cluster.leaders().len() > 1).await;
    let mut expected = std::collections::BTreeSet::new();
    for one in stored.iter().step_by(3) {
        delete(&cluster.catalog, one).await;
        expected.extend(nodes(1..=3).into_iter().map(|node| (node, one.chunk)));
    }
    eventually("the drops", || cluster.world.lock().dropped == expected).await;
    let asked = stored.iter().map(|one| (reference(one.chunk), one.owner.clone())).collect();
    let condemned: Vec<_> = (0..300).map(|n| Ok(n % 3 == 0)).collect();
    assert_eq!(cluster.catalog.condemned(asked).await, condemned);
    cluster.stop().await;
}

/// An evicted node looks like this from its start until its first lease, and then rejoins.
#[tokio::test(start_paused = true)]
async fn a_floor_leaves_an_evicted_nodes_later_writes_open() {
    let (leader, evicted) = (NodeId(1), NodeId(2));
    let node = Node {
        name: "evicted".into(),
        kind: NodeKind::Storage,
        address: String::new(),
        zone: String::new(),
        incarnation: Incarnation::FIRST,
        start: Start(5),
        membership: Membership::Evicted,
        up: false,
    };
    let view = ClusterView { nodes: [(evicted, node)].into_iter().collect(), ..Default::default() };
    let (net, (member, _)) =
        (Network::new(1).join(leader, Role::Storage), Member::fake(leader, view));
    let write = |start, sequence| WriteId { node: evicted, start: Start(start), sequence };
    for (last, first_open) in [(write(4, 9), write(5, 0)), (write(5, 3), write(5, 4))] {
        let floors = higher_floors(&net, &member, &[write(4, 1), last].into()).await;
        let floor = &floors[&evicted];
        assert_eq!(write(floor.start.0, floor.write_floor), first_open);
        assert!(floor.has_closed(last) && !floor.has_closed(first_open));
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_write_holds_only_its_own_chunks() {
    let cluster = Cluster::in_memory(
        3,
        3,
        Settings { delete_grace: Duration::from_secs(2), ..Settings::default() },
    )
    .await;
    let catalog = &cluster.catalog;
    let (slow, chunk) = (catalog.begin_write(), ChunkId::random());
    let given_up = Owner { object: bucket().object("given up"), write: catalog.begin_write().id() };
    let deleted = put(catalog, "deleted").await;
    delete(catalog, &deleted).await;
    eventually("the drop", || cluster.world.lock().dropped.contains(&(NodeId(1), deleted.chunk)))
        .await;
    let open = Owner { object: bucket().object("slow"), write: slow.id() };
    let asked = vec![(reference(chunk), open), (reference(ChunkId::random()), given_up)];
    assert_eq!(catalog.condemned(asked).await, [false, true].map(Ok));
    catalog.write(put_command("slow", slow.id(), chunk)).await.unwrap().unwrap();
    cluster.stop().await;
}

/// 600 more nodes, which each take 5 ms for a call. The first 30 of them never answer.
struct Crowd(Arc<Mutex<Vec<Instant>>>);

impl Crowd {
    const IDS: std::ops::Range<u32> = 1000..1600;

    fn join(cluster: &mut Cluster) -> Self {
        let arrivals = Arc::<Mutex<Vec<Instant>>>::default();
        for id in Self::IDS {
            let (net, arrivals) =
                (cluster.network.join(NodeId(id), Role::Storage), arrivals.clone());
            let work = move || {
                arrivals.lock().push(Instant::now());
                sleep(Duration::from_millis(if id < 1030 { 60_000 } else { 5 }))
            };
            let same = work.clone();
            net.handle(move |_, _: DropCopies| work().map(Ok));
            net.handle(move |_, AskProgress| same().map(|()| Progress::default()));
        }
        cluster.change_view(|view| {
            let node = view.nodes[&NodeId(1)].clone();
            view.nodes.extend(Self::IDS.map(|id| (NodeId(id), node.clone())));
            for id in Self::IDS.step_by(3) {
                let members =
                    [0, 1, 2].map(|nth| GroupMember { node: NodeId(id + nth), filled: true });
                view.groups.insert(GroupId(id), Group::new(members));
            }
        });
        Self(arrivals)
    }

    fn assert_called_in_turn(&self) {
        let arrivals = self.0.lock();
        assert_eq!(arrivals.len(), Self::IDS.len());
        let most_at_once = arrivals.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap();
        assert!(most_at_once <= 8, "{most_at_once} calls at once");
        assert!(*arrivals.last().unwrap() - arrivals[0] < Duration::from_secs(4));
    }
}

#[tokio::test(start_paused = true)]
async fn holders_are_told_a_few_at_a_time_and_silent_ones_hold_up_no_others() {
    let settings = Settings { delete_grace: Duration::from_secs(2), ..Settings::default() };
    let mut cluster = Cluster::in_memory(3, 3, settings).await;
    let (crowd, catalog) = (Crowd::join(&mut cluster), &cluster.catalog);
    let (ticket, chunk) = (catalog.begin_write(), ChunkId::random());
    let mut command = put_command("large", ticket.id(), chunk);
    if let Command::Object(_, ObjectChange::Put { body, .. }) = &mut command {
        let in_group = |id| ChunkRef { group: GroupId(id), ..reference(ChunkId::random()) };
        body.written.chunks = Crowd::IDS.step_by(3).map(in_group).collect();
    }
    catalog.write(command).await.unwrap().unwrap();
    let owner = Owner { object: bucket().object("large"), write: ticket.id() };
    drop(ticket);
    delete(catalog, &Stored { chunk, owner, version: newest(catalog, "large").await }).await;
    sleep(Duration::from_mins(1)).await;
    crowd.assert_called_in_turn();
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn gateways_are_asked_for_their_floors_a_few_at_a_time() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let (crowd, net) = (Crowd::join(&mut cluster), cluster.network.join(NodeId(1), Role::Storage));
    let (member, _) = Member::fake(NodeId(1), cluster.view().clone());
    let open = Crowd::IDS.map(|id| WriteId { node: NodeId(id), start: Start(1), sequence: 0 });
    higher_floors(&net, &member, &open.collect()).await;
    crowd.assert_called_in_turn();
    cluster.stop().await;
}

/// Counts the judgements that leave the gateway, and delays each.
fn watch_judgements(cluster: &Cluster, delay: Duration) -> Arc<Mutex<usize>> {
    let calls = Arc::<Mutex<usize>>::default();
    let counted = calls.clone();
    cluster.network.watch(move |message| {
        let is_judgement = message.method == Judge::METHOD && !message.is_reply;
        *counted.lock() += usize::from(is_judgement);
        delay * is_judgement.into()
    });
    calls
}

async fn with_several_ranges() -> (Cluster, Vec<(ChunkRef, Owner)>) {
    let settings = Settings { range_split_bytes: 20_000, ..Settings::default() };
    let cluster = Cluster::in_memory(3, 3, settings).await;
    let stored = put_many(&cluster.catalog, 600).await;
    sleep(Duration::from_mins(1)).await;
    let chunks = Vec::from_iter(stored.into_iter().map(|one| (reference(one.chunk), one.owner)));
    // The gateway learns where the ranges are.
    assert_eq!(cluster.catalog.condemned(chunks.clone()).await, vec![Ok(false); 600]);
    assert!(cluster.leaders().len() > 2);
    (cluster, chunks)
}

#[tokio::test(start_paused = true)]
async fn judgements_share_their_calls_and_a_slow_leader_gets_none_twice() {
    let (cluster, chunks) = with_several_ranges().await;
    for delay_ms in [5, 900, 3000] {
        let calls = watch_judgements(&cluster, Duration::from_millis(delay_ms));
        let asks = chunks.iter().map(|chunk| cluster.catalog.condemned(vec![chunk.clone()]));
        assert_eq!(join_all(asks).await, vec![[Ok(false)]; 600]);
        // The first call leaves before the others have asked.
        assert!(*calls.lock() <= cluster.leaders().len() + 1, "{calls:?} of {delay_ms} ms");
    }
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_range_that_does_not_judge_costs_no_other_verdict_and_holds_up_no_fill() {
    let (cluster, chunks) = with_several_ranges().await;
    let position = |chunk: &(ChunkRef, Owner)| chunk.1.object.position();
    let mut ranges = cluster.leaders().into_iter().map(|(range, _)| range);
    let stuck = ranges.find(|range| range.span.contains(&position(&chunks[300]))).unwrap();
    for (range, leader) in cluster.leaders() {
        let wanted = NodeId(if range.id == stuck.id { 1 } else { 2 });
        if leader != wanted {
            cluster.lead_at(range.id, wanted).await;
        }
    }
    // The leaders would even out their ranges.
    cluster.network.watch(|it| Duration::from_hours((it.method == AskLeaderLoad::METHOD).into()));
    cluster.catalog.condemned(chunks.clone()).await;
    cluster.network.watch(|it| {
        let is_stuck = it.method == Judge::METHOD && it.to == NodeId(1) && !it.is_reply;
        Duration::from_hours((is_stuck || it.method == AskLeaderLoad::METHOD).into())
    });
    let (catalog, began) = (&cluster.catalog, Instant::now());
    let fill = async {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(catalog.condemned_at_once(vec![chunks[599].clone()]).await, [Ok(false)]);
        assert!(began.elapsed() < Duration::from_millis(200));
    };
    let (verdicts, ()) = tokio::join!(catalog.condemned(chunks.clone()), fill);
    for (chunk, verdict) in chunks.iter().zip(verdicts) {
        assert_eq!(verdict.is_err(), stuck.span.contains(&position(chunk)));
    }
    cluster.stop().await;
}
