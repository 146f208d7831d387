//! Gathers checked shards, and gives the chunk or any other shard.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{Code, ShardId};
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{HighRateDecoder, RateDecoder};

use super::{BadShard, FITS, check_shard, identify, is_listed, parity, parity_count, shard_len};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("there are too few different shards")]
    TooFew,
    /// The chunk's writer or this node computed wrongly. No holder is at fault, and a further shard
    /// may help.
    #[error("sound shards gave one that does not match the chunk's digest")]
    Mismatch,
}

/// Every byte that this gives out has been checked against the chunk's digest.
pub struct Decoder {
    chunk: ChunkRef,
    code: Code,
    bodies: BTreeMap<usize, Bytes>,
}

impl Decoder {
    pub fn new(chunk: ChunkRef, code: Code) -> Self {
        Self { chunk, code, bodies: BTreeMap::new() }
    }

    /// A bad body changes nothing, and neither does a second one for the same shard.
    pub fn add(&mut self, id: ShardId, body: Bytes) -> Result<(), BadShard> {
        if id.code() != self.code {
            return Err(BadShard);
        }
        check_shard(&self.chunk, id, &body)?;
        self.bodies.insert(id.number(), body);
        Ok(())
    }

    /// The same where only the body's hash says which shard it is, so no holder's word is needed.
    pub fn add_unnamed(&mut self, body: Bytes) -> Result<(), BadShard> {
        let ids = identify(&self.chunk, self.code, &body);
        self.bodies.extend(ids.iter().map(|id| (id.number(), body.clone())));
        ids.first().map(drop).ok_or(BadShard)
    }

    /// How many more data shards would spare it the arithmetic.
    pub fn lacking_data(&self) -> usize {
        self.code.needed() - self.bodies.range(..self.code.needed()).count()
    }

    /// How many more different shards it needs.
    pub fn lacking(&self) -> usize {
        self.code.needed().saturating_sub(self.bodies.len())
    }

    /// The chunk's plaintext.
    pub fn decode(&self) -> Result<Bytes, DecodeError> {
        let len = self.chunk.len as usize;
        if self.code == Code::Copies {
            return self.bodies.get(&0).cloned().ok_or(DecodeError::TooFew);
        }
        Ok(Bytes::from(self.data_shards()?.concat()).slice(..len))
    }

    /// The body of one shard, which must be of this decoder's code.
    pub fn rebuild(&self, id: ShardId) -> Result<Bytes, DecodeError> {
        assert_eq!(id.code(), self.code, "a chunk has only one code");
        if let Some(body) = self.bodies.get(&id.number()) {
            return Ok(body.clone());
        }
        let data = self.data_shards()?;
        let Some(nth) = id.number().checked_sub(data.len()) else {
            return Ok([&data[id.number()], self.list()].concat().into());
        };
        let shard = &parity(self.code, &data)[nth];
        match is_listed(self.list(), id, shard) {
            true => Ok([shard, self.list()].concat().into()),
            false => Err(DecodeError::Mismatch),
        }
    }

    /// A writer's fault can leave a parity shard that is listed but wrong, so this tries each choice of
    /// shards. The first has all the data shards that are here.
    fn data_shards(&self) -> Result<Vec<Cow<'_, [u8]>>, DecodeError> {
        if self.lacking() > 0 {
            return Err(DecodeError::TooFew);
        }
        let here = self.bodies.keys().fold(0_u32, |set, number| set | 1 << number);
        (0..=here)
            .filter(|set| set & !here == 0 && set.count_ones() as usize == self.code.needed())
            .find_map(|set| self.data_shards_from(set))
            .ok_or(DecodeError::Mismatch)
    }

    /// `set` has a bit for each shard to use. `None` if a decoded shard is not the listed one.
    fn data_shards_from(&self, set: u32) -> Option<Vec<Cow<'_, [u8]>>> {
        let (needed, len) = (self.code.needed(), shard_len(self.code, self.chunk.len));
        let shard = |number: usize| &self.bodies[&number][..len];
        if set >> needed == 0 {
            return Some((0..needed).map(|number| shard(number).into()).collect());
        }
        let (parities, engine) = (parity_count(self.code), DefaultEngine::new());
        let mut decoder = HighRateDecoder::new(needed, parities, len, engine, None).expect(FITS);
        for number in (0..self.code.seats()).filter(|number| set >> number & 1 == 1) {
            match number.checked_sub(needed) {
                None => decoder.add_original_shard(number, shard(number)).expect(FITS),
                Some(nth) => decoder.add_recovery_shard(nth, shard(number)).expect(FITS),
            }
        }
        let decoded = decoder.decode().expect(FITS);
        let each = |id: ShardId| match decoded.restored_original(id.number()) {
            Some(shard) => is_listed(self.list(), id, shard).then(|| shard.to_vec().into()),
            None => Some(shard(id.number()).into()),
        };
        self.code.shards().take(needed).map(each).collect()
    }

    /// All sound bodies have the same list.
    fn list(&self) -> &[u8] {
        let body = self.bodies.values().next().expect("there are enough shards");
        &body[shard_len(self.code, self.chunk.len)..]
    }
}
