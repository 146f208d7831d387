//! A refill waits for a chunk that a member may yet supply, and for no other (P1).

use std::sync::Arc;

use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::{GetClusterStatus, ListNodes, NodeChange};
use keyfall_proto::view::Code;
use keyfall_sim::cluster::{Crash, Drive, Node, PLAIN_BUCKET, Shape, until};
use keyfall_sim::{operator, simulate};
use keyfall_types::KeyVersion;
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, first_key, has, lose, name, rot, tenant};

/// A cluster at rest, with one object.
struct Refill {
    scene: Scene,
    chunk: ChunkRef,
    emptied: Arc<Node>,
    /// The other members that keep the chunk.
    holders: Vec<Arc<Node>>,
    /// Those that a write can do without.
    missed: Vec<Arc<Node>>,
}

impl Refill {
    async fn new(code: Code, nodes: u32) -> Self {
        Self::shaped(code, Shape::of(nodes)).await
    }

    /// No other storage node is in the emptied one's zone.
    async fn shaped(code: Code, mut shape: Shape) -> Self {
        shape.settings.code = code;
        let (scene, object) = (Scene::shaped(shape).await, name(PLAIN_BUCKET, "key"));
        scene.put_off_evictions().await;
        // An object's last chunk may be too small to code, but not the first of two.
        let chunks = if code == Code::Copies { 1 } else { 2 };
        scene.clients.put(&scene.gateway(), &object, chunks, false).await.unwrap();
        let chunk = scene.chunks_of(&object).await[0];
        assert_eq!(Code::of_group(chunk.group), code);
        scene.come_to_rest().await;
        let mut holders = scene.placement(chunk.group).0;
        holders.iter().for_each(|node| node.storage().unwrap().store.seal(first_key()));
        sleep(LONG / 100).await;
        holders.sort_by_key(|node| {
            scene.cluster.zone_around(node.id).iter().filter(|it| !it.is_key_node()).count()
        });
        let (missed, emptied) = (holders.split_off(code.safe()), holders.remove(0));
        Self { scene, chunk, emptied, holders, missed }
    }

    /// The name of the node's segment that has the chunk, and the record's offset.
    fn place_on(&self, node: &Node) -> (String, usize) {
        let store = node.storage().unwrap().store;
        let entry = store.entry(self.chunk.group, self.chunk.id).unwrap();
        (store.segment(entry.segment).unwrap().name.file_name(), entry.offset as usize)
    }

    fn fail_reads(&self, node: &Node) {
        let (file, _) = self.place_on(node);
        node.drive.lock().files.at(&file).fail_reads(true);
    }

    async fn begin(&self) {
        let cluster = &self.scene.cluster;
        self.emptied.swap_drive(cluster, Drive::default());
        for node in &self.missed {
            lose(node, &self.chunk).await;
        }
        self.emptied.start(cluster);
        eventually("the new disk", || !self.has_ended()).await;
    }

    fn has_ended(&self) -> bool {
        let view = self.scene.cluster.control.view();
        view.group_of(&self.chunk).unwrap().members.iter().all(|member| member.filled)
    }

    /// It looks before other nodes would take the group over.
    async fn assert_waits(&self) {
        sleep(LONG / 2).await;
        assert!(!self.has_ended() && !has(&self.emptied, &self.chunk));
    }

    async fn assert_ends_with_the_chunk(&self) {
        self.holders.iter().for_each(|node| node.drive.lock().files.end_failures());
        eventually("the refill's end", || self.has_ended()).await;
        assert!(has(&self.emptied, &self.chunk));
        self.scene.come_to_rest().await;
    }

    /// The holder's only copy is in a block that its disk never gives again.
    async fn beside_a_bad_block() -> Self {
        let refill = Self::new(Code::Copies, 4).await;
        let (file, offset) = refill.place_on(&refill.holders[0]);
        refill.holders[0].drive.lock().files.spoil_block(&file, offset);
        refill.begin().await;
        refill.assert_waits().await;
        refill
    }
}

#[test]
fn rule_10_a_refill_waits_for_a_chunk_that_a_member_cannot_read_for_now() {
    simulate(async {
        for (code, nodes, failing) in
            [(Code::Copies, 3, 1), (Code::ThreePlusThree, 7, 2), (Code::FourPlusTwo, 7, 2)]
        {
            let refill = Refill::new(code, nodes).await;
            refill.holders[..failing].iter().for_each(|node| refill.fail_reads(node));
            refill.begin().await;
            refill.assert_waits().await;
            refill.assert_ends_with_the_chunk().await;
        }
    });
}

#[test]
fn rule_10_a_refill_waits_for_a_shard_on_a_member_that_is_down() {
    simulate(async {
        let refill = Refill::new(Code::FourPlusTwo, 7).await;
        let (cluster, down) = (&refill.scene.cluster, &refill.holders[0]);
        down.crash(cluster, Crash::Kill);
        cluster.rotted.lock().insert(refill.chunk.id);
        rot(&refill.holders[1], &refill.chunk, false);
        refill.begin().await;
        refill.assert_waits().await;
        down.start(cluster);
        refill.assert_ends_with_the_chunk().await;
    });
}

#[test]
fn a_refill_that_waits_is_named_and_holds_up_no_write_and_no_other_tenants_job() {
    simulate(async {
        let refill = Refill::beside_a_bad_block().await;
        let (scene, cluster) = (&refill.scene, &refill.scene.cluster);
        sleep(LONG / 2).await;
        let nodes = operator::ask(cluster, ListNodes).await.unwrap();
        let blockers = Vec::from_iter(nodes.into_iter().flat_map(|node| node.blockers));
        let holder = format!("{} cannot supply", refill.holders[0].name());
        assert!(blockers.iter().any(|it| it.advice.contains(&holder)), "{blockers:?}");
        let mut problems = operator::ask(cluster, GetClusterStatus).await.unwrap().problems;
        problems.retain(|it| it.kind == "repair-waits");
        let [problem] = &problems[..] else { panic!("{problems:?}") };
        assert_eq!(problem.node, Some(refill.emptied.name()));
        assert!(problem.advice.contains(&holder), "{problem:?}");

        for key in 0..20 {
            scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
        }
        let other = cluster.tenants().iter().find(|it| it.id != tenant()).unwrap().id;
        operator::reprotect(cluster, other).await.unwrap();
        let is_live =
            || cluster.control.view().tenants[&other].live_keys.contains_key(&KeyVersion::FIRST);
        eventually("the destruction", || !is_live()).await;
        assert!(!refill.has_ended());
    });
}

#[test]
fn a_refill_that_waits_for_a_bad_block_ends_once_the_object_is_deleted() {
    simulate(async {
        let refill = Refill::beside_a_bad_block().await;
        let scene = &refill.scene;
        scene.clients.delete(&scene.gateway(), &name(PLAIN_BUCKET, "key")).await.unwrap();
        eventually("the refill's end", || refill.has_ended()).await;
    });
}

#[test]
fn a_refill_that_waits_for_a_bad_block_ends_once_its_holder_is_told_to_leave() {
    simulate(async {
        let refill = Refill::beside_a_bad_block().await;
        let (cluster, holder) = (&refill.scene.cluster, refill.holders[0].id);
        operator::change_node(cluster, holder, NodeChange::Evict).await.unwrap();
        eventually("the refill's end", || refill.has_ended()).await;
        sleep(LONG).await;
        assert!(!cluster.control.view().is_evicted(holder), "it has the last copy");
    });
}

#[test]
fn in_a_larger_cluster_a_move_ends_the_wait_and_the_chunk_follows_once_it_can_be_read() {
    simulate(async {
        let refill = Refill::new(Code::Copies, 8).await;
        let Refill { scene, chunk, holders, emptied, .. } = &refill;
        refill.fail_reads(&holders[0]);
        refill.begin().await;
        let has_moved = || scene.placement(chunk.group).1.iter().any(|it| it.id == emptied.id);
        assert!(until(LONG * 2, has_moved).await);
        holders[0].drive.lock().files.end_failures();
        scene.come_to_rest().await;
    });
}

#[test]
fn a_refill_that_waits_gives_no_group_to_a_zone_that_has_a_shard_of_it() {
    simulate(async {
        let refill =
            Refill::shaped(Code::FourPlusTwo, Shape { zones: Some(6), ..Shape::of(7) }).await;
        refill.holders[..2].iter().for_each(|node| refill.fail_reads(node));
        refill.begin().await;
        sleep(LONG * 2).await;
        refill.assert_waits().await;
        refill.assert_ends_with_the_chunk().await;
    });
}

#[test]
fn a_node_gets_its_share_back_once_its_fills_no_longer_fail() {
    simulate(async {
        let scene = Scene::of(4).await;
        scene.come_to_rest().await;
        let (node, control) = (&scene.nodes[0], &scene.cluster.control);
        let held = || Vec::from_iter(control.view().groups_kept_on(node.id).map(|(id, _)| id));
        let (share, member) = (held(), node.storage().unwrap().member);
        let fail = || member.report_fill_failure(share[0], Some("no answer in time".into()));
        fail();
        sleep(LONG).await;
        fail();
        sleep(LONG / 8).await;
        let step = |&group| scene.step_to_move(group, node.id, scene.placement(group).1[0].id);
        scene.take_steps(share[..4].iter().map(step).collect()).await;
        sleep(LONG / 2).await;
        let left = held().len();
        assert_eq!(left, share.len() - 4);
        member.report_fill_failure(share[0], None);
        eventually("a move back", || held().len() > left).await;
    });
}

#[test]
fn a_refill_from_a_groups_last_witness_does_not_wait_for_its_bad_block() {
    simulate(async {
        let refill = Refill::beside_a_bad_block().await;
        let (cluster, second) = (&refill.scene.cluster, &refill.missed[0]);
        // A second lost disk is outside the promises, which the oracle must expect.
        cluster.rotted.lock().insert(refill.chunk.id);
        second.swap_drive(cluster, Drive::default());
        second.start(cluster);
        sleep(LONG / 4).await;
        operator::change_node(cluster, second.id, NodeChange::Resume).await.unwrap();
        let witnesses = || cluster.control.view().groups[&refill.chunk.group].witnesses().count();
        eventually("its start", || second.serving().is_some()).await;
        eventually("a second witness", || witnesses() >= 2).await;
    });
}

#[test]
fn a_refill_ends_without_a_chunk_that_is_lost_and_so_does_the_job_after_a_write_off() {
    simulate(async {
        for (code, nodes) in [(Code::Copies, 3), (Code::ThreePlusThree, 7), (Code::FourPlusTwo, 7)]
        {
            let mut refill = Refill::new(code, nodes).await;
            refill.missed.extend(refill.holders.split_off(code.needed()));
            let Refill { scene, chunk, holders, .. } = &refill;
            // The oracle must expect that it is not safe.
            scene.cluster.rotted.lock().insert(chunk.id);
            rot(&holders[0], chunk, false);
            refill.begin().await;
            eventually("the refill's end", || refill.has_ended()).await;
            scene.reprotect().await;
            sleep(LONG).await;
            scene.write_off(chunk).await.unwrap();
            eventually("the destruction", || scene.is_destroyed()).await;
        }
    });
}

#[test]
fn a_refill_that_waits_for_one_tenants_shard_holds_up_no_other_tenants_job() {
    simulate(async {
        let refill = Refill::new(Code::FourPlusTwo, 7).await;
        let (scene, cluster) = (&refill.scene, &refill.scene.cluster);
        let other = cluster.tenants()[1].id;
        let is_in_the_group = |chunk: &ChunkRef| chunk.group == refill.chunk.group;
        for key in 0.. {
            let object = ObjectName { tenant: other, ..name(PLAIN_BUCKET, &key.to_string()) };
            scene.clients.put(&scene.gateway(), &object, 2, false).await.unwrap();
            if scene.chunks_of(&object).await.iter().any(is_in_the_group) {
                break;
            }
        }
        refill.holders[..2].iter().for_each(|node| refill.fail_reads(node));
        refill.begin().await;

        operator::reprotect(cluster, other).await.unwrap();

        eventually("its end", || cluster.control.view().tenants[&other].job.is_none()).await;
        assert!(!refill.has_ended(), "the job has waited until another node took the seat");
    });
}
