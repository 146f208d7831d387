//! After a restore, a certificate claims only what is still known.

use std::time::Duration;

use keyfall_control::report::{certificate, find_key, keys};
use keyfall_control::state::{Command, FreshKey, KeyCommand, KeyOrder};
use keyfall_member::Memory;
use keyfall_proto::catalog::Span;
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{Destruction, NodeChange};
use keyfall_proto::view::NodeKind;
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, NodeId, Timestamp};

use super::recall::restore_and_start;
use super::registry::certify;
use crate::world::*;

pub const LEARNER: u32 = 4;

pub fn reprotect(world: &mut World) {
    world.pass(Duration::from_secs(1));
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
}

/// The catalog counts three exposed objects.
pub fn prove_and_count(world: &mut World) {
    world.report_keys(&KEY_NODES);
    world.report_clean(&world.live_storage());
    let mut found = finding(world.survey(), Span::everything());
    found.counts.exposed_versions = Some(3);
    world.apply(Command::Findings(vec![found])).unwrap();
}

pub fn start_learner(world: &mut World) {
    let request = Register { kind: NodeKind::KeyLearner, ..world.registration(LEARNER) };
    let outcome = world.apply(Command::Register(NodeId(LEARNER), request));
    let Ok(keyfall_control::state::Outcome::Registered(registered)) = outcome else { panic!() };
    world.disks.insert(LEARNER, registered.disk);
    world.report_keys(&[LEARNER]);
}

/// Each certificate's versions, its job, and the job whose list and count it has.
fn certificates(world: &World) -> Vec<(Vec<u32>, u64, Option<u64>)> {
    let all = world.state.evidence.destructions().values().map(|facts| {
        assert_eq!(facts.list.is_some(), facts.proof.counts.exposed_versions.is_some());
        let versions = facts.versions.iter().map(|version| version.0).collect();
        (versions, facts.job.0, facts.list.as_ref().map(|list| list.exposure.job.0))
    });
    all.collect()
}

#[test]
fn a_certificate_that_is_issued_again_has_its_own_job_and_no_other_jobs_list() {
    for restores in [1, 2] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        for _ in 0..2 {
            reprotect(&mut world);
            prove_and_count(&mut world);
        }
        (0..restores).for_each(|_| restore_and_start(&mut world, &backup));
        world.destroy(Destruction::At(Timestamp(0))).unwrap();
        prove_and_count(&mut world);
        assert_eq!(certificates(&world), [(vec![1], 1, None)]);
    }
}

#[test]
fn two_jobs_that_run_again_as_one_get_a_certificate_each() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    reprotect(&mut world);
    prove_and_count(&mut world);
    world.revoke();
    restore_and_start(&mut world, &backup);
    world.destroy(Destruction::At(Timestamp(0))).unwrap();
    prove_and_count(&mut world);
    assert_eq!(certificates(&world), [(vec![1], 1, None), (vec![2], 2, Some(2))]);
}

#[test]
fn a_job_that_an_old_view_does_not_name_gets_a_new_number_and_no_list() {
    for format in [FormatVersion::V4, FormatVersion::V5] {
        for jobs in [1, 2] {
            let mut world = World::in_format(3, u32::MAX, format);
            world.change_keys(order(), KeyOrder::Rotate).unwrap();
            let backup = world.state.clone().in_newest_format();
            for _ in 0..jobs {
                reprotect(&mut world);
                prove_and_count(&mut world);
            }
            restore_and_start(&mut world, &backup);
            prove_and_count(&mut world);
            let [(versions, job, list)] = &certificates(&world)[..] else { panic!() };
            assert_eq!(versions, &[1, 2]);
            match jobs {
                1 => assert_eq!((*job, *list), (1, Some(1))),
                _ => assert!(*job > 2 && list.is_none(), "job {job} has {list:?}"),
            }
        }
    }
}

#[test]
fn a_version_that_was_made_and_destroyed_since_the_backup_keeps_its_fingerprint_and_dates() {
    let mut world = World::new(3);
    let (backup, fingerprint) = (world.state.clone(), Fingerprint([2; 16]));
    let tenants = vec![(TENANT, Some(FreshKey { version: KeyVersion(2), fingerprint }))];
    world.apply(Command::ChangeKeys { order: order(), change: KeyOrder::Rotate, tenants }).unwrap();
    reprotect(&mut world);
    world.pass(Duration::from_secs(1));
    world.prove();
    let facts = |world: &World| {
        let key = find_key(&world.state, fingerprint).unwrap().key;
        (key.version, key.state, key.created_at, key.revoked_at, key.revoked_by, key.destroyed_at)
    };
    let before = facts(&world);
    for _ in 0..2 {
        restore_and_start(&mut world, &backup);
        assert_eq!(facts(&world), before);
        assert_eq!(keys(&world.state, TENANT).len(), 3);
        assert!(world.state.keys.has_destroyed(
            &world.state.view,
            TENANT,
            KeyVersion(2),
            fingerprint
        ));
    }
}

#[test]
fn a_destruction_that_the_backup_has_uncertified_gets_a_new_serial_whatever_the_date() {
    let mut world = World::new(3);
    world.reprotect();
    world.prove();
    let (backup, last) = (world.state.clone(), Memory::of(world.state.view.clone()));
    world.lose_control_at(&backup, Timestamp(0));
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    (11..14).for_each(|id| world.answer(id, last.clone()));
    (11..14).for_each(|id| _ = world.start(id));
    let again = certify(&mut world);
    assert!(again.serial > 1 << 20 && certificate(&world.state, 1).is_none());
    assert_eq!(world.state.evidence.serials_of(TENANT), [again.serial]);
}

#[test]
fn a_stand_in_since_the_backup_is_listed_or_the_certificate_says_that_it_may_be_missing() {
    for format in [FormatVersion::V5, FormatVersion::V6] {
        let mut world = World::in_format(3, u32::MAX, format);
        let (backup, own) = (world.state.clone().in_newest_format(), world.disks[&11]);
        world.wipe(11);
        world.refill(11);
        world.disks.insert(11, own);
        world.start(11);
        world.refill(11);
        restore_and_start(&mut world, &backup);
        let mut next = || {
            reprotect(&mut world);
            let certificate = certify(&mut world);
            (
                certificate.disks_outstanding.iter().any(|disk| disk.node == "node-11"),
                certificate.not_scanned.iter().any(|line| line.contains("may not be listed")),
            )
        };
        let is_known = format == FormatVersion::V6;
        assert_eq!(next(), (is_known, !is_known));
        assert_eq!(next(), (false, false), "the second key was made after the restore");
    }
}

#[test]
fn only_a_volume_that_is_known_to_be_the_same_is_called_erased_after_a_restore() {
    let (old, new) = (FormatVersion::V5, FormatVersion::V6);
    for (format, is_swapped) in [(new, false), (new, true), (old, true)] {
        let mut world = World::in_format(3, u32::MAX, format);
        start_learner(&mut world);
        world.kill(LEARNER);
        world.reprotect();
        let serial = certify(&mut world).serial;
        let backup = world.state.clone().in_newest_format();
        if is_swapped {
            world.apply(Command::Keys(KeyCommand::OtherKeysFolder(NodeId(LEARNER)))).unwrap();
        }
        restore_and_start(&mut world, &backup);
        start_learner(&mut world);
        assert_eq!(
            world.state.evidence.addenda_of(serial).is_empty(),
            is_swapped,
            "format {format}"
        );
    }
}

#[test]
fn a_learner_may_check_its_volumes_once_control_knows_that_it_was_not_evicted() {
    for is_evicted in [false, true] {
        let mut world = World::new(3);
        start_learner(&mut world);
        let backup = world.state.clone();
        if is_evicted {
            world.change_node(LEARNER, NodeChange::Evict).unwrap();
        }
        let last = Memory::of(world.state.view.clone());
        world.lose_control(&backup);
        assert!(!world.state.would_admit_key_node(NodeId(LEARNER)));
        (11..14).for_each(|id| world.answer(id, last.clone()));
        assert_eq!(world.state.would_admit_key_node(NodeId(LEARNER)), !is_evicted);
        assert!(!world.state.would_admit_key_node(NodeId(11)));
    }
}
