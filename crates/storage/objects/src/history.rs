//! How one key's versions are laid out.
//!
//! The newest is in `Current` unless it is a delete marker, so a listing of objects walks past
//! neither old versions nor deleted keys. All others are in `History`. A version's id starts with
//! its sequence number, which is its place there. An id that was *chosen* before the commit cannot,
//! so `Sequences` has its number.

use keyfall_proto::catalog::{Position, Span};
use keyfall_types::VersionId;

use crate::rows::{decode, load, remove_some, row_key, scan_span, store};
use crate::{Commit, Refusal, Rows, RowsMut, Scan, Table, Version};

pub(crate) fn version_id(sequence: u64, nonce: u64) -> VersionId {
    VersionId((u128::from(sequence) << 64 | u128::from(nonce)).to_be_bytes())
}

fn start_of(id: VersionId) -> u64 {
    (u128::from_be_bytes(id.0) >> 64) as u64
}

pub(crate) fn has_chosen_id(version: &Version) -> bool {
    version.id != VersionId::NULL && start_of(version.id) != version.sequence
}

pub(crate) fn history_key(at: &Position, sequence: u64) -> Vec<u8> {
    row_key(at, &(!sequence).to_be_bytes())
}

pub(crate) fn current(rows: &dyn Rows, at: &Position) -> Option<Version> {
    load(rows, Table::Current, &at.0)
}

/// Starts below the rows of deleted versions, which a database has to step over one by one.
fn newest_in_history(rows: &dyn Rows, at: &Position, at_most: u64) -> Option<Version> {
    in_history(rows, at, at_most).next()
}

/// Newest first.
pub(crate) fn older_than<'a>(
    rows: &'a dyn Rows,
    at: &Position,
    sequence: u64,
) -> impl Iterator<Item = Version> + use<'a> {
    in_history(rows, at, sequence.saturating_sub(1))
}

/// The rows of `Current` and `History` in one order: by key, and then newest first.
pub(crate) fn merged<'a>(current: Scan<'a>, older: Scan<'a>) -> Scan<'a> {
    let (mut current, mut older) = (current.peekable(), older.peekable());
    Box::new(std::iter::from_fn(move || {
        let is_next = |(key, _): &(_, _)| older.peek().is_none_or(|(older_key, _)| key < older_key);
        current.next_if(is_next).or_else(|| older.next())
    }))
}

fn in_history<'a>(
    rows: &'a dyn Rows,
    at: &Position,
    at_most: u64,
) -> impl Iterator<Item = Version> + use<'a> {
    let mut span = Span::starting_with(at.0.to_vec());
    span.start = Position(history_key(at, at_most).into());
    scan_span(rows, Table::History, &span).map(|(_, value)| decode(&value))
}

/// No version is above this, while `Current` has none.
fn top(rows: &dyn Rows, at: &Position) -> u64 {
    load(rows, Table::Tops, &at.0).unwrap_or(u64::MAX)
}

fn forget_top(rows: &mut dyn RowsMut, at: &Position) {
    if rows.get(Table::Tops, &at.0).is_some() {
        rows.delete(Table::Tops, &at.0);
    }
}

pub(crate) fn latest(rows: &dyn Rows, at: &Position) -> Option<Version> {
    current(rows, at).or_else(|| newest_in_history(rows, at, top(rows, at)))
}

/// Known even for a version that is gone, unless its id was null, or was chosen and left no trace.
pub(crate) fn sequence_of(rows: &dyn Rows, at: &Position, id: VersionId) -> Option<u64> {
    let in_current = || current(rows, at).filter(|it| it.id == id).map(|it| it.sequence);
    if id == VersionId::NULL {
        return in_current().or_else(|| load(rows, Table::Nulls, &at.0));
    }
    let own = start_of(id);
    let noted = load(rows, Table::Sequences, &row_key(at, &id.0));
    // The row outlasts its version, which an import may bring again at the place that its id names.
    let in_history = || load::<Version>(rows, Table::History, &history_key(at, own));
    let is_at_own = || in_current() == Some(own) || in_history().is_some_and(|it| it.id == id);
    Some(noted.filter(|_| !is_at_own()).unwrap_or(own))
}

/// `Sequences` may still have the place of an earlier import of this version.
pub(crate) fn forget_outdated_place(rows: &mut dyn RowsMut, at: &Position, version: &Version) {
    let key = row_key(at, &version.id.0);
    if version.imported_id.is_some()
        && !has_chosen_id(version)
        && rows.get(Table::Sequences, &key).is_some()
    {
        rows.delete(Table::Sequences, &key);
    }
}

/// Like [`find`]. A command of format 6 goes by `Sequences` even if that is outdated, and must do so
/// on every replica.
pub(crate) fn find_for_command(
    rows: &dyn Rows,
    at: &Position,
    id: Option<VersionId>,
    knows_reimports: bool,
) -> Result<Version, Refusal> {
    let Some(id) = id.filter(|_| !knows_reimports) else { return find(rows, at, id) };
    let noted = || load(rows, Table::Sequences, &row_key(at, &id.0));
    find_at(rows, at, id, || noted().or_else(|| sequence_of(rows, at, id)))
}

/// The version `id`, or the latest.
pub(crate) fn find(
    rows: &dyn Rows,
    at: &Position,
    id: Option<VersionId>,
) -> Result<Version, Refusal> {
    let Some(id) = id else { return latest(rows, at).ok_or(Refusal::NoSuchKey) };
    find_at(rows, at, id, || sequence_of(rows, at, id))
}

/// The version `id`, if it is current or has that `place` in the history.
fn find_at(
    rows: &dyn Rows,
    at: &Position,
    id: VersionId,
    place: impl FnOnce() -> Option<u64>,
) -> Result<Version, Refusal> {
    let is_it = |version: &Version| version.id == id;
    let in_history = || load(rows, Table::History, &history_key(at, place()?));
    (current(rows, at).filter(is_it))
        .or_else(|| in_history().filter(is_it))
        .ok_or(Refusal::NoSuchVersion)
}

fn is_current(rows: &dyn Rows, at: &Position, version: &Version) -> bool {
    current(rows, at).is_some_and(|current| current.sequence == version.sequence)
}

fn put_in_history(rows: &mut dyn RowsMut, at: &Position, version: &Version) {
    store(rows, Table::History, history_key(at, version.sequence), version);
    if version.id == VersionId::NULL {
        store(rows, Table::Nulls, at.0.to_vec(), &version.sequence);
    }
}

pub(crate) fn take_from_history(rows: &mut dyn RowsMut, at: &Position, version: &Version) {
    rows.delete(Table::History, &history_key(at, version.sequence));
    if version.id == VersionId::NULL {
        rows.delete(Table::Nulls, &at.0);
    }
}

/// Makes `new` the latest. What is in `Current` is lost unless it is passed as `kept`.
pub(crate) fn push(rows: &mut dyn RowsMut, at: &Position, kept: Option<&Version>, new: &Version) {
    match kept {
        Some(kept) => put_in_history(rows, at, kept),
        // A first version has nothing before it.
        None if new.sequence > 1 => forget_top(rows, at),
        None => {}
    }
    if has_chosen_id(new) {
        store(rows, Table::Sequences, row_key(at, &new.id.0), &new.sequence);
    }
    if new.object.is_some() {
        store(rows, Table::Current, at.0.to_vec(), new);
    } else {
        rows.delete(Table::Current, &at.0);
        put_in_history(rows, at, new);
    }
}

/// Rewrites a version where it is.
pub(crate) fn update(rows: &mut dyn RowsMut, at: &Position, version: &Version) {
    if is_current(rows, at, version) {
        store(rows, Table::Current, at.0.to_vec(), version);
    } else {
        put_in_history(rows, at, version);
    }
}

/// Tells the next older version since when it is noncurrent, as `version` goes and a newer one stays.
pub(crate) fn hand_down_birth(
    rows: &mut dyn RowsMut,
    at: &Position,
    version: &Version,
    commit: &Commit,
) {
    let older = older_than(rows, at, version.sequence).next();
    let lacks_one = |older: &Version| older.replaced_at(commit.doubts_imported_births).is_none();
    if let Some(older) = older.filter(lacks_one) {
        put_in_history(rows, at, &Version { replaced: Some(version.birth().into()), ..older });
    }
}

/// Removes a version. If it was the latest, the one before it takes its place.
pub(crate) fn remove(
    rows: &mut dyn RowsMut,
    at: &Position,
    version: &Version,
    notes_top: bool,
    commit: &Commit,
) {
    let keeps_traces = commit.keeps_traces;
    // A listing may go on from its id, so its place is kept while the key has versions.
    if has_chosen_id(version) && !keeps_traces {
        rows.delete(Table::Sequences, &row_key(at, &version.id.0));
    }
    let mut heir = match current(rows, at) {
        Some(current) if current.sequence != version.sequence => {
            if keeps_traces {
                hand_down_birth(rows, at, version, commit);
            }
            return take_from_history(rows, at, version);
        }
        Some(_) => {
            rows.delete(Table::Current, &at.0);
            newest_in_history(rows, at, version.sequence)
        }
        None => {
            take_from_history(rows, at, version);
            newest_in_history(rows, at, top(rows, at))
        }
    };
    forget_top(rows, at);
    if let Some(heir) = &mut heir {
        if keeps_traces && heir.sequence > version.sequence {
            hand_down_birth(rows, at, version, commit);
        }
        // Its noncurrent days start afresh when it is next replaced.
        if heir.replaced.take().is_some() {
            put_in_history(rows, at, heir);
        }
    }
    match heir {
        Some(heir) if heir.object.is_some() => {
            take_from_history(rows, at, &heir);
            push(rows, at, None, &heir);
        }
        Some(marker) if notes_top => store(rows, Table::Tops, at.0.to_vec(), &marker.sequence),
        None if keeps_traces => {
            // Any that are left go with the bucket.
            remove_some(rows, Table::Sequences, &Span::starting_with(at.0.to_vec()));
        }
        _ => {}
    }
}
