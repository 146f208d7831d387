//! The key that a host makes for itself, and the pin by which other nodes know it.
//!
//! A join token holds a certificate and its private key, so whoever has seen the token can show them.
//! The host's key is in no token. It signs each connection, and stays when certificates are renewed.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{PkiError, files, invalid};

/// Beside the identities.
pub const HOST_KEY_FILE: &str = "host.key";

const SIGNING_CONTEXT: &[u8] = b"keyfall host key v1\0";
const PUBLIC_KEY_BYTES: usize = 32;

/// Cheap to clone.
#[derive(Clone)]
pub struct HostKey(Arc<Ed25519KeyPair>);

/// The start of the SHA-256 of a host's public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostKeyId(pub [u8; 16]);

/// A public key, followed by its signature of one message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostProof(pub(crate) Vec<u8>);

impl HostKey {
    pub fn generate() -> Self {
        Self(Arc::new(Ed25519KeyPair::generate().expect("the system has random numbers")))
    }

    /// Returns `None` if the file is missing or damaged. A new key then takes its place.
    pub fn load(path: &Path) -> Result<Option<Self>, PkiError> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => Zeroizing::new(read.map_err(|cause| files::in_file(path, cause))?),
        };
        let pem = keyfall_disk::decode_text(&bytes).ok();
        let der = pem.and_then(|pem| files::private_key(&pem).ok());
        let pair = der.and_then(|der| Ed25519KeyPair::from_pkcs8(der.secret_pkcs8_der()).ok());
        Ok(pair.map(|pair| Self(Arc::new(pair))))
    }

    pub fn create(path: &Path) -> Result<Self, PkiError> {
        let der = Ed25519KeyPair::generate_pkcs8v1(&SystemRandom::new()).map_err(invalid)?;
        files::save(path, &Zeroizing::new(files::to_pem("PRIVATE KEY", der.as_ref())))?;
        Ok(Self(Arc::new(Ed25519KeyPair::from_pkcs8(der.as_ref()).map_err(invalid)?)))
    }

    /// For a host that cannot store a key. Its secret number is in no token either, and outlasts renewals.
    pub fn of_host(number: u64) -> Self {
        let seed = digest(&SHA256, &[SIGNING_CONTEXT, &number.to_le_bytes()].concat());
        Self(Arc::new(Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).expect("it has 32 bytes")))
    }

    pub fn id(&self) -> HostKeyId {
        HostKeyId::of(self.0.public_key().as_ref())
    }

    pub fn prove(&self, message: &[u8]) -> HostProof {
        let signature = self.0.sign(&[SIGNING_CONTEXT, message].concat());
        HostProof([self.0.public_key().as_ref(), signature.as_ref()].concat())
    }
}

impl HostKeyId {
    fn of(public_key: &[u8]) -> Self {
        Self(*digest(&SHA256, public_key).as_ref().first_chunk().expect("a digest has 32 bytes"))
    }
}

impl HostProof {
    /// The key that signed `message`, if one did.
    pub fn signer_of(&self, message: &[u8]) -> Option<HostKeyId> {
        let (public_key, signature) = self.0.split_at_checked(PUBLIC_KEY_BYTES)?;
        let message = [SIGNING_CONTEXT, message].concat();
        UnparsedPublicKey::new(&ED25519, public_key).verify(&message, signature).ok()?;
        Some(HostKeyId::of(public_key))
    }
}

/// What the other end of a connection has shown, beside whose certificate it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shown {
    /// The deadline of the token that its certificate came in. `None` if that was in no token.
    pub join_by: Option<Timestamp>,
    pub host_key: Option<HostKeyId>,
}

/// The host that a node runs on, as control last saw it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// `None` for a founder that has not started yet.
    pub host_key: Option<HostKeyId>,
    pub pinned_at: Timestamp,
    /// The deadlines of the token in use, and of the used ones that had not expired at `pinned_at`.
    pub used_tokens: BTreeSet<Timestamp>,
    /// Control was restored, so the node may have moved to another host after `pinned_at`.
    pub may_be_outdated: bool,
}

impl Pin {
    /// Whether to believe a holder of the node's certificate. `current_at` is the latest time at which
    /// the pin is known to have been control's. A token that was still unused and valid then may have
    /// brought the node to a new host since, and to refuse it could keep control from ever hearing so.
    pub fn admits(&self, shown: Shown, current_at: Timestamp) -> bool {
        let Some(deadline) = shown.join_by else { return true };
        let current_at = if self.may_be_outdated { Timestamp(0) } else { current_at };
        shown.host_key.is_some() && shown.host_key == self.host_key
            || deadline >= self.pinned_at.max(current_at) && !self.used_tokens.contains(&deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_admits_its_host_and_any_token_that_may_still_be_good() {
        let (own, other) = (Some(HostKeyId([1; 16])), Some(HostKeyId([2; 16])));
        let (pinned_at, used_tokens) = (Timestamp(100), [Timestamp(500)].into());
        let pin = Pin { host_key: own, pinned_at, used_tokens, may_be_outdated: false };
        let admits = |pin: &Pin, deadline: Option<u64>, host_key, now| {
            pin.admits(Shown { join_by: deadline.map(Timestamp), host_key }, Timestamp(now))
        };
        assert!(admits(&pin, Some(500), own, 900) && admits(&pin, Some(50), own, 900));
        assert!(admits(&pin, None, other, 900), "an identity from the operator's folder");
        assert!(!admits(&pin, Some(500), other, 200) && !admits(&pin, Some(500), None, 200));
        assert!(admits(&pin, Some(300), other, 200) && !admits(&pin, Some(300), other, 301));

        let restored = Pin { may_be_outdated: true, ..pin };
        assert!(admits(&restored, Some(300), other, 900), "it may have been used in time");
        assert!(!admits(&restored, Some(500), other, 900) && !admits(&restored, Some(50), None, 0));
        assert!(!admits(&Pin::default(), Some(300), None, 301), "a founder that never started");
    }

    #[test]
    fn a_proof_holds_for_one_message_and_the_key_outlasts_a_restart() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("host.key");
        assert!(HostKey::load(&path).unwrap().is_none());
        let id = HostKey::create(&path).unwrap().id();
        let proof = HostKey::load(&path).unwrap().unwrap().prove(b"one");
        assert_eq!((proof.signer_of(b"one"), proof.signer_of(b"another")), (Some(id), None));
        assert_eq!(HostProof::default().signer_of(b"one"), None);
        std::fs::write(&path, "damaged").unwrap();
        assert!(HostKey::load(&path).unwrap().is_none());
        assert!(HostKey::load(dir.path()).is_err(), "a key that cannot be read may be sound");
    }
}
