//! Tenants and their access keys.

use std::time::Duration;

use keyfall_net::requests;
use keyfall_types::{Revision, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Order, Tenants};
use crate::control::ControlResult;
use crate::view::Rights;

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
    /// It may have been used for up to twice [`NOTE_KEY_USE_EVERY`] after this.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub last_used_at: Option<Timestamp>,
    /// Control was restored then, or a gateway failed, so a use after `last_used_at` may be lost.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub uses_unknown_until: Option<Timestamp>,
    /// The key that replaces it.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub successor: Option<String>,
    /// The end of the overlap with that key.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub ends_at: Option<Timestamp>,
}

/// Gives a successor to each access key that has none. It never lengthens an overlap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotateAccessKeys {
    pub order: Order,
    pub tenants: Tenants,
    pub overlap: Duration,
    pub is_for_tenant: bool,
}

/// Replies with the successors whose secrets the order's token may see, and audits that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowSuccessors {
    pub order: Order,
    pub tenants: Tenants,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor<Key = String> {
    pub tenant: String,
    pub replaces: String,
    pub access_key: Key,
    pub label: Option<String>,
    /// The end of the overlap.
    pub ends_at: Timestamp,
    /// Whether the key that it replaces still works, and a client has used that since the rotation.
    pub in_use: bool,
    /// The latest known use of that key.
    pub last_used_at: Option<Timestamp>,
    /// As in [`CreatedTenant`].
    pub revision: Revision,
}

/// An access key that a rotation ends. An import's key has no successor, and another's may be revoked.
pub type Overlap = Successor<Option<String>>;

/// Replies with the rotated access keys that still work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListOverlaps(pub Tenants);

/// Each note of a key's use takes a commit, so they are rare.
pub const NOTE_KEY_USE_EVERY: Duration = Duration::from_mins(30);
/// The operator watches the keys that are being replaced, to see whose clients have yet to change.
const NOTE_USE_IN_OVERLAP_EVERY: Duration = Duration::from_mins(1);

impl crate::view::ClusterView {
    /// How long a note of this key's use stands for later ones.
    pub fn note_use_every(&self, access_key: &str) -> Duration {
        self.succession_of(access_key).map_or(NOTE_KEY_USE_EVERY, |_| NOTE_USE_IN_OVERLAP_EVERY)
    }
}

/// A gateway has accepted signatures of these access keys just now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteKeyUses(pub Vec<String>);

/// A gateway is about to change a bucket's Object Lock configuration, and may once this is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLockChange {
    pub tenant: keyfall_types::TenantId,
    pub access_key: String,
    /// It tells the bucket, whose name stays out of the audit.
    pub bucket_created: Timestamp,
    pub default_retention: String,
    /// It leads to the access log's record, since several buckets may have that date.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub request_id: Option<String>,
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

/// Returns once every node has the change, or has lost its lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeTenants {
    pub order: Order,
    pub tenants: Tenants,
    pub change: TenantChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TenantChange {
    /// `None` ends the standing order.
    RekeyAfter(Option<Duration>),
    Suspend,
    Resume,
    /// `None` lifts the cap.
    MaxRetention(Option<Duration>),
    /// `false` lets the lifecycle rules act again.
    #[serde(with = "keyfall_types::only_v8")]
    PauseRules(bool),
}

/// Begins to delete the tenant, or is `Blocked` while a version is held.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteTenant {
    pub order: Order,
    pub tenant: String,
}

/// The status of the tenant that `order` meant, whoever has its name now. It has only what the
/// order's token may see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMeantStatus {
    pub order: Order,
    pub tenant: String,
}

/// Has a storage node spend a few seconds on deleting the objects and buckets of such a tenant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EmptyTenant(pub TenantId);

/// Asks control whether that work is still wanted, now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsBeingEmptied(pub TenantId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Emptiness {
    NoBucketLeft,
    MoreToDo,
    /// A version was locked after the count.
    Locked,
}

requests! {
    NoteKeyUses => ControlResult<()>, "control.note-key-uses", Background, [Storage];
    RecordLockChange => ControlResult<()>, "control.record-lock-change", Foreground, [Storage];
    DeleteTenant => ControlResult<()>, "operator.delete-tenant", Background, [Key];
    GetMeantStatus => ControlResult<super::TenantStatus>, "operator.meant-status", Background, [Key];
    EmptyTenant => Result<Emptiness, String>, "gateway.empty-tenant", Background, [Key];
    IsBeingEmptied => ControlResult<bool>, "control.is-being-emptied", Background, [Storage];
    CreateTenants => ControlResult<Vec<CreatedTenant>>, "operator.create-tenants", Background, [Key];
    AddAccessKey => ControlResult<AccessKeyInfo>, "operator.add-access-key", Background, [Key];
    ListAccessKeys => ControlResult<Vec<AccessKeyInfo>>, "operator.access-keys", Background, [Key];
    RevokeAccessKey => ControlResult<()>, "operator.revoke-access-key", Background, [Key];
    ChangeTenants => ControlResult<()>, "operator.change-tenants", Background, [Key];
    RotateAccessKeys => ControlResult<Vec<Successor>>, "operator.rotate-access-keys", Background, [Key];
    ShowSuccessors => ControlResult<Vec<Successor>>, "operator.show-successors", Background, [Key];
    ListOverlaps => ControlResult<Vec<Overlap>>, "operator.overlaps", Background, [Key];
}
