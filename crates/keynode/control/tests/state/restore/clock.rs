//! No restore lets the steady clock run ahead of an era whose retentions can still come back.

use std::time::Duration;

use keyfall_control::state::{Command, State};
use keyfall_member::Memory;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Timestamp};

use crate::world::*;

const DAY: Duration = Duration::from_hours(24);
const HOUR: Duration = Duration::from_hours(1);

/// What a node's disk has when it stops.
#[derive(Clone)]
struct Stopped {
    reading: Option<Timestamp>,
    view: ClusterView,
}

fn stopped(world: &World) -> Stopped {
    Stopped { reading: Some(world.state.clock.steady_now()), view: world.state.view.clone() }
}

fn hear(world: &mut World, id: u32, disk: &Stopped) {
    if let Some(reading) = disk.reading {
        world.apply(Command::ResumeClock((world.disks[&id].era, reading))).unwrap();
    }
    world.answer(id, Memory::of(disk.view.clone()));
}

/// Gives up every other disk, and starts only this node.
fn restore_with(world: &mut World, backup: &State, id: u32, disk: &Stopped) {
    world.lose_control_at(backup, Timestamp(world.now.0.max(1 << 40) * 2));
    hear(world, id, disk);
    for other in (11..14).filter(|other| *other != id) {
        world.change_node(other, NodeChange::Resume).unwrap();
    }
    world.start(id);
}

/// Node 13 ran a day longer than node 11. A first restore heard only 11, and a second only 13.
/// Returns the backup, and node 11's disk with whatever retentions were set in between.
fn restored_twice() -> (World, State, Stopped) {
    restore_twice(World::new(3))
}

fn restore_twice(mut world: World) -> (World, State, Stopped) {
    world.pass(DAY);
    let (backup, early) = (world.state.clone(), stopped(&world));
    world.pass(DAY);
    let late = stopped(&world);
    restore_with(&mut world, &backup, 11, &early);
    world.pass(HOUR);
    let between = stopped(&world);
    restore_with(&mut world, &backup, 13, &late);
    (world, backup, between)
}

#[test]
fn a_disk_of_an_era_that_a_restore_did_not_hear_starts_only_under_a_clock_that_gained_nothing() {
    for (has_reading, is_restored_again) in [(true, false), (false, false), (true, true)] {
        let (mut world, _, mut disk) = restored_twice();
        let then = disk.reading.unwrap();
        disk.reading.take_if(|_| !has_reading);
        world.pass(HOUR * 2);
        if is_restored_again {
            let (backup, last) = (world.state.clone(), stopped(&world));
            restore_with(&mut world, &backup, 13, &last);
        }
        hear(&mut world, 11, &disk);
        let ran = world.state.clock.steady_now().since(then);
        assert_eq!(ran, if has_reading { HOUR * 2 } else { HOUR }, "{is_restored_again}");
        let may_start =
            |world: &World| world.state.would_start(NodeId(11), &world.registration(11));
        assert!(!may_start(&world), "node 13 may still have a lease with the earlier clock");
        world.pass(world.state.view.longest_lease());
        assert!(may_start(&world));
    }
}

#[test]
fn a_reading_from_before_a_setback_does_not_undo_it_in_the_next_restore() {
    for hears_it_late in [false, true] {
        let (mut world, backup, disk) = restored_twice();
        let before = stopped(&world);
        hear(&mut world, 11, &disk);
        world.pass(HOUR);
        world.start(11);
        let after = stopped(&world);
        world.lose_control_at(&backup, Timestamp(world.now.0 * 2));
        hear(&mut world, 13, &before);
        world.change_node(12, NodeChange::Resume).unwrap();
        if hears_it_late {
            world.change_node(11, NodeChange::Resume).unwrap();
        }
        hear(&mut world, 11, &after);
        assert!(!world.state.view.awaits_disks());
        let ran = world.state.clock.steady_now().since(disk.reading.unwrap());
        assert!(ran <= HOUR, "{ran:?}, {hears_it_late}");
    }
}

#[test]
fn a_late_disk_of_the_era_that_was_heard_leaves_the_clock_alone() {
    let mut world = World::new(3);
    world.pass(DAY);
    let (backup, early) = (world.state.clone(), stopped(&world));
    world.pass(DAY);
    let late = stopped(&world);
    restore_with(&mut world, &backup, 13, &late);
    hear(&mut world, 11, &early);
    assert_eq!(Some(world.state.clock.steady_now()), late.reading);
    world.start(11);
}

#[test]
#[should_panic = "open bug: second-restore-moves-clock"]
fn two_restores_in_format_4_gain_no_time() {
    let (mut world, _, disk) =
        restore_twice(World::in_format(3, u32::MAX, keyfall_types::FormatVersion::V4));
    world.pass(HOUR * 2);
    hear(&mut world, 11, &disk);
    let ran = world.state.clock.steady_now().since(disk.reading.unwrap());
    assert!(ran <= HOUR * 2, "open bug: second-restore-moves-clock");
}

#[test]
fn two_restores_in_format_4_gain_no_time_for_a_disk_that_comes_after_the_upgrade() {
    let (mut world, _, disk) =
        restore_twice(World::in_format(3, u32::MAX, keyfall_types::FormatVersion::V4));
    world.raise_to_newest_format();
    world.pass(HOUR * 2);
    hear(&mut world, 11, &disk);
    assert_eq!(world.state.clock.steady_now().since(disk.reading.unwrap()), HOUR * 2);
}
