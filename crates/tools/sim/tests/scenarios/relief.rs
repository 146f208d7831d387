//! Groups move off a node whose sweep crawls, and the checks of P1 and P4 hold whoever crashes then.

use std::time::Duration;

use keyfall_proto::operator::{GetClusterStatus, Steer};
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET, until};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, name};

#[derive(Clone, Copy, Debug)]
enum Victim {
    Straggler,
    Source,
    Target,
    ControlsLeader,
}

async fn relieve(victim: Option<Victim>) {
    let scene = Scene::of(8).await;
    let (cluster, slow) = (&scene.cluster, &scene.nodes[0]);
    scene.put_off_evictions().await;
    // Enough for the slow sweep to outlast the planner's patience.
    for key in 0..240 {
        scene
            .clients
            .put(&scene.gateway(), &name(PLAIN_BUCKET, &key.to_string()), 4, false)
            .await
            .unwrap();
    }
    operator::steer(cluster, Steer::Pause).await.unwrap();
    scene.reprotect().await;
    *slow.slowest_job_ms.lock() = 2000;
    operator::steer(cluster, Steer::Resume).await.unwrap();

    let mut relief = None;
    eventually("a move off the slow node", || {
        let view = cluster.control.view();
        relief = view.groups.values().find(|it| it.moving.is_some()).cloned();
        relief.is_some()
    })
    .await;
    let (group, step) = relief.map(|group| (group.clone(), group.moving.unwrap())).unwrap();
    assert!(step.from == slow.id && cluster.control.view().condition(slow.id).behind);

    if let Some(victim) = victim {
        let node = match victim {
            Victim::Straggler => slow.clone(),
            Victim::Source => cluster.node(group.nodes().find(|id| *id != slow.id).unwrap()),
            Victim::Target => cluster.node(step.to),
            Victim::ControlsLeader => {
                let leader = operator::ask(cluster, GetClusterStatus).await.unwrap().leader;
                cluster.key_nodes().into_iter().find(|node| node.name() == leader).unwrap()
            }
        };
        node.crash(cluster, Crash::random());
        sleep(Duration::from_secs(4)).await;
        *slow.slowest_job_ms.lock() = 200;
        node.start(cluster);
    } else {
        let has_lost_most = || cluster.state().groups_kept_on(slow.id).count() < 15;
        eventually("the moves", has_lost_most).await;
    }
    assert!(until(LONG * 3, || scene.is_destroyed()).await, "the job hangs after {victim:?}");
    let was_source = cluster.moments.has_answered_since(slow.id, "repair.fetch", Duration::ZERO);
    assert!(victim.is_some() || !was_source, "copies were read from the slow disk");
    *slow.slowest_job_ms.lock() = 2;
    eventually("the moves back", || cluster.state().groups_kept_on(slow.id).count() >= 29).await;
    scene.come_to_rest().await;
}

#[test]
fn a_straggler_loses_its_groups_for_the_time_of_a_job() {
    simulate(relieve(None));
}

#[test]
fn rule_10_relief_loses_nothing_and_leaves_no_old_copy_whoever_crashes() {
    use Victim::*;
    simulate(async {
        for victim in [Straggler, Source, Target, ControlsLeader] {
            relieve(Some(victim)).await;
        }
    });
}
