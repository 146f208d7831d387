//! Voters fail just as their range changes its voters.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::operator::{
    Abandon, GetClusterStatus, ListReplicas, NodeChange, Order, RebuildRanges,
};
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::{Crash, Drive, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::{operator, simulate};
use tokio::time::{sleep, timeout};

use crate::scene::{LONG, Scene, eventually, name};

/// Its range has an object.
async fn scene_of(nodes: u32) -> Scene {
    let mut shape = Shape::of(nodes);
    shape.settings.lease = Duration::from_secs(10);
    let scene = Scene::shaped(shape).await;
    scene.put_off_evictions().await;
    scene.put(&name(PLAIN_BUCKET, "before")).await;
    sleep(LONG).await;
    scene
}

fn range(scene: &Scene) -> RangeDescriptor {
    let at = name(PLAIN_BUCKET, "before").position();
    scene.cluster.state().placement.directory().onward_from(&at).next().unwrap().clone()
}

fn voters(scene: &Scene) -> Vec<Arc<Node>> {
    range(scene).voters.iter().map(|id| scene.cluster.node(*id)).collect()
}

fn leader_and_followers(scene: &Scene) -> (Arc<Node>, Vec<Arc<Node>>) {
    let (id, mut voters) = (range(scene).id, voters(scene));
    let leader = voters.iter().position(|node| {
        let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
        hosted.iter().any(|(range, status)| range.id == id && status.is_leader)
    });
    (voters.remove(leader.unwrap()), voters)
}

/// So that a test can act between two steps of a change.
fn slow_down_raft(scene: &Scene) {
    scene.cluster.network.watch(|message| {
        Duration::from_millis(30) * u32::from(message.method.starts_with("raft."))
    });
}

async fn replace_disks(scene: &Scene, nodes: &[Arc<Node>]) {
    nodes.iter().for_each(|node| drop(node.swap_drive(&scene.cluster, Drive::default())));
    nodes.iter().for_each(|node| node.start(&scene.cluster));
    sleep(LONG).await;
}

async fn shows(scene: &Scene, kind: &str) -> bool {
    let status = operator::ask(&scene.cluster, GetClusterStatus).await.unwrap();
    status.problems.iter().any(|problem| problem.kind == kind)
}

async fn assert_it_serves(scene: &Scene) {
    assert_eq!(scene.chunks_of(&name(PLAIN_BUCKET, "before")).await.len(), 1);
    scene.clients.put(&scene.gateway(), &name(PLAIN_BUCKET, "later"), 0, false).await.unwrap();
}

async fn assert_a_rebuild_mends_it(scene: &Scene) {
    assert!(shows(scene, "range-lost").await);
    let order = RebuildRanges { order: Order::by("sim"), dry_run: false };
    operator::ask(&scene.cluster, order).await.unwrap();
    sleep(LONG).await;
    assert_it_serves(scene).await;
    assert!(!shows(scene, "range-lost").await);
}

#[test]
fn a_range_does_not_shrink_onto_dead_voters_that_still_have_their_leases() {
    // The range keeps three of the four that stay, so it wants both dead ones in one of these cases.
    for spared in 1..4 {
        simulate(async {
            let scene = scene_of(5).await;
            let (_, mut followers) = leader_and_followers(&scene);
            followers.remove(spared);
            followers[1..].iter().for_each(|node| node.crash(&scene.cluster, Crash::Kill));
            operator::change_node(&scene.cluster, followers[0].id, NodeChange::Drain)
                .await
                .unwrap();
            sleep(LONG).await;
            assert_it_serves(&scene).await;
            assert_eq!(range(&scene).voters.len(), 3);
        });
    }
}

/// Three of the five that control knows of are left, so only the replicas can tell.
#[test]
fn a_range_that_loses_most_new_voters_in_a_change_is_shown_and_an_abandonment_mends_it() {
    simulate(async {
        let scene = scene_of(5).await;
        let (cluster, id) = (&scene.cluster, range(&scene).id);
        let drained = leader_and_followers(&scene).1[0].id;
        let mut kept = voters(&scene);
        let asker = cluster.key_nodes()[0].started().unwrap();
        let new_voters_at = async |node| {
            let net = asker.net.clone();
            let listing =
                asker.process.run(async move { net.call(node, ListReplicas, LONG).await });
            let replicas = listing.await.unwrap().unwrap().unwrap();
            replicas.into_iter().find(|it| it.range.id == id)?.voter_sets.into_iter().nth(1)
        };
        slow_down_raft(&scene);
        operator::change_node(cluster, drained, NodeChange::Drain).await.unwrap();
        let logged = async {
            loop {
                match new_voters_at(drained).await {
                    Some(voters) => break voters,
                    None => sleep(Duration::from_millis(2)).await,
                }
            }
        };
        let new = timeout(LONG, logged).await.unwrap();
        let leader = leader_and_followers(&scene).0.id;
        kept.retain(|node| node.id != leader && new.iter().any(|(id, _)| *id == node.id));
        kept[..2].iter().for_each(|node| node.crash(cluster, Crash::Kill));
        sleep(LONG).await;
        assert!(shows(&scene, "no-quorum").await);

        let nodes = kept[..2].iter().map(|node| node.name()).collect();
        let order = Abandon { order: Order::by("sim"), nodes, zones: Vec::new(), dry_run: false };
        operator::ask(cluster, order).await.unwrap();
        sleep(LONG).await;
        assert_it_serves(&scene).await;
    });
}

#[test]
fn a_range_that_loses_most_old_voters_in_a_change_is_rebuilt() {
    simulate(async {
        let scene = scene_of(4).await;
        let (id, mut old) = (range(&scene).id, voters(&scene));
        slow_down_raft(&scene);
        scene.cluster.join(NodeKind::Storage);
        let has_logged_it = |node: &Arc<Node>| {
            let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
            hosted.iter().any(|(range, status)| range.id == id && status.voters.len() == 5)
        };
        let logged = async {
            while !old.iter().any(has_logged_it) {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(LONG, logged).await.unwrap();
        old.retain(|node| !has_logged_it(node));
        assert_eq!(old.len(), 2);
        replace_disks(&scene, &old).await;
        assert_a_rebuild_mends_it(&scene).await;
    });
}

#[test]
fn a_range_is_rebuilt_from_a_voter_that_missed_a_move() {
    simulate(async {
        let scene = scene_of(4).await;
        let (cluster, old) = (&scene.cluster, voters(&scene));
        old[0].crash(cluster, Crash::Kill);
        operator::change_node(cluster, old[1].id, NodeChange::Drain).await.unwrap();
        eventually("the move", || !range(&scene).voters.contains(&old[1].id)).await;
        sleep(LONG).await;
        let mut others = voters(&scene);
        others.retain(|node| node.id != old[0].id);
        replace_disks(&scene, &others).await;
        old[0].start(cluster);
        sleep(LONG).await;
        assert_a_rebuild_mends_it(&scene).await;
    });
}
