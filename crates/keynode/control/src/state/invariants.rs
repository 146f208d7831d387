//! What holds after every command. Tests and the simulation check it; a release does not, since
//! the same panic would end every voter at every start.

use std::collections::BTreeMap;

use keyfall_proto::view::{Condition, Membership, NodeKind, count_nodes};
use keyfall_types::{FormatVersion, GroupId};

use super::{DepartureStage, Stage, State, SurveyPurpose};

impl State {
    pub(super) fn assert_invariants(&self) {
        let view = &self.view;
        assert!(view.nodes.keys().eq(self.members.keys()));
        for (id, node) in &view.nodes {
            let record = &self.members[id];
            let is_leaving = node.membership == Membership::Leaving;
            assert_eq!(record.departure.is_some(), is_leaving, "node {id}");
            assert!(is_leaving || !view.condition(*id).barred, "node {id}");
            assert!(view.is_evicted(*id) || record.unerased_since.is_none(), "node {id}");
            assert!(!record.former_disks.has(node.incarnation), "node {id}");
            assert!(node.up || record.standing.is_none(), "node {id}");
            let Condition { stays_out, needs_kms, .. } = *view.condition(*id);
            let is_published = (stays_out, needs_kms) == (record.stays_out, record.needs_kms);
            assert!(is_published || view.format < FormatVersion::V8, "node {id}");
        }
        let mut widths = BTreeMap::<_, u32>::new();
        for id in view.groups.keys() {
            assert_eq!(view.group_containing(*id).map(|(widest, _)| widest), Some(*id));
            *widths.entry(id.origin()).or_default() += 1 << (GroupId::MAX_SPLITS - id.splits());
        }
        assert!(widths.values().all(|sum| *sum == 1 << GroupId::MAX_SPLITS), "a half is missing");
        for (id, group) in &view.groups {
            assert_eq!(count_nodes(group.nodes()), group.members.len(), "group {id}");
            for node in group.nodes() {
                assert!(view.nodes[&node].kind == NodeKind::Storage && !view.is_evicted(node));
            }
            if let Some(step) = group.moving {
                assert!(group.has_member(step.from) && !group.has_member(step.to), "group {id}");
                assert_eq!(view.nodes[&step.to].membership, Membership::Member, "group {id}");
            }
        }
        for job in self.jobs.values() {
            assert!(job.excused.is_empty() || job.stage != Stage::Sweeping);
            assert!(job.excused.keys().all(|id| !self.view.is_up(*id) || view.is_evicted(*id)));
            let mut reports = job.reports.iter();
            assert!(
                reports.all(|(disk, it)| it.incarnation == view.nodes[&disk.member()].incarnation)
            );
        }
        assert!(view.surveys.keys().eq(self.surveys.keys()));
        for (id, survey) in self.surveys.iter() {
            let is_awaited = match survey.purpose {
                SurveyPurpose::Destruction(tenant) => {
                    self.jobs[&tenant].stage == Stage::Verifying(*id)
                }
                SurveyPurpose::Departure(node) => {
                    let stage = self.members[&node].departure.as_ref().map(|leaving| leaving.stage);
                    stage == Some(DepartureStage::Verifying(*id))
                }
                SurveyPurpose::Doubt(()) => self.surveys.doubt() == Some(*id),
                SurveyPurpose::Early(tenant) => {
                    let job = &self.jobs[&tenant];
                    job.stage == Stage::Sweeping && job.early_survey.is_some_and(|it| it.0 == *id)
                }
                SurveyPurpose::Count { .. } | SurveyPurpose::Unread(_) => true,
            };
            assert!(is_awaited, "survey {id}");
        }
    }
}
