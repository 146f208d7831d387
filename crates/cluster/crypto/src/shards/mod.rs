//! Cuts a chunk into shards, checks them, and puts them together again (journal/coding.md).
//!
//! A record's plaintext is a *body*: one shard, and then the *list*, which is the BLAKE3 of each of
//! the chunk's shards. The chunk's digest covers the list, so a node checks a body without any other.
//! A copy is the only shard of its chunk, and the digest is its hash, so its list is empty.
//!
//! The cut, the parity, the list and the digest are all part of the disk format.

mod decode;
mod known;
#[cfg(test)]
mod tests;

use std::borrow::Cow;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{Code, ShardId};
use keyfall_types::Digest;
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{HighRateEncoder, RateEncoder};

pub use self::decode::{DecodeError, Decoder};
pub use self::known::{WrongAnswer, check_known_answers};

/// The library's parity is the same in all its versions only for whole blocks.
const BLOCK_BYTES: usize = 64;
const HASH_BYTES: usize = blake3::OUT_LEN;
const FITS: &str = "the shards have the number and the length that the code gives";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shard does not match its chunk's digest")]
pub struct BadShard;

/// The digest of a chunk that is kept as copies, and a shard's entry in a list.
pub fn digest(plaintext: &[u8]) -> Digest {
    Digest(blake3::hash(plaintext).into())
}

/// The length of each record's plaintext, for a chunk of `chunk_len` bytes.
pub fn body_len(code: Code, chunk_len: u32) -> usize {
    shard_len(code, chunk_len) + list_len(code)
}

/// Passes only the one body that the chunk's writer made for this shard.
pub fn check_shard(chunk: &ChunkRef, id: ShardId, body: &[u8]) -> Result<(), BadShard> {
    identify(chunk, id.code(), body).contains(&id).then_some(()).ok_or(BadShard)
}

/// The chunk's shards that have this body. Several may, as in a chunk of zeroes.
fn identify(chunk: &ChunkRef, code: Code, body: &[u8]) -> Vec<ShardId> {
    if body.len() != body_len(code, chunk.len) {
        return Vec::new();
    }
    let (shard, list) = body.split_at(shard_len(code, chunk.len));
    let hashes = match code {
        Code::Copies => &chunk.digest.0,
        _ if list_digest(code, chunk.len, list) == chunk.digest => list,
        _ => return Vec::new(),
    };
    let hash = digest(shard).0;
    code.shards().filter(|id| hashes.as_chunks().0[id.number()] == hash).collect()
}

/// A chunk's shards. It borrows each that is a plain slice of the chunk.
pub struct Encoded<'a> {
    code: Code,
    chunk_len: u32,
    digest: Digest,
    shards: Vec<Cow<'a, [u8]>>,
    list: Vec<u8>,
}

impl<'a> Encoded<'a> {
    pub fn new(code: Code, chunk: &'a [u8]) -> Self {
        let chunk_len = chunk.len().try_into().expect("a chunk is far below 4 GiB");
        let len = shard_len(code, chunk_len);
        let cut = |number| padded(chunk.get(number * len..).unwrap_or_default(), len);
        let mut shards = Vec::from_iter((0..code.needed()).map(cut));
        if code == Code::Copies {
            return Self { code, chunk_len, digest: digest(chunk), shards, list: Vec::new() };
        }
        shards.extend(parity(code, &shards).into_iter().map(Cow::Owned));
        let list = Vec::from_iter(shards.iter().flat_map(|shard| digest(shard).0));
        Self { code, chunk_len, digest: list_digest(code, chunk_len, &list), shards, list }
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn chunk_len(&self) -> u32 {
        self.chunk_len
    }

    /// Each body comes in two pieces, which the cipher takes without joining them.
    pub fn bodies(&self) -> impl ExactSizeIterator<Item = (ShardId, [&[u8]; 2])> {
        self.code.shards().zip(&self.shards).map(|(id, shard)| (id, [&shard[..], &self.list[..]]))
    }
}

/// The first `len` bytes, with zeroes for those that are lacking.
fn padded(bytes: &[u8], len: usize) -> Cow<'_, [u8]> {
    bytes.get(..len).map(Cow::Borrowed).unwrap_or_else(|| {
        let mut shard = vec![0; len];
        shard[..bytes.len()].copy_from_slice(bytes);
        Cow::Owned(shard)
    })
}

/// The library's other rate gives other parity, so this does not leave the choice to the library.
fn parity(code: Code, data: &[Cow<[u8]>]) -> Vec<Vec<u8>> {
    let (len, engine) = (data[0].len(), DefaultEngine::new());
    let mut encoder =
        HighRateEncoder::new(code.needed(), parity_count(code), len, engine, None).expect(FITS);
    data.iter().for_each(|shard| encoder.add_original_shard(shard).expect(FITS));
    encoder.encode().expect(FITS).recovery_iter().map(<[u8]>::to_vec).collect()
}

fn parity_count(code: Code) -> usize {
    code.seats() - code.needed()
}

fn shard_len(code: Code, chunk_len: u32) -> usize {
    match code {
        Code::Copies => chunk_len as usize,
        _ => (chunk_len as usize).div_ceil(code.needed()).max(1).next_multiple_of(BLOCK_BYTES),
    }
}

fn list_len(code: Code) -> usize {
    match code {
        Code::Copies => 0,
        _ => code.seats() * HASH_BYTES,
    }
}

fn is_listed(list: &[u8], id: ShardId, shard: &[u8]) -> bool {
    list.as_chunks::<HASH_BYTES>().0[id.number()] == digest(shard).0
}

/// No plain hash equals one in this mode, so a forged copy whose content is this input does not match.
fn list_digest(code: Code, chunk_len: u32, list: &[u8]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key("keyfall 2027-01 shard list");
    hasher.update(&code_bytes(code)).update(&chunk_len.to_le_bytes()).update(list);
    Digest(hasher.finalize().into())
}

/// How a hash names a code.
pub(crate) fn code_bytes(code: Code) -> [u8; 2] {
    [code.needed() as u8, parity_count(code) as u8]
}
