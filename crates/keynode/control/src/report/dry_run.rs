//! What a job would rewrite, and how long it would take.

use keyfall_proto::control::{SurveyCounts, SweepTotals};
use keyfall_proto::operator::{DryRunReport, Holdings, NodeEstimate};
use keyfall_types::{NodeId, TenantId};

use super::job_time::MeanShare;
use super::tenants::rate;
use super::{Reporter, count};

/// For an estimate before any job has been timed.
const ASSUMED_BYTES_PER_S: u64 = 400_000_000;
const ASSUMED_COPIES_PER_S: u64 = 80_000;
/// The time of a smaller sweep says little about the rate.
const LEAST_BYTES_FOR_A_RATE: u64 = 256 << 20;
const LEAST_COPIES_FOR_A_RATE: u64 = 32_768;
/// A sweep of smaller copies waits for their keys and bookkeeping, and one of larger ones for the disk.
const SMALL_COPY_BYTES: u64 = 4 << 10;

impl Reporter {
    /// The fullest node's `amount` over the slowest node's time, in the latest job that has one and
    /// ran freely and alone.
    fn measured_per_s(&self, amount: impl Fn(SweepTotals) -> Option<u64>) -> Option<u64> {
        let all = || self.state.evidence.destructions().values();
        all().rev().filter(|facts| !facts.held_back).find_map(|facts| {
            let reports = || facts.reports.iter().map(|(_, report)| report);
            let fullest = reports().map(|it| it.totals).max_by_key(|totals| totals.bytes)?;
            let fullest = facts.summed.as_ref().map_or(fullest, |summed| summed.fullest);
            let (amount, end) = (amount(fullest)?, reports().map(|it| it.time).max()?);
            // Only the later of two jobs is marked as held back.
            let span = facts.started_at..end;
            let is_alone =
                !all().any(|it| it.tenant != facts.tenant && span.contains(&it.started_at));
            is_alone.then(|| rate(amount, end.since(facts.started_at)).max(1))
        })
    }

    /// `holdings` has the nodes that answered.
    pub fn dry_run(
        &self,
        id: TenantId,
        (data, counted_all): (SurveyCounts, bool),
        holdings: Vec<(NodeId, Holdings)>,
    ) -> DryRunReport {
        let tenant = &self.state.view.tenants[&id];
        let are_small = |totals: SweepTotals| totals.bytes < totals.copies * SMALL_COPY_BYTES;
        let measured = self.measured_per_s(|it| {
            (!are_small(it) && it.bytes >= LEAST_BYTES_FOR_A_RATE).then_some(it.bytes)
        });
        let copies_per_s = self.measured_per_s(|it| {
            (are_small(it) && it.copies >= LEAST_COPIES_FOR_A_RATE).then_some(it.copies)
        });
        let limit = tenant.steering.limit_bytes_per_s.unwrap_or(u64::MAX);
        let bytes_per_s = measured.unwrap_or(ASSUMED_BYTES_PER_S).min(limit);
        let milliseconds = |bytes: u64, copies: u64| {
            (bytes * 1000 / bytes_per_s)
                .max(copies * 1000 / copies_per_s.unwrap_or(ASSUMED_COPIES_PER_S))
        };

        // A node that did not answer is taken to have an even share of what objects refer to.
        let members = u64::from(count(self.state.view.storage_members())).max(1);
        let silent = members.saturating_sub(holdings.len() as u64);
        let [share_bytes, share_copies] =
            [data.stored_bytes(), data.records()].map(|all| all / members);
        let amounts = holdings.iter().map(|(_, held)| (held.bytes, held.copies));
        let amounts = amounts.chain((0..silent).map(|_| (share_bytes, share_copies)));
        let (bytes, copies) =
            amounts.clone().fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1));
        let longest = amounts.map(|(bytes, copies)| milliseconds(bytes, copies)).max();
        let sweep_s = longest.unwrap_or(0).div_ceil(1000).max(1);
        let dead = self.state.view.storage_members().map(|(id, _)| id);
        let dead = Vec::from_iter(dead.filter(|id| self.seems_down(*id)));
        let answered = holdings.len().max(1) as u64;
        let share = MeanShare {
            bytes: (bytes - silent * share_bytes) / answered,
            copies: (copies - silent * share_copies) / answered,
        };
        // A wait for an operator is among the blockers.
        let seconds = [&dead[..], &[]].map(|dead| self.seconds_of_job(id, sweep_s, dead, share));
        let has_garbage = counted_all && copies > data.records();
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
            estimated_seconds: seconds[0].or(seconds[1]).unwrap_or(sweep_s),
            node_bytes_per_s: bytes_per_s,
            rate_measured: measured.is_some(),
            blockers: self.foreseen_blockers(id, bytes > 0 || data.chunks > 0),
            bytes_deleted: if has_garbage { bytes.saturating_sub(data.stored_bytes()) } else { 0 },
            nodes: holdings.into_iter().map(estimate).collect(),
        }
    }
}
