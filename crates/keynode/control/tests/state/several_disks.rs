//! The state's invariants check after every command that no group is twice on one node.

use std::time::Duration;

use keyfall_control::planner::Outages;
use keyfall_control::state::{Command, Step};
use keyfall_proto::standing::Standing;
use keyfall_proto::view::Move;
use keyfall_types::NodeId;

use crate::world::World;

fn disk(node: u32, number: u8) -> u32 {
    NodeId(node).with_disk(number).0
}

/// Node 11 has the first count of disks, node 12 the second, and so on.
fn world_of(counts: &[u8]) -> World {
    let mut world = World::in_zones(counts.len() as u32, 1000);
    for (node, count) in (11..).zip(counts) {
        (1..*count).for_each(|number| _ = world.start(disk(node, number)));
    }
    world.finish_group_moves();
    world.finish_range_moves();
    world
}

fn groups_on(world: &World, id: u32) -> usize {
    world.state.groups_kept_on(NodeId(id)).count()
}

#[test]
fn further_disks_share_their_nodes_groups_and_get_no_range() {
    for counts in [&[4, 4, 4][..], &[8, 1, 1], &[12, 2, 3, 1, 4]] {
        let world = world_of(counts);
        let shares = Vec::from_iter((0..counts[0]).map(|it| groups_on(&world, disk(11, it))));
        let (least, most) = (shares.iter().min().unwrap(), shares.iter().max().unwrap());
        assert!(*least > 0 && most - least <= 2, "{shares:?}");
        for range in world.ranges() {
            assert_eq!(range.voters.len(), counts.len());
            assert!(!range.voters.iter().any(|id| id.is_further_disk()));
        }
    }
}

#[test]
fn a_move_to_the_node_of_another_member_is_refused() {
    let mut world = world_of(&[2, 2, 2]);
    let (id, group) = world.state.view.groups.get_min().unwrap().clone();
    let [from, other, _] = group.members.map(|member| member.node);
    let step = Move { from, to: other.with_disk(1 - other.disk()) };
    world.apply(Command::Plan(vec![Step::StartMove(id, group.epoch, step)])).unwrap();
    assert_eq!(world.state.view.groups[&id], group);
}

#[test]
fn a_dead_disk_of_three_nodes_is_rebuilt_on_its_own_node_and_gets_its_groups_back() {
    let mut world = world_of(&[3, 3, 3]);
    world.kill(disk(12, 1));
    world.waited = world.state.view.settings.evict_after;
    world.finish_group_moves();
    assert_eq!(groups_on(&world, disk(12, 1)), 0);
    world.start(disk(12, 1));
    world.finish_group_moves();
    assert!(groups_on(&world, disk(12, 1)).abs_diff(groups_on(&world, 12)) <= 2);
}

#[test]
fn the_brake_on_evictions_counts_nodes() {
    let is_braked = |counts: &[u8], dead: Vec<u32>| {
        let mut world = world_of(counts);
        dead.into_iter().for_each(|id| world.kill(id));
        world.waited = Duration::from_hours(1);
        Outages::of(&world.state, &world).is_widespread()
    };
    assert!(!is_braked(&[2; 6], (11..17).map(|node| disk(node, 1)).collect()));
    assert!(is_braked(&[12, 12, 1, 1, 1, 1], vec![13, 14, 15, 16]));
}

#[test]
fn a_disk_for_the_catalog_gives_up_its_groups_and_keeps_its_ranges() {
    let mut world = world_of(&[3, 3, 3]);
    world.stand(11, Standing { catalog_only: true, ..Standing::default() });
    world.finish_group_moves();
    world.finish_range_moves();
    assert_eq!(groups_on(&world, 11), 0);
    assert!(world.ranges().iter().all(|range| range.voters.contains(&NodeId(11))));
}
