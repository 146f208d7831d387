//! Which copies are live, in which segments, and who owns each segment. No I/O and no clock.
//!
//! Every decision of a swap is made here (rule 2): the index moves only from the record that was
//! rewritten, a segment has one owner at a time, and it may go only when nothing points into it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;
use std::ops::{AddAssign, SubAssign};

use keyfall_disk::{BLOCK_BYTES, Stat};
use keyfall_proto::view::Code;
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::UnboundedSender;

use crate::format::footer::{Entry, footer_len};
use crate::format::{Place, SegmentId, SegmentKey, SegmentName};
use crate::index::{Damage, Index};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Owned by the appender.
    Open,
    /// Owned by nobody.
    Sealed,
    /// Owned by a rewrite, as a source or as its output.
    Claimed,
    /// It may have records that the index does not know, so it must not be taken for empty.
    Unread,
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
    /// Records that were dropped or replaced.
    pub dead_copies: u64,
    /// The dead bytes that holes have freed since this start.
    pub hole_bytes: u64,
    /// How often a record follows one of a higher [`Listed::rank`](crate::format::footer::Listed::rank).
    pub descents: u64,
}

impl SegmentInfo {
    /// By how much a rewrite would shorten it.
    pub fn dead_bytes(&self) -> u64 {
        let overhead = footer_len(self.live_copies as usize) + BLOCK_BYTES;
        self.file_bytes.saturating_sub(self.live_bytes + overhead as u64)
    }
}

struct Segment {
    info: SegmentInfo,
    /// Records that a restart should not bring back, in order. A segment has only some thousands.
    dropped_offsets: Vec<u32>,
    last_rank: Option<(GroupId, ChunkId)>,
    /// Of the file that the records were written to, or loaded from.
    file_id: Option<u64>,
    records_end: u64,
}

impl Segment {
    /// For each record, in the order of the file.
    fn note_record(&mut self, group: GroupId, entry: &Entry) {
        let rank = (group.origin(), entry.chunk);
        self.info.descents += u64::from(self.last_rank.replace(rank) > Some(rank));
        self.records_end = self.records_end.max(u64::from(entry.offset) + entry.bytes() as u64);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub bytes: u64,
    pub copies: u64,
}

impl Amount {
    pub fn of(entry: &Entry) -> Self {
        Self { bytes: entry.bytes() as u64, copies: 1 }
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = Self { bytes: self.bytes + other.bytes, copies: self.copies + other.copies };
    }
}

impl SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = Self { bytes: self.bytes - other.bytes, copies: self.copies - other.copies };
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        let mut sum = Self::default();
        amounts.for_each(|amount| sum += amount);
        sum
    }
}

/// What the sweeps have done, by the key that the copies were under.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    /// What has moved to a later key.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub rewritten: BTreeMap<SegmentKey, Amount>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub key_calls: BTreeMap<SegmentKey, u64>,
}

impl Totals {
    pub fn update(&mut self, later: Self) {
        self.rewritten.extend(later.rewritten);
        self.key_calls.extend(later.key_calls);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&SegmentKey) -> bool) {
        self.rewritten.retain(|key, _| is_kept(key));
        self.key_calls.retain(|key, _| is_kept(key));
    }
}

/// Why the other witnesses cannot replace a damaged copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unmended {
    /// All have answered, and too few have a sound one.
    Lost,
    /// This one does not answer, and may have what the others lack.
    Awaits(NodeId),
}

#[derive(Default)]
pub struct Inventory {
    index: Index,
    segments: BTreeMap<SegmentId, Segment>,
    by_tenant: BTreeSet<(TenantId, SegmentId)>,
    /// Unread, or claimed to be read again or to have its known copies rewritten.
    unread: BTreeSet<SegmentId>,
    /// No file, and no drop on disk, has this id or a later one.
    next_id: u64,
    file_bytes: u64,
    /// Of the live shards of each code.
    pub coded_bytes: BTreeMap<Code, u64>,
    dropped_count: usize,
    unsaved_drops: Vec<Place>,
    /// Saved with the drops that the rewrites made.
    pub totals: Totals,
    unsaved_totals: BTreeSet<SegmentKey>,
    /// The chunks of which a reload has found two different shards, and keeps both for now.
    pub awaited_trades: BTreeSet<(GroupId, ChunkId)>,
    pub unmended: BTreeMap<(GroupId, ChunkId), Unmended>,
    /// How often repair has judged that since this start.
    pub judgements: u64,
    /// How many records have become readable since this start, in unread segments or after damage.
    pub revived_copies: u64,
    pub drop_watcher: Option<UnboundedSender<(GroupId, Entry)>>,
}

impl Inventory {
    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn segment(&self, id: SegmentId) -> Option<SegmentInfo> {
        self.segments.get(&id).map(|segment| segment.info)
    }

    pub fn segments(&self, first: SegmentId) -> impl Iterator<Item = SegmentInfo> {
        self.segments.range(first..).map(|(_, segment)| segment.info)
    }

    pub fn segments_of(
        &self,
        tenant: TenantId,
        first: SegmentId,
    ) -> impl Iterator<Item = SegmentInfo> {
        let ids = self.by_tenant.range((tenant, first)..=(tenant, SegmentId(u64::MAX)));
        ids.map(|(_, id)| self.segments[id].info)
    }

    pub fn next_id(&self) -> SegmentId {
        SegmentId(self.next_id)
    }

    pub fn never_reuse(&mut self, id: SegmentId) {
        self.next_id = self.next_id.max(id.0 + 1);
    }

    pub fn add_segment(&mut self, name: SegmentName, phase: Phase) {
        let info = SegmentInfo {
            name,
            phase,
            file_bytes: 0,
            live_bytes: 0,
            live_copies: 0,
            reads: 0,
            dead_copies: 0,
            hole_bytes: 0,
            descents: 0,
        };
        let segment = Segment {
            info,
            dropped_offsets: Vec::new(),
            last_rank: None,
            file_id: None,
            records_end: 0,
        };
        let old = self.segments.insert(name.id, segment);
        assert!(old.is_none(), "two segments have one id");
        self.by_tenant.insert((name.key.tenant, name.id));
        self.unread.extend((phase == Phase::Unread).then_some(name.id));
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

    pub fn set_file_id(&mut self, id: SegmentId, file_id: Option<u64>) {
        self.segment_mut(id).file_id = file_id;
    }

    /// The file that has the segment's records, and the least size that it can have from now on.
    pub fn least_stat(&self, id: SegmentId) -> Option<Stat> {
        let Segment { info, file_id, records_end, .. } = self.segments.get(&id)?;
        Some(Stat { id: (*file_id)?, bytes: info.file_bytes.min(*records_end) })
    }

    /// The dead space as of `before` is holes now, and a new footer may have grown the file.
    pub fn note_holes(&mut self, before: SegmentInfo, file_bytes: u64) {
        self.set_file_bytes(before.name.id, file_bytes);
        self.segment_mut(before.name.id).info.hole_bytes =
            SegmentInfo { file_bytes, ..before }.dead_bytes();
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
        if to != Phase::Unread {
            self.unread.remove(&id);
        }
    }

    /// Also while it is claimed.
    pub fn is_unread(&self, id: SegmentId) -> bool {
        self.unread.contains(&id)
    }

    /// Once true it stays so, as only a segment's owner adds copies to it.
    pub fn may_unlink(&self, id: SegmentId) -> bool {
        self.segment(id).is_some_and(|info| info.phase == Phase::Claimed && info.live_copies == 0)
            && !self.is_unread(id)
    }

    /// The file is gone.
    pub fn forget(&mut self, id: SegmentId) {
        assert!(self.may_unlink(id), "a segment with live copies was unlinked");
        let Segment { info, dropped_offsets, .. } =
            self.segments.remove(&id).expect("it was there");
        self.by_tenant.remove(&(info.name.key.tenant, id));
        self.file_bytes -= info.file_bytes;
        self.dropped_count -= dropped_offsets.len();
    }

    /// For a start: `live` goes into the index that `adopt` will get, and the log has these drops.
    pub fn note_loaded(
        &mut self,
        id: SegmentId,
        live: &[(GroupId, Entry)],
        dropped_offsets: Vec<u32>,
    ) {
        self.dropped_count += dropped_offsets.len();
        live.iter().for_each(|(_, entry)| self.count_coded(entry, 1));
        let segment = self.segment_mut(id);
        live.iter().for_each(|(group, entry)| segment.note_record(*group, entry));
        let live: Amount = live.iter().map(|(_, entry)| Amount::of(entry)).sum();
        (segment.info.live_bytes, segment.info.live_copies) = (live.bytes, live.copies);
        segment.info.dead_copies = dropped_offsets.len() as u64;
        segment.dropped_offsets = dropped_offsets;
    }

    /// Takes the index that a start has built, and the records that it left out for another of the
    /// same chunk. Returns their segments, which are now unread.
    pub fn adopt(&mut self, index: Index, rivals: &[Entry]) -> Vec<SegmentId> {
        self.index = index;
        let mut contested = BTreeSet::new();
        for rival in rivals {
            self.count_dead(rival);
            self.segment_mut(rival.segment).info.phase = Phase::Unread;
            contested.insert(rival.segment);
        }
        self.unread.extend(&contested);
        contested.into_iter().collect()
    }

    fn count_live(&mut self, entry: &Entry) {
        self.count_coded(entry, 1);
        let info = &mut self.segment_mut(entry.segment).info;
        info.live_bytes += entry.bytes() as u64;
        info.live_copies += 1;
    }

    fn count_coded(&mut self, entry: &Entry, sign: i64) {
        if entry.shard().code() != Code::Copies {
            let bytes = self.coded_bytes.entry(entry.shard().code()).or_default();
            *bytes = bytes.saturating_add_signed(sign * entry.bytes() as i64);
        }
    }

    fn count_dead(&mut self, entry: &Entry) {
        self.count_coded(entry, -1);
        let info = &mut self.segment_mut(entry.segment).info;
        info.live_bytes -= entry.bytes() as u64;
        info.live_copies -= 1;
    }

    /// A synced record becomes the chunk's copy, in place of any other. Returns that one's key, if
    /// this counts as a rewrite.
    pub fn install(&mut self, group: GroupId, entry: Entry) -> Option<SegmentKey> {
        self.count_live(&entry);
        self.segment_mut(entry.segment).note_record(group, &entry);
        let old = self.index.insert(group, entry)?;
        self.count_dead(&old);
        if old.shard() != entry.shard() {
            self.announce_drop(group, old);
        }
        self.bury(old.place());
        self.count_rewrite(old.segment, &entry)
    }

    pub fn install_reloaded(&mut self, group: GroupId, entry: Entry) {
        self.revived_copies += 1;
        self.install(group, entry);
    }

    fn count_rewrite(&mut self, from: SegmentId, to: &Entry) -> Option<SegmentKey> {
        let [old, new] = [from, to.segment].map(|id| self.segments[&id].info.name.key);
        (old.version < new.version).then_some(())?;
        *self.totals.rewritten.entry(old).or_default() += Amount::of(to);
        self.unsaved_totals.insert(old);
        Some(old)
    }

    pub fn count_key_calls(&mut self, key: SegmentKey, calls: u64) {
        *self.totals.key_calls.entry(key).or_default() += calls;
        self.unsaved_totals.insert(key);
    }

    /// Moves the index to a rewritten record, unless the copy was dropped or replaced meanwhile.
    pub fn swap(&mut self, group: GroupId, from: Place, to: Entry) {
        if self.entry_at(group, to.chunk, from).is_some() {
            self.install(group, to);
            return;
        }
        self.bury(to.place());
        // A copy that was replaced has been counted.
        if self.index.get(group, to.chunk).is_none() {
            self.count_rewrite(from.segment, &to);
        }
    }

    pub fn drop_copy(&mut self, group: GroupId, chunk: ChunkId) {
        if let Some(old) = self.index.remove(group, chunk) {
            self.count_dead(&old);
            self.bury(old.place());
            self.announce_drop(group, old);
        }
    }

    fn announce_drop(&self, group: GroupId, entry: Entry) {
        self.drop_watcher.iter().for_each(|watcher| _ = watcher.send((group, entry)));
    }

    /// The chunk's entry, if it still points at `place`.
    pub fn entry_at(&self, group: GroupId, chunk: ChunkId, place: Place) -> Option<Entry> {
        self.index.get(group, chunk).filter(|entry| entry.place() == place)
    }

    /// Notes what a read of the record at `place` found. Returns whether that is news. A record that
    /// does not open stays so, however well it reads.
    pub fn mark(
        &mut self,
        group: GroupId,
        chunk: ChunkId,
        place: Place,
        damage: Option<Damage>,
    ) -> bool {
        let known = self.index.damage(group, chunk);
        let is_news = known != damage && known != Some(Damage::DoesNotOpen);
        let entry = self.entry_at(group, chunk, place).filter(|_| is_news);
        self.revived_copies += u64::from(entry.is_some() && damage.is_none());
        entry.inspect(|entry| self.index.set_damage(group, *entry, damage)).is_some()
    }

    pub fn count_read(&mut self, id: SegmentId) {
        self.segment_mut(id).info.reads += 1;
    }

    /// Notes that the record at `place` should stay dead after a restart.
    pub fn bury(&mut self, place: Place) {
        let Segment { info, dropped_offsets, .. } = self.segment_mut(place.segment);
        if let Err(at) = dropped_offsets.binary_search(&place.offset) {
            dropped_offsets.insert(at, place.offset);
            info.dead_copies += 1;
            self.dropped_count += 1;
            self.unsaved_drops.push(place);
        }
    }

    pub fn is_buried(&self, place: Place) -> bool {
        self.segments[&place.segment].dropped_offsets.binary_search(&place.offset).is_ok()
    }

    pub fn dropped_count(&self) -> usize {
        self.dropped_count
    }

    /// The drops since the last call, and the totals that have changed with them.
    pub fn take_unsaved(&mut self) -> (Vec<Place>, Totals) {
        let mut totals = Totals::default();
        for key in std::mem::take(&mut self.unsaved_totals) {
            totals.rewritten.extend(self.totals.rewritten.get(&key).map(|it| (key, *it)));
            totals.key_calls.extend(self.totals.key_calls.get(&key).map(|it| (key, *it)));
        }
        (std::mem::take(&mut self.unsaved_drops), totals)
    }

    pub fn drops_in(&self, segment: SegmentId) -> impl Iterator<Item = Place> {
        let offsets = self.segments.get(&segment).map_or(&[][..], |it| &it.dropped_offsets);
        offsets.iter().map(move |&offset| Place { segment, offset })
    }
}
