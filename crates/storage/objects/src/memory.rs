//! Rows in memory, for tests.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use keyfall_proto::catalog::Position;

use crate::{Rows, RowsMut, Scan, Table};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryRows([BTreeMap<Bytes, Bytes>; Table::ALL.len()]);

impl MemoryRows {
    /// Takes out every row from `at` onward.
    #[must_use]
    pub fn split_off(&mut self, at: &Position) -> Self {
        Self(self.0.each_mut().map(|table| table.split_off(&at.0)))
    }
}

impl Rows for MemoryRows {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.0[table as usize].get(key).cloned()
    }

    fn scan(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let to = to.map_or(Bound::Unbounded, |to| Bound::Excluded(to.max(from)));
        let rows = self.0[table as usize].range::<[u8], _>((Bound::Included(from), to));
        Box::new(rows.map(|(key, value)| (key.clone(), value.clone())))
    }
}

impl RowsMut for MemoryRows {
    fn put(&mut self, table: Table, key: Vec<u8>, value: Vec<u8>) {
        self.0[table as usize].insert(key.into(), value.into());
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0[table as usize].remove(key);
    }
}
