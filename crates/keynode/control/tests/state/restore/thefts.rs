//! A node or a token that may be in the wrong hands gains nothing from a restore.

use keyfall_control::state::Command;
use keyfall_member::Memory;
use keyfall_proto::operator::{Administer, Administration, NodeChange, StepWaiver};
use keyfall_proto::view::Stolen;
use keyfall_types::NodeId;

use crate::world::{World, order};

#[test]
fn giving_up_a_stolen_nodes_disk_succeeds_and_does_not_welcome_the_node() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    let change = Administration::OpenIncident(Stolen::StorageNode(NodeId(13)));
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
    let last = Memory::of(world.state.view.clone());
    world.lose_control(&backup);
    [11, 12].into_iter().for_each(|id| world.answer(id, last.clone()));
    world.change_node(13, NodeChange::Resume).unwrap();
    assert!(!world.state.view.awaits_disks() && world.state.view.is_with_thief(NodeId(13)));
    assert!(world.change_node(13, NodeChange::Resume).is_err());
}

#[test]
fn giving_up_a_disk_withdraws_every_token_but_the_restorers() {
    for gives_up in [false, true] {
        let mut world = World::new(3);
        for name in ["olga", "erin"] {
            let change = Administration::AdoptAdmin { name: name.into(), token_hash: name.into() };
            world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
        }
        let (mut backup, last) = (world.state.clone(), Memory::of(world.state.view.clone()));
        backup.view.restoration.restorer = Some("olga".into());
        world.lose_control(&backup);
        [11, 12].into_iter().for_each(|id| world.answer(id, last.clone()));
        if gives_up {
            world.change_node(13, NodeChange::Resume).unwrap();
        } else {
            world.answer(13, last);
        }
        let expected: &[&str] = if gives_up { &["olga"] } else { &["erin", "olga"] };
        assert_eq!(Vec::from_iter(world.state.view.token_names()), expected);
    }
}

#[test]
fn giving_up_a_disk_withdraws_a_token_that_was_added_since_the_backup() {
    let mut world = World::new(3);
    let mut backup = world.state.clone();
    backup.view.restoration.restorer = Some("olga".into());
    let adopt = |world: &mut World, name: &str| {
        let change = Administration::AdoptAdmin { name: name.into(), token_hash: name.into() };
        world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
    };
    ["olga", "fred"].into_iter().for_each(|name| adopt(&mut world, name));
    let last = Memory::of(world.state.view.clone());
    world.lose_control(&backup);
    [11, 12].into_iter().for_each(|id| world.answer(id, last.clone()));
    world.change_node(13, NodeChange::Resume).unwrap();
    ["olga", "fred"].into_iter().for_each(|name| adopt(&mut world, name));
    assert_eq!(Vec::from_iter(world.state.view.token_names()), ["olga"]);
}

/// Node 14 was stolen and evicted after the backup. It is given up once these have answered.
fn stays_stolen_when_given_up_after(answering: &[u32]) -> bool {
    let mut world = World::new(4);
    let backup = world.state.clone();
    let administer = |world: &mut World, change| {
        world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
    };
    world.kill(14);
    administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(14))));
    world.change_node(14, NodeChange::Evict).unwrap();
    world.finish_departures();
    let steps = world.state.view.thefts[&1].steps().to_vec();
    let waiver = StepWaiver { incident: 1, steps, reason: "Told".into() };
    administer(&mut world, Administration::WaiveSteps(waiver));
    let last = Memory::of(world.state.view.clone());
    world.lose_control(&backup);
    answering.iter().for_each(|id| world.answer(*id, last.clone()));
    _ = world.change_node(14, NodeChange::Resume);
    (11..14).for_each(|id| world.answer(id, last.clone()));
    let stays_stolen = world.state.view.is_with_thief(NodeId(14));
    world.change_node(14, NodeChange::ResumeNotStolen).unwrap();
    assert!(!world.state.view.is_with_thief(NodeId(14)));
    stays_stolen
}

#[test]
fn while_a_disk_is_awaited_no_order_to_give_one_up_ends_a_theft() {
    for answering in [&[][..], &[11], &[11, 12]] {
        assert!(stays_stolen_when_given_up_after(answering), "after {answering:?}");
    }
}

#[test]
fn an_order_to_give_up_a_disk_ends_no_theft_though_the_wait_has_just_ended() {
    assert!(stays_stolen_when_given_up_after(&[11, 12, 13]));
}
