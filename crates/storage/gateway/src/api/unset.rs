//! Settings that Keyfall lacks. Each reads as it does in S3 when none is set, since tools take
//! `NotImplemented` to mean anything, even that a bucket is public.

use http::StatusCode;
use s3s::dto::*;
use s3s::{S3Request, S3Response};

use super::{Caller, Reply};
use crate::error::custom;

macro_rules! answers {
    ($($method:ident($input:ty) -> $output:ty = $answer:expr;)*) => {
        impl Caller {$(
            pub(super) async fn $method(self, request: S3Request<$input>) -> Reply<$output> {
                self.backend.home(&self.bucket(&request.input.bucket)).await?;
                $answer
            }
        )*}
    };
}

/// S3 sends an empty list with `IsTruncated`.
macro_rules! empty_list {
    ($output:ident) => {
        Ok(S3Response::new($output { is_truncated: Some(false), ..Default::default() }))
    };
}

pub(super) fn not_found<T>(code: &'static str) -> Reply<T> {
    Err(custom(StatusCode::NOT_FOUND, code, "The bucket has no such configuration."))
}

fn empty<T: Default>() -> Reply<T> {
    Ok(S3Response::new(T::default()))
}

answers! {
    get_bucket_policy(GetBucketPolicyInput)
        -> GetBucketPolicyOutput = not_found("NoSuchBucketPolicy");
    get_bucket_policy_status(GetBucketPolicyStatusInput)
        -> GetBucketPolicyStatusOutput = not_found("NoSuchBucketPolicy");
    get_bucket_replication(GetBucketReplicationInput)
        -> GetBucketReplicationOutput = not_found("ReplicationConfigurationNotFoundError");
    get_bucket_website(GetBucketWebsiteInput)
        -> GetBucketWebsiteOutput = not_found("NoSuchWebsiteConfiguration");
    get_bucket_metadata_table_configuration(GetBucketMetadataTableConfigurationInput)
        -> GetBucketMetadataTableConfigurationOutput = not_found("MetadataConfigurationNotFound");

    get_bucket_accelerate_configuration(GetBucketAccelerateConfigurationInput)
        -> GetBucketAccelerateConfigurationOutput = empty();
    get_bucket_logging(GetBucketLoggingInput) -> GetBucketLoggingOutput = empty();
    get_bucket_notification_configuration(GetBucketNotificationConfigurationInput)
        -> GetBucketNotificationConfigurationOutput = empty();
    get_bucket_request_payment(GetBucketRequestPaymentInput) -> GetBucketRequestPaymentOutput = {
        let payer = Some(Payer::from_static(Payer::BUCKET_OWNER));
        Ok(S3Response::new(GetBucketRequestPaymentOutput { payer }))
    };

    get_bucket_analytics_configuration(GetBucketAnalyticsConfigurationInput)
        -> GetBucketAnalyticsConfigurationOutput = not_found("NoSuchConfiguration");
    get_bucket_intelligent_tiering_configuration(GetBucketIntelligentTieringConfigurationInput)
        -> GetBucketIntelligentTieringConfigurationOutput = not_found("NoSuchConfiguration");
    get_bucket_inventory_configuration(GetBucketInventoryConfigurationInput)
        -> GetBucketInventoryConfigurationOutput = not_found("NoSuchConfiguration");
    get_bucket_metrics_configuration(GetBucketMetricsConfigurationInput)
        -> GetBucketMetricsConfigurationOutput = not_found("NoSuchConfiguration");

    list_bucket_analytics_configurations(ListBucketAnalyticsConfigurationsInput)
        -> ListBucketAnalyticsConfigurationsOutput
        = empty_list!(ListBucketAnalyticsConfigurationsOutput);
    list_bucket_intelligent_tiering_configurations(ListBucketIntelligentTieringConfigurationsInput)
        -> ListBucketIntelligentTieringConfigurationsOutput
        = empty_list!(ListBucketIntelligentTieringConfigurationsOutput);
    list_bucket_inventory_configurations(ListBucketInventoryConfigurationsInput)
        -> ListBucketInventoryConfigurationsOutput
        = empty_list!(ListBucketInventoryConfigurationsOutput);
    list_bucket_metrics_configurations(ListBucketMetricsConfigurationsInput)
        -> ListBucketMetricsConfigurationsOutput
        = empty_list!(ListBucketMetricsConfigurationsOutput);
}
