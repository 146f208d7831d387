//! Advises the operator to delete versions in Keyfall and copy them again, but only if all can return.
//!
//! A history grows only at its end, so a version returns only if every later one leaves with it.

use jiff::Timestamp;
use keyfall_s3_client::{Client, Entry};

use crate::bucket::Bucket;
use crate::description::Description;
use crate::history::{is_same, to_append_without};
use crate::listing::{self, Store};
use crate::retry::Failure::{self, Target};
use crate::verify;

const COPY_AGAIN: &str = "to copy it again, delete it here and give `--undelete`";
const IN_THE_WAY: &str = "an older version of its key differs; to copy that again, delete it here \
                          too, before the run with `--undelete`";

/// A difference that a new copy would mend.
#[derive(Clone, Copy)]
pub(crate) struct Flaw {
    pub what: &'static str,
    /// For `--without`.
    pub dispensable: Option<&'static str>,
}

/// What Keyfall's versions of a key can do from the first flawed one on.
enum Tail {
    /// The places of these in the source.
    Returns(Vec<usize>),
    Stays(&'static str),
}

/// Names each flaw. `flaws` has one entry for each of the source's `versions`.
pub(crate) async fn advise(
    bucket: &Bucket,
    versions: &[Entry],
    flaws: &[Option<Flaw>],
) -> anyhow::Result<()> {
    let flawed =
        Vec::from_iter(versions.iter().zip(flaws).filter_map(|(it, has)| has.and(Some(it))));
    let Some(first) = flawed.first() else { return Ok(()) };
    let tail = tail(bucket, versions, &flawed).await;
    let tail = bucket.note(Some(first), tail)?.unwrap_or(Tail::Stays("a new copy may fail"));
    for (nth, (version, flaw)) in versions.iter().zip(flaws).enumerate() {
        let leaves = matches!(&tail, Tail::Returns(all) if all.contains(&nth));
        let line = match (flaw, &tail) {
            (None, _) if leaves => IN_THE_WAY.into(),
            (None, _) => continue,
            (Some(Flaw { what, dispensable }), tail) => {
                let advice = match tail {
                    Tail::Returns(_) => COPY_AGAIN.into(),
                    Tail::Stays(why) => format!("keep it, since {why}"),
                };
                let or = dispensable.map(|it| format!(". To accept it, give `--without {it}`"));
                format!("{what}; {advice}{}", or.unwrap_or_default())
            }
        };
        let allowed = if leaves { bucket.allow_delete(version).await } else { Ok(()) };
        bucket.note::<()>(Some(version), allowed.and(Err(Failure::not_carried(line))))?;
    }
    Ok(())
}

async fn tail(bucket: &Bucket, versions: &[Entry], flawed: &[&Entry]) -> Result<Tail, Failure> {
    if !bucket.gate.is_closed {
        return Ok(Tail::Stays("in an open bucket a client's version can keep a new copy out"));
    }
    let list = |target: Client| async move {
        listing::of_key(&target, &bucket.name, &versions[0].key, versions.len())
            .await
            .map_err(Target)
    };
    let held = bucket.import.patiently(list).await?;
    let is_flawed = |it: &Entry| flawed.iter().any(|other| is_same(it, other));
    let first = held.iter().position(is_flawed).unwrap_or(held.len());
    let Some(appended) = to_append_without(versions, &held, first) else {
        return Ok(Tail::Stays("another version that Keyfall has would keep a new copy out"));
    };
    for version in held[first..].iter().filter(|it| !it.delete_marker) {
        let read = |target: Client| async move {
            Description::read(bucket.target(&target), version).await.map_err(Target)
        };
        if bucket.import.patiently(read).await?.is_locked(Timestamp::now()) {
            return Ok(Tail::Stays("a lock on it or on a later version keeps a new copy out"));
        }
    }
    // One that fails would hold back all later ones.
    for version in appended.iter().map(|nth| &versions[*nth]).filter(|it| !it.delete_marker) {
        verify::read(bucket, Store::Source, version).await?;
    }
    let leaves = |nth: &usize| held[first..].iter().any(|it| is_same(it, &versions[*nth]));
    Ok(Tail::Returns(appended.into_iter().filter(leaves).collect()))
}
