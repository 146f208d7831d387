//! The CAs that a node or an auditor trusts, and checking signatures against them.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use webpki::aws_lc_rs::ECDSA_P256_SHA256;
use webpki::{EndEntityCert, KeyUsage};

use super::{PkiError, Terms, files, holder, invalid};
use crate::Peer;

/// Keeps a signed message from ever being a valid part of a TLS handshake.
pub(super) const SIGNING_CONTEXT: &[u8] = b"keyfall signature v1\0";

/// A node's signature, with all that is needed to check it against a CA.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// The signer's certificate, in PEM.
    pub certificate: String,
    /// ECDSA P-256 with SHA-256, in ASN.1 form.
    #[serde(with = "hex")]
    pub value: Vec<u8>,
}

impl Signature {
    /// What the signer's identity says. It counts only once the signature is verified.
    pub fn terms(&self) -> Terms {
        Terms::of(&self.certificate).unwrap_or_default()
    }
}

/// One or more CA certificates. There are two while the CA is being replaced.
#[derive(Clone)]
pub struct Trust {
    certificates: Arc<[CertificateDer<'static>]>,
    roots: Arc<RootCertStore>,
}

impl Trust {
    pub(super) fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, PkiError> {
        let mut roots = RootCertStore::empty();
        for certificate in &certificates {
            roots.add(certificate.clone()).map_err(invalid)?;
        }
        Ok(Self { certificates: certificates.into(), roots: Arc::new(roots) })
    }

    pub fn from_pem(pem: &str) -> Result<Self, PkiError> {
        Self::new(files::certificates(pem)?)
    }

    /// Names this bundle of CAs.
    pub fn fingerprint(&self) -> String {
        let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, self.to_pem().as_bytes());
        let first = hash.as_ref().first_chunk().expect("the hash has 32 bytes");
        format!("{:016x}", u64::from_be_bytes(*first))
    }

    pub fn ca_count(&self) -> usize {
        self.certificates.len()
    }

    pub fn shares_a_ca_with(&self, other: &Self) -> bool {
        self.certificates.iter().any(|certificate| other.certificates.contains(certificate))
    }

    pub fn to_pem(&self) -> String {
        self.certificates.iter().map(files::certificate_pem).collect()
    }

    pub fn load(path: &Path) -> Result<Self, PkiError> {
        files::load(path, Self::from_pem)
    }

    pub fn save(&self, path: &Path) -> Result<(), PkiError> {
        files::save(path, &self.to_pem())
    }

    /// When the first of the CAs expires. Nodes do not mind, but S3 clients and browsers do.
    pub fn expires(&self) -> SystemTime {
        let ends = self.certificates.iter().filter_map(|ca| Some(*validity(ca).ok()?.end()));
        SystemTime::UNIX_EPOCH + ends.min().unwrap_or_default()
    }

    pub fn roots(&self) -> Arc<RootCertStore> {
        self.roots.clone()
    }

    /// Checks, offline, that a holder of a trusted certificate signed `message`, and returns it.
    /// Evidence outlives certificates, so expiry is ignored.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<Peer, PkiError> {
        let certificate = files::certificate(&signature.certificate)?;
        // PEM readers skip text around the block, white space, and base64's unused last bits.
        if files::certificate_pem(&certificate) != signature.certificate {
            return Err(PkiError::BadSignature);
        }
        self.check(&certificate)?;
        EndEntityCert::try_from(&certificate)
            .map_err(invalid)?
            .verify_signature(
                ECDSA_P256_SHA256,
                &[SIGNING_CONTEXT, message].concat(),
                &signature.value,
            )
            .map_err(|_| PkiError::BadSignature)?;
        holder(&certificate)
    }

    /// Whether one of the CAs itself signed `message`.
    pub fn has_signed(&self, message: &[u8], signature: &str) -> bool {
        let Ok(signature) = hex::decode(signature) else { return false };
        let message = [SIGNING_CONTEXT, message].concat();
        self.certificates.iter().any(|ca| {
            x509_parser::parse_x509_certificate(ca).is_ok_and(|(_, ca)| {
                let key = &ca.public_key().subject_public_key.data;
                UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key)
                    .verify(&message, &signature)
                    .is_ok()
            })
        })
    }

    pub(crate) fn admits(&self, certificate: &CertificateDer<'_>) -> bool {
        self.check(certificate).is_ok()
    }

    /// Checks who issued `certificate`, whatever the time is now.
    pub(super) fn check(&self, certificate: &CertificateDer<'_>) -> Result<(), PkiError> {
        let time = UnixTime::since_unix_epoch(*validity(certificate)?.start());
        let usage = KeyUsage::client_auth();
        EndEntityCert::try_from(certificate)
            .map_err(invalid)?
            .verify_for_usage(&[ECDSA_P256_SHA256], &self.roots.roots, &[], time, usage, None, None)
            .map(drop)
            .map_err(|cause| PkiError::Untrusted(cause.to_string()))
    }
}

/// When `certificate` is valid, counted from the Unix epoch.
pub(super) fn validity(certificate: &[u8]) -> Result<RangeInclusive<Duration>, PkiError> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).map_err(invalid)?;
    let [start, end] = [parsed.validity.not_before, parsed.validity.not_after]
        .map(|time| Duration::from_secs(time.timestamp().try_into().unwrap_or(0)));
    Ok(start..=end)
}
