//! The rows of multipart uploads.

use keyfall_proto::catalog::{Position, Span};
use keyfall_proto::chunk::WriteId;
use keyfall_types::{Timestamp, UploadId};

use crate::rows::{decode, load, name_of, row_key, scan_span, store};
use crate::{
    Assembly, Body, Clock, Part, PartContent, Refusal, Rows, RowsMut, Table, Upload, UploadPage,
    extents,
};

/// A bucket's deletion starts on no further upload in one command once it has removed this many.
pub(crate) const ROWS_PER_COMMAND: usize = 1000;

fn part_key(at: &Position, id: UploadId, number: u16) -> Vec<u8> {
    [&at.0[..], &id.0, &number.to_be_bytes()].concat()
}

fn parts<'a>(
    rows: &'a dyn Rows,
    at: &Position,
    id: UploadId,
    after: u16,
) -> impl Iterator<Item = Part> + use<'a> {
    let mut span = Span::starting_with(row_key(at, &id.0));
    span.start = Position([part_key(at, id, after), vec![0]].concat().into());
    scan_span(rows, Table::Parts, &span).map(|(_, value)| decode(&value))
}

pub(crate) fn id_of(row_suffix: &[u8]) -> UploadId {
    UploadId(row_suffix.try_into().expect("an upload's key is damaged"))
}

pub(crate) fn find(rows: &dyn Rows, at: &Position, id: UploadId) -> Result<Upload, Refusal> {
    load(rows, Table::Uploads, &row_key(at, &id.0)).ok_or(Refusal::NoSuchUpload)
}

pub(crate) fn read(
    rows: &dyn Rows,
    at: &Position,
    id: UploadId,
    after_part: u16,
    limit: u16,
) -> Result<UploadPage, Refusal> {
    let upload = find(rows, at, id)?;
    Ok(UploadPage { upload, parts: parts(rows, at, id, after_part).take(limit.into()).collect() })
}

pub(crate) fn start(rows: &mut dyn RowsMut, at: &Position, id: UploadId, upload: &Upload) {
    store(rows, Table::Uploads, row_key(at, &id.0), upload);
}

pub(crate) fn put_part(
    rows: &mut dyn RowsMut,
    at: &Position,
    id: UploadId,
    number: u16,
    body: Body,
    clock: Clock,
) -> Result<(), Refusal> {
    find(rows, at, id)?;
    let key = part_key(at, id, number);
    if let Some(replaced) = load::<Part>(rows, Table::Parts, &key) {
        extents::release(rows, at, replaced.write, clock.release_time());
    }
    let Body { written, md5, checksum, key_versions, second_checksum } = body;
    extents::adopt(rows, at, &written);
    let part = Part {
        number,
        write: written.write,
        size: written.size(),
        md5,
        checksum,
        modified: clock.now,
        key_versions,
        second_checksum,
    };
    store(rows, Table::Parts, key, &part);
    Ok(())
}

pub(crate) fn chosen_parts(
    rows: &dyn Rows,
    at: &Position,
    id: UploadId,
    assembly: &Assembly,
) -> Result<Vec<Part>, Refusal> {
    let chosen = &assembly.parts;
    if chosen.is_empty() || !chosen.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(Refusal::InvalidPart);
    }
    let find = |(index, &(number, write)): (usize, &(u16, WriteId))| {
        let part = load::<Part>(rows, Table::Parts, &part_key(at, id, number));
        let is_alike = |part: &Part| assembly.contents.get(index) == Some(&PartContent::of(part));
        part.filter(|part| part.write == write || is_alike(part)).ok_or(Refusal::InvalidPart)
    };
    chosen.iter().enumerate().map(find).collect()
}

/// Ends an upload. The parts in `kept` become its manifest, and the others are released.
/// Returns all that it had.
pub(crate) fn close(
    rows: &mut dyn RowsMut,
    at: &Position,
    id: UploadId,
    kept: &[Part],
    now: Timestamp,
) -> Vec<Part> {
    let uploaded: Vec<Part> = parts(rows, at, id, 0).collect();
    for part in &uploaded {
        rows.delete(Table::Parts, &part_key(at, id, part.number));
        if kept.binary_search_by_key(&part.number, |kept| kept.number).is_err() {
            extents::release(rows, at, part.write, now);
        }
    }
    rows.delete(Table::Uploads, &row_key(at, &id.0));
    if !kept.is_empty() {
        store(rows, Table::Manifests, row_key(at, &id.0), &kept);
    }
    uploaded
}

/// Aborts a bounded number of the uploads in `span`. True if none is left.
pub(crate) fn abort_some(rows: &mut dyn RowsMut, span: &Span, now: Timestamp) -> bool {
    let keys: Vec<_> = scan_span(rows, Table::Uploads, span).take(ROWS_PER_COMMAND).collect();
    let mut removed = 0;
    for (key, _) in keys {
        let (name, suffix) = name_of(&key);
        removed += 1 + close(rows, &name.position(), id_of(suffix), &[], now).len();
        if removed >= ROWS_PER_COMMAND {
            return false;
        }
    }
    true
}

/// Missing only if the disk failed to read it. The host then discards the outcome, and has the
/// disk replaced; after a panic it would meet the same row at every start.
pub(crate) fn manifest(rows: &dyn Rows, at: &Position, id: UploadId) -> Result<Vec<Part>, Refusal> {
    load(rows, Table::Manifests, &row_key(at, &id.0)).ok_or(Refusal::ChunksGone)
}

pub(crate) fn release_manifest(
    rows: &mut dyn RowsMut,
    at: &Position,
    id: UploadId,
    now: Timestamp,
) {
    for part in manifest(rows, at, id).unwrap_or_default() {
        extents::release(rows, at, part.write, now);
    }
    rows.delete(Table::Manifests, &row_key(at, &id.0));
}
