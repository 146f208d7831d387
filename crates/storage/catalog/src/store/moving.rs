//! A node's rows, which move from a clear store to a sealed one while they are in use.
//!
//! During the move the clear store stays the real one. The sealed one gets every commit too, and the
//! older rows a batch at a time. It takes over when it has them all, and on the disk at its first sync.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_crypto::SealingKey;
use keyfall_disk::Disk;
use parking_lot::{Mutex, MutexGuard, RwLock};

use super::sealed::Sealed;
use super::{RowScan, RowStore, RowView, RowsIn, Writes};

const CLEAR: &str = "rows";
const SEALED: &str = "sealed-rows";
/// Commits wait while a batch is copied.
const BATCH_ROWS: usize = 256;

#[derive(Clone)]
pub struct Moving(Arc<Shared>);

struct Shared {
    folder: Arc<dyn Disk>,
    /// With whether it is the clear one.
    current: RwLock<(Arc<dyn RowStore>, bool)>,
    /// Held through each commit, so that both stores get the same ones in the same order.
    stage: Mutex<Stage>,
}

enum Stage {
    Clear,
    /// With the key from which rows are still to be copied.
    Copying(Arc<Sealed>, Vec<u8>),
    /// With the clear store, while a view may still read it.
    Sealed(Option<Arc<dyn RowStore>>),
}

/// What [`Moving::seal_some`] leaves to do.
#[derive(Debug, PartialEq, Eq)]
pub enum Sealing {
    GoesOn,
    WaitsForReaders,
    Done,
}

/// Keeps its store, so that the count of the store's owners tells when its files may go.
struct ClearView {
    view: Arc<dyn RowView>,
    _store: Arc<dyn RowStore>,
}

impl RowView for ClearView {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.view.get(key)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> RowScan {
        self.view.scan(keys)
    }
}

impl Moving {
    /// Fails with `InvalidData` on damage, and with `Unsupported` on a later format or another key.
    pub fn open(
        folder: &Arc<dyn Disk>,
        rows_in: RowsIn,
        key: Option<&Arc<SealingKey>>,
    ) -> io::Result<Self> {
        let present = folder.folders()?;
        let has = |name| present.iter().any(|other| other == name);
        let synced = if has(SEALED) { Sealed::open(&folder.folder(SEALED)?, key)? } else { None };
        let (current, stage): (Arc<dyn RowStore>, _) = match (synced, key) {
            (Some(sealed), _) => (Arc::new(sealed), Stage::Sealed(None)),
            (None, Some(key)) if !has(CLEAR) => {
                (Arc::new(Sealed::empty(&folder.folder(SEALED)?, key)?), Stage::Sealed(None))
            }
            _ => (rows_in.open(&folder.folder(CLEAR)?)?.into(), Stage::Clear),
        };
        let current = RwLock::new((current, matches!(stage, Stage::Clear)));
        Ok(Self(Arc::new(Shared { folder: folder.clone(), current, stage: Mutex::new(stage) })))
    }

    pub fn remove_clear_rows(folder: &Arc<dyn Disk>) -> io::Result<()> {
        folder.remove_folder(CLEAR)
    }

    fn current(&self) -> Arc<dyn RowStore> {
        self.0.current.read().0.clone()
    }

    /// One step of the move, for one caller at a time. After an error the rows are as they were, and
    /// the next call tries again.
    pub fn seal_some(&self, key: &Arc<SealingKey>) -> io::Result<Sealing> {
        let mut stage = self.0.stage.lock();
        match &mut *stage {
            Stage::Clear => {
                drop(stage);
                self.0.folder.remove_folder(SEALED)?;
                let sealed = Sealed::empty(&self.0.folder.folder(SEALED)?, key)?;
                *self.0.stage.lock() = Stage::Copying(Arc::new(sealed), Vec::new());
            }
            Stage::Copying(sealed, from) => {
                let sealed = sealed.clone();
                let has_all = self.copy_batch(&sealed, from);
                if matches!(has_all, Ok(true)) {
                    let (clear, _) =
                        std::mem::replace(&mut *self.0.current.write(), (sealed, false));
                    *stage = Stage::Sealed(Some(clear));
                    return Ok(Sealing::GoesOn);
                }
                MutexGuard::unlock_fair(stage);
                if let Err(error) = has_all.and_then(|_| self.write_copies(&sealed)) {
                    *self.0.stage.lock() = Stage::Clear;
                    return self.0.folder.remove_folder(SEALED).and(Err(error));
                }
            }
            Stage::Sealed(Some(clear)) if Arc::strong_count(clear) > 1 => {
                return Ok(Sealing::WaitsForReaders);
            }
            Stage::Sealed(clear) => {
                let clear = clear.take();
                drop((stage, clear));
                if self.0.folder.list_folders()?.iter().any(|name| name.starts_with(CLEAR)) {
                    self.sync()?;
                    self.0.folder.remove_folder(CLEAR)?;
                }
                return Ok(Sealing::Done);
            }
        }
        Ok(Sealing::GoesOn)
    }

    /// Returns whether those were the last.
    fn copy_batch(&self, sealed: &Sealed, from: &mut Vec<u8>) -> io::Result<bool> {
        let view = self.view();
        let rows = view.scan(from.clone()..vec![0xFF]).take(BATCH_ROWS);
        let copy = Bytes::copy_from_slice;
        let rows = rows.map(|row| row.map(|(key, value)| (copy(&key), Some(copy(&value)))));
        let rows = rows.collect::<io::Result<Writes>>()?;
        if let Some((last, _)) = rows.last() {
            *from = [last, &[0][..]].concat();
        }
        let has_all = rows.len() < BATCH_ROWS;
        sealed.insert(rows);
        Ok(has_all)
    }

    fn write_copies(&self, sealed: &Sealed) -> io::Result<()> {
        let space = self.0.folder.space()?;
        if space.free_bytes < space.headroom_bytes() / 4 * 3 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        sealed.write_back().map(drop)
    }
}

impl RowStore for Moving {
    fn view(&self) -> Arc<dyn RowView> {
        match &*self.0.current.read() {
            (sealed, false) => sealed.view(),
            (clear, true) => Arc::new(ClearView { view: clear.view(), _store: clear.clone() }),
        }
    }

    fn commit(&self, writes: Writes) -> io::Result<bool> {
        let stage = self.0.stage.lock();
        let Stage::Copying(sealed, _) = &*stage else { return self.current().commit(writes) };
        let is_due = self.current().commit(writes.clone())?;
        sealed.insert(writes);
        Ok(is_due)
    }

    fn sync(&self) -> io::Result<()> {
        let store = self.current();
        store.sync()
    }

    fn write_back(&self) -> io::Result<bool> {
        self.current().write_back()
    }

    fn is_in_memory(&self) -> bool {
        self.0.current.read().0.is_in_memory()
    }

    fn sealed(self: Arc<Self>) -> Option<Arc<Sealed>> {
        self.current().sealed()
    }
}
