//! Certificates list the disks that may still hold copies, and no others.

use keyfall_control::report::certificate;
use keyfall_control::state::Command;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::standing::Standing;
use keyfall_proto::view::Membership::{Evicted, Leaving, Member};
use keyfall_types::{FormatVersion, NodeId};

use crate::several_disks::{disk, world_of};
use crate::world::{KEY_NODES, World};

/// The disks that `addressee` means are then empty, and still run.
fn drain(world: &mut World, addressee: u32) {
    world.change_node(addressee, NodeChange::Drain).unwrap();
    world.finish_departures();
    for id in world.state.view.members_meant_by(NodeId(addressee)) {
        if world.state.view.is_up(id) {
            let empty_at = Some(world.state.view.revision);
            world.stand(id.0, Standing { empty_at, ..Standing::default() });
        }
    }
}

fn evict_dead(world: &mut World, id: u32) {
    world.kill(id);
    world.change_node(id, NodeChange::Evict).unwrap();
    world.finish_departures();
}

fn start_and_erase(world: &mut World, id: u32) {
    let incarnation = world.start(id).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(id), incarnation)).unwrap();
}

/// The disk never stores control's answer.
fn start_and_lose_power(world: &mut World, id: u32) {
    world.apply(Command::Register(NodeId(id), world.registration(id))).unwrap();
}

fn outstanding_after_a_job(world: &mut World) -> Vec<String> {
    world.reprotect();
    world.prove();
    world.report_keys(&KEY_NODES);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let disks = certificate(&world.state, 1).unwrap().disks_outstanding;
    disks.into_iter().map(|disk| disk.node).collect()
}

#[test]
fn the_further_disks_of_a_resumed_node_rejoin_only_as_they_start() {
    let mut world = world_of(&[3; 4]);
    let (node, [first, kept, removed]) =
        (world.state.view.addressee("node-14").unwrap().0, [0, 1, 2].map(|it| disk(14, it)));
    drain(&mut world, removed);
    world.kill(removed);
    drain(&mut world, node);
    world.kill(first);
    world.kill(kept);
    start_and_erase(&mut world, kept);
    world.kill(kept);

    world.change_node(node, NodeChange::Resume).unwrap();

    assert!(!world.renew(kept, Vec::new(), None), "a start that was only cut off must end");
    world.start(first);
    start_and_erase(&mut world, kept);
    assert_eq!([first, kept, removed].map(|id| world.membership(id)), [Member, Member, Evicted]);
    assert_eq!(outstanding_after_a_job(&mut world), [""; 0]);
}

#[test]
fn a_drained_disk_that_is_replaced_is_listed_only_before_format_6() {
    let (v5, v6) = (FormatVersion::V5, FormatVersion::V6);
    for (format, is_seen_down, listed) in [(v6, true, 0), (v6, false, 0), (v5, true, 1)] {
        let mut world = World::in_format(4, 4, format);
        drain(&mut world, 14);
        if is_seen_down {
            world.kill(14);
        }
        world.wipe(14);
        world.change_node(14, NodeChange::Resume).unwrap();
        assert_eq!(outstanding_after_a_job(&mut world).len(), listed);
        assert_eq!(world.state.members.unsearched_disks(&world.state.view,).len(), listed);
    }
}

#[test]
fn a_drained_disk_that_stops_while_its_survey_runs_again_is_listed_only_if_it_has_restarted() {
    for has_restarted in [false, true] {
        let mut world = World::new(5);
        drain(&mut world, 14);
        world.wipe(11);
        if has_restarted {
            start_and_lose_power(&mut world, 14);
        }
        world.kill(14);
        assert_eq!(world.membership(14), Leaving);
        world.refill(11);
        world.finish_departures();
        assert_eq!(world.membership(14), Evicted);
        assert_eq!(outstanding_after_a_job(&mut world).contains(&"node-14".into()), has_restarted);
    }
}

#[test]
fn a_disk_that_is_replaced_before_it_is_empty_or_after_it_has_rejoined_is_listed() {
    let pasts: [fn(&mut World); 3] = [
        |world| evict_dead(world, 14),
        |world| _ = world.change_node(14, NodeChange::Drain).unwrap(),
        |world| {
            drain(world, 14);
            world.change_node(14, NodeChange::Resume).unwrap();
        },
    ];
    for past in pasts {
        let mut world = World::new(4);
        past(&mut world);
        // The erasure of its successor says nothing of it.
        world.wipe(14);
        start_and_erase(&mut world, 14);
        world.wipe(14);
        assert_eq!(outstanding_after_a_job(&mut world), ["node-14"]);
    }
}

#[test]
fn an_evicted_disk_that_misses_controls_answers_stays_one_disk() {
    let mut world = World::new(4);
    evict_dead(&mut world, 14);
    assert_eq!(outstanding_after_a_job(&mut world), ["node-14"]);
    (0..2).for_each(|_| start_and_lose_power(&mut world, 14));
    start_and_erase(&mut world, 14);
    assert_eq!(world.state.evidence.addenda_of(1).len(), 1);
    assert_eq!(world.state.members.unsearched_disks(&world.state.view,), []);
}

#[test]
fn a_damaged_disk_that_misses_controls_answers_stays_one_disk() {
    let mut world = World::new(4);
    for _ in 0..2 {
        let mark = world.disks.get_mut(&14).unwrap();
        (mark.trusted, mark.counter) = (false, mark.counter.next());
        start_and_lose_power(&mut world, 14);
    }
    world.start(14);
    assert_eq!(outstanding_after_a_job(&mut world), [""; 0]);
}

#[test]
fn an_image_from_before_a_start_that_got_a_lease_is_another_disk() {
    let mut world = World::new(4);
    evict_dead(&mut world, 14);
    let image = world.disks[&14];
    world.start(14);
    world.disks.insert(14, image);
    start_and_erase(&mut world, 14);
    assert_eq!(outstanding_after_a_job(&mut world), ["node-14"]);
}

#[test]
#[should_panic = "open bug: drained-disk-is-outstanding"]
fn a_disk_that_was_drained_and_replaced_in_format_5_is_not_outstanding() {
    let mut world = World::in_format(4, 4, FormatVersion::V5);
    drain(&mut world, 14);
    world.kill(14);
    world.wipe(14);
    world.change_node(14, NodeChange::Resume).unwrap();
    let is_listed = !outstanding_after_a_job(&mut world).is_empty();
    assert!(!is_listed, "open bug: drained-disk-is-outstanding");
}
