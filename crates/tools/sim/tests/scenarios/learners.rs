//! Nodes that leave and return while a range still waits for them to catch up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::Crash;
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually};

/// A replica that was erased is never made again, so the range would wait for this one for ever.
#[test]
fn a_learner_that_is_evicted_and_resumed_before_its_range_notices_still_gets_its_vote() {
    simulate(async {
        // With a fifth node, every range wants a voter on each.
        let scene = Scene::of(4).await;
        scene.put_off_evictions().await;
        let cluster = &scene.cluster;
        cluster.join(NodeKind::Storage);
        let newcomer = cluster.storage_nodes().remove(4);
        let (id, is_learner) = (newcomer.id, Arc::new(AtomicBool::new(false)));
        let has_snapshot_coming = is_learner.clone();
        cluster.network.watch(move |message| {
            let is_snapshot = message.to == id && message.method.starts_with("raft.bulk");
            // From then on no range hears that control wants it elsewhere.
            let is_placement = has_snapshot_coming.fetch_or(is_snapshot, Ordering::Relaxed)
                && message.method.contains("place");
            LONG * u32::from(is_snapshot || is_placement)
        });
        eventually("a range to choose it", || is_learner.load(Ordering::Relaxed)).await;

        operator::change_node(cluster, id, NodeChange::Drain).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        // While a voter is down, no range drops a barred learner either.
        scene.nodes[0].crash(cluster, Crash::Kill);
        eventually("its absence", || !cluster.control.view().is_up(scene.nodes[0].id)).await;
        operator::change_node(cluster, id, NodeChange::Evict).await.unwrap();
        eventually("the eviction", || cluster.control.view().is_evicted(id)).await;
        // It starts again, and looks whether it may erase its replicas.
        sleep(Duration::from_secs(10)).await;
        operator::change_node(cluster, id, NodeChange::Resume).await.unwrap();
        scene.nodes[0].start(cluster);
        sleep(Duration::from_secs(10)).await;
        cluster.network.watch(|_| Duration::ZERO);
        sleep(LONG).await;
        scene.come_to_rest().await;
    });
}
