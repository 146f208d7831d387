use std::sync::Arc;
use std::time::Duration;

use keyfall_control::report::Reporter;
use keyfall_control::state::{Command, Destroyed, KeyOrder};
use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::control::{LackingChunk, NodeLoad, SurveyFinding, SweepProgress, SweepTotals};
use keyfall_proto::lease::CleanReport;
use keyfall_proto::operator::{Holdings, NodeChange, Phase, Steer, TenantStatus};
use keyfall_proto::view::{Job, Tenant};
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};

use crate::world::{KEY_NODES, TENANT, World, finding, order};

/// Ten seconds into the job, with each node's rate and progress.
fn status(world: &World, sweeps: Vec<(u32, u64, SweepProgress)>) -> TenantStatus {
    reporter(world, sweeps).tenant_status(TENANT)
}

fn reporter(world: &World, sweeps: Vec<(u32, u64, SweepProgress)>) -> Reporter {
    let loads = sweeps.into_iter().map(|(node, sweep_bytes_per_s, progress)| {
        let load =
            NodeLoad { sweep_bytes_per_s, sweeps: vec![(TENANT, progress)], ..NodeLoad::default() };
        (NodeId(node), Arc::new(load))
    });
    let now = world.now.plus(Duration::from_secs(10));
    // Every disk has been searched in vain for the chunk that these tests lose.
    let searches = [(ChunkId::default(), Vec::new())].into();
    Reporter { now, loads: loads.collect(), searches, ..world.reporter() }
}

fn left(bytes_left: u64) -> SweepProgress {
    SweepProgress { bytes_left, bytes_done: 500, ..SweepProgress::default() }
}

fn sweeping() -> World {
    let mut world = World::new(3);
    world.revoke();
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11]);
    world
}

#[test]
fn the_slowest_node_sets_the_time_left_and_the_warning() {
    let world = sweeping();
    let early = status(&world, vec![(11, 9, left(9)), (12, 100, left(1000)), (13, 0, left(1000))]);
    assert_eq!((early.phase, early.nodes_clean, early.bytes_left), (Phase::Sweeping, 1, 2000));
    assert_eq!((&*early.nodes[0].node, early.seconds_left), ("node-13", Some(20)));
    assert!(!early.deadline_at_risk);
    assert!(status(&world, vec![(12, 1, left(1 << 20)), (13, 100, left(1))]).deadline_at_risk);
}

#[test]
fn an_estimate_follows_the_last_free_job_the_fullest_node_and_the_number_of_copies() {
    const GB: u64 = 1_000_000_000;
    let mut world = World::new(3);
    world.pass(Duration::from_secs(1));
    // The slowest node is not the fullest.
    let (uneven, tiny) = ([(12 * GB, 0), (3 * GB, 0), (6 * GB, 0)], [(GB, 3_000_000); 3]);
    let begin = |world: &mut World| {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    };
    let job = |world: &mut World, held: [(u64, u64); 3], each: Duration| {
        world.report_keys(&KEY_NODES);
        for (id, (bytes, copies)) in (11..).zip(held) {
            world.pass(each);
            let totals = SweepTotals { bytes, copies, key_calls: 0 };
            world.renew(id, vec![CleanReport { totals, ..world.clean_report() }], None);
        }
        world.pass_surveys();
        world.report_keys(&KEY_NODES);
        assert!(world.state.jobs.is_empty());
    };
    let seconds = |world: &World, held: [(u64, u64); 3]| {
        let holdings = (11..).zip(held).map(|(id, (bytes, copies))| {
            (NodeId(id), Holdings { bytes, copies, free_bytes_needed: 0, free_bytes: 0 })
        });
        let report =
            reporter(world, vec![]).dry_run(TENANT, Default::default(), holdings.collect());
        report.estimated_seconds
    };
    let both = |world: &World| [uneven, tiny].map(|held| seconds(world, held));
    // The proof of the tiny copies takes 39 s.
    assert_eq!(both(&world), [30, 38 + 39]);
    begin(&mut world);
    job(&mut world, uneven, Duration::from_secs(20));
    assert_eq!(both(&world), [60, 38 + 39]);
    begin(&mut world);
    job(&mut world, tiny, Duration::from_secs(5));
    assert_eq!(both(&world), [60, 15 + 39]);

    // Another tenant's job began together with this one.
    begin(&mut world);
    job(&mut world, uneven, Duration::from_secs(100));
    assert_eq!(both(&world)[0], 300);
    let (serial, last) = world.state.evidence.destructions().get_max().cloned().unwrap();
    let other = Destroyed { tenant: TenantId(99), held_back: true, ..(*last).clone() };
    world.state.evidence.destructions_mut().insert(serial + 100, other.into());
    assert_eq!(both(&world), [60, 15 + 39]);

    let steer = |world: &mut World, steer| {
        world.apply(Command::Steer { order: order(), tenants: vec![TENANT], steer }).unwrap();
    };
    begin(&mut world);
    steer(&mut world, Steer::Limit(Some(GB / 100)));
    assert_eq!(seconds(&world, uneven), 1200);
    steer(&mut world, Steer::Limit(None));
    job(&mut world, uneven, Duration::from_secs(400));
    assert_eq!(both(&world), [60, 15 + 39]);
}

#[test]
fn rule_3_blockers_name_the_object_and_the_command_that_helps() {
    let mut world = sweeping();
    world.kill(13);
    world
        .apply(Command::Steer { order: order(), tenants: vec![TENANT], steer: Steer::Pause })
        .unwrap();
    let object = ObjectName { tenant: TENANT, bucket: "photos".into(), key: "cat".into() };
    let stuck = vec![LackingChunk { chunk: ChunkId::default(), object, good_copies: 0 }];
    let blockers = status(&world, vec![(12, 0, SweepProgress { stuck, ..left(1) })]).blockers;
    let kinds: Vec<_> = blockers.iter().map(|blocker| &blocker.kind).collect();
    assert_eq!(kinds, ["no-good-copy", "node-down", "paused"]);
    assert_eq!(blockers[0].object.as_deref(), Some("photos/cat"));
    // Three storage nodes must remain, so its eviction would be refused.
    assert!(blockers[1].advice.contains("`keyfall node add`, so that it can be evicted"));
    assert!(blockers[2].advice.contains("`keyfall sweep resume acme`"));
}

#[test]
fn no_object_is_given_up_while_copies_are_handed_over_after_a_restore() {
    let mut world = World::new(3);
    world.restore(&world.state.clone());
    (11..14).for_each(|id| _ = world.start(id));
    world.revoke();
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11, 12, 13]);
    let object = ObjectName { tenant: TENANT, bucket: "photos".into(), key: "cat".into() };
    let lacking = vec![LackingChunk { chunk: ChunkId::default(), object, good_copies: 0 }];
    let found = SurveyFinding { lacking, ..finding(world.survey(), Span::everything()) };
    world.apply(Command::Findings(vec![found])).unwrap();
    let advice = |stray_group| {
        let mut reporter = reporter(&world, Vec::new());
        reporter.loads.insert(NodeId(12), NodeLoad { stray_group, ..NodeLoad::default() }.into());
        let mut blockers = reporter.destruction_blockers(TENANT).into_iter();
        blockers.find(|blocker| blocker.object.is_some()).unwrap().advice
    };
    assert!(advice(Some(GroupId(99))).contains("delete nothing"));
    assert!(advice(None).contains("delete the version"));
}

#[test]
fn a_pause_is_named_before_a_key_that_is_still_on_its_way() {
    let mut world = World::new(3);
    let pause = Command::Steer { order: order(), tenants: vec![TENANT], steer: Steer::Pause };
    world.apply(pause).unwrap();
    world.revoke();
    let blockers = status(&world, Vec::new()).blockers;
    let mut kinds: Vec<_> = blockers.iter().map(|blocker| &blocker.kind).collect();
    kinds.dedup();
    assert_eq!(kinds, ["paused", "key-not-spread"]);
}

#[test]
fn the_list_of_tenants_calls_unknown_each_node_that_has_not_told_of_a_job() {
    let world = sweeping();
    for (sweeps, expected) in [(vec![], (0, 2)), (vec![(12, 0, left(7))], (7, 1))] {
        let listed = reporter(&world, sweeps).tenants().remove(0);
        assert_eq!((listed.bytes_left, listed.nodes_unknown), expected);
    }
}

#[test]
fn a_new_key_on_its_way_blocks_a_job_only_if_that_lasts_or_nothing_else_is_left() {
    let mut world = World::new(3);
    world.revoke();
    let is_named = |reporter: Reporter| {
        reporter.destruction_blockers(TENANT).iter().any(|it| it.kind == "key-not-spread")
    };
    assert!(!is_named(world.reporter()));
    assert!(is_named(reporter(&world, Vec::new())));
    world.report_clean(&[11, 12, 13]);
    world.pass_surveys();
    assert!(is_named(world.reporter()));
}

#[test]
fn a_sweep_that_is_held_up_has_no_time_left_and_no_rate_beyond_what_it_has_done() {
    let world = sweeping();
    let object = ObjectName { tenant: TENANT, bucket: "photos".into(), key: "cat".into() };
    let stuck = vec![LackingChunk { chunk: ChunkId::default(), object, good_copies: 0 }];
    let trouble = Some("the disk is full".into());
    for held_up in [SweepProgress { stuck, ..left(900) }, SweepProgress { trouble, ..left(900) }] {
        let status = status(&world, vec![(12, 300, held_up), (13, 1, left(1 << 20))]);
        assert_eq!((status.seconds_left, status.bytes_per_s), (None, 51));
        assert!(status.deadline_at_risk);
    }
}

#[test]
fn status_warns_while_most_key_voters_share_a_zone() {
    for (zones, is_shared) in [(2, true), (3, false)] {
        let mut world = World::new(3);
        for id in KEY_NODES {
            world.state.view.nodes[&NodeId(id)].zone = format!("zone-{}", id % zones);
        }
        let warnings = world.reporter().cluster_status().warnings;
        assert_eq!(warnings.iter().any(|it| it.kind == "voters-share-zone"), is_shared);
    }
}

#[test]
fn an_estimate_counts_the_proof_and_the_wait_for_a_dead_node_and_its_share() {
    let seconds = |world: &World, copies: u64| {
        let held = Holdings { bytes: 40_000_000_000, copies, ..Holdings::default() };
        let holdings = world.live_storage().into_iter().map(|id| (NodeId(id), held));
        let report =
            reporter(world, vec![]).dry_run(TENANT, Default::default(), holdings.collect());
        report.estimated_seconds
    };
    let mut world = World::new(7);
    assert_eq!([1000, 760_000].map(|copies| seconds(&world, copies)), [100, 110]);
    world.kill(17);
    let waiting = seconds(&world, 1000);
    world.change_node(17, NodeChange::Evict).unwrap();
    let copying = seconds(&world, 1000) - 100;
    assert_eq!(copying, 40_000 / 2 / 128);
    assert!((580..=600).contains(&(waiting - copying)), "{waiting}");

    world.revoke();
    world.report_keys(&KEY_NODES);
    let progress = SweepProgress { bytes_done: 30_000_000_000, ..left(10_000_000_000) };
    let sweeps = (11..17).map(|id| (id, 1_000_000_000, progress.clone()));
    assert_eq!(status(&world, sweeps.collect()).seconds_left, Some(10 + copying));
}

#[test]
fn the_time_left_counts_the_turns_of_the_jobs_that_share_the_disk() {
    let seconds = |others: u64, bytes_left: u64, change: fn(&mut Tenant)| {
        let mut world = sweeping();
        let mut other = Tenant::clone(&world.state.view.tenants[&TENANT]);
        change(&mut other);
        let mut sweeps = vec![(TENANT, left(7000))];
        for id in (1..=others).map(|number| TenantId(TENANT.0 + number)) {
            world.state.view.tenants.insert(id, Arc::new(other.clone()));
            sweeps.push((id, left(bytes_left)));
        }
        let load = Arc::new(NodeLoad { sweep_bytes_per_s: 1000, sweeps, ..NodeLoad::default() });
        let loads = [12, 13].map(|id| (NodeId(id), load.clone())).into_iter().collect();
        Reporter { loads, ..reporter(&world, Vec::new()) }
            .tenant_status(TENANT)
            .seconds_left
            .unwrap()
    };
    fn job(tenant: &mut Tenant) -> &mut Job {
        tenant.job.as_mut().unwrap()
    }
    assert_eq!(
        [seconds(0, 0, |_| {}), seconds(3, 1000, |_| {}), seconds(3, 99_000, |_| {})],
        [7, 10, 28]
    );
    assert_eq!(seconds(3, 99_000, |it| job(it).order = Some(1)), 14);
    assert_eq!(seconds(3, 99_000, |it| job(it).time_allowed = Some(Duration::from_hours(1))), 56);
    assert_eq!(seconds(3, 99_000, |it| job(it).is_routine = true), 8);
    assert_eq!(seconds(3, 99_000, |it| it.steering.paused = true), 7);
}

#[test]
fn a_job_that_waits_for_an_operator_has_no_time_left() {
    let mut world = sweeping();
    world.kill(13);
    assert_eq!(status(&world, vec![(12, 100, left(1000))]).seconds_left, None);
}
