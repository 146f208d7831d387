//! Which chunks the catalog refers to: one row for each committed write.
//!
//! A delete moves the row to `Garbage`, where running downloads still find it (rule 6) until the
//! catalog has its chunks dropped and forgets it.

use keyfall_proto::catalog::{Position, Span};
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_proto::control::{CodedCounts, SurveyCounts};
use keyfall_proto::exposure::{Exposure, PartHasher};
use keyfall_types::{NodeId, Start, Timestamp};

use crate::rows::{decode, load, name_of, scan_span, store};
use crate::{Clock, Rows, RowsMut, Table, Written, exposed, split_point};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub owner: Owner,
    pub chunks: Vec<ChunkRef>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Expired {
    pub extents: Vec<Extent>,
    /// The start of the span to ask for next, if this one was not read to its end.
    pub resume: Option<Position>,
}

/// When it was released, and its chunks.
type GarbageRow = (Timestamp, Vec<ChunkRef>);

fn key(position: &Position, write: WriteId) -> Vec<u8> {
    let WriteId { node, start, sequence } = write;
    [&position.0[..], &node.0.to_be_bytes(), &start.0.to_be_bytes(), &sequence.to_be_bytes()]
        .concat()
}

fn owner_of(key: &[u8]) -> Owner {
    let (object, suffix) = name_of(key);
    let number = |bytes: &[u8]| bytes.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
    let write = WriteId {
        node: NodeId(number(&suffix[..4]) as u32),
        start: Start(number(&suffix[4..12])),
        sequence: number(&suffix[12..]),
    };
    Owner { object, write }
}

/// The chunks of a write that is live, or released and not yet forgotten.
pub fn find(rows: &dyn Rows, owner: &Owner) -> Option<Vec<ChunkRef>> {
    chunks_of(rows, &owner.object.position(), owner.write)
}

pub fn is_live(rows: &dyn Rows, owner: &Owner) -> bool {
    rows.get(Table::Extents, &key(&owner.object.position(), owner.write)).is_some()
}

pub(crate) fn chunks_of(rows: &dyn Rows, at: &Position, write: WriteId) -> Option<Vec<ChunkRef>> {
    let key = key(at, write);
    load(rows, Table::Extents, &key)
        .or_else(|| load::<GarbageRow>(rows, Table::Garbage, &key).map(|(_, chunks)| chunks))
}

/// Every live write in `span`: of current, old and held versions, and of unfinished uploads.
pub fn scan<'a>(rows: &'a dyn Rows, span: &Span) -> impl Iterator<Item = Extent> + use<'a> {
    scan_span(rows, Table::Extents, span)
        .map(|(key, value)| Extent { owner: owner_of(&key), chunks: decode(&value) })
}

/// The first part of a span, for a survey.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub chunks: Vec<ChunkRef>,
    pub counts: SurveyCounts,
    /// Of the rows of buckets, delete markers, unfinished uploads and their parts. Also by how much
    /// each version's row is larger than its content.
    pub record_bytes: u64,
    /// It may start within an object, so no range may be cut there.
    pub rest: Option<Span>,
}

/// The chunks of the live writes in `span`, until there are `enough`, and the versions beside them.
pub fn census(
    rows: &dyn Rows,
    span: &Span,
    list: Option<&mut (Exposure, PartHasher)>,
    clock: Clock,
    enough: usize,
) -> Census {
    let (mut chunks, mut extents) = (Vec::new(), scan_span(rows, Table::Extents, span));
    while chunks.len() < enough
        && let Some((_, value)) = extents.next()
    {
        chunks.extend(decode::<Vec<ChunkRef>>(&value));
    }
    let resume = extents.next().map(|(key, _)| Position(key));
    let rest = resume.clone().map(|start| Span { start, end: span.end.clone() });
    // All versions of one name go together, so that they are hashed in order.
    let name_at = |place: &Position| split_point(&place.0).unwrap_or(place.clone());
    let end = resume.as_ref().or(span.end.as_ref()).map(name_at);
    let span = &Span { start: name_at(&span.start), end };
    let bytes = chunks.iter().map(|chunk| u64::from(chunk.len)).sum();
    let (versions, version_bytes) = exposed::count(rows, span, list, clock);
    let tables = [Table::Homes, Table::Settings, Table::Uploads, Table::Parts];
    let others = tables.into_iter().flat_map(|it| scan_span(rows, it, span));
    let other_bytes: u64 = others.map(|(key, row)| (key.len() + row.len()) as u64).sum();
    let counts = SurveyCounts {
        chunks: chunks.len() as u64,
        bytes,
        coded: CodedCounts::of(&chunks),
        ..versions
    };
    Census { chunks, counts, record_bytes: version_bytes + other_bytes, rest }
}

/// The writes released before `before`, among the first `max_rows` released ones in `span`.
pub fn expired(rows: &dyn Rows, span: &Span, before: Timestamp, max_rows: usize) -> Expired {
    let mut garbage = scan_span(rows, Table::Garbage, span);
    let extents = (garbage.by_ref().take(max_rows))
        .filter_map(|(key, value)| {
            let (released, chunks): GarbageRow = decode(&value);
            (released < before).then(|| Extent { owner: owner_of(&key), chunks })
        })
        .collect();
    Expired { extents, resume: garbage.next().map(|(key, _)| Position(key)) }
}

/// Drops the record of a released write. A live one is left alone.
pub fn forget(rows: &mut dyn RowsMut, owner: &Owner) {
    rows.delete(Table::Garbage, &key(&owner.object.position(), owner.write));
}

pub(crate) fn adopt(rows: &mut dyn RowsMut, at: &Position, written: &Written) {
    if !written.chunks.is_empty() {
        store(rows, Table::Extents, key(at, written.write), &written.chunks);
    }
}

pub(crate) fn release(rows: &mut dyn RowsMut, at: &Position, write: WriteId, now: Timestamp) {
    let key = key(at, write);
    if let Some(chunks) = load::<Vec<ChunkRef>>(rows, Table::Extents, &key) {
        rows.delete(Table::Extents, &key);
        store(rows, Table::Garbage, key, &(now, chunks));
    }
}

/// A write that was committed after all stays live (rule 7).
pub(crate) fn discard(rows: &mut dyn RowsMut, at: &Position, written: Written, now: Timestamp) {
    if chunks_of(rows, at, written.write).is_none() {
        store(rows, Table::Garbage, key(at, written.write), &(now, written.chunks));
    }
}
