//! The changes that a range commits.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{ObjectName, Position};
use keyfall_proto::chunk::{ChunkRef, WriteId};
use keyfall_proto::exposure::Exposure;
use keyfall_types::{FormatVersion, KeyVersion, Timestamp, UploadId, VersionId};
use serde::{Deserialize, Serialize};

use crate::{
    Attributes, BucketName, BucketState, Checksum, ChecksumKind, CorsRule, DefaultRetention, Etag,
    Expiry, Lifecycle, Object, Pairs, Part, Refusal, Retention,
};

/// The time that a range's leader wrote in the log beside a command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clock {
    pub now: Timestamp,
    /// The lower of two nodes' clocks, so that one that jumps cannot end retention early.
    pub retention_now: Timestamp,
    /// The cluster's steady clock, which counts the time that control has run and so cannot leap.
    /// It is known only in a cluster of format 2.
    pub steady: Option<Timestamp>,
}

impl Clock {
    /// When a deleted version's `delete_grace` begins.
    pub(crate) fn release_time(self) -> Timestamp {
        self.steady.unwrap_or(self.now)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every command is the large one")]
pub enum Command {
    Home(BucketName, HomeChange),
    /// Gives `state` to the range that holds `at`. Answered by [`crate::Installed`].
    Install {
        bucket: BucketName,
        at: Position,
        state: BucketState,
    },
    Object(ObjectName, ObjectChange),
    /// Chunks that their writer will never commit, so that they need not wait for a scrub.
    Discard(ObjectName, Written),
}

/// Answered by the [`crate::Home`] as it then is, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HomeChange {
    Create {
        object_lock: bool,
    },
    SetVersioning {
        enabled: bool,
    },
    SetObjectLock(Option<DefaultRetention>),
    SetTags(Pairs),
    Delete,
    /// Every range has the state of `epoch`. Ignored if the home has moved on.
    Installed {
        epoch: u64,
    },
    /// A range would not close for `epoch`. Ignored if the home has moved on.
    NotEmpty {
        epoch: u64,
    },
    #[serde(with = "keyfall_types::only_v5")]
    SetLifecycle(Lifecycle),
    #[serde(with = "keyfall_types::only_v5")]
    SetCors(Vec<CorsRule>),
    /// A state that the home may have lost in a rebuild. Ignored unless its epoch is above the home's.
    #[serde(with = "keyfall_types::only_v6")]
    Adopt(BucketState),
    #[serde(with = "keyfall_types::only_v6")]
    Authored((Author, Box<HomeChange>)),
    /// `None` ends the import, and so opens the bucket to clients.
    #[serde(with = "keyfall_types::only_v6")]
    SetMoveEnd(Option<Timestamp>),
    /// Creates a bucket that [is importing](crate::BucketConfig::is_importing), or takes over a move
    /// of format 6. Any other bucket stays as it is.
    #[serde(with = "keyfall_types::only_v7")]
    BeginImport(()),
    #[serde(with = "keyfall_types::only_v7")]
    SetPublicAccessBlock(Option<crate::PublicAccessBlock>),
    #[serde(with = "keyfall_types::only_v7")]
    SetOwnershipControls(bool),
    /// What that changes of the bucket's [`crate::Protection`] takes two epochs, and the first only
    /// [announces](crate::BucketConfig::announced) it.
    #[serde(with = "keyfall_types::only_v8")]
    Announced(Box<HomeChange>),
}

impl HomeChange {
    pub fn by(self, author: Author) -> Self {
        if author == Author::Other { self } else { Self::Authored((author, self.into())) }
    }

    pub fn without_author(&self) -> &Self {
        match self {
            Self::Authored((_, change)) | Self::Announced(change) => change.without_author(),
            change => change,
        }
    }
}

/// Answered by [`crate::Changed`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectChange {
    Put {
        body: Body,
        attributes: Attributes,
        commit: Commit,
    },
    Delete {
        version: Option<VersionId>,
        bypass_governance: bool,
        commit: Commit,
    },
    Amend {
        version: Option<VersionId>,
        amendment: Amendment,
        #[serde(default, with = "keyfall_types::since_v6")]
        author: Author,
        /// As in a [`Commit`].
        #[serde(default, with = "keyfall_types::since_v7")]
        knows_reimports: bool,
    },
    StartUpload {
        upload: UploadId,
        checksum: Option<ChecksumKind>,
        attributes: Attributes,
        /// As in a [`Commit`].
        #[serde(default, with = "keyfall_types::since_v5")]
        keeps_steady_time: bool,
    },
    PutPart {
        upload: UploadId,
        number: u16,
        body: Body,
    },
    CompleteUpload {
        upload: UploadId,
        assembly: Assembly,
        commit: Commit,
    },
    AbortUpload(UploadId),
    #[serde(with = "keyfall_types::only_v5")]
    Expire(Box<Expiry>),
    /// The source lacks this version, so clients may delete it while the bucket is importing.
    #[serde(with = "keyfall_types::only_v7")]
    AllowDelete(VersionId),
}

impl ObjectChange {
    /// `None` if the change neither makes nor removes a version.
    pub fn commit_mut(&mut self) -> Option<&mut Commit> {
        match self {
            Self::Put { commit, .. }
            | Self::Delete { commit, .. }
            | Self::CompleteUpload { commit, .. } => Some(commit),
            Self::Expire(expiry) => Some(&mut expiry.commit),
            Self::Amend { .. }
            | Self::StartUpload { .. }
            | Self::PutPart { .. }
            | Self::AbortUpload(_)
            | Self::AllowDelete(_) => None,
        }
    }

    /// `None` if the change names none.
    pub(crate) fn author_mut(&mut self) -> Option<&mut Author> {
        match self {
            Self::Amend { author, .. } => Some(author),
            change => Some(&mut change.commit_mut()?.author),
        }
    }
}

/// A change to a version that leaves its content, id and date alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    Tags(Pairs),
    LegalHold(bool),
    Retention { retention: Option<Retention>, bypass_governance: bool },
}

/// The stored chunks of one write, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub write: WriteId,
    pub chunks: Vec<ChunkRef>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub written: Written,
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
    /// The key versions that its chunks were written under. Empty if unknown.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub key_versions: BTreeSet<KeyVersion>,
    /// As in a [`Part`].
    #[serde(default, with = "keyfall_types::since_v5")]
    pub second_checksum: Option<Checksum>,
}

/// The parts that make up an object, with what the gateway computed from them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assembly {
    /// Ascending. Refused if one of them has since been uploaded again, other than with its `contents`.
    pub parts: Vec<(u16, WriteId)>,
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
    /// One for each of `parts`, or none.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub contents: Vec<PartContent>,
}

/// All that a completion takes from a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartContent {
    size: u64,
    md5: [u8; 16],
    checksum: Option<Checksum>,
}

impl PartContent {
    pub fn of(part: &Part) -> Self {
        Self { size: part.size, md5: part.md5, checksum: part.checksum.clone() }
    }
}

/// What every command that may make a version carries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Random. Keeps a version's id apart from those of deleted versions.
    pub nonce: u64,
    /// A second opinion on the time, so that one slow clock cannot shorten default retention.
    pub sent: Timestamp,
    pub conditions: Vec<Condition>,
    /// The tenant's newest job. A version that it exposed is remembered if this command removes it.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub exposure: Option<Exposure>,
    /// The version's id, for a client that is told it before the commit. It needs versioning.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub chosen_id: Option<VersionId>,
    /// Every replica can store [`crate::Version::steady_time`].
    #[serde(default, with = "keyfall_types::since_v5")]
    pub keeps_steady_time: bool,
    /// It comes with a `chosen_id`, which may be null.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub origin: Option<Box<Origin>>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub author: Author,
    /// Every replica can keep what others need of a removed version: its birth for lifecycle rules,
    /// and its place for listings.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub keeps_traces: bool,
    /// A delete then adds no marker that would hide nothing.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub is_at_quota: bool,
    /// Every replica finds a version that was imported again at another place in its history, and
    /// dates an imported null version after the one before it.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub knows_reimports: bool,
    /// The tenant's cap, which the bucket's default retention may be above.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub max_retention: Option<std::time::Duration>,
    /// Every replica knows that a removed version's date counts for nothing if it was imported.
    /// See [`crate::Version::replaced`].
    #[serde(default, with = "keyfall_types::since_v8")]
    pub doubts_imported_births: bool,
    /// The bucket's home was still at this epoch after the request had begun. See [`Refusal::Announced`].
    #[serde(default, with = "keyfall_types::since_v8")]
    pub home_epoch: Option<u64>,
    /// Every replica knows that a removed version frees at least its row's bytes of the quota.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub counts_rows: bool,
}

impl Commit {
    /// One that says what every replica can do in a cluster of this format.
    pub fn in_format(format: FormatVersion) -> Self {
        let has_format_8 = format >= FormatVersion::V8;
        Self {
            keeps_steady_time: true,
            keeps_traces: true,
            knows_reimports: true,
            doubts_imported_births: has_format_8,
            counts_rows: has_format_8,
            ..Self::default()
        }
    }
}

/// Who makes a change, which matters to later imports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    /// The cluster itself, or anybody before format 6.
    #[default]
    Other,
    /// Or a lifecycle rule.
    Client,
    /// It may undo nothing that a client has done.
    Import,
    /// An import that may bring back what clients have deleted.
    Undeleter,
    /// A lifecycle rule, which judges one version and not its key.
    Rule,
    /// An [`Self::Import`] that may change only a bucket that is importing. There it may also raise a
    /// retention to `COMPLIANCE`.
    #[serde(with = "keyfall_types::only_v8")]
    GuardedImport(()),
}

impl Author {
    /// As whom it acts, unless it may not change the bucket at all. Every change passes here first.
    pub(crate) fn admitted(self, is_importing: bool) -> Result<Self, Refusal> {
        match self {
            Self::GuardedImport(()) if is_importing => Ok(Self::Import),
            Self::GuardedImport(()) => Err(Refusal::ChangedByClient),
            author => Ok(author),
        }
    }
}

/// What an imported version was in the other store. It gets no default retention, and lifecycle rules
/// count from its date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub id: String,
    pub modified: Timestamp,
    /// `None` for a delete marker.
    pub etag: Option<Etag>,
    /// The key's latest version must be this one, so that versions keep their order and none is doubled.
    pub after: Option<VersionId>,
    /// The bucket must still be importing, so that a run which outlasts its opening undoes no delete.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub needs_importing: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Exists,
    Absent,
    /// Without quotes.
    Etag(String),
    NotEtag(String),
    Size(u64),
    /// Compared in whole seconds.
    Modified(Timestamp),
    /// The same write, with the same tags and lock.
    #[serde(with = "keyfall_types::only_v3")]
    Unchanged(Box<Object>),
    /// The same of a version that need not be the latest.
    #[serde(with = "keyfall_types::only_v4")]
    VersionUnchanged((VersionId, Box<Object>)),
}

impl Command {
    pub fn position(&self) -> Position {
        match self {
            Self::Home(bucket, _) => bucket.home(),
            Self::Install { at, .. } => at.clone(),
            Self::Object(name, _) | Self::Discard(name, _) => name.position(),
        }
    }

    /// The write whose chunks this command adopts. It must not be below the floor (rule 7).
    pub fn write_id(&self) -> Option<WriteId> {
        self.written().map(|written| written.write)
    }

    /// The chunks that this command adopts.
    pub fn written(&self) -> Option<&Written> {
        match self {
            Self::Object(
                _,
                ObjectChange::Put { body, .. } | ObjectChange::PutPart { body, .. },
            ) => Some(&body.written),
            _ => None,
        }
    }
}

impl Written {
    pub fn size(&self) -> u64 {
        self.chunks.iter().map(|chunk| u64::from(chunk.len)).sum()
    }
}
