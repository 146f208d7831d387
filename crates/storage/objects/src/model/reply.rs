//! What commands and queries give back.

use std::ops::Range;

use keyfall_proto::catalog::Position;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::exposure::ExposedPage;
use keyfall_proto::quota::Usage;
use keyfall_types::{Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use crate::{
    BucketName, BucketState, Checksum, ChecksumKind, CorsRule, Etag, Home, Lifecycle, Part, Piece,
    Upload, Version, shown_id,
};

pub type Reply = Result<Answer, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error("The bucket does not exist.")]
    NoSuchBucket,
    #[error("You already have a bucket of this name.")]
    BucketExists,
    /// Finish the change that the home row has under way, then send the command again.
    #[error("The bucket is being changed. Try again.")]
    BucketChanging,
    #[error("Object Lock needs versioning to be enabled, and to stay so.")]
    LockNeedsVersioning,
    #[error("The bucket does not have Object Lock enabled.")]
    LockNotEnabled,
    #[error("The version is protected by a legal hold or by retention.")]
    Locked,
    #[error("The key does not exist.")]
    NoSuchKey,
    #[error("The version does not exist.")]
    NoSuchVersion,
    #[error("The version is a delete marker.")]
    DeleteMarker(VersionId),
    #[error("At least one of the preconditions does not hold.")]
    PreconditionFailed,
    #[error("The upload does not exist. It may have been completed or aborted.")]
    NoSuchUpload,
    #[error("A part was not uploaded, or has been replaced.")]
    InvalidPart,
    #[error("The version was deleted while it was being read.")]
    ChunksGone,
    #[error("The bucket's versioning was changed meanwhile. Try again.")]
    VersioningChanged,
    #[error("The key has another version with that id, which an import does not replace.")]
    IdTaken,
    #[error("A client has changed or deleted the version, which an import does not undo.")]
    ChangedByClient,
    #[error("The bucket is being imported.")]
    Importing,
    #[error(
        "The bucket's default retention is longer than the operator allows. Shorten it, or give the object its own."
    )]
    DefaultRetentionTooLong,
    #[error("The upload's retention is longer than the operator allows.")]
    RetentionTooLong,
    /// The range's state has this epoch, and announces another. If the home has turned to that,
    /// install it on this range. If not, say so in [`crate::Commit::home_epoch`].
    #[error("The bucket is being changed. Try again.")]
    #[serde(with = "keyfall_types::only_v8")]
    Announced(u64),
}

macro_rules! answers {
    ($($variant:ident($type:ty),)*) => {
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Answer {
            $($variant(Box<$type>),)*
        }

        $(
            impl From<$type> for Answer {
                fn from(value: $type) -> Self {
                    Self::$variant(Box::new(value))
                }
            }

            impl TryFrom<Answer> for $type {
                type Error = Answer;

                fn try_from(answer: Answer) -> Result<Self, Answer> {
                    match answer {
                        Answer::$variant(value) => Ok(*value),
                        other => Err(other),
                    }
                }
            }
        )*
    };
}

answers! {
    Done(()),
    Home(Home),
    Installed(Installed),
    Changed(Changed),
    Found(Found),
    Chunks(ChunkPage),
    Upload(UploadPage),
    Page(Page),
    Exposed(ExposedPage),
    Lifecycle(Lifecycle),
    Cors(Vec<CorsRule>),
    States(StatePage),
}

/// What homes and ranges' copies say of buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePage {
    pub states: Vec<(BucketName, BucketState)>,
    pub next: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Installed {
    /// No range of the bucket comes after this one.
    Everywhere,
    ContinueAt(Position),
    /// The range has versions, so it stays open.
    NotEmpty,
    /// The range has a later state: someone else finished this change.
    Superseded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    /// The version that was made, amended or deleted, if the client should be told.
    pub version: Option<VersionId>,
    pub delete_marker: bool,
    pub modified: Timestamp,
    /// As in the bucket's [`crate::BucketConfig`].
    #[serde(default, with = "keyfall_types::since_v5")]
    pub lifecycle: Option<u64>,
    /// As in a [`Version`].
    #[serde(default, with = "keyfall_types::since_v5")]
    pub imported_id: Option<String>,
    /// At least what the tenant's usage has lost. Zero unless [`crate::ObjectChange::tells_freed`].
    #[serde(default, with = "keyfall_types::since_v6")]
    pub freed: Usage,
}

impl Changed {
    pub fn shown_id(&self) -> Option<String> {
        self.version.map(|id| shown_id(id, self.imported_id.as_deref()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// May be a delete marker.
    pub version: Version,
    /// Whether the bucket has ever had versioning.
    pub versioned: bool,
    pub object_lock: bool,
    /// `None` if no bytes were wanted, or if the object lacks them.
    pub selected: Option<Selected>,
    pub manifest: Vec<Part>,
    /// As in the bucket's [`crate::BucketConfig`].
    #[serde(default, with = "keyfall_types::since_v5")]
    pub lifecycle: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selected {
    /// Offsets in the object.
    pub bytes: Range<u64>,
    /// If one part was selected.
    pub part_checksum: Option<Checksum>,
    /// The first chunks. For most objects these are all.
    pub first: ChunkPage,
    /// What follows `first` and its `rest`.
    pub later: Vec<Piece>,
    /// How many parts the object is stored in, if one was selected and an imported ETag names another
    /// number. It is zero otherwise, since a gateway of format 7 cannot read a reply that has it.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub parts: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkPage {
    /// Each chunk, with the bytes of it that are wanted.
    pub slices: Vec<(ChunkRef, Range<u32>)>,
    /// What this page had no space for.
    pub rest: Option<Piece>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadPage {
    pub upload: Upload,
    pub parts: Vec<Part>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// Where to go on, if the range ended before the listing did and before the page was full.
    pub next: Option<Position>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// A key, a common prefix or a bucket's name.
    pub name: String,
    pub item: Item,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    CommonPrefix,
    Bucket(Home),
    Version {
        id: VersionId,
        latest: bool,
        modified: Timestamp,
        object: Option<Summary>,
        /// For a version whose id does not tell its place once it is gone: an id that does.
        #[serde(default, with = "keyfall_types::since_v2")]
        marker: Option<VersionId>,
        /// As in a [`Version`].
        #[serde(default, with = "keyfall_types::since_v5")]
        imported_id: Option<String>,
    },
    Upload {
        id: UploadId,
        started: Timestamp,
        checksum: Option<ChecksumKind>,
    },
}

/// What a listing says about an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub size: u64,
    pub etag: Etag,
    pub checksum: Option<ChecksumKind>,
}
