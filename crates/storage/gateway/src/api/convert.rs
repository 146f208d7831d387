//! Small values, between the catalog's types and S3's.

use std::time::SystemTime;

use http::{HeaderMap, HeaderValue};
use keyfall_objects::{Checksum, Etag, Found, Refusal, Version};
use keyfall_proto::import::version_named;
use keyfall_types::{Timestamp, UploadId, VersionId};
use s3s::{S3Error, S3Result, dto, s3_error};

use crate::checksum;
use crate::config::{MAX_PAGE, MAX_PARTS};
use crate::error::refused;

/// The end of the year 9999, the last that S3's formats can write.
const LAST_TIME: Timestamp = Timestamp(253_402_300_799_999);

pub(super) fn text_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers
        .get(name)
        .and_then(|value| str::from_utf8(value.as_bytes()).ok())
        .filter(|text| !text.is_empty())
}

pub(crate) fn number_header(headers: &HeaderMap, name: &str) -> Option<u64> {
    text_header(headers, name)?.parse().ok()
}

/// For values that the gateway makes itself, which are always valid in a header.
pub(super) fn set(headers: &mut HeaderMap, name: &'static str, value: impl Into<String>) {
    headers.insert(name, HeaderValue::try_from(value.into()).expect("the value is printable"));
}

pub(super) fn date(time: Timestamp) -> Option<dto::Timestamp> {
    Some(SystemTime::from(time.min(LAST_TIME)).into())
}

/// In whole seconds, as in `Last-Modified`, with which clients compare it.
pub(super) fn modified(time: Timestamp) -> Option<dto::Timestamp> {
    date(Timestamp(time.0 / 1000 * 1000))
}

pub(crate) fn fits_in_xml(character: char) -> bool {
    matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// `None` if XML cannot hold the key, so that the rest of the answer can still be parsed.
pub(super) fn echoed_key(key: String) -> Option<String> {
    key.chars().all(fits_in_xml).then_some(key)
}

pub(crate) fn http_date(time: Timestamp) -> String {
    httpdate::fmt_http_date(time.min(LAST_TIME).into())
}

pub(super) fn iso_date(time: Timestamp) -> String {
    let mut text = Vec::new();
    let written = date(time).map(|date| date.format(dto::TimestampFormat::DateTime, &mut text));
    debug_assert!(matches!(written, Some(Ok(()))));
    String::from_utf8_lossy(&text).into_owned()
}

pub(super) fn timestamp(date: dto::Timestamp) -> Timestamp {
    SystemTime::from(time::OffsetDateTime::from(date)).into()
}

pub(super) fn etag(etag: Etag) -> Option<dto::ETag> {
    Some(dto::ETag::Strong(etag.to_string()))
}

pub(super) fn body_etag(md5: [u8; 16]) -> Option<dto::ETag> {
    etag(Etag { md5, parts: 0 })
}

pub(super) fn version_text(id: VersionId) -> String {
    keyfall_objects::shown_id(id, None)
}

/// A bucket that never had versioning shows no version ids.
pub(super) fn shown_version(found: &Found) -> Option<String> {
    found.versioned.then(|| found.version.shown_id())
}

pub(super) fn parse_version(text: Option<&str>) -> S3Result<Option<VersionId>> {
    let invalid = || s3_error!(InvalidArgument, "The version id is not one that Keyfall gave.");
    text.map(|text| version_named(text).ok_or_else(invalid)).transpose()
}

pub(super) fn parse_upload(text: &str) -> S3Result<UploadId> {
    text.parse().map_err(|_| refused(Refusal::NoSuchUpload))
}

pub(super) fn parse_part_number(number: i32) -> S3Result<u16> {
    let number = u16::try_from(number).ok().filter(|number| (1..=MAX_PARTS).contains(number));
    number.ok_or_else(|| s3_error!(InvalidArgument, "Part numbers run from 1 to {MAX_PARTS}."))
}

pub(super) fn page_size(asked: Option<i32>) -> S3Result<u16> {
    u16::try_from(asked.unwrap_or(MAX_PAGE).min(MAX_PAGE))
        .map_err(|_| s3_error!(InvalidArgument, "The size of a page cannot be negative."))
}

pub(super) fn delete_marker_error(marker: &Version, asked_by_id: bool) -> S3Error {
    let refusal = if asked_by_id { Refusal::DeleteMarker(marker.id) } else { Refusal::NoSuchKey };
    let mut headers = HeaderMap::new();
    set(&mut headers, "x-amz-delete-marker", "true");
    set(&mut headers, "x-amz-version-id", marker.shown_id());
    set(&mut headers, "last-modified", http_date(marker.modified));
    with_headers(refused(refusal), headers)
}

pub(super) fn no_version_error() -> S3Error {
    let mut headers = HeaderMap::new();
    set(&mut headers, "x-amz-delete-marker", "false");
    with_headers(refused(Refusal::NoSuchKey), headers)
}

pub(super) fn with_headers(mut error: S3Error, headers: HeaderMap) -> S3Error {
    error.set_headers(headers);
    error
}

pub(super) fn set_checksum(headers: &mut HeaderMap, sum: &Checksum, parts: u16) {
    set(headers, checksum::header(sum.kind.algorithm), checksum::text(sum, parts));
}

/// The field that s3s has for an algorithm, in any of its types that carry checksums.
macro_rules! checksum_field {
    ($value:expr, $algorithm:expr) => {
        match $algorithm {
            keyfall_objects::Algorithm::Crc32 => &mut $value.checksum_crc32,
            keyfall_objects::Algorithm::Crc32c => &mut $value.checksum_crc32c,
            keyfall_objects::Algorithm::Crc64Nvme => &mut $value.checksum_crc64nvme,
            keyfall_objects::Algorithm::Sha1 => &mut $value.checksum_sha1,
            keyfall_objects::Algorithm::Sha256 => &mut $value.checksum_sha256,
        }
    };
}

/// `value`, with an optional checksum of an object of so many parts in its right field.
macro_rules! with_checksum {
    ($value:expr, $checksum:expr, $parts:expr) => {{
        let mut value = $value;
        if let Some(sum) = $checksum {
            *$crate::api::convert::checksum_field!(value, sum.kind.algorithm) =
                Some($crate::checksum::text(sum, $parts));
        }
        value
    }};
}

pub(super) use {checksum_field, with_checksum};

pub(super) fn checksum_algorithm(kind: keyfall_objects::ChecksumKind) -> dto::ChecksumAlgorithm {
    dto::ChecksumAlgorithm::from_static(checksum::name(kind.algorithm))
}

pub(super) fn checksum_type(kind: keyfall_objects::ChecksumKind) -> dto::ChecksumType {
    dto::ChecksumType::from_static(checksum::type_name(kind))
}
