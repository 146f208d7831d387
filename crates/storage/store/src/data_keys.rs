//! Keeps the data keys of unrevoked copies in memory, so that a read seldom needs a key node.
//!
//! They go with their segment, and before their fence counts as stored. Nothing vouches for them: one
//! that does not open its copy is only a miss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use keyfall_proto::keys::DataKey;
use parking_lot::Mutex;

use crate::format::{Place, SegmentId, SegmentKey};
use crate::store::Store;

/// With the offset of its record.
pub type PlacedKey = (u32, DataKey);

/// Six million keys. The gateway's cache of chunks gives up as much as they take.
const MAX_BYTES: usize = 208 << 20;

#[derive(Default)]
pub struct DataKeys {
    /// Each segment's in order of offset.
    by_segment: Mutex<BTreeMap<SegmentId, (SegmentKey, Vec<PlacedKey>)>>,
    bytes: Arc<AtomicUsize>,
}

fn bytes_of(keys: &Vec<PlacedKey>) -> usize {
    keys.capacity() * size_of::<PlacedKey>()
}

impl DataKeys {
    pub fn forget(&self, segment: SegmentId) {
        let forgotten = self.by_segment.lock().remove(&segment);
        self.bytes.fetch_sub(forgotten.map_or(0, |(_, keys)| bytes_of(&keys)), Relaxed);
    }

    /// One segment at a time, since wiping millions of keys takes a while.
    pub fn forget_where(&self, picks: impl Fn(SegmentKey) -> bool) {
        let by_segment = self.by_segment.lock();
        let picked = by_segment.iter().filter(|(_, (key, _))| picks(*key));
        let picked: Vec<_> = picked.map(|(segment, _)| *segment).collect();
        drop(by_segment);
        picked.into_iter().for_each(|segment| self.forget(segment));
    }
}

impl Store {
    /// Follows the memory that the keys take.
    pub fn data_key_bytes(&self) -> Arc<AtomicUsize> {
        self.0.data_keys.bytes.clone()
    }

    pub fn has_room_for_data_keys(&self) -> bool {
        self.0.data_keys.bytes.load(Relaxed) < MAX_BYTES
    }

    pub fn data_key(&self, place: Place) -> Option<DataKey> {
        // Without a lease the view may lack a fence that the operator was told holds.
        let is_fenced = self.0.member.has_lease().then(|| self.fenced())?;
        let by_segment = self.0.data_keys.by_segment.lock();
        let (_, keys) = by_segment.get(&place.segment).filter(|(key, _)| !is_fenced(*key))?;
        let at = keys.binary_search_by_key(&place.offset, |(offset, _)| *offset).ok()?;
        Some(keys[at].1.clone())
    }

    /// In place of any that the same records had. Ignores those of a segment that is fenced or gone.
    pub fn keep_data_keys(&self, segment: SegmentId, new: &[PlacedKey]) {
        // Under this lock, so that a fence or an unlink either is seen here or finds the keys.
        let mut by_segment = self.0.data_keys.by_segment.lock();
        let key = self.0.inventory.lock().segment(segment).map(|info| info.name.key);
        let Some(key) = key.filter(|key| !self.fenced()(*key)) else { return };
        let (_, keys) = by_segment.entry(segment).or_insert((key, Vec::new()));
        if keys.len() + new.len() > keys.capacity() && self.has_room_for_data_keys() {
            // A vector that grew by itself would leave its keys behind in freed memory.
            let mut larger = Vec::with_capacity(keys.len() + new.len().max(keys.len() / 8));
            larger.extend_from_slice(keys);
            self.0.data_keys.bytes.fetch_add(bytes_of(&larger) - bytes_of(keys), Relaxed);
            *keys = larger;
        }
        for placed in new {
            match keys.binary_search_by_key(&placed.0, |(offset, _)| *offset) {
                Ok(at) => keys[at] = placed.clone(),
                Err(at) if keys.len() < keys.capacity() => keys.insert(at, placed.clone()),
                Err(_) => {}
            }
        }
    }
}
