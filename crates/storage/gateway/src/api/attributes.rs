//! What a new object's headers say about it, and how that is given back.

use http::{HeaderMap, HeaderName, HeaderValue};
use keyfall_objects::{Attributes, Pairs};
use keyfall_proto::metadata::{is_metadata, kept_value};
use s3s::{S3Result, s3_error};

use super::convert::text_header;
use super::{Caller, lock, tags};
use crate::config::MAX_METADATA_BYTES;
use crate::error::lacking;

const ENCRYPTION: &str = "x-amz-server-side-encryption";
const KMS_KEY_ID: &str = "x-amz-server-side-encryption-aws-kms-key-id";

pub(super) fn from_headers(headers: &HeaderMap, caller: &Caller) -> S3Result<Attributes> {
    check_encryption(headers)?;
    if text_header(headers, "x-amz-storage-class").is_some_and(|class| class != "STANDARD") {
        return Err(s3_error!(InvalidStorageClass, "The only storage class is STANDARD."));
    }
    let tags = text_header(headers, "x-amz-tagging").map(tags::from_header).transpose()?;
    let lock = lock::from_headers(headers, caller)?;
    Ok(Attributes { headers: kept(headers)?, tags: tags.unwrap_or_default(), lock })
}

/// Whether a kept header is about encryption, and so is not copied with the object.
pub(super) fn is_encryption(name: &str) -> bool {
    name == ENCRYPTION || name == KMS_KEY_ID
}

/// Everything is sealed under the tenant's key, so these headers only choose what is reported.
fn check_encryption(headers: &HeaderMap) -> S3Result {
    match text_header(headers, ENCRYPTION) {
        Some("aws:kms") => Ok(()),
        Some("aws:kms:dsse") => Err(lacking("two layers of encryption")),
        None | Some("AES256") if !headers.contains_key(KMS_KEY_ID) => Ok(()),
        None | Some("AES256") => Err(s3_error!(InvalidArgument, "A KMS key id needs aws:kms.")),
        Some(_) => Err(s3_error!(InvalidArgument, "{ENCRYPTION} must be AES256 or aws:kms.")),
    }
}

fn kept(headers: &HeaderMap) -> S3Result<Pairs> {
    let mut kept = Pairs::new();
    for (name, value) in headers {
        let name = name.as_str();
        if !(is_metadata(name) || is_encryption(name)) {
            continue;
        }
        let value = str::from_utf8(value.as_bytes())
            .map_err(|_| s3_error!(InvalidArgument, "The {name} header is not UTF-8."))?;
        let value = match name {
            ENCRYPTION if value != "aws:kms" => None,
            _ => kept_value(name, value),
        };
        kept.extend(value.map(|value| (name.to_owned(), value)));
    }
    if kept.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_METADATA_BYTES
    {
        return Err(s3_error!(MetadataTooLarge, "An object's metadata may not exceed 8 KiB."));
    }
    Ok(kept)
}

/// The kept headers, as a read gives them back.
pub(super) fn to_headers<'a>(kept: impl IntoIterator<Item = &'a (String, String)>) -> HeaderMap {
    let mut headers = HeaderMap::with_capacity(16);
    for (name, value) in kept {
        // Both came from a header.
        if let (Ok(name), Ok(value)) =
            (HeaderName::try_from(name), HeaderValue::from_bytes(value.as_bytes()))
        {
            headers.append(name, value);
        }
    }
    headers.entry(ENCRYPTION).or_insert(HeaderValue::from_static("AES256"));
    headers
}

/// What the answer to a write says about encryption.
pub(super) fn encryption_headers(attributes: &Attributes) -> HeaderMap {
    to_headers(attributes.headers.iter().filter(|(name, _)| is_encryption(name)))
}
