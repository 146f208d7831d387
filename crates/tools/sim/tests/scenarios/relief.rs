//! Deputies take the share of a node whose sweep crawls, and the checks of P1 and P4 hold whoever crashes then.

use std::time::Duration;

use keyfall_proto::catalog::ObjectName;
use keyfall_proto::operator::{GetClusterStatus, Steer};
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET, until};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, name, tenant};

#[derive(Clone, Copy, Debug)]
enum Victim {
    Straggler,
    Source,
    Deputy,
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
    let other = ObjectName { tenant: cluster.tenants()[1].id, ..name(PLAIN_BUCKET, "0") };
    let mut others = Vec::new();
    for key in 0..20 {
        others.push(scene.put(&ObjectName { key: key.to_string(), ..other.clone() }).await);
    }
    operator::steer(cluster, Steer::Pause).await.unwrap();
    scene.reprotect().await;
    *slow.slowest_job_ms.lock() = 2000;
    operator::steer(cluster, Steer::Resume).await.unwrap();

    let mut relief = None;
    eventually("a deputy for the slow node", || {
        let view = cluster.control.view();
        relief = view.groups.values().find(|it| !it.deputies.is_empty()).cloned();
        relief.is_some()
    })
    .await;
    let (group, deputy) = relief.map(|group| (group.clone(), group.deputies[0])).unwrap();
    assert!(deputy.member == slow.id && cluster.control.view().condition(slow.id).behind);

    if let Some(victim) = victim {
        let node = match victim {
            Victim::Straggler => slow.clone(),
            Victim::Source => cluster.node(group.nodes().find(|id| *id != slow.id).unwrap()),
            Victim::Deputy => cluster.node(deputy.node),
            Victim::ControlsLeader => {
                let leader = operator::ask(cluster, GetClusterStatus).await.unwrap().leader;
                cluster.key_nodes().into_iter().find(|node| node.name() == leader).unwrap()
            }
        };
        node.crash(cluster, Crash::random());
        sleep(Duration::from_secs(4)).await;
        *slow.slowest_job_ms.lock() = 200;
        node.start(cluster);
    }
    assert!(until(LONG * 3, || scene.is_destroyed()).await, "the job hangs after {victim:?}");
    let was_source = cluster.moments.has_answered_since(slow.id, "repair.fetch", Duration::ZERO);
    assert!(victim.is_some() || !was_source, "copies were read from the slow disk");
    let facts = cluster.state().evidence.last_destruction(tenant()).unwrap().clone();
    let (_, report) =
        facts.reports.iter().find(|(id, _)| id.member() == slow.id).expect("it has walked");
    assert_eq!(facts.outstanding().count(), 0);
    if victim.is_none() {
        let most = facts.reports.iter().map(|(_, it)| it.totals.copies).max().unwrap();
        assert!(report.totals.copies < most / 2, "it rewrote {report:?}, and others {most}");
        let copies = |chunk| scene.nodes.iter().filter(|node| has(node, chunk)).count();
        assert!(others.iter().all(|chunk| copies(chunk) == 3), "another tenant's data was copied");
    }
    *slow.slowest_job_ms.lock() = 2;
    scene.come_to_rest().await;
}

#[test]
fn a_straggler_drops_the_tenants_share_unread_and_gives_its_own_walk() {
    simulate(relieve(None));
}

#[test]
fn rule_10_relief_loses_nothing_and_leaves_no_old_copy_whoever_crashes() {
    use Victim::*;
    simulate(async {
        for victim in [Straggler, Source, Deputy, ControlsLeader] {
            relieve(Some(victim)).await;
        }
    });
}
