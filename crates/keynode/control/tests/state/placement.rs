use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_control::state::Command;
use keyfall_proto::control::GroupFilled;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::standing::Standing;
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId};

use crate::world::World;

/// The largest difference between two staying nodes in their groups of any one cohort.
fn unevenness(world: &World) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    for (id, group) in &world.state.view.groups {
        let cohort = world.state.cohorts.iter().rfind(|first| *first <= id).unwrap();
        group.nodes().for_each(|node| *counts.entry((cohort, node)).or_default() += 1);
    }
    let spread = |cohort| {
        let on = |(node, _)| counts.get(&(cohort, node)).copied().unwrap_or(0);
        let shares = || world.state.staying_storage().map(on);
        shares().max().unwrap() - shares().min().unwrap()
    };
    world.state.cohorts.iter().map(spread).max().unwrap()
}

fn assert_zones_apart(world: &World) {
    for group in world.state.view.groups.values() {
        let zones: BTreeSet<_> =
            group.nodes().map(|node| &world.state.view.nodes[&node].zone).collect();
        assert_eq!(zones.len(), 3);
    }
}

/// A cluster that has just grown, and one of its moves.
fn moving() -> (World, GroupId) {
    let mut world = World::new(5);
    world.start(16);
    world.plan();
    let group = world.state.groups_kept_on(NodeId(16)).next().unwrap().0;
    (world, group)
}

#[test]
fn a_new_cluster_is_even_from_the_start() {
    for (nodes, zones) in [(3, 3), (4, 4), (5, 5), (12, 3), (150, 10)] {
        let mut world = World::in_zones(nodes, zones);
        assert_zones_apart(&world);
        assert_eq!(world.state.view.groups.len(), nodes as usize * 10);
        assert!(unevenness(&world) <= 1 && world.settle_groups() == 0, "{nodes} nodes");
        let voters = if nodes < 5 { 3 } else { 5 };
        assert!(world.ranges().iter().all(|range| range.voters.len() == voters));
    }
}

#[test]
fn a_node_shares_its_groups_with_many_others_so_that_it_is_rebuilt_in_parallel() {
    let world = World::new(60);
    let groups = world.state.groups_kept_on(NodeId(11));
    let partners: BTreeSet<_> = groups.flat_map(|(_, group)| group.nodes()).collect();
    assert!(partners.len() > 25, "{}", partners.len());
}

#[test]
fn growing_and_shrinking_keeps_every_cohort_even() {
    for one_by_one in [false, true] {
        let mut world = World::new(5);
        for id in 16..31 {
            world.start(id);
            if one_by_one {
                world.settle_groups();
            }
        }
        world.finish_departures();
        assert_eq!(unevenness(&world), 1);
        assert!((20 * 20..=20 * 30).contains(&(world.state.view.groups.len() * 3)));
        assert!(
            world.state.staying_storage().all(|(id, _)| world.state.directory.ranges_on(id) == 1)
        );
        (11..21).for_each(|id| _ = world.change_node(id, NodeChange::Drain).unwrap());
        world.finish_departures();
        assert!(unevenness(&world) <= 1);
        assert!((11..21).all(|id| world.state.groups_kept_on(NodeId(id)).next().is_none()));
    }
}

#[test]
fn one_more_node_gets_its_share_and_nothing_else_moves() {
    let mut world = World::new(29);
    world.start(40);
    assert_eq!(world.settle_groups(), 29);
}

#[test]
fn zones_stay_apart_through_growth_and_come_apart_when_there_are_enough() {
    let mut world = World::in_zones(6, 3);
    (17..24).for_each(|id| _ = world.start(id));
    world.change_node(11, NodeChange::Drain).unwrap();
    world.settle_groups();
    assert_zones_apart(&world);

    let mut world = World::in_zones(4, 2);
    let mut newcomer = world.registration(15);
    newcomer.zone = "third".into();
    let Ok(keyfall_control::state::Outcome::Registered(registered)) =
        world.apply(Command::Register(NodeId(15), newcomer))
    else {
        panic!("refused");
    };
    world.disks.insert(15, registered.disk);
    world.renew(15, Vec::new(), None);
    world.settle_groups();
    assert_zones_apart(&world);
}

#[test]
fn rule_10_a_move_ends_only_at_the_epoch_that_closed_the_group() {
    let (mut world, group) = moving();
    let closed = world.state.view.groups[&group].clone();
    let filled = GroupFilled {
        group,
        epoch: closed.epoch,
        incarnation: Incarnation::FIRST,
        in_doubt: false,
    };
    world.kill(16);
    world.plan();
    let reopened = world.state.view.groups[&group].clone();
    assert!(reopened.moving.is_none() && reopened.epoch > closed.epoch);
    world.start(16);
    world.plan();
    assert_eq!(world.state.view.groups[&group].moving, closed.moving);
    assert!(world.apply(Command::GroupFilled(NodeId(16), filled)).is_err());
    world.fill(group, NodeId(16)).unwrap();
    let moved = &world.state.view.groups[&group];
    assert!(moved.has_member(NodeId(16)) && !moved.has_member(closed.moving.unwrap().from));
}

#[test]
fn a_move_is_aborted_if_its_target_loses_its_disk_or_it_is_stuck() {
    let (mut world, group) = moving();
    world.wipe(16);
    assert_eq!(world.state.view.groups[&group].moving, None);
    let (mut world, group) = moving();
    world.waited = Duration::from_hours(2);
    world.plan();
    assert_eq!(world.state.view.groups[&group].moving, None);
}

#[test]
fn a_target_that_cannot_fetch_its_groups_is_replaced_by_others() {
    let mut world = World::new(6);
    world.kill(11);
    world.change_node(11, NodeChange::Evict).unwrap();
    world.plan();
    let arriving = |world: &World| {
        let moves = world.state.view.groups.values().filter_map(|group| group.moving);
        moves.filter(|step| step.to == NodeId(12)).count()
    };
    assert!(arriving(&world) > 0);
    let fill_failure = Some("group 3: no answer in time".into());
    world.stand(12, Standing { fill_failure, ..Standing::default() });
    world.plan();
    world.plan();
    assert_eq!(arriving(&world), 0);
    world.settle_groups();
    assert_eq!(world.state.groups_kept_on(NodeId(11)).count(), 0);
}

#[test]
fn before_the_format_rises_nothing_enters_the_state_that_the_first_release_cannot_read() {
    let mut world = World::in_format(6, 6, FormatVersion::V1);
    world.wipe(12);
    world.refill(12);
    world.stand(13, Standing { capacity_bytes: 1 << 30, ..Standing::default() });
    world.kill(11);
    world.reprotect();
    world.change_node(11, NodeChange::Evict).unwrap();
    postcard::to_stdvec(&world.state).unwrap();
    world.finish_departures();
    world.prove();
    assert!(world.state.jobs.is_empty());
    postcard::to_stdvec(&world.state).unwrap();
}
