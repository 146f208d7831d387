//! Finds where an object's parts end, as a client that reads it by parts does.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry, Error, Method};

use crate::bucket::{Bucket, Side};
use crate::description::text;
use crate::history::etag_of;
use crate::listing::Store;
use crate::retry::Failure;

/// For `--without`.
pub(crate) const PARTS: &str = "parts";
pub(crate) const MAX_PUT_BYTES: u64 = 5 << 30;
pub(crate) const PARTS_AT_ONCE: usize = 8;
const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PARTS: u64 = 10_000;
const USUAL_PART_BYTES: u64 = 64 << 20;

pub(crate) type Parts = Vec<Range<u64>>;

pub(crate) fn count_in_etag(version: &Entry) -> Option<u16> {
    etag_of(version).split_once('-')?.1.parse().ok()
}

/// For an object whose own parts are not known.
pub(crate) fn even(size: u64) -> Parts {
    let step = USUAL_PART_BYTES.max(size.div_ceil(MAX_PARTS));
    let starts = (0..size.max(1)).step_by(step as usize);
    starts.map(|start| start..size.min(start + step)).collect()
}

/// `None` if the store does not serve it by parts, or the operator does without them.
pub(crate) async fn read(
    bucket: &Bucket,
    store: Store,
    version: &Entry,
) -> Result<Option<Parts>, Failure> {
    let Some(count) = count_in_etag(version) else { return Ok(None) };
    let part = |number| {
        bucket.import.patiently(move |target: Client| async move {
            match read_part(bucket.side(store, &target), version, number).await {
                Ok(part) => Ok(part),
                Err(error) => {
                    Some(store.blame(error)).filter(Failure::may_pass).map_or(Ok(None), Err)
                }
            }
        })
    };
    // Some stores break off at a part with no bytes, so the last one is taken to be the rest.
    let (first, count) = match version.size {
        0 => (0, count),
        size => match part(1).await? {
            Some((first, Some(told))) => (first, told),
            Some((first, None)) if first < size => (first, count),
            _ => return Ok(None),
        },
    };
    let middle = stream::iter(2..count).map(part).buffered(PARTS_AT_ONCE);
    let middle: Vec<_> = middle.map_ok(|part| part.map_or(0, |it| it.0)).try_collect().await?;
    let before_last = (count > 1).then_some(first).into_iter().chain(middle);
    match laid_out(before_last, version.size) {
        None if !bucket.source().does_without(PARTS) => Err(Failure::not_carried(format!(
            "its parts do not add up, or have sizes that S3 forbids. To copy it in other parts, \
             give `--without {PARTS}`"
        ))),
        parts => Ok(parts),
    }
}

/// Its length, and the count of parts that came with it.
async fn read_part(
    side: Side<'_>,
    version: &Entry,
    number: u16,
) -> Result<Option<(u64, Option<u16>)>, Error> {
    let request = |method| side.request(method, version).query("partNumber", &number.to_string());
    // SeaweedFS answers a HEAD with the whole object's length.
    let headers = match side.head(request).await? {
        head if head.status == 206 => head.headers,
        _ => side.store.download(request(Method::GET)).await?.headers,
    };
    let count = text(&headers, "x-amz-mp-parts-count").and_then(|it| it.parse().ok());
    let length = text(&headers, "content-length").and_then(|it| it.parse().ok());
    Ok(length.map(|length| (length, count)))
}

/// `None` unless Keyfall takes such parts.
fn laid_out(before_last: impl Iterator<Item = u64>, size: u64) -> Option<Parts> {
    let (mut parts, mut end) = (Vec::new(), 0);
    for length in before_last {
        (MIN_PART_BYTES..=MAX_PUT_BYTES)
            .contains(&length)
            .then(|| parts.push(end..end + length))?;
        end += length;
    }
    parts.push(end..size);
    (size.checked_sub(end)? <= MAX_PUT_BYTES).then_some(parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_kept_only_if_they_fit_the_object_and_s3s_limits() {
        const LEAST: u64 = MIN_PART_BYTES;
        let of = |sizes: &[u64], size| laid_out(sizes.iter().copied(), size);
        assert_eq!(of(&[LEAST], LEAST), Some(vec![0..LEAST, LEAST..LEAST]));
        assert_eq!(of(&[LEAST, LEAST], LEAST + 1), None);
        assert_eq!(of(&[LEAST - 1], LEAST), None);
        assert_eq!(of(&[], MAX_PUT_BYTES + 1), None);
    }
}
