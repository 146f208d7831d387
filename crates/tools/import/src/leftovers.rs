//! Names what only Keyfall has. It deletes nothing, since a client of Keyfall may have written it.

use std::collections::BTreeSet;
use std::pin::{Pin, pin};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry};

use crate::bucket::Bucket;
use crate::history::id_of;
use crate::listing::{self, Store};
use crate::retry::Failure;
use crate::{Import, bucket_names};

fn only_in_keyfall() -> Result<(), Failure> {
    Err(Failure::not_carried(
        "only Keyfall has it; if the source has deleted it, delete it here too",
    ))
}

/// `of_source` is sorted.
pub(crate) async fn name_buckets(import: &Import, of_source: &[String]) -> Result<()> {
    let list = |target: Client| async move { bucket_names(&target).await.map_err(Failure::Target) };
    let held = import.patiently(list).await.context("cannot list the buckets")?;
    for name in held.iter().filter(|name| of_source.binary_search(name).is_err()) {
        import.note((name, None), only_in_keyfall())?;
    }
    Ok(())
}

/// Walks both listings side by side, so it needs little memory.
pub(crate) async fn name_versions(bucket: &Bucket) -> Result<()> {
    let list = |store| listing::keys(bucket, store, "").boxed();
    let listings = (list(Store::Keyfall), list(Store::Source).peekable());
    let unmatched = stream::try_unfold(listings, |(mut held, mut source)| async move {
        let Some(mut versions) = held.try_next().await? else { return anyhow::Ok(None) };
        let key = versions[0].key.clone();
        let is_past = |next: &Result<Vec<Entry>>| next.as_ref().is_ok_and(|it| it[0].key > key);
        while let Some(wanted) = Pin::new(&mut source).next_if(|next| !is_past(next)).await {
            remove_matches(&mut versions, &wanted?);
        }
        Ok(Some((versions, (held, source))))
    });
    unmatched.try_for_each_concurrent(bucket.import.parallel, |it| name_if_gone(bucket, it)).await
}

/// Asks the source for this one key, since some stores list keys in another order.
async fn name_if_gone(bucket: &Bucket, mut versions: Vec<Entry>) -> Result<()> {
    let Some(key) = versions.first().map(|it| it.key.clone()) else { return Ok(()) };
    let wanted = pin!(listing::keys(bucket, Store::Source, &key)).try_next().await?;
    remove_matches(&mut versions, &wanted.unwrap_or_default());
    for version in &versions {
        bucket.import.note((&bucket.name, Some(version)), only_in_keyfall())?;
    }
    Ok(())
}

fn remove_matches(held: &mut Vec<Entry>, wanted: &[Entry]) {
    let wanted = BTreeSet::from_iter(wanted.iter().map(|it| (&it.key, id_of(it))));
    held.retain(|it| !wanted.contains(&(&it.key, id_of(it))));
}
