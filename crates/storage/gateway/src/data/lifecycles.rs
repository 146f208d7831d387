//! Keeps buckets' lifecycle rules, so that an answer can say when its object expires.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_objects::{BucketName, Lifecycle, Query};
use keyfall_proto::catalog::Position;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::Backend;

const CACHE_BYTES: u64 = 16 << 20;
const USUAL_BUCKETS: usize = 128;

/// A bucket's home and an epoch, whose rules never change.
type Key = (Position, u64);

pub(crate) struct Lifecycles {
    /// For new rules.
    pub day: Duration,
    cache: Cache<Key, (Arc<Lifecycle>, u64), StoredBytes>,
}

#[derive(Clone)]
struct StoredBytes;

impl Weighter<Key, (Arc<Lifecycle>, u64)> for StoredBytes {
    fn weight(&self, _: &Key, (_, bytes): &(Arc<Lifecycle>, u64)) -> u64 {
        *bytes
    }
}

impl Lifecycles {
    pub fn new(day: Duration) -> io::Result<Self> {
        if !(Duration::from_secs(1)..=Duration::from_hours(24)).contains(&day) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "s3.lifecycle_day must be between 1s and 24h",
            ));
        }
        Ok(Self { day, cache: Cache::with_weighter(USUAL_BUCKETS, CACHE_BYTES, StoredBytes) })
    }
}

impl Backend {
    /// The rules of `epoch`, or later ones. `None` if they cannot be read now.
    pub async fn lifecycle(&self, bucket: BucketName, epoch: u64) -> Option<Arc<Lifecycle>> {
        /// A request that has done its work must not wait long for a header.
        const PATIENCE: Duration = Duration::from_millis(500);
        let (cache, home) = (&self.lifecycles.cache, bucket.home());
        if let Some((known, _)) = cache.get(&(home.clone(), epoch)) {
            return Some(known);
        }
        let read = Box::pin(self.read::<Lifecycle>(Query::Lifecycle(bucket)));
        let rules = Arc::new(tokio::time::timeout(PATIENCE, read).await.ok()?.ok()?);
        cache.insert((home, rules.epoch), (rules.clone(), rules.bytes() as u64));
        Some(rules)
    }
}
