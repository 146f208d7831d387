//! The questions that a range answers.

use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::chunk::WriteId;
use keyfall_proto::exposure::Exposure;
use keyfall_types::{TenantId, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use crate::{BucketName, Clock};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Answered by [`crate::Home`].
    Home(BucketName),
    /// Answered by a [`crate::Page`] of homes.
    Buckets { tenant: TenantId, from: Position, limit: u32 },
    /// Answered by a [`crate::Page`].
    List(Listing),
    /// The newest version if none is named. Answered by [`crate::Found`].
    Version { name: ObjectName, version: Option<VersionId>, bytes: Wanted },
    /// Answered by [`crate::ChunkPage`], also for a while after the version's deletion (rule 6).
    Chunks(ObjectName, Piece),
    /// Answered by [`crate::UploadPage`].
    Upload { name: ObjectName, upload: UploadId, after_part: u16, limit: u16 },
    /// Answered by a page of what the job exposed, from this cursor on.
    #[serde(with = "keyfall_types::only_v2")]
    Exposed((TenantId, Exposure, Position, Clock)),
    /// Answered by [`crate::Lifecycle`].
    #[serde(with = "keyfall_types::only_v5")]
    Lifecycle(BucketName),
    /// Answered by a list of [`crate::CorsRule`]s.
    #[serde(with = "keyfall_types::only_v5")]
    Cors(BucketName),
    /// Answered by a [`crate::StatePage`]. The span is within one tenant.
    #[serde(with = "keyfall_types::only_v6")]
    BucketStates(Span),
}

/// What a reader wants to know beyond a version's metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    Nothing,
    /// The list of parts.
    Manifest,
    /// The chunks of these bytes.
    Chunks(Selection),
    /// Where these bytes lie in the object, without their chunks.
    Offsets(Selection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    All,
    /// `last` is inclusive, and may lie past the end.
    Range {
        first: u64,
        last: Option<u64>,
    },
    Suffix(u64),
    /// Counted from 1, in the object's order.
    Part(u16),
}

/// Some of the bytes of one write: from `start`, up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub write: WriteId,
    pub start: u64,
    pub end: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub bucket: BucketName,
    pub of: Listed,
    pub prefix: String,
    /// Empty for none.
    pub delimiter: String,
    pub from: Position,
    /// Within the key at `from`, only what follows this version or upload.
    pub after_id: Option<[u8; 16]>,
    pub limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listed {
    Objects,
    Versions,
    Uploads,
}

impl Query {
    /// Whether answering may read many rows.
    pub fn is_listing(&self) -> bool {
        matches!(
            self,
            Self::Buckets { .. }
                | Self::List(_)
                | Self::Upload { .. }
                | Self::Exposed(_)
                | Self::BucketStates(_)
        )
    }

    /// The bucket whose state the range must have a copy of, to answer.
    pub fn needed_bucket(&self) -> Option<BucketName> {
        match self {
            Self::List(listing) => Some(listing.bucket.clone()),
            Self::Version { name, .. } | Self::Upload { name, .. } => Some(BucketName::of(name)),
            Self::Home(_)
            | Self::Lifecycle(_)
            | Self::Cors(_)
            | Self::Buckets { .. }
            | Self::BucketStates(_)
            | Self::Chunks(..)
            | Self::Exposed(_) => None,
        }
    }

    pub fn position(&self) -> Position {
        match self {
            Self::Home(bucket) | Self::Lifecycle(bucket) | Self::Cors(bucket) => bucket.home(),
            Self::BucketStates(span) => span.start.clone(),
            Self::Exposed((_, _, from, _)) => from.clone(),
            Self::Buckets { from, .. } | Self::List(Listing { from, .. }) => from.clone(),
            Self::Version { name, .. } | Self::Chunks(name, _) | Self::Upload { name, .. } => {
                name.position()
            }
        }
    }
}
