//! Starting, completing, aborting and inspecting multipart uploads.

use http::HeaderMap;
use keyfall_objects::{
    Algorithm, Assembly, Checksum, ChecksumKind, Etag, Layout, ObjectChange, Part, PartContent,
    Refusal, UploadPage, Wanted,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_types::{Timestamp, UploadId};
use s3s::dto::{
    self, AbortMultipartUploadInput, AbortMultipartUploadOutput, CompleteMultipartUploadInput,
    CompleteMultipartUploadOutput, CompletedPart, CreateMultipartUploadInput,
    CreateMultipartUploadOutput, ListPartsInput, ListPartsOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::convert::{self, checksum_field, text_header, with_checksum};
use super::{Caller, Reply, attributes};
use crate::checksum::{self, Claims};
use crate::config::{MAX_OBJECT_BYTES, MAX_PARTS, MIN_PART_BYTES};
use crate::data::{Failure, RACE_RETRIES};
use crate::error::{raced, refused};
use crate::md5::Md5;

/// What the answer to a completion says.
struct Completed {
    etag: Etag,
    size: u64,
    checksum: Option<Checksum>,
    version_id: Option<String>,
    headers: HeaderMap,
}

impl Caller {
    pub(super) async fn create_multipart_upload(
        self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let S3Request { input, headers, .. } = request;
        let attributes = attributes::from_headers(&headers, &self)?;
        Claims::refuse_in("the start of an upload", &headers)?;
        let checksum = checksum_kind(&headers)?;
        self.backend.check_quota(self.tenant)?;
        let answer = attributes::encryption_headers(&attributes);
        // Starts with the time, so that a key's uploads are listed in the order they began.
        let upload = u128::from(Timestamp::now().0) << 80 | rand::random::<u128>() >> 48;
        let mut upload = UploadId(upload.to_be_bytes());
        if let Some(end) = upload.0.last_chunk_mut().filter(|_| self.rights.imports()) {
            *end = keyfall_proto::import::UPLOAD_ID_END;
        }
        let change =
            ObjectChange::StartUpload { upload, checksum, attributes, keeps_steady_time: true };
        self.backend.change(self.warrant(), self.object(&input.bucket, &input.key), change).await?;
        let output = CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: convert::echoed_key(input.key),
            upload_id: Some(upload.to_string()),
            checksum_algorithm: checksum.map(convert::checksum_algorithm),
            checksum_type: checksum.map(convert::checksum_type),
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, answer))
    }

    pub(super) async fn complete_multipart_upload(
        self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let S3Request { input, headers, .. } = request;
        let upload = convert::parse_upload(&input.upload_id)?;
        let name = self.object(&input.bucket, &input.key);
        let mut listed = input.multipart_upload.and_then(|list| list.parts).unwrap_or_default();
        // A client that sent a part twice may list it twice. The later entry counts.
        listed.reverse();
        listed.dedup_by_key(|part| part.part_number);
        listed.reverse();
        let asked_for = listed.iter().map(md5_of).collect::<Option<_>>().map(etag_of_parts);
        let completed = match self.complete(&name, upload, listed, &headers).await {
            Err(error) if *error.code() == S3ErrorCode::NoSuchUpload => {
                let earlier = self.completed_earlier(name, upload).await?;
                let earlier =
                    earlier.filter(|earlier| Some(earlier.etag) == asked_for).ok_or(error)?;
                check_announced_size(earlier.size, &headers)?;
                check_claim(earlier.checksum.as_ref(), earlier.etag.parts, &headers)?;
                earlier
            }
            outcome => outcome?,
        };
        let output = CompleteMultipartUploadOutput {
            location: Some(request.uri.path().to_owned()),
            bucket: Some(input.bucket),
            key: convert::echoed_key(input.key),
            e_tag: convert::etag(completed.etag),
            version_id: completed.version_id,
            checksum_type: completed.checksum.as_ref().map(|sum| convert::checksum_type(sum.kind)),
            ..Default::default()
        };
        let output = with_checksum!(output, &completed.checksum, completed.etag.parts);
        Ok(S3Response::with_headers(output, completed.headers))
    }

    async fn complete(
        &self,
        name: &ObjectName,
        id: UploadId,
        mut listed: Vec<CompletedPart>,
        headers: &HeaderMap,
    ) -> S3Result<Completed> {
        let mut retries = 0..RACE_RETRIES;
        loop {
            let UploadPage { upload, parts } = self.read_upload(name, id, 0, MAX_PARTS).await?;
            self.backend.check_object_quota(self.tenant)?;
            let chosen = choose(&parts, &mut listed)?;
            let size = total_size(&chosen)?;
            check_announced_size(size, headers)?;
            let etag = etag_of_parts(chosen.iter().map(|part| part.md5).collect());
            let checksum = object_checksum(upload.checksum, &chosen, headers)?;
            let parts = chosen.iter().map(|part| (part.number, part.write)).collect();
            let contents = chosen.iter().map(|part| PartContent::of(part)).collect();
            let assembly = Assembly { parts, md5: etag.md5, checksum: checksum.clone(), contents };
            let commit = self.conditional_commit(headers)?;
            let change = ObjectChange::CompleteUpload { upload: id, assembly, commit };
            let version_id = match self.backend.change(self.warrant(), name.clone(), change).await {
                // A part was sent again meanwhile, perhaps with the same bytes.
                Err(Failure::Refused(Refusal::InvalidPart)) => {
                    retries.next().ok_or_else(raced)?;
                    continue;
                }
                changed => changed?.shown_id(),
            };
            let headers = attributes::encryption_headers(&upload.attributes);
            return Ok(Completed { etag, size, checksum, version_id, headers });
        }
    }

    /// A client that missed the first answer gets it again, while the object is the latest.
    async fn completed_earlier(
        &self,
        name: ObjectName,
        id: UploadId,
    ) -> S3Result<Option<Completed>> {
        let (object, found) = match self.find(name, None, Wanted::Nothing).await {
            Err(error) if *error.code() == S3ErrorCode::NoSuchKey => return Ok(None),
            outcome => outcome?,
        };
        Ok((object.layout == Layout::Parts(id)).then(|| Completed {
            etag: object.etag,
            size: object.size,
            version_id: convert::shown_version(&found),
            headers: attributes::encryption_headers(&object.attributes),
            checksum: object.checksum,
        }))
    }

    pub(super) async fn abort_multipart_upload(
        self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let input = request.input;
        let change = ObjectChange::AbortUpload(convert::parse_upload(&input.upload_id)?);
        self.backend.change(self.warrant(), self.object(&input.bucket, &input.key), change).await?;
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }

    pub(super) async fn list_parts(
        self,
        request: S3Request<ListPartsInput>,
    ) -> Reply<ListPartsOutput> {
        let input = request.input;
        let id = convert::parse_upload(&input.upload_id)?;
        let page_size = convert::page_size(input.max_parts)?;
        let marker = input.part_number_marker.unwrap_or(0).clamp(0, MAX_PARTS.into());
        let name = self.object(&input.bucket, &input.key);
        let UploadPage { upload, mut parts } =
            self.read_upload(&name, id, marker as u16, page_size + 1).await?;
        let is_truncated = parts.len() > page_size.into();
        parts.truncate(page_size.into());
        let describe = |part: &Part| {
            let described = dto::Part {
                part_number: Some(part.number.into()),
                size: Some(part.size as i64),
                e_tag: convert::body_etag(part.md5),
                last_modified: convert::modified(part.modified),
                ..Default::default()
            };
            with_checksum!(described, upload.checksum.and(part.checksum.as_ref()), 0)
        };
        Ok(S3Response::new(ListPartsOutput {
            bucket: Some(input.bucket),
            key: convert::echoed_key(input.key),
            upload_id: Some(input.upload_id),
            checksum_algorithm: upload.checksum.map(convert::checksum_algorithm),
            checksum_type: upload.checksum.map(convert::checksum_type),
            initiator: self.initiator(),
            owner: self.owner(),
            storage_class: Some(dto::StorageClass::from_static("STANDARD")),
            is_truncated: Some(is_truncated),
            max_parts: Some(page_size.into()),
            part_number_marker: Some(marker),
            next_part_number_marker: parts.last().map(|part| part.number.into()),
            parts: Some(parts.iter().map(describe).collect()),
            ..Default::default()
        }))
    }
}

/// Whether the request calls the checksum composite, if it names a type.
fn says_composite(headers: &HeaderMap) -> S3Result<Option<bool>> {
    match text_header(headers, "x-amz-checksum-type").map(str::to_ascii_uppercase).as_deref() {
        None => Ok(None),
        Some("COMPOSITE") => Ok(Some(true)),
        Some("FULL_OBJECT") => Ok(Some(false)),
        Some(_) => Err(s3_error!(InvalidRequest, "A checksum's type is COMPOSITE or FULL_OBJECT.")),
    }
}

fn checksum_kind(headers: &HeaderMap) -> S3Result<Option<ChecksumKind>> {
    let algorithm =
        text_header(headers, checksum::ALGORITHM_HEADER).map(checksum::parse).transpose()?;
    let composite = match (algorithm, says_composite(headers)?) {
        (None, None) => return Ok(None),
        (Some(Algorithm::Crc64Nvme), None | Some(false))
        | (Some(Algorithm::Crc32 | Algorithm::Crc32c), Some(false)) => false,
        (Some(algorithm), None | Some(true)) if algorithm != Algorithm::Crc64Nvme => true,
        _ => {
            return Err(s3_error!(
                InvalidRequest,
                "The checksum's type does not fit its algorithm."
            ));
        }
    };
    Ok(algorithm.map(|algorithm| ChecksumKind { algorithm, composite }))
}

fn md5_of(listed: &CompletedPart) -> Option<[u8; 16]> {
    hex::FromHex::from_hex(listed.e_tag.as_ref()?.value()).ok()
}

fn etag_of_parts(md5s: Vec<[u8; 16]>) -> Etag {
    Etag { md5: Md5::digest(md5s.as_flattened()), parts: md5s.len() as u16 }
}

/// The uploaded parts that the client lists.
fn choose<'a>(uploaded: &'a [Part], listed: &mut [CompletedPart]) -> S3Result<Vec<&'a Part>> {
    if listed.is_empty() {
        return Err(s3_error!(MalformedXML, "List at least one part."));
    }
    if !listed.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(s3_error!(InvalidPartOrder, "List the parts in ascending order."));
    }
    let find = |listed: &mut CompletedPart| {
        let index = uploaded.binary_search_by_key(&listed.part_number?, |part| part.number.into());
        let part = &uploaded[index.ok()?];
        let same_checksum = checksum::algorithms().into_iter().all(|algorithm| {
            let sum = part.checksum_in(algorithm);
            claimed_sum(listed, algorithm)
                .is_none_or(|claimed| sum.is_some_and(|sum| claimed == checksum::text(sum, 0)))
        });
        (same_checksum && md5_of(listed)? == part.md5).then_some(part)
    };
    listed
        .iter_mut()
        .map(|listed| find(listed).ok_or_else(|| refused(Refusal::InvalidPart)))
        .collect()
}

fn claimed_sum(listed: &mut CompletedPart, algorithm: Algorithm) -> Option<&str> {
    checksum_field!(listed, algorithm).as_deref().filter(|sum| !sum.is_empty())
}

fn total_size(parts: &[&Part]) -> S3Result<u64> {
    let size: u64 = parts.iter().map(|part| part.size).sum();
    if parts.iter().rev().skip(1).any(|part| part.size < MIN_PART_BYTES) {
        Err(s3_error!(EntityTooSmall, "Every part but the last must have at least 5 MiB."))
    } else if size > MAX_OBJECT_BYTES {
        Err(s3_error!(EntityTooLarge, "An object has at most 5 TiB."))
    } else {
        Ok(size)
    }
}

fn check_announced_size(size: u64, headers: &HeaderMap) -> S3Result {
    if text_header(headers, "x-amz-mp-object-size").is_some_and(|text| text.parse() != Ok(size)) {
        return Err(s3_error!(
            InvalidRequest,
            "The parts add up to {size} bytes, not the announced size."
        ));
    }
    Ok(())
}

/// The whole object's checksum, which must equal the one that the client sends, if it sends one.
fn object_checksum(
    chosen_at_start: Option<ChecksumKind>,
    parts: &[&Part],
    headers: &HeaderMap,
) -> S3Result<Option<Checksum>> {
    let claimed = Claims::from_headers(headers)?.checksum;
    let mut kind = chosen_at_start.unwrap_or_else(|| match &claimed {
        Some((algorithm, value)) => {
            let composite = value.as_ref().is_some_and(|value| value.contains('-'));
            ChecksumKind { algorithm: *algorithm, composite }
        }
        // A part's first checksum is the one that it was sent with, or else the default.
        None => {
            let first = parts.first().and_then(|part| part.checksum.as_ref());
            let algorithm = first.map_or(checksum::DEFAULT, |sum| sum.kind.algorithm);
            let composite = matches!(algorithm, Algorithm::Sha1 | Algorithm::Sha256);
            ChecksumKind { algorithm, composite }
        }
    });
    // Only these two can be of either type.
    if chosen_at_start.is_none() && matches!(kind.algorithm, Algorithm::Crc32 | Algorithm::Crc32c) {
        kind.composite = says_composite(headers)?.unwrap_or(kind.composite);
    }
    let computed = checksum::combine(kind, parts);
    check_claim(computed.as_ref(), parts.len() as u16, headers)?;
    Ok(computed)
}

fn check_claim(computed: Option<&Checksum>, parts: u16, headers: &HeaderMap) -> S3Result {
    let is_composite = computed.map(|sum| sum.kind.composite);
    if says_composite(headers)?.zip(is_composite).is_some_and(|(said, is)| said != is) {
        return Err(s3_error!(BadDigest, "The upload's checksum is of the other type."));
    }
    let Some((algorithm, value)) = Claims::from_headers(headers)?.checksum else { return Ok(()) };
    let Some(computed) = computed else {
        let name = checksum::name(algorithm);
        return Err(s3_error!(
            InvalidRequest,
            "The parts give no {name}. Begin the upload with it."
        ));
    };
    let text = checksum::text(computed, parts);
    let matches = |value: String| text == value || text.split('-').next() == Some(&value);
    if algorithm != computed.kind.algorithm || !value.is_some_and(matches) {
        return Err(s3_error!(BadDigest, "The parts do not match the object's checksum."));
    }
    Ok(())
}
