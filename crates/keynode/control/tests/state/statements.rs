//! What an admin has said of a disk holds for later certificates, but never for another disk.

use keyfall_control::state::Command;
use keyfall_proto::operator::{
    Administer, Administration, DestroyedDisk, DiskOutcome, NodeChange, StepWaiver, Tenants,
};
use keyfall_proto::view::Stolen;
use keyfall_types::NodeId;

use crate::disks::outstanding_after_a_job;
use crate::world::{World, order};

fn administer(world: &mut World, change: Administration) -> bool {
    world.apply(Command::Administer(Administer { order: order(), change })).is_ok()
}

fn shred(world: &mut World, is_former: bool) -> bool {
    let (tenants, node, statement) = (Tenants::All, "node-11".into(), "Shredded".into());
    let word =
        DestroyedDisk { tenants, serial: None, node, is_former, statement, is_stolen: false };
    administer(world, Administration::DestroyedDisk(word))
}

fn replace_disk(world: &mut World) {
    world.wipe(11);
    world.refill(11);
}

fn evict(world: &mut World) {
    world.kill(11);
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_departures();
}

fn addenda_after_a_job(world: &mut World) -> Vec<DiskOutcome> {
    assert_eq!(outstanding_after_a_job(world), ["node-11"]);
    world.state.worded_addenda(1).into_iter().map(|it| it.outcome).collect()
}

#[test]
fn a_statement_holds_for_later_certificates_until_another_disk_leaves() {
    for (is_replaced_again, is_said_again) in [(false, false), (true, false), (true, true)] {
        let mut world = World::new(5);
        assert!(!shred(&mut world, true) && !shred(&mut world, false), "no disk has left");
        replace_disk(&mut world);
        assert!(shred(&mut world, true));
        if is_replaced_again {
            replace_disk(&mut world);
        }
        assert!(!is_said_again || shred(&mut world, true));
        let is_accounted_for = !addenda_after_a_job(&mut world).is_empty();
        assert_eq!(is_accounted_for, is_replaced_again == is_said_again);
    }
}

#[test]
fn a_statement_follows_an_evicted_disk_when_its_node_gets_another() {
    for gets_another in [false, true] {
        let mut world = World::new(5);
        evict(&mut world);
        assert!(shred(&mut world, false));
        if gets_another {
            rejoin_on_another_disk(&mut world);
        }
        assert!(matches!(addenda_after_a_job(&mut world)[..], [DiskOutcome::Destroyed { .. }]));
    }
}

fn rejoin_on_another_disk(world: &mut World) {
    world.change_node(11, NodeChange::Resume).unwrap();
    let incarnation = world.wipe(11).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
}

#[test]
fn a_stolen_disk_stays_stolen_when_its_node_is_resumed_on_another() {
    let mut world = World::new(5);
    administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
    evict(&mut world);
    let steps = world.state.view.thefts[&1].steps().into();
    let waiver = StepWaiver { incident: 1, steps, reason: "A drill".into() };
    administer(&mut world, Administration::WaiveSteps(waiver));
    rejoin_on_another_disk(&mut world);
    assert!(matches!(addenda_after_a_job(&mut world)[..], [DiskOutcome::Stolen(_)]));
}
