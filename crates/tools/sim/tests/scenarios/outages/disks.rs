//! Single disks fail in the middle of a job.

use keyfall_proto::operator::NodeChange;
use keyfall_sim::cluster::{Crash, Drive, PLAIN_BUCKET, Shape};
use keyfall_sim::world::State;
use keyfall_sim::{operator, simulate};
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, name};

async fn three_nodes_of_three_disks() -> Scene {
    let scene = Scene::shaped(Shape { disks: 3, ..Shape::of(3) }).await;
    scene.put_off_evictions().await;
    for key in 0..40 {
        scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
    }
    scene
}

#[test]
fn a_dead_disk_blocks_the_proof_until_it_is_evicted_and_the_rest_of_its_node_stays() {
    simulate(async {
        let scene = three_nodes_of_three_disks().await;
        let dead = scene.cluster.node(NodeId(12).node().disk(1).member());
        dead.crash(&scene.cluster, Crash::PowerLoss);
        scene.reprotect().await;
        sleep(LONG).await;
        assert!(!scene.is_destroyed());
        assert_eq!(scene.holders_of_first_key(), [dead.id]);

        operator::change_node(&scene.cluster, dead.id, NodeChange::Evict).await.unwrap();
        eventually("the destruction", || scene.is_destroyed()).await;
        assert!(scene.nodes.iter().all(|disk| disk.serving().is_some() == (disk.id != dead.id)));
        dead.start(&scene.cluster);
        operator::change_node(&scene.cluster, dead.id, NodeChange::Resume).await.unwrap();
        scene.come_to_rest().await;
    });
}

#[test]
fn a_disk_that_is_emptied_rolled_back_or_full_in_mid_job_keeps_no_revoked_copy() {
    simulate(async {
        for fault in ["emptied", "rolled back", "full"] {
            let scene = three_nodes_of_three_disks().await;
            let [victim, slow] =
                [1, 2].map(|it| scene.cluster.node(NodeId(12).node().disk(it).member()));
            let old = victim.drive.lock().image();
            *slow.stalled_until.lock() = Instant::now() + LONG / 5;
            if fault == "full" {
                victim.drive.lock().files.set_capacity(0);
            }
            scene.reprotect().await;
            sleep(LONG / 20).await;
            assert!(!scene.is_destroyed());
            match fault {
                "full" => victim.drive.lock().end_faults(),
                "emptied" => _ = victim.swap_drive(&scene.cluster, Drive::default()),
                _ => _ = victim.swap_drive(&scene.cluster, old),
            }
            victim.start(&scene.cluster);
            eventually("the destruction", || scene.is_destroyed()).await;
            assert_eq!(scene.holders_of_first_key(), [], "{fault}");
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn two_disks_of_a_node_do_not_start_in_each_others_places() {
    simulate(async {
        let scene = three_nodes_of_three_disks().await;
        let disks = [1, 2].map(|it| scene.cluster.node(NodeId(12).node().disk(it).member()));
        for (disk, other) in disks.iter().zip(disks.iter().rev()) {
            disk.crash(&scene.cluster, Crash::Kill);
            *disk.wrong_drive.lock() = Some(other.drive.lock().image());
            disk.start(&scene.cluster);
        }
        scene.reprotect().await;
        sleep(LONG).await;
        assert!(!scene.is_destroyed() && disks.iter().all(|disk| disk.started().is_none()));
        disks.iter().for_each(|disk| *disk.wrong_drive.lock() = None);
        scene.come_to_rest().await;
    });
}

#[test]
fn no_disk_needs_another_for_its_lease_or_its_view() {
    simulate(async {
        let scene = three_nodes_of_three_disks().await;
        let disks = [0, 1, 2].map(|it| scene.cluster.node(NodeId(12).node().disk(it).member()));
        for awake in &disks {
            let others = || disks.iter().filter(|disk| disk.id != awake.id);
            others().for_each(|disk| disk.freeze(State::Frozen));
            scene.reprotect().await;
            sleep(LONG / 4).await;
            let view = awake.serving().expect("it has a lease").member.view();
            assert_eq!(view.tenants, scene.cluster.control.view().tenants);
            others().for_each(|disk| disk.thaw());
            scene.come_to_rest().await;
        }
    });
}
