//! What the members of a group say to each other.

use std::collections::BTreeSet;

use keyfall_custodian::Copies;
use keyfall_net::requests;
use keyfall_proto::chunk::{ChunkRef, RecordHeader};
use keyfall_proto::store::StoreError;
use keyfall_proto::view::ShardId;
use keyfall_store::Place;
use keyfall_store::format::footer::{Entry, ShortDigest};
use keyfall_types::{ChunkId, GroupEpoch, GroupId, Start, TenantId};
use serde::{Deserialize, Serialize};

use crate::duty::Condition;
use crate::shares::Sizes;

/// A chunk's id, and as much of a copy's digest as the index keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Content {
    pub chunk: ChunkId,
    digest: [u8; 16],
}

impl From<Entry> for Content {
    fn from(entry: Entry) -> Self {
        Self { chunk: entry.chunk, digest: entry.digest.0 }
    }
}

impl From<ChunkRef> for Content {
    fn from(chunk: ChunkRef) -> Self {
        Self { chunk: chunk.id, digest: ShortDigest::from(chunk.digest).0 }
    }
}

/// Answered only once the peer knows `epoch` and has finished every write of an earlier one, so
/// nothing that it acknowledged before the group closed is left out (rule 10).
#[derive(Serialize, Deserialize)]
pub struct CompareCopies {
    pub group: GroupId,
    pub epoch: GroupEpoch,
    pub summary: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Comparison {
    /// The [slices](GroupId::slice) in which the peer has damage, or other copies.
    pub slices: Vec<u8>,
    /// The peer may have copies that it cannot list, and that their chunks need.
    pub has_unread_segments: bool,
    /// The peer's. That it has no unread segments holds only until it starts again.
    pub start: Option<Start>,
    /// The peer has got back whatever its disk may have forgotten before this start.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub has_recovered: bool,
}

#[derive(Serialize, Deserialize)]
pub struct ListedCopy {
    pub content: Content,
    pub is_damaged: bool,
    pub shard: ShardId,
}

#[derive(Serialize, Deserialize)]
pub struct ListCopies {
    pub group: GroupId,
    pub slices: Vec<u8>,
}

/// Lists only sound copies.
#[derive(Serialize, Deserialize)]
pub struct LocateCopies {
    pub group: GroupId,
    pub slices: Vec<u8>,
    /// Only these tenants' copies, or all.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub tenants: Option<BTreeSet<TenantId>>,
}

/// From a deputy to its member, once it has fetched these tenants' shares.
#[derive(Serialize, Deserialize)]
pub struct ShedShares {
    pub group: GroupId,
    pub epoch: GroupEpoch,
    pub tenants: BTreeSet<TenantId>,
}

/// The bytes that each of these tenants has in the group.
#[derive(Serialize, Deserialize)]
pub struct MeasureShares {
    pub group: GroupId,
    pub tenants: BTreeSet<TenantId>,
}

#[derive(Serialize, Deserialize)]
pub struct LocatedCopy {
    pub content: Content,
    pub place: Place,
    pub bytes: usize,
    pub is_revoked: bool,
}

#[derive(Serialize, Deserialize)]
pub struct DescribeCopies {
    pub group: GroupId,
    pub chunks: Vec<ChunkId>,
}

#[derive(Serialize, Deserialize)]
pub struct InspectCopies {
    pub group: GroupId,
    pub chunks: Vec<ChunkId>,
}

/// On the word of their ranges.
#[derive(Serialize, Deserialize)]
pub struct DropCondemned {
    pub chunks: Vec<ChunkRef>,
}

/// The reply covers as many of the first chunks as fit. Only an evicted node, which gets no keys,
/// answers with records under a revoked key.
#[derive(Serialize, Deserialize)]
pub struct FetchCopies {
    pub group: GroupId,
    pub chunks: Vec<ChunkId>,
    /// Its reads yield to jobs.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub is_move: bool,
}

/// From a former member: answered `true` once the peer has taken all the live chunks that the
/// caller could supply.
#[derive(Serialize, Deserialize)]
pub struct OfferCopies {
    pub group: GroupId,
    pub epoch: GroupEpoch,
}

requests! {
    CompareCopies => Result<Comparison, StoreError>, "repair.compare", Background, [Storage];
    ListCopies => Vec<ListedCopy>, "repair.list", Background, [Storage];
    LocateCopies => Vec<LocatedCopy>, "repair.locate", Background, [Storage];
    MeasureShares => Sizes, "repair.measure", Background, [Storage];
    ShedShares => bool, "repair.shed", Background, [Storage];
    DescribeCopies => Vec<RecordHeader>, "repair.describe", Background, [Storage];
    InspectCopies => Vec<Condition>, "repair.inspect", Background, [Storage];
    DropCondemned => (), "repair.drop", Background, [Storage];
    FetchCopies => Copies, "repair.fetch", Background, [Storage];
    OfferCopies => bool, "repair.offer", Background, [Storage], OPEN_TO_EVICTED;
}
