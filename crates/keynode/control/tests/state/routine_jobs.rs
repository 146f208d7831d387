//! A routine job lists no exposure, until a leak joins it.

use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{Command, KeyOrder};
use keyfall_member::Memory;
use keyfall_proto::certificate::Certificate;
use keyfall_proto::operator::{Destruction, Incident, Order, TenantChange};
use keyfall_types::{JobId, KeyVersion, Timestamp};

use crate::restore::recall::restore_and_start;
use crate::world::{TENANT, World, order};

pub fn rekey(world: &mut World) {
    world.change_keys(order(), KeyOrder::Rekey(())).unwrap();
}

fn is_routine(world: &World) -> bool {
    world.state.view.tenants[&TENANT].has_routine_job()
}

pub fn set_standing_order(world: &mut World, age: Duration) {
    let change = TenantChange::RekeyAfter(Some(age));
    world.apply(Command::ChangeTenants((order(), vec![TENANT], change))).unwrap();
}

pub fn is_due(world: &World) -> bool {
    let state = &world.state;
    state.keys.tenants_to_rekey(&state.view, &state.jobs, &state.backups, world.now) == [TENANT]
}

pub fn finish(world: &mut World) -> Certificate {
    world.destroy(Destruction::At(Timestamp(0))).unwrap();
    let revision = world.state.view.revision;
    world.apply(Command::Fenced { tenants: vec![TENANT], revision }).unwrap();
    world.prove();
    let serials = Vec::from_iter(world.state.evidence.uncertified().iter().copied());
    world.apply(Command::Certify { serials: serials.clone(), heads: Vec::new() }).unwrap();
    report::certificate(&world.state, *serials.last().unwrap()).unwrap()
}

#[test]
fn a_routine_job_keeps_the_last_leaks_list_and_the_next_leak_covers_what_it_rewrote() {
    let mut world = World::new(3);
    let exposure = |world: &World| world.state.view.exposure_to_note(TENANT).cloned();
    for _ in 0..2 {
        let before = exposure(&world);
        rekey(&mut world);
        let certificate = finish(&mut world);
        assert!(certificate.routine && certificate.verified.exposed_versions.is_none());
        assert_eq!(exposure(&world), before);
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        assert!(exposure(&world).unwrap().surely_includes(certificate.versions[0].version));
        assert!(!finish(&mut world).routine);
    }
}

#[test]
fn no_job_gets_the_list_of_another() {
    let list_of = |world: &World, job| {
        let (state, job) = (&world.state, Option::map(job, JobId));
        state
            .evidence
            .list_of_job(&state.view, &state.keys, TENANT, job)
            .map(|it| it.exposure.job.0)
    };
    for later in [KeyOrder::Rekey(()), KeyOrder::Prune(vec![KeyVersion(2)])] {
        let mut world = World::new(3);
        world.revoke();
        finish(&mut world);
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
        assert_eq!(list_of(&world, None), Ok(1));
        world.change_keys(order(), later).unwrap();
        for has_ended in [false, true] {
            if has_ended {
                finish(&mut world);
            }
            let refusal = list_of(&world, None).unwrap_err().to_string();
            assert!(refusal.contains("job 2 has no list") && refusal.contains("--job 1"));
            assert_eq!((list_of(&world, Some(1)), list_of(&world, Some(2)).ok()), (Ok(1), None));
        }
    }
}

#[test]
fn a_leak_of_any_version_makes_a_routine_job_a_real_one() {
    let [old, new] = [1, 2].map(|it| KeyOrder::Revoke(vec![KeyVersion(it)]));
    for leak in [old, new, KeyOrder::Reprotect { again: true }] {
        let mut world = World::new(3);
        rekey(&mut world);
        world.change_keys(order(), leak).unwrap();
        let tenant = &world.state.view.tenants[&TENANT];
        assert!(tenant.exposure.as_ref().unwrap().includes(KeyVersion::FIRST));
        assert_eq!(
            tenant.job.unwrap().deadline,
            world.now.plus(world.state.view.settings.job_deadline)
        );
        rekey(&mut world);
        assert!(!is_routine(&world) && !finish(&mut world).routine);
    }
}

#[test]
fn reads_count_from_the_report_of_a_leak_in_a_routine_job_whatever_follows() {
    const HOUR: Duration = Duration::from_hours(1);
    for (leaked_at, backup) in
        [None, Some(Timestamp(5))].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let mut world = World::new(3);
        let mut states = vec![world.state.clone()];
        rekey(&mut world);
        states.push(world.state.clone());
        world.pass(HOUR);
        let since = leaked_at.unwrap_or(world.now);
        let incident = Some(Incident { leaked_at, ..Incident::default() }.into());
        let leak = KeyOrder::Revoke(vec![KeyVersion::FIRST]);
        world.change_keys(Order { incident, ..order() }, leak).unwrap();
        world.pass(HOUR);
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        assert_eq!(world.state.keys.exposed_since(TENANT), since);
        restore_and_start(&mut world, &states[backup]);
        assert_eq!(world.state.keys.exposed_since(TENANT), since, "from backup {backup}");
    }
}

#[test]
fn a_restore_from_any_backup_knows_whether_the_job_is_routine() {
    for (has_leaked, backup) in [(false, 0), (false, 1), (true, 0), (true, 1), (true, 2)] {
        let mut world = World::new(3);
        let mut states = vec![world.state.clone()];
        rekey(&mut world);
        states.push(world.state.clone());
        if has_leaked {
            world.change_keys(order(), KeyOrder::Revoke(vec![KeyVersion::FIRST])).unwrap();
            states.push(world.state.clone());
        }
        let (last, nodes) = (world.state.view.clone(), world.live_storage());
        world.lose_control(&states[backup]);
        nodes.into_iter().for_each(|node| world.answer(node, Memory::of(last.clone())));
        assert_eq!(is_routine(&world), !has_leaked, "from backup {backup}");
        assert_eq!(world.state.keys.was_revoked_by_routine(TENANT, KeyVersion::FIRST), !has_leaked);
    }
}

#[test]
fn a_standing_order_goes_by_the_oldest_version_and_waits_for_an_open_job() {
    const DAY: Duration = Duration::from_hours(24);
    let mut world = World::new(3);
    set_standing_order(&mut world, DAY * 100);
    world.now = world.now.plus(DAY * 89);
    assert!(!is_due(&world));
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    world.now = world.now.plus(DAY * 11);
    assert!(is_due(&world));
    rekey(&mut world);
    assert!(!is_due(&world));
    finish(&mut world);
    assert!(!is_due(&world));
}

#[test]
fn no_job_displaces_the_certificate_of_a_leak() {
    let mut world = World::new(3);
    let run = |world: &mut World, change| {
        world.change_keys(order(), change).unwrap();
        finish(world)
    };
    let mut leaks = Vec::new();
    for turn in 0..330 {
        match turn % 3 {
            0 => leaks.push(run(&mut world, KeyOrder::Reprotect { again: true })),
            _ => assert!(run(&mut world, KeyOrder::Rekey(())).routine),
        }
        let kept = world.state.evidence.serials_of(TENANT).len();
        assert!(kept <= (leaks.len() + 1).max(100), "{kept} beside {} leaks", leaks.len());
    }
    for leak in &leaks {
        assert_eq!(report::certificate(&world.state, leak.serial).as_ref(), Some(leak));
    }
    let newest = run(&mut world, KeyOrder::Reprotect { again: true });
    assert_eq!(newest.nodes.len(), 3, "it displaces the last routine one");
    let summed = run(&mut world, KeyOrder::Reprotect { again: true });
    let sums = Vec::from_iter(summed.nodes.iter().map(|it| (&*it.node, it.disks)));
    assert_eq!((sums, summed.rewritten), (vec![("all nodes", Some(3))], newest.rewritten));
}

#[test]
fn status_names_a_tenant_whose_key_has_passed_its_standing_orders_age() {
    let (mut world, hour) = (World::new(3), Duration::from_hours(1));
    let is_named = |world: &World| {
        world.reporter().cluster_status().problems.iter().any(|it| it.kind == "rekey-overdue")
    };
    set_standing_order(&mut world, hour);
    world.pass(hour * 19 / 20);
    assert!(!is_named(&world));
    rekey(&mut world);
    world.pass(hour / 10);
    assert!(is_named(&world), "its job has not ended");
}
