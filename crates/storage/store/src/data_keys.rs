//! Keeps the data keys of unrevoked copies in memory, so that a read seldom needs a key node.
//!
//! They go with their segment, and before their fence counts as stored. Nothing vouches for them: one
//! that does not open its copy is only a miss.

use std::collections::BTreeMap;

use keyfall_proto::keys::DataKey;
use parking_lot::Mutex;
use tokio::sync::watch;
use zeroize::ZeroizeOnDrop;

use crate::format::{Place, SegmentId, SegmentKey};
use crate::store::Store;

/// With the offset of its record.
pub type PlacedKey = (u32, DataKey);

/// The same without a box for each, as there are millions.
#[derive(Clone, Default, ZeroizeOnDrop)]
struct Kept(u32, [u8; 32]);

impl Kept {
    /// In place, so that no stack gets a copy.
    fn set(&mut self, offset: u32, key: &[u8; 32]) {
        self.0 = offset;
        self.1.copy_from_slice(key);
    }
}

/// Six million keys. The gateway's cache of chunks gives up as much as they take.
const MAX_BYTES: usize = 208 << 20;

#[derive(Default)]
pub struct DataKeys {
    /// Each segment's in order of offset.
    by_segment: Mutex<BTreeMap<SegmentId, (SegmentKey, Vec<Kept>)>>,
    bytes: watch::Sender<usize>,
}

fn bytes_of(keys: &Vec<Kept>) -> usize {
    keys.capacity() * size_of::<Kept>()
}

impl DataKeys {
    fn count(&self, added_bytes: usize, freed_bytes: usize) {
        self.bytes.send_if_modified(|bytes| {
            let old = std::mem::replace(bytes, *bytes + added_bytes - freed_bytes);
            old >> 20 != *bytes >> 20
        });
    }

    pub fn forget(&self, segment: SegmentId) {
        let forgotten = self.by_segment.lock().remove(&segment);
        self.count(0, forgotten.map_or(0, |(_, keys)| bytes_of(&keys)));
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
    /// Follows the memory that the keys take, and wakes for each MiB.
    pub fn data_key_bytes(&self) -> watch::Receiver<usize> {
        self.0.data_keys.bytes.subscribe()
    }

    pub fn has_space_for_data_keys(&self) -> bool {
        *self.0.data_keys.bytes.borrow() < MAX_BYTES
    }

    pub fn data_key(&self, place: Place) -> Option<DataKey> {
        // Without a lease the view may lack a fence that the operator was told holds.
        let is_fenced = self.0.member.has_lease().then(|| self.fenced())?;
        let by_segment = self.0.data_keys.by_segment.lock();
        let (_, keys) = by_segment.get(&place.segment).filter(|(key, _)| !is_fenced(*key))?;
        let at = keys.binary_search_by_key(&place.offset, |kept| kept.0).ok()?;
        Some(DataKey((&keys[at].1).into()))
    }

    /// In place of any that the same records had. Ignores those of a segment that is fenced or gone.
    pub fn keep_data_keys(&self, segment: SegmentId, new: &[PlacedKey]) {
        // Under this lock, so that a fence or an unlink either is seen here or finds the keys.
        let mut by_segment = self.0.data_keys.by_segment.lock();
        let key = self.0.inventory.lock().segment(segment).map(|info| info.name.key);
        let may_keep = |key: &SegmentKey| !self.fenced()(*key) && !self.0.member.is_denied_keys();
        let Some(key) = key.filter(may_keep) else { return };
        let (_, keys) = by_segment.entry(segment).or_insert((key, Vec::new()));
        if keys.len() + new.len() > keys.capacity() && self.has_space_for_data_keys() {
            // A vector that grew by itself would leave its keys behind in freed memory.
            let mut larger = Vec::with_capacity(keys.len() + new.len().max(keys.len() / 8));
            larger.resize(keys.len(), Kept::default());
            larger.iter_mut().zip(&*keys).for_each(|(new, old)| new.set(old.0, &old.1));
            self.0.data_keys.count(bytes_of(&larger), bytes_of(keys));
            *keys = larger;
        }
        for (offset, key) in new {
            match keys.binary_search_by_key(offset, |kept| kept.0) {
                Ok(at) => keys[at].set(*offset, &key.0),
                Err(at) if keys.len() < keys.capacity() => {
                    keys.insert(at, Kept::default());
                    keys[at].set(*offset, &key.0);
                }
                Err(_) => {}
            }
        }
    }
}
