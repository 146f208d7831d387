//! A key node's signed word that a token's holder exported a folder of evidence.

use keyfall_net::Role;
use keyfall_net::pki::{Identity, Signature, Trust};
use keyfall_proto::audit::AuditLine;
use keyfall_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::certificate::CertificateError;

const CONTEXT: &str = "keyfall receipt of evidence\n";
pub const EXPORT_ACTION: &str = "export-evidence";
/// When exports' entries are archived, an entry with this action keeps their hashes in the cluster.
/// Its name begins with [`EXPORT_ACTION`], so one search finds both.
pub const ARCHIVED_EXPORTS_ACTION: &str = "export-evidence-archived";
const BEFORE_HASHES: &str = "SHA-256 ";

/// The text with which the detail of either action ends.
pub fn name_exports(hashes: &[String]) -> String {
    BEFORE_HASHES.to_owned() + &hashes.join(" ")
}

/// The [`Export::sha256`] of each export that the entry records.
pub fn exports_in(entry: &AuditLine) -> impl Iterator<Item = &str> {
    let records_exports = [EXPORT_ACTION, ARCHIVED_EXPORTS_ACTION].contains(&&*entry.action);
    let parts = entry.detail.split_once(BEFORE_HASHES).filter(|_| records_exports);
    parts.into_iter().flat_map(|(_, hashes)| hashes.split(' '))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub export: Export,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Export {
    pub at: Timestamp,
    pub by: String,
    /// The hash of the folder's `SHA256SUMS`.
    pub sha256: String,
    pub tenants: Vec<String>,
}

impl Export {
    fn message(&self) -> Vec<u8> {
        (CONTEXT.to_owned() + &serde_json::to_string(self).expect("it is only text")).into_bytes()
    }

    pub fn sign(self, identity: &Identity) -> Receipt {
        Receipt { signature: identity.sign(&self.message()), export: self }
    }
}

impl Receipt {
    /// Returns the key node that signed it.
    pub fn verify(&self, trust: &Trust) -> Result<NodeId, CertificateError> {
        let signer = trust.verify(&self.export.message(), &self.signature)?;
        if signer.role == Role::Key {
            Ok(signer.node)
        } else {
            Err(CertificateError::NotAKeyNode(signer))
        }
    }
}
