//! What the admin API asks of control. Replies are also the API's JSON.

use serde::{Deserialize, Serialize};

/// Something that stands in the way of a destruction or an eviction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocker {
    /// Such as `node-down`, `sweeping`, `paused`, `surveying` or `no-good-copy`.
    pub kind: String,
    pub node: Option<String>,
    /// `bucket/key`.
    pub object: Option<String>,
    /// What to do, with the command that does it.
    pub advice: String,
}
