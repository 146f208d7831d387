//! Which object versions a job's revoked keys protected.

use std::collections::BTreeSet;

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_types::{Digest, JobId, KeyVersion, Revision, TenantId, Timestamp, VersionId};
use serde::{Deserialize, Serialize};

/// A copy keeps its key version until a job rewrites it. So the version that an object was written
/// under tells whether its copies were under a revoked key when the job began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    pub job: JobId,
    /// What was written under this version or an earlier one is exposed,
    pub through: KeyVersion,
    /// unless it was one of these.
    pub except: BTreeSet<KeyVersion>,
    /// Included versions whose copies an earlier job spread over several, not all of which are exposed.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub uncertain: BTreeSet<KeyVersion>,
    /// The revision that began the first count since the latest revocation, or [`Self::UNCOUNTED`].
    /// `None` before format 4, where no version is marked as late.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub counted_at: Option<Revision>,
}

impl Exposure {
    pub const UNCOUNTED: Revision = Revision(u64::MAX);

    pub fn includes(&self, written_under: KeyVersion) -> bool {
        written_under <= self.through && !self.except.contains(&written_under)
    }

    pub fn surely_includes(&self, written_under: KeyVersion) -> bool {
        self.includes(written_under) && !self.uncertain.contains(&written_under)
    }

    /// A later job's is greater, and so is that of the same job after a further revocation.
    pub fn recency(&self) -> impl Ord + use<> {
        (self.job, self.through, std::cmp::Reverse(self.except.len()), self.counted_at.is_some())
    }
}

impl crate::view::ClusterView {
    /// What a commit that removes a version must name. That holds for a tenant's deletion too, which may
    /// end a leak's job.
    pub fn exposure_to_note(&self, tenant: TenantId) -> Option<&Exposure> {
        self.tenants.get(&tenant)?.exposure.as_ref()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExposedVersion {
    pub bucket: String,
    pub key: String,
    pub version_id: String,
    pub size: u64,
    /// Under a legal hold or retention now.
    pub held: bool,
    pub modified: Timestamp,
    /// Deleted or overwritten since the fence.
    pub deleted: bool,
    /// False if the job left out some versions, and its copies may all have been under those.
    pub certain: bool,
    /// Its chunks' ids, as the audit names them for reads. `None` if they have been collected, or
    /// are too many for a page.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub chunks: Option<Vec<String>>,
    /// Its upload ended after the job's count, so the certificate leaves it out.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub late: bool,
}

/// What one version adds to a certificate's `exposed_digest`.
pub fn exposed_digest(bucket: &str, key: &str, id: VersionId, size: u64) -> Digest {
    let parts = [bucket.as_bytes(), &[0], key.as_bytes(), &id.0, &size.to_le_bytes()];
    Digest(blake3::hash(&parts.concat()).into())
}

/// From a key node to any storage node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListExposed {
    pub tenant: TenantId,
    pub exposure: Exposure,
    /// Empty at first.
    pub cursor: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExposedPage {
    pub versions: Vec<ExposedVersion>,
    pub next: Option<Bytes>,
}

requests! {
    ListExposed => Result<ExposedPage, String>, "catalog.exposure", Background, [Key];
}
