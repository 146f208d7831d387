//! Decides what becomes of each of a key's versions. Histories are oldest first.

use std::collections::BTreeMap;

use keyfall_s3_client::Entry;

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
pub(crate) fn fates(source: &[Entry], target: &[Entry]) -> Vec<Fate> {
    let by_id: BTreeMap<_, _> = target.iter().map(|version| (id_of(version), version)).collect();
    let is_present =
        |version: &Entry| by_id.get(id_of(version)).is_some_and(|it| is_same(it, version));
    let mut first_new = source.iter().rposition(is_present).map_or(0, |last| last + 1);
    // The source has deleted it since, or a client has written it to Keyfall.
    let unknown = target.last().filter(|latest| !source.iter().any(|it| is_same(it, latest)));
    if let Some(latest) = unknown {
        first_new +=
            source[first_new..].iter().take_while(|it| it.modified_ms < latest.modified_ms).count();
    }
    let fate = |(nth, version)| match nth >= first_new {
        true => Fate::Appended,
        false if is_present(version) => Fate::Present,
        false => Fate::TooLate,
    };
    source.iter().enumerate().map(fate).collect()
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
}
