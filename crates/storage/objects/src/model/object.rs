//! What an object is: versions, their content, and multipart uploads.

use std::collections::BTreeSet;
use std::fmt;

use keyfall_proto::chunk::WriteId;
use keyfall_types::{KeyVersion, Revision, Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use crate::Lock;

/// Names with values: tags, or HTTP headers.
pub type Pairs = Vec<(String, String)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The order in which one key's versions were committed. No clock has a say in it.
    pub sequence: u64,
    pub id: VersionId,
    pub modified: Timestamp,
    /// `None` for a delete marker.
    pub object: Option<Object>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub size: u64,
    pub etag: Etag,
    pub checksum: Option<Checksum>,
    pub layout: Layout,
    pub attributes: Attributes,
    /// The key versions that its chunks were written under. Empty if unknown.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub key_versions: BTreeSet<KeyVersion>,
    /// If one of those was revoked when it was committed: the latest survey that its range had begun.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub after_survey: Option<Revision>,
}

/// What a client says about an object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// Given back with each read: content type, user metadata and the like. Lower-case names.
    pub headers: Pairs,
    pub tags: Pairs,
    pub lock: Lock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Layout {
    Whole(WriteId),
    /// The parts are in the upload's manifest.
    Parts(UploadId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Etag {
    pub md5: [u8; 16],
    /// Zero unless the object was uploaded in parts.
    pub parts: u16,
}

/// Without quotes.
impl fmt::Display for Etag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.md5))?;
        if self.parts > 0 { write!(f, "-{}", self.parts) } else { Ok(()) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumKind {
    pub algorithm: Algorithm,
    /// Computed over the parts' checksums, and not over the bytes.
    pub composite: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub kind: ChecksumKind,
    pub value: Vec<u8>,
}

/// A multipart upload that is neither completed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub started: Timestamp,
    pub checksum: Option<ChecksumKind>,
    pub attributes: Attributes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub number: u16,
    pub write: WriteId,
    pub size: u64,
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
    pub modified: Timestamp,
    /// The key versions that its chunks were written under. Empty if unknown.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub key_versions: BTreeSet<KeyVersion>,
}
