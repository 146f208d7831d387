//! An admin writes off a chunk that is lost, and only one that is. A disk may bring it back.

use std::sync::Arc;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::write_off::{WriteOff, WriteOffReport};
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET};
use keyfall_sim::runbook::{abandon, order_to_abandon};
use keyfall_sim::{operator, simulate};
use keyfall_types::{ChunkId, NodeId};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name, rot, tenant};

impl Scene {
    pub async fn write_off(&self, chunk: &ChunkRef) -> ControlResult<WriteOffReport> {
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

/// A chunk whose only copy is on a node that is down and abandoned.
struct Loss {
    scene: Scene,
    chunk: ChunkRef,
    holder: Arc<Node>,
}

impl Loss {
    /// The holder is evicted, while the members still have the chunk.
    async fn after_eviction() -> Self {
        let loss = Self::begin().await;
        loss.abandon_holder().await;
        eventually("the eviction", || loss.is_evicted()).await;
        loss.lose_on_members().await;
        loss
    }

    async fn written_off() -> Self {
        let loss = Self::begin().await;
        loss.lose_on_members().await;
        loss.abandon_holder().await;
        sleep(LONG).await;
        loss.scene.write_off(&loss.chunk).await.unwrap();
        eventually("the eviction", || loss.is_evicted()).await;
        loss
    }

    async fn begin() -> Self {
        let scene = Scene::of(6).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "lost")).await;
        scene.come_to_rest().await;
        let holder = scene.placement(chunk.group).0.remove(0);
        holder.crash(&scene.cluster, Crash::PowerLoss);
        // The oracle must expect that it has no majority.
        scene.cluster.rotted.lock().insert(chunk.id);
        Self { scene, chunk, holder }
    }

    async fn abandon_holder(&self) {
        let cluster = &self.scene.cluster;
        eventually("its lease to end", || !cluster.control.view().is_up(self.holder.id)).await;
        abandon(cluster, order_to_abandon(cluster, &[self.holder.id])).await.unwrap();
    }

    fn is_evicted(&self) -> bool {
        self.scene.cluster.control.view().is_evicted(self.holder.id)
    }

    fn is_erased(&self) -> bool {
        self.scene.cluster.state().members[&self.holder.id].unerased_since.is_none()
    }

    async fn lose_on_members(&self) {
        for node in self.scene.nodes.iter().filter(|node| node.id != self.holder.id) {
            lose(node, &self.chunk).await;
        }
    }

    async fn await_hand_over(&self) {
        let members = || self.scene.placement(self.chunk.group).0;
        eventually("the hand-over", || members().iter().all(|it| has(it, &self.chunk))).await;
    }

    /// Its segments cannot be read for a while: from its start, or only once it has listed their copies.
    async fn return_with_read_errors(&self, lists_copies: bool) {
        let (Self { scene, holder, chunk }, cluster) = (self, &self.scene.cluster);
        let fail_reads = |failing| holder.drive.lock().files.fail_reads(failing);
        if lists_copies {
            scene
                .placement(chunk.group)
                .0
                .iter()
                .for_each(|it| cluster.network.cut(holder.id, it.id));
            holder.start(cluster);
            eventually("its start", || has(holder, chunk)).await;
            fail_reads(true);
            cluster.network.heal();
        } else {
            fail_reads(true);
            holder.start(cluster);
        }
        sleep(LONG * 2).await;
        assert!(holder.storage().is_some() && !has(holder, chunk));
        assert!(!self.is_erased(), "it erased the last copy");
        fail_reads(false);
        self.await_hand_over().await;
        eventually("the erasure", || self.is_erased()).await;
    }

    /// Those that the job's certificate lists as written off.
    async fn reprotect(&self) -> Vec<ChunkId> {
        self.scene.reprotect().await;
        let state = || self.scene.cluster.state();
        eventually("the job's end", || state().jobs.is_empty()).await;
        let orders = state().evidence.last_destruction(tenant()).unwrap().written_off.clone();
        orders.into_iter().flat_map(|order| order.chunks).collect()
    }
}

#[test]
fn a_write_off_does_not_excuse_a_later_loss_of_a_chunk_that_came_back() {
    simulate(async {
        let loss = Loss::written_off().await;
        loss.holder.start(&loss.scene.cluster);
        loss.await_hand_over().await;
        eventually("the erasure", || loss.is_erased()).await;

        loss.lose_on_members().await;
        loss.scene.reprotect().await;
        sleep(LONG).await;
        assert!(!loss.scene.is_destroyed());
        assert_eq!(loss.scene.write_off(&loss.chunk).await.unwrap().chunks.len(), 1);
        eventually("the destruction", || loss.scene.is_destroyed()).await;
    });
}

#[test]
fn a_certificate_lists_no_chunk_that_came_back() {
    simulate(async {
        let loss = Loss::written_off().await;
        loss.holder.start(&loss.scene.cluster);
        loss.await_hand_over().await;
        assert_eq!(loss.reprotect().await, []);
    });
}

#[test]
fn certificates_list_a_chunk_that_is_written_off_until_its_version_is_gone() {
    simulate(async {
        let loss = Loss::written_off().await;
        for _ in 0..2 {
            assert_eq!(loss.reprotect().await, [loss.chunk.id]);
        }
        loss.scene.put(&name(PLAIN_BUCKET, "lost")).await;
        sleep(loss.scene.cluster.control.view().settings.delete_grace + LONG).await;
        assert_eq!(loss.reprotect().await, []);
    });
}

#[test]
fn an_evicted_node_keeps_what_it_cannot_read_while_a_chunk_is_written_off() {
    simulate(async {
        for lists_copies in [false, true] {
            Loss::written_off().await.return_with_read_errors(lists_copies).await;
        }
    });
}

#[test]
fn an_evicted_node_keeps_what_it_cannot_read_while_a_job_lacks_a_chunk() {
    simulate(async {
        for lists_copies in [true, false] {
            let loss = Loss::after_eviction().await;
            loss.scene.reprotect().await;
            loss.return_with_read_errors(lists_copies).await;
            eventually("the destruction", || loss.scene.is_destroyed()).await;
        }
    });
}

#[test]
fn an_evicted_node_erases_what_it_cannot_read_once_its_key_is_destroyed() {
    simulate(async {
        let loss = Loss::written_off().await;
        loss.holder.drive.lock().files.fail_reads(true);
        loss.holder.start(&loss.scene.cluster);
        sleep(LONG).await;
        assert!(!loss.is_erased());
        assert_eq!(loss.reprotect().await, [loss.chunk.id]);
        eventually("the erasure", || loss.is_erased()).await;
    });
}
