//! A sweep's wait for a backup of its new key, and the keys that no backup got.

use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{CLUSTER_ACTOR, Command, KeyCommand, KeyOrder};
use keyfall_member::Memory;
use keyfall_proto::control::{
    IsAllRewritten, KeyGaps, KeyReport, NodeLoad, SurveyCounts, SweepProgress,
};
use keyfall_proto::operator::{
    BackupHealth, BackupStep, KeptBackup, NodeChange, Order, RecordBackup, Steer,
};
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::KeyState::{Active, Destroyed, Retired, Revoked};
use keyfall_types::{FormatVersion, KeyVersion, NodeId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::routine_jobs::{is_due, rekey, set_standing_order};
use crate::world::{KEY_NODES, TENANT, World, order};

fn take(world: &mut World, order: Order, step: BackupStep) {
    let place = format!("{}:/backup", world.state.view.nodes[&NodeId(2)].name);
    let record = RecordBackup { order, place, step, key: None };
    world.apply(Command::Keys(KeyCommand::Backup(record))).unwrap();
}

fn by_voter(world: &mut World, step: BackupStep) {
    take(world, Order::by(format!("key:{}", world.state.view.nodes[&NodeId(2)].name)), step);
}

fn back_up_by_hand(world: &mut World) {
    take(world, order(), BackupStep::Begin);
    take(world, order(), BackupStep::Finish(world.state.view.revision));
}

fn in_format_7() -> World {
    World::in_format(3, 3, FormatVersion::V7)
}

fn is_held(world: &World) -> bool {
    world.state.view.tenants[&TENANT].pace().paused
}

fn steer(world: &mut World, steer: Steer) {
    world.apply(Command::Steer { order: order(), tenants: vec![TENANT], steer }).unwrap();
}

fn blockers(world: &World) -> Vec<String> {
    Vec::from_iter(world.reporter().destruction_blockers(TENANT).into_iter().map(|it| it.kind))
}

/// The promise, beside a model of which version the backup has and which an admin has let go.
#[test]
fn once_there_is_a_backup_no_sweep_runs_under_a_key_that_it_lacks_unless_an_admin_says_so() {
    for seed in 0..300 {
        let (mut rng, mut world) = (StdRng::seed_from_u64(seed), World::new(3));
        let (mut begun, mut saved, mut waived) = (None, None, None);
        for round in 0..25 {
            let active = world.state.view.tenants[&TENANT].active;
            match rng.random_range(0..12) {
                0 | 1 => {
                    by_voter(&mut world, BackupStep::Begin);
                    begun = Some((world.state.view.revision, active));
                }
                2 | 3 => {
                    let Some((revision, version)) = begun.take() else { continue };
                    by_voter(&mut world, BackupStep::Finish(revision));
                    // An admin's word from before any backup was of no risk.
                    waived = waived.filter(|_| saved.is_some());
                    saved = Some(version);
                }
                4 if saved.is_some() => by_voter(&mut world, BackupStep::Keep(rng.random())),
                5 => {
                    world.kill(2);
                    assert_promise(&world, saved, waived, (seed, round));
                    world.start(2);
                }
                6 => world.revoke(),
                7 => _ = world.change_keys(order(), KeyOrder::Rekey(())),
                8 => _ = world.change_keys(order(), KeyOrder::Rotate),
                9 => _ = world.change_keys(order(), KeyOrder::Reprotect { again: true }),
                10 => {
                    steer(&mut world, Steer::WithoutBackup(()));
                    waived = Some(active);
                }
                _ => steer(&mut world, Steer::Resume),
            }
            assert_promise(&world, saved, waived, (seed, round));
        }
    }
}

fn assert_promise(
    world: &World,
    saved: Option<KeyVersion>,
    waived: Option<KeyVersion>,
    at: (u64, u32),
) {
    let tenant = &world.state.view.tenants[&TENANT];
    let must_wait = tenant.job.is_some()
        && saved.is_some_and(|it| it != tenant.active)
        && waived != Some(tenant.active);
    assert_eq!(is_held(world), must_wait, "at {at:?}");
}

#[test]
fn a_job_that_a_restore_recalls_waits_unless_the_lost_control_had_let_it_go() {
    for (is_waived, has_view) in [(false, true), (true, true), (true, false)] {
        let mut world = with_automatic_backup(World::new(3), false);
        let backup = world.state.clone();
        world.revoke();
        if is_waived {
            steer(&mut world, Steer::WithoutBackup(()));
        }
        let mut memory = Memory::of(world.state.view.clone());
        memory.view.take_if(|_| !has_view);
        world.lose_control(&backup);
        (11..14).for_each(|id| world.answer(id, memory.clone()));
        assert_eq!(world.key_states(), [Revoked, Active]);
        assert_eq!(is_held(&world), !(is_waived && has_view));
    }
}

#[test]
fn a_job_beside_failing_or_slow_backups_says_at_once_what_it_waits_for() {
    let cases = [
        (BackupHealth::Working, None),
        (BackupHealth::Slow, Some("backup-slow")),
        (BackupHealth::Failing("full".into()), Some("backup-needed")),
    ];
    for (health, kind) in cases {
        let fails = matches!(health, BackupHealth::Failing(_));
        let mut world = with_automatic_backup(World::new(3), !fails);
        world.reprotect();
        assert_eq!(report::key_change(&world.state, &order(), TENANT).needs_backup, fails);
        let mut reporter = world.reporter();
        let sweep =
            NodeLoad { sweeps: vec![(TENANT, SweepProgress::default())], ..Default::default() };
        let kept = NodeLoad {
            backup: Some(KeptBackup { place: "node-2:/backup".into(), health }),
            ..Default::default()
        };
        reporter.loads = [(NodeId(11), sweep.into()), (NodeId(2), kept.into())].into();
        assert_eq!(reporter.destruction_blockers(TENANT)[0].kind, kind.unwrap_or("sweeping"));
        let problems = reporter.cluster_status().problems;
        assert_eq!(problems.iter().any(|it| it.kind == "backup-needed"), kind.is_some());
    }
}

#[test]
fn in_format_7_a_sweep_is_held_only_while_a_working_voters_backup_lacks_its_key() {
    let finish: fn(&mut World) = |it| by_voter(it, BackupStep::Finish(it.state.view.revision));
    let sicken: fn(&mut World) = |it| {
        let troubles = [(Work::Peers, "it takes no calls".into())].into();
        it.stand(2, Standing { troubles, ..Default::default() });
    };
    let ends = [finish, |it| by_voter(it, BackupStep::Keep(false)), |it| it.kill(2), sicken];
    for end in ends {
        let mut world = in_format_7();
        by_voter(&mut world, BackupStep::Begin);
        finish(&mut world);
        world.revoke();
        assert!(!is_held(&world), "that voter has not said that its backup works");
        let before = world.state.view.revision;
        by_voter(&mut world, BackupStep::Keep(true));
        world.revoke();
        by_voter(&mut world, BackupStep::Finish(before));
        assert!(is_held(&world));
        end(&mut world);
        assert!(!is_held(&world));
    }
}

fn with_automatic_backup(mut world: World, works: bool) -> World {
    by_voter(&mut world, BackupStep::Begin);
    let revision = world.state.view.revision;
    by_voter(&mut world, BackupStep::Finish(revision));
    by_voter(&mut world, BackupStep::Keep(works));
    world
}

fn sweeps_without_backup(world: &World) -> usize {
    world.state.audit.unrecorded().iter().filter(|it| it.action == "sweep-without-backup").count()
}

#[test]
fn a_job_that_begins_while_every_backup_fails_is_audited_from_format_7() {
    for (format, entries) in [(FormatVersion::V6, 0), (FormatVersion::V7, 1)] {
        let mut world = with_automatic_backup(World::in_format(3, 3, format), false);
        world.reprotect();
        assert_eq!((is_held(&world), sweeps_without_backup(&world)), (false, entries));
    }
}

#[test]
fn in_format_7_a_routine_job_waits_for_a_failing_backup_until_an_operator_or_a_leak_ends_that() {
    let waive: fn(&mut World) = |it| steer(it, Steer::WithoutBackup(()));
    let leak = |it: &mut World| {
        it.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    };
    for (end, entries) in [(waive, 1), (leak, 1), (back_up_by_hand, 0)] {
        for works_at_first in [false, true] {
            let mut world = with_automatic_backup(in_format_7(), works_at_first);
            rekey(&mut world);
            by_voter(&mut world, BackupStep::Keep(false));
            assert!(is_held(&world));
            assert!(report::key_change(&world.state, &order(), TENANT).needs_backup);
            end(&mut world);
            assert_eq!((is_held(&world), sweeps_without_backup(&world)), (false, entries));
        }
    }
}

#[test]
fn in_format_7_a_leak_that_a_restore_recalls_ends_a_routine_jobs_wait_for_a_failing_backup() {
    let mut world = with_automatic_backup(in_format_7(), false);
    rekey(&mut world);
    let backup = world.state.clone();
    assert!(is_held(&world));
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    let last = world.state.view.clone();
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    assert!(!is_held(&world));
}

#[test]
fn a_standing_order_begins_no_job_while_every_backup_fails() {
    let mut world = with_automatic_backup(World::new(3), false);
    set_standing_order(&mut world, Duration::from_secs(1));
    world.pass(Duration::from_secs(1));
    assert!(!is_due(&world));
    by_voter(&mut world, BackupStep::Keep(true));
    assert!(is_due(&world));
}

#[test]
fn a_sweep_is_held_until_a_backup_by_hand_has_its_key_or_the_operator_does_without() {
    let ends: [fn(&mut World); 4] = [
        back_up_by_hand,
        |it| take(it, order(), BackupStep::FinishWithoutLostKeys(it.state.view.revision)),
        |it| steer(it, Steer::WithoutBackup(())),
        |it| take(it, order(), BackupStep::Forget),
    ];
    for end in ends {
        let mut world = World::new(3);
        take(&mut world, order(), BackupStep::Begin);
        world.revoke();
        assert!(!is_held(&world), "there is no backup to keep useful");
        back_up_by_hand(&mut world);
        let before = world.state.view.revision;
        world.revoke();
        take(&mut world, order(), BackupStep::Finish(before));
        steer(&mut world, Steer::Resume);
        world.kill(2);
        assert!(is_held(&world));
        end(&mut world);
        assert!(!is_held(&world));
    }
}

#[test]
fn a_backup_that_lacks_a_lost_key_does_not_pass_for_whole() {
    let mut world = World::new(3);
    take(&mut world, order(), BackupStep::Begin);
    let revision = world.state.view.revision;
    take(&mut world, order(), BackupStep::FinishWithoutLostKeys(revision));
    assert!(
        world.state.backups.backup_infos(&world.state.keys,)[0].lacks_keys
            && world.state.backups.has_keys_without_backup(&world.state.keys,)
    );
}

#[test]
fn a_backup_that_its_voter_has_left_to_the_operator_holds_sweeps() {
    let mut world = World::new(3);
    by_voter(&mut world, BackupStep::Begin);
    back_up_by_hand(&mut world);
    by_voter(&mut world, BackupStep::LeaveToOperator(()));
    world.revoke();
    assert!(is_held(&world));
}

#[test]
fn a_backup_by_hand_from_format_6_holds_sweeps_once_the_format_has_risen() {
    let mut world = World::in_format(3, 3, FormatVersion::V6);
    back_up_by_hand(&mut world);
    world.revoke();
    assert!(!is_held(&world));
    world.raise_to_newest_format();
    world.revoke();
    assert!(is_held(&world));
}

#[test]
fn a_backup_is_asked_for_only_where_something_is_left_to_rewrite() {
    let mut world = World::new(3);
    back_up_by_hand(&mut world);
    world.revoke();
    assert!(blockers(&world).iter().all(|kind| kind == "sweeping"));
    let mut reporter = world.reporter();
    let load = NodeLoad { sweeps: vec![(TENANT, SweepProgress::default())], ..Default::default() };
    reporter.loads = [(NodeId(11), load.into())].into();
    assert_eq!(reporter.destruction_blockers(TENANT)[0].kind, "backup-needed");
}

/// Each move seals a copy under the new key, so three of one group leave none that a backup opens.
#[test]
fn no_group_leaves_a_sound_node_while_a_sweep_waits_for_a_backup() {
    let mut world = World::new(6);
    world.finish_group_moves();
    back_up_by_hand(&mut world);
    world.revoke();
    world.change_node(11, NodeChange::Drain).unwrap();
    assert_eq!(world.finish_group_moves(), 0);
    assert_eq!(world.reporter().departure_blockers(NodeId(11))[0].kind, "backup-needed");
    back_up_by_hand(&mut world);
    assert!(world.finish_group_moves() > 0);
}

#[test]
fn an_eviction_waits_for_no_backup() {
    let mut world = World::new(6);
    world.finish_group_moves();
    back_up_by_hand(&mut world);
    world.revoke();
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_group_moves();
    let has_groups = world.state.view.groups.values().any(|it| it.has_member(NodeId(11)));
    assert!(is_held(&world) && !has_groups);
}

#[test]
fn a_third_eviction_of_a_sound_node_waits_for_the_backup() {
    let mut world = World::new(8);
    world.finish_group_moves();
    world.change_node(18, NodeChange::Evict).unwrap();
    world.finish_departures();
    back_up_by_hand(&mut world);
    world.revoke();
    let waits =
        |world: &World, id| world.reporter().eviction_that_needs_backup(NodeId(id)).is_some();
    for id in [11, 12] {
        assert!(!waits(&world, id));
        world.change_node(id, NodeChange::Evict).unwrap();
        world.finish_departures();
    }
    world.kill(14);
    assert!(waits(&world, 13) && !waits(&world, 14) && !waits(&world, 12));
    back_up_by_hand(&mut world);
    assert!(!waits(&world, 13));
}

#[test]
fn a_dry_run_foresees_the_wait_for_a_backup_by_hand() {
    let foresees = |world: &World, chunks| {
        let data = SurveyCounts { chunks, ..Default::default() };
        let report = world.reporter().dry_run(TENANT, (data, true), Vec::new());
        report.blockers.iter().any(|it| it.kind == "backup-needed")
    };
    let mut world = World::new(3);
    assert!(!foresees(&world, 1));
    back_up_by_hand(&mut world);
    assert!(foresees(&world, 1) && !foresees(&world, 0));
    by_voter(&mut world, BackupStep::Keep(true));
    assert!(!foresees(&world, 1));
}

#[test]
fn a_revocation_says_that_it_needs_a_backup_only_if_the_operator_must_make_it() {
    let says = |world: &mut World| {
        world.revoke();
        report::key_change(&world.state, &order(), TENANT).needs_backup
    };
    let mut world = World::new(3);
    assert!(!says(&mut world));
    back_up_by_hand(&mut world);
    assert!(says(&mut world));
    by_voter(&mut world, BackupStep::Keep(true));
    assert!(!says(&mut world) && is_held(&world));
}

fn lose_version(world: &mut World, version: u32) {
    for id in KEY_NODES {
        let gaps = Some(KeyGaps {
            revision: world.state.view.revision,
            lacking: [(TENANT, [KeyVersion(version)].into())].into(),
            unerased: None,
            unidentified: Vec::new(),
            committed: Vec::new(),
        });
        assert!(world.renew(id, Vec::new(), Some(KeyReport { gaps, ..Default::default() })));
    }
}

#[test]
fn a_rotation_adds_a_lost_key_to_the_open_job_whose_proof_then_destroys_both() {
    let mut world = World::new(3);
    world.reprotect();
    lose_version(&mut world, 2);
    world.report_clean(&world.live_storage());
    world.pass_surveys();
    assert_eq!(blockers(&world), ["key-lost"]);

    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    lose_version(&mut world, 2);
    assert_eq!(world.key_states(), [Revoked, Revoked, Active], "the earlier proof is void");
    world.report_clean(&world.live_storage());
    world.pass_surveys();
    assert_eq!(world.key_states(), [Destroyed, Destroyed, Active]);
}

#[test]
fn a_rotation_that_adds_a_lost_key_to_a_prune_keeps_the_list_of_the_last_leak() {
    let mut world = World::new(3);
    world.reprotect();
    world.prove();
    let list = world
        .state
        .evidence
        .list_of_job(&world.state.view, &world.state.keys, TENANT, Some(keyfall_types::JobId(1)))
        .unwrap();
    world.pass(Duration::from_hours(1));
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    world.change_keys(order(), KeyOrder::Prune(vec![KeyVersion(2)])).unwrap();
    lose_version(&mut world, 4);

    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    assert_eq!(world.key_states(), [Destroyed, Revoked, Retired, Revoked, Active]);
    assert_eq!(
        world
            .state
            .evidence
            .list_of_job(
                &world.state.view,
                &world.state.keys,
                TENANT,
                Some(keyfall_types::JobId(1))
            )
            .unwrap(),
        list
    );
    assert_eq!(world.state.keys.exposed_since(TENANT), list.since);
    world.prove();
    assert!(world.state.jobs.is_empty());
    assert_eq!(
        world
            .state
            .evidence
            .list_of_job(
                &world.state.view,
                &world.state.keys,
                TENANT,
                Some(keyfall_types::JobId(1))
            )
            .unwrap(),
        list
    );
}

#[test]
fn a_rotation_revokes_no_lost_key_without_an_open_job() {
    let mut world = World::new(3);
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    lose_version(&mut world, 2);
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    assert_eq!(world.key_states(), [Retired, Retired, Active]);
}

/// A revocation cannot be undone, and the operator may be fetching the backup that has the key.
#[test]
fn a_scheduled_rotation_revokes_no_lost_key() {
    let mut world = World::new(3);
    world.reprotect();
    lose_version(&mut world, 2);
    world.change_keys(Order::by(CLUSTER_ACTOR), KeyOrder::Rotate).unwrap();
    assert_eq!(world.key_states(), [Revoked, Retired, Active]);
}

/// Node 13 has the only copies that a key opens, though the survey finds two others of each chunk.
#[test]
fn rule_5_no_node_gives_up_its_copies_while_the_others_are_under_a_lost_key() {
    let mut world = World::new(3);
    world.reprotect();
    let after = world.state.view.revision;
    let asked = IsAllRewritten { tenant: TENANT, versions: [KeyVersion::FIRST].into(), after };
    world.apply(Command::Fenced { tenants: vec![TENANT], revision: after }).unwrap();
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11, 12]);
    world.apply(Command::SurveyEarly((TENANT, after))).unwrap();
    world.pass_surveys();
    assert!(world.state.is_all_rewritten(&asked));
    lose_version(&mut world, 2);
    assert!(!world.state.is_all_rewritten(&asked));
}
