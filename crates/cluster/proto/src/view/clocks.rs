//! How the wall clocks stand to the least time, which the steady clock gives.
//!
//! The least time starts from a wall clock. So if all wall clocks later fall behind it, either they
//! have gone wrong, or they were wrong at the founding and have been corrected. Nothing can tell
//! which. So each credential is judged as the clocks stood when it was made: no step back revives an
//! old one, and no old error shortens a new one.

use std::time::Duration;

use keyfall_types::{JobId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ClusterView, Tenant};

/// A smaller change of the lead may be only the delay of a message.
const LEAST_STEP: Duration = Duration::from_secs(1);
/// A step back that has lasted this long is taken for a correction.
const SETTLES_AFTER: Duration = Duration::from_mins(15);
/// Control notes a lap a moment after it has begun, and a client's clock may be a little behind.
const LAP_MARGIN: Duration = Duration::from_secs(10);
const MOST_LAPS: usize = 16;
const MOST_SETBACKS: usize = 16;
/// A gap that ends longer before a step back lacks only requests from before that step. An idle
/// gateway stores a batch each minute, and a gap begins [`LEAST_CORRECTION`] before the last.
const GAP_REACH: Duration = Duration::from_mins(2);
/// The start of 2025. A clock that shows less has been reset, as by a flat battery.
const EARLIEST_TRUE_TIME: Timestamp = Timestamp(1_735_689_600_000);
/// A smaller step of most nodes' clocks may be only the delay of their renewals.
pub const LEAST_CORRECTION: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockHistory {
    /// The steady clock, soon after the cluster got format 6.
    pub upgraded_at: Option<Timestamp>,
    /// Oldest first, and each with a greater lead than the one before. The last is running.
    laps: Vec<Lap>,
    /// All steps ahead that have not been undone, as one that ends where the last did.
    advance: Option<ClockStep>,
    /// The latest steps back, oldest first. Each has the newest job that had a list of exposed
    /// objects by then, since a date that comes twice does not tell which came first.
    #[serde(default, with = "keyfall_types::since_v7")]
    setbacks: Vec<(ClockStep, JobId)>,
}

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

/// What the wall clocks showed between two of their steps back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Lap {
    from: Timestamp,
    until: Option<Timestamp>,
    /// How far the least time was ahead of them.
    lead: Duration,
}

/// What can expire, as a key of [`super::ClusterView::credential_leads`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credential(String);

impl Credential {
    pub fn access_key(id: &str) -> Self {
        Self(format!("key {id}"))
    }

    pub fn token(holder: &str) -> Self {
        Self(format!("token {holder}"))
    }

    /// The dates of all lifecycle rules.
    pub fn rules() -> Self {
        Self("rules".into())
    }

    /// What becomes of its `own` lead once the least time is `lead` ahead of the wall clocks.
    pub fn lead_after(&self, own: Duration, lead: Duration, least_time: Timestamp) -> Duration {
        if *self != Self::rules() {
            // Clocks that have come forward again were behind, and must not be followed back.
            own.min(lead)
        } else if least_time.minus(lead) >= EARLIEST_TRUE_TIME {
            // A rule deletes, so it goes by the lowest clocks that may have been right.
            own.max(lead)
        } else {
            own
        }
    }
}

impl ClockHistory {
    /// How far the least time is ahead of the wall clocks. `None` until control has compared them.
    pub fn lead(&self) -> Option<Duration> {
        self.laps.last().map(|lap| lap.lead)
    }

    /// The lead when the wall clocks first showed `time`, or the present one if they never did.
    pub fn lead_at(&self, time: Timestamp) -> Option<Duration> {
        let shows_it = |lap: &&Lap| {
            lap.from <= time.plus(LAP_MARGIN) && lap.until.is_some_and(|until| time <= until)
        };
        self.laps.iter().find(shows_it).map(|lap| lap.lead).or(self.lead())
    }

    /// The lead for a credential that is made now, and ends at `end`.
    pub fn lead_for(&self, end: Timestamp, least_time: Timestamp) -> Duration {
        // Nobody asks for a date in the past, so such a one shows that the wall clocks are right.
        let counts =
            |lap: &&Lap| end <= least_time || end >= lap.from.plus(lap.lead + SETTLES_AFTER);
        self.laps.iter().rfind(counts).map_or(Duration::ZERO, |lap| lap.lead)
    }

    /// The lead over the median of `wall_clocks`, which must be in order, if it has changed.
    pub fn new_lead(&self, least_time: Timestamp, wall_clocks: &[Timestamp]) -> Option<Duration> {
        let lead = least_time.since(*wall_clocks.get(wall_clocks.len() / 2)?);
        let has_changed = self.lead().is_none_or(|old| old.abs_diff(lead) > LEAST_STEP);
        has_changed.then_some(if lead > LEAST_STEP { lead } else { Duration::ZERO })
    }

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

    pub fn note_lead(&mut self, lead: Duration, least_time: Timestamp) {
        let mut lap = Lap { from: least_time.minus(lead), until: None, lead };
        if let Some(undone) = self.laps.iter().position(|earlier| earlier.lead >= lead) {
            lap.from = lap.from.min(self.laps[undone].from);
            self.laps.truncate(undone);
        } else if self.laps.len() == MOST_LAPS {
            self.laps.remove(0);
        }
        if let Some(last) = self.laps.last_mut() {
            last.until.get_or_insert(least_time.minus(last.lead));
        }
        self.laps.push(lap);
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

    const HOUR: Duration = Duration::from_hours(1);

    fn at(hour: u32) -> Timestamp {
        Timestamp(0).plus(HOUR * hour)
    }

    /// Founded at 100 o'clock. At 102 all clocks went back by eight hours.
    fn stepped_back() -> ClockHistory {
        let mut history = ClockHistory::default();
        for (least, wall) in [(100, 100), (102, 94)] {
            history.note_lead(history.new_lead(at(least), &[at(wall); 3]).unwrap(), at(least));
        }
        history
    }

    #[test]
    fn a_time_that_comes_twice_is_judged_as_at_its_first_coming() {
        let leads = [95, 101, 103].map(|hour| stepped_back().lead_at(at(hour)).unwrap());
        assert_eq!(leads, [HOUR * 8, Duration::ZERO, HOUR * 8]);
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

    #[test]
    fn rules_keep_the_highest_lead_of_clocks_that_may_have_been_right() {
        let least_time = EARLIEST_TRUE_TIME.plus(HOUR * 100);
        let after = |it: Credential| {
            [0, 9, 101].map(|hours| it.lead_after(HOUR * 8, HOUR * hours, least_time))
        };
        assert_eq!(after(Credential::rules()), [8, 9, 8].map(|it| HOUR * it));
        assert_eq!(after(Credential::token("rules")), [0, 8, 8].map(|it| HOUR * it));
    }

    #[test]
    fn the_lead_follows_most_clocks() {
        let after = |hours: [u32; 3]| stepped_back().new_lead(at(103), &hours.map(at));
        assert_eq!([[95, 95, 95], [1, 95, 95], [95, 95, 200]].map(after), [None; 3]);
        assert_eq!([[93, 93, 95], [95, 200, 200]].map(after), [10, 0].map(|it| Some(HOUR * it)));
    }

    #[test]
    fn a_step_that_is_undone_leaves_no_lead() {
        let mut history = stepped_back();
        history.note_lead(Duration::ZERO, at(103));
        assert!((90..110).all(|hour| history.lead_at(at(hour)) == Some(Duration::ZERO)));
    }

    #[test]
    fn a_fresh_step_back_lengthens_no_credential_that_was_dated_by_a_right_clock() {
        let soon = at(102).plus(Duration::from_mins(1));
        let leads = [at(95), soon, at(200)].map(|end| stepped_back().lead_for(end, at(102)));
        assert_eq!(leads, [HOUR * 8, Duration::ZERO, HOUR * 8]);
    }
}
