//! Appends one version to a key's history in Keyfall.

use std::ops::Range;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use keyfall_proto::import as headers;
use keyfall_s3_client::{Client, Download, Entry, Error, Method, Request, Response, Upload};
use md5::{Digest, Md5};

use crate::bucket::{Bucket, State};
use crate::description::{Description, text};
use crate::history::{etag_of, id_of};
use crate::retry::Failure::{self, Source, Target};

const MAX_PUT_BYTES: u64 = 5 << 30;
const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PARTS: u64 = 10_000;
/// For a source that does not tell where an object's parts end.
const USUAL_PART_BYTES: u64 = 64 << 20;
const PARTS_AT_ONCE: usize = 8;
const LEAST_BYTES_PER_S: u64 = 32 << 10;
const LONGEST_STALL: Duration = Duration::from_secs(30);
/// For `--without`.
pub(crate) const ETAG_CHECK: &str = "etag-check";
const CHECKSUMS: [&str; 5] = [
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
];

pub(crate) struct Append<'a> {
    pub bucket: &'a Bucket,
    pub target: &'a Client,
    pub version: &'a Entry,
    /// The id of Keyfall's latest version. If that has changed, nothing is appended.
    pub after: Option<&'a str>,
}

/// With time enough for a body of so many bytes.
fn for_body(store: &Client, bytes: u64) -> Client {
    store.clone().with_timeout(Duration::from_secs(60 + bytes / LEAST_BYTES_PER_S))
}

pub(crate) fn for_download(store: &Client, bytes: u64) -> Client {
    for_body(store, bytes).with_stall_timeout(LONGEST_STALL)
}

/// Sends `put` with the download as its body, and blames the store that failed.
async fn relay(
    download: Download,
    bytes: u64,
    target: &Client,
    put: Request,
) -> Result<Response, Failure> {
    let (put, relay) = put.relayed_body(download, bytes);
    // A source that stalls must be the first to run out of time.
    let sent = for_body(target, bytes).with_stall_timeout(2 * LONGEST_STALL).send(put).await;
    sent.map_err(|error| relay.failure().map_or(Target(error), Source))
}

fn wrong_etag() -> Failure {
    Failure::not_carried(format!(
        "the bytes that the source sent do not match its ETag or checksum. If the source's ETags \
         are no MD5s, give `--without {ETAG_CHECK}` and `--verify`"
    ))
}

impl Append<'_> {
    /// Returns something of the version that Keyfall cannot keep, if it has any.
    pub async fn run(&self) -> Result<Option<&'static str>, Failure> {
        if self.version.delete_marker {
            self.target
                .send(self.with_origin(self.to_key(Method::DELETE)))
                .await
                .map_err(Target)?;
            return Ok(None);
        }
        let parts = etag_of(self.version).split_once('-').and_then(|(_, count)| count.parse().ok());
        let description = match parts.is_some() || self.version.size > MAX_PUT_BYTES {
            true if self.version.size > 0 => Box::pin(self.in_parts(parts.unwrap_or(0))).await?,
            _ => self.whole().await?,
        };
        Ok(description.not_carried)
    }

    fn to_key(&self, method: Method) -> Request {
        Request::new(method, &self.bucket.name, &self.version.key)
    }

    fn with_origin(&self, mut request: Request) -> Request {
        if self.bucket.import.options.undeletes {
            request = request.header(headers::UNDELETE, "true");
        } else if self.bucket.state == State::Importing {
            request = request.header(headers::IMPORTING, "true");
        }
        request
            .header(headers::VERSION_ID, id_of(self.version))
            .header(headers::MODIFIED, self.version.modified_ms.to_string())
            .header(headers::ETAG, etag_of(self.version))
            .header(headers::AFTER, self.after.unwrap_or_default())
    }

    fn to_source(&self, method: Method) -> Request {
        self.bucket.source().request(method, self.version)
    }

    /// The null version may be overwritten at any time. `If-Match` would not do, since some stores
    /// compare it with the key's latest version.
    fn check_unchanged(&self, answer: &HeaderMap) -> Result<(), Failure> {
        let etag = text(answer, "etag").map(|it| it.trim_matches('"'));
        match id_of(self.version) != "null" || etag == Some(etag_of(self.version)) {
            true => Ok(()),
            false => Err(Failure::not_carried("the source has overwritten it since it was listed")),
        }
    }

    /// An encrypted object's ETag need not be made of MD5s, and some stores' never are.
    fn checks_etag(&self, headers: &HeaderMap) -> bool {
        !self.bucket.source().does_without(ETAG_CHECK)
            && !headers.keys().any(|name| name.as_str().starts_with("x-amz-server-side-encryption"))
    }

    async fn describe(&self, headers: &HeaderMap) -> Result<Description, Failure> {
        Description::of_answer(self.bucket.source(), self.version, headers).await.map_err(Source)
    }

    async fn download(&self, request: Request, bytes: u64) -> Result<Download, Failure> {
        let download = for_download(&self.bucket.import.source, bytes)
            .download(request)
            .await
            .map_err(Source)?;
        self.check_unchanged(&download.headers)?;
        match text(&download.headers, "content-length") {
            Some(sent) if sent.parse() == Ok(bytes) => Ok(download),
            sent => {
                Err(Source(Error::BadAnswer(format!("it has the length {sent:?}, not {bytes}"))))
            }
        }
    }

    async fn whole(&self) -> Result<Description, Failure> {
        let (_permit, size) = (self.bucket.import.transfers.acquire().await, self.version.size);
        let download = self
            .download(self.to_source(Method::GET).header("x-amz-checksum-mode", "ENABLED"), size)
            .await?;
        let description = self.describe(&download.headers).await?;
        let mut put = self.with_origin(description.add_to(self.to_key(Method::PUT)));
        if let Ok(md5) = hex::decode(etag_of(self.version))
            && self.checks_etag(&download.headers)
        {
            put = put.header("content-md5", BASE64_STANDARD.encode(md5));
        }
        let mut checksums =
            CHECKSUMS.into_iter().filter_map(|name| Some((name, text(&download.headers, name)?)));
        if let Some((name, value)) = checksums.find(|(_, value)| !value.contains('-')) {
            put = put.header(name, value);
        }
        let checks_etag = self.checks_etag(&download.headers);
        match relay(download, size, self.target, put).await {
            Err(Target(error)) if checks_etag && error.code() == "BadDigest" => Err(wrong_etag()),
            sent => sent.map(|_| description),
        }
    }

    async fn in_parts(&self, count: u16) -> Result<Description, Failure> {
        let head =
            self.bucket.source().head(|method| self.to_source(method)).await.map_err(Source)?;
        self.check_unchanged(&head.headers)?;
        let description = self.describe(&head.headers).await?;
        let original = self.original_parts(count).await?;
        let checks_etag = original.is_some() && self.checks_etag(&head.headers);
        let size = self.version.size;
        let step = USUAL_PART_BYTES.max(size.div_ceil(MAX_PARTS));
        let even = || {
            (0..size).step_by(step as usize).map(|start| start..size.min(start + step)).collect()
        };
        let upload = self.start_upload(&description).await?;
        let outcome = self.finish_upload(&upload, original.unwrap_or_else(even), checks_etag).await;
        if outcome.is_err() {
            // If this fails too, the next try aborts it.
            _ = self.target.send(upload.request(Method::DELETE)).await;
        }
        outcome.map(|()| description)
    }

    /// `None` if the source does not tell them, or Keyfall would not take them.
    async fn original_parts(&self, count: u16) -> Result<Option<Vec<Range<u64>>>, Failure> {
        let size_of = |number: u16| {
            let request =
                move |method| self.to_source(method).query("partNumber", &number.to_string());
            self.bucket.import.patiently(move |_| async move {
                match self.bucket.source().head(request).await.map_err(Source) {
                    Err(failure) if failure.may_pass() => Err(failure),
                    head => Ok(head
                        .ok()
                        .and_then(|it| text(&it.headers, "content-length")?.parse::<u64>().ok())),
                }
            })
        };
        let sizes: Vec<_> =
            stream::iter(1..=count).map(size_of).buffered(PARTS_AT_ONCE).try_collect().await?;
        let (mut parts, mut end) = (Vec::new(), 0);
        for size in sizes {
            let least = if parts.len() + 1 == usize::from(count) { 1 } else { MIN_PART_BYTES };
            let Some(size) = size.filter(|size| (least..=MAX_PUT_BYTES).contains(size)) else {
                return Ok(None);
            };
            parts.push(end..end + size);
            end += size;
        }
        Ok((end == self.version.size).then_some(parts))
    }

    /// First aborts what an import that was killed has left of this key.
    async fn start_upload(&self, description: &Description) -> Result<Upload, Failure> {
        let upload =
            |id| Upload { bucket: self.bucket.name.clone(), key: self.version.key.clone(), id };
        let ids_from = async |request: Request| {
            self.target
                .send(request.query("uploads", ""))
                .await
                .and_then(|it| it.texts("UploadId"))
                .map_err(Target)
        };
        let listing =
            Request::new(Method::GET, &self.bucket.name, "").query("encoding-type", "url");
        for id in
            ids_from(listing.query("prefix", &self.version.key).query("max-uploads", "16")).await?
        {
            if id.ends_with(&hex::encode(headers::UPLOAD_ID_END)) {
                // One of a longer key is not found under this one.
                _ = self.target.send(upload(id).request(Method::DELETE)).await;
            }
        }
        Ok(upload(ids_from(description.add_to(self.to_key(Method::POST))).await?.concat()))
    }

    async fn finish_upload(
        &self,
        upload: &Upload,
        parts: Vec<Range<u64>>,
        checks_etag: bool,
    ) -> Result<(), Failure> {
        let copies = stream::iter(parts.into_iter().zip(1..)).map(|(bytes, number)| {
            let copy = move |target| self.copy_part(target, upload.part(number), bytes.clone());
            self.bucket.import.patiently(copy)
        });
        let etags: Vec<String> = copies.buffered(PARTS_AT_ONCE).try_collect().await?;
        let md5s = hex::decode(etags.concat().replace('"', "")).unwrap_or_default();
        if checks_etag && !etag_of(self.version).starts_with(&hex::encode(Md5::digest(md5s))) {
            return Err(wrong_etag());
        }
        let etags = &etags;
        let complete = |target: Client| async move {
            target.send(self.with_origin(upload.completion(etags))).await.map(drop).map_err(Target)
        };
        self.bucket.import.patiently(complete).await
    }

    /// Returns its ETag.
    async fn copy_part(
        &self,
        target: Client,
        put: Request,
        bytes: Range<u64>,
    ) -> Result<String, Failure> {
        let (_permit, size) =
            (self.bucket.import.transfers.acquire().await, bytes.end - bytes.start);
        let get = self
            .to_source(Method::GET)
            .header("range", format!("bytes={}-{}", bytes.start, bytes.end - 1));
        Ok(relay(self.download(get, size).await?, size, &target, put).await?.meta().etag)
    }
}
