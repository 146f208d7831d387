//! The CA's word on which certificates are true, and on which voters have left.
//!
//! An identity says for good that its holder votes, so the identities of former voters can still sign.
//! An attestation voids their signatures, except on the certificates, addenda and exports that it lists.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::pki::{Authority, Trust};
use keyfall_types::{NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::certificate::Verified;
use crate::receipt::Export;

const CONTEXT: &str = "keyfall attestation\n";
const NO_SERIAL: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    pub attested_at: Timestamp,
    pub former_voters: BTreeSet<NodeId>,
    /// Digests by serial. A certificate has several if releases have worded it differently.
    /// Addenda are under `NO_SERIAL`.
    certificates: BTreeMap<u64, BTreeSet<String>>,
    /// They sign no certificates, but they do sign receipts.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_learners: BTreeSet<NodeId>,
    /// The [`Export::sha256`] of each true folder of evidence.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub exports: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Signed {
    attestation: Attestation,
    signature: String,
}

#[derive(Debug, thiserror::Error)]
pub enum AttestationError {
    #[error("this is not a Keyfall attestation: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error("it was changed, or no trusted CA signed it")]
    BadSignature,
}

/// What an attestation says of a certificate whose signatures are sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Listed,
    /// Enough of its signers had not left when the attestation was made.
    Unlisted,
    /// It is not listed, and has too few signatures without those of these former voters.
    SignedByFormerVoters(BTreeSet<NodeId>),
}

impl Attestation {
    pub fn has_serial(&self, serial: u64) -> bool {
        self.certificates.contains_key(&serial)
    }

    pub fn certificate_count(&self) -> usize {
        self.certificates.keys().filter(|serial| **serial != NO_SERIAL).count()
    }

    pub fn former_key_nodes(&self) -> BTreeSet<NodeId> {
        &self.former_voters | &self.former_learners
    }

    /// A receipt's date proves nothing, since its signer chooses that.
    pub fn voids_receipt(&self, signer: NodeId, export: &Export) -> bool {
        self.former_key_nodes().contains(&signer) && !self.exports.contains(&export.sha256)
    }

    pub fn add(&mut self, certificate: &Verified) {
        let digests = self.certificates.entry(serial_of(certificate)).or_default();
        digests.insert(certificate.digest.clone());
    }

    pub fn judge(&self, certificate: &Verified) -> Verdict {
        let digests = self.certificates.get(&serial_of(certificate));
        let former = &certificate.signers & &self.former_voters;
        if digests.is_some_and(|digests| digests.contains(&certificate.digest)) {
            Verdict::Listed
        } else if certificate.signers.len() - former.len() >= certificate.signers_needed {
            Verdict::Unlisted
        } else {
            Verdict::SignedByFormerVoters(former)
        }
    }

    pub fn to_signed_json(&self, authority: &Authority) -> String {
        let signed =
            Signed { attestation: self.clone(), signature: authority.sign(&self.message()) };
        serde_json::to_string_pretty(&signed).expect("an attestation is JSON") + "\n"
    }

    pub fn from_signed_json(json: &str, trust: &Trust) -> Result<Self, AttestationError> {
        let Signed { attestation, signature } = serde_json::from_str(json)?;
        let is_sound = trust.has_signed(&attestation.message(), &signature);
        is_sound.then_some(attestation).ok_or(AttestationError::BadSignature)
    }

    fn message(&self) -> Vec<u8> {
        let json = serde_json::to_string(self).expect("an attestation is JSON");
        format!("{CONTEXT}{json}").into_bytes()
    }
}

fn serial_of(certificate: &Verified) -> u64 {
    certificate.contents["serial"].as_u64().unwrap_or(NO_SERIAL)
}

#[cfg(test)]
mod tests {
    use keyfall_net::Role;
    use keyfall_net::pki::{Quorum, Terms};
    use serde_json::json;

    use super::*;
    use crate::certificate::{sign, signature, verify};

    fn signed_by(ca: &Authority, voters: [u32; 2], tenant: &str) -> Verified {
        let terms = Terms { quorum: Some(Quorum { signers: 2, votes: true }), join_by: None };
        let [first, second] =
            voters.map(|id| ca.issue_with(NodeId(id), Role::Key, &[], terms).unwrap());
        let contents = json!({ "serial": 1, "tenant": tenant });
        let signed = sign(&contents, &first, vec![signature(&contents, &second)], None);
        verify(&signed.to_string(), ca.trust()).unwrap()
    }

    #[test]
    fn former_voters_count_only_on_what_is_listed() {
        let ca = Authority::generate().unwrap();
        let former_voters = BTreeSet::from([2, 3].map(NodeId));
        let mut attestation =
            Attestation { former_voters: former_voters.clone(), ..Attestation::default() };
        attestation.add(&signed_by(&ca, [1, 4], "acme"));
        let judge = |voters, tenant| attestation.judge(&signed_by(&ca, voters, tenant));
        assert_eq!(judge([2, 3], "acme"), Verdict::Listed);
        assert_eq!(judge([1, 4], "another"), Verdict::Unlisted);
        assert_eq!(judge([2, 3], "another"), Verdict::SignedByFormerVoters(former_voters));
        assert_eq!(judge([1, 3], "another"), Verdict::SignedByFormerVoters([NodeId(3)].into()));
    }

    #[test]
    fn only_the_ca_can_write_or_change_an_attestation() {
        let (ca, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let former_voters = [NodeId(77)].into();
        let mut attestation =
            Attestation { attested_at: Timestamp::now(), former_voters, ..Attestation::default() };
        attestation.add(&signed_by(&ca, [1, 2], "acme"));
        let json = attestation.to_signed_json(&ca);
        assert_eq!(Attestation::from_signed_json(&json, ca.trust()).unwrap(), attestation);
        assert!(Attestation::from_signed_json(&json, other.trust()).is_err());
        assert!(
            Attestation::from_signed_json(&json.replace(" 77\n", " 78\n"), ca.trust()).is_err()
        );
    }
}
