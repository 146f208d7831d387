//! What `keyfall import` and the gateways agree on.
//!
//! With an access key that may import, a PUT, a completion or a DELETE takes the headers below,
//! and then makes a version as another store had it.

use keyfall_net::requests;
use keyfall_types::{FormatVersion, VersionId};
use serde::{Deserialize, Serialize};

use crate::view::ClusterView;

pub const HEADER_PREFIX: &str = "x-amz-keyfall-import-";
pub const VERSION_ID: &str = "x-amz-keyfall-import-version-id";
/// In milliseconds since 1970.
pub const MODIFIED: &str = "x-amz-keyfall-import-modified";
/// Without quotes. Empty for a delete marker.
pub const ETAG: &str = "x-amz-keyfall-import-etag";
/// The id that the key's latest version must have. Empty if it must have none.
pub const AFTER: &str = "x-amz-keyfall-import-after";
/// Optional, in any write. It may then change an open bucket, and makes the version or the bucket even
/// if a client has deleted it.
pub const UNDELETE: &str = "x-amz-keyfall-import-undelete";
/// `false`, in a `CreateBucket` that then only opens the bucket to clients.
pub const MOVING: &str = "x-amz-keyfall-import-moving";
/// In a `CreateBucket`, it makes a new bucket importing. That answer and `HeadBucket`'s have it while
/// the bucket is. Only with it does release 0.4.0 refuse a version once the bucket is open.
pub const IMPORTING: &str = "x-amz-keyfall-import-importing";
/// In a `PutObjectAcl`, it lets clients delete that version of an importing bucket.
pub const DELETABLE: &str = "x-amz-keyfall-import-deletable";
/// The error code for what would undo a client's change to an imported version or a bucket.
pub const CHANGED_BY_CLIENT: &str = "ChangedByClient";
/// How the id of an import's multipart upload ends, so that a later import can abort it.
pub const UPLOAD_ID_END: [u8; 4] = *b"impt";

/// The version that a client means by `text`. Another store's id stands for its hash. Text that is
/// too short to be any store's id gives `None`.
pub fn version_named(text: &str) -> Option<VersionId> {
    if text == "null" {
        return Some(VersionId::NULL);
    } else if let Ok(own) = text.parse() {
        return Some(own);
    }
    let least_bytes = if text.bytes().all(|byte| byte.is_ascii_digit()) { 10 } else { 24 };
    let is_id =
        (least_bytes..=256).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_graphic());
    blake3::hash(text.as_bytes()).as_bytes().first_chunk().filter(|_| is_id).copied().map(VersionId)
}

impl ClusterView {
    /// Whether every range keeps an import out of open buckets, and doubts imported versions' dates.
    pub fn knows_import_guards(&self) -> bool {
        self.format >= FormatVersion::V8
    }
}

/// From a key node to a storage node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskS3Listener;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct S3Listener {
    pub port: u16,
    pub has_tls: bool,
}

requests! {
    AskS3Listener => S3Listener, "gateway.listener", Foreground, [Key];
}
