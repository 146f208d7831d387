//! Versions that come from another store.

use keyfall_objects::*;
use keyfall_proto::import::version_named;
use keyfall_types::{Timestamp, VersionId};

use crate::ranges::Ranges;

const FIRST: &str = "3f8e2c1a-0000-4000-8000-000000000001";
/// It looks like one of Keyfall's own, of another sequence number.
const SECOND: &str = "000000000000000100000000000000ff";

impl Ranges {
    pub fn import(&mut self, id: &str, after: &str) -> Result<Changed, Refusal> {
        let (etag, after) = (Some(Etag { md5: [7; 16], parts: 2 }), version_named(after));
        let origin = Some(Box::new(Origin { id: id.into(), modified: Timestamp(5), etag, after }));
        let commit = Commit { chosen_id: version_named(id), origin, ..self.commit() };
        let (body, attributes) = (self.body(&[10]), Attributes::default());
        self.change("a", ObjectChange::Put { body, attributes, commit })
    }
}

#[test]
fn a_version_keeps_its_id_date_and_etag_and_comes_once_and_in_its_turn() {
    let mut ranges = Ranges::with_bucket(true);
    let default = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Days(1) };
    ranges.change_bucket(HomeChange::SetObjectLock(Some(default))).unwrap();
    assert_eq!(ranges.import(SECOND, FIRST), Err(Refusal::PreconditionFailed));
    ranges.import(FIRST, "").unwrap();
    assert_eq!(ranges.import(FIRST, ""), Err(Refusal::PreconditionFailed));
    ranges.import(SECOND, FIRST).unwrap();
    assert_eq!(ranges.import(FIRST, SECOND), Err(Refusal::IdTaken));
    let last = ranges.put("a", Lock::default()).unwrap().version;
    for id in [SECOND, FIRST] {
        let version = ranges.find("a", version_named(id), Wanted::Nothing).unwrap().version;
        assert_eq!((&*version.shown_id(), version.modified), (id, Timestamp(5)));
        assert_eq!(version.object.unwrap().etag.parts, 2);
        ranges.delete("a", version_named(id), false).unwrap();
    }
    assert_eq!(ranges.live_writes(), 1);
    ranges.set_time(3 * 86_400_000);
    ranges.delete("a", last, false).unwrap();
    assert_eq!(ranges.all[0].1.scan(Table::Sequences, &[], None).count(), 0);
}

#[test]
fn a_null_version_replaces_only_one_that_was_imported_and_is_not_locked() {
    let mut ranges = Ranges::with_bucket(false);
    ranges.put("a", Lock::default()).unwrap();
    assert_eq!(ranges.import("null", "null"), Err(Refusal::IdTaken));

    let mut ranges = Ranges::with_bucket(true);
    for (id, after) in [("null", ""), (FIRST, "null"), ("null", FIRST)] {
        ranges.import(id, after).unwrap();
    }
    assert_eq!((ranges.live_writes(), ranges.list(Listed::Versions, "", "", 1).len()), (2, 2));
    let (version, amendment) = (Some(VersionId::NULL), Amendment::LegalHold(true));
    ranges
        .change("a", ObjectChange::Amend { version, amendment, author: Default::default() })
        .unwrap();
    assert_eq!(ranges.import("null", "null"), Err(Refusal::IdTaken));
}

impl Ranges {
    /// Appends a version that the source wrote at `ms`.
    fn import_as(&mut self, author: Author, id: &str, ms: u64) -> Result<(), Refusal> {
        let after = self.list(Listed::Versions, "", "", 9).first().map(|it| match it.item {
            Item::Version { id, .. } => id,
            _ => unreachable!(),
        });
        let origin = Origin { id: id.into(), modified: Timestamp(ms), etag: None, after };
        let (chosen_id, origin) = (version_named(id), Some(origin.into()));
        let commit = Commit { chosen_id, origin, author, ..self.commit() };
        let (body, attributes) = (self.body(&[10]), Attributes::default());
        self.change("a", ObjectChange::Put { body, attributes, commit }).map(drop)
    }

    fn delete_as_client(&mut self, version: Option<VersionId>, ms: u64) -> Option<VersionId> {
        self.delete_as(Author::Client, version, ms)
    }

    fn delete_as(
        &mut self,
        author: Author,
        version: Option<VersionId>,
        ms: u64,
    ) -> Option<VersionId> {
        self.set_time(ms);
        let commit = Commit { author, ..self.commit() };
        let delete = ObjectChange::Delete { version, bypass_governance: false, commit };
        self.change("a", delete).unwrap().version
    }

    fn amend_as(&mut self, author: Author, amendment: Amendment) -> Result<(), Refusal> {
        self.change("a", ObjectChange::Amend { version: None, amendment, author }).map(drop)
    }
}

const UNDOES: Result<(), Refusal> = Err(Refusal::ChangedByClient);

#[test]
fn an_older_write_of_the_source_undoes_no_clients_tags_or_delete() {
    let mut ranges = Ranges::with_bucket(false);
    ranges.import_as(Author::Import, "null", 1000).unwrap();
    ranges.amend_as(Author::Client, Amendment::Tags(Pairs::new())).unwrap();
    assert_eq!(ranges.import_as(Author::Import, "null", 2000), UNDOES);
    ranges.delete_as_client(None, 3000);
    assert_eq!(ranges.import_as(Author::Import, "null", 2000), UNDOES);
    ranges.put("a", Lock::default()).unwrap();
    ranges.delete_as_client(None, 5000);
    assert_eq!(ranges.import_as(Author::Import, "null", 4000), UNDOES);
    ranges.import_as(Author::Import, "null", 6000).unwrap();
}

#[test]
fn a_key_that_was_never_imported_keeps_the_date_of_a_delete_only_during_a_move() {
    for (end, outcome) in [(Some(3001), UNDOES), (Some(3000), Ok(())), (None, Ok(()))] {
        for exists in [false, true] {
            let mut ranges = Ranges::with_bucket(false);
            ranges.change_bucket(HomeChange::SetMoveEnd(end.map(Timestamp))).unwrap();
            if exists {
                ranges.put("a", Lock::default()).unwrap();
            }
            ranges.delete_as_client(None, 3000);
            assert_eq!(ranges.import_as(Author::Import, "null", 2000), outcome);
            ranges.import_as(Author::Import, "null", 4000).unwrap();
        }
    }
}

impl Ranges {
    fn being_moved(has_versions: bool) -> Self {
        let mut ranges = Self::with_bucket(has_versions);
        ranges.change_bucket(HomeChange::SetMoveEnd(Some(Timestamp(9000)))).unwrap();
        ranges.set_time(3000);
        ranges
    }

    fn delete_with(&mut self, version: Option<VersionId>, commit: Commit) {
        let commit = Commit { author: Author::Client, ..commit };
        let delete = ObjectChange::Delete { version, bypass_governance: false, commit };
        self.change("a", delete).unwrap();
    }

    /// Appends a key's first version, which has `ETAG`.
    fn import_first(&mut self, id: &str, ms: u64, lock: Lock) -> Result<(), Refusal> {
        let origin =
            Origin { id: id.into(), modified: Timestamp(ms), etag: Some(ETAG), after: None };
        let (chosen_id, origin) = (version_named(id), Some(origin.into()));
        let commit = Commit { chosen_id, origin, author: Author::Import, ..self.commit() };
        let (body, attributes) = (self.body(&[10]), Attributes { lock, ..Attributes::default() });
        self.change("a", ObjectChange::Put { body, attributes, commit }).map(drop)
    }
}

const ETAG: Etag = Etag { md5: [7; 16], parts: 0 };

#[test]
fn markers_that_a_client_took_back_keep_no_uncopied_version_out_but_a_purge_does() {
    for (markers, outcome) in [([true; 2], Ok(())), ([false; 2], UNDOES), ([false, true], UNDOES)] {
        for order in [[0, 1], [1, 0]] {
            let mut ranges = Ranges::being_moved(true);
            let own = markers.map(|is_marker| match is_marker {
                true => ranges.delete_as_client(None, 3000),
                false => ranges.put("a", Lock::default()).unwrap().version,
            });
            order.into_iter().for_each(|nth| _ = ranges.delete_as_client(own[nth], 4000));
            assert_eq!(ranges.import_as(Author::Import, FIRST, 2000), outcome);
        }
    }
}

#[test]
fn a_purge_finds_the_clients_object_under_any_number_of_markers() {
    for count in [2, 3, 40] {
        let mut ranges = Ranges::being_moved(true);
        let mut own = vec![ranges.put("a", Lock::default()).unwrap().version];
        own.extend((0..count).map(|nth| ranges.delete_as_client(None, 4000 + nth)));
        own.into_iter().rev().for_each(|id| _ = ranges.delete_as_client(id, 5000));
        assert_eq!(ranges.import_as(Author::Import, FIRST, 4000 + count - 3), UNDOES);
        ranges.import_as(Author::Undeleter, FIRST, 2000).unwrap();
    }
}

#[test]
fn a_rule_that_clears_a_clients_lone_marker_keeps_its_date() {
    for (enabled, count) in [(true, 1), (true, 2), (false, 1), (false, 2)] {
        let mut ranges = Ranges::being_moved(false);
        ranges.change_bucket(HomeChange::SetVersioning { enabled }).unwrap();
        let mut markers: Vec<_> = (0..count).map(|_| ranges.delete_as_client(None, 3000)).collect();
        markers.dedup();
        let last = markers.pop().unwrap();
        markers.into_iter().for_each(|id| _ = ranges.delete_as_client(id, 4000));
        ranges.delete_as(Author::Rule, last, 5000);
        assert_eq!(ranges.import_as(Author::Import, FIRST, 2000), UNDOES);
        ranges.import_as(Author::Import, FIRST, 3500).unwrap();
    }
}

#[test]
fn during_a_move_a_rules_own_marker_leaves_no_date_but_a_clients_next_one_does() {
    for enabled in [true, false] {
        for (deletes_at, outcome) in [(None, Ok(())), (Some(5000), UNDOES), (Some(7000), UNDOES)] {
            let mut ranges = Ranges::being_moved(false);
            ranges.change_bucket(HomeChange::SetVersioning { enabled: true }).unwrap();
            ranges.import_as(Author::Import, FIRST, 1000).unwrap();
            ranges.change_bucket(HomeChange::SetVersioning { enabled }).unwrap();
            let mut marker = ranges.delete_as(Author::Rule, None, 3000);
            ranges.delete_as(Author::Rule, version_named(FIRST), 4000);
            if deletes_at == Some(7000) {
                ranges.delete_as(Author::Rule, marker, 6000);
            }
            if let Some(ms) = deletes_at {
                let rules = std::mem::replace(&mut marker, ranges.delete_as_client(None, ms));
                if enabled {
                    ranges.delete_as_client(rules, ms);
                }
            }
            ranges.delete_as(Author::Rule, marker, 8000);
            assert_eq!(ranges.import_as(Author::Import, SECOND, 2000), outcome);
        }
    }
}

#[test]
fn a_delete_that_names_only_an_etag_keeps_out_no_version_with_an_id() {
    for had_versions in [true, false] {
        let mut ranges = Ranges::being_moved(had_versions);
        let conditions = vec![Condition::Etag(ETAG.to_string())];
        let commit = Commit { conditions, ..ranges.commit() };
        ranges.delete_with(None, commit);
        ranges.change_bucket(HomeChange::SetVersioning { enabled: true }).unwrap();
        ranges.import_first(FIRST, 2000, Lock::default()).unwrap();
    }
}

#[test]
fn a_delete_by_id_keeps_out_only_that_version_and_only_during_a_move() {
    for (ms, outcome) in [(3000, UNDOES), (9000, Ok(()))] {
        let mut ranges = Ranges::being_moved(true);
        ranges.delete_as_client(version_named(SECOND), ms);
        ranges.import_as(Author::Import, FIRST, 1000).unwrap();
        // The source's clock is ahead.
        assert_eq!(ranges.import_as(Author::Import, SECOND, 9999), outcome);
        if outcome.is_err() {
            ranges.import_as(Author::Undeleter, SECOND, 9999).unwrap();
        }
    }
    for has_versions in [false, true] {
        let mut ranges = Ranges::being_moved(has_versions);
        ranges.delete_as_client(Some(VersionId::NULL), 3000);
        assert_eq!(ranges.import_as(Author::Import, "null", 2000), UNDOES);
        ranges.import_as(Author::Import, "null", 4000).unwrap();
    }
}

#[test]
fn a_delete_by_id_keeps_no_locked_version_out() {
    let mut ranges = Ranges::being_moved(true);
    ranges.change_bucket(HomeChange::SetObjectLock(None)).unwrap();
    ranges.delete_as_client(version_named(FIRST), 3000);
    assert_eq!(ranges.import_first(FIRST, 2000, Lock::default()), UNDOES);
    ranges.import_first(FIRST, 2000, Lock { legal_hold: Some(true), ..Lock::default() }).unwrap();
}

#[test]
fn a_conditional_delete_keeps_out_only_an_older_write_with_that_etag() {
    let other = Etag { parts: 1, ..ETAG }.to_string();
    for (has_versions, id, by_id) in [(false, "null", false), (true, FIRST, true)] {
        for (etag, outcome) in [(&*ETAG.to_string(), UNDOES), (&other, Ok(())), ("x", Ok(()))] {
            let mut ranges = Ranges::being_moved(has_versions);
            let commit =
                Commit { conditions: vec![Condition::Etag(etag.into())], ..ranges.commit() };
            ranges.delete_with(version_named(id).filter(|_| by_id), commit);
            assert_eq!(ranges.import_first(id, 2000, Lock::default()), outcome);
            if outcome.is_err() && !by_id {
                ranges.import_first(id, 4000, Lock::default()).unwrap();
            }
        }
    }
}

#[test]
fn a_delete_that_adds_no_marker_at_the_quota_keeps_an_uncopied_version_out() {
    let mut ranges = Ranges::being_moved(true);
    let commit = Commit { is_at_quota: true, ..ranges.commit() };
    ranges.delete_with(None, commit);
    assert_eq!(ranges.import_as(Author::Import, FIRST, 2000), UNDOES);
}

#[test]
fn a_clients_marker_keeps_older_versions_out_even_once_it_is_cleaned_up() {
    let mut ranges = Ranges::with_bucket(true);
    ranges.import_as(Author::Import, FIRST, 1000).unwrap();
    let marker = ranges.delete_as_client(None, 2500);
    for author in [Author::Import, Author::Undeleter] {
        assert_eq!(ranges.import_as(author, SECOND, 2400), UNDOES);
    }
    ranges.delete_as_client(version_named(FIRST), 8000);
    ranges.delete_as_client(marker, 9000);
    assert_eq!(ranges.import_as(Author::Import, SECOND, 2400), UNDOES);
    ranges.import_as(Author::Import, SECOND, 2600).unwrap();
}

#[test]
fn a_rules_cleanup_keeps_the_date_of_a_clients_marker_but_not_of_its_own() {
    for (author, outcome) in [(Author::Client, UNDOES), (Author::Rule, Ok(()))] {
        let mut ranges = Ranges::with_bucket(true);
        ranges.import_as(Author::Import, FIRST, 1000).unwrap();
        let marker = ranges.delete_as(author, None, 3000);
        ranges.delete_as(Author::Rule, version_named(FIRST), 8000);
        ranges.delete_as(Author::Rule, marker, 9000);
        assert_eq!(ranges.import_as(Author::Import, FIRST, 1000), UNDOES);
        assert_eq!(ranges.import_as(Author::Import, SECOND, 2000), outcome);
    }
}

#[test]
fn a_delete_that_was_taken_back_keeps_nothing_out_but_a_purge_does() {
    for (purges, outcome) in [(false, Ok(())), (true, UNDOES)] {
        let mut ranges = Ranges::with_bucket(true);
        ranges.import_as(Author::Import, FIRST, 1000).unwrap();
        let marker = ranges.delete_as_client(None, 3000);
        ranges.delete_as_client(marker, 4000);
        if purges {
            ranges.delete_as_client(version_named(FIRST), 5000);
        }
        assert_eq!(ranges.import_as(Author::Import, SECOND, 2000), outcome);
    }
}

#[test]
fn an_import_lifts_no_hold_and_sets_a_lifted_one_only_after_the_source_had_none() {
    let mut ranges = Ranges::with_bucket(true);
    ranges.import_as(Author::Import, FIRST, 1000).unwrap();
    let mut hold = |author, on| ranges.amend_as(author, Amendment::LegalHold(on));
    hold(Author::Import, true).unwrap();
    for _ in 0..2 {
        assert_eq!(hold(Author::Import, false), Err(Refusal::Locked));
        hold(Author::Client, false).unwrap();
        assert_eq!(hold(Author::Import, true), UNDOES);
        hold(Author::Import, false).unwrap();
        hold(Author::Import, true).unwrap();
    }
}

#[test]
fn an_import_changes_no_setting_that_a_client_has_changed() {
    let mut ranges = Ranges::with_bucket(false);
    for change in [
        HomeChange::SetTags(Pairs::new()),
        HomeChange::SetCors(Vec::new()),
        HomeChange::SetLifecycle(Lifecycle::default()),
        HomeChange::SetVersioning { enabled: true },
        HomeChange::SetObjectLock(None),
    ] {
        let mut set = |author| ranges.change_bucket(change.clone().by(author)).map(drop);
        let outcomes = [Author::Import, Author::Client, Author::Import].map(&mut set);
        assert_eq!(outcomes, [Ok(()), Ok(()), UNDOES]);
    }
}
