//! Where a node's rows are kept: ordered keys and values, written in batches and synced on demand.
//!
//! `tests` holds every kind of store to the same behaviour.

mod fjall;
#[cfg(any(test, feature = "memory-rows"))]
mod memory;
mod moving;
mod sealed;
#[cfg(test)]
pub mod tests;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_disk::Disk;

pub use self::moving::{Moving, Sealing};
pub use self::sealed::{Scrub, Sealed};

/// Keys with their new values, or `None` to delete. Each key may appear once.
pub type Writes = Vec<(Bytes, Option<Bytes>)>;
pub type RowScan = Box<dyn Iterator<Item = io::Result<(Bytes, Bytes)>>>;

/// Where rows are until the node has a sealing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowsIn {
    /// Needs a real disk, since it opens its files itself.
    Fjall,
    /// For the simulation. The rows' journal is a file on the disk, and shares its fate.
    #[cfg(any(test, feature = "memory-rows"))]
    Memory,
}

impl RowsIn {
    /// Fails with `InvalidData` on damage, and with `Unsupported` on a later format.
    pub(crate) fn open(self, folder: &Arc<dyn Disk>) -> io::Result<Box<dyn RowStore>> {
        Ok(match self {
            Self::Fjall => Box::new(fjall::Fjall::open(folder.path())?),
            #[cfg(any(test, feature = "memory-rows"))]
            Self::Memory => Box::new(memory::Memory::open(folder)?),
        })
    }
}

/// A crash keeps the batches up to some point, each whole, and all that came before a sync. Damage
/// may lose synced batches without a word, which [`crate::disk::Database`] notices.
pub trait RowStore: Send + Sync {
    fn view(&self) -> Arc<dyn RowView>;

    /// True when it is time for [`Self::write_back`].
    fn commit(&self, writes: Writes) -> io::Result<bool>;

    /// Stores in tests look at the caller, so that `tests/sync-removal` can take out each call.
    #[track_caller]
    fn sync(&self) -> io::Result<()>;

    /// Does the writing that would otherwise hold up a later commit. True if there is more.
    fn write_back(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Whether a read will not have to wait for the disk.
    fn is_in_memory(&self) -> bool {
        true
    }

    /// Only a sealed store can carry on around a bad block.
    fn sealed(self: Arc<Self>) -> Option<Arc<Sealed>> {
        None
    }
}

/// The rows at one moment. Holding one for long keeps old rows on the disk.
pub trait RowView: Send + Sync {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    fn scan(&self, keys: Range<Vec<u8>>) -> RowScan;

    /// Whether a block that is known to be bad may hold some of these keys.
    fn has_bad_block_in(&self, _keys: &Range<Vec<u8>>) -> bool {
        false
    }
}
