//! Counting tenants for their quotas.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::control::{ReportSurveys, SurveyCounts, SurveyFinding};
use keyfall_proto::operator::*;
use keyfall_proto::quota::Quota;
use keyfall_types::RangeId;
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
            };
            member.call_control(ReportSurveys { findings: vec![finding] }).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
    }
    assert!(member.view().tenants[&id].is_at_quota);
}
