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
/// This prefix marks the [`Export::sha256`] of a true folder of evidence.
const EXPORT: &str = "export:";
/// This prefix marks the id of a former key node whose receipts count only for the exports that are listed.
const LEFT: &str = "left:";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    pub attested_at: Timestamp,
    pub former_voters: BTreeSet<NodeId>,
    /// Digests by serial. A certificate has several if releases have worded it differently.
    /// Addenda, exports and former key nodes are under `NO_SERIAL`: release 0.2 refuses a new field,
    /// but keeps whatever it finds here.
    certificates: BTreeMap<u64, BTreeSet<String>>,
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

/// What an attestation says of a receipt whose signature is sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptVerdict {
    /// Its export is listed, or its signer had not left.
    Stands,
    /// Its signer has left, but the release that wrote the attestation listed no exports.
    Unknown,
    /// Its signer has left, and its export is not listed.
    Void,
}

impl Attestation {
    pub fn has_serial(&self, serial: u64) -> bool {
        self.certificates.contains_key(&serial)
    }

    pub fn certificate_count(&self) -> usize {
        self.certificates.keys().filter(|serial| **serial != NO_SERIAL).count()
    }

    fn unnumbered(&self, prefix: &'static str) -> impl Iterator<Item = &str> {
        let all = self.certificates.get(&NO_SERIAL).into_iter().flatten();
        all.filter_map(move |it| it.strip_prefix(prefix))
    }

    fn have_left(&self) -> BTreeSet<NodeId> {
        self.unnumbered(LEFT).filter_map(|id| id.parse().ok().map(NodeId)).collect()
    }

    pub fn former_key_nodes(&self) -> BTreeSet<NodeId> {
        &self.former_voters | &self.have_left()
    }

    /// Learners sign no certificates, but they do sign receipts.
    pub fn void_receipts_of(&mut self, node: NodeId) {
        self.certificates.entry(NO_SERIAL).or_default().insert(format!("{LEFT}{}", node.0));
    }

    pub fn add_export(&mut self, sha256: &str) {
        self.certificates.entry(NO_SERIAL).or_default().insert(format!("{EXPORT}{sha256}"));
    }

    /// This ignores the receipt's date, since a former key node could put an early one.
    pub fn judge_receipt(&self, signer: NodeId, export: &Export) -> ReceiptVerdict {
        let is_listed = self.unnumbered(EXPORT).any(|sha256| sha256 == export.sha256);
        if is_listed || !self.former_key_nodes().contains(&signer) {
            ReceiptVerdict::Stands
        } else if self.have_left().contains(&signer) {
            ReceiptVerdict::Void
        } else {
            ReceiptVerdict::Unknown
        }
    }

    /// Adds all that an `earlier` one says.
    pub fn merge(&mut self, earlier: Self) {
        self.former_voters.extend(earlier.former_voters);
        for (serial, digests) in earlier.certificates {
            self.certificates.entry(serial).or_default().extend(digests);
        }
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
    fn a_receipt_is_void_only_by_an_attestation_that_lists_exports() {
        let judge = |attestation: &Attestation, signer, sha256: &str| {
            let (at, by, tenants) = Default::default();
            attestation
                .judge_receipt(NodeId(signer), &Export { at, by, sha256: sha256.into(), tenants })
        };
        let mut it = Attestation { former_voters: [NodeId(2)].into(), ..Attestation::default() };
        assert_eq!(judge(&it, 2, "aa"), ReceiptVerdict::Unknown);
        it.void_receipts_of(NodeId(2));
        it.void_receipts_of(NodeId(3));
        it.add_export("aa");
        for signer in [2, 3] {
            assert_eq!(judge(&it, signer, "aa"), ReceiptVerdict::Stands);
            assert_eq!(judge(&it, signer, "bb"), ReceiptVerdict::Void);
        }
        assert_eq!(judge(&it, 1, "bb"), ReceiptVerdict::Stands);
        let fields = BTreeSet::from_iter(json!(it).as_object().unwrap().keys().cloned());
        assert!(fields.iter().eq(["attested_at", "certificates", "former_voters"]), "as in 0.2");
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
