//! What a run measured.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use keyfall_catalog::CatalogError;
use keyfall_net::Request;
use keyfall_proto::limping::Probe;

use crate::Scenario;
use crate::machines::Usage;

const MOST_CALLS_OVER_CALM: f64 = 1.3;

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Read,
    /// A read of the key that was written last.
    FreshRead,
    Write,
}

/// What became of some requests.
#[derive(Clone, Default)]
pub struct Tally {
    /// By kind.
    answered_ms: [Vec<u32>; 3],
    /// How long those took that got `SlowDown`.
    pub refused_ms: Vec<u32>,
    /// The other failures, by cause.
    pub failed: BTreeMap<String, usize>,
    pub wrong: usize,
}

fn quantile_ms(times: &[u32], quantile: f64) -> u32 {
    let nth = (times.len() as f64 * quantile) as usize;
    if times.is_empty() { 0 } else { *times.to_vec().select_nth_unstable(nth).1 }
}

fn quantiles_ms(times: &[u32]) -> [u32; 3] {
    [0.5, 0.99, 0.999].map(|quantile| quantile_ms(times, quantile))
}

impl Tally {
    pub(crate) fn count(
        &mut self,
        kind: Kind,
        took: Duration,
        is_right: Result<bool, CatalogError>,
    ) {
        match is_right {
            Ok(true) => self.answered_ms[kind as usize].push(took.as_millis() as u32),
            Ok(false) => self.wrong += 1,
            Err(CatalogError::Overloaded) => self.refused_ms.push(took.as_millis() as u32),
            Err(cause) => {
                let cause = format!("{cause:?}").replace(char::is_numeric, "");
                *self.failed.entry(cause).or_default() += 1;
            }
        }
    }

    fn add(mut self, other: &Self) -> Self {
        self.answered_ms
            .iter_mut()
            .zip(&other.answered_ms)
            .for_each(|(all, more)| all.extend(more));
        self.refused_ms.extend(&other.refused_ms);
        for (cause, count) in &other.failed {
            *self.failed.entry(cause.clone()).or_default() += count;
        }
        self.wrong += other.wrong;
        self
    }

    pub fn answered(&self) -> usize {
        self.answered_ms.iter().map(Vec::len).sum()
    }

    fn requests(&self) -> usize {
        self.answered() + self.wrong + self.refused_ms.len() + self.failed.values().sum::<usize>()
    }

    pub fn are_all_served(&self) -> bool {
        self.answered() > 0 && self.answered() == self.requests()
    }

    /// Of the requests that were answered.
    pub fn quantile_ms(&self, kind: Kind, quantile: f64) -> u32 {
        quantile_ms(&self.answered_ms[kind as usize], quantile)
    }
}

/// What the cluster did in one second, and how it stood at the end.
pub struct Observation {
    pub calls: BTreeMap<&'static str, u64>,
    pub ranges: usize,
    pub marked: usize,
    pub most_at_work: Option<u32>,
    pub restless_leaders: usize,
    pub new_leaders: usize,
    pub usage: Usage,
}

pub struct Report {
    scenario: Scenario,
    seconds: Vec<Tally>,
    observations: Vec<Observation>,
}

impl Report {
    pub(crate) fn new(
        scenario: &Scenario,
        seconds: Vec<Tally>,
        observations: Vec<Observation>,
    ) -> Self {
        Self { scenario: scenario.clone(), seconds, observations }
    }

    /// Of the requests that began in these seconds.
    pub fn tally(&self, seconds: Range<usize>) -> Tally {
        self.seconds[seconds].iter().fold(Tally::default(), Tally::add)
    }

    /// Probes are left out, since their number does not follow the load.
    pub fn calls_per_request(&self, seconds: Range<usize>) -> f64 {
        let calls = self.observations[seconds.clone()].iter().flat_map(|second| &second.calls);
        let calls = calls.filter(|(method, _)| **method != Probe::METHOD);
        calls.map(|(_, sent)| *sent as f64).sum::<f64>() / self.tally(seconds).requests() as f64
    }

    pub fn most_marked(&self) -> usize {
        self.observations.iter().map(|second| second.marked).max().unwrap_or(0)
    }

    /// The seconds before faults that pass, and those from which the cluster must have recovered.
    fn calm_and_recovered(&self) -> Option<[Range<usize>; 2]> {
        let Scenario { warm_up, faults_at, seconds, .. } = self.scenario;
        // A request of the last second before them may still be under way as they begin.
        let spans =
            [warm_up..faults_at.saturating_sub(1), self.scenario.recovered_from()?..seconds];
        Some(spans.map(|span| span.start as usize..span.end as usize))
    }

    pub fn has_passed(&self) -> bool {
        let all = self.tally(0..self.seconds.len());
        let Some(spans) = self.calm_and_recovered() else { return all.are_all_served() };
        let [calm, recovered] = spans.clone().map(|span| self.calls_per_request(span));
        all.wrong == 0
            && spans.into_iter().all(|span| self.tally(span).are_all_served())
            && recovered <= calm * MOST_CALLS_OVER_CALM
    }

    fn describe(&self, seconds: Range<usize>, out: &mut fmt::Formatter) -> fmt::Result {
        let (tally, seen) = (self.tally(seconds.clone()), &self.observations[seconds.clone()]);
        let Some(Observation { ranges, restless_leaders, .. }) = seen.last() else { return Ok(()) };
        write!(out, "  {seconds:?} s, p50/p99/p99.9 in ms:")?;
        let times = tally.answered_ms.iter().chain([&tally.refused_ms]);
        let names = ["read", "just-written", "write", "refusal"];
        for (name, times) in names.iter().zip(times).filter(|(_, times)| !times.is_empty()) {
            let [p50, p99, p999] = quantiles_ms(times);
            write!(out, "  {name} {p50}/{p99}/{p999} ({}/s)", times.len() / seen.len())?;
        }
        let mut calls = BTreeMap::<_, f64>::new();
        for (method, sent) in seen.iter().flat_map(|second| &second.calls) {
            *calls.entry(method).or_default() +=
                *sent as f64 / seen.len() as f64 / f64::from(self.scenario.nodes);
        }
        write!(out, "\n    calls a second a node: {:.1}", calls.values().sum::<f64>())?;
        for (method, rate) in calls.iter().filter(|(_, rate)| **rate >= 0.05) {
            write!(out, ", {method} {rate:.1}")?;
        }
        write!(
            out,
            "\n    {:.2} calls a request, {:.1}% not served",
            self.calls_per_request(seconds),
            100.0 - 100.0 * tally.answered() as f64 / tally.requests() as f64,
        )?;
        if self.scenario.probes {
            write!(out, "; {} marked", seen.iter().map(|it| it.marked).max().unwrap_or(0))?;
        }
        if let Some(most) = seen.iter().filter_map(|second| second.most_at_work).min() {
            write!(out, ", {most} requests allowed at each gateway")?;
        }
        let legs: Vec<_> = seen.iter().flat_map(|second| &second.usage.legs_ms).copied().collect();
        let [p50, p99, p999] = quantiles_ms(&legs);
        writeln!(
            out,
            "\n    {ranges} ranges, {restless_leaders} led from the restless third, {} new leaders; \
             busiest CPU {:.0}%, a message takes {p50}/{p99}/{p999}",
            seen.iter().map(|second| second.new_leaders).sum::<usize>(),
            seen.iter().map(|second| second.usage.busiest_ms).sum::<f64>()
                / seen.len() as f64
                / 10.0,
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let length = self.seconds.len();
        if let Some(step) = self.scenario.step.map(|step| length.min(step as usize)) {
            for from in (0..length).step_by(step) {
                self.describe(from..length.min(from + step), out)?;
            }
        }
        self.describe(length.min(self.scenario.warm_up as usize)..length, out)?;
        if let Some(spans) = self.calm_and_recovered() {
            let [calm, later] = spans.clone().map(|span| self.calls_per_request(span));
            let [before, after] = spans;
            writeln!(
                out,
                "  calls a request: {calm:.2} in {before:?} s, {later:.2} in {after:?} s"
            )?;
        }
        let all = self.tally(0..length);
        let (refused, failed) = (all.refused_ms.len(), all.failed.values().sum::<usize>());
        let (answered, wrong) = (all.answered(), all.wrong);
        writeln!(out, "  {answered} right, {wrong} wrong, {refused} refused, {failed} failed")?;
        all.failed.iter().try_for_each(|(cause, count)| writeln!(out, "    {count} {cause}"))
    }
}
