//! The ordered rows that the model lives in.
//!
//! Every key starts with a [`Position`], so the catalog splits and copies ranges without knowing
//! what the rows mean. Every value is `format (1) | postcard`.

use bytes::Bytes;
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_types::FormatVersion;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::uploads::ROWS_PER_COMMAND;

/// Each variant gives what follows the position in a key, then the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Table {
    /// Nothing; the `Home` of a bucket.
    Homes,
    /// Nothing; the last epoch of a deleted bucket, which the next of that name goes on from.
    FormerHomes,
    /// Nothing; this range's copy of a `BucketState`.
    Buckets,
    /// Nothing; a key's newest `Version`, unless that is a delete marker.
    Current,
    /// The inverted sequence number; every other `Version`, newest first.
    History,
    /// Nothing; the sequence number of the null version, while that is in `History`.
    Nulls,
    /// The upload id; an unfinished `Upload`.
    Uploads,
    /// The upload id and part number; a `Part` of an unfinished upload.
    Parts,
    /// The upload id; all the `Part`s of a finished upload.
    Manifests,
    /// The write id; the chunks of a body that something refers to.
    Extents,
    /// The write id; when a body was released, and its chunks.
    Garbage,
    /// Nothing; the sequence number of a delete marker that became the latest version again.
    Tops,
    /// The inverted sequence number and the layout; a job, and a removed `Version` that lists up to its own may have.
    Exposed,
    /// The id of a version that does not start with its sequence number; that number. It may outlast the version.
    Sequences,
    /// A byte that names the setting; a bucket's lifecycle or CORS rules, or what clients have changed
    /// of it, beside its home.
    Settings,
    /// The id of an imported version; what clients have changed of it, or that one has deleted it.
    /// Or nothing; the date before which clients have done away with all of the key's versions.
    /// Or an id and perhaps an ETag; when a client deleted that version before any import had copied it.
    ClientChanges,
}

impl Table {
    pub const ALL: [Self; 16] = [
        Self::Homes,
        Self::FormerHomes,
        Self::Buckets,
        Self::Current,
        Self::History,
        Self::Nulls,
        Self::Uploads,
        Self::Parts,
        Self::Manifests,
        Self::Extents,
        Self::Garbage,
        Self::Tops,
        Self::Exposed,
        Self::Sequences,
        Self::Settings,
        Self::ClientChanges,
    ];
}

/// Keys and values, in ascending order.
pub type Scan<'a> = Box<dyn Iterator<Item = (Bytes, Bytes)> + 'a>;

pub trait Rows {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes>;

    /// From `from`, up to but not including `to`. Must be lazy: callers stop early.
    fn scan(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Scan<'_>;
}

/// Reads see the writes made before them.
pub trait RowsMut: Rows {
    fn put(&mut self, table: Table, key: Vec<u8>, value: Vec<u8>);

    fn delete(&mut self, table: Table, key: &[u8]);
}

/// The position of the object that a row belongs to, where a range may be cut.
pub fn split_point(row_key: &[u8]) -> Option<Position> {
    let (_, suffix) = ObjectName::from_row(row_key)?;
    Some(Position(Bytes::copy_from_slice(&row_key[..row_key.len() - suffix.len()])))
}

pub(crate) fn row_key(position: &Position, suffix: &[u8]) -> Vec<u8> {
    [&position.0, suffix].concat()
}

pub(crate) fn load<T: DeserializeOwned>(rows: &dyn Rows, table: Table, key: &[u8]) -> Option<T> {
    rows.get(table, key).map(|value| decode(&value))
}

pub(crate) fn store(rows: &mut dyn RowsMut, table: Table, key: Vec<u8>, value: &impl Serialize) {
    let head = |version: FormatVersion| {
        let mut bytes = Vec::with_capacity(128);
        bytes.push(version.0 as u8);
        bytes
    };
    rows.put(table, key, FormatVersion::V1.encode_whole(value, head));
}

/// Of the key and the value of a row of the object at `position`.
pub(crate) fn most_row_bytes(position: &Position, value: &impl Serialize) -> u64 {
    const SUFFIX_AND_HEAD_BYTES: usize = 32;
    (position.0.len() + SUFFIX_AND_HEAD_BYTES + keyfall_types::to_marked(value).len()) as u64
}

pub(crate) fn scan_span<'a>(rows: &'a dyn Rows, table: Table, span: &Span) -> Scan<'a> {
    if span.end.as_ref().is_some_and(|end| *end <= span.start) {
        return Box::new(std::iter::empty());
    }
    rows.scan(table, &span.start.0, span.end.as_ref().map(|end| &end.0[..]))
}

/// Removes as many rows as one command may. Returns whether none is left.
pub(crate) fn remove_some(rows: &mut dyn RowsMut, table: Table, span: &Span) -> bool {
    let found: Vec<_> = scan_span(rows, table, span).take(ROWS_PER_COMMAND).collect();
    found.iter().for_each(|(key, _)| rows.delete(table, key));
    found.len() < ROWS_PER_COMMAND
}

/// Panics on a row that it cannot read: a replica that carried on would diverge from its peers.
pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
    match value.split_first() {
        Some((&version, body)) if (1..=FormatVersion::NEWEST.0).contains(&version.into()) => {
            let value = FormatVersion(version.into()).coding(|| postcard::from_bytes(body));
            value.expect("a catalog row is damaged")
        }
        _ => panic!("a catalog row has a format that this release cannot read; upgrade Keyfall"),
    }
}

/// The name that a row's key starts with, and the rest of the key.
pub(crate) fn name_of(row_key: &[u8]) -> (ObjectName, &[u8]) {
    ObjectName::from_row(row_key).expect("a catalog row's key is damaged")
}
