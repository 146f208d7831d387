//! Jobs that answer no leak, and the standing orders that begin them.
//!
//! The mark is on each version's revocation, which storage nodes store, so it outlasts a restore.

use std::time::Duration;

use keyfall_proto::operator::Order;
use keyfall_proto::view::{ClusterView, Tenant};
use keyfall_types::{FormatVersion, KeyVersion, TenantId, Timestamp};

use super::{Keys, thefts};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Backups, Jobs, Stage};

/// A routine job gets a far deadline, since a near one would raise the sweep's share of the disks
/// at the clients' cost.
const ROUTINE_DEADLINE: Duration = Duration::from_hours(30 * 24);
/// Standing orders begin no job while this many routine jobs are at work.
const ROUTINE_JOBS_AT_ONCE: usize = 4;

/// Each tenant comes due at its own moment in the last tenth of `age`, so that tenants which were
/// made together are not rekeyed together.
fn due_age(id: TenantId, age: Duration) -> Duration {
    age - age / 10_000 * (id.0 % 1000) as u32
}

impl Keys {
    /// Of the versions that are not destroyed.
    pub fn oldest_key_made_at(&self, id: TenantId, tenant: &Tenant) -> Option<Timestamp> {
        Some(self.tenants[&id].versions[tenant.live_keys.keys().next()?].created_at)
    }

    fn mark_routine(&mut self, id: TenantId, version: KeyVersion, is_routine: bool) {
        if let Some(act) = &mut self.record_mut(id).versions[&version].revoked {
            act.is_routine = is_routine;
        }
    }

    pub fn was_revoked_by_routine(&self, id: TenantId, version: KeyVersion) -> bool {
        self.tenants[&id].versions[&version].revoked.as_ref().is_some_and(|act| act.is_routine)
    }

    /// Whether the version was revoked by routine, and is not destroyed yet.
    pub(super) fn is_revoked_by_routine(
        &self,
        view: &ClusterView,
        id: TenantId,
        version: KeyVersion,
    ) -> bool {
        view.tenants[&id].live_keys.contains_key(&version)
            && self.was_revoked_by_routine(id, version)
    }

    /// Makes the tenant's routine job answer a leak. Any revocation but a routine one does that.
    pub(super) fn end_routine(&mut self, cx: &mut Context, order: &Order, id: TenantId) {
        for version in Vec::from_iter(cx.view.tenants[&id].revoked_versions()) {
            if self.was_revoked_by_routine(id, version) {
                self.mark_routine(id, version, false);
                let mut detail = String::from("it counts as leaked");
                if let Some(act) = &mut self.record_mut(id).versions[&version].revoked
                    && cx.view.format >= FormatVersion::V8
                {
                    let now = cx.clock.time_if_leader_is_ahead(cx.view).unwrap_or(cx.clock.now());
                    act.leak_reported_at = Some(now);
                    act.stamp = cx.clock.stamp_revocation(cx.view);
                    act.incident = order.incident.clone().or(act.incident.take());
                    detail.extend(order.incident.as_ref().map(ToString::to_string));
                }
                cx.audit(&order.actor, "end-routine", About::Key(id, version), detail);
            }
        }
    }

    /// A leak may have joined a routine job since the backup, or a routine job may have begun.
    pub(in crate::state) fn recall_routine_jobs(
        &mut self,
        cx: &mut Context,
        jobs: &Jobs,
        backups: &Backups,
        later: &ClusterView,
    ) {
        for id in Vec::from_iter(jobs.keys().copied()) {
            let versions = Vec::from_iter(cx.view.tenants[&id].revoked_versions());
            for &version in &versions {
                let theirs = later.tenants.get(&id).and_then(|it| it.history.get(&version));
                let leak = theirs.and_then(|it| it.revoked.as_ref()).filter(|it| !it.is_routine);
                if let Some(leak) = leak.filter(|_| self.was_revoked_by_routine(id, version)) {
                    self.mark_routine(id, version, false);
                    if leak.leak_reported_at.is_some() {
                        self.record_mut(id).versions[&version].revoked = Some(leak.clone());
                    }
                    self.publish_history(cx.view, backups, id);
                }
            }
            let is_routine = versions.iter().all(|it| self.was_revoked_by_routine(id, *it));
            let deadline = cx.clock.now().plus(cx.view.settings.job_deadline);
            match (is_routine, cx.view.tenants[&id].has_routine_job()) {
                (true, false) => rank_as_routine(cx, id),
                (false, true) => {
                    if let Some(job) = &mut cx.view.tenant_mut(id).job {
                        (job.is_routine, job.deadline) = (false, deadline);
                    }
                    backups.end_needless_wait(cx, id);
                }
                _ => {}
            }
        }
    }

    /// The tenants whose standing order should begin a job now, those with the oldest key first.
    pub fn tenants_to_rekey(
        &self,
        view: &ClusterView,
        jobs: &Jobs,
        backups: &Backups,
        now: Timestamp,
    ) -> Vec<TenantId> {
        // The sweep would wait for a backup, but clients would write under the new key at once.
        if backups.are_all_failing(view) || thefts::check_new_keys_are_safe(view).is_err() {
            return Vec::new();
        }
        let at_work = jobs.iter().filter(|(id, job)| {
            let tenant = &view.tenants[*id];
            tenant.has_routine_job() && !tenant.steering.paused && job.stage == Stage::Sweeping
        });
        let places = ROUTINE_JOBS_AT_ONCE.saturating_sub(at_work.count());
        let due_since = |id: TenantId, tenant: &Tenant| {
            let most =
                tenant.rekey_after.filter(|_| tenant.job.is_none() && tenant.deletion.is_none())?;
            let made = self.oldest_key_made_at(id, tenant)?;
            // A date in the future counts as age too. Otherwise a version that was made under a
            // clock that was ahead would stay for that much longer.
            (now.since(made).max(made.since(now)) >= due_age(id, most)).then_some((made, id))
        };
        let mut due = Vec::from_iter(view.tenants.iter().filter_map(|(id, it)| due_since(*id, it)));
        due.sort_unstable();
        due.into_iter().take(places).map(|(_, id)| id).collect()
    }

    /// Notes that all revoked versions were revoked by routine, and has them destroyed on proof.
    pub(in crate::state) fn mark_rekeyed(
        &mut self,
        cx: &mut Context,
        backups: &Backups,
        order: &Order,
        id: TenantId,
    ) {
        for version in Vec::from_iter(cx.view.tenants[&id].revoked_versions()) {
            self.record_mut(id).versions[&version].is_pruned = true;
            self.mark_routine(id, version, true);
            self.destroy_version_on_proof(cx, order, "rekey", id, version);
        }
        self.publish_history(cx.view, backups, id);
    }
}

pub(in crate::state) fn rank_as_routine(cx: &mut Context, id: TenantId) {
    let deadline = cx.clock.now().plus(ROUTINE_DEADLINE);
    if let Some(job) = &mut cx.view.tenant_mut(id).job {
        (job.is_routine, job.deadline) = (true, deadline);
    }
}
