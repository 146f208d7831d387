//! A job's samples, and what they add up to.

use keyfall_proto::operator::{JobLatency, JobTimeline};
use keyfall_types::{TenantId, Timestamp};

use crate::sampler::Sampler;
use crate::state::{Stage, State, Timeline};

pub fn timeline(state: &State, sampler: &Sampler, tenant: TenantId, now: Timestamp) -> JobTimeline {
    let (job, from, until) =
        match (state.jobs.get(&tenant), state.evidence.last_destruction(tenant)) {
            (Some(job), _) => match job.stage {
                Stage::Proven(proof) => (job.id, job.started_at, proof.verified_at),
                _ => (job.id, job.started_at, now),
            },
            (None, Some(facts)) => (facts.job, facts.started_at, facts.proof.verified_at),
            (None, None) => return JobTimeline::default(),
        };
    let mut timeline =
        state.timelines.timeline(tenant, job).cloned().unwrap_or_else(|| Timeline::new(job));
    sampler.newest(state, tenant, job).into_iter().for_each(|sample| timeline.add(sample));
    let Timeline { samples, worst_read, worst_write, over_target_ms, .. } = timeline;
    let measured_ms: u64 = samples.iter().map(|sample| sample.measured_ms).sum();
    // Samples reach a little beyond the job, which must not make up for a gap.
    let first = samples.first().map_or(from, |sample| sample.from.min(from));
    let last = samples.last().map_or(until, |sample| sample.until.max(until));
    let latency = JobLatency {
        worst_read,
        worst_write,
        measured_s: measured_ms / 1000,
        over_target_s: over_target_ms / 1000,
        unmeasured_s: last.since(first).as_secs().saturating_sub(measured_ms.div_ceil(1000)),
    };
    JobTimeline { job: Some(job), from: Some(from), until: Some(until), latency, samples }
}
