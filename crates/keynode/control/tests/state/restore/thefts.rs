//! A node or a token that may be in the wrong hands gains nothing from a restore.

use keyfall_control::state::Command;
use keyfall_member::Memory;
use keyfall_proto::operator::{Administer, Administration, NodeChange};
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
