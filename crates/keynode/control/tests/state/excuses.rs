//! A job that does without a dead disk. No move ends here unless a test ends it.

use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{Command, Stage, Step};
use keyfall_proto::control::{GroupFilled, ShareReport};
use keyfall_proto::operator::{Blocker, Destruction, NodeChange};
use keyfall_proto::standing::Standing;
use keyfall_proto::view::Membership::{Leaving, Member};
use keyfall_proto::view::{Code, Deputy, Excuse, Group, KeyState, Move};
use keyfall_types::{FormatVersion, GroupId, NodeId};

use crate::coding::coded;
use crate::outages::abandon;
use crate::world::{KEY_NODES, TENANT, World};

const DEAD: u32 = 11;

fn deputies(world: &World) -> Vec<(GroupId, Deputy)> {
    let groups = world.state.view.groups.iter();
    groups.flat_map(|(id, group)| group.deputies.iter().map(|it| (*id, *it))).collect()
}

fn settle_plans(world: &mut World) {
    assert!((0..10).any(|_| world.plan() == 0), "the planner does not come to rest");
}

/// Every deputy says this of the tenant's share.
fn report_shares(world: &mut World, report: ShareReport) {
    let report = ShareReport { as_of: world.state.view.revision, ..report };
    world.shares = deputies(world).iter().map(|(_, it)| (it.node, report.clone())).collect();
    settle_plans(world);
}

/// A node has been silent for `evict_after`, and the job has every other disk's report.
fn awaiting_shares(mut world: World) -> World {
    world.kill(DEAD);
    world.pass(Duration::from_mins(10));
    world.reprotect();
    settle_plans(&mut world);
    world.report_keys(&KEY_NODES);
    world.report_clean(&world.live_storage());
    settle_plans(&mut world);
    world
}

fn surveying() -> World {
    let mut world = awaiting_shares(World::in_zones(9, 3));
    assert_eq!(stage(&world), Stage::Sweeping);
    report_shares(&mut world, ShareReport::default());
    assert!(matches!(stage(&world), Stage::Verifying(_)));
    world
}

fn stage(world: &World) -> Stage {
    world.state.jobs[&TENANT].stage
}

fn is_destroyed(world: &World) -> bool {
    world.key_states()[0] == KeyState::Destroyed
}

fn is_witness(world: &World, id: u32) -> bool {
    world.state.view.groups.values().flat_map(Group::witnesses).any(|it| it == NodeId(id))
}

fn survey_without(world: &mut World, nodes: &[u32], excuse: Excuse) -> bool {
    let excuses = nodes.iter().map(|id| (NodeId(*id), excuse)).collect();
    world.apply(Command::Plan(vec![Step::SurveyWithout((TENANT, excuses))])).unwrap();
    stage(world) != Stage::Sweeping
}

/// Of the newest certificate.
fn outstanding(world: &mut World) -> Vec<(String, String)> {
    world.report_keys(&KEY_NODES);
    let serial = *world.state.evidence.uncertified().get_max().unwrap();
    world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
    let disks = report::certificate(&world.state, serial).unwrap().disks_outstanding;
    disks.into_iter().map(|disk| (disk.node, disk.reason)).collect()
}

#[test]
fn rule_4_a_job_ends_while_a_dead_nodes_groups_move_and_its_certificate_lists_the_disk() {
    let mut world = surveying();
    assert_eq!(deputies(&world).len(), world.state.view.groups_kept_on(NodeId(DEAD)).count());
    for (id, deputy) in deputies(&world) {
        assert!(world.state.view.groups[&id].moving.is_none_or(|step| step.to == deputy.node));
    }
    world.pass_surveys();
    assert!(is_destroyed(&world) && world.membership(DEAD) == Leaving);
    let [(node, reason)] = &outstanding(&mut world)[..] else { panic!() };
    assert!(node == "node-11" && reason.contains("made again elsewhere"), "{reason}");

    let moves = world.state.view.groups_kept_on(NodeId(DEAD)).count();
    assert_eq!(world.finish_group_moves(), moves, "a deputy takes the seat");
    assert_eq!(deputies(&world), []);
}

#[test]
fn rule_4_only_a_leaving_disk_whose_lease_has_run_out_is_excused() {
    let mut world = World::new(6);
    world.reprotect();
    world.report_clean(&[12, 13, 14, 15, 16]);
    world.kill(DEAD);
    assert!(!survey_without(&mut world, &[DEAD], Excuse::AllCopies), "it is not leaving");
    world.change_node(DEAD, NodeChange::Evict).unwrap();
    assert!(!survey_without(&mut world, &[DEAD], Excuse::SafeCopies), "it is not abandoned");
    world.start(DEAD);
    assert!(!survey_without(&mut world, &[DEAD], Excuse::AllCopies), "it has a lease");
    world.kill(DEAD);
    assert!(survey_without(&mut world, &[DEAD], Excuse::AllCopies));
}

#[test]
fn rule_4_no_other_disks_walk_is_excused_with_a_dead_ones() {
    let mut world = World::new(6);
    world.reprotect();
    world.report_clean(&[12, 13, 14, 15]);
    world.kill(DEAD);
    world.change_node(DEAD, NodeChange::Evict).unwrap();
    assert!(!survey_without(&mut world, &[DEAD], Excuse::AllCopies));
}

#[test]
fn rule_4_an_excuse_leaves_each_group_a_majority_of_witnesses() {
    let mut world = World::new(6);
    let group = world.state.view.groups.get_min().unwrap().1.clone();
    let mut dead = Vec::from_iter(group.nodes().take(2).map(|id| id.0));
    dead.sort_unstable();
    world.reprotect();
    dead.iter().for_each(|id| world.kill(*id));
    abandon(&mut world, &dead);
    world.report_clean(&world.live_storage());
    assert!(!survey_without(&mut world, &dead, Excuse::SafeCopies));
}

#[test]
fn rule_4_a_proof_without_a_disk_ends_when_that_disk_gets_a_lease() {
    for is_proven in [false, true] {
        let mut world = surveying();
        world.destroy(Destruction::Cancel).unwrap();
        if is_proven {
            world.pass_surveys();
        }
        assert!(world.renew(DEAD, Vec::new(), None));
        world.kill(DEAD);
        assert_eq!(stage(&world), Stage::Sweeping);
        assert!(world.destroy(Destruction::Now).is_err() && is_witness(&world, DEAD));
    }
}

#[test]
fn rule_4_the_renewal_that_brings_a_disk_back_does_not_complete_a_proof_without_it() {
    let mut world = World::new(6);
    world.kill(DEAD);
    world.change_node(DEAD, NodeChange::Evict).unwrap();
    world.reprotect();
    world.report_clean(&world.live_storage());
    assert!(survey_without(&mut world, &[DEAD], Excuse::AllCopies));
    world.pass_surveys();
    assert!(!is_destroyed(&world), "no voter has said that it holds the new key");
    let mut batch = Vec::from_iter(KEY_NODES.map(|id| world.renewal(id)));
    batch.iter_mut().for_each(|(_, it)| it.keys = Some(world.key_report()));
    batch.push(world.renewal(DEAD));
    world.apply(Command::Renew(batch)).unwrap();
    assert!(!is_destroyed(&world));
}

#[test]
fn rule_4_a_proof_ends_with_any_deputys_term_but_not_with_an_aborted_move() {
    let mut world = surveying();
    let (before, survey) = (deputies(&world), stage(&world));
    let groups = world.state.view.groups.iter().filter(|(_, it)| it.moving.is_some());
    let aborts = Vec::from_iter(groups.map(|(id, it)| Step::AbortMove(*id, it.epoch)));
    assert!(!aborts.is_empty());
    world.apply(Command::Plan(aborts)).unwrap();
    assert_eq!((deputies(&world), stage(&world)), (before.clone(), survey));

    let (id, deputy) = before[0];
    let epoch = world.state.view.groups[&id].epoch;
    world.apply(Command::Plan(vec![Step::ReleaseDeputy((id, epoch, deputy.member))])).unwrap();
    assert_eq!(stage(&world), Stage::Sweeping);
}

#[test]
fn a_deputy_that_dies_or_is_drained_is_replaced() {
    for is_drained in [false, true] {
        let mut world = surveying();
        let (count, gone) = (deputies(&world).len(), deputies(&world)[0].1.node);
        if is_drained {
            world.change_node(gone.0, NodeChange::Drain).unwrap();
        } else {
            world.kill(gone.0);
            world.pass(Duration::from_mins(1));
        }
        settle_plans(&mut world);
        assert_eq!(stage(&world), Stage::Sweeping);
        let nodes = Vec::from_iter(deputies(&world).into_iter().map(|(_, it)| it.node));
        assert!(nodes.len() == count && !nodes.contains(&gone));
    }
}

#[test]
fn rule_4_a_disk_that_missed_a_destruction_starts_again_and_refills_before_it_is_a_witness() {
    let mut world = surveying();
    let groups = world.state.view.groups_kept_on(NodeId(DEAD));
    let before = Vec::from_iter(groups.map(|(id, group)| (id, group.epoch)));
    world.pass_surveys();
    assert!(is_destroyed(&world) && !is_witness(&world, DEAD));
    assert!(!world.renew(DEAD, Vec::new(), None), "its index has the destroyed copies");
    let (incarnation, in_doubt) = (world.disks[&DEAD].incarnation, false);
    for &(group, epoch) in &before {
        let late = GroupFilled { group, epoch, incarnation, in_doubt };
        assert!(world.apply(Command::GroupFilled(NodeId(DEAD), late)).is_err());
    }

    assert_eq!(world.start(DEAD).disk.incarnation, incarnation);
    assert_eq!(world.membership(DEAD), Member);
    world.pass(Duration::from_hours(1));
    assert_eq!(world.finish_group_moves(), 0, "it keeps its groups, however long it refills");
    assert_eq!(deputies(&world).len(), before.len());
    world.refill(DEAD);
    settle_plans(&mut world);
    assert_eq!(deputies(&world), []);
}

#[test]
fn rule_4_no_fill_counts_from_the_start_that_missed_a_destruction() {
    let mut world = surveying();
    world.pass_surveys();
    let (id, group) = world.state.view.groups_kept_on(NodeId(DEAD)).next().unwrap();
    let (epoch, incarnation) = (group.epoch, world.state.view.nodes[&NodeId(DEAD)].incarnation);
    let filled = || GroupFilled { group: id, epoch, incarnation, in_doubt: false };
    // It follows the view with no lease, and its summaries equal those of its peers.
    assert!(world.apply(Command::GroupFilled(NodeId(DEAD), filled())).is_err());
    // The call may also arrive after the start that has removed those copies.
    world.apply(Command::Register(NodeId(DEAD), world.registration(DEAD))).unwrap();
    assert!(world.apply(Command::GroupFilled(NodeId(DEAD), filled())).is_err());
    assert!(!is_witness(&world, DEAD));
    world.fill(id, NodeId(DEAD)).unwrap();
}

#[test]
fn a_disk_that_returns_gets_an_addendum_only_for_its_own_walk_after_the_destruction() {
    for (is_same_disk, has_walked_since) in [(true, true), (true, false), (false, true)] {
        let mut world = surveying();
        let before = world.state.view.revision;
        world.pass_surveys();
        outstanding(&mut world);
        _ = if is_same_disk { world.start(DEAD) } else { world.wipe(DEAD) };
        world.refill(DEAD);
        let walked_at = if has_walked_since { world.state.view.revision } else { before };
        world
            .stand(DEAD, Standing { no_destroyed_keys_at: Some(walked_at), ..Standing::default() });
        assert_eq!(
            world.state.evidence.addenda_of(1).len(),
            usize::from(is_same_disk && has_walked_since)
        );
    }
}

#[test]
fn a_rebuild_that_cannot_end_leaves_space_for_shares() {
    let mut world = World::in_zones(9, 3);
    world.disk_bytes = 40;
    [11, 14, 17].into_iter().for_each(|id| world.kill(id));
    world.pass(Duration::from_mins(10));
    assert!(world.finish_group_moves() > 0);
    let most = world
        .live_storage()
        .into_iter()
        .map(|id| world.state.view.groups_kept_on(NodeId(id)).count());
    assert_eq!(most.max(), Some(36));
}

#[test]
fn a_share_moves_where_no_group_fits_and_the_groups_stay_open() {
    let mut world = World::in_zones(9, 3);
    world.disk_bytes = 31;
    [14, 17].into_iter().for_each(|id| world.kill(id));
    let mut world = awaiting_shares(world);
    assert_eq!(deputies(&world).len(), 90);
    report_shares(&mut world, ShareReport::default());
    world.pass_surveys();
    assert!(is_destroyed(&world) && world.state.view.groups.values().all(|it| it.moving.is_none()));
    assert_eq!(outstanding(&mut world).len(), 3);
}

#[test]
fn a_share_that_fits_nowhere_is_named_and_one_order_ends_the_job() {
    let mut world = World::in_zones(9, 3);
    world.disk_bytes = 31;
    let mut world = awaiting_shares(world);
    let too_large = [(TENANT, 1000)].into();
    report_shares(
        &mut world,
        ShareReport { unfetched: [TENANT].into(), too_large, ..Default::default() },
    );
    let reporter = report::Reporter { loads: world.loads(), ..world.reporter() };
    let [blocker] = &reporter.destruction_blockers(TENANT)[..] else { panic!() };
    assert!(blocker.kind == "no-space-for-share" && blocker.advice.contains("abandon node-11`"));
    assert_eq!(stage(&world), Stage::Sweeping);

    abandon(&mut world, &[DEAD]);
    settle_plans(&mut world);
    world.pass_surveys();
    assert!(outstanding(&mut world)[0].1.contains("no node had space"));
}

#[test]
fn an_abandoned_disks_share_is_copied_in_full_where_it_fits() {
    let mut world = awaiting_shares(World::in_zones(9, 3));
    abandon(&mut world, &[DEAD]);
    report_shares(&mut world, ShareReport { unfetched: [TENANT].into(), ..Default::default() });
    assert_eq!(stage(&world), Stage::Sweeping);
    report_shares(&mut world, ShareReport::default());
    assert_eq!(world.state.jobs[&TENANT].excused[&NodeId(DEAD)], Excuse::AllCopies);
}

#[test]
fn a_node_that_is_down_for_a_while_does_not_pass_for_one_without_space() {
    // Some of the dead node's groups have only one node to go to.
    let mut world = World::new(4);
    world.reprotect();
    world.report_keys(&KEY_NODES);
    world.report_clean(&[12, 13, 14]);
    world.kill(DEAD);
    world.change_node(DEAD, NodeChange::Evict).unwrap();
    world.kill(14);
    settle_plans(&mut world);
    report_shares(&mut world, ShareReport::default());
    let reporter = report::Reporter { loads: world.loads(), ..world.reporter() };
    assert_eq!(reporter.destruction_blockers(TENANT)[0].kind, "node-down");
    abandon(&mut world, &[DEAD]);
    settle_plans(&mut world);
    assert_eq!(stage(&world), Stage::Sweeping);

    world.start(14);
    settle_plans(&mut world);
    report_shares(&mut world, ShareReport::default());
    assert_eq!(world.state.jobs[&TENANT].excused[&NodeId(DEAD)], Excuse::AllCopies);
}

#[test]
fn nobody_is_advised_to_abandon_a_zone_without_which_shards_are_not_safe() {
    let mut world = coded(Code::ThreePlusThree, 9, 3);
    [14, 17].into_iter().for_each(|id| world.kill(id));
    let mut world = awaiting_shares(world);
    let (unfetched, too_large) = ([TENANT].into(), [(TENANT, u64::MAX)].into());
    report_shares(&mut world, ShareReport { unfetched, too_large, ..Default::default() });
    let reporter = report::Reporter { loads: world.loads(), ..world.reporter() };
    let blockers = reporter.destruction_blockers(TENANT);
    assert_eq!(blockers.len(), 3);
    for Blocker { kind, advice, .. } in blockers {
        assert!(kind == "no-space-for-share" && !advice.contains("abandon"), "{advice}");
    }
}

#[test]
fn abandoning_is_advised_where_a_second_dead_members_deputies_make_the_shards_safe() {
    // Nodes 17 and 20 are what is left of their zone, and only the second has space.
    let (dead, mut world) = ([DEAD, 14], coded(Code::ThreePlusThree, 12, 3));
    world.kill(dead[1]);
    let mut world = awaiting_shares(world);
    let fetched = ShareReport { as_of: world.state.view.revision, ..Default::default() };
    let (unfetched, too_large) = ([TENANT].into(), [(TENANT, u64::MAX)].into());
    let full = ShareReport { unfetched, too_large, ..fetched.clone() };
    world.shares = [(NodeId(17), full), (NodeId(20), fetched)].into();
    settle_plans(&mut world);
    let reporter = report::Reporter { loads: world.loads(), ..world.reporter() };
    let blockers = reporter.destruction_blockers(TENANT);

    abandon(&mut world, &dead);
    settle_plans(&mut world);
    let Stage::Verifying(survey) = stage(&world) else { panic!("no survey has begun") };
    let (survey, groups) = (&world.state.view.surveys[&survey], &world.state.view.groups);
    assert!(groups.values().any(|group| dead.iter().all(|id| group.has_member(NodeId(*id)))));
    for group in groups.values() {
        let seats = survey.witnesses_in(group).flatten();
        let is_full_deputy = |node: &NodeId| node.0 == 17 && !group.has_member(*node);
        let confirming = seats.filter(|node| !is_full_deputy(node)).count();
        assert!(confirming >= survey.copies_needed_in(group).into(), "{group:?}");
    }
    assert_eq!(blockers.len(), 2);
    for Blocker { kind, advice, .. } in blockers {
        assert!(kind == "no-space-for-share" && advice.contains("node abandon"), "{advice}");
    }
}

#[test]
fn a_deputy_without_space_gives_way_to_a_node_that_has_it() {
    let mut world = awaiting_shares(World::in_zones(9, 3));
    let (full, too_large) = (deputies(&world)[0].1.node, [(TENANT, 1000)].into());
    let as_of = world.state.view.revision;
    world.shares.insert(full, ShareReport { as_of, unfetched: [TENANT].into(), too_large });
    assert!((0..100).any(|_| world.plan() == 0));
    assert!(deputies(&world).iter().all(|(_, deputy)| deputy.node != full));
}

#[test]
fn a_node_that_dies_in_a_drain_holds_up_a_job_only_for_as_long_as_a_restart_takes() {
    let mut world = World::new(6);
    world.change_node(DEAD, NodeChange::Drain).unwrap();
    world.reprotect();
    world.kill(DEAD);
    settle_plans(&mut world);
    assert_eq!(deputies(&world), []);
    world.pass(Duration::from_mins(1));
    settle_plans(&mut world);
    world.prove();
    report_shares(&mut world, ShareReport::default());
    world.pass_surveys();
    assert!(is_destroyed(&world));
}

#[test]
fn format_6_has_no_deputies() {
    let world = awaiting_shares(World::in_format(9, 3, FormatVersion::V6));
    assert_eq!((deputies(&world), stage(&world)), (Vec::new(), Stage::Sweeping));
}

fn fill_in_doubt(world: &mut World, group: GroupId, node: NodeId) {
    let view = &world.state.view;
    let (epoch, incarnation) = (view.groups[&group].epoch, view.nodes[&node].incarnation);
    let filled = GroupFilled { group, epoch, incarnation, in_doubt: true };
    world.apply(Command::GroupFilled(node, filled)).unwrap();
}

#[test]
fn a_fill_in_doubt_voids_only_the_proofs_that_may_have_counted_the_member_that_it_replaces() {
    let mut world = surveying();
    let (survey, groups) = (stage(&world), world.state.view.groups.clone());
    let (id, step) = groups.iter().find_map(|(id, it)| Some((*id, it.moving?))).unwrap();
    fill_in_doubt(&mut world, id, step.to);
    assert_eq!(stage(&world), survey, "it counted the deputy, which now has the seat");

    let (&id, group) = groups.iter().find(|(_, it)| !it.has_member(NodeId(DEAD))).unwrap();
    let to = world.live_storage().into_iter().map(NodeId).find(|it| !group.has_member(*it));
    let step = Move { from: group.members[0].node, to: to.unwrap() };
    world.apply(Command::Plan(vec![Step::StartMove(id, group.epoch, step)])).unwrap();
    fill_in_doubt(&mut world, id, step.to);
    assert_eq!(stage(&world), Stage::Sweeping);
}

/// It missed a destruction while it was evicted, and now cannot hand its shards over.
fn with_an_evicted_node_that_runs() -> World {
    let mut world = coded(Code::FourPlusTwo, 7, 7);
    world.kill(12);
    world.pass(Duration::from_mins(10));
    world.finish_departures();
    world.reprotect();
    world.prove();
    assert_eq!(outstanding(&mut world)[0].0, "node-12");
    world.start(12);
    world.stand(12, Standing { hand_over_failure: Some("it waits".into()), ..Standing::default() });
    world
}

fn lose_the_sixth_member(world: &mut World) {
    world.kill(DEAD);
    world.pass(Duration::from_mins(10));
    settle_plans(world);
}

#[test]
fn rule_4_a_node_that_rejoins_with_its_copies_starts_again_and_walks_before_its_disk_counts_as_erased()
 {
    let mut world = with_an_evicted_node_that_runs();
    settle_plans(&mut world);
    assert!(world.state.view.is_evicted(NodeId(12)), "no seat needs it");
    lose_the_sixth_member(&mut world);
    assert_eq!(world.membership(12), Member);
    assert!(!world.renew(12, Vec::new(), None), "only a start removes the destroyed copies");

    world.start(12);
    assert_eq!(world.state.evidence.addenda_of(1), []);
    let no_destroyed_keys_at = Some(world.state.view.revision);
    world.stand(12, Standing { no_destroyed_keys_at, ..Standing::default() });
    assert_eq!(world.state.evidence.addenda_of(1).len(), 1);
    world.finish_departures();
    assert!(world.state.view.is_evicted(NodeId(DEAD)));
}

#[test]
fn a_node_that_an_operator_has_sent_away_does_not_rejoin_with_its_copies() {
    let mut world = with_an_evicted_node_that_runs();
    world.change_node(12, NodeChange::Evict).unwrap();
    lose_the_sixth_member(&mut world);
    world.apply(Command::Plan(vec![Step::Readmit(NodeId(12))])).unwrap();
    assert!(world.state.view.is_evicted(NodeId(12)));
}
