//! Which copies are live, in which segments, and who owns each segment. No I/O and no clock.
//!
//! Every decision of a swap is made here (rule 2): the index moves only from the record that was
//! rewritten, a segment has one owner at a time, and it may go only when nothing points into it.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{ChunkId, GroupId, TenantId};

use crate::format::footer::Entry;
use crate::format::{Place, SegmentId, SegmentName};
use crate::index::Index;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Owned by the appender.
    Open,
    /// Owned by nobody.
    Sealed,
    /// Owned by a rewrite, as a source or as its output.
    Claimed,
    /// The start could not read or sync it, so it must not be taken for empty.
    Unreadable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentInfo {
    pub name: SegmentName,
    pub phase: Phase,
    pub file_bytes: u64,
    /// Of the records that the index points at, damaged ones included.
    pub live_bytes: u64,
    pub live_copies: u64,
    /// Foreground reads since this start.
    pub reads: u64,
}

struct Segment {
    info: SegmentInfo,
    /// Records that a restart should not bring back.
    dropped_offsets: Vec<u32>,
}

/// A copy that was written again, and checked.
#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub group: GroupId,
    pub from: Place,
    pub to: Entry,
}

#[derive(Default)]
pub struct Ledger {
    index: Index,
    segments: BTreeMap<SegmentId, Segment>,
    by_tenant: BTreeSet<(TenantId, SegmentId)>,
    /// Unreadable, or claimed to be read again: their copies are not in the index.
    unread: BTreeSet<SegmentId>,
    /// No file, and no drop on disk, has this id or a later one.
    next_id: u64,
    file_bytes: u64,
    dropped_count: usize,
    unsaved_drops: Vec<Place>,
}

impl Ledger {
    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn segment(&self, id: SegmentId) -> Option<SegmentInfo> {
        self.segments.get(&id).map(|segment| segment.info)
    }

    pub fn segments(&self) -> impl Iterator<Item = SegmentInfo> {
        self.segments.values().map(|segment| segment.info)
    }

    pub fn segments_of(&self, tenant: TenantId) -> impl Iterator<Item = SegmentInfo> {
        let ids = self.by_tenant.range((tenant, SegmentId(0))..=(tenant, SegmentId(u64::MAX)));
        ids.map(|(_, id)| self.segments[id].info)
    }

    pub fn next_id(&self) -> SegmentId {
        SegmentId(self.next_id)
    }

    pub fn never_reuse(&mut self, id: SegmentId) {
        self.next_id = self.next_id.max(id.0 + 1);
    }

    pub fn add_segment(&mut self, name: SegmentName, phase: Phase) {
        let info =
            SegmentInfo { name, phase, file_bytes: 0, live_bytes: 0, live_copies: 0, reads: 0 };
        let old = self.segments.insert(name.id, Segment { info, dropped_offsets: Vec::new() });
        assert!(old.is_none(), "two segments have one id");
        self.by_tenant.insert((name.key.tenant, name.id));
        self.unread.extend((phase == Phase::Unreadable).then_some(name.id));
        self.never_reuse(name.id);
    }

    pub fn unread(&self) -> impl Iterator<Item = SegmentId> {
        self.unread.iter().copied()
    }

    fn segment_mut(&mut self, id: SegmentId) -> &mut Segment {
        self.segments.get_mut(&id).expect("a segment stays while it is owned or pointed at")
    }

    pub fn set_file_bytes(&mut self, id: SegmentId, bytes: u64) {
        let old = std::mem::replace(&mut self.segment_mut(id).info.file_bytes, bytes);
        self.file_bytes = self.file_bytes - old + bytes;
    }

    /// Takes a segment that is in phase `from`.
    pub fn claim(&mut self, id: SegmentId, from: Phase) -> Option<SegmentInfo> {
        let info = &mut self.segments.get_mut(&id).filter(|s| s.info.phase == from)?.info;
        info.phase = Phase::Claimed;
        Some(*info)
    }

    /// By its owner.
    pub fn release(&mut self, id: SegmentId, to: Phase) {
        if let Some(segment) = self.segments.get_mut(&id) {
            segment.info.phase = to;
        }
        if to != Phase::Unreadable {
            self.unread.remove(&id);
        }
    }

    /// Once true it stays so, as only a segment's owner adds copies to it.
    pub fn may_unlink(&self, id: SegmentId) -> bool {
        self.segment(id).is_some_and(|info| info.phase == Phase::Claimed && info.live_copies == 0)
    }

    /// The file is gone.
    pub fn forget(&mut self, id: SegmentId) {
        assert!(self.may_unlink(id), "a segment with live copies was unlinked");
        let Segment { info, dropped_offsets } = self.segments.remove(&id).expect("it was there");
        self.by_tenant.remove(&(info.name.key.tenant, id));
        self.file_bytes -= info.file_bytes;
        self.dropped_count -= dropped_offsets.len();
    }

    /// Takes the index that a start has built. Its segments have been added.
    pub fn adopt(&mut self, index: Index) {
        index.all().for_each(|(_, entry)| self.count_live(entry));
        self.index = index;
    }

    fn count_live(&mut self, entry: &Entry) {
        let info = &mut self.segment_mut(entry.segment).info;
        info.live_bytes += entry.bytes() as u64;
        info.live_copies += 1;
    }

    fn count_dead(&mut self, entry: &Entry) {
        let info = &mut self.segment_mut(entry.segment).info;
        info.live_bytes -= entry.bytes() as u64;
        info.live_copies -= 1;
    }

    /// A synced record becomes the chunk's copy, in place of any other.
    pub fn install(&mut self, group: GroupId, entry: Entry) {
        self.count_live(&entry);
        if let Some(old) = self.index.insert(group, entry) {
            self.count_dead(&old);
            self.bury(old.place());
        }
    }

    /// A record that turns up late replaces only a damaged copy, and only if it is sound itself.
    pub fn install_unless_held(&mut self, group: GroupId, entry: Entry) {
        match self.index.get(group, entry.chunk) {
            Some(held) if !held.is_damaged() || entry.is_damaged() => self.bury(entry.place()),
            _ => self.install(group, entry),
        }
    }

    /// Moves the index to a rewritten record, unless the copy was dropped or replaced meanwhile.
    pub fn swap(&mut self, Move { group, from, to }: Move) -> bool {
        let Some(old) = self.entry_at(group, to.chunk, from) else {
            self.bury(to.place());
            return false;
        };
        self.index.insert(group, to);
        self.count_live(&to);
        self.count_dead(&old);
        true
    }

    pub fn drop_copy(&mut self, group: GroupId, chunk: ChunkId) {
        if let Some(old) = self.index.remove(group, chunk) {
            self.count_dead(&old);
            self.bury(old.place());
        }
    }

    /// The chunk's entry, if it still points at `place`.
    pub fn entry_at(&self, group: GroupId, chunk: ChunkId, place: Place) -> Option<Entry> {
        self.index.get(group, chunk).filter(|entry| entry.place() == place)
    }

    /// False if the index has moved on from `place`.
    pub fn mark_damaged(&mut self, group: GroupId, chunk: ChunkId, place: Place) -> bool {
        let entry = self.entry_at(group, chunk, place);
        entry.inspect(|entry| _ = self.index.insert(group, entry.damaged())).is_some()
    }

    pub fn count_read(&mut self, id: SegmentId) {
        self.segment_mut(id).info.reads += 1;
    }

    /// Notes that the record at `place` should stay dead after a restart.
    pub fn bury(&mut self, place: Place) {
        self.segment_mut(place.segment).dropped_offsets.push(place.offset);
        self.dropped_count += 1;
        self.unsaved_drops.push(place);
    }

    pub fn dropped_offsets(&self, id: SegmentId) -> BTreeSet<u32> {
        self.segments[&id].dropped_offsets.iter().copied().collect()
    }

    pub fn dropped_count(&self) -> usize {
        self.dropped_count
    }

    pub fn take_unsaved_drops(&mut self) -> Vec<Place> {
        std::mem::take(&mut self.unsaved_drops)
    }

    pub fn all_drops(&self) -> Vec<Place> {
        let places = self.segments.iter().flat_map(|(id, segment)| {
            segment.dropped_offsets.iter().map(|offset| Place { segment: *id, offset: *offset })
        });
        places.collect()
    }
}
