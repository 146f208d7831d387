//! Remembers what clients have done to imported versions and to buckets, so that no later import undoes it.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{Position, Span};
use keyfall_types::{Timestamp, VersionId};
use serde::{Deserialize, Serialize};

use crate::rows::{decode, load, row_key, scan_span, store};
use crate::{
    Amendment, Author, BucketName, Etag, HomeChange, Origin, Refusal, Rows, RowsMut, Table,
    Version, settings,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Change {
    Tags,
    LegalHold,
    Retention,
    Deletion,
    Versioning,
    ObjectLock,
    Lifecycle,
    Cors,
    /// A version or a delete marker was put on top of it.
    Covering,
    /// An import has found that the source lacks it.
    Deletable,
}

pub(crate) type Changes = BTreeSet<Change>;

impl Change {
    pub fn of(amendment: &Amendment) -> Self {
        match amendment {
            Amendment::Tags(_) => Self::Tags,
            Amendment::LegalHold(_) => Self::LegalHold,
            Amendment::Retention { .. } => Self::Retention,
        }
    }

    fn of_setting(change: &HomeChange) -> Option<Self> {
        match change {
            HomeChange::SetVersioning { .. } => Some(Self::Versioning),
            HomeChange::SetObjectLock(_) => Some(Self::ObjectLock),
            HomeChange::SetTags(_) => Some(Self::Tags),
            HomeChange::SetLifecycle(_) => Some(Self::Lifecycle),
            HomeChange::SetCors(_) => Some(Self::Cors),
            _ => None,
        }
    }
}

/// A null version's date in seconds and its ETag, which tell it from the others that have had that id.
type Content = Option<(u64, Option<Etag>)>;

/// An imported version, which need not exist any more.
pub(crate) struct Imported {
    key: Vec<u8>,
    content: Content,
}

impl Imported {
    pub fn of(at: &Position, version: &Version) -> Option<Self> {
        version.imported_id.is_some().then(|| Self::of_any(at, version))
    }

    fn of_any(at: &Position, version: &Version) -> Self {
        Self::new(at, version.id, version.modified, version.object.as_ref().map(|it| it.etag))
    }

    pub fn arriving(at: &Position, id: VersionId, origin: &Origin) -> Self {
        Self::new(at, id, origin.modified, origin.etag)
    }

    fn new(at: &Position, id: VersionId, modified: Timestamp, etag: Option<Etag>) -> Self {
        let content = (id == VersionId::NULL).then_some((modified.0 / 1000, etag));
        Self { key: row_key(at, &id.0), content }
    }

    fn changes(&self, rows: &dyn Rows) -> Changes {
        let row: Option<(Content, _)> = load(rows, Table::ClientChanges, &self.key);
        row.filter(|(content, _)| *content == self.content).unwrap_or_default().1
    }

    /// Refuses an import that would undo a client's `change`.
    pub fn check(&self, rows: &dyn Rows, author: Author, change: Change) -> Result<(), Refusal> {
        let undoes = author == Author::Import && self.changes(rows).contains(&change);
        if undoes { Err(Refusal::ChangedByClient) } else { Ok(()) }
    }

    pub fn note(self, rows: &mut dyn RowsMut, author: Author, change: Change) {
        if matches!(author, Author::Client | Author::Rule) {
            self.add(rows, change);
        }
    }

    fn add(self, rows: &mut dyn RowsMut, change: Change) {
        let mut changes = self.changes(rows);
        changes.insert(change);
        store(rows, Table::ClientChanges, self.key, &(self.content, changes));
    }

    pub fn is_changed(&self, rows: &dyn Rows) -> bool {
        self.changes(rows)
            .iter()
            .any(|change| !matches!(change, Change::Covering | Change::Deletable))
    }

    /// Whether a deleted null version with other content had a date in the same second.
    pub fn shares_second(&self, rows: &dyn Rows) -> bool {
        let row: Option<(Content, Changes)> = load(rows, Table::ClientChanges, &self.key);
        let both = row.and_then(|(content, _)| content).zip(self.content);
        both.is_some_and(|(old, new)| old.0 == new.0 && old.1 != new.1)
    }

    pub fn was_covered(&self, rows: &dyn Rows) -> bool {
        self.changes(rows).contains(&Change::Covering)
    }

    /// The source agrees with a client's `change`, so whatever it does next is the later change.
    pub fn settle(self, rows: &mut dyn RowsMut, change: Change) {
        let mut changes = self.changes(rows);
        if changes.remove(&change) {
            store(rows, Table::ClientChanges, self.key, &(self.content, changes));
        }
    }

    pub fn forget(self, rows: &mut dyn RowsMut) {
        if rows.get(Table::ClientChanges, &self.key).is_some() {
            rows.delete(Table::ClientChanges, &self.key);
        }
    }
}

pub(crate) fn allow_delete(rows: &mut dyn RowsMut, at: &Position, version: &Version) {
    Imported::of_any(at, version).add(rows, Change::Deletable);
}

/// It holds until the id is imported again, so that a client can repeat its delete.
pub(crate) fn is_deletable(rows: &dyn Rows, at: &Position, id: VersionId) -> bool {
    let row: Option<(Content, Changes)> = load(rows, Table::ClientChanges, &row_key(at, &id.0));
    row.is_some_and(|(_, changes)| changes.contains(&Change::Deletable))
}

/// Clients have deleted or overwritten what the key had before this date, so also what the source
/// wrote before it and no import has copied. Only a key that has had an imported version has one,
/// or one that was deleted while its bucket was being moved.
pub(crate) fn cleared_at(rows: &dyn Rows, at: &Position) -> Option<Timestamp> {
    load(rows, Table::ClientChanges, &at.0)
}

pub(crate) fn note_cleared(rows: &mut dyn RowsMut, at: &Position, date: Timestamp) {
    EarlyDelete { id: None, etag: None }.note(rows, at, date);
}

/// Whether a client or a rule has deleted one of the key's imported versions.
pub(crate) fn has_lost_imported(rows: &dyn Rows, at: &Position) -> bool {
    scan_span(rows, Table::ClientChanges, &Span::starting_with(at.0.to_vec()))
        .filter(|(key, _)| key.len() == at.0.len() + VersionId::NULL.0.len())
        .any(|(_, row)| decode::<(Content, Changes)>(&row).1.contains(&Change::Deletion))
}

/// A client's delete, during a move of format 6, that found nothing. The source may have what it names.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct EarlyDelete {
    pub id: Option<VersionId>,
    pub etag: Option<Etag>,
}

impl EarlyDelete {
    /// One that names nothing clears the key. The others' rows have longer keys than a version's.
    fn key(self, at: &Position) -> Vec<u8> {
        match self {
            Self { id: None, etag: None } => at.0.to_vec(),
            _ => row_key(at, &postcard::to_stdvec(&self).expect("it always serialises")),
        }
    }

    pub fn note(self, rows: &mut dyn RowsMut, at: &Position, date: Timestamp) {
        if self.date(rows, at) < Some(date) {
            store(rows, Table::ClientChanges, self.key(at), &date);
        }
    }

    fn date(self, rows: &dyn Rows, at: &Position) -> Option<Timestamp> {
        load(rows, Table::ClientChanges, &self.key(at))
    }

    /// Whether one named this version by its id, and by no other ETag than its own.
    pub fn has_named(rows: &dyn Rows, at: &Position, id: VersionId, origin: &Origin) -> bool {
        // A later write can have the null id again.
        let covers = |date| id != VersionId::NULL || origin.modified < date;
        let date = |etag| Self { id: Some(id), etag }.date(rows, at);
        [None, origin.etag].into_iter().filter_map(date).any(covers)
    }
}

/// What clients will have changed of a bucket after `change`, unless that is an import's and would
/// undo one. `was_deleted` says that the bucket did exist and does not now.
pub(crate) fn of_bucket(
    rows: &dyn Rows,
    bucket: &BucketName,
    was_deleted: bool,
    author: Author,
    change: &HomeChange,
) -> Result<Changes, Refusal> {
    let mut changes: Changes = settings::get(rows, bucket).unwrap_or_default();
    // A client's next bucket of that name keeps this, since the deleted versions are forgotten.
    changes.extend(was_deleted.then_some(Change::Deletion));
    let creates = matches!(change, HomeChange::Create { .. } | HomeChange::BeginImport(()));
    let creation = creates.then_some(Change::Deletion);
    let setting = Change::of_setting(change);
    match author {
        Author::Client => changes.extend(setting),
        Author::Undeleter if creation.is_some() => _ = changes.remove(&Change::Deletion),
        _ if setting.or(creation).is_some_and(|it| changes.contains(&it)) => {
            return Err(Refusal::ChangedByClient);
        }
        _ => {}
    }
    Ok(changes)
}
