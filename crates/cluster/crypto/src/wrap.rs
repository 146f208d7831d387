//! Keys under keys, with AES-256-GCM-SIV, which has no limit on the number of nonces.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use keyfall_proto::keys::{
    DataKey, KeyBytes, KeyError, KeyMaterial, KeyShare, MintedKey, WrappedKey,
};
use keyfall_types::{ChunkId, Fingerprint, KeyVersion, NodeId, TenantId};
use rand::TryRng;
use rand::rngs::SysRng;
use zeroize::Zeroizing;

use crate::shares::{SharedRead, SharingKey};

/// Key material under a root key.
pub type SealedKey = WrappedKey;

/// Runs work that copies a key to the stack, and wipes that part of the stack.
pub(crate) fn traceless<T>(work: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn below<T>(work: impl FnOnce() -> T) -> T {
        work()
    }
    let outcome = below(work);
    zeroize::zeroize_stack::<{ 16 << 10 }>();
    outcome
}

/// Draws them in one call, which costs far less than one call each.
fn random_data_keys(count: usize) -> Vec<DataKey> {
    let mut bytes = Zeroizing::new(vec![0; count * 32]);
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
    bytes.as_chunks().0.iter().map(|key| DataKey(key.into())).collect()
}

/// The bytes of a new tenant key or root key, straight from the kernel.
pub fn random_material() -> KeyMaterial {
    let mut material = KeyMaterial::default();
    SysRng.try_fill_bytes(&mut *material.0).expect("the system has a source of randomness");
    material
}

/// Draws until the fingerprint [is marked](Fingerprint::is_marked_after), which leaves 240 random bits.
pub fn random_backup_key(last_incident: u64) -> KeyMaterial {
    let mut drawn = std::iter::repeat_with(random_material);
    traceless(|| drawn.find(|it| fingerprint_on_stack(it).is_marked_after(last_incident)))
        .expect("the draws never end")
}

pub fn fingerprint(material: &KeyMaterial) -> Fingerprint {
    traceless(|| fingerprint_on_stack(material))
}

fn fingerprint_on_stack(material: &KeyMaterial) -> Fingerprint {
    let hash = blake3::derive_key("keyfall 2027-01 key fingerprint", &*material.0);
    Fingerprint(*hash.first_chunk().expect("a hash is longer than a fingerprint"))
}

/// An access key's secret, from the cluster's credential key: 40 characters.
pub fn derive_secret(credential_key: &KeyMaterial, access_key: &str, salt: &[u8; 16]) -> String {
    let key = Zeroizing::new(blake3::derive_key("keyfall 2027-01 S3 secrets", &*credential_key.0));
    blake3::keyed_hash(&key, &[salt, access_key.as_bytes()].concat()).to_hex()[..40].to_owned()
}

/// One storage node's key, from the first credential key. It says nothing of any other node's.
pub fn node_sealing_key(cluster_key: &KeyMaterial, node: NodeId) -> KeyMaterial {
    let key = Zeroizing::new(blake3::derive_key("keyfall 2027-01 node keys", &*cluster_key.0));
    KeyMaterial(blake3::keyed_hash(&key, &node.0.to_le_bytes()).as_bytes().into())
}

/// One version of a tenant's key, ready for use. The library wipes it when it is dropped.
pub struct TenantKey {
    tenant: TenantId,
    version: KeyVersion,
    wrapper: Wrapper,
    sharing: SharingKey,
}

impl TenantKey {
    pub fn new(tenant: TenantId, version: KeyVersion, material: &KeyMaterial) -> Self {
        Self {
            tenant,
            version,
            wrapper: Wrapper::new(material),
            sharing: SharingKey::new(material),
        }
    }

    /// A fresh data key for each chunk.
    pub fn mint(&self, chunks: &[ChunkId], minted_by: NodeId) -> Vec<MintedKey> {
        let mint = |(&chunk, key): (&ChunkId, &DataKey)| {
            let wrapped = self.wrap(chunk, key);
            MintedKey { chunk, version: self.version, key: key.clone(), wrapped, minted_by }
        };
        chunks.iter().zip(&random_data_keys(chunks.len())).map(mint).collect()
    }

    pub fn wrap(&self, chunk: ChunkId, key: &DataKey) -> WrappedKey {
        self.wrapper.wrap(&Binding::new(self.tenant, self.version, chunk.0), &key.0)
    }

    pub fn unwrap(&self, chunk: ChunkId, wrapped: &WrappedKey) -> Result<DataKey, KeyError> {
        let binding = Binding::new(self.tenant, self.version, chunk.0);
        self.wrapper.unwrap(&binding, wrapped).map(DataKey).ok_or(KeyError::BadWrap)
    }

    /// The share of `key` that the voter at `place` gives for this read.
    pub fn share(&self, key: DataKey, read: SharedRead, place: usize) -> KeyShare {
        self.sharing.share(key, read, place)
    }
}

/// Seals a key node's key files.
pub struct RootKey {
    fingerprint: Fingerprint,
    wrapper: Wrapper,
}

impl RootKey {
    pub fn new(material: &KeyMaterial) -> Self {
        Self { fingerprint: fingerprint(material), wrapper: Wrapper::new(material) }
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    pub fn seal(&self, tenant: TenantId, version: KeyVersion, key: &KeyMaterial) -> SealedKey {
        self.wrapper.wrap(&Binding::new(tenant, version, fingerprint(key).0), &key.0)
    }

    /// `None` unless this root key sealed exactly that tenant's version with that fingerprint.
    pub fn unseal(
        &self,
        tenant: TenantId,
        version: KeyVersion,
        fingerprint: Fingerprint,
        sealed: &SealedKey,
    ) -> Option<KeyMaterial> {
        let binding = Binding::new(tenant, version, fingerprint.0);
        self.wrapper.unwrap(&binding, sealed).map(KeyMaterial)
    }
}

/// `name (16) | tenant (8) | version (4)`: the associated data. Its start is the nonce.
struct Binding([u8; 28]);

impl Binding {
    fn new(tenant: TenantId, version: KeyVersion, name: [u8; 16]) -> Self {
        let mut bytes = [0; 28];
        bytes[..16].copy_from_slice(&name);
        bytes[16..24].copy_from_slice(&tenant.0.to_le_bytes());
        bytes[24..].copy_from_slice(&version.0.to_le_bytes());
        Self(bytes)
    }

    fn nonce(&self) -> Nonce {
        Nonce::from(self.0.first_chunk::<NONCE_LEN>().expect("a binding is longer than a nonce"))
    }
}

struct Wrapper(LessSafeKey);

impl Wrapper {
    fn new(material: &KeyMaterial) -> Self {
        let key = traceless(|| UnboundKey::new(&AES_256_GCM_SIV, &*material.0));
        Self(LessSafeKey::new(key.expect("a key has 32 bytes")))
    }

    fn wrap(&self, binding: &Binding, key: &KeyBytes) -> WrappedKey {
        let mut sealed = key.clone();
        let tag =
            self.0.seal_in_place_separate_tag(binding.nonce(), Aad::from(binding.0), &mut *sealed);
        let tag = tag.expect("32 bytes always seal").as_ref().try_into().expect("a 16-byte tag");
        WrappedKey { sealed: *sealed, tag }
    }

    fn unwrap(&self, binding: &Binding, wrapped: &WrappedKey) -> Option<KeyBytes> {
        let mut key = KeyBytes::default();
        let (nonce, aad) = (binding.nonce(), Aad::from(binding.0));
        self.0.open_separate_gather(nonce, aad, &wrapped.sealed, &wrapped.tag, &mut *key).ok()?;
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrap_binds_tenant_version_and_chunk() {
        let material = random_material();
        let key =
            |tenant, version| TenantKey::new(TenantId(tenant), KeyVersion(version), &material);
        let minted = key(1, 1).mint(&[ChunkId::random(), ChunkId::random()], NodeId(1));
        let (chunk, wrapped) = (minted[0].chunk, &minted[0].wrapped);
        assert_ne!(minted[0].key.0, minted[1].key.0);
        assert_eq!(key(1, 1).unwrap(chunk, wrapped).unwrap().0, minted[0].key.0);
        assert!(key(2, 1).unwrap(chunk, wrapped).is_err());
        assert!(key(1, 2).unwrap(chunk, wrapped).is_err());
        assert!(key(1, 1).unwrap(minted[1].chunk, wrapped).is_err());
    }

    #[test]
    fn a_secret_cannot_be_derived_without_its_salt() {
        let key = random_material();
        assert_ne!(derive_secret(&key, "KF1", &[1; 16]), derive_secret(&key, "KF1", &[2; 16]));
    }

    #[test]
    fn a_sealed_key_opens_only_under_its_root_and_name() {
        let (root, key) = (RootKey::new(&random_material()), random_material());
        let (tenant, version, print) = (TenantId(1), KeyVersion(2), fingerprint(&key));
        let sealed = root.seal(tenant, version, &key);
        assert_eq!(root.unseal(tenant, version, print, &sealed).unwrap().0, key.0);
        assert!(root.unseal(tenant, version.next(), print, &sealed).is_none());
        assert!(RootKey::new(&random_material()).unseal(tenant, version, print, &sealed).is_none());
    }
}
