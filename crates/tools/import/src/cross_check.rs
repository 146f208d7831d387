//! Looks for what the copy's listing left out, since real stores' listings do leave things out.
//!
//! It walks the source in other ways, and then Keyfall. It deletes nothing that only Keyfall has,
//! since a client may have written it.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry, Listed, Marker, Method, Request};

use crate::bucket::Bucket;
use crate::gate::Gate;
use crate::history::id_of;
use crate::listing::{self, Store};
use crate::retry::Failure::{self, Source, Target};
use crate::retry::is_bare_404;
use crate::{Import, current, key};

pub(crate) const ONLY_IN_KEYFALL: &str =
    "only Keyfall has it; if the source has deleted it, delete it here too";
const MAY_BE_CLIENTS: &str =
    "the source lacks it, and a client may have made it, since the bucket is open";
const UNLISTED: &str = "the source serves it but leaves it out of a listing, so it is neither \
                        copied nor compared; the source may hide others too";

/// `of_source` is sorted.
pub(crate) async fn buckets(import: &Import, of_source: &[String]) -> Result<()> {
    let list = |target: Client| async move { target.bucket_names().await.map_err(Target) };
    let held = import.patiently(list).await.context("cannot list the buckets")?;
    for name in held.iter().filter(|name| of_source.binary_search(name).is_err()) {
        let request = || Request::new(Method::GET, name, "").query("max-keys", "1");
        let is_served = import.patiently(|_| is_served(&import.source, request())).await;
        let outcome = match is_served {
            Ok(false) => allow_emptying(import, name).await.and_then(gone),
            is_served => is_served.and(Err(Failure::not_carried(UNLISTED))),
        };
        import.note((name, None), outcome)?;
    }
    Ok(())
}

/// Lets the operator delete each version of a bucket that the source lacks, if it is importing.
async fn allow_emptying(import: &Import, name: &str) -> Result<Gate, Failure> {
    let gate = import.patiently(|target| Gate::of(target, name)).await?;
    if !gate.is_closed {
        return Ok(gate);
    }
    let mut from = None;
    loop {
        let marker = from.as_ref();
        let list = |target: Client| async move {
            target.versions_page(name, "", marker).await.map_err(Target)
        };
        let page = import.patiently(list).await?;
        let allow = |version| async move { gate.allow_delete(import, name, &version).await };
        stream::iter(page.entries)
            .map(Ok)
            .try_for_each_concurrent(import.options.parallel, allow)
            .await?;
        from = page.next;
        if from.is_none() {
            return Ok(gate);
        }
    }
}

pub(crate) async fn versions(bucket: &Arc<Bucket>) -> Result<()> {
    if bucket.is_versioned {
        walk_source(bucket, Listed::Versions, Some("/")).await?;
        walk_source(bucket, Listed::Objects, None).await?;
    } else {
        walk_source(bucket, Listed::Objects, Some("/")).await?;
    }
    if bucket.import.options.verifies || !bucket.was_empty {
        let held = listing::keys(bucket, Store::Keyfall, "");
        let check = |versions| check_key(bucket, Store::Keyfall, versions);
        held.try_for_each_concurrent(bucket.import.options.parallel, check).await?;
    }
    Ok(())
}

/// With a delimiter, it goes from folder to folder.
async fn walk_source(bucket: &Arc<Bucket>, listed: Listed, delimiter: Option<&str>) -> Result<()> {
    let (import, parallel) = (&*bucket.import, bucket.import.options.parallel);
    let read = |(prefix, from): (String, Option<Marker>)| async move {
        let list = |_| async {
            let page = import.source.page(&bucket.name, listed, &prefix, delimiter, from.as_ref());
            page.await.map_err(Source)
        };
        let page = import.patiently(list).await;
        page.with_context(|| format!("cannot list {prefix:?}")).map(|page| (prefix, page))
    };
    let (mut waiting, mut reading) = (vec![(String::new(), None)], FuturesUnordered::new());
    loop {
        // A page that is left unread while others are checked would run out of time.
        reading.extend(waiting.drain(waiting.len().saturating_sub(parallel)..).map(read));
        if reading.is_empty() {
            return Ok(());
        }
        let mut unseen = Vec::new();
        while let Some((prefix, page)) = reading.try_next().await? {
            waiting.extend(page.next.map(|next| (prefix.clone(), Some(next))));
            let below = page.folders.into_iter().filter(|it| it.len() > prefix.len());
            waiting.extend(below.map(|folder| (folder, None)));
            unseen.extend(page.entries.into_iter().filter(|it| !bucket.seen.has(it)));
        }
        unseen.sort_by(|a, b| a.key.cmp(&b.key));
        let keys: Vec<_> = unseen.chunk_by(|a, b| a.key == b.key).map(<[Entry]>::to_vec).collect();
        let check = |versions| check_key(bucket, Store::Source, versions);
        stream::iter(keys).map(Ok).try_for_each_concurrent(parallel, check).await?;
    }
}

/// Accounts for each of one key's `versions`, which `store` has listed.
async fn check_key(bucket: &Arc<Bucket>, store: Store, mut versions: Vec<Entry>) -> Result<()> {
    versions.retain(|it| !bucket.seen.has(it));
    let Some(first) = versions.first() else { return Ok(()) };
    if let Some(history) = listing::of_key_in_source(bucket, &first.key).await? {
        key::import(bucket.clone(), history).await?;
    }
    versions.retain(|it| !bucket.seen.has(it));
    let (import, source) = (&bucket.import, bucket.source());
    for version in &versions {
        let ask = |_| is_served(source.store, source.request(Method::GET, version));
        let is_served = match (bucket.is_versioned, &version.version_id) {
            (true, None) => serves_unseen_object(bucket, version).await,
            (false, _) if id_of(version) != "null" => Ok(false),
            _ => import.patiently(ask).await,
        };
        // Otherwise the source has deleted it since it was listed.
        if !matches!((store, &is_served), (Store::Source, Ok(false))) {
            bucket.seen.add(std::slice::from_ref(version));
            let outcome = match is_served {
                Ok(false) => bucket.allow_delete(version).await.and(gone(bucket.gate)),
                is_served => is_served.and(Err(Failure::not_carried(UNLISTED))),
            };
            bucket.note(Some(version), outcome)?;
        }
    }
    Ok(())
}

/// For an entry of a listing of objects, which in SeaweedFS can outlast its version.
async fn serves_unseen_object(bucket: &Bucket, listed: &Entry) -> Result<bool, Failure> {
    let served = current::head(bucket, &listed.key, None).await?;
    Ok(served.is_some_and(|it| !bucket.seen.has(&Entry { etag: it.meta().etag, ..listed.clone() })))
}

fn gone(gate: Gate) -> Result<(), Failure> {
    Err(Failure::not_carried(if gate.is_closed { ONLY_IN_KEYFALL } else { MAY_BE_CLIENTS }))
}

/// It takes a GET, since the answer to a HEAD has no error code.
async fn is_served(source: &Client, get: Request) -> Result<bool, Failure> {
    let Err(error) = source.download(get).await else { return Ok(true) };
    match (error.status(), error.code()) {
        _ if is_bare_404(&error) => Err(Source(error)),
        // The second is for an id that the source could never have given.
        (Some(404), _) | (Some(400), "InvalidArgument") => Ok(false),
        // It is a delete marker.
        (Some(405), _) => Ok(true),
        _ => Err(Source(error)),
    }
}
