//! Holds and retention, which no command gets around.

use keyfall_objects::RetentionMode::{Compliance, Governance};
use keyfall_objects::*;
use keyfall_types::Timestamp;

use crate::ranges::Ranges;

const DAY_MS: u64 = 86_400_000;

fn retained(mode: RetentionMode, until_ms: u64) -> Lock {
    Lock {
        legal_hold: None,
        retention: Some(Retention { mode, until: Timestamp(until_ms), steady_until: None }),
    }
}

#[test]
fn rule_8_a_held_version_is_refused_where_the_delete_is_applied() {
    let mut ranges = Ranges::with_bucket(true);
    let version =
        ranges.put("a", Lock { legal_hold: Some(true), retention: None }).unwrap().version;
    ranges.put("a", Lock::default()).unwrap();
    assert!(ranges.delete("a", None, false).unwrap().delete_marker);
    assert_eq!(ranges.delete("a", version, true), Err(Refusal::Locked));
    let suspend = HomeChange::SetVersioning { enabled: false };
    assert_eq!(ranges.change_bucket(suspend), Err(Refusal::LockNeedsVersioning));
    assert_eq!(ranges.change_bucket(HomeChange::Delete).unwrap().state.phase, Phase::Open);
    let (span, rows) = &ranges.all[0];
    let counts = extents::census(rows, span, None, Clock::default(), usize::MAX).counts;
    assert_eq!((counts.versions, counts.held_versions, counts.held_bytes), (2, 1, 10));

    ranges
        .change(
            "a",
            ObjectChange::Amend {
                version,
                amendment: Amendment::LegalHold(false),
                author: Default::default(),
                knows_reimports: true,
            },
        )
        .unwrap();
    ranges.delete("a", version, false).unwrap();
    assert_eq!(ranges.live_writes(), 1);
}

#[test]
fn rule_8_only_governance_yields_to_a_bypass() {
    let mut ranges = Ranges::with_bucket(true);
    let governed = ranges.put("a", retained(Governance, 100)).unwrap().version;
    let compliant = ranges.put("a", retained(Compliance, 100)).unwrap().version;
    assert_eq!(ranges.delete("a", governed, false), Err(Refusal::Locked));
    assert_eq!(ranges.delete("a", compliant, true), Err(Refusal::Locked));
    ranges.delete("a", governed, true).unwrap();
    ranges.set_time(100);
    ranges.delete("a", compliant, false).unwrap();
}

#[test]
fn retention_that_binds_can_only_grow() {
    for (old, new, bypass_governance, allowed) in [
        (Compliance, retained(Compliance, 101), false, true),
        (Compliance, retained(Compliance, 99), true, false),
        (Compliance, retained(Governance, 101), true, false),
        (Compliance, Lock::default(), true, false),
        (Governance, retained(Governance, 99), false, false),
        (Governance, retained(Compliance, 101), false, false),
        (Governance, retained(Compliance, 99), true, true),
        (Governance, Lock::default(), true, true),
    ] {
        let mut ranges = Ranges::with_bucket(true);
        ranges.put("a", retained(old, 100)).unwrap();
        let amendment = Amendment::Retention { retention: new.retention, bypass_governance };
        let outcome = ranges.change(
            "a",
            ObjectChange::Amend {
                version: None,
                amendment,
                author: Default::default(),
                knows_reimports: true,
            },
        );
        assert_eq!(outcome.is_ok(), allowed, "{old:?} to {new:?}");
    }
}

#[test]
fn a_jump_of_the_leaders_clock_does_not_end_retention_early() {
    let mut ranges = Ranges::with_bucket(true);
    let default = DefaultRetention { mode: Compliance, period: Period::Days(1) };
    ranges.change_bucket(HomeChange::SetObjectLock(Some(default))).unwrap();

    // It is day 50, and the leader believes that it is day 0.
    let (body, attributes) = (ranges.body(&[1]), Attributes::default());
    let commit = Commit { sent: Timestamp(50 * DAY_MS), ..ranges.commit() };
    let version =
        ranges.change("a", ObjectChange::Put { body, attributes, commit }).unwrap().version;
    // Then that it is day 100.
    ranges.clock =
        Clock { now: Timestamp(100 * DAY_MS), retention_now: Timestamp(50 * DAY_MS), steady: None };
    assert_eq!(ranges.delete("a", version, true), Err(Refusal::Locked));
    ranges.set_time(51 * DAY_MS);
    ranges.delete("a", version, false).unwrap();
}

#[test]
fn a_bucket_without_object_lock_promises_no_protection() {
    let mut ranges = Ranges::with_bucket(false);
    assert_eq!(ranges.put("a", retained(Compliance, 100)), Err(Refusal::LockNotEnabled));
    ranges.put("a", Lock::default()).unwrap();
    let hold = ObjectChange::Amend {
        version: None,
        amendment: Amendment::LegalHold(true),
        author: Default::default(),
        knows_reimports: true,
    };
    assert_eq!(ranges.change("a", hold), Err(Refusal::LockNotEnabled));
}

fn at(wall_days: u64, steady_days: u64) -> Clock {
    let now = Timestamp(wall_days * DAY_MS);
    Clock { now, retention_now: now, steady: Some(Timestamp(steady_days * DAY_MS)) }
}

fn retention_of(days: u64, clock: Clock) -> Option<Retention> {
    Some(Retention::new(Compliance, Timestamp(clock.now.0 + days * DAY_MS), clock))
}

#[test]
fn retention_outlasts_a_jump_of_every_clock_and_ends_on_time_after_an_outage() {
    let mut ranges = Ranges::with_bucket(true);
    // Control was down for 30 of the first 100 days.
    ranges.clock = at(100, 70);
    let lock = Lock { legal_hold: None, retention: retention_of(365, ranges.clock) };
    let version = ranges.put("a", lock).unwrap().version;
    let of_format_1 = ranges.put("b", retained(Compliance, 465 * DAY_MS)).unwrap().version;

    ranges.clock = at(500, 70);
    assert_eq!(ranges.delete("a", version, true), Err(Refusal::Locked));
    assert_eq!(ranges.delete("b", of_format_1, true), Err(Refusal::Locked));
    // On the wrong clocks one more day looks like an extension.
    let retention = retention_of(1, ranges.clock);
    let amendment = Amendment::Retention { retention, bypass_governance: false };
    ranges
        .change(
            "b",
            ObjectChange::Amend {
                version: None,
                amendment,
                author: Default::default(),
                knows_reimports: true,
            },
        )
        .unwrap();
    ranges.clock = at(502, 72);
    assert_eq!(ranges.delete("b", of_format_1, true), Err(Refusal::Locked));
    ranges.clock.steady = None;
    assert_eq!(ranges.delete("a", version, true), Err(Refusal::Locked));

    ranges.clock = at(465, 435);
    ranges.delete("a", version, false).unwrap();
}

#[test]
fn default_retention_lasts_its_period_though_it_began_on_a_clock_that_was_behind() {
    let mut ranges = Ranges::with_bucket(true);
    let default = DefaultRetention { mode: Compliance, period: Period::Days(30) };
    ranges.change_bucket(HomeChange::SetObjectLock(Some(default))).unwrap();
    ranges.clock = at(69, 100);
    let version = ranges.put("a", Lock::default()).unwrap().version;
    ranges.clock = at(129, 129);
    assert_eq!(ranges.delete("a", version, true), Err(Refusal::Locked));
    ranges.clock = at(130, 130);
    ranges.delete("a", version, false).unwrap();
}

#[test]
fn a_leader_whose_clock_is_behind_does_not_shorten_the_grace_of_deleted_chunks() {
    let mut ranges = Ranges::with_bucket(false);
    ranges.put("a", Lock::default()).unwrap();
    ranges.clock = at(69, 100);
    ranges.delete("a", None, false).unwrap();
    let (span, rows) = &ranges.all[0];
    let expired = |day| extents::expired(rows, span, Timestamp(day * DAY_MS), 9).extents.len();
    assert_eq!((expired(100), expired(101)), (0, 1));
}

#[test]
fn an_overdue_retention_ends_just_when_its_time_left_says() {
    let (until, steady_until) = (Timestamp(100), Some(Timestamp(60)));
    let retention = Retention { mode: Compliance, until, steady_until };
    let lock = Lock { legal_hold: None, retention: Some(retention) };
    assert_eq!(lock.sole_obstacle(true), Some(retention));
    let held = Lock { legal_hold: Some(true), ..lock };
    assert_eq!([true, false].map(|heeds| held.sole_obstacle(heeds)), [None, Some(retention)]);

    for (wall, steady) in [(100, 20), (30, 60), (90, 40)] {
        let after = |ms| {
            let (now, steady) = (Timestamp(wall + ms), Some(Timestamp(steady + ms)));
            Clock { now, retention_now: now, steady }
        };
        let left = retention.time_left(after(0)).as_millis() as u64;
        assert!(lock.protects(after(left - 1), false) && !lock.protects(after(left), false));
    }
}
