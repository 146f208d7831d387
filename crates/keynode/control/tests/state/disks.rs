//! Which disk and which start a call comes from.

use keyfall_control::report;
use keyfall_control::state::{Command, KeyOrder, Outcome};
use keyfall_proto::control::{ControlError, KeyReport};
use keyfall_proto::lease::{DiskMark, Register};
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::FolderWait;
use keyfall_types::{DiskCounter, GroupId, Incarnation, NodeId, Revision};

use crate::world::{KEY_NODES, World, order};

#[test]
fn the_registration_of_a_dead_process_changes_nothing() {
    let mut world = World::new(3);
    let late = Command::Register(NodeId(11), world.registration(11));
    let start = world.start(11).start;
    let before = world.state.view.clone();
    assert_eq!(world.apply(late), Err(ControlError::StartedSince(start)));
    assert_eq!(world.state.view, before);
    assert!(world.renew(11, Vec::new(), None));
}

#[test]
fn a_disk_that_comes_back_as_it_left_resumes_its_incarnation_but_is_no_witness() {
    let mut world = World::new(3);
    let real = world.disks[&11];
    assert_eq!(world.wipe(11).disk.incarnation, Incarnation(2));
    world.refill(11);
    let stand_in = world.disks.insert(11, real).unwrap();
    let back = world.start(11);
    assert_eq!((back.disk.incarnation, back.stopped_cleanly), (Incarnation(1), false));
    let groups = world.state.view.groups.values();
    assert!(groups.flat_map(|group| group.witnesses()).all(|node| node != NodeId(11)));
    assert_eq!(world.wipe(11).disk.incarnation, Incarnation(3), "no number is used twice");
    world.disks.insert(11, stand_in);
    assert_eq!(world.start(11).disk.incarnation, Incarnation(2));
}

#[test]
fn no_old_copy_damaged_disk_or_disk_of_an_evicted_node_resumes() {
    let older = |mark: DiskMark| DiskMark { counter: DiskCounter(mark.counter.0 - 1), ..mark };
    let damaged = |mark| DiskMark { trusted: false, ..mark };
    for spoil in [older, damaged] {
        let mut world = World::new(3);
        let real = world.disks[&11];
        world.wipe(11);
        world.disks.insert(11, spoil(real));
        assert_eq!(world.start(11).disk.incarnation, Incarnation(3));
    }
    let mut world = World::new(5);
    let real = world.disks[&11];
    world.wipe(11);
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_departures();
    let incarnation = world.start(11).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
    world.change_node(11, NodeChange::Resume).unwrap();
    world.disks.insert(11, real);
    assert!(world.start(11).disk.incarnation > incarnation);
}

#[test]
fn rule_11_an_image_that_counted_on_alone_does_not_pass_for_a_later_start() {
    let mut world = World::new(3);
    world.revoke();
    // Cut off, the node counts a thousand renewals that never arrive.
    let mark = world.disks[&11];
    let unswept = DiskMark { counter: DiskCounter(mark.counter.0 + 1000), ..mark };
    assert_eq!(world.start(11).disk.incarnation, Incarnation(1));
    world.report_clean(&[11]);
    world.disks.insert(11, unswept);
    world.start(11);
    assert!(world.state.jobs.values().all(|job| job.reports.is_empty()));
}

pub fn outstanding_after_a_job(world: &mut World) -> Vec<String> {
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    world.prove();
    world.report_keys(&KEY_NODES);
    let serial = *world.state.evidence.uncertified().get_min().unwrap();
    world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
    let certificate = report::certificate(&world.state, serial).unwrap();
    certificate.disks_outstanding.into_iter().map(|disk| disk.node).collect()
}

#[test]
fn the_directory_that_stood_in_for_a_key_nodes_disk_is_named() {
    let mut world = World::new(3);
    let real = world.disks[&3];
    world.wipe(3);
    world.disks.insert(3, real);
    world.start(3);
    assert_eq!(outstanding_after_a_job(&mut world), ["node-3"]);
    assert!(outstanding_after_a_job(&mut world).is_empty(), "it never had the next key");
}

#[test]
fn a_swapped_disk_is_named_but_a_damaged_one_that_stays_is_not() {
    let mut world = World::new(3);
    let old_copy = world.disks[&2];
    world.start(2);
    world.disks.insert(2, old_copy);
    world.start(2);
    world.wipe(12);
    world.disks.get_mut(&3).unwrap().trusted = false;
    world.start(3);
    assert_eq!(outstanding_after_a_job(&mut world), ["node-2", "node-12"]);
}

#[test]
fn a_group_takes_no_write_on_stand_ins_alone_until_a_disk_returns_or_is_given_up() {
    let (mut world, group) = (World::new(3), GroupId(1));
    let mut real = world.disks.clone();
    (11..14).for_each(|id| _ = world.wipe(id));
    // The second time, the directories under the mounts have a past too.
    for _ in 0..2 {
        assert!((11..14).all(|id| world.fill(group, NodeId(id)).is_err()));
        for _ in 0..2 {
            for id in 11..14 {
                std::mem::swap(real.get_mut(&id).unwrap(), world.disks.get_mut(&id).unwrap());
                world.start(id);
            }
            if world.disks[&11].incarnation == Incarnation::FIRST {
                (11..14).for_each(|id| world.refill(id));
            }
        }
    }
    world.change_node(12, NodeChange::Resume).unwrap();
    [12, 11, 13].into_iter().for_each(|id| world.refill(id));
}

#[test]
fn a_disk_that_is_ahead_of_a_restored_control_is_no_stand_in() {
    let mut world = World::new(3);
    for id in 11..14 {
        world.disks.get_mut(&id).unwrap().incarnation = Incarnation(2);
        world.start(id);
    }
    (11..14).for_each(|id| world.refill(id));
}

#[test]
fn of_two_stand_ins_in_a_group_the_second_stays_until_the_first_ones_disk_is_filled() {
    let mut world = World::new(3);
    let own = world.disks.clone();
    for id in [11, 12] {
        world.wipe(id);
        world.refill(id);
    }
    world.disks.insert(11, own[&11]);
    world.start(11);
    let stand_in = world.disks.insert(12, own[&12]).unwrap();
    let refusal = world.apply(Command::Register(NodeId(12), world.registration(12))).unwrap_err();
    assert!(refusal.to_string().contains("once node-11 has settled"), "{refusal}");
    world.disks.insert(12, stand_in);
    assert_eq!(world.start(12).disk.incarnation, Incarnation(2));

    world.refill(11);
    world.disks.insert(12, own[&12]);
    assert_eq!(world.start(12).disk.incarnation, Incarnation(1));
}

/// Has every range report these disks of its three voters.
fn report_disks(world: &mut World, disks: [u32; 3]) {
    for mut range in world.ranges() {
        range.generation += 1;
        range.incarnations =
            range.voters.iter().map(|it| Incarnation(disks[it.0 as usize - 11])).collect();
        world.apply(Command::Ranges(vec![range])).unwrap();
    }
}

#[test]
fn stand_ins_whose_ranges_wait_for_their_own_disks_take_no_write_alone() {
    let (mut world, group) = (World::new(3), GroupId(1));
    let own = world.disks.clone();
    (11..13).for_each(|id| _ = world.wipe(id));
    assert!((11..13).all(|id| world.fill(group, NodeId(id)).is_err()), "before any report");
    report_disks(&mut world, [1, 1, 1]);
    assert!((11..13).all(|id| world.fill(group, NodeId(id)).is_err()));
    for id in 11..13 {
        world.disks.insert(id, own[&id]);
        assert_eq!(world.start(id).disk.incarnation, Incarnation::FIRST);
    }
    (11..13).for_each(|id| world.refill(id));

    // Disks that are lost are refilled once the ranges have gone on, or an operator says so.
    (11..13).for_each(|id| _ = world.wipe(id));
    world.change_node(11, NodeChange::Resume).unwrap();
    (11..13).for_each(|id| world.refill(id));
}

#[test]
fn a_disk_that_its_ranges_wait_for_does_not_displace_the_last_copy_of_a_write() {
    let mut world = World::new(3);
    report_disks(&mut world, [1, 1, 1]);
    let own = world.disks.clone();
    for id in 11..13 {
        world.wipe(id);
        world.refill(id);
    }
    world.disks.extend([(11, own[&11]), (12, own[&12])]);
    world.start(11);
    assert!(world.apply(Command::Register(NodeId(12), world.registration(12))).is_err());
}

#[test]
fn a_returning_disk_does_not_take_a_ranges_majority() {
    let mut world = World::new(3);
    let own = world.disks.clone();
    for id in 11..13 {
        world.wipe(id);
        world.refill(id);
    }
    report_disks(&mut world, [2, 2, 1]);
    world.disks.extend([(11, own[&11]), (12, own[&12])]);
    world.start(11);
    world.refill(11);

    let refusal = world.apply(Command::Register(NodeId(12), world.registration(12))).unwrap_err();

    assert!(refusal.to_string().contains("a range's majority"), "{refusal}");
    report_disks(&mut world, [1, 2, 1]);
    assert_eq!(world.start(12).disk.incarnation, Incarnation::FIRST);
}

fn start_without_folder(world: &mut World, id: u32) {
    world.kill(id);
    let request = Register { suspects_folder: true, ..world.registration(id) };
    let outcome = world.apply(Command::Register(NodeId(id), request));
    let Ok(Outcome::Registered(registered)) = outcome else { panic!("{outcome:?}") };
    world.disks.insert(id, registered.disk);
}

fn wait_of(world: &World, id: u32) -> Option<FolderWait> {
    world.state.view.condition(NodeId(id)).folder_wait
}

#[test]
fn a_node_that_waits_for_its_folder_is_named_until_it_serves() {
    let mut world = World::new(4);
    start_without_folder(&mut world, 11);
    let problems = world.reporter().cluster_status().problems;
    let wait = problems.iter().find(|it| it.kind == "folder-waits").unwrap();
    assert!(wait.advice.contains("`keyfall node resume node-11`"));
    assert!(world.info(11).blockers.contains(wait));
    assert!(world.renew(11, Vec::new(), None));
    assert_eq!(wait_of(&world, 11), None);
}

#[test]
fn a_folder_is_given_up_for_one_start_and_not_by_taking_back_a_drain() {
    let mut world = World::new(4);
    start_without_folder(&mut world, 11);
    world.change_node(11, NodeChange::Drain).unwrap();
    for wait in [FolderWait::Waiting, FolderWait::GivenUp] {
        world.change_node(11, NodeChange::Resume).unwrap();
        assert_eq!(wait_of(&world, 11), Some(wait));
    }
    start_without_folder(&mut world, 11);
    assert_eq!(wait_of(&world, 11), Some(FolderWait::Waiting));
}

#[test]
fn a_key_report_from_a_revision_that_control_has_not_reached_is_ignored() {
    let mut world = World::new(3);
    let reached = world.state.view.revision;
    for revision in [reached, Revision(reached.0 + 1000)] {
        let report = KeyReport { held: reached, erased: revision, ..KeyReport::default() };
        assert!(world.renew(1, Vec::new(), Some(report)));
        assert_eq!(world.state.members[&NodeId(1)].keys.erased, reached);
    }
}

#[test]
fn a_disk_that_starts_anew_without_a_folder_stays_outstanding() {
    let evict: fn(&mut World) = |world| {
        world.kill(11);
        world.change_node(11, NodeChange::Evict).unwrap();
        world.finish_departures();
    };
    let damage: fn(&mut World) = |world| world.disks.get_mut(&11).unwrap().trusted = false;
    for (cause, suspects_folder) in [(evict, false), (damage, false), (damage, true), (evict, true)]
    {
        let mut world = World::new(5);
        cause(&mut world);
        let request = Register { suspects_folder, ..world.registration(11) };
        let Ok(Outcome::Registered(answer)) = world.apply(Command::Register(NodeId(11), request))
        else {
            panic!("refused");
        };
        world.disks.insert(11, answer.disk);
        let incarnation = world.start(11).disk.incarnation;
        world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
        world.refill(11);
        assert_eq!(outstanding_after_a_job(&mut world).len(), usize::from(suspects_folder));
        assert_eq!(outstanding_after_a_job(&mut world).len(), 0, "a later key");
    }
}
