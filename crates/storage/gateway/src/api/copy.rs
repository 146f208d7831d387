//! `CopyObject` and `UploadPartCopy`. A chunk has one owner, so a copy copies bytes (rule 7).

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use http::HeaderMap;
use keyfall_objects::{
    Algorithm, Condition, Found, Object, ObjectChange, Query, Refusal, Selected, Selection,
    Versioning, Wanted,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::view::{Action, Resource};
use keyfall_types::VersionId;
use s3s::dto::{
    CopyObjectInput, CopyObjectOutput, CopyObjectResult, CopyPartResult, CopySource,
    UploadPartCopyInput, UploadPartCopyOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};
use tokio::time::timeout;

use super::conditions::{ReadConditions, Verdict};
use super::convert::{self, number_header, text_header, with_checksum};
use super::late::{LONGEST_SILENCE, Late, expects_early_answers};
use super::put::check_body_size;
use super::{Caller, Reply, attributes, is_no_object};
use crate::checksum::{self, Claims};
use crate::data::{self, Failure, RACE_RETRIES, Staged};
use crate::error::{lacking, raced, refused};

const SMALL_COPY_BYTES: u64 = 4 << 20;

struct Source {
    name: ObjectName,
    named_version: Option<VersionId>,
    shown_version: Option<String>,
    object: Object,
    selected: Selected,
}

impl Source {
    fn size(&self) -> u64 {
        self.selected.bytes.end - self.selected.bytes.start
    }

    /// What keeps a copy onto itself from undoing a write that comes while it runs.
    fn guard(&self, to: &ObjectName) -> Vec<Condition> {
        let object = || self.object.clone().into();
        match self.named_version {
            _ if self.name != *to => Vec::new(),
            // A named version can change too: its tags, and for `null` all of it.
            Some(id) => vec![Condition::VersionUnchanged((id, object()))],
            None => vec![Condition::Unchanged(object())],
        }
    }
}

impl Caller {
    pub(super) async fn copy_object(
        self,
        request: S3Request<CopyObjectInput>,
    ) -> Reply<CopyObjectOutput> {
        let S3Request { mut input, headers, .. } = request;
        refuse_body(&headers)?;
        input.copy_source = self.meant_source(input.copy_source, &headers).await?;
        for _ in 0..RACE_RETRIES {
            if let Some(reply) = self.try_copy(input.clone(), &headers).await? {
                return Ok(reply);
            }
        }
        Err(raced())
    }

    /// `None` if the object was to be copied onto itself, and has changed meanwhile.
    async fn try_copy(
        &self,
        input: CopyObjectInput,
        headers: &HeaderMap,
    ) -> S3Result<Option<S3Response<CopyObjectOutput>>> {
        let mut attributes = attributes::from_headers(headers, self)?;
        let replaces_metadata = replaces(headers, "x-amz-metadata-directive")?;
        let name = self.object(&input.bucket, &input.key);
        let conditions = || ReadConditions::of_copy_source(headers);
        let source = self.source(input.copy_source.clone(), conditions(), None).await?;
        let changes_something = replaces_metadata
            || source.named_version.is_some()
            || input.storage_class.is_some()
            || input.server_side_encryption.is_some();
        if source.name == name && !changes_something {
            return Err(s3_error!(InvalidRequest, "A copy onto itself must replace the metadata."));
        }
        let copied = &source.object.attributes;
        if !replaces_metadata {
            attributes.headers.retain(|(name, _)| attributes::is_encryption(name));
            let described =
                copied.headers.iter().filter(|(name, _)| !attributes::is_encryption(name));
            attributes.headers.extend(described.cloned());
        }
        if !replaces(headers, "x-amz-tagging-directive")? {
            attributes.tags.clone_from(&copied.tags);
        }
        if source.name.bucket != name.bucket {
            self.backend.check_bucket(&self.bucket(&name.bucket)).await?;
        }
        let asked =
            input.checksum_algorithm.map(|name| checksum::parse(name.as_str())).transpose()?;
        let algorithm = asked.or(source.object.checksum.as_ref().map(|sum| sum.kind.algorithm));
        let copy_source_version_id = source.shown_version.clone();
        let mut commit = self.conditional_commit(headers)?;
        let own_conditions = commit.conditions.len();
        let guard = source.guard(&name);
        commit.conditions.extend(guard.iter().cloned());
        let answer = attributes::encryption_headers(&attributes);
        let (staging, is_late) = self.begin_copy(source, name.clone(), algorithm, headers).await?;
        if is_late {
            self.check_target(&name, &commit.conditions[..own_conditions]).await?;
            commit.chosen_id = Some(self.choose_id(&name).await?);
        }
        let output = |version: Option<VersionId>, copy_object_result| CopyObjectOutput {
            copy_object_result,
            copy_source_version_id,
            version_id: version.map(convert::version_text),
            ..Default::default()
        };
        let (caller, chosen_id, conditions) = (self.clone(), commit.chosen_id, conditions());
        let finish = async move {
            let staged = staging.await?;
            let result = CopyObjectResult {
                e_tag: convert::body_etag(staged.md5),
                checksum_type: Some(convert::checksum_type(staged.checksum.kind)),
                ..Default::default()
            };
            let mut result = with_checksum!(result, Some(&staged.checksum), 0);
            let change = |body| ObjectChange::Put { body, attributes, commit };
            let changed = match staged.commit(caller.warrant(), change).await {
                Err(error)
                    if !guard.is_empty() && *error.code() == S3ErrorCode::PreconditionFailed =>
                {
                    let source = caller.source(input.copy_source, conditions, None).await?;
                    let is_unchanged = source.guard(&name) == guard;
                    return if is_unchanged && own_conditions > 0 { Err(error) } else { Ok(None) };
                }
                changed => changed?,
            };
            result.last_modified = convert::modified(changed.modified);
            Ok(Some((changed.version, result)))
        };
        if is_late {
            let shown_id = chosen_id.filter(|id| *id != VersionId::NULL);
            let mut response = S3Response::with_headers(output(shown_id, None), answer);
            let result = async { Ok(finish.await?.ok_or_else(raced)?.1) };
            response.extensions.insert(Late::new(result));
            return Ok(Some(response));
        }
        let respond =
            |(version, result)| S3Response::with_headers(output(version, Some(result)), answer);
        Ok(finish.await?.map(respond))
    }

    /// The commit decides. But once the answer has begun, a client can no longer be told why it failed.
    async fn check_target(&self, name: &ObjectName, conditions: &[Condition]) -> S3Result {
        let query = Query::Version { name: name.clone(), version: None, bytes: Wanted::Nothing };
        let current = match self.backend.read::<Found>(query).await {
            Err(Failure::Refused(Refusal::NoSuchKey)) => None,
            found => Some(found?.version).filter(|latest| latest.object.is_some()),
        };
        keyfall_objects::check_write(conditions, current.as_ref()).map_err(refused)
    }

    /// The version's id is a header, so an early answer needs it before the commit.
    async fn choose_id(&self, name: &ObjectName) -> S3Result<VersionId> {
        let home = self.backend.home(&self.bucket(&name.bucket)).await?;
        if home.state.config.versioning == Versioning::Enabled {
            return Ok(VersionId(rand::random()));
        }
        Ok(VersionId::NULL)
    }

    pub(super) async fn upload_part_copy(
        self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Reply<UploadPartCopyOutput> {
        refuse_body(&request.headers)?;
        let input = request.input;
        let number = convert::parse_part_number(input.part_number)?;
        let upload = convert::parse_upload(&input.upload_id)?;
        let range = input.copy_source_range.as_deref().map(parse_range).transpose()?;
        let name = self.object(&input.bucket, &input.key);
        let started = self.read_upload(&name, upload, 0, 0).await?.upload;
        let source = self.meant_source(input.copy_source, &request.headers).await?;
        let source =
            self.source(source, ReadConditions::of_copy_source(&request.headers), range).await?;
        let copy_source_version_id = source.shown_version.clone();
        let algorithm = started.checksum.map(|kind| kind.algorithm);
        let (staging, is_late) = self.begin_copy(source, name, algorithm, &request.headers).await?;
        let finish = async move {
            let staged = staging.await?;
            let result =
                CopyPartResult { e_tag: convert::body_etag(staged.md5), ..Default::default() };
            let mut result = with_checksum!(result, algorithm.map(|_| &staged.checksum), 0);
            let change = |body| ObjectChange::PutPart { upload, number, body };
            result.last_modified =
                convert::modified(staged.commit(self.warrant(), change).await?.modified);
            Ok(result)
        };
        let output = UploadPartCopyOutput { copy_source_version_id, ..Default::default() };
        let mut response =
            S3Response::with_headers(output, attributes::encryption_headers(&started.attributes));
        if is_late {
            response.extensions.insert(Late::new(finish));
        } else {
            response.output.copy_part_result = Some(finish.await?);
        }
        Ok(response)
    }

    /// Copies for as long as a client may be kept waiting. Returns the copy, and whether it is still
    /// under way. A small one is slow only by a fault, which a status tells better than a late error.
    async fn begin_copy(
        &self,
        source: Source,
        to: ObjectName,
        algorithm: Option<Algorithm>,
        headers: &HeaderMap,
    ) -> S3Result<(BoxFuture<'static, S3Result<Staged>>, bool)> {
        let may_be_late = source.size() > SMALL_COPY_BYTES && expects_early_answers(headers);
        let caller = self.clone();
        let mut staging = async move { caller.copy(source, to, algorithm).await }.boxed();
        let staged = match timeout(LONGEST_SILENCE, &mut staging).await {
            Ok(staged) => staged?,
            Err(_) if may_be_late => return Ok((staging, true)),
            Err(_) => staging.await?,
        };
        Ok((async { Ok(staged) }.boxed(), false))
    }

    /// Some clients write a space in the source as a plus, and others leave a plus unescaped. s3s
    /// gives the second reading. The one that exists is meant.
    async fn meant_source(&self, literal: CopySource, headers: &HeaderMap) -> S3Result<CopySource> {
        let text = text_header(headers, "x-amz-copy-source").unwrap_or_default();
        // No version id has a space.
        let (name, version) = text.split_at(text.find("?versionId=").unwrap_or(text.len()));
        let spaced = name.contains('+').then(|| name.replace('+', "%20") + version);
        let spaced = spaced.and_then(|text| CopySource::parse(&text).ok());
        let Some(spaced) = spaced else { return Ok(literal) };
        match (self.exists(&literal).await?, self.exists(&spaced).await?) {
            (true, true) => Err(s3_error!(
                InvalidArgument,
                "The source names two objects, since + may be a space. Write %2B or %20 for it."
            )),
            (true, false) => Ok(literal),
            (false, _) => Ok(spaced),
        }
    }

    async fn exists(&self, source: &CopySource) -> S3Result<bool> {
        let (name, version) = self.named_by(source)?;
        if self.authorize(Action::Read, Resource::Keys(&name.bucket, &name.key)).is_err() {
            return Ok(false);
        }
        match self.find(name, version, Wanted::Nothing).await {
            Err(error) if is_no_object(&error) => Ok(false),
            found => found.map(|_| true),
        }
    }

    fn named_by<'a>(&self, source: &'a CopySource) -> S3Result<(ObjectName, Option<&'a str>)> {
        let CopySource::Bucket { bucket, key, version_id } = source else {
            return Err(lacking("access points"));
        };
        Ok((self.object(bucket, key), version_id.as_deref()))
    }

    /// `range` is the first and the last byte.
    async fn source(
        &self,
        source: CopySource,
        conditions: ReadConditions,
        range: Option<(u64, u64)>,
    ) -> S3Result<Source> {
        let (name, version) = self.named_by(&source)?;
        self.authorize(Action::Read, Resource::Keys(&name.bucket, &name.key))?;
        let selection = range
            .map_or(Selection::All, |(first, last)| Selection::Range { first, last: Some(last) });
        let (object, found) = self.find(name.clone(), version, Wanted::Chunks(selection)).await?;
        if conditions.judge(object.etag, found.version.modified) != Verdict::Proceed {
            return Err(refused(Refusal::PreconditionFailed));
        }
        let version_id = Some(found.version.shown_id());
        self.touched.note_object(&name.bucket, &name.key, version_id);
        let shown_version = convert::shown_version(&found);
        let selected =
            (found.selected.filter(|_| range.is_none_or(|(_, last)| last < object.size)))
                .ok_or_else(|| s3_error!(InvalidRange, "The range lies outside the source."))?;
        Ok(Source {
            name,
            named_version: convert::parse_version(version)?,
            shown_version,
            object,
            selected,
        })
    }

    async fn copy(
        &self,
        source: Source,
        to: ObjectName,
        algorithm: Option<Algorithm>,
    ) -> S3Result<Staged> {
        let size = source.size();
        check_body_size(size)?;
        // At once, or copies that each held one part would wait for each other.
        let for_reads = data::download_bytes(&source.selected);
        let mut buffers = self.buffers(data::window_bytes(size) + for_reads).await?;
        let memory = buffers.split_off(for_reads);
        let oldest_key = source.object.key_versions.first().copied();
        let bytes = self.download(source.name, oldest_key, source.selected, memory).await?;
        let bytes = bytes.map(|chunk| self.check_key().and(chunk));
        let algorithm = algorithm.unwrap_or(checksum::DEFAULT);
        let staged =
            data::stage(&self.backend, &self.exchange, to, size..=size, algorithm, bytes).await?;
        self.confirm_access().await.map(|()| staged)
    }
}

fn refuse_body(headers: &HeaderMap) -> S3Result {
    if number_header(headers, "content-length").is_some_and(|bytes| bytes > 0) {
        return Err(s3_error!(InvalidRequest, "A copy has no body."));
    }
    Claims::refuse_in("a copy", headers)
}

fn replaces(headers: &HeaderMap, directive: &str) -> S3Result<bool> {
    match text_header(headers, directive) {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(_) => Err(s3_error!(InvalidArgument, "{directive} must be COPY or REPLACE.")),
    }
}

fn parse_range(text: &str) -> S3Result<(u64, u64)> {
    match s3s::dto::Range::parse(text) {
        Ok(s3s::dto::Range::Int { first, last: Some(last) }) => Ok((first, last)),
        _ => Err(s3_error!(InvalidArgument, "The source's range must be bytes=FIRST-LAST.")),
    }
}
