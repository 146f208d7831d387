//! Nodes that are up, but cannot do their work.

use std::time::Duration;

use keyfall_proto::keys::Mint;
use keyfall_proto::operator::{GetClusterStatus, GetTenantStatus, ListNodes, NodeChange, NodeInfo};
use keyfall_proto::view::Membership;
use keyfall_sim::cluster::{CAPACITY_BYTES, Node, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use keyfall_types::{ChunkId, KeyVersion, Revision};
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, has, name, tenant};

/// Waits until `keyfall node list` shows `node` so.
async fn listed(scene: &Scene, node: &Node, what: &str, shows: impl Fn(&NodeInfo) -> bool) {
    let give_up_at = Instant::now() + LONG;
    loop {
        let nodes = operator::ask(&scene.cluster, ListNodes).await.unwrap();
        let info = nodes.iter().find(|info| info.id == node.id).unwrap();
        if shows(info) {
            return;
        }
        assert!(Instant::now() < give_up_at, "never {what}: {info:?}");
        sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn d11_copies_that_a_full_disk_missed_are_counted_until_it_has_them() {
    simulate(async {
        let scene = Scene::of(3).await;
        let full = &scene.nodes[2];
        listed(&scene, full, "settled", |info| info.settled).await;
        full.drive.lock().files.set_capacity(0);
        let mut chunks = Vec::new();
        for key in 0..20 {
            chunks.push(scene.put(&name(PLAIN_BUCKET, &key.to_string())).await);
        }
        let missing = chunks.iter().filter(|chunk| !has(full, chunk)).count() as u64;
        assert!(missing > 0);
        listed(&scene, full, "short", |info| !info.settled && info.copies_missing == missing).await;
        assert!(operator::ask(&scene.cluster, GetClusterStatus).await.unwrap().groups_degraded > 0);
        full.drive.lock().files.set_capacity(CAPACITY_BYTES);
        listed(&scene, full, "settled again", |info| info.settled).await;
        assert!(chunks.iter().all(|chunk| has(full, chunk)));
    });
}

#[test]
fn d11_a_node_that_was_cut_off_is_settled_only_once_it_has_what_it_missed() {
    simulate(async {
        let scene = Scene::of(3).await;
        let away = &scene.nodes[2];
        listed(&scene, away, "settled", |info| info.settled).await;
        scene.cluster.network.isolate(away.id);
        listed(&scene, away, "down", |info| !info.up).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        scene.cluster.network.heal();
        listed(&scene, away, "settled again", |info| info.settled).await;
        assert!(has(away, &chunk));
    });
}

#[test]
fn e2_a_job_names_a_node_whose_syncs_fail_and_then_finishes_without_it() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let sick = scene.placement(chunk.group).0.pop().unwrap();
        sick.drive.lock().files.fail_syncs(u32::MAX);
        scene.reprotect().await;
        listed(&scene, &sick, "in trouble", |info| !info.up || !info.troubles.is_empty()).await;
        let status = GetTenantStatus { tenant: scene.cluster.tenant(tenant()).name.clone() };
        let blockers = operator::ask(&scene.cluster, status).await.unwrap().blockers;
        let names_it = |kind: &str, node| kind == "node-trouble" && node == Some(sick.name());
        assert!(blockers.iter().any(|b| names_it(&b.kind, b.node.clone())), "{blockers:?}");
        eventually("the destruction", || scene.is_destroyed()).await;
        assert!(scene.cluster.control.view().is_evicted(sick.id));
    });
}

#[test]
fn e2_a_job_finishes_unaided_beside_a_node_whose_reads_fail_for_good() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let sick = scene.placement(chunk.group).0.pop().unwrap();
        sick.drive.lock().files.fail_reads(true);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}

#[test]
fn e3_a_job_is_certified_beside_any_one_sick_key_node_which_stays_a_member() {
    for (which, folder) in
        (0..3).flat_map(|which| ["keys", "audit", ""].map(|folder| (which, folder)))
    {
        simulate(async {
            let scene = Scene::of(3).await;
            scene.put(&name(PLAIN_BUCKET, "0")).await;
            let sick = &scene.cluster.key_nodes()[which];
            sick.drive.lock().whole().at(folder).fail_syncs(u32::MAX);
            // As the command does, if it was talking to that node.
            if operator::reprotect(&scene.cluster, tenant()).await.is_err() {
                scene.reprotect().await;
            }
            listed(&scene, sick, "in trouble", |info| !info.up || !info.troubles.is_empty()).await;
            let issued =
                || scene.cluster.state().destructions.values().find_map(|it| it.issued.clone());
            eventually("the certificate", || issued().is_some()).await;
            assert_eq!(
                issued().unwrap().unconfirmed.contains(&sick.id),
                folder != "audit",
                "{folder}"
            );
            assert!(!scene.cluster.control.view().is_evicted(sick.id));
        });
    }
}

#[test]
fn e4_a_job_finishes_without_a_node_that_reaches_only_the_key_nodes() {
    simulate(async {
        let scene = Scene::of(4).await;
        scene.put(&name(PLAIN_BUCKET, "0")).await;
        let (cut_off, others) = scene.nodes.split_last().unwrap();
        others.iter().for_each(|other| scene.cluster.network.cut(cut_off.id, other.id));
        listed(&scene, cut_off, "in trouble", |info| !info.troubles.is_empty()).await;
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        eventually("the eviction", || scene.cluster.control.view().is_evicted(cut_off.id)).await;
    });
}

#[test]
fn b8_a_node_gets_no_key_once_the_order_to_evict_it_has_returned() {
    simulate(async {
        let scene = Scene::of(4).await;
        let (cluster, node) = (&scene.cluster, scene.nodes[3].started().unwrap());
        let keys_given = async || {
            let mut given = 0;
            for key_node in cluster.key_nodes() {
                let (chunks, at_least) = (vec![ChunkId::default()], KeyVersion::FIRST);
                let mint = Mint { tenant: tenant(), chunks, at_least, revision: Revision(0) };
                let net = node.net.clone();
                let call = async move { net.call(key_node.id, mint, LONG).await };
                given += usize::from(matches!(node.process.run(call).await, Some(Ok(Ok(_)))));
            }
            given
        };
        assert_eq!(keys_given().await, 3);
        // So that its rebuild is still under way.
        *scene.nodes[0].stalled_until.lock() = Instant::now() + Duration::from_secs(2);
        operator::change_node(cluster, scene.nodes[3].id, NodeChange::Evict).await.unwrap();
        assert_eq!(keys_given().await, 0);
        assert_eq!(
            cluster.control.view().nodes[&scene.nodes[3].id].membership,
            Membership::Leaving
        );
    });
}
