//! XML that S3 takes and s3s's parser does not.

use bytes::Bytes;
use s3s::S3Result;

use super::guards::Parameters;
use crate::error::lacking;

/// Far more than either kind of document needs.
pub(super) const MAX_MENDED_BYTES: usize = 16 << 10;

pub(super) fn may_need_mending(parameters: &Parameters) -> bool {
    parameters.iter().any(|(name, _)| name == "retention" || name == "encryption")
}

pub(super) fn mend(document: Bytes) -> S3Result<Bytes> {
    let Ok(text) = str::from_utf8(&document) else { return Ok(document) };
    if let Some([before, date, after]) = split(text, "RetainUntilDate")
        && crate::dates::parse_iso(&format!("{date}Z")).is_some()
    {
        return Ok(format!("{before}<RetainUntilDate>{date}Z</RetainUntilDate>{after}").into());
    }
    match split(text, "BlockedEncryptionTypes") {
        // Keyfall never takes SSE-C.
        Some([before, types, after]) if types.contains(">SSE-C<") => {
            Ok([before, after].concat().into())
        }
        Some(_) => Err(lacking("customer-provided keys (SSE-C)")),
        None => Ok(document),
    }
}

/// What is before the element, in it, and after it.
fn split<'a>(text: &'a str, element: &str) -> Option<[&'a str; 3]> {
    let (before, rest) = text.split_once(&format!("<{element}>"))?;
    let (content, after) = rest.split_once(&format!("</{element}>"))?;
    Some([before, content, after])
}
