//! How control keeps its certificates within a bound, since each holds a report from every node.

use std::collections::BTreeMap;

use keyfall_proto::control::SweepTotals;
use keyfall_proto::view::{ClusterView, count_nodes};
use keyfall_types::{DiskId, FormatVersion};
use serde::{Deserialize, Serialize};

use super::Evidence;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, DiskReport, JobRecord, Keys};

const CERTIFICATES_KEPT_PER_TENANT: usize = 100;
/// With more reports than this in all, a tenant's new certificate displaces its oldest.
const MAX_REPORTS_KEPT: usize = 2_000_000;
/// Certificates list single disks only while all their reports together stay below this. After that
/// they list each node's sum.
const MAX_DISK_REPORTS_KEPT: usize = MAX_REPORTS_KEPT / 4;

/// What the sums of each node's disks do not show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummedDisks {
    /// How many disks are in each report, in the reports' order.
    pub counts: Vec<u16>,
    /// The work of the disk that rewrote the most.
    pub fullest: SweepTotals,
}

impl Evidence {
    /// Whether a new certificate sums each node's disks. This counts one certificate for each
    /// tenant, so that a job for all tenants gives certificates of one form.
    fn sums_disks(&self, view: &ClusterView, tenants: usize, disks: usize) -> bool {
        let certificates = self.destructions.len().max(tenants);
        view.format >= FormatVersion::V7 && certificates * disks > MAX_DISK_REPORTS_KEPT
    }

    /// The job's reports, by disk or summed by node. A sum has the id and the incarnation of the
    /// node's lowest disk, and the time of its latest report.
    pub(in crate::state) fn reports_to_keep(
        &self,
        view: &ClusterView,
        job: &JobRecord,
        tenants: usize,
    ) -> (Vec<(DiskId, DiskReport)>, Option<SummedDisks>) {
        let by_disk = job.reports.iter().map(|(disk, report)| (*disk, *report));
        if !self.sums_disks(view, tenants, job.reports.len())
            || !job.reports.keys().any(|disk| disk.number() > 0)
        {
            return (by_disk.collect(), None);
        }
        let mut by_node = BTreeMap::new();
        for (disk, DiskReport { incarnation, time, totals }) in by_disk {
            let empty = DiskReport { incarnation, time, totals: SweepTotals::default() };
            let ((_, sum), count) = by_node.entry(disk.node()).or_insert(((disk, empty), 0));
            sum.time = sum.time.max(time);
            sum.totals.bytes += totals.bytes;
            sum.totals.copies += totals.copies;
            sum.totals.key_calls += totals.key_calls;
            *count += 1;
        }
        let fullest = job.reports.values().map(|it| it.totals).max_by_key(|it| it.bytes);
        let (reports, counts) = by_node.into_values().unzip();
        (reports, Some(SummedDisks { counts, fullest: fullest.unwrap_or_default() }))
    }

    /// Drops the oldest certificate of the same tenant, if this new one passes a limit.
    pub(super) fn make_room_for(&mut self, cx: &mut Context, serial: u64) {
        let (id, reports) =
            (self.destructions[&serial].tenant, &self.destructions[&serial].reports);
        let is_full = self.destructions.len() * reports.len() > MAX_REPORTS_KEPT;
        let most = if is_full { 1 } else { CERTIFICATES_KEPT_PER_TENANT };
        let serials = self.serials_of(id);
        let oldest = serials[0];
        if serials.len() <= most
            || cx.view.format >= FormatVersion::V4 && self.uncertified.contains(&oldest)
        {
            return;
        }
        self.serials[&id].remove(0);
        self.destructions.remove(&oldest).inspect(|facts| self.addenda.forget(oldest, facts));
        self.uncertified.remove(&oldest);
        if cx.view.format >= FormatVersion::V7 {
            let detail =
                format!("certificate {oldest} and its exposure list, for certificate {serial}");
            cx.audit(CLUSTER_ACTOR, "drop-certificate", About::Tenant(id), detail);
        }
    }

    /// Whether one more job for every tenant would pass the limit on reports.
    pub fn may_soon_drop_certificates(&self, view: &ClusterView, keys: &Keys) -> bool {
        let disks = || view.storage_members().map(|(id, _)| id);
        let reports = if self.sums_disks(view, keys.tenant_names().len(), disks().count()) {
            count_nodes(disks())
        } else {
            disks().count()
        };
        !self.destructions.is_empty()
            && (self.destructions.len() + keys.tenant_names().len()) * reports > MAX_REPORTS_KEPT
    }
}
