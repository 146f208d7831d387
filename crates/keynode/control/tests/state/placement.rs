use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_control::planner::place_range;
use keyfall_control::state::Command;
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::control::GroupFilled;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::Membership;
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId};

use crate::world::{TENANT, World};

/// The largest difference between two staying nodes in their groups of any one cohort.
fn unevenness(world: &World) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    for (id, group) in &world.state.view.groups {
        let cohort = world.state.placement.cohorts().iter().rfind(|first| *first <= id).unwrap();
        group.nodes().for_each(|node| *counts.entry((cohort, node)).or_default() += 1);
    }
    let spread = |cohort| {
        let on = |(node, _)| counts.get(&(cohort, node)).copied().unwrap_or(0);
        let shares = || world.state.view.staying_storage().map(on);
        shares().max().unwrap() - shares().min().unwrap()
    };
    world.state.placement.cohorts().iter().map(spread).max().unwrap()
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
    let group = world.state.view.groups_kept_on(NodeId(16)).next().unwrap().0;
    (world, group)
}

#[test]
fn a_new_cluster_is_even_from_the_start() {
    for (nodes, zones) in [(3, 3), (4, 4), (5, 5), (12, 3), (150, 10)] {
        let mut world = World::in_zones(nodes, zones);
        assert_zones_apart(&world);
        assert_eq!(world.state.view.groups.len(), nodes as usize * 10);
        assert!(unevenness(&world) <= 1 && world.finish_group_moves() == 0, "{nodes} nodes");
        let voters = if nodes < 5 { 3 } else { 5 };
        assert!(world.ranges().iter().all(|range| range.voters.len() == voters));
    }
}

#[test]
fn a_node_shares_its_groups_with_many_others_so_that_it_is_rebuilt_in_parallel() {
    let world = World::new(60);
    let groups = world.state.view.groups_kept_on(NodeId(11));
    let partners: BTreeSet<_> = groups.flat_map(|(_, group)| group.nodes()).collect();
    assert_eq!(partners.len(), 21, "itself, and two others in each of its ten triples");
}

#[test]
fn growing_and_shrinking_keeps_every_cohort_even() {
    for one_by_one in [false, true] {
        let mut world = World::new(5);
        for id in 16..31 {
            world.start(id);
            if one_by_one {
                world.finish_group_moves();
            }
        }
        world.finish_departures();
        assert_eq!(unevenness(&world), 0);
        assert!((20 * 20..=20 * 30).contains(&(world.state.view.groups.len() * 3)));
        assert!(
            world.state.view.staying_storage().all(|(id, _)| world
                .state
                .placement
                .directory()
                .ranges_on(id)
                == 1)
        );
        (11..21).for_each(|id| _ = world.change_node(id, NodeChange::Drain).unwrap());
        world.finish_departures();
        assert!(unevenness(&world) <= 1);
        assert!((11..21).all(|id| world.state.view.groups_kept_on(NodeId(id)).next().is_none()));
    }
}

#[test]
fn one_more_node_gets_its_share_and_nothing_else_moves() {
    let mut world = World::new(29);
    world.start(40);
    assert_eq!(world.finish_group_moves(), 29);
}

#[test]
fn zones_stay_apart_through_growth_and_come_apart_when_there_are_enough() {
    let mut world = World::in_zones(6, 3);
    (17..24).for_each(|id| _ = world.start(id));
    world.change_node(11, NodeChange::Drain).unwrap();
    world.finish_group_moves();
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
    world.finish_group_moves();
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
    world.finish_group_moves();
    assert_eq!(world.state.view.groups_kept_on(NodeId(11)).count(), 0);
}

fn fill_disk(world: &mut World, id: u32) {
    let troubles = [(Work::Space, "the disk is full".into())].into();
    world.stand(id, Standing { troubles, ..Standing::default() });
}

/// Moves each range to where control would send it, and returns the voters of the first.
fn place_ranges(world: &mut World) -> Vec<NodeId> {
    for range in world.ranges() {
        let state = &world.state;
        let voters = place_range(state, &range.voters, |_| 0, |node| state.view.has_space(node));
        let (generation, incarnations) =
            (range.generation + 1, vec![Incarnation::FIRST; voters.len()]);
        let moved = RangeDescriptor { voters, generation, incarnations, ..range };
        world.apply(Command::Ranges(vec![moved])).unwrap();
    }
    world.ranges().remove(0).voters
}

fn names(world: &World, waiting: u32, awaited: u32) -> bool {
    let name = Some(format!("node-{awaited}"));
    world.info(waiting).blockers.iter().any(|blocker| blocker.node == name)
}

#[test]
fn full_nodes_give_groups_to_new_ones_and_get_none() {
    for full in [11..14, 11..12] {
        let mut world = World::new(3);
        full.clone().for_each(|id| fill_disk(&mut world, id));
        world.start(14);
        world.plan();
        let mut moves = world.state.view.groups.values().filter_map(|group| group.moving);
        assert!(moves.all(|step| step.to == NodeId(14)));
        world.finish_group_moves();
        let groups = |id| world.state.view.groups_kept_on(NodeId(id)).count();
        assert!(groups(14) >= 22 && full.clone().all(|id| groups(id) <= 23), "{full:?}");
    }
}

#[test]
fn a_disk_that_is_too_small_for_its_refill_gives_up_its_unfilled_groups() {
    let mut world = World::new(4);
    world.wipe(11);
    fill_disk(&mut world, 11);
    world.pass(Duration::from_mins(1));
    world.finish_group_moves();
    assert_eq!(world.state.view.degraded_groups().count(), 0);
}

#[test]
fn a_dead_voter_goes_though_the_only_node_that_could_replace_it_is_full() {
    let mut world = World::new(6);
    let voters = world.ranges().remove(0).voters;
    let full = (11..17).find(|id| !voters.contains(&NodeId(*id))).unwrap();
    let (dead, other) = (voters[0].0, voters[1].0);
    fill_disk(&mut world, full);
    world.kill(dead);
    world.change_node(dead, NodeChange::Evict).unwrap();
    world.finish_group_moves();
    assert_eq!(place_ranges(&mut world), voters[1..]);
    world.pass_surveys();
    assert_eq!(world.membership(dead), Membership::Evicted);
    assert!(!world.info(other).settled && names(&world, other, full));
    world.stand(full, Standing::default());
    assert_eq!(place_ranges(&mut world).len(), 5);
    assert!(world.info(other).settled);
}

#[test]
fn a_drain_waits_for_the_node_that_keeps_the_zones_apart_and_names_it() {
    let mut world = World::in_zones(6, 3);
    world.change_node(11, NodeChange::Drain).unwrap();
    world.kill(14);
    world.finish_group_moves();
    assert_zones_apart(&world);
    assert!(names(&world, 11, 14));
    world.start(14);
    world.finish_departures();
    assert_zones_apart(&world);
    assert_eq!(world.state.view.groups_kept_on(NodeId(11)).count(), 0);
}

#[test]
fn a_barred_node_waits_for_no_full_one() {
    for zones in [3, 6] {
        let mut world = World::in_zones(6, zones);
        let voters = world.ranges().remove(0).voters;
        let full = (11..17).find(|id| !voters.contains(&NodeId(*id))).unwrap();
        // With three zones, these two share one.
        let barred = if full < 14 { full + 3 } else { full - 3 };
        fill_disk(&mut world, full);
        world.change_node(barred, NodeChange::Evict).unwrap();
        world.finish_group_moves();
        assert_eq!(world.state.view.groups_kept_on(NodeId(barred)).count(), 0, "{zones} zones");
        assert!(!place_ranges(&mut world).contains(&NodeId(barred)), "{zones} zones");
        world.pass_surveys();
        assert_eq!(world.membership(barred), Membership::Evicted);
    }
}

#[test]
fn a_job_names_what_the_eviction_of_a_barred_node_waits_for() {
    let mut world = World::new(4);
    world.reprotect();
    world.report_clean(&[12, 13, 14]);
    fill_disk(&mut world, 14);
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_group_moves();
    let blockers = world.reporter().destruction_blockers(TENANT);
    let has = |kind: &str, node: &str| {
        blockers.iter().any(|it| it.kind == kind && it.node.as_deref() == Some(node))
    };
    assert!(has("node-trouble", "node-14") && !has("sweeping", "node-11"), "{blockers:?}");
}

#[test]
fn a_draining_voter_is_not_replaced_by_a_third_in_one_zone() {
    // The zones have 11, 14 and 17; 12, 15 and 18; and 13 and 16.
    let mut world = World::in_zones(8, 3);
    let voters = [11, 14, 12, 15, 13].map(NodeId);
    world.change_node(13, NodeChange::Drain).unwrap();
    let place = |is_back: bool| {
        place_range(&world.state, &voters, |_| 0, |node| is_back || node != NodeId(16))
    };
    assert_eq!(place(false), voters);
    assert_eq!(place(true), [11, 12, 14, 15, 16].map(NodeId));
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
