//! Which job revoked each version that a restore has brought back.
//!
//! A tenant has one open job, and one sweep serves all its revoked versions. But the lost control may
//! have revoked them in several jobs, so each of those gets a certificate of its own.

use std::collections::BTreeMap;

use keyfall_proto::exposure::Exposure;
use keyfall_proto::view::{ClusterView, Tenant};
use keyfall_types::{FormatVersion, JobId, KeyVersion, TenantId};

use crate::state::State;

/// Jobs count from 1.
const UNKNOWN_JOB: JobId = JobId(0);

impl State {
    /// The open job may soon take a later one's number.
    pub(super) fn note_jobs_of_revoked_versions(&mut self) {
        if self.format() < FormatVersion::V6 {
            return;
        }
        for (id, job) in self.jobs.clone() {
            for version in self.view.tenants[&id].clone().revoked_versions() {
                self.record_mut(id).versions[&version].job.get_or_insert(job.id);
            }
        }
    }

    /// The catalog has noted deleted versions under the newest job's number, so the open job takes it.
    pub(in crate::state) fn take_exposure(&mut self, id: TenantId, later: &ClusterView) {
        let (Some(mine), theirs) = (self.view.tenants.get(&id), &later.tenants[&id]) else {
            return;
        };
        let is_newest = mine.exposure.as_ref().map(|it| it.job)
            <= theirs.exposure.as_ref().map(|it| it.job)
            && mine.revoked_versions().all(|version| theirs.is_fenced(version));
        if !is_newest {
            return;
        }
        let mine = self.tenant_mut(id);
        mine.exposure = theirs.exposure.clone();
        let Some(newest) = &theirs.exposure else { return };
        if let Some(job) = &mut mine.job {
            *job = theirs.job.unwrap_or(*job);
            job.id = newest.job;
            self.jobs[&id].id = newest.job;
        }
        self.last_job = JobId(self.last_job).max(newest.job).0;
        if self.format() >= FormatVersion::V6 {
            self.take_jobs_of_versions(id, theirs, newest);
        }
    }

    fn take_jobs_of_versions(&mut self, id: TenantId, theirs: &Tenant, newest: &Exposure) {
        let told = |version: KeyVersion| match theirs.history.get(&version) {
            Some(history) if history.job.is_some() => history.job,
            _ => theirs
                .job
                .filter(|_| theirs.revoked_versions().any(|it| it == version))
                .map(|it| it.id),
        };
        for version in self.view.tenants[&id].clone().revoked_versions() {
            let job = told(version)
                .or(self.tenants[&id].versions[&version].job)
                .filter(|job| *job != UNKNOWN_JOB)
                .or(self.was_revoked_for(newest, id, theirs, version).then_some(newest.job));
            let record = self.record_mut(id);
            record.versions[&version].job = Some(job.unwrap_or(UNKNOWN_JOB));
            if job.is_some_and(|job| job != newest.job) {
                record.exposing_versions.remove(&version);
            }
        }
        if self.jobs.contains_key(&id) {
            self.publish_history(id);
        }
        // Their revocations say from when on a read counts.
        let exposing = theirs.history.keys().copied().filter(|it| told(*it) == Some(newest.job));
        for version in exposing.chain([newest.through]) {
            if !self.tenants[&id].exposing_versions.contains(&version) {
                self.record_mut(id).exposing_versions.insert(version);
            }
        }
    }

    /// Whether a view that names no job for `version` still shows that it was that of `newest`.
    fn was_revoked_for(
        &self,
        newest: &Exposure,
        id: TenantId,
        theirs: &Tenant,
        version: KeyVersion,
    ) -> bool {
        let revocation = |version| theirs.history.get(&version)?.revoked.as_ref();
        let is_of_same_order = version == newest.through
            || revocation(version).is_some_and(|act| Some(act) == revocation(newest.through));
        // Each revocation makes a version.
        let last_but_one = KeyVersion(theirs.active.0.saturating_sub(1));
        let is_only_order =
            self.tenants[&id].versions.get(&last_but_one).is_some_and(|it| it.made_after.is_none());
        newest.includes(version) && (is_of_same_order || is_only_order)
    }

    /// Whether a restore has brought back a version that `job` revoked.
    pub(in crate::state) fn runs_again(&self, id: TenantId, job: JobId) -> bool {
        let mut revoked = self.view.tenants[&id].revoked_versions();
        revoked.any(|version| self.tenants[&id].versions[&version].job == Some(job))
    }

    /// The oldest job comes first. Versions whose job is lost get a new number.
    pub(in crate::state) fn split_by_job(
        &mut self,
        id: TenantId,
        versions: Vec<KeyVersion>,
    ) -> Vec<(JobId, Vec<KeyVersion>)> {
        let mut by_job = BTreeMap::<_, Vec<_>>::new();
        for version in versions {
            let job = self.tenants[&id].versions[&version].job.unwrap_or(self.jobs[&id].id);
            by_job.entry(job).or_default().push(version);
        }
        let unknown = by_job.remove(&UNKNOWN_JOB).map(|versions| {
            self.last_job += 1;
            (JobId(self.last_job), versions)
        });
        unknown.into_iter().chain(by_job).collect()
    }
}
