//! Finds a version, and the chunks that hold the wanted bytes.

use std::ops::Range;

use keyfall_proto::catalog::Position;
use keyfall_types::VersionId;

use crate::{
    BucketConfig, ChunkPage, Found, Layout, Object, Part, Piece, Refusal, Rows, Selected,
    Selection, Versioning, Wanted, extents, history, uploads,
};

const CHUNKS_PER_PAGE: usize = 256;

pub(crate) fn version(
    rows: &dyn Rows,
    bucket: &BucketConfig,
    at: &Position,
    id: Option<VersionId>,
    wanted: Wanted,
) -> Result<Found, Refusal> {
    let version = history::find(rows, at, id)?;
    let (mut selected, mut manifest) = (None, Vec::new());
    if let Some(object) = &version.object {
        let parts = || match object.layout {
            Layout::Parts(upload) => uploads::manifest(rows, at, upload),
            Layout::Whole(_) => Ok(Vec::new()),
        };
        match wanted {
            Wanted::Nothing => {}
            Wanted::Manifest => manifest = parts()?,
            Wanted::Offsets(selection) => {
                let parts = if let Selection::Part(_) = selection { parts()? } else { Vec::new() };
                selected = select(object, &parts, selection);
            }
            Wanted::Chunks(selection) => {
                let parts = parts()?;
                selected = select(object, &parts, selection);
                if let Some(selected) = &mut selected {
                    let mut pieces = pieces(object, &parts, &selected.bytes).into_iter();
                    let first = pieces.next().map(|piece| chunks(rows, at, piece));
                    selected.first = first.transpose()?.unwrap_or_default();
                    selected.later = pieces.collect();
                }
            }
        }
    }
    let versioned = bucket.versioning != Versioning::Never;
    let BucketConfig { object_lock, lifecycle, .. } = *bucket;
    Ok(Found { version, versioned, object_lock, selected, manifest, lifecycle })
}

/// `None` if the object has no such bytes.
fn select(object: &Object, parts: &[Part], selection: Selection) -> Option<Selected> {
    let size = object.size;
    // An import stores a large object in parts even if its source had it in one piece.
    let parts = if object.etag.parts == 0 { &[] } else { parts };
    let some_of = |bytes: Range<u64>| (!bytes.is_empty()).then_some((bytes, None));
    let (bytes, part_checksum) = match selection {
        Selection::All => (0..size, None),
        Selection::Range { first, last } => {
            some_of(first..last.map_or(size, |last| size.min(last.saturating_add(1))))?
        }
        Selection::Suffix(len) => some_of(size.saturating_sub(len)..size)?,
        Selection::Part(1) if parts.is_empty() => (0..size, object.checksum.clone()),
        Selection::Part(number) => {
            let index = usize::from(number).checked_sub(1)?;
            let part = parts.get(index)?;
            let start = parts[..index].iter().map(|part| part.size).sum();
            (start..start + part.size, part.checksum.clone())
        }
    };
    let stored = parts.len() as u16;
    let etag_misleads = matches!(selection, Selection::Part(_)) && stored != object.etag.parts;
    let parts = if etag_misleads { stored } else { 0 };
    Some(Selected { bytes, part_checksum, parts, ..Selected::default() })
}

fn pieces(object: &Object, parts: &[Part], wanted: &Range<u64>) -> Vec<Piece> {
    let piece =
        |(write, bytes): (_, Range<u64>)| Piece { write, start: bytes.start, end: bytes.end };
    match object.layout {
        Layout::Whole(write) => overlaps([(write, object.size)], wanted).map(piece).collect(),
        Layout::Parts(_) => {
            overlaps(parts.iter().map(|part| (part.write, part.size)), wanted).map(piece).collect()
        }
    }
}

pub(crate) fn chunks(rows: &dyn Rows, at: &Position, piece: Piece) -> Result<ChunkPage, Refusal> {
    let all = extents::chunks_of(rows, at, piece.write).ok_or(Refusal::ChunksGone)?;
    let sized = all.into_iter().map(|chunk| (chunk, u64::from(chunk.len)));
    let slices: Vec<_> = overlaps(sized, &(piece.start..piece.end))
        .take(CHUNKS_PER_PAGE)
        .map(|(chunk, bytes)| (chunk, bytes.start as u32..bytes.end as u32))
        .collect();
    let start = piece.start + slices.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
    let rest = (start < piece.end && !slices.is_empty()).then_some(Piece { start, ..piece });
    Ok(ChunkPage { slices, rest })
}

/// Lays sized items end to end, and gives those that `wanted` touches, with its offsets in each.
fn overlaps<T>(
    items: impl IntoIterator<Item = (T, u64)>,
    wanted: &Range<u64>,
) -> impl Iterator<Item = (T, Range<u64>)> {
    let mut offset = 0;
    items.into_iter().filter_map(move |(item, size)| {
        let within = |at: u64| at.saturating_sub(offset).min(size);
        let bytes = within(wanted.start)..within(wanted.end);
        offset += size;
        (!bytes.is_empty()).then_some((item, bytes))
    })
}
