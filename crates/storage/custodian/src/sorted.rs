//! An output that is put together in memory, with each group's records side by side.
//!
//! Clients' writes mix all of a node's groups. A hard disk would seek for each record of a group that
//! is copied from it (journal/rebuild-speed.md).

use std::collections::BTreeMap;
use std::ops::Range;

use keyfall_disk::{AlignedBuffer, BLOCK_BYTES};
use keyfall_store::Place;
use keyfall_store::format::footer::Listed;
use parking_lot::Mutex;

pub struct SortedOutput {
    /// Where each record goes, by where it comes from.
    offsets: BTreeMap<Place, u32>,
    span: Range<usize>,
    /// The file from its first byte.
    pub image: Mutex<AlignedBuffer>,
}

impl SortedOutput {
    /// `None` if the copies are in order already, and so need not wait in memory.
    pub fn new<'a>(copies: impl Iterator<Item = &'a Listed>, first_offset: usize) -> Option<Self> {
        let mut copies = Vec::from_iter(copies);
        if copies.is_sorted_by_key(|copy| copy.rank()) {
            return None;
        }
        copies.sort_by_key(|copy| copy.rank());
        let (mut offsets, mut end) = (BTreeMap::new(), first_offset);
        for copy in copies {
            offsets.insert(copy.entry.place(), end as u32);
            end += copy.entry.bytes();
        }
        Some(Self { offsets, span: first_offset..end, image: AlignedBuffer::new(end).into() })
    }

    pub fn offset_of(&self, copy: &Listed) -> u32 {
        self.offsets[&copy.entry.place()]
    }

    pub fn put(&self, offset: u32, record: &[u8]) {
        self.image.lock()[offset as usize..][..record.len()].copy_from_slice(record);
    }

    /// The records' bytes, cut at multiples of the disk's block.
    pub fn spans(&self, max_bytes: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let (Range { start, end }, step) =
            (self.span.clone(), max_bytes.next_multiple_of(BLOCK_BYTES));
        (0..end).step_by(step).map(move |at| at.max(start)..end.min(at + step))
    }
}
