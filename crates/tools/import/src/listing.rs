//! Reads listings of versions, a key at a time.

use std::cmp::Reverse;
use std::future::ready;
use std::pin::pin;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry, Error, Marker};

use crate::bucket::Bucket;
use crate::history::id_of;
use crate::retry::Failure::{Source, Target};

/// How many longer keys a store may list before the one that is the prefix itself.
const MOST_KEYS_BEFORE: usize = 900;

#[derive(Clone, Copy)]
pub(crate) enum Store {
    Source,
    Keyfall,
}

/// One store's versions of each key under `prefix`, oldest first.
pub(crate) fn keys(
    bucket: &Bucket,
    store: Store,
    prefix: &str,
) -> impl Stream<Item = Result<Vec<Entry>>> {
    as_listed(bucket, store, prefix).and_then(move |(versions, may_be_cut)| async move {
        let alone = match store {
            Store::Source if may_be_cut && bucket.is_versioned => {
                of_key_in_source(bucket, &versions[0].key).await?
            }
            _ => None,
        };
        Ok(alone.filter(|it| it.len() >= versions.len()).unwrap_or(versions))
    })
}

/// With each key, whether the end of a page may have cost it versions.
fn as_listed(
    bucket: &Bucket,
    store: Store,
    prefix: &str,
) -> impl Stream<Item = Result<(Vec<Entry>, bool)>> {
    let (import, name) = (&*bucket.import, &*bucket.name);
    let next_page = move |state: Option<(Option<Marker>, Vec<Entry>)>| async move {
        let Some((from, mut entries)) = state else { return anyhow::Ok(None) };
        let (source, from) = (&import.source, from.as_ref());
        let list = |target: Client| async move {
            match store {
                Store::Keyfall => target.versions_page(name, prefix, from).await.map_err(Target),
                Store::Source if bucket.is_versioned => {
                    source.versions_page(name, prefix, from).await.map_err(Source)
                }
                Store::Source => source.list_page(name, prefix, from).await.map_err(Source),
            }
        };
        let page = import.patiently(list).await.context("cannot list the versions")?;
        entries.extend(interleaved(page.entries));
        let of_keys = entries.chunk_by(|a, b| a.key == b.key);
        let mut keys: Vec<_> = of_keys.map(<[Entry]>::to_vec).collect();
        // SeaweedFS fills a page folder by folder and then sorts it, so any key may be the one cut short.
        let names = || entries.iter().map(|it| &it.key);
        let filled_last = names().max_by(|a, b| a.split('/').cmp(b.split('/')));
        let edges = [
            names().next().filter(|_| from.is_some()),
            filled_last.filter(|_| page.next.is_some()),
        ];
        // The last key may go on in the next page.
        let state = page.next.map(|next| (Some(next), keys.pop().unwrap_or_default()));
        let finish = |mut versions: Vec<Entry>| {
            versions.reverse();
            if matches!(store, Store::Source) {
                place_null_version(&mut versions);
            }
            let may_be_cut = edges.contains(&Some(&versions[0].key));
            Ok((versions, may_be_cut))
        };
        Ok(Some((stream::iter(Vec::from_iter(keys.into_iter().map(finish))), state)))
    };
    stream::try_unfold(Some((None, Vec::new())), next_page).try_flatten()
}

/// The source's versions of one key, oldest first.
pub(crate) async fn of_key_in_source(bucket: &Bucket, key: &str) -> Result<Option<Vec<Entry>>> {
    let near = as_listed(bucket, Store::Source, key).map_ok(|it| it.0).take(MOST_KEYS_BEFORE);
    pin!(near.try_filter(|versions| ready(versions[0].key == key))).try_next().await
}

/// SeaweedFS lists it as the oldest, even if it was written while versioning was suspended.
fn place_null_version(versions: &mut [Entry]) {
    let Some(at) = versions.iter().position(|it| id_of(it) == "null") else { return };
    let (null, after) = (&versions[at], &versions[at + 1..]);
    let is_latest = null.is_latest && !after.iter().any(|it| it.is_latest);
    let is_older = |it: &&Entry| is_latest || !it.is_latest && it.modified_ms < null.modified_ms;
    let older = after.iter().take_while(is_older).count();
    versions[at..=at + older].rotate_left(1);
}

fn place(entry: &Entry) -> (&str, bool, Reverse<i64>) {
    (&entry.key, !entry.is_latest, Reverse(entry.modified_ms))
}

/// Some stores list a page's objects and its delete markers apart, each in their order.
fn interleaved(entries: Vec<Entry>) -> Vec<Entry> {
    let kinds = entries.chunk_by(|a, b| a.delete_marker == b.delete_marker).count();
    if kinds != 2 {
        return entries;
    }
    let first_kind = entries[0].delete_marker;
    let (first, second): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|it| it.delete_marker == first_kind);
    let (mut first, mut second) = (first.into_iter().peekable(), second.into_iter().peekable());
    let next = || {
        let goes_first =
            |entry: &Entry| second.peek().is_none_or(|other| place(entry) <= place(other));
        first.next_if(goes_first).or_else(|| second.next())
    };
    std::iter::from_fn(next).collect()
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
        let most = (expected + 1 + versions.len()).min(1000);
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
    fn a_null_version_that_is_listed_as_the_oldest_takes_its_place() {
        for (second, is_latest, place) in
            [(1, false, 0), (3, false, 1), (9, false, 1), (4, true, 2)]
        {
            let null = Entry { is_latest, ..version("null", second) };
            let last = Entry { is_latest: !is_latest, ..version("b", 4) };
            let mut right = vec![version("a", 2), last];
            let mut listed = [vec![null.clone()], right.clone()].concat();
            right.insert(place, null);
            place_null_version(&mut listed);
            assert_eq!(listed, right);
        }
    }

    #[test]
    fn markers_that_are_listed_apart_take_their_places_again() {
        let entry = |key: &str, second, is_latest, delete_marker| Entry {
            key: key.into(),
            is_latest,
            delete_marker,
            ..version("id", second)
        };
        let right = vec![
            entry("a", 3, true, true),
            entry("a", 3, false, false),
            entry("a", 2, false, true),
            entry("a", 1, false, false),
            entry("b", 1, true, false),
            entry("b", 2, false, false),
        ];
        for markers_first in [false, true] {
            let mut apart = right.clone();
            apart.sort_by_key(|entry| entry.delete_marker != markers_first);
            assert_eq!(interleaved(apart), right);
        }
    }
}
