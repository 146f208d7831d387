//! Dense forms of the lists that have hundreds of millions of items.

use std::io;

use base64::prelude::{BASE64_STANDARD, Engine};
use keyfall_proto::exposure::ExposedVersion;
use keyfall_types::to_marked;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Clone, Debug)]
pub struct Base64(pub Vec<u8>);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        BASE64_STANDARD.decode(text).map(Self).map_err(de::Error::custom)
    }
}

/// Exposed versions, compressed. Only the `keyfall` command reads these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedVersions(pub Base64);

impl PackedVersions {
    pub fn new(versions: &[ExposedVersion]) -> Self {
        Self(Base64(compress_prepend_size(&to_marked(&versions))))
    }

    /// For [`keyfall_types::from_marked`], whose result may borrow from them.
    pub fn to_bytes(&self) -> io::Result<Vec<u8>> {
        decompress_size_prepended(&self.0.0).map_err(io::Error::other)
    }
}

/// A page of the chunks or versions that clients have read. Pages may repeat each other.
#[derive(Serialize, Deserialize)]
pub struct ReadIds {
    /// Each has 16 bytes.
    pub ids: Base64,
    /// The access log may lack some reads.
    pub has_gaps: bool,
    /// If so, and it can name them all. Their dates are before the leak, but may be wrong.
    #[serde(default)]
    pub only_doubtful: Option<Base64>,
    /// The next page's cursor. A page may be empty, and not the last.
    pub next: Option<String>,
}
