//! Changes of a bucket that meet writes, splits and each other.

use keyfall_objects::*;
use keyfall_types::{UploadId, VersionId};

use crate::ranges::{Ranges, answer, bucket, name};

fn in_two_ranges() -> Ranges {
    let mut ranges = Ranges::with_bucket(false);
    ranges.split("m");
    ranges
}

#[test]
fn rule_8_a_range_that_was_found_empty_takes_no_write_while_the_delete_goes_on() {
    let mut ranges = in_two_ranges();
    let closing = ranges.tell_home(HomeChange::Delete).unwrap().state;
    assert_eq!(
        ranges.install(name("").position(), closing),
        Installed::ContinueAt(name("m").position())
    );
    ranges.split("f");
    for key in ["a", "g"] {
        assert_eq!(ranges.put(key, Lock::default()), Err(Refusal::BucketChanging));
    }
    assert_eq!(ranges.finish_change().state.phase, Phase::Gone);
    for key in ["a", "g", "z"] {
        assert_eq!(ranges.put(key, Lock::default()), Err(Refusal::NoSuchBucket));
    }
}

#[test]
fn rule_8_a_write_that_beats_the_delete_to_its_range_keeps_the_bucket() {
    let mut ranges = in_two_ranges();
    let closing = ranges.tell_home(HomeChange::Delete).unwrap().state;
    ranges.install(name("").position(), closing);
    ranges.put("z", Lock::default()).unwrap();
    assert_eq!(ranges.finish_change().state.phase, Phase::Open);
    ranges.put("a", Lock::default()).unwrap();

    // A second gateway was working on the same delete, and wakes up only now.
    ranges.delete("a", None, false).unwrap();
    assert_eq!(ranges.install(name("").position(), closing), Installed::Superseded);
    let home = ranges.tell_home(HomeChange::Installed { epoch: closing.epoch }).unwrap();
    assert_eq!((home.state.phase, home.installed), (Phase::Open, true));
}

#[test]
fn an_interrupted_change_is_finished_before_the_next_starts() {
    let mut ranges = in_two_ranges();
    let enabling = ranges.tell_home(HomeChange::SetVersioning { enabled: true }).unwrap().state;
    ranges.install(name("").position(), enabling);
    assert_eq!(ranges.tell_home(HomeChange::Delete), Err(Refusal::BucketChanging));
    ranges.finish_change();
    assert!(
        ranges.put("z", Lock::default()).unwrap().version.is_some_and(|id| id != VersionId::NULL)
    );
}

fn announce(ranges: &mut Ranges, change: HomeChange) -> BucketState {
    ranges.tell_home(HomeChange::Announced(change.into())).unwrap().state
}

/// Takes the state to every range, and returns what the home then has.
fn tell_both_ranges(ranges: &mut Ranges, state: BucketState) -> BucketState {
    ranges.install(name("").position(), state);
    assert_eq!(ranges.install(name("m").position(), state), Installed::Everywhere);
    ranges.tell_home(HomeChange::Installed { epoch: state.epoch }).unwrap().state
}

fn put_as_of(ranges: &mut Ranges, key: &str, epoch: u64) -> Result<bool, Refusal> {
    let (body, commit) =
        (ranges.body(&[10]), Commit { home_epoch: Some(epoch), ..ranges.commit() });
    let put = ObjectChange::Put { body, attributes: Attributes::default(), commit };
    ranges.change(key, put).map(|changed| changed.version.is_some())
}

#[test]
fn an_announced_range_takes_only_writes_that_have_asked_the_home() {
    let mut ranges = in_two_ranges();
    let announced = announce(&mut ranges, HomeChange::SetVersioning { enabled: true });
    assert_eq!(announced.config.versioning, Versioning::Never);
    let next = tell_both_ranges(&mut ranges, announced);
    assert_eq!((next.config.versioning, next.config.announced), (Versioning::Enabled, None));
    ranges.split("f");
    for key in ["a", "g", "z"] {
        let refusal = Refusal::Announced(announced.epoch);
        assert_eq!(ranges.put(key, Lock::default()), Err(refusal.clone()));
        assert_eq!(put_as_of(&mut ranges, key, announced.epoch - 1), Err(refusal));
        assert_eq!(put_as_of(&mut ranges, key, announced.epoch), Ok(false));
    }
    ranges.finish_change();
    assert_eq!(put_as_of(&mut ranges, "z", announced.epoch), Ok(true));
}

#[test]
fn a_merge_lets_no_late_write_replace_a_version_under_the_earlier_setting() {
    let mut ranges = in_two_ranges();
    let announced = announce(&mut ranges, HomeChange::SetVersioning { enabled: true });
    let next = tell_both_ranges(&mut ranges, announced);
    ranges.install(name("z").position(), next);
    let version = ranges.put("z", Lock::default()).unwrap().version;
    ranges.merge("z");
    assert_eq!(put_as_of(&mut ranges, "z", announced.epoch), Ok(true));
    ranges.find("z", version, Wanted::Nothing).unwrap();
}

#[test]
fn a_lock_is_not_refused_by_a_range_that_may_be_behind_the_home() {
    let mut ranges = in_two_ranges();
    ranges.change_bucket(HomeChange::SetVersioning { enabled: true }).unwrap();
    ranges.put("z", Lock::default()).unwrap();
    let announced = announce(&mut ranges, HomeChange::SetObjectLock(None));
    tell_both_ranges(&mut ranges, announced);
    let (amendment, author) = (Amendment::LegalHold(true), Author::Client);
    let hold = ObjectChange::Amend { version: None, amendment, author, knows_reimports: true };
    assert_eq!(ranges.change("z", hold.clone()), Err(Refusal::Announced(announced.epoch)));
    ranges.finish_change();
    ranges.change("z", hold).unwrap();
}

#[test]
fn a_late_installation_neither_revives_a_bucket_nor_harms_its_successor() {
    let mut ranges = in_two_ranges();
    let first = ranges.finish_change().state;
    let gone = ranges.change_bucket(HomeChange::Delete).unwrap().state;
    assert_eq!(ranges.install(name("m").position(), first), Installed::Superseded);
    assert_eq!(ranges.read(Query::Home(bucket())), Err(Refusal::NoSuchBucket));

    ranges.change_bucket(HomeChange::Create { object_lock: false }).unwrap();
    assert_eq!(ranges.install(name("m").position(), gone), Installed::Superseded);
    ranges.put("z", Lock::default()).unwrap();
}

#[test]
fn deleting_a_bucket_releases_its_unfinished_uploads() {
    let mut ranges = in_two_ranges();
    for index in 0..600 {
        let (key, upload) = (format!("z{index}"), UploadId([1; 16]));
        let attributes = Attributes::default();
        ranges
            .change(
                &key,
                ObjectChange::StartUpload {
                    upload,
                    checksum: None,
                    attributes,
                    keeps_steady_time: true,
                },
            )
            .unwrap();
        let body = ranges.body(&[5]);
        ranges.change(&key, ObjectChange::PutPart { upload, number: 1, body }).unwrap();
    }
    assert_eq!((ranges.list(Listed::Uploads, "", "", 64).len(), ranges.live_writes()), (600, 600));
    assert_eq!(ranges.change_bucket(HomeChange::Delete).unwrap().state.phase, Phase::Gone);
    assert_eq!(ranges.live_writes(), 0);
}

#[test]
fn a_tenant_lists_only_its_own_buckets() {
    let mut ranges = Ranges::with_bucket(false);
    let neighbour = BucketName { tenant: bucket().tenant.next(), name: "other".into() };
    ranges.write(Command::Home(neighbour, HomeChange::Create { object_lock: false })).unwrap();
    let from = BucketName { name: String::new(), ..bucket() }.home();
    let page: Page =
        answer(ranges.read(Query::Buckets { tenant: bucket().tenant, from, limit: 9 })).unwrap();
    assert_eq!(page.entries.iter().map(|entry| &entry.name).collect::<Vec<_>>(), ["photos"]);
}

#[test]
fn a_listing_of_buckets_does_not_grow_with_their_tags() {
    let mut ranges = Ranges::with_bucket(false);
    let query = Query::Buckets { tenant: bucket().tenant, from: bucket().home(), limit: 9 };
    let untagged: Page = answer(ranges.read(query.clone())).unwrap();
    ranges.change_bucket(HomeChange::SetTags(vec![("key".into(), "value".into())])).unwrap();
    assert_eq!((untagged.entries.len(), answer(ranges.read(query))), (1, Ok(untagged)));
}
