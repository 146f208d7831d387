//! Running re-protection jobs and sampling their progress.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::args::JobArgs;
use crate::load::Clock;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL_S: f64 = 1.0;

/// The way to a cluster's admin API.
#[async_trait::async_trait]
pub trait Jobs: Sync {
    /// Revokes all of the tenant's versions, to be destroyed on proof. Returns once the fence holds.
    async fn start(&self, tenant: &str) -> Result<()>;

    /// The progress of the tenant's latest job, which `start` joins if it is still open.
    async fn progress(&self, tenant: &str) -> Result<JobProgress>;

    /// Sets `range_split_bytes` to this share of its default, and `delete_grace`.
    async fn age(&self, _range_scale: f64, _delete_grace: Duration) -> Result<()> {
        bail!("this store has no settings")
    }

    async fn ranges(&self) -> Result<u32> {
        bail!("this store has no ranges")
    }
}

/// Totals of one job so far, over all nodes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct JobProgress {
    pub phase: String,
    pub destroyed: bool,
    pub bytes_rewritten: u64,
    pub copies_rewritten: u64,
    /// The sweep's calls to the key service, if known.
    pub key_calls: Option<u64>,
    /// Each node's mean rate while it swept, if known.
    pub node_bytes_per_s: Vec<f64>,
}

impl JobProgress {
    /// Leaves out the work that `earlier` had already counted.
    fn since(self, earlier: &Self) -> Self {
        let earlier_calls = earlier.key_calls.unwrap_or(0);
        Self {
            bytes_rewritten: self.bytes_rewritten.saturating_sub(earlier.bytes_rewritten),
            copies_rewritten: self.copies_rewritten.saturating_sub(earlier.copies_rewritten),
            key_calls: self.key_calls.map(|calls| calls.saturating_sub(earlier_calls)),
            ..self
        }
    }
}

/// One job as it was observed. Times other than the start are seconds since the start.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Job {
    /// In seconds since 1970.
    pub start_s: f64,
    pub revoked_s: f64,
    pub ended_s: f64,
    /// Each phase, and when it was first seen.
    pub phases: Vec<(String, f64)>,
    /// Bytes rewritten by each time.
    pub samples: Vec<(f64, u64)>,
    pub last: JobProgress,
    pub failure: Option<String>,
}

/// Runs the jobs that `args` asks for, up to the first that fails.
pub async fn drive(args: &JobArgs, api: &dyn Jobs, clock: Clock) -> Vec<Job> {
    let Some(tenant) = &args.tenant else { return Vec::new() };
    let first_start = clock.start + args.job_after;
    sleep_until(first_start).await;
    let mut jobs = Vec::new();
    loop {
        let earlier = timeout(args.job_timeout, api.progress(tenant)).await;
        let joins = matches!(earlier, Ok(Ok(job)) if !job.destroyed && job.bytes_rewritten > 0);
        let started = Instant::now();
        let mut job = Job { start_s: clock.unix_us(started) as f64 / 1e6, ..Job::default() };
        let outcome = timeout(args.job_timeout, job.observe(api, tenant, started, joins)).await;
        job.ended_s = started.elapsed().as_secs_f64();
        job.samples.push((job.ended_s, job.last.bytes_rewritten));
        job.failure = match outcome {
            Ok(outcome) => outcome.err().map(|error| format!("{error:#}")),
            Err(_) => Some(format!(
                "still in phase {:?} at --job-timeout; see `keyfall status`",
                job.last.phase
            )),
        };
        eprintln!("job {}: {} after {:.1} s", jobs.len() + 1, job.last.phase, job.ended_s);
        let failed = job.failure.is_some();
        jobs.push(job);
        if failed || first_start.elapsed() >= args.jobs_for.unwrap_or_default() {
            return jobs;
        }
    }
}

impl Job {
    /// A job that `joins` an open one inherits some of its totals, so it counts from its first poll.
    async fn observe(
        &mut self,
        api: &dyn Jobs,
        tenant: &str,
        started: Instant,
        joins: bool,
    ) -> Result<()> {
        api.start(tenant).await.context("cannot start the job")?;
        self.revoked_s = started.elapsed().as_secs_f64();
        self.phases.push(("revoke".into(), 0.0));
        self.samples.push((self.revoked_s, 0));
        let mut inherited = (!joins).then(JobProgress::default);
        loop {
            // A failed poll is no failed job: the control leader may be killed on purpose.
            if let Ok(progress) = api.progress(tenant).await {
                let inherited = inherited.get_or_insert_with(|| progress.clone());
                self.note(progress.since(inherited), started.elapsed().as_secs_f64());
            }
            if self.last.destroyed {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn note(&mut self, progress: JobProgress, now_s: f64) {
        if !progress.destroyed
            && self.phases.last().is_none_or(|(phase, _)| *phase != progress.phase)
        {
            self.phases.push((progress.phase.clone(), now_s));
        }
        let is_due = |&(at_s, bytes): &(f64, u64)| {
            now_s - at_s >= SAMPLE_INTERVAL_S
                && (bytes != progress.bytes_rewritten || now_s - at_s >= 3.0)
        };
        if self.samples.last().is_none_or(is_due) {
            self.samples.push((now_s, progress.bytes_rewritten));
        }
        self.last = progress;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// Answers each poll with the next total, and whether the job is then done.
    struct Script(Mutex<std::vec::IntoIter<(u64, bool)>>);

    #[async_trait::async_trait]
    impl Jobs for Script {
        async fn start(&self, _: &str) -> Result<()> {
            Ok(())
        }

        async fn progress(&self, _: &str) -> Result<JobProgress> {
            let (bytes_rewritten, destroyed) = self.0.lock().unwrap().next().unwrap();
            Ok(JobProgress { bytes_rewritten, destroyed, ..JobProgress::default() })
        }
    }

    async fn bytes_counted(polls: &[(u64, bool)]) -> u64 {
        let args = JobArgs {
            tenant: Some("acme".into()),
            job_after: Duration::ZERO,
            jobs_for: None,
            job_timeout: Duration::from_hours(1),
        };
        let clock = Clock { start: Instant::now(), start_s: 0 };
        let jobs = drive(&args, &Script(Mutex::new(Vec::from(polls).into_iter())), clock).await;
        jobs[0].samples.iter().map(|(_, bytes)| *bytes).max().unwrap()
    }

    #[tokio::test]
    async fn a_job_counts_only_the_bytes_rewritten_since_its_start() {
        assert_eq!(bytes_counted(&[(900, false), (910, false), (950, true)]).await, 40);
        assert_eq!(bytes_counted(&[(900, true), (910, false), (950, true)]).await, 950);
        assert_eq!(bytes_counted(&[(0, false), (910, false), (950, true)]).await, 950);
    }
}
