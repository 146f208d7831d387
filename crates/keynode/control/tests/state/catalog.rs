use keyfall_control::rebuilds;
use keyfall_control::state::Command;
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::operator::ReplicaReport;
use keyfall_types::{Incarnation, NodeId, RangeId, TenantId};

use crate::outages::abandon;
use crate::world::World;

#[test]
fn the_directory_follows_a_split_in_any_order_and_never_has_a_gap() {
    for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0], [0, 2, 1]] {
        let mut world = World::new(6);
        let parent = world.ranges().remove(0);
        let cut = Span::of_tenant(TenantId(99)).start;
        let half = |id, span| RangeDescriptor {
            id,
            span,
            generation: 2,
            voters: vec![NodeId(16)],
            incarnations: Vec::new(),
        };
        let left = half(parent.id, Span { end: Some(cut.clone()), ..parent.span.clone() });
        let right = half(RangeId(77), Span { start: cut, ..parent.span.clone() });
        let reports = [left, right, parent];
        for index in order {
            world.apply(Command::Ranges(vec![reports[index].clone()])).unwrap();
            let ranges = world.ranges();
            assert!(
                ranges
                    .windows(2)
                    .all(|pair| pair[0].span.end.as_ref() == Some(&pair[1].span.start))
            );
            for node in (11..17).map(NodeId) {
                let listed = ranges.iter().filter(|range| range.voters.contains(&node)).count();
                assert_eq!(world.state.placement.directory().ranges_on(node) as usize, listed);
            }
        }
        assert_eq!(world.ranges()[..2], reports[..2]);
    }
}

/// Two ranges merged while node 13 was away, and then the other two lost their disks.
fn lose_a_merged_range() -> (World, [RangeDescriptor; 3]) {
    let mut world = World::new(3);
    let (cut, voters) = (Span::of_tenant(TenantId(99)).start, Vec::from([11, 12, 13].map(NodeId)));
    let range = |id, span, generation| RangeDescriptor {
        id: RangeId(id),
        span,
        generation,
        voters: voters.clone(),
        incarnations: vec![Incarnation::FIRST; 3],
    };
    let left = range(70, Span { end: Some(cut.clone()), ..Span::everything() }, 10);
    let right = range(71, Span { start: cut, end: None }, 11);
    let merged = range(70, Span::everything(), 20);
    world.apply(Command::Ranges(vec![merged.clone()])).unwrap();
    [11, 12].into_iter().for_each(|id| _ = world.wipe(id));
    (world, [left, right, merged])
}

/// Each span, and the range that it is rebuilt from, if node 13 has these replicas.
fn plan_with(world: &World, hosted: &[&RangeDescriptor]) -> Vec<(Span, Option<RangeId>)> {
    let report = |range: &&RangeDescriptor| ReplicaReport {
        range: (*range).clone(),
        voters: range.voters.iter().map(|node| (*node, Incarnation::FIRST)).collect(),
        log_end: (1, 1),
        voter_sets: Vec::new(),
        has_unapplied_merge: false,
        departed: Vec::new(),
    };
    let replicas = [(11, Vec::new()), (12, Vec::new()), (13, hosted.iter().map(report).collect())];
    let plan = rebuilds::plan(&world.state, &replicas.map(|(id, all)| (NodeId(id), all)).into());
    let plan = plan.unwrap().into_iter();
    plan.map(|one| (one.span, one.survivor.map(|(_, order)| order.range))).collect()
}

#[test]
fn a_rebuild_from_a_node_that_missed_a_merge_covers_or_names_every_span_once() {
    let (world, [left, right, merged]) = lose_a_merged_range();
    let from = |range: &RangeDescriptor| (range.span.clone(), Some(range.id));
    assert_eq!(plan_with(&world, &[&left, &right]), [from(&left), from(&right)]);
    assert_eq!(plan_with(&world, &[&left]), [from(&left), (right.span.clone(), None)]);
    assert_eq!(plan_with(&world, &[&merged, &right]), [from(&merged)]);
}

#[test]
fn a_rebuild_that_was_cut_short_between_the_halves_of_a_merged_range_goes_on() {
    for done in 0..2 {
        let (mut world, mut ranges) = lose_a_merged_range();
        let rebuilt = &mut ranges[done];
        (rebuilt.voters, rebuilt.generation) = (vec![NodeId(13)], 21);
        rebuilt.incarnations.truncate(1);
        world.apply(Command::Ranges(vec![rebuilt.clone()])).unwrap();
        let rest = &ranges[1 - done];
        assert_eq!(
            plan_with(&world, &[&ranges[0], &ranges[1]]),
            [(rest.span.clone(), Some(rest.id))]
        );
    }
}

#[test]
fn status_goes_on_naming_a_span_that_a_rebuild_has_left_with_no_replica() {
    let (mut world, [mut left, right, _]) = lose_a_merged_range();
    (left.voters, left.generation) = (vec![NodeId(13)], 21);
    left.incarnations.truncate(1);
    world.apply(Command::Ranges(vec![left.clone()])).unwrap();
    assert_eq!(plan_with(&world, &[&left]), [(right.span, None)]);
    let problems = world.reporter().cluster_status().problems;
    assert!(problems.iter().any(|it| it.kind == "range-lost"), "{problems:?}");
}

#[test]
fn a_range_that_is_short_of_voters_unsettles_those_that_it_has() {
    let mut world = World::new(3);
    let (voters, incarnations) = (vec![NodeId(13)], vec![Incarnation::FIRST]);
    let short =
        RangeDescriptor { generation: 99, voters, incarnations, ..world.ranges().remove(0) };
    assert!(world.info(13).settled);
    world.apply(Command::Ranges(vec![short])).unwrap();
    assert!(!world.info(13).settled);
}

#[test]
fn a_replica_that_a_move_has_left_behind_is_no_remaining_voter() {
    for (present, has_voter) in [([14, 15, 16], false), ([13, 15, 16], true)] {
        let mut world = World::new(7);
        let range = |generation, voters: [u32; 3]| RangeDescriptor {
            id: RangeId(70),
            span: Span::everything(),
            generation,
            voters: voters.map(NodeId).into(),
            incarnations: vec![Incarnation::FIRST; 3],
        };
        world.apply(Command::Ranges(vec![range(20, present)])).unwrap();
        [14, 15, 16].into_iter().for_each(|id| world.kill(id));
        abandon(&mut world, &[14, 15, 16]);
        let outdated = ReplicaReport {
            range: range(10, [11, 12, 13]),
            voters: [11, 12, 13].map(|id| (NodeId(id), Incarnation::FIRST)).into(),
            log_end: (1, 1),
            voter_sets: Vec::new(),
            has_unapplied_merge: has_voter,
            departed: Vec::new(),
        };
        let replicas = [(11, vec![]), (12, vec![]), (13, vec![outdated]), (17, vec![])];
        let replicas = replicas.map(|(id, all)| (NodeId(id), all)).into();
        let [plan] = &rebuilds::plan(&world.state, &replicas).unwrap()[..] else { panic!() };
        assert_eq!((plan.survivor.is_some(), plan.has_voter), (true, has_voter));
        assert_eq!(plan.undoes_merge, has_voter);
    }
}
