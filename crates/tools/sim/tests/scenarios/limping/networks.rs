//! Networks that half work beside dead nodes. No sound node is given up, and each wait ends, unaided
//! or by the advice of `status`.

use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::Membership;
use keyfall_sim::runbook::{abandon, advised_to_abandon, order_to_abandon};
use keyfall_types::NodeId;

use super::*;

const OBJECTS: u32 = 10;

async fn with_objects(storage_nodes: u32, zones: Option<u32>) -> Scene {
    let scene = Scene::shaped(Shape { zones, ..Shape::of(storage_nodes) }).await;
    for key in 0..OBJECTS {
        scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
    }
    sleep(TEN_SECONDS).await;
    scene
}

fn deafen(scene: &Scene, nodes: &[Arc<Node>]) -> Vec<AbortOnDropHandle<Infallible>> {
    nodes.iter().map(|node| afflict(scene, node, Defect::TakesNoCalls)).collect()
}

/// The storage nodes of the first zone, and the others.
fn first_zone(scene: &Scene) -> (Vec<Arc<Node>>, Vec<Arc<Node>>) {
    let view = scene.cluster.control.view();
    let zone = |node: &Node| &view.nodes[&node.id].zone;
    scene.nodes.iter().cloned().partition(|node| zone(node) == zone(&scene.nodes[0]))
}

fn voters_of_a_range(scene: &Scene) -> Vec<Arc<Node>> {
    let start = keyfall_proto::catalog::Span::of_tenant(crate::scene::tenant()).start;
    let directory = scene.cluster.state().placement.directory().clone();
    let range = directory.onward_from(&start).next().unwrap();
    range.voters.iter().map(|id| scene.cluster.node(*id)).collect()
}

async fn assert_job_ends(scene: &Scene) {
    if !until(LONG * 5, || scene.is_destroyed()).await {
        let gaps = scene.cluster.state().gaps(keyfall_control::state::Without::AnyDisk);
        panic!("the job never ended: {gaps:?} {:#?}", problems(scene).await);
    }
}

/// Stops the nodes that `status` says to abandon, and gives that one order.
async fn abandon_as_advised(scene: &Scene) -> Vec<NodeId> {
    let cluster = &scene.cluster;
    let advised = Vec::from_iter(advised_to_abandon(cluster).await);
    advised.iter().for_each(|id| cluster.node(*id).crash(cluster, Crash::Kill));
    abandon(cluster, order_to_abandon(cluster, &advised)).await.unwrap();
    advised
}

#[test]
fn a_job_ends_though_the_only_heir_of_a_dead_voter_is_cut_from_two_others() {
    simulate(async {
        let scene = with_objects(6, None).await;
        let voters = voters_of_a_range(&scene);
        let heir = scene.nodes.iter().find(|node| voters.iter().all(|it| it.id != node.id));
        voters[..2].iter().for_each(|it| scene.cluster.network.cut(it.id, heir.unwrap().id));
        voters[2].crash(&scene.cluster, Crash::Kill);
        scene.reprotect().await;
        assert_job_ends(&scene).await;
        // The heir's new replica still waits, but no request does.
        assert_eq!(advised_to_abandon(&scene.cluster).await, [].into());
    });
}

#[test]
fn a_cut_link_is_named_if_an_eviction_waits_for_it() {
    simulate(async {
        let scene = with_objects(4, None).await;
        let (cluster, voters) = (&scene.cluster, voters_of_a_range(&scene));
        cluster.network.cut(voters[0].id, voters[1].id);
        operator::change_node(cluster, voters[2].id, NodeChange::Evict).await.unwrap();
        scene.reprotect().await;
        assert!(!until(LONG, || scene.is_destroyed()).await);
        let problems = problems(&scene).await;
        let cut = problems.iter().find(|it| it.kind == "link-cut");
        let names = |node: &Arc<Node>| format!("{cut:?}").contains(&node.name());
        assert!(voters[..2].iter().all(names), "{problems:#?}");
        cluster.network.heal();
        assert_job_ends(&scene).await;
    });
}

#[test]
fn a_small_cluster_ends_a_job_beside_a_dead_node_and_one_that_is_cut_from_some() {
    for (nodes, zones) in [(5, None), (5, Some(3)), (6, Some(3)), (7, Some(4))] {
        simulate(async {
            let scene = with_objects(nodes, zones).await;
            let chosen = rand::seq::index::sample(&mut rand::rng(), nodes as usize, 2);
            scene.nodes[chosen.index(0)].crash(&scene.cluster, Crash::Kill);
            let _affliction = afflict(&scene, &scene.nodes[chosen.index(1)], Defect::CutFromSome);
            scene.reprotect().await;
            assert_job_ends(&scene).await;
        });
    }
}

#[test]
fn no_sound_node_is_given_up_however_many_others_take_no_calls() {
    for deaf_beside_a_zone in [0, 2, 4, 6] {
        simulate(async {
            let scene = with_objects(12, Some(3)).await;
            let (mut deaf, mut sound) = first_zone(&scene);
            deaf.extend(sound.drain(..deaf_beside_a_zone));
            sound.remove(0).crash(&scene.cluster, Crash::Kill);
            let afflictions = deafen(&scene, &deaf);
            scene.reprotect().await;
            sleep(TEN_SECONDS).await;
            let is_given_up = |node: &Arc<Node>| {
                let view = scene.cluster.control.view();
                !view.is_fit(node.id) || view.nodes[&node.id].membership != Membership::Member
            };
            let has_lost_one = until(LONG * 2, || sound.iter().any(is_given_up)).await;
            let problems = problems(&scene).await;
            assert!(!has_lost_one, "beside {} that take no calls: {problems:#?}", deaf.len());
            let limps = Vec::from_iter(problems.iter().filter(|it| it.kind == "node-limping"));
            let words =
                limps.iter().flat_map(|it| it.advice.split([' ', ',']).chain(it.node.as_deref()));
            let words = Vec::from_iter(words);
            let named = scene.nodes.iter().filter(|node| words.contains(&&*node.name()));
            let [named, deaf] = [Vec::from_iter(named), Vec::from_iter(&deaf)]
                .map(|nodes| std::collections::BTreeSet::from_iter(nodes.iter().map(|it| it.id)));
            assert_eq!(named, deaf, "{problems:#?}");
            drop(afflictions);
            assert_job_ends(&scene).await;
        });
    }
}

#[test]
fn half_the_nodes_can_be_evicted_while_a_zone_takes_no_calls() {
    simulate(async {
        let scene = with_objects(12, Some(3)).await;
        let (cluster, (deaf, sound)) = (&scene.cluster, first_zone(&scene));
        sound[0].crash(cluster, Crash::Kill);
        let afflictions = deafen(&scene, &deaf);
        scene.reprotect().await;
        sleep(LONG).await;
        for nth in rand::seq::index::sample(&mut rand::rng(), 12, 7) {
            _ = operator::change_node(cluster, scene.nodes[nth].id, NodeChange::Evict).await;
            sleep(Duration::from_millis(rand::random_range(0..4000))).await;
        }
        sleep(LONG).await;
        drop(afflictions);
        tokio::select! {
            () = assert_job_ends(&scene) => {}
            never = keyfall_sim::runbook::keep_sharing_names(cluster) => never,
        }
    });
}

#[test]
fn a_range_whose_majority_needs_a_voter_that_takes_no_calls_is_named_with_its_way_out() {
    simulate(async {
        let scene = with_objects(9, None).await;
        let voters = &voters_of_a_range(&scene)[..3];
        // An object whose copies all lie on those three would be lost with them, and stop the job.
        for object in (0..OBJECTS).map(|key| name(PLAIN_BUCKET, &key.to_string())) {
            let (members, _) = scene.placement(scene.chunks_of(&object).await[0].group);
            if members.iter().all(|member| voters.iter().any(|it| it.id == member.id)) {
                scene.clients.delete(&scene.gateway(), &object).await.unwrap();
            }
        }
        voters[..2].iter().for_each(|node| node.crash(&scene.cluster, Crash::Kill));
        let _affliction = deafen(&scene, &voters[2..]);
        scene.reprotect().await;
        sleep(LONG * 2).await;
        let expected = Vec::from_iter(voters.iter().map(|node| node.id));
        assert_eq!(abandon_as_advised(&scene).await, expected);
        assert_job_ends(&scene).await;
    });
}

#[test]
fn a_dead_zone_and_a_reboot_take_one_order() {
    simulate(async {
        let scene = with_objects(15, Some(3)).await;
        let (cluster, voters) = (&scene.cluster, voters_of_a_range(&scene));
        let is_among = |nodes: &[Arc<Node>], id| nodes.iter().any(|node| node.id == id);
        let mut zones = voters.iter().map(|voter| cluster.zone_around(voter.id));
        let has_two = |zone: &Vec<_>| voters.iter().filter(|it| is_among(zone, it.id)).count() == 2;
        let mut zone = zones.find(has_two).unwrap();
        zone.retain(|node| !node.is_key_node());
        let rebooted = voters.iter().find(|voter| !is_among(&zone, voter.id)).unwrap();
        zone.iter().chain([rebooted]).for_each(|node| node.crash(cluster, Crash::PowerLoss));
        rebooted.start(cluster);
        scene.reprotect().await;
        sleep(LONG).await;
        let expected = Vec::from_iter(zone.iter().map(|node| node.id));
        assert_eq!(abandon_as_advised(&scene).await, expected);
        assert_job_ends(&scene).await;
    });
}

#[test]
fn a_dead_members_group_is_rebuilt_from_the_third_if_the_second_does_not_supply_its_copies() {
    for method in ["repair.fetch", "repair.list", "repair.compare", "a read of its disk"] {
        simulate(async move {
            // A move must outlast a few calls that time out, as it does by default.
            let mut shape = Shape::of(6);
            shape.settings.evict_after = TEN_SECONDS * 3;
            let scene = Scene::shaped(shape).await;
            let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "shared"));
            let chunk = scene.put(&object).await;
            let (members, _) = scene.placement(chunk.group);
            let (dead, failing, third) = (&members[0], members[1].id, &members[2]);
            cluster
                .network
                .watch(move |it| LONG * (it.to == failing && it.method == method).into());
            let affliction = (!method.starts_with("repair"))
                .then(|| afflict(&scene, &members[1], Defect::UnreadableCopies));
            lose(third, &chunk).await;
            dead.crash(cluster, Crash::Kill);
            scene.reprotect().await;
            let has_moved = || !cluster.control.view().groups[&chunk.group].has_member(dead.id);
            assert!(until(LONG * 5, has_moved).await, "it waits for {method}");
            // A bulk copy needs no list, and a mend no comparison, so each makes a second copy.
            let can_copy = ["repair.list", "repair.compare"].contains(&method);
            let copies = || scene.nodes.iter().filter(|node| has(node, &chunk)).count();
            let ends_early = || scene.is_destroyed() && (!can_copy || copies() < 2);
            assert!(!until(LONG, ends_early).await, "{method}");

            drop(affliction);
            cluster.network.watch(|_| Duration::ZERO);
            assert_job_ends(&scene).await;
            assert_eq!(scene.clients.get(&scene.gateway(), &object).await, Ok(true));
        });
    }
}

#[test]
fn a_job_ends_unaided_beside_two_members_of_a_group_that_take_no_calls() {
    for nodes in [5, 9] {
        simulate(async move {
            let scene = with_objects(nodes, None).await;
            let chunk = scene.put(&name(PLAIN_BUCKET, "shared")).await;
            let afflictions = deafen(&scene, &scene.placement(chunk.group).0[..2]);
            scene.reprotect().await;
            assert_job_ends(&scene).await;
            drop(afflictions);
            scene.come_to_rest().await;
        });
    }
}

#[test]
fn two_members_of_a_group_that_take_no_calls_are_named_and_stopping_them_ends_the_job() {
    simulate(async {
        let scene = with_objects(9, None).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "shared")).await;
        let deaf = &scene.placement(chunk.group).0[..2];
        let _afflictions = deafen(&scene, deaf);
        scene.reprotect().await;
        sleep(LONG * 3).await;
        let problems = problems(&scene).await;
        for node in deaf {
            let is_on_it = |it: &&Blocker| it.node == Some(node.name());
            let mut advice = problems.iter().filter(is_on_it).map(|it| &it.advice);
            assert!(advice.any(|it| it.contains("stop the node")), "{problems:#?}");
            node.crash(&scene.cluster, Crash::Kill);
        }
        scene.set_evict_after(LONG / 4).await;
        assert_job_ends(&scene).await;
    });
}

#[test]
fn a_move_whose_targets_disk_hangs_opens_its_group_again_within_a_minute() {
    simulate(async {
        let scene = with_objects(6, None).await;
        scene.put_off_evictions().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "moved")).await;
        let (members, others) = scene.placement(chunk.group);
        let group = || scene.cluster.control.view().groups[&chunk.group].clone();
        *others[0].stalled_until.lock() = Instant::now() + LONG * 1000;
        let step = scene.step_to_move(chunk.group, members[0].id, others[0].id);
        scene.take_steps(vec![step]).await;
        eventually("the move", || group().moving.is_some()).await;
        assert!(until(Duration::from_mins(1), || group().moving.is_none()).await);
        assert!(!group().has_member(others[0].id));
    });
}
