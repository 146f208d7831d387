//! Remembers which shards cannot be rebuilt while their key is lost, so that no try reads their
//! sources again.
//!
//! This only saves reads. Such a chunk counts as withheld, as it would after them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::chunk::RecordHeader;
use keyfall_store::SegmentKey;
use keyfall_types::ChunkId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Repair;

const ASK_FOR_KEY_EVERY: Duration = Duration::from_secs(1);

struct UnderLostKey {
    /// Of one source, with which to ask for the key.
    sample: RecordHeader,
    chunks: BTreeSet<ChunkId>,
    since: Instant,
    asked_at: Instant,
}

#[derive(Default)]
pub(crate) struct Undecodable(Mutex<BTreeMap<SegmentKey, UnderLostKey>>);

impl Undecodable {
    pub fn contains(&self, chunk: ChunkId) -> bool {
        self.0.lock().values().any(|lost| lost.chunks.contains(&chunk))
    }
}

impl Repair {
    /// `sources` are of chunks that had enough shards, and yet were not decoded.
    pub(crate) async fn note_undecoded(&self, sources: Vec<&RecordHeader>) {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        sources.into_iter().for_each(|it| by_key.entry(SegmentKey::of(it)).or_default().push(it));
        for (key, sources) in by_key {
            if self.opener.is_key_lost(sources[0]).await {
                let (mut all, now) = (self.undecodable.0.lock(), Instant::now());
                let lost = all.entry(key).or_insert_with(|| UnderLostKey {
                    sample: sources[0].clone(),
                    chunks: BTreeSet::new(),
                    since: now,
                    asked_at: now,
                });
                lost.chunks.extend(sources.iter().map(|source| source.chunk.id));
            }
        }
    }

    /// Forgets the chunks of each key that is back. It forgets the others once in `compare_every`,
    /// since a node may have returned with shards under another key.
    pub(crate) async fn review_undecodable(&self) {
        let (period, mut due) = (self.member.view().settings.compare_every, Vec::new());
        self.undecodable.0.lock().retain(|_, lost| {
            if lost.asked_at.elapsed() >= ASK_FOR_KEY_EVERY {
                lost.asked_at = Instant::now();
                due.push(lost.sample.clone());
            }
            lost.since.elapsed() < period
        });
        for sample in due {
            if !self.opener.is_key_lost(&sample).await {
                self.undecodable.0.lock().remove(&SegmentKey::of(&sample));
            }
        }
    }
}
