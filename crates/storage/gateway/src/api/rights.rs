//! Which action each S3 operation is, and on what.

use http::Method;
use keyfall_proto::view::{Action, Credential, Resource};
use s3s::path::S3Path;
use s3s::{S3Result, s3_error};

use super::Caller;

impl Caller {
    pub(super) fn authorize(&self, action: Action, resource: Resource<'_>) -> S3Result {
        if self.rights.authorize(action, resource) {
            Ok(())
        } else if self.rights.authorize(action, Resource::Tenant) {
            Err(s3_error!(AccessDenied, "That is outside this access key's scope."))
        } else if self.rights.write {
            Err(s3_error!(AccessDenied, "This access key lacks the right `{action}`."))
        } else {
            Err(s3_error!(AccessDenied, "This access key may only read, and lacks `{action}`."))
        }
    }

    fn authorize_any(&self, actions: &[Action], resource: Resource<'_>) -> S3Result {
        let held = actions.iter().find(|action| self.rights.authorize(**action, Resource::Tenant));
        self.authorize(*held.unwrap_or(&actions[0]), resource)
    }

    /// Runs before the body is read. An operation that is not listed counts as a bucket's setting.
    pub fn authorize_operation(&self, name: &str, method: &Method, path: &S3Path) -> S3Result {
        use Action::*;
        let bucket = path.get_bucket_name().unwrap_or_default();
        let object = Resource::Keys(bucket, path.get_object_key().unwrap_or_default());
        let (part, whole) = (Resource::PartOf(bucket), Resource::Keys(bucket, ""));
        match name {
            "GetObject"
            | "HeadObject"
            | "GetObjectAttributes"
            | "GetObjectTagging"
            | "GetObjectAcl" => self.authorize(Read, object),
            // A copy authorizes its source too, and an upload any lock that it sets.
            "PutObject"
            | "CopyObject"
            | "CreateMultipartUpload"
            | "UploadPart"
            | "UploadPartCopy"
            | "CompleteMultipartUpload"
            | "AbortMultipartUpload"
            | "PutObjectTagging"
            | "DeleteObjectTagging"
            | "PutObjectAcl" => self.authorize(Write, object),
            "ListParts" => self.authorize_any(&[List, Write], object),
            "GetObjectRetention" | "GetObjectLegalHold" => {
                self.authorize_any(&[Read, Lock], object)
            }
            "PutObjectRetention" | "PutObjectLegalHold" => self.authorize(Lock, object),
            // These go on to authorize each key, the prefix, and each bucket.
            "DeleteObject" | "DeleteObjects" => self.authorize_any(&[Delete, DeleteVersion], part),
            "ListObjects" | "ListObjectsV2" | "ListObjectVersions" | "ListMultipartUploads" => {
                self.authorize(List, part)
            }
            "ListBuckets" => self.authorize(List, Resource::Tenant),
            // Clients ask these before any other work.
            "HeadBucket"
            | "GetBucketLocation"
            | "GetBucketVersioning"
            | "GetObjectLockConfiguration" => self.authorize_any(&Action::ALL, part),
            // Its rules delete objects and versions.
            "PutBucketLifecycleConfiguration" => [Configure, Delete, DeleteVersion]
                .into_iter()
                .try_for_each(|action| self.authorize(action, whole)),
            _ if method.is_safe() => self.authorize_any(&[Configure, Read], whole),
            _ => self.authorize(Configure, whole),
        }
    }

    pub(super) fn check_expiry(&self) -> S3Result {
        let (member, id) = (&self.backend.member, &self.access_key.0);
        let view = member.view();
        if !member.has_access_key_ended(&view, id) {
            return Ok(());
        }
        let now = member.expiry_clock(&Credential::access_key(id));
        Err(match view.end_of_access_key(id).filter(|end| *end <= now) {
            Some(end) => s3_error!(AccessDenied, "This access key expired at {end}."),
            None => s3_error!(AccessDenied, "This access key expired at the end of its overlap."),
        })
    }
}
