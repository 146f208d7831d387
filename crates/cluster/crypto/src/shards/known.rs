//! The library picks its instructions by the CPU. A node whose parity differs from the others' would
//! write shards that pass every check, and that no other node can decode.

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::Code;
use keyfall_types::{ChunkId, GroupId};

use super::{Decoder, Encoded};

/// The digests of one fixed chunk, which cover all its shards.
const DIGESTS: [(Code, &str); 2] = [
    (Code::ThreePlusThree, "55602577a5f792d7a6871af3810ce21c809d96a04d0e52625dc509b829767c6c"),
    (Code::FourPlusTwo, "3ea8aa5e22f65a0b8ed716bd5b79f3b9e47ba2ae704f9c2e30eb9103d32d7003"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this machine computes a wrong answer for the erasure code {0:?}")]
pub struct WrongAnswer(pub Code);

/// Encodes and decodes a fixed chunk in each code. This also builds the library's tables, for which
/// the first request would otherwise wait.
pub fn check_known_answers() -> Result<(), WrongAnswer> {
    DIGESTS.into_iter().try_for_each(|(code, digest)| check(code, digest))
}

fn check(code: Code, known_digest: &str) -> Result<(), WrongAnswer> {
    let mut content = [0; 4000];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    let encoded = Encoded::new(code, &content);
    let (digest, len) = (encoded.digest(), encoded.chunk_len());
    let chunk = ChunkRef { id: ChunkId([0; 16]), group: GroupId(0), digest, len };
    let mut decoder = Decoder::new(chunk, code);
    for (id, body) in encoded.bodies().skip(code.seats() - code.needed()) {
        decoder.add(id, body.concat().into()).map_err(|_| WrongAnswer(code))?;
    }
    let decodes = decoder.decode().is_ok_and(|decoded| decoded == content[..]);
    (decodes && hex::encode(digest.0) == known_digest).then_some(()).ok_or(WrongAnswer(code))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_known_answers_pass() {
        assert_eq!(check_known_answers(), Ok(()));
        let [(code, _), (_, other_digest)] = DIGESTS;
        assert_eq!(check(code, other_digest), Err(WrongAnswer(code)));
    }
}
