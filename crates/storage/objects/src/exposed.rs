//! The versions that a job exposed: those that are still there, and a row for each that has gone.
//!
//! So the list costs a job no write, and what the job has counted of it stays the same until
//! the tenant's next job.

use bytes::Bytes;
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::control::SurveyCounts;
use keyfall_proto::exposure::{ExposedPage, ExposedVersion, Exposure, exposed_digest};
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

type Row = (JobId, Version);

/// An empty object has no copies.
fn is_exposed(exposure: &Exposure, Object { size, key_versions, .. }: &Object) -> bool {
    *size > 0 && (key_versions.is_empty() || key_versions.iter().any(|one| exposure.includes(*one)))
}

fn exposed_object<'a>(exposure: &Exposure, version: &'a Version) -> Option<&'a Object> {
    version.object.as_ref().filter(|object| is_exposed(exposure, object))
}

/// An upload that spans the fence may end at any time. A range logs the start of each survey, so that
/// tells the versions that a job's count has seen from those that came too late for it.
pub(crate) fn mark(object: &mut Object, exposure: &Exposure, surveyed: Revision) {
    if exposure.counted_at.is_some() && is_exposed(exposure, object) {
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
        let commit = match self {
            Self::Put { commit, .. }
            | Self::Delete { commit, .. }
            | Self::CompleteUpload { commit, .. } => commit,
            Self::Expire(expiry) => &mut expiry.commit,
            _ => return false,
        };
        let is_newer =
            exposure.map(Exposure::recency) > commit.exposure.as_ref().map(Exposure::recency);
        if is_newer {
            commit.exposure = exposure.cloned();
        }
        is_newer
    }
}

pub(crate) fn remember(
    rows: &mut dyn RowsMut,
    at: &Position,
    exposure: &Exposure,
    version: &Version,
) {
    let Some(object) = exposed_object(exposure, version) else { return };
    // Sequence numbers start again once a key has no version left.
    let key = [history_key(at, version.sequence), to_marked(&object.layout)].concat();
    let object =
        Some(Object { attributes: Attributes::default(), checksum: None, ..object.clone() });
    store(
        rows,
        Table::Exposed,
        key,
        &(exposure.job, Version { object, imported_id: version.imported_id.clone(), ..*version }),
    );
}

/// Forgets a removed version, if it belongs to a job before `newest`.
pub fn forget(rows: &mut dyn RowsMut, key: &[u8], newest: JobId) {
    if rows.get(Table::Exposed, key).is_some_and(|row| decode::<Row>(&row).0 < newest) {
        rows.delete(Table::Exposed, key);
    }
}

/// The first tenant with removed versions in `span`.
pub fn next_tenant(rows: &dyn Rows, span: &Span) -> Option<TenantId> {
    scan_span(rows, Table::Exposed, span).next().map(|(key, _)| name_of(&key).0.tenant)
}

/// The keys, among the first rows of `span`, that belong to jobs before `newest`; and where to go on.
pub fn outdated(rows: &dyn Rows, span: &Span, newest: JobId) -> (Vec<Bytes>, Option<Position>) {
    let mut scan = scan_span(rows, Table::Exposed, span);
    let old =
        scan.by_ref().take(ROWS_PER_PAGE / 2).filter(|(_, row)| decode::<Row>(row).0 < newest);
    (old.map(|(key, _)| key).collect(), scan.next().map(|(key, _)| Position(key)))
}

/// A version, with a key that stays the same as it moves between tables.
struct Placed {
    place: Vec<u8>,
    version: Version,
    /// The job that it was remembered for.
    removed: Option<JobId>,
}

fn placed<'a>(
    rows: &'a dyn Rows,
    table: Table,
    span: &Span,
) -> impl Iterator<Item = Placed> + use<'a> {
    scan_span(rows, table, span).map(move |(key, row)| {
        let (removed, version) = if table == Table::Exposed {
            let (job, version): Row = decode(&row);
            (Some(job), version)
        } else {
            (None, decode(&row))
        };
        let at = split_point(&key).expect("a catalog row's key is damaged");
        Placed { place: history_key(&at, version.sequence), version, removed }
    })
}

const TABLES: [Table; 3] = [Table::Current, Table::History, Table::Exposed];

impl Placed {
    fn exposed_object(&self, exposure: &Exposure) -> Option<&Object> {
        exposed_object(exposure, &self.version)
            .filter(|_| self.removed.is_none_or(|job| job == exposure.job))
    }
}

pub(crate) fn page(
    rows: &dyn Rows,
    bounds: &Span,
    tenant: TenantId,
    exposure: &Exposure,
    from: Position,
    clock: Clock,
) -> ExposedPage {
    let (whole, start) = (Span::of_tenant(tenant), split_point(&from.0).unwrap_or(from.clone()));
    let span = |start| Span { start, end: bounds.end.clone() }.intersect(&whole);
    let mut next = bounds.end.clone().filter(|end| whole.contains(end)).map(|end| end.0.to_vec());
    let mut found = Vec::new();
    for table in TABLES {
        let start = if table == Table::Current { start.clone() } else { from.clone() };
        let scan = span(start).into_iter().flat_map(|span| placed(rows, table, &span));
        let mut scan = scan.filter(|one| one.place[..] >= from.0[..]);
        found.extend(scan.by_ref().take(ROWS_PER_PAGE));
        next = next.into_iter().chain(scan.next().map(|one| one.place)).min();
    }
    found.retain(|one| next.as_ref().is_none_or(|next| one.place < *next));
    found.sort_by(|a, b| a.place.cmp(&b.place));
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
            certain: object.key_versions.iter().any(|one| exposure.surely_includes(*one))
                || object.key_versions.is_empty()
                    && exposure.except.is_empty()
                    && exposure.uncertain.is_empty(),
            chunks: chunk_ids(rows, &split_point(&one.place)?, object.layout),
            late: is_late(exposure, object),
        })
    };
    let (mut versions, mut chunks) = (Vec::<ExposedVersion>::new(), 0);
    for (nth, one) in found.iter().enumerate() {
        // Removed versions may share a place, and a page cannot begin among them.
        if chunks >= CHUNKS_PER_PAGE && found[nth - 1].place != one.place {
            next = Some(one.place.clone());
            break;
        }
        if let Some(version) = describe(one) {
            chunks += version.chunks.as_ref().map_or(0, Vec::len);
            versions.push(version);
        }
    }
    ExposedPage { versions, next: next.map(Bytes::from) }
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

/// Counts the versions in `span`, those that are held, and those that the job exposed.
pub(crate) fn count(
    rows: &dyn Rows,
    span: &Span,
    exposure: Option<&Exposure>,
    clock: Clock,
) -> SurveyCounts {
    let of_one = |one: Placed| {
        let mut counts = SurveyCounts::default();
        if let Some(object) = one.version.object.as_ref().filter(|_| one.removed.is_none()) {
            counts.versions = 1;
            if object.attributes.lock.protects(clock, false) {
                (counts.held_versions, counts.held_bytes) = (1, object.size);
            }
        }
        let counted = |exposure| one.exposed_object(exposure).filter(|it| !is_late(exposure, it));
        if let Some(object) = exposure.and_then(counted) {
            let ObjectName { bucket, key, .. } = name_of(&one.place).0;
            (counts.exposed_versions, counts.exposed_digest) =
                (Some(1), exposed_digest(&bucket, &key, one.version.id, object.size));
        }
        counts
    };
    let all = TABLES.into_iter().flat_map(|table| placed(rows, table, span));
    let none = SurveyCounts { exposed_versions: exposure.map(|_| 0), ..SurveyCounts::default() };
    all.map(of_one).fold(none, std::ops::Add::add)
}
