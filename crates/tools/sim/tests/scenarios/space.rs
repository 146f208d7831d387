//! Repair and jobs on disks that are full, slow or have bad blocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, Disk};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::settings::SettingsChange;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, until};
use keyfall_sim::{operator, oracle, simulate};
use tokio::time::{Instant, sleep};

use crate::scene::{LONG, Scene, eventually, has, lose, name, rot, tenant};

const SECOND: Duration = Duration::from_secs(1);

/// Another program's file leaves three quarters of the headroom.
fn fill_disk(node: &Node) {
    let files = node.drive.lock().files.clone();
    let space = files.space().unwrap();
    let file = files.create("stranger", Access::Cached).unwrap();
    file.allocate(space.free_bytes - space.headroom_bytes() / 4 * 3).unwrap();
}

async fn put_off_scrubs(scene: &Scene) {
    let settings = SettingsChange { scrub_every: Some(LONG * 10_000), ..Default::default() };
    let (order, change) = (Order::by("sim"), Administration::Settings(settings));
    operator::ask(&scene.cluster, Administer { order, change }).await.unwrap();
}

fn copies_on(node: &Node) -> usize {
    let store = node.storage().unwrap().store;
    store.groups().into_iter().map(|group| store.all_entries(group).count()).sum()
}

#[test]
fn rule_3_a_full_disk_gets_its_damaged_copy_replaced() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        scene.nodes.iter().for_each(|node| fill_disk(node));
        rot(&scene.nodes[0], &chunk, false);
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        assert!(scene.nodes.iter().all(|node| has(node, &chunk)));
    });
}

#[test]
fn rule_4_full_disks_take_the_second_copy_that_a_survey_misses() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        for node in &scene.nodes[..2] {
            fill_disk(node);
            lose(node, &chunk).await;
        }
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
    });
}

#[test]
fn rule_3_a_chunk_that_cannot_be_fetched_is_not_called_lost() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let node = &scene.nodes[0];
        scene.cluster.network.watch(|message| LONG * u32::from(message.method == "repair.fetch"));
        rot(node, &chunk, false);
        scene.reprotect().await;
        eventually("the damage", || !has(node, &chunk)).await;
        until(LONG * 4, || {
            oracle::check_nothing_sound_is_called_lost(&scene.cluster);
            false
        })
        .await;
        assert!(!has(node, &chunk) && !scene.is_destroyed());
    });
}

#[test]
fn rule_3_a_chunk_is_not_called_lost_while_its_only_good_copy_is_on_a_node_that_is_down() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let [rotten, lacker, holder] = [0, 1, 2].map(|at| &scene.nodes[at]);
        holder.crash(&scene.cluster, Crash::Kill);
        rot(rotten, &chunk, false);
        lose(lacker, &chunk).await;
        scene.reprotect().await;
        eventually("the damage", || !has(rotten, &chunk)).await;
        let store = rotten.storage().unwrap().store;
        assert!(!until(LONG * 2, || store.is_lost(chunk.group, chunk.id)).await);
        holder.start(&scene.cluster);
        eventually("the destruction", || scene.is_destroyed()).await;
        scene.come_to_rest().await;
    });
}

#[test]
fn rule_3_a_chunk_comes_back_with_a_former_member_that_alone_has_a_good_copy() {
    simulate(async {
        let scene = Scene::of(5).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let (members, _) = scene.placement(chunk.group);
        let [rotten, lacker, holder] = [0, 1, 2].map(|at| &members[at]);
        // The oracle must expect that it has no majority.
        scene.cluster.rotted.lock().insert(chunk.id);
        holder.crash(&scene.cluster, Crash::Kill);
        rot(rotten, &chunk, false);
        lose(lacker, &chunk).await;
        scene.reprotect().await;
        let is_member = || scene.cluster.control.view().groups[&chunk.group].has_member(holder.id);
        assert!(until(LONG * 4, || !is_member()).await);
        let store = rotten.storage().unwrap().store;
        eventually("the verdict", || store.is_lost(chunk.group, chunk.id)).await;
        assert!(!scene.is_destroyed());
        holder.start(&scene.cluster);
        eventually("the destruction", || scene.is_destroyed()).await;
        assert!(scene.placement(chunk.group).0.iter().filter(|it| has(it, &chunk)).count() >= 2);
        scene.come_to_rest().await;
    });
}

/// From this start on, every read of the chunk's segment fails with an error that might pass.
pub async fn restart_with_a_bad_segment(
    scene: &Scene,
    node: &Arc<Node>,
    chunk: &ChunkRef,
) -> String {
    let store = node.storage().unwrap().store;
    let segment = store.entry(chunk.group, chunk.id).unwrap().segment;
    let file_name = store.segment(segment).unwrap().name.file_name();
    node.crash(&scene.cluster, Crash::Kill);
    node.drive.lock().files.at(&file_name).fail_reads(true);
    node.start(&scene.cluster);
    eventually("its start", || node.serving().is_some()).await;
    assert!(node.storage().unwrap().store.has_unread_segments());
    file_name
}

#[test]
fn a_segment_that_cannot_be_read_stays_though_no_peer_lists_its_chunk() {
    simulate(async {
        for has_job in [false, true] {
            let scene = Scene::of(3).await;
            scene.put_off_evictions().await;
            let object = name(PLAIN_BUCKET, "0");
            let chunk = scene.put(&object).await;
            let [node, missed, holder] = &scene.nodes[..] else { unreachable!() };
            scene.cluster.rotted.lock().insert(chunk.id);
            let network = &scene.cluster.network;
            network.watch(|message| LONG * u32::from(message.method == "repair.fetch"));
            lose(missed, &chunk).await;
            // With no footer, a start passes over a record whose head is bad.
            holder.crash(&scene.cluster, Crash::Kill);
            rot(holder, &chunk, true);
            let file_name = restart_with_a_bad_segment(&scene, node, &chunk).await;
            holder.start(&scene.cluster);
            eventually("its start", || holder.serving().is_some()).await;
            assert!(holder.storage().unwrap().store.entry(chunk.group, chunk.id).is_none());
            network.watch(|_| Duration::ZERO);
            if has_job {
                scene.reprotect().await;
            }
            sleep(LONG * 3).await;
            node.drive.lock().files.at(&file_name).fail_reads(false);
            eventually("the good copy", || has(node, &chunk)).await;
            if has_job {
                eventually("the destruction", || scene.is_destroyed()).await;
            }
            scene.clients.get(&scene.gateway(), &object).await.unwrap();
        }
    });
}

#[test]
fn a_segment_that_cannot_be_read_stays_while_it_may_have_the_last_good_copy() {
    simulate(async {
        for is_holder_down in [false, true] {
            let scene = Scene::of(3).await;
            scene.put_off_evictions().await;
            let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
            let [node, missed, holder] = &scene.nodes[..] else { unreachable!() };
            scene.cluster.rotted.lock().insert(chunk.id);
            scene
                .cluster
                .network
                .watch(|message| LONG * u32::from(message.method == "repair.fetch"));
            lose(missed, &chunk).await;
            rot(holder, &chunk, false);
            let file_name = restart_with_a_bad_segment(&scene, node, &chunk).await;
            if is_holder_down {
                holder.crash(&scene.cluster, Crash::Kill);
            }
            scene.cluster.network.watch(|_| Duration::ZERO);
            sleep(LONG * 3).await;
            assert!(node.storage().unwrap().store.has_unread_segments());
            node.drive.lock().files.at(&file_name).fail_reads(false);
            eventually("the good copy", || has(node, &chunk)).await;
        }
    });
}

#[test]
fn the_tries_that_a_slow_write_did_not_use_are_dropped_long_before_a_scrub() {
    simulate(async {
        let scene = Scene::of(3).await;
        put_off_scrubs(&scene).await;
        for node in &scene.nodes {
            *node.stalled_until.lock() = Instant::now() + 2 * SECOND;
        }
        let object = name(PLAIN_BUCKET, "0");
        scene.put(&object).await;
        assert!(scene.nodes.iter().all(|node| copies_on(node) > 1), "the write was not hedged");
        eventually("the drops", || scene.nodes.iter().all(|node| copies_on(node) == 1)).await;
        scene.clients.get(&scene.gateway(), &object).await.unwrap();
    });
}

#[test]
fn fetches_shrink_until_a_slow_source_answers_them_in_time() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.put_off_evictions().await;
        put_off_scrubs(&scene).await;
        // A source reads four records at once, so these take it four rounds.
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        let (group, chunks) = loop {
            let key = by_group.values().flatten().count().to_string();
            let chunk = scene.put(&name(PLAIN_BUCKET, &key)).await;
            let chunks = by_group.entry(chunk.group).or_default();
            chunks.push(chunk);
            if chunks.len() == 16 {
                break (chunk.group, chunks.clone());
            }
        };
        // A comparison would fetch so small a group's copies one by one.
        scene.cluster.network.watch(|message| LONG * u32::from(message.method == "repair.list"));
        let (sources, node) = (scene.nodes[..2].to_vec(), &scene.nodes[2]);
        let rounds = async {
            loop {
                let end = Instant::now() + 18 * SECOND;
                sources.iter().for_each(|source| *source.stalled_until.lock() = end);
                tokio::time::sleep_until(end - Duration::from_millis(5)).await;
            }
        };
        let store = node.storage().unwrap().store;
        chunks.iter().for_each(|chunk| rot(node, chunk, false));
        let mending = async {
            futures::future::join_all(chunks.iter().map(|it| store.check(group, it.id))).await;
            until(LONG * 30, || chunks.iter().all(|chunk| has(node, chunk))).await
        };
        tokio::select! {
            is_mended = mending => assert!(is_mended),
            () = rounds => {}
        }
    });
}

#[test]
fn a_job_ends_on_slow_disks_though_chunks_lack_their_second_copy() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.put_off_evictions().await;
        for key in 0..30 {
            let chunk = scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
            lose(&scene.nodes[key % 3], &chunk).await;
            lose(&scene.nodes[(key + 1) % 3], &chunk).await;
        }
        scene.nodes.iter().for_each(|node| *node.slowest_job_ms.lock() = 1500);
        scene.reprotect().await;
        assert!(
            until(LONG * 3, || scene.is_destroyed()).await,
            "{:?}",
            scene.cluster.state().destruction_gaps(tenant())
        );
    });
}
