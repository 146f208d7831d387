//! An admin writes off a chunk that is lost, and only one that is.

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::write_off::{WriteOff, WriteOffReport};
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET};
use keyfall_sim::runbook::{abandon, order_to_abandon};
use keyfall_sim::{operator, simulate};
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, lose, name, rot, tenant};

impl Scene {
    async fn write_off(&self, chunk: &ChunkRef) -> ControlResult<WriteOffReport> {
        let tenant = self.cluster.control.view().tenants[&tenant()].name.clone();
        let order = WriteOff { order: Order::by("admin"), tenant, chunks: Some([chunk.id].into()) };
        operator::ask(&self.cluster, order).await
    }

    fn name_of_node(&self, node: NodeId) -> String {
        self.cluster.control.view().nodes[&node].name.clone()
    }

    async fn assert_write_off_is_blocked(&self, chunk: &ChunkRef, kind: &str, node: NodeId) {
        let outcome = self.write_off(chunk).await;
        let Err(ControlError::Blocked(blockers)) = &outcome else { panic!("{outcome:?}") };
        let found = Vec::from_iter(blockers.iter().map(|it| (&*it.kind, it.node.clone())));
        assert_eq!(found, [(kind, Some(self.name_of_node(node)))]);
        assert!(self.cluster.control.view().written_off_chunks().is_empty());
    }
}

#[test]
fn a_write_off_waits_for_a_dead_holder_until_it_is_abandoned_and_then_names_its_disk() {
    simulate(async {
        let scene = Scene::of(6).await;
        let (cluster, chunk) = (&scene.cluster, scene.put(&name(PLAIN_BUCKET, "lost")).await);
        let sound = scene.put(&name(PLAIN_BUCKET, "sound")).await;
        scene.come_to_rest().await;
        let (mut others, _) = scene.placement(chunk.group);
        let holder = others.remove(0);
        holder.crash(cluster, Crash::PowerLoss);
        // The oracle must expect that it has no majority.
        cluster.rotted.lock().insert(chunk.id);
        for other in &others {
            lose(other, &chunk).await;
        }
        scene.reprotect().await;
        sleep(cluster.control.view().settings.evict_after + LONG).await;
        scene.assert_write_off_is_blocked(&chunk, "node-down", holder.id).await;

        abandon(cluster, order_to_abandon(cluster, &[holder.id])).await.unwrap();
        sleep(LONG).await;
        assert!(!scene.is_destroyed());
        assert!(matches!(scene.write_off(&sound).await, Err(ControlError::Invalid(_))));
        let disks = scene.write_off(&chunk).await.unwrap().disks_outstanding;
        assert_eq!(
            Vec::from_iter(disks.into_iter().map(|it| it.node)),
            [scene.name_of_node(holder.id)]
        );
        eventually("the destruction", || scene.is_destroyed()).await;
        assert_eq!(scene.write_off(&chunk).await.unwrap().chunks, []);
    });
}

#[test]
fn a_write_off_is_refused_while_a_record_cannot_be_read_or_has_come_right() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.put_off_evictions().await;
        let (node, chunk) = (&scene.nodes[0], scene.put(&name(PLAIN_BUCKET, "lost")).await);
        scene.come_to_rest().await;
        scene.cluster.rotted.lock().insert(chunk.id);
        scene.nodes.iter().for_each(|node| rot(node, &chunk, false));
        scene.reprotect().await;
        sleep(LONG).await;

        let files = node.drive.lock().files.clone();
        files.fail_reads(true);
        scene.assert_write_off_is_blocked(&chunk, "disk-unsearched", node.id).await;
        files.fail_reads(false);
        sleep(LONG).await;

        let store = node.storage().unwrap().store;
        let entry = store.entry(chunk.group, chunk.id).unwrap();
        let file = store.segment(entry.place().segment).unwrap().name.file_name();
        files.flip_bit(&file, entry.end() - 1, 0);
        scene.assert_write_off_is_blocked(&chunk, "copy-found", node.id).await;
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}
