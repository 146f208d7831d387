//! `PutObject` and `UploadPart`.

use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use keyfall_objects::{Algorithm, Body, Checksum, ChecksumKind, ObjectChange, Query, UploadPage};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::MAX_CHUNK_BYTES;
use keyfall_types::UploadId;
use s3s::dto::{PutObjectInput, PutObjectOutput, StreamingBlob, UploadPartInput, UploadPartOutput};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::convert::{self, number_header, text_header};
use super::{Caller, Reply, attributes};
use crate::checksum::{self, Claims, Hasher};
use crate::config::MAX_BODY_BYTES;
use crate::data::{self, Staged};

/// A body that a client is about to send.
struct Offered {
    size: u64,
    claims: Claims,
    body: Option<StreamingBlob>,
}

impl Offered {
    fn new(headers: &HeaderMap, body: Option<StreamingBlob>) -> S3Result<Self> {
        let size = number_header(headers, "content-length").ok_or_else(|| {
            s3_error!(MissingContentLength, "The Content-Length header is missing.")
        })?;
        check_body_size(size)?;
        check_is_whole(headers, size)?;
        Ok(Self { size, claims: Claims::from_headers(headers)?, body })
    }
}

pub(super) fn check_body_size(size: u64) -> S3Result {
    if size > MAX_BODY_BYTES {
        return Err(s3_error!(EntityTooLarge, "One request carries at most 5 GiB. Use parts."));
    }
    Ok(())
}

/// A client that resumes an upload sends only the rest, which must not replace the object or part.
fn check_is_whole(headers: &HeaderMap, size: u64) -> S3Result {
    let whole = || format!("bytes 0-{}/{size}", size.saturating_sub(1));
    if headers.get("content-range").is_some_and(|range| *range != whole()) {
        return Err(s3_error!(
            InvalidRequest,
            "A PUT replaces a whole object or part, not a range of one."
        ));
    }
    Ok(())
}

impl Caller {
    pub(super) async fn put_object(
        self,
        request: S3Request<PutObjectInput>,
    ) -> Reply<PutObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let offered = Offered::new(&headers, input.body)?;
        let attributes = attributes::from_headers(&headers, &self)?;
        if offered.size > MAX_CHUNK_BYTES as u64 {
            // Worth a call, to save the client a long upload to no bucket.
            Box::pin(self.backend.check_bucket(&self.bucket(&input.bucket))).await?;
        }
        let named = text_header(&headers, "x-amz-sdk-checksum-algorithm")
            .or(text_header(&headers, checksum::ALGORITHM_HEADER))
            .map(checksum::parse);
        let algorithm = offered.claims.algorithm().or(named.transpose()?);
        let (name, tags) = (self.object(&input.bucket, &input.key), attributes.tags.clone());
        let staged = self.receive(name.clone(), offered, algorithm, None).await?;
        let size = staged.size;

        let mut answer = attributes::encryption_headers(&attributes);
        convert::set_checksum(&mut answer, &staged.checksum, 0);
        let output = PutObjectOutput {
            e_tag: convert::body_etag(staged.md5),
            checksum_type: Some(convert::checksum_type(staged.checksum.kind)),
            ..Default::default()
        };
        let commit = self.conditional_commit(&headers)?;
        let changed = staged
            .commit(self.warrant(), |body| ObjectChange::Put { body, attributes, commit })
            .await?;
        self.add_expiration(&mut answer, &name, changed.lifecycle, (size, &tags, changed.modified))
            .await;
        let version_id = changed.shown_id();
        Ok(S3Response::with_headers(PutObjectOutput { version_id, ..output }, answer))
    }

    pub(super) async fn upload_part(
        self,
        request: S3Request<UploadPartInput>,
    ) -> Reply<UploadPartOutput> {
        let S3Request { input, headers, .. } = request;
        let offered = Offered::new(&headers, input.body)?;
        let number = convert::parse_part_number(input.part_number)?;
        let upload = convert::parse_upload(&input.upload_id)?;
        let name = self.object(&input.bucket, &input.key);
        let started = self.read_upload(&name, upload, 0, 0).await?.upload;
        let algorithm =
            match (started.checksum.map(|kind| kind.algorithm), offered.claims.algorithm()) {
                (Some(wanted), Some(sent)) if wanted != sent => {
                    let wanted = checksum::name(wanted);
                    return Err(s3_error!(
                        InvalidRequest,
                        "This upload's parts need {wanted} checksums."
                    ));
                }
                (wanted, sent) => wanted.or(sent),
            };
        // The completion of such an upload may come with the object's default checksum.
        let needs_second =
            started.checksum.is_none() && algorithm.is_some_and(|sent| sent != checksum::DEFAULT);
        let mut second = needs_second.then(|| Hasher::new(checksum::DEFAULT));
        let staged = self.receive(name, offered, algorithm, second.as_mut()).await?;
        let kind = ChecksumKind { algorithm: checksum::DEFAULT, composite: false };
        let second_checksum = second.map(|hasher| Checksum { kind, value: hasher.finish() });

        let mut answer = attributes::encryption_headers(&started.attributes);
        if algorithm.is_some() {
            convert::set_checksum(&mut answer, &staged.checksum, 0);
        }
        let output =
            UploadPartOutput { e_tag: convert::body_etag(staged.md5), ..Default::default() };
        let change =
            |body| ObjectChange::PutPart { upload, number, body: Body { second_checksum, ..body } };
        staged.commit(self.warrant(), change).await?;
        Ok(S3Response::with_headers(output, answer))
    }

    pub(super) async fn read_upload(
        &self,
        name: &ObjectName,
        upload: UploadId,
        after_part: u16,
        limit: u16,
    ) -> S3Result<UploadPage> {
        Ok(self
            .backend
            .read(Query::Upload { name: name.clone(), upload, after_part, limit })
            .await?)
    }

    /// Stores a body, and checks it against all that the client said of it.
    async fn receive(
        &self,
        name: ObjectName,
        offered: Offered,
        algorithm: Option<Algorithm>,
        mut second: Option<&mut Hasher>,
    ) -> S3Result<Staged> {
        let _buffers = self.buffers(data::window_bytes(offered.size)).await?;
        let body = stream::iter(offered.body).flatten().map_err(|_| incomplete());
        let body = body.inspect_ok(|bytes| second.iter_mut().for_each(|sum| sum.update(bytes)));
        let algorithm = algorithm.unwrap_or(checksum::DEFAULT);
        let sizes = if self.is_length_a_bound { 0 } else { offered.size }..=offered.size;
        let staged =
            data::stage(&self.backend, &self.exchange, name, sizes, algorithm, body).await?;
        let trailers = self.trailers.get().ok_or_else(incomplete)?;
        offered.claims.check(staged.md5, &staged.checksum, Some(trailers))?;
        self.confirm_access().await?;
        Ok(staged)
    }
}

/// The front answers with the body's own failure, where it knows one.
fn incomplete() -> s3s::S3Error {
    s3_error!(IncompleteBody, "The body is cut short or badly framed.")
}
