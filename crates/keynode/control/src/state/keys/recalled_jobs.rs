//! Which job revoked each version that a restore has brought back.
//!
//! A tenant has one open job, and one sweep serves all its revoked versions. But the lost control may
//! have revoked them in several jobs, so each of those gets a certificate of its own.

use keyfall_proto::exposure::Exposure;
use keyfall_proto::view::{ClusterView, Tenant};
use keyfall_types::{FormatVersion, JobId, KeyVersion, TenantId};

use super::Keys;
use crate::state::jobs::UNKNOWN_JOB;
use crate::state::{Backups, Jobs};

impl Keys {
    /// Notes on each revoked version which job revoked it, since the open job may soon take a later
    /// job's id.
    pub(in crate::state) fn note_jobs_of_revoked_versions(
        &mut self,
        view: &ClusterView,
        jobs: &Jobs,
    ) {
        if view.format < FormatVersion::V6 {
            return;
        }
        for (&id, job) in jobs.iter() {
            for version in view.tenants[&id].clone().revoked_versions() {
                self.record_mut(id).versions[&version].job.get_or_insert(job.id);
            }
        }
    }

    pub(in crate::state) fn take_jobs_of_versions(
        &mut self,
        view: &mut ClusterView,
        jobs: &Jobs,
        backups: &Backups,
        id: TenantId,
        theirs: &Tenant,
        newest: &Exposure,
    ) {
        let told = |version: KeyVersion| match theirs.history.get(&version) {
            Some(history) if history.job.is_some() => history.job,
            _ => theirs
                .job
                .filter(|_| theirs.revoked_versions().any(|it| it == version))
                .map(|it| it.id),
        };
        for version in view.tenants[&id].clone().revoked_versions() {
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
        if jobs.contains_key(&id) {
            self.publish_history(view, backups, id);
        }
        // The revocations of these versions say from when on a read counts as exposed.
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
    pub(super) fn runs_again(&self, view: &ClusterView, id: TenantId, job: JobId) -> bool {
        let mut revoked = view.tenants[&id].revoked_versions();
        revoked.any(|version| self.tenants[&id].versions[&version].job == Some(job))
    }
}
