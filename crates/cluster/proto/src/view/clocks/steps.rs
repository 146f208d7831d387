//! The steps of the wall clocks that control noted in formats 6 and 7.
//!
//! Records of the access log from then have no stamps, so a search among them widens by these steps.

use std::time::Duration;

use keyfall_types::{JobId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ClockHistory, LAP_MARGIN, LEAST_CORRECTION};
use crate::view::{ClusterView, Tenant};

const MOST_SETBACKS: usize = 16;
/// A gap that ends longer before a step back lacks only requests from before that step. An idle
/// gateway stores a batch each minute, and a gap begins [`LEAST_CORRECTION`] before the last.
const GAP_REACH: Duration = Duration::from_mins(2);

/// Most storage nodes' clocks went from one time to another at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStep {
    from: Timestamp,
    to: Timestamp,
}

impl ClockStep {
    pub fn between(from: Timestamp, to: Timestamp) -> Option<Self> {
        (from.since(to).max(to.since(from)) >= LEAST_CORRECTION).then_some(Self { from, to })
    }
}

impl ClockHistory {
    pub fn note_step(&mut self, ClockStep { from, to }: ClockStep) {
        let earlier = self.advance.map_or(Duration::ZERO, |it| it.to.since(it.from));
        self.advance = ClockStep::between(from.minus(earlier), to).filter(|it| it.from < it.to);
    }

    pub fn note_setback(&mut self, step: ClockStep, last_job: JobId) {
        self.setbacks.extend((step.to < step.from).then_some((step, last_job)));
        self.setbacks.drain(..self.setbacks.len().saturating_sub(MOST_SETBACKS));
    }

    /// A restored control learns of the steps back that came after its backup.
    pub fn take_setbacks(&mut self, later: &Self) {
        let own = std::mem::replace(&mut self.setbacks, later.setbacks.clone());
        for (step, last_job) in own.into_iter().filter(|it| !later.setbacks.contains(it)) {
            self.note_setback(step, last_job);
        }
    }

    /// Where a gap between these dates must begin. If the clocks went back meanwhile, the records
    /// that it lacks may have earlier ones.
    pub fn start_of_gap(&self, from: Timestamp, to: Timestamp) -> Timestamp {
        self.setbacks.iter().fold(from, |date, (step, _)| {
            let is_near = date <= step.from && step.from.minus(GAP_REACH) <= to;
            if is_near { date.min(step.to.minus(LEAST_CORRECTION)) } else { date }
        })
    }

    /// A gap after a batch that is later than this begins after `date`.
    pub fn last_batch_of_gap_by(&self, date: Timestamp) -> Timestamp {
        let undo = |date: Timestamp, (step, _): &(ClockStep, JobId)| {
            if step.to.minus(LEAST_CORRECTION) <= date { date.max(step.from) } else { date }
        };
        self.setbacks.iter().rev().fold(date, undo).plus(LEAST_CORRECTION)
    }

    /// The earliest date that the nodes may have given to what happened at the true `time`.
    /// A step ahead may have been a correction, and all dates before it were then behind.
    fn earliest_date_of(&self, time: Timestamp) -> Timestamp {
        let later_step = self.advance.filter(|step| time <= step.to.plus(LAP_MARGIN));
        later_step.map_or(time, |step| time.minus(step.to.since(step.from) + LAP_MARGIN))
    }

    /// The earliest date that the nodes may have given to what followed `date`, which is of `job`.
    fn earliest_date_after(&self, date: Timestamp, job: JobId) -> Timestamp {
        self.setbacks.iter().fold(date, |date, (step, last_job)| {
            let is_later = job <= *last_job && date <= step.from.plus(LEAST_CORRECTION);
            if is_later { date.min(step.to.minus(LEAST_CORRECTION)) } else { date }
        })
    }
}

impl ClusterView {
    /// The earliest date that the cluster may have given to a read after `since`, which is the start
    /// of one of the tenant's lists of exposed objects.
    pub fn earliest_date_of_reads(&self, tenant: TenantId, since: Timestamp) -> Timestamp {
        let tenant = &self.tenants[&tenant];
        let incidents =
            tenant.history.values().filter_map(|it| it.revoked.as_ref()?.incident.as_deref());
        let dates =
            incidents.filter(|it| it.leaked_at >= Some(since)).filter_map(|it| it.earliest_date());
        let if_behind = self.clocks.earliest_date_of(dates.fold(since, Timestamp::min));
        let job = tenant.oldest_list_since(since);
        job.map_or(if_behind, |job| if_behind.min(self.clocks.earliest_date_after(since, job)))
    }
}

impl Tenant {
    /// The job of the oldest list that may start at `since`.
    fn oldest_list_since(&self, since: Timestamp) -> Option<JobId> {
        let newest = self.exposure.as_ref()?;
        let of_newest =
            self.history.values().filter(|it| it.job.is_none_or(|job| job >= newest.job));
        let is_newest = of_newest.filter_map(|it| it.revoked.as_ref()).any(|act| {
            act.leak_reported_at.unwrap_or(act.time) == since
                || act.incident.as_ref().is_some_and(|it| it.leaked_at == Some(since))
        });
        Some(if is_newest { newest.job } else { newest.oldest_kept() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(hour: u32) -> Timestamp {
        Timestamp(0).plus(Duration::from_hours(hour.into()))
    }

    #[test]
    fn dates_before_a_step_ahead_may_be_behind_until_it_is_undone() {
        let mut history = ClockHistory::default();
        let mut after_step = |from, to| {
            history.note_step(ClockStep::between(at(from), at(to)).unwrap());
            [50, 200].map(|hour| history.earliest_date_of(at(hour)))
        };
        assert_eq!(after_step(100, 103), [at(47).minus(LAP_MARGIN), at(200)]);
        assert_eq!(after_step(110, 112), [at(45).minus(LAP_MARGIN), at(200)]);
        assert_eq!(after_step(120, 114), [at(50), at(200)]);
        assert_eq!(after_step(130, 136), [at(44).minus(LAP_MARGIN), at(200)]);
    }
}
