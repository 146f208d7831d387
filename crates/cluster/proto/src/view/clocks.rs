//! How the wall clocks stand to the least time, which the steady clock gives.
//!
//! The least time starts from a wall clock. So if all wall clocks later fall behind it, either they
//! have gone wrong, or they were wrong at the founding and have been corrected. Nothing can tell
//! which. So each credential is judged as the clocks stood when it was made: no step back revives an
//! old one, and no old error shortens a new one.

mod steps;

use std::time::Duration;

use keyfall_types::{FormatVersion, JobId, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::steps::ClockStep;
use super::ClusterView;

/// A smaller change of the lead may be only the delay of a message.
const LEAST_STEP: Duration = Duration::from_secs(1);
/// A step back that has lasted this long is taken for a correction.
const SETTLES_AFTER: Duration = Duration::from_mins(15);
/// Control notes a lap a moment after it has begun, and a client's clock may be a little behind.
const LAP_MARGIN: Duration = Duration::from_secs(10);
const MOST_LAPS: usize = 16;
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
    /// The stamp of the latest revocation.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub least_stamp: Timestamp,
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
    /// What lifecycle rules take off the least time.
    pub fn lead_of_rules(&self) -> Duration {
        self.credential_leads.get(&Credential::rules()).copied().unwrap_or_default()
    }

    /// How late that makes them if the wall clocks are right now, and were behind before.
    pub fn delay_of_rules(&self) -> Duration {
        self.clocks.lead().map_or(Duration::ZERO, |lead| self.lead_of_rules().saturating_sub(lead))
    }

    /// What puts a request and a leak in order, whatever the wall clocks do. `None` before format 8.
    ///
    /// A node's reading of the `steady` clock is a little old, and a restore can set that clock back.
    /// But no node serves without the view of the latest revocation, so no later stamp is below its.
    pub fn stamp(&self, steady: Timestamp) -> Option<Timestamp> {
        (self.format >= FormatVersion::V8).then(|| steady.max(self.clocks.least_stamp))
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
