//! What a storage node keeps beside the chunks, under a key that is never on its disk.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use keyfall_proto::keys::KeyMaterial;
use zeroize::Zeroizing;

use crate::{OpenError, TAG_BYTES, fingerprint};

/// One storage node's key for names, metadata and digests.
pub struct SealingKey {
    id: u32,
    blocks: LessSafeKey,
    fields: EncryptingKey,
}

impl SealingKey {
    pub fn new(material: &KeyMaterial) -> Self {
        const FITS: &str = "a key has 32 bytes";
        let derive = |purpose| Zeroizing::new(blake3::derive_key(purpose, &*material.0));
        let blocks = UnboundKey::new(&AES_256_GCM_SIV, &*derive("keyfall 2027-01 sealed blocks"));
        let fields = UnboundCipherKey::new(&AES_256, &*derive("keyfall 2027-01 sealed fields"));
        Self {
            id: u128::from_le_bytes(fingerprint(material).0) as u32,
            blocks: LessSafeKey::new(blocks.expect(FITS)),
            fields: fields.and_then(EncryptingKey::ctr).expect(FITS),
        }
    }

    /// Stored with what it seals, so that a wrong key is never taken for damage.
    pub fn id(&self) -> u32 {
        self.id
    }

    /// Seals `bytes[from..]` for `offset` in the file whose random number is `file`, and appends a
    /// tag. With AES-256-GCM-SIV a place may be written twice.
    pub fn seal_block(&self, file: u64, offset: u64, bytes: &mut Vec<u8>, from: usize) {
        let (nonce, aad) = bind(file, offset);
        let tag = self.blocks.seal_in_place_separate_tag(nonce, aad, &mut bytes[from..]);
        bytes.extend_from_slice(tag.expect("a block is far below 64 GiB").as_ref());
    }

    pub fn open_block(&self, file: u64, offset: u64, bytes: &mut Vec<u8>) -> Result<(), OpenError> {
        let (nonce, aad) = bind(file, offset);
        self.blocks.open_in_place(nonce, aad, bytes).map_err(|_| OpenError)?;
        bytes.truncate(bytes.len() - TAG_BYTES);
        Ok(())
    }

    /// Seals or opens `fields` without changing their length, with AES-256-CTR, so the caller must
    /// check them by other means. Two different plaintexts must never have the same `context`.
    pub fn toggle_fields(&self, context: &[u8], fields: &mut [u8]) {
        let hash = blake3::hash(context);
        let iv: &[u8; 16] = hash.as_bytes().first_chunk().expect("a hash is longer than an IV");
        let context = EncryptionContext::Iv128(iv.into());
        self.fields.less_safe_encrypt(fields, context).expect("CTR takes any length");
    }
}

fn bind(file: u64, offset: u64) -> (Nonce, Aad<[u8; 16]>) {
    let place = (u128::from(offset) << 64 | u128::from(file)).to_le_bytes();
    let nonce: &[u8; NONCE_LEN] = place.first_chunk().expect("a place is longer than a nonce");
    (Nonce::from(nonce), Aad::from(place))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_material;

    #[test]
    fn a_block_opens_only_under_its_key_and_at_its_place() {
        let [key, other] = [(); 2].map(|()| SealingKey::new(&random_material()));
        let mut sealed = b"a name".to_vec();
        key.seal_block(1, 2, &mut sealed, 0);
        for (key, file, offset) in [(&other, 1, 2), (&key, 2, 2), (&key, 1, 2 + (1 << 32))] {
            assert_eq!(key.open_block(file, offset, &mut sealed.clone()), Err(OpenError));
        }
        key.open_block(1, 2, &mut sealed).unwrap();
        assert_eq!(sealed, b"a name");
    }
}
