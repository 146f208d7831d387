use std::time::Duration;

use keyfall_control::state::{Command, DeletionStep, FreshKey, KeyCommand, KeyOrder, NewTenant};
use keyfall_proto::catalog::Span;
use keyfall_proto::control::ControlError;
use keyfall_proto::operator::{
    Administer, Administration, BackupStep, Destruction, NodeChange, RecordBackup, Steer,
};
use keyfall_proto::settings::SettingsChange;
use keyfall_proto::view::KeyState::{Active, Destroyed, Retired, Revoked};
use keyfall_types::{Fingerprint, KeyVersion, NodeId, TenantId};

use crate::world::{KEY_NODES, TENANT, World, finding, order};

#[test]
fn rotation_retires_and_revocation_keeps_what_it_does_not_name() {
    let mut world = World::new(3);
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    assert_eq!(world.key_states(), [Retired, Active]);
    assert!(world.state.jobs.is_empty());
    for _ in 0..2 {
        world.change_keys(order(), KeyOrder::Revoke(vec![KeyVersion(1)])).unwrap();
        assert_eq!(world.key_states(), [Revoked, Retired, Active]);
    }
    assert!(world.change_keys(order(), KeyOrder::Revoke(vec![KeyVersion(9)])).is_err());
    world.reprotect();
    assert_eq!(world.key_states(), [Revoked, Revoked, Revoked, Active]);
}

#[test]
fn a_retried_order_acts_once() {
    for change in
        [KeyOrder::Rotate, KeyOrder::Revoke(Vec::new()), KeyOrder::Reprotect { again: true }]
    {
        let (mut world, order) = (World::new(3), order());
        world.change_keys(order.clone(), change.clone()).unwrap();
        world.change_keys(order, change).unwrap();
        assert_eq!(world.key_states().len(), 2);
    }
}

#[test]
fn a_late_copy_of_an_order_does_not_undo_a_later_order() {
    let mut world = World::new(4);
    world.revoke();
    let node = |change| Command::ChangeNode { order: order(), node: NodeId(11), change };
    let steer = |steer| Command::Steer { order: order(), tenants: vec![TENANT], steer };
    let destroy =
        |when| Command::Destroy { order: order(), tenant: TENANT, versions: Vec::new(), when };
    for (first, second) in [
        (node(NodeChange::Drain), node(NodeChange::Resume)),
        (steer(Steer::Pause), steer(Steer::Resume)),
        (destroy(Destruction::At(world.now)), destroy(Destruction::Cancel)),
    ] {
        world.apply(first.clone()).unwrap();
        world.apply(second).unwrap();
        let before = world.state.clone();
        world.apply(first.clone()).unwrap();
        assert!(world.state == before, "{first:?} was obeyed again");
    }
}

#[test]
fn a_reprotection_in_a_log_of_the_first_release_joins_any_earlier_job() {
    let mut world = World::in_format(3, 3, keyfall_types::FormatVersion::V1);
    world.revoke();
    world.reprotect();
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.prove();
    world.reprotect();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    assert_eq!(world.key_states(), [Destroyed, Revoked, Active]);
}

#[test]
fn rule_5_a_key_prepared_for_another_version_is_never_used() {
    let mut world = World::new(3);
    world.revoke();
    let stale = FreshKey { version: KeyVersion(2), fingerprint: Fingerprint([9; 16]) };
    let (before, tenants) = (world.state.clone(), vec![(TENANT, Some(stale))]);
    assert!(
        world
            .apply(Command::ChangeKeys { order: order(), change: KeyOrder::Rotate, tenants })
            .is_err()
    );
    assert_eq!(world.state, before);
}

#[test]
fn revoking_an_access_key_is_safe_to_repeat_but_a_wrong_name_is_an_error() {
    let mut world = World::new(3);
    let mut revoke = |id: &str| {
        world.apply(Command::RevokeAccessKey {
            order: order(),
            tenant: TENANT,
            access_key: id.into(),
        })
    };
    assert!(matches!(revoke("KYE"), Err(ControlError::NotFound(_))));
    assert!(revoke("KEY").is_ok() && revoke("KEY").is_ok());
    assert!(world.state.view.access_keys.is_empty());
}

#[test]
fn tenant_names_that_could_forge_a_log_line_or_an_option_or_a_path_are_refused() {
    let state = World::new(3).state;
    for name in ["", "a\nb", "--all", ".", "..", &"x".repeat(129)] {
        assert!(state.new_tenant_names(&[name.into()]).is_err(), "{name:?}");
    }
    assert_eq!(state.new_tenant_names(&["acme".into(), "<b>é".into()]).unwrap().len(), 1);
}

#[test]
fn no_new_tenant_takes_anothers_lasting_name() {
    let state = World::new(3).state;
    assert!(
        state.new_tenant_names(&[state.keys.lasting_name(&state.view, TENANT).unwrap()]).is_err()
    );
}

#[test]
fn a_late_copy_of_a_reprotection_orders_no_destruction() {
    for format in [keyfall_types::FormatVersion::V4, keyfall_types::FormatVersion::NEWEST] {
        let (mut world, first) = (World::in_format(3, u32::MAX, format), order());
        world.change_keys(first.clone(), KeyOrder::Reprotect { again: true }).unwrap();
        world.destroy(Destruction::Cancel).unwrap();
        world.revoke();
        world.change_keys(first, KeyOrder::Reprotect { again: true }).unwrap();
        world.prove();
        assert_eq!(world.key_states(), [Revoked, Revoked, Active]);
    }
}

#[test]
fn an_access_key_id_that_was_made_again_can_be_revoked_again() {
    let mut world = World::new(3);
    let (tenant, access_key) = (TENANT, String::from("KEY"));
    let revoke =
        Command::RevokeAccessKey { order: order(), tenant, access_key: access_key.clone() };
    let rights = world.state.view.access_keys["KEY"].rights.clone();
    let add = Command::AddAccessKey { order: order(), tenant, access_key, rights, salt: [1; 16] };
    for command in [revoke.clone(), add, revoke] {
        world.apply(command).unwrap();
    }
    assert!(world.state.view.access_keys.is_empty());
}

#[test]
fn a_deletion_that_meets_a_lock_keeps_every_key_whatever_arrives_late() {
    let mut world = World::new(3);
    let begin = Command::DeleteTenant(DeletionStep::Begin(order(), TENANT));
    let late_report = Command::DeleteTenant(DeletionStep::Emptied(TENANT));
    for command in
        [begin.clone(), Command::DeleteTenant(DeletionStep::Cancel(TENANT)), begin, late_report]
    {
        world.apply(command).unwrap();
    }
    assert_eq!(world.state.view.tenants[&TENANT].deletion, None);
    assert_eq!(world.key_states(), [Active]);
}

#[test]
fn a_deleted_tenants_keys_go_only_on_proof_but_before_any_scheduled_time() {
    let mut world = World::new(3);
    world.revoke();
    world.destroy(Destruction::At(keyfall_types::Timestamp(u64::MAX))).unwrap();
    world.prove();
    for step in [DeletionStep::Begin(order(), TENANT), DeletionStep::Emptied(TENANT)] {
        world.apply(Command::DeleteTenant(step)).unwrap();
    }
    assert_eq!(world.key_states(), [Revoked, Revoked]);
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Destroyed]);
}

#[test]
fn a_repeat_means_the_tenant_that_it_first_meant_though_another_has_the_name() {
    let mut world = World::new(3);
    let (rotate, delete) = (order(), order());
    world.change_keys(rotate.clone(), KeyOrder::Rotate).unwrap();
    for step in [DeletionStep::Begin(delete.clone(), TENANT), DeletionStep::Emptied(TENANT)] {
        world.apply(Command::DeleteTenant(step)).unwrap();
    }
    world.prove();
    world.report_keys(&KEY_NODES);
    let serials = world.state.evidence.uncertified().iter().copied().collect();
    world.apply(Command::Certify { serials, heads: Vec::new() }).unwrap();
    let (id, name, access_key) = (TenantId(99), "acme".into(), "OTHER".into());
    let tenants = vec![NewTenant {
        id,
        name,
        fingerprint: Fingerprint::default(),
        access_key,
        salt: [0; 16],
    }];
    world.apply(Command::CreateTenants { order: order(), credential_key: None, tenants }).unwrap();
    let meant = [rotate, delete, order()].map(|order| world.state.tenant_meant(&order, "acme"));
    assert_eq!(meant, [Ok(TENANT), Ok(TENANT), Ok(id)]);
}

#[test]
fn a_repeat_is_known_though_it_finds_other_tenants_or_other_lost_disks() {
    let (mut world, pause, order) = (World::new(3), order(), order());
    let steer = |tenants| Command::Steer { order: pause.clone(), tenants, steer: Steer::Pause };
    let give_up = |node| {
        let change =
            Administration::GiveUpDisks { nodes: vec![NodeId(node)], detail: String::new() };
        Command::Administer(Administer { order: order.clone(), change })
    };
    for (first, repeat) in [(steer(Vec::new()), steer(vec![TENANT])), (give_up(11), give_up(12))] {
        assert!(!world.state.orders.has_obeyed(&world.state.view, &first));
        world.apply(first).unwrap();
        assert!(world.state.orders.has_obeyed(&world.state.view, &repeat));
    }
}

#[test]
fn a_repeated_end_of_a_backup_does_not_undo_a_later_beginning() {
    for finishes in [false, true] {
        let mut world = World::new(3);
        let revision = world.state.view.revision;
        let [begin, end] = [
            BackupStep::Begin,
            if finishes { BackupStep::Finish(revision) } else { BackupStep::Forget },
        ]
        .map(|step| RecordBackup {
            order: order(),
            place: "key-1:/backup".into(),
            step,
            key: None,
        });
        for (round, step) in [&begin, &end, &begin, &end].into_iter().enumerate() {
            let mut step = step.clone();
            step.order.token_hash = Some(round.to_string());
            world.apply(Command::Keys(KeyCommand::Backup(step))).unwrap();
        }
        let mut reopened = world.state.clone();
        reopened.backups.reopen_backups();
        assert!(
            world.state.backups.backup_infos(&world.state.keys,).len() == 1
                && reopened == world.state,
            "{finishes}"
        );
    }
}

fn prune(world: &mut World, versions: &[u32]) {
    let versions = versions.iter().copied().map(KeyVersion).collect();
    world.change_keys(order(), KeyOrder::Prune(versions)).unwrap();
}

#[test]
fn a_prune_is_one_order_that_takes_only_retired_versions_and_skips_an_open_job() {
    let mut world = World::new(3);
    for _ in 0..2 {
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
    }
    prune(&mut world, &[]);
    prune(&mut world, &[3]);
    assert_eq!(world.key_states(), [Retired, Retired, Active]);
    prune(&mut world, &[1, 3]);
    prune(&mut world, &[2]);
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Retired, Retired, Active]);

    prune(&mut world, &[2]);
    world.destroy(Destruction::Cancel).unwrap();
    prune(&mut world, &[2]);
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Revoked, Retired, Retired, Active]);
}

#[test]
fn a_prune_keeps_a_leaks_list_and_its_certificate_does_not_count_that() {
    let mut world = World::new(3);
    let counted_by_job = |world: &mut World| {
        world.report_keys(&KEY_NODES);
        world.report_clean(&world.live_storage());
        let mut found = finding(world.survey(), Span::everything());
        found.counts.exposed_versions = Some(3);
        world.apply(Command::Findings(vec![found])).unwrap();
        assert!(world.state.jobs.is_empty());
        world.state.evidence.destructions().get_max().unwrap().1.proof.counts.exposed_versions
    };
    world.reprotect();
    assert_eq!(counted_by_job(&mut world), Some(3));
    let list = world.state.view.tenants[&TENANT].exposure.clone();
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    prune(&mut world, &[2]);
    assert_eq!(counted_by_job(&mut world), None);
    assert_eq!(world.state.view.tenants[&TENANT].exposure, list);

    // A leak during a prune has a list of its own.
    prune(&mut world, &[3]);
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    assert!(world.state.view.tenants[&TENANT].exposure.as_ref().unwrap().includes(KeyVersion(5)));
    assert_eq!(counted_by_job(&mut world), Some(3));
}

#[test]
fn a_second_leak_gets_a_deadline_of_its_own() {
    let mut world = World::new(3);
    let hour = Duration::from_hours(1);
    let deadline = |world: &World| world.state.view.tenants[&TENANT].job.unwrap().deadline;
    world.revoke();
    world.pass(7 * hour);
    world.revoke();
    assert_eq!(deadline(&world), world.now.plus(6 * hour));
    let change = SettingsChange { job_deadline: Some(hour), ..SettingsChange::default() };
    let change = Administration::Settings(change);
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
    assert_eq!(deadline(&world), world.now.plus(hour));
}

#[test]
fn no_earlier_revocation_under_a_clock_that_was_ahead_sets_a_deadline() {
    for has_ended in [true, false] {
        let (mut world, hour) = (World::new(3), Duration::from_hours(1));
        let now = world.now;
        world.now = now.plus(720 * hour);
        world.reprotect();
        if has_ended {
            world.prove();
        }
        world.now = now;
        world.revoke();
        world.pass(hour / 2);
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
        let change = SettingsChange { job_deadline: Some(hour), ..SettingsChange::default() };
        let change = Administration::Settings(change);
        world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
        assert_eq!(world.state.view.tenants[&TENANT].job.unwrap().deadline, now.plus(hour));
    }
}

#[test]
fn a_late_copy_of_a_refused_destruction_does_not_undo_a_later_order() {
    for is_put_off in [true, false] {
        let mut world = World::new(3);
        world.revoke();
        let (versions, when) = (vec![KeyVersion(1)], Destruction::Now);
        let refused = Command::Destroy { order: order(), tenant: TENANT, versions, when };
        world.apply(refused.clone()).unwrap_err();
        if is_put_off {
            world.destroy(Destruction::At(world.now.plus(Duration::from_hours(24)))).unwrap();
        }
        world.prove();
        assert_eq!(world.apply(refused).is_err(), is_put_off);
        assert_eq!(world.key_states(), [if is_put_off { Revoked } else { Destroyed }, Active]);
    }
}
