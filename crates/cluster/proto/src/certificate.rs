//! What a certificate of destruction states. Control keeps the contents; a key node signs them.

use keyfall_types::{JobId, KeyVersion, Timestamp};
use serde::{Deserialize, Serialize};

use crate::audit::ChainHead;
use crate::control::{SurveyCounts, SweepTotals};
use crate::view::NodeKind;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The version of this layout.
    pub format: u32,
    /// Counts the cluster's certificates, from 1.
    pub serial: u64,
    pub cluster: String,
    pub tenant: String,
    pub job: JobId,
    pub versions: Vec<DestroyedVersion>,
    /// When every node had stored the fence or lost its lease, if an operator's call saw it.
    pub fenced_at: Option<Timestamp>,
    /// By when every disk had been reported clean, or had been evicted.
    pub swept_at: Timestamp,
    /// When the catalog had confirmed every chunk.
    pub verified_at: Timestamp,
    pub destroyed_at: Timestamp,
    pub issued_at: Timestamp,
    /// The version that new writes used at the time of destruction. It is not revoked.
    pub active_version: KeyVersion,
    /// The sum of the nodes' reports. A node that restarted may have counted only part of its work.
    pub rewritten: SweepTotals,
    /// What the catalog refers to: all of it was found under unrevoked keys, or is written off.
    pub verified: SurveyCounts,
    pub ranges_scanned: u64,
    pub nodes: Vec<NodeReport>,
    /// The key nodes that have confirmed the erasure of their key files.
    pub key_nodes_erased: Vec<String>,
    pub disks_outstanding: Vec<OutstandingDisk>,
    pub audit_heads: Vec<ChainHead>,
    pub not_scanned: Vec<String>,
    /// As those who revoked the versions gave them. The signed form leaves out either that is `None`.
    #[serde(default, with = "keyfall_types::since_v5")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v5")]
    pub reason: Option<String>,
    #[serde(default, with = "keyfall_types::since_v5")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v5")]
    pub leaked_at: Option<Timestamp>,
    /// All of the tenant's so far. `verified` counts their chunks while their versions exist.
    #[serde(default, with = "keyfall_types::since_v5")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v5")]
    pub written_off: Vec<WriteOffRecord>,
    /// The hashes of what `verified` counts as exposed, in the list's order.
    #[serde(default, with = "keyfall_types::since_v5")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v5")]
    pub exposure_list: Option<Vec<crate::exposure::ListPart>>,
    /// The versions were replaced by routine, and nobody reported a leak of them.
    #[serde(default, with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub routine: bool,
}

const CLONED_KEY_VOLUME: &str = "A key node's volume whose place an exact copy has taken";

pub fn cloned_key_volumes(is_upgraded: bool) -> String {
    let twin = if is_upgraded {
        ", or at an upgrade the volume of a node with the same root key"
    } else {
        ""
    };
    format!(
        "{CLONED_KEY_VOLUME}, such as a clone of its device{twin}. That may leave no trace, and the \
         original still holds the keys of that time."
    )
}

impl Certificate {
    /// What a certificate from before format 5 fails to say. Its signed words cannot change.
    pub fn unsigned_caveat(&self) -> Option<String> {
        let says_it = self.not_scanned.iter().any(|what| what.starts_with(CLONED_KEY_VOLUME));
        (!says_it).then(|| cloned_key_volumes(true))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DestroyedVersion {
    pub version: KeyVersion,
    pub fingerprint: String,
    pub created_at: Timestamp,
    pub revoked_at: Timestamp,
    pub revoked_by: String,
    pub destruction_ordered_at: Timestamp,
    pub destruction_ordered_by: String,
}

/// A storage node found nothing under the versions in its files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub node: String,
    pub incarnation: u32,
    pub reported_at: Timestamp,
    pub bytes_rewritten: u64,
    pub copies_rewritten: u64,
    /// Present if this is the sum of so many of the node's disks. `incarnation` is then the lowest one's.
    #[serde(default, with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub disks: Option<u16>,
}

/// A disk that may still hold old ciphertext, or a key file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutstandingDisk {
    pub node: String,
    pub kind: NodeKind,
    pub reason: String,
}

/// Chunks of which no member's disk had a copy, nor all of them enough shards, and which an admin let the proof pass over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOffRecord {
    pub chunks: Vec<String>,
    pub ordered_at: Timestamp,
    pub ordered_by: String,
    /// They were not searched, and may have a copy.
    pub disks_outstanding: Vec<OutstandingDisk>,
}
