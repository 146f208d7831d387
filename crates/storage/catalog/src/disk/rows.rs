//! The object model's rows, read from a view of the database with unwritten changes on top.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use keyfall_objects::{Rows, RowsMut, Scan, Table};

use super::database::{Batch, View};
use super::keys::{ROW_PREFIX_BYTES, Shelf};

/// `Rows` cannot fail, so a failed read looks like a missing row. Nothing that was computed from
/// these rows may be used until [`Self::check`] has passed.
pub struct ShelfRows {
    view: View,
    shelf: Shelf,
    changes: BTreeMap<Vec<u8>, Option<Bytes>>,
    bytes_put: u64,
    failure: RefCell<Option<io::Error>>,
}

impl ShelfRows {
    pub fn new(view: View, shelf: Shelf) -> Self {
        Self { view, shelf, changes: BTreeMap::new(), bytes_put: 0, failure: RefCell::new(None) }
    }

    pub fn check(&self) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub fn take_bytes_put(&mut self) -> u64 {
        std::mem::take(&mut self.bytes_put)
    }

    pub fn write_to(self, batch: &mut Batch) -> io::Result<()> {
        self.check()?;
        self.changes.iter().for_each(|(key, value)| batch.set(key, value.as_deref()));
        Ok(())
    }

    fn note<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.failure.replace(Some(error))).ok()
    }
}

impl Rows for ShelfRows {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let key = self.shelf.row(table, key);
        match self.changes.get(&key) {
            Some(changed) => changed.clone(),
            None => self.note(self.view.get(&key))?,
        }
    }

    fn scan(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let keys = self.shelf.rows(table, from, to);
        let mut changed = self.changes.range(keys.clone()).peekable();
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
                    return Some((Bytes::copy_from_slice(&key[ROW_PREFIX_BYTES..]), value.clone()));
                }
            }
        }))
    }
}

impl RowsMut for ShelfRows {
    fn put(&mut self, table: Table, key: Vec<u8>, value: Vec<u8>) {
        self.bytes_put += (key.len() + value.len()) as u64;
        self.changes.insert(self.shelf.row(table, &key), Some(value.into()));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.changes.insert(self.shelf.row(table, key), None);
    }
}
