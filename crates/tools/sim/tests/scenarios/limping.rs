//! Nodes that half work, and say nothing of it themselves.

mod networks;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::PlaceRange;
use keyfall_proto::operator::{Blocker, GetClusterStatus};
use keyfall_sim::cluster::{Crash, Defect, LOCKED_BUCKET, Node, PLAIN_BUCKET, Shape, until};
use keyfall_sim::{operator, simulate};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::scene::{LONG, Scene, eventually, has, lose, name};

const TEN_SECONDS: Duration = Duration::from_secs(10);

async fn nine_in_zones() -> Scene {
    let mut shape = Shape { zones: Some(3), ..Shape::of(9) };
    shape.settings.lease = keyfall_proto::settings::Settings::default().lease;
    let scene = Scene::shaped(shape).await;
    for key in 0..10 {
        scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
    }
    scene
}

fn ranges_led(node: &Node) -> usize {
    let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
    hosted.iter().filter(|(_, status)| status.is_leader).count()
}

pub fn busiest_leader(scene: &Scene) -> Arc<Node> {
    scene.nodes.iter().max_by_key(|node| ranges_led(node)).unwrap().clone()
}

fn afflict(scene: &Scene, node: &Arc<Node>, defect: Defect) -> AbortOnDropHandle<Infallible> {
    AbortOnDropHandle::new(tokio::spawn(defect.afflict(scene.cluster.clone(), node.clone())))
}

async fn problems(scene: &Scene) -> Vec<Blocker> {
    operator::ask(&scene.cluster, GetClusterStatus).await.unwrap().problems
}

async fn named_as_limping(scene: &Scene) -> Vec<String> {
    let problems = problems(scene).await;
    problems.into_iter().filter(|it| it.kind == "node-limping").filter_map(|it| it.node).collect()
}

async fn assert_relieved_in_ten_seconds(defect: Defect) {
    let mut scene = nine_in_zones().await;
    scene.put_off_evictions().await;
    let bad = busiest_leader(&scene);
    let affliction = afflict(&scene, &bad, defect);
    scene.nodes.retain(|node| node.id != bad.id);
    sleep(TEN_SECONDS).await;
    assert_eq!(
        (ranges_led(&bad), named_as_limping(&scene).await),
        (0, vec![bad.name()]),
        "{defect:?}"
    );
    for node in &scene.nodes {
        let (gateway, object) = (node.serving().unwrap(), name(PLAIN_BUCKET, &node.name()));
        // The first request fetches the gateway's keys and routes.
        scene.clients.put(&gateway, &object, 1, false).await.unwrap();
        let began = Instant::now();
        scene.clients.put(&gateway, &object, 1, false).await.unwrap();
        let written = Instant::now();
        assert!(scene.clients.get(&gateway, &name(PLAIN_BUCKET, "0")).await.unwrap());
        let waits = [written - began, written.elapsed()];
        assert!(waits.iter().all(|wait| wait.as_millis() < 50), "{waits:?}");
        let group = scene.chunks_of(&object).await[0].group;
        assert!(!scene.cluster.control.view().groups[&group].has_member(bad.id));
    }
    drop(affliction);
    let is_well = || scene.cluster.control.view().condition(bad.id).limp.is_none();
    eventually("its recovery", is_well).await;
}

#[test]
fn a_node_that_stalls_is_relieved_in_ten_seconds() {
    simulate(assert_relieved_in_ten_seconds(Defect::Stalls));
}

#[test]
fn a_node_that_loses_packets_or_large_messages_is_relieved_in_ten_seconds() {
    simulate(assert_relieved_in_ten_seconds(Defect::PacketLoss));
    simulate(assert_relieved_in_ten_seconds(Defect::LargeMessagesLost));
}

#[test]
fn a_node_that_is_cut_one_way_or_from_some_peers_is_relieved_in_ten_seconds() {
    for defect in [Defect::TakesNoCalls, Defect::MakesNoCalls, Defect::CutFromSome] {
        simulate(assert_relieved_in_ten_seconds(defect));
    }
}

#[test]
fn a_node_whose_syncs_are_slow_is_relieved_in_ten_seconds() {
    simulate(assert_relieved_in_ten_seconds(Defect::SlowDisk));
}

#[test]
fn a_node_that_goes_on_limping_is_evicted_and_the_job_ends() {
    for defect in [Defect::Stalls, Defect::TakesNoCalls, Defect::LargeMessagesLost] {
        simulate(async {
            let scene = nine_in_zones().await;
            let (bad, view) = (busiest_leader(&scene), || scene.cluster.control.view());
            let _affliction = afflict(&scene, &bad, defect);
            scene.reprotect().await;
            eventually("its sickness", || !view().is_fit(bad.id)).await;
            eventually("its eviction", || view().is_evicted(bad.id)).await;
            eventually("the destruction", || scene.is_destroyed()).await;
            assert!(scene.nodes.iter().all(|node| node.id == bad.id || view().is_fit(node.id)));
        });
    }
}

#[test]
fn a_leader_of_control_that_limps_is_replaced_and_stays_a_member() {
    for defect in [Defect::Stalls, Defect::LargeMessagesLost, Defect::SlowDisk] {
        simulate(async {
            let scene = nine_in_zones().await;
            let cluster = &scene.cluster;
            let leader = async || operator::ask(cluster, GetClusterStatus).await.unwrap().leader;
            let first = leader().await;
            let bad = cluster.key_nodes().into_iter().find(|node| node.name() == first).unwrap();
            let _affliction = afflict(&scene, &bad, defect);
            sleep(TEN_SECONDS).await;
            assert_ne!(leader().await, first, "{defect:?}");
            sleep(LONG * 2).await;
            assert_eq!(named_as_limping(&scene).await, [first]);
            assert!(!cluster.control.view().is_evicted(bad.id));
        });
    }
}

#[test]
fn no_node_falls_sick_while_all_stall_or_a_whole_zone_does() {
    for is_all in [true, false] {
        simulate(async {
            let scene = nine_in_zones().await;
            let zone = scene.cluster.zone_around(scene.nodes[0].id);
            let bad = if is_all { scene.cluster.nodes() } else { zone };
            let _all = Vec::from_iter(bad.iter().map(|node| afflict(&scene, node, Defect::Stalls)));
            for _ in 0..2 * LONG.as_secs() {
                sleep(Duration::from_secs(1)).await;
                let view = scene.cluster.control.view();
                assert!(!scene.nodes.iter().any(|node| view.condition(node.id).sick));
            }
        });
    }
}

#[test]
fn a_job_ends_beside_a_dead_disk_and_a_node_of_several_that_half_works() {
    for defect in <Defect as clap::ValueEnum>::value_variants() {
        simulate(async {
            let scene = Scene::shaped(Shape { disks: 3, ..Shape::of(4) }).await;
            for key in 0..100 {
                scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
            }
            let nodes = scene.cluster.gateways();
            scene
                .cluster
                .node(nodes[0].id.node().disk(1).member())
                .crash(&scene.cluster, Crash::Kill);
            let _affliction = afflict(&scene, &nodes[3], *defect);
            scene.reprotect().await;
            let has_ended = until(LONG * 5, || scene.is_destroyed()).await;
            assert!(has_ended, "{defect:?}: {:?}", problems(&scene).await);
        });
    }
}

#[test]
fn a_job_ends_beside_a_dead_disk_0_and_a_leader_that_is_cut_from_two_nodes() {
    // The leader is cut from two of the four others, so one of these three is among them.
    for nth in 0..3 {
        simulate(async {
            let scene = Scene::shaped(Shape { disks: 2, ..Shape::of(5) }).await;
            for key in 0..100 {
                scene.put(&name(PLAIN_BUCKET, &key.to_string())).await;
            }
            let mut nodes = scene.cluster.gateways();
            nodes.sort_by_key(|node| ranges_led(node));
            nodes[nth].crash(&scene.cluster, Crash::Kill);
            let _affliction = afflict(&scene, &nodes[4], Defect::CutFromSome);
            scene.reprotect().await;
            let limps = || scene.cluster.control.view().condition(nodes[4].id).limp.is_some();
            eventually("the leader limps", limps).await;
            let has_ended = until(LONG * 5, || scene.is_destroyed()).await;
            assert!(has_ended, "{nth}: {:?}", problems(&scene).await);
        });
    }
}

#[test]
fn a_job_ends_beside_a_dead_node_whose_partner_half_works() {
    for defect in <Defect as clap::ValueEnum>::value_variants() {
        simulate(async {
            let scene = nine_in_zones().await;
            let chunk = scene.put(&name(PLAIN_BUCKET, "shared")).await;
            let (members, _) = scene.placement(chunk.group);
            members[0].crash(&scene.cluster, Crash::Kill);
            let _affliction = afflict(&scene, &members[1], *defect);
            scene.reprotect().await;
            assert!(
                until(LONG * 5, || scene.is_destroyed()).await,
                "{defect:?}: {:?}",
                scene.cluster.state().gaps(keyfall_control::state::Without::Disk(members[0].id))
            );
        });
    }
}

#[test]
fn rule_10_a_limping_member_that_a_move_passed_over_keeps_the_last_copy_and_hands_it_over() {
    simulate(async {
        let scene = nine_in_zones().await;
        let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "shared"));
        let chunk = scene.put(&object).await;
        let (members, _) = scene.placement(chunk.group);
        let (dead, limping, third) = (&members[0], &members[1], &members[2]);
        lose(third, &chunk).await;
        dead.crash(cluster, Crash::Kill);
        let affliction = afflict(&scene, limping, Defect::TakesNoCalls);
        scene.reprotect().await;
        let has_moved = || !cluster.control.view().groups[&chunk.group].has_member(dead.id);
        assert!(until(LONG * 5, has_moved).await, "the group never moved");

        let is_given_up = || {
            let view = cluster.control.view();
            scene.is_destroyed() || view.is_evicted(dead.id) || view.is_evicted(limping.id)
        };
        assert!(!until(LONG * 5, is_given_up).await);
        assert!(has(limping, &chunk) && !has(third, &chunk));

        drop(affliction);
        assert!(until(LONG * 5, || scene.is_destroyed()).await, "the job never ended");
        assert_eq!(scene.clients.get(&scene.gateway(), &object).await, Ok(true));
    });
}

#[test]
fn a_hold_is_lifted_through_a_node_that_cannot_reach_the_leader_of_control() {
    simulate(async {
        let scene = nine_in_zones().await;
        let (cluster, gateway) = (&scene.cluster, scene.gateway());
        let held = scene.clients.put(&gateway, &name(LOCKED_BUCKET, "0"), 1, true).await.unwrap();
        let leader = operator::ask(cluster, GetClusterStatus).await.unwrap().leader;
        let leader = cluster.key_nodes().into_iter().find(|node| node.name() == leader).unwrap();
        cluster.network.cut(leader.id, gateway.member.me());
        scene.clients.set_hold(&gateway, &held, false).await.unwrap();
    });
}

#[test]
fn a_move_waits_for_no_limping_member_that_has_nothing_to_add() {
    simulate(async {
        let scene = nine_in_zones().await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "moved")).await;
        let (members, others) = scene.placement(chunk.group);
        sleep(TEN_SECONDS).await;
        let _affliction = afflict(&scene, &members[0], Defect::TakesNoCalls);
        sleep(TEN_SECONDS).await;
        let (from, to) = (members[0].id, others[0].id);
        let mut views = scene.cluster.control.views.subscribe();
        let moved = views.wait_for(|view| view.groups[&chunk.group].has_member(to));
        let order = scene.take_steps(vec![scene.step_to_move(chunk.group, from, to)]);
        let has_moved = async { timeout(Duration::from_secs(2), moved).await.is_ok() };
        assert!(tokio::join!(has_moved, order).0);
    });
}

/// The gaps are random, with that mean.
fn keep_stalling(node: &Arc<Node>, stall_ms: u64, gap_ms: u64) -> AbortOnDropHandle<Infallible> {
    let node = node.clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(rand::random_range(0..2 * gap_ms))).await;
            node.freeze(keyfall_sim::world::State::Frozen);
            sleep(Duration::from_millis(stall_ms)).await;
            node.thaw();
        }
    }))
}

#[test]
fn a_leader_that_stalls_a_tenth_of_the_time_is_relieved_in_ten_seconds() {
    simulate(async {
        let scene = nine_in_zones().await;
        sleep(TEN_SECONDS * 3).await;
        let bad = busiest_leader(&scene);
        let _stalls = keep_stalling(&bad, 60, 600);
        sleep(TEN_SECONDS).await;
        assert_eq!(ranges_led(&bad), 0);
    });
}

#[test]
fn a_range_whose_voters_all_stall_gets_a_calm_one_which_leads_it() {
    simulate(async {
        let scene = nine_in_zones().await;
        sleep(TEN_SECONDS * 3).await;
        let hosted =
            busiest_leader(&scene).started().unwrap().node.storage().unwrap().ranges.hosted();
        let voters = &hosted[0].0.voters;
        let bad = Vec::from_iter(scene.nodes.iter().filter(|node| voters.contains(&node.id)));
        let _stalls = Vec::from_iter(bad.iter().map(|node| keep_stalling(node, 40, 200)));
        let led_by_bad = || bad.iter().map(|node| ranges_led(node)).sum::<usize>();
        sleep(TEN_SECONDS * 12).await;
        for _ in 0..60 {
            assert_eq!(led_by_bad(), 0);
            // Two ranges share a leader only if neither has a calm voter that leads nothing.
            let is_free = |id: &_| {
                bad.iter().all(|it| it.id != *id) && ranges_led(&scene.cluster.node(*id)) == 0
            };
            for node in scene.nodes.iter().filter(|node| ranges_led(node) > 1) {
                let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
                let mut led = hosted.iter().filter(|(_, status)| status.is_leader);
                assert!(!led.any(|(range, _)| range.voters.iter().any(is_free)), "{hosted:?}");
            }
            assert!(ranges_led(&busiest_leader(&scene)) > 0);
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn a_node_with_many_short_stalls_gives_its_ranges_to_calm_ones_which_keep_them() {
    simulate(async {
        let scene = nine_in_zones().await;
        let restless = busiest_leader(&scene);
        let stall = |node: &Arc<Node>| {
            keep_stalling(node, 16, if node.id == restless.id { 100 } else { 800 })
        };
        let _stalls = Vec::from_iter(scene.nodes.iter().map(stall));
        sleep(LONG * 2).await;
        assert_eq!(ranges_led(&restless), 0);
        let led = || Vec::from_iter(scene.nodes.iter().map(|node| ranges_led(node)));
        let before = led();
        for _ in 0..120 {
            sleep(Duration::from_secs(1)).await;
            let limp = scene.cluster.control.view().condition(restless.id).limp;
            assert_eq!((&led(), limp), (&before, None));
        }
    });
}

#[test]
fn a_range_gets_a_new_voter_that_its_leader_cannot_reach() {
    simulate(async {
        let scene = Scene::of(6).await;
        sleep(TEN_SECONDS).await;
        let leader = busiest_leader(&scene);
        let hosted = leader.started().unwrap().node.storage().unwrap().ranges.hosted();
        let voters = hosted.into_iter().find(|(_, status)| status.is_leader).unwrap().0.voters;
        let sixth = scene.nodes.iter().find(|node| !voters.contains(&node.id)).unwrap();
        let dead = voters.into_iter().find(|id| *id != leader.id).unwrap();
        // Otherwise a leader that evens out its load might hand the range over by chance.
        scene.cluster.network.watch(|message| LONG * (message.method == "catalog.burden").into());
        scene.cluster.network.cut(leader.id, sixth.id);
        scene.cluster.node(dead).crash(&scene.cluster, Crash::Kill);
        assert!(
            until(LONG * 3, || scene.cluster.state().placement.directory().ranges_on(dead) == 0)
                .await
        );
    });
}

#[test]
fn a_node_with_broken_links_gets_no_new_replica_while_another_could() {
    simulate(async {
        let scene = Scene::of(9).await;
        let bad = &scene.nodes[8];
        let _affliction = afflict(&scene, bad, Defect::CutFromSome);
        sleep(TEN_SECONDS).await;
        let directory = scene.cluster.state().placement.directory().clone();
        let mut range = directory.onward_from(&Default::default()).next().unwrap().clone();
        range.voters.clear();
        for id in 1000..1010 {
            range.id.0 = id;
            let (gateway, ask) = (scene.gateway(), PlaceRange { range: range.clone() });
            let placed = async move { gateway.member.call_control(ask).await };
            assert!(!gateway.process.run(placed).await.unwrap().unwrap().contains(&bad.id));
        }
    });
}

#[test]
fn an_object_whose_copies_are_only_out_of_reach_is_not_called_lost() {
    simulate(async {
        let scene = nine_in_zones().await;
        let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "shared"));
        let chunk = scene.put(&object).await;
        let (members, _) = scene.placement(chunk.group);
        lose(&members[2], &chunk).await;
        members[0].crash(cluster, Crash::Kill);
        let affliction = afflict(&scene, &members[1], Defect::TakesNoCalls);
        scene.reprotect().await;
        let mut named = BTreeSet::new();
        for _ in 0..5 * LONG.as_secs() {
            sleep(Duration::from_secs(1)).await;
            for problem in problems(&scene).await {
                assert!(!problem.advice.contains("delete the version"), "{problem:?}");
                if problem.advice.contains("copy-out-of-reach") {
                    named.extend(problem.node);
                }
            }
        }
        assert_eq!(named, [members[1].name()].into());
        drop(affliction);
        assert!(until(LONG * 5, || scene.is_destroyed()).await, "the job never ended");
    });
}
