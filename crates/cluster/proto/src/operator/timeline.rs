//! How fast a job has swept, and what clients have waited meanwhile.

use std::time::Duration;

use keyfall_net::requests;
use keyfall_types::{JobId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::control::ControlResult;

/// p99 is judged over so long.
pub const P99_WINDOW: Duration = Duration::from_secs(10);

/// Ten seconds of a job, or several such samples that were merged to save space.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub from: Timestamp,
    pub until: Timestamp,
    /// Less than the time between those two if there was a gap between merged samples.
    pub measured_ms: u64,
    /// What all nodes rewrote for this job.
    pub bytes: u64,
    /// Of all tenants' clients, in the sample's worst ten seconds. `None` if there was no such request.
    pub read_p99_us: Option<u32>,
    pub write_p99_us: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorstWindow {
    pub p99_us: u32,
    pub until: Timestamp,
}

/// What clients have waited from a job's revocation to its proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobLatency {
    pub worst_read: Option<WorstWindow>,
    pub worst_write: Option<WorstWindow>,
    pub measured_s: u64,
    /// Of those, the time in which either p99 was over its target.
    pub over_target_s: u64,
    /// The time for which the cluster has no figure, as around a change of control's leader.
    pub unmeasured_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTimeline {
    pub tenant: String,
}

/// Of the open job, or else of the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobTimeline {
    pub job: Option<JobId>,
    pub from: Option<Timestamp>,
    /// The time of its proof, or else the present.
    pub until: Option<Timestamp>,
    pub latency: JobLatency,
    /// The oldest comes first.
    pub samples: Vec<Sample>,
}

requests! {
    GetTimeline => ControlResult<JobTimeline>, "operator.timeline", Background, [Key];
}
