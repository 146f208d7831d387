//! One record: a head that describes it, then its ciphertext.
//!
//! | Offset | Bytes | Field |
//! |---|---|---|
//! | 0 | 4 | [`MAGIC`] |
//! | 4 | 4 | Checksum of the segment's number (8), the record's offset (4), and the head from offset 8 on |
//! | 8 | 2, 2 | Lengths of the bucket's name and of the object's key |
//! | 12 | 4, 4 | Length and checksum of the ciphertext |
//! | 20 | 4 | How much of the file was synced before this record; 0 in a rewritten segment |
//! | 24 | 8, 4 | Tenant id and key version |
//! | 36 | 16, 4 | Chunk id, and the origin of its group |
//! | 56 | 32, 4 | BLAKE3 digest and length of the plaintext. The length's top byte has the shard's id |
//! | 92 | 32, 16 | Wrapped data key and its tag (AES-256-GCM-SIV) |
//! | 140 | 4, 8, 8 | The owning write: node, start and sequence number |
//! | 160 | | Bucket name and object key, which end the head |
//! | | | Ciphertext and its 16-byte tag (AES-256-GCM, bound to the fields from offset 24 on) |
//!
//! The digest and the names are encrypted under the sealing key, as one string, with AES-256-CTR. The
//! IV is the start of the BLAKE3 of bytes 8 to 160, with the digest zeroed. The head's checksum covers
//! the encrypted bytes.

use std::borrow::Cow;

use bytes::{Buf, BufMut};
use keyfall_crypto::SealingKey;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, MAX_CHUNK_BYTES, Owner, RecordHeader, WriteId};
use keyfall_proto::keys::WrappedKey;
use keyfall_proto::view::ShardId;
use keyfall_types::{ChunkId, Digest, GroupId, KeyVersion, NodeId, Start, TenantId};

use super::{Hiding, Place, checksum};

/// No UTF-8 holds 0xFF, so an object's name cannot pose as a record.
pub const MAGIC: [u8; 4] = *b"\xFFKR1";
const FIXED_BYTES: usize = 160;
const DIGEST: std::ops::Range<usize> = 56..88;
pub(super) const LEN_BITS: u32 = 24;
/// For bucket and key together.
const MAX_NAME_BYTES: usize = 2048;
const MAX_BODY_BYTES: usize = MAX_CHUNK_BYTES + 16;
pub const MAX_HEAD_BYTES: usize = FIXED_BYTES + MAX_NAME_BYTES;
pub const MAX_RECORD_BYTES: usize = MAX_HEAD_BYTES + MAX_BODY_BYTES;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub header: RecordHeader,
    pub body_len: u32,
    pub body_crc: u32,
    /// How much of the file was synced before this record was written. Nothing uses it now.
    pub synced_len: u32,
}

/// The same under any key, so a rewrite can lay out its output before it reads.
pub fn head_len(header: &RecordHeader) -> usize {
    FIXED_BYTES + header.owner.object.bucket.len() + header.owner.object.key.len()
}

impl Head {
    pub fn new(header: RecordHeader, body: &[u8]) -> Self {
        Self { header, body_len: body.len() as u32, body_crc: checksum(&[body]), synced_len: 0 }
    }

    pub fn is_within_limits(&self) -> bool {
        head_len(&self.header) <= MAX_HEAD_BYTES
            && self.body_len as usize <= MAX_BODY_BYTES
            && self.header.chunk.len as usize <= MAX_CHUNK_BYTES
    }

    pub fn record_len(&self) -> usize {
        head_len(&self.header) + self.body_len as usize
    }

    /// The ciphertext, unchecked, from bytes that start with this head.
    pub fn body<'a>(&self, record: &'a [u8]) -> Option<&'a [u8]> {
        record.get(head_len(&self.header)..self.record_len())
    }

    /// The ciphertext, if it matches its checksum.
    pub fn sound_body<'a>(&self, record: &'a [u8]) -> Option<&'a [u8]> {
        self.body(record).filter(|body| checksum(&[body]) == self.body_crc)
    }

    /// Fills the first `head_len` bytes of `out`.
    pub fn write(&self, place: Place, hiding: Hiding, out: &mut [u8]) {
        let RecordHeader { chunk, owner: Owner { object, write }, key_version, wrapped_key, shard } =
            &self.header;
        let head = &mut out[..head_len(&self.header)];
        let mut to = &mut head[8..];
        to.put_u16_le(object.bucket.len() as u16);
        to.put_u16_le(object.key.len() as u16);
        to.put_u32_le(self.body_len);
        to.put_u32_le(self.body_crc);
        to.put_u32_le(self.synced_len);
        to.put_u64_le(object.tenant.0);
        to.put_u32_le(key_version.0);
        to.put_slice(&chunk.id.0);
        to.put_u32_le(chunk.group.0);
        to.put_slice(&chunk.digest.0);
        to.put_u32_le(join_shard(chunk.len, *shard));
        put_wrapped(&mut to, wrapped_key);
        to.put_u32_le(write.node.0);
        to.put_u64_le(write.start.0);
        to.put_u64_le(write.sequence);
        to.put_slice(object.bucket.as_bytes());
        to.put_slice(object.key.as_bytes());
        match hiding {
            Hiding::Clear => {}
            Hiding::Under(key) => toggle(key, head),
            Hiding::Unreadable => panic!("a store has the key of each of its segments"),
        }
        let crc = head_crc(place, &head[8..]).to_le_bytes();
        head[..8].copy_from_slice([MAGIC, crc].as_flattened());
    }

    /// `None` unless `bytes` start with a sound head that was written for this very place.
    pub fn parse(bytes: &[u8], place: Place, hiding: Hiding) -> Option<Self> {
        let mut from = bytes.get(..FIXED_BYTES)?.strip_prefix(&MAGIC)?;
        let crc = from.get_u32_le();
        let (bucket_len, key_len) = (from.get_u16_le() as usize, from.get_u16_le() as usize);
        let head = bytes.get(..FIXED_BYTES + bucket_len + key_len)?;
        if head_crc(place, &head[8..]) != crc {
            return None;
        }
        let mut head = Cow::from(head);
        match hiding {
            Hiding::Clear => {}
            Hiding::Under(key) => toggle(key, head.to_mut()),
            Hiding::Unreadable => head.to_mut()[FIXED_BYTES..].fill(b'?'),
        }
        let mut from = &head[FIXED_BYTES - from.len()..];
        let (body_len, body_crc, synced_len) =
            (from.get_u32_le(), from.get_u32_le(), from.get_u32_le());
        let (tenant, key_version) = (TenantId(from.get_u64_le()), KeyVersion(from.get_u32_le()));
        let (id, group) = (ChunkId(get_array(&mut from)), GroupId(from.get_u32_le()));
        let (digest, (len, shard)) =
            (Digest(get_array(&mut from)), split_shard(from.get_u32_le())?);
        let chunk = ChunkRef { id, group, digest, len };
        let wrapped_key = get_wrapped(&mut from);
        let write = WriteId {
            node: NodeId(from.get_u32_le()),
            start: Start(from.get_u64_le()),
            sequence: from.get_u64_le(),
        };
        let (bucket, key) = head[FIXED_BYTES..].split_at(bucket_len);
        let text = |bytes| str::from_utf8(bytes).ok().map(str::to_owned);
        let object = ObjectName { tenant, bucket: text(bucket)?, key: text(key)? };
        let header =
            RecordHeader { chunk, owner: Owner { object, write }, key_version, wrapped_key, shard };
        Some(Self { header, body_len, body_crc, synced_len }).filter(Self::is_within_limits)
    }
}

/// Hides or shows the digest and the names. The other fields tell this head from every other.
fn toggle(key: &SealingKey, head: &mut [u8]) {
    let (fixed, names) = head.split_at_mut(FIXED_BYTES);
    let mut hidden = [&fixed[DIGEST], names].concat();
    fixed[DIGEST].fill(0);
    key.toggle_fields(&fixed[8..], &mut hidden);
    fixed[DIGEST].copy_from_slice(&hidden[..DIGEST.len()]);
    names.copy_from_slice(&hidden[DIGEST.len()..]);
}

/// Covers the place too, so that a stale or misdirected block is not taken for a record.
fn head_crc(place: Place, fields: &[u8]) -> u32 {
    checksum(&[&place.segment.0.to_le_bytes(), &place.offset.to_le_bytes(), fields])
}

/// No length reaches its top byte, so that byte names the shard.
pub(super) fn join_shard(len: u32, shard: ShardId) -> u32 {
    len | u32::from(shard.to_bits()) << LEN_BITS
}

pub(super) fn split_shard(joined: u32) -> Option<(u32, ShardId)> {
    Some((joined % (1 << LEN_BITS), ShardId::from_bits((joined >> LEN_BITS) as u8)?))
}

pub(super) fn get_array<const N: usize>(from: &mut &[u8]) -> [u8; N] {
    let mut array = [0; N];
    from.copy_to_slice(&mut array);
    array
}

pub(super) fn get_wrapped(from: &mut &[u8]) -> WrappedKey {
    WrappedKey { sealed: get_array(from), tag: get_array(from) }
}

pub(super) fn put_wrapped(to: &mut impl BufMut, key: &WrappedKey) {
    to.put_slice(&key.sealed);
    to.put_slice(&key.tag);
}
