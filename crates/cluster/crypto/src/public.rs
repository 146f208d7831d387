//! Sealing a key for a root key that the sealer does not have, with HPKE (RFC 9180).

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::agreement::{PrivateKey, X25519};
use keyfall_proto::keys::KeyMaterial;
use keyfall_types::Fingerprint;
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as SUITE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::wrap::{fingerprint, traceless};

const INFO: &[u8] = b"keyfall 2027-01 key file";
const PREFIX: &str = "keyfall-public-key-1-";

/// Derives from a root key, and seals what only that opens. Its text has a checksum, since a
/// mistyped key would seal what nothing opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PublicKey {
    /// That of the root key.
    pub fingerprint: Fingerprint,
    point: [u8; 32],
}

/// Key material under a public key.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    encapsulated: Vec<u8>,
    sealed: Vec<u8>,
}

fn private_key(root: &KeyMaterial) -> HpkePrivateKey {
    traceless(|| blake3::derive_key("keyfall 2027-01 private key", &*root.0).to_vec().into())
}

impl PublicKey {
    pub fn of(root: &KeyMaterial) -> Self {
        let private = PrivateKey::from_private_key(&X25519, private_key(root).secret_bytes());
        let public = private.ok().and_then(|key| key.compute_public_key().ok());
        let point = public.and_then(|key| key.as_ref().try_into().ok());
        Self { fingerprint: fingerprint(root), point: point.expect("any 32 bytes are a key") }
    }

    /// It opens only under the same `name`.
    pub fn seal(&self, name: &[u8], key: &KeyMaterial) -> Envelope {
        let sealed = traceless(|| SUITE.seal(INFO, name, &*key.0, &self.recipient()));
        let (EncapsulatedSecret(encapsulated), sealed) = sealed.expect("the key was checked");
        Envelope { encapsulated, sealed }
    }

    fn recipient(&self) -> HpkePublicKey {
        HpkePublicKey(self.point.into())
    }
}

impl Envelope {
    /// Anyone can seal one, so check the fingerprint of what this returns.
    pub fn open(&self, root: &KeyMaterial, name: &[u8]) -> Option<KeyMaterial> {
        let secret = EncapsulatedSecret(self.encapsulated.clone());
        let opened =
            traceless(|| SUITE.open(&secret, INFO, name, &self.sealed, &private_key(root)));
        let opened = Zeroizing::new(opened.ok()?);
        Some(KeyMaterial(<&[u8; 32]>::try_from(&opened[..]).ok()?.into()))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let body = format!("{}{}", self.fingerprint, hex::encode(self.point));
        write!(f, "{PREFIX}{body}{}", &blake3::hash(body.as_bytes()).to_hex()[..8])
    }
}

impl FromStr for PublicKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (fingerprint, rest) = text.strip_prefix(PREFIX)?.split_at_checked(32)?;
            let point = hex::FromHex::from_hex(rest.get(..64)?).ok()?;
            Some(Self { fingerprint: fingerprint.parse().ok()?, point })
        };
        let seals = |key: &Self| SUITE.setup_sealer(INFO, &key.recipient()).is_ok();
        (parse().filter(|key| key.to_string() == text && seals(key))).ok_or(
            "that is not a whole public key; print it again with `keyfall backup public-key`",
        )
    }
}

impl TryFrom<String> for PublicKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<PublicKey> for String {
    fn from(key: PublicKey) -> Self {
        key.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random_material;

    #[test]
    fn an_envelope_opens_only_under_its_root_key_and_name() {
        let (root, key) = (random_material(), random_material());
        let envelope = PublicKey::of(&root).seal(b"name", &key);
        assert_eq!(envelope.open(&root, b"name").unwrap().0, key.0);
        assert!(envelope.open(&root, b"other").is_none());
        assert!(envelope.open(&random_material(), b"name").is_none());
    }

    #[test]
    fn a_public_key_that_is_mistyped_or_cut_is_refused() {
        let key = PublicKey::of(&random_material());
        let text = key.to_string();
        assert_eq!(text.parse(), Ok(key));
        for (at, digit) in text.char_indices() {
            let other = if digit == '0' { '1' } else { '0' };
            let mistyped = format!("{}{other}{}", &text[..at], &text[at + 1..]);
            assert!(mistyped.parse::<PublicKey>().is_err(), "{mistyped}");
            assert!(text[..at].parse::<PublicKey>().is_err());
        }
        assert!(PublicKey { point: [0; 32], ..key }.to_string().parse::<PublicKey>().is_err());
    }
}
