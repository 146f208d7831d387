//! What the admin API asks of control, through `Member::call_control`. Replies are also its JSON.
//!
//! Every call that changes something carries an [`Order`], is audited, and is safe to retry.

use keyfall_net::requests;
use keyfall_types::{JobId, KeyVersion, NodeId, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use crate::audit::ChainHead;
use crate::certificate::Certificate;
use crate::control::{ControlResult, SurveyCounts};
use crate::view::{KeyState, NodeKind, Rights, Steering};

/// The most tenants that one call may name.
pub const MAX_TENANTS_PER_CALL: usize = 10_000;

/// Who asked. The id tells a retry from a second order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub actor: String,
    pub id: u64,
}

impl Order {
    pub fn by(actor: impl Into<String>) -> Self {
        Self { actor: actor.into(), id: rand::random() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenants {
    All,
    /// If any is unknown, nothing is done.
    Named(Vec<String>),
}

impl Tenants {
    pub fn one(name: impl Into<String>) -> Self {
        Self::Named(vec![name.into()])
    }
}

/// Something that stands in the way of a destruction or an eviction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocker {
    /// `node-down`, `sweeping`, `paused`, `node-trouble`, `no-good-copy`, `surveying`,
    /// `too-few-copies`, `key-not-spread`, `too-few-nodes` or `data-at-risk`.
    pub kind: String,
    pub node: Option<String>,
    /// `bucket/key`.
    pub object: Option<String>,
    /// What to do, with the command that does it.
    pub advice: String,
}

/// Gives each new tenant a key and an access key with every right. Existing ones stay as they are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateTenants {
    pub order: Order,
    pub names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreatedTenant {
    pub tenant: String,
    /// False if the tenant existed before this order.
    pub created: bool,
    /// Its oldest access key. `None` if all have been revoked.
    pub access_key: Option<String>,
    /// One at which the access key exists, for asking the key service for its secret.
    pub revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddAccessKey {
    pub order: Order,
    pub tenant: String,
    pub rights: Rights,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKeyInfo {
    pub access_key: String,
    pub rights: Rights,
    pub created_at: Timestamp,
    /// As in [`CreatedTenant`].
    pub revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAccessKeys {
    pub tenant: String,
}

/// Returns once no node with a lease accepts the key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeAccessKey {
    pub order: Order,
    pub tenant: String,
    pub access_key: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListKeys {
    pub tenant: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    pub version: KeyVersion,
    pub state: KeyState,
    pub fingerprint: String,
    pub created_at: Timestamp,
    pub revoked_at: Option<Timestamp>,
    /// From this time on, it is destroyed as soon as the proof is complete.
    pub destroy_at: Option<Timestamp>,
    pub destroyed_at: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotateKeys {
    pub order: Order,
    pub tenants: Tenants,
}

/// Rotates whenever the active version is this old. `None` ends that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduleRotation {
    pub order: Order,
    pub tenants: Tenants,
    pub every_s: Option<u64>,
}

/// Returns once the fence holds. Versions that are revoked or destroyed already are no error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeKeys {
    pub order: Order,
    pub tenants: Tenants,
    /// Empty for every version so far.
    pub versions: Vec<KeyVersion>,
}

/// Revokes every version, and has the cluster destroy them on proof. Returns once the fence holds.
/// Without `again`, it attaches to a job that has done the same, whether running or finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reprotect {
    pub order: Order,
    pub tenants: Tenants,
    pub again: bool,
}

/// What a rotation or a revocation did for one tenant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    pub tenant: String,
    pub active_version: KeyVersion,
    /// The versions that the open job covers.
    pub revoked_versions: Vec<KeyVersion>,
    /// Those of them that a complete proof will not destroy: they wait for an order or a time.
    pub kept_versions: Vec<KeyVersion>,
    /// The open job, or else the last.
    pub job: Option<JobId>,
    /// True if this order made no new version, as when it attached to an earlier job.
    pub attached: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destruction {
    /// Or else `ControlError::Blocked`. Repeat the call to wait for the proof.
    Now,
    /// On proof, but not before this time.
    At(Timestamp),
    /// Takes back `At`, or a reprotection's order.
    Cancel,
}

/// Replies with all of the tenant's versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DestroyKeys {
    pub order: Order,
    pub tenant: String,
    /// Empty for every revoked version.
    pub versions: Vec<KeyVersion>,
    pub when: Destruction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Steer {
    Pause,
    Resume,
    /// Bytes a second on each node. `None` lifts the limit.
    Limit(Option<u64>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SteerSweep {
    pub order: Order,
    pub tenants: Tenants,
    pub steer: Steer,
}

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

/// Waits a few seconds for one that is about to be issued.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCertificate {
    pub tenant: String,
    /// `None` for the newest.
    pub serial: Option<u64>,
}

/// Newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCertificates {
    pub tenants: Tenants,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateSummary {
    pub serial: u64,
    pub tenant: String,
    pub versions: Vec<KeyVersion>,
    pub destroyed_at: Timestamp,
    pub disks_outstanding: u32,
}

/// The audit chains' heads that certificates name: the furthest for each chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifiedHeads;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNodes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    Member,
    Draining,
    /// Holds nothing any more. It is evicted as soon as it stops.
    Drained,
    Evicting,
    Evicted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    pub kind: NodeKind,
    pub address: String,
    pub zone: String,
    pub state: NodeState,
    pub up: bool,
    /// Up, with nothing left to refill or move. When all are, the cluster can lose another disk.
    pub settled: bool,
    /// As far as the present leader knows.
    pub silent_s: u64,
    pub incarnation: u32,
    pub groups: u32,
    pub groups_unfilled: u32,
    pub ranges: u32,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub foreground_p99_us: u32,
    pub sweep_bytes_per_s: u64,
    /// What holds up its drain or eviction.
    pub blockers: Vec<Blocker>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeChange {
    /// Moves everything off a running node.
    Drain,
    /// Rebuilds its data elsewhere, and then goes on without it.
    Evict,
    /// Takes back a drain, or an eviction that has not finished.
    Resume,
}

/// Returns once the change has begun, or `ControlError::Blocked`. `ListNodes` shows the rest.
/// There is no call to add a node: one with a new certificate joins by starting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNode {
    pub order: Order,
    pub node: String,
    pub change: NodeChange,
}

/// The audited override of rule 11 for a storage node's ranges. Replies with how many waited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OverrideRecovery {
    pub order: Order,
    pub node: String,
}

/// Sent straight to a node, whose waiting Raft replicas then vote at once. Replies with how many
/// waited. A key node audits it as soon as control works again, since it cannot before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipRecovery {
    pub order: Order,
}

/// Control's whole state, encoded for a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackUpControl;

requests! {
    BackUpControl => ControlResult<bytes::Bytes>, "operator.back-up", Background, [Key];
    CreateTenants => ControlResult<Vec<CreatedTenant>>, "operator.create-tenants", Background, [Key];
    AddAccessKey => ControlResult<AccessKeyInfo>, "operator.add-access-key", Background, [Key];
    ListAccessKeys => ControlResult<Vec<AccessKeyInfo>>, "operator.access-keys", Background, [Key];
    RevokeAccessKey => ControlResult<()>, "operator.revoke-access-key", Background, [Key];
    ListKeys => ControlResult<Vec<KeyInfo>>, "operator.keys", Background, [Key];
    RotateKeys => ControlResult<Vec<KeyChange>>, "operator.rotate", Background, [Key];
    ScheduleRotation => ControlResult<()>, "operator.schedule-rotation", Background, [Key];
    RevokeKeys => ControlResult<Vec<KeyChange>>, "operator.revoke", Background, [Key];
    Reprotect => ControlResult<Vec<KeyChange>>, "operator.reprotect", Background, [Key];
    DestroyKeys => ControlResult<Vec<KeyInfo>>, "operator.destroy", Background, [Key];
    SteerSweep => ControlResult<()>, "operator.steer", Background, [Key];
    GetTenantStatus => ControlResult<TenantStatus>, "operator.tenant-status", Background, [Key];
    ListTenants => ControlResult<Vec<TenantSummary>>, "operator.tenants", Background, [Key];
    GetClusterStatus => ControlResult<ClusterStatus>, "operator.status", Background, [Key];
    DryRun => ControlResult<DryRunReport>, "operator.dry-run", Background, [Key];
    GetCertificate => ControlResult<Certificate>, "operator.certificate", Background, [Key];
    ListCertificates => ControlResult<Vec<CertificateSummary>>, "operator.certificates", Background, [Key];
    CertifiedHeads => ControlResult<Vec<ChainHead>>, "operator.certified-heads", Background, [Key];
    ListNodes => ControlResult<Vec<NodeInfo>>, "operator.nodes", Background, [Key];
    ChangeNode => ControlResult<NodeInfo>, "operator.change-node", Background, [Key];
    OverrideRecovery => ControlResult<u32>, "operator.override-recovery", Background, [Key];
    SkipRecovery => u32, "operator.skip-recovery", Background, [Key];
}
