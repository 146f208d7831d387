//! Ranges in three zones, while nodes come, go and fail.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::{operator, oracle, simulate};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use crate::scene::{LONG, Scene, name};

const MOST_NODES: usize = 9;

fn voters_of_ranges(scene: &Scene) -> Vec<Vec<keyfall_types::NodeId>> {
    let state = scene.cluster.state();
    let ranges = state.placement.directory().onward_from(&Position::default());
    ranges.map(|range| range.voters.clone()).collect()
}

async fn pause_up_to(seconds: u64) {
    sleep(Duration::from_millis(rand::random_range(0..seconds * 1000))).await;
}

/// A node that has just been chosen for a range is the worst one to lose.
async fn take_a_random_step(scene: &Scene, step: u32) {
    let cluster = &scene.cluster;
    let (running, stopped): (Vec<_>, Vec<_>) =
        cluster.gateways().into_iter().partition(|node| node.process().is_some());
    let any = |nodes: Vec<Arc<Node>>| nodes.into_iter().choose(&mut rand::rng());
    let may_crash = stopped.len() < 2;
    match rand::random_range(0..6) {
        0 if cluster.gateways().len() < MOST_NODES => {
            cluster.join(NodeKind::Storage);
            pause_up_to(3).await;
            if may_crash {
                cluster.gateways().last().unwrap().crash(cluster, Crash::Kill);
            }
        }
        1 | 2 if may_crash => any(running).unwrap().crash(cluster, Crash::Kill),
        3 => _ = operator::change_node(cluster, any(running).unwrap().id, NodeChange::Drain).await,
        4 => {
            let Some(gateway) = running.iter().find_map(|node| node.serving()) else { return };
            for nth in 0..4 {
                let key = name(PLAIN_BUCKET, &format!("{nth}-{step}-{}", "x".repeat(900)));
                _ = scene.clients.put(&gateway, &key, 1, false).await;
            }
        }
        _ => any(stopped).into_iter().for_each(|node| node.start(cluster)),
    }
}

fn check_random_steps(storage_nodes: u32) {
    simulate(async {
        let mut shape = Shape { zones: Some(3), ..Shape::of(storage_nodes) };
        shape.settings.range_split_bytes = 8 << 10;
        let scene = Scene::shaped(shape).await;
        let cluster = &scene.cluster;
        let steps = async {
            for step in 0..40 {
                take_a_random_step(&scene, step).await;
                pause_up_to(8).await;
            }
            let stopped = cluster.gateways().into_iter().filter(|node| node.process().is_none());
            stopped.for_each(|node| node.start(cluster));
            sleep(LONG * 2).await;
        };
        tokio::select! {
            () = oracle::check_ranges_outlast_a_zone(cluster.clone()) => unreachable!(),
            () = steps => {}
        }
        let view = cluster.control.view();
        let zones = view.staying_nodes().map(|(_, node)| &node.zone);
        let has_three_zones = std::collections::BTreeSet::from_iter(zones).len() == 3;
        for voters in voters_of_ranges(&scene) {
            assert!(!has_three_zones || oracle::are_apart(&view, &voters), "{voters:?} at rest");
        }
    });
}

#[test]
fn ranges_outlast_a_zone_at_every_step_from_four_nodes() {
    check_random_steps(4);
}

#[test]
fn ranges_outlast_a_zone_at_every_step_from_six_nodes() {
    check_random_steps(6);
}

#[test]
fn ranges_outlast_a_zone_at_every_step_from_eight_nodes() {
    check_random_steps(8);
}
