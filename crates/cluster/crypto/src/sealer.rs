//! Sealing what a storage node keeps beside the chunks, under a key that is not on its disk.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::NodeId;
use zeroize::Zeroizing;

use crate::TAG_BYTES;

/// One node's key, from the cluster's sealing key. It opens no other node's disk.
pub fn node_sealing_key(cluster_key: &KeyMaterial, node: NodeId) -> KeyMaterial {
    let key = Zeroizing::new(blake3::derive_key("keyfall 2027-01 node keys", &cluster_key.0));
    KeyMaterial(blake3::keyed_hash(&key, &node.0.to_le_bytes()).into())
}

pub struct Sealer(LessSafeKey);

impl Sealer {
    /// How much longer a value is once it is sealed.
    pub const OVERHEAD_BYTES: usize = NONCE_LEN + TAG_BYTES;

    /// Each `purpose` has a key of its own.
    pub fn new(node_key: &KeyMaterial, purpose: &str) -> Self {
        let key = Zeroizing::new(*blake3::keyed_hash(&node_key.0, purpose.as_bytes()).as_bytes());
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &*key).expect("32 bytes")))
    }

    /// `ciphertext | tag | nonce`. It opens only with the same `context`, which is not stored.
    pub fn seal(&self, context: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut nonce = [0; NONCE_LEN];
        aws_lc_rs::rand::fill(&mut nonce).expect("the system has a source of randomness");
        let mut sealed = Vec::with_capacity(plaintext.len() + Self::OVERHEAD_BYTES);
        sealed.extend(plaintext);
        let done =
            self.0.seal_in_place_append_tag((&nonce).into(), Aad::from(context), &mut sealed);
        done.expect("what fits in memory can be sealed");
        sealed.extend(nonce);
        sealed
    }

    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (sealed, nonce) = sealed.split_last_chunk::<NONCE_LEN>()?;
        let mut bytes = sealed.to_vec();
        let opened = self.0.open_in_place(Nonce::from(nonce), Aad::from(context), &mut bytes);
        let length = opened.ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_material;

    #[test]
    fn a_value_opens_only_on_its_node_for_its_purpose_and_in_its_context() {
        let key = random_material();
        let sealer = |node, purpose| Sealer::new(&node_sealing_key(&key, NodeId(node)), purpose);
        let sealed = sealer(1, "log").seal(b"here", b"a name");
        assert_eq!(sealer(1, "log").open(b"here", &sealed).unwrap(), b"a name");
        assert_ne!(sealer(1, "log").seal(b"here", b"a name"), sealed);
        assert_eq!(sealer(1, "log").open(b"there", &sealed), None);
        assert_eq!(sealer(1, "rows").open(b"here", &sealed), None);
        assert_eq!(sealer(2, "log").open(b"here", &sealed), None);
    }
}
