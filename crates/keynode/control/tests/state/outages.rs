//! Several nodes that are down at once, and zones that go and come back.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_control::planner;
use keyfall_control::state::Command;
use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::control::{GroupFilled, LackingChunk, SurveyFinding};
use keyfall_proto::operator::{
    AbandonedNodes, Administer, Administration, Blocker, NodeChange, Steer,
};
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::Membership::{Evicted, Leaving, Member};
use keyfall_types::{ChunkId, FormatVersion, GroupId, NodeId};

use crate::world::{TENANT, World, finding, order};

const MINUTE: Duration = Duration::from_mins(1);

fn problems(world: &World, kind: &str) -> Vec<Blocker> {
    let all = world.reporter().cluster_status().problems.into_iter();
    all.filter(|problem| problem.kind == kind).collect()
}

fn in_zone(world: &World, zone: u32) -> Vec<u32> {
    let members = world.state.view.storage_members();
    members.filter(|(_, node)| node.zone == format!("zone-{zone}")).map(|(id, _)| id.0).collect()
}

fn members_of_first_group(world: &World) -> (GroupId, [u32; 3]) {
    let (id, group) = world.state.view.groups.get_min().unwrap();
    (*id, std::array::from_fn(|seat| group.members[seat].node.0))
}

fn rejoin(world: &mut World, id: u32) {
    let incarnation = world.start(id).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(id), incarnation)).unwrap();
}

pub fn abandon(world: &mut World, nodes: &[u32]) {
    let nodes =
        AbandonedNodes { nodes: nodes.iter().copied().map(NodeId).collect(), is_in_effect: false };
    let change = Administration::Abandon(nodes);
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
}

#[test]
fn two_dead_nodes_that_share_a_group_are_rebuilt_and_the_job_ends() {
    let mut world = World::in_zones(15, 3);
    let (_, [first, second, _]) = members_of_first_group(&world);
    [first, second].into_iter().for_each(|id| world.kill(id));
    world.pass(MINUTE * 10);
    world.finish_group_moves();
    assert_eq!(world.state.view.degraded_groups().count(), 0, "repair needs no job");
    world.reprotect();
    world.finish_departures();
    assert_eq!([first, second].map(|id| world.membership(id)), [Evicted; 2]);
    world.prove();
    assert!(world.state.jobs.is_empty());
    assert_eq!(world.reporter().cluster_status().problems, []);
}

#[test]
fn groups_with_one_copy_are_rebuilt_first() {
    let mut world = World::in_zones(9, 3);
    let (_, [_, _, other]) = members_of_first_group(&world);
    let zone = in_zone(&world, (other + 1) % 3);
    zone.into_iter().chain([other]).for_each(|id| world.kill(id));
    world.pass(MINUTE * 10);
    world.plan();
    let view = &world.state.view;
    let (moving, waiting): (Vec<_>, Vec<_>) =
        view.groups.values().partition(|g| g.moving.is_some());
    assert!(moving.iter().all(|group| view.witnesses_up(group).count() == 1));
    assert!(!moving.is_empty() && waiting.iter().any(|g| view.witnesses_up(g).count() == 2));
}

#[test]
fn a_move_from_the_last_source_waits_out_the_other_members_restart() {
    let mut world = World::new(9);
    let (group, [dead, restarting, _]) = members_of_first_group(&world);
    world.kill(dead);
    world.pass(MINUTE * 10);
    world.kill(restarting);
    world.finish_group_moves();
    assert!(world.state.view.groups[&group].has_member(NodeId(dead)));
    world.pass(MINUTE);
    world.finish_group_moves();
    let members = &world.state.view.groups[&group];
    assert!(!members.has_member(NodeId(dead)) && members.has_member(NodeId(restarting)));
}

#[test]
fn a_chunk_that_the_last_source_lacks_keeps_both_nodes_and_the_key_and_is_named() {
    let mut world = World::new(9);
    let (group, [first, second, _]) = members_of_first_group(&world);
    world.reprotect();
    [first, second].into_iter().for_each(|id| world.kill(id));
    world.pass(MINUTE * 10);
    world.plan();
    let moving = world.state.view.groups[&group].clone();
    let (to, epoch) = (moving.moving.unwrap().to, moving.epoch);
    let incarnation = world.state.view.nodes[&to].incarnation;
    let filled = GroupFilled { group, epoch, incarnation, in_doubt: true };
    world.apply(Command::GroupFilled(to, filled)).unwrap();
    world.finish_group_moves();
    world.finish_range_moves();
    world.report_clean(&world.live_storage());
    let object = ObjectName { tenant: TENANT, bucket: "files".into(), key: "late".into() };
    let lacking = vec![LackingChunk { chunk: ChunkId([1; 16]), object, good_copies: 0 }];
    let surveys = world.state.view.surveys.clone();
    assert!(surveys.values().all(|it| it.groups.as_ref().unwrap().contains(&group)));
    let findings = surveys
        .keys()
        .map(|id| SurveyFinding { lacking: lacking.clone(), ..finding(*id, Span::everything()) });
    world.apply(Command::Findings(findings.collect())).unwrap();
    assert_eq!([first, second].map(|id| world.membership(id)), [Leaving; 2]);
    assert!(!world.state.jobs.is_empty());
    for kind in ["repair-waits", "eviction-waits"] {
        let objects = Vec::from_iter(problems(&world, kind).into_iter().map(|it| it.object));
        assert_eq!(objects, [Some("files/late".into())], "{kind}");
    }
}

#[test]
fn a_lost_zone_is_rebuilt_whatever_its_size_and_so_is_one_more_node() {
    for (nodes, zones, one_more) in [(16, 3, false), (4, 3, false), (25, 5, true), (16, 3, true)] {
        let mut world = World::in_zones(nodes, zones);
        let mut lost = in_zone(&world, 11 % zones);
        if nodes == 4 {
            // The zone has three of six nodes.
            [15, 17].into_iter().for_each(|id| _ = world.start(id));
            world.finish_departures();
            lost = in_zone(&world, 11 % zones);
        }
        lost.extend(one_more.then_some(12));
        world.reprotect();
        lost.iter().for_each(|id| world.kill(*id));
        world.pass(MINUTE * 10);
        world.finish_departures();
        assert!(lost.iter().all(|id| world.membership(*id) == Evicted), "{lost:?}");
        world.prove();
        assert!(world.state.jobs.is_empty(), "{lost:?}");
    }
}

#[test]
fn status_says_when_too_many_nodes_are_down_for_any_to_be_rebuilt() {
    let mut world = World::in_zones(12, 3);
    let lost = [in_zone(&world, 0), in_zone(&world, 1)[..3].to_vec()].concat();
    lost.iter().for_each(|id| world.kill(*id));
    assert_eq!(problems(&world, "repair-waits"), []);
    world.pass(MINUTE * 10);
    assert_eq!(world.plan(), 0);
    let said = &problems(&world, "repair-waits")[0].advice;
    let named = said.split_once("keyfall node abandon").unwrap().1;
    assert!(lost.iter().all(|id| named.contains(&format!(" node-{id}"))), "{said}");
    world.start(lost[6]);
    assert!(world.plan() > 0);
    assert_eq!(problems(&world, "repair-waits"), []);
}

#[test]
fn a_group_with_no_member_up_holds_up_no_other_and_is_named() {
    let mut world = World::new(15);
    let (group, lost) = members_of_first_group(&world);
    lost.into_iter().for_each(|id| world.kill(id));
    world.pass(MINUTE * 10);
    world.finish_departures();
    let view = &world.state.view;
    assert!(view.degraded_groups().all(|it| view.witnesses_up(it).count() == 0));
    assert_eq!(view.groups[&group].moving, None);
    assert_eq!(lost.map(|id| world.membership(id)), [Member; 3]);
    let said = &problems(&world, "repair-waits")[0].advice;
    let names = Vec::from_iter(BTreeSet::from(lost).iter().map(|id| format!("node-{id}")));
    assert!(said.contains(&format!("keyfall node abandon {}", names.join(" "))), "{said}");
}

#[test]
fn abandoned_nodes_are_rebuilt_at_once_however_many_but_leave_only_after_a_survey() {
    for returning in [0, 2, 3] {
        let mut world = World::new(7);
        let (_, lost) = members_of_first_group(&world);
        world.reprotect();
        lost.into_iter().for_each(|id| world.kill(id));
        abandon(&mut world, &lost);
        lost[..returning].iter().for_each(|id| _ = world.start(*id));
        world.finish_group_moves();
        world.finish_range_moves();
        assert_eq!(world.state.view.degraded_groups().count(), 0, "{returning} return");
        assert_eq!(lost.map(|id| world.membership(id)), [Leaving; 3]);
        world.pass_surveys();
        assert_eq!(lost.map(|id| world.membership(id)), [Evicted; 3]);
        world.prove();
        assert!(world.state.jobs.is_empty());
    }
}

#[test]
fn status_says_when_no_node_has_space_for_a_rebuild_and_adding_one_ends_that() {
    let mut world = World::new(4);
    let troubles = [(Work::Space, "the disk is full".into())].into();
    world.stand(12, Standing { troubles, ..Standing::default() });
    world.kill(11);
    world.pass(MINUTE * 10);
    world.finish_departures();
    assert!(problems(&world, "repair-waits")[0].advice.contains("keyfall node add"));
    assert_eq!(problems(&world, "eviction-waits")[0].node.as_deref(), Some("node-12"));
    world.start(15);
    world.finish_departures();
    assert_eq!(world.membership(11), Evicted);
    assert_eq!(problems(&world, "repair-waits"), []);
    assert_eq!(problems(&world, "eviction-waits"), []);
}

#[test]
fn status_says_when_an_eviction_waits_for_a_range_without_a_majority() {
    let mut world = World::new(15);
    let voters = world.ranges().remove(0).voters;
    voters[..3].iter().for_each(|id| world.kill(id.0));
    world.pass(MINUTE * 10);
    world.finish_group_moves();
    let said = &problems(&world, "eviction-waits")[0].advice;
    assert!(said.contains("no-quorum") && said.contains("keyfall node abandon"), "{said}");
}

#[test]
fn status_says_when_too_few_nodes_would_remain_for_an_eviction() {
    let mut world = World::new(3);
    world.kill(11);
    assert_eq!(problems(&world, "eviction-waits"), []);
    world.pass(MINUTE * 10);
    assert!(problems(&world, "eviction-waits")[0].advice.contains("too-few-nodes"));
}

#[test]
fn status_names_what_a_job_waits_for_with_an_order_that_is_not_refused() {
    let mut world = World::new(9);
    let (_, [first, second, _]) = members_of_first_group(&world);
    world.reprotect();
    assert_eq!(problems(&world, "job-waits"), []);
    world.kill(first);
    assert!(problems(&world, "job-waits")[0].advice.contains("keyfall node evict"));
    world.kill(second);
    assert!(world.change_node(first, NodeChange::Evict).is_err());
    let waits = problems(&world, "job-waits");
    assert_eq!(waits.iter().filter(|it| it.advice.contains("keyfall node abandon")).count(), 2);
    [first, second].into_iter().for_each(|id| _ = world.start(id));
    let pause = Command::Steer { order: order(), tenants: vec![TENANT], steer: Steer::Pause };
    world.apply(pause).unwrap();
    assert!(problems(&world, "job-waits")[0].advice.contains("keyfall sweep resume acme"));
}

#[test]
fn status_says_that_copies_share_a_zone_until_the_lost_one_is_back() {
    let mut world = World::in_zones(6, 3);
    assert_eq!(problems(&world, "zones-shared"), []);
    let lost = in_zone(&world, 0);
    lost.iter().for_each(|id| world.kill(*id));
    world.pass(MINUTE * 10);
    world.finish_departures();
    let status = world.reporter().cluster_status();
    assert_eq!((status.groups_degraded, status.problems.len()), (0, 1));
    let said = &problems(&world, "zones-shared")[0].advice;
    let counts = [format!("{} group(s)", status.groups), format!("{} catalog", status.ranges)];
    assert!(counts.iter().all(|it| said.contains(it)) && said.contains("missing zone"), "{said}");

    lost.iter().for_each(|id| rejoin(&mut world, *id));
    world.finish_group_moves();
    assert!(problems(&world, "zones-shared")[0].advice.starts_with("0 group(s)"));
    world.finish_range_moves();
    assert_eq!(problems(&world, "zones-shared"), []);
    let mut groups = world.state.view.groups.values();
    assert!(groups.all(|group| planner::most_in_a_zone(&world.state, group.nodes()) == 1));
}

fn groups_on(world: &World, id: u32) -> BTreeSet<GroupId> {
    world.state.view.groups_kept_on(NodeId(id)).map(|(id, _)| id).collect()
}

fn groups_due_back(world: &World, id: u32) -> BTreeSet<GroupId> {
    world.state.view.condition(NodeId(id)).groups_due_back.keys().copied().collect()
}

/// A job has had node 11 rebuilt, which is down but not evicted.
fn rebuilt_early(format: FormatVersion) -> World {
    let mut world = World::in_format(15, 3, format);
    world.reprotect();
    world.kill(11);
    world.pass(MINUTE);
    assert_eq!(world.finish_group_moves(), 30);
    world
}

#[test]
fn rule_15_both_halves_of_a_group_are_due_back() {
    let mut world = rebuilt_early(FormatVersion::NEWEST);
    let halves = groups_due_back(&world, 11).into_iter().flat_map(|id| id.halves().unwrap());
    crate::growth::split_all(&mut world);
    assert_eq!(groups_due_back(&world, 11), halves.collect());
}

#[test]
fn a_job_has_a_zone_rebuilt_early_only_if_all_of_it_fits() {
    // Each node has 30 groups, and would have 45. The smallest disk keeps a tenth free with 39.
    for (disk_bytes, moves, later) in [(43, 0, 72), (48, 0, 120), (50, 120, 0)] {
        let mut world = World::in_zones(12, 3);
        world.disk_bytes = disk_bytes;
        world.reprotect();
        in_zone(&world, 0).into_iter().for_each(|id| world.kill(id));
        world.pass(MINUTE * 9);
        assert_eq!(world.finish_group_moves(), moves, "on disks of {disk_bytes}");
        world.pass(MINUTE);
        assert_eq!(world.finish_group_moves(), later, "an eviction does not wait");
    }
}

#[test]
fn an_early_rebuild_does_not_fill_the_one_node_that_keeps_the_zones_apart() {
    let mut world = World::in_zones(6, 3);
    world.disk_bytes = 50;
    world.reprotect();
    world.kill(11);
    world.pass(MINUTE);
    world.finish_group_moves();
    assert_eq!(groups_on(&world, 14).len(), 45);
}

#[test]
fn a_node_that_returns_gets_back_the_groups_that_it_had_and_nothing_else_moves() {
    let had = groups_on(&World::in_zones(15, 3), 11);
    let mut world = rebuilt_early(FormatVersion::NEWEST);
    assert_eq!(groups_due_back(&world, 11), had);
    world.start(11);
    // Moves end one by one, and one node gives all its groups back before the next gives any.
    let mut targets = Vec::new();
    while let Some((step, group)) = {
        world.plan();
        let moves = world.state.view.groups.iter().filter_map(|(id, it)| Some((it.moving?, *id)));
        moves.min_by_key(|(step, _)| step.from)
    } {
        world.fill(group, step.to).unwrap();
        targets.push(step.to.0);
    }
    assert_eq!(targets, [11; 30]);
    assert_eq!((groups_on(&world, 11), groups_due_back(&world, 11)), (had, [].into()));
}

#[test]
fn a_zone_gets_its_groups_back_a_few_at_a_time_and_a_rebuild_does_not_wait_for_that() {
    let mut world = World::in_zones(30, 3);
    world.reprotect();
    let zone = in_zone(&world, 0);
    zone.iter().for_each(|id| world.kill(*id));
    world.pass(MINUTE);
    world.finish_group_moves();
    zone.iter().for_each(|id| _ = world.start(*id));
    assert_eq!(world.plan(), 2 * zone.len());

    let dead = in_zone(&world, 1)[0];
    world.kill(dead);
    world.pass(MINUTE);
    world.plan();
    let mut its_groups = world.state.view.groups_kept_on(NodeId(dead));
    assert!(its_groups.all(|(_, group)| group.moving.is_some()));
}

#[test]
fn the_moves_off_a_node_end_when_it_returns() {
    let mut world = World::in_zones(15, 3);
    world.reprotect();
    world.kill(11);
    world.pass(MINUTE);
    assert!(world.plan() > 0);
    world.start(11);
    assert_eq!((world.finish_group_moves(), groups_due_back(&world, 11)), (0, [].into()));
}

#[test]
fn a_node_keeps_no_copies_for_groups_that_it_cannot_get_back() {
    let causes: [fn(&mut World); 4] = [
        |world| _ = world.wipe(11),
        |world| _ = world.change_node(11, NodeChange::Drain).unwrap(),
        |world| {
            world.pass(MINUTE * 9);
            world.finish_departures();
        },
        |world| {
            world.start(11);
            let troubles = [(Work::Space, "the disk is full".into())].into();
            world.stand(11, Standing { troubles, ..Standing::default() });
        },
    ];
    for cause in causes {
        let mut world = rebuilt_early(FormatVersion::NEWEST);
        cause(&mut world);
        assert_eq!(groups_due_back(&world, 11), [].into());
    }
}

#[test]
fn no_group_is_due_back_while_the_cluster_can_go_back_to_the_last_release() {
    assert_eq!(groups_due_back(&rebuilt_early(FormatVersion::V4), 11), [].into());
}

#[test]
fn the_order_that_status_advises_has_every_dead_node_but_none_that_has_just_gone_down() {
    let mut world = World::new(30);
    let voters = world.ranges().remove(0).voters;
    let mut ranges = world.ranges();
    ranges.retain(|range| voters[..3].iter().filter(|id| range.voters.contains(id)).count() > 1);
    let mut others =
        (11..41).filter(|id| ranges.iter().all(|it| !it.voters.contains(&NodeId(*id))));
    let (dead, rebooting) = (others.next().unwrap(), others.next().unwrap());
    voters[..3].iter().map(|id| id.0).chain([dead]).for_each(|id| world.kill(id));
    world.pass(MINUTE * 3);
    world.kill(rebooting);
    let advice = problems(&world, "no-quorum").remove(0).advice;
    let [_, command, rest] = advice.split('`').collect::<Vec<_>>()[..] else { panic!("{advice}") };
    let names = |text: &str, id| text.contains(&format!("node-{id}"));
    assert!(
        names(command, dead) && !names(command, rebooting) && names(rest, rebooting),
        "{advice}"
    );
}

#[test]
fn status_says_when_a_range_has_a_majority_only_with_a_full_voter() {
    let mut world = World::new(3);
    let troubles = [(Work::Space, "its disk is full".into())].into();
    world.stand(13, Standing { troubles, ..Standing::default() });
    assert_eq!(problems(&world, "full-voter-needed"), []);
    world.kill(12);
    let advice = &problems(&world, "full-voter-needed")[0].advice;
    assert!(advice.contains("Start node-12, or give node-13 more disk space"), "{advice}");
}

#[test]
fn a_node_that_rejoins_before_its_first_renewal_has_all_of_evict_after_again() {
    let mut world = World::new(4);
    world.kill(14);
    world.pass(MINUTE * 10);
    world.finish_departures();
    assert_eq!(world.membership(14), Evicted);
    world.apply(Command::Register(NodeId(14), world.registration(14))).unwrap();
    let incarnation = world.state.view.nodes[&NodeId(14)].incarnation;
    world.apply(Command::DiskErased(NodeId(14), incarnation)).unwrap();

    world.plan();
    assert_eq!(world.membership(14), Member);
    world.pass(MINUTE * 10);
    world.finish_departures();
    assert_eq!(world.membership(14), Evicted);
}
