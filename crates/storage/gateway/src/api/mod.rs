//! S3's operations. Each runs as a [`Caller`], who can name only its own tenant's things.

mod amend;
mod attributes;
mod buckets;
mod conditions;
mod convert;
mod copy;
mod cors;
mod delete;
mod get;
mod import;
mod late;
mod lifecycle;
mod list;
mod lock;
mod multipart;
mod private;
mod put;
mod release;
mod rights;
mod tags;
mod touched;
mod unset;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use http::HeaderMap;
use keyfall_catalog::Warrant;
use keyfall_objects::{BucketName, Found, Query, Refusal, Wanted};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::view::{AccessKey, Rights};
use keyfall_types::{TenantId, Timestamp};
use s3s::dto::*;
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result};

pub(crate) use self::amend::{amend_error, amend_response, sole_condition};
pub(crate) use self::convert::http_date;
pub(crate) use self::convert::{fits_in_xml, number_header};
pub(crate) use self::late::{Late, Unfinished, element};
pub(crate) use self::touched::Touched;

use crate::budget::Share;
use crate::data::{Backend, Failure};
use crate::error::unknown_key;
use crate::front::{Exchange, LEASE_PATIENCE, await_lease};

type Reply<T> = S3Result<S3Response<T>>;

/// Set once the whole body has been found to be what was signed.
pub(crate) type Trailers = Arc<OnceLock<HeaderMap>>;

/// Whether the operations read this header themselves. s3s is stricter than S3, so never sees it.
pub(crate) fn parses_header(name: &str) -> bool {
    let condition = name.strip_prefix("x-amz-copy-source-").unwrap_or(name);
    keyfall_proto::metadata::is_metadata(name)
        || condition.starts_with("if-")
        || name.starts_with("response-")
        || matches!(name, "range" | lock::UNTIL | delete::IF_MODIFIED_AT)
}

#[derive(Clone)]
pub(crate) struct Caller {
    pub backend: Arc<Backend>,
    pub tenant: TenantId,
    pub rights: Rights,
    pub access_key: (String, AccessKey),
    pub signed_at: Timestamp,
    /// The headers for which [`parses_header`] holds.
    pub withheld: HeaderMap,
    pub trailers: Trailers,
    pub touched: Touched,
    /// The body is a form's file, which may be shorter than `Content-Length` says.
    pub is_length_a_bound: bool,
    /// The request has the header of `keyfall import --undelete`.
    undeletes: bool,
    exchange: Exchange,
}

impl Caller {
    pub fn new(
        backend: Arc<Backend>,
        id: &str,
        key: AccessKey,
        signed_at: Timestamp,
        exchange: Exchange,
    ) -> Self {
        let (tenant, rights, (withheld, trailers)) =
            (key.tenant, key.rights.clone(), Default::default());
        Self {
            backend,
            tenant,
            rights,
            access_key: (id.into(), key),
            signed_at,
            withheld,
            trailers,
            touched: Touched::default(),
            is_length_a_bound: false,
            undeletes: false,
            exchange,
        }
    }

    /// A body or a wait in a queue may take long, and the access key may have been revoked meanwhile.
    async fn confirm_access(&self) -> S3Result {
        self.confirm_access_within(LEASE_PATIENCE).await
    }

    /// `patience` is how long to wait for a lease.
    async fn confirm_access_within(&self, patience: Duration) -> S3Result {
        await_lease(&self.backend.member, patience).await?;
        self.check_key()
    }

    /// Fails once this node knows that the access key has expired or was revoked, or its tenant is suspended.
    pub fn check_key(&self) -> S3Result {
        let (member, (id, key)) = (&self.backend.member, &self.access_key);
        self.check_expiry()?;
        let view = member.view();
        if view.known_access_key(id) != Some(key) {
            Err(unknown_key())
        } else if view.is_suspended(self.tenant) {
            Err(crate::error::suspended())
        } else {
            Ok(())
        }
    }

    fn warrant(&self) -> Warrant {
        Warrant::AccessKey(self.access_key.0.clone())
    }

    pub fn owner_id(&self) -> String {
        format!("{:016x}", self.tenant.0)
    }

    fn owner(&self) -> Option<Owner> {
        Some(Owner { id: Some(self.owner_id()), display_name: Some(self.owner_id()) })
    }

    fn initiator(&self) -> Option<Initiator> {
        self.owner().map(|Owner { id, display_name }| Initiator { id, display_name })
    }

    fn bucket(&self, name: &str) -> BucketName {
        BucketName { tenant: self.tenant, name: name.to_owned() }
    }

    fn object(&self, bucket: &str, key: &str) -> ObjectName {
        ObjectName { tenant: self.tenant, bucket: bucket.to_owned(), key: key.to_owned() }
    }

    pub async fn buffers(&self, bytes: u64) -> S3Result<Share> {
        let Backend { turns, buffers, .. } = &*self.backend;
        let share = turns.take_buffers(self.tenant, &self.exchange, buffers, bytes).await?;
        self.confirm_access().await.map(|()| share)
    }

    /// A version that is an object. A delete marker is an error.
    async fn find(
        &self,
        name: ObjectName,
        version: Option<&str>,
        bytes: Wanted,
    ) -> S3Result<(keyfall_objects::Object, Found)> {
        let version = convert::parse_version(version)?;
        object_in(
            self.backend.read(Query::Version { name, version, bytes }).await,
            version.is_some(),
        )
        .inspect(|(_, found)| {
            self.touched.note_version(found.version.shown_id(), found.version.modified)
        })
    }
}

/// Whether [`Caller::find`] failed because it found nothing, or a delete marker.
fn is_no_object(error: &S3Error) -> bool {
    use S3ErrorCode::{MethodNotAllowed, NoSuchKey, NoSuchVersion};
    matches!(error.code(), NoSuchKey | NoSuchVersion | MethodNotAllowed)
}

fn object_in(
    answer: Result<Found, Failure>,
    names_version: bool,
) -> S3Result<(keyfall_objects::Object, Found)> {
    let mut found = match answer {
        Err(Failure::Refused(Refusal::NoSuchKey)) => return Err(convert::no_version_error()),
        outcome => outcome?,
    };
    match found.version.object.take() {
        Some(object) => Ok((object, found)),
        None => Err(convert::delete_marker_error(&found.version, names_version)),
    }
}

/// Hands each operation that Keyfall has to its caller's method of the same name.
pub(crate) struct Operations;

macro_rules! operations {
    ($($name:ident $method:ident($input:ty) -> $output:ty, $parameters:literal;)*) => {
        // The trait's `where` clauses turn off the compiler's cache of which types are `Send`. So the
        // futures are boxed in functions that have none, which saves over a minute of each build.
        impl S3 for Operations {$(
            fn $method<'life0, 'async_trait>(
                &'life0 self,
                request: S3Request<$input>,
            ) -> BoxFuture<'async_trait, Reply<$output>>
            where
                'life0: 'async_trait,
            {
                $method(request)
            }
        )*}

        $(fn $method(mut request: S3Request<$input>) -> BoxFuture<'static, Reply<$output>> {
            Box::pin(async move {
                let mut caller: Caller = request.extensions.remove().expect("admission adds it");
                request.headers.extend(std::mem::take(&mut caller.withheld));
                caller.undeletes = request.headers.contains_key(keyfall_proto::import::UNDELETE);
                caller.confirm_access().await?;
                caller.$method(request).await
            })
        })*

        /// `None` if Keyfall lacks the operation.
        pub(crate) fn known_operation(name: &str) -> Option<&'static str> {
            [$(stringify!($name)),*].into_iter().find(|known| *known == name)
        }

        /// The query parameters that an operation takes. `None` if Keyfall lacks the operation.
        pub(crate) fn parameters_of(operation: &str) -> Option<&'static str> {
            match operation {
                $(stringify!($name) => Some($parameters),)*
                _ => None,
            }
        }
    };
}

operations! {
    GetObject get_object(GetObjectInput) -> GetObjectOutput, "versionId partNumber";
    HeadObject head_object(HeadObjectInput) -> HeadObjectOutput, "versionId partNumber";
    GetObjectAttributes get_object_attributes(GetObjectAttributesInput)
        -> GetObjectAttributesOutput, "attributes versionId";
    PutObject put_object(PutObjectInput) -> PutObjectOutput, "";
    CopyObject copy_object(CopyObjectInput) -> CopyObjectOutput, "";
    DeleteObject delete_object(DeleteObjectInput) -> DeleteObjectOutput, "versionId";
    DeleteObjects delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput, "delete";

    CreateMultipartUpload create_multipart_upload(CreateMultipartUploadInput)
        -> CreateMultipartUploadOutput, "uploads";
    UploadPart upload_part(UploadPartInput) -> UploadPartOutput, "uploadId partNumber";
    UploadPartCopy upload_part_copy(UploadPartCopyInput)
        -> UploadPartCopyOutput, "uploadId partNumber";
    CompleteMultipartUpload complete_multipart_upload(CompleteMultipartUploadInput)
        -> CompleteMultipartUploadOutput, "uploadId";
    AbortMultipartUpload abort_multipart_upload(AbortMultipartUploadInput)
        -> AbortMultipartUploadOutput, "uploadId";
    ListParts list_parts(ListPartsInput)
        -> ListPartsOutput, "uploadId max-parts part-number-marker";

    ListObjects list_objects(ListObjectsInput)
        -> ListObjectsOutput, "prefix delimiter encoding-type marker max-keys";
    ListObjectsV2 list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output, "list-type prefix \
        delimiter encoding-type continuation-token start-after max-keys fetch-owner";
    ListObjectVersions list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput,
        "versions prefix delimiter encoding-type key-marker version-id-marker max-keys";
    ListMultipartUploads list_multipart_uploads(ListMultipartUploadsInput)
        -> ListMultipartUploadsOutput,
        "uploads prefix delimiter encoding-type key-marker upload-id-marker max-uploads";

    ListBuckets list_buckets(ListBucketsInput)
        -> ListBucketsOutput, "prefix continuation-token max-buckets bucket-region";
    CreateBucket create_bucket(CreateBucketInput) -> CreateBucketOutput, "";
    HeadBucket head_bucket(HeadBucketInput) -> HeadBucketOutput, "";
    DeleteBucket delete_bucket(DeleteBucketInput) -> DeleteBucketOutput, "";
    GetBucketLocation get_bucket_location(GetBucketLocationInput)
        -> GetBucketLocationOutput, "location";
    GetBucketVersioning get_bucket_versioning(GetBucketVersioningInput)
        -> GetBucketVersioningOutput, "versioning";
    PutBucketVersioning put_bucket_versioning(PutBucketVersioningInput)
        -> PutBucketVersioningOutput, "versioning";

    GetObjectLockConfiguration get_object_lock_configuration(GetObjectLockConfigurationInput)
        -> GetObjectLockConfigurationOutput, "object-lock";
    PutObjectLockConfiguration put_object_lock_configuration(PutObjectLockConfigurationInput)
        -> PutObjectLockConfigurationOutput, "object-lock";
    GetObjectRetention get_object_retention(GetObjectRetentionInput)
        -> GetObjectRetentionOutput, "retention versionId";
    PutObjectRetention put_object_retention(PutObjectRetentionInput)
        -> PutObjectRetentionOutput, "retention versionId";
    GetObjectLegalHold get_object_legal_hold(GetObjectLegalHoldInput)
        -> GetObjectLegalHoldOutput, "legal-hold versionId";
    PutObjectLegalHold put_object_legal_hold(PutObjectLegalHoldInput)
        -> PutObjectLegalHoldOutput, "legal-hold versionId";

    GetObjectTagging get_object_tagging(GetObjectTaggingInput)
        -> GetObjectTaggingOutput, "tagging versionId";
    PutObjectTagging put_object_tagging(PutObjectTaggingInput)
        -> PutObjectTaggingOutput, "tagging versionId";
    DeleteObjectTagging delete_object_tagging(DeleteObjectTaggingInput)
        -> DeleteObjectTaggingOutput, "tagging versionId";
    GetBucketTagging get_bucket_tagging(GetBucketTaggingInput) -> GetBucketTaggingOutput, "tagging";
    PutBucketTagging put_bucket_tagging(PutBucketTaggingInput) -> PutBucketTaggingOutput, "tagging";
    DeleteBucketTagging delete_bucket_tagging(DeleteBucketTaggingInput)
        -> DeleteBucketTaggingOutput, "tagging";

    GetBucketLifecycleConfiguration
        get_bucket_lifecycle_configuration(GetBucketLifecycleConfigurationInput)
        -> GetBucketLifecycleConfigurationOutput, "lifecycle";
    PutBucketLifecycleConfiguration
        put_bucket_lifecycle_configuration(PutBucketLifecycleConfigurationInput)
        -> PutBucketLifecycleConfigurationOutput, "lifecycle";
    DeleteBucketLifecycle delete_bucket_lifecycle(DeleteBucketLifecycleInput)
        -> DeleteBucketLifecycleOutput, "lifecycle";
    GetBucketCors get_bucket_cors(GetBucketCorsInput) -> GetBucketCorsOutput, "cors";
    PutBucketCors put_bucket_cors(PutBucketCorsInput) -> PutBucketCorsOutput, "cors";
    DeleteBucketCors delete_bucket_cors(DeleteBucketCorsInput) -> DeleteBucketCorsOutput, "cors";

    GetBucketAcl get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput, "acl";
    PutBucketAcl put_bucket_acl(PutBucketAclInput) -> PutBucketAclOutput, "acl";
    GetObjectAcl get_object_acl(GetObjectAclInput) -> GetObjectAclOutput, "acl versionId";
    PutObjectAcl put_object_acl(PutObjectAclInput) -> PutObjectAclOutput, "acl versionId";
    GetBucketEncryption get_bucket_encryption(GetBucketEncryptionInput)
        -> GetBucketEncryptionOutput, "encryption";
    PutBucketEncryption put_bucket_encryption(PutBucketEncryptionInput)
        -> PutBucketEncryptionOutput, "encryption";
    DeleteBucketEncryption delete_bucket_encryption(DeleteBucketEncryptionInput)
        -> DeleteBucketEncryptionOutput, "encryption";
    GetPublicAccessBlock get_public_access_block(GetPublicAccessBlockInput)
        -> GetPublicAccessBlockOutput, "publicAccessBlock";
    PutPublicAccessBlock put_public_access_block(PutPublicAccessBlockInput)
        -> PutPublicAccessBlockOutput, "publicAccessBlock";
    DeletePublicAccessBlock delete_public_access_block(DeletePublicAccessBlockInput)
        -> DeletePublicAccessBlockOutput, "publicAccessBlock";
    GetBucketOwnershipControls get_bucket_ownership_controls(GetBucketOwnershipControlsInput)
        -> GetBucketOwnershipControlsOutput, "ownershipControls";
    PutBucketOwnershipControls put_bucket_ownership_controls(PutBucketOwnershipControlsInput)
        -> PutBucketOwnershipControlsOutput, "ownershipControls";
    DeleteBucketOwnershipControls
        delete_bucket_ownership_controls(DeleteBucketOwnershipControlsInput)
        -> DeleteBucketOwnershipControlsOutput, "ownershipControls";

    GetBucketPolicy get_bucket_policy(GetBucketPolicyInput) -> GetBucketPolicyOutput, "policy";
    GetBucketPolicyStatus get_bucket_policy_status(GetBucketPolicyStatusInput)
        -> GetBucketPolicyStatusOutput, "policyStatus";
    GetBucketReplication get_bucket_replication(GetBucketReplicationInput)
        -> GetBucketReplicationOutput, "replication";
    GetBucketWebsite get_bucket_website(GetBucketWebsiteInput) -> GetBucketWebsiteOutput, "website";
    GetBucketMetadataTableConfiguration
        get_bucket_metadata_table_configuration(GetBucketMetadataTableConfigurationInput)
        -> GetBucketMetadataTableConfigurationOutput, "metadataTable";
    GetBucketAccelerateConfiguration
        get_bucket_accelerate_configuration(GetBucketAccelerateConfigurationInput)
        -> GetBucketAccelerateConfigurationOutput, "accelerate";
    GetBucketLogging get_bucket_logging(GetBucketLoggingInput) -> GetBucketLoggingOutput, "logging";
    GetBucketNotificationConfiguration
        get_bucket_notification_configuration(GetBucketNotificationConfigurationInput)
        -> GetBucketNotificationConfigurationOutput, "notification";
    GetBucketRequestPayment get_bucket_request_payment(GetBucketRequestPaymentInput)
        -> GetBucketRequestPaymentOutput, "requestPayment";
    GetBucketAnalyticsConfiguration
        get_bucket_analytics_configuration(GetBucketAnalyticsConfigurationInput)
        -> GetBucketAnalyticsConfigurationOutput, "analytics id";
    ListBucketAnalyticsConfigurations
        list_bucket_analytics_configurations(ListBucketAnalyticsConfigurationsInput)
        -> ListBucketAnalyticsConfigurationsOutput, "analytics continuation-token";
    GetBucketIntelligentTieringConfiguration
        get_bucket_intelligent_tiering_configuration(GetBucketIntelligentTieringConfigurationInput)
        -> GetBucketIntelligentTieringConfigurationOutput, "intelligent-tiering id";
    ListBucketIntelligentTieringConfigurations
        list_bucket_intelligent_tiering_configurations(ListBucketIntelligentTieringConfigurationsInput)
        -> ListBucketIntelligentTieringConfigurationsOutput,
        "intelligent-tiering continuation-token";
    GetBucketInventoryConfiguration
        get_bucket_inventory_configuration(GetBucketInventoryConfigurationInput)
        -> GetBucketInventoryConfigurationOutput, "inventory id";
    ListBucketInventoryConfigurations
        list_bucket_inventory_configurations(ListBucketInventoryConfigurationsInput)
        -> ListBucketInventoryConfigurationsOutput, "inventory continuation-token";
    GetBucketMetricsConfiguration
        get_bucket_metrics_configuration(GetBucketMetricsConfigurationInput)
        -> GetBucketMetricsConfigurationOutput, "metrics id";
    ListBucketMetricsConfigurations
        list_bucket_metrics_configurations(ListBucketMetricsConfigurationsInput)
        -> ListBucketMetricsConfigurationsOutput, "metrics continuation-token";
}
