//! Which chunks an object has, and what becomes of them.

use keyfall_objects::*;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_types::{ChunkId, Timestamp, UploadId};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::ranges::{Ranges, answer, name};

const UPLOAD: UploadId = UploadId([9; 16]);

/// Stands for the bytes: which chunk each is in, and where.
fn bytes_of(chunk: &ChunkRef, within: std::ops::Range<u32>) -> Vec<(ChunkId, u32)> {
    within.map(|offset| (chunk.id, offset)).collect()
}

fn download(ranges: &Ranges, selected: Selected) -> Result<Vec<(ChunkId, u32)>, Refusal> {
    let (mut page, mut later, mut bytes) = (selected.first, selected.later.into_iter(), Vec::new());
    loop {
        bytes.extend(page.slices.into_iter().flat_map(|(chunk, within)| bytes_of(&chunk, within)));
        let Some(piece) = page.rest.or_else(|| later.next()) else { return Ok(bytes) };
        page = answer(ranges.read(Query::Chunks(name("a"), piece)))?;
    }
}

fn upload_parts(ranges: &mut Ranges, parts: &[Vec<u32>]) -> Vec<Written> {
    let attributes = Attributes::default();
    ranges
        .change(
            "a",
            ObjectChange::StartUpload {
                upload: UPLOAD,
                checksum: None,
                attributes,
                keeps_steady_time: true,
            },
        )
        .unwrap();
    (1..).zip(parts).map(|(number, lengths)| put_part(ranges, number, lengths)).collect()
}

fn put_part(ranges: &mut Ranges, number: u16, lengths: &[u32]) -> Written {
    let body = ranges.body(lengths);
    let written = body.written.clone();
    ranges.change("a", ObjectChange::PutPart { upload: UPLOAD, number, body }).unwrap();
    written
}

fn complete(ranges: &mut Ranges, parts: &[Written]) -> Result<Changed, Refusal> {
    let parts = (1..).zip(parts.iter().map(|part| part.write)).collect();
    let (assembly, commit) =
        (Assembly { parts, md5: [0; 16], checksum: None, contents: vec![] }, ranges.commit());
    ranges.change("a", ObjectChange::CompleteUpload { upload: UPLOAD, assembly, commit })
}

fn select(ranges: &Ranges, selection: Selection) -> Option<Selected> {
    ranges.find("a", None, Wanted::Chunks(selection)).unwrap().selected
}

proptest! {
    #[test]
    fn any_selection_gives_exactly_its_bytes(
        lengths in vec(vec(1..4u32, 0..400), 1..4),
        first in 0..1500usize,
        len in 1..1500usize,
    ) {
        let mut ranges = Ranges::with_bucket(false);
        let parts = upload_parts(&mut ranges, &lengths);
        complete(&mut ranges, &parts).unwrap();
        let content = |part: &Written| -> Vec<_> {
            part.chunks.iter().flat_map(|chunk| bytes_of(chunk, 0..chunk.len)).collect()
        };
        let all: Vec<_> = parts.iter().flat_map(content).collect();
        let got = |selection| select(&ranges, selection).map(|some| download(&ranges, some).unwrap());
        let some = |bytes: Vec<_>| Some(bytes).filter(|bytes| !bytes.is_empty());

        let range = Selection::Range { first: first as u64, last: Some((first + len - 1) as u64) };
        prop_assert_eq!(got(range), some(all.iter().copied().skip(first).take(len).collect()));
        let suffix = all[all.len().saturating_sub(len)..].to_vec();
        prop_assert_eq!(got(Selection::Suffix(len as u64)), some(suffix));
        prop_assert_eq!(got(Selection::Part(2)), parts.get(1).map(content));
        prop_assert_eq!(got(Selection::All), Some(all));
    }
}

#[test]
fn completion_refuses_a_part_that_was_replaced_and_releases_those_left_out() {
    let mut ranges = Ranges::with_bucket(false);
    let mut parts = upload_parts(&mut ranges, &[vec![5], vec![6], vec![7]]);
    let again = put_part(&mut ranges, 2, &[8]);
    assert_eq!(complete(&mut ranges, &parts), Err(Refusal::InvalidPart));
    parts[1] = again;
    complete(&mut ranges, &parts[..2]).unwrap();
    assert_eq!((select(&ranges, Selection::All).unwrap().bytes, ranges.live_writes()), (0..13, 2));
    assert_eq!(complete(&mut ranges, &parts[..2]), Err(Refusal::NoSuchUpload));
}

#[test]
fn completion_takes_a_part_that_was_replaced_only_by_the_same_content() {
    let mut ranges = Ranges::with_bucket(false);
    upload_parts(&mut ranges, &[vec![5]]);
    let query = Query::Upload { name: name("a"), upload: UPLOAD, after_part: 0, limit: 1 };
    let read = answer::<UploadPage>(ranges.read(query)).unwrap().parts.remove(0);
    let (parts, contents) = (vec![(1, read.write)], vec![PartContent::of(&read)]);
    let assembly = Assembly { parts, md5: [0; 16], checksum: None, contents };
    for (md5, outcome) in [([7; 16], Err(Refusal::InvalidPart)), (read.md5, Ok(()))] {
        let body = Body { md5, ..ranges.body(&[5]) };
        ranges.change("a", ObjectChange::PutPart { upload: UPLOAD, number: 1, body }).unwrap();
        let (assembly, commit) = (assembly.clone(), ranges.commit());
        let change = ObjectChange::CompleteUpload { upload: UPLOAD, assembly, commit };
        assert_eq!(ranges.change("a", change).map(drop), outcome);
    }
    let selected = select(&ranges, Selection::All).unwrap();
    assert_eq!((download(&ranges, selected).unwrap().len(), ranges.live_writes()), (5, 1));
}

#[test]
fn rule_6_a_download_outlasts_its_versions_deletion_until_the_grace_is_over() {
    let mut ranges = Ranges::with_bucket(false);
    let parts = upload_parts(&mut ranges, &[vec![5], vec![6]]);
    complete(&mut ranges, &parts).unwrap();
    let started = select(&ranges, Selection::All).unwrap();
    ranges.set_time(100);
    ranges.delete("a", None, false).unwrap();
    assert_eq!((download(&ranges, started.clone()).unwrap().len(), ranges.live_writes()), (11, 0));

    let (span, rows) = &mut ranges.all[0];
    assert_eq!(extents::expired(rows, span, Timestamp(100), 9).extents, []);
    let expired = extents::expired(rows, span, Timestamp(101), 9).extents;
    assert_eq!(
        expired.iter().map(|extent| extent.owner.write).collect::<Vec<_>>(),
        [parts[0].write, parts[1].write]
    );
    expired.iter().for_each(|extent| extents::forget(rows, &extent.owner));
    assert_eq!(download(&ranges, started), Err(Refusal::ChunksGone));
}

#[test]
fn rule_7_a_write_that_committed_is_not_discarded() {
    let mut ranges = Ranges::with_bucket(false);
    let committed = upload_parts(&mut ranges, &[vec![5]]).remove(0);
    let unfinished = ranges.body(&[5]).written;
    for written in [committed, unfinished.clone()] {
        ranges.write(Command::Discard(name("a"), written)).unwrap();
    }
    let (span, rows) = &ranges.all[0];
    let owner = Owner { object: name("a"), write: unfinished.write };
    let garbage = extents::expired(rows, span, Timestamp(1), 9).extents;
    assert_eq!(garbage, [extents::Extent { owner, chunks: unfinished.chunks }]);
}

#[test]
fn of_two_writers_that_saw_the_same_version_one_wins() {
    let mut ranges = Ranges::with_bucket(false);
    let mut put_if = |condition: Condition| {
        let (body, attributes) = (ranges.body(&[1]), Attributes::default());
        let etag = Etag { md5: body.md5, parts: 0 }.to_string();
        let commit = Commit { conditions: vec![condition], ..ranges.commit() };
        ranges.change("a", ObjectChange::Put { body, attributes, commit }).map(|_| etag)
    };
    assert_eq!(put_if(Condition::Exists), Err(Refusal::NoSuchKey));
    let seen = put_if(Condition::Absent).unwrap();
    assert_eq!(put_if(Condition::Absent), Err(Refusal::PreconditionFailed));
    put_if(Condition::Etag(seen.clone())).unwrap();
    assert_eq!(put_if(Condition::Etag(seen)), Err(Refusal::PreconditionFailed));
}

#[test]
fn a_manifest_that_the_disk_cannot_read_causes_no_panic_and_no_short_object() {
    let mut ranges = Ranges::with_bucket(false);
    let parts = upload_parts(&mut ranges, &[vec![5], vec![6]]);
    complete(&mut ranges, &parts).unwrap();
    let rows = &mut ranges.all[0].1;
    let (key, _) = rows.scan(Table::Manifests, &[], None).next().unwrap();
    rows.delete(Table::Manifests, &key);
    let bytes = Wanted::Chunks(Selection::All);
    assert!(ranges.read(Query::Version { name: name("a"), version: None, bytes }).is_err());
    ranges.delete("a", None, false).unwrap();
}

/// Returns what the change says it has freed, which covers what a count finds it to have.
fn freed_by(
    ranges: &mut Ranges,
    added: u64,
    change: impl FnOnce(&mut Ranges) -> Result<Changed, Refusal>,
) -> (u64, u64) {
    let usage = |ranges: &Ranges| {
        let ((span, rows), now) = (&ranges.all[0], Timestamp(0));
        let clock = Clock { now, retention_now: now, steady: None };
        let census = extents::census(rows, span, None, clock, usize::MAX);
        census.counts.bytes + census.record_bytes
    };
    let (before, freed) = (usage(ranges), change(ranges).unwrap().freed);
    assert!(usage(ranges) + freed.bytes >= before + added, "{freed:?} of {before}");
    (freed.bytes, freed.objects)
}

#[test]
fn a_reply_tells_what_its_change_has_freed_from_format_6() {
    let (mut ranges, put) =
        (Ranges::with_bucket(false), |it: &mut Ranges| it.put("a", Lock::default()));
    assert_eq!(freed_by(&mut ranges, 10, put), (0, 0));
    // An object that is smaller than its row counts as much as that.
    assert!(matches!(freed_by(&mut ranges, 10, put), (11..300, 1)));
    let parts = upload_parts(&mut ranges, &[vec![5000], vec![6000]]);
    let completion = freed_by(&mut ranges, 0, |it| complete(it, &parts[..1]));
    assert!(matches!(completion, (6010..7300, 1)), "{completion:?}");
    assert_eq!(freed_by(&mut ranges, 0, |it| it.delete("a", None, false)), (5000, 1));

    put(&mut ranges).unwrap();
    let commit = Commit { keeps_traces: false, ..ranges.commit() };
    let delete = ObjectChange::Delete { version: None, bypass_governance: false, commit };
    assert_eq!(ranges.change("a", delete).unwrap().freed, Default::default());

    let mut versioned = Ranges::with_bucket(true);
    put(&mut versioned).unwrap();
    let marker = versioned.delete("a", None, false).unwrap();
    assert_eq!(marker.freed, Default::default());
    assert!(matches!(
        freed_by(&mut versioned, 0, |it| it.delete("a", marker.version, false)),
        (1.., 0)
    ));
}
