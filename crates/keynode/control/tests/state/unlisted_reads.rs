//! A certificate names each stretch in which the audit could not list reads.

use std::time::Duration;

use keyfall_control::state::{Command, KeyCommand};
use keyfall_proto::keys::AllowUnlistedReads;
use keyfall_types::{KeyVersion, Timestamp};

use crate::restore::recall::restore_and_start;
use crate::routine_jobs::finish;
use crate::world::{TENANT, World};

fn ask(world: &mut World, version: u32) -> bool {
    world.apply(Command::Keys(KeyCommand::UnlistedReads((TENANT, KeyVersion(version))))).is_ok()
}

fn stretches(world: &World) -> &[(Timestamp, Timestamp)] {
    &world.state.keys.tenants()[&TENANT].versions[&KeyVersion::FIRST].unlisted_reads
}

#[test]
fn every_leave_lies_in_one_of_a_few_stretches() {
    let mut world = World::new(3);
    world.revoke();
    assert!(!ask(&mut world, 2), "it is not revoked");
    let mut asked = Vec::new();
    for minutes in [0, 1, 2, 4, 5, 7, 60].repeat(10) {
        world.pass(Duration::from_mins(minutes));
        assert!(ask(&mut world, 1));
        asked.push((world.now, world.now.plus(AllowUnlistedReads::LASTS)));
    }
    let covers = |(from, to)| stretches(&world).iter().any(|it| it.0 <= from && to <= it.1);
    assert!(asked.into_iter().all(covers) && stretches(&world).len() == 8);
}

#[test]
fn the_audit_and_the_certificate_name_a_stretch_even_after_a_restore() {
    let mut world = World::new(3);
    let before_the_job = world.state.clone();
    world.revoke();
    let in_the_job = world.state.clone();
    world.pass(Duration::from_hours(1));
    let began = world.now.to_string();
    (0..3).for_each(|_| assert!(ask(&mut world, 1)));
    let entries = world.state.audit.unrecorded().iter().filter(|it| it.action == "unlisted-reads");
    assert_eq!(entries.count(), 1);
    let known = stretches(&world).to_vec();
    for backup in [in_the_job, before_the_job] {
        restore_and_start(&mut world, &backup);
        assert_eq!(stretches(&world), known);
    }
    let mut world = World::new(3);
    world.revoke();
    world.pass(Duration::from_hours(1));
    ask(&mut world, 1);
    let notes = finish(&mut world).not_scanned;
    assert!(notes.iter().any(|it| it.contains(&began) && it.contains("singly")), "{notes:?}");
}
