//! Versioning and listings, against a model that is too simple to be wrong.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use keyfall_objects::*;
use keyfall_proto::catalog::Span;
use keyfall_types::VersionId;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::ranges::{Ranges, answer, listing};

const KEYS: &str = "[ab/\0]{1,3}";

#[derive(Clone, Debug)]
enum Step {
    Put(String),
    PutWithChosenId(String),
    Delete(String),
    DeleteVersion(Index),
    SetVersioning(bool),
    Split(String),
    SetClock(u16),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        6 => KEYS.prop_map(Step::Put),
        2 => KEYS.prop_map(Step::PutWithChosenId),
        2 => KEYS.prop_map(Step::Delete),
        2 => any::<Index>().prop_map(Step::DeleteVersion),
        1 => any::<bool>().prop_map(Step::SetVersioning),
        1 => KEYS.prop_map(Step::Split),
        1 => any::<u16>().prop_map(Step::SetClock),
    ];
    prop::collection::vec(step, 0..80)
}

/// A name, and unless it is a common prefix: the id, whether it is latest, whether it is an object.
type Row = (String, Option<(VersionId, bool, bool)>);

#[derive(Default)]
struct Model {
    versioning: Versioning,
    /// Newest first, with whether each is an object.
    keys: BTreeMap<String, Vec<(VersionId, bool)>>,
}

impl Model {
    fn push(&mut self, key: String, changed: &Changed, is_object: bool) {
        let id = changed.version.unwrap_or(VersionId::NULL);
        assert_eq!(id != VersionId::NULL, self.versioning == Versioning::Enabled);
        let versions = self.keys.entry(key).or_default();
        versions.retain(|(old, _)| id != VersionId::NULL || *old != id);
        if is_object || self.versioning != Versioning::Never {
            versions.insert(0, (id, is_object));
        }
    }

    fn step(&mut self, ranges: &mut Ranges, step: Step) {
        match step {
            Step::Put(key) => {
                self.push(key.clone(), &ranges.put(&key, Lock::default()).unwrap(), true)
            }
            Step::PutWithChosenId(key) => {
                let (body, attributes) = (ranges.body(&[10]), Attributes::default());
                let chosen_id = Some(VersionId(body.md5));
                let commit = Commit { chosen_id, ..ranges.commit() };
                let changed = ranges.change(&key, ObjectChange::Put { body, attributes, commit });
                if self.versioning != Versioning::Enabled {
                    return assert_eq!(changed, Err(Refusal::VersioningChanged));
                }
                assert_eq!(changed.clone().unwrap().version, chosen_id);
                self.push(key, &changed.unwrap(), true);
            }
            Step::Delete(key) => {
                self.push(key.clone(), &ranges.delete(&key, None, false).unwrap(), false)
            }
            Step::DeleteVersion(index) => {
                let all = self.list(Listed::Versions, "", "");
                if let Some((key, Some((id, ..)))) = (!all.is_empty()).then(|| index.get(&all)) {
                    ranges.delete(key, Some(*id), false).unwrap();
                    self.keys.get_mut(key).unwrap().retain(|(old, _)| old != id);
                    assert_eq!(
                        ranges.find(key, Some(*id), Wanted::Nothing),
                        Err(Refusal::NoSuchVersion)
                    );
                }
            }
            Step::SetVersioning(enabled) => {
                let home = ranges.change_bucket(HomeChange::SetVersioning { enabled }).unwrap();
                self.versioning = home.state.config.versioning;
            }
            Step::Split(key) => ranges.split(&key),
            Step::SetClock(ms) => ranges.set_time(ms.into()),
        }
    }

    fn list(&self, of: Listed, prefix: &str, delimiter: &str) -> Vec<Row> {
        let mut rows = Vec::new();
        for (key, versions) in self.keys.iter().filter(|(key, _)| key.starts_with(prefix)) {
            let cut = key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty());
            for (index, &(id, is_object)) in versions.iter().enumerate() {
                if of == Listed::Versions || (index == 0 && is_object) {
                    rows.push(match cut {
                        Some(cut) => (key[..prefix.len() + cut + delimiter.len()].into(), None),
                        None => (key.clone(), Some((id, index == 0, is_object))),
                    });
                }
            }
        }
        rows.dedup();
        rows
    }
}

fn row(entry: Entry) -> Row {
    match entry.item {
        Item::Version { id, latest, object, .. } => {
            (entry.name, Some((id, latest, object.is_some())))
        }
        _ => (entry.name, None),
    }
}

proptest! {
    #[test]
    fn versions_follow_commit_order_through_splits_and_clock_jumps(
        steps in steps(),
        prefix in "[ab/\0]{0,2}",
        delimiter in "[b/\0]{0,2}",
        page_size in 1..5u32,
    ) {
        let (mut ranges, mut model) = (Ranges::with_bucket(false), Model::default());
        for step in steps {
            model.step(&mut ranges, step);
        }
        for of in [Listed::Objects, Listed::Versions] {
            for (prefix, delimiter) in [("", ""), ("", "/"), (&*prefix, &*delimiter)] {
                let listed = ranges.list(of, prefix, delimiter, page_size).into_iter().map(row);
                prop_assert_eq!(listed.collect::<Vec<_>>(), model.list(of, prefix, delimiter));
            }
        }
        for (key, versions) in &model.keys {
            let found = |id| ranges.find(key, id, Wanted::Nothing).ok().map(|found| found.version.id);
            prop_assert_eq!(found(None), versions.first().map(|(id, _)| *id));
            prop_assert!(versions.iter().all(|(id, _)| found(Some(*id)) == Some(*id)));
        }
        let objects = model.keys.values().flatten().filter(|(_, is_object)| *is_object);
        prop_assert_eq!(ranges.live_writes(), objects.count());
    }
}

fn versioned() -> Ranges {
    let mut ranges = Ranges::with_bucket(false);
    ranges.change_bucket(HomeChange::SetVersioning { enabled: true }).unwrap();
    ranges
}

#[test]
fn a_client_that_deletes_each_page_before_it_asks_for_the_next_misses_no_version() {
    let mut ranges = versioned();
    for key in ["a", "a", "a", "a", "a", "b", "b"] {
        ranges.put(key, Lock::default()).unwrap();
    }
    let mut listing = listing(Listed::Versions, "", "", 2);
    for _ in 0..4 {
        let page: Page = answer(ranges.read(Query::List(listing.clone()))).unwrap();
        for (key, version) in page.entries.into_iter().map(row) {
            let (id, ..) = version.unwrap();
            ranges.delete(&key, Some(id), false).unwrap();
            assert!(listing.skip_past(&key, Some(id.0)));
        }
    }
    assert_eq!(ranges.live_writes(), 0);
}

struct Counted<'a>(&'a MemoryRows, Cell<usize>);

impl Rows for Counted<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.1.update(|rows| rows + 1);
        self.0.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        Box::new(self.0.scan(table, from, to).inspect(|_| self.1.update(|rows| rows + 1)))
    }
}

#[test]
fn a_page_reads_no_more_rows_in_a_large_bucket_than_in_a_small_one() {
    let rows_read = |size: usize| {
        let mut ranges = versioned();
        for index in 0..size {
            ranges.put(&format!("deleted{index}"), Lock::default()).unwrap();
            ranges.delete(&format!("deleted{index}"), None, false).unwrap();
            for key in [format!("folder/{index}"), "overwritten".into(), format!("plain{index}")] {
                ranges.put(&key, Lock::default()).unwrap();
            }
        }
        [(Listed::Objects, ""), (Listed::Versions, "over")].map(|(of, prefix)| {
            let rows = Counted(&ranges.all[0].1, Cell::new(0));
            let asked = Query::List(listing(of, prefix, "/", 5));
            let page: Page = answer(query(&rows, &Span::everything(), asked)).unwrap();
            assert_eq!(page.entries.len(), 5);
            rows.1.get()
        })
    };
    assert_eq!(rows_read(10), rows_read(200));
}

#[test]
fn a_page_that_ends_at_a_null_version_goes_on_from_there_though_that_is_overwritten() {
    let mut ranges = Ranges::with_bucket(false);
    for enabled in [true, false, true, true] {
        ranges.change_bucket(HomeChange::SetVersioning { enabled }).unwrap();
        ranges.put("a", Lock::default()).unwrap();
    }
    let all = ranges.list(Listed::Versions, "", "", 9);
    let Item::Version { id: VersionId::NULL, marker, .. } = all[2].item else { panic!("{all:?}") };
    ranges.change_bucket(HomeChange::SetVersioning { enabled: false }).unwrap();
    ranges.put("a", Lock::default()).unwrap();
    let mut rest = crate::ranges::listing(Listed::Versions, "", "", 9);
    rest.skip_past("a", marker.map(|id| id.0));
    let page: Page = crate::ranges::answer(ranges.read(Query::List(rest))).unwrap();
    assert_eq!(page.entries, all[3..]);
}

#[test]
fn a_null_version_that_ended_a_page_is_not_listed_again_once_deleted_and_written() {
    let mut ranges = Ranges::with_bucket(false);
    for key in ["a", "a", "b"] {
        ranges.put(key, Lock::default()).unwrap();
    }
    let all = ranges.list(Listed::Versions, "", "", 9);
    let Item::Version { marker, .. } = all[0].item else { panic!("{all:?}") };
    ranges.delete("a", None, false).unwrap();
    ranges.put("a", Lock::default()).unwrap();
    let mut rest = crate::ranges::listing(Listed::Versions, "", "", 9);
    rest.skip_past("a", marker.map(|id| id.0));
    let page: Page = crate::ranges::answer(ranges.read(Query::List(rest))).unwrap();
    assert_eq!(page.entries, all[1..]);
}

/// Counts the deleted rows that scans step over, as a database has to.
#[derive(Default)]
struct Tombstones {
    rows: MemoryRows,
    deleted: MemoryRows,
    stepped_over: std::cell::Cell<usize>,
}

impl Rows for Tombstones {
    fn get(&self, table: Table, key: &[u8]) -> Option<bytes::Bytes> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Scan<'_> {
        let first = self.rows.scan(table, from, to).next().map(|(key, _)| key);
        let passed = self.deleted.scan(table, from, first.as_deref().or(to)).count();
        self.stepped_over.set(self.stepped_over.get() + passed);
        self.rows.scan(table, from, to)
    }
}

impl RowsMut for Tombstones {
    fn put(&mut self, table: Table, key: Vec<u8>, value: Vec<u8>) {
        self.deleted.delete(table, &key);
        self.rows.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.deleted.put(table, key.to_vec(), Vec::new());
        self.rows.delete(table, key);
    }
}

#[test]
fn deleting_versions_and_markers_newest_first_takes_linear_work() {
    let mut ranges = Ranges::with_bucket(true);
    ranges.set_time(1);
    let mut add = |n| match n % 3 {
        0 => ranges.put("a", Lock::default()),
        _ => ranges.delete("a", None, false),
    };
    let versions: Vec<_> = (0..600).map(|n| add(n).unwrap().version).collect();
    let (span, rows) = ranges.all.remove(0);
    let mut rows = Tombstones { rows, ..Tombstones::default() };
    for version in versions.into_iter().rev() {
        let (name, bytes) = (crate::ranges::name("a"), Wanted::Nothing);
        let latest =
            query(&rows, &span, Query::Version { name: name.clone(), version: None, bytes });
        assert_eq!(Some(crate::ranges::answer::<Found>(latest).unwrap().version.id), version);
        let commit = Commit::default();
        let delete = ObjectChange::Delete { version, bypass_governance: false, commit };
        apply(&mut rows, &span, ranges.clock, Default::default(), Command::Object(name, delete))
            .unwrap();
    }
    assert!(rows.stepped_over.get() <= 600, "{} steps", rows.stepped_over.get());
    assert_eq!(rows.rows.scan(Table::Tops, &[], None).count(), 0);
}

#[test]
fn a_write_that_was_announced_with_no_id_never_gets_one() {
    let mut ranges = Ranges::with_bucket(false);
    let mut put_after = |enabled: Option<bool>| {
        if let Some(enabled) = enabled {
            ranges.change_bucket(HomeChange::SetVersioning { enabled }).unwrap();
        }
        let (body, attributes) = (ranges.body(&[10]), Attributes::default());
        let commit = Commit { chosen_id: Some(VersionId::NULL), ..ranges.commit() };
        ranges.change("a", ObjectChange::Put { body, attributes, commit }).map(|it| it.version)
    };
    let outcomes = [None, Some(true), Some(false)].map(&mut put_after);
    assert_eq!(outcomes, [Ok(None), Err(Refusal::VersioningChanged), Ok(None)]);
}

#[test]
fn a_listing_goes_on_from_a_deleted_version_whose_id_was_chosen() {
    let (mut ranges, chosen) = (Ranges::with_bucket(true), VersionId([7; 16]));
    let ids = [None, Some(chosen), None].map(|chosen_id| {
        let (body, attributes) = (ranges.body(&[1]), Attributes::default());
        let commit = Commit { chosen_id, ..ranges.commit() };
        ranges.change("a", ObjectChange::Put { body, attributes, commit }).unwrap().version
    });
    let mut rest = listing(Listed::Versions, "", "", 10);
    rest.skip_past("a", Some(chosen.0));
    let before = ranges.read(Query::List(rest.clone()));
    ranges.delete("a", Some(chosen), false).unwrap();
    assert_eq!(ranges.read(Query::List(rest)), before);

    for id in ids {
        ranges.delete("a", id, false).unwrap();
    }
    assert_eq!(ranges.all[0].1.scan(Table::Sequences, &[], None).count(), 0);
}

#[test]
fn at_a_quota_only_a_delete_that_hides_an_object_adds_a_marker() {
    let mut ranges = Ranges::with_bucket(true);
    ranges.put("a", Lock::default()).unwrap();
    let adds_marker = |key| {
        let commit = Commit { is_at_quota: true, ..ranges.commit() };
        let delete = ObjectChange::Delete { version: None, bypass_governance: false, commit };
        ranges.change(key, delete).unwrap().delete_marker
    };
    assert_eq!(["a", "a", "missing"].map(adds_marker), [true, false, false]);
    assert_eq!(ranges.list(Listed::Versions, "", "", 10).len(), 2);
}
