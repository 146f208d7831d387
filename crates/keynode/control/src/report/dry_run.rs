//! What a job would rewrite, and how long its fullest node would take.

use keyfall_proto::control::SurveyCounts;
use keyfall_proto::operator::{DryRunReport, Holdings, NodeEstimate};
use keyfall_proto::view::COPIES;
use keyfall_types::{NodeId, TenantId};

use super::tenants::rate;
use super::{Reporter, count};

/// For an estimate before any job has been timed.
const ASSUMED_WORK_PER_S: u64 = 400_000_000;
/// The time of a smaller sweep says little about the rate.
const LEAST_WORK_FOR_A_RATE: u64 = 256 << 20;
/// A copy's keys and bookkeeping take as long as this many more bytes would.
const BYTES_PER_COPY: u64 = 8 << 10;

fn work(bytes: u64, copies: u64) -> u64 {
    bytes + copies * BYTES_PER_COPY
}

impl Reporter {
    /// The fullest node's work over the slowest node's time, in the latest job that ran freely and was
    /// large enough to time.
    fn measured_work_per_s(&self) -> Option<u64> {
        let mut free = self.state.destructions.values().rev().filter(|facts| !facts.held_back);
        free.find_map(|facts| {
            let reports = || facts.reports.iter().map(|(_, report)| report);
            let work = reports().map(|it| work(it.totals.bytes, it.totals.copies)).max()?;
            let time = reports().map(|it| it.time).max()?;
            (work >= LEAST_WORK_FOR_A_RATE).then(|| rate(work, time.since(facts.started_at)).max(1))
        })
    }

    /// `holdings` has the nodes that answered.
    pub fn dry_run(
        &self,
        id: TenantId,
        (data, counted_all): (SurveyCounts, bool),
        holdings: Vec<(NodeId, Holdings)>,
    ) -> DryRunReport {
        let (tenant, measured) = (&self.state.view.tenants[&id], self.measured_work_per_s());
        let work_per_s = measured.unwrap_or(ASSUMED_WORK_PER_S);
        let limit = tenant.steering.limit_bytes_per_s.unwrap_or(u64::MAX);
        let milliseconds =
            |bytes, copies| (work(bytes, copies) * 1000 / work_per_s).max(bytes * 1000 / limit);

        // A node that did not answer is taken to have an even share of what objects refer to.
        let members = u64::from(count(self.state.storage_members())).max(1);
        let silent = members.saturating_sub(holdings.len() as u64);
        let [share_bytes, share_copies] =
            [data.bytes, data.chunks].map(|all| all * COPIES as u64 / members);
        let amounts = holdings.iter().map(|(_, held)| (held.bytes, held.copies));
        let amounts = amounts.chain((0..silent).map(|_| (share_bytes, share_copies)));
        let (bytes, copies) =
            amounts.clone().fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        let longest = amounts.map(|(bytes, copies)| milliseconds(bytes, copies)).max();
        let has_garbage = counted_all && copies > data.chunks * COPIES as u64;
        let estimate = |(node, holdings): (NodeId, Holdings)| NodeEstimate {
            node: self.name(node).into(),
            holdings,
            milliseconds: milliseconds(holdings.bytes, holdings.copies),
        };
        DryRunReport {
            tenant: tenant.name.clone(),
            versions: tenant.live_keys.keys().copied().collect(),
            data,
            counted_all,
            bytes_to_rewrite: bytes,
            estimated_seconds: longest.unwrap_or(0).div_ceil(1000).max(1),
            node_bytes_per_s: work_per_s.min(limit),
            rate_measured: measured.is_some(),
            blockers: self.foreseen_blockers(id),
            bytes_deleted: if has_garbage {
                bytes.saturating_sub(data.bytes * COPIES as u64)
            } else {
                0
            },
            nodes: holdings.into_iter().map(estimate).collect(),
        }
    }
}
