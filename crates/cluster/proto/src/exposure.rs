//! Which object versions a job's revoked keys protected.

use std::collections::BTreeSet;

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_types::{Digest, JobId, KeyVersion, Revision, TenantId, Timestamp, VersionId};
use serde::{Deserialize, Serialize};

use crate::access_log::LeakStamps;
use crate::catalog::Position;
use crate::control::ControlResult;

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
    /// `None` if no earlier job's list is kept.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub earlier: Option<EarlierLists>,
}

/// All that the catalog must know to keep the lists of earlier jobs. Every commit carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierLists {
    pub oldest: JobId,
    /// None of them includes a later key version.
    pub through: KeyVersion,
}

impl Exposure {
    pub const UNCOUNTED: Revision = Revision(u64::MAX);

    pub fn includes(&self, written_under: KeyVersion) -> bool {
        written_under <= self.through && !self.except.contains(&written_under)
    }

    pub fn surely_includes(&self, written_under: KeyVersion) -> bool {
        self.includes(written_under) && !self.uncertain.contains(&written_under)
    }

    /// The oldest job whose list is kept while this one is the newest.
    pub fn oldest_kept(&self) -> JobId {
        self.earlier.map_or(self.job, |earlier| earlier.oldest)
    }

    /// Keeps no list, not even this job's.
    pub fn drop_lists(&mut self) {
        self.earlier = Some(EarlierLists { oldest: JobId(self.job.0 + 1), through: KeyVersion(0) });
    }

    pub fn is_dropped(&self) -> bool {
        self.oldest_kept() > self.job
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

    /// False once the catalog may have begun to forget the list of `job`.
    pub fn keeps_list(&self, tenant: TenantId, job: JobId) -> bool {
        match self.exposure_to_note(tenant) {
            Some(newest) => job >= newest.oldest_kept(),
            None => self.tenants.get(&tenant).is_some_and(|it| !it.is_emptied()),
        }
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

/// Consecutive versions of a list, late ones aside: those that one range had when the job counted them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPart {
    pub versions: u64,
    #[serde(with = "crate::control::hex_since_v2")]
    pub blake3: Digest,
}

/// What never changes of a listed version, and so can be hashed.
pub struct LastingFields<'a> {
    pub bucket: &'a str,
    pub key: &'a str,
    pub version_id: &'a str,
    pub size: u64,
    pub modified: Timestamp,
    pub certain: bool,
}

impl LastingFields<'_> {
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        for text in [self.bucket, self.key, self.version_id] {
            bytes.extend((text.len() as u32).to_le_bytes());
            bytes.extend(text.as_bytes());
        }
        bytes.extend(self.size.to_le_bytes());
        bytes.extend(self.modified.as_shown().0.to_le_bytes());
        bytes.push(self.certain.into());
    }
}

impl ExposedVersion {
    pub fn lasting_fields(&self) -> LastingFields<'_> {
        let Self { ref bucket, ref key, ref version_id, size, modified, certain, .. } = *self;
        LastingFields { bucket, key, version_id, size, modified, certain }
    }
}

#[derive(Clone, Default)]
pub struct PartHasher {
    hasher: Box<blake3::Hasher>,
    versions: u64,
}

impl PartHasher {
    /// `fields` has the [`LastingFields`] of so many versions. Many at once hash several times faster.
    pub fn add(&mut self, versions: u64, fields: &[u8]) {
        self.hasher.update(fields);
        self.versions += versions;
    }

    pub fn part(&self) -> ListPart {
        ListPart { versions: self.versions, blake3: Digest(self.hasher.finalize().into()) }
    }
}

/// What control keeps of a job's list. The versions themselves are in the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExposureList {
    pub exposure: Exposure,
    /// From when on a read counts: the leak, or else the revocation.
    pub since: Timestamp,
    /// In order. `None` if it was not hashed: it has no certificate, or was counted before format 5.
    pub parts: Option<Vec<ListPart>>,
    #[serde(default, with = "keyfall_types::since_v8")]
    pub stamps: LeakStamps,
}

/// From a key node to control. The reply also has where the tenant's ranges begin, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindExposureList {
    pub tenant: TenantId,
    /// A certificate's, or `None` for the newest job.
    pub serial: Option<u64>,
    /// With no serial, this job instead of the newest.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub job: Option<JobId>,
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
    FindExposureList => ControlResult<(ExposureList, Vec<Position>)>, "operator.exposure-list", Background, [Key];
    ListExposed => Result<ExposedPage, String>, "catalog.exposure", Background, [Key];
}
