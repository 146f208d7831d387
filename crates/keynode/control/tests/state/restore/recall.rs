//! What a restored control takes from the storage nodes' disks, and what it does until then (rule 14).

use keyfall_control::state::{
    Backup, BackupPiece, Command, DeletionStep, FreshKey, Gap, KeyOrder, NewTenant, State,
};
use keyfall_disk::Format;
use keyfall_member::{KeyTraces, Memory};
use keyfall_proto::control::{ControlError, KeyGaps, KeyReport};
use keyfall_proto::lease::{CleanReport, DiskMark, Register, TokenUse};
use keyfall_proto::operator::{Administer, Administration, Destruction, NodeChange};
use keyfall_proto::view::KeyState::{Active, Destroyed, Retired, Revoked};
use keyfall_proto::view::{Membership, NodeKind};
use keyfall_types::*;

use crate::world::*;

fn memory(world: &World) -> Memory {
    Memory::of(world.state.view.clone())
}

/// Every storage node remembers the last view.
pub fn restore_and_start(world: &mut World, backup: &State) {
    let (last, nodes) = (memory(world), world.live_storage());
    world.lose_control(backup);
    nodes.iter().for_each(|id| world.answer(*id, last.clone()));
    nodes.iter().for_each(|id| _ = world.start(*id));
}

fn problems(world: &World) -> Vec<(String, String)> {
    let problems = world.reporter().cluster_status().problems.into_iter();
    problems.map(|problem| (problem.kind, problem.node.unwrap_or_default())).collect()
}

fn has_problem(world: &World, kind: &str, node: &str) -> bool {
    problems(world).contains(&(kind.into(), node.into()))
}

#[test]
fn rule_14_no_node_starts_until_the_one_that_alone_knows_of_a_revocation_is_heard() {
    let mut world = World::new(3);
    let (backup, before) = (world.state.clone(), memory(&world));
    world.revoke();
    let after = memory(&world);
    world.lose_control(&backup);
    [11, 12].into_iter().for_each(|id| world.answer(id, before.clone()));
    let start = world.apply(Command::Register(NodeId(11), world.registration(11)));
    assert!(matches!(start, Err(ControlError::Unavailable(_))), "{start:?}");
    let Err(ControlError::Blocked(blockers)) = world.destroy(Destruction::Now) else { panic!() };
    assert!(blockers[0].advice.contains("keyfall node resume node-13"), "{blockers:?}");
    assert!(has_problem(&world, "node-down", "node-13"));
    world.answer(13, after);
    assert_eq!(world.key_states(), [Revoked, Active]);
    assert!(!world.state.view.awaits_disks());
    world.start(11);
}

#[test]
fn a_disk_that_was_given_up_still_brings_its_revocations_but_withdraws_no_later_credential() {
    let mut world = World::new(3);
    let (backup, before) = (world.state.clone(), memory(&world));
    world.revoke();
    let revoke =
        Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key: "KEY".into() };
    world.apply(revoke).unwrap();
    let after = memory(&world);
    world.lose_control(&backup);
    [11, 12].into_iter().for_each(|id| world.answer(id, before.clone()));
    world.change_node(13, NodeChange::Resume).unwrap();
    world.add_access_key(TENANT, "NEW").unwrap();
    world.answer(13, after);
    assert_eq!(world.key_states(), [Revoked, Active]);
    assert_eq!(Vec::from_iter(world.state.view.access_keys.keys()), ["NEW"]);
}

#[test]
fn empty_directories_hold_clients_and_orders_back_until_their_disks_return_or_are_given_up() {
    type WayOn = fn(&mut World, DiskMark);
    let ways: [WayOn; 3] = [
        |world, own| {
            world.disks.insert(11, own);
            world.answer(11, Memory::default());
        },
        |world, _| _ = world.change_node(11, NodeChange::Resume).unwrap(),
        |world, _| {
            let (nodes, detail) = ([NodeId(11)].into(), String::new());
            let change = Administration::GiveUpDisks { nodes, detail };
            world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
        },
    ];
    for way_on in ways {
        let mut world = World::new(3);
        let (backup, own) = (world.state.clone(), world.disks.remove(&11).unwrap());
        restore_and_start(&mut world, &backup);
        assert!(
            world.state.view.restoration.awaits_disks
                && has_problem(&world, "other-disk", "node-11")
        );
        assert!(matches!(world.add_access_key(TENANT, "NEW"), Err(ControlError::Blocked(_))));
        way_on(&mut world, own);
        assert!(!world.state.view.restoration.awaits_disks);
        world.revoke();
        assert_eq!(
            world.state.members.nodes_with_unheard_keys(&world.state.view, &world.state.recovery,),
            []
        );
    }
}

#[test]
fn a_version_that_was_destroyed_after_the_backup_is_destroyed_again() {
    let mut world = World::new(3);
    world.revoke();
    let backup = world.state.clone();
    world.prove();
    world.destroy(Destruction::Now).unwrap();
    restore_and_start(&mut world, &backup);
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    assert!(
        world.state.evidence.destructions().keys().all(|serial| *serial > 1),
        "a serial was used again"
    );
}

#[test]
fn a_destruction_that_may_have_been_cancelled_waits_for_a_new_order() {
    let mut world = World::new(3);
    world.reprotect();
    let backup = world.state.clone();
    world.destroy(Destruction::Cancel).unwrap();
    restore_and_start(&mut world, &backup);
    world.prove();
    assert_eq!(world.key_states(), [Revoked, Active]);
    assert!(has_problem(&world, "destruction-undecided", ""));
    world.destroy(Destruction::Cancel).unwrap();
    assert_eq!(problems(&world), []);
}

#[test]
fn a_destruction_that_is_refused_decides_nothing() {
    let mut world = World::new(3);
    world.reprotect();
    let backup = world.state.clone();
    restore_and_start(&mut world, &backup);
    world.destroy(Destruction::Now).unwrap_err();
    assert!(has_problem(&world, "destruction-undecided", ""));
}

#[test]
fn a_restored_control_does_not_say_that_it_never_had_a_key() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    let denies = |world: &World| {
        let found = keyfall_control::report::find_key(&world.state, Fingerprint([0xa; 16]));
        found.unwrap_err().to_string().contains("never had")
    };
    assert!(denies(&world));
    restore_and_start(&mut world, &backup);
    assert!(!denies(&world));
}

#[test]
fn status_says_so_while_most_voters_are_down() {
    let mut world = World::new(3);
    world.kill(2);
    assert_eq!(problems(&world), []);
    world.kill(3);
    assert!(has_problem(&world, "no-quorum", ""));
}

/// After the backup, the first tenant is deleted, and each of these takes its name and is deleted too.
fn holder_after_restore(later: &[TenantId]) -> TenantId {
    let mut world = World::new(3);
    let backup = world.state.clone();
    let mut holder = TENANT;
    world.delete_tenant(holder);
    for &id in later {
        let versions = [KeyVersion::FIRST].into();
        let report = CleanReport { tenant: holder, versions, ..world.clean_report() };
        (11..14).for_each(|node| assert!(world.renew(node, vec![report.clone()], None)));
        world.report_keys(&KEY_NODES);
        world.pass_surveys();
        let serials = world.state.evidence.uncertified().iter().copied().collect();
        world.apply(Command::Certify { serials, heads: Vec::new() }).unwrap();
        let (name, access_key) = ("acme".into(), "LATER".into());
        let fingerprint = Fingerprint([0xa; 16]);
        let tenants = vec![NewTenant { id, name, fingerprint, access_key, salt: [0; 16] }];
        let create = Command::CreateTenants { order: order(), credential_key: None, tenants };
        world.apply(create).unwrap();
        world.delete_tenant(id);
        assert!(world.state.view.tenants[&id].is_emptied());
        holder = id;
    }
    restore_and_start(&mut world, &backup);
    world.state.tenant_named("acme").unwrap()
}

#[test]
fn a_name_goes_to_the_deleted_tenant_that_took_it_after_the_backup() {
    for id in [TenantId(TENANT.0 - 1), TenantId(TENANT.0 + 1)] {
        assert_eq!(holder_after_restore(&[id]), id);
    }
}

#[test]
fn a_name_goes_to_the_last_of_two_deleted_tenants_that_took_it_after_the_backup() {
    let [low, high] = [1, 2].map(|step| TenantId(TENANT.0 + step));
    for later in [[low, high], [high, low]] {
        assert_eq!(holder_after_restore(&later), later[1], "an earlier tenant has the name");
    }
}

#[test]
fn a_tenant_that_was_deleted_after_the_backup_stays_deleted() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    world.reprotect();
    world.prove();
    world.delete_tenant(TENANT);
    world.prove();
    let fence = world.state.view.tenants[&TENANT].active;
    restore_and_start(&mut world, &backup);
    let tenant = &world.state.view.tenants[&TENANT];
    assert!(
        tenant.is_emptied() && tenant.active == fence && world.state.view.access_keys.is_empty()
    );
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Destroyed]);
    let again = world.apply(Command::DeleteTenant(DeletionStep::Emptied(TENANT)));
    assert!(again.is_ok() && world.state.jobs.is_empty());
}

#[test]
fn a_job_that_runs_again_keeps_its_number_or_has_no_list_of_exposed_objects() {
    for has_view in [true, false] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        world.reprotect();
        world.prove();
        world.revoke();
        let (tenant, mut last) = (world.state.view.tenants[&TENANT].clone(), memory(&world));
        last.view.take_if(|_| !has_view);
        world.lose_control(&backup);
        (11..14).for_each(|id| world.answer(id, last.clone()));
        let exposure = &world.state.view.tenants[&TENANT].exposure;
        assert_eq!(*exposure, tenant.exposure.clone().filter(|_| has_view));
        assert!(!has_view || world.state.jobs[&TENANT].id == JobId(2));
    }
}

#[test]
fn a_version_that_only_segments_show_keeps_its_number_until_a_backup_brings_its_key() {
    let mut world = World::new(3);
    world.lose_control(&world.state.clone());
    let used = [1, 2].map(|version| (KeyVersion(version), None)).into();
    let traces = [(TENANT, KeyTraces { used, ..KeyTraces::default() })].into();
    let of_the_first_release = Memory { traces, ..Memory::default() };
    (11..14).for_each(|id| world.answer(id, of_the_first_release.clone()));
    assert_eq!(world.key_states(), [Retired, Active]);

    let report = |world: &mut World, id, unidentified| {
        let (revision, lacking) =
            (world.state.view.revision, [(TENANT, [KeyVersion(2)].into())].into());
        let gaps = Some(KeyGaps {
            revision,
            lacking,
            unerased: None,
            unidentified,
            committed: Vec::new(),
        });
        assert!(world.renew(id, Vec::new(), Some(KeyReport { gaps, ..KeyReport::default() })));
    };
    KEY_NODES.into_iter().for_each(|id| report(&mut world, id, Vec::new()));
    assert!(has_problem(&world, "key-lost", ""));
    let real = Fingerprint([2; 16]);
    report(&mut world, 1, vec![(TENANT, KeyVersion(2), real)]);
    assert_eq!(world.state.view.tenants[&TENANT].live_keys[&KeyVersion(2)].fingerprint, real);
    // Neither the same report again, nor another such file, verifies the key.
    report(&mut world, 2, Vec::new());
    report(&mut world, 1, vec![(TENANT, KeyVersion(2), Fingerprint([3; 16]))]);
    assert_eq!(world.state.view.tenants[&TENANT].live_keys[&KeyVersion(2)].fingerprint, real);
    assert!(has_problem(&world, "key-in-doubt", ""));
}

#[test]
fn a_revocation_that_only_the_fences_show_comes_back() {
    let mut world = World::new(3);
    world.lose_control(&world.state.clone());
    let (fenced_below, exempt) = (KeyVersion(3), [KeyVersion(2)].into());
    let traces = [(TENANT, KeyTraces { fenced_below, exempt, ..KeyTraces::default() })].into();
    world.answer(11, Memory { traces, ..Memory::default() });
    assert_eq!(world.key_states(), [Revoked, Retired, Active]);
}

#[test]
fn a_node_that_is_evicted_in_the_backup_erases_no_copy_before_a_new_survey() {
    let mut world = World::new(4);
    world.change_node(14, NodeChange::Evict).unwrap();
    world.finish_departures();
    world.restore(&world.state.clone());
    assert_eq!(world.membership(14), Membership::Evicted);
    let used = [(KeyVersion::FIRST, None)].into();
    let traces = [(TENANT, KeyTraces { used, ..KeyTraces::default() })].into();
    world.answer(14, Memory { traces, ..Memory::default() });
    assert!(
        world.membership(14) == Membership::Leaving && world.state.view.is_denied_keys(NodeId(14))
    );
    assert_eq!(world.state.view.surveys[&world.survey()].groups, None);
    world.pass_surveys();
    assert_eq!(world.membership(14), Membership::Evicted);
}

#[test]
fn a_node_that_an_operator_sent_away_cannot_talk_its_way_back() {
    let mut world = World::new(4);
    let mut forged = world.state.view.clone();
    forged.revision = Revision(1 << 50);
    forged.access_keys.clear();
    world.change_node(14, NodeChange::Evict).unwrap();
    world.finish_departures();
    world.lose_control(&world.state.clone());
    world.answer(14, Memory::of(forged));
    assert!(world.state.view.is_evicted(NodeId(14)) && !world.state.view.access_keys.is_empty());
}

#[test]
fn an_access_key_outlasts_the_restore_of_an_older_backup_before_the_right_one() {
    let mut world = World::new(3);
    let older = world.state.clone();
    ["KEPT", "REVOKED"].into_iter().for_each(|id| _ = world.add_access_key(TENANT, id).unwrap());
    let newer = world.state.clone();
    restore_and_start(&mut world, &older);
    let access_key = "REVOKED".into();
    world.apply(Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key }).unwrap();
    restore_and_start(&mut world, &newer);
    assert_eq!(Vec::from_iter(world.state.view.access_keys.keys()), ["KEPT", "KEY"]);
}

#[test]
fn rule_14_no_disk_that_has_run_under_a_restored_control_starts_under_an_earlier_one() {
    let mut world = World::new(3);
    let mut earlier = world.state.clone();
    restore_and_start(&mut world, &earlier);
    for id in [1, 11] {
        let request = Register { follows: None, ..world.registration(id) };
        let start = earlier.apply(world.now, Command::Register(NodeId(id), request));
        assert_eq!(start, Err(ControlError::NotLeader(None)));
    }
    assert!(earlier.era().unwrap().is_before(world.state.era().unwrap()));
}

#[test]
fn nodes_that_joined_after_the_backup_hold_up_a_proof_or_are_named_in_its_certificate() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    let learner = Register { kind: NodeKind::KeyLearner, ..world.registration(4) };
    world.apply(Command::Register(NodeId(4), learner)).unwrap();
    world.start(14);
    world.kill(14);
    let last = memory(&world);
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, last.clone()));
    assert!(has_problem(&world, "node-down", "node-14"));
    world.change_node(14, NodeChange::Resume).unwrap();
    (11..14).for_each(|id| _ = world.start(id));
    world.reprotect();
    world.prove();
    assert_eq!(world.state.destruction_gaps(TENANT), [Gap::DiskUnreported(NodeId(14))]);
    world.start(14);
    world.prove();
    let serial = *world.state.evidence.uncertified().get_min().unwrap();
    world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
    let issued = world.state.evidence.destructions()[&serial].issued.as_ref().unwrap();
    assert!(issued.unconfirmed.contains(&NodeId(4)));
}

#[test]
fn a_node_that_moved_after_the_backup_starts_though_its_token_has_expired() {
    let mut world = World::new(3);
    let start_on = |world: &mut World, host, deadline| {
        let token =
            TokenUse { join_by: Some(Timestamp(deadline)), host: Some(host), host_key: None };
        world.apply(Command::Register(NodeId(11), Register { token, ..world.registration(11) }))
    };
    start_on(&mut world, 1, 2000).unwrap();
    world.restore(&world.state.clone());
    start_on(&mut world, 2, 3000).unwrap();
    assert!(start_on(&mut world, 3, 3000).is_err(), "a token still admits one host");
}

#[test]
fn rule_14_a_learner_that_was_evicted_after_the_backup_stays_out_though_it_starts_first() {
    let mut world = World::new(3);
    let start = |world: &mut World| {
        let learner = Register { kind: NodeKind::KeyLearner, ..world.registration(4) };
        world.apply(Command::Register(NodeId(4), learner))
    };
    start(&mut world).unwrap();
    let (backup, mut last) = (world.state.clone(), world.state.view.clone());
    last.nodes[&NodeId(4)].membership = Membership::Evicted;
    last.revision = Revision(last.revision.0 + 1);
    world.lose_control(&backup);
    let early = start(&mut world);
    assert!(matches!(early, Err(ControlError::Unavailable(_))), "{early:?}");
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    assert_eq!(world.membership(4), Membership::Evicted);
}

#[test]
fn rule_14_no_disk_is_read_before_a_voter_has_started() {
    let mut world = World::new(3);
    let bytes = Backup(world.state.clone()).encode();
    let (mut state, piece) =
        (State::default(), BackupPiece { is_first: true, is_last: true, bytes });
    state.apply(world.now, Command::Restore(piece)).unwrap();
    let request = world.registration(11);
    assert_eq!(state.wants_memory(NodeId(11), &request), None);
    world.disks.remove(&1);
    let voter = Register { follows: None, ..world.registration(1) };
    state.apply(world.now, Command::Register(NodeId(1), voter)).unwrap();
    assert!(state.wants_memory(NodeId(11), &request).is_some());
}

#[test]
fn a_node_that_was_set_up_by_copying_restarts_after_a_delivery() {
    let mut world = World::new(3);
    let mut start_with = |deadline: Option<u64>, host, now| {
        let token = TokenUse { join_by: deadline.map(Timestamp), host, host_key: None };
        world.now = Timestamp(now);
        world.apply(Command::Register(NodeId(11), Register { token, ..world.registration(11) }))
    };
    start_with(Some(2000), Some(1), 1500).unwrap();
    start_with(None, None, 2500).unwrap();
    start_with(Some(3000), Some(2), 3500).unwrap();
    assert!(start_with(Some(2000), Some(1), 4000).is_err(), "the host that it has left");
}

#[test]
fn rule_14_a_voter_that_was_evicted_after_the_backup_holds_orders_back_until_it_is_out_or_kept() {
    for (change, end) in
        [(NodeChange::Evict, Membership::Evicted), (NodeChange::Resume, Membership::Member)]
    {
        let mut world = World::new(3);
        let (backup, mut last) = (world.state.clone(), world.state.view.clone());
        last.nodes[&NodeId(3)].membership = Membership::Evicted;
        last.revision = last.revision.next();
        world.lose_control(&backup);
        (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        assert!(matches!(world.add_access_key(TENANT, "NEW"), Err(ControlError::Blocked(_))));
        assert!(has_problem(&world, "evicted-voter", "node-3"));
        world.report_keys(&KEY_NODES);
        world.change_node(3, change).unwrap();
        assert_eq!(world.membership(3), end);
        world.add_access_key(TENANT, "NEW").unwrap();
    }
}

fn rotate_to(world: &mut World, fingerprint: Fingerprint) {
    let tenants = vec![(TENANT, Some(FreshKey { version: KeyVersion(2), fingerprint }))];
    world.apply(Command::ChangeKeys { order: order(), change: KeyOrder::Rotate, tenants }).unwrap();
}

/// The offline backup of a leader that did `in_vain` after it was cut off.
fn backup_of_cut_off_leader(world: &mut World, in_vain: impl FnOnce(&mut World)) -> State {
    let (committed, copy) = (world.state.clone(), world.copy.clone());
    in_vain(world);
    let mut backup = std::mem::replace(&mut world.state, committed);
    world.copy = copy;
    backup.recovery.distrust_changes_since(&backup.view, &world.state.view);
    backup
}

#[test]
fn a_key_that_a_cut_off_leader_made_in_vain_gives_its_number_to_the_one_that_disks_know() {
    let (in_vain, real) = (Fingerprint([0xa; 16]), Fingerprint([0xb; 16]));
    for witness in ["view", "known keys", "segments", "a disk that is late"] {
        let mut world = World::new(3);
        let before = memory(&world);
        let backup = backup_of_cut_off_leader(&mut world, |world| rotate_to(world, in_vain));
        rotate_to(&mut world, real);
        let used = [(KeyVersion(2), Some(real))].into();
        let traces = [(TENANT, KeyTraces { used, ..KeyTraces::default() })].into();
        let after = match witness {
            "known keys" => Memory { view: None, ..memory(&world) },
            "segments" => Memory { traces, ..Memory::default() },
            _ => memory(&world),
        };
        world.lose_control(&backup);
        (11..13).for_each(|id| world.answer(id, before.clone()));
        if witness == "a disk that is late" {
            let own = world.disks.remove(&13).unwrap();
            world.answer(13, Memory::default());
            assert!(
                world.state.recovery.is_gathering() && has_problem(&world, "other-disk", "node-13")
            );
            world.disks.insert(13, own);
        }
        world.answer(13, world.state.news_in(after));
        let key = world.state.view.tenants[&TENANT].live_keys[&KeyVersion(2)];
        assert_eq!((key.fingerprint, world.state.view.awaits_disks()), (real, false), "{witness}");
    }
}

/// A control from a backup in which another key has version 2's number, and the real key.
fn restored_with_another_key() -> (World, Memory, Fingerprint) {
    let (mut world, real) = (World::new(3), Fingerprint([0xb; 16]));
    let before = memory(&world);
    let in_vain = |world: &mut World| rotate_to(world, Fingerprint([0xa; 16]));
    let backup = backup_of_cut_off_leader(&mut world, in_vain);
    rotate_to(&mut world, real);
    world.lose_control(&backup);
    (world, before, real)
}

#[test]
fn a_newer_backups_key_takes_its_number_back_though_disks_have_no_fingerprints() {
    let (mut world, _, real) = restored_with_another_key();
    let used = [1, 2].map(|version| (KeyVersion(version), None)).into();
    let traces = [(TENANT, KeyTraces { used, ..KeyTraces::default() })].into();
    (11..14).for_each(|id| {
        world.answer(id, Memory { traces: Clone::clone(&traces), ..Memory::default() })
    });
    assert!(!world.state.view.awaits_disks() && has_problem(&world, "key-in-doubt", ""));
    let (revision, committed) = (world.state.view.revision, vec![(TENANT, KeyVersion(2), real)]);
    let (lacking, unidentified) = Default::default();
    let gaps = Some(KeyGaps { revision, lacking, unerased: None, unidentified, committed });
    assert!(world.renew(1, Vec::new(), Some(KeyReport { gaps, ..KeyReport::default() })));
    let key = world.state.view.tenants[&TENANT].live_keys[&KeyVersion(2)];
    assert_eq!(key.fingerprint, real, "control keeps another key");
    assert!(!world.state.view.restoration.is_key_unverified(TENANT, KeyVersion(2)));
}

#[test]
fn a_key_stays_unverified_through_a_rotation_and_a_second_restore() {
    let (mut world, before, _) = restored_with_another_key();
    let backup = world.state.clone();
    world.answer(11, before);
    (12..14).for_each(|id| _ = world.change_node(id, NodeChange::Resume).unwrap());
    assert!(has_problem(&world, "key-in-doubt", ""));
    let fresh = FreshKey { version: KeyVersion(3), fingerprint: Fingerprint([0xc; 16]) };
    let tenants = vec![(TENANT, Some(fresh))];
    world.apply(Command::ChangeKeys { order: order(), change: KeyOrder::Rotate, tenants }).unwrap();
    assert!(!has_problem(&world, "key-in-doubt", ""));
    let last = memory(&world);
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, last.clone()));
    assert!(!world.state.view.awaits_disks());
    assert!(world.state.view.restoration.is_key_unverified(TENANT, KeyVersion(2)));
}

#[test]
fn a_disk_that_was_given_up_brings_the_real_key_of_a_number() {
    let (mut world, before, real) = restored_with_another_key();
    world.answer(11, before);
    (12..14).for_each(|id| _ = world.change_node(id, NodeChange::Resume).unwrap());
    let used = [(KeyVersion(2), Some(real))].into();
    let traces = [(TENANT, KeyTraces { used, ..KeyTraces::default() })].into();
    world.answer(13, Memory { traces, ..Memory::default() });
    let key = world.state.view.tenants[&TENANT].live_keys[&KeyVersion(2)];
    assert_eq!(key.fingerprint, real, "control keeps another key");
}

#[test]
fn a_key_from_the_end_of_an_offline_backups_log_stays_unless_a_disk_knows_another() {
    for is_known in [true, false] {
        let mut world = World::new(3);
        let (before, key) = (memory(&world), Fingerprint([0xa; 16]));
        let backup = backup_of_cut_off_leader(&mut world, |world| rotate_to(world, key));
        rotate_to(&mut world, key);
        let last = if is_known { memory(&world) } else { before };
        world.lose_control(&backup);
        (11..14).for_each(|id| world.answer(id, world.state.news_in(last.clone())));
        assert!(!world.state.view.awaits_disks());
        // Data may be under it by now.
        let used = [(KeyVersion(2), Some(Fingerprint([0xb; 16])))].into();
        let traces = [(TENANT, KeyTraces { used, ..KeyTraces::default() })].into();
        world.answer(13, Memory { traces, ..Memory::default() });
        assert_eq!(world.state.view.tenants[&TENANT].live_keys[&KeyVersion(2)].fingerprint, key);
    }
}

#[test]
fn a_tenant_that_a_cut_off_leader_made_in_vain_gives_way_to_the_one_that_disks_know() {
    let create = |world: &mut World, id: u8| {
        let (fingerprint, access_key) = (Fingerprint([id; 16]), format!("KEY{id}"));
        let (id, name) = (TenantId(id.into()), "beta".into());
        let tenants = vec![NewTenant { id, name, fingerprint, access_key, salt: [1; 16] }];
        let credential_key = Some(fingerprint);
        world.apply(Command::CreateTenants { order: order(), credential_key, tenants }).unwrap();
    };
    let mut world = World::new(3);
    world.state.view.credential_key = None;
    world.copy.credential_key = None;
    let backup = backup_of_cut_off_leader(&mut world, |world| create(world, 20));
    create(&mut world, 21);
    restore_and_start(&mut world, &backup);
    assert_eq!(world.state.tenant_named("beta"), Ok(TenantId(21)));
    let other = &world.state.view.tenants[&TenantId(20)].name;
    assert_eq!(world.state.tenant_named(other), Ok(TenantId(20)));
    assert_eq!(world.state.view.credential_key, Some(Fingerprint([21; 16])));
}

#[test]
fn a_name_that_the_backup_lacks_takes_only_its_last_token_from_a_key_nodes_file() {
    let administer = |world: &mut World, change| {
        world.apply(Command::Administer(Administer { order: order(), change }))
    };
    let adopt =
        |hash: &str| Administration::AdoptAdmin { name: "dana".into(), token_hash: hash.into() };
    for restores in [1, 2] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        for hash in [Some("leaked"), None, Some("fresh")] {
            let (name, token_hash) = ("dana".into(), hash.map(String::from));
            administer(&mut world, Administration::SetAdmin { name, token_hash }).unwrap();
        }
        (0..restores).for_each(|_| restore_and_start(&mut world, &backup));
        assert!(administer(&mut world, adopt("leaked")).is_err(), "{restores} restores");
        assert_eq!(world.state.view.admins.get("dana"), None, "a storage node's word grants none");
        administer(&mut world, adopt("fresh")).unwrap();
        assert_eq!(world.state.view.admins["dana"].as_deref(), Some("fresh"));
    }
}

#[test]
fn status_names_each_lost_key_of_a_tenant() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    rotate_to(&mut world, Fingerprint([0xa; 16]));
    world.revoke();
    restore_and_start(&mut world, &backup);
    let lost = [2, 3].map(KeyVersion);
    for id in KEY_NODES {
        let (revision, lacking) = (world.state.view.revision, [(TENANT, lost.into())].into());
        let gaps = Some(KeyGaps {
            revision,
            lacking,
            unerased: None,
            unidentified: Vec::new(),
            committed: Vec::new(),
        });
        assert!(world.renew(id, Vec::new(), Some(KeyReport { gaps, ..KeyReport::default() })));
    }
    let said = format!("{:?}", world.reporter().cluster_status().problems);
    for version in lost {
        let key = world.state.view.tenants[&TENANT].live_keys[&version];
        assert!(said.contains(&key.fingerprint.to_string()), "version {version}: {said}");
    }
}

#[test]
fn status_offers_to_abandon_voters_only_if_most_remain() {
    let mut world = World::new(3);
    world.start(1);
    world.pass(std::time::Duration::from_mins(5));
    let mut advice_without = |voter| {
        world.kill(voter);
        let problems = world.reporter().cluster_status().problems;
        problems.into_iter().find(|it| it.kind == "audit-waits").unwrap().advice
    };
    assert!(advice_without(2).contains("keyfall node abandon node-2"));
    let advice = advice_without(3);
    assert!(advice.contains("add 2 voter(s)") && !advice.contains("abandon"), "{advice}");
}

#[test]
fn a_restore_keeps_the_place_of_a_node_that_joined_since_the_backup() {
    let place = |depth| {
        Some(keyfall_proto::lease::Place { segments_depth: depth, catalog_depth: depth, site: 1 })
    };
    let mut world = World::new(3);
    let backup = world.state.clone();
    world.start(14);
    world.stand(14, keyfall_proto::standing::Standing { place: place(1), ..Default::default() });
    world.standings.remove(&14);

    restore_and_start(&mut world, &backup);

    let starts_empty = |depth| {
        let request = Register { disk: None, place: place(depth), ..world.registration(14) };
        world.state.would_start(NodeId(14), &request)
    };
    assert_eq!([1, 4].map(starts_empty), [true, false]);
}

#[test]
fn a_restore_keeps_what_was_found_of_bare_mount_points_since_the_backup() {
    let at = |depth| keyfall_proto::standing::Standing {
        segments_depth: Some(depth),
        ..Default::default()
    };
    let (accepted, newer) = (11, 14);
    let mut world = World::new(3);
    world.stand(accepted, at(1));
    let backup = world.state.clone();
    world.start(newer);
    world.stand(newer, at(1));
    for id in [accepted, newer] {
        world.standings.insert(id, at(4));
        world.wipe(id);
    }
    world.change_node(accepted, NodeChange::Resume).unwrap();
    let marks = |world: &World| {
        [accepted, newer].map(|id| world.state.view.condition(NodeId(id)).is_unmounted())
    };
    assert_eq!(marks(&world), [false, true]);

    restore_and_start(&mut world, &backup);

    assert_eq!(marks(&world), [false, true]);
}
