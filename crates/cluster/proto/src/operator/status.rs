//! How the cluster and its jobs stand, and what a job would do.

use keyfall_net::requests;
use keyfall_types::{FormatVersion, JobId, KeyVersion, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::Blocker;
use crate::control::{ControlResult, SurveyCounts};
use crate::view::{Code, Deletion, Steering};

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
    /// Until the last node has swept its copies or handed them over. The proof follows.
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
    /// Nodes that have not said how much they have left, which the figures therefore lack.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub nodes_unknown: u32,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub deletion: Option<Deletion>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub latency: super::JobLatency,
    /// A name that no later tenant takes over.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub lasting_name: Option<String>,
    /// The open job has a deadline of its own, and goes before others.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub urgent: bool,
    /// The open job answers no leak, and yields to others.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub routine: bool,
    /// A standing order keeps every version younger than this.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub rekey_after_s: Option<u64>,
    /// Every S3 request of the tenant is refused.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub suspended: bool,
    /// No new retention may be longer.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub max_retention_s: Option<u64>,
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
    /// It has not said how much it has left.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub unknown: bool,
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
    /// Nodes that are down, and never said how much they have left.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub nodes_unknown: u32,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub deletion: Option<Deletion>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub tenant_id: Option<TenantId>,
    /// Every S3 request of the tenant is refused.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub suspended: bool,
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
    /// What harms nothing now, but would if every key node were lost.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub warnings: Vec<Blocker>,
    /// These two are of all nodes' clients together, in the last ten seconds.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub read_p99_us: u32,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub write_p99_us: u32,
    /// The longest for which a node with clients has lately stood still. The p99s leave that out.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub stall_us: u32,
    #[serde(default, with = "keyfall_types::since_v7")]
    pub coding: CodingStatus,
}

/// How large chunks are stored. The counts are of the running gateways, since each started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodingStatus {
    /// The setting.
    pub code: Code,
    /// That, or copies until the cluster has been large enough for it.
    pub in_use: Code,
    pub chunks_coded: u64,
    /// They got three copies, since no coded group had enough members that answered in time.
    pub chunks_fell_back: u64,
}

/// Replies with a warning if a restore could undo an order that was given before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindUnstoredOrders {
    /// The id of the last order that matters, if later ones do not.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub up_to: Option<u64>,
}

/// What `Reprotect` would do. Has the catalog count the tenant's data, and changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DryRun {
    pub tenant: String,
    /// The tenant that the caller's token is limited to.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub reader: Option<keyfall_types::TenantId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DryRunReport {
    pub tenant: String,
    pub versions: Vec<KeyVersion>,
    pub data: SurveyCounts,
    /// False if some ranges did not answer in time, so `data` is too low.
    pub counted_all: bool,
    /// All copies together, also those of deleted data that awaits collection.
    pub bytes_to_rewrite: u64,
    pub estimated_seconds: u64,
    /// What the estimate assumes for each node, and whether an earlier job measured it.
    pub node_bytes_per_s: u64,
    pub rate_measured: bool,
    pub blockers: Vec<Blocker>,
    /// The part of `bytes_to_rewrite` that no object refers to.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub bytes_deleted: u64,
    /// The storage nodes that said what they hold.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub nodes: Vec<NodeEstimate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEstimate {
    pub node: String,
    pub holdings: Holdings,
    pub milliseconds: u64,
}

/// Asks a storage node what it has of a tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHoldings(pub TenantId);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub bytes: u64,
    pub copies: u64,
    /// The most that a sweep of them has on the disk twice.
    pub free_bytes_needed: u64,
    pub free_bytes: u64,
}

requests! {
    GetHoldings => Holdings, "custodian.holdings", Background, [Key];
    GetTenantStatus => ControlResult<TenantStatus>, "operator.tenant-status", Background, [Key];
    ListTenants => ControlResult<Vec<TenantSummary>>, "operator.tenants", Background, [Key];
    GetClusterStatus => ControlResult<ClusterStatus>, "operator.status", Background, [Key];
    FindUnstoredOrders => ControlResult<Option<Blocker>>, "operator.unstored-orders", Background, [Key];
    DryRun => ControlResult<DryRunReport>, "operator.dry-run", Background, [Key];
}
