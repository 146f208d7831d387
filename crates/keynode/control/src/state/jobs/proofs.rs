//! The disks' reports and the catalog's survey, and what voids each (rule 4).

use std::sync::Arc;

use keyfall_proto::catalog::Span;
use keyfall_proto::exposure::{Exposure, ExposureList};
use keyfall_proto::lease::CleanReport;
use keyfall_proto::view::{ClusterView, Code, Survey};
use keyfall_types::{FormatVersion, NodeId, Revision, SurveyId, TenantId};

use super::{DiskReport, JobRecord, Jobs, Proof, Stage};
use crate::state::context::Context;
use crate::state::{Clock, Keys, SurveyPurpose, Surveys};

fn rewritten_copies(tenant: TenantId) -> Survey {
    let (span, copies_needed) = (Span::of_tenant(tenant), Code::Copies.safe() as u8);
    Survey::new(span, copies_needed, false)
}

impl Jobs {
    /// From format 4 no job goes on to its second proof before the fence is known to hold.
    pub fn awaits_fence(&self, view: &ClusterView, job: &JobRecord) -> bool {
        view.format >= FormatVersion::V4 && job.stage == Stage::Sweeping && job.fenced_at.is_none()
    }

    pub(in crate::state) fn accept_disk_report(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        node: NodeId,
        report: &CleanReport,
    ) -> bool {
        let Some(job) = self.open.get_mut(&report.tenant) else { return false };
        let incarnation = view.nodes[&node].incarnation;
        let tenant = &view.tenants[&report.tenant];
        let counts = report.fenced >= job.revoked_revision
            && tenant.revoked_versions().all(|version| report.versions.contains(&version))
            && !job.has_report(node, incarnation);
        if counts {
            let report = DiskReport { incarnation, time: clock.now(), totals: report.totals };
            job.reports.insert(node.disk(), report);
        }
        counts
    }

    pub(in crate::state) fn void_disk_reports(&mut self, node: NodeId) {
        for tenant in self.open.keys().copied().collect::<Vec<_>>() {
            self.open[&tenant].reports.remove(&node.disk());
        }
    }

    /// Voids what the catalog has confirmed. Call this when a witness has lost its disk, since the
    /// copies that it confirmed may be gone.
    pub(in crate::state) fn void_catalog_proofs(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
    ) {
        for tenant in self.open.keys().copied().collect::<Vec<_>>() {
            self.void_catalog_proof(view, surveys, tenant);
        }
    }

    pub(in crate::state) fn void_catalog_proof(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
        tenant: TenantId,
    ) {
        self.end_early_survey(view, surveys, tenant);
        self.open[&tenant].excused.clear();
        let stage = std::mem::replace(&mut self.open[&tenant].stage, Stage::Sweeping);
        if let Stage::Verifying(survey) = stage {
            surveys.end_survey(view, survey);
        }
    }

    pub(in crate::state) fn job_verified(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        surveys: &mut Surveys,
        tenant: TenantId,
        survey: SurveyId,
    ) {
        if let Some(survey) = surveys.end_survey(cx.view, survey) {
            let (mut counts, ranges) = (survey.counts(), survey.range_count());
            if cx.view.format >= FormatVersion::V4 && !keys.is_exposure_of_job(cx.view, tenant) {
                (counts.exposed_versions, counts.exposed_digest) = Default::default();
            }
            self.open[&tenant].list = counts
                .exposed_versions
                .and_then(|_| keys.newest_list(cx.view, tenant, survey.list_parts()));
            self.open[&tenant].stage =
                Stage::Proven(Proof { verified_at: cx.clock.now(), counts, ranges });
        }
    }

    pub fn proven_jobs(&self) -> Vec<TenantId> {
        let proven = self.open.iter().filter(|(_, job)| matches!(job.stage, Stage::Proven(_)));
        proven.map(|(tenant, _)| *tenant).collect()
    }

    /// The member storage nodes whose disks are neither known to be clean nor excused.
    pub fn unreported(&self, view: &ClusterView, job: &JobRecord) -> impl Iterator<Item = NodeId> {
        let members = view.storage_members().filter(|(id, _)| !job.excused.contains_key(id));
        members.filter(|(id, node)| !job.has_report(*id, node.incarnation)).map(|(id, _)| id)
    }

    /// Every disk is clean, but the survey has not begun, or was voided.
    pub fn awaits_survey(&self, view: &ClusterView, job: &JobRecord) -> bool {
        job.stage == Stage::Sweeping && self.unreported(view, job).next().is_none()
    }

    pub fn needs_early_survey(&self, tenant: TenantId, after: Revision) -> bool {
        let Some(job) = self.open.get(&tenant) else { return false };
        job.stage == Stage::Sweeping
            && job.fenced_at.is_some()
            && job.early_survey.is_none_or(|(_, began)| began <= after)
    }

    pub(in crate::state) fn survey_early(
        &mut self,
        cx: &mut Context,
        surveys: &mut Surveys,
        tenant: TenantId,
        after: Revision,
    ) {
        if self.needs_early_survey(tenant, after) {
            self.end_early_survey(cx.view, surveys, tenant);
            let survey =
                surveys.start_survey(cx, SurveyPurpose::Early(tenant), rewritten_copies(tenant));
            self.open[&tenant].early_survey = Some((survey, cx.view.next_revision()));
        }
    }

    fn end_early_survey(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
        tenant: TenantId,
    ) {
        if let Some((survey, _)) = self.open[&tenant].early_survey.take() {
            surveys.end_survey(view, survey);
        }
    }

    pub(in crate::state) fn verify(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        surveys: &mut Surveys,
        tenant: TenantId,
    ) {
        self.end_early_survey(cx.view, surveys, tenant);
        let survey =
            Survey { excused: self.open[&tenant].excused.clone(), ..rewritten_copies(tenant) };
        let survey = surveys.start_survey(cx, SurveyPurpose::Destruction(tenant), survey);
        self.open[&tenant].stage = Stage::Verifying(survey);
        self.open[&tenant].swept_at =
            (cx.view.format >= FormatVersion::V5).then_some(cx.clock.now());
        if cx.view.format >= FormatVersion::V4 && keys.is_exposure_of_job(cx.view, tenant) {
            // A certificate may have the first count already, so a further count must leave out the
            // same late uploads.
            let revision = cx.view.next_revision();
            if let Some(Exposure { counted_at, .. }) = &mut cx.view.tenant_mut(tenant).exposure {
                *counted_at = Some(counted_at.map_or(revision, |first| first.min(revision)));
            }
        }
    }

    /// Gives `list` to the open job, if its proof counted exposed versions.
    pub(in crate::state) fn attach_list_to_proof(&mut self, id: TenantId, list: Arc<ExposureList>) {
        let job = &mut self.open[&id];
        if matches!(job.stage, Stage::Proven(it) if it.counts.exposed_versions.is_some()) {
            job.list = Some(list);
        }
    }
}
