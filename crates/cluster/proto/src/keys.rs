//! Key material as it crosses the network, and the key service's calls.

use std::fmt;

use keyfall_net::requests;
use keyfall_types::{ChunkId, Digest, Fingerprint, KeyVersion, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// Seals one chunk.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct DataKey(pub [u8; 32]);

impl fmt::Debug for DataKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DataKey(..)")
    }
}

/// The bytes of a tenant key or a root key. Only key nodes ever hold them.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct KeyMaterial(pub [u8; 32]);

impl fmt::Debug for KeyMaterial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("KeyMaterial(..)")
    }
}

/// A data key under a tenant key (AES-256-GCM-SIV), bound to tenant, version and chunk id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WrappedKey {
    pub sealed: [u8; 32],
    pub tag: [u8; 16],
}

/// A fresh data key for one chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MintedKey {
    pub chunk: ChunkId,
    pub version: KeyVersion,
    pub key: DataKey,
    pub wrapped: WrappedKey,
    pub minted_by: NodeId,
}

/// All that the key service needs to unwrap one data key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    pub tenant: TenantId,
    pub version: KeyVersion,
    pub chunk: ChunkId,
    pub wrapped: WrappedKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Purpose {
    Read,
    Sweep,
    Repair,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum KeyError {
    #[error("the key version is revoked; only the custodian may use it")]
    Revoked,
    #[error("the key version is not revoked; the custodian may not use it")]
    NotRevoked,
    #[error("the key version is destroyed")]
    Destroyed,
    #[error("the wrapped key is damaged or forged")]
    BadWrap,
    #[error("no key node can answer: {0}")]
    Unavailable(String),
}

/// Control to its own node: make these versions and store them on a majority of voters (rule 5).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareKeys {
    pub versions: Vec<(TenantId, KeyVersion)>,
}

/// Control to its own node: add operator actions to the audit. Answered once they are synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordActions {
    pub actions: Vec<OperatorAction>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorAction {
    pub time: Timestamp,
    pub actor: String,
    /// Such as `revoke`, `destroy`, `destroy-refused` or `evict`.
    pub action: String,
    pub tenant: Option<TenantId>,
    pub version: Option<KeyVersion>,
    pub detail: String,
}

/// Control to its own node: the newest entry of each audit chain, for a certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditHeads;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainHead {
    pub chain: String,
    pub entries: u64,
    pub hash: Digest,
}

requests! {
    PrepareKeys => Result<Vec<Fingerprint>, KeyError>, "keys.prepare", Foreground, [Key];
    RecordActions => Result<(), KeyError>, "audit.record", Foreground, [Key];
    AuditHeads => Result<Vec<ChainHead>, KeyError>, "audit.heads", Foreground, [Key];
}
