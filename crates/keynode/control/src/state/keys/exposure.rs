//! Which key versions a leak has exposed, and since when.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::access_log::LeakStamps;
use keyfall_proto::exposure::{EarlierLists, Exposure, ExposureList, ListPart};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, JobId, KeyVersion, TenantId, Timestamp};

use super::Keys;
use crate::state::{Clock, Jobs};

/// What defines a tenant's newest list of exposed objects.
pub(in crate::state) struct SavedList {
    pub exposure: Option<Exposure>,
    exposing_versions: BTreeSet<KeyVersion>,
}

impl Keys {
    pub(in crate::state) fn newest_list(
        &self,
        view: &ClusterView,
        id: TenantId,
        parts: Option<Vec<ListPart>>,
    ) -> Option<Arc<ExposureList>> {
        let exposure = view.exposure_to_note(id)?.clone();
        let (since, stamps) = (self.exposed_since(id), self.leak_stamps(id));
        let list = ExposureList { exposure, since, parts, stamps };
        (view.format >= FormatVersion::V5).then(|| list.into())
    }

    /// Whether the tenant's list of exposed objects belongs to its open job. It does not while a
    /// prune runs beside the list of an earlier leak.
    pub(in crate::state) fn is_exposure_of_job(&self, view: &ClusterView, id: TenantId) -> bool {
        let tenant = &view.tenants[&id];
        let covers = |it: &Exposure| tenant.revoked_versions().all(|version| it.includes(version));
        let kept = tenant.exposure.as_ref().filter(|it| !it.is_dropped());
        kept.is_some_and(|it| covers(it) || self.runs_again(view, id, it.job))
    }

    /// Notes that copies under the revoked versions may have been rewritten under the active one.
    pub(in crate::state) fn note_heir(&mut self, view: &ClusterView, clock: &Clock, id: TenantId) {
        let (tenant, now) = (view.tenants[&id].clone(), clock.now());
        for version in tenant
            .revoked_versions()
            .filter(|_| view.format >= FormatVersion::V4)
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

    pub(in crate::state) fn exposure(
        &self,
        view: &ClusterView,
        id: TenantId,
        job: JobId,
        lists: Option<EarlierLists>,
    ) -> Exposure {
        let (tenant, versions) = (&view.tenants[&id], &self.tenants[&id].versions);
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
                if !is_certain && view.format >= FormatVersion::V4 {
                    uncertain.insert(*version);
                }
            }
        }
        let through = exposed.last().copied().unwrap_or_default();
        let except = versions.range(..through).map(|(version, _)| *version);
        let except: BTreeSet<_> = except.filter(|version| !exposed.contains(version)).collect();
        if view.format >= FormatVersion::V4 {
            // A restore leaves no record of a version that was made and destroyed after the backup.
            // Its copies may be under any later one, so also under the last that may be left out.
            let mut inactive = versions.range(..tenant.active).rev().map(|(version, _)| *version);
            let left_out = inactive.find(|it| !exposed.contains(it) || uncertain.contains(it));
            let earlier = (1..left_out.unwrap_or_default().min(through).0).map(KeyVersion);
            uncertain.extend(earlier.filter(|version| !versions.contains_key(version)));
        }
        let counted_at = (view.format >= FormatVersion::V4).then_some(Exposure::UNCOUNTED);
        Exposure { job, through, except, uncertain, counted_at, earlier: lists }
    }

    /// Call this before a revocation opens or joins a job.
    pub(in crate::state) fn note_exposing_versions(
        &mut self,
        view: &ClusterView,
        jobs: &Jobs,
        id: TenantId,
    ) {
        if view.format >= FormatVersion::V5 {
            let tenant = &view.tenants[&id];
            // During a prune, the list is still that of an earlier leak.
            let joins = jobs.get(&id).is_some_and(|job| {
                view.format < FormatVersion::V6
                    || tenant.exposure.as_ref().is_none_or(|it| it.job == job.id)
            });
            let revoked = Vec::from_iter(tenant.revoked_versions());
            let versions = &mut self.record_mut(id).exposing_versions;
            versions.retain(|_| joins);
            versions.extend(revoked);
        }
    }

    /// From when on a read counts as exposed. If control does not know when a version was revoked,
    /// every read counts.
    pub fn exposed_since(&self, id: TenantId) -> Timestamp {
        let Some(tenant) = self.tenants.get(&id) else { return Timestamp(0) };
        let times = tenant.exposing_versions.iter().map(|version| {
            let record = tenant.versions.get(version).filter(|it| !it.is_revocation_undated)?;
            let act = record.revoked.as_ref()?;
            let earlier = act.incident.iter().filter_map(|it| it.leaked_at);
            if let Some(reported) = act.leak_reported_at {
                return Some((false, earlier.fold(reported, Timestamp::min)));
            }
            let time = earlier.chain(record.revoked_for_gateways).fold(act.time, Timestamp::min);
            // A prune's time counts only until a leak joins its job.
            Some((record.is_pruned, time))
        });
        times.min().flatten().unwrap_or_default().1
    }

    /// The same by stamps.
    fn leak_stamps(&self, id: TenantId) -> LeakStamps {
        let tenant = &self.tenants[&id];
        let records = tenant.exposing_versions.iter().filter_map(|it| tenant.versions.get(it));
        let acts = records.filter_map(|record| Some((record.is_pruned, record.revoked.as_ref()?)));
        let revoked = acts
            .clone()
            .map(|(is_pruned, act)| (is_pruned && act.leak_reported_at.is_none(), act.stamp));
        LeakStamps {
            revoked: revoked.min().and_then(|(_, stamp)| stamp).unwrap_or_default(),
            leaked: acts.filter_map(|(_, act)| act.incident.as_ref()?.leak_stamp).min(),
        }
    }

    /// A revocation that answers no leak calls this first, and [`Self::put_list_back`] afterwards.
    pub(in crate::state) fn save_list(&self, view: &ClusterView, id: TenantId) -> SavedList {
        let exposing_versions = self.tenants[&id].exposing_versions.clone();
        SavedList { exposure: view.tenants[&id].exposure.clone(), exposing_versions }
    }

    pub(in crate::state) fn put_list_back(
        &mut self,
        view: &mut ClusterView,
        id: TenantId,
        saved: SavedList,
    ) {
        view.tenant_mut(id).exposure = saved.exposure;
        let is_published = view.format >= FormatVersion::V8;
        for (version, history) in &mut view.tenant_mut(id).history {
            history.is_exposing = is_published && saved.exposing_versions.contains(version);
        }
        self.record_mut(id).exposing_versions = saved.exposing_versions;
    }
}
