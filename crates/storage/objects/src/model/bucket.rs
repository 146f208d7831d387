//! What a bucket is.

use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{DefaultRetention, Pairs};

/// Each tenant has its own bucket names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketName {
    pub tenant: TenantId,
    /// Never empty, and without a zero byte.
    pub name: String,
}

impl BucketName {
    pub fn of(object: &ObjectName) -> Self {
        Self { tenant: object.tenant, name: object.bucket.clone() }
    }

    pub fn object(&self, key: impl Into<String>) -> ObjectName {
        ObjectName { tenant: self.tenant, bucket: self.name.clone(), key: key.into() }
    }

    /// A tenant's home rows sit together, as the keys of a bucket with no name.
    pub fn home(&self) -> Position {
        ObjectName { tenant: self.tenant, bucket: String::new(), key: self.name.clone() }.position()
    }

    /// Where the keys that start with `prefix` may be.
    pub fn span(&self, prefix: &str) -> Span {
        let mut span = Span::of_prefix(self.tenant, &self.name, prefix);
        span.start = self.object(prefix).position();
        span
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versioning {
    #[default]
    Never,
    Enabled,
    Suspended,
}

/// What a range must know of a bucket to apply a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketConfig {
    pub versioning: Versioning,
    /// Once set, it stays, and versioning stays enabled.
    pub object_lock: bool,
    pub default_retention: Option<DefaultRetention>,
    /// The epoch of the bucket's [`crate::Lifecycle`], if that has rules. Only the home has those.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub lifecycle: Option<u64>,
    /// The end of a move of format 6, which leaves the bucket open. Until then an import may bring
    /// any key, so each key keeps the date of a client's delete.
    #[serde(default, with = "keyfall_types::since_v6")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v6")]
    pub moves_until: Option<Timestamp>,
    /// Only the import adds and removes versions, so no clock need order two writers.
    #[serde(default, with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub is_importing: bool,
    /// The next epoch has these. The home turns to it once every range has been told, and from then
    /// on a range that still has this state is behind. So a write must ask the home first.
    #[serde(default, with = "keyfall_types::since_v8")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v8")]
    pub announced: Option<Protection>,
}

/// The settings that change for all of a bucket's keys at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub versioning: Versioning,
    pub object_lock: bool,
    pub default_retention: Option<DefaultRetention>,
}

impl BucketConfig {
    pub(crate) fn protection(self) -> Protection {
        let Self { versioning, object_lock, default_retention, .. } = self;
        Protection { versioning, object_lock, default_retention }
    }

    pub(crate) fn with(self, protection: Protection, announced: Option<Protection>) -> Self {
        let Protection { versioning, object_lock, default_retention } = protection;
        Self { versioning, object_lock, default_retention, announced, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Open,
    /// A delete is checking that the bucket is empty. A closed range takes no writes (rule 8).
    Closed,
    Gone,
}

/// Decided by the home row, then installed on every range that the bucket spans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketState {
    /// Grows with each change, also across deletions. A range never goes back to a lower one.
    pub epoch: u64,
    pub phase: Phase,
    pub config: BucketConfig,
}

/// The row that orders a bucket's changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub state: BucketState,
    /// Whether every range has `state`. Until then no other change starts, and whoever meets the
    /// row finishes the installation first.
    pub installed: bool,
    pub created: Timestamp,
    pub tags: Pairs,
    #[serde(default, with = "keyfall_types::since_v7")]
    pub privacy: Privacy,
}

/// Settings that say what is true of every bucket. They are kept only to be read back, since tools
/// such as OpenTofu wait until they see a setting come or go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privacy {
    pub public_access_block: Option<PublicAccessBlock>,
    /// They can only say that the bucket's owner owns every object.
    pub has_ownership_controls: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicAccessBlock {
    pub blocks_acls: bool,
    pub ignores_acls: bool,
    pub blocks_policies: bool,
    pub restricts_buckets: bool,
}
