//! What control tells a reader of the access log.

use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{Command, Gap, KeyOrder, NewTenant, Without};
use keyfall_member::Memory;
use keyfall_proto::access_log::{CUT_OFF_LIMIT, GatewayLife, Moment, access_key_prefix};
use keyfall_proto::catalog::Span;
use keyfall_proto::lease::StopCleanly;
use keyfall_proto::operator::NodeChange;
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{ClockStep, LEAST_CORRECTION, Membership};
use keyfall_types::{KeyVersion, NodeId, Revision, TenantId, Timestamp};

use crate::world::{KEY_NODES, TENANT, World, finding, order};

const HOUR: Duration = Duration::from_hours(1);

fn life(world: &World, id: u32) -> GatewayLife {
    world.state.log_bounds(TENANT).gateways.into_iter().find(|it| it.id == NodeId(id)).unwrap()
}

/// The storage nodes' clocks show the returned time, a day after the steady clock's.
fn compare_clocks(world: &mut World) -> Timestamp {
    let time = world.state.clock.least_time(&world.state.view).unwrap().plus(HOUR * 24);
    let lag = world.state.clock.new_clock_lag(&world.state.view, &[time]).unwrap();
    world.apply(Command::ClockLag(lag)).unwrap();
    assert_eq!(world.state.clock.new_clock_lag(&world.state.view, &[time]), None);
    time
}

#[test]
fn a_leak_that_joins_a_prune_counts_reads_from_its_own_revocation() {
    for has_earlier_leak in [false, true] {
        let mut world = World::new(3);
        if has_earlier_leak {
            world.reprotect();
            world.prove();
        }
        world.change_keys(order(), KeyOrder::Rotate).unwrap();
        let retired = KeyVersion(1 + u32::from(has_earlier_leak));
        world.change_keys(order(), KeyOrder::Prune(vec![retired])).unwrap();
        assert!(world.state.jobs.contains_key(&TENANT));
        let leak = world.now.plus(HOUR);
        for _ in 0..2 {
            world.pass(HOUR);
            world.revoke();
            assert_eq!(world.state.keys.exposed_since(TENANT), leak, "{has_earlier_leak}");
        }
    }
}

#[test]
fn a_leader_whose_clock_is_ahead_hides_no_read_after_its_revocation() {
    for (ahead, early) in [(Duration::ZERO, 0), (HOUR, 1)] {
        let mut world = World::new(3);
        let time = compare_clocks(&mut world);
        world.now = time.plus(ahead);
        world.reprotect();
        assert_eq!(world.state.keys.exposed_since(TENANT), time.minus(Duration::from_secs(early)));
    }
}

#[test]
fn a_leader_whose_clock_is_behind_ends_no_gap_early() {
    let mut world = World::new(3);
    let time = compare_clocks(&mut world);
    world.now = time.minus(HOUR);
    world.kill(11);
    assert!(life(&world, 11).down_since >= Some(time));
}

#[test]
fn an_evicted_node_only_refuses_however_often_it_starts() {
    let mut world = World::new(4);
    world.kill(11);
    let dead = life(&world, 11);
    assert_eq!(dead.refusing.unwrap().until, None, "it may be cut off");
    world.pass(HOUR);
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_departures();
    let silent_from = world.now.plus(CUT_OFF_LIMIT + world.state.view.longest_lease());
    assert_eq!(life(&world, 11).refusing.unwrap().until, Some(silent_from));
    for _ in 0..2 {
        world.pass(HOUR);
        world.start(11);
        let life = life(&world, 11);
        assert_eq!((life.latest_start, life.down_since), (dead.latest_start, dead.down_since));
        assert_eq!(life.refusing.unwrap().until, None);
    }
}

#[test]
fn a_node_that_stays_down_after_a_restore_may_have_served_in_later_starts() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    let later = world.start(11).start;
    world.restore(&backup);
    assert!(life(&world, 11).latest_start >= later);
}

#[test]
fn every_revoked_access_key_is_found_for_its_tenant_alone() {
    // The first has ids that begin like this tenant's.
    for other in [TenantId(8), TenantId(1 << 40)] {
        let mut world = World::new(3);
        let (name, access_key) = ("globex".into(), "OTHER".into());
        let (fingerprint, salt) = Default::default();
        let tenants = vec![NewTenant { id: other, name, fingerprint, access_key, salt }];
        world
            .apply(Command::CreateTenants { order: order(), credential_key: None, tenants })
            .unwrap();
        let ids =
            Vec::from_iter((0..150).map(|n| format!("{}{n:016X}", access_key_prefix(TENANT))));
        for access_key in ids.clone() {
            world.add_access_key(TENANT, &access_key).unwrap();
            world
                .apply(Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key })
                .unwrap();
        }
        let found = |tenant| {
            let former = world.state.log_bounds(tenant).former_keys;
            ids.iter().filter(|id| former.iter().any(|start| id.starts_with(start))).count()
        };
        assert_eq!([TENANT, other].map(found), [150, 0]);
    }
}

#[test]
fn after_a_restore_a_keys_last_use_is_unknown_until_its_next() {
    let mut world = World::new(3);
    let is_unknown =
        |world: &World| report::access_keys(&world.state, TENANT)[0].uses_unknown_until.is_some();
    assert!(!is_unknown(&world));
    world.restore(&world.state.clone());
    assert!(is_unknown(&world));
    world.pass(HOUR);
    world.apply(Command::KeysUsed(vec!["KEY".into()])).unwrap();
    assert!(!is_unknown(&world));
}

#[test]
fn after_a_gateways_crash_a_keys_last_use_is_unknown_unless_it_was_recent() {
    let is_unknown =
        |world: &World| report::access_keys(&world.state, TENANT)[0].uses_unknown_until.is_some();
    let mut world = World::new(3);
    world.pass(HOUR);
    let start = world.state.view.nodes[&NodeId(11)].start;
    let stop = StopCleanly { start, counter: Default::default() };
    world.apply(Command::Stop(NodeId(11), stop)).unwrap();
    world.start(11);
    assert!(!is_unknown(&world), "a clean stop loses none");
    world.kill(11);
    assert!(is_unknown(&world));
    world.start(11);
    assert!(is_unknown(&world));
    world.apply(Command::KeysUsed(vec!["KEY".into()])).unwrap();
    world.pass(HOUR / 2);
    world.start(12);
    assert!(!is_unknown(&world));
    world.pass(HOUR);
    world.start(12);
    assert!(is_unknown(&world), "it started again before its lease had ended");
}

#[test]
fn a_running_node_leaves_only_once_the_others_have_copied_the_access_log() {
    let mut world = World::new(4);
    let standing =
        |revision| Standing { log_handed_over_at: Some(revision), ..Standing::default() };
    [11, 12].into_iter().for_each(|id| world.stand(id, standing(Revision(0))));
    world.change_node(11, NodeChange::Evict).unwrap();
    world.finish_departures();
    assert_eq!(world.membership(11), Membership::Leaving);
    world.stand(12, standing(world.state.view.revision));
    assert_eq!(world.membership(11), Membership::Evicted);
}

#[test]
fn a_draining_node_that_keeps_its_files_of_the_access_log_holds_up_only_its_drain() {
    let mut world = World::new(5);
    world.stand(11, Standing { log_handed_over_at: Some(Revision(0)), ..Standing::default() });
    world.change_node(11, NodeChange::Drain).unwrap();
    world.change_node(12, NodeChange::Evict).unwrap();
    world.finish_departures();
    assert_eq!(world.membership(12), Membership::Evicted);
    let node = NodeId(11);
    assert_eq!(world.state.gaps(Without::Disk(node)), [Gap::LogToHandOver(node)]);
}

/// Node 11 stops when its drain waits only for its files of the access log.
fn stopped_with_its_log() -> World {
    let mut world = World::new(4);
    world.stand(11, Standing { log_handed_over_at: Some(Revision(0)), ..Standing::default() });
    world.change_node(11, NodeChange::Drain).unwrap();
    world.finish_departures();
    world.kill(11);
    assert_eq!(world.membership(11), Membership::Leaving);
    world
}

#[test]
fn a_drain_goes_on_waiting_for_the_access_log_while_its_node_restarts() {
    let mut world = stopped_with_its_log();
    world.start(11);
    let log_handed_over_at = Some(world.state.view.revision);
    world.stand(11, Standing { log_handed_over_at, ..Standing::default() });
    world.stand(11, Standing { log_handed_over_at: Some(Revision(0)), ..Standing::default() });
    world.kill(11);
    assert_eq!(world.membership(11), Membership::Evicted, "it has handed its files over once");
}

#[test]
fn a_draining_node_that_stays_down_with_its_log_can_be_evicted() {
    let mut world = stopped_with_its_log();
    assert!(world.state.is_drain_stuck(NodeId(11)), "the cluster would never give it up");
    world.change_node(11, NodeChange::Evict).unwrap();
    assert_eq!(world.membership(11), Membership::Evicted);
}

#[test]
fn a_gap_that_begins_as_the_clocks_go_back_covers_their_earlier_dates() {
    let mut world = World::new(3);
    let at = |second: u64| Timestamp(second * 1000);
    for (from, to) in [(5000, 5600), (5700, 5100)] {
        world.apply(Command::ClockStep(ClockStep::between(at(from), at(to)).unwrap())).unwrap();
    }
    let starts = [4990, 5500, 5610, 5670, 5710]
        .map(|it| world.state.view.clocks.start_of_gap(at(it), at(it + 20)));
    assert_eq!(starts, [4990, 5500, 5070, 5070, 5710].map(at));
    let batches = [5060, 5070, 5800].map(|it| world.state.view.clocks.last_batch_of_gap_by(at(it)));
    assert_eq!(batches, [5090, 5730, 5830].map(at));
}

/// The clocks go back by a day. Returns the earliest date that a read may get from now on.
fn correct_clocks(world: &mut World) -> Timestamp {
    let step = ClockStep::between(world.now, world.now.minus(HOUR * 24)).unwrap();
    world.now = world.now.minus(HOUR * 24);
    world.apply(Command::ClockStep(step)).unwrap();
    world.now.minus(LEAST_CORRECTION)
}

fn revoked_under_fast_clocks() -> (World, Timestamp) {
    let mut world = World::new(3);
    world.pass(HOUR * 48);
    world.reprotect();
    let since = world.state.keys.exposed_since(TENANT);
    world.pass(HOUR);
    (world, since)
}

#[test]
fn a_step_back_widens_the_search_for_reads_only_of_lists_from_before_it() {
    let (mut world, first) = revoked_under_fast_clocks();
    let earliest = |world: &World, since| world.state.view.earliest_date_of_reads(TENANT, since);
    assert_eq!(earliest(&world, first), first);
    let corrected = correct_clocks(&mut world);
    assert_eq!(earliest(&world, first), corrected);
    world.report_keys(&KEY_NODES);
    world.report_clean(&world.live_storage());
    let mut found = finding(world.survey(), Span::everything());
    found.counts.exposed_versions = Some(1);
    world.apply(Command::Findings(vec![found])).unwrap();
    world.pass(HOUR);
    world.revoke();
    let second = world.state.keys.exposed_since(TENANT);
    assert_eq!([first, second].map(|since| earliest(&world, since)), [corrected, world.now]);
}

#[test]
fn a_restore_keeps_a_step_back_that_came_after_the_backup() {
    let (mut world, since) = revoked_under_fast_clocks();
    let backup = world.state.clone();
    let corrected = correct_clocks(&mut world);
    let last = world.state.view.clone();
    world.lose_control_at(&backup, world.now);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    assert_eq!(world.state.view.earliest_date_of_reads(TENANT, since), corrected);
}

#[test]
fn every_stamp_after_a_revocation_counts_though_a_restore_sets_the_steady_clock_back() {
    let mut world = World::new(3);
    let backup = world.state.clone();
    world.kill(13);
    world.pass(HOUR);
    let earlier = world.state.view.stamp(world.state.clock.steady_now());
    world.pass(HOUR);
    world.reprotect();
    let last = world.state.view.clone();
    for is_restored in [false, true] {
        if is_restored {
            world.lose_control(&backup);
            (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        } else {
            assert!(life(&world, 13).down_stamp < earlier);
        }
        let [(since, stamps)] = world.state.log_bounds(TENANT).leaks[..] else { panic!() };
        let counts = |stamp| stamps.may_precede(since, Moment { date: Timestamp(0), stamp });
        assert!(counts(world.state.view.stamp(Timestamp(0))) && !counts(earlier), "{is_restored}");
    }
}
