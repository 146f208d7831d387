//! Several storage nodes are down at once.

use keyfall_proto::operator::GetClusterStatus;
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET, Shape, until};
use keyfall_sim::{operator, simulate};

use crate::scene::{LONG, Scene, eventually, has, lose, name};

async fn problems(scene: &Scene) -> Vec<(String, Option<String>)> {
    let status = operator::ask(&scene.cluster, GetClusterStatus).await.unwrap();
    status.problems.into_iter().map(|problem| (problem.kind, problem.object)).collect()
}

#[test]
fn two_dead_members_of_a_group_are_rebuilt_from_the_third_and_the_job_ends() {
    simulate(async {
        let scene = Scene::of(7).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let dead = &scene.placement(chunk.group).0[..2];
        dead.iter().for_each(|node| node.crash(&scene.cluster, Crash::PowerLoss));
        let copies = || scene.nodes.iter().filter(|node| has(node, &chunk)).count();
        eventually("three copies", || copies() == 3).await;
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.clients.read_everything(&scene.gateway()).await.unwrap();
        dead.iter().for_each(|node| node.start(&scene.cluster));
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_10_a_write_that_only_two_dead_nodes_have_keeps_them_and_the_key_until_one_returns() {
    simulate(async {
        let scene = Scene::of(7).await;
        let cluster = &scene.cluster;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let [first, second, survivor] = &scene.placement(chunk.group).0[..] else { unreachable!() };
        lose(survivor, &chunk).await;
        [first, second].iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
        scene.reprotect().await;
        assert!(!until(LONG, || scene.is_destroyed()).await);
        let view = cluster.control.view();
        assert_eq!(view.degraded_groups().count(), 0, "the other chunks have their copies");
        assert!(!view.is_evicted(first.id) && !view.is_evicted(second.id));
        let named = ("repair-waits".into(), Some(format!("{PLAIN_BUCKET}/0")));
        assert!(problems(&scene).await.contains(&named));

        first.start(cluster);
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.clients.read_everything(&scene.gateway()).await.unwrap();
        second.start(cluster);
        scene.come_to_rest().await;
    });
}

#[test]
fn copies_and_voters_share_zones_only_until_the_lost_zone_is_back() {
    simulate(async {
        let scene = Scene::shaped(Shape { zones: Some(3), ..Shape::of(7) }).await;
        let cluster = &scene.cluster;
        scene.put(&name(PLAIN_BUCKET, "0")).await;
        // It has three of the seven storage nodes, and a key voter.
        let zone = cluster.zone_around(scene.nodes[0].id);
        zone.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
        let mut lost = zone.iter().filter(|node| !node.is_key_node());
        assert_eq!(lost.clone().count(), 3);
        let is_evicted = |id| cluster.control.view().is_evicted(id);
        eventually("the evictions", || lost.clone().all(|node| is_evicted(node.id))).await;
        assert_eq!(problems(&scene).await, [("zones-shared".into(), None)]);

        zone.iter().for_each(|node| node.start(cluster));
        scene.come_to_rest().await;
        assert!(!lost.any(|node| is_evicted(node.id)));
        tokio::time::sleep(LONG).await;
        assert_eq!(problems(&scene).await, []);
    });
}
