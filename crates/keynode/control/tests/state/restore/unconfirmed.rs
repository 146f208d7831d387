//! A restore from before format 4, in which no disk has a view.

use keyfall_control::state::{Command, KeyCommand, State};
use keyfall_member::Memory;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{Administer, Administration, NodeChange};
use keyfall_proto::view::{Membership, NodeKind};
use keyfall_types::{Fingerprint, NodeId, Timestamp};

use crate::world::*;

fn backup_of(world: &World) -> State {
    let mut backup = world.state.clone();
    backup.view.restoration.confirmer = Some("a hash".into());
    backup
}

fn administer(world: &mut World, change: Administration) -> ControlResult<()> {
    world.apply(Command::Administer(Administer { order: order(), change })).map(drop)
}

fn confirm(world: &mut World) -> ControlResult<()> {
    administer(world, Administration::ConfirmAccessKeys(()))
}

fn may_start(world: &World, id: u32) -> bool {
    world.state.would_start(NodeId(id), &world.registration(id))
}

#[test]
fn no_storage_node_starts_and_no_right_is_given_until_the_operator_confirms() {
    let mut world = World::new(4);
    world.lose_control(&backup_of(&world));
    [11, 12, 13].into_iter().for_each(|id| world.answer(id, Memory::default()));
    assert!(matches!(confirm(&mut world), Err(ControlError::Blocked(_))), "one may have a view");
    world.answer(14, Memory::default());
    assert!(!may_start(&world, 14));
    assert!(matches!(world.add_access_key(TENANT, "NEW"), Err(ControlError::Blocked(_))));
    let remove = |name: &str| Administration::SetAdmin { name: name.into(), token_hash: None };
    assert!(administer(&mut world, remove(&order().actor)).is_err(), "nobody could confirm");
    administer(&mut world, remove("dana")).unwrap();
    world.change_node(14, NodeChange::Evict).unwrap();
    confirm(&mut world).unwrap();
    assert!(!world.state.view.awaits_disks() && may_start(&world, 11));
    assert!(world.state.view.is_denied_keys(NodeId(14)));
}

#[test]
fn a_credential_key_that_may_have_been_replaced_is_replaced_once() {
    let mut world = World::new(3);
    world.state.view.credential_key = Some(Default::default());
    world.copy.credential_key = Some(Default::default());
    world.lose_control(&backup_of(&world));
    [11, 12, 13].into_iter().for_each(|id| world.answer(id, Memory::default()));
    confirm(&mut world).unwrap();
    let next = world
        .state
        .keys
        .due_cluster_key(&world.state.view, &world.state.recovery)
        .expect("the backup's key stays in use");
    world.apply(Command::Keys(KeyCommand::AddClusterKey(next, Fingerprint([2; 16])))).unwrap();
    _ = confirm(&mut world);
    assert_eq!(world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery,), None);
}

#[test]
fn a_later_view_needs_no_confirmation() {
    let mut world = World::new(3);
    let backup = backup_of(&world);
    world.revoke();
    let later = Memory::of(world.state.view.clone());
    world.lose_control(&backup);
    [11, 12].into_iter().for_each(|id| world.answer(id, Memory::default()));
    world.answer(13, later);
    assert!(!world.state.view.awaits_disks() && world.state.view.restoration.confirmer.is_none());
}

#[test]
fn a_later_node_is_a_member_only_if_it_was_listed_at_the_confirmation() {
    let mut world = World::new(3);
    let backup = backup_of(&world);
    [4, 5, 6, 14, 15].into_iter().for_each(|id| _ = world.start(id));
    world.restore(&backup);
    world.answer(14, Memory::default());
    assert_eq!(world.membership(14), Membership::Member);
    let learner = Register { kind: NodeKind::KeyLearner, ..world.registration(5) };
    world.apply(Command::Register(NodeId(5), learner)).unwrap();
    confirm(&mut world).unwrap();
    [14, 15, 16].into_iter().for_each(|id| _ = world.start(id));
    let is_denied = |world: &World, id| world.state.view.is_denied_keys(NodeId(id));
    assert_eq!([5, 14, 15, 16].map(|id| is_denied(&world, id)), [false, false, true, false]);
    assert!(!may_start(&world, 4));
    world.change_node(15, NodeChange::Resume).unwrap();
    assert!(!is_denied(&world, 15));
}

#[test]
fn two_or_three_retired_members_of_a_group_are_evicted_again_before_or_after_the_confirmation() {
    for (count, confirms_first) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut world = World::new(3);
        world.finish_group_moves();
        let (backup, all) = (backup_of(&world), [11, 12, 13, 14, 15, 16]);
        let (retired, staying) = all.split_at(count);
        all[3..].iter().for_each(|id| _ = world.start(*id));
        world.lose_control(&backup);
        staying.iter().for_each(|id| world.answer(*id, Memory::default()));
        retired.iter().for_each(|id| _ = world.change_node(*id, NodeChange::Resume).unwrap());
        if confirms_first {
            confirm(&mut world).unwrap();
        }
        retired.iter().for_each(|id| _ = world.change_node(*id, NodeChange::Evict).unwrap());
        confirm(&mut world).unwrap();
        staying.iter().for_each(|id| _ = world.start(*id));
        for _ in retired {
            world.plan();
        }
        for id in backup.view.groups.keys() {
            let group = &world.state.view.groups[id];
            assert!(group.nodes().all(|node| staying.contains(&node.0)), "{group:?}");
            assert_eq!(group.witnesses().count(), 3 - count);
        }
        assert_eq!(world.membership(11), Membership::Leaving, "a survey comes first");
        staying.iter().for_each(|id| world.refill(*id));
        world.finish_departures();
        assert!(retired.iter().all(|id| world.membership(*id) == Membership::Evicted));
    }
}

/// Restored and confirmed without key node 4, which joined after the backup.
fn confirmed_without_a_key_node() -> (World, State) {
    let mut world = World::new(3);
    let backup = backup_of(&world);
    world.start(4);
    world.restore(&backup);
    confirm(&mut world).unwrap();
    (11..14).for_each(|id| _ = world.start(id));
    assert!(!may_start(&world, 4));
    (world, backup)
}

#[test]
fn a_key_node_that_missed_the_confirmation_stays_out_after_a_second_restore() {
    for is_backup_newer in [true, false] {
        let (mut world, old) = confirmed_without_a_key_node();
        let (last, new) = (Memory::of(world.state.view.clone()), world.state.clone());
        world.lose_control_at(if is_backup_newer { &new } else { &old }, Timestamp(1 << 41));
        for id in 11..14 {
            world.apply(Command::ResumeClock((world.disks[&id].era, Timestamp(1)))).unwrap();
            world.answer(id, last.clone());
        }
        assert!(!may_start(&world, 4) && may_start(&world, 5), "{is_backup_newer}");
    }
}

#[test]
fn a_certificate_says_that_a_restore_before_format_4_may_not_know_every_disk() {
    let says_so = |mut world: World| {
        world.report_keys(&KEY_NODES);
        world.reprotect();
        world.prove();
        world.report_keys(&KEY_NODES);
        let serial = *world.state.evidence.destructions().keys().next_back().unwrap();
        world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
        let certificate = keyfall_control::report::certificate(&world.state, serial).unwrap();
        certificate.not_scanned.iter().any(|what| what.contains("joined after"))
    };
    assert!(says_so(confirmed_without_a_key_node().0));
    assert!(!says_so(World::new(3)));
}

#[test]
fn a_voter_that_missed_the_confirmation_does_not_get_in_before_the_disks_are_heard() {
    let (mut world, old) = confirmed_without_a_key_node();
    let last = Memory::of(world.state.view.clone());
    world.lose_control_at(&old, Timestamp(1 << 41));
    for id in 11..14 {
        assert!(!may_start(&world, 4), "before node {id} is heard");
        world.answer(id, last.clone());
    }
    assert!(!may_start(&world, 4) && may_start(&world, 5));
}
