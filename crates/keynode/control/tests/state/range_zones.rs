//! Ranges in three zones of unequal sizes.

use std::collections::BTreeSet;

use keyfall_control::planner::place_range;
use keyfall_control::state::Command;
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::operator::NodeChange;
use keyfall_types::{Incarnation, NodeId};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::world::World;

/// Nodes 11, 14 and 17 share a zone, and 12 and 13 have one each.
fn three_one_and_one() -> World {
    let mut world = World::in_zones(4, 3);
    world.start(17);
    world
}

fn assert_ranges_outlast_a_zone(world: &mut World, voters: usize) {
    world.finish_range_moves();
    for range in world.ranges() {
        assert!(
            range.voters.len() == voters && world.state.view.outlast_a_zone(&range.voters),
            "{range:?}"
        );
    }
}

fn warning(world: &World) -> Option<String> {
    let mut warnings = world.reporter().cluster_status().warnings.into_iter();
    warnings.find(|it| it.kind == "zones-too-small").map(|it| it.advice)
}

#[test]
fn ranges_keep_three_voters_until_five_would_outlast_a_zone_and_status_says_so() {
    let mut world = three_one_and_one();
    assert_ranges_outlast_a_zone(&mut world, 3);
    assert!(warning(&world).unwrap().contains("zone-0 and zone-1"));
    world.start(15);
    assert_ranges_outlast_a_zone(&mut world, 5);
    assert_eq!(warning(&world), None);
}

#[test]
fn no_range_grows_into_the_large_zone_while_a_node_of_another_is_down() {
    let mut world = three_one_and_one();
    world.start(15);
    world.kill(15);
    assert_ranges_outlast_a_zone(&mut world, 3);
}

#[test]
fn a_range_that_shrinks_keeps_its_zones_apart() {
    let five = [11, 14, 17, 12, 13].map(NodeId);
    let three = place_range(&three_one_and_one().state, &five, |_| 0, |_| true);
    assert_eq!(three, [11, 12, 13].map(NodeId));
}

/// Any voters, among nodes of which some are down, full or being drained.
#[test]
fn no_placement_gives_up_a_zone_and_each_range_comes_to_outlast_one_if_it_can() {
    for seed in 0..300 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let count = random.random_range(4..=10);
        let mut world = World::in_zones(count, random.random_range(3..=count.min(6)));
        let nodes = || (11..11 + count).map(NodeId);
        let drained = nodes().choose(random).filter(|_| random.random_bool(0.3));
        drained.inspect(|node| _ = world.change_node(node.0, NodeChange::Drain));
        let unready = Vec::from_iter(nodes().filter(|_| random.random_bool(0.3)));
        unready.iter().filter(|_| random.random()).for_each(|node| world.kill(node.0));
        let (state, view) = (&world.state, &world.state.view);
        let ready = view.staying_nodes().filter(|(id, _)| !unready.contains(id));
        let zones = BTreeSet::from_iter(ready.map(|(_, node)| &node.zone)).len();
        for _ in 0..20 {
            let size = random.random_range(3..=5);
            let mut voters = nodes().sample(random, size);
            voters.sort();
            let load = Vec::from_iter(nodes().map(|_| random.random_range(0..5)));
            for _ in 0..10 {
                let load = |node: NodeId| load[node.0 as usize - 11];
                let next = place_range(state, &voters, load, |node| !unready.contains(&node));
                assert!(
                    view.outlast_a_zone(&next) || !view.outlast_a_zone(&voters),
                    "seed {seed}: from {voters:?} to {next:?}"
                );
                voters = next;
            }
            assert!(zones < 3 || view.outlast_a_zone(&voters), "seed {seed}: stays on {voters:?}");
        }
    }
}

#[test]
fn the_voters_of_a_crowded_range_are_not_settled_while_three_zones_work() {
    let mut world = World::in_zones(8, 3);
    let (voters, range) = ([11, 12, 14, 15, 17].map(NodeId).to_vec(), world.ranges().remove(0));
    let (generation, incarnations) = (range.generation + 1, vec![Incarnation::FIRST; 5]);
    assert!(world.info(11).settled);
    let crowded = RangeDescriptor { voters, generation, incarnations, ..range };
    world.apply(Command::Ranges(vec![crowded])).unwrap();
    assert!(!world.info(11).settled);
    [13, 16].into_iter().for_each(|id| world.kill(id));
    assert!(world.info(11).settled, "no zone could take a voter");
}
