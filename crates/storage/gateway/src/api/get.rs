//! `GetObject`, `HeadObject` and `GetObjectAttributes`.

use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::{HeaderMap, HeaderValue};
use keyfall_objects::{Found, Layout, Object, Part, Refusal, Selected, Selection, Wanted};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::metadata::CONTENT_HEADERS;
use keyfall_types::KeyVersion;
use parking_lot::Mutex;
use s3s::dto::{
    self, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectInput, GetObjectOutput,
    HeadObjectInput, HeadObjectOutput, StreamingBlob,
};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use super::amend::Amendment;
use super::conditions::{self, ReadConditions, Verdict};
use super::convert::{self, set, text_header, with_checksum, with_headers};
use super::{Caller, Reply, attributes, lock};
use crate::budget::Share;
use crate::config::MAX_OBJECT_BYTES;
use crate::error::refused;
use crate::{checksum, data};

/// What a GET and a HEAD have in common, which s3s gives a type each.
struct Read {
    name: ObjectName,
    version: Option<String>,
    selection: Selection,
    with_checksum: bool,
}

macro_rules! read_of {
    ($caller:expr, $request:expr) => {
        Read {
            name: $caller.object(&$request.input.bucket, &$request.input.key),
            version: $request.input.version_id,
            selection: selection(&$request.headers, $request.input.part_number)?,
            with_checksum: $request.input.checksum_mode.is_some(),
        }
    };
}

impl Caller {
    pub(super) async fn get_object(
        self,
        request: S3Request<GetObjectInput>,
    ) -> Reply<GetObjectOutput> {
        let read = read_of!(self, request);
        let (name, version) = (read.name.clone(), read.version.as_deref());
        let found = self.find(name, version, Wanted::Chunks(read.selection)).await?;
        let oldest_key = found.0.key_versions.first().copied();
        let (headers, selected) =
            self.describe(&read, found, &request.headers, Wanted::Chunks).await?;
        let memory = self.buffers(data::download_bytes(&selected)).await?;
        let bytes = self.download(read.name, oldest_key, selected, memory).await?;
        let bytes = Box::pin(stream::try_unfold((self, bytes), |(caller, mut bytes)| async move {
            let Some(chunk) = bytes.try_next().await? else { return Ok(None) };
            caller.confirm_access_within(data::DOWNLOAD_LEASE_PATIENCE).await?;
            S3Result::Ok(Some((chunk, (caller, bytes))))
        }));
        let body = Some(StreamingBlob::wrap(ResponseBody(Mutex::new(bytes))));
        Ok(S3Response::with_headers(GetObjectOutput { body, ..Default::default() }, headers))
    }

    /// `oldest_key` is the oldest key version that the object was written under, if that is known.
    ///
    /// Under a revoked key a read waits for the audit's syncs. That is no queue, and must not get
    /// others refused (P3). Its lookup still counts as load, and so shows a cluster that is overloaded.
    pub(super) async fn download(
        &self,
        name: ObjectName,
        oldest_key: Option<KeyVersion>,
        selected: Selected,
        memory: Share,
    ) -> S3Result<impl Stream<Item = S3Result<Bytes>> + Send + Unpin + use<>> {
        let newest_revoked = (self.backend.member.view().tenants.get(&self.tenant))
            .and_then(|tenant| tenant.revoked_versions().last());
        let download = pin!(data::download(&self.backend, &self.exchange, name, selected, memory));
        match newest_revoked.is_some() && oldest_key <= newest_revoked {
            true => self.exchange.idle_during(download).await,
            false => download.await,
        }
    }

    pub(super) async fn head_object(
        self,
        request: S3Request<HeadObjectInput>,
    ) -> Reply<HeadObjectOutput> {
        let read = read_of!(self, request);
        let (name, version) = (read.name.clone(), read.version.as_deref());
        let found = self.find(name, version, Wanted::Offsets(read.selection)).await?;
        let (headers, _) = self.describe(&read, found, &request.headers, Wanted::Offsets).await?;
        Ok(S3Response::with_headers(HeadObjectOutput::default(), headers))
    }

    /// The headers of the answer, and the bytes that belong in its body.
    async fn describe(
        &self,
        read: &Read,
        (mut object, mut found): (Object, Found),
        request: &HeaderMap,
        wanted: fn(Selection) -> Wanted,
    ) -> S3Result<(HeaderMap, Selected)> {
        let (version, mut selection) = (read.version.as_deref(), read.selection);
        if matches!(selection, Selection::Range { .. } | Selection::Suffix(_))
            && !conditions::range_applies(request, object.etag)
        {
            // The client has part of another version, so it gets all of this one.
            selection = Selection::All;
            (object, found) = self.find(read.name.clone(), version, wanted(Selection::All)).await?;
        }
        check_conditions(request, &object, &found)?;
        let mut headers = headers_as_asked(request, &object, &found);
        let selected = found.selected.ok_or_else(|| unsatisfiable(selection, object.size))?;
        describe_selection(&mut headers, &object, selection, &selected, read.with_checksum);
        let current = (object.size, &object.attributes.tags, found.version.modified);
        self.add_expiration(
            &mut headers,
            &read.name,
            found.lifecycle.filter(|_| version.is_none()),
            current,
        )
        .await;
        Ok((headers, selected))
    }

    pub(super) async fn get_object_attributes(
        self,
        request: S3Request<GetObjectAttributesInput>,
    ) -> Reply<GetObjectAttributesOutput> {
        let input = request.input;
        let asks = |name: &str| {
            let lists = input.object_attributes.iter();
            lists.flat_map(|list| list.as_str().split(',')).any(|asked| asked.trim() == name)
        };
        let wanted = if asks("ObjectParts") { Wanted::Manifest } else { Wanted::Nothing };
        let name = self.object(&input.bucket, &input.key);
        let (object, found) = self.find(name, input.version_id.as_deref(), wanted).await?;
        check_conditions(&request.headers, &object, &found)?;
        let checksum = object.checksum.as_ref().filter(|_| asks("Checksum")).map(|sum| {
            let checksum_type = Some(convert::checksum_type(sum.kind));
            with_checksum!(
                dto::Checksum { checksum_type, ..Default::default() },
                Some(sum),
                object.etag.parts
            )
        });
        let page_size = convert::page_size(input.max_parts)?;
        let parts = || parts_page(&object, &found.manifest, input.part_number_marker, page_size);
        let mut response = S3Response::new(GetObjectAttributesOutput {
            checksum,
            e_tag: convert::etag(object.etag).filter(|_| asks("ETag")),
            last_modified: convert::date(found.version.modified),
            object_parts: (object.etag.parts > 0 && !found.manifest.is_empty()).then(parts),
            object_size: asks("ObjectSize").then_some(object.size as i64),
            storage_class: asks("StorageClass").then(|| dto::StorageClass::from_static("STANDARD")),
            version_id: convert::shown_version(&found),
            ..Default::default()
        });
        response.extensions.insert(Amendment::BareEtag);
        Ok(response)
    }
}

fn check_conditions(request: &HeaderMap, object: &Object, found: &Found) -> S3Result {
    match ReadConditions::of_read(request).judge(object.etag, found.version.modified) {
        Verdict::Proceed => Ok(()),
        Verdict::Failed => Err(refused(Refusal::PreconditionFailed)),
        Verdict::NotModified => {
            Err(with_headers(s3_error!(NotModified), headers_as_asked(request, object, found)))
        }
    }
}

/// A 304 needs the `response-*` overrides too, since a browser takes its headers into the cached answer.
fn headers_as_asked(request: &HeaderMap, object: &Object, found: &Found) -> HeaderMap {
    let mut headers = object_headers(object, found);
    for (name, value) in request {
        let name = name.as_str().strip_prefix("response-");
        if let Some(name) = CONTENT_HEADERS.into_iter().find(|known| Some(*known) == name) {
            headers.insert(name, value.clone());
        }
    }
    headers
}

fn selection(headers: &HeaderMap, part_number: Option<i32>) -> S3Result<Selection> {
    match (text_header(headers, "range").and_then(parse_range), part_number) {
        (range, None) => Ok(range.unwrap_or(Selection::All)),
        (None, Some(number)) => convert::parse_part_number(number).map(Selection::Part),
        _ => Err(s3_error!(InvalidRequest, "Ask for a range or a part, not both.")),
    }
}

/// As in S3, anything but one valid range of bytes is ignored.
fn parse_range(text: &str) -> Option<Selection> {
    let (_, range) = text.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
    let number = |digits: &str| {
        let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
        is_number.then(|| digits.parse::<u64>().unwrap_or(u64::MAX).min(MAX_OBJECT_BYTES))
    };
    match range.trim().split_once('-')? {
        ("", length) => number(length).map(Selection::Suffix),
        (first, "") => Some(Selection::Range { first: number(first)?, last: None }),
        (first, last) => {
            let (first, last) = (number(first)?, number(last)?);
            (first <= last).then_some(Selection::Range { first, last: Some(last) })
        }
    }
}

fn unsatisfiable(selection: Selection, size: u64) -> S3Error {
    if let Selection::Part(number) = selection {
        return s3_error!(InvalidPart, "The object has fewer than {number} parts.");
    }
    let mut headers = HeaderMap::new();
    set(&mut headers, "content-range", format!("bytes */{size}"));
    with_headers(s3_error!(InvalidRange, "The range lies outside the object."), headers)
}

fn object_headers(object: &Object, found: &Found) -> HeaderMap {
    let mut headers = attributes::to_headers(&object.attributes.headers);
    headers.entry("content-type").or_insert(HeaderValue::from_static("binary/octet-stream"));
    headers.insert("accept-ranges", HeaderValue::from_static("bytes"));
    set(&mut headers, "etag", format!("\"{}\"", object.etag));
    set(&mut headers, "last-modified", convert::http_date(found.version.modified));
    if let Some(version) = convert::shown_version(found) {
        set(&mut headers, "x-amz-version-id", version);
    }
    if !object.attributes.tags.is_empty() {
        headers.insert("x-amz-tagging-count", object.attributes.tags.len().into());
    }
    lock::add_headers(&mut headers, object.attributes.lock);
    headers
}

fn describe_selection(
    headers: &mut HeaderMap,
    object: &Object,
    selection: Selection,
    selected: &Selected,
    with_checksum: bool,
) {
    let std::ops::Range { start, end } = selected.bytes;
    headers.insert("content-length", (end - start).into());
    if selection != Selection::All && start < end {
        set(headers, "content-range", format!("bytes {start}-{}/{}", end - 1, object.size));
    }
    // A client checks a checksum against the body that it gets, so a range has none.
    let sum = match selection {
        Selection::All => object.checksum.as_ref().filter(|_| with_checksum),
        Selection::Part(_) => selected.part_checksum.as_ref().filter(|_| with_checksum),
        Selection::Range { .. } | Selection::Suffix(_) => None,
    };
    if let Some((sum, whole)) = sum.zip(object.checksum.as_ref()) {
        convert::set_checksum(headers, sum, object.etag.parts);
        set(headers, "x-amz-checksum-type", checksum::type_name(whole.kind));
    }
    if matches!(selection, Selection::Part(_)) && object.etag.parts > 0 {
        // The catalog gives a count only where the ETag's is wrong.
        let parts = match (object.layout, selected.parts) {
            (Layout::Whole(_), _) => 1,
            (Layout::Parts(_), 0) => object.etag.parts,
            (Layout::Parts(_), stored) => stored,
        };
        headers.insert("x-amz-mp-parts-count", parts.into());
    }
}

/// A read counts the parts from 1, whatever numbers they were uploaded under, and so does this.
fn parts_page(
    object: &Object,
    manifest: &[Part],
    marker: Option<i32>,
    page_size: u16,
) -> dto::GetObjectAttributesParts {
    let skipped = (marker.unwrap_or(0).max(0) as usize).min(manifest.len());
    let page: Vec<_> = (1..).zip(manifest).skip(skipped).take(page_size.into()).collect();
    let describe = |&(number, part): &(i32, &Part)| {
        let (part_number, size) = (Some(number), Some(part.size as i64));
        let sum = part.checksum.as_ref().filter(|_| object.checksum.is_some());
        with_checksum!(dto::ObjectPart { part_number, size, ..Default::default() }, sum, 0)
    };
    dto::GetObjectAttributesParts {
        is_truncated: Some(skipped + page.len() < manifest.len()),
        max_parts: Some(page_size.into()),
        next_part_number_marker: page.last().map(|(number, _)| *number),
        part_number_marker: Some(marker.unwrap_or(0)),
        parts: Some(page.iter().map(describe).collect()),
        total_parts_count: Some(manifest.len() as i32),
    }
}

/// Never locked: s3s wants a body to be `Sync`.
struct ResponseBody<S>(Mutex<S>);

impl<S: Stream<Item = S3Result<Bytes>> + Unpin> Stream for ResponseBody<S> {
    type Item = S3Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.get_mut().poll_next_unpin(cx)
    }
}
