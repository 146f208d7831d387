//! Versions that come from another store.

use keyfall_objects::*;
use keyfall_proto::import::version_named;
use keyfall_types::{Timestamp, UploadId, VersionId};

use crate::ranges::Ranges;

pub const FIRST: &str = "3f8e2c1a-0000-4000-8000-000000000001";
/// It looks like one of Keyfall's own, of another sequence number.
pub const SECOND: &str = "000000000000000100000000000000ff";

impl Ranges {
    pub fn import(&mut self, id: &str, after: &str) -> Result<Changed, Refusal> {
        let (etag, after) = (Some(Etag { md5: [7; 16], parts: 2 }), version_named(after));
        let origin = Some(Box::new(Origin {
            id: id.into(),
            modified: Timestamp(5),
            etag,
            after,
            needs_importing: false,
        }));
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
        .change(
            "a",
            ObjectChange::Amend {
                version,
                amendment,
                author: Default::default(),
                knows_reimports: true,
            },
        )
        .unwrap();
    assert_eq!(ranges.import("null", "null"), Err(Refusal::IdTaken));
}

impl Ranges {
    /// Appends a version that the source wrote at `ms`.
    pub fn import_as(&mut self, author: Author, id: &str, ms: u64) -> Result<(), Refusal> {
        let after = self.list(Listed::Versions, "", "", 9).first().map(|it| match it.item {
            Item::Version { id, .. } => id,
            _ => unreachable!(),
        });
        let origin = Origin {
            id: id.into(),
            modified: Timestamp(ms),
            etag: None,
            after,
            needs_importing: false,
        };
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
        self.change(
            "a",
            ObjectChange::Amend { version: None, amendment, author, knows_reimports: true },
        )
        .map(drop)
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
        let origin = Origin {
            id: id.into(),
            modified: Timestamp(ms),
            etag: Some(ETAG),
            after: None,
            needs_importing: false,
        };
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

impl Ranges {
    fn importing(has_versions: bool) -> Self {
        let mut ranges = Self::new();
        ranges.change_bucket(HomeChange::BeginImport(()).by(Author::Import)).unwrap();
        if has_versions {
            ranges.change_bucket(HomeChange::SetVersioning { enabled: true }).unwrap();
        }
        ranges.set_time(3000);
        ranges
    }

    fn begin_import(&mut self) -> bool {
        self.change_bucket(HomeChange::BeginImport(())).unwrap().state.config.is_importing
    }

    fn try_as_client(
        &mut self,
        change: impl FnOnce(Commit) -> ObjectChange,
    ) -> Result<(), Refusal> {
        let commit = Commit { author: Author::Client, ..self.commit() };
        self.change("a", change(commit)).map(drop)
    }

    fn try_delete(&mut self, version: Option<VersionId>) -> Result<(), Refusal> {
        self.try_as_client(|commit| ObjectChange::Delete {
            version,
            bypass_governance: false,
            commit,
        })
    }

    fn try_put(&mut self) -> Result<(), Refusal> {
        let (body, attributes) = (self.body(&[10]), Attributes::default());
        self.try_as_client(|commit| ObjectChange::Put { body, attributes, commit })
    }

    fn allow_delete(&mut self, id: &str) {
        self.change("a", ObjectChange::AllowDelete(version_named(id).unwrap())).unwrap();
    }

    fn import_null(&mut self, md5: u8, needs_importing: bool) -> Result<Timestamp, Refusal> {
        let after = self.find("a", None, Wanted::Nothing).ok().map(|it| it.version.id);
        let (id, etag) = ("null".into(), Some(Etag { md5: [md5; 16], parts: 0 }));
        let origin = Origin { id, modified: Timestamp(1000), etag, after, needs_importing };
        let (chosen_id, origin) = (Some(VersionId::NULL), Some(origin.into()));
        let commit = Commit { chosen_id, origin, author: Author::Import, ..self.commit() };
        let (body, attributes) = (self.body(&[10]), Attributes::default());
        self.change("a", ObjectChange::Put { body, attributes, commit })?;
        Ok(self.find("a", None, Wanted::Nothing)?.version.modified)
    }
}

const CLOSED: Result<(), Refusal> = Err(Refusal::Importing);

#[test]
fn clients_add_and_remove_no_version_until_the_import_ends_however_long_it_takes() {
    for (has_versions, id) in [(false, "null"), (true, FIRST)] {
        let mut ranges = Ranges::importing(has_versions);
        ranges.split("a");
        ranges.set_time(u64::MAX / 2);
        for is_copied in [false, true] {
            if is_copied {
                ranges.import_as(Author::Import, id, 1000).unwrap();
            }
            assert_eq!(ranges.try_put(), CLOSED);
            assert_eq!([None, version_named(id)].map(|it| ranges.try_delete(it)), [CLOSED; 2]);
        }
        ranges.amend_as(Author::Client, Amendment::Tags(Pairs::new())).unwrap();
        ranges.change_bucket(HomeChange::SetMoveEnd(None)).unwrap();
        assert!(!ranges.begin_import());
        assert_eq!([ranges.try_put(), ranges.try_delete(None)], [Ok(()), Ok(())]);
    }
}

#[test]
fn a_client_deletes_what_the_source_lacks_and_no_clock_keeps_a_later_write_out() {
    for (has_versions, id, next) in [(false, "null", "null"), (true, FIRST, SECOND)] {
        let mut ranges = Ranges::importing(has_versions);
        ranges.import_first(id, 1000, Lock::default()).unwrap();
        ranges.allow_delete(id);
        assert_eq!(ranges.try_delete(None), if has_versions { CLOSED } else { Ok(()) });
        for _ in 0..2 {
            ranges.try_delete(version_named(id)).unwrap();
        }
        assert_eq!(ranges.import_first(id, 1000, Lock::default()), UNDOES);
        // By the source's clock, this came before the delete.
        ranges.import_as(Author::Import, next, 2000).unwrap();
        assert_eq!(ranges.try_delete(version_named(next)), CLOSED);
    }
}

#[test]
fn an_import_closes_a_bucket_that_exists_only_to_take_over_a_move_of_format_6() {
    assert!(!Ranges::with_bucket(false).begin_import());
    for (ms, is_under_way) in [(8999, true), (9000, false)] {
        let mut ranges = Ranges::being_moved(false);
        ranges.delete_as_client(None, 3000);
        ranges.set_time(ms);
        assert_eq!([ranges.begin_import(), ranges.begin_import()], [is_under_way; 2]);
        assert_eq!(ranges.import_as(Author::Import, "null", 2000), UNDOES);
    }
}

#[test]
fn a_run_that_outlasts_the_opening_of_its_bucket_adds_nothing() {
    let mut ranges = Ranges::importing(false);
    ranges.import_null(1, true).unwrap();
    ranges.change_bucket(HomeChange::SetMoveEnd(None)).unwrap();
    assert_eq!(ranges.import_null(2, true), Err(Refusal::ChangedByClient));
}

#[test]
fn null_versions_of_one_second_get_dates_of_their_own() {
    let mut ranges = Ranges::importing(false);
    assert_eq!([1, 2, 3].map(|md5| ranges.import_null(md5, true).unwrap().0), [1000, 1001, 1002]);

    let mut ranges = Ranges::importing(false);
    ranges.import_null(1, true).unwrap();
    ranges.allow_delete("null");
    ranges.try_delete(None).unwrap();
    assert_eq!(ranges.import_null(2, true), Ok(Timestamp(1001)));
}

#[test]
fn a_version_that_comes_again_at_the_place_that_its_id_names_is_found_there() {
    const REPORT: &str = "000000000000000200000000000000ff";
    let (mut ranges, id) = (Ranges::with_bucket(true), version_named(REPORT));
    for text in [FIRST, SECOND, REPORT] {
        ranges.import_as(Author::Import, text, 1000).unwrap();
    }
    for version in [version_named(SECOND), id] {
        ranges.delete_as_client(version, 2000);
    }
    ranges.import_as(Author::Undeleter, REPORT, 1000).unwrap();
    ranges.put("a", Lock::default()).unwrap();
    assert_eq!(ranges.find("a", id, Wanted::Nothing).unwrap().version.sequence, 2);

    // A command of format 6 must do what it does on a node of that format.
    for (knows_reimports, left) in [(false, 3), (true, 2)] {
        let (amendment, author) = (Amendment::Tags(Pairs::new()), Author::Client);
        let amend = ObjectChange::Amend { version: id, amendment, author, knows_reimports };
        assert_eq!(ranges.change("a", amend).is_ok(), knows_reimports);
        let commit = Commit { knows_reimports, ..ranges.commit() };
        ranges.delete_with(id, commit);
        assert_eq!(ranges.list(Listed::Versions, "", "", 1).len(), left);
    }
}

#[test]
fn an_import_of_format_6_overlooks_a_changed_version_whose_place_is_outdated() {
    const THIRD: &str = "3f8e2c1a-0000-4000-8000-000000000003";
    const REPORT: &str = "000000000000000200000000000000ff";
    let (mut ranges, id) = (Ranges::with_bucket(true), version_named(REPORT));
    for text in [FIRST, SECOND, REPORT] {
        ranges.import_as(Author::Import, text, 1000).unwrap();
    }
    for version in [version_named(SECOND), id] {
        ranges.delete_as_client(version, 2000);
    }
    ranges.import_as(Author::Undeleter, REPORT, 1000).unwrap();
    ranges.amend_as(Author::Client, Amendment::Tags(Pairs::new())).unwrap();
    ranges.import_as(Author::Import, THIRD, 3000).unwrap();

    // Release 0.3.0 stores it a second time, and then deletes that one. So must every replica beside it.
    let of_format_6 = |ranges: &mut Ranges| Commit { knows_reimports: false, ..ranges.commit() };
    let (modified, after) = (Timestamp(3000), version_named(THIRD));
    let origin = Origin { id: REPORT.into(), modified, etag: None, after, needs_importing: false };
    let (origin, author) = (Some(origin.into()), Author::Import);
    let commit = Commit { chosen_id: id, origin, author, ..of_format_6(&mut ranges) };
    let (body, attributes) = (ranges.body(&[10]), Attributes::default());
    ranges.change("a", ObjectChange::Put { body, attributes, commit }).unwrap();
    ranges.put("a", Lock::default()).unwrap();
    assert_eq!(ranges.list(Listed::Versions, "", "", 9).len(), 5);
    let commit = of_format_6(&mut ranges);
    ranges.delete_with(id, commit);
    assert_eq!(ranges.list(Listed::Versions, "", "", 9).len(), 4);
}

#[test]
fn a_guarded_import_changes_nothing_once_its_bucket_is_open() {
    let author = Author::GuardedImport(());
    for (is_open, outcome) in [(false, Ok(())), (true, UNDOES)] {
        let mut ranges = Ranges::importing(true);
        ranges.import_as(author, FIRST, 1000).unwrap();
        ranges.change_bucket(HomeChange::SetObjectLock(None).by(author)).unwrap();
        for _ in 0..2 * usize::from(is_open) {
            ranges.change_bucket(HomeChange::SetMoveEnd(None).by(author)).unwrap();
        }
        for change in [
            HomeChange::SetTags(Pairs::new()),
            HomeChange::SetCors(Vec::new()),
            HomeChange::SetLifecycle(Lifecycle::default()),
            HomeChange::SetVersioning { enabled: true },
            HomeChange::SetObjectLock(None),
            HomeChange::SetPublicAccessBlock(None),
            HomeChange::SetOwnershipControls(true),
        ] {
            assert_eq!(ranges.change_bucket(change.by(author)).map(drop), outcome);
        }
        for amendment in [Amendment::Tags(Pairs::new()), Amendment::LegalHold(true)] {
            assert_eq!(ranges.amend_as(author, amendment), outcome);
        }
        assert_eq!(ranges.import_as(author, SECOND, 2000), outcome);
    }
}

#[test]
fn an_imported_object_has_the_parts_that_it_is_stored_in_unless_its_etag_names_none() {
    for (in_etag, expected) in [(0, (0..30, 0)), (2, (0..10, 0)), (5, (0..10, 2))] {
        let (mut ranges, upload) = (Ranges::with_bucket(false), UploadId([1; 16]));
        let (checksum, attributes, keeps_steady_time) = Default::default();
        let start = ObjectChange::StartUpload { upload, checksum, attributes, keeps_steady_time };
        ranges.change("a", start).unwrap();
        let parts = [(1, 10), (2, 20)].map(|(number, size)| {
            let body = ranges.body(&[size]);
            let write = body.written.write;
            ranges.change("a", ObjectChange::PutPart { upload, number, body }).unwrap();
            (number, write)
        });
        let (etag, modified) = (Some(Etag { parts: in_etag, ..ETAG }), Timestamp(5));
        let origin =
            Origin { id: "null".into(), modified, etag, after: None, needs_importing: false };
        let (chosen_id, origin) = (Some(VersionId::NULL), Some(origin.into()));
        let commit = Commit { chosen_id, origin, ..ranges.commit() };
        let assembly =
            Assembly { parts: parts.into(), md5: [0; 16], checksum: None, contents: Vec::new() };
        ranges.change("a", ObjectChange::CompleteUpload { upload, assembly, commit }).unwrap();

        let found = ranges.find("a", None, Wanted::Chunks(Selection::Part(1))).unwrap();
        assert_eq!(found.selected.map(|it| (it.bytes, it.parts)), Some(expected));
        // A count would keep a gateway of format 7 from reading the reply.
        let whole = ranges.find("a", None, Wanted::Chunks(Selection::All)).unwrap();
        assert_eq!(whole.selected.map(|it| it.parts), Some(0));
    }
}

#[test]
fn an_import_raises_a_retention_to_compliance_but_never_shortens_or_lowers_it() {
    use RetentionMode::{Compliance, Governance};
    let mut ranges = Ranges::importing(true);
    ranges.change_bucket(HomeChange::SetObjectLock(None)).unwrap();
    ranges.import_as(Author::Import, FIRST, 1000).unwrap();
    let mut retain = |author, mode, until| {
        let retention = Some(Retention { mode, until: Timestamp(until), steady_until: None });
        ranges
            .amend_as(author, Amendment::Retention { retention, bypass_governance: false })
            .is_ok()
    };
    let guarded = Author::GuardedImport(());
    assert!(retain(guarded, Governance, 9000));
    assert!(!retain(guarded, Compliance, 8000) && !retain(Author::Import, Compliance, 9000));
    assert!(retain(guarded, Compliance, 9000) && !retain(guarded, Governance, 9999));
}
