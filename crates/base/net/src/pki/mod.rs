//! Certificates: who a node is, what it may do, and whom it trusts.
//!
//! A certificate names its holder in a DNS name under a reserved domain, such as
//! `storage.7.keyfall.invalid`. Those that may serve calls also carry `7.keyfall.invalid`, which is
//! the name that callers ask TLS to check. Keys are ECDSA P-256, which browsers accept too.

mod authority;
mod files;
mod host_key;
mod identity;
mod trust;

use std::path::PathBuf;

use keyfall_types::{NodeId, Timestamp};
use rustls::pki_types::{CertificateDer, ServerName};

pub use authority::{Authority, IDENTITY_LIFE};
pub use host_key::{HOST_KEY_FILE, HostKey, HostKeyId, HostProof, Pin, Shown};
pub use identity::Identity;
pub use trust::{Signature, Trust};

use crate::{Peer, Role};

const DOMAIN: &str = ".keyfall.invalid";

#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("{0}")]
    Invalid(String),
    #[error("the certificate was not issued by a trusted CA ({0})")]
    Untrusted(String),
    #[error("the signature does not match the content")]
    BadSignature,
    #[error("the certificate is for {} node {}, not {} node {}",
        found.role.name(), found.node, expected.role.name(), expected.node)]
    WrongHolder { expected: Peer, found: Peer },
}

fn invalid(cause: impl ToString) -> PkiError {
    PkiError::Invalid(cause.to_string())
}

pub(crate) fn server_name(node: NodeId) -> ServerName<'static> {
    ServerName::try_from(format!("{node}{DOMAIN}")).expect("a valid DNS name")
}

/// What a key node's identity says about signing certificates of destruction. Only the CA can say it,
/// so one stolen identity cannot claim to be enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorum {
    /// How many voters must sign.
    pub signers: usize,
    /// Whether the holder is one.
    pub votes: bool,
}

/// What the CA says of an identity beyond its holder. Release 0.1.0 said nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub quorum: Option<Quorum>,
    /// In a join token: a node that has never started is refused after this.
    pub join_by: Option<Timestamp>,
}

impl Terms {
    fn names(self) -> impl Iterator<Item = String> {
        let quorum = self.quorum.map(|Quorum { signers, votes }| {
            format!("{}.quorum-{signers}{DOMAIN}", if votes { "voter" } else { "learner" })
        });
        quorum.into_iter().chain(self.join_by.map(|time| format!("join-by-{}{DOMAIN}", time.0)))
    }

    /// Of the first certificate in `pem`. This does not check who signed it.
    pub fn of(pem: &str) -> Option<Self> {
        Self::in_certificate(&files::certificate(pem).ok()?)
    }

    pub(crate) fn in_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let names = || certificate.valid_dns_names().filter_map(|name| name.strip_suffix(DOMAIN));
        let quorum = names().find_map(|name| {
            let (kind, signers) = name.split_once(".quorum-")?;
            Some(Quorum { signers: signers.parse().ok()?, votes: kind == "voter" })
        });
        let join_by = names().find_map(|name| name.strip_prefix("join-by-")?.parse().ok());
        Some(Self { quorum, join_by: join_by.map(Timestamp) })
    }
}

fn holder_name(holder: Peer) -> String {
    format!("{}.{}{DOMAIN}", holder.role.name(), holder.node)
}

/// Whom `certificate` names. This does not check who signed it.
pub fn holder(certificate: &CertificateDer<'_>) -> Result<Peer, PkiError> {
    let parse = |name: &str| {
        let (role, node) = name.strip_suffix(DOMAIN)?.split_once('.')?;
        let role = Role::ALL.into_iter().find(|known| known.name() == role)?;
        Some(Peer { node: NodeId(node.parse().ok()?), role })
    };
    let certificate = webpki::EndEntityCert::try_from(certificate).map_err(invalid)?;
    let holder = certificate.valid_dns_names().find_map(parse);
    holder.ok_or_else(|| invalid("the certificate names no Keyfall node"))
}
