//! Splits of groups, and how even a cluster stays on few triples as it grows.

use std::collections::BTreeSet;

use keyfall_control::planner::forgotten_groups;
use keyfall_control::state::{Command, Step};
use keyfall_proto::control::GroupFilled;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::Code;
use keyfall_types::{FormatVersion, GroupId, NodeId};

use crate::growth_model::{figures, resize};
use crate::world::World;

pub fn split_all(world: &mut World) {
    let ids = world.state.view.groups.keys().copied().collect();
    world.apply(Command::Plan(vec![Step::SplitGroups(ids)])).unwrap();
}

fn raise_format(world: &mut World) {
    (world.state.view.format, world.copy.format) = (FormatVersion::V5, FormatVersion::V5);
}

#[test]
fn after_twentyfold_growth_no_node_has_a_tenth_more_old_data_than_the_mean() {
    for (zones, at_once) in [(u32::MAX, 95), (5, 95), (5, 5)] {
        let mut world = World::in_zones(5, zones);
        resize(&mut world, 100, at_once);
        let figures = figures(&world, 5);
        assert!(figures.fullest <= 1.1 && figures.triples <= 450, "{figures:?}");
        assert!(figures.rebuild_parts[1] <= 0.25, "{figures:?}");
    }
}

#[test]
fn no_partner_of_one_of_150_founders_sends_over_a_tenth_of_its_rebuild() {
    let figures = figures(&World::new(150), 150);
    assert!(figures.rebuild_parts[1] <= 0.10, "{figures:?}");
}

#[test]
fn eight_of_150_nodes_seldom_include_a_whole_group_even_after_replacements() {
    let mut world = World::new(150);
    for lost in 11..21 {
        world.kill(lost);
        world.change_node(lost, NodeChange::Evict).unwrap();
        assert_eq!(world.finish_group_moves() + resize(&mut world, 150, 1), 60);
    }
    let figures = figures(&world, 150);
    assert!(figures.odds_of_loss <= 0.05, "{figures:?}");
}

#[test]
fn further_disks_leave_whole_nodes_in_their_few_triples() {
    let mut world = World::new(30);
    for node in (11..41).map(NodeId) {
        (1..6).for_each(|disk| _ = world.start(node.node().disk(disk).member().0));
    }
    world.finish_group_moves();
    let groups = world.state.view.groups.values();
    let triples = groups.map(|group| BTreeSet::from_iter(group.nodes().map(NodeId::node)));
    assert_eq!((BTreeSet::from_iter(triples).len(), figures(&world, 30).fullest), (100, 1.0));
}

#[test]
fn a_new_cluster_of_any_shape_neither_splits_nor_moves() {
    let small = (3..24).flat_map(|nodes| [1, 2, 3, 4, u32::MAX].map(|zones| (nodes, zones)));
    for (nodes, zones) in small.chain([(145, 3), (150, 4), (200, 7)]) {
        assert_eq!(World::in_zones(nodes, zones).plan(), 0, "{nodes} nodes in {zones} zones");
    }
}

#[test]
fn rule_15_the_groups_of_format_4_split_once_a_migrated_cluster_grows() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V4);
    raise_format(&mut world);
    resize(&mut world, 60, 10);
    assert!(world.state.view.groups.keys().any(|id| id.splits() > 0));
    assert!(figures(&world, 3).fullest <= 1.1);
}

#[test]
fn rule_15_each_half_of_a_moving_group_needs_a_fill_of_its_own() {
    let mut world = World::new(5);
    world.start(16);
    world.plan();
    let groups = world.state.view.groups.clone();
    let (&group, whole) = groups.iter().find(|(_, it)| it.moving.is_some()).unwrap();
    let (to, [first, second]) = (whole.moving.unwrap().to, group.halves().unwrap());
    split_all(&mut world);
    let incarnation = world.state.view.nodes[&to].incarnation;
    let late = GroupFilled { group, epoch: whole.epoch, incarnation, in_doubt: false };
    world.apply(Command::GroupFilled(to, late)).unwrap_err();
    world.fill(first, to).unwrap();
    assert_eq!(world.state.view.groups[&second], *whole);
}

#[test]
fn a_restored_control_deals_the_origins_that_format_4_added_after_its_backup() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V4);
    let backup = world.state.clone();
    assert_eq!(forgotten_groups(&backup, GroupId(50)), None);
    world.restore(&backup);
    (11..14).for_each(|id| _ = world.start(id));
    let step = forgotten_groups(&world.state, GroupId(50)).unwrap();
    world.apply(Command::Plan(vec![step])).unwrap();
    raise_format(&mut world);
    split_all(&mut world);
    assert_eq!(
        (world.state.view.groups.len(), world.state.view.next_group(Code::Copies)),
        (100, GroupId(51))
    );
    assert_eq!(forgotten_groups(&world.state, GroupId(50)), None);
}
