//! The list of what a job exposed.

use keyfall_objects::*;
use keyfall_proto::catalog::{Position, Span};
use keyfall_proto::control::SurveyCounts;
use keyfall_proto::exposure::{
    EarlierLists, ExposedPage, ExposedVersion, Exposure, ListPart, PartHasher,
};
use keyfall_types::{JobId, KeyVersion, VersionId};

use crate::ranges::{Ranges, answer, bucket};

fn job(id: u64) -> Exposure {
    Exposure { job: JobId(id), through: KeyVersion(1), ..Exposure::default() }
}

fn put(ranges: &mut Ranges, key: &str, key_version: u32) -> VersionId {
    let body = Body { key_versions: [KeyVersion(key_version)].into(), ..ranges.body(&[1]) };
    let (attributes, commit) = (Attributes::default(), ranges.commit());
    let command =
        Command::Object(bucket().object(key), ObjectChange::Put { body, attributes, commit });
    apply_fast(ranges, command).version.unwrap()
}

/// Without the copy of all rows that `Ranges::write` makes.
fn apply_fast(ranges: &mut Ranges, command: Command) -> Changed {
    let at = command.position();
    let (span, rows) = ranges.all.iter_mut().find(|(span, _)| span.contains(&at)).unwrap();
    answer(apply(rows, span, Clock::default(), Default::default(), command)).unwrap()
}

/// In slices of so many chunks.
fn survey(ranges: &Ranges, exposure: &Exposure, slice: usize) -> (SurveyCounts, ListPart) {
    let (mut sum, mut list) = (SurveyCounts::default(), (exposure.clone(), PartHasher::default()));
    for (span, rows) in &ranges.all {
        let mut rest = Some(span.clone());
        while let Some(span) = rest {
            let census = extents::census(rows, &span, Some(&mut list), Clock::default(), slice);
            (sum, rest) = (sum + census.counts, census.rest);
        }
    }
    (sum, list.1.part())
}

fn counts(ranges: &Ranges, exposure: &Exposure) -> SurveyCounts {
    survey(ranges, exposure, 700).0
}

fn listed(ranges: &Ranges, exposure: &Exposure) -> Vec<ExposedVersion> {
    let (mut listed, mut next) = (Vec::new(), Some(Span::of_tenant(bucket().tenant).start));
    while let Some(from) = next {
        let (span, rows) = ranges.all.iter().find(|(span, _)| span.contains(&from)).unwrap();
        let asked = Query::Exposed((bucket().tenant, exposure.clone(), from, Clock::default()));
        let page: ExposedPage = answer(query(rows, span, asked)).unwrap();
        listed.extend(page.versions);
        next = page.next.map(Position);
    }
    listed
}

proptest::proptest! {
    /// Each version has a size of its own. Each job exposes one key version, and leaves out the others.
    #[test]
    fn every_jobs_list_keeps_its_versions_and_its_hash(
        steps in proptest::collection::vec((0..8_u8, "[abz]", proptest::bool::ANY), 1..60),
    ) {
        let mut ranges = Ranges::with_bucket(true);
        ranges.split("m");
        let (mut live, mut lists) = (std::collections::BTreeMap::new(), Vec::<(Exposure, _, _)>::new());
        for (size, (step, key, flag)) in (1..).zip(steps) {
            let active = KeyVersion(lists.len() as u32 + 1);
            let exposure = lists.last().map(|(newest, ..)| newest.clone());
            let commit = Commit { exposure, ..ranges.commit() };
            let name = bucket().object(&key);
            if step < 4 {
                let body = Body { key_versions: [active].into(), ..ranges.body(&[size]) };
                let put = ObjectChange::Put { body, attributes: Attributes::default(), commit };
                let id = apply_fast(&mut ranges, Command::Object(name, put)).version;
                live.insert(u64::from(size), (key, id, active));
            } else if step == 7 {
                let except = (1..active.0).map(KeyVersion).filter(|_| flag).collect();
                let earlier = lists.last().map(|it| EarlierLists { oldest: JobId(1), through: it.0.through });
                let exposure = Exposure { through: active, except, earlier, ..job(active.0.into()) };
                let sizes = live.iter().filter(|(_, it)| exposure.includes(it.2)).map(|it| *it.0);
                let (sizes, hash) = (Vec::from_iter(sizes), survey(&ranges, &exposure, 1).1);
                lists.push((exposure, sizes, hash));
            } else if let Some((_, (key, version, _))) = if flag { live.pop_last() } else { live.pop_first() } {
                let delete = ObjectChange::Delete { version, bypass_governance: false, commit };
                apply_fast(&mut ranges, Command::Object(bucket().object(key), delete));
            }
        }
        for (exposure, sizes, hash) in lists {
            let (mut listed, mut fields) = (listed(&ranges, &exposure), Vec::new());
            listed.iter().for_each(|one| one.lasting_fields().append_to(&mut fields));
            let mut hasher = PartHasher::default();
            hasher.add(listed.len() as u64, &fields);
            listed.sort_by_key(|one| one.size);
            assert_eq!((Vec::from_iter(listed.iter().map(|one| one.size)), hasher.part()), (sizes, hash));
        }
    }
}

#[test]
fn each_version_is_listed_once_though_versions_go_between_the_pages() {
    let mut ranges = Ranges::with_bucket(true);
    ranges.split("m");
    let keys =
        (0..3000).map(|n| format!("a{n}")).chain((0..5000).map(|_| "b".into())).chain(["z".into()]);
    let mut live: Vec<_> = keys.map(|key| (put(&mut ranges, &key, 1), key)).collect();
    let mut expected: Vec<_> = live.iter().map(|(id, key)| (key.clone(), id.to_string())).collect();
    put(&mut ranges, "c", 2);
    let before = counts(&ranges, &job(1));

    let (mut listed, mut next) = (Vec::new(), Some(Span::of_tenant(bucket().tenant).start));
    while let Some(from) = next {
        let query = Query::Exposed((bucket().tenant, job(1), from, Clock::default()));
        let page: ExposedPage = answer(ranges.read(query)).unwrap();
        listed.extend(page.versions.into_iter().map(|one| (one.key, one.version_id)));
        next = page.next.map(Position);
        let mut nth = 0;
        for (id, key) in live.extract_if(.., |_| {
            nth += 1;
            nth % 3 == 0
        }) {
            let commit = Commit { exposure: Some(job(1)), ..Commit::default() };
            let delete =
                ObjectChange::Delete { version: Some(id), bypass_governance: false, commit };
            apply_fast(&mut ranges, Command::Object(bucket().object(key), delete));
        }
    }
    listed.sort();
    expected.sort();
    assert!(listed == expected, "{} listed, of {}", listed.len(), expected.len());
    let after = counts(&ranges, &job(1));
    assert_eq!((after.exposed_versions, after.exposed_digest), (Some(8001), before.exposed_digest));

    // The next job does not list what went before it, and its rows can go.
    assert_eq!(counts(&ranges, &job(2)).exposed_versions, Some(live.len() as u64));
    for (span, rows) in &mut ranges.all {
        assert!(exposed::outdated(rows, span, JobId(1)).0.is_empty());
        while exposed::next_tenant(rows, span).is_some() {
            let (keys, _) = exposed::outdated(rows, span, JobId(2));
            keys.iter().for_each(|key| exposed::forget(rows, key, JobId(2)));
        }
    }
    assert_eq!(counts(&ranges, &job(1)).exposed_versions, Some(live.len() as u64));
}

#[test]
fn a_version_that_is_exposed_only_through_an_uncertain_key_is_not_certain() {
    let mut ranges = Ranges::with_bucket(true);
    put(&mut ranges, "a", 1);
    put(&mut ranges, "b", 2);
    let exposure = Exposure { through: KeyVersion(2), uncertain: [KeyVersion(1)].into(), ..job(1) };
    let ((span, rows), tenant) = (&ranges.all[0], bucket().tenant);
    let list = Query::Exposed((tenant, exposure, Span::of_tenant(tenant).start, Clock::default()));
    let page: ExposedPage = answer(query(rows, span, list)).unwrap();
    assert_eq!(Vec::from_iter(page.versions.iter().map(|one| one.certain)), [false, true]);
}
