//! What a job takes beside its own sweeps: other jobs' turns, the wait for dead disks, the copying of
//! their shares, and the proof.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::control::NodeLoad;
use keyfall_proto::view::Steering;
use keyfall_types::{NodeId, TenantId};

use super::{Reporter, count};
use crate::planner::{self, Outages, Share};

/// What each node adds to a survey, as measured on 150 (journal/three-hundred-million.md).
const PROVEN_COPIES_PER_S: u64 = 76_000;
/// What the pace leaves to copying on a busy node.
const COPIED_BYTES_PER_S: u64 = 128_000_000;
/// A dead disk shares its groups with few others, so the busiest of them sends this part or more.
const MOST_SOURCES: u64 = 7;

/// A job that is more urgent than another gets so many turns for each of the other's.
const TURNS_OF_URGENT_JOB: u64 = 7;

/// What one disk holds of the tenant, on average.
#[derive(Clone, Copy)]
pub(super) struct MeanShare {
    pub bytes: u64,
    pub copies: u64,
}

impl Reporter {
    /// The part of a disk's sweeping that goes to the tenant, from now until its sweep ends there.
    pub(super) fn part_of_disk(&self, tenant: TenantId, load: &NodeLoad) -> f64 {
        // The most urgent is the least, and the jobs of one order take their turns as one.
        let rank = |id: &TenantId| {
            let tenant = self.state.view.tenants.get(id)?;
            let job = tenant.job.filter(|_| tenant.pace() == Steering::default())?;
            let urgency = (job.own_deadline().is_none(), job.own_deadline(), job.is_routine);
            Some((urgency, job.order_number()))
        };
        let own = load.sweeps.iter().find(|(id, it)| *id == tenant && it.bytes_left > 0);
        let Some(((_, own), own_rank)) = own.zip(rank(&tenant)) else { return 1.0 };
        let (mut own_order, mut others) = (own.bytes_left, BTreeMap::<_, u64>::new());
        for (id, other) in load.sweeps.iter().filter(|(id, it)| *id != tenant && !it.is_held_up()) {
            match rank(id) {
                Some(rank) if rank == own_rank => own_order += other.bytes_left.min(own.bytes_left),
                Some(rank) => *others.entry(rank).or_default() += other.bytes_left,
                None => {}
            }
        }
        let meanwhile = others.into_iter().map(|((urgency, _), bytes_left)| {
            bytes_left.min(match urgency.cmp(&own_rank.0) {
                Ordering::Less => own_order * TURNS_OF_URGENT_JOB,
                Ordering::Equal => own_order,
                Ordering::Greater => own_order / TURNS_OF_URGENT_JOB,
            })
        });
        own.bytes_left as f64 / (own_order + meanwhile.sum::<u64>()) as f64
    }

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
