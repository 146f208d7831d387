//! Newtypes for everything that is numbered or named by bytes.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// A member of the cluster: a key node, or one [disk](crate::DiskId) of a storage node. Never reused.
    NodeId(u32);
    /// One life of a node's disk, from 1. An empty or rolled-back disk starts the next (rule 11).
    Incarnation(u32);
    /// One start of a node's process. Control counts them, so they grow across incarnations.
    Start(u64);
    /// The number that a node syncs to its disk before each lease renewal (rule 11).
    DiskCounter(u64);
    /// A volume. Drawn at random, and kept by copies of it. A disk goes by that of its data directory.
    VolumeId(u64);
    /// A position in the history of the cluster view.
    Revision(u64);
    /// A tenant. Drawn at random, so that tenants spread over the catalog's ranges.
    TenantId(u64);
    /// A version of a tenant's key, from 1.
    KeyVersion(u32);
    /// Grows whenever a placement group closes, opens or changes a member (rule 10). Halves inherit it.
    GroupEpoch(u64);
    /// A range of the catalog. Never zero.
    RangeId(u64);
    /// A re-protection job.
    JobId(u64);
    /// One survey of the catalog's chunks. A survey that is voided starts again under a new id.
    SurveyId(u64);
}

macro_rules! byte_strings {
    ($($(#[$doc:meta])* $name:ident($len:literal);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub [u8; $len]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    )*};
}

byte_strings! {
    /// A chunk. Drawn at random; its content never changes.
    ChunkId(16);
    /// A BLAKE3 hash, such as that of a chunk's plaintext.
    Digest(32);
    /// Names a tenant key's material without revealing it.
    Fingerprint(16);
    /// A version of an object. All zeroes is S3's `null` version.
    VersionId(16);
    /// A multipart upload.
    UploadId(16);
}

impl ChunkId {
    pub fn random() -> Self {
        Self(rand::random())
    }
}

impl KeyVersion {
    pub const FIRST: Self = Self(1);
}

impl Fingerprint {
    /// Of a key that a restored control knows only by its number.
    pub const UNKNOWN: Self = Self([0xff; 16]);

    /// What begins the fingerprint of a backup key that was drawn after this incident, or 0 for none.
    pub fn mark_after(incident: u64) -> [u8; 2] {
        0xbac8_u16.wrapping_add(incident as u16).to_be_bytes()
    }

    /// Any other backup key may have been in use at that incident, unknown to control.
    pub fn is_marked_after(self, incident: u64) -> bool {
        self.0.starts_with(&Self::mark_after(incident))
    }
}

impl Incarnation {
    pub const FIRST: Self = Self(1);
}

impl VersionId {
    pub const NULL: Self = Self([0; 16]);
}
