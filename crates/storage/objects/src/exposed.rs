//! The versions that a job exposed: those that are still there, and a row for each that has gone.
//!
//! So a list costs a job no write, and a removed version has one row however many lists have it.

use std::cmp::Ordering;

use bytes::Bytes;
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::control::SurveyCounts;
use keyfall_proto::exposure::{
    ExposedPage, ExposedVersion, Exposure, LastingFields, PartHasher, exposed_digest,
};
use keyfall_types::{JobId, Revision, TenantId, to_marked};

use crate::history::history_key;
use crate::rows::{decode, name_of, scan_span, store};
use crate::{
    Attributes, Clock, Layout, Object, ObjectChange, Rows, RowsMut, Table, Version, extents,
    split_point, uploads,
};

const ROWS_PER_PAGE: usize = 2048;
/// A page ends once it has this many, and a version with more is listed without them.
const CHUNKS_PER_PAGE: usize = 1 << 16;

const BYTES_HASHED_AT_ONCE: usize = 1 << 16;

/// The last job whose list may have the version. It was still there at the fence of each earlier one.
type Row = (JobId, Version);

/// An empty object has no copies.
fn is_exposed(exposure: &Exposure, Object { size, key_versions, .. }: &Object) -> bool {
    *size > 0 && (key_versions.is_empty() || key_versions.iter().any(|one| exposure.includes(*one)))
}

/// May also be true of an object that no list has.
fn may_be_listed(newest: &Exposure, object: &Object) -> bool {
    let all_through = |through| Exposure { through, ..Exposure::default() };
    is_exposed(newest, object)
        || newest.earlier.is_some_and(|lists| is_exposed(&all_through(lists.through), object))
}

fn is_certain(exposure: &Exposure, Object { key_versions, .. }: &Object) -> bool {
    key_versions.iter().any(|one| exposure.surely_includes(*one))
        || key_versions.is_empty() && exposure.except.is_empty() && exposure.uncertain.is_empty()
}

/// An upload that spans the fence may end at any time. A range logs the start of each survey, so that
/// tells the versions that a job's count has seen from those that came too late for it.
pub(crate) fn mark(object: &mut Object, exposure: &Exposure, surveyed: Revision) {
    if exposure.counted_at.is_some() && may_be_listed(exposure, object) {
        object.after_survey = Some(surveyed);
    }
}

fn is_late(exposure: &Exposure, object: &Object) -> bool {
    exposure.counted_at.is_some_and(|count| object.after_survey >= Some(count))
}

impl ObjectChange {
    /// Has a change that may remove a version name `exposure`, unless it names one as recent. Returns
    /// whether that altered it.
    pub fn note_exposure(&mut self, exposure: Option<&Exposure>) -> bool {
        let Some(commit) = self.commit_mut() else { return false };
        let is_newer =
            exposure.map(Exposure::recency) > commit.exposure.as_ref().map(Exposure::recency);
        if is_newer {
            commit.exposure = exposure.cloned();
        }
        is_newer
    }

    /// Whether the reply says what it has freed, for which earlier formats have no place.
    pub fn tells_freed(&self) -> bool {
        match self {
            Self::Put { commit, .. }
            | Self::Delete { commit, .. }
            | Self::CompleteUpload { commit, .. } => commit.keeps_traces,
            Self::Expire(expiry) => expiry.commit.keeps_traces,
            _ => false,
        }
    }
}

pub(crate) fn remember(
    rows: &mut dyn RowsMut,
    at: &Position,
    exposure: &Exposure,
    version: &Version,
) {
    let Some(object) = version.object.as_ref().filter(|it| may_be_listed(exposure, it)) else {
        return;
    };
    // A further revocation may widen the newest job's list, which must not take this version in.
    let last_job = JobId(exposure.job.0.saturating_sub((!is_exposed(exposure, object)).into()));
    // Sequence numbers start again once a key has no version left.
    let key = [history_key(at, version.sequence), to_marked(&object.layout)].concat();
    let object =
        Some(Object { attributes: Attributes::default(), checksum: None, ..object.clone() });
    store(
        rows,
        Table::Exposed,
        key,
        &(
            last_job,
            Version {
                object,
                imported_id: version.imported_id.clone(),
                replaced: None,
                ..*version
            },
        ),
    );
}

/// Forgets a removed version, if it belongs to a job before `oldest_kept`.
pub fn forget(rows: &mut dyn RowsMut, key: &[u8], oldest_kept: JobId) {
    if rows.get(Table::Exposed, key).is_some_and(|row| decode::<Row>(&row).0 < oldest_kept) {
        rows.delete(Table::Exposed, key);
    }
}

/// The first tenant with removed versions in `span`.
pub fn next_tenant(rows: &dyn Rows, span: &Span) -> Option<TenantId> {
    scan_span(rows, Table::Exposed, span).next().map(|(key, _)| name_of(&key).0.tenant)
}

/// The keys, among the first rows of `span`, that belong to jobs before `oldest_kept`; and where to go on.
pub fn outdated(
    rows: &dyn Rows,
    span: &Span,
    oldest_kept: JobId,
) -> (Vec<Bytes>, Option<Position>) {
    let mut scan = scan_span(rows, Table::Exposed, span);
    let old =
        scan.by_ref().take(ROWS_PER_PAGE / 2).filter(|(_, row)| decode::<Row>(row).0 < oldest_kept);
    (old.map(|(key, _)| key).collect(), scan.next().map(|(key, _)| Position(key)))
}

/// A version, with a key that stays the same as it moves between tables.
struct Placed {
    place: Vec<u8>,
    version: Version,
    /// As in its [`Row`].
    removed: Option<JobId>,
    row_bytes: usize,
}

impl Placed {
    fn new(table: Table, key: Bytes, row: &[u8]) -> Self {
        let (removed, version) = if table == Table::Exposed {
            let (job, version): Row = decode(row);
            (Some(job), version)
        } else {
            (None, decode(row))
        };
        let at = match table {
            Table::Current => Position(key),
            _ => split_point(&key).expect("a catalog row's key is damaged"),
        };
        Self { place: history_key(&at, version.sequence), version, removed, row_bytes: row.len() }
    }

    /// The order of [`Table::Exposed`]. A list's hash depends on it, so no removal may change it.
    fn order(&self, other: &Self) -> Ordering {
        let layout = |one: &Self| one.version.object.as_ref().map(|it| to_marked(&it.layout));
        self.place.cmp(&other.place).then_with(|| layout(self).cmp(&layout(other)))
    }

    fn exposed_object(&self, exposure: &Exposure) -> Option<&Object> {
        let was_there = self.removed.is_none_or(|last_job| last_job >= exposure.job);
        self.version.object.as_ref().filter(|object| was_there && is_exposed(exposure, object))
    }
}

/// The versions in `span`, removed or not. It may start within an object, but not end within one.
fn in_order<'a>(rows: &'a dyn Rows, span: &Span) -> impl Iterator<Item = Placed> + use<'a> {
    let mut tables = [Table::Current, Table::History, Table::Exposed].map(|table| {
        let object = split_point(&span.start.0).filter(|_| table == Table::Current);
        let span = Span { start: object.unwrap_or(span.start.clone()), end: span.end.clone() };
        scan_span(rows, table, &span)
            .map(move |(key, row)| Placed::new(table, key, &row))
            .peekable()
    });
    let merged = std::iter::from_fn(move || {
        let heads = tables.iter_mut().enumerate().filter_map(|(nth, it)| Some((nth, it.peek()?)));
        let (first, _) = heads.min_by(|a, b| a.1.order(b.1))?;
        tables[first].next()
    });
    let start = span.start.clone();
    merged.skip_while(move |one| one.place[..] < start.0[..])
}

pub(crate) fn page(
    rows: &dyn Rows,
    bounds: &Span,
    tenant: TenantId,
    exposure: &Exposure,
    from: Position,
    clock: Clock,
) -> ExposedPage {
    let whole = Span::of_tenant(tenant);
    let span = Span { start: from, end: bounds.end.clone() }.intersect(&whole);
    let describe = |one: &Placed| {
        let (object, ObjectName { bucket, key, .. }) =
            (one.exposed_object(exposure)?, name_of(&one.place).0);
        Some(ExposedVersion {
            bucket,
            key,
            version_id: one.version.shown_id(),
            size: object.size,
            held: object.attributes.lock.protects(clock, false),
            modified: one.version.modified,
            deleted: one.removed.is_some(),
            certain: is_certain(exposure, object),
            chunks: chunk_ids(rows, &split_point(&one.place)?, object.layout),
            late: is_late(exposure, object),
        })
    };
    let (mut versions, mut chunks, mut last_place) = (Vec::<ExposedVersion>::new(), 0, Vec::new());
    for (nth, one) in span.into_iter().flat_map(|span| in_order(rows, &span)).enumerate() {
        // Removed versions may share a place, and a page cannot begin among them.
        if (nth >= ROWS_PER_PAGE || chunks >= CHUNKS_PER_PAGE) && one.place != last_place {
            return ExposedPage { versions, next: Some(one.place.into()) };
        }
        if let Some(version) = describe(&one) {
            chunks += version.chunks.as_ref().map_or(0, Vec::len);
            versions.push(version);
        }
        last_place = one.place;
    }
    let next = bounds.end.clone().filter(|end| whole.contains(end)).map(|end| end.0);
    ExposedPage { versions, next }
}

fn chunk_ids(rows: &dyn Rows, at: &Position, layout: Layout) -> Option<Vec<String>> {
    let writes = match layout {
        Layout::Whole(write) => vec![write],
        Layout::Parts(id) => uploads::manifest(rows, at, id)
            .ok()?
            .iter()
            .filter(|part| part.size > 0)
            .map(|part| part.write)
            .collect(),
    };
    let mut ids = Vec::new();
    for write in writes {
        ids.extend(extents::chunks_of(rows, at, write)?.iter().map(|chunk| chunk.id.to_string()));
        if ids.len() > CHUNKS_PER_PAGE {
            return None;
        }
    }
    Some(ids)
}

/// Counts the versions in `span` and those that are held. Counts and hashes those that a job exposed.
/// Also returns the bytes of the delete markers' rows.
pub(crate) fn count(
    rows: &dyn Rows,
    span: &Span,
    mut list: Option<&mut (Exposure, PartHasher)>,
    clock: Clock,
) -> (SurveyCounts, u64) {
    let exposed_versions = list.is_some().then_some(0);
    let mut sum = SurveyCounts { exposed_versions, ..SurveyCounts::default() };
    let (mut unhashed, mut fields, mut record_bytes) = (0, Vec::new(), 0);
    for one in in_order(rows, span) {
        let (mut counts, version) = (SurveyCounts::default(), &one.version);
        if let Some(object) = version.object.as_ref().filter(|_| one.removed.is_none()) {
            counts.versions = 1;
            if object.attributes.lock.protects(clock, false) {
                (counts.held_versions, counts.held_bytes) = (1, object.size);
            }
        }
        if one.removed.is_none() {
            let size = version.object.as_ref().map_or(0, |object| object.size);
            record_bytes += ((one.place.len() + one.row_bytes) as u64).saturating_sub(size);
        }
        if let Some((exposure, hasher)) = &mut list
            && let Some(object) = one.exposed_object(exposure).filter(|it| !is_late(exposure, it))
        {
            let (ObjectName { bucket, key, .. }, size) = (&name_of(&one.place).0, object.size);
            (counts.exposed_versions, counts.exposed_digest) =
                (Some(1), exposed_digest(bucket, key, version.id, size));
            let (version_id, certain) = (&version.shown_id(), is_certain(exposure, object));
            LastingFields { bucket, key, version_id, size, modified: version.modified, certain }
                .append_to(&mut fields);
            unhashed += 1;
            if fields.len() >= BYTES_HASHED_AT_ONCE {
                hasher.add(std::mem::take(&mut unhashed), &fields);
                fields.clear();
            }
        }
        sum = sum + counts;
    }
    if let Some((_, hasher)) = list {
        hasher.add(unhashed, &fields);
    }
    (sum, record_bytes)
}
