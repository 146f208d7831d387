//! The object model's rows, read from a view of the database with unwritten changes on top.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_objects::{Rows, RowsMut, Scan, Table};
use keyfall_proto::catalog::Span;
use parking_lot::Mutex;

use super::database::{Batch, View};
use super::keys::{Orphaned, ROW_PREFIX_BYTES, Shelf};

type Row = (Vec<u8>, Bytes);

/// What a replica holds in memory, on top of the database. A clone is cheap, and does not change.
#[derive(Clone, Default)]
pub struct Overlay {
    /// By database key. `None` for a deleted row.
    changes: imbl::OrdMap<Bytes, Option<Bytes>>,
    /// The bucket's row that was read last, since every request begins with one. It is shared only
    /// by overlays that agree on all such rows.
    bucket: Arc<Mutex<Option<Row>>>,
}

impl Overlay {
    pub fn write_to(&self, batch: &mut Batch) {
        self.changes.iter().for_each(|(key, value)| batch.set(key.clone(), value.clone()));
    }

    /// Drops what the database has, now that it has all of `written`.
    pub fn subtract(&mut self, written: &Self) {
        let later = self.changes.iter().filter(|(key, new)| written.changes.get(*key) != Some(new));
        self.changes = later.map(|(key, value)| (key.clone(), value.clone())).collect();
    }
}

/// `Rows` cannot fail, so a failed read looks like a missing row. Nothing that was computed from
/// these rows may be used until [`Self::check`] has passed.
pub struct ShelfRows {
    view: View,
    shelf: Shelf,
    overlay: Overlay,
    bytes_put: u64,
    bytes_deleted: u64,
    failure: RefCell<Option<io::Error>>,
}

impl ShelfRows {
    pub fn new(view: View, shelf: Shelf, overlay: Overlay) -> Self {
        Self { view, shelf, overlay, bytes_put: 0, bytes_deleted: 0, failure: RefCell::new(None) }
    }

    pub fn check(&self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub fn take_bytes_put(&mut self) -> u64 {
        std::mem::take(&mut self.bytes_put)
    }

    /// Of keys. A delete takes memory and slows scans until it is written out.
    pub fn take_bytes_deleted(&mut self) -> u64 {
        std::mem::take(&mut self.bytes_deleted)
    }

    pub fn shelf(&self) -> Shelf {
        self.shelf
    }

    /// Copies the rows of `span` to a fresh shelf, and carries on there. Returns what is left behind.
    pub fn move_to_fresh_shelf(&mut self, span: &Span) -> Orphaned {
        let (fresh, mut copies) = (Shelf::fresh(), Vec::new());
        for table in Table::ALL {
            let rows = self.scan(table, &span.start.0, span.end.as_ref().map(|end| &end.0[..]));
            let copy = |(key, value): (Bytes, Bytes)| {
                (Bytes::from(fresh.row(table, &key)), Some(Bytes::copy_from_slice(&value)))
            };
            copies.extend(rows.map(copy));
        }
        self.overlay.changes.extend(copies);
        Orphaned { shelf: std::mem::replace(&mut self.shelf, fresh), span: span.clone() }
    }

    pub fn into_overlay(self) -> io::Result<Overlay> {
        self.check().map(|()| self.overlay)
    }

    fn load(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let key = self.shelf.row(table, key);
        match self.overlay.changes.get(&key[..]) {
            Some(changed) => changed.clone(),
            None => self.note(self.view.get(&key))?,
        }
    }

    fn load_bucket(&self, key: &[u8]) -> Option<Bytes> {
        if let Some((_, row)) = self.overlay.bucket.lock().as_ref().filter(|last| last.0 == key) {
            return Some(row.clone());
        }
        let row = Bytes::copy_from_slice(&self.load(Table::Buckets, key)?);
        *self.overlay.bucket.lock() = Some((key.to_vec(), row.clone()));
        Some(row)
    }

    fn set(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        if table == Table::Buckets {
            self.overlay.bucket = Arc::default();
        }
        self.overlay.changes.insert(self.shelf.row(table, key).into(), value);
    }

    fn note<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.failure.replace(Some(error))).ok()
    }
}

impl Rows for ShelfRows {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        if table == Table::Buckets { self.load_bucket(key) } else { self.load(table, key) }
    }

    fn scan(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let keys = self.shelf.rows(table, from, to);
        let bounds = Bytes::from(keys.start.clone())..keys.end.clone().into();
        let mut changed = self.overlay.changes.range(bounds).peekable();
        let mut stored = self.view.scan(keys).map_while(|row| self.note(row)).fuse().peekable();
        Box::new(std::iter::from_fn(move || {
            loop {
                let next_stored = stored.peek().map(|(key, _)| &key[..]);
                let change =
                    changed.next_if(|(key, _)| next_stored.is_none_or(|at| key[..] <= *at));
                let Some((key, value)) = change else {
                    return stored
                        .next()
                        .map(|(key, value)| (key.slice(ROW_PREFIX_BYTES..), value));
                };
                stored.next_if(|(replaced, _)| replaced == key);
                if let Some(value) = value {
                    return Some((key.slice(ROW_PREFIX_BYTES..), value.clone()));
                }
            }
        }))
    }
}

impl RowsMut for ShelfRows {
    fn put(&mut self, table: Table, key: Vec<u8>, value: Vec<u8>) {
        self.bytes_put += (key.len() + value.len()) as u64;
        self.set(table, &key, Some(value.into()));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.bytes_deleted += key.len() as u64;
        self.set(table, key, None);
    }
}
