//! Reads a segment's live copies in large direct blocks, for rewrites and scrubs.

mod seeks;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyfall_disk::{Access, BLOCK_BYTES, Queue};
use keyfall_proto::chunk::RecordHeader;
use keyfall_sched::{Class, Turn};

use crate::format::footer::{Entry, Listed};
use crate::format::record::{Head, MAX_RECORD_BYTES};
use crate::format::window::{Window, is_about_the_bytes};
use crate::format::{Hiding, SegmentId, SegmentName, buffer_for, scan};
use crate::inventory::Phase;
use crate::read::Reader;
use crate::store::{Shared, Store};

/// The most that a block spans. Aligned both as it is read and as it is written, it fits two huge pages.
pub const MAX_BLOCK_BYTES: usize = (4 << 20) - 3 * BLOCK_BYTES;
const _: () = assert!(MAX_BLOCK_BYTES >= MAX_RECORD_BYTES);
/// Dead space shorter than this is read through.
pub(crate) const MAX_GAP_BYTES: usize = 256 << 10;
/// Index entries to look at or change before clients get the lock again.
pub const ENTRIES_PER_LOCK: usize = 256;

/// The copies that were live in a segment when it was listed, in file order.
pub struct Listing {
    pub name: SegmentName,
    pub copies: Vec<Listed>,
}

/// Copies that one read fetches.
#[derive(Clone, Debug)]
pub struct Block {
    /// Positions in the listing.
    pub copies: Range<usize>,
    pub span: Range<usize>,
}

/// A copy, with its head and where its record lies in the buffer, unless those are lost.
pub type Fetched<'a> = (&'a Listed, Option<(Head, Range<usize>)>);

impl Listing {
    /// Each spans at most what `max_bytes` says as it is made, or else one record.
    pub fn blocks(&self, max_bytes: impl Fn() -> usize) -> impl Iterator<Item = Block> {
        let mut entries = self.copies.iter().map(|copy| &copy.entry).enumerate().peekable();
        std::iter::from_fn(move || {
            let (first, entry) = entries.next()?;
            let (mut copies, mut span) = (first..first + 1, entry.offset as usize..entry.end());
            let limit = span.start + max_bytes().min(MAX_BLOCK_BYTES);
            while let Some((at, entry)) = entries.next_if(|(_, entry)| {
                entry.end() <= limit && entry.offset as usize <= span.end + MAX_GAP_BYTES
            }) {
                (copies.end, span.end) = (at + 1, entry.end());
            }
            Some(Block { copies, span })
        })
    }

    /// Each copy of the block, in what [`Store::read_block`] read.
    pub fn find(&self, block: &Block, hiding: Hiding, bytes: &[u8]) -> Vec<Fetched<'_>> {
        let base = block.span.start - block.span.start % BLOCK_BYTES;
        let fetched =
            self.copies[block.copies.clone()].iter().map(|copy @ Listed { entry, .. }| {
                let at = entry.offset as usize - base..entry.end() - base;
                let head = bytes
                    .get(at.clone())
                    .and_then(|record| Head::parse(record, entry.place(), hiding));
                (copy, head.filter(|head| head.header.chunk.id == entry.chunk).zip(Some(at)))
            });
        fetched.collect()
    }
}

impl Shared {
    pub fn keep_live(&self, listed: &[Listed], live: &mut Vec<Listed>) {
        let inventory = self.inventory.lock();
        let is_live =
            |c: &&Listed| inventory.entry_at(c.group, c.entry.chunk, c.entry.place()).is_some();
        live.extend(listed.iter().filter(is_live));
    }
}

impl Store {
    /// Copies that the index places in the segment, but its file does not show, are checked one by one.
    pub async fn listing(&self, name: SegmentName) -> io::Result<Listing> {
        let before = self.0.inventory.lock().segment(name.id);
        let listed = self.0.run(Queue::Background, move |shared| {
            let file = shared.disk.open(&name.file_name(), Access::Direct)?;
            scan::listing(&mut Window::new(&*file, name.id, shared.hiding(name))?)
        });
        let listed = match listed.await {
            Err(error) if is_about_the_bytes(&error) => Vec::new(),
            other => other?,
        };
        let mut copies = Vec::with_capacity(listed.len());
        for slice in listed.chunks(ENTRIES_PER_LOCK) {
            self.0.keep_live(slice, &mut copies);
            tokio::task::yield_now().await;
        }
        let mut listing = Listing { name, copies };
        let after = self.0.inventory.lock().segment(name.id);
        if let Some((before, after)) = before.zip(after)
            && before.live_copies.min(after.live_copies) > listing.copies.len() as u64
        {
            // What joined an open segment later is too new to have been listed.
            let sound = self.check_unlisted(&listing, before.file_bytes).await;
            listing.copies.extend(sound);
            listing.copies.sort_by_key(|copy| copy.entry.offset);
        }
        Ok(listing)
    }

    /// Returns how much of `buffer` it filled, with zeroes for blocks that the disk refuses. For
    /// `Queue::BulkReads`.
    pub fn read_block(
        &self,
        name: SegmentName,
        block: &Block,
        buffer: &mut [u8],
        turn: &Turn,
    ) -> io::Result<usize> {
        turn.measure_seeks(|| self.0.time_seek());
        let file = self.0.disk.open(&name.file_name(), Access::Direct)?;
        let base = block.span.start - block.span.start % BLOCK_BYTES;
        let mut filled = 0;
        let read = turn.transfer((block.span.end - base).next_multiple_of(BLOCK_BYTES), |part| {
            if filled == part.start {
                filled += file.read_at(&mut buffer[part], (base + filled) as u64)?;
            }
            io::Result::Ok(())
        });
        match read {
            Err(error) if is_about_the_bytes(&error) => {
                let mut file = Window::new(&*file, name.id, self.hiding(name))?;
                let bytes = file.get(base..block.span.end).unwrap_or_default();
                buffer[..bytes.len()].copy_from_slice(bytes);
                Ok(bytes.len())
            }
            other => other.map(|()| filled),
        }
    }

    /// Reads every live copy of a segment, paced, and marks the damaged. Returns the heads it read.
    pub async fn scrub(&self, segment: SegmentId) -> Vec<RecordHeader> {
        // A claimed segment is being read through or written anyway, by its owner.
        let info = self.0.inventory.lock().segment(segment).filter(|s| s.phase != Phase::Claimed);
        let Some(info) = info else { return Vec::new() };
        self.scrub_file(info.name).await.unwrap_or_else(|error| {
            // An unlink may have come between.
            if self.0.inventory.lock().segment(segment).is_some() {
                tracing::warn!(file = info.name.file_name(), %error, "cannot scrub a segment");
            }
            Vec::new()
        })
    }

    async fn scrub_file(&self, name: SegmentName) -> io::Result<Vec<RecordHeader>> {
        let listing = Arc::new(self.listing(name).await?);
        let (mut headers, mut buffer) = (Vec::new(), buffer_for(MAX_BLOCK_BYTES));
        for block in listing.blocks(|| self.0.scheduler.block_bytes()) {
            let turn = self.0.scheduler.turn(Class::Scrub, block.span.len()).await;
            let (store, listing) = (self.clone(), listing.clone());
            let job = self.0.disk.run(Queue::BulkReads, move || {
                (store.scrub_block(&listing, &block, &mut buffer, &turn), buffer)
            });
            let found;
            (found, buffer) = job.await;
            for (copy, header, is_sound) in found? {
                headers.extend(header);
                if !is_sound {
                    self.check(copy.group, copy.entry.chunk).await.ok();
                }
            }
        }
        Ok(headers)
    }

    fn scrub_block(
        &self,
        listing: &Listing,
        block: &Block,
        buffer: &mut [u8],
        turn: &Turn,
    ) -> io::Result<Vec<(Listed, Option<RecordHeader>, bool)>> {
        let len = self.read_block(listing.name, block, buffer, turn)?;
        let judge = |(copy, found): Fetched| match found {
            Some((head, at)) => {
                let is_sound = head.sound_body(&buffer[at]).is_some();
                (*copy, Some(head.header), is_sound)
            }
            None => (*copy, None, false),
        };
        Ok(listing
            .find(block, self.hiding(listing.name), &buffer[..len])
            .into_iter()
            .map(judge)
            .collect())
    }

    /// Walks the whole index, but only after damage to both a footer and a head. Returns the sound ones.
    async fn check_unlisted(&self, listing: &Listing, end: u64) -> Vec<Listed> {
        let mut sound = Vec::new();
        let is_unlisted = |entry: &Entry| {
            entry.segment == listing.name.id
                && entry.end() as u64 <= end
                && listing.copies.binary_search_by_key(&entry.offset, |c| c.entry.offset).is_err()
        };
        for group in self.groups() {
            for slice in 0..=u8::MAX {
                for entry in self.entries(group, slice).into_iter().filter(is_unlisted) {
                    let read = self.read_placed(group, entry.chunk, Reader::Repair).await.ok();
                    let read = read.filter(|(_, place)| *place == entry.place());
                    sound.extend(read.map(|(it, at)| Listed::new(&it.header, at, entry.bytes())));
                }
                tokio::task::yield_now().await;
            }
        }
        sound
    }
}
