//! A job gathers the two proofs of rule 4: first every disk's, then the catalog's.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use keyfall_proto::catalog::Span;
use keyfall_proto::control::{IsAllRewritten, SurveyCounts, SweepTotals};
use keyfall_proto::exposure::{Exposure, ExposureList};
use keyfall_proto::lease::CleanReport;
use keyfall_proto::operator::{EventKind, Order};
use keyfall_proto::view::{Code, Job, Steering, Survey};
use keyfall_types::{
    FormatVersion, Incarnation, JobId, KeyVersion, NodeId, Revision, SurveyId, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::{Excuses, State, SurveyPurpose, Without};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub incarnation: Incarnation,
    pub time: Timestamp,
    pub totals: SweepTotals,
}

/// What the catalog confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub verified_at: Timestamp,
    pub counts: SurveyCounts,
    pub ranges: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Sweeping,
    Verifying(SurveyId),
    Proven(Proof),
}

/// Its evidence is about all of the tenant's revoked versions together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    pub id: JobId,
    pub started_at: Timestamp,
    /// Of the latest revocation.
    pub revoked_revision: Revision,
    pub fenced_at: Option<Timestamp>,
    pub reports: OrdMap<NodeId, DiskReport>,
    pub stage: Stage,
    /// It was steered or shared the nodes, so its time says nothing of their speed.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub held_back: bool,
    /// With the revision that began it. It is for nodes that cannot read a segment, and so cannot
    /// report. It is no part of the proof, and ends as the proof's own survey begins.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub early_survey: Option<(SurveyId, Revision)>,
    /// What the latest proof counted as exposed.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub list: Option<Arc<ExposureList>>,
    /// When the latest proof's survey began. The fence held, and each disk was clean, excused or evicted.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub swept_at: Option<Timestamp>,
    /// The dead disks that the present survey, or its proof, does without.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub excused: Excuses,
}

impl JobRecord {
    pub fn has_report(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.reports.get(&node).is_some_and(|report| report.incarnation == incarnation)
    }
}

impl State {
    /// A further revocation joins the open job, whose evidence then starts afresh.
    pub(super) fn open_job(&mut self, tenant: TenantId) {
        self.note_exposing_versions(tenant);
        let deadline = self.now.plus(self.view.settings.job_deadline);
        let (id, started_at) = if let Some(job) = self.jobs.get(&tenant) {
            let earlier = (job.id, job.started_at);
            self.void_catalog_proof(tenant);
            if self.format() >= FormatVersion::V4 {
                // A further revocation makes no job less urgent.
                let urgent = self.view.tenants[&tenant].job.filter(|it| it.time_allowed.is_some());
                self.tenant_mut(tenant).job = urgent.or(Some(Job::new(earlier.0, deadline)));
            }
            earlier
        } else {
            // A lower number marks a job from before a restore, which did not always skip them.
            if self.format() >= FormatVersion::V4 && self.takes_reports_of_keys() {
                self.last_job = self.last_job.max(self.least_start.0);
            }
            self.last_job += 1;
            self.tenant_mut(tenant).job = Some(Job::new(JobId(self.last_job), deadline));
            (JobId(self.last_job), self.now)
        };
        let (revoked_revision, reports) = (self.next_revision(), OrdMap::new());
        let stage = Stage::Sweeping;
        let job = JobRecord {
            id,
            started_at,
            revoked_revision,
            fenced_at: None,
            reports,
            stage,
            held_back: false,
            early_survey: None,
            list: None,
            swept_at: None,
            excused: Excuses::new(),
        };
        let others = self.jobs.insert(tenant, job).is_some() || self.jobs.len() > 1;
        if others || self.view.tenants[&tenant].steering != Steering::default() {
            self.note_held_back(tenant);
        }
        self.note_heir(tenant);
        if self.format() >= FormatVersion::V2 {
            self.tenant_mut(tenant).exposure = Some(self.exposure(tenant, id));
        }
    }

    /// Gives the open job its place among the others.
    pub(super) fn rank_job(&mut self, order: &Order, tenant: TenantId) {
        let now = self.now;
        if self.format() >= FormatVersion::V7
            && let Some(job) = &mut self.tenant_mut(tenant).job
        {
            if let Some(time) = order.time_allowed {
                (job.deadline, job.time_allowed, job.order) = (now.plus(time), Some(time), None);
            }
            job.order.get_or_insert(order.id);
        }
    }

    /// When the open job's time began to run: from format 4, at its latest revocation.
    pub(super) fn job_timed_from(&self, id: TenantId) -> Timestamp {
        let (job, versions) = (&self.jobs[&id], &self.tenants[&id].versions);
        // Times cannot tell which was the latest, since a clock may have been wrong at another.
        let made = versions.values().rev().find(|it| it.created_revision == job.revoked_revision);
        // A tenant's deletion makes no version, and revokes the newest.
        let newest = || versions.values().rev().find_map(|it| Some(it.revoked.as_ref()?.time));
        let latest = made.map(|it| it.created_at).or_else(newest);
        latest.filter(|_| self.format() >= FormatVersion::V4).unwrap_or(job.started_at)
    }

    /// As the format rises to 4. Until now nothing has marked the uploads that ended after a count,
    /// so an open job counts again. For one that has ended, whatever comes from now on is late.
    pub(super) fn begin_marking_late_uploads(&mut self) {
        let listed = self.view.tenants.iter().filter(|(_, tenant)| tenant.exposure.is_some());
        for id in listed.map(|(id, _)| *id).collect::<Vec<_>>() {
            if self.jobs.contains_key(&id) {
                self.void_catalog_proof(id);
                self.advance_jobs([id]);
            } else if let Some(exposure) = &mut self.tenant_mut(id).exposure {
                exposure.counted_at = Some(Revision(0));
            }
        }
    }

    /// False while a prune runs beside the list of an earlier leak.
    pub(super) fn is_exposure_of_job(&self, id: TenantId) -> bool {
        let tenant = &self.view.tenants[&id];
        let covers = |it: &Exposure| tenant.revoked_versions().all(|version| it.includes(version));
        tenant.exposure.as_ref().is_some_and(|it| covers(it) || self.runs_again(id, it.job))
    }

    /// Copies under the revoked versions may have been rewritten until now.
    fn note_heir(&mut self, id: TenantId) {
        let (tenant, now) = (self.view.tenants[&id].clone(), self.now);
        for version in tenant
            .revoked_versions()
            .filter(|_| self.format() >= FormatVersion::V4)
            .collect::<Vec<_>>()
        {
            let record = &mut self.record_mut(id).versions[&version];
            let is_new = record.revoked.as_ref().is_some_and(|act| act.time == now);
            let first = record.heirs.as_ref().map(|heirs| *heirs.start());
            record.heirs = first.or(is_new.then_some(tenant.active)).map(|it| it..=tenant.active);
        }
    }

    /// The versions that a destroyed one's copies may have gone to.
    fn heirs(&self, id: TenantId, version: KeyVersion) -> Vec<KeyVersion> {
        let versions = &self.tenants[&id].versions;
        let record = &versions[&version];
        let (Some(revoked), Some(destroyed_at)) = (&record.revoked, record.destroyed_at) else {
            return Vec::new();
        };
        let was_active_meanwhile = |heir: &KeyVersion| {
            let retired_at = versions.get(&heir.next()).map(|next| next.created_at);
            versions[heir].created_at <= destroyed_at.max(revoked.time)
                && retired_at.is_none_or(|at| at > revoked.time || at < versions[heir].created_at)
        };
        let took_copies = |heir: &KeyVersion| match &record.heirs {
            Some(heirs) => heirs.contains(heir),
            None => was_active_meanwhile(heir),
        };
        versions.range(version.next()..).map(|(later, _)| *later).filter(took_copies).collect()
    }

    fn exposure(&self, id: TenantId, job: JobId) -> Exposure {
        let (tenant, versions) = (&self.view.tenants[&id], &self.tenants[&id].versions);
        let earlier = tenant.exposure.as_ref().filter(|earlier| earlier.job == job);
        let mut exposed: BTreeSet<_> = tenant.revoked_versions().collect();
        let mut uncertain = BTreeSet::new();
        let destroyed =
            versions.iter().filter(|(_, it)| it.revoked.is_some() && it.destroyed_at.is_some());
        for (version, _) in destroyed.rev() {
            let heirs = self.heirs(id, *version);
            let is_certain = |heir| exposed.contains(heir) && !uncertain.contains(heir);
            let is_certain = !heirs.is_empty() && heirs.iter().all(is_certain)
                || earlier.is_some_and(|it| it.surely_includes(*version));
            if heirs.iter().any(|heir| exposed.contains(heir))
                || earlier.is_some_and(|it| it.includes(*version))
            {
                exposed.insert(*version);
                if !is_certain && self.format() >= FormatVersion::V4 {
                    uncertain.insert(*version);
                }
            }
        }
        let through = exposed.last().copied().unwrap_or_default();
        let except = versions.range(..through).map(|(version, _)| *version);
        let except: BTreeSet<_> = except.filter(|version| !exposed.contains(version)).collect();
        if self.format() >= FormatVersion::V4 {
            // A restore leaves no record of a version that was made and destroyed after the backup.
            // Its copies may be under any later one, so also under the last that may be left out.
            let mut inactive = versions.range(..tenant.active).rev().map(|(version, _)| *version);
            let left_out = inactive.find(|it| !exposed.contains(it) || uncertain.contains(it));
            let earlier = (1..left_out.unwrap_or_default().min(through).0).map(KeyVersion);
            uncertain.extend(earlier.filter(|version| !versions.contains_key(version)));
        }
        let counted_at = (self.format() >= FormatVersion::V4).then_some(Exposure::UNCOUNTED);
        Exposure {
            job,
            through,
            except,
            uncertain,
            counted_at,
            earlier: self.lists_before(id, job),
        }
    }

    pub(super) fn note_held_back(&mut self, tenant: TenantId) {
        let may_store_it = self.format() >= FormatVersion::V2;
        if let Some(job) = self.jobs.get_mut(&tenant) {
            job.held_back = may_store_it;
        }
    }

    pub(super) fn fenced(&mut self, tenants: &[TenantId], revision: Revision) {
        for tenant in tenants {
            if let Some(job) =
                self.jobs.get_mut(tenant).filter(|job| job.revoked_revision <= revision)
                && job.fenced_at.is_none()
            {
                job.fenced_at = Some(self.now);
                self.announce_of_open_job(EventKind::Revoked, *tenant);
            }
        }
        if self.format() >= FormatVersion::V4 {
            self.advance_jobs(tenants.iter().copied());
        }
    }

    /// From format 4 no job goes on to its second proof before the fence is known to hold.
    pub fn awaits_fence(&self, job: &JobRecord) -> bool {
        self.format() >= FormatVersion::V4
            && job.stage == Stage::Sweeping
            && job.fenced_at.is_none()
    }

    pub(super) fn accept_disk_report(&mut self, node: NodeId, report: &CleanReport) -> bool {
        let Some(job) = self.jobs.get_mut(&report.tenant) else { return false };
        let incarnation = self.view.nodes[&node].incarnation;
        let tenant = &self.view.tenants[&report.tenant];
        let counts = report.fenced >= job.revoked_revision
            && tenant.revoked_versions().all(|version| report.versions.contains(&version))
            && !job.has_report(node, incarnation);
        if counts {
            job.reports
                .insert(node, DiskReport { incarnation, time: self.now, totals: report.totals });
            self.note_heir(report.tenant);
        }
        counts
    }

    pub(super) fn void_disk_reports(&mut self, node: NodeId) {
        for tenant in self.jobs.keys().copied().collect::<Vec<_>>() {
            self.jobs[&tenant].reports.remove(&node);
        }
    }

    /// A witness has lost its disk, so what it confirmed may be gone.
    pub(super) fn void_catalog_proofs(&mut self) {
        for tenant in self.jobs.keys().copied().collect::<Vec<_>>() {
            self.void_catalog_proof(tenant);
        }
    }

    pub(super) fn void_catalog_proof(&mut self, tenant: TenantId) {
        self.end_early_survey(tenant);
        self.jobs[&tenant].excused.clear();
        let stage = std::mem::replace(&mut self.jobs[&tenant].stage, Stage::Sweeping);
        if let Stage::Verifying(survey) = stage {
            self.end_survey(survey);
        }
    }

    pub(super) fn job_verified(&mut self, tenant: TenantId, survey: SurveyId) {
        if let Some(survey) = self.end_survey(survey) {
            let (mut counts, ranges) = (survey.counts(), survey.range_count());
            if self.format() >= FormatVersion::V4 && !self.is_exposure_of_job(tenant) {
                (counts.exposed_versions, counts.exposed_digest) = Default::default();
            }
            self.jobs[&tenant].list =
                counts.exposed_versions.and_then(|_| self.newest_list(tenant, survey.list_parts()));
            self.jobs[&tenant].stage =
                Stage::Proven(Proof { verified_at: self.now, counts, ranges });
            self.note_heir(tenant);
        }
    }

    pub fn proven_jobs(&self) -> Vec<TenantId> {
        let proven = self.jobs.iter().filter(|(_, job)| matches!(job.stage, Stage::Proven(_)));
        proven.map(|(tenant, _)| *tenant).collect()
    }

    /// The member storage nodes whose disks are neither known to be clean nor excused.
    pub fn unreported<'a>(&'a self, job: &'a JobRecord) -> impl Iterator<Item = NodeId> + 'a {
        let members = self.storage_members().filter(|(id, _)| !job.excused.contains_key(id));
        members.filter(|(id, node)| !job.has_report(*id, node.incarnation)).map(|(id, _)| id)
    }

    /// Every disk is clean, but the survey has not begun, or was voided.
    pub fn awaits_survey(&self, job: &JobRecord) -> bool {
        job.stage == Stage::Sweeping && self.unreported(job).next().is_none()
    }

    /// The jobs that can take a step with no further report. The leader looks for these all the time,
    /// so a command that voids a proof need not start the next one.
    pub fn jobs_to_advance(&self, now: Timestamp) -> Vec<TenantId> {
        let is_ready = |id: TenantId, job: &JobRecord| match job.stage {
            Stage::Proven(_) => {
                !self.due_versions(id, now).is_empty() && self.is_safe(Without::RevokedKeys(id))
            }
            _ => self.awaits_survey(job) && !self.awaits_fence(job),
        };
        self.jobs.iter().filter(|(id, job)| is_ready(**id, job)).map(|(id, _)| *id).collect()
    }

    /// Takes whatever step the evidence now allows.
    pub(super) fn advance_jobs(&mut self, tenants: impl IntoIterator<Item = TenantId>) {
        let mut members = None;
        for tenant in tenants {
            let Some(job) = self.jobs.get(&tenant) else { continue };
            // Counting first saves a walk over all nodes for each report but the last.
            let members = *members.get_or_insert_with(|| self.storage_members().count());
            match job.stage {
                _ if job.reports.len() + job.excused.len() < members || self.awaits_fence(job) => {}
                Stage::Sweeping if self.unreported(job).next().is_none() => self.verify(tenant),
                Stage::Proven(_) => self.destroy_due_versions(tenant),
                Stage::Sweeping | Stage::Verifying(_) => {}
            }
        }
    }

    pub fn needs_early_survey(&self, tenant: TenantId, after: Revision) -> bool {
        let Some(job) = self.jobs.get(&tenant) else { return false };
        job.stage == Stage::Sweeping
            && job.fenced_at.is_some()
            && job.early_survey.is_none_or(|(_, began)| began <= after)
    }

    pub(super) fn survey_early(&mut self, tenant: TenantId, after: Revision) {
        if self.needs_early_survey(tenant, after) {
            self.end_early_survey(tenant);
            let survey = self.start_survey(SurveyPurpose::Early(tenant), rewritten_copies(tenant));
            self.jobs[&tenant].early_survey = Some((survey, self.next_revision()));
        }
    }

    fn end_early_survey(&mut self, tenant: TenantId) {
        if let Some((survey, _)) = self.jobs[&tenant].early_survey.take() {
            self.end_survey(survey);
        }
    }

    /// A further revocation ends the survey, so it speaks for every version that is revoked now.
    /// It counts a copy under any unrevoked key as good, so none of those may be lost (rule 5).
    pub fn is_all_rewritten(&self, asked: &IsAllRewritten) -> bool {
        let early = self.jobs.get(&asked.tenant).and_then(|job| job.early_survey);
        early.is_some_and(|(survey, began)| {
            let revoked = self.view.tenants[&asked.tenant].revoked_versions().collect();
            began > asked.after
                && asked.versions.is_subset(&revoked)
                && self.surveys[&survey].has_passed()
                && self.new_key_gaps(asked.tenant).next().is_none()
        })
    }

    pub(super) fn verify(&mut self, tenant: TenantId) {
        self.end_early_survey(tenant);
        let survey =
            Survey { excused: self.jobs[&tenant].excused.clone(), ..rewritten_copies(tenant) };
        let survey = self.start_survey(SurveyPurpose::Destruction(tenant), survey);
        self.jobs[&tenant].stage = Stage::Verifying(survey);
        self.jobs[&tenant].swept_at = (self.format() >= FormatVersion::V5).then_some(self.now);
        if self.format() >= FormatVersion::V4 && self.is_exposure_of_job(tenant) {
            // A certificate may have the first count already, so a further one leaves out the same.
            let revision = self.next_revision();
            if let Some(Exposure { counted_at, .. }) = &mut self.tenant_mut(tenant).exposure {
                *counted_at = Some(counted_at.map_or(revision, |first| first.min(revision)));
            }
        }
    }
}

fn rewritten_copies(tenant: TenantId) -> Survey {
    let (span, copies_needed) = (Span::of_tenant(tenant), Code::Copies.safe() as u8);
    Survey::new(span, copies_needed, false)
}
