//! Several storage nodes are down at once.

mod disks;

use std::time::Duration;

use keyfall_proto::operator::GetClusterStatus;
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET, Shape, until};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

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
        sleep(LONG).await;
        assert_eq!(problems(&scene).await, []);
    });
}

#[test]
fn a_node_that_returns_during_a_job_keeps_its_copies_and_fetches_only_what_is_new() {
    simulate(async {
        let mut shape = Shape::of(6);
        shape.settings.evict_after = LONG * 2;
        let scene = Scene::shaped(shape).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[5]);
        // The job is another tenant's, so no sweep moves these copies.
        let put = async |keys: std::ops::Range<u32>| {
            let mut chunks = Vec::new();
            for key in keys {
                chunks.push(scene.put(&name(PLAIN_BUCKET, &key.to_string())).await);
            }
            chunks
        };
        let mut old = put(0..30).await;
        old.retain(|chunk| has(node, chunk));
        let places = || {
            let store = node.storage().unwrap().store;
            let entries = old.iter().map(|chunk| store.entry(chunk.group, chunk.id));
            Vec::from_iter(entries.map(|entry| entry.map(|it| (it.segment, it.offset))))
        };
        let groups = || Vec::from_iter(cluster.state().view.groups_kept_on(node.id).map(|it| it.0));
        let (places_before, groups_before) = (places(), groups());
        node.crash(cluster, Crash::Kill);
        let job = cluster.tenants()[1].id;
        operator::reprotect(cluster, job).await.unwrap();
        eventually("the early rebuild", || groups().is_empty()).await;
        put(30..40).await;
        scene.clients.delete(&scene.gateway(), &name(PLAIN_BUCKET, "30")).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert!(cluster.control.view().tenants[&job].job.is_some(), "P4: the node is not evicted");

        node.start(cluster);
        eventually("the return", || groups() == groups_before).await;
        scene.come_to_rest().await;
        assert!(!old.is_empty());
        assert_eq!(places(), places_before, "copies were dropped and fetched again");
    });
}
