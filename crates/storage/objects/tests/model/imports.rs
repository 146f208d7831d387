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
    ranges.put("a", Lock::default()).unwrap();
    for id in [SECOND, FIRST] {
        let version = ranges.find("a", version_named(id), Wanted::Nothing).unwrap().version;
        assert_eq!((&*version.shown_id(), version.modified), (id, Timestamp(5)));
        assert_eq!(version.object.unwrap().etag.parts, 2);
        ranges.delete("a", version_named(id), false).unwrap();
    }
    assert_eq!(
        (ranges.live_writes(), ranges.all[0].1.scan(Table::Sequences, &[], None).count()),
        (1, 0)
    );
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
