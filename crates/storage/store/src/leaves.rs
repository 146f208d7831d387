//! One group's entries in order of chunk id, in leaves that are kept nearly full.
//!
//! This is most of a full node's memory. A plain B-tree would leave a third of it empty, so a full
//! leaf evens out with its neighbours before any is added. All leaves have one size, so the allocator
//! loses nothing between them (journal/sixty-million-copies.md).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keyfall_proto::view::ShardId;
use keyfall_types::ChunkId;

use crate::format::footer::Entry;

const LEAF_ENTRIES: usize = 64;
/// How many leaves even out together.
const NEIGHBOURS: usize = 16;
/// What each of them has left free at least, afterwards.
const SPARE_ENTRIES: usize = 2;
/// A leaf with fewer evens out too, which frees those that are no longer needed.
const FEW_ENTRIES: usize = LEAF_ENTRIES * 3 / 4;

/// Each is under the least id that belongs in it, and the first under zero.
pub struct Leaves(BTreeMap<u128, Leaf>);

struct Leaf {
    entries: Vec<Entry>,
    /// Of all its entries.
    summary: u64,
    /// A bit for each shard that an entry is of, or was since the leaf was dealt.
    shards: u32,
}

fn bit_of(shard: ShardId) -> u32 {
    1 << shard.to_bits()
}

fn order(chunk: ChunkId) -> u128 {
    u128::from_be_bytes(chunk.0)
}

/// Nodes compare these, so the formula is part of the wire format. Zero for a damaged copy.
/// It leaves the shard out, so that different seats compare as equal.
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

fn summary_of(entries: &[Entry], only: Option<ShardId>) -> u64 {
    let counted = entries.iter().filter(|entry| only.is_none_or(|shard| entry.shard() == shard));
    counted.fold(0, |sum, entry| sum ^ summary_term(entry))
}

fn empty_leaf() -> Vec<Entry> {
    Vec::with_capacity(LEAF_ENTRIES)
}

impl Leaf {
    fn new(entries: Vec<Entry>) -> Self {
        let shards = entries.iter().fold(0, |bits, entry| bits | bit_of(entry.shard()));
        Self { summary: summary_of(&entries, None), shards, entries }
    }

    fn summary(&self, only: Option<ShardId>) -> u64 {
        match only.is_none_or(|shard| self.shards == bit_of(shard)) {
            true => self.summary,
            false => summary_of(&self.entries, only),
        }
    }

    fn find(&self, chunk: ChunkId) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&order(chunk), |entry| order(entry.chunk))
    }

    fn within(&self, chunks: &RangeInclusive<ChunkId>) -> &[Entry] {
        let start = self.find(*chunks.start()).unwrap_or_else(|at| at);
        &self.entries[start..self.find(*chunks.end()).map_or_else(|at| at, |at| at + 1)]
    }
}

impl Default for Leaves {
    fn default() -> Self {
        Self([(0, Leaf::new(empty_leaf()))].into())
    }
}

impl Leaves {
    pub fn is_empty(&self) -> bool {
        self.0.values().all(|leaf| leaf.entries.is_empty())
    }

    fn leaf(&self, chunk: ChunkId) -> (&u128, &Leaf) {
        self.0.range(..=order(chunk)).next_back().expect("a leaf is under zero")
    }

    fn leaf_mut(&mut self, chunk: ChunkId) -> &mut Leaf {
        self.0.range_mut(..=order(chunk)).next_back().expect("a leaf is under zero").1
    }

    fn covering(
        &self,
        chunks: &RangeInclusive<ChunkId>,
    ) -> impl DoubleEndedIterator<Item = &Leaf> + use<'_> {
        self.0.range(*self.leaf(*chunks.start()).0..=order(*chunks.end())).map(|(_, leaf)| leaf)
    }

    pub fn get(&self, chunk: ChunkId) -> Option<Entry> {
        let (_, leaf) = self.leaf(chunk);
        Some(leaf.entries[leaf.find(chunk).ok()?])
    }

    pub fn entries(&self, chunks: RangeInclusive<ChunkId>) -> impl Iterator<Item = &Entry> {
        self.covering(&chunks).flat_map(move |leaf| leaf.within(&chunks))
    }

    pub fn summary(&self, chunks: RangeInclusive<ChunkId>, only: Option<ShardId>) -> u64 {
        let mut leaves = self.covering(&chunks);
        let ends = [leaves.next(), leaves.next_back()].into_iter().flatten();
        let ends = ends.map(|leaf| summary_of(leaf.within(&chunks), only));
        ends.chain(leaves.map(|leaf| leaf.summary(only))).fold(0, |sum, part| sum ^ part)
    }

    /// Returns the entry that it replaces.
    pub fn insert(&mut self, entry: Entry) -> Option<Entry> {
        let leaf = self.leaf_mut(entry.chunk);
        let old = match leaf.find(entry.chunk) {
            Ok(at) => Some(std::mem::replace(&mut leaf.entries[at], entry)),
            Err(_) if leaf.entries.len() == LEAF_ENTRIES => {
                self.even_out(entry.chunk);
                return self.insert(entry);
            }
            Err(at) => {
                leaf.entries.insert(at, entry);
                None
            }
        };
        leaf.summary ^= summary_term(&entry) ^ summary_of(old.as_slice(), None);
        leaf.shards |= bit_of(entry.shard());
        old
    }

    pub fn remove(&mut self, chunk: ChunkId) -> Option<Entry> {
        let leaf = self.leaf_mut(chunk);
        let old = leaf.entries.remove(leaf.find(chunk).ok()?);
        leaf.summary ^= summary_term(&old);
        if leaf.entries.len() < FEW_ENTRIES && self.0.len() > 1 {
            self.even_out(chunk);
        }
        Some(old)
    }

    /// Deals the entries of the leaves around `chunk` out again, to as many as they need.
    fn even_out(&mut self, chunk: ChunkId) {
        let later = self.0.range(order(chunk)..).take(NEIGHBOURS / 2).count();
        let first = self.0.range(..=order(chunk)).nth_back(NEIGHBOURS - later - 1);
        let first = first.map_or(0, |(least, _)| *least);
        let taken = self.0.extract_if(first.., |_, _| true).take(NEIGHBOURS);
        let old: Vec<_> = taken.map(|(_, leaf)| leaf.entries).collect();
        let entries = old.concat();
        let count = entries.len().div_ceil(LEAF_ENTRIES - SPARE_ENTRIES).max(1);
        self.deal(first, &entries, count, old);
    }

    /// Adds `count` leaves from `first` on, in the memory of `old` ones as far as that goes.
    fn deal(&mut self, first: u128, sorted: &[Entry], count: usize, mut old: Vec<Vec<Entry>>) {
        for nth in 0..count {
            let share = &sorted[sorted.len() * nth / count..sorted.len() * (nth + 1) / count];
            let mut entries = old.pop().unwrap_or_else(empty_leaf);
            share.clone_into(&mut entries);
            let least = if nth == 0 { first } else { order(share[0].chunk) };
            self.0.insert(least, Leaf::new(entries));
        }
    }
}

/// Takes millions of entries in any order, into the very memory that they stay in.
///
/// They are kept apart by the first four bits of their ids, so that a sort needs little more.
#[derive(Default)]
pub struct Unsorted([Vec<Vec<Entry>>; 16]);

impl Unsorted {
    pub fn push(&mut self, entry: Entry) {
        let leaves = &mut self.0[usize::from(entry.chunk.0[0] >> 4)];
        if leaves.last().is_none_or(|leaf| leaf.len() == LEAF_ENTRIES) {
            leaves.push(empty_leaf());
        }
        leaves.last_mut().expect("there is one now").push(entry);
    }

    pub fn sort(self) -> Sorted {
        let (mut sorted, mut is_first) = (Sorted::default(), true);
        for part in self.0.into_iter().filter(|part| !part.is_empty()) {
            let mut entries = part.concat();
            entries.sort_unstable_by_key(|entry| (order(entry.chunk), entry.place()));
            entries.dedup_by(|later, kept| {
                let same = later.chunk == kept.chunk;
                sorted.rivals.extend(same.then_some(*later));
                same
            });
            sorted.damaged.extend(entries.iter().filter(|entry| entry.is_damaged()));
            let first = if std::mem::take(&mut is_first) { 0 } else { order(entries[0].chunk) };
            sorted.leaves.deal(first, &entries, entries.len().div_ceil(LEAF_ENTRIES), part);
        }
        sorted
    }
}

#[derive(Default)]
pub struct Sorted {
    /// The earliest record of each chunk.
    pub leaves: Leaves,
    /// Some of those.
    pub damaged: Vec<Entry>,
    /// The later records, which have yet to be judged.
    pub rivals: Vec<Entry>,
}

#[cfg(test)]
mod tests;
