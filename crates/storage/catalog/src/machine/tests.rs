use keyfall_objects::{
    Attributes, Body, BucketConfig, BucketName, BucketState, MemoryRows, ObjectChange, Phase, Rows,
    Table, Versioning, Written,
};
use keyfall_proto::chunk::{ChunkRef, WriteId};
use keyfall_types::{Incarnation, Start, TenantId};

use super::*;

const GATEWAY: NodeId = NodeId(9);

fn bucket() -> BucketName {
    BucketName { tenant: TenantId(1), name: "bucket".into() }
}

fn progress(start: u64, commit_floor: u64, write_floor: u64) -> Progress {
    Progress { start: Start(start), commit_floor, write_floor, above_floor: None }
}

fn owner(key: &str, sequence: u64) -> Owner {
    Owner {
        object: bucket().object(key),
        write: WriteId { node: GATEWAY, start: Start(1), sequence },
    }
}

fn written(owner: &Owner) -> Written {
    let (id, group, digest) = Default::default();
    Written { write: owner.write, chunks: vec![ChunkRef { id, group, digest, len: 1 }] }
}

fn put(owner: Owner) -> Command {
    let body = Body {
        second_checksum: None,
        written: written(&owner),
        md5: [0; 16],
        checksum: None,
        key_versions: Default::default(),
    };
    let (attributes, commit) = (Attributes::default(), Default::default());
    Command::Object(owner.object, ObjectChange::Put { body, attributes, commit })
}

/// A range with its rows.
struct Whole(Range, MemoryRows);

impl Whole {
    fn new() -> Self {
        let descriptor = RangeDescriptor {
            id: RangeId(1),
            span: Span::everything(),
            generation: 1,
            voters: vec![],
            incarnations: Vec::new(),
        };
        let mut whole = Self(Range::new(descriptor), MemoryRows::default());
        let config = BucketConfig { versioning: Versioning::Enabled, ..BucketConfig::default() };
        let state = BucketState { epoch: 1, phase: Phase::Open, config };
        let at = bucket().span("").start;
        whole.commit(progress(0, 0, 0), 0, &Command::Install { bucket: bucket(), at, state });
        whole
    }

    fn commit(&mut self, progress: Progress, sequence: u64, command: &Command) -> Outcome {
        let stamp = Stamp { now: Timestamp(1), retention_now: Timestamp(1), steady: None };
        let commits = vec![Commit {
            sequence,
            command: encode(command),
            stored_as_of: Default::default(),
            warrant: None,
        }];
        let order = RangeOrder::Commit { from: GATEWAY, progress, stamp, commits };
        self.0.apply(&mut self.1, 1, order).0.remove(0)
    }

    fn condemn(&mut self, floor: Progress, released: Vec<Owner>) -> Vec<Outcome> {
        self.0
            .apply(&mut self.1, 1, RangeOrder::Condemn { floors: vec![(GATEWAY, floor)], released })
            .0
    }

    fn split(&mut self, key: &str) -> Option<Self> {
        let at = bucket().object(key).position();
        let founders = vec![ReplicaId::founder(NodeId(1), Incarnation::FIRST)];
        let (child, left_bytes, right_bytes, scatter) = (RangeId(2), 0, 0, false);
        let split = Split { at: at.clone(), child, founders, left_bytes, right_bytes, scatter };
        let child = self.0.apply(&mut self.1, 5, RangeOrder::Split(split)).1?;
        Some(Self(child.range, self.1.split_off(&at)))
    }

    fn versions(&self) -> usize {
        [Table::Current, Table::History]
            .map(|table| self.1.scan(table, &[], None).count())
            .iter()
            .sum()
    }
}

#[test]
fn rule_9_a_retry_gets_the_first_reply_even_after_its_version_is_deleted() {
    let mut range = Whole::new();
    let reply = range.commit(progress(1, 0, 0), 0, &put(owner("a", 0)));
    let Outcome::Done(bytes) = &reply else { panic!("refused: {reply:?}") };
    let answer = postcard::from_bytes::<keyfall_objects::Reply>(bytes).unwrap().unwrap();
    let version = keyfall_objects::Changed::try_from(answer).unwrap().version;
    let delete =
        ObjectChange::Delete { version, bypass_governance: false, commit: Default::default() };
    range.commit(progress(1, 0, 0), 1, &Command::Object(bucket().object("a"), delete));
    assert_eq!(range.commit(progress(1, 0, 0), 0, &put(owner("a", 0))), reply);
    assert_eq!(range.versions(), 0);
}

#[test]
fn rule_9_a_retry_after_a_split_applies_once() {
    let mut left = Whole::new();
    let reply = left.commit(progress(1, 0, 0), 0, &put(owner("z", 0)));
    let mut right = left.split("m").unwrap();
    assert_eq!(right.commit(progress(1, 0, 0), 0, &put(owner("z", 0))), reply);
    assert_eq!(left.commit(progress(1, 0, 0), 1, &put(owner("y", 1))), Outcome::Elsewhere);
    right.commit(progress(1, 0, 0), 1, &put(owner("y", 1)));
    assert_eq!((left.versions(), right.versions()), (0, 2));
}

#[test]
fn rule_9_a_straggler_below_the_floor_or_from_an_earlier_start_is_refused() {
    let mut range = Whole::new();
    let marker = ObjectChange::Delete {
        version: None,
        bypass_governance: false,
        commit: Default::default(),
    };
    let marker = Command::Object(bucket().object("a"), marker);
    for sequence in 0..100 {
        range.commit(progress(1, sequence, 0), sequence, &marker);
    }
    assert_eq!(range.0.ledger.rows().count(), 2, "one floor and one reply");
    assert_eq!(range.commit(progress(1, 7, 0), 7, &marker), Outcome::Closed);
    range.commit(progress(2, 0, 0), 0, &marker);
    assert_eq!(range.commit(progress(1, 99, 0), 99, &marker), Outcome::Closed);
    assert_eq!(range.versions(), 101);
}

#[test]
fn rule_7_no_write_commits_below_the_floor_in_either_half_of_a_split() {
    let mut left = Whole::new();
    left.condemn(progress(1, 0, 5), Vec::new());
    let mut right = left.split("m").unwrap();
    assert_eq!(left.commit(progress(1, 0, 0), 0, &put(owner("a", 4))), Outcome::Closed);
    assert_eq!(right.commit(progress(1, 0, 0), 1, &put(owner("z", 4))), Outcome::Closed);
    right.commit(progress(1, 0, 0), 2, &put(owner("z", 5)));
    assert_eq!((left.versions(), right.versions()), (0, 1));
}

#[test]
fn rule_7_an_extent_is_forgotten_only_if_released_and_below_the_floor() {
    let mut range = Whole::new();
    let (live, discarded) = (owner("a", 0), owner("b", 1));
    range.commit(progress(1, 0, 0), 0, &put(live.clone()));
    let discard = Command::Discard(discarded.object.clone(), written(&discarded));
    range.commit(progress(1, 0, 0), 1, &discard);
    let both = vec![live.clone(), discarded.clone()];
    assert_eq!(range.condemn(progress(1, 0, 1), both.clone()), [Outcome::Again, Outcome::Again]);
    assert!(extents::find(&range.1, &discarded).is_some());
    let outcomes = range.condemn(progress(1, 0, 2), both);
    assert!(matches!(outcomes[..], [Outcome::Again, Outcome::Done(_)]));
    assert!(extents::is_live(&range.1, &live) && extents::find(&range.1, &discarded).is_none());
}

#[test]
fn a_split_outside_the_bounds_or_repeated_does_nothing() {
    let mut left = Whole::new();
    let mut right = left.split("m").unwrap();
    assert!(right.0.shape.descriptor.generation > left.0.shape.descriptor.generation);
    assert!(left.split("m").is_none() && right.split("m").is_none() && right.split("a").is_none());
}

#[test]
fn the_ledgers_changes_rebuild_it() {
    let mut range = Whole::new();
    let mut stored = std::collections::BTreeMap::new();
    for (start, sequence) in [(1, 0), (1, 1), (1, 2), (1, 3), (2, 0), (2, 1)] {
        range.commit(progress(start, sequence / 2, 0), sequence, &put(owner("a", sequence)));
        stored.extend(range.0.ledger.take_changes());
        let rows =
            stored.iter().filter_map(|(key, value)| Some((key.clone().into(), value.clone()?)));
        assert_eq!(Ledger::from_rows(rows).as_ref(), Some(&range.0.ledger));
    }
}

#[test]
fn rule_9_relayed_commits_apply_in_order_and_once() {
    let mut range = Whole::new();
    let submission = |key, sequence| Submission {
        from: GATEWAY,
        progress: progress(1, 0, 0),
        steady: None,
        retention_now: Timestamp(1),
        commits: vec![Commit {
            sequence,
            command: encode(&put(owner(key, sequence))),
            stored_as_of: Default::default(),
            warrant: None,
        }],
    };
    let stamp = Stamp { now: Timestamp(1), retention_now: Timestamp(1), steady: None };
    let order =
        RangeOrder::of(vec![submission("a", 0), submission("a", 1), submission("a", 0)], stamp);
    let outcomes = range.0.apply(&mut range.1, 1, order).0;
    assert!(outcomes[0] == outcomes[2] && outcomes[0] != outcomes[1]);
    assert_eq!(range.versions(), 2);
}

/// Format 1 numbered a change of voters by the end of whichever batch it was applied in.
#[test]
fn replicas_that_format_1_gave_different_generations_decide_a_merge_alike() {
    let voters = [ReplicaId::founder(NodeId(1), Incarnation::FIRST)];
    let [(mut leader, mut right), (mut follower, _)] = [7, 9].map(|batch_end| {
        let mut left = Whole::new();
        left.commit(progress(1, 0, 0), 0, &put(owner("z", 0)));
        let right = left.split("m").unwrap();
        left.0.change_voters(batch_end, &voters);
        (left, right)
    });
    right.0.apply(&mut right.1, 2, RangeOrder::Freeze(leader.0.shape.target_as_of(9)));
    let offer = Offer::of(right.0.shape.clone(), &right.0.ledger, &right.1);
    for left in [&mut leader, &mut follower] {
        left.0.apply(&mut left.1, 10, RangeOrder::Absorb(offer.clone().into()));
        assert_eq!((left.versions(), left.0.span()), (1, &Span::everything()));
    }
    assert_eq!(leader.0, follower.0);
}

#[test]
fn a_survey_that_is_announced_just_before_a_thaw_still_stops_older_writes() {
    let (mut range, left) = (Whole::new(), Target { range: RangeId(7), generation: 1 });
    for order in
        [RangeOrder::Freeze(left), RangeOrder::Surveying(Revision(5)), RangeOrder::Thaw(left)]
    {
        range.0.apply(&mut range.1, 2, order);
    }
    let outcome = range.commit(progress(1, 0, 0), 0, &put(owner("a", 0)));
    assert_eq!(outcome, Outcome::Unsurveyed(Revision(5)));
}

#[test]
fn a_rebuilt_ranges_rows_stay_held_back_through_a_split_and_a_merge() {
    let (mut left, tenant) = (Whole::new(), bucket().tenant);
    let waits = |range: &Whole| range.0.shape.unreconciled.holds_back(&put(owner("n", 0)));
    left.0.shape.unreconciled.note_rebuild(&Span::of_tenant(tenant));
    assert!(!waits(&left), "no other range has any of that tenant");
    left.split("y").unwrap();
    let span = left.0.span().clone();
    left.0.shape.unreconciled.note_rebuild(&span);
    let mut right = left.split("m").unwrap();
    let before_merge = RangeOrder::Reconciled((tenant, left.0.shape.unreconciled.round));
    left.0.apply(&mut left.1, 6, before_merge.clone());
    assert!(!waits(&left) && waits(&right));

    right.0.apply(&mut right.1, 2, RangeOrder::Freeze(left.0.shape.target_as_of(6)));
    let offer = Offer::of(right.0.shape.clone(), &right.0.ledger, &right.1);
    left.0.apply(&mut left.1, 7, RangeOrder::Absorb(offer.into()));
    assert_eq!(*left.0.span(), span);
    left.0.apply(&mut left.1, 8, before_merge);
    assert!(waits(&left));
    let after_merge = RangeOrder::Reconciled((tenant, left.0.shape.unreconciled.round));
    left.0.apply(&mut left.1, 9, after_merge);
    assert!(!waits(&left));
}
