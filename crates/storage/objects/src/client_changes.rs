//! Remembers what clients have done to imported versions, so that no later import undoes it.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{Position, Span};
use keyfall_types::{Timestamp, VersionId};
use serde::{Deserialize, Serialize};

use crate::rows::{load, row_key, scan_span, store};
use crate::uploads::ROWS_PER_COMMAND;
use crate::{Amendment, Author, Etag, Origin, Refusal, Rows, RowsMut, Table, Version};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Change {
    Tags,
    LegalHold,
    Retention,
    Deletion,
}

impl Change {
    pub fn of(amendment: &Amendment) -> Self {
        match amendment {
            Amendment::Tags(_) => Self::Tags,
            Amendment::LegalHold(_) => Self::LegalHold,
            Amendment::Retention { .. } => Self::Retention,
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
        version.imported_id.as_ref()?;
        Some(Self::new(at, version.id, version.modified, version.object.as_ref().map(|it| it.etag)))
    }

    pub fn arriving(at: &Position, id: VersionId, origin: &Origin) -> Self {
        Self::new(at, id, origin.modified, origin.etag)
    }

    fn new(at: &Position, id: VersionId, modified: Timestamp, etag: Option<Etag>) -> Self {
        let content = (id == VersionId::NULL).then_some((modified.0 / 1000, etag));
        Self { key: row_key(at, &id.0), content }
    }

    fn changes(&self, rows: &dyn Rows) -> BTreeSet<Change> {
        let row: Option<(Content, _)> = load(rows, Table::ClientChanges, &self.key);
        row.filter(|(content, _)| *content == self.content).unwrap_or_default().1
    }

    /// Refuses an import that would undo a client's `change`.
    pub fn check(&self, rows: &dyn Rows, author: Author, change: Change) -> Result<(), Refusal> {
        let undoes = author == Author::Import && self.changes(rows).contains(&change);
        if undoes { Err(Refusal::ChangedByClient) } else { Ok(()) }
    }

    pub fn note(self, rows: &mut dyn RowsMut, author: Author, change: Change) {
        if author == Author::Client {
            let mut changes = self.changes(rows);
            changes.insert(change);
            store(rows, Table::ClientChanges, self.key, &(self.content, changes));
        }
    }

    pub fn forget(self, rows: &mut dyn RowsMut) {
        if rows.get(Table::ClientChanges, &self.key).is_some() {
            rows.delete(Table::ClientChanges, &self.key);
        }
    }
}

/// For a bucket that is deleted. Returns whether none is left.
pub(crate) fn forget_some(rows: &mut dyn RowsMut, span: &Span) -> bool {
    let found: Vec<_> =
        scan_span(rows, Table::ClientChanges, span).take(ROWS_PER_COMMAND).collect();
    found.iter().for_each(|(key, _)| rows.delete(Table::ClientChanges, key));
    found.len() < ROWS_PER_COMMAND
}
