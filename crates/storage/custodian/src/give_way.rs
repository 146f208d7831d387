//! Has large sweeps rest while a new job needs a crowded disk.
//!
//! A small job is about forty syncs in a row, on storage nodes and key nodes, and each waits behind
//! all that the disk has queued. The first on every storage node is the fence, so the fence's time
//! tells whether the rest will be slow. Nodes that share a disk see that together, and rest together.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::view::{ClusterView, Job, changes};
use keyfall_types::TenantId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::custodian::{LARGE_RUNS_AT_ONCE, Workshop};

/// At this speed the whole job would take about a second.
const SLOW_FENCE: Duration = Duration::from_millis(50);
/// A fence that is stored during a rest is quick, so a slow one is remembered.
const CROWDED_FOR: Duration = Duration::from_secs(10);
/// Time for the disk's queue to drain, and then for a whole small job.
const REST: Duration = Duration::from_secs(1);
/// A rest, and as long at work: however many jobs come, large sweeps keep half of the time.
const ROUND: Duration = REST.saturating_mul(2);
/// A job may miss most of its first rest, but not its second.
const ROUNDS_PER_JOB: u32 = 2;

/// When large sweeps rest. No clock and no I/O.
#[derive(Default)]
struct Rests {
    crowded_until: Option<Instant>,
    /// The start of the first round, and how many there are.
    rounds: Option<(Instant, u32)>,
}

impl Rests {
    fn job_began(&mut self, now: Instant, fence_is_slow: bool) {
        if fence_is_slow {
            self.crowded_until = Some(now + CROWDED_FOR);
        }
        if self.crowded_until.is_some_and(|until| now < until) {
            self.rounds = Some((self.round_at(now).unwrap_or(now), ROUNDS_PER_JOB));
        }
    }

    /// The start of the round that is under way.
    fn round_at(&self, now: Instant) -> Option<Instant> {
        let (first, count) = self.rounds?;
        (0..count).map(|round| first + ROUND * round).find(|start| now < *start + ROUND)
    }

    fn resting_until(&self, now: Instant) -> Option<Instant> {
        self.round_at(now).map(|start| start + REST).filter(|end| now < *end)
    }
}

#[derive(Default)]
pub struct GiveWay(Mutex<Rests>);

impl GiveWay {
    /// For each block of a large sweep.
    pub async fn wait(&self) {
        let until = self.0.lock().resting_until(Instant::now());
        if let Some(until) = until {
            sleep_until(until).await;
        }
    }
}

pub async fn watch_new_jobs(shop: Arc<Workshop>) {
    let (mut views, mut fenced_views) = (shop.member.watch(), shop.store.fenced_view());
    let mut seen = views.borrow_and_update().clone();
    while views.changed().await.is_ok() {
        let view = views.borrow_and_update().clone();
        if shop.large_lane.available_permits() < LARGE_RUNS_AT_ONCE
            && let Some((tenant, job)) = new_job(&seen, &view)
        {
            let fenced = fenced_views.wait_for(|fenced| job_of(fenced, tenant) == Some(job));
            let fence_is_slow = timeout(SLOW_FENCE, fenced).await.is_err();
            shop.give_way.0.lock().job_began(Instant::now(), fence_is_slow);
        }
        seen = view;
    }
}

fn job_of(view: &ClusterView, tenant: TenantId) -> Option<Job> {
    view.tenants.get(&tenant)?.job
}

fn new_job(old: &ClusterView, new: &ClusterView) -> Option<(TenantId, Job)> {
    changes(&old.tenants, &new.tenants).find_map(|(&id, tenant)| {
        let job = tenant?.job?;
        job_of(old, id).is_none_or(|old| old.id != job.id).then_some((id, job))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One mark for each half second, `_` for a rest. `jobs` has `S` for a slow fence, `q` for a quick one.
    fn rests_for(jobs: &str) -> String {
        let (mut rests, start) = (Rests::default(), Instant::now());
        let mark = |(tick, job)| {
            let now = start + Duration::from_millis(500) * tick;
            if job != '.' {
                rests.job_began(now, job == 'S');
            }
            if rests.resting_until(now).is_some() { '_' } else { '#' }
        };
        (0..).zip(jobs.chars()).map(mark).collect()
    }

    #[test]
    fn only_a_crowded_disk_brings_rests_and_they_take_at_most_half_of_the_time() {
        for (jobs, expected) in [
            ("qqqqqqqqqqqq", "############"),
            (".S..........", "#__##__#####"),
            ("SSSSSSSSSSSS", "__##__##__##"),
            ("S....q..........", "__##__##__######"),
            ("Sqqqqqqqqqqqqqqqqqqqqqqqqqqqqq", "__##__##__##__##__##__########"),
        ] {
            assert_eq!(rests_for(jobs), expected, "{jobs}");
        }
    }
}
