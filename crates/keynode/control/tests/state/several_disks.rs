//! The state's invariants check after every command that no group is twice on one node.

use std::time::Duration;

use keyfall_control::planner::{LimpJudge, Loads, Outages};
use keyfall_control::report::certificate;
use keyfall_control::state::{Command, KeyOrder, Step};
use keyfall_proto::control::{ControlError, NodeLoad};
use keyfall_proto::limping::{PeerWaits, Symptom};
use keyfall_proto::operator::NodeChange;
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{Membership, Move};
use keyfall_types::{DiskCounter, FormatVersion, GroupId, Incarnation, NodeId, Timestamp};

use crate::outages::abandon;
use crate::world::{KEY_NODES, TENANT, World, order};

pub fn disk(node: u32, number: u8) -> u32 {
    NodeId(node).node().disk(number).member().0
}

/// Node 11 has the first count of disks, node 12 the second, and so on.
pub fn world_of(counts: &[u8]) -> World {
    let mut world = World::in_zones(counts.len() as u32, 1000);
    for (node, count) in (11..).zip(counts) {
        (1..*count).for_each(|number| _ = world.start(disk(node, number)));
    }
    world.finish_group_moves();
    world.finish_range_moves();
    world
}

fn groups_on(world: &World, id: u32) -> usize {
    world.state.view.groups_kept_on(NodeId(id)).count()
}

#[test]
fn further_disks_share_their_nodes_groups_and_get_no_range() {
    for counts in [&[4, 4, 4][..], &[8, 1, 1], &[12, 2, 3, 1, 4]] {
        let world = world_of(counts);
        let shares = Vec::from_iter((0..counts[0]).map(|it| groups_on(&world, disk(11, it))));
        let (least, most) = (shares.iter().min().unwrap(), shares.iter().max().unwrap());
        assert!(*least > 0 && most - least <= 2, "{shares:?}");
        for range in world.ranges() {
            assert_eq!(range.voters.len(), counts.len());
            assert!(!range.voters.iter().any(|id| id.is_further_disk()));
        }
    }
}

#[test]
fn a_move_to_the_node_of_another_member_is_refused() {
    let mut world = world_of(&[2, 2, 2]);
    let (id, group) = world.state.view.groups.get_min().unwrap().clone();
    let [from, other] = [0, 1].map(|seat| group.members[seat].node);
    let step = Move { from, to: other.node().disk(1 - other.disk().number()).member() };
    world.apply(Command::Plan(vec![Step::StartMove(id, group.epoch, step)])).unwrap();
    assert_eq!(world.state.view.groups[&id], group);
}

#[test]
fn a_dead_disk_of_three_nodes_is_rebuilt_on_its_own_node_and_gets_its_groups_back() {
    let mut world = world_of(&[3, 3, 3]);
    world.kill(disk(12, 1));
    world.waited = world.state.view.settings.evict_after;
    world.finish_group_moves();
    assert_eq!(groups_on(&world, disk(12, 1)), 0);
    world.start(disk(12, 1));
    world.finish_group_moves();
    assert!(groups_on(&world, disk(12, 1)).abs_diff(groups_on(&world, 12)) <= 2);
}

#[test]
fn the_brake_on_evictions_counts_nodes() {
    let is_braked = |counts: &[u8], dead: Vec<u32>| {
        let mut world = world_of(counts);
        dead.into_iter().for_each(|id| world.kill(id));
        world.waited = Duration::from_hours(1);
        Outages::of(&world.state, &world).is_widespread()
    };
    assert!(!is_braked(&[2; 6], (11..17).map(|node| disk(node, 1)).collect()));
    assert!(is_braked(&[12, 12, 1, 1, 1, 1], vec![13, 14, 15, 16]));
}

#[test]
fn a_disk_for_the_catalog_gives_up_its_groups_and_keeps_its_ranges() {
    let mut world = world_of(&[3, 3, 3]);
    world.stand(11, Standing { catalog_only: true, ..Standing::default() });
    world.finish_group_moves();
    world.finish_range_moves();
    assert_eq!(groups_on(&world, 11), 0);
    assert!(world.ranges().iter().all(|range| range.voters.contains(&NodeId(11))));
}

#[test]
fn an_order_for_a_node_holds_for_all_its_disks_or_for_none() {
    let mut world = world_of(&[3, 3, 3, 3]);
    let mut evict = |name| {
        let outcome =
            world.change_node(world.state.view.addressee(name).unwrap().0, NodeChange::Evict);
        let nodes = world.state.view.nodes.values();
        (outcome.map(drop), nodes.filter(|it| it.membership == Membership::Leaving).count())
    };
    assert_eq!(evict("node-11/0"), (Ok(()), 1));
    assert_eq!(evict("node-11"), (Ok(()), 3));
    assert_eq!(evict("node-12"), (Err(ControlError::Blocked(Vec::new())), 3));
    assert_eq!(evict("node-12/2"), (Ok(()), 4));
    for (node, joins) in [(11, false), (12, true)] {
        let new_disk = Command::Register(NodeId(disk(node, 7)), world.registration(disk(node, 7)));
        assert_eq!(world.apply(new_disk).is_ok(), joins);
    }
}

#[test]
fn an_evicted_node_is_resumed_with_the_disk_that_is_down_for_want_of_its_sealing_key() {
    let mut world = world_of(&[3, 3, 3, 3]);
    let (node, disks) =
        (world.state.view.addressee("node-11").unwrap().0, [0, 1, 2].map(|it| disk(11, it)));
    world.change_node(node, NodeChange::Evict).unwrap();
    world.finish_departures();
    for id in &disks[..2] {
        let incarnation = world.start(*id).disk.incarnation;
        world.apply(Command::DiskErased(NodeId(*id), incarnation)).unwrap();
    }
    let start = world.state.view.nodes[&NodeId(disks[1])].start;
    world.apply(Command::CatalogsErased((NodeId(disks[1]), start))).unwrap();
    disks[1..].iter().for_each(|id| world.kill(*id));
    assert!(world.state.view.condition(NodeId(disks[1])).has_erased_all);
    world.change_node(node, NodeChange::Resume).unwrap();
    assert!(!world.state.view.condition(NodeId(disks[1])).has_erased_all);
    assert_eq!(disks.map(|id| world.state.members[&NodeId(id)].stays_out), [false; 3]);
    assert!(world.state.view.is_evicted(NodeId(disks[2])), "it may have failed");
}

/// Sends node 11 away, and resumes it while only the other of its two disks runs.
fn resume_without(world: &mut World, late: u32, change: NodeChange, has_left: bool) {
    let (node, disks) = (world.state.view.addressee("node-11").unwrap().0, [11, disk(11, 1)]);
    world.change_node(node, change).unwrap();
    if has_left {
        disks.iter().for_each(|id| world.kill(*id));
        world.finish_departures();
        disks.iter().for_each(|id| start_and_erase(world, *id));
    }
    world.kill(late);
    world.change_node(node, NodeChange::Resume).unwrap();
}

fn start_and_erase(world: &mut World, id: u32) {
    let incarnation = world.start(id).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(id), incarnation)).unwrap();
}

#[test]
fn a_disk_that_starts_after_its_node_was_resumed_rejoins_then() {
    for change in [NodeChange::Evict, NodeChange::Drain] {
        for (late, other) in [(11, disk(11, 1)), (disk(11, 1), 11)] {
            for (has_left, meanwhile) in [(true, Membership::Evicted), (false, Membership::Leaving)]
            {
                let (mut world, case) = (world_of(&[2; 4]), (change, late, has_left));
                resume_without(&mut world, late, change, has_left);
                assert_eq!(world.membership(other), Membership::Member, "{case:?}");
                assert_eq!(world.membership(late), meanwhile, "{case:?}");
                if has_left {
                    assert!(!world.renew(late, Vec::new(), None), "its last start must end");
                    start_and_erase(&mut world, late);
                } else {
                    world.start(late);
                }
                assert_eq!(world.membership(late), Membership::Member, "{case:?}");
            }
        }
    }
}

#[test]
fn a_dead_disk_goes_on_leaving_though_its_node_is_resumed() {
    let (mut world, dead) = (world_of(&[2; 4]), disk(11, 1));
    resume_without(&mut world, dead, NodeChange::Evict, false);
    world.finish_departures();
    assert_eq!(
        [11, dead].map(|id| world.membership(id)),
        [Membership::Member, Membership::Evicted]
    );
}

#[test]
fn before_format_7_a_resumed_node_keeps_out_a_disk_that_is_down() {
    let (mut world, late) = (World::in_format(4, 1000, FormatVersion::V6), disk(11, 1));
    world.start(late);
    resume_without(&mut world, late, NodeChange::Evict, true);
    start_and_erase(&mut world, late);
    assert_eq!(world.membership(late), Membership::Evicted);
}

#[test]
fn a_disk_that_was_evicted_alone_and_lacks_its_sealing_key_is_resumed_with_its_node() {
    let mut world = world_of(&[3, 3, 3, 3]);
    let (node, evicted) = (world.state.view.addressee("node-11").unwrap().0, disk(11, 1));
    world.change_node(evicted, NodeChange::Evict).unwrap();
    world.finish_departures();
    start_and_erase(&mut world, evicted);
    let start = world.state.view.nodes[&NodeId(evicted)].start;
    world.apply(Command::CatalogsErased((NodeId(evicted), start))).unwrap();
    world.kill(evicted);

    world.change_node(node, NodeChange::Resume).unwrap();

    assert!(world.state.view.is_evicted(NodeId(evicted)), "it may have been taken out");
    assert!(!world.state.view.condition(NodeId(evicted)).has_erased_all);
    start_and_erase(&mut world, evicted);
    assert!(!world.state.view.is_evicted(NodeId(evicted)));
}

#[test]
fn a_dead_node_is_named_once_and_abandoned_with_all_its_disks() {
    let mut world = world_of(&[3, 3, 3, 3]);
    (0..3).map(|number| disk(11, number)).chain([disk(12, 0)]).for_each(|id| world.kill(id));
    world.revoke();
    let mut blockers = world.reporter().destruction_blockers(TENANT);
    blockers.retain(|blocker| blocker.kind == "node-down");
    let named = Vec::from_iter(blockers.into_iter().filter_map(|blocker| blocker.node));
    assert_eq!(named, ["node-11", "node-12/0"]);
    assert_eq!(world.state.view.nodes_meant(&named, &[]).unwrap().len(), 4);
}

#[test]
fn a_disk_limps_by_its_own_syncs_or_with_a_node_that_answers_late() {
    let (world, mut judge) = (world_of(&[3; 12]), LimpJudge::default());
    let load = |id: NodeId, time| {
        let mut load = NodeLoad { time: Timestamp(time), ..NodeLoad::default() };
        load.observations.disk_wait_ms = if [11, disk(12, 1)].contains(&id.0) { 900 } else { 1 };
        for peer in (11..23).filter(|peer| !id.is_further_disk() && *peer != id.0) {
            let waits =
                PeerWaits { wait_ms: if peer == 13 { 300 } else { 1 }, ..Default::default() };
            load.observations.peers.insert(NodeId(peer), waits);
        }
        (id, load.into())
    };
    let steps = [1, 2].map(|time| {
        let loads = world.state.view.storage_members().map(|(id, _)| load(id, time)).collect();
        judge.steps(&world.state.view, &loads, Duration::from_secs(1))
    });
    let [Step::SetLimping(limps)] = &steps[1][..] else { panic!("{steps:?}") };
    let limps = Vec::from_iter(limps.iter().map(|(id, limp)| (id.0, limp.symptom)));
    let (slow, late) = (Symptom::SlowDisk, Symptom::LateAnswers);
    let further = [(disk(12, 1), slow), (disk(13, 1), late), (disk(13, 2), late)];
    assert_eq!(limps, [&[(11, slow), (13, late)][..], &further].concat());
}

/// A group, and those of its members that are disk `numbers[0]` of node 11, and so on.
fn group_on(world: &World, numbers: &[u8]) -> (GroupId, Vec<u32>) {
    let disks = Vec::from_iter((11..).zip(numbers).map(|(node, number)| disk(node, *number)));
    let mut groups = world.state.view.groups.iter();
    let group = groups.find(|(_, group)| disks.iter().all(|id| group.has_member(NodeId(*id))));
    (*group.unwrap().0, disks)
}

fn let_ranges_take_up_new_disks(world: &mut World) {
    for mut range in world.ranges() {
        range.generation += 1;
        let present = range.voters.iter().map(|id| world.state.view.nodes[id].incarnation);
        range.incarnations = present.collect();
        world.apply(Command::Ranges(vec![range])).unwrap();
    }
}

#[test]
fn two_stand_ins_in_a_group_give_way_to_their_disks_whichever_disks_they_are() {
    for numbers in [[1, 1], [0, 1], [0, 0]] {
        let mut world = world_of(&[2; 5]);
        let (group, disks) = group_on(&world, &numbers);
        let mut hidden = world.disks.clone();
        let mut swap = |world: &mut World| {
            for id in &disks {
                std::mem::swap(hidden.get_mut(id).unwrap(), world.disks.get_mut(id).unwrap());
                world.start(*id);
            }
        };
        disks.iter().for_each(|id| _ = world.wipe(*id));
        // The second time, the directories under the mounts have a past too.
        for _ in 0..2 {
            let_ranges_take_up_new_disks(&mut world);
            assert!(disks.iter().all(|id| world.fill(group, NodeId(*id)).is_err()), "{numbers:?}");
            swap(&mut world);
            for id in &disks {
                assert_eq!(world.disks[id].incarnation, Incarnation::FIRST);
                world.refill(*id);
            }
            world.pass(Duration::from_hours(1));
            swap(&mut world);
        }
    }
}

#[test]
fn two_empty_disks_in_a_group_count_after_ten_minutes_even_beside_a_new_witness() {
    let mut world = world_of(&[2; 3]);
    let (group, disks) = group_on(&world, &[1, 1, 1]);
    world.wipe(disks[2]);
    world.refill(disks[2]);
    disks[..2].iter().for_each(|id| _ = world.wipe(*id));
    world.pass(Duration::from_mins(9));
    let refusal = world.fill(group, NodeId(disks[0])).unwrap_err().to_string();
    assert!(refusal.contains("`keyfall node resume node-11/1`"), "{refusal}");
    let waits = |world: &World| {
        let problems = world.reporter().cluster_status().problems.into_iter();
        Vec::from_iter(problems.filter(|it| it.kind == "other-disk").map(|it| it.advice))
    };
    let advice = waits(&world);
    assert!(advice.len() == 2 && advice[0].contains("resume node-11/1`"), "{advice:?}");
    assert!(world.info(disks[0]).blockers.iter().any(|it| it.advice == advice[0]));
    world.pass(Duration::from_mins(1));
    assert_eq!(waits(&world), [""; 0]);
    disks.iter().for_each(|id| world.refill(*id));
}

#[test]
fn a_bare_mount_point_stays_marked_until_its_disk_is_back_or_an_operator_takes_it() {
    let mut world = world_of(&[1; 3]);
    let at = |depth| keyfall_proto::standing::Standing {
        segments_depth: Some(depth),
        ..Default::default()
    };
    let is_marked_at = |world: &mut World, depth| {
        world.stand(11, at(depth));
        world.state.view.condition(NodeId(11)).is_unmounted()
    };
    assert!(!is_marked_at(&mut world, 1));
    world.wipe(11);
    assert!(!is_marked_at(&mut world, 1), "a new disk in the old one's place");
    let real = world.disks[&11];
    for is_mended in [true, false] {
        // A disk's first renewal already has its depth.
        world.standings.insert(11, at(4));
        world.wipe(11);
        world.pass(Duration::from_hours(24));
        assert!(is_marked_at(&mut world, 4));
        if is_mended {
            world.disks.insert(11, real);
            world.standings.insert(11, at(1));
            world.start(11);
            assert!(!is_marked_at(&mut world, 1));
            assert!(!is_marked_at(&mut world, 2), "the same disk in a deeper folder");
        } else {
            world.change_node(11, NodeChange::Resume).unwrap();
            assert!(!is_marked_at(&mut world, 4));
        }
    }
}

#[test]
fn a_bare_mount_point_is_marked_after_an_eviction_or_a_restore_too() {
    let at = |depth| keyfall_proto::standing::Standing {
        segments_depth: Some(depth),
        ..Default::default()
    };
    for is_restored in [false, true] {
        let mut world = world_of(&[1; 4]);
        world.stand(11, at(1));
        let backup = world.state.clone();
        if !is_restored {
            world.kill(11);
            world.pass(Duration::from_hours(1));
            world.finish_departures();
            assert!(world.state.view.is_evicted(NodeId(11)));
        }
        world.standings.insert(11, at(4));
        world.wipe(11);
        if is_restored {
            world.restore(&backup);
            world.start(11);
        }
        world.stand(11, at(4));
        assert!(world.state.view.condition(NodeId(11)).is_unmounted(), "restored: {is_restored}");
    }
}

#[test]
fn one_order_lets_a_group_go_on_with_empty_disks() {
    for lost in [2, 3] {
        let mut world = world_of(&[2; 3]);
        let disks = &group_on(&world, &[1, 1, 1]).1[..lost];
        disks.iter().for_each(|id| _ = world.wipe(*id));
        world.change_node(disks[0], NodeChange::Resume).unwrap();
        world.refill(disks[0]);
        let (group, _) = group_on(&world, &[1, 1, 1]);
        disks.iter().for_each(|id| _ = world.fill(group, NodeId(*id)).unwrap());
    }
}

#[test]
fn two_disks_that_were_rolled_back_wait_for_no_other() {
    let mut world = world_of(&[2; 3]);
    let (_, disks) = group_on(&world, &[1, 1]);
    for id in &disks {
        world.disks.get_mut(id).unwrap().counter = DiskCounter(1);
        assert_eq!(world.start(*id).disk.incarnation, Incarnation(2));
    }
    disks.iter().for_each(|id| world.refill(*id));
}

#[test]
fn a_certificate_stays_as_it_was_issued_when_a_node_gets_further_disks() {
    let mut world = World::new(3);
    let run_job = |world: &mut World, serial| {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        world.prove();
        world.report_keys(&KEY_NODES);
        world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
        certificate(&world.state, serial).unwrap()
    };
    world.wipe(11);
    world.refill(11);
    let first = run_job(&mut world, 1);
    assert_eq!(first.disks_outstanding[0].node, "node-11");
    world.start(disk(11, 1));
    let second = run_job(&mut world, 2);
    assert_eq!(second.nodes[0].node, "node-11/0");
    world.start(disk(11, 2));
    assert_eq!([1, 2].map(|it| certificate(&world.state, it).unwrap()), [first, second]);
}

#[test]
fn certificates_are_kept_until_they_have_the_reports_of_two_million_nodes() {
    let mut world = world_of(&[8; 3]);
    let run_job = |world: &mut World, serial| {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        world.prove();
        world.report_keys(&KEY_NODES);
        world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
        assert!(certificate(&world.state, serial).is_some());
    };
    run_job(&mut world, 1);
    // These stand for other tenants' certificates.
    let facts = world.state.evidence.destructions()[&1].clone();
    world
        .state
        .evidence
        .destructions_mut()
        .extend((100..100_000_u64).map(|serial| (serial, facts.clone())));
    run_job(&mut world, 2);
    let [by_disk, by_node] = [1, 2].map(|serial| certificate(&world.state, serial).unwrap());
    assert_eq!((by_disk.nodes.len(), by_node.rewritten), (24, by_disk.rewritten));
    let sums = by_node.nodes.iter().map(|it| (&*it.node, it.disks, it.bytes_rewritten));
    assert_eq!(
        Vec::from_iter(sums),
        ["node-11", "node-12", "node-13"].map(|it| (it, Some(8), 800))
    );
    let is_warned = |world: &World| {
        let warnings = world.reporter().cluster_status().warnings;
        warnings.iter().any(|it| it.kind == "certificates-full")
    };
    assert!(!is_warned(&world));

    // One more certificate of three reports passes the limit.
    let facts = world.state.evidence.destructions()[&2].clone();
    let room = (2_000_000 / 3 - world.state.evidence.destructions().len()) as u64;
    world
        .state
        .evidence
        .destructions_mut()
        .extend((100_000..100_000 + room).map(|it| (it, facts.clone())));
    assert!(is_warned(&world));
    run_job(&mut world, 3);
    let kept = [1, 2, 3].map(|serial| certificate(&world.state, serial).unwrap());
    assert_eq!(kept[..2], [by_disk, by_node]);
    let sums = Vec::from_iter(kept[2].nodes.iter().map(|it| (it.disks, it.bytes_rewritten)));
    assert_eq!(sums, [(Some(24), 2400)]);
}

#[test]
fn a_disk_for_the_catalog_awaits_no_group_that_moved_while_it_was_down() {
    let mut world = world_of(&[2; 4]);
    world.stand(11, Standing { catalog_only: true, ..Standing::default() });
    world.kill(11);
    world.finish_group_moves();
    let due_back = |world: &World| world.state.view.condition(NodeId(11)).groups_due_back.len();
    assert_eq!(groups_on(&world, 11), 0);
    world.start(11);
    assert_eq!(due_back(&world), 0);
}

/// Each pair is a disk and one that does not answer it. The disks in `slow` take long to sync.
fn loads(world: &World, time: u64, silent: &[(u32, u32)], slow: &[u32]) -> Loads {
    let load = |(id, _): (NodeId, _)| {
        let mut load = NodeLoad { time: Timestamp(time), ..NodeLoad::default() };
        let own = silent.iter().filter(|(from, _)| *from == id.0);
        load.observations.silent = own.map(|(_, to)| NodeId(*to)).collect();
        load.observations.disk_wait_ms = if slow.contains(&id.0) { 900 } else { 1 };
        (id, load.into())
    };
    world.state.view.storage_members().map(load).collect()
}

#[test]
fn broken_links_are_judged_by_node_whichever_disks_run() {
    let cut_off = |dead: &[u32], slow: &[u32], silent: &[(u32, u32)]| {
        let (mut world, mut judge) = (world_of(&[3; 5]), LimpJudge::default());
        dead.iter().for_each(|id| world.kill(*id));
        for time in [1, 2] {
            let loads = loads(&world, time, silent, slow);
            let steps = judge.steps(&world.state.view, &loads, Duration::from_secs(1));
            world.apply(Command::Plan(steps)).unwrap();
        }
        let limps = world.state.view.conditions.iter().filter_map(|(id, it)| Some((id, it.limp?)));
        Vec::from_iter(limps.filter(|(_, it)| it.symptom == Symptom::BrokenLinks).map(|it| it.0.0))
    };
    let all = [0, 1, 2].map(|number| disk(15, number));
    assert_eq!(cut_off(&[11], &[], &[(15, disk(11, 1)), (15, 12)]), all);
    assert_eq!(cut_off(&[15], &[], &[(11, disk(15, 1)), (12, disk(15, 2))]), all[1..]);
    assert_eq!(cut_off(&[], &[11], &[(15, 11), (15, 12)]), all);
    let one_link = [0, 1, 2].map(|number| (15, disk(11, number)));
    assert_eq!(cut_off(&[], &[], &one_link), [0; 0]);
    assert_eq!(cut_off(&[11], &[], &[(15, 11), (15, 12)]), [0; 0], "a dead disk is no link");
}

#[test]
fn status_names_a_cut_link_once_and_by_its_nodes() {
    let world = world_of(&[2; 4]);
    let silent = [(11, 12), (11, disk(12, 1)), (disk(11, 1), disk(12, 1))];
    let mut reporter = world.reporter();
    reporter.loads = loads(&world, 1, &silent, &[]);
    let mut cuts = reporter.cluster_status().problems;
    cuts.retain(|it| it.kind == "link-cut");
    let [cut] = &cuts[..] else { panic!("{cuts:?}") };
    assert_eq!(cut.node.as_deref(), Some("node-11"));
    assert!(cut.advice.contains("from node-12, though"), "{cut:?}");
}

#[test]
fn status_asks_once_for_an_abandoned_node_that_is_needed() {
    let mut world = world_of(&[2; 3]);
    let disks = [13, disk(13, 1)];
    disks.iter().for_each(|id| world.kill(*id));
    abandon(&mut world, &disks);
    disks.iter().for_each(|id| _ = world.start(*id));
    let mut problems = world.reporter().cluster_status().problems;
    problems.retain(|it| it.kind == "too-few-nodes");
    let [problem] = &problems[..] else { panic!("{problems:?}") };
    assert!(problem.advice.contains("`keyfall node resume node-13`"), "{problem:?}");
}

#[test]
fn among_three_nodes_a_slow_refill_is_spread_only_over_many_disks_of_its_own() {
    for (count, is_spread) in [(2, false), (6, true)] {
        let mut world = world_of(&[count; 3]);
        world.wipe(disk(11, 1));
        world.pass(Duration::from_mins(1));
        assert_eq!(world.plan() > 0, is_spread);
    }
}

#[test]
fn a_drain_counts_on_no_dead_node_but_a_disk_may_leave_for_its_neighbour() {
    let mut world = world_of(&[2; 4]);
    [14, disk(14, 1)].into_iter().for_each(|id| world.kill(id));
    let node = world.state.view.addressee("node-13").unwrap();
    assert!(world.change_node(node.0, NodeChange::Drain).is_err());
    let blockers = world.reporter().refusal_blockers(node, NodeChange::Drain);
    let mut kinds = Vec::from_iter(blockers.iter().map(|it| &it.kind));
    kinds.sort();
    assert_eq!(kinds, ["node-down", "too-few-nodes"]);
    world.change_node(disk(13, 1), NodeChange::Drain).unwrap();
}

#[test]
fn the_last_working_disk_beside_one_for_the_catalog_is_not_drained_from_three_nodes() {
    for is_other_dead in [false, true] {
        let mut world = world_of(&[3, 3, 3]);
        world.stand(11, Standing { catalog_only: true, ..Standing::default() });
        world.finish_group_moves();
        if is_other_dead {
            world.kill(disk(11, 1));
        }
        assert_eq!(world.change_node(disk(11, 2), NodeChange::Drain).is_err(), is_other_dead);
    }
}
