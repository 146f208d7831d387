//! What Keyfall checks before it calls evidence valid. An auditor can read this crate alone: its code
//! opens no socket, reads no clock and writes no file. The signing code is here too, so that both sides
//! build each signed message with the same function.
//!
//! Everything rests on the CA's certificate, `ca.pem`, which the auditor must get apart from the evidence.
//!
//! # A certificate or an addendum (`keyfall certificate verify`, [`saved`])
//!
//! 1. The file is JSON that can be read in only one way, with nothing hidden in its signature.
//! 2. Each signature covers all other fields, and comes from a key node whose identity the CA issued.
//! 3. As many voters have signed as their identities demand. Steps 1 to 3 are in [`certificate`].
//! 4. If there is an [`attestation`], the CA has signed it. It either lists the file, or else enough of
//!    the signers had not left the cluster. Only a file that it lists is called attested.
//!
//! # A folder of evidence (`keyfall evidence verify`, [`export`])
//!
//! 1. A key node has signed the [`receipt`], and the attestation does not void that signature.
//! 2. The receipt has the hash of `SHA256SUMS`, and that has the hash of every other file.
//! 3. Each addendum and each certificate passes the checks above.
//! 4. Each list of exposed objects has the hashes that its certificate gives ([`exposure`]).
//! 5. Each addendum names the digest of a certificate in the folder.
//!
//! The folder's audit entries, access log and printable pages rest on the receipt alone. It shows that
//! they are unchanged since the export, and not that the cluster's records were true.
//!
//! # An audit chain (`keyfall audit verify`, [`chain`])
//!
//! 1. Each [`entry`] has the hash of its body and of the entry before it.
//! 2. The chain has the hash that each certificate, and each other voter, claims for it at some entry.
//!
//! Each voter runs this on its own copies, and `keyfall-audit` compares their findings. For an
//! [`archive`], the command line runs it with the claims that the cluster recorded when it archived
//! the chains. It also compares the archive's names, and any unrecorded entries, with the cluster's.
//!
//! # What this takes from other crates
//!
//! | Crate | Parts |
//! |---|---|
//! | `keyfall-net` | Only `pki`, which checks an identity and its signature, and the roles of nodes |
//! | `keyfall-proto` | The layouts of certificates, addenda and lists, and the hash of a list's part |
//! | `keyfall-disk` | Reading a file |
//! | `keyfall-types` | Identifiers and times |

pub mod archive;
pub mod attestation;
pub mod certificate;
pub mod chain;
pub mod entry;
pub mod export;
pub mod exposure;
pub mod receipt;
pub mod saved;

fn list(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}
