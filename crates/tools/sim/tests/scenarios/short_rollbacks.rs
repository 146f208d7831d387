//! A disk that goes back by less than a renewal keeps its incarnation, and may have forgotten a write.

use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Request;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::GroupFilled;
use keyfall_proto::operator::ListNodes;
use keyfall_proto::store::PutCopy;
use keyfall_proto::view::Group;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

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

/// Of the next write's copies, the first arrives at once, the second after `late`, and the third never.
/// The gateway's other tries are lost until the second is answered. No move ends.
/// Returns who gets those copies.
fn spread_a_write(scene: &Scene, late: Duration) -> Arc<Mutex<Vec<NodeId>>> {
    let receivers = Arc::new(Mutex::new(Vec::new()));
    let (noted, is_answered) = (receivers.clone(), Mutex::new(false));
    scene.cluster.network.watch(move |message| {
        if message.method == GroupFilled::METHOD {
            return LONG * 100;
        }
        let (mut noted, mut is_answered) = (noted.lock(), is_answered.lock());
        if message.method != PutCopy::METHOD || message.is_reply || *is_answered {
            *is_answered |=
                message.method == PutCopy::METHOD && noted.get(1) == Some(&message.from);
            return Duration::ZERO;
        }
        noted.push(message.to);
        [Duration::ZERO, late].get(noted.len() - 1).copied().unwrap_or(LONG * 100)
    });
    receivers
}

#[test]
fn rule_11_a_write_does_not_count_a_copy_that_its_member_forgot_before_the_next_arrived() {
    const LATE: Duration = Duration::from_secs(8);
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, name) = (&scene.cluster, name(PLAIN_BUCKET, "0"));
        scene.put_off_evictions().await;
        let receivers = spread_a_write(&scene, LATE);
        // A gateway's own copy takes no message, so moves that never end close its groups.
        let gateway = scene.nodes[0].id;
        let keep_groups_off = |id, group: &Group| {
            let to = scene.nodes.iter().find(|node| !group.has_member(node.id))?.id;
            group.has_member(gateway).then(|| scene.step_to_move(id, gateway, to))
        };
        let view = cluster.control.view();
        let steps = view.groups.iter().filter_map(|(id, group)| keep_groups_off(*id, group));
        scene.take_steps(steps.collect()).await;
        sleep(Duration::from_millis(100)).await;

        let began = Instant::now();
        let (chunk, put) = scene.begin_put(&name).await;
        let first = receivers.lock()[0];
        let first = scene.nodes.iter().find(|node| node.id == first).unwrap();
        lose(first, &chunk).await;
        *cluster.rolled_back.lock() = Some(first.id);
        first.crash(cluster, Crash::Kill);
        first.start(cluster);
        eventually("its start", || first.serving().is_some()).await;
        while blockers(&scene, first).await.contains(&"comparing".into()) {
            sleep(Duration::from_millis(50)).await;
        }
        assert!(began.elapsed() < LATE, "not set up: it had not settled before the second copy");

        put.finish().await.unwrap();
        let chunk = scene.chunks_of(&name).await[0];
        let copies = scene.nodes.iter().filter(|node| has(node, &chunk)).count();
        assert!(copies >= 2, "an acknowledged write has {copies} copy on settled nodes");
    });
}
