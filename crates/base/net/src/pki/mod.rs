//! Certificates: who a node is, what it may do, and whom it trusts.
//!
//! A certificate names its holder in a DNS name under a reserved domain, such as
//! `storage.7.keyfall.invalid`. Those that may serve calls also carry `7.keyfall.invalid`, which is
//! the name that callers ask TLS to check. Keys are ECDSA P-256, which browsers accept too.

mod authority;
mod files;
mod identity;
mod trust;

use std::path::PathBuf;

use keyfall_types::NodeId;
use rustls::pki_types::{CertificateDer, ServerName};

pub use authority::{Authority, IDENTITY_LIFE};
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

impl Quorum {
    fn name(self) -> String {
        format!("{}.quorum-{}{DOMAIN}", if self.votes { "voter" } else { "learner" }, self.signers)
    }

    /// `None` for an identity that release 0.1.0 issued.
    fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let parse = |name: &str| {
            let (kind, signers) = name.strip_suffix(DOMAIN)?.split_once(".quorum-")?;
            Some(Self { signers: signers.parse().ok()?, votes: kind == "voter" })
        };
        webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().find_map(parse)
    }
}

fn holder_name(holder: Peer) -> String {
    format!("{}.{}{DOMAIN}", holder.role.name(), holder.node)
}

/// Whom `certificate` names. This does not check who signed it.
pub(crate) fn holder(certificate: &CertificateDer<'_>) -> Result<Peer, PkiError> {
    let parse = |name: &str| {
        let (role, node) = name.strip_suffix(DOMAIN)?.split_once('.')?;
        let role = Role::ALL.into_iter().find(|known| known.name() == role)?;
        Some(Peer { node: NodeId(node.parse().ok()?), role })
    };
    let certificate = webpki::EndEntityCert::try_from(certificate).map_err(invalid)?;
    let holder = certificate.valid_dns_names().find_map(parse);
    holder.ok_or_else(|| invalid("the certificate names no Keyfall node"))
}
