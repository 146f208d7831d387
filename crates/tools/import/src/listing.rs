//! Reads listings of versions, a key at a time.

use std::future::ready;
use std::pin::pin;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry, Error, Marker};

use crate::bucket::Bucket;
use crate::history::id_of;
use crate::retry::Failure::{self, Source, Target};

/// How many longer keys a store may list before the one that is the prefix itself.
const MOST_KEYS_BEFORE: usize = 900;
const PAGE: usize = 1000;

#[derive(Clone, Copy)]
pub(crate) enum Store {
    Source,
    Keyfall,
}

impl Store {
    pub fn blame(self, error: Error) -> Failure {
        match self {
            Self::Source => Source(error),
            Self::Keyfall => Target(error),
        }
    }
}

/// One key's versions as a listing gave them, oldest first.
struct Listed {
    versions: Vec<Entry>,
    /// The end of a page may have cost it versions.
    may_be_cut: bool,
    /// Its page may have had the objects and the delete markers apart, as some stores' pages do.
    may_be_apart: bool,
}

/// One store's versions of each key under `prefix`, oldest first.
pub(crate) fn keys(
    bucket: &Bucket,
    store: Store,
    prefix: &str,
) -> impl Stream<Item = Result<Vec<Entry>>> {
    as_listed(bucket, store, prefix, PAGE).and_then(move |listed| async move {
        if matches!(store, Store::Keyfall) || !bucket.is_versioned {
            return Ok(listed.versions);
        }
        let alone = match listed.may_be_cut {
            true => alone(bucket, &listed.versions[0].key, PAGE).await?,
            false => None,
        };
        in_order(bucket, listed.or_longer(alone)).await
    })
}

fn as_listed(
    bucket: &Bucket,
    store: Store,
    prefix: &str,
    most: usize,
) -> impl Stream<Item = Result<Listed>> {
    let (import, name) = (&*bucket.import, &*bucket.name);
    let next_page = move |state: Option<(Option<Marker>, Option<Listed>)>| async move {
        let Some((from, begun)) = state else { return anyhow::Ok(None) };
        let (source, from) = (&import.source, from.as_ref());
        let list = |target: Client| async move {
            let page = match store {
                Store::Keyfall => target.some_versions(name, prefix, from, most).await,
                Store::Source if bucket.is_versioned => {
                    source.some_versions(name, prefix, from, most).await
                }
                Store::Source => source.list_page(name, prefix, from).await,
            };
            page.map_err(|error| store.blame(error))
        };
        let mut page = import.patiently(list).await.context("cannot list the versions")?;
        let is_apart =
            page.entries.chunk_by(|a, b| a.delete_marker == b.delete_marker).count() == 2;
        if is_apart {
            page.entries.sort_by(|a, b| a.key.cmp(&b.key));
        }
        let (mut entries, was_apart) =
            begun.map(|it| (it.versions, it.may_be_apart)).unwrap_or_default();
        entries.reverse();
        entries.extend(page.entries);
        // SeaweedFS fills a page folder by folder and then sorts it, so any key may be the one cut short.
        let names = || entries.iter().map(|it| &it.key);
        let filled_last = names().max_by(|a, b| a.split('/').cmp(b.split('/')));
        let edges = [
            names().next().filter(|_| from.is_some()),
            filled_last.filter(|_| page.next.is_some()),
        ];
        let of_key = |(nth, newest_first): (_, &[Entry])| Listed {
            versions: newest_first.iter().rev().cloned().collect(),
            may_be_cut: edges.contains(&Some(&newest_first[0].key)),
            may_be_apart: is_apart || was_apart && nth == 0,
        };
        let mut keys =
            Vec::from_iter(entries.chunk_by(|a, b| a.key == b.key).enumerate().map(of_key));
        // The last key may go on in the next page.
        let state = page.next.map(|next| (Some(next), keys.pop()));
        Ok(Some((stream::iter(keys).map(Ok), state)))
    };
    stream::try_unfold(Some((None, None)), next_page).try_flatten()
}

impl Listed {
    fn or_longer(self, again: Option<Self>) -> Self {
        again.filter(|it| it.versions.len() >= self.versions.len()).unwrap_or(self)
    }
}

/// The source's versions of one key, oldest first.
pub(crate) async fn of_key_in_source(bucket: &Bucket, key: &str) -> Result<Option<Vec<Entry>>> {
    let Some(listed) = alone(bucket, key, PAGE).await? else { return Ok(None) };
    in_order(bucket, listed).await.map(Some)
}

async fn alone(bucket: &Bucket, key: &str, page: usize) -> Result<Option<Listed>> {
    let near = as_listed(bucket, Store::Source, key, page).take(MOST_KEYS_BEFORE);
    pin!(near.try_filter(|it| ready(it.versions[0].key == key))).try_next().await
}

/// Dates cannot tell where markers that were listed apart belong, since the source's clock may have
/// gone back. Pages of one entry can.
async fn in_order(bucket: &Bucket, mut listed: Listed) -> Result<Vec<Entry>> {
    if listed.may_be_apart && !place_markers(&mut listed.versions) {
        let singly = alone(bucket, &listed.versions[0].key, 1).await?;
        listed = listed.or_longer(singly);
    }
    place_null_version(&mut listed.versions);
    Ok(listed.versions)
}

/// Returns false, and changes nothing, if the markers could have more than one place.
fn place_markers(versions: &mut [Entry]) -> bool {
    let markers = Vec::from_iter((0..versions.len()).filter(|at| versions[*at].delete_marker));
    if let [only] = markers[..]
        && versions[only].is_latest
    {
        versions[only..].rotate_left(1);
        return true;
    }
    markers.is_empty() || markers.len() == versions.len()
}

/// Whether the listing does not tell this version's place. SeaweedFS lists a null version as the
/// oldest and calls it the latest, whenever it was written.
pub(crate) fn has_no_place(version: &Entry) -> bool {
    id_of(version) == "null" && version.is_latest
}

/// One that has no place goes by its date, and by the other versions' flags within one second.
fn place_null_version(versions: &mut [Entry]) {
    let Some(at) = versions.iter().position(has_no_place) else { return };
    let (null, after) = (&versions[at], &versions[at + 1..]);
    let wins_ties = !after.iter().any(|it| it.is_latest);
    let is_older = |it: &&Entry| it.modified_ms < null.modified_ms + i64::from(wins_ties);
    let older = after.iter().take_while(is_older).count();
    versions[at..=at + older].rotate_left(1);
}

/// Keyfall's versions of one key, oldest first. There are probably no more than `expected`.
pub(crate) async fn of_key(
    target: &Client,
    bucket: &str,
    key: &str,
    expected: usize,
) -> Result<Vec<Entry>, Error> {
    let (mut versions, mut from) = (Vec::new(), None);
    loop {
        let most = (expected + 1 + versions.len()).min(PAGE);
        let page = target.some_versions(bucket, key, from.as_ref(), most).await?;
        from = page.next.filter(|_| page.entries.iter().all(|entry| entry.key == key));
        versions.extend(page.entries.into_iter().filter(|entry| entry.key == key));
        if from.is_none() {
            versions.reverse();
            return Ok(versions);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::tests::version;

    #[test]
    fn a_null_version_goes_by_its_date_only_if_the_listing_gives_it_no_place() {
        for (second, flags, place) in [
            (1, [true, true], 0),
            (3, [true, true], 1),
            (9, [true, true], 2),
            (4, [true, true], 1),
            (4, [true, false], 2),
            (3, [true, false], 1),
            (3, [false, true], 0),
        ] {
            let null = Entry { is_latest: flags[0], ..version("null", second) };
            let last = Entry { is_latest: flags[1], ..version("b", 4) };
            let mut right = vec![version("a", 2), last];
            let mut listed = [vec![null.clone()], right.clone()].concat();
            right.insert(place, null);
            place_null_version(&mut listed);
            assert_eq!(listed, right);
        }
    }

    #[test]
    fn only_a_sole_marker_that_is_the_latest_has_a_sure_place() {
        let marker = |is_latest| Entry { is_latest, delete_marker: true, ..version("m", 1) };
        let mut apart = [marker(true), version("a", 2), version("b", 3)];
        assert!(place_markers(&mut apart));
        assert_eq!(apart, [version("a", 2), version("b", 3), marker(true)]);
        assert!(!place_markers(&mut [marker(false), version("a", 2)]));
        assert!(!place_markers(&mut [marker(false), marker(true), version("a", 2)]));
    }
}
