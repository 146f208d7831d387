//! Key material as it crosses the network, and the key service's calls.

mod shares;

use std::collections::BTreeMap;
use std::fmt;

use keyfall_net::requests;
use keyfall_types::{
    ChunkId, Fingerprint, Incarnation, KeyVersion, NodeId, Revision, Start, TenantId,
};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

pub use self::shares::{CountCombinedKeys, KeyShare, ReadId, ShareKeys, Sharers, SharesReply};
pub use crate::audit::{AuditHeads, ChainHead, OperatorAction, RecordActions};
use crate::control::ControlResult;
pub use crate::key_bytes::KeyBytes;
use crate::view::{ClusterView, KeyState, LiveKey, Membership, Node, NodeKind, Tenant};

/// The most keys that one call may mint or unwrap.
pub const MAX_KEYS_PER_CALL: usize = 16_384;

/// The name under which the key that S3 secrets and sealing keys derive from is kept. No tenant has id zero.
pub const CREDENTIAL_KEY: (TenantId, KeyVersion) = (TenantId(0), KeyVersion::FIRST);

/// The name of a key that a cluster made at format 2, and that nothing uses. No tenant has this id.
pub const UNUSED_KEY: (TenantId, KeyVersion) = (TenantId(u64::MAX), KeyVersion::FIRST);

/// Seals one chunk.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DataKey(pub KeyBytes);

/// The bytes of a tenant key or a root key. Only key nodes ever hold those. Also a storage node's sealing key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct KeyMaterial(pub KeyBytes);

/// The secret half of an S3 access key.
#[derive(Clone, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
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

impl MintedKey {
    pub fn envelope(&self, tenant: TenantId) -> Envelope {
        Envelope { tenant, version: self.version, chunk: self.chunk, wrapped: self.wrapped }
    }
}

/// All that the key service needs to unwrap one data key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    pub tenant: TenantId,
    pub version: KeyVersion,
    pub chunk: ChunkId,
    pub wrapped: WrappedKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    #[error("there is no such access key")]
    NoSuchAccessKey,
    /// Every voter that could have it has looked in vain.
    #[error("no key node has the key version; see `keyfall status`")]
    #[serde(with = "keyfall_types::only_v5")]
    Lost(()),
}

impl KeyError {
    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }
}

/// A key node, with the disk that it has now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHolder {
    pub node: NodeId,
    pub incarnation: Incarnation,
    pub votes: bool,
}

/// The newest that a disk has seen of a tenant's keys. It outranks a control that was restored from
/// an older backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownKeys {
    pub name: String,
    pub active: KeyVersion,
    /// Lower versions that are not here are destroyed.
    pub live: BTreeMap<KeyVersion, LiveKey>,
}

impl KnownKeys {
    pub fn of(tenant: &Tenant) -> Self {
        Self { name: tenant.name.clone(), active: tenant.active, live: tenant.live_keys.clone() }
    }

    /// The first credential key, as if it were a tenant's.
    pub fn of_credential_key(fingerprint: Fingerprint) -> Self {
        let live = [(CREDENTIAL_KEY.1, LiveKey { fingerprint, revoked: false })].into();
        Self { name: String::new(), active: CREDENTIAL_KEY.1, live }
    }

    /// Whether the version may no longer take writes.
    pub fn fences(&self, version: KeyVersion) -> bool {
        version <= self.active && self.live.get(&version).is_none_or(|key| key.revoked)
    }

    /// Whether this has a version or a revocation that `tenant` lacks.
    pub fn is_ahead_of(&self, tenant: &Tenant) -> bool {
        let mut live = tenant.live_keys.iter();
        self.active > tenant.active || live.any(|(v, key)| !key.revoked && self.fences(*v))
    }

    /// Adds what `other` knows. A version's fingerprint never changes, and nothing is taken back.
    pub fn merge(&mut self, other: &Self) {
        self.live.retain(|version, _| *version > other.active || other.live.contains_key(version));
        for (version, key) in &other.live {
            if *version > self.active {
                self.live.insert(*version, *key);
            }
            self.live.entry(*version).and_modify(|known| known.revoked |= key.revoked);
        }
        self.active = self.active.max(other.active);
    }
}

impl ClusterView {
    /// The fingerprint of a version of the credential key.
    pub fn cluster_key(&self, name: (TenantId, KeyVersion)) -> Option<Fingerprint> {
        if name == CREDENTIAL_KEY {
            self.credential_key
        } else {
            self.cluster_keys.get(&name).copied()
        }
    }

    /// The version that new access keys' secrets derive from.
    pub fn credential_version(&self) -> KeyVersion {
        let mut names = self.cluster_keys.keys();
        names.rfind(|name| name.0 == CREDENTIAL_KEY.0).unwrap_or(&CREDENTIAL_KEY).1
    }

    /// Whether the chain's first `entries` have been moved to an archive.
    pub fn has_archived(&self, chain: &str, entries: u64) -> bool {
        self.archived_chains.get(chain).is_some_and(|head| head.entries >= entries)
    }

    pub fn key_holders(&self) -> Vec<KeyHolder> {
        let holder = |(node, Node { kind, incarnation, .. }): (NodeId, &Node)| KeyHolder {
            node,
            incarnation: *incarnation,
            votes: *kind == NodeKind::KeyVoter,
        };
        self.key_nodes().map(holder).collect()
    }

    /// The nodes that serve keys, with or without a vote.
    pub fn key_nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        let serves =
            |node: &Node| node.kind != NodeKind::Storage && node.membership != Membership::Evicted;
        self.nodes.iter().filter(move |(_, node)| serves(node)).map(|(id, node)| (*id, node))
    }

    /// `None` for a tenant or a version that is newer than this view.
    pub fn key_state(&self, tenant: TenantId, version: KeyVersion) -> Option<KeyState> {
        self.tenants.get(&tenant)?.key_state(version)
    }
}

/// The two ways to a data key. At any time a version is open to one of them at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnwrapPath {
    Routine,
    Custodian(Purpose),
}

impl UnwrapPath {
    /// `state` is `None` for a version that the view does not have yet.
    pub fn admits(self, state: Option<KeyState>) -> Result<(), KeyError> {
        match (self, state) {
            (_, None) => Err(KeyError::unavailable("the key version is not known yet")),
            (_, Some(KeyState::Destroyed)) => Err(KeyError::Destroyed),
            (Self::Routine, Some(KeyState::Revoked)) => Err(KeyError::Revoked),
            (Self::Routine, _) | (Self::Custodian(_), Some(KeyState::Revoked)) => Ok(()),
            (Self::Custodian(_), _) => Err(KeyError::NotRevoked),
        }
    }
}

/// Control to its own node: make these versions and store them on a majority of voters (rule 5).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareKeys {
    pub versions: Vec<(TenantId, KeyVersion)>,
    /// Where they go. A node sends this only to itself, so it needs no older layout.
    pub holders: Vec<KeyHolder>,
}

/// Fresh data keys under the tenant's active version, which is no older than `at_least`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mint {
    pub tenant: TenantId,
    pub chunks: Vec<ChunkId>,
    pub at_least: KeyVersion,
    /// The caller's view. A key node catches up to it if the answer depends on that.
    pub revision: Revision,
}

/// Data keys of active and retired versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unwrap {
    pub envelopes: Vec<Envelope>,
    pub revision: Revision,
}

/// Data keys of revoked versions. Answered once the audit entry is synced on most voters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CustodianUnwrap {
    pub unwrap: Unwrap,
    pub purpose: Purpose,
}

/// The same call on the background lane, so that no client's request queues behind a sweep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulk<R>(pub R);

/// Keys in the order asked for, and the view in which the key node decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keys<K> {
    pub keys: Vec<K>,
    pub revision: Revision,
}

pub type MintReply = Result<Keys<MintedKey>, KeyError>;
pub type UnwrapReply = Result<Keys<Result<DataKey, KeyError>>, KeyError>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccessSecret {
    pub access_key: String,
    /// A view that has the access key.
    pub revision: Revision,
}

/// The caller's own key for what it keeps beside the chunks. Needs no lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSealingKey {
    /// Of the first credential key.
    pub fingerprint: Fingerprint,
}

/// Once in each start: what the disk knows beyond the view. The reply is a revision that has
/// whatever control took from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportKnownKeys {
    pub start: Start,
    pub ahead: BTreeMap<TenantId, KnownKeys>,
}

/// The fingerprints that control has on record for these versions, destroyed or not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFingerprints(pub Vec<(TenantId, KeyVersion)>);

/// From a key node that control has turned away: must it erase its keys? `Blocked` until the voters
/// hold them all. The node asks again with `has_erased`, and hears whether that was its last disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MustEraseKeys {
    pub has_erased: bool,
    /// Of the data directory that it runs on.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub disk: Option<crate::lease::DiskMark>,
}

/// From a key node whose folder of keys is not the one that it last had. That one may still have keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OtherKeysFolder;

/// From a key node whose audit cannot list the reads under this revoked version. Once control has
/// recorded that, the node may serve them for [`Self::LASTS`] from when it asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AllowUnlistedReads(pub TenantId, pub KeyVersion);

impl AllowUnlistedReads {
    pub const LASTS: std::time::Duration = std::time::Duration::from_mins(5);
}

/// The asked key node draws a new root key, seals its key files under it and erases the old ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotateRootKey;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootKeyRotated {
    /// Of the new root key.
    pub fingerprint: String,
    pub key_files: u64,
    /// The old key's file could not be overwritten in place, so its device may still have it.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub old_key_remains: bool,
}

/// From a key node that has left. The answer is yes if control has gone on from an earlier state since
/// it last heard from that node, which may then have keys that control has forgotten.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MayHaveForgottenKeys;

/// Whether the asked key node has a root key with this fingerprint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasRootKey(pub Fingerprint);

requests! {
    MayHaveForgottenKeys => ControlResult<bool>, "control.may-have-forgotten-keys", Consensus, [Key], OPEN_TO_EVICTED;
    MustEraseKeys => ControlResult<bool>, "control.must-erase-keys", Consensus, [Key], OPEN_TO_EVICTED;
    OtherKeysFolder => ControlResult<()>, "control.other-keys-folder", Foreground, [Key];
    AllowUnlistedReads => ControlResult<()>, "control.allow-unlisted-reads", Foreground, [Key];
    NodeSealingKey => Result<KeyMaterial, KeyError>, "keys.sealing-key", Foreground, [Storage], OPEN_TO_EVICTED;
    ReportKnownKeys => ControlResult<Revision>, "control.known-keys", Foreground, [Storage];
    FindFingerprints => ControlResult<Vec<Option<Fingerprint>>>, "control.fingerprints", Foreground, [Storage], OPEN_TO_EVICTED;
    RotateRootKey => Result<RootKeyRotated, KeyError>, "keys.rotate-root", Background, [Key];
    HasRootKey => Result<bool, KeyError>, "keys.has-root", Foreground, [Key];
    PrepareKeys => Result<Vec<Fingerprint>, KeyError>, "keys.prepare", Foreground, [Key];
    Mint => MintReply, "keys.mint", Foreground, [Storage, Custodian];
    Bulk<Mint> => MintReply, "keys.mint-bulk", Background, [Storage, Custodian];
    Unwrap => UnwrapReply, "keys.unwrap", Foreground, [Storage, Custodian];
    Bulk<Unwrap> => UnwrapReply, "keys.unwrap-bulk", Background, [Storage, Custodian];
    CustodianUnwrap => UnwrapReply, "keys.custodian-unwrap", Foreground, [Custodian];
    Bulk<CustodianUnwrap> => UnwrapReply, "keys.custodian-unwrap-bulk", Background, [Custodian];
    AccessSecret => Result<Secret, KeyError>, "keys.access-secret", Foreground, [Storage, Key];
}
