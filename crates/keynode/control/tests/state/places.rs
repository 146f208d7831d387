//! Starts on bare mount points, and on empty disks that may be the wrong ones.

use std::time::Duration;

use keyfall_control::state::Command;
use keyfall_proto::lease::{Place, Register};
use keyfall_proto::operator::NodeChange;
use keyfall_proto::standing::Standing;
use keyfall_types::{FormatVersion, Incarnation, NodeId};

use crate::world::World;

const OWN: Place = Place { segments_depth: 1, catalog_depth: 1, site: 1 };
const BARE: Place = Place { segments_depth: 4, catalog_depth: 4, site: 2 };
const OTHER: Place = Place { site: 3, ..OWN };

fn at(place: Place) -> Standing {
    let (segments_depth, place) = (Some(place.segments_depth), Some(place));
    Standing { segments_depth, place, ..Standing::default() }
}

fn mounted(mut world: World) -> World {
    world.live_storage().into_iter().for_each(|id| world.stand(id, at(OWN)));
    world
}

fn is_admitted(world: &mut World, id: u32, request: Register) -> bool {
    let would_start = world.state.would_start(NodeId(id), &request);
    let mut trial = world.state.clone();
    let command = Command::Register(NodeId(id), request);
    assert_eq!(trial.apply(world.now, command.clone()).is_ok(), would_start);
    would_start || world.apply(command).is_ok()
}

/// Starts the node at `place`, on whatever `disks` holds for it, unless control refuses that.
fn starts(world: &mut World, id: u32, place: Place) -> bool {
    world.standings.insert(id, at(place));
    let is_admitted = is_admitted(world, id, world.registration(id));
    is_admitted.then(|| world.start(id)).is_some()
}

fn starts_empty(world: &mut World, id: u32, place: Place) -> bool {
    world.disks.remove(&id);
    starts(world, id, place)
}

fn problems(world: &World) -> Vec<String> {
    let problems = world.reporter().cluster_status().problems.into_iter();
    let refusals = problems.filter(|it| it.advice.starts_with("It may not start"));
    refusals.map(|it| format!("{} {}", it.kind, it.node.unwrap())).collect()
}

#[test]
fn a_bare_mount_point_is_refused_until_the_disk_is_back() {
    let mut world = mounted(World::new(3));
    let own = world.disks[&11];
    // An order that comes before the refusal was about something else.
    world.change_node(11, NodeChange::Resume).unwrap();
    assert!(!starts_empty(&mut world, 11, BARE));
    world.pass(Duration::from_hours(100));
    assert!(!starts_empty(&mut world, 11, BARE));
    assert_eq!(problems(&world), ["mount-missing node-11"]);

    world.disks.insert(11, own);
    assert!(starts(&mut world, 11, OWN));
    assert_eq!(world.disks[&11].incarnation, Incarnation::FIRST);
    assert_eq!(problems(&world), [""; 0]);
}

#[test]
fn an_operator_accepts_only_the_place_that_was_refused() {
    let mut world = mounted(World::new(3));
    let own = world.disks[&11];
    assert!(!starts_empty(&mut world, 11, BARE));
    world.change_node(11, NodeChange::Resume).unwrap();
    assert!(starts_empty(&mut world, 11, BARE));
    assert!(!world.state.view.condition(NodeId(11)).is_unmounted());
    world.refill(11);

    let stand_in = world.disks.insert(11, own).unwrap();
    assert!(starts(&mut world, 11, OWN));
    world.disks.insert(11, stand_in);
    assert!(!starts(&mut world, 11, BARE), "a mount point that was used before");
}

#[test]
fn a_nodes_own_files_may_move_deeper_but_no_folder_may_miss_its_mount() {
    for deeper in [Place { segments_depth: 4, ..OWN }, Place { catalog_depth: 4, ..OWN }] {
        let mut world = mounted(World::new(3));
        let place = Some(deeper);
        let request = Register { suspects_folder: true, place, ..world.registration(11) };
        assert!(!is_admitted(&mut world, 11, request));
        assert!(starts(&mut world, 11, deeper));
    }
}

#[test]
fn a_bare_mount_point_is_refused_after_an_eviction_and_the_order_that_ends_it() {
    let mut world = mounted(World::new(4));
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_departures();
    assert!(!starts_empty(&mut world, 11, BARE));
    world.change_node(11, NodeChange::Resume).unwrap();
    assert!(!starts_empty(&mut world, 11, BARE));
    world.change_node(11, NodeChange::Resume).unwrap();
    assert!(starts_empty(&mut world, 11, BARE));
}

#[test]
fn a_key_voter_is_refused_too_unless_it_has_been_restored() {
    let mut world = World::new(3);
    let place = Standing { place: Some(OWN), ..Standing::default() };
    world.stand(1, place);
    let backup = world.state.clone();
    assert!(!starts_empty(&mut world, 1, BARE));
    assert_eq!(problems(&world), ["mount-missing node-1"]);

    world.lose_control(&backup);
    assert!(world.state.view.is_up(NodeId(1)));
}

#[test]
fn what_format_6_found_of_mounts_counts_in_format_7() {
    let mut world = mounted(World::in_format(3, u32::MAX, FormatVersion::V6));
    let own = world.disks[&11];
    world.standings.insert(11, at(BARE));
    world.wipe(11);
    world.raise_to_newest_format();
    world.stand(11, at(BARE));
    assert!(world.state.view.condition(NodeId(11)).is_unmounted());

    assert!(!starts(&mut world, 11, BARE));
    assert!(!starts_empty(&mut world, 12, BARE));
    world.disks.insert(11, own);
    assert!(starts(&mut world, 11, OWN));
    assert!(!world.state.view.condition(NodeId(11)).is_unmounted());
}

#[test]
fn directories_that_are_emptied_where_they_lie_are_refilled_unaided() {
    let mut world = mounted(World::new(3));
    assert!(starts_empty(&mut world, 11, OTHER));
    world.refill(11);
    for id in [12, 13] {
        assert!(starts_empty(&mut world, id, OWN));
        world.refill(id);
    }
}

#[test]
fn a_second_empty_disk_waits_until_one_of_the_earlier_disks_is_accounted_for() {
    for end in ["disk back", "first resumed", "second resumed", "a day"] {
        let mut world = mounted(World::new(3));
        let own = world.disks[&11];
        assert!(starts_empty(&mut world, 11, OTHER));
        world.refill(11);
        world.pass(Duration::from_hours(23));
        assert!(!starts_empty(&mut world, 12, OTHER));
        assert_eq!(problems(&world), ["other-disk node-12"]);

        match end {
            "disk back" => {
                world.disks.insert(11, own);
                assert!(starts(&mut world, 11, OWN));
            }
            "first resumed" => _ = world.change_node(11, NodeChange::Resume).unwrap(),
            "second resumed" => _ = world.change_node(12, NodeChange::Resume).unwrap(),
            _ => world.pass(Duration::from_hours(1)),
        }
        assert!(starts_empty(&mut world, 12, OTHER), "{end}");
    }
}

#[test]
fn an_evicted_node_rejoins_on_a_second_empty_disk() {
    let mut world = mounted(World::new(4));
    assert!(starts_empty(&mut world, 11, OTHER));
    world.refill(11);
    world.kill(12);
    assert!(!starts_empty(&mut world, 12, OTHER));
    world.change_node(12, NodeChange::Evict).unwrap();
    world.finish_departures();
    assert!(starts_empty(&mut world, 12, OTHER));
}

#[test]
fn a_refused_node_stays_listed_after_its_eviction_for_silence_until_an_operator_evicts_it() {
    let mut world = mounted(World::new(4));
    assert!(!starts_empty(&mut world, 11, BARE));
    world.kill(11);
    world.pass(Duration::from_hours(1));
    world.finish_departures();
    assert!(world.state.view.is_evicted(NodeId(11)));
    assert_eq!(problems(&world), ["mount-missing node-11"]);

    world.change_node(11, NodeChange::Evict).unwrap();
    assert_eq!(problems(&world), [""; 0]);
}
