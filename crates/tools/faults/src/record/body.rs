//! Bodies that no two writes share, and the ETags that S3 must give them.

use bytes::Bytes;
use md5::{Digest, Md5};
use rand::{Rng, RngExt};

/// Starts every body. It must never be found on a disk.
pub const PLAINTEXT_MARKER: &[u8] = b"keyfall-faults plaintext";
pub const PART_BYTES: usize = 5 << 20;
/// Large enough for either code.
pub const LARGE_BYTES: std::ops::Range<usize> = 256 << 10..320 << 10;

/// Mostly tiny, so that millions of writes fit, but now and then of several chunks.
pub fn draw_size(rng: &mut impl RngExt, large_percent: u32) -> usize {
    if rng.random_ratio(large_percent, 100) {
        return rng.random_range(LARGE_BYTES);
    }
    let most = match rng.random_range(0..5000) {
        0 => 2_500_000,
        1..100 => 32 << 10,
        _ => 1 << 10,
    };
    rng.random_range(64..most)
}

/// Not seeded: recorders with the same seed must still write different bytes.
pub fn fresh(size: usize) -> Bytes {
    let mut body = vec![0; size];
    rand::rng().fill_bytes(&mut body);
    body[..PLAINTEXT_MARKER.len()].copy_from_slice(PLAINTEXT_MARKER);
    body.into()
}

pub fn etag(body: &[u8], multipart: bool) -> String {
    if !multipart {
        return format!("\"{}\"", hex::encode(Md5::digest(body)));
    }
    let digests: Vec<u8> = body.chunks(PART_BYTES).flat_map(Md5::digest).collect();
    format!("\"{}-{}\"", hex::encode(Md5::digest(digests)), body.len().div_ceil(PART_BYTES))
}
