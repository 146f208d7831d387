//! What the store can answer from memory.

use std::collections::BTreeMap;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{ClusterView, ShardId};
use keyfall_types::{ChunkId, GroupId};

use crate::format::footer::Entry;
use crate::format::{SegmentId, SegmentKey};
use crate::inventory::{Amount, Unmended};
use crate::store::{Shared, Store};

impl Shared {
    fn own_shard(&self, view: &ClusterView, group: GroupId) -> Option<ShardId> {
        view.group_containing(group)?.1.shard_of(self.member.me())
    }

    /// Any shard does where this node has no seat.
    pub(crate) fn fits_seat(&self, view: &ClusterView, group: GroupId, entry: &Entry) -> bool {
        let own = self.own_shard(view, group.origin().narrowed_to(entry.chunk));
        own.is_none_or(|shard| shard == entry.shard())
    }
}

impl Store {
    /// Whether a sound copy is here. On a node with a seat in the group, only that seat's shard counts.
    pub fn has(&self, group: GroupId, chunk: ChunkId) -> bool {
        let fits = |entry| self.0.fits_seat(&self.0.member.view(), group, &entry);
        self.entry(group, chunk).is_some_and(|entry| !entry.is_damaged() && fits(entry))
    }

    /// Of a damaged copy too.
    pub fn entry(&self, group: GroupId, chunk: ChunkId) -> Option<Entry> {
        self.0.inventory.lock().index().get(group, chunk)
    }

    /// For each chunk, whether a sound copy with its digest is here, under an acceptable key, and fits
    /// this node's seat.
    pub fn confirm(&self, chunks: &[ChunkRef], accepts_revoked: bool) -> Vec<bool> {
        self.confirm_in(&self.0.member.view(), chunks, accepts_revoked)
    }

    /// The same for the seat that `view` gives this node.
    pub(crate) fn confirm_in(
        &self,
        view: &ClusterView,
        chunks: &[ChunkRef],
        accepts_revoked: bool,
    ) -> Vec<bool> {
        let (is_fenced, latest) = (self.0.door.fenced(), self.0.member.view());
        let inventory = self.0.inventory.lock();
        let is_good = |chunk: &ChunkRef| {
            let entry = inventory.index().get(chunk.group, chunk.id);
            let entry = entry.filter(|e| !e.is_damaged() && e.digest == chunk.digest.into());
            let entry = entry.filter(|entry| self.0.fits_seat(view, chunk.group, entry));
            let segment = entry.and_then(|entry| inventory.segment(entry.segment));
            let name = segment.map(|segment| segment.name).filter(|name| !name.is_foreign(&latest));
            name.is_some_and(|name| accepts_revoked || !is_fenced(name.key))
        };
        chunks.iter().map(is_good).collect()
    }

    /// The groups that the copies on this disk were written to, before any split.
    pub fn groups(&self) -> Vec<GroupId> {
        self.0.inventory.lock().index().groups()
    }

    /// A damaged copy counts too.
    pub fn has_any(&self, group: GroupId) -> bool {
        self.0.inventory.lock().index().entries(group, group.chunks()).next().is_some()
    }

    /// Equal on two nodes for each slice in which they [have](Self::has) the same chunks.
    pub fn summary(&self, group: GroupId) -> [u64; 256] {
        self.summarise(group, self.0.own_shard(&self.0.member.view(), group))
    }

    /// The same with other seats' shards, which may still serve a peer.
    pub fn summary_of_all_shards(&self, group: GroupId) -> [u64; 256] {
        self.summarise(group, None)
    }

    /// Whether any sound shard here is another seat's.
    pub fn has_other_shards(&self, group: GroupId) -> bool {
        self.summary(group) != self.summary_of_all_shards(group)
    }

    fn summarise(&self, group: GroupId, only: Option<ShardId>) -> [u64; 256] {
        // A cluster that has changed its code may keep many groups empty.
        if !self.has_any(group) {
            return [0; 256];
        }
        std::array::from_fn(|slice| {
            self.0.inventory.lock().index().summary(group, group.slice(slice as u8), only)
        })
    }

    /// In order, damaged copies included. It has all that were there throughout the call.
    pub fn entries(&self, group: GroupId, slice: u8) -> Vec<Entry> {
        self.0.entries(group, group.slice(slice)).collect()
    }

    /// The same for all of the group.
    pub fn all_entries(&self, group: GroupId) -> impl Iterator<Item = Entry> {
        self.0.entries(group, group.chunks())
    }

    pub fn damaged(&self) -> Vec<(GroupId, ChunkId)> {
        self.0.damaged(SegmentId(0)..=SegmentId(u64::MAX))
    }

    /// Those that keep the segment from going.
    pub fn damaged_in(&self, segment: SegmentId) -> Vec<(GroupId, ChunkId)> {
        self.0.damaged(segment..=segment)
    }

    /// `None` if the other witnesses could replace the damaged copy, or repair has yet to ask them.
    pub fn why_unmended(&self, group: GroupId, chunk: ChunkId) -> Option<Unmended> {
        self.0.inventory.lock().unmended.get(&(group.origin(), chunk)).copied()
    }

    pub fn is_lost(&self, group: GroupId, chunk: ChunkId) -> bool {
        self.why_unmended(group, chunk) == Some(Unmended::Lost)
    }

    pub fn set_unmended(&self, copies: BTreeMap<(GroupId, ChunkId), Unmended>) {
        let by_origin = |((group, chunk), why): ((GroupId, _), _)| ((group.origin(), chunk), why);
        let copies = copies.into_iter().map(by_origin).collect();
        let mut inventory = self.0.inventory.lock();
        inventory.unmended = copies;
        inventory.judgements += 1;
    }

    /// How often `set_unmended` was called since this start, which tells how old its word is.
    pub fn judgements(&self) -> u64 {
        self.0.inventory.lock().judgements
    }

    /// Returns once damage has been found since the last call returned. For one waiter.
    pub async fn damage_found(&self) {
        self.0.damage.notified().await;
    }

    /// What has moved from under `key` to a later one.
    pub fn rewritten(&self, key: SegmentKey) -> Amount {
        self.0.inventory.lock().totals.rewritten.get(&key).copied().unwrap_or_default()
    }

    /// The calls to the key service that sweeps have made for copies under `key`.
    pub fn key_calls(&self, key: SegmentKey) -> u64 {
        self.0.inventory.lock().totals.key_calls.get(&key).copied().unwrap_or_default()
    }

    /// They are saved with the rewrites that follow.
    pub fn count_key_calls(&self, key: SegmentKey, calls: u64) {
        self.0.inventory.lock().count_key_calls(key, calls);
    }

    pub fn segments(&self) -> Vec<SegmentId> {
        self.0.segments(None).map(|segment| segment.name.id).collect()
    }
}
