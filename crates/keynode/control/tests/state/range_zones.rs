//! Ranges in three zones of unequal sizes.

use keyfall_control::planner::{outlast_a_zone, place_range};
use keyfall_types::NodeId;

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
            range.voters.len() == voters && outlast_a_zone(&world.state, &range.voters),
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
