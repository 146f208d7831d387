//! The layout of the database's one keyspace. Numbers are big-endian.
//!
//! | Key | Value |
//! |---|---|
//! | `f` | Empty: the founding ranges were created |
//! | `l`, range (8), ledger key | A ledger row |
//! | `m` | The number of the latest sync |
//! | `r`, shelf (8), table (1), row key | A row of the object model |
//! | `s`, range (8) | The replica's header |
//! | `x`, shelf (8), start of span | [`Orphaned`] |

use keyfall_disk::Format;
use keyfall_objects::Table;
use keyfall_proto::catalog::Span;
use keyfall_types::RangeId;
use serde::{Deserialize, Serialize};

pub const FOUNDED: &[u8] = b"f";
pub const MARK: &[u8] = b"m";
pub const HEADERS: &[u8] = b"s";
pub const ORPHANED: &[u8] = b"x";
pub const OBJECT_ROWS: std::ops::Range<&[u8]> = b"r"..b"s";
pub const ROW_PREFIX_BYTES: usize = 10;

/// A private key space for rows, on one node.
///
/// The halves of a split share their parent's shelf, so a split moves nothing. A snapshot is put on
/// a new shelf, so it cannot collide with the rows of a lagging replica whose span overlaps its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shelf(u64);

impl Shelf {
    pub fn fresh() -> Self {
        Self(rand::random())
    }

    pub fn prefix(self) -> Vec<u8> {
        [b"r", &self.0.to_be_bytes()[..]].concat()
    }

    pub fn row(self, table: Table, key: &[u8]) -> Vec<u8> {
        [b"r", &self.0.to_be_bytes()[..], &[table as u8], key].concat()
    }

    /// The database keys of a table's rows from `from`, up to `to` or the table's end.
    pub fn rows(self, table: Table, from: &[u8], to: Option<&[u8]>) -> std::ops::Range<Vec<u8>> {
        let start = self.row(table, from);
        let mut end = self.row(table, to.unwrap_or_default());
        if to.is_none() {
            end[ROW_PREFIX_BYTES - 1] += 1;
        }
        start.clone()..end.max(start)
    }

    pub fn rows_in(self, table: Table, span: &Span) -> std::ops::Range<Vec<u8>> {
        self.rows(table, &span.start.0, span.end.as_ref().map(|end| &end.0[..]))
    }
}

/// Rows that no replica owns any more, or yet. They are deleted in the background.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orphaned {
    pub shelf: Shelf,
    pub span: Span,
}

impl Format for Orphaned {
    const MAGIC: [u8; 4] = *b"KFCX";
    const VERSION: u16 = 1;
}

impl Orphaned {
    pub fn key(&self) -> Vec<u8> {
        [ORPHANED, &self.shelf.0.to_be_bytes(), &self.span.start.0].concat()
    }
}

pub fn header(range: RangeId) -> Vec<u8> {
    [HEADERS, &range.0.to_be_bytes()].concat()
}

pub fn ledger(range: RangeId, key: &[u8]) -> Vec<u8> {
    [b"l", &range.0.to_be_bytes()[..], key].concat()
}

#[cfg(test)]
mod tests {
    use keyfall_proto::catalog::Position;

    use super::*;

    /// A cluster at rest has none, so the fixtures of `old_formats` lack it.
    #[test]
    fn orphaned_rows_of_format_1_are_still_read() {
        let span = Span { start: Position(b"a"[..].into()), end: Some(Position(b"b"[..].into())) };
        let orphaned = Orphaned::decode(b"KFCX\x01\x00\xac\x02\x01a\x01\x01b\xb1t\xbc;").unwrap();
        assert_eq!((orphaned.shelf, orphaned.span), (Shelf(300), span));
    }
}
