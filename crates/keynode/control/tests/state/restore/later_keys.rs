//! What a restored control says of the keys that were made or revoked after its backup.

use std::time::Duration;

use keyfall_control::state::{Command, KeyOrder};
use keyfall_types::{FormatVersion, KeyVersion, NodeId, Start};

use super::recall::restore_and_start;
use crate::world::*;

fn reprotect(world: &mut World) {
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
}

/// What the list says of each version's objects: not listed, or whether they are certain.
fn listing(world: &World) -> Vec<Option<bool>> {
    let tenant = &world.state.view.tenants[&TENANT];
    let exposure = tenant.exposure.as_ref().unwrap();
    let of = |version| exposure.includes(version).then(|| exposure.surely_includes(version));
    (1..tenant.active.0).map(KeyVersion).map(of).collect()
}

#[test]
fn exposure_lists_what_a_lost_controls_jobs_may_have_moved_to_the_leaked_version() {
    let (maybe, surely) = (Some(false), Some(true));
    for (jobs, leaked, listed) in [
        (1, vec![2], vec![maybe, surely, None]),
        (2, vec![3], vec![maybe, maybe, surely, None]),
        (2, vec![4], vec![maybe, maybe, None, surely]),
        (2, vec![3, 4], vec![surely; 4]),
    ] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        for _ in 0..jobs {
            reprotect(&mut world);
            world.prove();
        }
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
        restore_and_start(&mut world, &backup);
        world.prove();
        let versions = leaked.iter().copied().map(KeyVersion).collect();
        world.change_keys(order(), KeyOrder::Revoke(versions)).unwrap();
        assert_eq!(listing(&world), listed, "{jobs} jobs, then {leaked:?} leaked");
    }
}

#[test]
fn the_certificate_of_a_key_from_after_the_backup_names_the_voters_lost_disks() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    reprotect(&mut world);
    world.prove();
    restore_and_start(&mut world, &backup);
    world.prove();
    let mut named_for_next_key = || {
        reprotect(&mut world);
        world.prove();
        world.state.evidence.destructions().get_max().unwrap().1.disks_replaced.clone()
    };
    assert_eq!(named_for_next_key(), [1, 2, 3].map(NodeId));
    assert_eq!(named_for_next_key(), []);
}

#[test]
fn a_lost_access_key_whose_id_was_made_again_is_revoked() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    world.add_access_key(TENANT, "LATER").unwrap();
    restore_and_start(&mut world, &backup);
    assert!(world.state.access.has_ended_access_key(&world.state.view, TENANT, "LATER"));
    world.add_access_key(TENANT, "LATER").unwrap();
    let access_key = "LATER".into();
    world.apply(Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key }).unwrap();
    assert_eq!(Vec::from_iter(world.state.view.access_keys.keys()), ["KEY"]);
    assert!(world.state.view.restoration.lost_access_keys.is_empty());
}

#[test]
fn a_node_that_starts_once_a_restored_control_serves_does_not_move_its_steady_clock() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    restore_and_start(&mut world, &backup);
    let before = world.state.clock.steady_now();
    world.state.resume_clock(Start(0), before.plus(Duration::from_hours(1)));
    assert_eq!(world.state.clock.steady_now(), before);
}

#[test]
fn a_disk_that_registered_before_format_4_brings_its_clock_though_it_notes_no_era() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V3);
    world.restore(&world.state.clone());
    let era = world.start(11).disk.era;
    let mut backup = world.state.clone();
    backup.view.format = FormatVersion::V4;
    world.lose_control(&backup);
    let reading = world.state.clock.steady_now().plus(Duration::from_hours(1));
    world.state.resume_clock(era, reading);
    assert_eq!((era, world.state.clock.steady_now()), (Start(0), reading));
}

#[test]
fn a_restore_lists_each_of_three_hundred_versions_that_were_destroyed_since() {
    use keyfall_proto::operator::BackupStep::{Begin, Finish};
    let mut world = World::new(3);
    for step in [Begin, Finish(world.state.view.revision)] {
        world.state.note_own_backup("vault", step, Default::default()).unwrap();
    }
    world.copy = world.state.view.clone();
    let backup = world.state.clone();
    for _ in 0..300 {
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
    }
    world.reprotect();
    world.prove();
    let mut past_keys = keyfall_member::PastKeys::default();
    past_keys.follow(&world.state.view);
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    past_keys.follow(&world.state.view);
    let last = keyfall_member::Memory::of(world.state.view.clone());
    world.lose_control(&backup);
    // The disk that is heard first was away meanwhile.
    world.answer(11, last.clone());
    let whole = keyfall_member::Memory { past_keys, ..last };
    [12, 13].into_iter().for_each(|id| world.answer(id, whole.clone()));
    let is_listed = |it| world.state.keys.tenants()[&TENANT].versions.contains_key(&KeyVersion(it));
    assert!((1..=300).all(is_listed));
}
