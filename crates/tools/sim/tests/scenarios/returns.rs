//! The work that nodes make when they return.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_sim::cluster::{Crash, PLAIN_BUCKET, Shape, until};
use keyfall_sim::simulate;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scene::{LONG, Scene, has, name};

const OBJECTS: u32 = 1500;

/// Counts the calls of each kind that begin from now on.
fn count_calls(scene: &Scene) -> Arc<Mutex<BTreeMap<String, u32>>> {
    let calls = Arc::<Mutex<BTreeMap<String, u32>>>::default();
    let counted = calls.clone();
    scene.cluster.network.watch(move |message| {
        *counted.lock().entry(message.method.into()).or_default() += u32::from(!message.is_reply);
        Duration::ZERO
    });
    calls
}

async fn without_scrubs(storage_nodes: u32, evict_after: Duration) -> Scene {
    let mut shape = Shape { zones: Some(3), ..Shape::of(storage_nodes) };
    (shape.settings.scrub_every, shape.settings.evict_after) = (LONG * 10_000, evict_after);
    Scene::shaped(shape).await
}

#[test]
fn a_node_that_has_missed_many_writes_has_them_judged_in_few_calls() {
    simulate(async {
        let scene = without_scrubs(3, LONG * 100).await;
        let (absent, mut chunks) = (&scene.nodes[2], Vec::new());
        absent.crash(&scene.cluster, Crash::Kill);
        let objects = Vec::from_iter((0..OBJECTS).map(|key| name(PLAIN_BUCKET, &key.to_string())));
        for object in &objects {
            scene.clients.put(&scene.gateway(), object, 1, false).await.unwrap();
            chunks.extend(scene.chunks_of(object).await);
        }
        let calls = count_calls(&scene);
        absent.start(&scene.cluster);
        assert!(until(LONG, || chunks.iter().all(|chunk| has(absent, chunk))).await);
        let (calls, groups) = (calls.lock(), scene.cluster.control.view().groups.len() as u32);
        assert!(
            calls["catalog.judge"] <= groups && calls["repair.describe"] <= groups,
            "{calls:?}"
        );
    });
}

#[test]
fn a_zone_that_gets_its_groups_back_makes_few_views_a_second() {
    simulate(async {
        let scene = without_scrubs(18, LONG).await;
        let cluster = &scene.cluster;
        for key in 0..OBJECTS / 5 {
            let object = name(PLAIN_BUCKET, &key.to_string());
            scene.clients.put(&scene.gateway(), &object, 1, false).await.unwrap();
        }
        let mut zone = cluster.zone_around(scene.nodes[17].id);
        zone.retain(|node| !node.is_key_node());
        zone.iter().for_each(|node| node.crash(cluster, Crash::Kill));
        // A job has the groups rebuilt long before an eviction.
        scene.reprotect().await;
        let held = || {
            let view = cluster.control.view();
            let on_zone = |node| zone.iter().any(|it| it.id == node);
            view.groups.values().filter(|group| group.nodes().any(on_zone)).count()
        };
        let had = held();
        assert!(until(LONG / 2, || held() == 0).await);
        zone.iter().for_each(|node| node.start(cluster));
        assert!(until(LONG, || held() > 0).await);
        let (calls, began) = (count_calls(&scene), Instant::now());
        let mut most_moves = 0;
        let is_back = until(LONG * 2, || {
            let view = cluster.control.view();
            most_moves =
                view.groups.values().filter(|it| it.moving.is_some()).count().max(most_moves);
            held() > had * 3 / 4
        });
        assert!(is_back.await);
        let views = f64::from(calls.lock()["control.watch"]) / 21.0;
        let per_s = views / began.elapsed().as_secs_f64();
        assert!(most_moves <= 2 * zone.len() && per_s < 6.0, "{most_moves} moves, {per_s} views");
    });
}

#[test]
#[should_panic = "open bug: returning-zone-floods-nodes-with-views"]
fn nodes_that_return_together_share_their_views() {
    simulate(async {
        let scene = without_scrubs(18, LONG * 100).await;
        let cluster = &scene.cluster;
        let mut zone = cluster.zone_around(scene.nodes[17].id);
        zone.retain(|node| !node.is_key_node());
        let up = || zone.iter().filter(|node| cluster.control.view().is_up(node.id)).count();
        zone.iter().for_each(|node| node.crash(cluster, Crash::Kill));
        assert!(until(LONG, || up() == 0).await);
        let before = cluster.control.view().revision;
        zone.iter().for_each(|node| node.start(cluster));
        assert!(until(LONG, || up() == zone.len()).await);
        let views = (cluster.control.view().revision.0 - before.0) as usize;
        assert!(views < zone.len(), "open bug: returning-zone-floods-nodes-with-views");
    });
}
