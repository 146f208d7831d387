//! Reading rows on the caller's own thread, for as long as that needs no disk.
//!
//! Waking another thread costs more than a few rows do, and its processor may be the one that stalls.

use std::cell::Cell;
use std::io;

use keyfall_disk::File;

/// Opening so many takes about a quarter of a millisecond.
const MOST_BLOCKS: u32 = 24;

thread_local! {
    /// `None` where reads may wait.
    static BLOCKS_LEFT: Cell<Option<u32>> = const { Cell::new(None) };
}

struct Inline;

impl Drop for Inline {
    fn drop(&mut self) {
        BLOCKS_LEFT.set(None);
    }
}

/// `None` if `work` needs the disk, or many blocks. It must then have changed nothing.
pub fn try_inline<T>(work: impl FnOnce() -> io::Result<T>) -> Option<io::Result<T>> {
    BLOCKS_LEFT.set(Some(MOST_BLOCKS));
    let _inline = Inline;
    Some(work()).filter(|outcome| !outcome.as_ref().is_err_and(needs_disk))
}

pub fn needs_disk(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::WouldBlock
}

pub(super) fn read_at(file: &dyn File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    match BLOCKS_LEFT.get() {
        None => file.read_at(bytes, offset).map(drop),
        Some(left @ 1..) if file.read_if_cached(bytes, offset) => {
            BLOCKS_LEFT.set(Some(left - 1));
            Ok(())
        }
        Some(_) => Err(io::ErrorKind::WouldBlock.into()),
    }
}
