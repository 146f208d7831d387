//! Clients' changes, full disks and power cuts, at every point of a slow sweep.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use keyfall_control::state::KeyOrder;
use keyfall_proto::operator::Destruction;
use keyfall_sim::cluster::{CAPACITY_BYTES, Crash, LOCKED_BUCKET, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use keyfall_types::{KeyVersion, Timestamp};
use tokio::time::sleep;

use crate::scene::{Scene, eventually, name, tenant};

#[test]
fn a_swap_undoes_no_overwrite_delete_or_hold() {
    simulate(async {
        let mut met_the_sweep = 0;
        for wait_ms in (0..600).step_by(40) {
            let scene = Scene::of(3).await;
            let (clients, gateway) = (&scene.clients, &scene.gateway());
            let [overwritten, deleted] = ["0", "1"].map(|key| name(PLAIN_BUCKET, key));
            let held = name(LOCKED_BUCKET, "0");
            let old = scene.put(&overwritten).await;
            scene.put(&deleted).await;
            let version = clients.put(gateway, &held, 1, false).await.unwrap();
            scene.nodes.iter().for_each(|node| *node.slowest_job_ms.lock() = 100);
            scene.reprotect().await;
            sleep(Duration::from_millis(wait_ms)).await;

            met_the_sweep += usize::from(!scene.holders_of_first_key().is_empty());
            let changes = tokio::try_join!(
                clients.put(gateway, &overwritten, 1, false),
                clients.delete(gateway, &deleted),
                clients.set_hold(gateway, &version, true),
            );
            changes.unwrap();
            let new = scene.chunks_of(&overwritten).await;

            eventually("the destruction", || scene.is_destroyed()).await;
            scene.come_to_rest().await;
            assert!(new != [old] && scene.chunks_of(&overwritten).await == new);
            assert_eq!(scene.chunks_of(&deleted).await, []);
            assert_eq!(clients.delete_version(gateway, &version).await, Ok(false));
        }
        assert!(met_the_sweep >= 3, "the sweep was over too soon to race with");
    });
}

#[test]
fn a_disk_that_fills_during_a_sweep_and_a_restart_lose_nothing() {
    simulate(async {
        for wait_ms in (0..300).step_by(30) {
            let scene = Scene::of(3).await;
            for key in 0..5 {
                scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
            }
            let node = &scene.nodes[0];
            *node.slowest_job_ms.lock() = 50;
            scene.reprotect().await;
            sleep(Duration::from_millis(wait_ms)).await;
            let files = node.drive.lock().files.clone();
            files.set_capacity(0);
            sleep(Duration::from_secs(1)).await;
            node.crash(&scene.cluster, Crash::PowerLoss);
            node.start(&scene.cluster);
            sleep(Duration::from_secs(3)).await;
            files.set_capacity(CAPACITY_BYTES);
            eventually("the destruction", || scene.is_destroyed()).await;
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn a_job_resumes_unasked_after_a_power_cut_of_everything_in_any_phase() {
    simulate(async {
        let mut phases = BTreeSet::new();
        for wait_ms in (0..1000).step_by(40) {
            let scene = Scene::of(3).await;
            let cluster = &scene.cluster;
            scene.put(&name(PLAIN_BUCKET, "0")).await;
            cluster.network.set_delay(Duration::from_millis(20), Duration::from_millis(20));
            scene.reprotect().await;
            sleep(Duration::from_millis(wait_ms)).await;
            let is_surveying = !cluster.state().surveys.is_empty();
            phases.insert((
                scene.holders_of_first_key().is_empty(),
                is_surveying,
                scene.is_destroyed(),
            ));
            cluster.nodes().iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
            cluster.nodes().iter().for_each(|node| node.start(cluster));
            eventually("the destruction", || scene.is_destroyed()).await;
            scene.come_to_rest().await;
        }
        assert_eq!(phases.len(), 4, "sweeping, reporting, surveying and done: {phases:?}");
    });
}

#[test]
fn revoking_version_3_of_5_rewrites_only_its_data() {
    simulate(async {
        let scene = Scene::of(3).await;
        let cluster = &scene.cluster;
        let mut chunks = vec![scene.put(&name(PLAIN_BUCKET, "0")).await];
        for key in 1..5 {
            operator::change_keys(cluster, tenant(), KeyOrder::Rotate).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            chunks.push(scene.put(&name(PLAIN_BUCKET, &key.to_string())).await);
        }
        let store = scene.gateway().store;
        let records = || try_join_all(chunks.iter().map(|chunk| store.read(chunk.group, chunk.id)));
        let mut before = records().await.unwrap();
        operator::change_keys(cluster, tenant(), KeyOrder::Revoke(vec![KeyVersion(3)]))
            .await
            .unwrap();
        operator::destroy(cluster, tenant(), Destruction::At(Timestamp::now())).await.unwrap();
        scene.come_to_rest().await;
        let mut after = records().await.unwrap();
        assert_eq!(before.remove(2).header.key_version, KeyVersion(3));
        assert_eq!(after.remove(2).header.key_version, KeyVersion(6));
        assert_eq!(before, after);
    });
}
