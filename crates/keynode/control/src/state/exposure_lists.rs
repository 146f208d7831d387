//! Each certificate's list of exposed objects, which is kept for as long as the certificate is.
//!
//! Control has only the rule that picks a list's versions from the catalog, and a hash for each range.

use std::sync::Arc;

use keyfall_proto::catalog::{Position, Span};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::exposure::{EarlierLists, ExposureList, ListPart};
use keyfall_types::{FormatVersion, JobId, TenantId};

use super::{Stage, State};

impl State {
    pub(super) fn newest_list(
        &self,
        id: TenantId,
        parts: Option<Vec<ListPart>>,
    ) -> Option<Arc<ExposureList>> {
        let exposure = self.view.exposure_to_note(id)?.clone();
        let list = ExposureList { exposure, since: self.exposed_since(id), parts };
        (self.format() >= FormatVersion::V5).then(|| list.into())
    }

    /// Oldest first.
    fn certified_lists(&self, id: TenantId) -> impl Iterator<Item = &ExposureList> {
        let serials = self.tenants.get(&id).into_iter().flat_map(|it| &it.destructions);
        serials.filter_map(|serial| self.destructions[serial].list.as_deref())
    }

    pub(super) fn lists_before(&self, id: TenantId, job: JobId) -> Option<EarlierLists> {
        let exposures = self.certified_lists(id).map(|list| &list.exposure);
        let kept =
            Vec::from_iter(exposures.filter(|it| it.job < job && self.view.keeps_list(id, it.job)));
        let oldest = kept.iter().map(|it| it.job).min()?;
        let through = kept.iter().map(|it| it.through).max()?;
        (!self.view.tenants[&id].is_emptied()).then_some(EarlierLists { oldest, through })
    }

    /// As the format rises to 5. The one list that each tenant has is kept from now on, with no hash.
    pub(super) fn keep_lists_of_format_4(&mut self) {
        for id in self.tenants.clone().keys().copied() {
            let Some(list) = self.newest_list(id, None) else { continue };
            if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.id == list.exposure.job) {
                if matches!(job.stage, Stage::Proven(it) if it.counts.exposed_versions.is_some()) {
                    job.list = Some(list);
                }
            } else if let Some(serial) = self.tenants[&id].destructions.iter().rfind(|serial| {
                let facts = &self.destructions[*serial];
                facts.job == list.exposure.job && facts.proof.counts.exposed_versions.is_some()
            }) {
                Arc::make_mut(&mut self.destructions[serial]).list = Some(list);
            }
        }
    }

    /// As the format rises to 6. Every certificate that counted the tenant's newest list gets it.
    pub(super) fn share_newest_list(&mut self, id: TenantId) {
        let Some(list) = self.newest_list(id, None) else { return };
        let (job, mut serials) = (list.exposure.job, self.tenants[&id].destructions.clone());
        serials.retain(|serial| self.destructions[serial].job == job);
        let Some(last) = serials.last() else { return };
        // A further revocation widens the list, and has a fence of its own.
        let open = self.jobs.get(&id).filter(|open| open.id == job);
        let fenced_at = open.map_or(self.destructions[last].fenced_at, |open| open.fenced_at);
        for serial in serials.into_iter().filter(|_| fenced_at.is_some()) {
            let facts = &mut self.destructions[&serial];
            if facts.fenced_at == fenced_at && facts.proof.counts.exposed_versions.is_some() {
                Arc::make_mut(facts).list.get_or_insert_with(|| list.clone());
            }
        }
    }

    /// That of a certificate, or else the newest job's.
    pub fn exposure_list(&self, id: TenantId, serial: Option<u64>) -> ControlResult<ExposureList> {
        let Some(serial) = serial else {
            let why = "no key of this tenant has been revoked for a leak, or its job kept no list";
            let newest = self.newest_list(id, None).ok_or(ControlError::NotFound(why.into()))?;
            let certified = self.certified_lists(id).filter(|it| it.exposure == newest.exposure);
            return Ok(certified.last().unwrap_or(&newest).clone());
        };
        let facts = self.destructions.get(&serial).filter(|facts| facts.tenant == id);
        let why = match facts.map(|facts| facts.list.as_deref()) {
            Some(Some(list)) => return Ok(list.clone()),
            Some(None) => format!(
                "certificate {serial} has no list: it is of a prune, of a routine job, or of a job \
                 from before an upgrade or a restore"
            ),
            None => {
                format!("the tenant has no certificate {serial}; see `keyfall certificate list`")
            }
        };
        Err(ControlError::NotFound(why))
    }

    /// Where ranges begin among the tenant's names, in order.
    pub fn range_starts(&self, id: TenantId) -> Vec<Position> {
        let span = Span::of_tenant(id);
        let starts = self.directory.onward_from(&span.start).map(|range| &range.span.start);
        starts
            .skip_while(|it| **it <= span.start)
            .take_while(|it| span.contains(it))
            .cloned()
            .collect()
    }
}
