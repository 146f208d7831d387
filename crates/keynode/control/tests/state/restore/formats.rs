//! What an upgrade, and the restore of an older backup, carry into the newest format.

use std::time::Duration;

use keyfall_control::state::{Command, KeyOrder, RaiseFormat};
use keyfall_proto::operator::{Destruction, NodeChange, NodeState};
use keyfall_types::{FormatVersion, KeyVersion};

use super::evidence::{prove_and_count, reprotect};
use super::recall::restore_and_start;
use super::registry::certify;
use crate::world::*;

fn upgrade(world: &mut World, to: FormatVersion) {
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    world.apply(Command::RaiseFormat(RaiseFormat { to, readers })).unwrap();
}

fn has_list(world: &World, serial: u64) -> bool {
    world
        .state
        .evidence
        .exposure_list(&world.state.view, &world.state.keys, TENANT, Some(serial))
        .is_ok()
}

#[test]
fn a_restore_of_a_backup_of_format_4_keeps_the_last_jobs_list() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V4);
    reprotect(&mut world);
    prove_and_count(&mut world);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let backup = world.state.clone().in_newest_format();
    restore_and_start(&mut world, &backup);
    reprotect(&mut world);
    let job = world
        .state
        .evidence
        .exposure_list(&world.state.view, &world.state.keys, TENANT, Some(1))
        .unwrap()
        .exposure
        .job;
    assert!(world.state.view.keeps_list(TENANT, job));
}

#[test]
fn each_certificate_of_format_4_that_counted_the_newest_list_keeps_it() {
    for (is_widened, has_ended) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::in_format(3, u32::MAX, FormatVersion::V4);
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
        world.revoke();
        prove_and_count(&mut world);
        let (versions, when) = (vec![KeyVersion(1)], Destruction::Now);
        world.apply(Command::Destroy { order: order(), tenant: TENANT, versions, when }).unwrap();
        if is_widened {
            world.pass(Duration::from_secs(1));
            world.revoke();
            prove_and_count(&mut world);
        }
        if has_ended {
            world.destroy(Destruction::Now).unwrap();
        }
        upgrade(&mut world, FormatVersion::V5);
        assert!(!has_list(&world, 1), "a logged rise to format 5 does what it always did");
        upgrade(&mut world, FormatVersion::V6);
        assert_eq!((has_list(&world, 1), has_list(&world, 2)), (!is_widened, has_ended));
    }
}

#[test]
fn a_drain_in_format_4_outlasts_a_restore() {
    for is_in_backup in [false, true] {
        let mut world = World::in_format(4, u32::MAX, FormatVersion::V4);
        let mut backup = world.state.clone();
        world.change_node(14, NodeChange::Drain).unwrap();
        if is_in_backup {
            backup = world.state.clone();
        }
        world.finish_group_moves();
        restore_and_start(&mut world, &backup.in_newest_format());
        assert_eq!(world.info(14).state, NodeState::Draining);
    }
}

#[test]
fn former_disks_stay_in_doubt_only_if_control_was_lost_before_format_6() {
    for is_upgraded_first in [false, true] {
        let mut world = World::in_format(3, u32::MAX, FormatVersion::V5);
        let backup = world.state.clone();
        if !is_upgraded_first {
            restore_and_start(&mut world, &backup);
        }
        upgrade(&mut world, FormatVersion::V6);
        restore_and_start(&mut world, &backup.in_newest_format());
        reprotect(&mut world);
        let caveats = certify(&mut world).not_scanned;
        assert_eq!(caveats.iter().any(|it| it.contains("may not be listed")), !is_upgraded_first);
    }
}
