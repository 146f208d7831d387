//! Fetches all the data keys of a segment once a read has missed one. Never those of a revoked key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_sched::{Class, Next, Task};
use keyfall_store::{Phase, SegmentId};
use keyfall_types::Backoff;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::opener::Opener;
use crate::rewriter::{RewriteError, envelopes_of};

/// After a cold start all nodes ask at once. At this rate 150 of them take about one key node's core.
const KEYS_PER_S: f64 = 5000.0;

/// How often reads have missed a key of each segment.
#[derive(Default)]
pub struct Misses {
    counts: Mutex<BTreeMap<SegmentId, u64>>,
    added: Notify,
}

impl Misses {
    pub fn count(&self, segment: SegmentId) {
        *self.counts.lock().entry(segment).or_default() += 1;
        self.added.notify_one();
    }

    fn take_most_missed(&self) -> Option<SegmentId> {
        let mut counts = self.counts.lock();
        let segment = *counts.iter().max_by_key(|(_, count)| **count)?.0;
        counts.remove(&segment);
        Some(segment)
    }
}

pub struct Prefetch {
    pub opener: Opener,
    pub misses: Arc<Misses>,
}

impl Task for Prefetch {
    const NAME: &'static str = "prefetch-keys";
    const CLASS: Class = Class::Scrub;
    const RETRY: Backoff = Backoff::between(Duration::from_secs(1), Duration::from_secs(8));
    type Error = RewriteError;

    async fn step(&mut self) -> Result<Next, RewriteError> {
        let Opener { store, keys, .. } = &self.opener;
        while let Some(segment) = self.misses.take_most_missed() {
            // An open segment has no footer to list it, and most of its keys came with their writes.
            let info = store.segment(segment).filter(|info| info.phase == Phase::Sealed);
            let name = info.map(|info| info.name).filter(|name| !store.fenced()(name.key));
            let Some(name) = name.filter(|_| store.wants_data_keys_of(segment)) else { continue };
            let mut listing = store.listing(name).await?;
            listing.copies.retain(|copy| !store.has_data_key(copy.entry.place()));
            let unwrapped = keys.unwrap_many(envelopes_of(&listing).collect(), None).await?;
            let mut placed = Vec::with_capacity(unwrapped.len());
            let offsets = listing.copies.iter().map(|copy| copy.entry.offset);
            placed.extend(
                offsets.zip(&unwrapped).filter_map(|(at, key)| Some((at, key.clone().ok()?))),
            );
            store.keep_data_keys(segment, &placed);
            drop((placed, unwrapped));
            sleep(Duration::from_secs_f64(listing.copies.len() as f64 / KEYS_PER_S)).await;
        }
        Ok(Next::Wait)
    }

    async fn wait(&mut self) {
        self.misses.added.notified().await;
    }
}
