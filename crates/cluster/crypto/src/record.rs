//! A shard under its data key: AES-256-GCM, as `ciphertext | tag`.
//!
//! The associated data is a hash of the whole header, with the shard's id, so nothing there can change
//! unnoticed. The nonce is the start of that hash. The header's digest and the id admit only one
//! plaintext, so a chunk's shards can share a key, and a node that seals again under the same key,
//! for another group or a rebuilt shard, never repeats a nonce with other input.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use keyfall_proto::chunk::{ChunkRef, Owner, Record, RecordHeader};
use keyfall_proto::keys::{DataKey, MintedKey};
use keyfall_proto::view::{Code, ShardId};
use keyfall_types::GroupId;

use crate::shards::{BadShard, Encoded, body_len, check_shard, code_bytes};

/// What sealing adds to a plaintext's length.
pub const TAG_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the record does not open: it is damaged, or the key is not its own")]
pub struct OpenError;

/// The header of the same chunk under `key`, which must have been minted for that chunk.
pub fn rekeyed(header: RecordHeader, key: &MintedKey) -> RecordHeader {
    assert_eq!(header.chunk.id, key.chunk, "the key was minted for another chunk");
    RecordHeader { key_version: key.version, wrapped_key: key.wrapped, ..header }
}

/// The one record that each seat of a group of copies keeps.
pub fn seal(key: &MintedKey, group: GroupId, owner: Owner, plaintext: &[u8]) -> Record {
    seal_shards(key, group, owner, &Encoded::new(Code::Copies, plaintext)).remove(0)
}

/// The records of a new chunk, by shard number.
pub fn seal_shards(key: &MintedKey, group: GroupId, owner: Owner, chunk: &Encoded) -> Vec<Record> {
    let name = ChunkRef { id: key.chunk, group, digest: chunk.digest(), len: chunk.chunk_len() };
    let (key_version, wrapped_key, bodies) = (key.version, key.wrapped, chunk.bodies());
    let owners = std::iter::repeat_n(owner, bodies.len());
    let seal_one = |((shard, body), owner)| {
        seal_body(
            &key.key,
            RecordHeader { chunk: name, owner, key_version, wrapped_key, shard },
            body,
        )
    };
    bodies.zip(owners).map(seal_one).collect()
}

/// Seals a body under the key and header of another shard of its chunk. The lost record may have had
/// this very key and nonce, so a wrong body must never reach the cipher.
pub fn seal_rebuilt(
    key: &DataKey,
    header: RecordHeader,
    shard: ShardId,
    body: &[u8],
) -> Result<Record, BadShard> {
    check_shard(&header.chunk, shard, body)?;
    Ok(seal_body(key, RecordHeader { shard, ..header }, [body, &[]]))
}

fn seal_body(key: &DataKey, header: RecordHeader, body: [&[u8]; 2]) -> Record {
    let mut ciphertext = Vec::with_capacity(body[0].len() + body[1].len() + TAG_BYTES);
    let (cipher, nonce, aad) = prepare(key, &header);
    cipher.seal_out_of_place_append(nonce, aad, body[0], body[1], &mut ciphertext).expect(SEALS);
    Record { header, ciphertext: ciphertext.into() }
}

/// `buffer` holds the plaintext, and then [`TAG_BYTES`] of space. Nothing checks the plaintext, so
/// `key` must be fresh.
pub fn seal_in_place(key: &DataKey, header: &RecordHeader, buffer: &mut [u8]) {
    let (body, tag) = buffer.split_at_mut(body_len(header.shard.code(), header.chunk.len));
    let (cipher, nonce, aad) = prepare(key, header);
    tag.copy_from_slice(cipher.seal_in_place_separate_tag(nonce, aad, body).expect(SEALS).as_ref());
}

/// Does not compare the plaintext with the header's digest: a reader checks the catalog's.
pub fn open(key: &DataKey, record: &Record) -> Result<Bytes, OpenError> {
    let mut plaintext = vec![0; record.ciphertext.len().saturating_sub(TAG_BYTES)];
    open_into(key, &record.header, &record.ciphertext, &mut plaintext)?;
    Ok(plaintext.into())
}

/// Returns the start of `buffer`, now plaintext. After a failure `buffer` holds nothing of use.
pub fn open_in_place<'a>(
    key: &DataKey,
    header: &RecordHeader,
    buffer: &'a mut [u8],
) -> Result<&'a mut [u8], OpenError> {
    let (cipher, nonce, aad) = prepare(key, header);
    let plaintext = cipher.open_in_place(nonce, aad, buffer).map_err(|_| OpenError)?;
    if plaintext.len() == body_len(header.shard.code(), header.chunk.len) {
        Ok(plaintext)
    } else {
        Err(OpenError)
    }
}

/// Returns the start of `scratch`, now plaintext. `scratch` may be longer than that.
pub fn open_into<'a>(
    key: &DataKey,
    header: &RecordHeader,
    ciphertext: &[u8],
    scratch: &'a mut [u8],
) -> Result<&'a mut [u8], OpenError> {
    let (body, tag) = ciphertext.split_last_chunk::<TAG_BYTES>().ok_or(OpenError)?;
    let plaintext =
        scratch.get_mut(..body_len(header.shard.code(), header.chunk.len)).ok_or(OpenError)?;
    let (cipher, nonce, aad) = prepare(key, header);
    cipher.open_separate_gather(nonce, aad, body, tag, plaintext).map_err(|_| OpenError)?;
    Ok(plaintext)
}

const SEALS: &str = "the buffers have the lengths that the header gives";

fn prepare(key: &DataKey, header: &RecordHeader) -> (LessSafeKey, Nonce, Aad<[u8; 32]>) {
    let cipher = UnboundKey::new(&AES_256_GCM, &key.0[..]).expect("a data key has 32 bytes");
    let binding = bind(header);
    let nonce: &[u8; NONCE_LEN] = binding.first_chunk().expect("a hash is longer than a nonce");
    (LessSafeKey::new(cipher), Nonce::from(nonce), Aad::from(binding))
}

/// Part of the disk format. Only the last field has no fixed or stated length, so the shard's id
/// goes first: at the end, it could pass for the end of a copy's object name.
fn bind(header: &RecordHeader) -> [u8; 32] {
    let RecordHeader { chunk, owner: Owner { object, write }, key_version, wrapped_key, shard } =
        header;
    let fields: [&[u8]; 14] = [
        &chunk.id.0,
        &chunk.group.0.to_le_bytes(),
        &chunk.digest.0,
        &chunk.len.to_le_bytes(),
        &key_version.0.to_le_bytes(),
        &wrapped_key.sealed,
        &wrapped_key.tag,
        &write.node.0.to_le_bytes(),
        &write.start.0.to_le_bytes(),
        &write.sequence.to_le_bytes(),
        &object.tenant.0.to_le_bytes(),
        &(object.bucket.len() as u64).to_le_bytes(),
        object.bucket.as_bytes(),
        object.key.as_bytes(),
    ];
    let mut hasher = blake3::Hasher::new();
    match shard.code() {
        Code::Copies => hasher.update(b"keyfall record 1"),
        code => hasher
            .update(b"keyfall shard 1")
            .update(&code_bytes(code))
            .update(&[shard.number() as u8]),
    };
    for field in fields {
        hasher.update(field);
    }
    hasher.finalize().into()
}

#[cfg(test)]
mod tests {
    use keyfall_proto::catalog::ObjectName;
    use keyfall_proto::chunk::WriteId;
    use keyfall_types::{ChunkId, KeyVersion, NodeId, Start, TenantId};

    use super::*;
    use crate::{TenantKey, random_material};

    const TEXT: &[u8] = b"the same bytes before, during and after";

    fn sealed() -> (MintedKey, Record) {
        let tenant_key = TenantKey::new(TenantId(7), KeyVersion(1), &random_material());
        let key = tenant_key.mint(&[ChunkId::random()], NodeId(1)).remove(0);
        let object = ObjectName { tenant: TenantId(7), bucket: "ab".into(), key: "c".into() };
        let write = WriteId { node: NodeId(4), start: Start(1), sequence: 9 };
        let record = seal(&key, GroupId(3), Owner { object, write }, TEXT);
        (key, record)
    }

    #[test]
    fn all_forms_agree() {
        let (MintedKey { key, .. }, record) = sealed();
        let header = &record.header;
        let mut buffer = [TEXT, &[0; TAG_BYTES]].concat();
        seal_in_place(&key, header, &mut buffer);
        assert_eq!(buffer, record.ciphertext);
        assert_eq!(open(&key, &record).unwrap(), TEXT);
        assert_eq!(open_into(&key, header, &buffer, &mut [0; 99]).unwrap(), TEXT);
        assert_eq!(open_in_place(&key, header, &mut buffer).unwrap(), TEXT);
    }

    #[test]
    fn any_change_to_a_record_keeps_it_shut() {
        let (MintedKey { key, .. }, record) = sealed();
        let changes: [fn(&mut Record); 12] = [
            |r| r.header.chunk.id.0[0] ^= 1,
            |r| r.header.chunk.group.0 += 1,
            |r| r.header.chunk.digest.0[31] ^= 1,
            |r| r.header.chunk.len -= 1,
            |r| r.header.chunk.len += 1,
            |r| r.header.key_version.0 += 1,
            |r| r.header.wrapped_key.tag[0] ^= 1,
            |r| r.header.owner.write.sequence += 1,
            |r| r.header.owner.object.tenant.0 += 1,
            |r| {
                (r.header.owner.object.bucket, r.header.owner.object.key) =
                    ("a".into(), "bc".into())
            },
            |r| r.ciphertext = r.ciphertext.slice(1..),
            |r| r.ciphertext = r.ciphertext.slice(..3),
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let mut changed = record.clone();
            change(&mut changed);
            assert_eq!(open(&key, &changed), Err(OpenError), "change {index}");
        }
        assert_eq!(open(&DataKey::default(), &record), Err(OpenError));
    }

    #[test]
    fn sealing_again_for_another_group_uses_another_nonce() {
        let (key, first) = sealed();
        let second = seal(&key, GroupId(4), first.header.owner.clone(), TEXT);
        assert_ne!(first.ciphertext[..TEXT.len()], second.ciphertext[..TEXT.len()]);
    }
}
