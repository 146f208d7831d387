//! How control keeps its certificates within a bound, since each holds a report from every node.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_proto::control::SweepTotals;
use keyfall_proto::view::{ClusterView, count_nodes};
use keyfall_types::{DiskId, FormatVersion};
use serde::{Deserialize, Serialize};

use super::Evidence;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Destroyed, DiskReport, JobRecord, Keys};

const CERTIFICATES_KEPT_PER_TENANT: usize = 100;
/// With more reports than this in all, a tenant has room for only one certificate.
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
    /// The only report is the sum of every node's disks.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub is_of_all_nodes: bool,
}

impl SummedDisks {
    /// Stands for the node's name in a sum of all.
    pub const ALL_NODES: &str = "all nodes";
}

/// Each sum has the id and the incarnation of its lowest disk, and the time of its latest report.
fn sum_by<K: Ord>(
    reports: impl Iterator<Item = ((DiskId, DiskReport), u16)>,
    group: impl Fn(DiskId) -> K,
) -> (Vec<(DiskId, DiskReport)>, Vec<u16>) {
    let mut sums = BTreeMap::new();
    for ((disk, DiskReport { incarnation, time, totals }), disks) in reports {
        let empty = DiskReport { incarnation, time, totals: SweepTotals::default() };
        let ((_, sum), count) = sums.entry(group(disk)).or_insert(((disk, empty), 0_u16));
        sum.time = sum.time.max(time);
        sum.totals.bytes += totals.bytes;
        sum.totals.copies += totals.copies;
        sum.totals.key_calls += totals.key_calls;
        *count = count.saturating_add(disks);
    }
    sums.into_values().unzip()
}

fn fullest<'a>(reports: impl Iterator<Item = &'a DiskReport>) -> SweepTotals {
    reports.map(|it| it.totals).max_by_key(|it| it.bytes).unwrap_or_default()
}

impl Destroyed {
    /// Whether it tells of a leak or a theft, and not only of a routine job or a prune.
    fn is_of_incident(&self, keys: &Keys) -> bool {
        let mut records = self.versions.iter().map(|it| &keys.tenants()[&self.tenant].versions[it]);
        self.list.is_some()
            || records.any(|record| {
                !record.is_pruned || record.revoked.iter().any(|it| it.leak_reported_at.is_some())
            })
    }

    fn sum_all_reports(&mut self) {
        let SummedDisks { counts, fullest, .. } =
            self.summed.take().unwrap_or_else(|| SummedDisks {
                counts: vec![1; self.reports.len()],
                fullest: fullest(self.reports.iter().map(|(_, report)| report)),
                is_of_all_nodes: false,
            });
        let (reports, counts) = sum_by(self.reports.iter().copied().zip(counts), |_| ());
        self.reports = reports;
        self.summed = Some(SummedDisks { counts, fullest, is_of_all_nodes: true });
    }
}

impl Evidence {
    /// Whether a new certificate sums each node's disks. This counts one certificate for each
    /// tenant, so that a job for all tenants gives certificates of one form.
    fn sums_disks(&self, view: &ClusterView, tenants: usize, disks: usize) -> bool {
        let certificates = self.destructions.len().max(tenants);
        view.format >= FormatVersion::V7 && certificates * disks > MAX_DISK_REPORTS_KEPT
    }

    /// The job's reports, by disk or summed by node.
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
        let (reports, counts) = sum_by(by_disk.map(|report| (report, 1)), DiskId::node);
        let fullest = fullest(job.reports.values());
        (reports, Some(SummedDisks { counts, fullest, is_of_all_nodes: false }))
    }

    /// If this new certificate passes a limit, it displaces the tenant's oldest that tells of no
    /// incident. An issued one cannot shrink, so failing that the new one does.
    pub(super) fn make_room_for(&mut self, cx: &mut Context, keys: &Keys, serial: u64) {
        let (id, reports) =
            (self.destructions[&serial].tenant, &self.destructions[&serial].reports);
        let is_full = self.destructions.len() * reports.len() > MAX_REPORTS_KEPT;
        let most = if is_full { 1 } else { CERTIFICATES_KEPT_PER_TENANT };
        let (serials, format) = (self.serials_of(id), cx.view.format);
        if serials.len() <= most {
            return;
        }
        let may_go = |it: &u64| {
            format < FormatVersion::V8
                || *it != serial && !self.destructions[it].is_of_incident(keys)
        };
        let Some(oldest) = serials.iter().copied().find(may_go) else {
            return Arc::make_mut(&mut self.destructions[&serial]).sum_all_reports();
        };
        if format >= FormatVersion::V4 && self.uncertified.contains(&oldest) {
            return;
        }
        self.serials[&id].retain(|it| *it != oldest);
        self.destructions.remove(&oldest).inspect(|facts| self.addenda.forget(oldest, facts));
        self.uncertified.remove(&oldest);
        if format >= FormatVersion::V7 {
            let list = if format < FormatVersion::V8 { " and its exposure list" } else { "" };
            let detail = format!("certificate {oldest}{list}, for certificate {serial}");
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
