//! Finds where an object's parts end, as a client that reads it by parts does.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry, Error, Method};

use crate::bucket::{Bucket, Side};
use crate::description::{ask, text};
use crate::history::etag_of;
use crate::listing::Store;
use crate::retry::Failure;

/// For `--without`.
pub(crate) const PARTS: &str = "parts";
const MAX_PUT_BYTES: u64 = 5 << 30;
pub(crate) const PARTS_AT_ONCE: usize = 8;
const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PARTS: u64 = 10_000;
const USUAL_PART_BYTES: u64 = 64 << 20;

pub(crate) type Parts = Vec<Range<u64>>;

/// What a store says when it is asked for one part.
struct Part {
    start: Option<u64>,
    length: u64,
    /// Of all of the object's parts.
    count: Option<u16>,
}

/// Whether its copy takes a multipart upload.
pub(crate) fn are_needed(version: &Entry) -> bool {
    count_in_etag(version).is_some() || version.size > MAX_PUT_BYTES
}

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
            unless_refused(store, read_part(bucket.side(store, &target), version, number).await)
        })
    };
    // Some stores break off at a part with no bytes, so the last one is taken to be the rest.
    let (first, count) = match version.size {
        0 => (Part { start: None, length: 0, count: None }, count),
        size => match part(1).await? {
            Some(first @ Part { count: Some(told), .. }) => (first, told),
            Some(first) if first.length < size => (first, count),
            _ => return Ok(None),
        },
    };
    let middle: Vec<_> =
        stream::iter(2..count).map(part).buffered(PARTS_AT_ONCE).try_collect().await?;
    let mut lengths = in_a_row((count > 1).then_some(Some(first)).into_iter().chain(middle));
    if lengths.is_none() {
        let list = |target: Client| async move {
            unless_refused(store, list(bucket.side(store, &target), version, count).await)
        };
        lengths = bucket.import.patiently(list).await?;
    }
    let Some(before_last) = lengths else { return Ok(None) };
    match laid_out(before_last.into_iter(), version.size) {
        None if !bucket.source().does_without(PARTS) => Err(Failure::not_carried(format!(
            "its parts do not add up, or have sizes that S3 forbids. To copy it in other parts, \
             give `--without {PARTS}`"
        ))),
        parts => Ok(parts),
    }
}

fn unless_refused<T>(store: Store, answer: Result<Option<T>, Error>) -> Result<Option<T>, Failure> {
    answer.or_else(|error| Some(store.blame(error)).filter(Failure::may_pass).map_or(Ok(None), Err))
}

async fn read_part(side: Side<'_>, version: &Entry, number: u16) -> Result<Option<Part>, Error> {
    let request = |method| side.request(method, version).query("partNumber", &number.to_string());
    // SeaweedFS answers a HEAD with the whole object's length.
    let headers = match side.head(request).await? {
        head if head.status == 206 => head.headers,
        _ => side.store.download(request(Method::GET)).await?.headers,
    };
    let start = text(&headers, "content-range")
        .and_then(|it| it.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok());
    let count = text(&headers, "x-amz-mp-parts-count").and_then(|it| it.parse().ok());
    let length = text(&headers, "content-length").and_then(|it| it.parse().ok());
    Ok(length.map(|length| Part { start, length, count }))
}

/// Their lengths, if each begins where the one before ends. Where an upload skipped numbers, MinIO
/// refuses those, and SeaweedFS serves some parts twice.
fn in_a_row(parts: impl Iterator<Item = Option<Part>>) -> Option<Vec<u64>> {
    let mut end = 0;
    let next = |part: Option<Part>| {
        let part = part.filter(|it| it.start.is_none_or(|start| start == end))?;
        end = end.checked_add(part.length)?;
        Some(part.length)
    };
    parts.map(next).collect()
}

/// The lengths of all parts but the last, if the version's attributes list parts that add up.
async fn list(side: Side<'_>, version: &Entry, count: u16) -> Result<Option<Vec<u64>>, Error> {
    let (mut lengths, mut marker) = (Vec::<u64>::new(), "0".to_owned());
    while lengths.len() < count.into() {
        let headers =
            [("x-amz-object-attributes", "ObjectParts"), ("x-amz-part-number-marker", &marker)];
        let Some(page) = ask(side, version, "attributes", &headers).await? else { return Ok(None) };
        let before = lengths.len();
        lengths.extend(page.texts("Size")?.iter().filter_map(|it| it.parse::<u64>().ok()));
        if lengths.len() == before {
            return Ok(None);
        }
        marker = page.texts("NextPartNumberMarker")?.concat();
    }
    let adds_up = lengths.iter().copied().try_fold(0, u64::checked_add) == Some(version.size);
    lengths.pop();
    Ok(adds_up.then_some(lengths))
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
