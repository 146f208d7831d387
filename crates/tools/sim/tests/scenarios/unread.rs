//! Jobs, reads, refills and drains beside a segment that a node has not been able to read since its start.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::{Blocker, GetTenantStatus, NodeChange};
use keyfall_replicas::Demand;
use keyfall_sim::cluster::{Crash, Drive, Node, PLAIN_BUCKET, until};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name, rot, tenant};
use crate::space::restart_with_a_bad_segment;

async fn with_one_object() -> (Scene, ChunkRef) {
    let scene = Scene::of(3).await;
    scene.put_off_evictions().await;
    let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
    (scene, chunk)
}

fn has_unread(node: &Arc<Node>) -> bool {
    node.storage().unwrap().store.has_unread_segments()
}

async fn blockers(scene: &Scene) -> Vec<Blocker> {
    let status = GetTenantStatus { tenant: scene.cluster.tenant(tenant()).name.clone() };
    operator::ask(&scene.cluster, status).await.unwrap().blockers
}

#[test]
fn a_job_ends_beside_segments_that_no_start_can_read() {
    for count in [1, 2] {
        simulate(async move {
            let (scene, chunk) = with_one_object().await;
            for node in &scene.nodes[..count] {
                restart_with_a_bad_segment(&scene, node, &chunk).await;
            }
            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
            assert_eq!(scene.holders_of_first_key(), []);
            scene.clients.get(&scene.gateway(), &name(PLAIN_BUCKET, "0")).await.unwrap();
        });
    }
}

#[test]
fn an_unread_segment_outlasts_a_job_whose_other_copies_only_seemed_sound() {
    simulate(async {
        let (scene, chunk) = with_one_object().await;
        let node = &scene.nodes[0];
        scene.cluster.rotted.lock().insert(chunk.id);
        scene.nodes[1..].iter().for_each(|peer| rot(peer, &chunk, false));
        let file_name = restart_with_a_bad_segment(&scene, node, &chunk).await;
        scene.reprotect().await;
        sleep(LONG * 3).await;
        assert!(has_unread(node) && !scene.is_destroyed());
        let blockers = blockers(&scene).await;
        let names_file = |it: &Blocker| {
            it.kind == "node-trouble"
                && it.node == Some(node.name())
                && it.advice.contains(&file_name)
        };
        assert!(blockers.iter().any(names_file), "no file is named: {blockers:?}");
        node.drive.lock().files.at(&file_name).fail_reads(false);
        eventually("the good copy", || has(node, &chunk)).await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.clients.get(&scene.gateway(), &name(PLAIN_BUCKET, "0")).await.unwrap();
    });
}

#[test]
fn a_job_names_the_object_of_a_chunk_that_is_only_in_unread_segments() {
    simulate(async {
        let (scene, chunk) = with_one_object().await;
        let (node, peers) = scene.nodes.split_first().unwrap();
        scene.cluster.rotted.lock().insert(chunk.id);
        scene.cluster.network.watch(|message| LONG * u32::from(message.method == "repair.fetch"));
        for peer in peers {
            lose(peer, &chunk).await;
        }
        let file_name = restart_with_a_bad_segment(&scene, node, &chunk).await;
        scene.cluster.network.watch(|_| Duration::ZERO);
        scene.reprotect().await;
        sleep(LONG * 2).await;
        let blockers = blockers(&scene).await;
        let named: Vec<_> =
            blockers.iter().filter_map(|it| Some((&*it.kind, it.object.clone()?))).collect();
        assert_eq!(named, [("too-few-copies", format!("{PLAIN_BUCKET}/0"))], "{blockers:?}");
        node.drive.lock().files.at(&file_name).fail_reads(false);
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.clients.get(&scene.gateway(), &name(PLAIN_BUCKET, "0")).await.unwrap();
    });
}

#[test]
fn a_read_waits_for_a_chunk_that_is_only_in_unread_segments() {
    simulate(async {
        let (scene, chunk) = with_one_object().await;
        let mut file_name = String::new();
        for node in &scene.nodes {
            file_name = restart_with_a_bad_segment(&scene, node, &chunk).await;
        }
        let gateway = scene.gateway();
        let replicas = gateway.replicas.clone();
        let read = async move { replicas.read(tenant(), &chunk, Demand::Once).await.map(drop) };
        let mend = async {
            sleep(Duration::from_secs(4)).await;
            scene.nodes[2].drive.lock().files.at(&file_name).fail_reads(false);
        };
        assert_eq!(tokio::join!(gateway.process.run(read), mend).0, Some(Ok(())));
    });
}

#[test]
fn a_segment_whose_chunks_are_safe_elsewhere_holds_up_no_refill_and_stays() {
    simulate(async {
        let (scene, chunk) = with_one_object().await;
        let [unread, emptied] = [0, 1].map(|at| &scene.nodes[at]);
        let file_name = restart_with_a_bad_segment(&scene, unread, &chunk).await;
        emptied.crash(&scene.cluster, Crash::Kill);
        emptied.swap_drive(&scene.cluster, Drive::default());
        emptied.start(&scene.cluster);
        let is_refilling = || scene.cluster.control.view().degraded_groups().next().is_some();
        eventually("the new disk", || emptied.serving().is_some()).await;
        eventually("the refill", || !is_refilling() && has(emptied, &chunk)).await;
        eventually("the survey's end", || scene.cluster.control.view().surveys.is_empty()).await;
        assert!(has_unread(unread) && unread.drive.lock().files.files().contains_key(&file_name));
    });
}

#[test]
fn a_drain_keeps_an_unread_segment_until_its_chunks_are_on_other_nodes() {
    simulate(async {
        let scene = Scene::of(4).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let members = scene.placement(chunk.group).0;
        let (node, peers) = members.split_first().unwrap();
        scene.cluster.rotted.lock().insert(chunk.id);
        peers.iter().for_each(|peer| rot(peer, &chunk, false));
        let file_name = restart_with_a_bad_segment(&scene, node, &chunk).await;
        operator::change_node(&scene.cluster, node.id, NodeChange::Drain).await.unwrap();
        sleep(LONG * 3).await;
        assert!(has_unread(node), "it has the only sound copy");
        node.drive.lock().files.at(&file_name).fail_reads(false);
        let is_empty = || scene.cluster.control.view().condition(node.id).has_emptied_disk;
        assert!(until(LONG * 3, is_empty).await);
        scene.clients.get(&scene.gateway(), &name(PLAIN_BUCKET, "0")).await.unwrap();
    });
}
