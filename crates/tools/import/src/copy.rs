//! Appends one version to a key's history in Keyfall.

use std::ops::Range;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use keyfall_proto::import as headers;
use keyfall_s3_client::{Client, Download, Entry, Error, Method, Request, Response, Upload};
use md5::{Digest, Md5};

use crate::bucket::Bucket;
use crate::checksum::{self, CHECKSUM, Checksum};
use crate::description::{Description, text};
use crate::history::{etag_of, id_of};
use crate::listing::Store;
use crate::parts::{self, PARTS_AT_ONCE, Parts};
use crate::retry::Failure::{self, Source, Target};

const LEAST_BYTES_PER_S: u64 = 32 << 10;
const LONGEST_STALL: Duration = Duration::from_secs(30);
/// For `--without`.
pub(crate) const ETAG_CHECK: &str = "etag-check";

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
            let delete = self.with_origin(self.to_key(Method::DELETE))?;
            return self.target.send(delete).await.map(|_| None).map_err(Target);
        }
        let description = match parts::are_needed(self.version) {
            true => Box::pin(self.in_parts()).await?,
            false => self.whole().await?,
        };
        Ok(description.not_carried)
    }

    fn to_key(&self, method: Method) -> Request {
        Request::new(method, &self.bucket.name, &self.version.key)
    }

    fn with_origin(&self, request: Request) -> Result<Request, Failure> {
        Ok((self.bucket.gate.pass_version(request)?)
            .header(headers::VERSION_ID, id_of(self.version))
            .header(headers::MODIFIED, self.version.modified_ms.to_string())
            .header(headers::ETAG, etag_of(self.version))
            .header(headers::AFTER, self.after.unwrap_or_default()))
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
        let download = self.download(checksum::ask_for(self.to_source(Method::GET)), size).await?;
        let mut description = self.describe(&download.headers).await?;
        description.drop_checksum_unless(|it| it.can_be_kept(self.version, None));
        let mut put = self.with_origin(description.add_to(self.to_key(Method::PUT)))?;
        if let Ok(md5) = hex::decode(etag_of(self.version))
            && self.checks_etag(&download.headers)
        {
            put = put.header("content-md5", BASE64_STANDARD.encode(md5));
        }
        if let Some(checksum) = &description.checksum {
            put = checksum.claim(put);
        }
        let checks_etag = self.checks_etag(&download.headers);
        match relay(download, size, self.target, put).await {
            Err(Target(error)) if checks_etag && error.code() == "BadDigest" => Err(wrong_etag()),
            sent => sent.map(|_| description),
        }
    }

    async fn in_parts(&self) -> Result<Description, Failure> {
        let request = |method| checksum::ask_for(self.to_source(method));
        let head = self.bucket.source().head(request).await.map_err(Source)?;
        self.check_unchanged(&head.headers)?;
        let mut description = self.describe(&head.headers).await?;
        let original = parts::read(self.bucket, Store::Source, self.version).await?;
        let count = parts::count_in_etag(self.version).map(usize::from);
        let checks_etag = original.as_ref().is_some_and(|it| Some(it.len()) == count)
            && self.checks_etag(&head.headers);
        description.drop_checksum_unless(|it| it.can_be_kept(self.version, original.as_ref()));
        let parts = original.unwrap_or_else(|| parts::even(self.version.size));
        let upload = self.start_upload(&description).await?;
        let outcome =
            self.finish_upload(&upload, parts, checks_etag, description.checksum.as_ref()).await;
        if outcome.is_err() {
            // If this fails too, the next run or the bucket's opening aborts it.
            _ = self.target.send(upload.request(Method::DELETE)).await;
        }
        outcome.map(|()| description)
    }

    async fn start_upload(&self, description: &Description) -> Result<Upload, Failure> {
        let start = description.add_to(self.to_key(Method::POST)).query("uploads", "");
        let start = description.checksum.iter().fold(start, |start, it| it.announce(start));
        let ids = self.target.send(start).await.and_then(|it| it.texts("UploadId"));
        let (bucket, key) = (self.bucket.name.clone(), self.version.key.clone());
        Ok(Upload { bucket, key, id: ids.map_err(Target)?.concat() })
    }

    async fn finish_upload(
        &self,
        upload: &Upload,
        parts: Parts,
        checks_etag: bool,
        checksum: Option<&Checksum>,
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
            let completion =
                checksum.iter().fold(upload.completion(etags), |all, it| it.claim(all));
            match target.send(self.with_origin(completion)?).await {
                Err(error) if error.code() == "BadDigest" => Err(Failure::not_carried(format!(
                    "its parts do not match its checksum. To copy it all the same, give `--without {CHECKSUM}`"
                ))),
                answer => answer.map(drop).map_err(Target),
            }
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
        if bytes.is_empty() {
            return Ok(target.send(put).await.map_err(Target)?.meta().etag);
        }
        let (_permit, size) =
            (self.bucket.import.transfers.acquire().await, bytes.end - bytes.start);
        let get = self
            .to_source(Method::GET)
            .header("range", format!("bytes={}-{}", bytes.start, bytes.end - 1));
        Ok(relay(self.download(get, size).await?, size, &target, put).await?.meta().etag)
    }
}
