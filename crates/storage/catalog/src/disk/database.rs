//! The node's one fjall database, and the guard that notices when it has lost synced writes.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use fjall::{KeyspaceCreateOptions, PersistMode, Readable};
use keyfall_disk::Format;
use keyfall_types::Incarnation;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{damage, keys};

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that fjall allows.
const JOURNAL_BYTES: u64 = 64 << 20;
/// One flushes while the other compacts, so that a long compaction does not halt writes.
const WORKER_THREADS: usize = 2;
const OPEN_FILES: usize = 256;

/// Counts syncs. It is written to the database before each sync and to a file of its own after, as
/// fjall silently drops everything behind a damaged spot in its journal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Mark {
    incarnation: Incarnation,
    syncs: u64,
}

impl Format for Mark {
    const MAGIC: [u8; 4] = *b"KFCM";
    const VERSION: u16 = 1;
}

pub struct Database {
    engine: fjall::Database,
    keyspace: fjall::Keyspace,
    mark: Mutex<Mark>,
    mark_path: PathBuf,
}

/// The database at one moment. Holding one for long delays compaction.
#[derive(Clone)]
pub struct View {
    snapshot: fjall::Snapshot,
    keyspace: fjall::Keyspace,
}

/// Writes that apply together. Each key may appear once.
pub struct Batch {
    writes: fjall::OwnedWriteBatch,
    keyspace: fjall::Keyspace,
}

impl Database {
    pub fn open(dir: &Path, mark_path: PathBuf, incarnation: Incarnation) -> io::Result<Self> {
        let saved = Mark::load(&mark_path)?.filter(|mark| mark.incarnation == incarnation);
        let engine = fjall::Database::builder(dir)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .max_cached_files(Some(OPEN_FILES))
            .worker_threads(WORKER_THREADS)
            .manual_journal_persist(true)
            .open()
            .map_err(explain)?;
        let options = || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES);
        let keyspace = engine.keyspace("catalog", options).map_err(explain)?;
        let stored = keyspace.get(keys::MARK).map_err(explain)?;
        let syncs = stored.map(|row| Mark::decode(&row)).transpose()?.map_or(0, |mark| mark.syncs);
        if let Some(saved) = saved.filter(|saved| saved.syncs > syncs) {
            return Err(damage(format!("it holds {syncs} of {} syncs", saved.syncs)));
        }
        Ok(Self { engine, keyspace, mark: Mutex::new(Mark { incarnation, syncs }), mark_path })
    }

    pub fn view(&self) -> View {
        View { snapshot: self.engine.snapshot(), keyspace: self.keyspace.clone() }
    }

    pub fn batch(&self) -> Batch {
        Batch { writes: self.engine.batch(), keyspace: self.keyspace.clone() }
    }

    /// Makes every committed batch durable.
    pub fn sync(&self) -> io::Result<()> {
        let mut mark = self.mark.lock();
        mark.syncs += 1;
        let mut batch = self.batch();
        batch.put(keys::MARK, &mark.encode());
        batch.commit()?;
        self.engine.persist(PersistMode::SyncData).map_err(explain)?;
        mark.save(&self.mark_path)
    }
}

impl View {
    pub fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let value = self.snapshot.get(&self.keyspace, key).map_err(explain)?;
        Ok(value.map(Bytes::from_owner))
    }

    pub fn scan(
        &self,
        keys: Range<Vec<u8>>,
    ) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> + use<> {
        self.snapshot.range(&self.keyspace, keys).map(unpack)
    }

    /// The rows whose keys start with `prefix`, without it.
    pub fn under(&self, prefix: &[u8]) -> io::Result<Vec<(Bytes, Bytes)>> {
        let rows = self.snapshot.prefix(&self.keyspace, prefix).map(unpack);
        // Copied, so that a small row does not keep its whole block in memory.
        let copy = Bytes::copy_from_slice;
        rows.map(|row| row.map(|(key, value)| (copy(&key[prefix.len()..]), copy(&value)))).collect()
    }
}

impl Batch {
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.writes.insert(&self.keyspace, key, value);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.writes.remove(&self.keyspace, key);
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => self.put(key, value),
            None => self.delete(key),
        }
    }

    pub fn commit(self) -> io::Result<()> {
        self.writes.commit().map_err(explain)
    }
}

fn unpack(row: fjall::Guard) -> io::Result<(Bytes, Bytes)> {
    let (key, value) = row.into_inner().map_err(explain)?;
    Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
}

/// Tells damage from a disk that is merely full or failing.
fn explain(error: fjall::Error) -> io::Error {
    use fjall::{Error, LsmError};
    match error {
        Error::Io(error) | Error::Storage(LsmError::Io(error)) => match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound => damage(error),
            _ => error,
        },
        Error::Poisoned => io::Error::other("a write to the catalog failed; is the disk full?"),
        Error::Locked => io::Error::other("another process has the catalog open; stop it first"),
        other => damage(other),
    }
}
