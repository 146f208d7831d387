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
        newest: Option<&Exposure>,
    ) {
        let (told, listed) = (|version| theirs.job_of(version), newest.map(|it| it.job));
        for version in view.tenants[&id].clone().revoked_versions() {
            let of_list = newest.filter(|it| self.was_revoked_for(it, id, theirs, version));
            let job = told(version)
                .or(self.tenants[&id].versions[&version].job)
                .filter(|job| *job != UNKNOWN_JOB)
                .or(of_list.map(|it| it.job));
            let record = self.record_mut(id);
            record.versions[&version].job = Some(job.unwrap_or(UNKNOWN_JOB));
            if job.is_some() && job != listed {
                record.exposing_versions.remove(&version);
            }
        }
        if jobs.contains_key(&id) {
            self.publish_history(view, backups, id);
        }
        let Some(newest) = newest else { return };
        // The revocations of these versions say from when on a read counts as exposed.
        let exposing = theirs.history.iter();
        let exposing = exposing.filter(|(version, it)| it.is_exposing || told(**version) == listed);
        let exposing = exposing.map(|(version, _)| *version);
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
