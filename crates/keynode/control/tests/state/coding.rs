//! Groups of shards: when they are made, where their seats are, and what may leave them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_control::losses::abandonment;
use keyfall_control::planner::{self, forgotten_groups};
use keyfall_control::report::Hope;
use keyfall_control::state::{Command, Gap, Step, Without};
use keyfall_member::Memory;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::{CodedCounts, NodeLoad, SurveyCounts};
use keyfall_proto::operator::{AbandonedNodes, Administer, Administration, Holdings, NodeChange};
use keyfall_proto::standing::Work;
use keyfall_proto::view::{Code, Group, Membership};
use keyfall_proto::write_off::Found;
use keyfall_types::{ChunkId, GroupId, NodeId};

use crate::health::troubled;
use crate::world::{TENANT, World, order};

const SHARDED: [Code; 2] = [Code::ThreePlusThree, Code::FourPlusTwo];
const HOUR: Duration = Duration::from_hours(1);

pub fn coded(code: Code, nodes: u32, zones: u32) -> World {
    let mut world = World::in_zones(nodes, zones);
    world.set_code(code);
    assert_eq!(world.state.view.write_code(), code);
    world
}

fn zones_for(code: Code) -> u32 {
    (code.seats() / code.seats_per_zone()) as u32
}

fn first_group(world: &World, code: Code) -> (GroupId, Group) {
    let (id, group) = world.state.view.groups_with(code).next().unwrap();
    (id, group.clone())
}

/// The difference between the nodes with the most and the fewest of each group's first `seats`.
fn unevenness(world: &World, code: Code, seats: usize) -> usize {
    let mut counts = BTreeMap::from_iter(world.state.view.staying_disks().map(|(id, _)| (id, 0)));
    for (_, group) in world.state.view.groups_with(code) {
        group.nodes().take(seats).for_each(|node| *counts.get_mut(&node).unwrap() += 1);
    }
    counts.values().max().unwrap() - counts.values().min().unwrap()
}

fn assert_apart(world: &World) {
    for (id, group) in &world.state.view.groups {
        assert_eq!(group.code(), Code::of_group(*id));
        let most = planner::most_in_a_zone(&world.state, group.nodes());
        assert!(most <= group.code().seats_per_zone(), "{group:?}");
        assert_eq!(BTreeSet::from_iter(group.nodes().map(NodeId::node)).len(), group.members.len());
    }
}

fn kinds(world: &World) -> Vec<String> {
    let status = world.reporter().cluster_status();
    status.problems.into_iter().chain(status.warnings).map(|it| it.kind).collect()
}

#[test]
fn a_code_gets_even_groups_once_and_spreads_its_data_shards() {
    for code in SHARDED {
        for (nodes, zones) in [(7, 7), (12, zones_for(code)), (150, zones_for(code)), (30, 10)] {
            let mut world = coded(code, nodes, zones);
            assert_apart(&world);
            assert_eq!(world.state.view.groups_with(code).count(), nodes as usize * 5);
            assert!(unevenness(&world, code, 6) <= 1, "{code} on {nodes}");
            assert!(unevenness(&world, code, code.needed()) <= 3, "{code} on {nodes}");
            assert_eq!(world.finish_group_moves(), 0, "{code} on {nodes}");
            let groups = world.state.view.groups.clone();
            world.set_code(Code::Copies);
            assert_eq!(world.state.view.write_code(), Code::Copies);
            world.set_code(code);
            assert_eq!((world.state.view.write_code(), &world.state.view.groups), (code, &groups));
            assert!(!kinds(&world).iter().any(|it| it.contains("zones") || it.contains("code")));
        }
    }
}

#[test]
fn a_small_cluster_says_so_and_keeps_copies_until_it_has_grown() {
    let cases = [(Code::ThreePlusThree, 6, 3, "7 storage nodes"), (Code::FourPlusTwo, 6, 9, "7")];
    for (code, nodes, zones, need) in cases {
        let mut world = World::in_zones(nodes, zones);
        world.set_code(code);
        let status = world.reporter().cluster_status();
        assert_eq!((status.coding.code, status.coding.in_use), (code, Code::Copies));
        let warning = status.warnings.iter().find(|it| it.kind == "too-small-for-code").unwrap();
        assert!(warning.advice.contains(need), "{}", warning.advice);
        world.start(11 + nodes);
        world.finish_group_moves();
        assert_eq!(world.state.view.write_code(), code);
        assert!(!kinds(&world).contains(&"too-small-for-code".into()));
    }
    for (code, zones) in [(Code::ThreePlusThree, 2), (Code::FourPlusTwo, 5)] {
        let mut world = World::in_zones(30, zones);
        world.set_code(code);
        assert_eq!(world.state.view.write_code(), Code::Copies);
        assert!(kinds(&world).contains(&"too-small-for-code".into()));
    }
}

#[test]
fn growth_splits_and_drains_keep_every_seat_and_the_zones_apart() {
    for code in SHARDED {
        let mut world = coded(code, 12, zones_for(code));
        (23..47).for_each(|id| _ = world.start(id));
        world.finish_departures();
        assert_apart(&world);
        assert!(world.state.view.groups_with(code).count() * 6 >= 20 * 36);
        assert!(world.state.view.groups_with(Code::Copies).count() * 3 >= 20 * 36);
        assert!(unevenness(&world, code, 6) <= 1);

        let before = world.state.view.groups.clone();
        world.change_node(11, NodeChange::Drain).unwrap();
        world.plan();
        let (id, group) = (world.state.view.groups_with(code))
            .find(|(_, group)| group.moving.is_some_and(|step| step.from == NodeId(11)))
            .unwrap();
        let to = group.moving.unwrap().to;
        world.fill(id, to).unwrap();
        let expected = before[&id].nodes().map(|node| if node == NodeId(11) { to } else { node });
        assert!(world.state.view.groups[&id].nodes().eq(expected));
        world.finish_departures();
        assert!(world.state.is_safe(Without::Disk(NodeId(11))));
        assert_apart(&world);
    }
}

/// MinIO once lost data with many shards on one physical disk.
#[test]
fn no_node_has_two_seats_of_a_group_on_its_disks() {
    for code in SHARDED {
        let mut world = World::new(7);
        for node in 11..18 {
            (1..3).for_each(|disk| _ = world.start(NodeId(node).node().disk(disk).member().0));
        }
        world.set_code(code);
        world.finish_group_moves();
        assert_apart(&world);
        assert!(unevenness(&world, code, 6) <= 1);
        world.kill(NodeId(12).node().disk(1).member().0);
        world.waited = HOUR;
        world.finish_departures();
        assert!(
            world.state.view.groups_kept_on(NodeId(12).node().disk(1).member()).next().is_none()
        );
        assert_apart(&world);
    }
}

#[test]
fn six_nodes_and_their_zones_must_stay_once_there_are_shards() {
    for code in SHARDED {
        let mut world = coded(code, 7, 7);
        world.set_code(Code::Copies);
        world.change_node(11, NodeChange::Drain).unwrap();
        assert_eq!(world.state.gaps(Without::Member(NodeId(12))), [Gap::TooFewNodes(NodeId(12))]);
        assert!(world.change_node(12, NodeChange::Drain).is_err());
        let blockers = world.reporter().departure_blockers(NodeId(12));
        assert!(blockers[0].advice.starts_with("Six storage nodes must remain"));
    }
    // Node 16 is in the only zone that has one node.
    let is_refused = |code| coded(code, 11, 6).change_node(16, NodeChange::Drain).is_err();
    assert_eq!(SHARDED.map(is_refused), [false, true]);
    let mut world = coded(Code::ThreePlusThree, 8, 3);
    assert_eq!(world.state.gaps(Without::Member(NodeId(13))), [Gap::TooFewZones(NodeId(13))]);
    world.change_node(11, NodeChange::Drain).unwrap();
}

#[test]
fn a_lost_zone_is_rebuilt_and_its_shards_come_apart_again() {
    for code in SHARDED {
        let zones = zones_for(code);
        let mut world = coded(code, 18, zones);
        let lost = Vec::from_iter((11..29).filter(|id| id % zones == 0));
        lost.iter().for_each(|id| world.kill(*id));
        world.waited = HOUR;
        world.finish_departures();
        assert!(lost.iter().all(|id| world.membership(*id) == Membership::Evicted));
        assert!(kinds(&world).contains(&"zones-shared".into()));
        assert!(kinds(&world).contains(&"too-small-for-code".into()));
        world.waited = Duration::ZERO;
        lost.iter().for_each(|id| _ = world.start(id + 18 + zones));
        world.finish_departures();
        assert_apart(&world);
    }
}

#[test]
fn a_group_with_too_few_shards_waits_for_its_members_until_they_are_abandoned() {
    for code in SHARDED {
        let mut world = coded(code, 30, 30);
        let (id, group) = first_group(&world, code);
        let dead = Vec::from_iter(group.nodes().skip(code.needed() - 1));
        dead.iter().for_each(|node| world.kill(node.0));
        world.waited = HOUR;
        world.finish_group_moves();
        assert_eq!(world.state.view.groups[&id], group);
        let problems = world.reporter().cluster_status().problems;
        assert!(problems.iter().any(|it| it.advice.contains("too few shards")), "{problems:?}");

        let nodes = AbandonedNodes { nodes: dead.clone(), is_in_effect: false };
        let change = Administration::Abandon(nodes);
        world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
        let statement = abandonment(&world.state, &dead.iter().copied().collect(), Vec::new());
        assert!(statement.groups_with_no_copy > 0);
        world.finish_group_moves();
        assert!(dead.iter().all(|node| !world.state.view.groups[&id].has_member(*node)));
    }
}

#[test]
fn three_shards_of_three_plus_three_are_rebuilt_from_in_doubt() {
    let mut world = coded(Code::ThreePlusThree, 30, 30);
    let (id, group) = first_group(&world, Code::ThreePlusThree);
    let dead = Vec::from_iter(group.nodes().take(3));
    dead.iter().for_each(|node| world.kill(node.0));
    assert!(world.state.view.may_replace_in_doubt(&group, dead[0]));
    world.waited = HOUR;
    world.finish_group_moves();
    assert!(dead.iter().all(|node| !world.state.view.groups[&id].has_member(*node)));
}

#[test]
fn empty_disks_do_not_join_a_group_that_has_too_few_shards_without_an_order() {
    for code in SHARDED {
        let mut world = coded(code, 7, 7);
        let (id, group) = first_group(&world, code);
        let emptied = Vec::from_iter(group.nodes().skip(code.needed() - 1));
        emptied.iter().for_each(|node| _ = world.wipe(node.0));
        world.pass(HOUR);
        assert!(world.state.members.awaits_disk_for_group(&world.state.view, emptied[0]));
        let refusal = world.fill(id, emptied[0]).unwrap_err().to_string();
        assert!(refusal.contains("too many of its members"), "{refusal}");
        world.change_node(emptied[0].0, NodeChange::Resume).unwrap();
        world.fill(id, emptied[0]).unwrap();
    }
}

#[test]
fn each_code_moves_by_the_size_of_its_own_groups() {
    // Whether copies and shards move to a node with 5,000 bytes, if each other node has 300,000 of one code.
    let moved = |heavy: Code| {
        let mut world = coded(Code::ThreePlusThree, 9, 9);
        world.start(20);
        let load = |id| {
            let (stored_bytes, free_bytes) = if id == 20 { (0, 5000) } else { (300_000, 1 << 30) };
            let coded_bytes = (heavy != Code::Copies).then_some((heavy, stored_bytes));
            let coded_bytes = coded_bytes.into_iter().collect();
            let load = NodeLoad { stored_bytes, free_bytes, coded_bytes, ..NodeLoad::default() };
            (NodeId(id), load.into())
        };
        let steps = planner::plan(&world.state, &world, &(11..=20).map(load).collect());
        BTreeSet::from_iter(steps.into_iter().filter_map(|step| match step {
            Step::StartMove(id, _, step) if step.to == NodeId(20) => Some(Code::of_group(id)),
            _ => None,
        }))
    };
    assert_eq!(moved(Code::Copies), [Code::ThreePlusThree].into());
    assert_eq!(moved(Code::ThreePlusThree), [Code::Copies].into());
}

#[test]
fn a_search_leaves_hope_only_with_enough_different_shards_or_a_disk_unsearched() {
    for code in SHARDED {
        let hopes = |numbers: Vec<usize>, last| {
            let shards = numbers.into_iter().map(|seat| code.shard_at(seat).map(Found::Shard));
            let answers = Vec::from_iter((1..).map(NodeId).zip(shards.chain([last])));
            BTreeSet::from_iter(Hope::of_all(&answers).into_iter().map(|(_, hope)| hope))
        };
        let too_few = || Vec::from_iter(1..code.needed());
        assert_eq!(hopes(too_few(), Some(Found::NoCopy)), [].into());
        assert_eq!(hopes(too_few().repeat(2), Some(Found::NoCopy)), [].into());
        assert_eq!(hopes(too_few(), None), [Hope::NoAnswer].into());
        assert_eq!(hopes(too_few(), Some(Found::Unreadable)), [Hope::Unreadable].into());
        assert_eq!(hopes(too_few(), code.shard_at(5).map(Found::Shard)), [Hope::Copy].into());
    }
}

#[test]
fn a_dry_run_takes_no_shard_for_garbage() {
    let world = coded(Code::FourPlusTwo, 7, 7);
    let chunk = |code: Code| ChunkRef {
        id: ChunkId::random(),
        group: code.group_ids().start,
        digest: Default::default(),
        len: 4000,
    };
    let coded = CodedCounts::of(&Code::ALL.map(chunk));
    let data = SurveyCounts { chunks: 3, bytes: 12_000, coded, ..SurveyCounts::default() };
    let report = |holdings| world.reporter().dry_run(TENANT, (data, true), holdings);
    let on_first_node = |bytes, copies| {
        let holdings = |id| {
            if id == 11 {
                Holdings { bytes, copies, ..Default::default() }
            } else {
                Default::default()
            }
        };
        report(Vec::from_iter((11..18).map(|id| (NodeId(id), holdings(id)))))
    };
    // Three copies, 3+3 and 4+2 take 12,000, 8,004 and 6,000 bytes.
    assert_eq!(on_first_node(27_000, 15).bytes_deleted, 0);
    assert_eq!(on_first_node(32_004, 21).bytes_deleted, 6000);
    assert_eq!(report(Vec::new()).bytes_to_rewrite, 26_004 / 7 * 7);
}

#[test]
fn a_job_that_lacks_space_for_shards_advises_abandoning_only_where_that_would_end_it() {
    let advises_it = |code| {
        let mut world = coded(code, 7, 7);
        world.kill(11);
        world.change_node(11, NodeChange::Evict).unwrap();
        (12..18).for_each(|id| world.stand(id, troubled(Work::Space)));
        world.reprotect();
        let blockers = world.reporter().destruction_blockers(TENANT);
        let blocker = blockers.iter().find(|it| it.kind == "no-space-for-share").unwrap();
        blocker.advice.contains("node abandon")
    };
    assert_eq!(SHARDED.map(advises_it), [true, false]);
}

#[test]
fn a_restore_takes_each_groups_code_and_seats_from_the_disks() {
    let mut world = World::new(8);
    let backup = world.state.clone();
    world.set_code(Code::FourPlusTwo);
    world.set_code(Code::ThreePlusThree);
    let (view, cohorts) = (world.state.view.clone(), world.state.placement.cohorts().to_vec());
    world.lose_control(&backup);
    for id in 11..19 {
        world.answer(id, Memory { view: Some(view.clone()), ..Memory::default() });
    }
    let seats = |group: &Group| group.members;
    assert!(world.state.view.groups.values().map(seats).eq(view.groups.values().map(seats)));
    assert_eq!(world.state.view.write_code(), Code::ThreePlusThree);
    assert_eq!((cohorts.len(), &cohorts[..]), (3, world.state.placement.cohorts()));
}

#[test]
fn a_forgotten_group_is_made_again_with_its_code() {
    for code in SHARDED {
        let mut world = World::new(7);
        world.restore(&world.state.clone());
        (11..18).for_each(|id| _ = world.start(id));
        let stored = GroupId(code.group_ids().start.0 + 20);
        let step = forgotten_groups(&world.state, stored).unwrap();
        world.apply(Command::Plan(vec![step])).unwrap();
        assert_eq!(world.state.view.groups[&stored].code(), code);
        assert_eq!(forgotten_groups(&world.state, stored), None);
        assert_apart(&world);
    }
}

#[test]
fn a_job_has_a_down_nodes_copies_rebuilt_early_but_not_its_shards() {
    for code in SHARDED {
        let (mut world, down) = (coded(code, 12, zones_for(code)), NodeId(11));
        let seats = |world: &World, code| {
            world.state.view.groups_with(code).filter(|(_, it)| it.has_member(down)).count()
        };
        let evict_after = world.state.view.settings.evict_after;
        world.reprotect();
        world.kill(down.0);
        world.pass(evict_after / 2);
        world.finish_group_moves();
        assert_eq!((seats(&world, Code::Copies), seats(&world, code)), (0, 30), "{code}");
        world.pass(evict_after / 2);
        world.finish_group_moves();
        assert_eq!(seats(&world, code), 0, "{code}");
    }
}
