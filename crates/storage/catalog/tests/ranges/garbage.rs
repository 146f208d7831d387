use std::time::Duration;

use keyfall_catalog::{CatalogError, higher_floors};
use keyfall_member::Member;
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::{ClusterView, Membership, Node, NodeKind};
use keyfall_types::{ChunkId, Digest, Incarnation, NodeId, Start};

use crate::cluster::{Cluster, eventually, nodes};
use crate::traffic::{bucket, delete, put, put_command, put_many, reference};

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
    assert_eq!(catalog.condemned(asked.clone()).await.unwrap(), [false, false, false, true, true]);

    drop(ticket);
    assert_eq!(catalog.condemned(asked).await.unwrap(), [true, false, false, true, true]);
    let late = catalog.write(put_command("slow", write, chunk)).await;
    assert_eq!(late, Err(CatalogError::WriteClosed));

    let ticket = catalog.begin_write();
    let orphan =
        vec![(reference(chunk), Owner { object: bucket().object("orphan"), write: ticket.id() })];
    assert_eq!(catalog.condemned(orphan.clone()).await.unwrap(), [false]);
    cluster.restart_gateway();
    assert_eq!(cluster.catalog.condemned(orphan).await.unwrap(), [true]);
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
    let condemned: Vec<_> = (0..300).map(|n| n % 3 == 0).collect();
    assert_eq!(cluster.catalog.condemned(asked).await.unwrap(), condemned);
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
    assert_eq!(catalog.condemned(asked).await.unwrap(), [false, true]);
    catalog.write(put_command("slow", slow.id(), chunk)).await.unwrap().unwrap();
    cluster.stop().await;
}
