//! Listings. A page costs one seek, one more for each common prefix, and one row for each entry.

use bytes::Bytes;
use keyfall_proto::catalog::{Position, Span};
use keyfall_types::{TenantId, VersionId};

use crate::rows::{decode, name_of, row_key, scan_span};
use crate::{
    BucketName, Entry, Home, Item, Listed, Listing, Page, Refusal, Rows, Scan, Summary, Table,
    Upload, Version, buckets, history, uploads,
};

type Entries<'a> = Box<dyn Iterator<Item = Entry> + 'a>;

impl Listing {
    /// Moves the start past a client's marker: a key, and perhaps a version or upload of it.
    /// False if nothing can follow the marker.
    pub fn skip_past(&mut self, key: &str, id: Option<[u8; 16]>) -> bool {
        let at = self.bucket.object(key).position();
        let (from, after_id) = match (self.common_prefix(key), id) {
            (Some(common), _) => (self.end_of(common), None),
            (None, Some(id)) => (at, Some(id)),
            // The least key that is greater.
            (None, None) => (self.bucket.object(format!("{key}\0")).position(), None),
        };
        if from >= self.from {
            (self.from, self.after_id) = (from, after_id);
        }
        self.bucket.span(&self.prefix).contains(&self.from)
    }

    fn common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let rest = key.strip_prefix(&self.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + rest.find(&self.delimiter)? + self.delimiter.len()])
    }

    fn end_of(&self, prefix: &str) -> Position {
        self.bucket.span(prefix).end.expect("the zero after a bucket's name can be incremented")
    }
}

pub(crate) fn buckets(
    rows: &dyn Rows,
    bounds: &Span,
    tenant: TenantId,
    from: &Position,
    limit: u32,
) -> Page {
    let homes = BucketName { tenant, name: String::new() }.span("");
    let rest = Span { start: from.clone(), end: bounds.end.clone() }.intersect(&homes);
    let entries: Vec<_> = (rest.iter().flat_map(|span| scan_span(rows, Table::Homes, span)))
        .take(limit as usize)
        .map(|(key, value)| {
            // No listing shows tags, and with them a page could outgrow a reply.
            let home = Home { tags: Vec::new(), ..decode(&value) };
            Entry { name: name_of(&key).0.key, item: Item::Bucket(home) }
        })
        .collect();
    let next =
        bounds.end.clone().filter(|end| entries.len() < limit as usize && homes.contains(end));
    Page { entries, next }
}

pub(crate) fn page(rows: &dyn Rows, bounds: &Span, listing: &Listing) -> Result<Page, Refusal> {
    buckets::state_for_read(rows, bounds, &listing.bucket)?;
    let wanted = listing.bucket.span(&listing.prefix);
    let (mut from, mut after_id) = (listing.from.clone(), listing.after_id);
    let mut entries = Vec::new();
    'seek: while let Some(span) =
        (Span { start: from.clone(), end: bounds.end.clone() }).intersect(&wanted)
    {
        for entry in entries_in(rows, listing.of, &span, after_id.take()) {
            if entries.len() >= listing.limit as usize {
                break 'seek;
            }
            let Some(common) = listing.common_prefix(&entry.name) else {
                entries.push(entry);
                continue;
            };
            from = listing.end_of(common);
            entries.push(Entry { name: common.to_owned(), item: Item::CommonPrefix });
            continue 'seek;
        }
        break;
    }
    let next = (bounds.end.clone().map(|end| end.max(from)))
        .filter(|next| entries.len() < listing.limit as usize && wanted.contains(next));
    Ok(Page { entries, next })
}

fn entries_in<'a>(
    rows: &'a dyn Rows,
    listed: Listed,
    span: &Span,
    after_id: Option<[u8; 16]>,
) -> Entries<'a> {
    match listed {
        Listed::Objects => Box::new(
            scan_span(rows, Table::Current, span)
                .map(|(key, value)| version_entry(name_of(&key).0.key, &value, true)),
        ),
        Listed::Versions => versions(rows, span, after_id.map(VersionId)),
        Listed::Uploads => {
            let marker = after_id.map(|id| row_key(&span.start, &id));
            Box::new(scan_after(rows, Table::Uploads, span, marker).map(upload_entry))
        }
    }
}

fn scan_after<'a>(rows: &'a dyn Rows, table: Table, span: &Span, key: Option<Vec<u8>>) -> Scan<'a> {
    let start = key.map_or(span.start.clone(), |key| Position([key, vec![0]].concat().into()));
    scan_span(rows, table, &Span { start, end: span.end.clone() })
}

/// `Current` and `History`, merged. If `after` was a null version that is now gone, its key is
/// listed from the top: an entry may then be repeated, but none is missed.
fn versions<'a>(rows: &'a dyn Rows, span: &Span, after: Option<VersionId>) -> Entries<'a> {
    let at = &span.start;
    let marker = after.and_then(|id| history::sequence_of(rows, at, id));
    // The marker may have been deleted since, and an older version may now be the latest.
    let listed_latest = marker
        .and_then(|marker| history::latest(rows, at).filter(|latest| latest.sequence >= marker));
    let listed_key = listed_latest.map(|_| at.0.to_vec());
    let mut previous_name = listed_key.as_ref().map(|key| name_of(key).0.key);
    let current = scan_after(rows, Table::Current, span, listed_key);
    let history_marker = marker.map(|marker| history::history_key(at, marker));
    let older = scan_after(rows, Table::History, span, history_marker);
    // A null version that was deleted and written again may have a place after its own marker.
    let is_null_marker = after.zip(marker).is_some_and(|(id, at)| id == history::version_id(at, 0));
    let listed_null = is_null_marker.then(|| name_of(&at.0).0.key);
    let is_new = move |entry: &Entry| {
        !matches!(entry.item, Item::Version { id: VersionId::NULL, .. })
            || listed_null.as_ref() != Some(&entry.name)
    };
    let entries = history::merged(current, older).map(move |(key, value)| {
        let name = name_of(&key).0.key;
        let latest = previous_name.replace(name.clone()).is_none_or(|previous| previous != name);
        version_entry(name, &value, latest)
    });
    Box::new(entries.filter(is_new))
}

fn version_entry(name: String, row: &[u8], latest: bool) -> Entry {
    let version: Version = decode(row);
    let has_chosen_id = history::has_chosen_id(&version);
    let Version { id, modified, object, sequence, imported_id, .. } = version;
    let marker = match id {
        VersionId::NULL => Some(history::version_id(sequence, 0)),
        _ => has_chosen_id.then(|| history::version_id(sequence, 1)),
    };
    let object = object.map(|object| Summary {
        size: object.size,
        etag: object.etag,
        checksum: object.checksum.map(|checksum| checksum.kind),
    });
    Entry { name, item: Item::Version { id, latest, modified, object, marker, imported_id } }
}

fn upload_entry((key, value): (Bytes, Bytes)) -> Entry {
    let (name, suffix) = name_of(&key);
    let Upload { started, checksum, .. } = decode(&value);
    Entry { name: name.key, item: Item::Upload { id: uploads::id_of(suffix), started, checksum } }
}
