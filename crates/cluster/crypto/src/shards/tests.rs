use std::collections::BTreeSet;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{MAX_CHUNK_BYTES, Owner, Record, RecordHeader, WriteId};
use keyfall_proto::keys::{DataKey, MintedKey, WrappedKey};
use keyfall_types::{ChunkId, GroupId, KeyVersion, NodeId, Start, TenantId};

use super::*;
use crate::{
    OpenError, TAG_BYTES, open, open_in_place, open_into, seal, seal_in_place, seal_rebuilt,
    seal_shards,
};

const CODED: [Code; 2] = [Code::ThreePlusThree, Code::FourPlusTwo];
const CODES: [Code; 3] = [Code::Copies, Code::ThreePlusThree, Code::FourPlusTwo];

fn content(len: usize) -> Vec<u8> {
    let mut content = vec![0; len];
    blake3::Hasher::new().update(&len.to_le_bytes()).finalize_xof().fill(&mut content);
    content
}

fn key() -> MintedKey {
    MintedKey {
        chunk: ChunkId([1; 16]),
        version: KeyVersion(2),
        key: DataKey((&[3; 32]).into()),
        wrapped: WrappedKey { sealed: [4; 32], tag: [5; 16] },
        minted_by: NodeId(1),
    }
}

fn owner() -> Owner {
    let object = ObjectName { tenant: TenantId(7), bucket: "ab".into(), key: "c".into() };
    Owner { object, write: WriteId { node: NodeId(8), start: Start(9), sequence: 10 } }
}

fn sealed(code: Code, content: &[u8]) -> Vec<(ShardId, Record)> {
    let records = seal_shards(&key(), GroupId(6), owner(), &Encoded::new(code, content));
    assert_eq!(records.len(), code.shards().len());
    code.shards().zip(records).collect()
}

struct Written {
    code: Code,
    chunk: ChunkRef,
    bodies: Vec<(ShardId, Bytes)>,
}

impl Written {
    fn new(code: Code, content: &[u8]) -> Self {
        Self::from(&Encoded::new(code, content))
    }

    fn from(encoded: &Encoded) -> Self {
        let (digest, len) = (encoded.digest(), encoded.chunk_len());
        let chunk = ChunkRef { id: key().chunk, group: GroupId(6), digest, len };
        let bodies = encoded.bodies().map(|(id, body)| (id, body.concat().into())).collect();
        Self { code: encoded.code, chunk, bodies }
    }

    /// `set` has a bit for each shard to add. The last comes first, as answers come in any order.
    fn decoder(&self, set: u32) -> Decoder {
        let mut decoder = Decoder::new(self.chunk, self.code);
        for (id, body) in self.bodies.iter().rev().filter(|(id, _)| set >> id.number() & 1 == 1) {
            decoder.add(*id, body.clone()).unwrap();
        }
        decoder
    }
}

/// Changes one shard, and makes the list and the digest agree with it.
fn with_a_bit_flipped(mut encoded: Encoded, number: usize) -> Written {
    encoded.shards[number].to_mut()[0] ^= 1;
    encoded.list = encoded.shards.iter().flat_map(|shard| digest(shard).0).collect();
    encoded.digest = list_digest(encoded.code, encoded.chunk_len, &encoded.list);
    Written::from(&encoded)
}

#[test]
fn every_pattern_of_loss_gives_the_chunk_and_each_shard_or_too_few() {
    for (code, len) in CODES.into_iter().flat_map(|code| [0, 1, 1000].map(|len| (code, len))) {
        let content = content(len);
        let written = Written::new(code, &content);
        for set in 0..1_u32 << written.bodies.len() {
            let decoder = written.decoder(set);
            let lacking = code.needed().saturating_sub(set.count_ones() as usize);
            assert_eq!(decoder.lacking(), lacking);
            let given = |bytes: &[u8], is_here: bool| match lacking == 0 || is_here {
                true => Ok(Bytes::copy_from_slice(bytes)),
                false => Err(DecodeError::TooFew),
            };
            assert_eq!(decoder.decode(), given(&content, false), "{code:?} {len} {set:06b}");
            for (id, body) in &written.bodies {
                let is_here = set >> id.number() & 1 == 1;
                assert_eq!(decoder.rebuild(*id), given(body, is_here), "{id:?} {len} {set:06b}");
            }
        }
    }
}

#[test]
fn rebuilt_shards_alone_give_a_chunk_of_any_length_from_a_dirty_buffer() {
    let around = (1..=13).flat_map(|blocks| [blocks * 64 - 1, blocks * 64, blocks * 64 + 1]);
    for len in around.chain([0, 1, 65_537, MAX_CHUNK_BYTES - 1, MAX_CHUNK_BYTES]) {
        // What follows the chunk in its buffer, and what the heap last held, must not become padding.
        let buffer = [content(len), vec![0xFF; 512]].concat();
        for code in CODED {
            drop(std::hint::black_box(vec![0xFF_u8; shard_len(code, len as u32)]));
            let written = Written::new(code, &buffer[..len]);
            let data = written.bodies[..code.needed()].iter();
            let data = Vec::from_iter(data.map(|(_, body)| &body[..body.len() - 192])).concat();
            assert!(data[..len] == buffer[..len] && data[len..].iter().all(|byte| *byte == 0));

            let mut of_rebuilt = Decoder::new(written.chunk, code);
            for (id, body) in written.bodies.iter().rev() {
                let rebuilt = written.decoder(!(1 << id.number())).rebuild(*id).unwrap();
                assert!(rebuilt == body, "{id:?} {len}");
                if of_rebuilt.lacking() > 0 {
                    of_rebuilt.add(*id, rebuilt).unwrap();
                }
            }
            assert!(of_rebuilt.decode().unwrap() == buffer[..len], "{code:?} {len}");
        }
    }
}

#[test]
fn a_body_passes_only_as_its_own_shard_of_its_own_chunk() {
    // At this length the bodies of both codes are equally long, so only the hashes tell them apart.
    let content = content(192);
    let all = CODES.map(|code| Written::new(code, &content));
    let bodies = || all.iter().flat_map(|it| it.bodies.iter().map(move |body| (it.chunk, body)));
    for (chunk, (id, _)) in bodies() {
        for (_, (other_id, body)) in bodies() {
            assert_eq!(
                check_shard(&chunk, *id, body).is_ok(),
                id == other_id,
                "{id:?} {other_id:?}"
            );
            let is_of_chunk = id.code() == other_id.code();
            assert_eq!(check_shard(&chunk, *other_id, body).is_ok(), is_of_chunk);
            let added = Decoder::new(chunk, other_id.code()).add(*id, body.clone());
            assert_eq!(added.is_ok(), id == other_id);
        }
    }
}

#[test]
fn a_decoder_counts_no_duplicate_and_no_shard_of_another_write() {
    for code in CODED {
        let content = content(1000);
        let (written, other) = (Written::new(code, &content), Written::new(code, &[7; 1000]));
        let mut decoder = written.decoder((1 << (code.needed() - 1)) - 1);
        let ((first, first_body), (last, last_body)) = (&written.bodies[0], &written.bodies[5]);
        assert_eq!(decoder.add(*first, first_body.clone()), Ok(()));
        assert_eq!(decoder.add(*last, first_body.clone()), Err(BadShard));
        for (id, body) in other.bodies {
            assert_eq!(decoder.add(id, body), Err(BadShard));
        }
        assert_eq!((decoder.lacking(), decoder.decode()), (1, Err(DecodeError::TooFew)));
        decoder.add(*last, last_body.clone()).unwrap();
        assert_eq!(decoder.decode().unwrap(), content);
    }
}

#[test]
fn a_body_without_a_name_counts_for_just_the_shards_that_it_equals() {
    for code in CODES {
        let (content, other) = (content(1000), Written::new(code, &[7; 1000]));
        let written = Written::new(code, &content);
        let mut decoder = Decoder::new(written.chunk, code);
        for (nth, (_, body)) in written.bodies.iter().rev().take(code.needed()).enumerate() {
            assert_eq!(decoder.lacking(), code.needed() - nth);
            let (flipped, short) = ([&[!body[0]], &body[1..]].concat().into(), body.slice(1..));
            for bad in [flipped, short, Bytes::new(), other.bodies[0].1.clone()] {
                assert_eq!(decoder.add_unnamed(bad), Err(BadShard));
            }
            (0..2).for_each(|_| decoder.add_unnamed(body.clone()).unwrap());
        }
        assert_eq!(decoder.decode().unwrap(), content);

        let zeroes = Written::new(code, &[0; 1000]);
        let mut decoder = Decoder::new(zeroes.chunk, code);
        decoder.add_unnamed(zeroes.bodies[0].1.clone()).unwrap();
        assert_eq!(decoder.decode().unwrap(), [0; 1000][..]);
    }
}

#[test]
fn a_changed_zeroed_short_or_long_body_is_refused() {
    for Written { code, chunk, bodies } in CODES.map(|code| Written::new(code, &content(300))) {
        let len = shard_len(code, chunk.len);
        for (id, body) in bodies {
            let flipped =
                (0..body.len()).map(|at| [&body[..at], &[!body[at]], &body[at + 1..]].concat());
            let zeroed = [&vec![0; len], &body[len..]].concat();
            let others = [zeroed, body[1..].into(), [&body[..], &[0]].concat(), Vec::new()];
            for bad in flipped.chain(others).filter(|bad| *bad != body) {
                assert_eq!(check_shard(&chunk, id, &bad), Err(BadShard));
            }
            // A length that differs only in the padding would add a zero to the chunk, or cut a byte.
            for len in [0, chunk.len - 1, chunk.len + 1, u32::MAX] {
                assert_eq!(check_shard(&ChunkRef { len, ..chunk }, id, &body), Err(BadShard));
            }
        }
    }
}

#[test]
fn a_forger_who_mends_the_list_changes_the_digest() {
    let content = content(1000);
    for (code, number) in CODED.into_iter().flat_map(|code| (0..6).map(move |it| (code, it))) {
        let true_chunk = Written::new(code, &content).chunk;
        for (id, body) in with_a_bit_flipped(Encoded::new(code, &content), number).bodies {
            assert_eq!(check_shard(&true_chunk, id, &body), Err(BadShard));
        }
    }
}

#[test]
fn what_a_digest_hashes_does_not_pass_in_the_other_code() {
    for code in CODED {
        let encoded = Encoded::new(code, &[7; 198]);
        let hashed = [&code_bytes(code)[..], &198_u32.to_le_bytes(), &encoded.list].concat();
        assert_eq!(hashed.len(), 198);
        let coded = Written::from(&encoded);
        assert_eq!(check_shard(&coded.chunk, ShardId::WHOLE, &hashed), Err(BadShard));
        let copy = Written::new(Code::Copies, &hashed).chunk;
        for (id, body) in coded.bodies {
            assert_eq!(check_shard(&copy, id, &body), Err(BadShard));
        }
    }
}

#[test]
fn wrong_parity_gives_an_error_until_a_further_shard_comes() {
    let content = content(1000);
    for code in CODED {
        let wrong = code.needed();
        let written = with_a_bit_flipped(Encoded::new(code, &content), wrong);
        let just_enough = (1 << (wrong + 1)) - 2;
        let (lost, lost_body) = &written.bodies[0];
        assert_eq!(written.decoder(just_enough).decode(), Err(DecodeError::Mismatch));
        assert_eq!(written.decoder(just_enough).rebuild(*lost), Err(DecodeError::Mismatch));
        let with_one_more = written.decoder(just_enough | 1 << 5);
        assert_eq!(with_one_more.decode().unwrap(), content);
        assert_eq!(with_one_more.rebuild(*lost).unwrap(), lost_body);
        let others = written.decoder(!(1 << wrong));
        assert_eq!(others.rebuild(written.bodies[wrong].0), Err(DecodeError::Mismatch));
    }
}

/// Versions 2 and 3 of the library gave these, with each of its engines.
#[test]
fn parity_keeps_its_fingerprint() {
    for (code, known) in CODED.into_iter().zip(["b542b1abde43201f", "961f798af3d3c849"]) {
        let mut hasher = blake3::Hasher::new();
        for len in [64_usize, 21_888, 43_712, 262_144, 349_568] {
            let mut content = vec![0; len * code.needed()];
            blake3::Hasher::new().update(&len.to_le_bytes()).finalize_xof().fill(&mut content);
            for shard in &Encoded::new(code, &content).shards[code.needed()..] {
                hasher.update(shard);
            }
        }
        assert_eq!(&hasher.finalize().to_hex()[..16], known);
    }
}

/// Spells out the disk format, with the values of `key` and `owner`.
fn sealed_by_hand(label: &[u8], digest: [u8; 32], len: u32, body: &[u8]) -> Vec<u8> {
    let words = |words: &[u64]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
    let chunk = [&[1; 16][..], &[6, 0, 0, 0], &digest, &len.to_le_bytes()].concat();
    let key = [&[2, 0, 0, 0][..], &[4; 32], &[5; 16]].concat();
    let owner = [&[8, 0, 0, 0][..], &words(&[9, 10, 7, 2]), b"abc"].concat();
    let binding: [u8; 32] = blake3::hash(&[label, &chunk, &key, &owner].concat()).into();
    let nonce = Nonce::try_assume_unique_for_key(&binding[..12]).unwrap();
    let cipher = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[3; 32]).unwrap());
    let mut sealed = body.to_vec();
    cipher.seal_in_place_append_tag(nonce, Aad::from(binding), &mut sealed).unwrap();
    sealed
}

#[test]
fn a_copy_keeps_the_bytes_of_format_6() {
    for content in [0, 1, 1000].map(content) {
        let record = seal(&key(), GroupId(6), owner(), &content);
        let (digest, len) = (blake3::hash(&content).into(), content.len() as u32);
        assert_eq!(record.ciphertext, sealed_by_hand(b"keyfall record 1", digest, len, &content));
    }
}

#[test]
fn a_shard_keeps_its_bytes() {
    let content = content(1000);
    for (code, name) in CODED.into_iter().zip([[3, 3], [4, 2]]) {
        let shards = Encoded::new(code, &content).shards;
        let list = Vec::from_iter(shards.iter().flat_map(|it| *blake3::hash(it).as_bytes()));
        let hashed = [&name[..], &1000_u32.to_le_bytes(), &list].concat();
        let digest = blake3::derive_key("keyfall 2027-01 shard list", &hashed);
        for (number, (_, record)) in sealed(code, &content).into_iter().enumerate() {
            let label = [&b"keyfall shard 1"[..], &name, &[number as u8]].concat();
            let body = [&shards[number][..], &list].concat();
            assert_eq!(record.ciphertext, sealed_by_hand(&label, digest, 1000, &body));
        }
    }
}

#[test]
fn a_copy_is_neither_copied_nor_padded() {
    let content = Bytes::from(content(1001));
    let encoded = Encoded::new(Code::Copies, &content);
    let [shard, list] = encoded.bodies().next().unwrap().1;
    assert!(std::ptr::eq(shard, &content[..]) && list.is_empty());
    let mut decoder = Decoder::new(Written::from(&encoded).chunk, Code::Copies);
    decoder.add(ShardId::WHOLE, content.clone()).unwrap();
    assert!(std::ptr::eq(&decoder.decode().unwrap()[..], &content[..]));
}

#[test]
fn each_shard_has_its_own_nonce_and_opens_under_no_other_id() {
    let ids = || CODES.into_iter().flat_map(Code::shards);
    let (key, header) = (key().key, sealed(Code::Copies, &[0; 100]).remove(0).1.header);
    let header_of = |shard| RecordHeader { shard, ..header.clone() };
    let mut key_streams = BTreeSet::new();
    for id in ids() {
        let mut buffer = vec![0; body_len(id.code(), 100) + TAG_BYTES];
        seal_in_place(&key, &header_of(id), &mut buffer);
        assert!(key_streams.insert(buffer[..32].to_vec()), "{id:?}");
        for other in ids() {
            let record = Record { header: header_of(other), ciphertext: buffer.clone().into() };
            assert_eq!(open(&key, &record).err(), (other != id).then_some(OpenError));
        }
    }
}

#[test]
fn a_rebuilt_record_is_the_lost_one_and_no_other_body_gets_its_nonce() {
    let key = key().key;
    for code in CODED {
        let records = sealed(code, &content(1000));
        for (lost, lost_record) in &records {
            let mut decoder = Decoder::new(lost_record.header.chunk, code);
            let (header, mut scratch) = (&records[(lost.number() + 1) % 6].1.header, [0xFF; 999]);
            for (id, record) in records.iter().filter(|(id, _)| id != lost) {
                let mut buffer = record.ciphertext.to_vec();
                let body = open_into(&key, &record.header, &buffer, &mut scratch).unwrap();
                assert_eq!(open_in_place(&key, &record.header, &mut buffer).unwrap(), body);
                assert_eq!(seal_rebuilt(&key, header.clone(), *lost, body), Err(BadShard));
                decoder.add(*id, Bytes::copy_from_slice(body)).unwrap();
            }
            let mut body = decoder.rebuild(*lost).unwrap().to_vec();
            assert_eq!(&seal_rebuilt(&key, header.clone(), *lost, &body).unwrap(), lost_record);
            body[0] ^= 1;
            assert_eq!(seal_rebuilt(&key, header.clone(), *lost, &body), Err(BadShard));
        }
    }
}
