//! Files that only a start reads. A running node checks them, while it can still write them again.

use std::io;
use std::ops::Range;
use std::time::Duration;

use rustix::io::Errno;

use crate::small_file::without_checksum;
use crate::{Access, AlignedBuffer, BLOCK_BYTES, Disk, Format};

const PIECE_BYTES: u64 = 256 << 10;
const TRIES_OF_A_BLOCK: usize = 6;
const LEAST_PAUSE: Duration = Duration::from_secs(5);

/// Whether the disk will not give these bytes, as opposed to something that the node is short of.
pub fn is_refusal(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::NODATA | Errno::ILSEQ | Errno::IO | Errno::BADMSG | Errno::UCLEAN)
    )
}

/// How long to wait after a check that has read so much. It keeps to a piece a second.
pub fn pause_after_check(bytes: u64) -> Duration {
    LEAST_PAUSE + Duration::from_secs(bytes / PIECE_BYTES)
}

impl dyn Disk {
    /// For a small file that a start can do without: `None` also if it is damaged or unreadable.
    pub fn load_if_sound<T: Format>(&self, name: &str) -> io::Result<Option<T>> {
        let loaded = self.read_file(name);
        match loaded.and_then(|bytes| Ok(bytes.map(|bytes| T::decode(&bytes)).transpose()?)) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData || is_refusal(&error) => {
                tracing::warn!(file = %self.path().join(name).display(), %error, "doing without");
                Ok(None)
            }
            loaded => loaded.map_err(self.naming(name)),
        }
    }

    /// The size of a small file, or `None` unless the disk itself gives it whole.
    pub fn check_small_file(&self, name: &str) -> Option<u64> {
        self.open(name, Access::Cached).and_then(|file| file.drop_cache()).ok()?;
        let bytes = self.read_file(name).ok()??;
        without_checksum(&bytes).map(|_| bytes.len() as u64)
    }

    /// Reads a whole file as the disk has it. A block that the disk keeps refusing, while it gives
    /// another, reads as wrong bytes. A disk that fails as a whole, or at random, gives an error.
    pub fn read_despite_bad_blocks(&self, name: &str) -> io::Result<Vec<u8>> {
        let read = || {
            let file = self.open(name, Access::Cached)?;
            file.drop_cache()?;
            let mut bytes = vec![0; file.size()? as usize];
            match file.read_at(&mut bytes, 0) {
                Err(error) if is_refusal(&error) => self.read_each_block(name, &mut bytes)?,
                read => _ = read?,
            }
            Ok(bytes)
        };
        read().map_err(self.naming(name))
    }

    fn read_each_block(&self, name: &str, bytes: &mut [u8]) -> io::Result<()> {
        let file = self.open(name, Access::Direct)?;
        let read = |nth: usize| {
            let mut block = AlignedBuffer::new(BLOCK_BYTES);
            file.read_at(&mut block, (nth * BLOCK_BYTES) as u64).map(|_| block)
        };
        let sound = match read(0) {
            Err(_) if bytes.len() > BLOCK_BYTES => (bytes.len() - 1) / BLOCK_BYTES,
            first => first.map(|_| 0)?,
        };
        let mut bad_blocks = 0;
        'blocks: for (nth, wanted) in bytes.chunks_mut(BLOCK_BYTES).enumerate() {
            for tries in 1..=TRIES_OF_A_BLOCK {
                match read(nth) {
                    // The count grows, so that no rhythm of failures spares only these reads.
                    Err(error) if is_refusal(&error) => {
                        (0..tries).try_for_each(|_| read(sound).map(drop))?
                    }
                    block => {
                        wanted.copy_from_slice(&block?[..wanted.len()]);
                        continue 'blocks;
                    }
                }
            }
            // Zeroes would pass for a block that was never written.
            wanted.fill(0xff);
            bad_blocks += 1;
        }
        tracing::warn!(file = %self.path().join(name).display(), bad_blocks, "a read has failed");
        Ok(())
    }

    /// What the disk has, whatever the page cache does. Short if the file ends first.
    pub fn read_past_cache(&self, name: &str, span: Range<u64>) -> io::Result<Vec<u8>> {
        let (file, lead) = (self.open(name, Access::Direct)?, span.start % BLOCK_BYTES as u64);
        let mut piece = AlignedBuffer::new(PIECE_BYTES.min(span.end - span.start + lead) as usize);
        let mut bytes = Vec::new();
        for offset in (span.start - lead..span.end).step_by(piece.len()) {
            let read = file.read_at(&mut piece, offset)?;
            bytes.extend_from_slice(&piece[..read.min((span.end - offset) as usize)]);
        }
        bytes.drain(..bytes.len().min(lead as usize));
        Ok(bytes)
    }
}
