//! Running nodes that are evicted.

use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Request;
use keyfall_proto::control::{ControlError, PlaceRange, ReportRanges};
use keyfall_proto::keys::ReportKnownKeys;
use keyfall_proto::operator::{ListReplicas, NodeChange};
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::PLAIN_BUCKET;
use keyfall_sim::{operator, simulate};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, name};

fn hold_up(scene: &Scene, methods: &'static [&str]) {
    scene.cluster.network.watch(move |message| {
        if methods.contains(&message.method) { LONG * 100 } else { Duration::ZERO }
    });
}

/// Of each replica, as its own log has them.
async fn voters_of_ranges(scene: &Scene) -> Vec<Vec<NodeId>> {
    let (asker, mut voters) = (scene.cluster.key_nodes()[0].started().unwrap(), Vec::new());
    for node in scene.cluster.gateways() {
        let net = asker.net.clone();
        let listing = asker.process.run(async move { net.call(node.id, ListReplicas, LONG).await });
        let replicas = listing.await.unwrap().unwrap().unwrap();
        voters.extend(replicas.iter().map(|it| it.voters.iter().map(|voter| voter.0).collect()));
    }
    voters
}

#[test]
fn an_eviction_is_refused_for_a_range_whose_move_control_has_not_heard_of() {
    simulate(async {
        let scene = Scene::of(3).await;
        hold_up(&scene, &[ReportRanges::METHOD]);
        (0..6).for_each(|_| scene.cluster.join(NodeKind::Storage));
        sleep(LONG).await;
        hold_up(&scene, &[ReportRanges::METHOD, PlaceRange::METHOD]);
        sleep(LONG / 4).await;

        // The range drops the first two, and must keep the third. The directory has only the founders,
        // and so allows any eviction but that of a second founder.
        let ranges = voters_of_ranges(&scene).await;
        let voters = ranges.iter().find(|voters| voters.len() == 5).expect("a range has grown");
        let order = |nth: usize, change| operator::change_node(&scene.cluster, voters[nth], change);
        let first_three =
            [(0, NodeChange::EvictSharingNames), (1, NodeChange::Evict), (4, NodeChange::Evict)];
        for (nth, change) in first_three {
            order(nth, change).await.unwrap();
            sleep(LONG / 4).await;
        }
        let outcome = order(3, NodeChange::Evict).await;
        let Err(ControlError::Blocked(why)) = outcome else { panic!("not refused: {outcome:?}") };
        assert!(why.iter().any(|it| it.kind == "ranges-need-it"), "{why:?}");

        order(3, NodeChange::EvictSharingNames).await.unwrap();
        let gateway = scene.cluster.node(voters[2]).serving().unwrap();
        scene.clients.put(&gateway, &name(PLAIN_BUCKET, "0"), 1, false).await.unwrap();
    });
}

#[test]
fn an_evicted_node_that_runs_on_makes_no_refused_call_and_reports_once_it_is_back() {
    simulate(async {
        let scene = Scene::of(4).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
        operator::change_node(cluster, node.id, NodeChange::Evict).await.unwrap();
        sleep(LONG * 2).await;
        assert!(cluster.control.view().is_evicted(node.id) && node.process().is_some());

        let refused = Arc::new(Mutex::new(Vec::new()));
        for (_, net) in cluster.nodes().iter().filter_map(|node| node.process()) {
            let refused = refused.clone();
            net.on_forbidden(move |_, method, _| refused.lock().push(method.to_owned()));
        }
        sleep(LONG * 2).await;
        assert_eq!(*refused.lock(), [""; 0]);

        operator::change_node(cluster, node.id, NodeChange::Resume).await.unwrap();
        eventually("its report", || {
            node.process().is_some_and(|it| it.1.calls_sent().contains_key(ReportKnownKeys::METHOD))
        })
        .await;
    });
}
