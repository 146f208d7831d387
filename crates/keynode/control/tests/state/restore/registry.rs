//! What a restore takes whole from the newest view, and what its certificates then say.

use std::time::Duration;

use keyfall_control::report::certificate;
use keyfall_control::state::{Command, KeyOrder, State};
use keyfall_member::Memory;
use keyfall_proto::certificate::Certificate;
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{Destruction, NodeChange, NodeState};
use keyfall_proto::standing::Standing;
use keyfall_proto::view::NodeKind;
use keyfall_types::{NodeId, Timestamp};

use super::recall::restore_and_start;
use crate::world::*;

pub fn certify(world: &mut World) -> Certificate {
    world.prove();
    world.report_keys(&KEY_NODES);
    let serial = *world.state.evidence.uncertified().get_max().unwrap();
    world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
    certificate(&world.state, serial).unwrap()
}

#[test]
fn a_drain_that_was_begun_or_called_off_after_the_backup_stays_so() {
    for is_called_off in [false, true] {
        let mut world = World::new(4);
        let mut backup = world.state.clone();
        world.change_node(14, NodeChange::Drain).unwrap();
        if is_called_off {
            backup = world.state.clone();
            world.change_node(14, NodeChange::Resume).unwrap();
        }
        assert!(world.state.view.is_news_to(NodeId(11), &backup.view));
        assert!(world.state.fence_revision > backup.view.revision, "nodes acknowledge it");
        restore_and_start(&mut world, &backup);
        let expected = if is_called_off { NodeState::Member } else { NodeState::Draining };
        assert_eq!(world.info(14).state, expected);
    }
}

#[test]
fn a_node_that_has_not_started_since_the_restore_has_its_last_entry() {
    let mut world = World::new(3);
    let start_at = |world: &mut World, address: &str| {
        let (kind, address) = (NodeKind::KeyLearner, address.to_owned());
        let request = Register { kind, zone: address.clone(), address, ..world.registration(4) };
        world.apply(Command::Register(NodeId(4), request)).unwrap();
    };
    start_at(&mut world, "old");
    let backup = world.state.clone();
    start_at(&mut world, "new");
    restore_and_start(&mut world, &backup);
    let node = &world.state.view.nodes[&NodeId(4)];
    assert_eq!((&*node.address, &*node.zone), ("new", "new"));
}

#[test]
fn an_access_key_whose_rights_differ_in_a_later_view_is_withdrawn() {
    let mut world = World::new(3);
    world.add_access_key(TENANT, "SAME").unwrap();
    let (backup, mut last) = (world.state.clone(), world.state.view.clone());
    last.revision = last.revision.next();
    last.access_keys["KEY"].rights.write = false;
    last.access_keys["SAME"].salt = [0; 16];
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    assert_eq!(Vec::from_iter(world.state.view.access_keys.keys()), ["SAME"]);
}

#[test]
fn a_certificate_after_a_restore_lists_the_voters_former_disks_as_outstanding() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    restore_and_start(&mut world, &backup);
    let mut outstanding = || {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        Vec::from_iter(certify(&mut world).disks_outstanding.into_iter().map(|disk| disk.node))
    };
    assert_eq!(outstanding(), ["node-1", "node-2", "node-3"]);
    assert_eq!(outstanding(), [""; 0], "the second key was made after the restore");
}

#[test]
fn a_certificate_after_a_restore_has_the_true_revocation_or_says_that_it_is_unknown() {
    for (has_view, restores) in [(true, 1), (true, 2), (false, 1)] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        world.pass(Duration::from_secs(1));
        world.reprotect();
        certify(&mut world);
        let mut last = Memory::of(world.state.view.clone());
        last.view.take_if(|_| !has_view);
        for _ in 0..restores {
            world.lose_control(&backup);
            (11..14).for_each(|id| world.answer(id, last.clone()));
            (11..14).for_each(|id| _ = world.start(id));
            last = Memory::of(world.state.view.clone());
        }
        world.destroy(Destruction::At(Timestamp(0))).unwrap();
        let certificate = certify(&mut world);
        let version = &certificate.versions[0];
        let says_so = certificate.not_scanned.iter().any(|it| it.contains("1 was revoked"));
        let expected = match has_view {
            true => ("olga", Timestamp(2000), false),
            false => ("unknown", world.now, true),
        };
        assert_eq!((&*version.revoked_by, version.revoked_at, says_so), expected);
        let made = world.state.keys.tenants()[&TENANT].active();
        assert_eq!((made.created_at, made.is_creation_undated), (expected.1, !has_view));
    }
}

/// Each mark is set in the lost control's view, so that none needs an order of its own here.
#[test]
fn every_lasting_mark_of_a_node_comes_back() {
    let mut world = World::new(5);
    let backup = world.state.clone();
    world.change_node(15, NodeChange::Evict).unwrap();
    world.finish_departures();
    world.change_node(14, NodeChange::Evict).unwrap();
    let mut last = world.state.view.clone();
    last.conditions[&NodeId(14)].gets_names = true;
    last.conditions[&NodeId(14)].abandoned = true;
    last.conditions.entry(NodeId(15)).or_default().has_erased_all = true;
    assert!(last.is_news_to(NodeId(11), &world.state.view));
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    assert!(!world.state.view.awaits_disks());
    for (id, node) in last.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage) {
        assert_eq!(world.state.view.nodes[id].lasting(), node.lasting());
        assert_eq!(world.state.view.condition(*id), last.condition(*id), "node {id}");
    }
}

fn send_away(world: &mut World, change: NodeChange, erases: bool) {
    world.change_node(15, change).unwrap();
    world.finish_departures();
    if erases && change == NodeChange::Drain {
        let empty_at = Some(world.state.view.revision);
        world.stand(15, Standing { empty_at, ..Standing::default() });
    } else if erases {
        let incarnation = world.state.view.nodes[&NodeId(15)].incarnation;
        world.start(15);
        assert_eq!(world.state.view.nodes[&NodeId(15)].incarnation, incarnation.next());
        world.apply(Command::DiskErased(NodeId(15), incarnation.next())).unwrap();
    }
    world.kill(15);
    assert!(world.state.view.is_evicted(NodeId(15)));
}

/// Whether the next certificate lists the node as unerased, and whether it lists it at all.
fn listing_after_restore(world: &mut World, backup: &State) -> (bool, bool) {
    restore_and_start(world, backup);
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    let mut disks = certify(world).disks_outstanding;
    disks.retain(|disk| disk.node == "node-15");
    (disks.iter().any(|disk| disk.reason.starts_with("evicted")), !disks.is_empty())
}

#[test]
fn a_node_that_left_after_the_backup_is_called_unerased_only_if_it_was() {
    for change in [NodeChange::Drain, NodeChange::Evict] {
        for erases in [false, true] {
            let mut world = World::new(5);
            let backup = world.state.clone();
            send_away(&mut world, change, erases);
            let expected = (!erases, !erases);
            assert_eq!(listing_after_restore(&mut world, &backup), expected, "{change:?}");
            let was_drained = world.state.view.condition(NodeId(15)).was_drained;
            assert_eq!(was_drained, change == NodeChange::Drain);
        }
    }
}

#[test]
fn an_erasure_in_the_backup_does_not_count_for_a_node_that_has_rejoined_and_left_again() {
    let mut world = World::new(5);
    send_away(&mut world, NodeChange::Evict, true);
    let backup = world.state.clone();
    world.change_node(15, NodeChange::Resume).unwrap();
    world.start(15);
    world.finish_group_moves();
    send_away(&mut world, NodeChange::Evict, false);
    assert_eq!(listing_after_restore(&mut world, &backup), (true, true));
}

#[test]
fn a_drained_node_that_ran_until_control_was_lost_is_listed_unless_its_last_start_was_empty() {
    for starts_again in [false, true] {
        let mut world = World::new(5);
        let backup = world.state.clone();
        world.change_node(15, NodeChange::Drain).unwrap();
        world.finish_departures();
        let empty_at = Some(world.state.view.revision);
        world.stand(15, Standing { empty_at, ..Standing::default() });
        if starts_again {
            world.apply(Command::Register(NodeId(15), world.registration(15))).unwrap();
        }
        let last = Memory::of(world.state.view.clone());
        world.lose_control(&backup);
        (11..15).for_each(|id| world.answer(id, last.clone()));
        world.change_node(15, NodeChange::Resume).unwrap();
        (11..15).for_each(|id| _ = world.start(id));
        world.change_node(15, NodeChange::Evict).unwrap();
        world.finish_departures();
        assert!(world.state.view.is_evicted(NodeId(15)));
        world.reprotect();
        let disks = certify(&mut world).disks_outstanding;
        assert_eq!(disks.iter().any(|disk| disk.node == "node-15"), starts_again);
    }
}

#[test]
#[should_panic = "open bug: restore-forgets-erased-disks"]
fn a_node_that_was_drained_in_format_5_after_the_backup_is_not_called_unerased() {
    let mut world = World::in_format(5, u32::MAX, keyfall_types::FormatVersion::V5);
    let backup = world.state.clone();
    send_away(&mut world, NodeChange::Drain, true);
    let listing = listing_after_restore(&mut world, &backup);
    assert_eq!(listing, (false, false), "open bug: restore-forgets-erased-disks");
}
