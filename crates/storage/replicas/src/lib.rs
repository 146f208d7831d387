//! A gateway's side of the chunk store: seal and write to a group, or read from enough of its holders.

mod cache;
mod counts;
mod gather;
mod locality;
mod placement;
mod read;
mod relay;
mod rewrites;
mod search;
mod trials;
mod tries;
mod write;

use std::sync::Arc;
use std::time::Duration;

use keyfall_key_client::KeyClient;
use keyfall_member::{Member, SquareCache};
use keyfall_net::{Lane, Net, Rank, Score, Stages};
use keyfall_proto::chunk::{ChunkRef, Owner, RecordHeader};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

pub use self::cache::Demand;

/// A chunk's read or write, retries included, gives up after this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    #[error("too few storage nodes answered: {0}")]
    Unavailable(String),
    #[error("the storage nodes' disks are full")]
    DiskFull,
    #[error("no storage node holds a good copy of the data")]
    Missing,
    #[error("no key node has the tenant's key version; see `keyfall status`")]
    KeyLost,
}

#[derive(Clone)]
pub struct Replicas(Arc<Inner>);

struct Inner {
    net: Net,
    member: Member,
    keys: KeyClient,
    cache: cache::ChunkCache,
    locality: locality::Locality,
    square: SquareCache,
    /// One permit for each byte of last copies and shards that are still on their way after the write returned.
    trailing_bytes: Arc<Semaphore>,
    unused: Mutex<Vec<(ChunkRef, Owner)>>,
    counts: counts::Counts,
    trials: trials::Trials,
    rewrites: rewrites::Rewrites,
    /// One permit for each byte of the shards that reads are asking for beyond their needs.
    spare_bytes: Semaphore,
    chunk_bytes: usize,
}

impl Replicas {
    /// The cache of chunks leaves space for `data_key_bytes`. The gateway cuts bodies at `chunk_bytes`.
    pub fn new(
        net: Net,
        member: Member,
        keys: KeyClient,
        data_key_bytes: watch::Receiver<usize>,
        chunk_bytes: usize,
    ) -> Self {
        let watcher = member.clone();
        net.keep_links(move || links_to_storage(&watcher.view(), watcher.me()));
        let inner = Arc::new(Inner {
            locality: locality::Locality::new(net.me()),
            square: SquareCache::default(),
            spare_bytes: Semaphore::new(read::MAX_SPARE_BYTES),
            counts: counts::Counts::new(member.clone()),
            net,
            member,
            keys,
            cache: cache::ChunkCache::new(data_key_bytes),
            trailing_bytes: Arc::new(Semaphore::new(write::MAX_TRAILING_BYTES)),
            unused: Mutex::default(),
            trials: trials::Trials::default(),
            rewrites: rewrites::Rewrites::default(),
            chunk_bytes,
        });
        relay::serve(&inner);
        inner.member.add_fence_keeper(inner.cache.keeper(inner.member.me()));
        Self(inner)
    }

    pub fn stages(&self) -> &Stages {
        self.0.net.stages()
    }

    /// To be told of each client's write that reaches this node's store, and of its gateway.
    pub fn write_observer(&self) -> impl Fn(NodeId, &RecordHeader) + Send + Sync + use<> {
        let Self(inner) = self.clone();
        move |from, header| {
            if let Some(group) = inner.member.view().group_of(&header.chunk) {
                inner.locality.count_received(from, header.owner.object.tenant, group);
            }
        }
    }
}

impl Inner {
    fn score(&self, view: &ClusterView, node: NodeId) -> Score {
        self.rank(view, node).score
    }

    fn rank(&self, view: &ClusterView, node: NodeId) -> Rank {
        let serves = view.is_up(node) && !view.is_denied_keys(node);
        if serves { self.net.rank(node) } else { Rank::last_of(Score::Silent) }
    }
}

/// Each node begins with its successor, so that no peer gets all the first handshakes.
fn links_to_storage(view: &ClusterView, me: NodeId) -> Vec<(NodeId, Lane)> {
    let in_turn = view.nodes.range(me..).chain(view.nodes.range(..me));
    let peers = in_turn.filter(|(_, node)| node.up && node.kind == NodeKind::Storage);
    let peers: Vec<_> = peers.map(|(id, _)| *id).filter(|id| !id.is_further_disk()).collect();
    let links = |lane| peers.iter().map(move |peer| (*peer, lane));
    links(Lane::Foreground).chain(links(Lane::Background)).collect()
}

fn unavailable(cause: impl ToString) -> ReplicaError {
    ReplicaError::Unavailable(cause.to_string())
}

fn too_late() -> ReplicaError {
    unavailable("no answer in time")
}
