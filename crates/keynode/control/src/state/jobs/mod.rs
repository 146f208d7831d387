//! Each tenant's open job, which gathers the two proofs of rule 4: first every disk's, then the catalog's.
//!
//! This machine writes each tenant's `job` and `steering` in the view.

mod excuses;
mod proofs;
mod steering;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use keyfall_proto::control::{SurveyCounts, SweepTotals};
use keyfall_proto::exposure::ExposureList;
use keyfall_proto::operator::Order;
use keyfall_proto::view::{ClusterView, Job, Steering, Tenant};
use keyfall_types::{
    DiskId, FormatVersion, Incarnation, JobId, KeyVersion, NodeId, Revision, SurveyId, TenantId,
    Timestamp,
};
use serde::{Deserialize, Serialize};

pub use self::excuses::Excuses;
use super::context::Context;
use super::stored::Stored;
use super::{Clock, Keys, Recovery, Surveys};

/// Jobs count from 1.
pub(super) const UNKNOWN_JOB: JobId = JobId(0);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Jobs {
    open: OrdMap<TenantId, JobRecord>,
    last_job: u64,
}

/// Anyone may read the table. Only this module can change it.
impl Deref for Jobs {
    type Target = OrdMap<TenantId, JobRecord>;

    fn deref(&self) -> &Self::Target {
        &self.open
    }
}

impl Jobs {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self { open: take(&mut stored.jobs), last_job: take(&mut stored.last_job) }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { open, last_job } = self;
        stored.jobs = open;
        stored.last_job = last_job;
    }
}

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

/// A tenant's open job. Its evidence is about all of the tenant's revoked versions together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    pub id: JobId,
    pub started_at: Timestamp,
    /// The revision of the latest revocation.
    pub revoked_revision: Revision,
    pub fenced_at: Option<Timestamp>,
    pub reports: OrdMap<DiskId, DiskReport>,
    pub stage: Stage,
    /// The job was steered or shared the nodes, so its time says nothing of their speed.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub held_back: bool,
    /// A survey for nodes that cannot read a segment and so cannot report, with the revision that
    /// began it. It is no part of the proof, and ends as the proof's own survey begins.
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
    pub fn has_report(&self, member: NodeId, incarnation: Incarnation) -> bool {
        self.reports.get(&member.disk()).is_some_and(|report| report.incarnation == incarnation)
    }
}

impl Jobs {
    /// A tenant whose sweep waits for a backup, and which has disks left to sweep.
    pub fn held_for_backup(&self, view: &ClusterView) -> Option<TenantId> {
        let sweeping = self.open.iter().filter(|(_, job)| job.stage == Stage::Sweeping);
        sweeping.map(|(id, _)| *id).find(|id| view.tenants[id].is_held_for_backup())
    }

    /// When the open job's time began to run: from format 4, at its latest revocation.
    fn job_timed_from(&self, view: &ClusterView, keys: &Keys, id: TenantId) -> Timestamp {
        let (job, versions) = (&self.open[&id], &keys.tenants()[&id].versions);
        // Times cannot tell which was the latest, since a clock may have been wrong at another.
        let made = versions.values().rev().find(|it| it.created_revision == job.revoked_revision);
        // A tenant's deletion makes no version, and revokes the newest.
        let newest = || versions.values().rev().find_map(|it| Some(it.revoked.as_ref()?.time));
        let latest = made.map(|it| it.created_at).or_else(newest);
        latest.filter(|_| view.format >= FormatVersion::V4).unwrap_or(job.started_at)
    }

    fn note_held_back(&mut self, view: &ClusterView, tenant: TenantId) {
        let may_store_it = view.format >= FormatVersion::V2;
        if let Some(job) = self.open.get_mut(&tenant) {
            job.held_back = may_store_it;
        }
    }

    /// Groups these versions by the job that revoked them, oldest job first. Versions whose job is
    /// lost get a new id.
    pub(super) fn split_by_job(
        &mut self,
        keys: &Keys,
        id: TenantId,
        versions: Vec<KeyVersion>,
    ) -> Vec<(JobId, Vec<KeyVersion>)> {
        let mut by_job = BTreeMap::<_, Vec<_>>::new();
        for version in versions {
            let job = keys.tenants()[&id].versions[&version].job.unwrap_or(self.open[&id].id);
            by_job.entry(job).or_default().push(version);
        }
        let unknown = by_job.remove(&UNKNOWN_JOB).map(|versions| {
            self.last_job += 1;
            (JobId(self.last_job), versions)
        });
        unknown.into_iter().chain(by_job).collect()
    }

    /// Opens a job for the tenant, or restarts the evidence of its open one. Returns the job's id.
    pub(super) fn open(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        surveys: &mut Surveys,
        tenant: TenantId,
    ) -> JobId {
        let deadline = cx.clock.now().plus(cx.view.settings.job_deadline);
        let (id, started_at) = if let Some(job) = self.open.get(&tenant) {
            let earlier = (job.id, job.started_at);
            self.void_catalog_proof(cx.view, surveys, tenant);
            if cx.view.format >= FormatVersion::V4 {
                // A further revocation makes no job less urgent.
                let urgent = cx.view.tenants[&tenant].job.filter(|it| it.time_allowed.is_some());
                cx.view.tenant_mut(tenant).job = urgent.or(Some(Job::new(earlier.0, deadline)));
            }
            earlier
        } else {
            // Ids below the era mark jobs from before a restore. A restore before format 4 did not
            // skip those ids.
            if cx.view.format >= FormatVersion::V4 && recovery.takes_reports_of_keys() {
                self.last_job = self.last_job.max(recovery.least_start().0);
            }
            self.last_job += 1;
            cx.view.tenant_mut(tenant).job = Some(Job::new(JobId(self.last_job), deadline));
            (JobId(self.last_job), cx.clock.now())
        };
        let (revoked_revision, reports) = (cx.view.next_revision(), OrdMap::new());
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
        let others = self.open.insert(tenant, job).is_some() || self.open.len() > 1;
        if others || cx.view.tenants[&tenant].steering != Steering::default() {
            self.note_held_back(cx.view, tenant);
        }
        id
    }

    pub(super) fn close(&mut self, view: &mut ClusterView, tenant: TenantId) {
        view.tenant_mut(tenant).job = None;
        self.open.remove(&tenant);
    }

    /// Every node has the fences of `revision`, or no lease. Returns whether the job was waiting for that.
    pub(super) fn note_fence(
        &mut self,
        clock: &Clock,
        tenant: TenantId,
        revision: Revision,
    ) -> bool {
        let job = self.open.get_mut(&tenant).filter(|job| job.revoked_revision <= revision);
        let Some(job) = job.filter(|job| job.fenced_at.is_none()) else { return false };
        job.fenced_at = Some(clock.now());
        true
    }

    /// Goes on with ids above `floor`, since a lost control may have used the lower ones.
    pub(super) fn skip_ids_to(&mut self, floor: u64) {
        self.last_job = floor.max(self.last_job);
    }

    /// Gives the tenant's open job, if it has one, the id of a lost control's newest job for that tenant.
    pub(super) fn take_job_id(
        &mut self,
        view: &mut ClusterView,
        id: TenantId,
        theirs: &Tenant,
        newest: JobId,
    ) {
        if let Some(job) = &mut view.tenant_mut(id).job {
            *job = theirs.job.unwrap_or(*job);
            job.id = newest;
            self.open[&id].id = newest;
        }
        self.skip_ids_to(newest.0);
    }

    /// Gives each open job that has no deadline of its own the new usual time.
    pub(super) fn reset_deadlines(
        &mut self,
        view: &mut ClusterView,
        keys: &Keys,
        time_allowed: Duration,
    ) {
        for tenant in self.open.keys() {
            let deadline = self.job_timed_from(view, keys, *tenant).plus(time_allowed);
            if let Some(open) = &mut view.tenant_mut(*tenant).job
                && open.time_allowed.is_none()
                && !open.is_routine
            {
                open.deadline = deadline;
            }
        }
    }
}

/// Gives the open job its place among the others.
pub(super) fn rank_job(cx: &mut Context, order: &Order, tenant: TenantId) {
    let now = cx.clock.now();
    if cx.view.format >= FormatVersion::V7
        && let Some(job) = &mut cx.view.tenant_mut(tenant).job
    {
        if let Some(time) = order.time_allowed {
            (job.deadline, job.time_allowed, job.order) = (now.plus(time), Some(time), None);
        }
        job.order.get_or_insert(order.id);
    }
}
