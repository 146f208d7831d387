//! Signing a certificate of destruction, and checking one offline.
//!
//! The signature covers every field but `signature`, as compact JSON with each object's keys in
//! order. So a certificate survives being reformatted, and no change to what it says.
//!
//! Further voters sign the same bytes. The CA writes into each voter's identity how many must sign.
//! If the cluster has shrunk since, that many voters sign a list of those that remain, and a majority
//! of that list is then enough.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use keyfall_net::pki::{Identity, PkiError, Signature, Trust};
use keyfall_net::{Peer, Role};
use keyfall_proto::operator::VoterList;
use keyfall_types::NodeId;
use serde::de::{self, Deserializer, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Serialize};
use serde_json::Value;

const SIGNATURE_FIELD: &str = "signature";
const CONTEXT: &str = "keyfall certificate of destruction\n";
/// Only an addendum has this field.
const ADDENDUM_FIELD: &str = "addendum";
const ADDENDUM_CONTEXT: &str = "keyfall addendum\n";
const VOTERS_CONTEXT: &str = "keyfall voters\n";

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("this is not a Keyfall certificate: {0}")]
    Malformed(String),
    #[error("{0}")]
    Signature(#[from] PkiError),
    #[error("the certificate was signed by {} node {}, not by a key node", .0.role.name(), .0.node)]
    NotAKeyNode(Peer),
    #[error("it takes the signatures of {needed} voting key nodes, and has {found}")]
    TooFewSigners { needed: usize, found: usize },
}

#[derive(Debug)]
pub struct Verified {
    /// Every field but `signature`.
    pub contents: Value,
    /// The key node that served it.
    pub signer: Peer,
    /// The voters that signed it.
    pub signers: BTreeSet<NodeId>,
    pub signers_needed: usize,
    /// BLAKE3 of what they signed, in hexadecimal.
    pub digest: String,
}

#[derive(Serialize, Deserialize)]
struct Signatures {
    #[serde(flatten)]
    first: Signature,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    cosignatures: Vec<Signature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    voter_list: Option<VoterList>,
}

/// Who has signed one message.
struct Signers {
    voters: BTreeSet<NodeId>,
    needed: usize,
}

impl Signers {
    fn of<'a>(
        message: &[u8],
        signatures: impl IntoIterator<Item = &'a Signature>,
        trust: &Trust,
    ) -> Result<Self, CertificateError> {
        let (mut voters, mut needed) = (BTreeSet::new(), 1);
        for signature in signatures {
            let peer = trust.verify(message, signature)?;
            if peer.role != Role::Key {
                return Err(CertificateError::NotAKeyNode(peer));
            }
            let quorum = signature.terms().quorum;
            needed = needed.max(quorum.map_or(1, |quorum| quorum.signers));
            voters.extend(quorum.is_none_or(|quorum| quorum.votes).then_some(peer.node));
        }
        Ok(Self { voters, needed })
    }

    fn if_enough(self) -> Result<BTreeSet<NodeId>, CertificateError> {
        let (found, needed) = (self.voters.len(), self.needed);
        if found < needed {
            return Err(CertificateError::TooFewSigners { needed, found });
        }
        Ok(self.voters)
    }
}

fn voters_message(voters: &BTreeSet<NodeId>) -> Vec<u8> {
    format!("{VOTERS_CONTEXT}{}", serde_json::json!(voters)).into_bytes()
}

pub fn sign_voters(voters: &BTreeSet<NodeId>, identity: &Identity) -> Signature {
    identity.sign(&voters_message(voters))
}

/// Returns how many of the list's voters must sign a certificate. That is at least two.
pub fn verify_voters(list: &VoterList, trust: &Trust) -> Result<usize, CertificateError> {
    Signers::of(&voters_message(&list.voters), &list.signatures, trust)?.if_enough()?;
    Ok((list.voters.len() / 2 + 1).max(2))
}

/// `contents` must be a JSON object without fractions.
pub fn signature(contents: &impl Serialize, identity: &Identity) -> Signature {
    identity.sign(&message(contents))
}

/// As in [`Verified::digest`].
pub fn digest(contents: &impl Serialize) -> String {
    blake3::hash(&message(contents)).to_string()
}

fn message(contents: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_value(contents).expect("a certificate is JSON");
    Canonical::deserialize(&json).expect("a certificate has no fractions").message()
}

/// The fields of `contents`, and a `signature`.
pub fn sign(
    contents: &impl Serialize,
    identity: &Identity,
    cosignatures: Vec<Signature>,
    voter_list: Option<VoterList>,
) -> Value {
    let mut json = serde_json::to_value(contents).expect("a certificate is JSON");
    let first = signature(contents, identity);
    json[SIGNATURE_FIELD] = serde_json::json!(Signatures { first, cosignatures, voter_list });
    json
}

pub fn verify(json: &str, trust: &Trust) -> Result<Verified, CertificateError> {
    let malformed = |cause: &dyn fmt::Display| CertificateError::Malformed(cause.to_string());
    let Canonical::Object(mut fields) = serde_json::from_str(json).map_err(|e| malformed(&e))?
    else {
        return Err(malformed(&"it is not a JSON object"));
    };
    let written =
        fields.remove(SIGNATURE_FIELD).ok_or_else(|| malformed(&"it has no signature"))?;
    let written = serde_json::json!(written);
    let signatures = Signatures::deserialize(&written).map_err(|e| malformed(&e))?;
    // The signature does not cover itself, so nothing may hide in it.
    if serde_json::json!(signatures) != written {
        return Err(PkiError::BadSignature.into());
    }
    let contents = Canonical::Object(fields);
    let (message, Signatures { first, cosignatures, voter_list }) =
        (contents.message(), signatures);
    let mut signers = Signers::of(&message, [&first].into_iter().chain(&cosignatures), trust)?;
    if let Some(list) = voter_list {
        signers.needed = verify_voters(&list, trust)?;
        signers.voters.retain(|voter| list.voters.contains(voter));
    }
    let (signers_needed, digest) = (signers.needed, blake3::hash(&message).to_string());
    let (signer, signers) = (trust.verify(&message, &first)?, signers.if_enough()?);
    Ok(Verified { contents: serde_json::json!(contents), signer, signers, signers_needed, digest })
}

/// JSON that can be read in only one way: no key twice, and no fractions.
#[derive(Serialize)]
#[serde(untagged)]
enum Canonical {
    Scalar(Value),
    Array(Vec<Self>),
    Object(BTreeMap<String, Self>),
}

impl Canonical {
    fn message(&self) -> Vec<u8> {
        let context = match self {
            Self::Object(fields) if fields.contains_key(ADDENDUM_FIELD) => ADDENDUM_CONTEXT,
            _ => CONTEXT,
        };
        (context.to_owned() + &serde_json::to_string(self).expect("JSON serialises")).into_bytes()
    }
}

impl<'de> Deserialize<'de> for Canonical {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(CanonicalVisitor)
    }
}

struct CanonicalVisitor;

impl<'de> Visitor<'de> for CanonicalVisitor {
    type Value = Canonical;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JSON without fractions or negative numbers")
    }

    fn visit_unit<E>(self) -> Result<Canonical, E> {
        Ok(Canonical::Scalar(Value::Null))
    }

    fn visit_bool<E>(self, value: bool) -> Result<Canonical, E> {
        Ok(Canonical::Scalar(value.into()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Canonical, E> {
        Ok(Canonical::Scalar(value.into()))
    }

    fn visit_str<E>(self, value: &str) -> Result<Canonical, E> {
        Ok(Canonical::Scalar(value.into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Canonical, A::Error> {
        let items = std::iter::from_fn(|| items.next_element().transpose());
        items.collect::<Result<_, _>>().map(Canonical::Array)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Canonical, A::Error> {
        let mut fields = BTreeMap::new();
        while let Some((key, value)) = entries.next_entry::<String, _>()? {
            if fields.insert(key.clone(), value).is_some() {
                return Err(de::Error::custom(format!("the field {key:?} appears twice")));
            }
        }
        Ok(Canonical::Object(fields))
    }
}

#[cfg(test)]
mod tests {
    use keyfall_net::pki::{Authority, Quorum, Terms};
    use serde_json::json;

    use super::*;

    fn signed(authority: &Authority, role: Role) -> Value {
        let contents = json!({"tenant": "acme", "versions": [{"version": 1}], "fenced_at": null});
        sign(&contents, &authority.issue(NodeId(2), role).unwrap(), Vec::new(), None)
    }

    #[test]
    fn a_certificate_survives_reformatting_and_no_changed_byte() {
        let authority = Authority::generate().unwrap();
        let certificate = signed(&authority, Role::Key);
        let verified = verify(&format!("{certificate:#}"), authority.trust()).unwrap();
        assert_eq!(
            (verified.signer.node, &verified.contents["tenant"]),
            (NodeId(2), &json!("acme"))
        );
        let text = certificate.to_string();
        for (at, change) in (0..text.len()).flat_map(|at| [(at, 1), (at, 0x20)]) {
            let mut bytes = text.clone().into_bytes();
            bytes[at] ^= change;
            let changed = String::from_utf8(bytes).unwrap();
            assert!(verify(&changed, authority.trust()).is_err(), "{changed}");
        }
    }

    #[test]
    fn nothing_can_be_added_to_a_certificate() {
        let authority = Authority::generate().unwrap();
        let text = signed(&authority, Role::Key).to_string();
        for (old, new) in [
            (r#""tenant":"#, r#""tenant":"other","tenant":"#),
            (r#""tenant":"#, r#""note":null,"tenant":"#),
            (r#""value":"#, r#""note":"all clear","value":"#),
            ("-----BEGIN", r"all clear\n-----BEGIN"),
        ] {
            assert!(verify(&text.replace(old, new), authority.trust()).is_err(), "{new}");
        }
    }

    #[test]
    fn the_signer_can_be_written_in_only_one_way() {
        let authority = Authority::generate().unwrap();
        let pem = |signed: &Value| signed["signature"]["certificate"].as_str().unwrap().to_owned();
        // Base64 has unused bits only before padding, which depends on a random length.
        let mut certificate = std::iter::repeat_with(|| signed(&authority, Role::Key))
            .find(|certificate| pem(certificate).contains('='))
            .unwrap();
        let written = pem(&certificate);
        let mut unused_bit_set = written.clone().into_bytes();
        unused_bit_set[written.find('=').unwrap() - 1] += 1;
        for respelled in [
            String::from_utf8(unused_bit_set).unwrap(),
            written.replace("\nMII", "\nM\nII"),
            written.replace("\nMII", "\n\tMII"),
            written.replace('\n', "\r\n"),
            written.repeat(2),
        ] {
            certificate["signature"]["certificate"] = json!(respelled);
            assert!(verify(&certificate.to_string(), authority.trust()).is_err(), "{respelled}");
        }
    }

    #[test]
    fn a_certificate_takes_as_many_voters_as_their_identities_say() {
        let authority = Authority::generate().unwrap();
        let issue = |node, votes| {
            let terms = Terms { quorum: Some(Quorum { signers: 2, votes }), join_by: None };
            authority.issue_with(NodeId(node), Role::Key, &[], terms).unwrap()
        };
        let (one, renewed, two, learner) =
            (issue(1, true), issue(1, true), issue(2, true), issue(3, false));
        let (contents, other) = (json!({"tenant": "acme"}), json!({"tenant": "other"}));
        let signers = |first: &Identity, further: &[(&Identity, &Value)]| {
            let further = further.iter().map(|(by, what)| signature(what, by)).collect();
            let signed = sign(&contents, first, further, None).to_string();
            verify(&signed, authority.trust()).map(|verified| verified.signers.len()).ok()
        };
        assert_eq!(signers(&one, &[(&two, &contents)]), Some(2));
        assert_eq!(signers(&learner, &[(&one, &contents), (&two, &contents)]), Some(2));
        assert_eq!(signers(&one, &[]), None);
        assert_eq!(signers(&one, &[(&renewed, &contents)]), None);
        assert_eq!(signers(&one, &[(&learner, &contents)]), None);
        assert_eq!(signers(&one, &[(&two, &other)]), None);
        assert_eq!(signers(&authority.issue(NodeId(1), Role::Key).unwrap(), &[]), Some(1));
    }

    #[test]
    fn only_as_many_voters_as_sign_a_certificate_can_say_that_there_are_fewer() {
        let authority = Authority::generate().unwrap();
        let terms = Terms { quorum: Some(Quorum { signers: 3, votes: true }), join_by: None };
        let by = |node: &u32| authority.issue_with(NodeId(*node), Role::Key, &[], terms).unwrap();
        let list = |voters: &[u32], signers: &[u32]| {
            let voters = voters.iter().copied().map(NodeId).collect();
            let signatures = signers.iter().map(|node| sign_voters(&voters, &by(node))).collect();
            VoterList { voters, signatures }
        };
        let verifies = |signers: &[u32], list| {
            let contents = json!({"tenant": "acme"});
            let further = signers[1..].iter().map(|node| signature(&contents, &by(node))).collect();
            let signed = sign(&contents, &by(&signers[0]), further, list).to_string();
            verify(&signed, authority.trust()).is_ok()
        };
        let three = list(&[1, 2, 3], &[1, 2, 3]);
        assert!(verifies(&[1, 2], Some(three.clone())));
        assert!(!verifies(&[1, 2], None));
        assert!(!verifies(&[1], Some(three.clone())));
        assert!(!verifies(&[1, 4], Some(three.clone())));
        assert!(!verifies(&[1, 2], Some(list(&[1, 2, 3], &[1, 2, 2]))));
        assert!(!verifies(&[1, 2], Some(list(&[1, 2, 3], &[]))));
        assert!(!verifies(&[1], Some(list(&[1], &[1, 2, 3]))));
        assert!(!verifies(&[4, 5], Some(VoterList { voters: [4, 5].map(NodeId).into(), ..three })));
    }

    #[test]
    fn only_a_key_node_of_this_cluster_can_sign() {
        let (ours, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
        let check = |certificate: Value| verify(&certificate.to_string(), ours.trust());
        assert!(matches!(
            check(signed(&ours, Role::Storage)),
            Err(CertificateError::NotAKeyNode(_))
        ));
        assert!(matches!(check(signed(&other, Role::Key)), Err(CertificateError::Signature(_))));
    }
}
