//! Keeps the data keys of unrevoked copies in memory, so that a read seldom needs a key node.
//!
//! They go with their segment, or as soon as a view revokes them. Nothing vouches for them: one
//! that does not open its copy is only a miss. Once memory is full, seldom read segments give up theirs.

use std::collections::BTreeMap;

use keyfall_proto::keys::DataKey;
use keyfall_proto::view::KeyState;
use keyfall_types::ChunkId;
use parking_lot::Mutex;
use tokio::sync::watch;
use zeroize::ZeroizeOnDrop;

use crate::format::{Place, SegmentId, SegmentKey};
use crate::store::{Shared, Store};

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
/// A victim is the least read of so many segments, which take turns.
const SEGMENTS_COMPARED: usize = 8;
/// Beyond twice the victim's, so that chance alone fetches nothing where all are read alike.
const READS_TO_DISPLACE: u32 = 8;
/// About five minutes of a node's reference load.
const HALVE_AFTER_READS: u32 = 1 << 16;
/// Wiping millions of keys takes a while, so other tasks get a turn after so much.
const WIPED_BYTES_PER_TURN: usize = 1 << 20;

pub struct DataKeys {
    cache: Mutex<Cache>,
    bytes: watch::Sender<usize>,
}

#[derive(Default)]
struct Cache {
    /// Each segment's in order of offset.
    by_segment: BTreeMap<SegmentId, (SegmentKey, Vec<Kept>)>,
    /// Those of writes that wait for the disk.
    unplaced: BTreeMap<ChunkId, (SegmentKey, DataKey)>,
    bytes: usize,
    max_bytes: usize,
    /// Recent ones, whether or not they found a key.
    reads: BTreeMap<SegmentId, u32>,
    reads_since_halving: u32,
    /// Where the next search for a victim begins.
    hand: u64,
}

fn bytes_of(keys: &Vec<Kept>) -> usize {
    keys.capacity() * size_of::<Kept>()
}

impl Cache {
    fn find(&self, place: Place) -> Option<(SegmentKey, &Kept)> {
        let (key, keys) = self.by_segment.get(&place.segment)?;
        Some((*key, &keys[keys.binary_search_by_key(&place.offset, |kept| kept.0).ok()?]))
    }

    fn count_read(&mut self, segment: SegmentId) {
        *self.reads.entry(segment).or_default() += 1;
        self.reads_since_halving = (self.reads_since_halving + 1) % HALVE_AFTER_READS;
        if self.reads_since_halving == 0 {
            self.reads.values_mut().for_each(|reads| *reads /= 2);
            self.reads.retain(|_, reads| *reads > 0);
        }
    }

    fn reads_of(&self, segment: SegmentId) -> u32 {
        self.reads.get(&segment).copied().unwrap_or(0)
    }

    fn is_full(&self) -> bool {
        self.bytes >= self.max_bytes
    }

    /// The next victim, if its reads are `few` enough. The hand stays until one is refused or evicted.
    fn victim(&mut self, except: SegmentId, few: impl Fn(u32) -> bool) -> Option<SegmentId> {
        let hand = SegmentId(self.hand);
        let all = self.by_segment.range(hand..).chain(self.by_segment.range(..hand));
        let compared = all.map(|(id, _)| *id).filter(|id| *id != except).take(SEGMENTS_COMPARED);
        let victim = compared.clone().min_by_key(|id| self.reads_of(*id));
        let victim = victim.filter(|id| few(self.reads_of(*id)));
        self.hand = victim.map_or(compared.last()?.0 + 1, |victim| victim.0);
        victim
    }

    fn wants(&mut self, segment: SegmentId) -> bool {
        let reads = self.reads_of(segment);
        !self.is_full() || self.victim(segment, |its| displaces(reads, its)).is_some()
    }

    fn forget(&mut self, segment: SegmentId) {
        self.bytes -= self.by_segment.remove(&segment).map_or(0, |(_, keys)| bytes_of(&keys));
    }

    /// Keys that are at hand, as after a write, also displace those that nobody has read.
    fn evict_for(&mut self, segment: SegmentId) {
        let reads = self.reads_of(segment);
        while self.is_full()
            && let Some(victim) = self.victim(segment, |its| its == 0 || displaces(reads, its))
        {
            self.forget(victim);
        }
    }

    fn keep(&mut self, segment: SegmentId, key: SegmentKey, new: &[PlacedKey]) {
        self.evict_for(segment);
        let is_full = self.is_full();
        if is_full && !self.by_segment.contains_key(&segment) {
            return;
        }
        let (_, keys) = self.by_segment.entry(segment).or_insert((key, Vec::new()));
        if keys.len() + new.len() > keys.capacity() && !is_full {
            // A vector that grew by itself would leave its keys behind in freed memory.
            let mut larger = Vec::with_capacity(keys.len() + new.len().max(keys.len() / 8));
            larger.resize(keys.len(), Kept::default());
            larger.iter_mut().zip(&*keys).for_each(|(new, old)| new.set(old.0, &old.1));
            self.bytes += bytes_of(&larger) - bytes_of(keys);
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

fn displaces(reads: u32, victims_reads: u32) -> bool {
    reads >= victims_reads * 2 + READS_TO_DISPLACE
}

impl Default for DataKeys {
    fn default() -> Self {
        let cache = Mutex::new(Cache { max_bytes: MAX_BYTES, ..Cache::default() });
        Self { cache, bytes: watch::Sender::default() }
    }
}

impl DataKeys {
    fn change(&self, change: impl FnOnce(&mut Cache)) {
        let mut cache = self.cache.lock();
        change(&mut cache);
        self.bytes.send_if_modified(|bytes| {
            std::mem::replace(bytes, cache.bytes) >> 20 != cache.bytes >> 20
        });
    }

    pub fn forget(&self, segment: SegmentId) {
        self.change(|cache| cache.forget(segment));
    }

    pub async fn forget_where(&self, picks: impl Fn(SegmentKey) -> bool) {
        let picked = {
            let mut cache = self.cache.lock();
            cache.unplaced.retain(|_, (key, _)| !picks(*key));
            let picked = cache.by_segment.iter().filter(|(_, (key, _))| picks(*key));
            Vec::from_iter(picked.map(|(segment, (_, keys))| (*segment, bytes_of(keys))))
        };
        let mut wiped_bytes = 0;
        for (segment, bytes) in picked {
            self.forget(segment);
            wiped_bytes += bytes;
            if wiped_bytes >= WIPED_BYTES_PER_TURN {
                wiped_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }
}

impl Shared {
    /// The door alone would not do, since it lags behind the view while the disk hangs.
    pub fn forbidden_keys(&self) -> impl Fn(SegmentKey) -> bool + use<> {
        let (is_fenced, view) = (self.door.fenced(), self.member.view());
        let is_denied = view.is_denied_keys(self.member.me());
        move |key| {
            is_denied
                || is_fenced(key)
                || view.key_state(key.tenant, key.version) >= Some(KeyState::Revoked)
        }
    }

    /// Keeps the key of a write where a revocation finds it, however long the write takes.
    pub fn hold_data_key(&self, chunk: ChunkId, key: SegmentKey, data_key: DataKey) {
        let mut cache = self.data_keys.cache.lock();
        if !self.forbidden_keys()(key) {
            cache.unplaced.insert(chunk, (key, data_key));
        }
    }

    pub fn take_held_data_key(&self, chunk: ChunkId) -> Option<DataKey> {
        Some(self.data_keys.cache.lock().unplaced.remove(&chunk)?.1)
    }
}

impl Store {
    /// Follows the memory that the keys take, and wakes for each MiB.
    pub fn data_key_bytes(&self) -> watch::Receiver<usize> {
        self.0.data_keys.bytes.subscribe()
    }

    /// Whether it is worth asking a key node for all of them.
    pub fn wants_data_keys_of(&self, segment: SegmentId) -> bool {
        self.0.data_keys.cache.lock().wants(segment)
    }

    /// How many writes that wait for the disk have their data keys in memory.
    pub fn unplaced_data_keys(&self) -> usize {
        self.0.data_keys.cache.lock().unplaced.len()
    }

    /// Unlike [`Self::data_key`], this does not count as a read.
    pub fn has_data_key(&self, place: Place) -> bool {
        self.0.data_keys.cache.lock().find(place).is_some()
    }

    pub fn data_key(&self, place: Place) -> Option<DataKey> {
        // Without a lease the view may lack a fence that the operator was told holds.
        let is_fenced = self.0.member.has_lease().then(|| self.fenced())?;
        let mut cache = self.0.data_keys.cache.lock();
        cache.count_read(place.segment);
        let (_, kept) = cache.find(place).filter(|(key, _)| !is_fenced(*key))?;
        Some(DataKey((&kept.1).into()))
    }

    /// In place of any that the same records had. Ignores those of a segment that is fenced or gone.
    pub fn keep_data_keys(&self, segment: SegmentId, new: &[PlacedKey]) {
        // Under its lock, so that a fence or an unlink either is seen here or finds the keys.
        self.0.data_keys.change(|cache| {
            let key = self.0.inventory.lock().segment(segment).map(|info| info.name.key);
            if let Some(key) = key.filter(|key| !self.0.forbidden_keys()(*key)) {
                cache.keep(segment, key, new);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use keyfall_types::{KeyVersion, TenantId};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SEGMENTS: u64 = 8000;
    const KEYS: u32 = 4;

    fn keep(cache: &mut Cache, segment: u64) {
        let keys = Vec::from_iter((0..KEYS).map(|offset| (offset, DataKey::default())));
        cache.keep(
            SegmentId(segment),
            SegmentKey { tenant: TenantId(1), version: KeyVersion(1) },
            &keys,
        );
        assert!(cache.bytes <= cache.max_bytes);
    }

    /// A tenth of the segments fit.
    fn written() -> Cache {
        let max_bytes = SEGMENTS as usize / 10 * KEYS as usize * size_of::<Kept>();
        let mut cache = Cache { max_bytes, ..Cache::default() };
        (0..SEGMENTS).for_each(|segment| keep(&mut cache, segment));
        cache
    }

    fn has(cache: &Cache, segment: u64) -> bool {
        cache.find(Place { segment: SegmentId(segment), offset: 0 }).is_some()
    }

    /// Returns how many of 200,000 reads missed, and how many segments were fetched.
    fn read(cache: &mut Cache, segments: Range<u64>) -> (u32, u32) {
        let (mut random, mut misses, mut fetches) = (StdRng::seed_from_u64(1), 0, 0);
        for _ in 0..200_000 {
            let segment = random.random_range(segments.clone());
            cache.count_read(SegmentId(segment));
            misses += u32::from(!has(cache, segment));
            if !has(cache, segment) && cache.wants(SegmentId(segment)) {
                keep(cache, segment);
                assert!(has(cache, segment), "it was fetched in vain");
                fetches += 1;
            }
        }
        (misses, fetches)
    }

    #[test]
    fn busy_segments_displace_idle_ones_and_outlast_a_flood_of_writes() {
        let mut cache = written();
        for busy in [3000..3400, 1000..1400, 5000..5400] {
            let (misses, fetches) = read(&mut cache, busy);
            assert!(misses < 60_000 && fetches <= 400, "{misses} misses, {fetches} fetches");
        }
        (SEGMENTS..SEGMENTS * 2).for_each(|segment| keep(&mut cache, segment));
        assert_eq!(read(&mut cache, 5000..5400), (0, 0));
    }

    #[test]
    fn a_new_write_displaces_keys_that_nobody_has_read() {
        assert!(has(&written(), SEGMENTS - 1));
    }

    #[test]
    fn reads_that_are_spread_evenly_fetch_few_segments() {
        let (misses, fetches) = read(&mut written(), 0..SEGMENTS);
        assert!(fetches * 50 < misses, "{misses} misses, {fetches} fetches");
    }
}
