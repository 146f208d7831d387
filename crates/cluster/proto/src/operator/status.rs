//! How the cluster and its jobs stand, and what a job would do.

use keyfall_net::requests;
use keyfall_types::{FormatVersion, JobId, KeyVersion, Timestamp};
use serde::{Deserialize, Serialize};

use super::Blocker;
use crate::control::{ControlResult, SurveyCounts};
use crate::view::Steering;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// The tenant has never had a job.
    Idle,
    Sweeping,
    /// Every disk is clean, and the catalog is confirming every chunk.
    Verifying,
    /// The proof is complete, but no order to destroy is due.
    Proven,
    /// Destroyed; the key nodes are confirming their erasure.
    Erasing,
    /// The last job has its certificate.
    Done,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTenantStatus {
    pub tenant: String,
}

/// The figures are those of the open job, or else of the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantStatus {
    pub tenant: String,
    pub phase: Phase,
    pub job: Option<JobId>,
    pub active_version: KeyVersion,
    pub revoked_versions: Vec<KeyVersion>,
    pub steering: Steering,
    pub rotate_every_s: Option<u64>,
    pub started_at: Option<Timestamp>,
    pub deadline: Option<Timestamp>,
    pub destroy_at: Option<Timestamp>,
    pub bytes_left: u64,
    pub copies_left: u64,
    pub bytes_done: u64,
    pub copies_done: u64,
    pub key_calls: u64,
    /// Of all nodes together.
    pub bytes_per_s: u64,
    /// For the slowest node at its present rate.
    pub seconds_left: Option<u64>,
    pub deadline_at_risk: bool,
    /// On the worst node.
    pub foreground_p99_us: u32,
    pub nodes_clean: u32,
    pub nodes_total: u32,
    /// Every member storage node, the slowest first.
    pub nodes: Vec<NodeSweep>,
    pub blockers: Vec<Blocker>,
    /// The serial of the newest certificate.
    pub certificate: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSweep {
    pub node: String,
    pub clean: bool,
    pub bytes_left: u64,
    pub bytes_done: u64,
    /// Its present rate, or once it is clean its mean since the revocation.
    pub bytes_per_s: u64,
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTenants;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantSummary {
    pub tenant: String,
    pub phase: Phase,
    pub active_version: KeyVersion,
    pub revoked_versions: Vec<KeyVersion>,
    pub paused: bool,
    pub bytes_left: u64,
    pub certificate: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClusterStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub time: Timestamp,
    pub leader: String,
    pub storage_nodes: u32,
    pub storage_nodes_up: u32,
    pub key_nodes: u32,
    pub key_nodes_up: u32,
    pub groups: u32,
    pub groups_moving: u32,
    /// With a member that is down or unfilled.
    pub groups_degraded: u32,
    pub ranges: u32,
    pub tenants: u32,
    /// Jobs that have no certificate yet.
    pub jobs_open: u32,
    pub jobs_past_deadline: u32,
    pub bytes_left: u64,
    pub sweep_bytes_per_s: u64,
    /// On the worst node.
    pub foreground_p99_us: u32,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub format: FormatVersion,
    /// What makes requests fail or holds up a job, or soon will.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub problems: Vec<Blocker>,
}

/// What `Reprotect` would do. Has the catalog count the tenant's data, and changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DryRun {
    pub tenant: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunReport {
    pub tenant: String,
    pub versions: Vec<KeyVersion>,
    pub data: SurveyCounts,
    /// False if some ranges did not answer in time, so `data` is too low.
    pub counted_all: bool,
    /// All copies together.
    pub bytes_to_rewrite: u64,
    pub estimated_seconds: u64,
    /// What the estimate assumes for each node, and whether an earlier job measured it.
    pub node_bytes_per_s: u64,
    pub rate_measured: bool,
    pub blockers: Vec<Blocker>,
}

requests! {
    GetTenantStatus => ControlResult<TenantStatus>, "operator.tenant-status", Background, [Key];
    ListTenants => ControlResult<Vec<TenantSummary>>, "operator.tenants", Background, [Key];
    GetClusterStatus => ControlResult<ClusterStatus>, "operator.status", Background, [Key];
    DryRun => ControlResult<DryRunReport>, "operator.dry-run", Background, [Key];
}
