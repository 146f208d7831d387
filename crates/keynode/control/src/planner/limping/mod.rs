//! Which nodes limp: they hold their lease, but work far worse than the others.
//!
//! Avoiding a sound node costs little, so that mark comes within seconds. Sickness ends in an
//! eviction, so it needs a grave symptom that lasts, and that nothing else explains.

mod links;
mod places;
mod starvation;
mod symptoms;

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::limping::{Limp, Symptom};
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Timestamp};

use self::links::Returns;
pub use self::links::silences;
use self::places::Places;
pub use self::symptoms::unreached;
use self::symptoms::{Blame, Finding, Reports, lower_median};
use super::Loads;
use crate::congestion::TOLERATED_QUEUEING_MS;
use crate::state::Step;

const SICK_AFTER: Duration = Duration::from_secs(30);
/// A busy node has this many times as long, which is half an hour.
const PATIENCE_WHILE_BUSY: u32 = 60;
/// Both marks outlast their cause by this, so that a fault which comes and goes keeps them.
const RECOVERY: Duration = Duration::from_secs(10);

/// What control's leader remembers between looks. A new leader starts from the marks in the view.
#[derive(Default)]
pub struct LimpJudge {
    /// The time on each node's last report, and for how long that has been its last.
    heard: BTreeMap<NodeId, (Timestamp, Duration)>,
    cases: BTreeMap<NodeId, Case>,
    places: Places,
    returns: Returns,
}

struct Case {
    limp: Limp,
    age: Duration,
    /// Grows while the node is to blame, and shrinks while it is not.
    blamed_for: Duration,
    well_for: Duration,
    /// Since the symptom in the mark was last found.
    symptom_age: Duration,
}

impl Case {
    fn new(limp: Limp) -> Self {
        let (age, well_for, symptom_age) = Default::default();
        Self { limp, age, blamed_for: SICK_AFTER * limp.is_sickness.into(), well_for, symptom_age }
    }

    fn note(&mut self, finding: Option<&Finding>, elapsed: Duration) {
        self.age += elapsed;
        self.well_for = if finding.is_some() { Duration::ZERO } else { self.well_for + elapsed };
        self.blamed_for = match finding.map_or(Blame::None, |finding| finding.blame) {
            Blame::Full => SICK_AFTER.min(self.blamed_for + elapsed),
            Blame::IfItLasts => SICK_AFTER.min(self.blamed_for + elapsed / PATIENCE_WHILE_BUSY),
            Blame::None => self.blamed_for.saturating_sub(elapsed),
        };
        let needed = SICK_AFTER - RECOVERY * self.limp.is_sickness.into();
        let is_sickness = self.blamed_for >= needed;
        let symptom = finding.map_or(self.limp.symptom, |finding| finding.symptom);
        self.symptom_age = (self.symptom_age + elapsed) * (symptom != self.limp.symptom).into();
        // Each change goes to every node, so a symptom that wavers does not make one by itself.
        // Broken links are only the first to show of several faults.
        if is_sickness != self.limp.is_sickness
            || self.limp.symptom == Symptom::BrokenLinks
            || self.symptom_age >= RECOVERY
        {
            (self.limp, self.symptom_age) = (Limp { symptom, is_sickness }, Duration::ZERO);
        }
    }
}

impl LimpJudge {
    /// Takes a look, `elapsed` after the last. Returns the steps that would change a mark.
    pub fn steps(&mut self, view: &ClusterView, loads: &Loads, elapsed: Duration) -> Vec<Step> {
        let reports = self.fresh_reports(view, loads, elapsed);
        self.returns.note(view, elapsed);
        let mut findings = symptoms::findings(view, &reports, &self.returns);
        let queueing_ms = reports.keys().filter_map(|id| loads[id].queueing_ms);
        let is_congested = f64::from(lower_median(queueing_ms)) > TOLERATED_QUEUEING_MS;
        starvation::judge(view, &reports, is_congested, &mut findings);
        self.change_of_limps(view, &reports, &findings, elapsed).into_iter().collect()
    }

    fn change_of_limps(
        &mut self,
        view: &ClusterView,
        reports: &Reports,
        findings: &BTreeMap<NodeId, Finding>,
        elapsed: Duration,
    ) -> Option<Step> {
        let marked = view.conditions.iter().filter_map(|(id, it)| Some((*id, it.limp?)));
        let marked: BTreeMap<_, _> = marked.collect();
        let found =
            |(id, it): (&NodeId, &Finding)| (*id, Limp { symptom: it.symptom, is_sickness: false });
        for (id, limp) in marked.clone().into_iter().chain(findings.iter().map(found)) {
            self.cases.entry(id).or_insert_with(|| Case::new(limp));
        }
        // A node that limps so badly that it misses renewals has not recovered by that.
        for (id, case) in self.cases.iter_mut().filter(|(id, _)| reports.contains_key(id)) {
            case.note(findings.get(id), elapsed);
        }
        self.cases.retain(|id, case| case.well_for < RECOVERY && !view.is_former_key_node(*id));
        self.places.pass(elapsed);
        self.places.allot(view, reports, findings, &mut self.cases);
        let limping = self.cases.iter().map(|(id, case)| (*id, case.limp)).collect();
        (limping != marked).then_some(Step::SetLimping(limping))
    }

    fn fresh_reports<'a>(
        &mut self,
        view: &ClusterView,
        loads: &'a Loads,
        elapsed: Duration,
    ) -> Reports<'a> {
        let limit = view.settings.lease / 2;
        let mut reports = Reports::new();
        for (id, load) in loads {
            // The first may be left from an earlier time as leader.
            let (time, age) = self.heard.entry(*id).or_insert((load.time, limit));
            *age = if *time == load.time { *age + elapsed } else { Duration::ZERO };
            *time = load.time;
            if *age < limit && view.is_up(*id) {
                reports.insert(*id, &load.observations);
            }
        }
        reports
    }
}
