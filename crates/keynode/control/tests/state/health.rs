//! Nodes that are sick, full, small, slow or emptied.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_control::state::{Command, Outcome};
use keyfall_proto::control::SweepTotals;
use keyfall_proto::lease::{CleanReport, Register};
use keyfall_proto::operator::{Blocker, NodeChange};
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::Membership::{Evicted, Leaving, Member};
use keyfall_proto::view::NodeKind;
use keyfall_types::NodeId;

use crate::world::{KEY_NODES, TENANT, World};

const MINUTE: Duration = Duration::from_mins(1);

pub fn troubled(work: Work) -> Standing {
    Standing {
        troubles: [(work, "7.seg: Input/output error".into())].into(),
        ..Standing::default()
    }
}

fn groups_on(world: &World, id: u32) -> usize {
    world.state.view.groups_kept_on(NodeId(id)).count()
}

fn named<'a>(blockers: &'a [Blocker], kind: &str) -> Vec<&'a str> {
    let of_kind = blockers.iter().filter(|blocker| blocker.kind == kind);
    of_kind.filter_map(|blocker| blocker.node.as_deref()).collect()
}

#[test]
fn a_sick_node_is_named_passed_over_and_in_time_evicted() {
    let mut world = World::new(5);
    world.start(16);
    world.plan();
    assert!(groups_on(&world, 16) > 0);
    world.reprotect();
    world.stand(16, troubled(Work::Store));
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11, 12, 13, 14, 15]);
    let blockers = world.reporter().destruction_blockers(TENANT);
    assert_eq!(named(&blockers, "node-trouble"), ["node-16"]);
    assert!(blockers[0].advice.contains("7.seg: Input/output error"));
    world.finish_group_moves();
    assert_eq!(groups_on(&world, 16), 0, "its moves were given up");
    world.pass(MINUTE * 9);
    world.plan();
    assert_eq!(world.membership(16), Member);
    world.pass(MINUTE);
    world.finish_departures();
    assert_eq!(world.membership(16), Evicted);
    world.pass_surveys();
    assert!(world.state.jobs.is_empty());
}

#[test]
fn a_sick_node_that_emptied_its_disk_before_its_eviction_rejoins() {
    let mut world = World::new(5);
    world.stand(11, troubled(Work::Store));
    world.pass(MINUTE * 10);
    world.plan();
    assert_eq!(world.membership(11), Leaving);
    let empty_at = Some(world.state.view.revision);
    world.stand(11, Standing { empty_at, ..troubled(Work::Store) });
    world.finish_departures();
    assert_eq!(world.membership(11), Evicted);
    let incarnation = world.start(11).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
    assert_eq!(world.membership(11), Member);
}

#[test]
fn a_drained_node_that_is_too_sick_to_empty_its_disk_is_evicted_in_time() {
    for has_emptied in [false, true] {
        let mut world = World::new(5);
        world.change_node(11, NodeChange::Drain).unwrap();
        world.finish_departures();
        let empty_at = has_emptied.then_some(world.state.view.revision);
        world.stand(11, Standing { empty_at, ..troubled(Work::Store) });
        world.pass(MINUTE * 9);
        world.plan();
        assert_eq!(world.membership(11), Leaving);
        world.pass(MINUTE);
        world.plan();
        assert_eq!(world.membership(11), if has_emptied { Leaving } else { Evicted });
        assert_eq!(world.state.members[&NodeId(11)].unerased_since.is_some(), !has_emptied);
    }
}

#[test]
fn status_names_the_nodes_whose_disks_are_full() {
    let mut world = World::new(3);
    world.stand(11, troubled(Work::Space));
    world.stand(12, troubled(Work::Space));
    let problems = world.reporter().cluster_status().problems;
    assert_eq!(named(&problems, "node-trouble"), ["node-11", "node-12"]);
}

#[test]
fn a_node_that_recovers_stays_and_so_does_a_full_one() {
    let mut world = World::new(6);
    world.stand(11, troubled(Work::Peers));
    world.stand(12, troubled(Work::Space));
    world.pass(MINUTE * 10);
    world.plan();
    assert_eq!((world.membership(11), world.membership(12)), (Leaving, Member));
    world.stand(11, Standing::default());
    assert_eq!(world.membership(11), Member);
}

#[test]
fn a_sick_voter_that_cannot_store_the_new_key_holds_up_no_job() {
    let mut world = World::new(3);
    world.reprotect();
    world.report_keys(&[1, 2]);
    world.report_clean(&world.live_storage());
    world.pass_surveys();
    assert!(!world.state.jobs.is_empty());
    world.stand(3, troubled(Work::Keys));
    assert!(world.state.jobs.is_empty());
}

#[test]
fn silence_adds_up_under_all_leaders_and_no_jump_of_a_clock_adds_to_it() {
    let mut world = World::new(5);
    world.kill(11);
    world.now = world.now.plus(MINUTE * 1000);
    world.pass(MINUTE * 9);
    // The leader has only just started, and has timed nothing.
    assert_eq!((world.waited, world.plan()), (Duration::ZERO, 0));
    world.pass(MINUTE);
    world.plan();
    assert_eq!(world.membership(11), Leaving);
}

#[test]
fn a_drain_names_the_node_that_it_waits_for() {
    let mut world = World::new(4);
    world.stand(12, troubled(Work::Space));
    world.change_node(11, NodeChange::Drain).unwrap();
    world.plan();
    let fill_failure = Some("group 3: no answer in time".into());
    world.stand(13, Standing { fill_failure, ..Standing::default() });
    assert_eq!(named(&world.info(11).blockers, "fill-failing"), ["node-13"]);
    world.finish_group_moves();
    assert_eq!(named(&world.info(11).blockers, "node-trouble"), ["node-12"]);
}

#[test]
fn a_survey_that_gets_nowhere_names_the_nodes_that_it_waits_for() {
    let mut world = World::new(3);
    world.reprotect();
    world.report_keys(&KEY_NODES);
    world.report_clean(&world.live_storage());
    let blockers = |world: &World| world.reporter().destruction_blockers(TENANT);
    assert_eq!(blockers(&world)[0].kind, "surveying");
    world.pass(MINUTE / 2);
    assert_eq!(named(&blockers(&world), "range-silent").len(), 3);
    world.stand(12, troubled(Work::Peers));
    assert_eq!(named(&blockers(&world), "node-trouble"), ["node-12"]);
}

#[test]
fn a_certificate_that_does_not_come_names_the_key_nodes() {
    let mut world = World::new(3);
    world.reprotect();
    world.prove();
    world.stand(2, troubled(Work::Audit));
    assert_eq!(world.reporter().destruction_blockers(TENANT), []);
    world.pass(MINUTE / 2);
    let blockers = world.reporter().destruction_blockers(TENANT);
    assert_eq!(
        [named(&blockers, "node-trouble"), named(&blockers, "certifying")],
        [["node-2"], ["node-1"]]
    );
}

fn with_capacity(world: &mut World, id: u32, megabytes: u64) {
    world.stand(id, Standing { capacity_bytes: megabytes << 20, ..Standing::default() });
}

#[test]
fn groups_follow_capacity_but_not_its_small_changes() {
    let mut world = World::new(3);
    (11..14).for_each(|id| with_capacity(&mut world, id, 3000));
    for id in 14..17 {
        world.start(id);
        with_capacity(&mut world, id, 500);
    }
    world.finish_group_moves();
    let due = world.state.view.groups.len() * 3 / 21;
    assert!((14..17).all(|id| groups_on(&world, id).abs_diff(due) <= 1), "{due} are due");
    with_capacity(&mut world, 12, 2800);
    with_capacity(&mut world, 15, 520);
    assert_eq!(world.finish_group_moves(), 0);
}

#[test]
fn a_node_that_was_slow_in_a_job_keeps_its_share_afterwards() {
    let mut world = World::new(12);
    world.now = world.now.plus(MINUTE);
    world.reprotect();
    world.report_keys(&KEY_NODES);
    world.start(12);
    for nodes in [13..23, 11..13] {
        world.pass(MINUTE);
        let totals = SweepTotals { bytes: 10 << 30, ..SweepTotals::default() };
        let report = CleanReport { totals, ..world.clean_report() };
        nodes.for_each(|id| _ = world.renew(id, vec![report.clone()], None));
    }
    assert_eq!(world.finish_group_moves(), 0);
    world.pass_surveys();
    assert!(world.state.jobs.is_empty());
    assert_eq!(world.finish_group_moves(), 0);
}

#[test]
fn a_slow_refill_is_spread_over_other_nodes_and_endangered_groups_go_first() {
    let mut world = World::new(30);
    world.wipe(11);
    assert_eq!(world.plan(), 0);
    world.pass(MINUTE / 2);
    (12..22).for_each(|id| _ = world.change_node(id, NodeChange::Drain).unwrap());
    world.plan();
    let moves = world.state.view.groups.values().filter_map(|group| group.moving);
    let rebuilds: Vec<_> = moves.filter(|step| step.from == NodeId(11)).collect();
    assert_eq!(rebuilds.len(), 30, "the drains wait for the groups that lack a copy");
    assert!(rebuilds.iter().map(|step| step.to).collect::<BTreeSet<_>>().len() >= 15);
}

#[test]
fn a_job_has_a_dead_node_rebuilt_early_but_evicted_no_sooner() {
    let mut world = World::new(6);
    world.kill(11);
    world.pass(MINUTE);
    assert_eq!(world.plan(), 0);
    world.reprotect();
    world.finish_departures();
    assert_eq!((groups_on(&world, 11), world.membership(11)), (0, Member));
    world.pass(MINUTE * 9);
    world.plan();
    assert_eq!(world.state.view.surveys[&world.survey()].groups.as_ref().unwrap().len(), 30);
}

#[test]
fn a_group_that_has_lost_every_disk_names_the_order_that_gives_it_up() {
    let mut world = World::new(3);
    (11..14).for_each(|id| _ = world.wipe(id));
    (11..14).for_each(|id| world.stand(id, Standing::default()));
    let problems = world.reporter().cluster_status().problems;
    assert_eq!(named(&problems, "other-disk"), ["node-11", "node-12", "node-13"]);
    assert_eq!(named(&world.info(11).blockers, "other-disk"), ["node-11"]);
    world.change_node(11, NodeChange::Resume).unwrap();
    assert_eq!(named(&world.info(11).blockers, "other-disk"), [""; 0]);
}

#[test]
fn a_learner_is_not_settled_while_it_has_trouble_with_its_keys() {
    let mut world = World::new(3);
    let learner = Register { kind: NodeKind::KeyLearner, ..world.registration(4) };
    let outcome = world.apply(Command::Register(NodeId(4), learner));
    let Ok(Outcome::Registered(registered)) = outcome else { panic!("{outcome:?}") };
    world.disks.insert(4, registered.disk);
    world.stand(4, troubled(Work::Keys));
    assert!(!world.info(4).settled);
    world.stand(4, Standing::default());
    assert!(world.info(4).settled);
}

/// Each replica judges this alike, so it holds under a leader that never saw the first of them.
#[test]
fn no_renewal_from_before_a_lease_ended_shows_its_node_as_settled() {
    for is_end_committed in [true, false] {
        let mut world = World::new(3);
        let (fenced, least_time) =
            (world.state.view.revision, world.state.clock.least_time(&world.state.view));
        if is_end_committed {
            world.kill(11);
        } else {
            world.pass(world.state.view.settings.lease);
        }
        for _ in 0..2 {
            world.renew_with(11, |it| (it.fenced, it.least_time) = (fenced, least_time));
            assert!(world.info(11).up && !world.info(11).settled, "{is_end_committed}");
        }
        world.renew(11, Vec::new(), None);
        assert!(world.info(11).settled);
    }
}

#[test]
fn a_node_is_sick_from_its_fifth_crash_in_a_row_until_it_has_run_twice_as_long() {
    let mut world = World::new(5);
    let is_fit_after = |world: &mut World, time, crashes| {
        world.pass(time);
        if crashes {
            world.start(11);
        }
        world.stand(11, Standing::default());
        world.state.view.is_fit(NodeId(11))
    };
    assert!((0..10).all(|_| is_fit_after(&mut world, MINUTE * 5, true)));
    assert!((0..4).all(|_| is_fit_after(&mut world, MINUTE, true)));
    assert!((0..3).all(|_| !is_fit_after(&mut world, MINUTE, true)));
    assert!(world.info(11).troubles.contains_key(&Work::Running));
    assert!(!is_fit_after(&mut world, MINUTE * 3 / 2, false));
    assert!(is_fit_after(&mut world, MINUTE, false));
}

#[test]
fn the_restart_that_an_eviction_forces_is_no_crash() {
    let mut world = World::new(5);
    for _ in 0..16 {
        world.pass(MINUTE);
        world.start(11);
        world.stand(11, Standing::default());
    }
    world.plan();
    world.finish_departures();
    assert_eq!(world.membership(11), Evicted);
    let incarnation = world.start(11).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
    world.stand(11, Standing::default());
    world.plan();
    assert_eq!(world.membership(11), Member);
}

#[test]
fn a_full_node_is_evicted_only_if_its_disk_also_fails() {
    for (work, after) in [(Work::Store, Leaving), (Work::Sweep, Member)] {
        let (mut world, mut standing) = (World::new(4), troubled(work));
        standing.troubles.extend(troubled(Work::Space).troubles);
        world.stand(11, standing);
        world.pass(MINUTE * 10);
        world.plan();
        assert_eq!(world.membership(11), after);
    }
}

#[test]
fn a_drain_is_refused_if_it_needs_a_node_that_is_down_or_sick() {
    // Of six nodes in three zones, 11 and 14 share one.
    let cases = [(4, 4, 11, "too-few-nodes"), (6, 3, 11, "too-few-zones"), (6, 3, 12, "")];
    for (nodes, zones, drained, refusal) in cases {
        for cause in ["node-down", "node-trouble"] {
            let mut world = World::in_zones(nodes, zones);
            match cause {
                "node-down" => world.kill(14),
                _ => world.stand(14, troubled(Work::Store)),
            }
            assert_eq!(world.change_node(drained, NodeChange::Drain).is_ok(), refusal.is_empty());
            if !refusal.is_empty() {
                let blockers = world.reporter().refusal_blockers(NodeId(11), NodeChange::Drain);
                assert_eq!(named(&blockers, refusal), ["node-11"]);
                assert_eq!(named(&blockers, cause), ["node-14"]);
                world.change_node(11, NodeChange::Evict).unwrap();
            }
        }
    }
}

#[test]
fn a_jobs_status_counts_no_evicted_node_that_runs() {
    let mut world = World::new(4);
    world.change_node(14, NodeChange::Evict).unwrap();
    world.finish_departures();
    world.start(14);
    world.reprotect();
    world.report_clean(&[11, 14]);
    let status = world.reporter().tenant_status(TENANT);
    assert_eq!((status.nodes_clean, status.nodes_total), (1, 3));
}
