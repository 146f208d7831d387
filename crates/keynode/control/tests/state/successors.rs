//! An overlap ends on time, whatever is rotated again or restored meanwhile.

use std::time::Duration;

use keyfall_control::report::{overlaps, successors};
use keyfall_control::state::{Command, KeyOrder, NewSuccessor, Outcome, Rotation};
use keyfall_member::Memory;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::view::{KeyTerms, Rights};

use crate::restore::recall::restore_and_start;
use crate::world::{TENANT, World, order};

const HOUR: Duration = Duration::from_hours(1);

fn to_replace(world: &World) -> Vec<String> {
    let state = &world.state;
    let old = state.access.access_keys_to_replace(&state.view, &state.clock, TENANT);
    old.into_iter().map(|(id, _)| id).collect()
}

/// Each successor's id is that of the key before it, and a plus.
pub fn rotate(world: &mut World, overlap: Duration) -> ControlResult<Outcome> {
    let next =
        |old: String| (old.clone(), NewSuccessor { access_key: format!("{old}+"), salt: [1; 16] });
    let successors = to_replace(world).into_iter().map(next).collect();
    let rotation = Rotation {
        order: order(),
        tenants: vec![TENANT],
        overlap,
        is_for_tenant: false,
        successors,
    };
    world.apply(Command::RotateAccessKeys(rotation))
}

fn keys_after(world: &mut World, time: Duration) -> Vec<String> {
    world.now = world.now.plus(time);
    let all = |world: &World| Vec::from_iter(world.state.view.access_keys.keys().cloned());
    world.apply(Command::EndOverlaps(all(world))).unwrap();
    all(world)
}

#[test]
fn a_second_rotation_lengthens_no_overlap_and_leads_the_oldest_key_to_the_newest() {
    let mut world = World::new(3);
    rotate(&mut world, HOUR * 2).unwrap();
    rotate(&mut world, HOUR * 9).unwrap();
    assert_eq!(world.state.view.succession_of("KEY").unwrap().successor.as_deref(), Some("KEY++"));
    assert_eq!(keys_after(&mut world, HOUR), ["KEY", "KEY+", "KEY++"]);
    assert_eq!(keys_after(&mut world, HOUR), ["KEY+", "KEY++"]);
    rotate(&mut world, Duration::ZERO).unwrap();
    assert!(world.state.view.access_keys.keys().eq(["KEY+++"]));
}

#[test]
fn a_restore_that_loses_the_successor_keeps_the_old_key_and_its_end() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    rotate(&mut world, HOUR).unwrap();
    let last = world.state.view.clone();
    world.lose_control_at(&backup, world.now);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    assert_eq!(world.state.view.end_of_access_key("KEY"), last.end_of_access_key("KEY"));
    assert_eq!(to_replace(&world), ["KEY"]);
}

#[test]
fn a_rotation_replaces_a_lost_successor_whose_old_key_has_ended() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    rotate(&mut world, Duration::ZERO).unwrap();
    let rights = world.state.view.access_keys["KEY+"].rights.clone();
    restore_and_start(&mut world, &backup);
    assert!(world.state.view.access_keys.is_empty());
    rotate(&mut world, HOUR).unwrap();
    assert!(successors(&world.state, TENANT).map(|it| it.access_key).eq(["KEY++"]));
    assert_eq!(world.state.view.access_keys["KEY++"].rights, rights);
}

#[test]
fn a_second_restore_revives_no_key_that_a_rotation_has_passed_over() {
    let mut world = World::new(3);
    let older = world.state.clone();
    world.add_access_key(TENANT, "LATER").unwrap();
    let newer = world.state.clone();
    restore_and_start(&mut world, &older);
    rotate(&mut world, Duration::ZERO).unwrap();
    restore_and_start(&mut world, &newer);
    assert!(!world.state.view.access_keys.contains_key("LATER"));
}

#[test]
fn a_second_restore_revives_no_lost_key_whose_secret_has_leaked() {
    let mut world = World::new(3);
    let older = world.state.clone();
    world.add_access_key(TENANT, "LATER").unwrap();
    let newer = world.state.clone();
    restore_and_start(&mut world, &older);
    let order = world.state.access.suspecting_key_node(&world.state.view, order());
    world.change_keys(order, KeyOrder::Reprotect { again: true }).unwrap();
    assert!(world.state.view.access_keys_at_risk().all(|(id, _)| id != "LATER"));
    restore_and_start(&mut world, &newer);
    assert_eq!(Vec::from_iter(world.state.view.access_keys.keys()), ["KEY"]);
    assert_eq!(to_replace(&world), ["KEY", "LATER"]);
}

#[test]
fn no_successor_derives_from_a_leaked_key() {
    let mut world = World::new(3);
    let order = world.state.access.suspecting_key_node(&world.state.view, order());
    world.change_keys(order, KeyOrder::Reprotect { again: true }).unwrap();
    assert!(matches!(rotate(&mut world, HOUR), Err(ControlError::Blocked(_))));
}

#[test]
fn an_imports_key_ends_with_the_others_and_gets_no_successor() {
    let mut world = World::new(3);
    let terms = Some(KeyTerms { imports: true, ..KeyTerms::default() }.into());
    let (access_key, rights) =
        ("IMPORT".into(), Rights { write: true, release_locks: false, terms });
    world
        .apply(Command::AddAccessKey {
            order: order(),
            tenant: TENANT,
            access_key,
            rights,
            salt: [2; 16],
        })
        .unwrap();
    rotate(&mut world, HOUR).unwrap();
    let listed = overlaps(&world.state, TENANT, world.now).map(|it| (it.replaces, it.access_key));
    assert!(listed.eq([("IMPORT".into(), None), ("KEY".into(), Some("KEY+".into()))]));
    assert!(successors(&world.state, TENANT).map(|it| it.replaces).eq(["KEY"]));
    assert_eq!(keys_after(&mut world, HOUR / 2), ["IMPORT", "KEY", "KEY+"]);
    assert_eq!(keys_after(&mut world, HOUR), ["KEY+"]);
}

/// The clocks are a day ahead during a rotation with an overlap of two hours, and then right.
fn rotated_under_fast_clocks() -> World {
    let mut world = World::new(3);
    let right = world.now;
    world.now = right.plus(HOUR * 24);
    rotate(&mut world, HOUR * 2).unwrap();
    world.now = right;
    world
}

#[test]
fn clocks_that_were_ahead_lengthen_no_overlap() {
    let mut world = rotated_under_fast_clocks();
    world.pass(HOUR);
    assert_eq!(keys_after(&mut world, Duration::ZERO), ["KEY", "KEY+"]);
    let ends = overlaps(&world.state, TENANT, world.now).map(|it| it.ends_at);
    assert_eq!(Vec::from_iter(ends), [world.now.plus(HOUR)]);
    rotate(&mut world, HOUR * 48).unwrap();
    world.pass(HOUR);
    assert_eq!(keys_after(&mut world, Duration::ZERO), ["KEY+", "KEY++"]);
}

#[test]
fn clocks_that_were_ahead_hide_no_use_in_an_overlap() {
    let mut world = rotated_under_fast_clocks();
    let is_in_use = |world: &World| overlaps(&world.state, TENANT, world.now).any(|it| it.in_use);
    assert!(!is_in_use(&world));
    world.pass(HOUR);
    world.apply(Command::KeysUsed(vec!["KEY".into()])).unwrap();
    assert!(is_in_use(&world));
}

#[test]
fn an_overlap_is_whole_though_control_knows_the_gateways_time_only_roughly() {
    let mut world = World::new(3);
    world.pass(HOUR);
    let least_time = world.state.clock.least_time(&world.state.view).unwrap();
    world.apply(Command::ClockLag(world.now.since(least_time))).unwrap();
    // The steady clock misses this much, which is too little for the leader to log a new lag.
    world.now = world.now.plus(Duration::from_millis(900));
    rotate(&mut world, HOUR).unwrap();
    assert_eq!(world.state.view.succession_of("KEY").unwrap().ends_at, world.now.plus(HOUR));
}

#[test]
fn a_use_under_fast_clocks_before_a_rotation_is_no_use_in_its_overlap() {
    let mut world = World::new(3);
    let right = world.now;
    world.now = right.plus(HOUR * 24);
    world.apply(Command::KeysUsed(vec!["KEY".into()])).unwrap();
    world.now = right;
    rotate(&mut world, HOUR).unwrap();
    let uses = overlaps(&world.state, TENANT, world.now).map(|it| it.in_use);
    assert_eq!(Vec::from_iter(uses), [false]);
}

#[test]
fn an_outage_counts_once_towards_an_overlap_and_only_if_it_came_after_the_rotation() {
    let hour = Duration::from_hours(1);
    let mut world = World::new(3);
    let measure = |world: &mut World, hours: u32| {
        let least_time = Some(world.state.clock.steady_now().plus(hour * hours));
        (11..14).for_each(|id| assert!(world.renew_with(id, |it| it.least_time = least_time)));
    };
    [0, 5].into_iter().for_each(|hours| measure(&mut world, hours));
    rotate(&mut world, hour * 10).unwrap();
    for (hours, left) in [(5, 10), (8, 7), (8, 7), (2, 7)] {
        measure(&mut world, hours);
        let end = world.state.view.succession_of("KEY").unwrap().steady_end;
        assert_eq!(end.since(world.state.clock.steady_now()), hour * left);
    }
}
