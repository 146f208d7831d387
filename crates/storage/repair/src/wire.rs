//! What the members of a group say to each other.

use keyfall_net::requests;
use keyfall_proto::chunk::{Record, RecordHeader};
use keyfall_proto::store::StoreError;
use keyfall_types::{ChunkId, GroupEpoch, GroupId};
use serde::{Deserialize, Serialize};

/// The slices (first bytes of chunk ids) in which the peer's copies differ from `summary`.
///
/// Answered only once the peer knows `epoch` and has finished every write of an earlier one, so
/// nothing that it acknowledged before the group closed is left out (rule 10).
#[derive(Serialize, Deserialize)]
pub struct CompareCopies {
    pub group: GroupId,
    pub epoch: GroupEpoch,
    pub summary: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct ListCopies {
    pub group: GroupId,
    pub slices: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub struct DescribeCopies {
    pub group: GroupId,
    pub chunks: Vec<ChunkId>,
}

/// The reply covers as many of the first chunks as fit. Only an evicted node, which gets no keys,
/// answers with records under a revoked key.
#[derive(Serialize, Deserialize)]
pub struct FetchCopies {
    pub group: GroupId,
    pub chunks: Vec<ChunkId>,
}

/// From a former member: answered `true` once the peer holds all of the caller's live chunks.
#[derive(Serialize, Deserialize)]
pub struct OfferCopies {
    pub group: GroupId,
    pub epoch: GroupEpoch,
}

requests! {
    CompareCopies => Result<Vec<u8>, StoreError>, "repair.compare", Background, [Storage];
    ListCopies => Vec<ChunkId>, "repair.list", Background, [Storage];
    DescribeCopies => Vec<RecordHeader>, "repair.describe", Background, [Storage];
    FetchCopies => Vec<Result<Record, StoreError>>, "repair.fetch", Background, [Storage];
    OfferCopies => bool, "repair.offer", Background, [Storage], OPEN_TO_EVICTED;
}
