//! The bytes that stand in for objects, and the cipher that stands in for TLS and for sealing.

use std::hint::black_box;
use std::sync::LazyLock;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::design::MAX_OBJECT_BYTES;

pub fn object(size: u32) -> &'static [u8] {
    static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut noise = vec![0; MAX_OBJECT_BYTES as usize];
        cipher_pass(&mut noise);
        noise
    });
    &NOISE[..size as usize]
}

/// Costs what sealing or opening would, with the key's setup. It keeps nothing secret.
pub fn cipher_pass(bytes: &mut [u8]) {
    let key = UnboundKey::new(&AES_256_GCM, &[0; 32]).expect("the key has the right length");
    let nonce = Nonce::assume_unique_for_key([0; 12]);
    _ = black_box(LessSafeKey::new(key).seal_in_place_separate_tag(nonce, Aad::empty(), bytes));
}
