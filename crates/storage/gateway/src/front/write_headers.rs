//! The headers that each write takes. s3s ignores those that it does not know, and a write must not
//! go ahead without the hold or the condition that one of them asks for.

use http::{HeaderName, HeaderValue};
use s3s::S3Result;

use crate::checksum;
use crate::error::lacking;

// A name that ends in a dash stands for all that start with it.
const OF_ANY_WRITE: &str = "x-amz-api-version x-amz-checksum- x-amz-content-sha256 x-amz-date \
    x-amz-decoded-content-length x-amz-expected-bucket-owner x-amz-request-payer \
    x-amz-sdk-checksum-algorithm x-amz-security-token x-amz-source-expected-bucket-owner x-amz-te \
    x-amz-trailer x-amz-user-agent";
/// Some clients repeat these with each request of an upload. As in S3, only its start counts.
const DESCRIPTION: &str = "x-amz-acl x-amz-meta- x-amz-metadata-directive \
    x-amz-object-annotation-directive x-amz-server-side-encryption \
    x-amz-server-side-encryption-aws-kms-key-id x-amz-server-side-encryption-bucket-key-enabled \
    x-amz-server-side-encryption-context x-amz-storage-class x-amz-tagging x-amz-tagging-directive";
/// To copy an object, s3cmd and others send back the headers of its `HEAD`.
const ECHOED: &str = "x-amz-expiration x-amz-id-2 x-amz-mp-parts-count x-amz-request-id \
    x-amz-tagging-count x-amz-version-id";
const LOCK: &str =
    "x-amz-object-lock-legal-hold x-amz-object-lock-mode x-amz-object-lock-retain-until-date";
const SOURCE: &str = "x-amz-copy-source x-amz-copy-source-if-match \
    x-amz-copy-source-if-modified-since x-amz-copy-source-if-none-match \
    x-amz-copy-source-if-unmodified-since";
const CONDITIONS: &str = "if-match if-none-match";
const ORIGIN: &str = keyfall_proto::import::HEADER_PREFIX;
const BYPASS: &str = "x-amz-bypass-governance-retention";

/// Headers that pass only with a value that describes what is so anyway.
const ONLY_VALUES: [(&str, &[&str]); 3] = [
    ("x-amz-acl", &["private", "bucket-owner-full-control"]),
    ("x-amz-bucket-namespace", &["global"]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
];

fn taken_by(operation: &str) -> &'static [&'static str] {
    match operation {
        "PutObject" => &[DESCRIPTION, LOCK, CONDITIONS, ECHOED, ORIGIN],
        "CopyObject" => &[DESCRIPTION, LOCK, CONDITIONS, ECHOED, SOURCE],
        "CreateMultipartUpload" => &[DESCRIPTION, LOCK, ECHOED],
        "UploadPart" => &[DESCRIPTION],
        "UploadPartCopy" => &[DESCRIPTION, SOURCE, "x-amz-copy-source-range"],
        "CompleteMultipartUpload" => &[DESCRIPTION, CONDITIONS, ORIGIN, "x-amz-mp-object-size"],
        "DeleteObject" => {
            &[BYPASS, ORIGIN, "if-match x-amz-if-match-last-modified-time x-amz-if-match-size"]
        }
        "DeleteObjects" | "PutObjectRetention" => &[BYPASS],
        "CreateBucket" => &[
            "x-amz-acl x-amz-bucket-namespace x-amz-bucket-object-lock-enabled \
            x-amz-object-ownership",
            keyfall_proto::import::IMPORTING,
            keyfall_proto::import::MOVING,
        ],
        "PutBucketAcl" => &["x-amz-acl"],
        "PutObjectAcl" => &["x-amz-acl", keyfall_proto::import::DELETABLE],
        "PutBucketLifecycleConfiguration" => &["x-amz-transition-default-minimum-object-size"],
        "PutObjectLockConfiguration" => &["x-amz-bucket-object-lock-token"],
        _ => &[],
    }
}

/// An empty header counts as absent.
pub(super) fn check(operation: &str, name: &HeaderName, value: &HeaderValue) -> S3Result {
    let name = name.as_str();
    if value.is_empty() || !(name.starts_with("x-amz-") || name.starts_with("if-")) {
        return Ok(());
    }
    let lists = [OF_ANY_WRITE, keyfall_proto::import::UNDELETE].iter().chain(taken_by(operation));
    let is_it = |taken: &str| taken == name || taken.ends_with('-') && name.starts_with(taken);
    if !lists.flat_map(|list| list.split(' ')).any(is_it) {
        return Err(lacking(format_args!("the header {name} in {operation}")));
    }
    if name == checksum::ALGORITHM_HEADER {
        checksum::parse(&String::from_utf8_lossy(value.as_bytes()))?;
    }
    match ONLY_VALUES.iter().find(|(limited, _)| *limited == name) {
        Some((_, values)) if !values.iter().any(|taken| value == taken) => {
            Err(lacking(format_args!("any {name} but {}", values.join(" and "))))
        }
        _ => Ok(()),
    }
}
