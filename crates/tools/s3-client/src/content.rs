//! Incompressible bodies that any reader can check without asking their writer.
//!
//! ```text
//! | generation: u64 LE | size: u64 LE | AES-CTR key stream, keyed by (seed, name, generation, size) ...
//! ```

use std::cell::RefCell;
use std::ops::Range;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use bytes::Bytes;

const HEADER_BYTES: usize = 16;
const BLOCK_BYTES: u64 = 16;
/// Small enough to stay in the processor's first cache while it is compared.
const COMPARE_BYTES: usize = 16 << 10;

/// The body of one generation of one object.
pub struct Content {
    generation: u64,
    size: u64,
    key: EncryptingKey,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("wrong content: {0}")]
pub struct WrongContent(String);

impl Content {
    /// Space for the header, and for enough key stream to prove it.
    pub const MIN_BYTES: u64 = 32;

    /// A `size` under [`MIN_BYTES`](Self::MIN_BYTES) is raised to it.
    pub fn new(seed: u64, name: &str, generation: u64, size: u64) -> Self {
        let size = size.max(Self::MIN_BYTES);
        let mut hasher = blake3::Hasher::new();
        hasher
            .update([seed, generation, size].map(u64::to_le_bytes).as_flattened())
            .update(name.as_bytes());
        let key = UnboundCipherKey::new(&AES_128, &hasher.finalize().as_bytes()[..16])
            .and_then(EncryptingKey::ctr);
        Self { generation, size, key: key.expect("16 bytes are an AES-128 key") }
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn bytes(&self) -> Bytes {
        self.slice(0..self.size)
    }

    pub fn slice(&self, range: Range<u64>) -> Bytes {
        let mut buffer = Vec::new();
        let skip = self.generate(range, &mut buffer);
        Bytes::from(buffer).slice(skip..)
    }

    /// Fills `buffer` from the block that holds the range's start. Returns where in it the range starts.
    fn generate(&self, range: Range<u64>, buffer: &mut Vec<u8>) -> usize {
        let (block, skip) = (range.start / BLOCK_BYTES, (range.start % BLOCK_BYTES) as usize);
        buffer.clear();
        buffer.resize(skip + (range.end - range.start) as usize, 0);
        let counter = EncryptionContext::Iv128(u128::from(block).to_be_bytes().into());
        self.key.less_safe_encrypt(buffer, counter).expect("counter mode takes any length");
        if block == 0 {
            let header = [self.generation, self.size].map(u64::to_le_bytes);
            buffer.iter_mut().zip(header.as_flattened()).for_each(|(byte, header)| *byte = *header);
        }
        skip
    }

    fn matches(&self, offset: u64, data: &[u8]) -> bool {
        thread_local!(static EXPECTED: RefCell<Vec<u8>> = RefCell::default());
        EXPECTED.with_borrow_mut(|expected| {
            let skip = self.generate(offset..offset + data.len() as u64, expected);
            expected[skip..] == *data
        })
    }
}

/// Checks a body piece by piece, as it arrives.
pub struct ContentCheck<'a> {
    seed: u64,
    name: &'a str,
    header: Vec<u8>,
    content: Option<Content>,
    offset: u64,
}

impl<'a> ContentCheck<'a> {
    pub fn new(seed: u64, name: &'a str) -> Self {
        Self { seed, name, header: Vec::new(), content: None, offset: 0 }
    }

    pub fn feed(&mut self, data: &[u8]) -> Result<(), WrongContent> {
        let (header, rest) = data.split_at(data.len().min(HEADER_BYTES - self.header.len()));
        self.header.extend(header);
        self.offset += header.len() as u64;
        let ([generation, size], _) = self.header.as_chunks::<8>() else { return Ok(()) };
        let (generation, size) = (u64::from_le_bytes(*generation), u64::from_le_bytes(*size));
        let content = self
            .content
            .get_or_insert_with(|| Content::new(self.seed, self.name, generation, size));
        for piece in rest.chunks(COMPARE_BYTES) {
            if !content.matches(self.offset, piece) {
                return Err(WrongContent(format!(
                    "a byte differs within {} of offset {}",
                    piece.len(),
                    self.offset
                )));
            }
            self.offset += piece.len() as u64;
        }
        Ok(())
    }

    /// Confirms that the body ended where it should, and tells which content it was.
    pub fn finish(self) -> Result<Content, WrongContent> {
        match self.content {
            Some(content) if content.size == self.offset => Ok(content),
            Some(content) => {
                Err(WrongContent(format!("{} bytes instead of {}", self.offset, content.size)))
            }
            None => Err(WrongContent(format!("only {} bytes", self.offset))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_is_recognised_in_pieces_of_any_size() {
        let content = Content::new(1, "name", 7, 50_001);
        let body = content.bytes();
        for piece_bytes in [1, 7, 16, 4099, 60_000] {
            let mut check = ContentCheck::new(1, "name");
            body.chunks(piece_bytes).for_each(|piece| check.feed(piece).unwrap());
            assert_eq!(check.finish().unwrap().generation(), 7);
        }
        assert_eq!(content.slice(5..20_003), body[5..20_003]);
    }

    fn check_whole(seed: u64, name: &str, body: &[u8]) -> Result<Content, WrongContent> {
        let mut check = ContentCheck::new(seed, name);
        check.feed(body)?;
        check.finish()
    }

    #[test]
    fn any_change_is_noticed() {
        let body = Content::new(1, "name", 7, 100).bytes();
        for at in 0..body.len() {
            let mut flipped = body.to_vec();
            flipped[at] ^= 1;
            assert!(check_whole(1, "name", &flipped).is_err(), "flip at {at}");
            assert!(check_whole(1, "name", &body[..at]).is_err(), "cut at {at}");
        }
        assert!(check_whole(1, "other", &body).is_err());
        assert!(check_whole(2, "name", &body).is_err());
    }
}
