//! Nodes that run, and yet must not be left with work that only they would do.

use std::time::Duration;

use keyfall_proto::operator::GetClusterStatus;
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET, until};
use keyfall_sim::{operator, simulate};

use crate::scene::{Scene, name};

#[test]
fn a_node_that_keeps_crashing_is_named_and_in_time_evicted() {
    simulate(async {
        let scene = Scene::of(4).await;
        let cluster = &scene.cluster;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let bad = scene.placement(chunk.group).0.pop().unwrap();
        let mut was_named = false;
        for _ in 0..40 {
            bad.crash(cluster, Crash::Kill);
            bad.start(cluster);
            if until(Duration::from_millis(1500), || cluster.control.view().is_evicted(bad.id))
                .await
            {
                return assert!(was_named);
            }
            let problems = operator::ask(cluster, GetClusterStatus).await.unwrap().problems;
            was_named |= problems
                .iter()
                .any(|it| it.node == Some(bad.name()) && it.advice.contains("crashed"));
        }
        panic!("it is still a member");
    });
}
