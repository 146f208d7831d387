//! The node's one store of rows, and the guard that notices when it has lost synced writes.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_disk::{Access, Disk, File, Format};
use keyfall_types::Incarnation;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{damage, keys};
use crate::store::{Layers, Sealed, Writes};

/// Has a folder for each incarnation's catalog.
pub const FOLDER: &str = "catalog";
/// In an incarnation's folder.
pub const LOG_FOLDER: &str = "raft";
/// In the data directory and not beside the rows, so that losing their whole folder is noticed too.
pub const MARK_FILE: &str = "catalog.mark";

/// Counts syncs. It is written among the rows before each sync and to a file of its own after, so
/// that a store which is missing, or has gone back, is noticed.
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
    pub(super) store: Arc<Sealed>,
    /// Locked during a sync.
    mark: Mutex<Mark>,
    data_dir: Arc<dyn Disk>,
    /// It may be a volume of its own.
    catalogs: Arc<dyn Disk>,
    write_back_due: Notify,
}

pub type View = Arc<Layers>;

/// Writes that apply together. Each key may appear once.
#[derive(Default)]
pub struct Batch(Writes);

impl Database {
    pub fn open(
        store: Sealed,
        data_dir: Arc<dyn Disk>,
        incarnation: Incarnation,
    ) -> io::Result<Self> {
        let stored = store.view().get(keys::MARK)?;
        let syncs = stored.map(|row| Mark::decode(&row)).transpose()?.map_or(0, |mark| mark.syncs);
        // The store has no journal, so one that opens with rows has lost nothing in silence.
        let saved = match syncs > 0 {
            true => data_dir.load_if_sound::<Mark>(MARK_FILE)?,
            false => data_dir.load(MARK_FILE)?,
        };
        if let Some(saved) = saved.filter(|it| it.incarnation == incarnation && it.syncs > syncs) {
            return Err(damage(format!("it holds {syncs} of {} syncs", saved.syncs)));
        }
        let mark = Mutex::new(Mark { incarnation, syncs });
        let catalogs = data_dir.folder(FOLDER)?;
        Ok(Self { store: Arc::new(store), mark, data_dir, catalogs, write_back_due: Notify::new() })
    }

    /// Before an incarnation's first database is made: a damaged mark is about an earlier one.
    pub fn forget_damaged_mark(data_dir: &Arc<dyn Disk>) -> io::Result<()> {
        match data_dir.load_if_sound::<Mark>(MARK_FILE)? {
            Some(_) => Ok(()),
            None => data_dir.remove(MARK_FILE).and_then(|()| data_dir.sync_dir()),
        }
    }

    pub fn was_synced(data_dir: &Arc<dyn Disk>, incarnation: Incarnation) -> io::Result<bool> {
        Ok(data_dir.load::<Mark>(MARK_FILE)?.is_some_and(|mark| mark.incarnation == incarnation))
    }

    /// The mark, or the store's manifest.
    pub fn has_lost_small_file(&self) -> bool {
        // A sync that is under way writes both.
        let was_synced = self.mark.try_lock().is_some_and(|mark| mark.syncs > 0);
        was_synced
            && (self.data_dir.check_small_file(MARK_FILE).is_none()
                || self.store.has_lost_manifest())
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.catalogs
    }

    pub fn view(&self) -> View {
        self.store.view()
    }

    pub fn commit(&self, batch: Batch) -> io::Result<()> {
        if self.store.commit(batch.0)? {
            self.write_back_due.notify_one();
        }
        Ok(())
    }

    pub fn write_back_soon(&self) {
        self.write_back_due.notify_one();
    }

    pub async fn until_write_back_is_due(&self) {
        self.write_back_due.notified().await;
    }

    pub fn write_back(&self) -> io::Result<()> {
        if self.store.write_back()? {
            self.write_back_due.notify_one();
        }
        Ok(())
    }

    /// Reads every row, and so checks every block's checksum.
    pub fn verify(&self) -> io::Result<()> {
        self.view().verify()
    }

    /// Makes every committed batch durable.
    #[track_caller]
    pub fn sync(&self) -> io::Result<()> {
        let mut mark = self.mark.lock();
        mark.syncs += 1;
        let mut batch = Batch::default();
        batch.put(keys::MARK, &mark.encode());
        self.commit(batch)?;
        self.store.sync()?;
        self.write_back_due.notify_one();
        match self.data_dir.save(MARK_FILE, &*mark) {
            // That volume may have no reserve. A torn mark costs nothing, since the rows have one too.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                let file = self.data_dir.open(MARK_FILE, Access::Cached).map_err(|_| error)?;
                overwrite(&*file, &mark.encode())
            }
            saved => saved,
        }
    }
}

fn overwrite(file: &dyn File, bytes: &[u8]) -> io::Result<()> {
    file.write_at(bytes, 0)?;
    file.truncate(bytes.len() as u64)?;
    file.sync()
}

impl Layers {
    /// The rows whose keys start with `prefix`, without it.
    pub fn under(self: &Arc<Self>, prefix: &[u8]) -> io::Result<Vec<(Bytes, Bytes)>> {
        let span = keyfall_proto::catalog::Span::starting_with(prefix.to_vec());
        let end = span.end.expect("a key starts with a letter").0.to_vec();
        // Copied, so that a small row does not keep its whole block in memory.
        let copy = Bytes::copy_from_slice;
        let rows = self.scan(prefix.to_vec()..end);
        rows.map(|row| row.map(|(key, value)| (copy(&key[prefix.len()..]), copy(&value)))).collect()
    }
}

impl Batch {
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.set(key.to_vec(), Some(Bytes::copy_from_slice(value)));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.set(key.to_vec(), None);
    }

    pub fn set(&mut self, key: impl Into<Bytes>, value: Option<Bytes>) {
        self.0.push((key.into(), value));
    }
}
