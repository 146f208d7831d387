//! Hot chunks, in plaintext. A chunk never changes, but a revocation outdates the tenant's entries,
//! so that the audit learns of each chunk that is read under the revoked key.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use keyfall_member::FenceKeeper;
use keyfall_net::Fetches;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, NodeId};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{GIVE_UP_AFTER, ReplicaError, too_late};

/// Less what the store's data keys take, which save a call for fewer bytes.
const CAPACITY_BYTES: u64 = 256 << 20;
/// A slot, in a table that grows by doubling, and what is remembered of evicted chunks.
const ENTRY_OVERHEAD_BYTES: u64 = 256;
const EXPECTED_CHUNKS: usize = 8192;
const LARGE_CHUNK_BYTES: u32 = 32 << 10;
/// About as many as the cache could hold large chunks of.
const REMEMBERED_DOWNLOADS: usize = 1024;
const REPEATED_WITHIN: Duration = Duration::from_secs(10);

/// How often this gateway is asked for something. Others are taken to be asked as often.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    Once,
    Repeated,
}

/// A chunk, and how many of its tenant's key versions were fenced when its read began. A read that
/// is under way at a revocation thus leaves nothing that a later one finds.
type Key = (ChunkId, u32);

#[derive(Clone)]
struct ByLength;

impl Weighter<Key, Bytes> for ByLength {
    fn weight(&self, _: &Key, content: &Bytes) -> u64 {
        content.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub struct ChunkCache {
    content: Arc<Cache<Key, Bytes, ByLength>>,
    fetches: Fetches<Key, ReplicaError>,
    /// By a hash of what was asked for.
    last_download: Cache<u64, Instant>,
}

impl ChunkCache {
    pub fn new(mut data_key_bytes: watch::Receiver<usize>) -> Self {
        let content = Arc::new(Cache::with_weighter(EXPECTED_CHUNKS, CAPACITY_BYTES, ByLength));
        let weak = Arc::downgrade(&content);
        tokio::spawn(async move {
            while data_key_bytes.changed().await.is_ok()
                && let Some(content) = weak.upgrade()
            {
                let taken_bytes = *data_key_bytes.borrow() as u64;
                content.set_capacity(CAPACITY_BYTES.saturating_sub(taken_bytes));
            }
        });
        Self {
            content,
            fetches: Fetches::default(),
            last_download: Cache::new(REMEMBERED_DOWNLOADS),
        }
    }

    pub fn keeper(&self, me: NodeId) -> Arc<dyn FenceKeeper> {
        Arc::new(Keeper(me, Arc::downgrade(&self.content)))
    }

    pub fn note_download(&self, subject: impl Hash) -> Demand {
        let subject = BuildHasherDefault::<DefaultHasher>::new().hash_one(subject);
        let last = self.last_download.get(&subject);
        self.last_download.insert(subject, Instant::now());
        match last {
            Some(at) if at.elapsed() < REPEATED_WITHIN => Demand::Repeated,
            _ => Demand::Once,
        }
    }

    pub fn is_stuck(&self, chunk: &ChunkRef, fenced_versions: u32) -> bool {
        self.fetches.is_stuck(&(chunk.id, fenced_versions))
    }

    /// Readers of one chunk at one time share a single `fetch`.
    pub async fn get_or_fetch(
        &self,
        chunk: &ChunkRef,
        fenced_versions: u32,
        demand: Demand,
        fetch: impl Future<Output = Result<Bytes, ReplicaError>>,
    ) -> Result<Bytes, ReplicaError> {
        let key = (chunk.id, fenced_versions);
        // Most large chunks are read once. Their memory is then used again while the processor has it.
        if chunk.len >= LARGE_CHUNK_BYTES
            && demand == Demand::Once
            && !self.content.contains_key(&key)
        {
            return fetch.await;
        }
        let fetch = pin!(async { fetch.await.map(detach) });
        let content = self.fetches.get(&self.content, &key, GIVE_UP_AFTER, fetch).await;
        content.map_err(|cause| cause.unwrap_or_else(too_late))
    }
}

/// Empties the cache of a node that is being evicted.
struct Keeper(NodeId, Weak<Cache<Key, Bytes, ByLength>>);

#[async_trait]
impl FenceKeeper for Keeper {
    async fn forget_keys(&self, view: &ClusterView) {
        if let Some(content) = self.1.upgrade().filter(|_| view.is_denied_keys(self.0)) {
            content.clear();
        }
    }
}

/// Content is a slice of a record or a message, which may be many times the size of a small chunk.
fn detach(content: Bytes) -> Bytes {
    if content.len() < LARGE_CHUNK_BYTES as usize {
        Bytes::copy_from_slice(&content)
    } else {
        content
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_makes_space_for_data_keys_even_while_nobody_reads() {
        let data_key_bytes = watch::Sender::new(0);
        let (cache, content) =
            (ChunkCache::new(data_key_bytes.subscribe()), Bytes::from(vec![0; 1 << 17]));
        (0..4096).for_each(|_| cache.content.insert((ChunkId::random(), 0), content.clone()));
        assert!(cache.content.weight() > 200 << 20);
        data_key_bytes.send_replace(200 << 20);
        tokio::task::yield_now().await;
        assert!(cache.content.weight() <= 56 << 20);
    }
}
