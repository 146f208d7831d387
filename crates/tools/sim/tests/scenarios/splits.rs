//! A split meets everything else that can happen to a group, and a growing cluster splits by itself.

use std::time::Duration;

use keyfall_control::state::Step;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET};
use keyfall_sim::simulate;
use keyfall_types::GroupId;
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, has, lose, name, rot};
use crate::short_rollbacks::forget_a_write;

async fn split_all(scene: &Scene) {
    let ids = scene.cluster.state().view.groups.keys().copied().collect();
    scene.take_steps(vec![Step::SplitGroups(ids)]).await;
    let revision = scene.cluster.state().view.revision;
    eventually("the new view", || scene.cluster.control.view().revision >= revision).await;
}

fn group_of(scene: &Scene, chunk: &ChunkRef) -> GroupId {
    scene.cluster.control.view().group_containing(chunk.narrowest_group()).unwrap().0
}

/// Moves only the chunk's own part of its origin.
async fn move_off(scene: &Scene, chunk: &ChunkRef, from: &Node) {
    let id = group_of(scene, chunk);
    scene.take_steps(vec![scene.step_to_move(id, from.id, scene.placement(id).1[0].id)]).await;
    eventually("the move", || !scene.cluster.control.view().groups[&id].is_kept_on(from.id)).await;
}

#[test]
fn rule_15_a_half_moves_only_with_the_write_that_its_whole_had_admitted() {
    simulate(async {
        let scene = Scene::of(4).await;
        let stalled_until = Instant::now() + Duration::from_secs(2);
        scene.nodes.iter().for_each(|node| *node.stalled_until.lock() = stalled_until);
        let (gateway, object) = (scene.gateway(), name(PLAIN_BUCKET, "0"));
        let split_and_move = async {
            sleep(Duration::from_millis(100)).await;
            split_all(&scene).await;
            let view = scene.cluster.control.view();
            let steps = view.groups.keys().map(|id| {
                let (members, others) = scene.placement(*id);
                scene.step_to_move(*id, members[0].id, others[0].id)
            });
            scene.take_steps(steps.collect()).await;
            sleep(Duration::from_millis(500)).await;
            let now = scene.cluster.control.view();
            let is_first_move = |id| now.groups[id].epoch == view.groups[id].epoch.next();
            assert!(view.groups.keys().any(is_first_move), "no move waited for the write");
        };
        tokio::join!(scene.clients.put(&gateway, &object, 1, false), split_and_move).0.unwrap();
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_15_a_member_that_slept_through_splits_hands_over_a_last_copy_and_keeps_the_rest() {
    simulate(async {
        let scene = Scene::of(4).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        for key in 1..100 {
            scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
        }
        let (members, _) = scene.placement(chunk.group);
        let sleeper = &members[0];
        sleeper.crash(&scene.cluster, Crash::Kill);
        scene.cluster.rotted.lock().insert(chunk.id);
        lose(&members[1], &chunk).await;
        lose(&members[2], &chunk).await;
        split_all(&scene).await;
        split_all(&scene).await;
        move_off(&scene, &chunk, sleeper).await;
        scene.reprotect().await;
        sleep(LONG).await;
        assert!(!scene.is_destroyed());

        sleeper.start(&scene.cluster);
        eventually("the offer", || members[1..].iter().all(|node| has(node, &chunk))).await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_15_a_split_clears_neither_a_restarted_member_nor_a_fill_in_doubt() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, (chunk, members)) = (&scene.cluster, forget_a_write(&scene).await);
        split_all(&scene).await;
        move_off(&scene, &chunk, &members[0]).await;
        split_all(&scene).await;
        let is_missed = || cluster.state().surveys.values().any(|it| it.lacking().count() > 0);
        eventually("the survey's finding", is_missed).await;

        cluster.network.heal();
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_15_damage_is_mended_and_garbage_dropped_in_a_half() {
    simulate(async {
        let scene = Scene::of(3).await;
        let deleted = name(PLAIN_BUCKET, "0");
        let (garbage, kept) =
            (scene.put(&deleted).await, scene.put(&name(PLAIN_BUCKET, "1")).await);
        split_all(&scene).await;
        scene.clients.delete(&scene.gateway(), &deleted).await.unwrap();
        eventually("the drops", || scene.nodes.iter().all(|node| !has(node, &garbage))).await;
        scene.nodes[..2].iter().for_each(|node| rot(node, &kept, false));
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    });
}

#[test]
fn a_cluster_that_grows_fourfold_splits_its_groups_twice_and_keeps_every_chunk() {
    simulate(async {
        let scene = Scene::of(3).await;
        for key in 0..60 {
            scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
        }
        (0..9).for_each(|_| scene.cluster.join(NodeKind::Storage));
        let groups = || scene.cluster.control.view().groups.clone();
        eventually("the splits", || groups().keys().all(|id| id.splits() == 2)).await;
        scene.reprotect().await;
        scene.come_to_rest().await;
        assert!(scene.is_destroyed() && groups().len() == 120);
    });
}
