//! Cuts what control's leader hears into a sample for each ten seconds of each job. The caller brings the time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use keyfall_proto::operator::{P99_WINDOW, Sample};
use keyfall_proto::waits::{ClientWaits, Histogram};
use keyfall_types::{DiskId, JobId, NodeId, TenantId, Timestamp};

use crate::planner::Loads;
use crate::state::{DiskReport, JobRecord, JobSample, Stage, State};

/// Call [`Self::advance`] once a second.
#[derive(Default)]
pub struct Sampler {
    latest: Option<Arc<Reading>>,
    /// Each has the time by which they were heard of. The newest come first.
    waits: VecDeque<(Duration, ClientWaits)>,
    open: BTreeMap<(TenantId, JobId), OpenSample>,
    /// The last that were returned, which the state may not have yet.
    finished: Vec<JobSample>,
}

/// How far every sweep was at one time.
struct Reading {
    at: Duration,
    time: Timestamp,
    jobs: OrdMap<TenantId, JobRecord>,
    heard: BTreeSet<NodeId>,
    bytes_done: BTreeMap<TenantId, BTreeMap<NodeId, u64>>,
}

struct OpenSample {
    job_began: Duration,
    since: Arc<Reading>,
    /// Nodes tell of a job's last second only in the next.
    is_last: bool,
}

impl Reading {
    fn new(state: &State, loads: &Loads, at: Duration, time: Timestamp) -> Self {
        let mut bytes_done = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (node, load) in loads {
            for (tenant, sweep) in &load.sweeps {
                bytes_done.entry(*tenant).or_default().insert(*node, sweep.bytes_done);
            }
        }
        let heard = loads.keys().copied().collect();
        Self { at, time, jobs: OrdMap::clone(&state.jobs), heard, bytes_done }
    }

    /// `None` if the node may have swept under an earlier leader, and has not said how much.
    fn done_by(&self, node: NodeId, tenant: TenantId, job: JobId) -> Option<u64> {
        let Some(record) = self.jobs.get(&tenant).filter(|it| it.id == job) else { return Some(0) };
        let reported = record.reports.get(&node.disk()).map(|report| report.totals.bytes);
        let under_way = || self.bytes_done.get(&tenant)?.get(&node).copied();
        reported.or_else(under_way).or(self.heard.contains(&node).then_some(0))
    }

    fn bytes_since(&self, earlier: &Self, state: &State, tenant: TenantId, job: JobId) -> u64 {
        let total = |(disk, report): (&DiskId, &DiskReport)| (disk.member(), report.totals.bytes);
        let mut done = BTreeMap::new();
        if let Some(record) = state.jobs.get(&tenant).filter(|it| it.id == job) {
            done.extend(self.bytes_done.get(&tenant).into_iter().flatten());
            done.extend(record.reports.iter().map(total));
        } else if let Some(facts) =
            state.evidence.last_destruction(tenant).filter(|it| it.job == job)
        {
            if facts.summed.is_some() {
                let gain = |(lowest, report): &(DiskId, DiskReport)| {
                    let disks = match facts.sums_all_nodes() {
                        true => Vec::from_iter(state.view.storage_members().map(|(id, _)| id)),
                        false => Vec::from_iter(state.view.disks_of(lowest.node())),
                    };
                    let disks = disks.into_iter().filter_map(|disk| {
                        let done = earlier.done_by(disk, tenant, job);
                        (done.is_some() || !state.view.is_evicted(disk)).then_some(done)
                    });
                    report.totals.bytes.checked_sub(disks.sum::<Option<u64>>()?)
                };
                return facts.reports.iter().filter_map(gain).sum();
            }
            done.extend(facts.reports.iter().map(|(disk, report)| total((disk, report))));
        }
        let gain =
            |(node, bytes): (NodeId, u64)| bytes.checked_sub(earlier.done_by(node, tenant, job)?);
        done.into_iter().filter_map(gain).sum()
    }
}

/// A job that rests on its proof asks nothing of the nodes, perhaps for days.
fn works(job: &JobRecord) -> bool {
    !matches!(job.stage, Stage::Proven(_))
}

impl Sampler {
    /// `waits` are those since the last call. Returns the samples that have ended.
    pub fn advance(
        &mut self,
        state: &State,
        loads: &Loads,
        waits: ClientWaits,
        (at, time): (Duration, Timestamp),
    ) -> Vec<JobSample> {
        let now = Arc::new(Reading::new(state, loads, at, time));
        let Some(before) = self.latest.replace(now.clone()) else { return Vec::new() };
        self.waits.retain(|(heard, _)| *heard + P99_WINDOW > before.at);
        self.waits.push_front((at, waits));
        for (tenant, job) in state.jobs.iter().filter(|(_, job)| works(job)) {
            let first =
                || OpenSample { job_began: before.at, since: before.clone(), is_last: false };
            self.open.entry((*tenant, job.id)).or_insert_with(first).is_last = false;
        }
        let is_due = |open: &OpenSample| open.is_last || at >= open.since.at + P99_WINDOW;
        let due = self.open.iter().filter(|(_, open)| is_due(open));
        self.finished = due.filter_map(|(key, _)| self.so_far(state, *key)).collect();
        self.open.retain(|(tenant, job), open| {
            if is_due(open) {
                open.since = now.clone();
            }
            let goes_on = state.jobs.get(tenant).is_some_and(|it| it.id == *job && works(it));
            !std::mem::replace(&mut open.is_last, !goes_on)
        });
        self.finished.clone()
    }

    /// The job's samples that `state` may lack, the oldest first.
    pub fn newest(&self, state: &State, tenant: TenantId, job: JobId) -> Vec<Sample> {
        let finished = self.finished.iter().filter(|it| (it.tenant, it.job) == (tenant, job));
        finished.copied().chain(self.so_far(state, (tenant, job))).map(|it| it.sample).collect()
    }

    fn so_far(&self, state: &State, (tenant, job): (TenantId, JobId)) -> Option<JobSample> {
        let OpenSample { job_began, since, .. } = self.open.get(&(tenant, job))?;
        let now = self.latest.as_ref().filter(|now| now.at > since.at)?;
        // A short sample has too few requests for a p99, so that covers ten seconds if the job does.
        let window_began = since.at.min(now.at.saturating_sub(P99_WINDOW)).max(*job_began);
        let in_window = self.waits.iter().take_while(|(heard, _)| *heard > window_began);
        let p99_us = |kind: fn(&ClientWaits) -> &Histogram| {
            let all: Histogram = in_window.clone().map(|(_, waits)| kind(waits)).sum();
            (all.count() > 0).then(|| all.percentile_us(99))
        };
        // Then an earlier sample has all its bytes.
        let had_ended =
            since.at > *job_began && since.jobs.get(&tenant).is_none_or(|it| it.id != job);
        let sample = Sample {
            from: since.time,
            until: now.time,
            measured_ms: (now.at - since.at).as_millis() as u64,
            bytes: if had_ended { 0 } else { now.bytes_since(since, state, tenant, job) },
            read_p99_us: p99_us(|waits| &waits.reads),
            write_p99_us: p99_us(|waits| &waits.writes),
        };
        Some(JobSample { tenant, job, sample })
    }
}
