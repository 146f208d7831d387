//! What lifecycle rules remove, and all that may happen between a search and its commands.

use std::time::Duration;

use keyfall_objects::*;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::import::version_named;
use keyfall_types::{Timestamp, UploadId, VersionId};

use crate::imports::{FIRST, SECOND};
use crate::ranges::{Ranges, answer, bucket};

const DAY: u64 = 86_400_000;
const UPGRADE: Timestamp = Timestamp(400 * DAY);

type Due = Vec<(ObjectName, Expiry)>;

fn enabled() -> Rule {
    Rule { is_enabled: true, ..Rule::default() }
}

fn after_days(days: u32) -> Rule {
    Rule { current: Some(Expiration::Days(days)), ..enabled() }
}

fn noncurrent(days: u32, kept: u32) -> Rule {
    Rule { noncurrent: Some(NoncurrentExpiration { days, kept }), ..enabled() }
}

impl Ranges {
    fn with_rules(object_lock: bool, rules: &[Rule]) -> Self {
        let mut ranges = Self::with_bucket(object_lock);
        ranges.set_rules(rules);
        ranges.set_time(0);
        ranges
    }

    fn set_rules(&mut self, rules: &[Rule]) {
        let rules = Lifecycle { rules: rules.into(), day: Duration::from_millis(DAY), epoch: 0 };
        self.change_bucket(HomeChange::SetLifecycle(rules)).unwrap();
    }

    fn add(&mut self, key: &str) -> VersionId {
        self.put(key, Lock::default()).unwrap().version.unwrap_or(VersionId::NULL)
    }

    fn amend(&mut self, key: &str, version: VersionId, amendment: Amendment) {
        self.change(
            key,
            ObjectChange::Amend {
                version: Some(version),
                amendment,
                author: Default::default(),
                knows_reimports: true,
            },
        )
        .unwrap();
    }

    /// In pages of one row, so that each key's versions span pages.
    fn search(&self) -> Due {
        let rules: Lifecycle = answer(self.read(Query::Lifecycle(bucket()))).unwrap();
        let mut due = Vec::new();
        for (span, rows) in &self.all {
            let mut search = ExpirySearch::new(bucket(), span.clone());
            while !search.is_done() {
                let least_time = self.clock.steady.unwrap();
                let page = search.next_page(&rules, rows, self.clock, least_time, Some(UPGRADE), 1);
                due.extend(page.into_iter().map(|(name, expiry, _)| (name, expiry)));
            }
        }
        due
    }

    /// Returns how many were applied.
    fn carry_out(&mut self, due: Due) -> usize {
        let commit = self.commit();
        let commands = due
            .into_iter()
            .map(|(name, it)| (name, Expiry { commit: commit.clone(), ..it }))
            .map(|(name, it)| Command::Object(name, ObjectChange::Expire(it.into())));
        commands.filter_map(|command| self.write(command).ok()).count()
    }

    fn expire_at(&mut self, ms: u64) -> usize {
        self.set_time(ms);
        let due = self.search();
        assert_eq!(self.carry_out(due.clone()), due.len());
        due.len()
    }

    fn keys(&self, of: Listed) -> Vec<String> {
        self.list(of, "", "", 100).into_iter().map(|entry| entry.name).collect()
    }

    fn has(&self, key: &str, id: VersionId) -> bool {
        self.find(key, Some(id), Wanted::Nothing).is_ok()
    }
}

#[test]
fn an_object_expires_at_the_midnight_after_its_days_if_it_meets_the_whole_filter() {
    let tag = |value: &str| vec![("class".to_owned(), value.to_owned())];
    let rule = |prefix: &str, tags, larger_than, smaller_than| {
        let filter = Filter {
            prefix: prefix.into(),
            tags,
            larger_than,
            smaller_than,
            is_bare_prefix: false,
        };
        Rule { filter, ..after_days(2) }
    };
    let rules = [
        rule("log", tag("old"), None, None),
        rule("logs/", Vec::new(), Some(9), Some(11)),
        rule("large", Vec::new(), Some(10), None),
        rule("small", Vec::new(), None, Some(10)),
        Rule { is_enabled: false, ..after_days(1) },
    ];
    let mut ranges = Ranges::with_rules(false, &rules);
    ranges.set_time(DAY / 2);
    for key in ["large", "log-new", "log-old", "logs", "logs/a", "logs/b", "small"] {
        ranges.add(key);
    }
    ranges.amend("log-new", VersionId::NULL, Amendment::Tags(tag("new")));
    ranges.amend("log-old", VersionId::NULL, Amendment::Tags(tag("old")));
    ranges.split("logs/b");
    assert_eq!(ranges.expire_at(3 * DAY - 1), 0);
    assert_eq!(ranges.expire_at(3 * DAY), 3);
    assert_eq!(ranges.keys(Listed::Versions), ["large", "log-new", "logs", "small"]);
    assert_eq!(ranges.live_writes(), 4);
}

#[test]
fn a_versioned_key_gets_a_marker_then_loses_its_versions_and_then_the_marker() {
    let mut ranges = Ranges::with_rules(true, &[after_days(10), noncurrent(3, 0)]);
    let first = ranges.add("a");
    ranges.set_time(5 * DAY);
    let second = ranges.add("a");
    assert_eq!([7, 8].map(|days| ranges.expire_at(days * DAY)), [0, 1]);
    assert!(!ranges.has("a", first));
    assert_eq!([14, 15, 17].map(|days| ranges.expire_at(days * DAY)), [0, 1, 0]);
    assert!(ranges.has("a", second) && ranges.keys(Listed::Objects).is_empty());
    assert_eq!([18, 24, 25].map(|days| ranges.expire_at(days * DAY)), [1, 0, 1]);
    assert!(ranges.keys(Listed::Versions).is_empty() && ranges.live_writes() == 0);
}

#[test]
fn locked_versions_and_the_newest_noncurrent_ones_stay() {
    let mut ranges =
        Ranges::with_rules(true, &[Rule { lone_markers: Some(true), ..noncurrent(1, 2) }]);
    let ids = [(); 6].map(|()| ranges.add("a"));
    ranges.delete("a", None, false).unwrap();
    ranges.delete("lone", None, false).unwrap();
    let retention =
        Some(Retention::new(RetentionMode::Governance, Timestamp(9 * DAY), ranges.clock));
    ranges.amend("a", ids[0], Amendment::LegalHold(true));
    ranges.amend("a", ids[1], Amendment::Retention { retention, bypass_governance: false });
    assert_eq!(ranges.expire_at(8 * DAY), 3);
    assert_eq!(ids.map(|id| ranges.has("a", id)), [true, true, false, false, true, true]);
    assert_eq!(ranges.expire_at(9 * DAY), 1);
    assert!(ranges.has("a", ids[0]) && ranges.keys(Listed::Objects).is_empty());
}

#[test]
fn what_happens_after_the_search_saves_a_noncurrent_version() {
    let tags = vec![("a".to_owned(), "b".to_owned())];
    let rule =
        Rule { filter: Filter { tags: tags.clone(), ..Filter::default() }, ..noncurrent(1, 1) };
    let removed_after = |meanwhile: &dyn Fn(&mut Ranges, [VersionId; 3])| {
        let mut ranges = Ranges::with_rules(true, std::slice::from_ref(&rule));
        let ids = [(); 3].map(|()| ranges.add("a"));
        ranges.amend("a", ids[0], Amendment::Tags(tags.clone()));
        ranges.set_time(9 * DAY);
        let due = ranges.search();
        meanwhile(&mut ranges, ids);
        ranges.carry_out(due);
        !ranges.has("a", ids[0])
    };
    assert!(removed_after(&|_, _| ()));
    assert!(!removed_after(&|it, ids| it.amend("a", ids[0], Amendment::LegalHold(true))));
    assert!(!removed_after(&|it, ids| it.amend("a", ids[0], Amendment::Tags(Vec::new()))));
    assert!(!removed_after(&|it, _| it.set_rules(&[noncurrent(99, 0)])));
    assert!(!removed_after(&|it, _| it.set_rules(&[])));
    for newer in [1, 2] {
        assert!(!removed_after(&|it, ids| _ = it.delete("a", Some(ids[newer]), false)));
    }
}

#[test]
fn a_write_after_the_search_is_neither_removed_nor_hidden() {
    let past = Rule { current: Some(Expiration::Date(Timestamp(DAY))), ..enabled() };
    for is_versioned in [false, true] {
        let mut ranges = Ranges::with_rules(is_versioned, std::slice::from_ref(&past));
        ranges.add("a");
        ranges.set_time(2 * DAY);
        let due = ranges.search();
        ranges.add("a");
        assert_eq!((due.len(), ranges.carry_out(due)), (1, 0));
    }
}

#[test]
fn no_wall_clock_brings_an_expiry_on_early() {
    let rule =
        Rule { upload_days: Some(30), current: Some(Expiration::Days(30)), ..noncurrent(30, 0) };
    let dated = Rule { current: Some(Expiration::Date(Timestamp(140 * DAY))), ..enabled() };
    let mut ranges = Ranges::with_rules(true, &[rule, dated]);
    // The wall clock is 100 days behind at the writes, and far ahead afterwards.
    ranges.clock.steady = Some(Timestamp(100 * DAY));
    ranges.add("a");
    ranges.add("a");
    let (upload, attributes) = (UploadId([1; 16]), Attributes::default());
    let start =
        ObjectChange::StartUpload { upload, checksum: None, attributes, keeps_steady_time: true };
    ranges.change("a", start).unwrap();
    ranges.set_time(130 * DAY);
    let due = ranges.search();
    ranges.set_time(999 * DAY);
    ranges.clock.steady = Some(Timestamp(130 * DAY - 1));
    assert_eq!((ranges.search().len(), ranges.carry_out(due)), (0, 0));
    assert_eq!(ranges.expire_at(130 * DAY), 3);
    assert!(ranges.keys(Listed::Uploads).is_empty());
}

/// Leaves a current version, a noncurrent one and an upload, under a rule of 30 days for each.
fn written_at(now: u64, steady: u64, keeps_steady_time: bool) -> Ranges {
    let rule =
        Rule { upload_days: Some(30), current: Some(Expiration::Days(30)), ..noncurrent(30, 0) };
    let mut ranges = Ranges::with_rules(true, &[rule]);
    ranges.set_time(now);
    ranges.clock.steady = Some(Timestamp(steady));
    for _ in 0..2 {
        let (body, attributes) = (ranges.body(&[10]), Attributes::default());
        let commit = Commit { keeps_steady_time, ..ranges.commit() };
        ranges.change("a", ObjectChange::Put { body, attributes, commit }).unwrap();
    }
    let (upload, attributes) = (UploadId([1; 16]), Attributes::default());
    let start = ObjectChange::StartUpload { upload, checksum: None, attributes, keeps_steady_time };
    ranges.change("a", start).unwrap();
    ranges
}

#[test]
fn clocks_that_are_ahead_do_not_skip_the_wait_for_midnight() {
    let mut ranges = written_at(DAY / 24, DAY / 24, true);
    ranges.set_time(31 * DAY);
    let due = ranges.search();
    ranges.clock.steady = Some(Timestamp(31 * DAY - 1));
    assert_eq!((ranges.search().len(), ranges.carry_out(due.clone())), (0, 0));

    let as_in_format_5 = |(name, it)| (name, Expiry { aging: Aging::default(), ..it });
    assert_eq!(ranges.carry_out(due.into_iter().map(as_in_format_5).collect()), 3);
}

#[test]
fn what_has_only_a_wall_clocks_date_is_aged_from_the_upgrade() {
    let mut ranges = written_at(0, UPGRADE.0 - 1, false);
    let expired = [0, 30, 31].map(|days| ranges.expire_at(UPGRADE.0 + days * DAY));
    assert_eq!(expired, [0, 0, 3]);
}

#[test]
fn an_imported_version_is_aged_from_its_own_date() {
    let mut ranges = Ranges::with_rules(false, &[after_days(30)]);
    ranges.set_time(20 * DAY);
    ranges.import("null", "").unwrap();
    assert_eq!([31 * DAY - 1, 31 * DAY].map(|time| ranges.expire_at(time)), [0, 1]);
}

#[test]
fn a_new_bucket_has_none_of_its_namesakes_rules() {
    let mut ranges = Ranges::with_rules(false, &[after_days(1)]);
    ranges.change_bucket(HomeChange::SetCors(vec![CorsRule::default()])).unwrap();
    ranges.change_bucket(HomeChange::Delete).unwrap();
    ranges.change_bucket(HomeChange::Create { object_lock: false }).unwrap();
    let (span, rows) = &ranges.all[0];
    assert!(buckets_with_lifecycle(rows, span).is_empty());
    assert_eq!(rows.scan(Table::Settings, &[], None).count(), 0);
}

#[test]
fn noncurrent_days_run_on_when_the_next_version_goes() {
    for is_deleted in [false, true] {
        let mut ranges = Ranges::with_rules(true, &[noncurrent(8, 0)]);
        let ids = [0, 1, 4, 6].map(|day| {
            ranges.set_time(day * DAY);
            ranges.add("a")
        });
        if is_deleted {
            ranges.delete("a", None, false).unwrap();
        }
        for id in &ids[1..3] {
            ranges.delete("a", Some(*id), false).unwrap();
        }
        assert_eq!([9 * DAY - 1, 9 * DAY].map(|time| ranges.expire_at(time)), [0, 1]);
        assert!(!ranges.has("a", ids[0]));
    }
}

#[test]
fn noncurrent_days_run_on_when_the_null_version_is_overwritten() {
    let mut ranges = Ranges::with_rules(false, &[noncurrent(8, 0)]);
    ranges.change_bucket(HomeChange::SetVersioning { enabled: true }).unwrap();
    ranges.add("a");
    ranges.change_bucket(HomeChange::SetVersioning { enabled: false }).unwrap();
    for day in 1..9 {
        assert_eq!(ranges.expire_at(day * DAY), 0);
        ranges.add("a");
    }
    assert_eq!(ranges.expire_at(9 * DAY), 1);
}

#[test]
fn a_version_that_was_the_latest_again_gets_all_its_noncurrent_days() {
    for is_marker in [false, true] {
        let mut ranges = Ranges::with_rules(true, &[noncurrent(8, 0)]);
        match is_marker {
            true => _ = ranges.delete("a", None, false).unwrap(),
            false => _ = ranges.add("a"),
        }
        let [second, third] = [(); 2].map(|()| ranges.add("a"));
        ranges.delete("a", Some(second), false).unwrap();
        // Its gateway has not yet heard of format 6.
        let (version, commit) = (Some(third), Commit::default());
        ranges
            .change("a", ObjectChange::Delete { version, bypass_governance: false, commit })
            .unwrap();
        assert_eq!(ranges.expire_at(20 * DAY), 0);
        ranges.add("a");
        assert_eq!([28 * DAY - 1, 28 * DAY].map(|time| ranges.expire_at(time)), [0, 1]);
    }
}

#[test]
fn one_page_covers_many_prefixes() {
    let rule = |n| Rule {
        filter: Filter { prefix: format!("{n}/"), ..Filter::default() },
        ..after_days(1)
    };
    let mut ranges = Ranges::with_rules(false, &Vec::from_iter((0..150).map(rule)));
    ranges.add("0/a");
    ranges.add("99/a");
    ranges.set_time(DAY);
    let rules: Lifecycle = answer(ranges.read(Query::Lifecycle(bucket()))).unwrap();
    let (span, rows) = &ranges.all[0];
    let mut search = ExpirySearch::new(bucket(), span.clone());
    let page = |()| search.next_page(&rules, rows, ranges.clock, Timestamp(DAY), None, 100).len();
    assert_eq!([(); 2].map(page), [1, 1]);
    assert!(search.is_done());
}

#[test]
fn the_removal_of_a_lone_marker_needs_no_space() {
    let mut ranges = Ranges::with_rules(true, &[after_days(1)]);
    ranges.add("a");
    ranges.delete("lone", None, false).unwrap();
    ranges.set_time(DAY);
    let (span, rows) = &ranges.all[0];
    let growth_of = |(name, it): (_, Expiry)| {
        growth(rows, span, &Command::Object(name, ObjectChange::Expire(it.into())))
    };
    let all: Vec<_> = ranges.search().into_iter().map(growth_of).collect();
    assert_eq!(all, [Growth::DeleteMarker, Growth::None]);
}

#[test]
fn no_rule_acts_while_its_bucket_is_importing() {
    let mut ranges = Ranges::new();
    ranges.change_bucket(HomeChange::BeginImport(())).unwrap();
    ranges.set_rules(&[after_days(1)]);
    ranges.set_time(0);
    ranges.import("null", "").unwrap();
    ranges.set_time(9 * DAY);
    let searched = |it: &Ranges| buckets_with_lifecycle(&it.all[0].1, &it.all[0].0).len();
    let due = ranges.search();
    assert_eq!((searched(&ranges), due.len(), ranges.carry_out(due.clone())), (0, 1, 0));
    ranges.change_bucket(HomeChange::SetMoveEnd(None)).unwrap();
    assert_eq!((searched(&ranges), ranges.carry_out(due)), (1, 1));
}

/// The source removed the middle version on day 99, so the first was current until day 100. Keyfall
/// gets the third before it loses the middle one, by a delete or as the null id passes on.
fn after_a_rollback_in_the_source(ids: [&str; 2], format: u16) -> Ranges {
    let mut ranges = Ranges::with_rules(true, &[noncurrent(60, 0)]);
    for (id, day) in [(FIRST, 0), (ids[0], 1), (ids[1], 100)] {
        ranges.import_as(Author::Undeleter, id, day * DAY).unwrap();
    }
    if ids[0] != ids[1] {
        let commit = Commit { doubts_imported_births: format >= 8, ..ranges.commit() };
        let (version, bypass_governance) = (version_named(ids[0]), false);
        ranges.change("a", ObjectChange::Delete { version, bypass_governance, commit }).unwrap();
    }
    ranges
}

#[test]
fn a_version_that_the_source_took_back_makes_no_older_one_expire_early() {
    for (ids, format) in [([SECOND, "null"], 7), ([SECOND, "null"], 8), (["null"; 2], 8)] {
        let mut ranges = after_a_rollback_in_the_source(ids, format);
        assert_eq!([ranges.expire_at(159 * DAY), ranges.expire_at(161 * DAY)], [0, 1]);
    }
}

#[test]
fn the_range_refuses_that_early_expiry_too_unless_it_replays_format_7() {
    for doubts_imported_births in [false, true] {
        let mut ranges = after_a_rollback_in_the_source([SECOND, "null"], 7);
        ranges.set_time(161 * DAY);
        let (name, expiry) = ranges.search().remove(0);
        ranges.set_time(159 * DAY);
        let commit = Commit { doubts_imported_births, ..ranges.commit() };
        let expire = ObjectChange::Expire(Expiry { commit, ..expiry }.into());
        assert_eq!(ranges.write(Command::Object(name, expire)).is_err(), doubts_imported_births);
    }
}

#[test]
fn the_days_of_such_a_version_still_run_while_its_successors_come_and_go() {
    let mut ranges = after_a_rollback_in_the_source([SECOND, "null"], 7);
    let mut successor = VersionId::NULL;
    for day in [110, 140, 165] {
        ranges.set_time(day * DAY);
        let covered = std::mem::replace(&mut successor, ranges.add("a"));
        ranges.delete("a", Some(covered), false).unwrap();
    }
    assert_eq!(ranges.expire_at(171 * DAY), 1);
}
