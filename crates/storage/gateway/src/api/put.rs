//! `PutObject` and `UploadPart`.

use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use keyfall_objects::{Algorithm, ObjectChange, Query, UploadPage};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::MAX_CHUNK_BYTES;
use keyfall_types::UploadId;
use s3s::dto::{PutObjectInput, PutObjectOutput, StreamingBlob, UploadPartInput, UploadPartOutput};
use s3s::{S3Error, S3Request, S3Response, S3Result, StdError, TrailingHeaders, s3_error};

use super::convert::{self, number_header, text_header};
use super::{Caller, Reply, attributes};
use crate::checksum::{self, Claims};
use crate::config::MAX_BODY_BYTES;
use crate::data::{self, Staged};
use crate::error::sha256_mismatch;

const DECODED_LENGTH: &str = "x-amz-decoded-content-length";

/// A body that a client is about to send.
struct Offered {
    size: u64,
    claims: Claims,
    body: Option<StreamingBlob>,
    trailers: Option<TrailingHeaders>,
}

impl Offered {
    fn new(
        headers: &HeaderMap,
        body: Option<StreamingBlob>,
        trailers: Option<TrailingHeaders>,
    ) -> S3Result<Self> {
        // s3s makes a handle for trailers exactly when it decodes `aws-chunked`.
        let header = if trailers.is_some() { DECODED_LENGTH } else { "content-length" };
        let size = number_header(headers, header)
            .ok_or_else(|| s3_error!(MissingContentLength, "The {header} header is missing."))?;
        if number_header(headers, DECODED_LENGTH).is_some_and(|decoded| decoded != size) {
            // The chunks' framing would be stored as part of the object.
            return Err(s3_error!(
                InvalidRequest,
                "An aws-chunked body needs a STREAMING- value in x-amz-content-sha256."
            ));
        }
        check_body_size(size)?;
        Ok(Self { size, claims: Claims::from_headers(headers)?, body, trailers })
    }
}

pub(super) fn check_body_size(size: u64) -> S3Result {
    if size > MAX_BODY_BYTES {
        return Err(s3_error!(EntityTooLarge, "One request carries at most 5 GiB. Use parts."));
    }
    Ok(())
}

impl Caller {
    pub(super) async fn put_object(
        self,
        request: S3Request<PutObjectInput>,
    ) -> Reply<PutObjectOutput> {
        let S3Request { input, headers, trailing_headers, .. } = request;
        let offered = Offered::new(&headers, input.body, trailing_headers)?;
        let attributes = attributes::from_headers(&headers, &self.backend.member)?;
        if offered.size > MAX_CHUNK_BYTES as u64 {
            // Worth a call, to spare the client a long upload to no bucket.
            self.backend.home(&self.bucket(&input.bucket)).await?;
        }
        let named = text_header(&headers, "x-amz-sdk-checksum-algorithm").map(checksum::parse);
        let algorithm = offered.claims.algorithm().or(named.transpose()?);
        let staged =
            self.receive(self.object(&input.bucket, &input.key), offered, algorithm).await?;

        let mut answer = attributes::encryption_headers(&attributes);
        convert::set_checksum(&mut answer, &staged.checksum, 0);
        let output = PutObjectOutput {
            e_tag: convert::body_etag(staged.md5),
            checksum_type: Some(convert::checksum_type(staged.checksum.kind)),
            ..Default::default()
        };
        let commit = self.conditional_commit(&headers);
        let changed = staged.commit(|body| ObjectChange::Put { body, attributes, commit }).await?;
        let version_id = changed.version.map(convert::version_text);
        Ok(S3Response::with_headers(PutObjectOutput { version_id, ..output }, answer))
    }

    pub(super) async fn upload_part(
        self,
        request: S3Request<UploadPartInput>,
    ) -> Reply<UploadPartOutput> {
        let S3Request { input, headers, trailing_headers, .. } = request;
        let offered = Offered::new(&headers, input.body, trailing_headers)?;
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
        let staged = self.receive(name, offered, algorithm).await?;

        let mut answer = attributes::encryption_headers(&started.attributes);
        if algorithm.is_some() {
            convert::set_checksum(&mut answer, &staged.checksum, 0);
        }
        let output =
            UploadPartOutput { e_tag: convert::body_etag(staged.md5), ..Default::default() };
        staged.commit(|body| ObjectChange::PutPart { upload, number, body }).await?;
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
    ) -> S3Result<Staged> {
        let _buffers = self.buffers(data::window_bytes(offered.size)).await?;
        let body = stream::iter(offered.body).flatten().map_err(body_error);
        let algorithm = algorithm.unwrap_or(checksum::DEFAULT);
        let staged = data::stage(&self.backend, name, offered.size, algorithm, body).await?;
        let trailers = offered.trailers.and_then(|trailers| trailers.take());
        offered.claims.check(staged.md5, &staged.checksum, trailers.as_ref())?;
        Ok(staged)
    }
}

/// s3s keeps the types of these errors private, which leaves only their text.
fn body_error(error: StdError) -> S3Error {
    match error.to_string() {
        text if text.ends_with("Sha256Mismatch") => sha256_mismatch(),
        text if text.ends_with("SignatureMismatch") => {
            s3_error!(SignatureDoesNotMatch, "A chunk of the body has a wrong signature.")
        }
        _ => s3_error!(IncompleteBody, "The body is cut short or badly framed."),
    }
}
