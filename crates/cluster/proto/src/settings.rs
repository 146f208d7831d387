//! Settings on which the whole cluster agrees.

use std::fmt;
use std::time::Duration;

use keyfall_types::{NodeId, duration};
use serde::{Deserialize, Serialize};

use crate::view::{Code, NodeKind};

/// As good as for ever, and far from what a clock's arithmetic can hold.
const MOST_YEARS: u64 = 10_000;
const SECONDS_PER_YEAR: u64 = 31_557_600;

/// What control starts from. Every founding key voter must be given the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    #[serde(default)]
    pub settings: Settings,
    /// At least one key voter and three storage nodes. More of either may join later.
    pub nodes: Vec<Founder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    pub id: NodeId,
    pub name: String,
    pub kind: NodeKind,
    pub address: String,
    pub zone: String,
}

/// Carried in the view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a node may serve after it asked for its last granted renewal.
    #[serde(with = "duration")]
    pub lease: Duration,
    /// A node that is silent for this long is rebuilt elsewhere, then evicted.
    #[serde(with = "duration")]
    pub evict_after: Duration,
    /// A job should end within this time of its revocation.
    #[serde(with = "duration")]
    pub job_deadline: Duration,
    /// How long deleted chunks stay, so that running downloads finish (rule 6).
    #[serde(with = "duration")]
    pub delete_grace: Duration,
    /// How often the members of a group compare their copies.
    #[serde(with = "duration")]
    pub compare_every: Duration,
    /// How often a node reads all its copies, and asks the catalog which of them are garbage.
    #[serde(with = "duration")]
    pub scrub_every: Duration,
    /// A range splits when it holds more bytes of metadata than this.
    pub range_split_bytes: u64,
    /// Restarted voters believe their own logs once an absent voter has been silent for a lease.
    ///
    /// With it, a power cut that a minority of voters does not survive ends in seconds, with no
    /// `keyfall node abandon`. It is off because a disk that forgot synced writes looks just like
    /// one that did not, so a timer could then undo an acknowledged write or order. Turn it on if
    /// every disk keeps what it has synced through a power cut, and none is ever put back from a
    /// snapshot. See `journal/abandoning-nodes.md`.
    #[serde(with = "keyfall_types::since_v5")]
    pub trust_syncs: bool,
    #[serde(with = "keyfall_types::since_v5")]
    pub access_log_keep: AccessLogKeep,
    #[serde(with = "keyfall_types::since_v5")]
    pub access_log_bytes: AccessLogBytes,
    /// How new large chunks are stored. A stored chunk keeps its code.
    ///
    /// JSON and TOML leave `copies` out, since the release of format 6 refuses an unknown setting.
    #[serde(with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub code: Code,
}

/// How long the access log is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AccessLogKeep(#[serde(with = "duration")] pub Duration);

/// How much of each storage node's disk the access log may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AccessLogBytes(pub u64);

impl Default for AccessLogKeep {
    fn default() -> Self {
        Self(Duration::from_hours(90 * 24))
    }
}

impl Default for AccessLogBytes {
    fn default() -> Self {
        Self(256 << 30)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            lease: Duration::from_secs(5),
            evict_after: Duration::from_mins(10),
            job_deadline: Duration::from_hours(6),
            delete_grace: Duration::from_mins(10),
            compare_every: Duration::from_secs(30),
            scrub_every: Duration::from_hours(7 * 24),
            range_split_bytes: 1 << 30,
            trust_syncs: false,
            access_log_keep: AccessLogKeep::default(),
            access_log_bytes: AccessLogBytes::default(),
            code: Code::Copies,
        }
    }
}

impl Settings {
    /// For values that an operator gives.
    pub fn check(&self) -> Result<(), String> {
        self.check_logged()?;
        let times = [
            ("lease", self.lease),
            ("evict_after", self.evict_after),
            ("job_deadline", self.job_deadline),
            ("delete_grace", self.delete_grace),
            ("compare_every", self.compare_every),
            ("scrub_every", self.scrub_every),
        ];
        refuse_zeroes([
            ("job_deadline", self.job_deadline.is_zero()),
            ("delete_grace", self.delete_grace.is_zero()),
            ("access_log_keep", self.access_log_keep.0.is_zero()),
            ("access_log_bytes", self.access_log_bytes.0 == 0),
        ])?;
        match times.iter().find(|(_, time)| time.as_secs() > MOST_YEARS * SECONDS_PER_YEAR) {
            Some((name, _)) => Err(format!("`{name}` can be at most {MOST_YEARS} years")),
            None => Ok(()),
        }
    }

    /// For a change in control's log. Every release must apply that alike, so this never grows.
    pub fn check_logged(&self) -> Result<(), String> {
        refuse_zeroes([
            ("evict_after", self.evict_after.is_zero()),
            ("compare_every", self.compare_every.is_zero()),
            ("scrub_every", self.scrub_every.is_zero()),
            ("range_split_bytes", self.range_split_bytes == 0),
        ])
    }

    #[must_use]
    pub fn with(&self, change: &SettingsChange) -> Self {
        Self {
            evict_after: change.evict_after.unwrap_or(self.evict_after),
            job_deadline: change.job_deadline.unwrap_or(self.job_deadline),
            delete_grace: change.delete_grace.unwrap_or(self.delete_grace),
            compare_every: change.compare_every.unwrap_or(self.compare_every),
            scrub_every: change.scrub_every.unwrap_or(self.scrub_every),
            range_split_bytes: change.range_split_bytes.unwrap_or(self.range_split_bytes),
            trust_syncs: change.trust_syncs.unwrap_or(self.trust_syncs),
            access_log_keep: change.access_log_keep.unwrap_or(self.access_log_keep),
            access_log_bytes: change.access_log_bytes.unwrap_or(self.access_log_bytes),
            code: change.code.unwrap_or(self.code),
            ..self.clone()
        }
    }
}

/// Zero would mean "all the time" to one who meant "never".
fn refuse_zeroes<const N: usize>(zeroes: [(&str, bool); N]) -> Result<(), String> {
    match zeroes.into_iter().find(|(_, is_zero)| *is_zero) {
        Some((name, _)) => Err(format!("0 does not turn `{name}` off; give more")),
        None => Ok(()),
    }
}

/// New values for a running cluster. Not `lease`: control would miscount those that it has granted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SettingsChange {
    #[serde(with = "duration::optional")]
    pub evict_after: Option<Duration>,
    #[serde(with = "duration::optional")]
    pub job_deadline: Option<Duration>,
    #[serde(with = "duration::optional")]
    pub delete_grace: Option<Duration>,
    #[serde(with = "duration::optional")]
    pub compare_every: Option<Duration>,
    #[serde(with = "duration::optional")]
    pub scrub_every: Option<Duration>,
    pub range_split_bytes: Option<u64>,
    #[serde(with = "keyfall_types::since_v5")]
    pub trust_syncs: Option<bool>,
    #[serde(with = "keyfall_types::since_v5")]
    pub access_log_keep: Option<AccessLogKeep>,
    #[serde(with = "keyfall_types::since_v5")]
    pub access_log_bytes: Option<AccessLogBytes>,
    #[serde(with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub code: Option<Code>,
}

impl fmt::Display for SettingsChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let times = [
            ("evict_after", self.evict_after),
            ("job_deadline", self.job_deadline),
            ("delete_grace", self.delete_grace),
            ("compare_every", self.compare_every),
            ("scrub_every", self.scrub_every),
        ];
        let times = times.iter().filter_map(|(name, time)| Some(format!("{name}={:?}", (*time)?)));
        let size = self.range_split_bytes.map(|bytes| format!("range_split_bytes={bytes}"));
        let trust = self.trust_syncs.map(|trusts| format!("trust_syncs={trusts}"));
        let keep = self.access_log_keep.map(|time| format!("access_log_keep={:?}", time.0));
        let log = keep
            .into_iter()
            .chain(self.access_log_bytes.map(|it| format!("access_log_bytes={}", it.0)));
        let code = self.code.map(|code| format!("code={code}"));
        let all = times.chain(size).chain(trust).chain(log).chain(code);
        f.write_str(&all.collect::<Vec<_>>().join(" "))
    }
}
