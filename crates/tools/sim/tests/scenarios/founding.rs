//! Storage nodes that are lost or late as the cluster is founded.

use std::sync::Arc;
use std::time::Duration;

use keyfall_sim::cluster::{Cluster, Crash, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::simulate;
use keyfall_types::Start;
use tokio::time::sleep;

use crate::scene::{Scene, eventually, name};

/// Each of the `lost` loses power as soon as control has it at `start`. A job then needs every range.
async fn serve_and_reprotect_without(lost: &[usize], start: Start) -> (Scene, Vec<Arc<Node>>) {
    keyfall_sim::world::kill_all();
    let cluster = Cluster::launch(Shape::of(7));
    let lost = Vec::from_iter(lost.iter().map(|nth| cluster.storage_nodes()[*nth].clone()));
    let lose = async |node: &Arc<Node>| {
        while cluster.control.view().nodes.get(&node.id).map_or(Start(0), |it| it.start) < start {
            sleep(Duration::from_millis(1)).await;
        }
        node.crash(&cluster, Crash::PowerLoss);
    };
    futures::future::join_all(lost.iter().map(lose)).await;
    cluster.finish_founding().await;

    let scene = Scene::on(cluster).await;
    scene.put(&name(PLAIN_BUCKET, "0")).await;
    scene.reprotect().await;
    eventually("the end of the job", || scene.is_destroyed()).await;
    (scene, lost)
}

#[test]
fn a_node_that_is_lost_as_it_first_starts_stops_no_range() {
    simulate(async {
        for nth in 0..7 {
            serve_and_reprotect_without(&[nth], Start(1)).await;
        }
    });
}

#[test]
fn two_founders_may_first_start_after_the_ranges_have_gone_on_without_them() {
    simulate(async {
        let (scene, late) = serve_and_reprotect_without(&[0, 3], Start(0)).await;
        late.iter().for_each(|node| node.start(&scene.cluster));
        scene.come_to_rest().await;
    });
}

#[test]
fn a_founder_that_is_killed_as_it_first_starts_stops_no_range_beside_a_lost_one() {
    simulate(async {
        keyfall_sim::world::kill_all();
        let cluster = Cluster::launch(Shape::of(3));
        let [lost, killed, _] = &cluster.storage_nodes()[..] else { unreachable!() };
        lost.crash(&cluster, Crash::PowerLoss);
        while cluster.control.view().nodes.get(&killed.id).is_none_or(|it| it.start == Start(0)) {
            sleep(Duration::from_millis(1)).await;
        }
        killed.crash(&cluster, Crash::Kill);
        killed.start(&cluster);
        cluster.finish_founding().await;
        Scene::on(cluster).await.put(&name(PLAIN_BUCKET, "0")).await;
    });
}
