//! Decides what becomes of each of a key's versions. Histories are oldest first.

use std::collections::BTreeMap;

use keyfall_s3_client::Entry;

use crate::listing::has_no_place;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    Present,
    Appended,
    /// Keyfall has a later version, and a history grows only at its end.
    TooLate,
}

pub(crate) fn id_of(version: &Entry) -> &str {
    version.version_id.as_deref().unwrap_or("null")
}

pub(crate) fn etag_of(version: &Entry) -> &str {
    if version.delete_marker { "" } else { version.etag.trim_matches('"') }
}

/// The id `null` passes to whatever overwrites its version, so its date counts too, in the whole
/// seconds that Keyfall lists. Another version's does not: some stores change it along with a hold.
pub(crate) fn is_same(a: &Entry, b: &Entry) -> bool {
    let date = |it: &Entry| (id_of(it) == "null").then_some(it.modified_ms / 1000);
    let facts = |it: &Entry| (date(it), it.size, it.delete_marker);
    (id_of(a), etag_of(a), facts(a)) == (id_of(b), etag_of(b), facts(b))
}

/// One for each of `source`.
pub(crate) fn fates(source: &[Entry], target: &[Entry], is_closed: bool) -> Vec<Fate> {
    let is_present = finder(target);
    let is_present = |version: &Entry| is_present(version).is_some();
    let mut first_new = source.iter().rposition(is_present).map_or(0, |last| last + 1);
    // The source has deleted it since, or a client has written it to Keyfall.
    let unknown = target.last().filter(|latest| !source.iter().any(|it| is_same(it, latest)));
    if let Some(latest) = unknown {
        let earlier =
            source[first_new..].iter().take_while(|it| it.modified_ms < latest.modified_ms);
        first_new = match earlier.count() {
            // They can all come once the operator has deleted it, unless a later one has come first.
            1.. if is_closed => source.len(),
            count => first_new + count,
        };
    }
    let fate = |(nth, version)| match nth >= first_new {
        true => Fate::Appended,
        false if is_present(version) => Fate::Present,
        false => Fate::TooLate,
    };
    source.iter().enumerate().map(fate).collect()
}

/// The places in `source` of what a closed bucket would get, once `target` has lost its versions from
/// `first` on. `None` unless those would all be among them.
pub(crate) fn to_append_without(
    source: &[Entry],
    target: &[Entry],
    first: usize,
) -> Option<Vec<usize>> {
    let (fates, place) = (fates(source, &target[..first], true), finder(source));
    let is_appended = |nth: usize| fates[nth] == Fate::Appended;
    let all_return = target[first..].iter().all(|it| place(it).is_some_and(is_appended));
    all_return.then(|| (0..source.len()).filter(|nth| is_appended(*nth)).collect())
}

/// Gives a version's place in `history`.
fn finder(history: &[Entry]) -> impl Fn(&Entry) -> Option<usize> {
    let by_id: BTreeMap<_, _> =
        history.iter().enumerate().map(|(at, it)| (id_of(it), at)).collect();
    move |version| by_id.get(id_of(version)).copied().filter(|at| is_same(&history[*at], version))
}

/// The places in `source` of the versions that must leave `target` and come again, for it to get the
/// source's order. With `fills_gaps`, also of those that are in the way of an older one that it lacks.
pub(crate) fn misplaced(source: &[Entry], target: &[Entry], fills_gaps: bool) -> Vec<usize> {
    let held = Vec::from_iter(target.iter().filter_map(finder(source)));
    let Some(&newest) = held.iter().max() else { return held };
    let mut wanted = if fills_gaps { Vec::from_iter(0..=newest) } else { held.clone() };
    wanted.sort_unstable();
    // Such a version has its place if it is current in both stores, or in neither.
    let is_loose = |at: usize| {
        has_no_place(&source[at]) && held.contains(&at) && at != newest && held.last() != Some(&at)
    };
    let [wanted, fixed] = [&wanted, &held].map(|all| all.iter().filter(|at| !is_loose(**at)));
    let first_wrong = fixed.zip(wanted).find(|(held, wanted)| held != wanted);
    held.iter().copied().skip_while(|at| first_wrong.is_none_or(|(wrong, _)| at != wrong)).collect()
}

#[cfg(test)]
pub(crate) mod tests {
    use super::Fate::*;
    use super::*;

    pub fn version(id: &str, second: i64) -> Entry {
        let (key, etag, size, is_latest, delete_marker) = Default::default();
        Entry {
            key,
            version_id: Some(id.into()),
            etag,
            size,
            modified_ms: second * 1000,
            is_latest,
            delete_marker,
        }
    }

    #[test]
    fn only_what_is_newer_than_all_of_keyfalls_versions_is_appended() {
        let source = [version("a", 1), version("b", 3), version("null", 5)];
        let fates = |source: &[Entry], target: &[Entry]| fates(source, target, false);
        assert_eq!(fates(&source, &[]), [Appended; 3]);
        assert_eq!(fates(&source, &source), [Present; 3]);
        assert_eq!(fates(&source, &source[1..2]), [TooLate, Present, Appended]);
        assert_eq!(
            fates(&source, &[version("a", 1), version("null", 2)]),
            [Present, Appended, Appended]
        );
        assert_eq!(
            fates(&source, &[version("a", 1), version("own", 9)]),
            [Present, TooLate, TooLate]
        );
    }

    #[test]
    fn in_a_closed_bucket_nothing_overtakes_a_version_that_is_held_back() {
        let (source, target) = ([version("a", 1), version("b", 3)], [version("gone", 2)]);
        assert_eq!(fates(&source, &target, false), [TooLate, Appended]);
        assert_eq!(fates(&source, &target, true), [TooLate, TooLate]);
    }

    #[test]
    fn versions_return_only_if_no_later_one_stays_and_the_source_has_them_all() {
        let [a, b, c] = [version("a", 1), version("b", 2), version("c", 3)];
        let source = [a.clone(), b.clone(), c.clone()];
        assert_eq!(to_append_without(&source, &[a.clone(), c.clone()], 1), Some(vec![1, 2]));
        assert_eq!(to_append_without(&source, &[a.clone(), c, b.clone()], 2), None);
        assert_eq!(to_append_without(&source, &[a, b, version("own", 9)], 1), None);
    }

    #[test]
    fn versions_are_misplaced_from_the_first_that_is_out_of_order() {
        let null = Entry { is_latest: true, ..version("null", 0) };
        let source = [version("a", 1), null, version("b", 2), version("c", 3)];
        let of = |places: &[usize], fills_gaps| {
            let target = Vec::from_iter(places.iter().map(|at| source[*at].clone()));
            misplaced(&source, &target, fills_gaps)
        };
        assert_eq!(of(&[0, 1, 3, 2], false), [3, 2]);
        assert_eq!(of(&[0, 2, 1], false), [2, 1]);
        assert_eq!(of(&[0, 1, 3], true), [3]);
        for (places, fills_gaps) in [([0, 1, 3], false), ([0, 1, 2], true), ([1, 0, 2], true)] {
            assert!(of(&places, fills_gaps).is_empty());
        }
    }
}
