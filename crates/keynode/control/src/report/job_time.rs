//! What a job takes beside its sweeps: the wait for dead disks, the copying of their shares, and the proof.

use std::time::Duration;

use keyfall_types::{NodeId, TenantId};

use super::{Reporter, count};
use crate::planner::{self, Outages, Share};

/// What each node adds to a survey, as measured on 150 (journal/three-hundred-million.md).
const PROVEN_COPIES_PER_S: u64 = 76_000;
/// What the pace leaves to copying on a busy node.
const COPIED_BYTES_PER_S: u64 = 128_000_000;
/// A dead disk shares its groups with few others, so the busiest of them sends this part or more.
const MOST_SOURCES: u64 = 7;

/// What one disk holds of the tenant, on average.
#[derive(Clone, Copy)]
pub(super) struct MeanShare {
    pub bytes: u64,
    pub copies: u64,
}

impl Reporter {
    /// Until the proof ends, if the disks that are up need `sweep_s`. `None` while it waits for an operator.
    pub(super) fn seconds_of_job(
        &self,
        tenant: TenantId,
        sweep_s: u64,
        dead: &[NodeId],
        share: MeanShare,
    ) -> Option<u64> {
        if !dead.is_empty() && Outages::of(&self.state, self).is_widespread() {
            return None;
        }
        let (mut wait_s, mut bytes) = (sweep_s, 0);
        for &disk in dead {
            wait_s = wait_s.max(self.until_departure(disk)?.as_secs());
            let has_job = self.state.jobs.contains_key(&tenant);
            let is_leaving = has_job
                && self.state.jobs.may_be_excused(
                    &self.state.view,
                    &self.state.recovery,
                    &self.state.members,
                    disk,
                );
            match is_leaving.then(|| planner::share_of(&self.state, &self.loads, tenant, disk)) {
                Some(Share::DoesNotFit) => return None,
                Some(Share::Fetched) => {}
                Some(Share::Fetching) | None => bytes += share.bytes,
            }
        }
        let up =
            u64::from(count(self.state.view.storage_members())).saturating_sub(dead.len() as u64);
        let sources = (up / 3).clamp(1, MOST_SOURCES * dead.len().max(1) as u64);
        Some(wait_s + bytes / sources / COPIED_BYTES_PER_S + share.copies / PROVEN_COPIES_PER_S)
    }

    /// `None` if the cluster cannot do without the disk.
    fn until_departure(&self, disk: NodeId) -> Option<Duration> {
        let state = &self.state;
        if state.members[&disk].departure.is_some() {
            return Some(Duration::ZERO);
        }
        let silence = state.members.unfit_for(&state.clock, disk).max(self.silence(disk));
        let left = state.view.settings.evict_after.saturating_sub(silence);
        state.departure_gaps(disk).is_empty().then_some(left)
    }
}
