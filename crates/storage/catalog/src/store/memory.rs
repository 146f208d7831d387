//! Rows in memory, behind a journal that is never compacted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_disk::{Access, Disk, File, Format, FormatError, frame, unframe};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{RowScan, RowStore, RowView, Writes};

const JOURNAL: &str = "journal";

#[derive(Serialize, Deserialize)]
struct Batch(Writes);

impl Format for Batch {
    const MAGIC: [u8; 4] = *b"ROWS";
    const VERSION: u16 = 1;
}

#[derive(Clone, Default)]
struct Rows(imbl::OrdMap<Bytes, Bytes>);

pub struct Memory {
    journal: Arc<dyn File>,
    /// The rows, and the journal's length. `None` after a failed write or sync, as in fjall.
    state: Mutex<(Rows, Option<u64>)>,
}

impl Rows {
    fn apply(&mut self, writes: Writes) {
        for (key, value) in writes {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
    }
}

impl Memory {
    pub fn open(folder: &Arc<dyn Disk>) -> io::Result<Self> {
        let journal = match folder.open(JOURNAL, Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                folder.create(JOURNAL, Access::Cached)?
            }
            opened => opened?,
        };
        folder.sync_dir()?;
        // The last process may have ended because it could not sync this file.
        journal.drop_cache()?;
        let bytes = folder.read_file(JOURNAL)?.unwrap_or_default();
        let (mut rows, mut rest, mut length) = (Rows::default(), &bytes[..], 0);
        loop {
            match unframe(&mut rest) {
                Ok(Batch(writes)) => rows.apply(writes),
                Err(FormatError::Damaged) => break,
                Err(later) => return Err(later.into()),
            }
            length = (bytes.len() - rest.len()) as u64;
        }
        journal.truncate(length)?;
        journal.sync()?;
        Ok(Self { journal, state: Mutex::new((rows, Some(length))) })
    }
}

fn failed_before() -> io::Error {
    io::Error::other("a write to the catalog failed; is the disk full?")
}

impl RowStore for Memory {
    fn view(&self) -> Arc<dyn RowView> {
        Arc::new(self.state.lock().0.clone())
    }

    fn commit(&self, writes: Writes) -> io::Result<bool> {
        let (rows, length) = &mut *self.state.lock();
        let (batch, offset) = (Batch(writes), length.take().ok_or_else(failed_before)?);
        let bytes = frame(&batch);
        self.journal.write_at(&bytes, offset)?;
        *length = Some(offset + bytes.len() as u64);
        rows.apply(batch.0);
        Ok(false)
    }

    fn sync(&self) -> io::Result<()> {
        let length = &mut self.state.lock().1;
        let synced = length.take().ok_or_else(failed_before)?;
        self.journal.sync()?;
        *length = Some(synced);
        Ok(())
    }
}

impl RowView for Rows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> RowScan {
        let (rows, mut from) = (self.0.clone(), keys.start);
        Box::new(std::iter::from_fn(move || {
            let (key, value) = rows.get_next(&from[..]).filter(|(key, _)| **key < keys.end)?;
            from = [key, &[0][..]].concat();
            Some(Ok((key.clone(), value.clone())))
        }))
    }
}
