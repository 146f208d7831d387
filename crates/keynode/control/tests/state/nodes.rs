use std::time::Duration;

use keyfall_control::state::Command;
use keyfall_proto::control::{ControlError, GroupFilled};
use keyfall_proto::lease::{ClusterId, StopCleanly};
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::Membership::{Evicted, Leaving, Member};
use keyfall_types::{Incarnation, NodeId};

use crate::world::World;

#[test]
fn rule_11_only_the_same_trusted_disk_keeps_its_incarnation() {
    let mut world = World::new(3);
    let old = world.disks[&11];
    assert_eq!(world.start(11).disk.incarnation, Incarnation(1));
    world.disks.insert(11, old);
    assert_eq!(world.start(11).disk.incarnation, Incarnation(2));
    assert_eq!(world.wipe(11).disk.incarnation, Incarnation(3));
    world.disks.get_mut(&11).unwrap().trusted = false;
    assert_eq!(world.start(11).disk.incarnation, Incarnation(4));
    assert_eq!(world.start(11).disk.incarnation, Incarnation(4));
    world.disks.get_mut(&11).unwrap().cluster = ClusterId(2);
    assert!(world.apply(Command::Register(NodeId(11), world.registration(11))).is_err());
}

#[test]
fn rule_11_a_clean_stop_counts_once_and_only_for_the_disk_that_made_it() {
    let mut world = World::new(3);
    let stop = |world: &mut World| {
        let disk = world.disks.get_mut(&11).unwrap();
        disk.counter = disk.counter.next();
        let stop =
            StopCleanly { start: world.state.view.nodes[&NodeId(11)].start, counter: disk.counter };
        world.apply(Command::Stop(NodeId(11), stop)).unwrap();
    };
    stop(&mut world);
    assert!(world.start(11).stopped_cleanly);
    assert!(!world.start(11).stopped_cleanly);
    let copied_while_running = world.disks[&11];
    stop(&mut world);
    assert!(!world.renew(11, Vec::new(), None), "a late renewal must not undo the stop");
    world.disks.insert(11, copied_while_running);
    assert!(!world.start(11).stopped_cleanly);
}

#[test]
fn rule_11_a_new_incarnation_is_no_witness_until_it_is_refilled() {
    let (mut world, node) = (World::new(5), NodeId(11));
    let (group, epoch) =
        world.state.view.groups_kept_on(node).map(|(id, g)| (id, g.epoch)).next().unwrap();
    let incarnation = world.wipe(11).disk.incarnation;
    let is_witness = |world: &World| world.state.view.groups[&group].witnesses().any(|n| n == node);
    assert!(
        world
            .apply(Command::GroupFilled(
                node,
                GroupFilled { group, epoch, incarnation, in_doubt: false }
            ))
            .is_err()
    );
    assert!(!is_witness(&world));
    world.fill(group, node).unwrap();
    assert!(is_witness(&world));
}

#[test]
fn a_retried_registration_is_one_start() {
    let mut world = World::new(3);
    world.disks.remove(&11);
    let command = Command::Register(NodeId(11), world.registration(11));
    assert_eq!(world.apply(command.clone()), world.apply(command));
}

#[test]
fn renewals_leave_the_revision_alone_and_outrun_an_expiry() {
    let mut world = World::new(3);
    let (revision, renewals) =
        (world.state.view.revision, world.state.members[&NodeId(11)].renewals);
    assert!(world.renew(11, Vec::new(), None));
    world.apply(Command::Expire(vec![(NodeId(11), renewals)])).unwrap();
    assert_eq!(world.state.view.revision, revision);
}

#[test]
fn eviction_waits_for_groups_ranges_and_the_survey() {
    let mut world = World::new(6);
    world.kill(11);
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_group_moves();
    let first_survey = world.survey();
    world.wipe(12);
    assert!(world.survey() > first_survey, "a lost disk voids what it confirmed");
    world.pass_surveys();
    assert_eq!(world.membership(11), Leaving);
    world.finish_range_moves();
    assert_eq!(world.membership(11), Evicted);
    assert!(!world.renew(11, Vec::new(), None));
    let incarnation = world.start(11).disk.incarnation;
    assert_eq!((incarnation, world.membership(11)), (Incarnation(2), Evicted));
    world.change_node(11, NodeChange::Resume).unwrap();
    assert_eq!(world.membership(11), Evicted, "its disk is not erased");
    world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
    assert_eq!(world.membership(11), Member);
}

#[test]
fn eviction_is_refused_while_it_could_lose_data_or_keys() {
    let is_blocked = |world: &mut World, id| {
        matches!(world.change_node(id, NodeChange::Evict), Err(ControlError::Blocked(_)))
    };
    assert!(is_blocked(&mut World::new(3), 11));
    let mut world = World::new(5);
    [11, 12, 1].into_iter().for_each(|id| world.kill(id));
    assert!(is_blocked(&mut world, 11) && is_blocked(&mut world, 2));
    assert!(!is_blocked(&mut world, 1));
    assert!(is_blocked(&mut world, 2));
    assert!(world.apply(Command::Register(NodeId(1), world.registration(1))).is_err());
}

#[test]
fn a_silent_node_is_evicted_unless_it_returns_or_many_are_silent() {
    let mut world = World::new(5);
    world.kill(11);
    assert_eq!(world.plan(), 0);
    world.waited = Duration::from_mins(10);
    [12, 13].into_iter().for_each(|id| world.kill(id));
    assert_eq!(world.plan(), 0);
    [12, 13].into_iter().for_each(|id| _ = world.start(id));
    world.plan();
    assert_eq!(world.membership(11), Leaving);
    world.start(11);
    assert_eq!(world.membership(11), Member);
    world.kill(11);
    world.finish_departures();
    assert_eq!(world.membership(11), Evicted);
}

#[test]
fn a_drained_node_goes_when_it_stops_and_stays_out_until_resumed() {
    let mut world = World::new(5);
    world.change_node(11, NodeChange::Drain).unwrap();
    world.finish_departures();
    assert_eq!(world.membership(11), Leaving);
    world.kill(11);
    let incarnation = world.start(11).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
    assert_eq!(world.membership(11), Evicted);
    world.change_node(11, NodeChange::Resume).unwrap();
    assert_eq!(world.finish_group_moves(), 30);
}

#[test]
fn only_a_node_that_no_operator_evicted_rejoins_by_itself() {
    for (before, after, expected) in
        [(false, false, Member), (true, false, Evicted), (false, true, Evicted)]
    {
        let mut world = World::new(5);
        world.kill(11);
        world.waited = Duration::from_mins(10);
        if before {
            world.change_node(11, NodeChange::Evict).unwrap();
        }
        world.finish_departures();
        assert_eq!(world.membership(11), Evicted);
        if after {
            world.change_node(11, NodeChange::Evict).unwrap();
        }
        let incarnation = world.start(11).disk.incarnation;
        world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
        assert_eq!(world.membership(11), expected);
    }
}

#[test]
fn rule_11_a_machine_that_is_rolled_back_while_it_runs_must_start_again() {
    let mut world = World::new(3);
    world.revoke();
    let snapshot = world.disks[&11];
    world.report_clean(&[11, 11, 11]);
    world.disks.insert(11, snapshot);
    assert!(!world.renew(11, Vec::new(), None));
    assert_eq!(world.start(11).disk.incarnation, Incarnation(2));
    assert!(world.state.jobs.values().all(|job| job.reports.is_empty()));
}

#[test]
fn rule_11_a_clean_stop_counts_until_the_present_start_spends_it() {
    let (mut world, node) = (World::new(3), NodeId(11));
    let (start, counter) =
        (world.state.view.nodes[&node].start, world.state.members[&node].counter);
    world.apply(Command::Stop(node, StopCleanly { start, counter })).unwrap();
    let earlier = world.start(11);
    assert!(earlier.has_unspent_stop && world.start(11).has_unspent_stop);
    world.apply(Command::SpendCleanStop((node, earlier.start))).unwrap_err();
    let present = world.start(11);
    assert!(present.has_unspent_stop);
    world.apply(Command::SpendCleanStop((node, present.start))).unwrap();
    assert!(!world.start(11).has_unspent_stop);
}
