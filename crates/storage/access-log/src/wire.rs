//! The calls between storage nodes.

use std::collections::BTreeMap;

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_proto::access_log::{Extent, LogSegmentId};
use keyfall_types::{Revision, TenantId};
use serde::{Deserialize, Serialize};

/// Each tenant's encoded records, in the order in which they were made.
pub type Sections<B = Vec<u8>> = BTreeMap<TenantId, B>;

/// A segment's batches from `first_batch` up to those that `extent` counts.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoreBatches {
    pub extent: Extent,
    pub first_batch: u32,
    pub sections: Sections<Bytes>,
}

impl StoreBatches {
    pub fn new(extent: Extent, first_batch: u32, sections: Sections) -> Self {
        let sections = sections.into_iter().map(|(tenant, bytes)| (tenant, bytes.into())).collect();
        Self { extent, first_batch, sections }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stored {
    Yes,
    /// The holder lacks earlier batches, so it must be sent the whole segment.
    NeedsAll,
}

/// Replies with those of the segments that the node lacks in part, and would keep.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer(pub Vec<Extent>);

/// Whether the node has offered the caller its files, under a view of this revision or later. If not,
/// it does so now.
#[derive(Clone, Serialize, Deserialize)]
pub struct HasOffered(pub Revision);

requests! {
    HasOffered => bool, "access-log.has-offered", Background, [Storage];
    StoreBatches => Result<Stored, String>, "access-log.store", Background, [Storage];
    Offer => Vec<LogSegmentId>, "access-log.offer", Background, [Storage];
}
