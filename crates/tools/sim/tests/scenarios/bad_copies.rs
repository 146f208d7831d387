//! Moves and repairs whose sources are damaged or forged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keyfall_control::state::{KeyOrder, Stage};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::{LackingChunk, SweepProgress};
use keyfall_proto::operator::{Destruction, NodeChange};
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, Storage, until};
use keyfall_sim::{operator, oracle, simulate};
use keyfall_store::Admission;
use keyfall_types::KeyVersion;
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name, rot, tenant};

/// One chunk, the three members of its group, and the fourth node.
async fn one_chunk() -> (Scene, ChunkRef, [Arc<Node>; 4]) {
    let scene = Scene::of(4).await;
    let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
    let (members, others) = scene.placement(chunk.group);
    let nodes = [&members[0], &members[1], &members[2], &others[0]].map(Arc::clone);
    (scene, chunk, nodes)
}

fn is_member(scene: &Scene, node: &Node, chunk: &ChunkRef) -> bool {
    scene.cluster.control.view().groups[&chunk.group].has_member(node.id)
}

fn fail_reads(node: &Node, failing: bool) {
    node.drive.lock().files.fail_reads(failing);
}

#[test]
fn rule_10_a_source_that_cannot_read_a_copy_is_no_witness_of_it() {
    simulate(async {
        for is_unreadable_at_start in [false, true] {
            let (scene, chunk, [leaver, holder, lacker, target]) = one_chunk().await;
            let cluster = &scene.cluster;
            [&lacker, &target].iter().for_each(|node| cluster.network.cut(node.id, holder.id));
            if is_unreadable_at_start {
                leaver.crash(cluster, Crash::Kill);
            }
            fail_reads(&leaver, true);
            leaver.start(cluster);
            eventually("its start", || leaver.serving().is_some()).await;
            lose(&lacker, &chunk).await;
            scene.take_steps(vec![scene.step_to_move(chunk.group, leaver.id, target.id)]).await;
            let has_moved = || is_member(&scene, &target, &chunk);
            assert!(!until(Duration::from_secs(5), has_moved).await, "the chunk was left behind");
            cluster.network.heal();
            eventually("the copy", || has(&target, &chunk)).await;
        }
    });
}

#[test]
fn a_segment_that_a_start_could_not_read_comes_back_with_no_sweep_or_restart() {
    simulate(async {
        let (scene, chunk, [reader, first, second, _]) = one_chunk().await;
        let cluster = &scene.cluster;
        scene.put_off_evictions().await;
        [&first, &second].iter().for_each(|peer| cluster.network.cut(reader.id, peer.id));
        reader.crash(cluster, Crash::Kill);
        fail_reads(&reader, true);
        reader.start(cluster);
        eventually("its start", || reader.serving().is_some()).await;
        assert!(
            !until(LONG, || has(&reader, &chunk)).await,
            "only its own disk can supply the copy"
        );
        fail_reads(&reader, false);
        eventually("the copy", || has(&reader, &chunk)).await;
        cluster.network.heal();
        scene.come_to_rest().await;
    });
}

/// A proven job, and then a move that leaves the chunk on a former member that cannot read it and on
/// a member that is down. Returns those two, and the member that lacks it.
async fn leave_a_chunk_behind() -> (Scene, ChunkRef, [Arc<Node>; 3]) {
    let (scene, chunk, [leaver, holder, lacker, target]) = one_chunk().await;
    let cluster = &scene.cluster;
    operator::change_keys(cluster, tenant(), KeyOrder::Revoke(vec![KeyVersion::FIRST]))
        .await
        .unwrap();
    eventually("the proof", || is_proven(&scene)).await;

    holder.crash(cluster, Crash::Kill);
    fail_reads(&leaver, true);
    lose(&lacker, &chunk).await;
    scene.take_steps(vec![scene.step_to_move(chunk.group, leaver.id, target.id)]).await;
    eventually("the move", || is_member(&scene, &target, &chunk)).await;
    assert!(matches!(cluster.state().jobs[&tenant()].stage, Stage::Verifying(_)));
    _ = operator::destroy(cluster, tenant(), Destruction::Now).await;
    assert!(!until(LONG, || scene.is_destroyed()).await);
    (scene, chunk, [leaver, holder, lacker])
}

fn is_proven(scene: &Scene) -> bool {
    matches!(scene.cluster.state().jobs[&tenant()].stage, Stage::Proven(_))
}

#[test]
fn rule_4_a_move_that_may_have_left_a_chunk_behind_voids_the_proof() {
    simulate(async {
        let (scene, chunk, [leaver, holder, lacker]) = leave_a_chunk_behind().await;
        // The former member has kept what it could not read, and a start tries that again.
        leaver.stop_cleanly();
        while leaver.process().is_some() {
            sleep(Duration::from_millis(1)).await;
        }
        fail_reads(&leaver, false);
        eventually("the copy", || has(&lacker, &chunk)).await;
        holder.start(&scene.cluster);
        eventually("the proof", || is_proven(&scene)).await;
    });
}

#[test]
fn rule_10_a_former_member_keeps_a_copy_that_it_could_not_read_across_a_crash() {
    simulate(async {
        for crash in [Crash::Kill, Crash::PowerLoss] {
            let (scene, chunk, [leaver, holder, lacker]) = leave_a_chunk_behind().await;
            let cluster = &scene.cluster;
            leaver.crash(cluster, crash);
            fail_reads(&leaver, false);
            leaver.start(cluster);
            eventually("its start", || leaver.serving().is_some()).await;
            let is_kept = || has(&leaver, &chunk) || has(&lacker, &chunk);
            assert!(!until(LONG, || !is_kept()).await, "the copy is gone");
            // A voter that has crashed waits for one that is down, so the holder must return. It
            // brings no good copy.
            cluster.rotted.lock().insert(chunk.id);
            rot(&holder, &chunk, false);
            holder.start(cluster);
            eventually("the copy", || has(&lacker, &chunk)).await;
            eventually("the proof", || is_proven(&scene)).await;
            operator::destroy(cluster, tenant(), Destruction::Now).await.unwrap();
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn the_check_excuses_a_chunk_that_was_lost_only_until_repair_has_tried_twice_more() {
    simulate(async {
        let (scene, chunk, [node, first, second, _]) = one_chunk().await;
        let Storage { member, store, .. } = node.storage().unwrap();
        let record = store.read(chunk.group, chunk.id).await.unwrap();
        let object = record.header.owner.object.clone();
        let stuck = vec![LackingChunk { chunk: chunk.id, object, good_copies: 0 }];
        let may_call_it_lost = || {
            let sweep = SweepProgress { stuck: stuck.clone(), ..SweepProgress::default() };
            member.update_load(|load| load.sweeps = vec![(tenant(), sweep)]);
            let found = oracle::sound_chunk_called_lost(&scene.cluster);
            member.update_load(|load| load.sweeps.clear());
            found.is_none()
        };
        scene
            .cluster
            .network
            .watch(|message| LONG * 100 * u32::from(message.method == "repair.fetch"));
        rot(&node, &chunk, false);
        store.read(chunk.group, chunk.id).await.unwrap_err();
        lose(&second, &chunk).await;
        assert!(!may_call_it_lost(), "one witness has it");
        lose(&first, &chunk).await;
        assert!(may_call_it_lost());
        first.storage().unwrap().store.admit(record, Admission::Repair).await.unwrap();
        assert!(may_call_it_lost(), "it cannot know yet");
        let judgements = store.judgements();
        assert!(until(LONG * 10, || store.judgements() >= judgements + 2).await);
        assert!(!may_call_it_lost(), "it has asked again");
    });
}

#[test]
fn garbage_whose_head_is_damaged_on_two_nodes_does_not_block_destruction() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (chunk, put) = scene.begin_put(&name(PLAIN_BUCKET, "0")).await;
        scene.nodes[..2].iter().for_each(|node| rot(node, &chunk, true));
        lose(&scene.nodes[2], &chunk).await;
        // Or its gateway would hand the chunk over as garbage.
        scene.nodes[0].crash(&scene.cluster, Crash::Kill);
        drop(put);
        scene.nodes[0].start(&scene.cluster);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_3_a_live_chunk_with_no_head_left_still_blocks_destruction() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        scene.nodes.iter().for_each(|node| rot(node, &chunk, true));
        scene.reprotect().await;
        let is_named = || {
            let surveys = scene.cluster.state().surveys;
            surveys
                .values()
                .flat_map(|survey| survey.lacking())
                .any(|found| found.chunk == chunk.id)
        };
        eventually("the survey's finding", is_named).await;
        assert!(!until(LONG, || scene.is_destroyed()).await);
    });
}

#[test]
fn a_forged_copy_replaces_no_missing_or_damaged_one_and_goes_without_a_job() {
    simulate(async {
        for is_damaged in [false, true] {
            let (scene, chunk, [victim, holder, lacker, _]) = one_chunk().await;
            scene.put_off_evictions().await;
            [&lacker, &victim]
                .iter()
                .for_each(|node| scene.cluster.network.cut(node.id, holder.id));
            scene.forge(&victim, &chunk).await;
            let store = lacker.storage().unwrap().store;
            if is_damaged {
                rot(&lacker, &chunk, false);
                store.read(chunk.group, chunk.id).await.unwrap_err();
            } else {
                lose(&lacker, &chunk).await;
            }
            let has_spread = || store.has(chunk.group, chunk.id);
            assert!(!until(LONG, has_spread).await, "the forged copy spread");
            scene.cluster.network.heal();
            scene.come_to_rest().await;
        }
    });
}

#[test]
fn rule_10_forged_copies_do_not_let_a_former_member_drop_the_good_one() {
    simulate(async {
        let (scene, chunk, [leaver, first, second, target]) = one_chunk().await;
        scene.forge(&first, &chunk).await;
        scene.forge(&second, &chunk).await;
        // With one good copy left, the move may end before most members have it again.
        scene.cluster.rotted.lock().insert(chunk.id);
        scene.cluster.network.cut(target.id, leaver.id);
        scene.take_steps(vec![scene.step_to_move(chunk.group, leaver.id, target.id)]).await;
        eventually("the move", || is_member(&scene, &target, &chunk)).await;
        scene.cluster.network.heal();
        scene.come_to_rest().await;
    });
}

#[test]
fn a_node_gets_judgements_whichever_one_link_is_cut() {
    simulate(async {
        let (scene, chunk, [node, others @ ..]) = one_chunk().await;
        scene.put_off_evictions().await;
        let own = node.storage().unwrap();
        let owner = own.store.read(chunk.group, chunk.id).await.unwrap().header.owner;
        // Time for the leaders to find their places.
        sleep(LONG).await;
        // Whoever leads the range, one of these two is cut off from it in turn.
        let other = others[0].storage().unwrap();
        for (asker, storage) in [(&node, own), (&others[0], other)] {
            let (catalog, process) = (storage.catalog.clone(), storage.process);
            for peer in scene.nodes.iter().filter(|peer| peer.id != asker.id) {
                scene.cluster.network.cut(asker.id, peer.id);
                let (catalog, asked) = (catalog.clone(), vec![(chunk, owner.clone())]);
                let verdicts = process.run(async move { catalog.condemned(asked).await }).await;
                assert_eq!(verdicts.unwrap(), [Ok(false)]);
                scene.cluster.network.heal();
                sleep(LONG / 4).await;
            }
        }
    });
}

#[test]
fn repair_does_not_spread_a_forged_copy_that_claims_the_right_digest() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let [victim, holder, lacker] = &scene.nodes[..] else { unreachable!() };
        scene.put_off_evictions().await;
        [lacker, victim].iter().for_each(|node| scene.cluster.network.cut(node.id, holder.id));
        let [theirs, ours] = [victim, lacker].map(|node| node.storage().unwrap().store);
        let mut forged = theirs.read(chunk.group, chunk.id).await.unwrap();
        forged.ciphertext = vec![7; forged.ciphertext.len()].into();
        // The oracle must expect that it has no majority.
        scene.cluster.rotted.lock().insert(chunk.id);
        lose(victim, &chunk).await;
        theirs.admit(forged, Admission::Repair).await.unwrap();
        lose(lacker, &chunk).await;
        let has_spread = until(LONG, || ours.has(chunk.group, chunk.id)).await;
        assert!(!has_spread);
    });
}

/// Moves a chunk's group off the only good copy, while that is out of reach and repair gets no key.
/// Returns the former member, the members, and a switch that keeps the keys back.
async fn move_a_forgery_unopened() -> (Scene, ChunkRef, [Arc<Node>; 4], Arc<AtomicBool>) {
    let (scene, chunk, [leaver, first, second, target]) = one_chunk().await;
    scene.put_off_evictions().await;
    let (network, keys_are_late) = (&scene.cluster.network, Arc::new(AtomicBool::new(true)));
    let is_late = keys_are_late.clone();
    network.watch(move |message| {
        let is_late = message.method == "keys.unwrap-bulk" && is_late.load(Ordering::Relaxed);
        Duration::from_secs(10) * u32::from(is_late && !message.is_reply)
    });
    [&first, &second, &target].iter().for_each(|node| network.cut(node.id, leaver.id));
    // The oracle must expect that it has no majority.
    scene.cluster.rotted.lock().insert(chunk.id);
    let store = first.storage().unwrap().store;
    let mut forged = store.read(chunk.group, chunk.id).await.unwrap();
    forged.ciphertext = vec![7; forged.ciphertext.len()].into();
    for node in [&first, &second] {
        lose(node, &chunk).await;
        node.storage().unwrap().store.admit(forged.clone(), Admission::Repair).await.unwrap();
    }
    scene.take_steps(vec![scene.step_to_move(chunk.group, leaver.id, target.id)]).await;
    eventually("the move", || is_member(&scene, &target, &chunk)).await;
    assert!(has(&target, &chunk), "copying must not wait for keys");
    (scene, chunk, [leaver, first, second, target], keys_are_late)
}

#[test]
fn a_move_drops_no_good_copy_for_one_that_was_passed_on_unopened() {
    simulate(async {
        let (scene, chunk, [leaver, members @ ..], keys_are_late) = move_a_forgery_unopened().await;
        let good = leaver.storage().unwrap().store.read(chunk.group, chunk.id).await.unwrap();
        scene.cluster.network.heal();
        // Or the planner might even out by moving this very group back.
        operator::change_node(&scene.cluster, leaver.id, NodeChange::Drain).await.unwrap();
        assert!(!until(LONG, || !has(&leaver, &chunk)).await, "the only good copy is gone");

        keys_are_late.store(false, Ordering::Relaxed);
        eventually("the hand-over", || !has(&leaver, &chunk)).await;
        let mut good_copies = 0;
        for member in members {
            let copy = member.storage().unwrap().store.read(chunk.group, chunk.id).await;
            good_copies += usize::from(copy.is_ok_and(|copy| copy == good));
        }
        assert!(good_copies >= 2, "{good_copies} members have the good copy");
    });
}

#[test]
fn a_move_drops_no_good_copy_for_an_unopened_one_though_the_members_restart() {
    simulate(async {
        let (scene, chunk, [leaver, members @ ..], _) = move_a_forgery_unopened().await;
        members.iter().for_each(|member| member.crash(&scene.cluster, Crash::Kill));
        members.iter().for_each(|member| member.start(&scene.cluster));
        scene.cluster.network.heal();
        assert!(!until(LONG, || !has(&leaver, &chunk)).await, "the only good copy is gone");
    });
}

#[test]
fn a_forged_copy_that_names_an_open_write_holds_up_no_move() {
    // A fill hears two members, and may choose the two that have the true copy.
    for forger in (0..3).cycle().take(24) {
        simulate(async move {
            let scene = Scene::of(4).await;
            let (chunk, _open) = scene.begin_put(&name(PLAIN_BUCKET, "0")).await;
            let (members, others) = scene.placement(chunk.group);
            scene.forge(&members[forger], &chunk).await;
            let step = scene.step_to_move(chunk.group, members[0].id, others[0].id);
            scene.take_steps(vec![step]).await;
            let has_moved = until(LONG, || is_member(&scene, &others[0], &chunk)).await;
            assert!(has_moved, "the group stays closed");
        });
    }
}
