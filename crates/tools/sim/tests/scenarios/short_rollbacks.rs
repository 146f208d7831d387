//! A disk that goes back by less than a renewal keeps its incarnation, and may have forgotten a write.

use std::sync::Arc;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::ListNodes;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name};

/// Leaves a chunk on the first member alone, which no storage node reaches. The second member has
/// forgotten the write, and the third has missed it.
pub async fn forget_a_write(scene: &Scene) -> (ChunkRef, Vec<Arc<Node>>) {
    let cluster = &scene.cluster;
    scene.put_off_evictions().await;
    let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
    scene.come_to_rest().await;
    let (members, _) = scene.placement(chunk.group);
    let others = scene.nodes.iter().filter(|node| node.id != members[0].id);
    others.for_each(|other| cluster.network.cut(members[0].id, other.id));
    lose(&members[2], &chunk).await;
    lose(&members[1], &chunk).await;
    *cluster.rolled_back.lock() = Some(members[1].id);
    members[1].crash(cluster, Crash::Kill);
    members[1].start(cluster);
    eventually("its start", || members[1].serving().is_some()).await;
    (chunk, members)
}

async fn blockers(scene: &Scene, node: &Node) -> Vec<String> {
    let nodes = operator::ask(&scene.cluster, ListNodes).await.unwrap();
    let listed = nodes.into_iter().find(|it| it.id == node.id).unwrap();
    listed.blockers.into_iter().map(|blocker| blocker.kind).collect()
}

#[test]
fn rule_10_a_move_from_a_restarted_member_and_one_other_ends_in_doubt() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, (chunk, members)) = (&scene.cluster, forget_a_write(&scene).await);
        let target = scene.placement(chunk.group).1.remove(0);
        scene.take_steps(vec![scene.step_to_move(chunk.group, members[0].id, target.id)]).await;
        let has_moved = || cluster.control.view().groups[&chunk.group].has_member(target.id);
        eventually("the move", has_moved).await;
        let is_missed = || cluster.state().surveys.values().any(|it| it.lacking().count() > 0);
        eventually("the survey's finding", is_missed).await;

        cluster.network.heal();
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_11_a_restarted_member_is_settled_only_once_it_has_compared_with_both_others() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (chunk, members) = forget_a_write(&scene).await;
        sleep(LONG).await;
        assert!(!has(&members[1], &chunk));
        assert!(blockers(&scene, &members[1]).await.contains(&"comparing".into()));

        scene.cluster.network.heal();
        scene.come_to_rest().await;
    });
}
