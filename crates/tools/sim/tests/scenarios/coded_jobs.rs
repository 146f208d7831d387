//! Jobs, departures and write-offs in a cluster that stores shards.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{Stage, Without};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::ControlError;
use keyfall_proto::operator::{DryRun, GetClusterStatus, NodeChange};
use keyfall_proto::view::{Code, Excuse};
use keyfall_sim::cluster::{Cluster, Crash, Node, PLAIN_BUCKET, Shape, until};
use keyfall_sim::oracle::{self, Copies};
use keyfall_sim::runbook::{abandon, order_to_abandon};
use keyfall_sim::world::State;
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, first_key, has, lose, name, tenant};

const CODES: [Code; 2] = [Code::ThreePlusThree, Code::FourPlusTwo];

fn hold_up(cluster: &Cluster, method: &'static str) {
    cluster
        .network
        .watch(move |sent| LONG * 100 * u32::from(!sent.is_reply && sent.method == method));
}

/// A cluster at rest, with one coded chunk.
struct Coded {
    scene: Scene,
    chunk: ChunkRef,
}

impl Coded {
    async fn new(code: Code) -> Self {
        Self::shaped(code, Shape::of(8)).await
    }

    async fn shaped(code: Code, mut shape: Shape) -> Self {
        shape.settings.code = code;
        let scene = Scene::shaped(shape).await;
        // An object's last chunk may be too small to code, but not the first of two.
        let name = name(PLAIN_BUCKET, "coded");
        scene.clients.put(&scene.gateway(), &name, 2, false).await.unwrap();
        let chunk = scene.chunks_of(&name).await[0];
        assert_eq!(Code::of_group(chunk.group), code);
        scene.come_to_rest().await;
        Self { scene, chunk }
    }

    /// In the order of their seats.
    fn members(&self) -> Vec<Arc<Node>> {
        let cluster = &self.scene.cluster;
        let view = cluster.control.view();
        view.group_of(&self.chunk).unwrap().nodes().map(|id| cluster.node(id)).collect()
    }

    /// Leaves the chunk one shard short, and the shard that would make up for it on a dead node.
    async fn lose_with_a_node(&self) -> Arc<Node> {
        let (mut members, cluster) = (self.members(), &self.scene.cluster);
        let holder = members.remove(0);
        holder.crash(cluster, Crash::PowerLoss);
        // The oracle must expect that it is not safe.
        cluster.rotted.lock().insert(self.chunk.id);
        let takers = &members[Code::of_group(self.chunk.group).needed() - 1..];
        futures::future::join_all(takers.iter().map(|node| lose(node, &self.chunk))).await;
        holder
    }

    async fn write_off_without(&self, holder: &Node) {
        let (scene, cluster) = (&self.scene, &self.scene.cluster);
        eventually("its lease to end", || !cluster.control.view().is_up(holder.id)).await;
        abandon(cluster, order_to_abandon(cluster, &[holder.id])).await.unwrap();
        sleep(LONG).await;
        assert!(!scene.is_destroyed() && !cluster.control.view().is_evicted(holder.id));
        scene.write_off(&self.chunk).await.unwrap();
        eventually("the eviction", || cluster.control.view().is_evicted(holder.id)).await;
    }
}

#[test]
fn a_job_leaves_no_shard_under_the_leaked_key_and_its_certificate_counts_them() {
    simulate(async {
        for code in CODES {
            let coded = Coded::new(code).await;
            let (Coded { scene, chunk }, cluster) = (&coded, &coded.scene.cluster);
            let piece = Copies::of(cluster).piece_in(chunk.id).unwrap();
            let shards = || {
                let copies = Copies::of(cluster).all_of(piece).to_vec();
                BTreeSet::from_iter(copies.iter().map(|it| (it.shard, it.key == first_key())))
            };
            assert_eq!(shards(), code.shards().map(|shard| (shard, true)).collect());
            let tenant = cluster.tenant(tenant()).name.clone();
            let dry_run = operator::ask(cluster, DryRun { tenant, reader: None }).await.unwrap();
            assert_eq!((dry_run.data.chunks, dry_run.bytes_deleted), (2, 0));
            for node in coded.members() {
                let member = node.storage().unwrap().member;
                member.update_load(|load| assert!(load.bytes_of(code) > 0));
            }

            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
            assert!(
                scene.nodes.iter().all(|it| oracle::chunks_under(it, &[first_key()]).is_empty())
            );
            scene.come_to_rest().await;
            assert_eq!(shards(), code.shards().map(|shard| (shard, false)).collect());
            let certificate = report::certificate(&cluster.state(), 1).unwrap();
            assert_eq!(certificate.verified.coded, dry_run.data.coded);
            assert_eq!(certificate.rewritten.copies, dry_run.data.records());
            assert_eq!(certificate.verified.exposed_versions, Some(1));
        }
    });
}

#[test]
fn a_job_ends_beside_a_dead_zone_or_two_dead_members() {
    simulate(async {
        for (code, zones) in CODES.into_iter().zip([Some(3), None]) {
            let coded = Coded::shaped(code, Shape { zones, ..Shape::of(9) }).await;
            let (scene, cluster) = (&coded.scene, &coded.scene.cluster);
            let mut dead = coded.members()[..2].to_vec();
            if zones.is_some() {
                dead = cluster.zone_around(dead[0].id);
                dead.retain(|node| !node.is_key_node());
            }
            dead.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
            scene.clients.read_everything(&scene.gateway()).await.unwrap();
            dead.iter().for_each(|node| node.start(cluster));
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn a_job_ends_once_deputies_have_the_shards_of_the_dead_members_seats() {
    simulate(async {
        for (code, zones) in CODES.into_iter().zip([3, 6]) {
            let coded = Coded::shaped(code, Shape { zones: Some(zones), ..Shape::of(9) }).await;
            let (Coded { scene, chunk }, cluster) = (&coded, &coded.scene.cluster);
            // No move ends, as if the other tenants had terabytes.
            hold_up(cluster, "control.group-filled");
            let mut dead = coded.members();
            let zone = cluster.zone_around(dead[0].id);
            dead.retain(|node| zone.iter().any(|it| it.id == node.id));
            assert_eq!(dead.len(), code.seats_per_zone());
            dead.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
            for node in &dead {
                eventually("its lease to end", || !cluster.control.view().is_up(node.id)).await;
                operator::change_node(cluster, node.id, NodeChange::Evict).await.unwrap();
            }
            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
            let (state, copies) = (cluster.state(), Copies::of(cluster));
            let group = state.view.group_of(chunk).unwrap();
            for node in &dead {
                let shard = group.shard_of(node.id).unwrap();
                let excuse = state.evidence.last_destruction(tenant()).unwrap().excused[&node.id];
                assert_eq!(excuse, Excuse::AllCopies);
                let deputy = group.deputy_for(node.id).unwrap().node;
                assert_eq!(BTreeSet::from_iter(copies.shards_on(deputy, chunk)), [shard].into());
            }

            // The certificate counts the deputies' shards, so the chunk must bear two more losses.
            let alive = coded.members().into_iter().filter(|node| node.storage().is_some());
            let losers = Vec::from_iter(alive.take(2));
            cluster.rotted.lock().insert(chunk.id);
            futures::future::join_all(losers.iter().map(|node| lose(node, chunk))).await;
            eventually("their repair", || losers.iter().all(|node| has(node, chunk))).await;
            dead.iter().for_each(|node| node.start(cluster));
            scene.clients.read_everything(&scene.gateway()).await.unwrap();
        }
    });
}

#[test]
fn deputies_also_stand_in_for_members_that_die_after_their_walks() {
    simulate(async {
        for (code, zones) in CODES.into_iter().zip([3, 6]) {
            let coded = Coded::shaped(code, Shape { zones: Some(zones), ..Shape::of(9) }).await;
            let (Coded { scene, chunk }, cluster) = (&coded, &coded.scene.cluster);
            hold_up(cluster, "store.confirm");
            scene.reprotect().await;
            let has_walks = || cluster.state().jobs[&tenant()].stage != Stage::Sweeping;
            eventually("every walk", has_walks).await;
            let mut dead = coded.members();
            let zone = cluster.zone_around(dead[0].id);
            dead.retain(|node| zone.iter().any(|it| it.id == node.id));
            dead.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
            // No move ends, as if the other tenants had terabytes.
            hold_up(cluster, "control.group-filled");
            assert!(until(LONG * 2, || scene.is_destroyed()).await, "{code}");
            let (state, copies) = (cluster.state(), Copies::of(cluster));
            let group = state.view.group_of(chunk).unwrap();
            for node in &dead {
                let deputy = group.deputy_for(node.id).unwrap().node;
                let shards = Vec::from_iter(copies.shards_on(deputy, chunk));
                assert_eq!(shards, [group.shard_of(node.id).unwrap()]);
                assert!(group.witnesses().any(|it| it == node.id), "its disk is clean");
            }
            assert_eq!(state.evidence.last_destruction(tenant()).unwrap().outstanding().count(), 0);
            dead.iter().for_each(|node| node.start(cluster));
            cluster.network.watch(|_| Duration::ZERO);
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn too_few_shards_block_a_job_until_the_node_with_one_more_returns() {
    simulate(async {
        for code in CODES {
            let coded = Coded::new(code).await;
            let (scene, cluster) = (&coded.scene, &coded.scene.cluster);
            let holder = coded.lose_with_a_node().await;
            scene.reprotect().await;
            sleep(cluster.control.view().settings.evict_after + LONG).await;
            assert!(!scene.is_destroyed() && !cluster.control.view().is_evicted(holder.id));
            let refusal = scene.write_off(&coded.chunk).await;
            let Err(ControlError::Blocked(blockers)) = &refusal else { panic!("{refusal:?}") };
            assert_eq!(Vec::from_iter(blockers.iter().map(|it| &*it.kind)), ["node-down"]);
            holder.start(cluster);
            eventually("the destruction", || scene.is_destroyed()).await;
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn a_chunk_with_too_few_shards_is_written_off_and_the_rest_leave_the_leaked_key() {
    simulate(async {
        for code in CODES {
            let coded = Coded::new(code).await;
            let (scene, cluster) = (&coded.scene, &coded.scene.cluster);
            let holder = coded.lose_with_a_node().await;
            scene.reprotect().await;
            coded.write_off_without(&holder).await;
            eventually("the destruction", || scene.is_destroyed()).await;
            assert_eq!(scene.holders_of_first_key(), [holder.id]);

            // Nor does a shard that is left hold up its node's drain.
            let keeper = coded.members().into_iter().find(|it| has(it, &coded.chunk)).unwrap();
            operator::change_node(cluster, keeper.id, NodeChange::Drain).await.unwrap();
            let is_drained = || {
                let state = cluster.state();
                state.is_safe(Without::Disk(keeper.id))
                    && state.members.has_emptied_disk(&state.view, &state.recovery, keeper.id)
            };
            eventually("the drain", is_drained).await;
            let left = coded.members().into_iter().filter(|it| has(it, &coded.chunk)).count();
            assert_eq!(left, code.needed() - 1);
        }
    });
}

#[test]
fn a_shard_that_returns_on_an_evicted_disk_ends_a_write_off() {
    simulate(async {
        for code in CODES {
            let coded = Coded::new(code).await;
            let (scene, cluster) = (&coded.scene, &coded.scene.cluster);
            let holder = coded.lose_with_a_node().await;
            coded.write_off_without(&holder).await;
            holder.start(cluster);
            let is_whole = || coded.members().iter().all(|node| has(node, &coded.chunk));
            eventually("every seat's shard", is_whole).await;
            eventually("its end", || cluster.control.view().written_off_chunks().is_empty()).await;
            scene.clients.read_everything(&scene.gateway()).await.unwrap();
        }
    });
}

/// RustFS once reported a healing as done while shards were missing.
#[test]
fn once_every_node_is_settled_each_chunk_bears_the_loss_of_all_its_parity() {
    simulate(async {
        for code in CODES {
            let coded = Coded::new(code).await;
            let (scene, cluster) = (&coded.scene, &coded.scene.cluster);
            scene.put_off_evictions().await;
            let members = coded.members();
            for node in &members[..code.needed()] {
                node.swap_drive(cluster, Default::default());
                node.start(cluster);
                eventually("its start", || node.serving().is_some()).await;
                let is_settled = || cluster.state().is_safe(Without::AnyDisk);
                eventually("its refill", is_settled).await;
            }
            let others = &members[code.needed()..];
            others.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
            let (gateway, chunk, tenant) = (members[0].serving().unwrap(), coded.chunk, tenant());
            let demand = keyfall_replicas::Demand::Once;
            let read = async move { gateway.replicas.read(tenant, &chunk, demand).await };
            let bytes = members[0].serving().unwrap().process.run(read).await.unwrap().unwrap();
            let piece = keyfall_sim::clients::Piece::of(&bytes);
            assert_eq!(Some(piece), Copies::of(cluster).piece_in(chunk.id));
        }
    });
}

/// Whether a job ends while the range's leader cannot reach one member of the chunk's group.
async fn ends_beside_a_cut_link(code: Code) -> bool {
    let coded = Coded::new(code).await;
    let (scene, leader) = (&coded.scene, crate::limping::busiest_leader(&coded.scene));
    let member = coded.members().into_iter().find(|member| member.id != leader.id).unwrap();
    scene.cluster.network.cut(leader.id, member.id);
    scene.reprotect().await;
    until(3 * LONG, || scene.is_destroyed()).await
}

#[test]
fn under_3_plus_3_a_job_ends_beside_a_cut_link() {
    simulate(async { assert!(ends_beside_a_cut_link(Code::ThreePlusThree).await) });
}

#[test]
fn under_4_plus_2_a_job_ends_beside_a_cut_link() {
    simulate(async { assert!(ends_beside_a_cut_link(Code::FourPlusTwo).await) });
}

#[test]
fn a_deputy_that_reaches_too_few_sources_is_replaced() {
    simulate(async {
        for nth in 0..2 {
            let coded = Coded::new(Code::FourPlusTwo).await;
            let (scene, cluster, members) = (&coded.scene, &coded.scene.cluster, coded.members());
            // Either of the two other nodes may be the planner's first choice.
            let others = scene.placement(coded.chunk.group).1;
            members[1..3].iter().for_each(|it| cluster.network.cut(others[nth].id, it.id));
            // No move ends, as if the other tenants had terabytes.
            hold_up(cluster, "control.group-filled");
            members[0].crash(cluster, Crash::PowerLoss);
            scene.reprotect().await;
            assert!(until(3 * LONG, || scene.is_destroyed()).await, "{nth}");
        }
    });
}

#[test]
fn under_4_plus_2_each_of_seven_nodes_may_freeze_and_chunks_are_still_coded() {
    simulate(async {
        let scene = Coded::shaped(Code::FourPlusTwo, Shape::of(7)).await.scene;
        scene.put_off_evictions().await;
        for (nth, frozen) in scene.nodes.iter().enumerate() {
            let gateway = scene.nodes[(nth + 1) % 7].serving().unwrap();
            let names = Vec::from_iter((0..5).map(|it| name(PLAIN_BUCKET, &format!("{nth}-{it}"))));
            frozen.freeze(State::Frozen);
            for name in &names {
                scene.clients.put(&gateway, name, 2, false).await.unwrap();
            }
            frozen.thaw();
            sleep(LONG / 8).await;
            for name in &names {
                let chunk = scene.chunks_of(name).await[0];
                assert_eq!(Code::of_group(chunk.group), Code::FourPlusTwo, "{name:?}");
            }
        }
    });
}

#[test]
fn a_drain_says_that_it_waits_for_two_dead_members_and_ends_once_they_are_abandoned() {
    simulate(async {
        for code in CODES {
            let coded = Coded::shaped(code, Shape::of(9)).await;
            let (scene, cluster, members) = (&coded.scene, &coded.scene.cluster, coded.members());
            let (dead, draining) = (&members[..2], members[2].id);
            scene.put_off_evictions().await;
            hold_up(cluster, "store.confirm");
            operator::change_node(cluster, draining, NodeChange::Drain).await.unwrap();
            eventually("its moves", || cluster.state().view.groups_kept_on(draining).count() == 0)
                .await;
            dead.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
            cluster.network.watch(|_| Duration::ZERO);
            sleep(LONG).await;
            let waits = async || {
                let status = operator::ask(cluster, GetClusterStatus).await.unwrap();
                status.problems.iter().any(|it| it.kind == "eviction-waits")
            };
            assert!(waits().await, "{code}");

            let dead = Vec::from_iter(dead.iter().map(|node| node.id));
            abandon(cluster, order_to_abandon(cluster, &dead)).await.unwrap();
            eventually("every departure", || {
                let state = cluster.state();
                state.is_safe(Without::Disk(draining))
                    && state.members.has_emptied_disk(&state.view, &state.recovery, draining)
                    && dead.iter().all(|id| state.view.is_evicted(*id))
            })
            .await;
            assert!(!waits().await, "{code}");
        }
    });
}

#[test]
fn an_upload_that_a_survey_missed_ends_beside_two_dead_members() {
    simulate(async {
        let Coded { scene, .. } = Coded::shaped(Code::FourPlusTwo, Shape::of(9)).await;
        let (cluster, name) = (&scene.cluster, name(PLAIN_BUCKET, "slow"));
        scene.put_off_evictions().await;
        let put = scene.clients.begin_put(&scene.gateway(), &name, 2, false);
        let chunk = scene.chunk_with(put.pieces[0]).await;
        assert_eq!(Code::of_group(chunk.group), Code::FourPlusTwo);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        let mut dead = scene.placement(chunk.group).0;
        dead.retain(|node| node.id != scene.nodes[0].id);
        dead[..2].iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
        put.finish().await.unwrap();
        scene.clients.read_everything(&scene.gateway()).await.unwrap();
        dead[..2].iter().for_each(|node| node.start(cluster));
        scene.come_to_rest().await;
    });
}

#[test]
fn an_evicted_node_rejoins_with_its_shards_if_only_it_can_take_a_dead_ones_seats() {
    simulate(async {
        let coded = Coded::shaped(Code::FourPlusTwo, Shape::of(7)).await;
        let (scene, cluster, members) = (&coded.scene, &coded.scene.cluster, coded.members());
        let [evicted, dead] = [0, 1].map(|seat| &members[seat]);
        evicted.crash(cluster, Crash::Kill);
        assert!(until(LONG * 3, || cluster.control.view().is_evicted(evicted.id)).await);
        dead.crash(cluster, Crash::Kill);
        scene.reprotect().await;
        evicted.start(cluster);

        let has_ended = || scene.is_destroyed() && cluster.control.view().is_evicted(dead.id);
        assert!(until(LONG * 5, has_ended).await);

        assert_eq!(scene.holders_of_first_key(), [dead.id]);
        assert!(coded.members().iter().all(|node| has(node, &coded.chunk)));
    });
}

#[test]
fn the_status_names_the_member_that_an_evicted_node_waits_for() {
    simulate(async {
        let coded = Coded::shaped(Code::FourPlusTwo, Shape::of(7)).await;
        let (cluster, members) = (&coded.scene.cluster, coded.members());
        let [evicted, dead] = [0, 1].map(|seat| &members[seat]);
        evicted.crash(cluster, Crash::Kill);
        assert!(until(LONG * 3, || cluster.control.view().is_evicted(evicted.id)).await);
        coded.scene.put_off_evictions().await;
        dead.crash(cluster, Crash::Kill);
        evicted.start(cluster);
        sleep(LONG * 2).await;

        let problems = operator::ask(cluster, GetClusterStatus).await.unwrap().problems;
        let mut waits = problems.iter().filter(|it| it.kind == "eviction-waits");
        let wait = waits.find(|it| it.node == Some(evicted.name()));
        assert!(wait.is_some_and(|it| it.advice.contains(&dead.name())), "{problems:?}");
    });
}
