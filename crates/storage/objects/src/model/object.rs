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
    /// The steady clock at its commit, from which lifecycle rules count. `None` if unknown.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub steady_time: Option<Timestamp>,
    /// If it was imported, its id in the other store. Clients see that, and `id` derives from it.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub imported_id: Option<String>,
    /// The birth of the version that made it noncurrent, once that one has been removed.
    /// An imported birth proves nothing, since its store may have removed that version before it wrote
    /// the next, and this one was then current again.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub replaced: Option<Box<Birth>>,
}

/// What is known of when a version was written, or an upload begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    pub date: Timestamp,
    pub steady_time: Option<Timestamp>,
    /// Its date is another store's, and an operator has vouched for that.
    pub is_imported: bool,
}

impl Version {
    pub(crate) fn birth(&self) -> Birth {
        let is_imported = self.imported_id.is_some();
        Birth { date: self.modified, steady_time: self.steady_time, is_imported }
    }

    pub(crate) fn replaced_at(&self, doubts_imported: bool) -> Option<Birth> {
        self.replaced.as_deref().copied().filter(|it| !(doubts_imported && it.is_imported))
    }

    pub fn shown_id(&self) -> String {
        shown_id(self.id, self.imported_id.as_deref())
    }
}

/// A version's id as clients see it.
pub fn shown_id(id: VersionId, imported_id: Option<&str>) -> String {
    match (imported_id, id) {
        (Some(text), _) => text.into(),
        (None, VersionId::NULL) => "null".into(),
        (None, id) => id.to_string(),
    }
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

impl Etag {
    /// `None` unless it would be shown just so.
    pub fn parse(text: &str) -> Option<Self> {
        let (md5, parts) = text.split_once('-').unwrap_or((text, "0"));
        let etag = Self { md5: hex::FromHex::from_hex(md5).ok()?, parts: parts.parse().ok()? };
        (etag.to_string() == text).then_some(etag)
    }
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
    /// The steady clock at its commit, from which lifecycle rules count. `None` if unknown.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub steady_time: Option<Timestamp>,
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
    /// S3's default one, if the upload named no algorithm and the part came with another.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub second_checksum: Option<Checksum>,
}

impl Part {
    pub fn checksum_in(&self, algorithm: Algorithm) -> Option<&Checksum> {
        let mut both = self.checksum.iter().chain(&self.second_checksum);
        both.find(|checksum| checksum.kind.algorithm == algorithm)
    }
}
