//! Rows in a fjall database. Only this module touches the catalog's files without a `Disk`, and all
//! the work-arounds for fjall are here.

mod recovery;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, KeyspaceCreateOptions, PersistMode, Readable};
use parking_lot::Mutex;

use super::{RowScan, RowStore, RowView, Writes};
use crate::disk::damage;

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that fjall allows.
const JOURNAL_BYTES: u64 = 64 << 20;
/// With more, fjall's first worker spins for as long as another compacts.
const WORKER_THREADS: usize = 1;
const WRITE_BACK_BYTES: u64 = 1 << 20;
/// Tables are compressed, and the cache is not.
const CACHED_TABLE_BYTES: u64 = CACHE_BYTES / 4;
const OPEN_FILES: usize = 256;

pub struct Fjall {
    engine: fjall::Database,
    keyspace: fjall::Keyspace,
    dir: PathBuf,
    written_bytes: AtomicU64,
    /// Left to itself, fjall frees an old memtable row by row under the lock that every read takes.
    sealed_memtables: Mutex<Vec<Arc<dyn Send + Sync>>>,
}

struct View {
    snapshot: fjall::Snapshot,
    keyspace: fjall::Keyspace,
}

impl Fjall {
    pub fn open(dir: &Path) -> io::Result<Self> {
        recovery::prepare(dir)?;
        let engine = fjall::Database::builder(dir)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(OPEN_FILES))
            .worker_threads(WORKER_THREADS)
            .manual_journal_persist(true)
            .open()
            .map_err(explain)?;
        let keyspace = engine.keyspace("catalog", options).map_err(explain)?;
        if keyspace.disk_space() <= CACHED_TABLE_BYTES {
            keyspace.iter().try_for_each(|row| row.key().map(drop)).map_err(explain)?;
        }
        let (written_bytes, sealed_memtables) = Default::default();
        Ok(Self { engine, keyspace, dir: dir.into(), written_bytes, sealed_memtables })
    }

    fn is_flush_due(&self) -> bool {
        self.keyspace.sealed_memtable_count() == 0
            && self.keyspace.tree.active_memtable().size() >= MEMTABLE_BYTES
    }

    /// Left to fjall, each commit to a full memtable queues a request for the worker. A compaction
    /// lets that queue fill, and the worker then blocks for ever adding the flush to it.
    fn flush_if_due(&self) -> io::Result<()> {
        let mut sealed = self.sealed_memtables.lock();
        if self.is_flush_due() {
            sealed.push(self.keyspace.tree.active_memtable());
            self.keyspace.rotate_memtable().map_err(explain)?;
        }
        sealed.retain(|memtable| Arc::strong_count(memtable) > 1);
        Ok(())
    }

    /// Syncs the journal behind fjall's back. Its own syncs hold up every commit, so they should
    /// find little left to write.
    fn sync_journal(&self) -> io::Result<()> {
        let Some(active) = recovery::journals(&self.dir)?.pop() else { return Ok(()) };
        recovery::if_present(File::open(active))?.map_or(Ok(()), |file| file.sync_data())
    }
}

impl RowStore for Fjall {
    fn view(&self) -> Arc<dyn RowView> {
        Arc::new(View { snapshot: self.engine.snapshot(), keyspace: self.keyspace.clone() })
    }

    fn commit(&self, writes: Writes) -> io::Result<bool> {
        let (mut batch, mut bytes) = (self.engine.batch(), 0);
        for (key, value) in writes {
            bytes += (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64;
            match value {
                Some(value) => batch.insert(&self.keyspace, &key[..], &value[..]),
                None => batch.remove(&self.keyspace, &key[..]),
            }
        }
        batch.commit().map_err(explain)?;
        let before = self.written_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(before / WRITE_BACK_BYTES != (before + bytes) / WRITE_BACK_BYTES || self.is_flush_due())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_journal()?;
        self.engine.persist(PersistMode::SyncData).map_err(explain)
    }

    fn write_back(&self) -> io::Result<bool> {
        self.sync_journal()?;
        self.flush_if_due().map(|()| false)
    }

    /// To finish a flush or a compaction, fjall syncs under a lock that every read takes.
    /// And larger tables do not fit the cache.
    fn is_in_memory(&self) -> bool {
        self.engine.write_buffer_size() < MEMTABLE_BYTES
            && self.engine.active_compactions() == 0
            && self.keyspace.disk_space() <= CACHED_TABLE_BYTES
    }
}

fn options() -> KeyspaceCreateOptions {
    // A whole table's filter or index is too large for a shard of the cache, and would be read from
    // its file again for every lookup.
    KeyspaceCreateOptions::default()
        .max_memtable_size(u64::MAX) // See `flush_if_due`.
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
}

impl RowView for View {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let value = self.snapshot.get(&self.keyspace, key).map_err(explain)?;
        Ok(value.map(Bytes::from_owner))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> RowScan {
        Box::new(self.snapshot.range(&self.keyspace, keys).map(|row| {
            let (key, value) = row.into_inner().map_err(explain)?;
            Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
        }))
    }
}

/// Tells damage from a disk that is merely full or failing.
fn explain(error: fjall::Error) -> io::Error {
    use fjall::{Error, LsmError};
    match error {
        Error::Io(error) | Error::Storage(LsmError::Io(error)) => match error.kind() {
            // The last is what the kernel says to an offset read from a damaged file.
            io::ErrorKind::UnexpectedEof
            | io::ErrorKind::NotFound
            | io::ErrorKind::InvalidInput => damage(error),
            _ => error,
        },
        Error::Poisoned => io::Error::other("a write to the catalog failed; is the disk full?"),
        Error::Locked => io::Error::other("another process has the catalog open; stop it first"),
        // A later format never gets this far: see `recovery::check_version`.
        other => damage(other),
    }
}
