//! Calls that a storage node serves about the copies on its disk.

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_types::{ChunkId, GroupEpoch, GroupId, NodeId, Revision, TenantId};
use serde::{Deserialize, Serialize};

use crate::chunk::{ChunkRef, Record};
use crate::keys::DataKey;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StoreError {
    /// The sender catches up to the revision, then seals again under the active key.
    #[error("the key version is revoked (as of revision {0})")]
    Fenced(Revision),
    /// The group is closed, has another epoch, or is not kept on this node.
    #[error("the placement group has changed (as of revision {0})")]
    GroupChanged(Revision),
    #[error("the node has no lease")]
    NoLease,
    /// Says nothing about other members.
    #[error("no copy on this node")]
    NotHere,
    #[error("the copy on this node is damaged")]
    Damaged,
    #[error("the disk is full")]
    DiskFull,
    #[error("the node is too busy")]
    Busy,
    #[error("the key service did not release the data key: {0}")]
    Key(String),
    #[error("disk error: {0}")]
    Io(String),
    #[error("the record was refused: {0}")]
    Invalid(String),
    /// Another holder may still have its own copy's data key in memory.
    #[error("no key node has the key version of this copy")]
    #[serde(with = "keyfall_types::only_v5")]
    KeyLost(()),
}

/// A client's write. Answered once the record is synced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutCopy {
    pub record: Record,
    pub epoch: GroupEpoch,
    /// The sender's view. A store that is behind it catches up first.
    pub revision: Revision,
    /// The record's own, so that the holder need not ask a key node for it.
    pub data_key: Option<DataKey>,
}

/// Opens this node's copy, through the custodian if its key is revoked. The reply is plaintext:
/// the chunk, or in a coded group a shard and the hashes of all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChunk {
    pub tenant: TenantId,
    pub chunk: ChunkRef,
    /// The caller caches the content as audited under so many of the tenant's fences. So a node that
    /// knows of fewer catches up first.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub fenced_versions: u32,
}

impl crate::view::ClusterView {
    /// Grows with each revocation, whether or not the version has been destroyed since.
    pub fn fenced_versions(&self, tenant: TenantId) -> u32 {
        self.tenants.get(&tenant).map_or(0, |tenant| {
            let usable = tenant.live_keys.values().filter(|key| !key.revoked).count();
            tenant.active.0.saturating_sub(usable as u32)
        })
    }
}

/// The copy as it is stored, from a node that is being evicted and so has no key to open it with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSealed(pub ChunkRef);

/// From a gateway to its own node: fetch this holder's copy with [`ReadSealed`], and open it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSealed(pub NodeId, pub ReadChunk);

/// Reads a chunk through this node's cache, from whichever node holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayChunk(pub ReadChunk);

/// For a survey: which of these chunks have a sound copy here with the right digest? In a coded group,
/// only the shard of this node's seat counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmCopies {
    pub chunks: Vec<ChunkRef>,
    pub accepts_revoked: bool,
    /// The asker's view, in which it chose this node as a witness. A node that is behind catches
    /// up first, and confirms nothing in a group of which it is neither a witness nor a deputy.
    pub revision: Revision,
}

/// From the owning range: nothing refers to these chunks or ever can (rule 7).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropCopies {
    pub chunks: Vec<(GroupId, ChunkId)>,
}

/// From a survey that found too few copies: fetch these from peers now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MendCopies {
    pub chunks: Vec<ChunkRef>,
}

/// The key versions that the node has a segment under. A hint, and never part of a proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionsInUse;

requests! {
    VersionsInUse => Vec<(keyfall_types::TenantId, keyfall_types::KeyVersion)>, "store.versions", Background, [Key];
    PutCopy => Result<(), StoreError>, "store.put", Foreground, [Storage] {
        fn attachment(&mut self) -> Option<&mut Bytes> {
            Some(&mut self.record.ciphertext)
        }
    };
    ReadChunk => Result<Bytes, StoreError>, "store.read", Foreground, [Storage], IS_BRIEF {
        fn reply_attachment(reply: &mut Self::Reply) -> Option<&mut Bytes> {
            reply.as_mut().ok()
        }
    };
    RelayChunk => Option<Bytes>, "store.relay", Foreground, [Storage] {
        fn reply_attachment(reply: &mut Self::Reply) -> Option<&mut Bytes> {
            reply.as_mut()
        }
    };
    OpenSealed => Result<Bytes, StoreError>, "store.open-sealed", Foreground, [Storage];
    ReadSealed => Result<Record, StoreError>, "store.read-sealed", Foreground, [Storage];
    ConfirmCopies => Result<Vec<bool>, StoreError>, "store.confirm", Background, [Storage];
    DropCopies => Result<(), StoreError>, "store.drop", Background, [Storage];
    MendCopies => Result<(), StoreError>, "repair.mend", Background, [Storage];
}
