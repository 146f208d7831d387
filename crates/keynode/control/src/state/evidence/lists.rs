//! Each certificate's list of exposed objects, which is kept for as long as the certificate is.
//!
//! Control has only the rule that picks a list's versions from the catalog, and a hash for each range.

use std::sync::Arc;

use keyfall_proto::access_log::LeakStamps;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::exposure::{EarlierLists, ExposureList};
use keyfall_proto::operator::quoted;
use keyfall_proto::view::ClusterView;
use keyfall_types::{JobId, TenantId, Timestamp};

use super::Evidence;
use crate::state::{Jobs, Keys};

const NO_LIST: &str = "it is a routine job or a prune, or is from before an upgrade or a restore";

impl Evidence {
    /// Oldest first.
    fn certified_lists(&self, id: TenantId) -> impl Iterator<Item = &ExposureList> {
        let serials = self.serials_of(id).iter();
        serials.filter_map(|serial| self.destructions[serial].list.as_deref())
    }

    /// From when on each of the tenant's lists counts reads.
    pub(in crate::state) fn starts_of_lists(
        &self,
        view: &ClusterView,
        keys: &Keys,
        id: TenantId,
    ) -> Vec<(Timestamp, LeakStamps)> {
        let newest = keys.newest_list(view, id, None);
        self.certified_lists(id).chain(newest.as_deref()).map(|it| (it.since, it.stamps)).collect()
    }

    pub(in crate::state) fn lists_before(
        &self,
        view: &ClusterView,
        id: TenantId,
        job: JobId,
    ) -> Option<EarlierLists> {
        let exposures = self.certified_lists(id).map(|list| &list.exposure);
        let kept =
            Vec::from_iter(exposures.filter(|it| it.job < job && view.keeps_list(id, it.job)));
        let oldest = kept.iter().map(|it| it.job).min()?;
        let through = kept.iter().map(|it| it.through).max()?;
        (!view.tenants[&id].is_emptied()).then_some(EarlierLists { oldest, through })
    }

    /// Gives the tenant's newest list to every certificate that counted it, as the format rises to
    /// 6.
    pub(in crate::state) fn share_newest_list(
        &mut self,
        view: &ClusterView,
        keys: &Keys,
        jobs: &Jobs,
        id: TenantId,
    ) {
        let Some(list) = keys.newest_list(view, id, None) else { return };
        let (job, mut serials) = (list.exposure.job, self.serials_of(id).to_vec());
        serials.retain(|serial| self.destructions[serial].job == job);
        let Some(last) = serials.last() else { return };
        // A further revocation widens the list, and has a fence of its own.
        let open = jobs.get(&id).filter(|open| open.id == job);
        let fenced_at = open.map_or(self.destructions[last].fenced_at, |open| open.fenced_at);
        for serial in serials.into_iter().filter(|_| fenced_at.is_some()) {
            let facts = &mut self.destructions[&serial];
            if facts.fenced_at == fenced_at && facts.proof.counts.exposed_versions.is_some() {
                Arc::make_mut(facts).list.get_or_insert_with(|| list.clone());
            }
        }
    }

    /// The list of `job`, or else of the tenant's newest job. A job that has none never gets another's.
    pub fn list_of_job(
        &self,
        view: &ClusterView,
        keys: &Keys,
        id: TenantId,
        job: Option<JobId>,
    ) -> ControlResult<ExposureList> {
        let (tenant, newest) = (&view.tenants[&id], keys.newest_list(view, id, None));
        let listed = newest.as_ref().map(|it| it.exposure.job);
        // After a restore, the open job may do the work of an earlier one too.
        let open = listed.filter(|_| tenant.job.is_some() && keys.is_exposure_of_job(view, id));
        let Some(job) = job.or(open).or(tenant.newest_job()) else {
            return Err(ControlError::NotFound("no key of this tenant has been revoked".into()));
        };
        let newest = newest.as_deref().filter(|it| it.exposure.job == job);
        let certified = self.certified_lists(id).filter(|it| {
            it.exposure.job == job && newest.is_none_or(|newest| it.exposure == newest.exposure)
        });
        certified.last().or(newest).cloned().ok_or_else(|| {
            let mut why = format!("job {job} has no list: {NO_LIST}");
            why.extend(listed.map(|last| {
                let name = quoted(&tenant.name);
                format!(
                    "; for the last job that has one, run `keyfall exposure {name} --job {last}`"
                )
            }));
            ControlError::NotFound(why)
        })
    }

    /// The list of certificate `serial`, or with no serial, that of the tenant's newest job.
    pub fn exposure_list(
        &self,
        view: &ClusterView,
        keys: &Keys,
        id: TenantId,
        serial: Option<u64>,
    ) -> ControlResult<ExposureList> {
        let Some(serial) = serial else { return self.list_of_job(view, keys, id, None) };
        let facts = self.destructions.get(&serial).filter(|facts| facts.tenant == id);
        let why = match facts.map(|facts| facts.list.as_deref()) {
            Some(Some(list)) => return Ok(list.clone()),
            Some(None) => format!("the job of certificate {serial} has no list: {NO_LIST}"),
            None => {
                format!("the tenant has no certificate {serial}; see `keyfall certificate list`")
            }
        };
        Err(ControlError::NotFound(why))
    }

    /// Gives `list` to the last certificate of its job that counted exposed versions.
    pub(in crate::state) fn attach_list(&mut self, id: TenantId, list: Arc<ExposureList>) {
        let counted = self.serials_of(id).iter().copied().rfind(|serial| {
            let facts = &self.destructions[serial];
            facts.job == list.exposure.job && facts.proof.counts.exposed_versions.is_some()
        });
        if let Some(serial) = counted {
            Arc::make_mut(&mut self.destructions[&serial]).list = Some(list);
        }
    }
}
