//! `DeleteObject` and `DeleteObjects`. The catalog checks holds, not this code (rule 8).

use futures::{StreamExt, stream};
use http::{HeaderMap, StatusCode};
use keyfall_objects::{Changed, Condition, ObjectChange};
use keyfall_proto::access_log::NO_ANSWER;
use keyfall_proto::view::{Action, Resource};
use s3s::dto::{
    self, DeleteObjectInput, DeleteObjectOutput, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ObjectIdentifier,
};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::{Caller, Reply, conditions, convert};
use crate::admission::Step;
use crate::config::{MAX_KEY_BYTES, MAX_PAGE};
use crate::error::status_of;

pub(super) const IF_MODIFIED_AT: &str = "x-amz-if-match-last-modified-time";
/// Enough for a range to commit them in large batches.
const DELETES_IN_FLIGHT: usize = 128;

impl Caller {
    pub(super) async fn delete_object(
        self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let modified = convert::text_header(&headers, IF_MODIFIED_AT).map(|text| {
            let date = crate::dates::parse_http(text).and_then(convert::date);
            date.ok_or_else(|| s3_error!(InvalidArgument, "{IF_MODIFIED_AT} is no HTTP date."))
        });
        let target = ObjectIdentifier {
            key: input.key,
            version_id: input.version_id,
            e_tag: conditions::required_etag(&headers)?.map(dto::ETag::Strong),
            last_modified_time: modified.transpose()?,
            size: input.if_match_size,
        };
        let changed = self
            .delete(&input.bucket, &target, input.bypass_governance_retention, &headers)
            .await?;
        Ok(S3Response::new(DeleteObjectOutput {
            delete_marker: changed.delete_marker.then_some(true),
            version_id: changed.shown_id(),
            ..Default::default()
        }))
    }

    pub(super) async fn delete_objects(
        self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, bypass_governance_retention, delete, .. } = request.input;
        if delete.objects.len() > MAX_PAGE as usize {
            return Err(s3_error!(MalformedXML, "One request deletes at most {MAX_PAGE} keys."));
        }
        self.backend.check_bucket(&self.bucket(&bucket)).await?;
        let mut outcomes = stream::iter(delete.objects)
            .map(|mut target| async {
                // Some clients send the element for every key.
                target.version_id.take_if(|id| id.is_empty());
                let place = (target.key.len() <= MAX_KEY_BYTES).then(|| {
                    let is_id = |id: &String| convert::parse_version(Some(id)).is_ok();
                    let version_id = target.version_id.clone().filter(is_id);
                    self.touched.note_object(&bucket, &target.key, version_id)
                });
                let note =
                    |status| place.into_iter().for_each(|it| self.touched.note_status(it, status));
                note(NO_ANSWER);
                let headers = HeaderMap::new();
                let delete = self.delete(&bucket, &target, bypass_governance_retention, &headers);
                let (step, delete) = (Step::KeyOfBatch, Box::pin(delete));
                let outcome =
                    self.backend.turns.take(self.tenant, &self.exchange, step, delete).await;
                let status = outcome.as_ref().map_or_else(status_of, |_| StatusCode::NO_CONTENT);
                note(status.as_u16());
                (target, outcome)
            })
            .buffered(DELETES_IN_FLIGHT);
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        while let Some((ObjectIdentifier { key, version_id, .. }, outcome)) = outcomes.next().await
        {
            match outcome {
                Ok(_) if delete.quiet == Some(true) => {}
                Ok(changed) => deleted.push(DeletedObject {
                    key: convert::echoed_key(key),
                    version_id,
                    delete_marker: changed.delete_marker.then_some(true),
                    delete_marker_version_id: changed.shown_id().filter(|_| changed.delete_marker),
                }),
                Err(error) => errors.push(dto::Error {
                    key: convert::echoed_key(key),
                    version_id: version_id.and_then(convert::echoed_key),
                    code: Some(error.code().as_str().to_owned()),
                    message: error.message().map(str::to_owned),
                }),
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn delete(
        &self,
        bucket: &str,
        target: &ObjectIdentifier,
        bypass: Option<bool>,
        headers: &HeaderMap,
    ) -> S3Result<Changed> {
        if !(1..=MAX_KEY_BYTES).contains(&target.key.len()) {
            return Err(s3_error!(InvalidArgument, "A key has 1 to {MAX_KEY_BYTES} bytes."));
        }
        let action =
            if target.version_id.is_some() { Action::DeleteVersion } else { Action::Delete };
        self.authorize(action, Resource::Keys(bucket, &target.key))?;
        // With its mark a weak ETag matches nothing, as in a header.
        let spelled = |etag| match etag {
            dto::ETag::Strong(etag) => etag,
            dto::ETag::Weak(etag) => format!("W/{etag}"),
        };
        let conditions = [
            target.e_tag.clone().map(spelled).map(conditions::must_match),
            target.last_modified_time.clone().map(convert::timestamp).map(Condition::Modified),
            target.size.map(|size| Condition::Size(size as u64)),
        ];
        let commit =
            self.with_origin(self.commit(conditions.into_iter().flatten().collect()), headers)?;
        if commit.origin.is_some() && target.version_id.is_none() {
            // An imported marker is new data.
            self.backend.check_quota(self.tenant)?;
        }
        let change = |version, bypass_governance| ObjectChange::Delete {
            version,
            bypass_governance,
            commit: commit.clone(),
        };
        let name = self.object(bucket, &target.key);
        self.change_bypassing(name, target.version_id.as_deref(), bypass, change).await
    }
}
