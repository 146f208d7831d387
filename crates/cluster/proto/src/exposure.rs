//! Which object versions a job's revoked keys protected.

use std::collections::BTreeSet;

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_types::{JobId, KeyVersion, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

/// A copy keeps its key version until a job rewrites it. So the version that an object was written
/// under tells whether its copies were under a revoked key when the job began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    pub job: JobId,
    /// What was written under this version or an earlier one is exposed,
    pub through: KeyVersion,
    /// unless it was one of these.
    pub except: BTreeSet<KeyVersion>,
}

impl Exposure {
    pub fn includes(&self, written_under: KeyVersion) -> bool {
        written_under <= self.through && !self.except.contains(&written_under)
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
    /// False if release 0.1.0 wrote it, which noted no key version, and the job spared some versions.
    pub certain: bool,
    /// Its chunks' ids, as the audit names them for reads. `None` if they have been collected, or
    /// are too many for a page.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub chunks: Option<Vec<String>>,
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
