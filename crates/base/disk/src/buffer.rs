//! Memory that direct I/O accepts.

use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

use crate::BLOCK_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Zeroed at first, aligned to a block, and given back to the system when dropped.
pub struct AlignedBuffer(MmapMut);

impl AlignedBuffer {
    /// Rounds `len` up to whole blocks.
    pub fn new(len: usize) -> Self {
        let len = len.max(1).next_multiple_of(BLOCK_BYTES);
        let memory = MmapMut::map_anon(len).expect("out of memory");
        if len >= HUGE_PAGE_BYTES {
            // The kernel pins each page of a direct transfer, and one huge page is 512 of them.
            memory.advise(Advice::HugePage).ok();
        }
        Self(memory)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}
