//! Where each chunk's copy is. Held in memory and derived from the files at each start.
//!
//! Sorted vectors, 256 to a group, take 48 bytes a copy and stay short enough to insert into.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{ChunkId, GroupId};

use crate::format::footer::Entry;

#[derive(Default)]
pub struct Index {
    groups: BTreeMap<GroupId, Group>,
    damaged: BTreeSet<(GroupId, ChunkId)>,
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
    fn make_room(&mut self) {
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
                bucket.make_room();
                bucket.entries.insert(at, entry);
                group.copies += 1;
                None
            }
        };
        bucket.summary ^= summary_term(&entry) ^ old.as_ref().map_or(0, summary_term);
        if entry.is_damaged() {
            self.damaged.insert((group_id, entry.chunk));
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

    pub fn all(&self) -> impl Iterator<Item = (GroupId, &Entry)> {
        self.groups.iter().flat_map(|(id, group)| {
            group.buckets.iter().flat_map(|bucket| &bucket.entries).map(|entry| (*id, entry))
        })
    }

    pub fn damaged(&self) -> impl Iterator<Item = (GroupId, ChunkId)> {
        self.damaged.iter().copied()
    }
}

/// Takes millions of entries in any order, and sorts once.
pub struct IndexBuilder(Index);

/// How many entries each bucket will get.
#[derive(Default)]
pub struct Census(BTreeMap<GroupId, Vec<usize>>);

impl Census {
    pub fn count(&mut self, group: GroupId, chunk: ChunkId) {
        self.0.entry(group).or_insert_with(|| vec![0; 256])[chunk.0[0] as usize] += 1;
    }
}

impl IndexBuilder {
    pub fn sized_for(Census(counts): Census) -> Self {
        let bucket = |count| Bucket { entries: Vec::with_capacity(count), summary: 0 };
        let group =
            |counts: Vec<_>| Group { buckets: counts.into_iter().map(bucket).collect(), copies: 0 };
        let groups = counts.into_iter().map(|(id, counts)| (id, group(counts))).collect();
        Self(Index { groups, damaged: BTreeSet::new() })
    }

    pub fn push(&mut self, group: GroupId, entry: Entry) {
        let bucket =
            &mut self.0.groups.entry(group).or_default().buckets[entry.chunk.0[0] as usize];
        bucket.make_room();
        bucket.entries.push(entry);
    }

    /// The index has one entry for each chunk. The others come with it, for the caller to judge.
    pub fn finish(self) -> (Index, Vec<(GroupId, Entry)>) {
        let Self(mut index) = self;
        let mut rivals = Vec::new();
        for (id, group) in &mut index.groups {
            for Bucket { entries, summary } in &mut group.buckets {
                entries.sort_unstable_by_key(|entry| order(entry.chunk));
                entries.dedup_by(|later, kept| {
                    let same = later.chunk == kept.chunk;
                    rivals.extend(same.then_some((*id, *later)));
                    same
                });
                *summary = entries.iter().fold(0, |sum, entry| sum ^ summary_term(entry));
                let damaged = entries.iter().filter(|entry| entry.is_damaged());
                index.damaged.extend(damaged.map(|entry| (*id, entry.chunk)));
                group.copies += entries.len();
            }
        }
        index.groups.retain(|_, group| group.copies > 0);
        (index, rivals)
    }
}
