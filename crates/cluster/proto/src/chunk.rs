//! Chunks, and the sealed records that hold their copies.

use bytes::Bytes;
use keyfall_types::{ChunkId, Digest, GroupId, KeyVersion, NodeId, Start};
use serde::{Deserialize, Serialize};

use crate::catalog::ObjectName;
use crate::keys::WrappedKey;
use crate::view::ShardId;

pub const MAX_CHUNK_BYTES: usize = 1 << 20;

/// One upload of a body (an object, or one part) by one gateway. Ordered, so that a range can
/// raise a floor for each node below which nothing may commit (rule 7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteId {
    pub node: NodeId,
    pub start: Start,
    pub sequence: u64,
}

/// The only write that may ever refer to a chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub object: ObjectName,
    pub write: WriteId,
}

/// How the catalog names a chunk. Nothing here changes when a copy is re-encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRef {
    pub id: ChunkId,
    /// The origin of its group.
    pub group: GroupId,
    /// Of the plaintext, or for a coded chunk of its shards' hashes.
    pub digest: Digest,
    /// Plaintext bytes.
    pub len: u32,
}

impl ChunkRef {
    /// Every group that ever has the chunk contains this one.
    pub fn narrowest_group(&self) -> GroupId {
        self.group.narrowed_to(self.id)
    }
}

/// What a record says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    pub chunk: ChunkRef,
    pub owner: Owner,
    pub key_version: KeyVersion,
    pub wrapped_key: WrappedKey,
    pub shard: ShardId,
}

/// One sealed copy of a chunk, or one sealed shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub header: RecordHeader,
    /// AES-256-GCM output, tag included.
    pub ciphertext: Bytes,
}
