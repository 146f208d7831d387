//! The life of a tenant's key, and steering its sweep.

use keyfall_net::requests;
use keyfall_types::{JobId, KeyVersion, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Names, Order, Tenants};
use crate::control::ControlResult;
use crate::view::KeyState;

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
    #[serde(default, with = "keyfall_types::since_v2")]
    pub revoked_by: Option<String>,
    /// All copies together, on the disks that answered. `None` unless it was asked for.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub bytes: Option<u64>,
    /// The member disks that did not answer, and which `bytes` therefore lacks.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub disks_unknown: u32,
    /// A routine job revoked it, and nobody has reported it as leaked.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub routine: bool,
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
/// Without `again`, a tenant that has an open job is left as it is, and reported as `attached`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reprotect {
    pub order: Order,
    pub tenants: Tenants,
    pub again: bool,
}

/// Revokes those of `versions` that are retired, and has the cluster destroy them on proof. A tenant
/// that has an open job is left as it is, and reported as `attached`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PruneKeys {
    pub order: Order,
    pub tenant: String,
    pub versions: Vec<KeyVersion>,
}

/// As [`Reprotect`] without `again`, but for a job that answers no leak.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rekey {
    pub order: Order,
    pub tenants: Tenants,
}

/// Asks a disk for the size of its files under each of the tenant's versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBytesByVersion(pub TenantId);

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
    /// True if this order made no new version, and so revoked nothing.
    pub attached: bool,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub tenant_id: Option<TenantId>,
    /// The sweep rewrites nothing until the operator brings the new key into a backup.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub needs_backup: bool,
    /// The open job answers no leak.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub routine: bool,
}

impl KeyChange {
    /// From format 6, no later tenant takes this name over.
    pub fn lasting_name(&self) -> String {
        let lasting = self.tenant_id.map(|id| Names::once_taken(&self.tenant, id));
        lasting.unwrap_or_else(|| self.tenant.clone())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destruction {
    /// Or else `ControlError::Blocked`.
    Now,
    /// On proof, but not before this time.
    At(Timestamp),
    /// Takes back `At`, or a reprotection's order.
    Cancel,
    /// As `At(until)`, from a caller that has said what its own clock read.
    #[serde(with = "keyfall_types::only_v4")]
    After(Wait),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub from: Timestamp,
    pub until: Timestamp,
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
    /// Ends the open job's wait for a backup of its new key.
    #[serde(with = "keyfall_types::only_v7")]
    WithoutBackup(()),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SteerSweep {
    pub order: Order,
    pub tenants: Tenants,
    pub steer: Steer,
}

requests! {
    ListKeys => ControlResult<Vec<KeyInfo>>, "operator.keys", Background, [Key];
    RotateKeys => ControlResult<Vec<KeyChange>>, "operator.rotate", Background, [Key];
    ScheduleRotation => ControlResult<()>, "operator.schedule-rotation", Background, [Key];
    RevokeKeys => ControlResult<Vec<KeyChange>>, "operator.revoke", Background, [Key];
    Reprotect => ControlResult<Vec<KeyChange>>, "operator.reprotect", Background, [Key];
    PruneKeys => ControlResult<Vec<KeyChange>>, "operator.prune", Background, [Key];
    DestroyKeys => ControlResult<Vec<KeyInfo>>, "operator.destroy", Background, [Key];
    SteerSweep => ControlResult<()>, "operator.steer", Background, [Key];
    Rekey => ControlResult<Vec<KeyChange>>, "operator.rekey", Background, [Key];
    GetBytesByVersion => Vec<(KeyVersion, u64)>, "store.bytes-by-version", Background, [Key];
}
