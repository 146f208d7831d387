//! The samples of each tenant's latest job, in bounded space. For display; never part of a proof.

use std::mem::take;
use std::sync::Arc;

use imbl::OrdMap;
use keyfall_proto::operator::{Sample, WorstWindow};
use keyfall_proto::waits::{P99_TARGET, micros};
use keyfall_types::{JobId, TenantId};
use serde::{Deserialize, Serialize};

use super::Jobs;
use super::stored::Stored;

/// So many samples cover an hour, before any are merged.
pub const SAMPLES_PER_JOB: usize = 360;
/// About 1 MB. Open jobs share so many, and so do those that have ended.
pub const SAMPLES_SHARED: usize = 100 * SAMPLES_PER_JOB;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Timelines {
    by_tenant: OrdMap<TenantId, Arc<Timeline>>,
}

impl Timelines {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self { by_tenant: take(&mut stored.timelines) }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { by_tenant } = self;
        stored.timelines = by_tenant;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSample {
    pub tenant: TenantId,
    pub job: JobId,
    pub sample: Sample,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    job: JobId,
    pub samples: Vec<Sample>,
    /// These three stay exact when samples are merged.
    pub worst_read: Option<WorstWindow>,
    pub worst_write: Option<WorstWindow>,
    pub over_target_ms: u64,
}

impl Timeline {
    pub fn new(job: JobId) -> Self {
        Self { job, samples: Vec::new(), worst_read: None, worst_write: None, over_target_ms: 0 }
    }

    /// Ignores a sample that ends when the last one did, since that is a repeat.
    pub fn add(&mut self, sample: Sample) {
        if self.samples.last().is_some_and(|last| last.until == sample.until) {
            return;
        }
        let window = |p99_us| WorstWindow { p99_us, until: sample.until };
        self.worst_read = self.worst_read.max(sample.read_p99_us.map(window));
        self.worst_write = self.worst_write.max(sample.write_p99_us.map(window));
        if sample.read_p99_us.max(sample.write_p99_us) > Some(micros(P99_TARGET)) {
            self.over_target_ms += sample.measured_ms;
        }
        self.samples.push(sample);
    }

    /// The pair that covers the least time goes first, so samples stay alike and long gaps stay visible.
    fn merge_down_to(&mut self, most: usize) {
        let samples = &mut self.samples;
        while samples.len() > most
            && let Some(at) =
                (1..samples.len()).min_by_key(|at| samples[*at].until.since(samples[at - 1].from))
        {
            let (second, first) = (samples.remove(at), samples[at - 1]);
            samples[at - 1] = Sample {
                from: first.from,
                until: second.until,
                measured_ms: first.measured_ms + second.measured_ms,
                bytes: first.bytes + second.bytes,
                read_p99_us: first.read_p99_us.max(second.read_p99_us),
                write_p99_us: first.write_p99_us.max(second.write_p99_us),
            };
        }
    }
}

impl Timelines {
    pub fn timeline(&self, tenant: TenantId, job: JobId) -> Option<&Timeline> {
        self.by_tenant.get(&tenant).map(|it| &**it).filter(|it| it.job == job)
    }

    pub(super) fn add_samples(&mut self, jobs: &Jobs, samples: Vec<JobSample>) {
        let most = (SAMPLES_SHARED / jobs.len().max(1)).min(SAMPLES_PER_JOB);
        for JobSample { tenant, job, sample } in samples {
            let kept = self.by_tenant.entry(tenant).or_insert_with(|| Timeline::new(job).into());
            if kept.job < job {
                *kept = Timeline::new(job).into();
            }
            if kept.job == job {
                let timeline = Arc::make_mut(kept);
                timeline.add(sample);
                timeline.merge_down_to(most);
            }
        }
        self.merge_oldest_timelines(jobs);
    }

    /// Merges the oldest ended jobs down to one sample each, while the ended jobs have more than
    /// their share.
    fn merge_oldest_timelines(&mut self, jobs: &Jobs) {
        let ended = self.by_tenant.iter().filter(|(tenant, _)| !jobs.contains_key(*tenant));
        let mut ended = Vec::from_iter(ended.map(|(id, it)| (it.job, *id, it.samples.len())));
        ended.sort_unstable();
        let mut kept = 0;
        for (_, tenant, samples) in ended.into_iter().rev() {
            kept += samples;
            if kept > SAMPLES_SHARED && samples > 1 {
                Arc::make_mut(&mut self.by_tenant[&tenant]).merge_down_to(1);
            }
        }
    }
}
