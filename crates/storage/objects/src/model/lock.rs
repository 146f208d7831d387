//! Object Lock: what keeps a version from being deleted (rule 8).

use std::time::Duration;

use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionMode {
    Governance,
    Compliance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub mode: RetentionMode,
    pub until: Timestamp,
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
    pub(crate) fn starting(self, start: Timestamp) -> Retention {
        let days = match self.period {
            Period::Days(days) => u64::from(days),
            // Never fewer days than those years have.
            Period::Years(years) => u64::from(years) * 365 + u64::from(years.div_ceil(4)),
        };
        Retention { mode: self.mode, until: start.plus(Duration::from_hours(days * 24)) }
    }
}

impl Lock {
    fn binding_retention(self, now: Timestamp, bypass_governance: bool) -> Option<Retention> {
        self.retention
            .filter(|kept| now < kept.until)
            .filter(|kept| kept.mode == RetentionMode::Compliance || !bypass_governance)
    }

    pub fn protects(self, now: Timestamp, bypass_governance: bool) -> bool {
        self.legal_hold == Some(true) || self.binding_retention(now, bypass_governance).is_some()
    }

    /// Retention that binds may only be extended, in the same mode.
    pub(crate) fn allows(self, new: Option<Retention>, now: Timestamp, bypass: bool) -> bool {
        self.binding_retention(now, bypass)
            .is_none_or(|old| new.is_some_and(|new| new.mode == old.mode && new.until >= old.until))
    }
}
