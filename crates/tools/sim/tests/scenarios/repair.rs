//! Repair and the chunk client, against the rest of the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::operator::{NodeChange, Steer};
use keyfall_proto::view::Membership;
use keyfall_sim::cluster::{Crash, Drive, PLAIN_BUCKET, Shape, until};
use keyfall_sim::world::State;
use keyfall_sim::{operator, oracle, simulate};
use keyfall_types::Incarnation;
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, first_key, has, lose, name, rot, tenant};

#[test]
fn rule_1_a_repair_after_the_fence_spreads_nothing_under_the_old_key() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        operator::steer(&scene.cluster, Steer::Pause).await.unwrap();
        scene.reprotect().await;
        let emptied = &scene.nodes[2];
        emptied.swap_drive(&scene.cluster, Drive::default());
        emptied.start(&scene.cluster);
        eventually("the refill", || has(emptied, &chunk)).await;
        assert_eq!(scene.holders_of_first_key(), [scene.nodes[0].id, scene.nodes[1].id]);
    });
}

#[test]
fn rule_3_the_sweep_takes_a_damaged_copy_from_the_one_peer_that_has_a_good_one() {
    simulate(async {
        for in_head in [false, true] {
            let scene = Scene::of(3).await;
            let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
            scene.nodes[..2].iter().for_each(|node| rot(node, &chunk, in_head));
            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn rule_3_the_sweep_replaces_a_copy_on_a_bad_block() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let (store, files) = (scene.gateway().store, scene.nodes[0].drive.lock().files.clone());
        // Or the footer would be written to the same block, which mends it.
        store.seal(first_key());
        sleep(Duration::from_millis(50)).await;
        let offset = store.entry(chunk.group, chunk.id).unwrap().offset;
        files.spoil_block(&store.segments_of(tenant())[0].name.file_name(), offset as usize);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    });
}

#[test]
fn garbage_whose_head_is_damaged_does_not_block_destruction() {
    simulate(async {
        let scene = Scene::of(3).await;
        let object = name(PLAIN_BUCKET, "0");
        let chunk = scene.put(&object).await;
        let absent = &scene.nodes[2];
        // The seal writes a footer, which goes on listing the record.
        absent.storage().unwrap().store.seal(first_key());
        sleep(Duration::from_millis(50)).await;
        absent.crash(&scene.cluster, Crash::Kill);
        rot(absent, &chunk, true);
        scene.clients.delete(&scene.gateway(), &object).await.unwrap();
        eventually("the drops", || scene.nodes.iter().all(|node| !has(node, &chunk))).await;
        absent.start(&scene.cluster);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}

#[test]
fn a_copy_forged_with_the_leaked_key_is_never_served_and_is_replaced() {
    simulate(async {
        let scene = Scene::of(3).await;
        let object = name(PLAIN_BUCKET, "0");
        let (chunk, victim) = (scene.put(&object).await, scene.gateway());
        // The sound copy that is left is too few for the proof.
        for node in &scene.nodes[..2] {
            scene.forge(node, &chunk).await;
        }
        scene.clients.get(&victim, &object).await.unwrap();
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_7_an_upload_outlasts_any_number_of_scrubs_until_it_is_given_up() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (chunk, put) = scene.begin_put(&name(PLAIN_BUCKET, "0")).await;
        let copies = || scene.nodes.iter().filter(|node| has(node, &chunk)).count();
        sleep(LONG * 2).await;
        assert_eq!(copies(), 3);
        drop(put);
        eventually("the drops", || copies() == 0).await;
    });
}

#[test]
fn rule_10_a_move_takes_along_a_write_that_was_still_syncing() {
    simulate(async {
        let scene = Scene::of(4).await;
        let stalled_until = Instant::now() + Duration::from_secs(2);
        scene.nodes.iter().for_each(|node| *node.stalled_until.lock() = stalled_until);
        let (gateway, object) = (scene.gateway(), name(PLAIN_BUCKET, "0"));
        let view = scene.cluster.control.view();
        let move_all = async {
            sleep(Duration::from_millis(100)).await;
            let steps = view.groups.keys().map(|id| {
                let (members, others) = scene.placement(*id);
                scene.step_to_move(*id, members[0].id, others[0].id)
            });
            scene.take_steps(steps.collect()).await;
            sleep(Duration::from_secs(1)).await;
            // Only the group of the write that was admitted first has anything to wait for.
            let now = scene.cluster.control.view();
            let is_first_move = |id| now.groups[id].epoch == view.groups[id].epoch.next();
            assert!(view.groups.keys().any(is_first_move), "no move waited for the write");
        };
        tokio::join!(scene.clients.put(&gateway, &object, 1, false), move_all).0.unwrap();
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_10_a_former_member_drops_nothing_that_the_members_lack() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let (members, others) = scene.placement(chunk.group);
        let last_holder = &members[0];
        last_holder.crash(&scene.cluster, Crash::Kill);
        scene.cluster.rotted.lock().insert(chunk.id);
        for node in &members[1..] {
            node.storage().unwrap().store.drop_copies(&[(chunk.group, chunk.id)]).await;
        }
        scene.take_steps(vec![scene.step_to_move(chunk.group, last_holder.id, others[0].id)]).await;
        let view = || scene.cluster.control.view();
        eventually("its lease's end", || !view().nodes[&last_holder.id].up).await;
        eventually("the move", || !view().groups[&chunk.group].is_kept_on(last_holder.id)).await;
        operator::change_node(&scene.cluster, last_holder.id, NodeChange::Drain).await.unwrap();
        last_holder.start(&scene.cluster);
        eventually("the offer", || members[1..].iter().all(|node| has(node, &chunk))).await;
        eventually("the drop", || !has(last_holder, &chunk)).await;
    });
}

#[test]
fn rule_11_a_member_that_is_being_refilled_makes_no_write_durable() {
    simulate(async {
        let scene = Scene::of(3).await;
        let [_, down, emptied] = &scene.nodes[..] else { unreachable!() };
        // A dead node's refusal would end the write before any other member has answered.
        down.freeze(State::Frozen);
        emptied.swap_drive(&scene.cluster, Drive::default());
        emptied.start(&scene.cluster);
        eventually("its start", || emptied.serving().is_some()).await;
        let (gateway, object) = (emptied.serving().unwrap(), name(PLAIN_BUCKET, "0"));
        // The catalog is down too, and must not be what refuses it.
        let refusal = scene.clients.put(&gateway, &object, 1, false).await.unwrap_err();
        assert!(format!("{refusal:?}").contains("The store"), "{refusal:?}");
        down.thaw();
        scene.wait_until_all_serve().await;
        scene.clients.put(&gateway, &object, 1, false).await.unwrap();
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_11_a_refill_waits_for_a_last_copy_that_is_in_an_unread_segment() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, chunk) = (&scene.cluster, scene.put(&name(PLAIN_BUCKET, "0")).await);
        let [missed, unread, emptied] = &scene.nodes[..] else { unreachable!() };
        unread.crash(cluster, Crash::Kill);
        unread.drive.lock().files.fail_reads(true);
        emptied.swap_drive(cluster, Drive::default());
        lose(missed, &chunk).await;
        unread.start(cluster);
        emptied.start(cluster);
        eventually("their starts", || unread.serving().is_some() && emptied.serving().is_some())
            .await;
        let is_refilled =
            || cluster.control.view().groups[&chunk.group].witnesses().any(|id| id == emptied.id);
        assert!(!until(LONG * 2, is_refilled).await, "it counts as refilled without the chunk");

        unread.drive.lock().files.fail_reads(false);
        eventually("the refill", is_refilled).await;
        assert!(has(emptied, &chunk));
        scene.wait_until_all_serve().await;
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_11_a_disk_from_before_the_job_is_noticed_and_spreads_nothing() {
    simulate(async {
        let scene = Scene::of(3).await;
        let [kept, deleted] = ["0", "1"].map(|key| name(PLAIN_BUCKET, key));
        scene.put(&kept).await;
        scene.put(&deleted).await;
        let node = &scene.nodes[2];
        let old = node.drive.lock().image();
        scene.clients.delete(&scene.gateway(), &deleted).await.unwrap();
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;

        node.swap_drive(&scene.cluster, old);
        assert_eq!(scene.holders_of_first_key(), [node.id]);
        node.start(&scene.cluster);
        eventually("its start", || node.storage().is_some()).await;
        assert_ne!(scene.cluster.control.view().nodes[&node.id].incarnation, Incarnation::FIRST);
        assert_eq!(scene.holders_of_first_key(), []);
        scene.come_to_rest().await;
    });
}

#[test]
fn an_evicted_node_that_returns_erases_its_disk_and_takes_groups_again() {
    simulate(async {
        let scene = Scene::of(4).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let node = scene.placement(chunk.group).0.remove(0);
        node.crash(&scene.cluster, Crash::PowerLoss);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        eventually("the eviction", || scene.cluster.control.view().is_evicted(node.id)).await;

        node.start(&scene.cluster);
        let is_witness = || {
            let view = scene.cluster.control.view();
            view.groups.values().any(|group| group.witnesses().any(|id| id == node.id))
        };
        eventually("its first group", is_witness).await;
        assert!(!oracle::keys_on_disk(&node).contains(&first_key()));
        scene.come_to_rest().await;
    });
}

#[test]
fn a_node_that_missed_changes_and_a_sweep_holds_up_destruction_and_catches_up() {
    simulate(async {
        let scene = Scene::of(3).await;
        let [overwritten, deleted] = ["0", "1"].map(|key| name(PLAIN_BUCKET, key));
        let stale = [scene.put(&overwritten).await, scene.put(&deleted).await];
        let (others, absent) = (&scene.nodes[..2], &scene.nodes[2]);
        absent.crash(&scene.cluster, Crash::PowerLoss);
        let missed = scene.put(&overwritten).await;
        scene.clients.delete(&scene.gateway(), &deleted).await.unwrap();
        scene.reprotect().await;
        sleep(LONG).await;
        assert!(!scene.is_destroyed());

        absent.start(&scene.cluster);
        let spread = || others.iter().any(|node| stale.iter().any(|chunk| has(node, chunk)));
        assert!(!until(LONG, spread).await, "a stale copy spread");
        assert!(scene.is_destroyed() && has(absent, &missed));
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_4_a_drained_node_that_gets_an_old_disk_is_no_member_until_it_has_erased_that_too() {
    simulate(async {
        let scene = Scene::of(4).await;
        let (cluster, chunk) = (&scene.cluster, scene.put(&name(PLAIN_BUCKET, "0")).await);
        let node = scene.placement(chunk.group).0.remove(0);
        let old = node.drive.lock().image();
        let membership = || cluster.control.view().nodes[&node.id].membership;
        operator::change_node(cluster, node.id, NodeChange::Drain).await.unwrap();
        node.crash(cluster, Crash::Kill);
        eventually("the eviction", || membership() == Membership::Evicted).await;
        node.start(cluster);
        eventually("the erasure", || cluster.state().members[&node.id].unerased_since.is_none())
            .await;

        // Cut off from its peers, it cannot hand anything over, and so erases nothing.
        scene.nodes.iter().for_each(|peer| cluster.network.cut(node.id, peer.id));
        node.swap_drive(cluster, old);
        node.start(cluster);
        eventually("its start", || node.storage().is_some()).await;
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        assert_eq!(cluster.state().evidence.destructions()[&1].evicted, [node.id]);
        operator::change_node(cluster, node.id, NodeChange::Resume).await.unwrap();
        assert_eq!(membership(), Membership::Evicted);
        cluster.network.heal();
        scene.come_to_rest().await;
    });
}

#[test]
fn copies_that_become_readable_after_their_group_has_left_are_handed_over() {
    simulate(async {
        let scene = Scene::of(4).await;
        let (cluster, chunk) = (&scene.cluster, scene.put(&name(PLAIN_BUCKET, "0")).await);
        let node = scene.placement(chunk.group).0.remove(0);
        node.crash(cluster, Crash::Kill);
        // Its segment cannot be read at the start, so the index lacks the copy until a sweep needs it.
        node.drive.lock().files.fail_reads(true);
        node.start(cluster);
        eventually("its start", || node.serving().is_some()).await;
        operator::change_node(cluster, node.id, NodeChange::Drain).await.unwrap();
        eventually("the drain", || cluster.state().view.groups_kept_on(node.id).next().is_none())
            .await;
        sleep(Duration::from_secs(5)).await;
        node.drive.lock().files.fail_reads(false);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        eventually("the drop", || !has(&node, &chunk)).await;
    });
}

#[test]
fn rule_10_a_copy_that_becomes_readable_during_an_offer_waits_for_the_next() {
    simulate(async {
        let scene = Scene::of(4).await;
        let (cluster, early) = (&scene.cluster, scene.put(&name(PLAIN_BUCKET, "0")).await);
        let (members, others) = scene.placement(early.group);
        let (node, peers) = members.split_first().unwrap();
        node.storage().unwrap().store.seal(first_key());
        sleep(Duration::from_millis(50)).await;
        let mut keys = (1..).map(|number: u32| name(PLAIN_BUCKET, &number.to_string()));
        let late = loop {
            let chunk = scene.put(&keys.next().unwrap()).await;
            if chunk.group == early.group {
                break chunk;
            }
        };
        let store = node.storage().unwrap().store;
        let segments =
            [early, late].map(|chunk| store.entry(chunk.group, chunk.id).unwrap().segment);

        // It becomes a former member with the only copies of both, which it cannot read yet.
        node.crash(cluster, Crash::Kill);
        node.drive.lock().files.fail_reads(true);
        node.start(cluster);
        eventually("its start", || node.serving().is_some()).await;
        let store = node.storage().unwrap().store;
        // Once its departure's survey had passed, it would give the unread segments up.
        cluster.network.watch(|it| LONG * 10 * u32::from(it.method == "control.report-surveys"));
        operator::change_node(cluster, node.id, NodeChange::Drain).await.unwrap();
        eventually("the drain", || cluster.state().view.groups_kept_on(node.id).next().is_none())
            .await;
        sleep(Duration::from_secs(5)).await;
        for member in peers.iter().chain(&others) {
            lose(member, &early).await;
            lose(member, &late).await;
        }
        node.drive.lock().files.fail_reads(false);

        // The offer begins within one comparison's time, and lasts until the takers' disks go on.
        let compare_every = cluster.control.view().settings.compare_every;
        let stalled_until = Instant::now() + compare_every + Duration::from_secs(4);
        peers.iter().for_each(|peer| *peer.stalled_until.lock() = stalled_until);
        store.reload(segments[0]).await.unwrap();
        sleep(compare_every + Duration::from_secs(2)).await;
        assert!(has(&others[0], &early) && has(node, &early), "the offer is not under way");
        store.reload(segments[1]).await.unwrap();
        eventually("the second offer", || peers.iter().all(|peer| has(peer, &late))).await;
    });
}

#[test]
fn a_lost_node_beside_an_old_disk_holds_up_no_job_if_the_third_member_has_every_chunk() {
    simulate(async {
        // With fewer, the two disks would be a majority of some range.
        let scene = Scene::of(5).await;
        let cluster = &scene.cluster;
        let old: BTreeMap<_, _> =
            scene.nodes.iter().map(|n| (n.id, n.drive.lock().image())).collect();
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        sleep(Duration::from_secs(3)).await;
        let [lost, rolled_back, _] = &scene.placement(chunk.group).0[..] else { unreachable!() };
        lost.crash(cluster, Crash::PowerLoss);
        rolled_back.swap_drive(cluster, old[&rolled_back.id].clone());
        rolled_back.start(cluster);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        eventually("the eviction", || cluster.control.view().is_evicted(lost.id)).await;
        assert_eq!(scene.placement(chunk.group).0.iter().filter(|it| has(it, &chunk)).count(), 3);
        lost.start(cluster);
        scene.come_to_rest().await;
    });
}

#[test]
fn a_crashed_uploads_chunk_goes_before_the_next_scrub() {
    simulate(async {
        let mut shape = Shape::of(3);
        shape.settings.scrub_every = LONG * 10_000;
        let scene = Scene::shaped(shape).await;
        let live = scene.put(&name(PLAIN_BUCKET, "live")).await;
        let (chunk, _put) = scene.begin_put(&name(PLAIN_BUCKET, "0")).await;
        scene.nodes[0].crash(&scene.cluster, Crash::Kill);
        scene.nodes[0].start(&scene.cluster);
        scene.wait_until_all_serve().await;
        let is_gone = || !scene.nodes.iter().any(|node| has(node, &chunk));
        assert!(until(LONG * 3, is_gone).await);
        assert!(scene.nodes.iter().all(|node| has(node, &live)));
    });
}
