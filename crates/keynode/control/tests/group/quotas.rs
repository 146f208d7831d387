//! Counting tenants for their quotas.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::control::{ReportSurveys, SurveyCounts, SurveyFinding};
use keyfall_proto::operator::*;
use keyfall_proto::quota::{Activity, Quota, Usage};
use keyfall_types::{RangeId, SurveyId, TenantId};
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_range_that_gives_no_count_does_not_lift_the_quota_on_the_others() {
    let mut cluster = Cluster::new().await;
    STORAGE.iter().for_each(|id| cluster.nodes[id].is_scanning.store(true, Ordering::Relaxed));
    cluster.crash(STORAGE[0]).await;
    cluster.call(CreateTenants { order: order(), names: vec!["full".into()] }).await.unwrap();
    let quota = Quota { bytes: Some(1000), ..Quota::default() };
    let change = Administration::SetQuota { tenant: "full".into(), quota };
    cluster.call(Administer { order: order(), change }).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    let member = cluster.member(STORAGE[1]).await;
    let id = *member.view().tenants.iter().find(|(_, it)| it.name == "full").unwrap().0;
    let split = ObjectName { tenant: id, bucket: "data".into(), key: "m".into() }.position();

    let mut answered = BTreeSet::new();
    for bytes in (0..3000).step_by(100) {
        let view = member.view();
        assert!(bytes >= 1000 || !view.tenants[&id].is_at_quota);
        member.update_load(|load| load.activity.entry(id).or_default().added.bytes += 100);
        for (&survey, asked) in view.surveys.iter().filter(|(it, _)| answered.insert(**it)) {
            let span = Span { end: Some(split.clone()), ..asked.span.clone() };
            let (counts, lacking) = (SurveyCounts { bytes, ..SurveyCounts::default() }, Vec::new());
            let finding = SurveyFinding {
                survey,
                range: RangeId(1),
                span,
                counts,
                lacking,
                exposed: None,
                excused: Default::default(),
                record_bytes: 0,
            };
            member.call_control(ReportSurveys { findings: vec![finding] }).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
    }
    assert!(member.view().tenants[&id].is_at_quota);
}

/// A tenant with two ranges and a quota of 1,000 bytes, as one storage node sees it.
struct Limited {
    cluster: Cluster,
    member: Member,
    id: TenantId,
    answered: BTreeSet<SurveyId>,
}

impl Limited {
    async fn new() -> Self {
        let mut cluster = Cluster::new().await;
        STORAGE.iter().for_each(|id| cluster.nodes[id].is_scanning.store(true, Ordering::Relaxed));
        cluster.crash(STORAGE[0]).await;
        cluster.call(CreateTenants { order: order(), names: vec!["full".into()] }).await.unwrap();
        let quota = Quota { bytes: Some(1000), ..Quota::default() };
        let change = Administration::SetQuota { tenant: "full".into(), quota };
        cluster.call(Administer { order: order(), change }).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let member = cluster.member(STORAGE[1]).await;
        let id = *member.view().tenants.iter().find(|(_, it)| it.name == "full").unwrap().0;
        Self { cluster, member, id, answered: BTreeSet::new() }
    }

    fn report(&self, added: u64, has_deleted: bool, uploading: u64) {
        self.member.update_load(|load| {
            let activity = load.activity.entry(self.id).or_default();
            (activity.added.bytes, activity.has_deleted) = (added, has_deleted);
            load.uploading.insert(self.id, uploading);
        });
    }

    fn report_freed(&self, bytes: u64, has_deleted: bool) {
        let freed = Some(Usage { bytes, objects: 1 });
        let activity = Activity { has_deleted, freed, ..Activity::default() };
        self.member.update_load(|load| load.activity.entry(self.id).or_default().add(activity));
    }

    /// Answers for the ranges that are not `None`. Returns whether a count was waiting.
    async fn answer(&mut self, ranges: [Option<u64>; 2]) -> bool {
        let (view, whole) = (self.member.view(), Span::of_tenant(self.id));
        let split =
            ObjectName { tenant: self.id, bucket: "data".into(), key: "m".into() }.position();
        let spans =
            [Span { end: Some(split.clone()), ..whole.clone() }, Span { start: split, ..whole }];
        let mut findings = Vec::new();
        for &survey in view.surveys.keys().filter(|it| self.answered.insert(**it)) {
            findings.extend(spans.iter().zip(ranges).filter_map(|(span, bytes)| {
                Some(SurveyFinding {
                    survey,
                    range: RangeId(1),
                    span: span.clone(),
                    counts: SurveyCounts { bytes: bytes?, ..SurveyCounts::default() },
                    lacking: Vec::new(),
                    exposed: None,
                    excused: None,
                    record_bytes: 0,
                })
            }));
        }
        let was_waiting = !findings.is_empty();
        if was_waiting {
            self.member.call_control(ReportSurveys { findings }).await.unwrap();
        }
        sleep(Duration::from_millis(100)).await;
        was_waiting
    }

    /// Answers so for 40 s.
    async fn is_refused_with(&mut self, ranges: [Option<u64>; 2]) -> bool {
        for _ in 0..400 {
            self.answer(ranges).await;
        }
        self.member.view().tenants[&self.id].is_at_quota
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_gives_no_count_holds_what_it_held() {
    let mut tenant = Limited::new().await;
    assert!(tenant.is_refused_with([Some(600), Some(600)]).await);
    assert!(tenant.is_refused_with([Some(600), None]).await);
    tenant.report(0, true, 0);
    assert!(!tenant.is_refused_with([Some(100), None]).await);
    tenant.report(400, false, 0);
    assert!(tenant.is_refused_with([Some(500), None]).await);
}

#[tokio::test(start_paused = true)]
async fn a_delete_ends_a_refusal_that_rests_on_a_range_whose_figure_is_lost() {
    let mut tenant = Limited::new().await;
    // As an earlier leader noted it.
    let usage = Usage { bytes: 1200, objects: 1 };
    let change = Administration::NoteUsage { tenant: "full".into(), usage };
    tenant.cluster.call(Administer { order: order(), change }).await.unwrap();
    tenant.report(100, false, 0);
    assert!(tenant.is_refused_with([Some(600), None]).await);
    tenant.report(0, true, 0);
    assert!(!tenant.is_refused_with([Some(0), None]).await);
    tenant.report(1000, false, 0);
    assert!(tenant.is_refused_with([Some(1000), None]).await);
}

#[tokio::test(start_paused = true)]
async fn what_may_have_been_deleted_before_a_range_fell_silent_refuses_nobody() {
    let mut tenant = Limited::new().await;
    assert!(!tenant.is_refused_with([Some(0), Some(900)]).await);
    tenant.report(500, true, 0);
    assert!(!tenant.is_refused_with([Some(500), None]).await);
}

#[tokio::test(start_paused = true)]
async fn a_silent_range_counts_with_all_but_what_was_deleted_or_overwritten_before() {
    for has_deleted in [true, false] {
        let mut tenant = Limited::new().await;
        assert!(!tenant.is_refused_with([Some(100), Some(800)]).await);
        tenant.report_freed(100, has_deleted);
        assert!(!tenant.is_refused_with([Some(100), None]).await);
        tenant.report(150, false, 0);
        assert!(!tenant.is_refused_with([Some(250), None]).await);
        tenant.report(50, false, 0);
        assert!(tenant.is_refused_with([Some(300), None]).await);
        tenant.report_freed(300, true);
        assert!(!tenant.is_refused_with([Some(0), None]).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_delete_of_unknown_size_voids_what_is_known_of_the_others() {
    let mut tenant = Limited::new().await;
    assert!(!tenant.is_refused_with([Some(0), Some(900)]).await);
    tenant.report(500, true, 0);
    tenant.report_freed(1, true);
    assert!(!tenant.is_refused_with([Some(500), None]).await);
}

#[tokio::test(start_paused = true)]
async fn an_upload_does_not_count_beside_an_object_that_was_deleted_before_it() {
    let mut tenant = Limited::new().await;
    tenant.report(0, false, 600);
    assert!(!tenant.is_refused_with([Some(0), Some(0)]).await);
    // Overwrites cause a count, which finds the upload complete.
    tenant.report(300, false, 600);
    while !tenant.answer([Some(600), Some(0)]).await {}
    tenant.report(600, true, 600);
    sleep(Duration::from_secs(5)).await;
    assert!(!tenant.member.view().tenants[&tenant.id].is_at_quota);
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: silent-range-lifts-quota"]
async fn a_silent_range_counts_though_the_tenant_deleted_something_before() {
    let mut tenant = Limited::new().await;
    assert!(!tenant.is_refused_with([Some(100), Some(800)]).await);
    tenant.report(0, true, 0);
    assert!(!tenant.is_refused_with([Some(0), None]).await);
    tenant.report(900, false, 0);
    assert!(tenant.is_refused_with([Some(900), None]).await, "open bug: silent-range-lifts-quota");
}

#[tokio::test(start_paused = true)]
async fn data_that_moves_to_another_range_during_a_count_does_not_count_twice() {
    for is_size_known in [true, false] {
        let mut tenant = Limited::new().await;
        assert!(!tenant.is_refused_with([Some(600), Some(0)]).await);
        // Overwrites cause a count, which only the first range has answered as the data moves.
        tenant.report(600, false, 0);
        while !tenant.answer([Some(600), None]).await {}
        tenant.report(600, !is_size_known, 0);
        if is_size_known {
            tenant.report_freed(600, true);
        }
        tenant.answered.clear();
        assert!(tenant.answer([None, Some(600)]).await);
        for _ in 0..100 {
            assert!(!tenant.member.view().tenants[&tenant.id].is_at_quota);
            tenant.answer([Some(0), Some(600)]).await;
        }
    }
}

/// The tenant has 900 bytes throughout, and each count finds 200 of them in both ranges.
#[tokio::test(start_paused = true)]
async fn data_that_moves_during_several_counts_beside_deletes_of_unknown_size_refuses_nobody() {
    let mut tenant = Limited::new().await;
    assert!(!tenant.is_refused_with([Some(900), Some(0)]).await);
    for ranges in [[900, 200], [650, 450], [400, 700], [0, 900], [0, 900]] {
        loop {
            assert!(!tenant.member.view().tenants[&tenant.id].is_at_quota, "before {ranges:?}");
            tenant.report(200, true, 0);
            if tenant.answer(ranges.map(Some)).await {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_during_every_count_do_not_keep_a_tenant_from_its_quota() {
    for is_size_known in [true, false] {
        let mut tenant = Limited::new().await;
        assert!(!tenant.is_refused_with([Some(600), Some(0)]).await);
        for _ in 0..200 {
            tenant.report(600, !is_size_known, 0);
            if is_size_known {
                tenant.report_freed(1, true);
            }
            tenant.answer([Some(600), Some(600)]).await;
        }
        assert!(tenant.member.view().tenants[&tenant.id].is_at_quota);
    }
}
