//! Faults that meet a node while it starts.

use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::{KeyOrder, Stage};
use keyfall_disk::{Disk, MemoryDisk};
use keyfall_proto::catalog::{NO_REPLICA, Position, Span};
use keyfall_proto::operator::{Destruction, GetClusterStatus, NodeChange};
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::{Crash, Drive, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::{operator, simulate};
use keyfall_types::{Incarnation, KeyVersion, Revision, Start};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name, tenant};

#[test]
fn a_voter_whose_log_fails_while_it_waits_for_the_others_starts_again() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, voters) = (&scene.cluster, scene.cluster.key_nodes());
        voters.iter().for_each(|voter| voter.crash(cluster, Crash::PowerLoss));
        voters[..2].iter().for_each(|voter| voter.start(cluster));
        sleep(Duration::from_secs(2)).await;
        for voter in &voters[..2] {
            voter.drive.lock().whole().at("control/1/raft").fail_syncs(1);
        }
        voters[2].start(cluster);
        eventually("every lease", || voters.iter().all(|voter| voter.has_lease())).await;
        assert!(cluster.trace.counts().contains_key("exit"), "no sync failed");
    });
}

#[test]
fn a_power_cut_before_the_first_answer_is_no_lost_disk() {
    simulate(async {
        let cluster = &Scene::of(3).await.cluster;
        cluster.join(NodeKind::Storage);
        let node = cluster.storage_nodes().pop().unwrap();
        let listed = || cluster.control.view().nodes.get(&node.id).cloned();
        let slow = Duration::from_millis(100);
        cluster
            .key_nodes()
            .iter()
            .for_each(|it| cluster.network.delay_one_way(it.id, node.id, slow));
        for start in 1..=2 {
            eventually("its start", || listed().is_some_and(|it| it.start == Start(start))).await;
            node.crash(cluster, Crash::PowerLoss);
            node.start(cluster);
        }
        eventually("its lease", || node.has_lease()).await;
        assert_eq!(listed().unwrap().incarnation, Incarnation::FIRST);
    });
}

#[test]
fn a_stand_in_that_has_the_last_copy_of_a_write_is_not_displaced() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, pair) = (&scene.cluster, &scene.nodes[3..]);
        scene.put_off_evictions().await;
        let swap = |node: &Arc<Node>, drive: Drive| {
            let taken = node.swap_drive(cluster, drive.repaired());
            node.start(cluster);
            taken
        };
        let mut mounts = Vec::new();
        for node in pair {
            mounts.push(swap(node, Drive::default()));
            scene.come_to_rest().await;
        }
        let (chunk, third) = loop {
            let chunk = scene.put(&name(PLAIN_BUCKET, &rand::random::<u32>().to_string())).await;
            let (members, _) = scene.placement(chunk.group);
            if let [third] =
                &members.into_iter().filter(|it| it.id < pair[0].id).collect::<Vec<_>>()[..]
            {
                break (chunk, third.clone());
            }
        };
        lose(&third, &chunk).await;
        // The oracle must expect that it has no majority.
        cluster.rotted.lock().insert(chunk.id);
        let incarnation = |node: &Node| cluster.control.view().nodes[&node.id].incarnation;
        let stand_in = pair[1].swap_drive(cluster, mounts[1].repaired());
        swap(&pair[0], mounts[0].clone());
        eventually("its own disk", || incarnation(&pair[0]) == Incarnation::FIRST).await;
        pair[1].start(cluster);
        sleep(LONG).await;
        assert!(!pair[1].has_lease(), "the chunk's last copy was given up");

        let mount = swap(&pair[1], stand_in);
        eventually("its copy", || has(&third, &chunk)).await;
        scene.come_to_rest().await;
        swap(&pair[1], mount);
        scene.come_to_rest().await;
        assert_eq!(incarnation(&pair[1]), Incarnation::FIRST);
    });
}

#[test]
fn nodes_on_bare_mount_points_get_no_lease_and_cost_no_disk() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, pair) = (&scene.cluster, &scene.nodes[1..]);
        let chunk = scene.put(&name(PLAIN_BUCKET, "earlier")).await;
        let swap = |node: &Arc<Node>, drive: Drive| {
            let taken = node.swap_drive(cluster, drive.repaired());
            node.start(cluster);
            taken
        };
        let bare = || Drive { is_bare: true, ..Drive::default() };
        let disks = Vec::from_iter(pair.iter().map(|node| swap(node, bare())));
        sleep(LONG).await;
        assert!(pair.iter().all(|node| !node.has_lease()));

        pair.iter().zip(disks).for_each(|(node, disk)| _ = swap(node, disk));
        scene.come_to_rest().await;
        assert!(scene.nodes.iter().all(|node| has(node, &chunk)));
        assert!(!cluster.state().members.values().any(|it| it.former_disks.any_since(Revision(0))));
    });
}

/// Kills the first node, and starts it with `old`, or nothing, in one of its folders.
async fn expect_new_incarnation_with(scene: &Scene, path: &str, old: Option<MemoryDisk>) {
    let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
    let incarnation = || cluster.control.view().nodes[&node.id].incarnation;
    let before = incarnation();
    node.crash(cluster, Crash::Kill);
    let drive = node.drive.lock().image();
    let folder: MemoryDisk = drive.whole().at(path);
    let folder: &dyn Disk = &folder;
    folder.list().unwrap().iter().for_each(|file| folder.remove(file).unwrap());
    for (file, bytes) in &old.map(|old| old.files()).unwrap_or_default() {
        folder.replace_file(file, bytes).unwrap();
    }
    node.swap_drive(cluster, drive);
    node.start(cluster);
    eventually("a new incarnation", || incarnation() > before).await;
    let former_disks = cluster.state().members[&node.id].former_disks.clone();
    assert!(former_disks.any_since(Revision(0)), "certificates would omit the other device");
    scene.come_to_rest().await;
}

async fn restart_cleanly(scene: &Scene, node: &Node) {
    let start = || scene.cluster.control.view().nodes[&node.id].start;
    let before = start();
    node.stop_cleanly();
    eventually("its next start", || start() > before && node.has_lease()).await;
}

/// Puts one folder of a node back to what it held before a restart, or to nothing.
fn replace_folder(path: &'static str, is_emptied: bool) {
    simulate(async move {
        let scene = Scene::of(3).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
        let listed = || cluster.control.view().nodes[&node.id].clone();
        let before = node.drive.lock().image().whole().at(path);
        restart_cleanly(&scene, node).await;
        scene.put(&name(PLAIN_BUCKET, "later")).await;
        assert_eq!(listed().incarnation, Incarnation::FIRST);

        expect_new_incarnation_with(&scene, path, Some(before).filter(|_| !is_emptied)).await;
    });
}

#[test]
fn an_old_raft_log_beside_a_current_mark_makes_a_new_incarnation() {
    replace_folder("catalog/1/raft", false);
}

#[test]
fn old_segments_beside_a_current_mark_make_a_new_incarnation() {
    replace_folder("segments", false);
}

#[test]
fn a_folder_that_goes_back_by_two_renewals_makes_a_new_incarnation() {
    for path in ["catalog/1/raft", "segments"] {
        simulate(async move {
            let scene = Scene::of(3).await;
            restart_cleanly(&scene, &scene.nodes[0]).await;
            let before = scene.nodes[0].drive.lock().image().whole().at(path);
            scene.put(&name(PLAIN_BUCKET, "later")).await;
            sleep(scene.cluster.control.view().settings.lease * 2 / 5).await;
            expect_new_incarnation_with(&scene, path, Some(before)).await;
        });
    }
}

#[test]
fn the_segments_of_a_former_disk_that_ran_for_longer_make_a_new_incarnation() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
        for _ in 0..10 {
            restart_cleanly(&scene, node).await;
        }
        node.crash(cluster, Crash::Kill);
        let former = node.drive.lock().image().whole().at("segments");
        node.swap_drive(cluster, Drive::default());
        node.start(cluster);
        let incarnation = || cluster.control.view().nodes[&node.id].incarnation;
        eventually("its new disk", || incarnation() > Incarnation::FIRST).await;
        scene.come_to_rest().await;
        expect_new_incarnation_with(&scene, "segments", Some(former)).await;
    });
}

#[test]
fn segments_from_just_before_a_disk_proof_make_a_new_incarnation() {
    simulate(async {
        let scene = Scene::of(3).await;
        let node = &scene.nodes[0];
        scene.put(&name(PLAIN_BUCKET, "before")).await;
        // So that the stamp of each minute does not fall in between.
        restart_cleanly(&scene, node).await;
        let before = node.drive.lock().image().whole().at("segments");
        scene.reprotect().await;
        eventually("the destruction", || scene.is_destroyed()).await;
        expect_new_incarnation_with(&scene, "segments", Some(before)).await;
    });
}

#[test]
fn the_device_that_an_emptied_folder_of_segments_replaced_stays_on_record() {
    replace_folder("segments", true);
}

async fn trusting_syncs(storage_nodes: u32) -> Scene {
    let mut shape = Shape::of(storage_nodes);
    shape.settings.trust_syncs = true;
    Scene::shaped(shape).await
}

#[test]
fn the_ranges_serve_unaided_after_a_power_cut_that_one_node_does_not_survive() {
    simulate(async {
        let scene = trusting_syncs(5).await;
        let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "before"));
        let chunk = scene.put(&object).await;
        scene.come_to_rest().await;
        scene.nodes.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
        scene.nodes[1..].iter().for_each(|node| node.start(cluster));
        eventually("its eviction", || cluster.control.view().is_evicted(scene.nodes[0].id)).await;
        assert_eq!(scene.chunks_of(&object).await, [chunk]);
    });
}

#[test]
fn the_ranges_serve_unaided_after_a_power_cut_before_any_eviction() {
    simulate(async {
        let scene = trusting_syncs(6).await;
        scene.put_off_evictions().await;
        let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "before"));
        let chunk = scene.put(&object).await;
        scene.come_to_rest().await;
        let (state, view) = (cluster.state(), cluster.control.view());
        let first_key = Span::of_tenant(tenant()).start;
        let voters = &state.placement.directory().onward_from(&first_key).next().unwrap().voters;
        // Two that share a group, of which only the second is a voter.
        let idle = scene.nodes.iter().find(|node| !voters.contains(&node.id)).unwrap().id;
        let mut groups = view.groups.values().map(|group| Vec::from_iter(group.nodes()));
        let shared = groups.find(|group| group.contains(&idle)).unwrap();
        let dead = [idle, shared.into_iter().find(|id| *id != idle).unwrap()];

        scene.nodes.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
        let survivors = scene.nodes.iter().filter(|node| !dead.contains(&node.id));
        survivors.for_each(|node| node.start(cluster));
        sleep(LONG).await;
        assert_eq!(scene.chunks_of(&object).await, [chunk]);
    });
}

#[test]
fn a_superblock_that_is_deleted_on_every_node_costs_no_disk() {
    for volume in ["segments", "catalog/1/raft"] {
        simulate(async move {
            let scene = Scene::of(3).await;
            let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "before"));
            scene.put(&object).await;
            // The second time, the operator follows the advice in the log.
            for follows_advice in [false, true] {
                scene.nodes.iter().for_each(|node| node.crash(cluster, Crash::Kill));
                for node in &scene.nodes {
                    let folder = node.drive.lock().whole().at(volume);
                    assert_eq!(
                        folder.list().unwrap().contains(&"superblock".into()),
                        !follows_advice
                    );
                    folder.remove("superblock").unwrap();
                    if follows_advice {
                        folder.create("superblock", keyfall_disk::Access::Cached).unwrap();
                    }
                    node.start(cluster);
                }
                sleep(LONG).await;
                let view = cluster.control.view();
                assert!(view.nodes.values().all(|node| node.incarnation == Incarnation::FIRST));
            }
            scene.clients.get(&scene.gateway(), &object).await.unwrap();
        });
    }
}

#[test]
fn two_nodes_that_share_no_group_and_lose_their_segments_at_once_refill_unaided() {
    simulate(async {
        let scene = Scene::of(24).await;
        let cluster = &scene.cluster;
        scene.put_off_evictions().await;
        scene.put(&name(PLAIN_BUCKET, "before")).await;
        scene.come_to_rest().await;
        let view = cluster.control.view();
        let are_apart = |pair: &[&Arc<Node>; 2]| {
            !view.groups.values().any(|group| pair.iter().all(|it| group.has_member(it.id)))
        };
        let mut pairs = scene.nodes.iter().flat_map(|a| scene.nodes.iter().map(move |b| [a, b]));
        let pair = pairs.find(are_apart).expect("every two nodes share a group");
        for node in pair {
            node.crash(cluster, Crash::Kill);
            let drive = node.drive.lock().image();
            let folder = drive.whole().at("segments");
            folder.list().unwrap().iter().for_each(|file| folder.remove(file).unwrap());
            node.swap_drive(cluster, drive);
            node.start(cluster);
        }
        let incarnation = |node: &Node| cluster.control.view().nodes[&node.id].incarnation;
        eventually("their refill", || pair.iter().all(|it| incarnation(it) > Incarnation::FIRST))
            .await;
        scene.come_to_rest().await;
    });
}

/// Makes the folder at `path` hold what it does on `source`, with all below it.
fn mount(node: &Node, path: &str, source: &MemoryDisk) {
    fn copy(from: &dyn Disk, to: &dyn Disk) {
        to.list().unwrap().iter().for_each(|file| to.remove(file).unwrap());
        to.list_folders().unwrap().iter().for_each(|folder| to.remove_folder(folder).unwrap());
        for file in from.list().unwrap() {
            to.replace_file(&file, &from.read_file(&file).unwrap().unwrap()).unwrap();
        }
        for name in from.list_folders().unwrap() {
            copy(&*from.folder(&name).unwrap(), &*to.folder(&name).unwrap());
        }
        to.sync_dir().unwrap();
    }
    copy(&*source.folder(path).unwrap(), &*node.drive.lock().whole().folder(path).unwrap());
}

fn images(scene: &Scene) -> Vec<MemoryDisk> {
    scene.nodes.iter().map(|node| node.drive.lock().image().whole()).collect()
}

/// Kills every storage node and starts it with the folder of another image. Returns what they had.
fn restart_all_with(scene: &Scene, path: &str, sources: &[MemoryDisk]) -> Vec<MemoryDisk> {
    scene.nodes.iter().for_each(|node| node.crash(&scene.cluster, Crash::Kill));
    let before = images(scene);
    for (node, source) in scene.nodes.iter().zip(sources) {
        mount(node, path, source);
        node.start(&scene.cluster);
    }
    before
}

async fn assert_own_disks_serve(scene: &Scene) {
    sleep(LONG).await;
    let view = scene.cluster.control.view();
    assert!(view.nodes.values().all(|node| node.incarnation == Incarnation::FIRST));
    scene.clients.get(&scene.gateway(), &name(PLAIN_BUCKET, "kept")).await.unwrap();
}

#[test]
fn old_files_beneath_the_missed_mounts_of_all_nodes_cost_no_disk() {
    for path in ["segments", "catalog"] {
        simulate(async move {
            let scene = Scene::of(3).await;
            let beneath = images(&scene);
            scene.put(&name(PLAIN_BUCKET, "kept")).await;
            for node in &scene.nodes {
                restart_cleanly(&scene, node).await;
            }
            let volumes = restart_all_with(&scene, path, &beneath);
            sleep(LONG).await;
            restart_all_with(&scene, path, &volumes);
            assert_own_disks_serve(&scene).await;
        });
    }
}

#[test]
fn nodes_that_miss_their_mounts_give_up_no_disk_while_control_is_down() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, voters) = (&scene.cluster, scene.cluster.key_nodes());
        scene.put(&name(PLAIN_BUCKET, "kept")).await;
        let volumes = restart_all_with(&scene, "segments", &vec![MemoryDisk::new(1 << 20); 3]);
        sleep(Duration::from_secs(1)).await;
        voters[..2].iter().for_each(|voter| voter.crash(cluster, Crash::Kill));
        sleep(LONG).await;
        voters[..2].iter().for_each(|voter| voter.start(cluster));
        sleep(LONG).await;
        restart_all_with(&scene, "segments", &volumes);
        assert_own_disks_serve(&scene).await;
    });
}

#[test]
fn disks_resume_though_their_stand_ins_have_run_on_their_segments() {
    simulate(async {
        let scene = Scene::of(3).await;
        let cluster = &scene.cluster;
        scene.put(&name(PLAIN_BUCKET, "kept")).await;
        let swap_all_but_segments = |drives: Vec<Drive>| -> Vec<Drive> {
            scene.nodes.iter().for_each(|node| node.crash(cluster, Crash::Kill));
            let swap = |((node, drive), volume): ((&Arc<Node>, Drive), MemoryDisk)| {
                let taken = node.swap_drive(cluster, drive.repaired());
                mount(node, "segments", &volume);
                node.start(cluster);
                taken
            };
            scene.nodes.iter().zip(drives).zip(images(&scene)).map(swap).collect()
        };
        let own = swap_all_but_segments((0..3).map(|_| Drive::default()).collect());
        sleep(LONG).await;
        swap_all_but_segments(own);
        assert_own_disks_serve(&scene).await;
    });
}

#[test]
fn a_lost_folder_and_a_refill_that_wait_for_each_other_are_named_and_an_order_ends_the_wait() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, [waiting, emptied, _]) = (&scene.cluster, &scene.nodes[..]) else {
            unreachable!()
        };
        let object = name(PLAIN_BUCKET, "kept");
        scene.put_off_evictions().await;
        scene.put(&object).await;
        scene.come_to_rest().await;
        waiting.crash(cluster, Crash::Kill);
        mount(waiting, "segments", &MemoryDisk::new(1 << 20));
        // So that the oracle knows of the loss.
        let drive = waiting.drive.lock().image();
        waiting.swap_drive(cluster, drive);
        waiting.start(cluster);
        emptied.swap_drive(cluster, Drive::default());
        emptied.start(cluster);
        sleep(LONG).await;
        let named = async || {
            let problems = operator::ask(cluster, GetClusterStatus).await.unwrap().problems;
            Vec::from_iter(
                problems.into_iter().filter(|it| it.kind == "folder-waits").map(|it| it.node),
            )
        };
        assert_eq!(named().await, [Some(waiting.name())]);
        assert_eq!(cluster.control.view().nodes[&waiting.id].incarnation, Incarnation::FIRST);

        operator::change_node(cluster, waiting.id, NodeChange::Resume).await.unwrap();
        sleep(LONG).await;
        scene.come_to_rest().await;
        assert_eq!(named().await, []);
        scene.clients.get(&scene.gateway(), &object).await.unwrap();
    });
}

#[test]
fn a_node_that_is_evicted_while_it_waits_for_its_folder_rejoins() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
        node.crash(cluster, Crash::Kill);
        mount(node, "segments", &MemoryDisk::new(1 << 20));
        // So that the oracle knows of the loss.
        let drive = node.drive.lock().image();
        node.swap_drive(cluster, drive);
        let id = node.id;
        cluster.network.watch(move |message| {
            LONG * u32::from(message.from == id && message.method == "control.find-ranges")
        });
        node.start(cluster);
        eventually("its eviction", || cluster.control.view().is_evicted(node.id)).await;
        cluster.network.watch(|_| Duration::ZERO);
        scene.come_to_rest().await;
    });
}

#[test]
fn an_old_catalog_does_not_wait_for_a_voter_that_missed_a_split() {
    simulate(async {
        let mut shape = keyfall_sim::cluster::Shape::of(3);
        shape.settings.range_split_bytes = 4 << 10;
        let scene = Scene::shaped(shape).await;
        let (cluster, [node, _, absent]) = (&scene.cluster, &scene.nodes[..]) else {
            unreachable!()
        };
        scene.put_off_evictions().await;
        let old = node.drive.lock().image().whole();
        absent.crash(cluster, Crash::Kill);
        let has_missed_one = || {
            let directory = cluster.state().placement.directory().clone();
            let mut ranges = directory.onward_from(&Position::default());
            ranges.any(|range| range.incarnations.contains(&NO_REPLICA))
        };
        for key in 0..100 {
            scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
        }
        eventually("a split", has_missed_one).await;
        node.crash(cluster, Crash::Kill);
        mount(node, "catalog", &old);
        let drive = node.drive.lock().image();
        node.swap_drive(cluster, drive);
        node.start(cluster);
        absent.start(cluster);
        scene.wait_until_all_serve().await;
        scene.come_to_rest().await;
    });
}

#[test]
fn no_key_is_destroyed_while_a_node_waits_with_an_old_or_empty_folder() {
    for (path, is_empty) in
        [("segments", false), ("segments", true), ("catalog", false), ("catalog", true)]
    {
        simulate(async move {
            let scene = Scene::of(3).await;
            let (cluster, [node, absent, _]) = (&scene.cluster, &scene.nodes[..]) else {
                unreachable!()
            };
            scene.put_off_evictions().await;
            scene.put(&name(PLAIN_BUCKET, "kept")).await;
            let old =
                if is_empty { MemoryDisk::new(1 << 20) } else { node.drive.lock().image().whole() };
            let revoke = KeyOrder::Revoke(vec![KeyVersion::FIRST]);
            operator::change_keys(cluster, tenant(), revoke).await.unwrap();
            let is_proven = || matches!(cluster.state().jobs[&tenant()].stage, Stage::Proven(_));
            eventually("the proof", is_proven).await;
            restart_cleanly(&scene, node).await;
            assert!(is_proven(), "a start on the right folders voided the proof");

            let listed = || cluster.control.view().nodes[&node.id].clone();
            let start = listed().start;
            absent.crash(cluster, Crash::Kill);
            node.crash(cluster, Crash::Kill);
            let volume = node.drive.lock().image().whole();
            mount(node, path, &old);
            node.start(cluster);
            eventually("its registration", || listed().start > start).await;
            assert!(!is_proven(), "the proof outlasted the registration");
            _ = operator::destroy(cluster, tenant(), Destruction::Now).await;
            sleep(LONG).await;
            assert!(!scene.is_destroyed());

            node.crash(cluster, Crash::Kill);
            mount(node, path, &volume);
            node.start(cluster);
            absent.start(cluster);
            eventually("the next proof", || scene.is_destroyed() || is_proven()).await;
            assert_eq!(listed().incarnation, Incarnation::FIRST);
        });
    }
}
