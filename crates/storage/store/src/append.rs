//! Appends admitted records to their key's open segment, with one sync for all that have queued up.
//!
//! Each key has a queue, and at most one disk job that works it. Keys sync in parallel.
//!
//! A start must scan the records that no footer lists. While there are too many of those, the
//! segment that has waited longest gets a footer, and stays open for more.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::iter;
use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use keyfall_disk::{Access, AlignedBuffer, BLOCK_BYTES, File, Queue};
use keyfall_proto::store::StoreError;
use tokio::sync::oneshot;

use crate::door::Pass;
use crate::format::footer::{self, Footer, Listed, footer_len};
use crate::format::record::{Head, head_len};
use crate::format::window::Window;
use crate::format::{Hiding, Place, SegmentKey, SegmentName, frame};
use crate::inventory::Phase;
use crate::space::{MAX_SEGMENT_COPIES, Need};
use crate::store::{Shared, store_error};

const MAX_BATCH_BYTES: usize = 4 << 20;
/// What all unlisted records may weigh together, in full segments.
const MAX_UNLISTED_SEGMENTS: usize = 8;
/// What a record weighs at least, so that the limit bounds memory too.
const MIN_RECORD_WEIGHT: usize = 4096;
/// A footer that more records follow is dead space. So a segment is sealed instead, once the records
/// that a footer adds weigh less than this many times its size.
const MIN_WEIGHT_PER_FOOTER_BYTE: usize = 8;
const KEPT_BUFFERS: usize = 4;
const DIRECT_BYTES: usize = 32 << 10;
/// A batch may pass its limit by one record.
const DIRECT_BUFFER_BYTES: usize = MAX_BATCH_BYTES + (2 << 20);
const SMALL_BATCH_BYTES: usize = 64 << 10;
const BUSY_SEGMENT_RECORDS: usize = 64;

pub struct Append {
    pub head: Head,
    pub body: Bytes,
    /// False for a repair.
    pub is_clients: bool,
    pub need: Need,
    pub pass: Pass,
    pub done: oneshot::Sender<Result<(), StoreError>>,
}

impl Append {
    fn answer(self, outcome: Result<(), StoreError>) {
        drop(self.pass);
        self.done.send(outcome).ok();
    }
}

#[derive(Default)]
pub struct Appenders {
    by_key: BTreeMap<SegmentKey, Appender>,
    /// The keys with unlisted records, by the number of the batch that brought the first.
    unlisted: BTreeMap<u64, SegmentKey>,
    unlisted_weight: usize,
    batches: u64,
    idle_buffers: Vec<AlignedBuffer>,
    buffers_were_used: bool,
}

#[derive(Default)]
struct Appender {
    queue: VecDeque<Append>,
    /// Taken by the job while it writes.
    segment: Option<OpenSegment>,
    has_job: bool,
    wanted: Option<Finish>,
    /// Its entry in `unlisted`, and its share of the weight.
    unlisted: Option<(u64, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Finish {
    Footer,
    Seal,
}

struct OpenSegment {
    name: SegmentName,
    /// All the records in this are synced.
    len: usize,
    zeroed_len: usize,
    /// Where the last footer ends, or zero.
    listed_len: usize,
    listed_copies: usize,
    /// Those after it.
    records: Vec<Listed>,
}

impl OpenSegment {
    fn copies(&self) -> usize {
        self.listed_copies + self.records.len()
    }

    fn unlisted_weight(&self) -> usize {
        (self.len - self.listed_len).max(self.records.len() * MIN_RECORD_WEIGHT)
    }

    /// A sync is cheaper if the file need not grow, so a busy segment of small writes is zeroed ahead.
    fn zeroes_to_follow(&mut self, written: Range<usize>) -> &'static [u8] {
        static ZEROES: [u8; 512 << 10] = [0; _];
        let is_busy = self.records.len() >= BUSY_SEGMENT_RECORDS;
        let is_small =
            written.len() <= SMALL_BATCH_BYTES && self.len < self.copies() * DIRECT_BYTES / 2;
        if !is_busy || !is_small || written.end <= self.zeroed_len {
            return &[];
        }
        let zeroes = &ZEROES[..ZEROES.len().min(written.end / 2)];
        self.zeroed_len = written.end + zeroes.len();
        zeroes
    }
}

/// Fresh page cache costs more CPU than all else in a large write, and repairs should not push
/// clients' data out of it (rule 12). Small records are cached: a read from disk costs them most.
fn access_for(batch: &[Append], bytes: usize) -> Access {
    let cached_records = batch.iter().filter(|append| append.is_clients).count();
    if bytes >= DIRECT_BYTES * cached_records.max(1) { Access::Direct } else { Access::Cached }
}

impl Appender {
    fn take_batch(&mut self, max_bytes: usize) -> Vec<Append> {
        let mut bytes = 0;
        let fitting = self.queue.iter().take_while(|append| {
            let has_space = bytes < max_bytes;
            bytes += append.head.record_len().max(MIN_RECORD_WEIGHT);
            has_space
        });
        let count = fitting.count();
        self.queue.drain(..count).collect()
    }
}

impl Appenders {
    /// Gives up the buffers, or all but a few if any was used since the last call.
    pub fn shrink(&mut self) -> Vec<AlignedBuffer> {
        let kept = if std::mem::take(&mut self.buffers_were_used) { KEPT_BUFFERS } else { 0 };
        self.idle_buffers.split_off(kept.min(self.idle_buffers.len()))
    }

    fn set_unlisted_weight(&mut self, key: SegmentKey, weight: usize) -> &mut Appender {
        let appender = self.by_key.get_mut(&key).expect("only its job removes an appender");
        self.batches += 1;
        let (batch, old_weight) = appender.unlisted.take().unwrap_or((self.batches, 0));
        self.unlisted_weight = self.unlisted_weight - old_weight + weight;
        self.unlisted.remove(&batch);
        if weight > 0 {
            appender.unlisted = Some((batch, weight));
            self.unlisted.insert(batch, key);
        }
        appender
    }

    /// The oldest, and not the largest: a busy key fills its segment before its turn comes.
    fn take_oldest_if_over(&mut self, max_weight: usize) -> Option<SegmentKey> {
        let key = *self.unlisted.values().next().filter(|_| self.unlisted_weight > max_weight)?;
        self.set_unlisted_weight(key, 0);
        Some(key)
    }
}

impl Shared {
    pub(crate) fn append(self: &Arc<Self>, append: Append) {
        let key = SegmentKey::of(&append.head.header);
        self.tell_appender(key, |appender| appender.queue.push_back(append));
    }

    /// Starts to seal the open segments of the keys that `picks` picks.
    pub(crate) fn seal_where(self: &Arc<Self>, picks: impl Fn(SegmentKey) -> bool) {
        let keys: Vec<_> = self.appenders.lock().by_key.keys().copied().collect();
        keys.into_iter().filter(|key| picks(*key)).for_each(|key| self.seal_soon(key));
    }

    pub(crate) fn seal_soon(self: &Arc<Self>, key: SegmentKey) {
        self.tell_appender(key, |appender| appender.wanted = Some(Finish::Seal));
    }

    fn tell_appender(self: &Arc<Self>, key: SegmentKey, tell: impl FnOnce(&mut Appender)) {
        let mut appenders = self.appenders.lock();
        let appender = appenders.by_key.entry(key).or_default();
        tell(appender);
        if !std::mem::replace(&mut appender.has_job, true) {
            drop(appenders);
            self.spawn_appender(key);
        }
    }

    fn spawn_appender(self: &Arc<Self>, key: SegmentKey) {
        let shared = self.clone();
        self.disk.spawn(Queue::Writes, Box::new(move || shared.work_queue(key)));
    }

    /// A few batches, then back to the end of the line, so that a busy key cannot keep a thread.
    fn work_queue(self: &Arc<Self>, key: SegmentKey) {
        const TURN_BATCHES: usize = 8;
        for _ in 0..TURN_BATCHES {
            if !self.work_batch(key) {
                return;
            }
        }
        self.spawn_appender(key);
    }

    /// Returns whether the job has more to do.
    fn work_batch(self: &Arc<Self>, key: SegmentKey) -> bool {
        let segment_bytes = self.space.segment_bytes() as usize;
        let (batch, mut segment, mut wanted) = {
            let mut appenders = self.appenders.lock();
            let appender = appenders.by_key.get_mut(&key).expect("only its job removes it");
            let batch = appender.take_batch(MAX_BATCH_BYTES.min(segment_bytes / 16).max(1));
            (batch, appender.segment.take(), appender.wanted.take())
        };
        let batch = self.refuse_what_does_not_fit(batch);
        if !batch.is_empty() {
            let outcome = self.commit(key, &mut segment, &batch).map_err(store_error);
            batch.into_iter().for_each(|append| append.answer(outcome.clone()));
        }
        if let Some(open) = &mut segment {
            let is_full = open.len >= segment_bytes
                || open.copies() + MAX_BATCH_BYTES / MIN_RECORD_WEIGHT > MAX_SEGMENT_COPIES;
            let is_dear =
                footer_len(open.copies()) * MIN_WEIGHT_PER_FOOTER_BYTE > open.unlisted_weight();
            if is_full || (wanted.is_some() && is_dear && !open.records.is_empty()) {
                wanted = Some(Finish::Seal);
            }
            if wanted == Some(Finish::Seal) || (wanted.is_some() && !self.add_footer(open)) {
                self.seal(&mut segment);
            }
        }
        self.end_batch(key, segment, segment_bytes)
    }

    fn refuse_what_does_not_fit(&self, mut batch: Vec<Append>) -> Vec<Append> {
        for need in [Need::MovedCopy, Need::NewData, Need::MissingCopy, Need::Replacement] {
            let bytes = batch.iter().map(|append| append.head.record_len() as u64).sum();
            if batch.iter().any(|append| append.need == need)
                && let Err(error) = self.space.check_space_for_records(need, bytes)
            {
                let error = store_error(error);
                let refused = batch.extract_if(.., |append| append.need == need);
                refused.for_each(|append| append.answer(Err(error.clone())));
            }
        }
        batch
    }

    fn end_batch(
        self: &Arc<Self>,
        key: SegmentKey,
        segment: Option<OpenSegment>,
        segment_bytes: usize,
    ) -> bool {
        let weight = segment.as_ref().map_or(0, OpenSegment::unlisted_weight);
        let mut appenders = self.appenders.lock();
        let appender = appenders.set_unlisted_weight(key, weight);
        appender.segment = segment;
        appender.has_job = appender.wanted.is_some() || !appender.queue.is_empty();
        let has_more = appender.has_job;
        if !has_more && appender.segment.is_none() {
            appenders.by_key.remove(&key);
        }
        let max_weight = MAX_UNLISTED_SEGMENTS * segment_bytes;
        let oldest: Vec<_> = iter::from_fn(|| appenders.take_oldest_if_over(max_weight)).collect();
        drop(appenders);
        for key in oldest {
            self.tell_appender(key, |it| it.wanted = it.wanted.max(Some(Finish::Footer)));
        }
        has_more
    }

    /// Writes, syncs, and only then lets the index see the records.
    fn commit(
        &self,
        key: SegmentKey,
        open: &mut Option<OpenSegment>,
        batch: &[Append],
    ) -> io::Result<()> {
        let bytes: usize = batch.iter().map(|append| append.head.record_len()).sum();
        let segment = open.get_or_insert_with(|| {
            let name = self.new_segment(key, Phase::Open);
            let records = Vec::new();
            OpenSegment { name, len: 0, zeroed_len: 0, listed_len: 0, listed_copies: 0, records }
        });
        let records = match self.write_batch(segment, batch, bytes) {
            Ok(records) => records,
            Err(error) => {
                tracing::error!(file = segment.name.file_name(), %error, "cannot store records");
                self.health.note_failed_append(&segment.name.file_name(), &error);
                self.space.end_credit();
                // The index may vouch for records that the file with that name lacks.
                if error.kind() == keyfall_disk::REPLACED {
                    self.member.ask_for_restart();
                }
                // Nothing says what the file's tail holds now, so later records get a new file.
                self.seal(open);
                return Err(error);
            }
        };
        let mut inventory = self.inventory.lock();
        inventory.set_file_bytes(segment.name.id, segment.len as u64);
        let replaced: Vec<_> =
            records.iter().filter_map(|it| inventory.install(it.group, it.entry)).collect();
        drop(inventory);
        self.log_replacements(&replaced);
        segment.records.extend(records);
        Ok(())
    }

    /// A certificate counts these copies as rewritten, though the audit has no unwrap of them.
    fn log_replacements(&self, old_keys: &[SegmentKey]) {
        for alike in old_keys.chunk_by(PartialEq::eq) {
            let (SegmentKey { tenant, version }, view) = (alike[0], self.member.view());
            let live = view.tenants.get(&tenant).and_then(|it| it.live_keys.get(&version));
            let (key, copies) = (live.map(|it| it.fingerprint.to_string()), alike.len());
            tracing::info!(key, copies, "replaced copies with ones under a later key");
        }
    }

    fn write_batch(
        &self,
        segment: &mut OpenSegment,
        batch: &[Append],
        bytes: usize,
    ) -> io::Result<Vec<Listed>> {
        let (is_new, access) = (segment.len == 0, access_for(batch, bytes));
        let mut file_header = Vec::new();
        if is_new {
            self.create_file(segment.name, Access::Cached)?;
            file_header = frame(&self.header_of(segment.name));
        }
        // A direct batch shares no block with another, so the page cache never has a stale one.
        let unit = if access == Access::Direct { BLOCK_BYTES } else { 1 };
        let start = segment.len.next_multiple_of(unit);
        let (heads, records) =
            lay_out(segment, self.hiding(segment.name), start + file_header.len(), batch);
        let end = (start + file_header.len() + bytes).next_multiple_of(unit);
        let mut parts = vec![IoSlice::new(&file_header)];
        for (head, append) in heads.iter().zip(batch) {
            parts.extend([IoSlice::new(head), IoSlice::new(&append.body)]);
        }
        let file = match access {
            Access::Direct => self.write_direct(segment.name, &parts, start..end)?,
            Access::Cached => {
                parts.push(IoSlice::new(segment.zeroes_to_follow(start..end)));
                let file = self.cached_file(segment.name)?;
                file.write_parts_at(&mut parts, start as u64)?;
                file
            }
        };
        file.sync()?;
        if is_new {
            self.disk.sync_dir()?;
        }
        segment.len = end;
        Ok(records)
    }

    fn write_direct(
        &self,
        name: SegmentName,
        parts: &[IoSlice<'_>],
        span: Range<usize>,
    ) -> io::Result<Arc<dyn File>> {
        let idle = self.appenders.lock().idle_buffers.pop();
        let mut buffer = idle.unwrap_or_else(|| AlignedBuffer::new(DIRECT_BUFFER_BYTES));
        let mut rest = &mut buffer[..span.len()];
        parts.iter().for_each(|part| rest.put_slice(part));
        rest.fill(0);
        let open = || self.disk.open(&name.file_name(), Access::Direct);
        let file = self.direct_files.get_or_insert_with(&name.id, open)?;
        file.write_at(&buffer[..span.len()], span.start as u64)?;
        let mut appenders = self.appenders.lock();
        appenders.idle_buffers.push(buffer);
        appenders.buffers_were_used = true;
        Ok(file)
    }

    fn seal(&self, open: &mut Option<OpenSegment>) {
        if let Some(mut segment) = open.take() {
            // A descriptor would keep the bytes on the disk after an unlink.
            self.direct_files.remove(&segment.name.id);
            self.add_footer(&mut segment);
            self.inventory.lock().release(segment.name.id, Phase::Sealed);
        }
    }

    /// Returns whether it worked. A segment without a footer is only slower to load.
    fn add_footer(&self, segment: &mut OpenSegment) -> bool {
        let name = segment.name;
        let written = self.cached_file(name).and_then(|file| {
            file.truncate(segment.len as u64)?;
            if segment.records.is_empty() && segment.listed_len > 0 {
                return Ok(segment.len as u64);
            }
            let mut window = Window::new(&*file, name.id, self.hiding(name))?;
            let mut records = match segment.listed_len {
                0 => Vec::new(),
                end => Footer::ending_at(&mut window, end, Footer::listing)?
                    .ok_or_else(|| io::Error::other("the footer before it is damaged"))?,
            };
            records.extend(&segment.records);
            append_footer(&*file, name, self.hiding(name), &records)
        });
        let no_footer = |error: &_| tracing::warn!(file = name.file_name(), %error, "no footer");
        let Ok(size) = written.inspect_err(no_footer) else { return false };
        self.inventory.lock().set_file_bytes(name.id, size);
        segment.listed_copies += std::mem::take(&mut segment.records).len();
        (segment.len, segment.listed_len, segment.zeroed_len) = (size as usize, size as usize, 0);
        true
    }
}

/// Returns the file's new size. The records must be synced.
pub fn append_footer(
    file: &dyn File,
    name: SegmentName,
    hiding: Hiding,
    records: &[Listed],
) -> io::Result<u64> {
    let (size, footer) = (file.size()?, footer::encode(name.id, hiding, records));
    file.write_at(&footer, size)?;
    let size = size + footer.len() as u64;
    // XFS answers that write by taking as much space again beyond the end, for minutes. This frees it.
    file.truncate(size)?;
    Ok(size)
}

/// Each record's encoded head, and where it goes.
fn lay_out(
    segment: &OpenSegment,
    hiding: Hiding,
    start: usize,
    batch: &[Append],
) -> (Vec<Vec<u8>>, Vec<Listed>) {
    let mut offset = start;
    let place_next = |append: &Append| {
        let place = Place { segment: segment.name.id, offset: offset as u32 };
        let head = Head { synced_len: segment.len as u32, ..append.head.clone() };
        let mut encoded = vec![0; head_len(&head.header)];
        head.write(place, hiding, &mut encoded);
        offset += head.record_len();
        (encoded, Listed::new(&head.header, place, head.record_len()))
    };
    batch.iter().map(place_next).unzip()
}
