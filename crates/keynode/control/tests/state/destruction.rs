use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{Command, Gap, KeyOrder};
use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::control::{ControlError, LackingChunk, SurveyFinding};
use keyfall_proto::lease::{CleanReport, Renewal};
use keyfall_proto::operator::{Destruction, NodeChange};
use keyfall_proto::view::KeyState::{Active, Destroyed, Revoked};
use keyfall_types::{ChunkId, FormatVersion, KeyVersion, NodeId, Revision, Timestamp};

use crate::world::{KEY_NODES, TENANT, World, finding, order};

/// A reprotection that lacks only the catalog's proof.
fn swept() -> World {
    let mut world = World::new(5);
    world.reprotect();
    world.report_keys(&KEY_NODES);
    world.report_clean(&world.live_storage());
    world
}

fn halves() -> (ObjectName, Span, Span) {
    let name = ObjectName { tenant: TENANT, bucket: "b".into(), key: "middle".into() };
    let left = Span { end: Some(name.position()), ..Span::everything() };
    let right = Span { start: name.position(), end: None };
    (name, left, right)
}

#[test]
fn rule_4_any_one_unreported_disk_blocks_destruction() {
    for silent in 11..16 {
        let mut world = World::new(5);
        world.reprotect();
        world.kill(silent);
        world.prove();
        assert_eq!(world.state.destruction_gaps(TENANT), [Gap::DiskUnreported(NodeId(silent))]);
        assert!(matches!(world.destroy(Destruction::Now), Err(ControlError::Blocked(_))));
        assert_eq!(world.state.audit.unrecorded().last().unwrap().action, "destroy-refused");
        world.start(silent);
        world.prove();
        assert_eq!(world.key_states(), [Destroyed, Active]);
    }
}

fn note_fence(world: &mut World, revision: Revision) {
    world.apply(Command::Fenced { tenants: vec![TENANT], revision }).unwrap();
}

/// All the evidence, but for the leader's word on the fence.
fn prove_unfenced(world: &mut World) {
    world.report_keys(&KEY_NODES);
    for node in world.live_storage() {
        let (start, counter) =
            (world.state.view.nodes[&NodeId(node)].start, world.disks[&node].counter);
        let renewal =
            Renewal { start, counter, clean: vec![world.clean_report()], ..Renewal::default() };
        world.apply(Command::Renew(vec![(NodeId(node), renewal)])).unwrap();
    }
    world.pass_surveys();
}

#[test]
fn a_fence_that_is_noted_after_the_last_disk_begins_the_survey() {
    let mut world = World::new(3);
    world.reprotect();
    let revoked = world.state.view.revision;
    prove_unfenced(&mut world);
    assert_eq!(world.key_states(), [Revoked, Active]);
    assert!(matches!(world.destroy(Destruction::Now), Err(ControlError::Blocked(_))));
    world.pass(Duration::from_secs(5));
    let first = world.now;
    note_fence(&mut world, revoked);
    let survey = world.survey();
    // A new leader may repeat it, also once the job has ended.
    world.pass(Duration::from_secs(5));
    note_fence(&mut world, revoked);
    assert_eq!(world.survey(), survey);
    world.pass_surveys();
    note_fence(&mut world, revoked);
    assert_eq!(world.key_states(), [Destroyed, Active]);
    assert_eq!(world.state.evidence.destructions()[&1].fenced_at, Some(first));
}

#[test]
fn a_late_fence_of_an_earlier_revocation_does_not_count_for_a_further_one() {
    for was_noted_in_time in [false, true] {
        let mut world = World::new(3);
        world.reprotect();
        let first = world.state.view.revision;
        if was_noted_in_time {
            note_fence(&mut world, first);
        }
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        let second = world.state.view.revision;
        note_fence(&mut world, first);
        prove_unfenced(&mut world);
        note_fence(&mut world, first);
        world.pass_surveys();
        assert_eq!(world.key_states(), [Revoked, Revoked, Active]);
        note_fence(&mut world, second);
        world.pass_surveys();
        assert_eq!(world.key_states(), [Destroyed, Destroyed, Active]);
    }
}

#[test]
fn rule_4_a_report_from_before_the_fence_does_not_count() {
    let mut world = World::new(3);
    world.reprotect();
    let early = CleanReport { fenced: Revision(1), ..world.clean_report() };
    world.renew(11, vec![early], None);
    assert!(world.state.destruction_gaps(TENANT).contains(&Gap::DiskUnreported(NodeId(11))));
}

#[test]
fn rule_4_findings_must_cover_the_whole_span_and_lack_nothing() {
    let mut world = swept();
    let (survey, (object, left, right)) = (world.survey(), halves());
    let lacking = vec![LackingChunk { chunk: ChunkId::default(), object, good_copies: 1 }];
    let failed = SurveyFinding { lacking, ..finding(survey, right.clone()) };
    for finding in [finding(survey, left.clone()), finding(survey, left), failed] {
        world.apply(Command::Findings(vec![finding])).unwrap();
        assert_eq!(world.key_states(), [Revoked, Active]);
    }
    world.apply(Command::Findings(vec![finding(survey, right)])).unwrap();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    assert_eq!(world.state.evidence.destructions()[&1].proof.counts.chunks, 20);
}

#[test]
fn rule_4_a_node_that_joins_during_the_survey_must_report_too() {
    let mut world = swept();
    world.start(16);
    world.pass_surveys();
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.report_clean(&[16]);
    assert_eq!(world.key_states(), [Destroyed, Active]);
}

#[test]
fn rule_4_a_second_revocation_needs_fresh_evidence() {
    let mut world = swept();
    let (first_report, first_survey) = (world.clean_report(), world.survey());
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    world.report_keys(&KEY_NODES);
    let late = CleanReport { fenced: world.state.view.revision, ..first_report };
    world.live_storage().into_iter().for_each(|id| _ = world.renew(id, vec![late.clone()], None));
    world.apply(Command::Findings(vec![finding(first_survey, Span::everything())])).unwrap();
    assert_eq!(world.state.destruction_gaps(TENANT).len(), 5);
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Destroyed, Active]);
}

#[test]
fn rule_11_an_old_disk_voids_its_report_and_the_finished_survey() {
    let mut world = World::new(5);
    world.revoke();
    let old_disk = world.disks[&12];
    world.prove();
    assert_eq!(world.state.destruction_gaps(TENANT), []);
    world.disks.insert(12, old_disk);
    world.start(12);
    assert_eq!(world.state.destruction_gaps(TENANT), [Gap::DiskUnreported(NodeId(12))]);
    world.report_clean(&[12]);
    assert_eq!(world.state.destruction_gaps(TENANT), [Gap::Unverified(world.survey())]);
    world.pass_surveys();
    world.destroy(Destruction::Now).unwrap();
    assert_eq!(world.key_states(), [Destroyed, Active]);
}

#[test]
fn rule_5_the_new_key_is_on_every_reachable_voter_and_on_most() {
    let mut world = World::new(3);
    world.reprotect();
    world.report_clean(&world.live_storage());
    world.pass_surveys();
    world.report_keys(&[1]);
    world.kill(2);
    world.kill(3);
    assert_eq!(world.key_states(), [Revoked, Active], "one voter of three is no majority");
    world.start(3);
    world.report_keys(&[2]);
    assert_eq!(world.state.destruction_gaps(TENANT), [Gap::KeyNotHeld(NodeId(3))]);
    world.kill(3);
    assert_eq!(world.key_states(), [Destroyed, Active]);
}

#[test]
fn a_scheduled_destruction_waits_for_its_time_and_can_be_cancelled() {
    let mut world = World::new(3);
    world.revoke();
    let due = world.now.plus(Duration::from_hours(1));
    world.destroy(Destruction::At(due)).unwrap();
    world.prove();
    world.destroy(Destruction::Cancel).unwrap();
    world.now = due;
    world.state.clock.run_until(world.now);
    world.apply(Command::Advance(vec![TENANT])).unwrap();
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.destroy(Destruction::At(due.plus(Duration::from_secs(1)))).unwrap();
    world.now = due.plus(Duration::from_secs(1));
    world.apply(Command::Advance(vec![TENANT])).unwrap();
    assert_eq!(world.key_states(), [Revoked, Active], "the steady clock is not there yet");
    world.state.clock.run_until(world.now);
    world.apply(Command::Advance(vec![TENANT])).unwrap();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    assert!(world.destroy(Destruction::Now).is_ok() && world.destroy(Destruction::Cancel).is_err());
}

#[test]
fn only_the_chosen_revoked_versions_are_destroyed() {
    let mut world = World::new(3);
    assert!(matches!(world.destroy(Destruction::Now), Err(ControlError::Invalid(_))));
    world.revoke();
    world.revoke();
    world.prove();
    let mut destroy = |version| {
        let (versions, when) = (vec![KeyVersion(version)], Destruction::Now);
        world.apply(Command::Destroy { order: order(), tenant: TENANT, versions, when })
    };
    assert!(destroy(3).is_err() && destroy(4).is_err() && destroy(2).is_ok());
    assert_eq!(world.key_states(), [Revoked, Destroyed, Active]);
}

#[test]
fn the_certificate_names_every_disk_that_has_not_confirmed() {
    let mut world = World::new(5);
    world.kill(15);
    world.reprotect();
    world.prove();
    world.change_node(15, NodeChange::Evict).unwrap();
    world.finish_departures();
    world.pass_surveys();
    world.report_keys(&[1, 2]);
    assert_eq!(report::certificate(&world.state, 1), None);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let certificate = report::certificate(&world.state, 1).unwrap();
    let outstanding: Vec<_> = certificate.disks_outstanding.iter().map(|disk| &disk.node).collect();
    assert_eq!(outstanding, ["node-15", "node-3"]);
    assert_eq!(certificate.key_nodes_erased, ["node-1", "node-2"]);
    assert_eq!((certificate.nodes.len(), certificate.rewritten.bytes), (4, 400));
    assert_eq!(certificate.versions[0].revoked_by, "olga");
}

#[test]
fn the_disks_are_not_called_clean_before_the_eviction_of_one_that_never_reported() {
    let mut world = World::new(5);
    world.kill(15);
    world.reprotect();
    world.prove();
    world.pass(Duration::from_secs(10));
    world.change_node(15, NodeChange::Evict).unwrap();
    let still_a_member_at = world.now;
    world.finish_departures();
    world.pass_surveys();
    world.report_keys(&KEY_NODES);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let certificate = report::certificate(&world.state, 1).unwrap();
    assert!((still_a_member_at..=certificate.verified_at).contains(&certificate.swept_at));
}

#[test]
fn a_proof_from_before_the_upgrade_is_not_certified_with_an_early_time_for_clean_disks() {
    use keyfall_types::FormatVersion;
    let mut world = World::in_format(5, u32::MAX, FormatVersion::V4);
    world.kill(15);
    world.reprotect();
    world.prove();
    world.pass(Duration::from_secs(10));
    world.change_node(15, NodeChange::Evict).unwrap();
    let still_a_member_at = world.now;
    world.finish_departures();
    world.pass_surveys();
    world.report_keys(&KEY_NODES);
    (world.state.view.format, world.copy.format) = (FormatVersion::V5, FormatVersion::V5);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let certificate = report::certificate(&world.state, 1).unwrap();
    assert!((still_a_member_at..=certificate.verified_at).contains(&certificate.swept_at));
}

#[test]
fn the_certificate_names_a_key_node_that_is_evicted_after_the_destruction() {
    let mut world = World::new(5);
    world.reprotect();
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    world.report_keys(&[1, 2]);
    world.change_node(3, NodeChange::Evict).unwrap();
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let certificate = report::certificate(&world.state, 1).unwrap();
    let outstanding: Vec<_> = certificate.disks_outstanding.iter().map(|disk| &disk.node).collect();
    assert_eq!(outstanding, ["node-3"]);
}

#[test]
fn the_certificate_names_a_key_nodes_disk_that_is_replaced_after_the_destruction() {
    let mut world = World::new(5);
    world.reprotect();
    world.prove();
    world.wipe(3);
    world.report_keys(&[1, 2, 3]);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let not_scanned = report::certificate(&world.state, 1).unwrap().not_scanned;
    assert_eq!(not_scanned.iter().filter(|what| what.contains("node-3")).count(), 1);
}

#[test]
fn attaching_to_a_job_undoes_neither_a_cancellation_nor_a_schedule_and_says_so() {
    for put_off in [Destruction::Cancel, Destruction::At(Timestamp(u64::MAX))] {
        let mut world = World::new(3);
        let kept = |world: &World| report::key_change(&world.state, &order(), TENANT).kept_versions;
        world.reprotect();
        assert_eq!(kept(&world), []);
        world.destroy(put_off).unwrap();
        world.prove();
        world.reprotect();
        assert_eq!(
            (world.key_states(), kept(&world)),
            (vec![Revoked, Active], vec![KeyVersion(1)])
        );
    }
}

fn raise_to_format_4(world: &mut World) {
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    let raise = keyfall_control::state::RaiseFormat { to: FormatVersion::V4, readers };
    world.apply(Command::RaiseFormat(raise)).unwrap();
    assert_eq!(world.state.format(), FormatVersion::V4);
}

fn counted_at(world: &World) -> Option<Revision> {
    world.state.view.tenants[&TENANT].exposure.as_ref().unwrap().counted_at
}

#[test]
fn a_job_that_was_proven_before_format_4_counts_again() {
    let mut world = World::in_format(3, 3, FormatVersion::V3);
    world.revoke();
    world.prove();
    raise_to_format_4(&mut world);
    assert_eq!(counted_at(&world), Some(world.state.view.revision));
    world.destroy(Destruction::Now).unwrap_err();
    world.pass_surveys();
    world.destroy(Destruction::Now).unwrap();
}

#[test]
fn an_upload_is_late_for_a_job_that_ended_before_format_4() {
    let mut world = World::in_format(3, 3, FormatVersion::V3);
    world.reprotect();
    world.prove();
    raise_to_format_4(&mut world);
    assert_eq!(counted_at(&world), Some(Revision(0)));
}

#[test]
fn a_count_after_a_lost_disk_leaves_out_the_same_uploads_as_the_first() {
    let mut world = World::new(3);
    world.revoke();
    world.prove();
    let first = counted_at(&world);
    assert!(first <= Some(world.state.view.revision));
    world.wipe(11);
    world.report_clean(&world.live_storage());
    assert!(matches!(world.state.jobs[&TENANT].stage, keyfall_control::state::Stage::Verifying(_)));
    assert_eq!(counted_at(&world), first);
    world.revoke();
    world.prove();
    assert!(counted_at(&world) > first);
}

#[test]
fn the_rise_to_format_4_adds_no_earlier_downtime_to_a_scheduled_destruction() {
    let (mut world, hour) = (World::in_format(3, 3, FormatVersion::V3), Duration::from_hours(1));
    world.pass(hour);
    world.now = world.now.plus(hour * 24);
    world.revoke();
    world.destroy(Destruction::At(world.now.plus(hour))).unwrap();
    world.prove();
    raise_to_format_4(&mut world);
    world.pass_surveys();
    for expected in [Revoked, Destroyed] {
        world.pass(hour / 2);
        world.apply(Command::Advance(vec![TENANT])).unwrap();
        assert_eq!(world.key_states(), [expected, Active]);
    }
}

#[test]
fn a_certificate_counts_nothing_twice_though_ranges_merged_and_split_during_the_survey() {
    let mut world = swept();
    let (survey, (middle, left, right)) = (world.survey(), halves());
    let start = ObjectName { key: "early".into(), ..middle }.position();
    let overlapping = [left.clone(), Span { start, end: None }].map(|span| finding(survey, span));
    world.apply(Command::Findings(overlapping.into())).unwrap();
    assert_eq!(world.key_states(), [Revoked, Active]);
    let exact = [left, right].map(|span| finding(world.survey(), span));
    world.apply(Command::Findings(exact.into())).unwrap();
    assert_eq!(world.key_states(), [Destroyed, Active]);
}

#[test]
fn no_certificate_is_dropped_before_it_is_issued() {
    let mut world = World::new(3);
    for _ in 0..101 {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        world.prove();
    }
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    assert!(report::certificate(&world.state, 1).is_some());
}

#[test]
fn an_outage_delays_no_date_as_far_as_a_node_has_measured_it_and_no_clock_hastens_one() {
    let hour = Duration::from_hours(1);
    // Control has been down for ten hours. A boot clock that claims more is not believed.
    for (measured, late_by) in [(10, 0), (6, 4), (50, 0)] {
        let mut world = World::new(3);
        world.state.clock.run_until(world.now);
        let least_time = Some(world.now.plus(measured * hour));
        world.now = world.now.plus(10 * hour);
        let (start, counter) =
            (world.state.view.nodes[&NodeId(11)].start, world.disks[&11].counter);
        let renewal = Renewal { start, counter, least_time, ..Renewal::default() };
        world.apply(Command::Renew(vec![(NodeId(11), renewal)])).unwrap();
        world.revoke();
        world.destroy(Destruction::At(world.now.plus(hour))).unwrap();
        world.prove();
        world.now = world.now.plus(1000 * hour);
        for (wait, expected) in [(late_by * hour + hour / 2, Revoked), (hour / 2, Destroyed)] {
            world.pass(wait);
            world.apply(Command::Advance(vec![TENANT])).unwrap();
            assert_eq!(world.key_states(), [expected, Active], "{measured}");
        }
    }
}

#[test]
#[should_panic = "open bug: disks-clean-before-eviction"]
fn a_certificate_of_format_4_dates_clean_disks_after_the_eviction_that_it_waited_for() {
    let mut world = World::in_format(5, u32::MAX, keyfall_types::FormatVersion::V4);
    world.kill(15);
    world.reprotect();
    world.prove();
    world.pass(Duration::from_secs(10));
    world.change_node(15, NodeChange::Evict).unwrap();
    let still_a_member_at = world.now;
    world.finish_departures();
    world.pass_surveys();
    world.report_keys(&KEY_NODES);
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    let swept_at = report::certificate(&world.state, 1).unwrap().swept_at;
    assert!(swept_at >= still_a_member_at, "open bug: disks-clean-before-eviction");
}

#[test]
#[should_panic = "open bug: write-offs-are-capped"]
fn a_whole_group_of_a_large_tenant_can_be_written_off() {
    let mut world = World::new(3);
    world.reprotect();
    let disks = world
        .state
        .members
        .nodes_to_search(&world.state.view)
        .map(|(id, node)| (id, node.incarnation))
        .collect();
    let chunks = (0..20_000_u128).map(|it| keyfall_types::ChunkId(it.to_le_bytes())).collect();
    let search = keyfall_proto::write_off::FruitlessSearch { tenant: TENANT, chunks, disks };
    let change = keyfall_proto::operator::Administration::WriteOff(search);
    let administer = keyfall_proto::operator::Administer { order: order(), change };
    let outcome = world.apply(Command::Administer(administer));
    let is_capped = outcome.as_ref().is_err_and(|it| it.to_string().contains("at most"));
    assert!(!is_capped, "open bug: write-offs-are-capped");
    outcome.unwrap();
}

#[test]
fn an_order_that_only_waits_for_the_proof_is_audited_with_no_date() {
    let mut world = World::new(3);
    world.revoke();
    world.destroy(Destruction::At(keyfall_types::Timestamp(0))).unwrap();
    let entry = world.state.audit.unrecorded().last().unwrap();
    assert_eq!((&*entry.action, &*entry.detail), ("schedule-destroy", "destroy on proof"));
}
