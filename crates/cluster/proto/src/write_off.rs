//! Writing off chunks that are already lost, so that no proof waits for them. It is rule 4's one exception.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::requests;
use keyfall_types::{ChunkId, Incarnation, NodeId, TenantId};
use serde::{Deserialize, Serialize};

use crate::control::ControlResult;
use crate::operator::Order;
use crate::view::{Act, ClusterView, ShardId, Tenant};

/// One order's chunks. It names no object, since neither the view nor a certificate is sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenOff {
    pub chunks: BTreeSet<ChunkId>,
    pub ordered: Act,
    pub unsearched: Vec<(NodeId, Unsearched)>,
    /// The disks that were searched, of the nodes that are listed for a former one.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub searched: BTreeMap<NodeId, Incarnation>,
}

/// Why a disk was not searched, and so may have a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unsearched {
    Abandoned,
    Evicted,
    FormerDisk,
}

impl Unsearched {
    pub const fn reason(self) -> &'static str {
        match self {
            Self::Abandoned => "abandoned, and has not come back",
            Self::Evicted => "evicted, and has not confirmed its erasure",
            Self::FormerDisk => "ran on another disk, which has not come back",
        }
    }
}

impl Tenant {
    pub fn is_written_off(&self, chunk: ChunkId) -> bool {
        self.written_off.iter().any(|order| order.chunks.contains(&chunk))
    }
}

impl ClusterView {
    /// Whether a chunk of the tenant is written off that the node's present disk was not searched for.
    pub fn is_written_off_without(&self, tenant: TenantId, node: NodeId) -> bool {
        let disk = self.nodes.get(&node).map(|it| it.incarnation);
        self.tenants.get(&tenant).into_iter().flat_map(|it| &it.written_off).any(|order| {
            order.unsearched.iter().any(|(id, _)| *id == node)
                && order.searched.get(&node).is_none_or(|searched| Some(*searched) != disk)
        })
    }

    /// It looks at every tenant, so call it only for chunks that lack copies.
    pub fn written_off_chunks(&self) -> BTreeSet<ChunkId> {
        let orders = self.tenants.values().flat_map(|tenant| &tenant.written_off);
        orders.flat_map(|order| &order.chunks).copied().collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteOff {
    pub order: Order,
    pub tenant: String,
    /// `None` is a dry run for all that are reported lost.
    pub chunks: Option<BTreeSet<ChunkId>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOffReport {
    pub chunks: Vec<LostChunk>,
    /// They were not searched, and may have a copy.
    pub disks_outstanding: Vec<crate::certificate::OutstandingDisk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostChunk {
    pub chunk: String,
    /// As `BUCKET/KEY`.
    pub object: String,
}

/// What control's leader logs once the search has found nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FruitlessSearch {
    pub tenant: TenantId,
    pub chunks: BTreeSet<ChunkId>,
    pub disks: BTreeMap<NodeId, Incarnation>,
}

/// Has a node read whatever it has of these chunks, in any group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchForCopies(pub Vec<ChunkId>);

/// In the order of how much hope they leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Found {
    /// It has no record of the chunk, or only one that was read whole and is damaged.
    NoCopy,
    /// It cannot read a record of the chunk, or a segment that may hold one.
    Unreadable,
    Copy,
    /// One sound shard. The chunk is not lost while disks have `needed` different ones.
    #[serde(with = "keyfall_types::only_v7")]
    Shard(ShardId),
}

requests! {
    WriteOff => ControlResult<WriteOffReport>, "operator.write-off", Background, [Key];
    SearchForCopies => (Incarnation, Vec<Found>), "store.search", Background, [Key];
}
