//! What a restored control must not take for granted, nor one whose format has just risen.

mod clock;
mod evidence;
mod formats;
mod later_keys;
mod later_orders;
mod lost_ends;
pub mod recall;
mod registry;
mod thefts;
mod unconfirmed;

use keyfall_control::state::{Command, DeletionStep, KeyCommand, RaiseFormat};
use keyfall_proto::control::ControlError;
use keyfall_proto::keys::KnownKeys;
use keyfall_proto::lease::Register;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::KeyState::{Active, Revoked};
use keyfall_types::{FormatVersion, NodeId};

use crate::world::{TENANT, World, order};

#[test]
fn a_restored_control_hears_a_disk_that_was_not_mounted_at_its_nodes_first_start() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V3);
    let backup = world.state.clone();
    world.revoke();
    let ahead = [(TENANT, KnownKeys::of(&world.state.view.tenants[&TENANT]))].into();
    world.restore(&backup);
    let real = world.disks[&11];
    let start = world.wipe(11).start;
    let nothing = KeyCommand::KnownKeys(NodeId(11), start, Default::default());
    world.apply(Command::Keys(nothing)).unwrap();
    world.disks.insert(11, real);
    let start = world.start(11).start;
    world.apply(Command::Keys(KeyCommand::KnownKeys(NodeId(11), start, ahead))).unwrap();
    assert_eq!(world.key_states(), [Revoked, Active]);
}

#[test]
fn after_a_restore_an_eviction_surveys_the_groups_that_moved_since_the_backup() {
    // The first joined after the backup.
    for leaver in [17, 11] {
        let mut world = World::new(6);
        let backup = world.state.clone();
        world.start(17);
        assert!(world.finish_group_moves() > 0);
        world.restore(&backup);
        (11..=17).for_each(|id| _ = world.start(id));
        world.kill(leaver);
        world.change_node(leaver, NodeChange::Evict).unwrap();
        world.finish_group_moves();
        assert_eq!(world.state.view.surveys[&world.survey()].groups, None, "node {leaver}");
    }
}

#[test]
fn a_restore_does_not_take_up_a_deletion_that_may_have_been_cancelled() {
    let mut world = World::new(3);
    world.apply(Command::DeleteTenant(DeletionStep::Begin(order(), TENANT))).unwrap();
    let backup = world.state.clone();
    world.restore(&backup);
    assert_eq!(world.state.view.tenants[&TENANT].deletion, None);
}

#[test]
fn a_start_of_the_first_release_is_refused_if_the_format_rose_while_it_was_checked() {
    let mut world = World::new(3);
    let request = Register { reads: FormatVersion::V1, ..world.registration(11) };
    let outcome = world.apply(Command::Register(NodeId(11), request));
    assert!(matches!(outcome, Err(ControlError::Invalid(_))), "{outcome:?}");
}

#[test]
fn no_number_is_given_out_on_the_word_of_two_empty_directories() {
    for disk_comes_back in [true, false] {
        let mut world = World::in_format(3, u32::MAX, FormatVersion::V3);
        // A disk that was replaced before the backup is no reason to wait.
        world.wipe(13);
        world.restore(&world.state.clone());
        let real = world.disks[&11];
        let tell = |world: &mut World, node, start| {
            let nothing = KeyCommand::KnownKeys(NodeId(node), start, Default::default());
            world.apply(Command::Keys(nothing)).unwrap();
        };
        for node in [11, 12, 13] {
            let start = if node == 13 { world.start(node) } else { world.wipe(node) }.start;
            tell(&mut world, node, start);
        }
        let unheard =
            world.state.members.nodes_with_unheard_keys(&world.state.view, &world.state.recovery);
        assert_eq!(unheard, [NodeId(11), NodeId(12)]);
        assert!(world.reporter().unheard_keys(&unheard)[0].advice.contains("node resume node-11"));
        if disk_comes_back {
            world.disks.insert(11, real);
            let start = world.start(11).start;
            tell(&mut world, 11, start);
        } else {
            world.change_node(11, NodeChange::Resume).unwrap();
        }
        assert_eq!(
            world.state.members.nodes_with_unheard_keys(&world.state.view, &world.state.recovery,),
            []
        );
    }
}

#[test]
fn a_job_is_numbered_above_the_era_though_control_was_restored_before_format_4() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V3);
    world.restore(&world.state.clone());
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    let raise = RaiseFormat { to: FormatVersion::V4, readers };
    world.apply(Command::RaiseFormat(raise)).unwrap();
    for node in 11..14 {
        let start = world.start(node).start;
        let nothing = KeyCommand::KnownKeys(NodeId(node), start, Default::default());
        world.apply(Command::Keys(nothing)).unwrap();
    }
    world.revoke();
    let era = world.start(11).disk.era;
    assert!(era.0 > 0 && world.state.view.tenants[&TENANT].job.unwrap().id.0 > era.0);
}
