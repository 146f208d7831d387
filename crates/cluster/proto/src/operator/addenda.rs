//! What became of a certificate's outstanding disks. The certificate itself is never changed.

use keyfall_net::pki::Signature;
use keyfall_net::requests;
use keyfall_types::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Order, Tenants};
use crate::certificate::OutstandingDisk;
use crate::control::ControlResult;

/// Control keeps the facts, and the voters sign this as they sign a certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addendum {
    /// Counts the certificate's addenda, from 1.
    pub addendum: usize,
    pub cluster: String,
    pub tenant: String,
    pub certificate_serial: u64,
    /// BLAKE3 of what the certificate's signers signed. A restore may use a serial again.
    pub certificate_digest: String,
    pub disk: OutstandingDisk,
    pub recorded_at: Timestamp,
    pub outcome: DiskOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DiskOutcome {
    /// The node ran on that disk, and reported that its copies or the key's files are erased.
    Erased,
    /// An admin's word, which the cluster cannot check.
    Destroyed { attested_by: String, statement: String },
    /// Also an admin's word. Whatever the disk held must count as exposed.
    #[serde(with = "keyfall_types::only_v7")]
    Stolen(TheftStatement),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TheftStatement {
    pub attested_by: String,
    pub statement: String,
}

/// Oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAddenda {
    pub tenant: String,
    /// `None` for those of all its certificates.
    pub serial: Option<u64>,
}

/// Asks a voter to sign an addendum as its own replica of control has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignAddendum {
    pub serial: u64,
    pub addendum: usize,
}

/// An admin's word that an outstanding disk is destroyed, or wiped by hand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DestroyedDisk {
    /// Whose certificates get an addendum, if they list the disk. `All` takes in deleted tenants.
    pub tenants: Tenants,
    pub serial: Option<u64>,
    pub node: String,
    /// It is about all that the node ran on earlier, and not about the one that it had then.
    pub is_former: bool,
    pub statement: String,
    /// The word is that the disk was stolen instead.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub is_stolen: bool,
}

/// Replies with the serials of the certificates that list the disk. Without an order it changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordDestroyedDisk(pub Option<Order>, pub DestroyedDisk);

requests! {
    ListAddenda => ControlResult<Vec<Addendum>>, "operator.addenda", Background, [Key];
    SignAddendum => Option<Signature>, "operator.sign-addendum", Background, [Key];
    RecordDestroyedDisk => ControlResult<Vec<u64>>, "operator.destroyed-disk", Background, [Key];
}
