//! The listings of a bucket's objects, versions and uploads.

use std::pin::pin;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use keyfall_objects::{Entry, Item, Listed, Listing, shown_id};
use keyfall_proto::view::{Action, Resource};
use keyfall_types::UploadId;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{
    self, CommonPrefix, EncodingType, ListMultipartUploadsInput, ListMultipartUploadsOutput,
    ListObjectVersionsInput, ListObjectVersionsOutput, ListObjectsInput, ListObjectsOutput,
    ListObjectsV2Input, ListObjectsV2Output,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::amend::{Amendment, Elements};
use super::{Caller, Reply, convert};
use crate::admission::Step;
use crate::budget::Share;

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
/// About what one entry takes, in all its forms on the way to the client.
const ENTRY_BYTES: u64 = 1024;

/// What all four listings ask.
struct Ask<'a> {
    bucket: &'a str,
    prefix: Option<&'a str>,
    delimiter: Option<&'a str>,
    encoding: Option<&'a EncodingType>,
}

macro_rules! ask {
    ($input:expr) => {
        Ask {
            bucket: &$input.bucket,
            prefix: $input.prefix.as_deref(),
            delimiter: $input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty()),
            encoding: $input.encoding_type.as_ref(),
        }
    };
}

struct Page {
    size: i32,
    entries: Vec<Entry>,
    truncated: bool,
    memory: Option<Share>,
}

impl Ask<'_> {
    fn encode(&self, text: &str) -> Option<String> {
        Some(match self.encoding {
            Some(_) => utf8_percent_encode(text, ESCAPED).to_string(),
            None => text.to_owned(),
        })
    }

    fn echo(&self, text: Option<&str>) -> Option<String> {
        self.encode(text.unwrap_or_default())
    }

    fn echo_delimiter(&self) -> Option<String> {
        self.encode(self.delimiter?)
    }

    fn common_prefixes(&self, page: &Page) -> Option<Vec<CommonPrefix>> {
        let common = page.entries.iter().filter(|entry| entry.item == Item::CommonPrefix);
        Some(common.map(|entry| CommonPrefix { prefix: self.encode(&entry.name) }).collect())
    }

    fn objects(&self, page: &Page, owner: Option<dto::Owner>) -> Option<Vec<dto::Object>> {
        let describe = |entry: &Entry| {
            let Item::Version { modified, object: Some(object), .. } = entry.item else {
                return None;
            };
            Some(dto::Object {
                key: self.encode(&entry.name),
                size: Some(object.size as i64),
                e_tag: convert::etag(object.etag),
                last_modified: convert::modified(modified),
                checksum_algorithm: object
                    .checksum
                    .map(|kind| vec![convert::checksum_algorithm(kind)]),
                checksum_type: object.checksum.map(convert::checksum_type),
                storage_class: Some(dto::ObjectStorageClass::from_static("STANDARD")),
                owner: owner.clone(),
                ..Default::default()
            })
        };
        Some(page.entries.iter().filter_map(describe).collect())
    }
}

impl Page {
    /// Hands the page's memory on to the front, which holds it until the answer is sent.
    fn respond<T>(self, output: T) -> S3Response<T> {
        let mut response = S3Response::new(output);
        if let Some(memory) = self.memory {
            response.extensions.insert(Arc::new(memory));
        }
        response
    }

    /// The entry after which the next page starts.
    fn marker(&self) -> Option<&Entry> {
        self.entries.last().filter(|_| self.truncated)
    }

    fn id_marker(&self) -> Option<String> {
        match self.marker()?.item {
            Item::Version { id, marker, .. } => Some(convert::version_text(marker.unwrap_or(id))),
            Item::Upload { id, .. } => Some(id.to_string()),
            Item::CommonPrefix | Item::Bucket(_) => None,
        }
    }
}

impl Caller {
    async fn page(
        &self,
        of: Listed,
        ask: &Ask<'_>,
        size: Option<i32>,
        marker: Option<&str>,
        id_marker: Option<[u8; 16]>,
    ) -> S3Result<Page> {
        if ask
            .encoding
            .is_some_and(|encoding| !encoding.as_str().eq_ignore_ascii_case(EncodingType::URL))
        {
            return Err(s3_error!(InvalidArgument, "The only encoding type is url."));
        }
        let size = convert::page_size(size)?;
        let (bucket, prefix) = (self.bucket(ask.bucket), ask.prefix.unwrap_or_default());
        self.authorize(Action::List, Resource::Keys(ask.bucket, prefix))?;
        let mut listing = Listing {
            from: bucket.span(prefix).start,
            bucket,
            of,
            prefix: prefix.to_owned(),
            delimiter: ask.delimiter.unwrap_or_default().to_owned(),
            after_id: None,
            // One more than the page, to learn whether another follows.
            limit: u32::from(size) + 1,
        };
        let marker = marker.filter(|key| !key.is_empty());
        if size == 0 || marker.is_some_and(|key| !listing.skip_past(key, id_marker)) {
            self.backend.check_bucket(&listing.bucket).await?;
            return Ok(Page {
                size: size.into(),
                entries: Vec::new(),
                truncated: false,
                memory: None,
            });
        }
        let memory = Some(self.buffers(u64::from(size) * ENTRY_BYTES).await?);
        let (step, list) =
            (Step::Page { entries: listing.limit }, pin!(self.backend.list(listing)));
        let mut entries = self.backend.turns.take(self.tenant, &self.exchange, step, list).await?;
        self.confirm_access().await?;
        let truncated = entries.len() > size.into();
        entries.truncate(size.into());
        Ok(Page { size: size.into(), entries, truncated, memory })
    }

    pub(super) async fn list_objects(
        self,
        request: S3Request<ListObjectsInput>,
    ) -> Reply<ListObjectsOutput> {
        let input = &request.input;
        let (ask, marker) = (ask!(input), input.marker.as_deref());
        let page = self.page(Listed::Objects, &ask, input.max_keys, marker, None).await?;
        // Here boto3 does not decode the prefix and other clients do, so encode only if need be.
        let prefix = ask.prefix.unwrap_or_default();
        let is_unsafe = |c: char| {
            matches!(c, '%' | '+') || (c.is_control() && c != '\n') || !convert::fits_in_xml(c)
        };
        let output = ListObjectsOutput {
            name: Some(input.bucket.clone()),
            prefix: if prefix.contains(is_unsafe) {
                ask.encode(prefix)
            } else {
                Some(prefix.into())
            },
            delimiter: ask.echo_delimiter(),
            encoding_type: input.encoding_type.clone(),
            marker: ask.echo(marker),
            next_marker: page.marker().and_then(|entry| ask.encode(&entry.name)),
            max_keys: Some(page.size),
            is_truncated: Some(page.truncated),
            contents: ask.objects(&page, self.owner()),
            common_prefixes: ask.common_prefixes(&page),
            ..Default::default()
        };
        Ok(page.respond(output))
    }

    pub(super) async fn list_objects_v2(
        self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let input = &request.input;
        let ask = ask!(input);
        let token = parse_token(input.continuation_token.as_deref())?;
        let marker = token.as_deref().or(input.start_after.as_deref());
        let page = self.page(Listed::Objects, &ask, input.max_keys, marker, None).await?;
        let output = ListObjectsV2Output {
            name: Some(input.bucket.clone()),
            prefix: ask.echo(ask.prefix),
            delimiter: ask.echo_delimiter(),
            encoding_type: input.encoding_type.clone(),
            start_after: input.start_after.as_deref().and_then(|key| ask.encode(key)),
            continuation_token: input.continuation_token.clone(),
            next_continuation_token: page.marker().map(|entry| token_after(&entry.name)),
            max_keys: Some(page.size),
            key_count: Some(page.entries.len() as i32),
            is_truncated: Some(page.truncated),
            contents: ask.objects(&page, self.owner().filter(|_| input.fetch_owner == Some(true))),
            common_prefixes: ask.common_prefixes(&page),
            ..Default::default()
        };
        Ok(page.respond(output))
    }

    pub(super) async fn list_object_versions(
        self,
        request: S3Request<ListObjectVersionsInput>,
    ) -> Reply<ListObjectVersionsOutput> {
        let input = &request.input;
        let (ask, marker) = (ask!(input), input.key_marker.as_deref());
        let id_marker = input.version_id_marker.as_deref().filter(|id| !id.is_empty());
        let id_marker = convert::parse_version(id_marker)?.map(|id| id.0);
        let page = self.page(Listed::Versions, &ask, input.max_keys, marker, id_marker).await?;
        let output = ListObjectVersionsOutput {
            name: Some(input.bucket.clone()),
            prefix: ask.echo(ask.prefix),
            delimiter: ask.echo_delimiter(),
            encoding_type: input.encoding_type.clone(),
            key_marker: ask.echo(marker),
            version_id_marker: Some(input.version_id_marker.clone().unwrap_or_default()),
            next_key_marker: page.marker().and_then(|entry| ask.encode(&entry.name)),
            next_version_id_marker: page.id_marker(),
            max_keys: Some(page.size),
            is_truncated: Some(page.truncated),
            common_prefixes: ask.common_prefixes(&page),
            ..Default::default()
        };
        let versions = self.versions(&ask, &page)?;
        let mut response = page.respond(output);
        response.extensions.insert(Amendment::Append(versions));
        Ok(response)
    }

    /// Versions and delete markers in one order, as S3 gives them. s3s would write two runs.
    fn versions(&self, ask: &Ask<'_>, page: &Page) -> S3Result<Elements> {
        let mut elements = Elements::default();
        for entry in &page.entries {
            let Item::Version { id, latest, modified, object, ref imported_id, .. } = entry.item
            else {
                continue;
            };
            let (key, version_id) =
                (ask.encode(&entry.name), Some(shown_id(id, imported_id.as_deref())));
            let (is_latest, last_modified, owner) =
                (Some(latest), convert::modified(modified), self.owner());
            let Some(object) = object else {
                let marker =
                    dto::DeleteMarkerEntry { key, version_id, is_latest, last_modified, owner };
                elements.push("DeleteMarker", &marker)?;
                continue;
            };
            let version = dto::ObjectVersion {
                key,
                version_id,
                is_latest,
                last_modified,
                owner,
                size: Some(object.size as i64),
                e_tag: convert::etag(object.etag),
                checksum_algorithm: object
                    .checksum
                    .map(|kind| vec![convert::checksum_algorithm(kind)]),
                checksum_type: object.checksum.map(convert::checksum_type),
                storage_class: Some(dto::ObjectVersionStorageClass::from_static("STANDARD")),
                ..Default::default()
            };
            elements.push("Version", &version)?;
        }
        Ok(elements)
    }

    pub(super) async fn list_multipart_uploads(
        self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let input = &request.input;
        let (ask, marker) = (ask!(input), input.key_marker.as_deref());
        let id_marker = input.upload_id_marker.as_deref().filter(|id| !id.is_empty());
        let id_marker = id_marker.map(last_upload_up_to);
        let page = self.page(Listed::Uploads, &ask, input.max_uploads, marker, id_marker).await?;
        let describe = |entry: &Entry| {
            let Item::Upload { id, started, checksum } = entry.item else { return None };
            Some(dto::MultipartUpload {
                key: ask.encode(&entry.name),
                upload_id: Some(id.to_string()),
                initiated: convert::date(started),
                checksum_algorithm: checksum.map(convert::checksum_algorithm),
                checksum_type: checksum.map(convert::checksum_type),
                storage_class: Some(dto::StorageClass::from_static("STANDARD")),
                initiator: self.initiator(),
                owner: self.owner(),
            })
        };
        let output = ListMultipartUploadsOutput {
            bucket: Some(input.bucket.clone()),
            prefix: ask.echo(ask.prefix),
            delimiter: ask.echo_delimiter(),
            encoding_type: input.encoding_type.clone(),
            key_marker: ask.echo(marker),
            upload_id_marker: Some(input.upload_id_marker.clone().unwrap_or_default()),
            next_key_marker: page.marker().and_then(|entry| ask.encode(&entry.name)),
            next_upload_id_marker: page.id_marker(),
            max_uploads: Some(page.size),
            is_truncated: Some(page.truncated),
            uploads: Some(page.entries.iter().filter_map(describe).collect()),
            common_prefixes: ask.common_prefixes(&page),
            ..Default::default()
        };
        Ok(page.respond(output))
    }
}

/// The greatest upload id whose text is not after `marker`, which may be any text. No id is zero.
fn last_upload_up_to(marker: &str) -> [u8; 16] {
    let fits = |id: &u128| *UploadId(id.to_be_bytes()).to_string() <= *marker;
    let with_bit = |id: u128, bit| Some(id | 1u128 << bit).filter(fits).unwrap_or(id);
    (0..u128::BITS).rev().fold(0, with_bit).to_be_bytes()
}

pub(super) fn token_after(name: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(name)
}

/// The name after which a listing goes on.
pub(super) fn parse_token(token: Option<&str>) -> S3Result<Option<String>> {
    let parse = |token| String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(token).ok()?).ok();
    let invalid =
        || s3_error!(InvalidArgument, "The continuation token is not one that Keyfall gave.");
    token
        .filter(|token| !token.is_empty())
        .map(|token| parse(token).ok_or_else(invalid))
        .transpose()
}
