//! Sorted rows in one buffer: `rows | where each row starts (4 each) | their number (4)`.
//!
//! A row is `key length (4) | key | value`. The length's top bit means that the row is deleted.
//! Only blocks that have passed their cipher's check are read, so every length is trusted.

use bytes::{BufMut, Bytes};

const DELETED_BIT: u32 = 1 << 31;

/// A key, and its value or `None` if it is deleted.
pub type Row = (Bytes, Option<Bytes>);

#[derive(Clone)]
pub struct Block(pub Bytes);

#[derive(Default)]
pub struct Builder {
    rows: Vec<u8>,
    starts: Vec<u32>,
}

impl Builder {
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.starts.push(self.rows.len() as u32);
        self.rows.put_u32_le(key.len() as u32 | if value.is_none() { DELETED_BIT } else { 0 });
        self.rows.put_slice(key);
        self.rows.put_slice(value.unwrap_or_default());
    }

    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// Leaves the builder empty.
    pub fn finish_compressed(&mut self) -> Vec<u8> {
        let count = self.starts.len() as u32;
        self.starts.drain(..).chain([count]).for_each(|number| self.rows.put_u32_le(number));
        let compressed = lz4_flex::block::compress_prepend_size(&self.rows);
        self.rows.clear();
        compressed
    }
}

impl Block {
    pub fn decompress(bytes: &[u8]) -> Option<Self> {
        lz4_flex::block::decompress_size_prepended(bytes).ok().map(|bytes| Self(bytes.into()))
    }

    fn number_at(&self, offset: usize) -> u32 {
        u32::from_le_bytes(*self.0[offset..].first_chunk().expect("a block is sound"))
    }

    pub fn len(&self) -> usize {
        self.number_at(self.0.len() - 4) as usize
    }

    /// Where a row starts, or for `len` where the last one ends.
    fn start(&self, nth: usize) -> usize {
        let starts = self.0.len() - 4 * (self.len() + 1);
        if nth == self.len() { starts } else { self.number_at(starts + 4 * nth) as usize }
    }

    pub fn key(&self, nth: usize) -> &[u8] {
        let start = self.start(nth);
        &self.0[start + 4..][..(self.number_at(start) & !DELETED_BIT) as usize]
    }

    pub fn value(&self, nth: usize) -> Option<&[u8]> {
        let (start, end) = (self.start(nth), self.start(nth + 1));
        let key_len = self.number_at(start);
        (key_len & DELETED_BIT == 0).then(|| &self.0[start + 4 + key_len as usize..end])
    }

    pub fn row(&self, nth: usize) -> Row {
        (self.0.slice_ref(self.key(nth)), self.value(nth).map(|value| self.0.slice_ref(value)))
    }

    /// How many rows come before the first whose key fails `is_before`.
    pub fn count_while(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = usize::midpoint(low, high);
            (low, high) =
                if is_before(self.key(middle)) { (middle + 1, high) } else { (low, middle) };
        }
        low
    }
}
