//! Holds the source's listing of a key against what a plain read of that key gets.
//!
//! A listing can be wrong about the null version's ETag and place, and about which version is current.

use http::HeaderMap;
use keyfall_s3_client::{Entry, Request, Response};

use crate::bucket::Bucket;
use crate::description::text;
use crate::history::{etag_of, id_of};
use crate::listing::{self, has_no_place};
use crate::retry::Failure::{self, Source};
use crate::retry::is_bare_404;

const OTHER_IS_CURRENT: &str = "it is the source's latest version, but a plain read there does not get it, \
                                so the stores differ; write or delete the key once more in the source";

/// Corrects `versions`, which are oldest first. The inner error says that Keyfall, once it has
/// them, may still answer a plain read otherwise than the source.
pub(crate) async fn correct(
    bucket: &Bucket,
    versions: &mut [Entry],
) -> anyhow::Result<Result<(), Failure>> {
    let is_plain = matches!(versions, [only] if only.is_latest && id_of(only) != "null");
    if !bucket.is_versioned || is_plain && !bucket.import.options.verifies {
        return Ok(Ok(()));
    }
    let (listed, key) = (versions.to_vec(), versions[0].key.clone());
    let served = match read(bucket, &key, versions).await {
        Ok(served) => served,
        Err(failure) => return Ok(Err(failure)),
    };
    let is_served = |version: &Entry| is_answer_for(served.as_ref(), version);
    // A write since the listing is left to the next run, as any later one is.
    if versions.last().is_some_and(is_served)
        || listing::of_key_in_source(bucket, &key).await?.is_none_or(|again| again != listed)
    {
        return Ok(Ok(()));
    }
    // Below an earlier version, a later one's noncurrent days would begin before its own date.
    let last = versions.len() - 1;
    let wins = |at: usize| {
        versions[at].modified_ms == versions[last].modified_ms && is_served(&versions[at])
    };
    match versions.iter().position(has_no_place) {
        Some(null) if wins(null) => versions[null..].rotate_left(1),
        Some(null) if null == last && null > 0 && wins(null - 1) => versions.swap(null - 1, null),
        _ => return Ok(Err(Failure::not_carried(OTHER_IS_CURRENT))),
    }
    Ok(Ok(()))
}

/// The headers of a plain read, if that finds an object. On the way the null version gets the ETag that
/// clients know, since SeaweedFS lists one that it works out from its own chunks.
async fn read(
    bucket: &Bucket,
    key: &str,
    versions: &mut [Entry],
) -> Result<Option<HeaderMap>, Failure> {
    if let Some(null) = versions.iter_mut().find(|it| id_of(it) == "null" && !it.delete_marker)
        && let Some(answer) = head(bucket, key, Some("null")).await?
        && answer.meta().modified_s == Some(null.modified_ms / 1000)
        && text(&answer.headers, "content-length") == Some(&null.size.to_string())
    {
        null.etag = answer.meta().etag;
    }
    Ok(head(bucket, key, None).await?.map(|answer| answer.headers))
}

/// `None` if the source has no such object.
pub(crate) async fn head(
    bucket: &Bucket,
    key: &str,
    id: Option<&str>,
) -> Result<Option<Response>, Failure> {
    let ask = |_| async move {
        let request = |method| Request::new(method, &bucket.name, key).version(id);
        match bucket.source().head(request).await {
            Err(error) if matches!(error.status(), Some(404 | 405)) && !is_bare_404(&error) => {
                Ok(None)
            }
            answer => answer.map(Some).map_err(Source),
        }
    };
    bucket.import.patiently(ask).await
}

fn is_answer_for(served: Option<&HeaderMap>, version: &Entry) -> bool {
    let Some(headers) = served else { return version.delete_marker };
    let etag = text(headers, "etag").map(|it| it.trim_matches('"'));
    text(headers, "x-amz-version-id")
        .map_or(etag == Some(etag_of(version)), |it| it == id_of(version))
}
