//! Where each chunk's copy is. Held in memory and derived from the files at each start.
//!
//! Sorted vectors, 256 to a group, take 48 bytes a copy and stay short enough to insert into.

use std::collections::BTreeMap;

use keyfall_types::{ChunkId, GroupId};

use crate::format::footer::Entry;

/// Why a copy does not count. Neither kind lets it be dropped unless it is replaced or condemned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// The disk refused the last read, or gave bytes that failed their checksum. The next may work.
    ReadFailed,
    /// It is as it was written, but the keys of two key nodes did not open it to its digest.
    DoesNotOpen,
}

#[derive(Default)]
pub struct Index {
    groups: BTreeMap<GroupId, Group>,
    damaged: BTreeMap<(GroupId, ChunkId), Damage>,
}

struct Group {
    /// By the first byte of the chunk id.
    buckets: Vec<Bucket>,
    copies: usize,
}

#[derive(Clone, Default)]
struct Bucket {
    entries: Vec<Entry>,
    /// The XOR of `summary_term` over the entries.
    summary: u64,
}

impl Default for Group {
    fn default() -> Self {
        Self { buckets: vec![Bucket::default(); 256], copies: 0 }
    }
}

fn order(chunk: ChunkId) -> u128 {
    u128::from_be_bytes(chunk.0)
}

/// Nodes compare these, so the formula is part of the wire format. Zero for a damaged copy.
fn summary_term(entry: &Entry) -> u64 {
    if entry.is_damaged() {
        return 0;
    }
    let (id, digest) = (order(entry.chunk), u128::from_be_bytes(entry.digest.0));
    [id >> 64, id, digest >> 64, digest].into_iter().fold(1, |hash: u64, word| {
        let mixed = (hash ^ word as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        mixed ^ (mixed >> 32)
    })
}

impl Bucket {
    fn find(&self, chunk: ChunkId) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&order(chunk), |entry| order(entry.chunk))
    }

    /// Doubling would waste up to half of the node's largest structure.
    fn grow_if_full(&mut self) {
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len() / 8 + 2);
        }
    }
}

impl Index {
    fn bucket(&self, group: GroupId, first_byte: u8) -> Option<&Bucket> {
        Some(&self.groups.get(&group)?.buckets[first_byte as usize])
    }

    pub fn get(&self, group: GroupId, chunk: ChunkId) -> Option<Entry> {
        let bucket = self.bucket(group, chunk.0[0])?;
        Some(bucket.entries[bucket.find(chunk).ok()?])
    }

    /// Returns the entry that it replaces.
    pub fn insert(&mut self, group_id: GroupId, entry: Entry) -> Option<Entry> {
        let group = self.groups.entry(group_id).or_default();
        let bucket = &mut group.buckets[entry.chunk.0[0] as usize];
        let old = match bucket.find(entry.chunk) {
            Ok(at) => Some(std::mem::replace(&mut bucket.entries[at], entry)),
            Err(at) => {
                bucket.grow_if_full();
                bucket.entries.insert(at, entry);
                group.copies += 1;
                None
            }
        };
        bucket.summary ^= summary_term(&entry) ^ old.as_ref().map_or(0, summary_term);
        if entry.is_damaged() {
            self.damaged.insert((group_id, entry.chunk), Damage::ReadFailed);
        } else {
            self.damaged.remove(&(group_id, entry.chunk));
        }
        old
    }

    pub fn remove(&mut self, group_id: GroupId, chunk: ChunkId) -> Option<Entry> {
        let group = self.groups.get_mut(&group_id)?;
        let bucket = &mut group.buckets[chunk.0[0] as usize];
        let old = bucket.entries.remove(bucket.find(chunk).ok()?);
        bucket.summary ^= summary_term(&old);
        if bucket.entries.len() < bucket.entries.capacity() / 2 {
            bucket.entries.shrink_to_fit();
        }
        group.copies -= 1;
        if group.copies == 0 {
            self.groups.remove(&group_id);
        }
        self.damaged.remove(&(group_id, chunk));
        Some(old)
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub fn summary(&self, group: GroupId) -> [u64; 256] {
        std::array::from_fn(|byte| self.bucket(group, byte as u8).map_or(0, |b| b.summary))
    }

    /// In order of chunk id, damaged copies included.
    pub fn entries(&self, group: GroupId, first_byte: u8) -> &[Entry] {
        self.bucket(group, first_byte).map_or(&[], |bucket| &bucket.entries)
    }

    pub fn damaged(&self) -> impl Iterator<Item = (GroupId, ChunkId)> {
        self.damaged.keys().copied()
    }

    pub fn damage(&self, group: GroupId, chunk: ChunkId) -> Option<Damage> {
        self.damaged.get(&(group, chunk)).copied()
    }

    /// `entry` is the chunk's.
    pub fn set_damage(&mut self, group: GroupId, entry: Entry, damage: Option<Damage>) {
        self.insert(group, entry.with_damage(damage.is_some()));
        self.damaged.extend(damage.map(|damage| ((group, entry.chunk), damage)));
    }
}

/// Takes millions of entries in any order, and sorts once.
#[derive(Default)]
pub struct IndexBuilder(BTreeMap<GroupId, Vec<Vec<Entry>>>);

impl IndexBuilder {
    pub fn extend(&mut self, entries: Vec<(GroupId, Entry)>) {
        // Pieces of one size are never moved, and the buckets take their memory over group by group.
        const PIECE_ENTRIES: usize = 1024;
        for (group, entry) in entries {
            let pieces = self.0.entry(group).or_default();
            if pieces.last().is_none_or(|piece| piece.len() == PIECE_ENTRIES) {
                pieces.push(Vec::with_capacity(PIECE_ENTRIES));
            }
            pieces.last_mut().expect("there is one now").push(entry);
        }
    }

    /// The index has the earliest record of each chunk. The others come with it, to be judged.
    pub fn finish(self) -> (Index, Vec<Entry>) {
        let (mut index, mut rivals) = (Index::default(), Vec::new());
        for (id, pieces) in self.0 {
            let (mut group, mut counts) = (Group::default(), [0; 256]);
            pieces.iter().flatten().for_each(|entry| counts[entry.chunk.0[0] as usize] += 1);
            group.buckets.iter_mut().zip(counts).for_each(|(b, n)| b.entries.reserve_exact(n));
            for entry in pieces.into_iter().flatten() {
                group.buckets[entry.chunk.0[0] as usize].entries.push(entry);
            }
            for Bucket { entries, summary } in &mut group.buckets {
                entries.sort_unstable_by_key(|entry| (order(entry.chunk), entry.place()));
                entries.dedup_by(|later, kept| {
                    let same = later.chunk == kept.chunk;
                    rivals.extend(same.then_some(*later));
                    same
                });
                *summary = entries.iter().fold(0, |sum, entry| sum ^ summary_term(entry));
                let damaged = entries.iter().filter(|entry| entry.is_damaged());
                index.damaged.extend(damaged.map(|entry| ((id, entry.chunk), Damage::ReadFailed)));
                group.copies += entries.len();
            }
            index.groups.insert(id, group);
        }
        (index, rivals)
    }
}
