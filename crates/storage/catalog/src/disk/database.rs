//! The node's one fjall database, and the guard that notices when it has lost synced writes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, KeyspaceCreateOptions, PersistMode, Readable};
use keyfall_disk::Format;
use keyfall_types::Incarnation;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{damage, keys, recovery};

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that fjall allows.
const JOURNAL_BYTES: u64 = 64 << 20;
/// With more, fjall's first worker spins for as long as another compacts.
const WORKER_THREADS: usize = 1;
const WRITE_BACK_BYTES: u64 = 1 << 20;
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
    /// Locked during a sync.
    mark: Mutex<Mark>,
    mark_path: PathBuf,
    dir: PathBuf,
    written_bytes: AtomicU64,
    /// Left to itself, fjall frees an old memtable row by row under the lock that every read takes.
    sealed_memtables: Mutex<Vec<Arc<dyn Send + Sync>>>,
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
    pub bytes: u64,
    keyspace: fjall::Keyspace,
}

impl Database {
    pub fn open(dir: &Path, mark_path: PathBuf, incarnation: Incarnation) -> io::Result<Self> {
        let saved = Mark::load(&mark_path)?.filter(|mark| mark.incarnation == incarnation);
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
        let stored = keyspace.get(keys::MARK).map_err(explain)?;
        let syncs = stored.map(|row| Mark::decode(&row)).transpose()?.map_or(0, |mark| mark.syncs);
        if let Some(saved) = saved.filter(|saved| saved.syncs > syncs) {
            return Err(damage(format!("it holds {syncs} of {} syncs", saved.syncs)));
        }
        let mark = Mutex::new(Mark { incarnation, syncs });
        Ok(Self {
            engine,
            keyspace,
            mark,
            mark_path,
            dir: dir.into(),
            written_bytes: 0.into(),
            sealed_memtables: Mutex::default(),
        })
    }

    pub fn view(&self) -> View {
        View { snapshot: self.engine.snapshot(), keyspace: self.keyspace.clone() }
    }

    pub fn batch(&self) -> Batch {
        Batch { writes: self.engine.batch(), bytes: 0, keyspace: self.keyspace.clone() }
    }

    /// Whether a read will not have to wait for the disk. To finish a flush or a compaction, fjall
    /// syncs under a lock that every read takes.
    pub fn is_calm(&self) -> bool {
        self.engine.write_buffer_size() < MEMTABLE_BYTES && self.engine.active_compactions() == 0
    }

    /// Counts bytes written to the journal. True when it is time for [`Self::write_back`] and
    /// [`Self::flush_if_due`].
    pub fn note_written(&self, bytes: u64) -> bool {
        let before = self.written_bytes.fetch_add(bytes, Ordering::Relaxed);
        before / WRITE_BACK_BYTES != (before + bytes) / WRITE_BACK_BYTES || self.is_flush_due()
    }

    fn is_flush_due(&self) -> bool {
        self.keyspace.sealed_memtable_count() == 0
            && self.keyspace.tree.active_memtable().size() >= MEMTABLE_BYTES
    }

    /// Left to fjall, each commit to a full memtable queues a request for the worker. A compaction
    /// lets that queue fill, and the worker then blocks for ever adding the flush to it.
    pub fn flush_if_due(&self) -> io::Result<()> {
        let mut sealed = self.sealed_memtables.lock();
        if self.is_flush_due() {
            sealed.push(self.keyspace.tree.active_memtable());
            self.keyspace.rotate_memtable().map_err(explain)?;
        }
        sealed.retain(|memtable| Arc::strong_count(memtable) > 1);
        Ok(())
    }

    #[cfg(test)]
    pub fn flush(&self) {
        self.keyspace.rotate_memtable_and_wait().unwrap();
    }

    /// Syncs the journal behind fjall's back. Its own syncs hold up every commit, so they should
    /// find little left to write.
    pub fn write_back(&self) -> io::Result<()> {
        let Some(active) = recovery::journals(&self.dir)?.pop() else { return Ok(()) };
        recovery::if_present(File::open(active))?.map_or(Ok(()), |file| file.sync_data())
    }

    /// Reads every row, and so checks every block's checksum.
    pub fn verify(&self) -> io::Result<()> {
        self.keyspace.iter().try_for_each(|row| unpack(row).map(drop))
    }

    /// Makes every committed batch durable.
    pub fn sync(&self) -> io::Result<()> {
        self.write_back()?;
        let mut mark = self.mark.lock();
        mark.syncs += 1;
        let mut batch = self.batch();
        batch.put(keys::MARK, &mark.encode());
        batch.commit()?;
        self.engine.persist(PersistMode::SyncData).map_err(explain)?;
        mark.save(&self.mark_path)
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
        self.bytes += (key.len() + value.len()) as u64;
        self.writes.insert(&self.keyspace, key, value);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.bytes += key.len() as u64;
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
            // The last is what the kernel says to an offset read from a damaged file.
            io::ErrorKind::UnexpectedEof
            | io::ErrorKind::NotFound
            | io::ErrorKind::InvalidInput => damage(error),
            _ => error,
        },
        Error::Poisoned => io::Error::other("a write to the catalog failed; is the disk full?"),
        Error::Locked => io::Error::other("another process has the catalog open; stop it first"),
        other => damage(other),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::super::is_damage;
    use super::*;

    const ROWS: u32 = 400;

    fn open(dir: &Path) -> io::Result<Database> {
        Database::open(&dir.join("rows"), dir.join("mark"), Incarnation::FIRST)
    }

    fn key(number: u32) -> Vec<u8> {
        format!("r{number:05}").into_bytes()
    }

    /// Half of the rows end up in a table, and half only in the journal.
    fn fill(dir: &Path) {
        let database = open(dir).unwrap();
        for number in 0..ROWS {
            let mut batch = database.batch();
            batch.put(&key(number), &number.to_le_bytes());
            batch.commit().unwrap();
            if number == ROWS / 2 {
                database.flush();
            }
        }
        database.sync().unwrap();
    }

    #[test]
    fn a_full_memtable_is_flushed_only_when_asked() {
        let dir = tempfile::tempdir().unwrap();
        let database = open(dir.path()).unwrap();
        // Twice as many commits to the full memtable as the worker's queue holds.
        for number in 0..(MEMTABLE_BYTES / 4096) as u32 + 2000 {
            let mut batch = database.batch();
            batch.put(&key(number), &[0; 4096]);
            batch.commit().unwrap();
        }
        assert!(database.note_written(0));
        database.flush_if_due().unwrap();
        while database.keyspace.sealed_memtable_count() > 0 {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        assert!(database.keyspace.table_count() > 0 && !database.note_written(0));
    }

    fn is_whole(dir: &Path) -> io::Result<bool> {
        let database = open(dir)?;
        database.verify()?;
        let view = database.view();
        let holds = |n: u32| Ok(view.get(&key(n))?.is_some_and(|row| row[..] == n.to_le_bytes()));
        (0..ROWS).try_fold(true, |whole, number| holds(number).map(|held: bool| whole && held))
    }

    fn contents(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
        let of = |path: PathBuf| {
            if path.is_dir() {
                contents(&path)
            } else {
                vec![(path.clone(), fs::read(path).unwrap())]
            }
        };
        fs::read_dir(dir).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
    }

    #[test]
    fn rule_11_a_flipped_bit_is_harmless_or_reported_as_damage() {
        let dir = tempfile::tempdir().unwrap();
        let dir = &dir.path().join("node");
        fill(dir);
        assert!(is_whole(dir).unwrap());
        let files = contents(dir);
        for (victim, bytes) in &files {
            // The last bytes of the journal take in a whole batch, with its number.
            let end = bytes.len().saturating_sub(if victim.ends_with("0.jnl") { 140 } else { 0 });
            for at in (0..end).step_by(end / 30 + 1).chain(end..bytes.len()) {
                fs::remove_dir_all(dir).unwrap();
                for (path, bytes) in &files {
                    fs::create_dir_all(path.parent().unwrap()).unwrap();
                    fs::write(path, bytes).unwrap();
                }
                let mut flipped = bytes.clone();
                flipped[at] ^=
                    1 << if flipped[at] == 0 { at % 8 } else { flipped[at].ilog2() as usize };
                fs::write(victim, flipped).unwrap();
                let outcome = is_whole(dir);
                let is_safe = outcome.as_ref().map_or_else(is_damage, |whole| *whole);
                assert!(is_safe, "byte {at} of {}: {outcome:?}", victim.display());
            }
        }
    }

    #[test]
    fn a_hole_in_what_was_never_synced_is_not_damage() {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path());
        let mut batch = open(dir.path()).unwrap().batch();
        batch.put(b"unsynced", &[7; 1000]);
        batch.commit().unwrap();
        let journal = dir.path().join("rows/0.jnl");
        let mut bytes = fs::read(&journal).unwrap();
        let end = bytes.len();
        assert_eq!(bytes[end - 500], 7);
        bytes[end - 500..end - 100].fill(0);
        fs::write(journal, bytes).unwrap();
        assert!(is_whole(dir.path()).unwrap());
    }
}
