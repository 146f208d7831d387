//! Settings on which the whole cluster agrees.

use std::time::Duration;

use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::view::NodeKind;

/// What control starts from. Every founding key voter must be given the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    #[serde(default)]
    pub settings: Settings,
    /// At least one key voter and three storage nodes. More of either may join later.
    pub nodes: Vec<Founder>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    pub id: NodeId,
    pub name: String,
    pub kind: NodeKind,
    pub address: String,
    pub zone: String,
}

/// Fixed when the cluster is founded, and carried in the view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How long a node may serve after it asked for its last granted renewal.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    /// A node that is silent for this long is rebuilt elsewhere, then evicted.
    #[serde(with = "humantime_serde")]
    pub evict_after: Duration,
    /// A job should end within this time of its revocation.
    #[serde(with = "humantime_serde")]
    pub job_deadline: Duration,
    /// How long deleted chunks stay, so that running downloads finish (rule 6).
    #[serde(with = "humantime_serde")]
    pub delete_grace: Duration,
    /// How often the members of a group compare their copies.
    #[serde(with = "humantime_serde")]
    pub compare_every: Duration,
    /// How often a node reads all its copies, and asks the catalog which of them are garbage.
    #[serde(with = "humantime_serde")]
    pub scrub_every: Duration,
    /// A range splits when it holds more bytes of metadata than this.
    pub range_split_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            lease: Duration::from_secs(5),
            evict_after: Duration::from_mins(10),
            job_deadline: Duration::from_hours(6),
            delete_grace: Duration::from_mins(10),
            compare_every: Duration::from_secs(30),
            scrub_every: Duration::from_hours(7 * 24),
            range_split_bytes: 64 << 20,
        }
    }
}
