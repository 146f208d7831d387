//! Turns failures into S3's error codes.

use std::fmt::Display;

use http::StatusCode;
use keyfall_objects::Refusal;
use keyfall_proto::control::ControlError;
use keyfall_replicas::ReplicaError;
use s3s::{S3Error, S3ErrorCode, s3_error};

pub(crate) fn refused(refusal: Refusal) -> S3Error {
    let code = match refusal {
        Refusal::NoSuchBucket => S3ErrorCode::NoSuchBucket,
        Refusal::BucketExists => S3ErrorCode::BucketAlreadyOwnedByYou,
        Refusal::BucketChanging | Refusal::Announced(_) | Refusal::VersioningChanged => {
            S3ErrorCode::OperationAborted
        }
        Refusal::LockNeedsVersioning => S3ErrorCode::InvalidBucketState,
        Refusal::ChangedByClient => {
            return custom(
                StatusCode::CONFLICT,
                keyfall_proto::import::CHANGED_BY_CLIENT,
                "An import undoes no change of a client.",
            );
        }
        Refusal::Importing => {
            return custom(
                StatusCode::CONFLICT,
                "BucketIsBeingImported",
                "The bucket is being imported. Until the operator runs `keyfall import` with \
                 `--final` or `--open`, it takes no writes, and only the deletes that a run has named.",
            );
        }
        Refusal::LockNotEnabled | Refusal::IdTaken => S3ErrorCode::InvalidRequest,
        Refusal::Locked | Refusal::DefaultRetentionTooLong | Refusal::RetentionTooLong => {
            S3ErrorCode::AccessDenied
        }
        Refusal::NoSuchKey | Refusal::ChunksGone => S3ErrorCode::NoSuchKey,
        Refusal::NoSuchVersion => S3ErrorCode::NoSuchVersion,
        Refusal::DeleteMarker(_) => S3ErrorCode::MethodNotAllowed,
        Refusal::PreconditionFailed => S3ErrorCode::PreconditionFailed,
        Refusal::NoSuchUpload => S3ErrorCode::NoSuchUpload,
        Refusal::InvalidPart => S3ErrorCode::InvalidPart,
    };
    S3Error::with_message(code, refusal.to_string())
}

/// The cause goes to the log: it may name nodes, which are no business of a tenant's.
pub(crate) fn unavailable(part: &'static str, cause: impl Display) -> S3Error {
    tracing::warn!(part, %cause, "an S3 request failed");
    s3_error!(ServiceUnavailable, "The {part} did not answer. Try again.")
}

pub(crate) fn not_audited(error: ControlError) -> S3Error {
    match error {
        ControlError::Blocked(_) => {
            s3_error!(
                SlowDown,
                "The audit records each such change, and this tenant has made too many."
            )
        }
        other => unavailable("audit", other),
    }
}

pub(crate) fn store_failed(error: ReplicaError) -> S3Error {
    match error {
        ReplicaError::DiskFull => full(),
        ReplicaError::KeyLost => s3_error!(
            ServiceUnavailable,
            "The storage key for this data is lost. Ask the operator to run `keyfall status`."
        ),
        ReplicaError::Missing => {
            tracing::warn!(cause = %error, "an S3 request failed");
            s3_error!(
                ServiceUnavailable,
                "The storage nodes have too few good copies of this data. Tell the operator."
            )
        }
        other => unavailable("store", other),
    }
}

pub(crate) fn full() -> S3Error {
    s3_error!(ServiceUnavailable, "The storage is full. Delete objects, or have disks added.")
}

pub(crate) fn raced() -> S3Error {
    s3_error!(OperationAborted, "Other requests keep changing the object. Try again.")
}

pub(crate) fn slow_down() -> S3Error {
    s3_error!(SlowDown, "This node is busy. Send fewer requests at once, or use another node.")
}

pub(crate) fn lacking(feature: impl Display) -> S3Error {
    s3_error!(NotImplemented, "Keyfall does not support {feature}.")
}

/// For a code that s3s does not know.
pub(crate) fn custom(status: StatusCode, code: &'static str, message: &'static str) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

pub(crate) fn sha256_mismatch() -> S3Error {
    let message = "The body does not match x-amz-content-sha256.";
    custom(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", message)
}

pub(crate) fn unknown_key() -> S3Error {
    s3_error!(InvalidAccessKeyId, "The access key does not exist, or has been revoked.")
}

pub(crate) fn suspended() -> S3Error {
    s3_error!(AccessDenied, "The operator has suspended this tenant.")
}

pub(crate) fn bug() -> S3Error {
    s3_error!(InternalError, "This request met a bug. The node's log says where.")
}

pub(crate) fn status_of(error: &S3Error) -> http::StatusCode {
    error.status_code().unwrap_or(http::StatusCode::INTERNAL_SERVER_ERROR)
}
