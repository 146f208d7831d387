//! The figures of a run. A percentile that falls among errors is infinite, and `null` in JSON.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::jobs::Job;
use crate::results::{Checks, Results, Second, Tally};

pub const WINDOW_S: usize = 10;

#[derive(Serialize)]
pub struct Report<'a> {
    pub workload: &'a str,
    pub machines: usize,
    pub machines_expected: u64,
    pub start_s: u64,
    pub overall: Period,
    pub before: Option<Period>,
    /// From the first job's start to the last one's end.
    pub during: Option<Period>,
    pub after: Option<Period>,
    pub by_second: Vec<Period>,
    pub by_10_seconds: Vec<Period>,
    pub jobs: Vec<JobFigures<'a>>,
    pub errors: &'a BTreeMap<String, u64>,
    pub checks: &'a Checks,
    pub cpu_s: f64,
    /// Percentiles do not add up, so the floor's report needs these for a span of its own choice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub histograms: Option<&'a [Second]>,
}

#[derive(Serialize)]
pub struct Period {
    pub seconds: usize,
    pub reads: Traffic,
    pub writes: Traffic,
}

#[derive(Serialize)]
pub struct Traffic {
    pub requests: u64,
    pub errors: u64,
    pub good_per_s: f64,
    pub bytes_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    /// Of good answers.
    pub max_ms: f64,
    /// How long the errors took.
    pub error_p99_ms: f64,
    pub worst_window_p99_ms: f64,
    pub worst_window_start_s: usize,
}

#[derive(Serialize)]
pub struct JobFigures<'a> {
    pub start_s: f64,
    pub revoke_ms: f64,
    pub total_s: f64,
    pub phases: Vec<Phase<'a>>,
    pub bytes: u64,
    pub copies: u64,
    /// Over the whole job, and all nodes.
    pub bytes_per_s: f64,
    pub copies_per_s: f64,
    pub key_calls_per_copy: Option<f64>,
    pub slowest_node_bytes_per_s: Option<f64>,
    pub median_node_bytes_per_s: Option<f64>,
    /// If set, part of the job ran on an idle cluster.
    pub outlasted_load: bool,
    pub failure: Option<&'a str>,
}

#[derive(Serialize)]
pub struct Phase<'a> {
    pub name: &'a str,
    pub seconds: f64,
}

impl<'a> Report<'a> {
    pub fn new(results: &'a Results) -> Self {
        let (seconds, end) = (&results.seconds, results.seconds.len());
        let index = |unix_s: f64| ((unix_s - results.start_s as f64) as usize).min(end);
        let first = results.jobs.iter().map(|job| index(job.start_s)).min();
        let last = results.jobs.iter().map(|job| index((job.start_s + job.ended_s).ceil())).max();
        let period = |range: Range<usize>| (!range.is_empty()).then(|| Period::new(seconds, range));
        let periods = |length: usize| {
            (0..end).step_by(length).filter_map(|at| period(at..end.min(at + length))).collect()
        };
        Self {
            workload: &results.workload,
            machines: results.machines.len(),
            machines_expected: results.machines_expected,
            start_s: results.start_s,
            overall: Period::new(seconds, 0..end),
            before: first.and_then(|first| period(0..first)),
            during: first.zip(last).and_then(|(first, last)| period(first..last)),
            after: last.and_then(|last| period(last..end)),
            by_second: periods(1),
            by_10_seconds: periods(WINDOW_S),
            jobs: results.jobs.iter().map(|job| JobFigures::new(job, results)).collect(),
            errors: &results.errors,
            checks: &results.checks,
            cpu_s: results.cpu_s,
            histograms: None,
        }
    }
}

impl Period {
    fn new(seconds: &[Second], range: Range<usize>) -> Self {
        let traffic = |kind: fn(&Second) -> &Tally| {
            Traffic::new(&seconds[range.clone()].iter().map(kind).collect::<Vec<_>>(), range.start)
        };
        Self {
            seconds: range.len(),
            reads: traffic(|second| &second.reads),
            writes: traffic(|second| &second.writes),
        }
    }
}

impl Traffic {
    fn new(tallies: &[&Tally], first_second: usize) -> Self {
        let total = sum(tallies);
        let good = total.latency.count() + total.large;
        let seconds = tallies.len().max(1);
        let windows =
            tallies.windows(WINDOW_S.min(seconds)).map(|window| sum(window).quantile_ms(0.99));
        let worst = windows
            .zip(first_second..)
            .reduce(|worst, next| if next.0 > worst.0 { next } else { worst });
        let (worst_window_p99_ms, worst_window_start_s) = worst.unwrap_or_default();
        Self {
            requests: good + total.errors,
            errors: total.errors,
            good_per_s: good as f64 / seconds as f64,
            bytes_per_s: total.bytes as f64 / seconds as f64,
            p50_ms: total.quantile_ms(0.5),
            p99_ms: total.quantile_ms(0.99),
            p999_ms: total.quantile_ms(0.999),
            max_ms: total.latency.quantile_ms(1.0, 0),
            error_p99_ms: total.error_latency.quantile_ms(0.99, 0),
            worst_window_p99_ms,
            worst_window_start_s,
        }
    }
}

fn sum(tallies: &[&Tally]) -> Tally {
    let mut total = Tally::default();
    tallies.iter().for_each(|tally| total.merge(tally));
    total
}

impl<'a> JobFigures<'a> {
    fn new(job: &'a Job, results: &Results) -> Self {
        let ends = job.phases.iter().skip(1).map(|(_, from_s)| *from_s).chain([job.ended_s]);
        let phases = job
            .phases
            .iter()
            .zip(ends)
            .map(|((name, from_s), to_s)| Phase { name, seconds: to_s - from_s });
        let mut node_rates = job.last.node_bytes_per_s.clone();
        node_rates.sort_by(f64::total_cmp);
        let (bytes, copies) = (job.last.bytes_rewritten, job.last.copies_rewritten);
        let start_s = job.start_s - results.start_s as f64;
        Self {
            start_s,
            revoke_ms: job.revoked_s * 1e3,
            total_s: job.ended_s,
            phases: phases.collect(),
            bytes,
            copies,
            bytes_per_s: bytes as f64 / job.ended_s,
            copies_per_s: copies as f64 / job.ended_s,
            key_calls_per_copy: job
                .last
                .key_calls
                .filter(|_| copies > 0)
                .map(|calls| calls as f64 / copies as f64),
            slowest_node_bytes_per_s: node_rates.first().copied(),
            median_node_bytes_per_s: node_rates.get(node_rates.len() / 2).copied(),
            outlasted_load: start_s + job.ended_s > results.seconds.len() as f64,
            failure: job.failure.as_deref(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_short_stall_shows_in_the_worst_window_of_its_period() {
        let mut results =
            Results { start_s: 1000, seconds: vec![Second::default(); 200], ..Results::default() };
        for second in &mut results.seconds {
            (0..100).for_each(|_| second.reads.latency.record(Duration::from_millis(2)));
        }
        (0..50).for_each(|_| results.seconds[70].reads.latency.record(Duration::from_millis(900)));
        results.seconds[190].reads.errors = 50;
        results.jobs.push(Job { start_s: 1020.5, ended_s: 150.0, ..Job::default() });

        let report = Report::new(&results);
        let [before, during, after] =
            [report.before, report.during, report.after].map(Option::unwrap);
        assert_eq!([before.seconds, during.seconds, after.seconds], [20, 151, 29]);
        assert!(before.reads.worst_window_p99_ms < 3.0 && during.reads.p99_ms < 3.0);
        assert!(during.reads.worst_window_p99_ms >= 900.0);
        assert_eq!(during.reads.worst_window_start_s, 61);
        assert_eq!(after.reads.p99_ms, f64::INFINITY);
    }
}
