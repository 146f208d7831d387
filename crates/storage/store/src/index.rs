//! Where each chunk's copy is. Held in memory and derived from the files at each start.
//!
//! A copy stays under the group that its record names, however often that group splits. A disk has at
//! most one shard of a chunk. That is another seat's only on a node that has left the group and come back.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keyfall_proto::view::ShardId;
use keyfall_types::{ChunkId, GroupId};

use crate::format::SegmentId;
use crate::format::footer::Entry;
use crate::leaves::{Leaves, Sorted};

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
    groups: BTreeMap<GroupId, Leaves>,
    damaged: BTreeMap<Located, Damage>,
}

pub type Located = (SegmentId, GroupId, ChunkId);

fn located(group: GroupId, entry: &Entry) -> Located {
    (entry.segment, group.origin(), entry.chunk)
}

impl Index {
    pub fn get(&self, group: GroupId, chunk: ChunkId) -> Option<Entry> {
        self.groups.get(&group.origin())?.get(chunk)
    }

    /// Returns the entry that it replaces.
    pub fn insert(&mut self, group: GroupId, entry: Entry) -> Option<Entry> {
        let old = self.groups.entry(group.origin()).or_default().insert(entry);
        if let Some(old) = &old {
            self.damaged.remove(&located(group, old));
        }
        if entry.is_damaged() {
            self.damaged.insert(located(group, &entry), Damage::ReadFailed);
        }
        old
    }

    pub fn remove(&mut self, group: GroupId, chunk: ChunkId) -> Option<Entry> {
        let leaves = self.groups.get_mut(&group.origin())?;
        let old = leaves.remove(chunk)?;
        if leaves.is_empty() {
            self.groups.remove(&group.origin());
        }
        self.damaged.remove(&located(group, &old));
        Some(old)
    }

    /// For a start. Returns the group's rivals.
    pub fn add_group(&mut self, group: GroupId, sorted: Sorted) -> Vec<Entry> {
        self.groups.insert(group, sorted.leaves);
        let damaged = sorted.damaged.iter();
        self.damaged.extend(damaged.map(|entry| (located(group, entry), Damage::ReadFailed)));
        sorted.rivals
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub fn summary(
        &self,
        group: GroupId,
        chunks: RangeInclusive<ChunkId>,
        only: Option<ShardId>,
    ) -> u64 {
        self.groups.get(&group.origin()).map_or(0, |leaves| leaves.summary(chunks, only))
    }

    /// In order of chunk id, damaged copies included.
    pub fn entries(
        &self,
        group: GroupId,
        chunks: RangeInclusive<ChunkId>,
    ) -> impl Iterator<Item = Entry> {
        let leaves = self.groups.get(&group.origin());
        leaves.map(|leaves| leaves.entries(chunks)).into_iter().flatten().copied()
    }

    pub fn has_damage(&self) -> bool {
        !self.damaged.is_empty()
    }

    /// In order.
    pub fn damaged_from(&self, first: Located) -> impl Iterator<Item = Located> {
        self.damaged.range(first..).map(|(copy, _)| *copy)
    }

    pub fn damage(&self, group: GroupId, chunk: ChunkId) -> Option<Damage> {
        let entry = self.has_damage().then(|| self.get(group, chunk))??;
        self.damaged.get(&located(group, &entry)).copied()
    }

    /// `entry` is the chunk's.
    pub fn set_damage(&mut self, group: GroupId, entry: Entry, damage: Option<Damage>) {
        self.insert(group, entry.with_damage(damage.is_some()));
        self.damaged.extend(damage.map(|damage| (located(group, &entry), damage)));
    }
}
