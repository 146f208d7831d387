//! Lets a small order have the disk to itself for its first seconds.
//!
//! Such a job is mostly small steps in a row: the fence, a listing, syncs, the walk and the survey. They
//! take no turn, and each would wait at the disk behind the blocks of a large job or a rebuild.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::view::{ClusterView, Job, Steering};
use keyfall_sched::{Lane, Place, Precedence, Rank};
use keyfall_store::Store;
use keyfall_types::{JobId, TenantId, Timestamp};
use tokio::time::Instant;

use crate::sweep::{is_small, live_amount, rank_of};

/// Two dozen steps on a disk that takes 200 ms for each. A job that needs longer waits for something
/// else, such as a dead node.
const LASTS_AT_MOST: Duration = Duration::from_secs(5);
const MOST_JOBS_PER_ORDER: usize = 8;
/// After every job with a deadline of its own, and before all others.
const RANK: Rank = Rank { deadline: Some(Timestamp(u64::MAX)), order: 0, is_routine: false };

struct HeadStart {
    job: JobId,
    ends_at: Instant,
    _before_jobs: Place,
    _before_moves: Precedence,
}

pub struct HeadStarts {
    running: BTreeMap<TenantId, HeadStart>,
    /// It grows while any runs, and shrinks as fast otherwise. So other work has half of the time at least.
    debt: Duration,
    advanced_at: Instant,
}

fn job_of(view: &ClusterView, tenant: TenantId) -> Option<Job> {
    view.tenants.get(&tenant)?.job
}

fn rank_with_head_start(job: &Job) -> Rank {
    if job.own_deadline().is_some() { rank_of(job) } else { RANK }
}

impl HeadStarts {
    pub fn new() -> Self {
        Self { running: BTreeMap::new(), debt: Duration::ZERO, advanced_at: Instant::now() }
    }

    pub fn rank(&self, tenant: TenantId, job: &Job) -> Rank {
        if self.running.contains_key(&tenant) { rank_with_head_start(job) } else { rank_of(job) }
    }

    pub fn next_end(&self) -> Option<Instant> {
        self.running.values().map(|it| it.ends_at).min()
    }

    /// Ends those whose job or time is over, and returns their tenants.
    pub fn end_those_due(&mut self, view: &ClusterView) -> Vec<TenantId> {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        self.debt = match self.running.is_empty() {
            true => self.debt.saturating_sub(elapsed),
            false => self.debt + elapsed,
        };
        let ended = self.running.extract_if(.., |tenant, it| {
            it.ends_at <= now || job_of(view, *tenant).is_none_or(|job| job.id != it.job)
        });
        ended.map(|(tenant, _)| tenant).collect()
    }

    /// Gives one to each job that is new in `view`, if its whole order is small on this disk.
    pub fn begin(
        &mut self,
        [before, view]: [&ClusterView; 2],
        changed: &BTreeSet<TenantId>,
        store: &Store,
        blocks: &Lane,
    ) {
        if self.debt >= LASTS_AT_MOST {
            return;
        }
        let mut orders = BTreeMap::<u64, Vec<_>>::new();
        for &tenant in changed {
            let is_new = |job: &Job| job_of(before, tenant).is_none_or(|old| old.id != job.id);
            if let Some(job) = job_of(view, tenant).filter(is_new)
                && !job.is_routine
                && view.tenants[&tenant].pace() == Steering::default()
            {
                orders.entry(job.order_number()).or_default().push((tenant, job));
            }
        }
        orders.retain(|_, jobs| {
            let amounts = jobs.iter().map(|(tenant, _)| live_amount(&store.segments_of(*tenant)));
            jobs.len() <= MOST_JOBS_PER_ORDER && is_small(amounts.sum())
        });
        for (tenant, job) in orders.into_values().flatten() {
            let head_start = HeadStart {
                job: job.id,
                ends_at: Instant::now() + LASTS_AT_MOST,
                _before_jobs: blocks.shut_others_out(rank_with_head_start(&job)),
                _before_moves: store.scheduler().go_before_moves(),
            };
            self.running.insert(tenant, head_start);
        }
    }
}
