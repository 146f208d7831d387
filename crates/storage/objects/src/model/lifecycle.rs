//! Lifecycle rules: what a bucket's owner wants removed, and when.

use std::time::Duration;

use keyfall_types::{Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use crate::{Commit, Pairs};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    /// Empty if the bucket has none.
    pub rules: Vec<Rule>,
    /// The length of the rules' days, which only tests shorten.
    pub day: Duration,
    /// The bucket's epoch at which they were set. The home fills it in.
    pub epoch: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub id: String,
    pub is_enabled: bool,
    pub filter: Filter,
    pub current: Option<Expiration>,
    /// Whether to remove a delete marker that is its key's only version. `None` if it was not said.
    pub lone_markers: Option<bool>,
    pub noncurrent: Option<NoncurrentExpiration>,
    pub upload_days: Option<u32>,
}

/// A version must meet all of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub prefix: String,
    pub tags: Pairs,
    pub larger_than: Option<u64>,
    pub smaller_than: Option<u64>,
    /// It was given in S3's older form, as a prefix alone, and is given back so.
    pub is_bare_prefix: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiration {
    Days(u32),
    Date(Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoncurrentExpiration {
    /// Since the next version was written.
    pub days: u32,
    /// So many of the newest noncurrent objects stay, whatever their age.
    pub kept: u32,
}

/// Removes `target` if `rule` has it due when this is applied, and the bucket still has that rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    pub target: Expiring,
    pub rule: Rule,
    /// These two are the [`Lifecycle`]'s.
    pub day: Duration,
    pub epoch: u64,
    /// A time that has surely come, whatever any wall clock says.
    pub least_time: Timestamp,
    pub commit: Commit,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub aging: Aging,
}

/// How the steady clock checks a period of days.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aging {
    /// As before format 6: it counts whole days, from the date if no reading was kept.
    #[default]
    WholeDays,
    /// It also waits for the midnight that ends the period. What was written here with no reading
    /// counts from `upgraded_at`, and until that is known is never due.
    ToMidnight { upgraded_at: Option<Timestamp> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiring {
    Version {
        id: VersionId,
        /// The null id passes to whatever overwrites its version.
        modified: Timestamp,
        /// A newer version, which shows for how long this one has been noncurrent.
        successor: Option<VersionId>,
    },
    Upload(UploadId),
}

impl Filter {
    pub fn matches(&self, key: &str, size: u64, tags: &Pairs) -> bool {
        key.starts_with(&self.prefix)
            && self.tags.iter().all(|tag| tags.contains(tag))
            && self.larger_than.is_none_or(|bound| size > bound)
            && self.smaller_than.is_none_or(|bound| size < bound)
    }
}

impl Expiration {
    /// As in S3, a period ends at the next midnight, UTC.
    pub fn date(self, modified: Timestamp, day: Duration) -> Timestamp {
        match self {
            Self::Date(date) => date,
            Self::Days(days) => {
                let day_ms = (day.as_millis() as u64).max(1);
                Timestamp((modified.0.div_ceil(day_ms) + u64::from(days)).saturating_mul(day_ms))
            }
        }
    }
}

impl Lifecycle {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        keyfall_types::to_marked(self).len() + size_of_val(&self.rules[..])
    }

    /// When a current object is first due, and by which rule.
    pub fn expiration_of(
        &self,
        key: &str,
        size: u64,
        tags: &Pairs,
        modified: Timestamp,
    ) -> Option<(Timestamp, &str)> {
        let rules =
            self.rules.iter().filter(|it| it.is_enabled && it.filter.matches(key, size, tags));
        rules.filter_map(|rule| Some((rule.current?.date(modified, self.day), &*rule.id))).min()
    }
}
