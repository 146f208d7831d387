//! Reads a segment's live copies in large direct blocks, for rewrites and scrubs.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use keyfall_disk::{Access, File, Queue};
use keyfall_proto::chunk::RecordHeader;

use crate::format::footer::{Entry, Listed};
use crate::format::record::{Head, MAX_RECORD_BYTES};
use crate::format::{SegmentId, SegmentName, buffer_for, read_aligned, scan};
use crate::ledger::Phase;
use crate::read::is_damage;
use crate::store::Store;

/// The most that a block spans. With its alignment it fits one huge page.
pub const MAX_BLOCK_BYTES: usize = (2 << 20) - 2 * keyfall_disk::BLOCK_BYTES;
const _: () = assert!(MAX_BLOCK_BYTES >= MAX_RECORD_BYTES);
/// Dead space shorter than this is read through.
const MAX_GAP_BYTES: usize = 256 << 10;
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

/// A copy, with its head and its record's bytes unless those are lost.
pub type Fetched<'a> = (&'a Listed, Option<(Head, &'a [u8])>);

impl Listing {
    /// Each spans at most `max_bytes`, or else one record.
    pub fn blocks(&self, max_bytes: usize) -> Vec<Block> {
        let mut blocks: Vec<Block> = Vec::new();
        for (at, Listed { entry, .. }) in self.copies.iter().enumerate() {
            let start = entry.offset as usize;
            match blocks.last_mut() {
                Some(Block { copies, span })
                    if entry.end() - span.start <= max_bytes.min(MAX_BLOCK_BYTES)
                        && start <= span.end + MAX_GAP_BYTES =>
                {
                    (copies.end, span.end) = (at + 1, entry.end());
                }
                _ => blocks.push(Block { copies: at..at + 1, span: start..entry.end() }),
            }
        }
        blocks
    }

    /// Each copy of the block. Blocks.
    pub fn read<'a>(
        &'a self,
        file: &dyn File,
        block: &Block,
        buffer: &'a mut [u8],
    ) -> io::Result<impl Iterator<Item = Fetched<'a>> + use<'a>> {
        let start = block.span.start;
        let bytes = match read_aligned(file, buffer, start as u64, block.span.len()) {
            Err(error) if is_damage(&error) => &[],
            other => other?,
        };
        Ok(self.copies[block.copies.clone()].iter().map(move |copy @ Listed { entry, .. }| {
            let record = bytes.get(entry.offset as usize - start..entry.end() - start);
            let head = record.and_then(|record| Head::parse(record, entry.place()));
            (copy, head.filter(|head| head.header.chunk.id == entry.chunk).zip(record))
        }))
    }
}

impl Store {
    /// Copies that the index places in the segment, but its file no longer shows, are marked damaged.
    pub async fn listing(&self, name: SegmentName) -> io::Result<Listing> {
        let before = self.0.ledger.lock().segment(name.id);
        let listed = self.0.run(Queue::Background, move |shared| {
            scan::listing(&*shared.disk.open(&name.file_name(), Access::Direct)?, name.id)
        });
        let listed = match listed.await {
            Err(error) if is_damage(&error) => Vec::new(),
            other => other?,
        };
        let mut copies = Vec::with_capacity(listed.len());
        for slice in listed.chunks(ENTRIES_PER_LOCK) {
            self.keep_live(slice, &mut copies);
            tokio::task::yield_now().await;
        }
        let listing = Listing { name, copies };
        let after = self.0.ledger.lock().segment(name.id);
        if let Some((before, after)) = before.zip(after)
            && before.live_copies.min(after.live_copies) > listing.copies.len() as u64
        {
            // What joined an open segment later is too new to have been listed.
            self.mark_unlisted(&listing, before.file_bytes).await;
        }
        Ok(listing)
    }

    fn keep_live(&self, listed: &[Listed], live: &mut Vec<Listed>) {
        let ledger = self.0.ledger.lock();
        let is_live =
            |c: &&Listed| ledger.entry_at(c.group, c.entry.chunk, c.entry.place()).is_some();
        live.extend(listed.iter().filter(is_live));
    }

    /// For `Listing::read`. Blocks.
    pub fn open_direct(&self, name: SegmentName) -> io::Result<Arc<dyn File>> {
        self.0.disk.open(&name.file_name(), Access::Direct)
    }

    /// Reads every live copy of a segment, paced, and marks the damaged. Returns the heads it read.
    pub async fn scrub(&self, segment: SegmentId) -> Vec<RecordHeader> {
        // A claimed segment is being read through or written anyway, by its owner.
        let info = self.0.ledger.lock().segment(segment).filter(|s| s.phase != Phase::Claimed);
        let Some(info) = info else { return Vec::new() };
        self.scrub_file(info.name).await.unwrap_or_else(|error| {
            // An unlink may have come between.
            if self.0.ledger.lock().segment(segment).is_some() {
                tracing::warn!(file = info.name.file_name(), %error, "cannot scrub a segment");
            }
            Vec::new()
        })
    }

    async fn scrub_file(&self, name: SegmentName) -> io::Result<Vec<RecordHeader>> {
        let listing = Arc::new(self.listing(name).await?);
        let (mut headers, mut buffer) = (Vec::new(), buffer_for(MAX_BLOCK_BYTES));
        for block in listing.blocks(self.0.pacer.block_bytes()) {
            self.0.pacer.take(block.span.len()).await;
            let (store, listing) = (self.clone(), listing.clone());
            let job = self.0.disk.run(Queue::Background, move || {
                (store.scrub_block(&listing, &block, &mut buffer), buffer)
            });
            let found;
            (found, buffer) = job.await;
            headers.extend(found?);
        }
        Ok(headers)
    }

    fn scrub_block(
        &self,
        listing: &Listing,
        block: &Block,
        buffer: &mut [u8],
    ) -> io::Result<Vec<RecordHeader>> {
        let mut headers = Vec::new();
        for (copy, found) in listing.read(&*self.open_direct(listing.name)?, block, buffer)? {
            if found.as_ref().is_none_or(|(head, record)| head.sound_body(record).is_none()) {
                self.mark_damaged(copy.group, copy.entry.chunk, copy.entry.place());
            }
            headers.extend(found.map(|(head, _)| head.header));
        }
        Ok(headers)
    }

    /// Walks the whole index, but only after damage to both a footer and a head.
    async fn mark_unlisted(&self, listing: &Listing, end: u64) {
        let is_unlisted = |entry: &&Entry| {
            entry.segment == listing.name.id
                && entry.end() as u64 <= end
                && listing.copies.binary_search_by_key(&entry.offset, |c| c.entry.offset).is_err()
        };
        for group in self.groups() {
            for first_byte in 0..=u8::MAX {
                let lost: Vec<Entry> = {
                    let ledger = self.0.ledger.lock();
                    let entries = ledger.index().entries(group, first_byte);
                    entries.iter().filter(is_unlisted).copied().collect()
                };
                for entry in lost {
                    self.mark_damaged(group, entry.chunk, entry.place());
                }
            }
            tokio::task::yield_now().await;
        }
    }
}
