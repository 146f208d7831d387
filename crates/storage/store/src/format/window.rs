//! Reads any bytes of a segment file with direct I/O, and gets past blocks that the disk refuses.

use std::io;
use std::ops::Range;

use bytes::{Buf, BytesMut};
use keyfall_disk::{BLOCK_BYTES, File};
use rustix::io::Errno;

use super::{Hiding, SegmentId};

/// Each costs a failing drive seconds, and more than this in one read are no passing flaw.
const MAX_REFUSED_BLOCKS: usize = 256;

/// Whether the drive says that the bytes are gone: a bad sector, or a failed integrity check.
/// Only direct reads show this, as the page cache turns every failure into `IO`.
fn is_lost(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NODATA | Errno::ILSEQ))
}

/// Whether an error is about these bytes, and not about something that the node is short of.
pub fn is_about_the_bytes(error: &io::Error) -> bool {
    keyfall_disk::is_refusal(error) || error.kind() == io::ErrorKind::NotFound
}

/// Zeroed and aligned to a block. From the heap, since a fresh mapping costs more than a small read.
pub fn aligned_bytes(len: usize) -> BytesMut {
    let mut bytes = BytesMut::zeroed(len + BLOCK_BYTES);
    bytes.advance(bytes.as_ptr().addr().wrapping_neg() % BLOCK_BYTES);
    bytes.truncate(len);
    bytes
}

/// A file, and the part of it that was read last. Blocks that the disk refuses read as zeroes.
pub struct Window<'a> {
    file: &'a dyn File,
    pub segment: SegmentId,
    pub hiding: Hiding<'a>,
    pub file_bytes: usize,
    start: usize,
    bytes: BytesMut,
    /// The first refusal that may pass. What such a block holds is unknown, and not lost.
    unknown: Option<io::Error>,
}

impl<'a> Window<'a> {
    pub fn new(file: &'a dyn File, segment: SegmentId, hiding: Hiding<'a>) -> io::Result<Self> {
        let file_bytes = file.size()?.min(u32::MAX.into()) as usize;
        Ok(Self {
            file,
            segment,
            hiding,
            file_bytes,
            start: 0,
            bytes: BytesMut::new(),
            unknown: None,
        })
    }

    /// Fewer bytes at the file's end.
    pub fn get(&mut self, span: Range<usize>) -> io::Result<&[u8]> {
        let span = span.start.min(self.file_bytes)..span.end.min(self.file_bytes);
        if span.start < self.start || self.start + self.bytes.len() < span.end {
            let start = span.start - span.start % BLOCK_BYTES;
            let mut bytes = aligned_bytes(span.end.next_multiple_of(BLOCK_BYTES) - start);
            match self.file.read_at(&mut bytes, start as u64) {
                Err(error) if is_about_the_bytes(&error) => self.read_each(&mut bytes, start)?,
                other => drop(other?),
            }
            (self.start, self.bytes) = (start, bytes);
        }
        Ok(&self.bytes[span.start - self.start..span.end - self.start])
    }

    fn read_each(&mut self, blocks: &mut [u8], start: usize) -> io::Result<()> {
        let mut refused = 0;
        for (block, offset) in blocks.chunks_mut(BLOCK_BYTES).zip((start..).step_by(BLOCK_BYTES)) {
            let Err(error) = self.file.read_at(block, offset as u64) else { continue };
            block.fill(0);
            refused += usize::from(!is_lost(&error));
            if refused > MAX_REFUSED_BLOCKS || !is_about_the_bytes(&error) {
                return Err(error);
            } else if !is_lost(&error) {
                self.unknown.get_or_insert(error);
            }
        }
        Ok(())
    }

    /// For a caller that relies on having missed nothing.
    pub fn check_nothing_is_unknown(self) -> io::Result<()> {
        self.unknown.map_or(Ok(()), Err)
    }
}
