//! MD5 from AWS-LC's assembly, which its Rust wrapper does not offer. Every byte that is written passes
//! through it, one block after another, so it limits a large PUT (journal/cheaper-requests.md).

#![expect(unsafe_code, reason = "the library has only a C interface for this")]

use std::ptr::{NonNull, null_mut};

use aws_lc_sys::{
    EVP_DigestFinal_ex, EVP_DigestInit_ex, EVP_DigestUpdate, EVP_MD_CTX, EVP_MD_CTX_free,
    EVP_MD_CTX_new, EVP_md5,
};

/// It owns a context that is ready for more bytes.
pub(crate) struct Md5(NonNull<EVP_MD_CTX>);

// SAFETY: a context belongs to no thread, and only `&mut self` or `self` reaches it.
unsafe impl Send for Md5 {}
unsafe impl Sync for Md5 {}

impl Md5 {
    pub fn digest(bytes: &[u8]) -> [u8; 16] {
        let mut md5 = Self::new();
        md5.update(bytes);
        md5.finish()
    }

    pub fn new() -> Self {
        // SAFETY: the context is new and not null, and the algorithm is static.
        unsafe {
            let md5 = Self(NonNull::new(EVP_MD_CTX_new()).expect("no memory is left"));
            assert_eq!(EVP_DigestInit_ex(md5.0.as_ptr(), EVP_md5(), null_mut()), 1);
            md5
        }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        // SAFETY: the library reads just that slice, and keeps no pointer to it.
        let done = unsafe { EVP_DigestUpdate(self.0.as_ptr(), bytes.as_ptr().cast(), bytes.len()) };
        assert_eq!(done, 1);
    }

    pub fn finish(self) -> [u8; 16] {
        let mut digest = [0; 16];
        // SAFETY: an MD5 context writes 16 bytes.
        let done = unsafe { EVP_DigestFinal_ex(self.0.as_ptr(), digest.as_mut_ptr(), null_mut()) };
        assert_eq!(done, 1);
        digest
    }
}

impl Drop for Md5 {
    fn drop(&mut self) {
        // SAFETY: nothing else has the context.
        unsafe { EVP_MD_CTX_free(self.0.as_ptr()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_are_those_of_rfc_1321_however_the_bytes_are_cut() {
        assert_eq!(hex::encode(Md5::digest(b"")), "d41d8cd98f00b204e9800998ecf8427e");
        for cut in [1, 7, 64, 80] {
            let mut md5 = Md5::new();
            b"1234567890".repeat(8).chunks(cut).for_each(|piece| md5.update(piece));
            assert_eq!(hex::encode(md5.finish()), "57edf4a22be3c955ac49da2e2107b67a");
        }
    }
}
