//! Object Lock: what keeps a version from being deleted (rule 8).

use std::time::Duration;

use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Clock, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionMode {
    Governance,
    Compliance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub mode: RetentionMode,
    pub until: Timestamp,
    /// The same moment on the steady clock, which lags by the time that control has been down.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub steady_until: Option<Timestamp>,
}

impl Retention {
    /// `clock.now` must be a time that the client agrees with.
    pub fn new(mode: RetentionMode, until: Timestamp, clock: Clock) -> Self {
        let steady_until = clock.steady.map(|steady| steady.plus(until.since(clock.now)));
        Self { mode, until, steady_until }
    }

    fn steady_end(self) -> Timestamp {
        self.steady_until.unwrap_or(self.until)
    }

    /// How long it binds yet, if no clock jumps.
    pub fn time_left(self, clock: Clock) -> Duration {
        let steady = clock.steady.map(|steady| self.steady_end().since(steady));
        self.until.since(clock.retention_now).max(steady.unwrap_or_default())
    }

    /// Both clocks must have passed it. Only format 1's retention may end with no steady clock.
    fn has_ended(self, clock: Clock) -> bool {
        let steady = clock.steady.map(|steady| steady >= self.steady_end());
        clock.retention_now >= self.until && steady.unwrap_or(self.steady_until.is_none())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Period {
    Days(u32),
    Years(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultRetention {
    pub mode: RetentionMode,
    pub period: Period,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    /// `None` if a hold was never set or lifted.
    pub legal_hold: Option<bool>,
    pub retention: Option<Retention>,
}

impl DefaultRetention {
    pub fn length(self) -> Duration {
        let days = match self.period {
            Period::Days(days) => u64::from(days),
            // Never fewer days than those years have.
            Period::Years(years) => u64::from(years) * 365 + u64::from(years.div_ceil(4)),
        };
        Duration::from_hours(days * 24)
    }

    pub(crate) fn starting(self, clock: Clock) -> Retention {
        Retention::new(self.mode, clock.now.plus(self.length()), clock)
    }
}

impl Lock {
    fn binding_retention(self, clock: Clock, bypass_governance: bool) -> Option<Retention> {
        self.retention
            .filter(|kept| !kept.has_ended(clock))
            .filter(|kept| kept.mode == RetentionMode::Compliance || !bypass_governance)
    }

    pub fn protects(self, clock: Clock, bypass_governance: bool) -> bool {
        self.legal_hold == Some(true) || self.binding_retention(clock, bypass_governance).is_some()
    }

    /// The retention, unless `heeds_hold` and a hold binds too.
    pub fn sole_obstacle(self, heeds_hold: bool) -> Option<Retention> {
        self.retention.filter(|_| !heeds_hold || self.legal_hold != Some(true))
    }

    /// Retention that binds may only be extended, in the same mode.
    pub(crate) fn retain(
        &mut self,
        mut new: Option<Retention>,
        clock: Clock,
        bypass_governance: bool,
    ) -> Result<(), Refusal> {
        if let Some(old) = self.binding_retention(clock, bypass_governance) {
            let longer = new.as_mut().filter(|new| new.mode == old.mode && new.until >= old.until);
            let longer = longer.ok_or(Refusal::Locked)?;
            if longer.steady_until.or(old.steady_until).is_some() {
                longer.steady_until = Some(longer.steady_end().max(old.steady_end()));
            }
        }
        self.retention = new;
        Ok(())
    }
}
