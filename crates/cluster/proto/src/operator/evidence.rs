//! Certificates of destruction.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_net::pki::Signature;
use keyfall_net::requests;
use keyfall_types::{KeyVersion, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::Tenants;
use crate::access_log::TOLERATED_LEAD;
use crate::audit::ChainHead;
use crate::certificate::Certificate;
use crate::control::ControlResult;
use crate::view::LEAST_CORRECTION;

/// Every node stores it with its view, for each version that was revoked.
const MAX_REASON_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    pub reason: Option<String>,
    pub leaked_at: Option<Timestamp>,
    /// How far the cluster's clock was behind the operator's, by which the leak is dated.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub cluster_behind: Option<Duration>,
    /// The steady clock, less the leak's age by the operator's clock. It can only have missed time
    /// since the leak, so this errs towards earlier.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub leak_stamp: Option<Timestamp>,
}

impl Incident {
    /// The leak has happened, so the operator's time is no earlier than that either.
    pub fn compare_clocks(&mut self, of_operator: Option<Timestamp>, of_cluster: Timestamp) {
        let behind = |leak: Timestamp| leak.max(of_operator.unwrap_or(leak)).since(of_cluster);
        self.cluster_behind = self.leaked_at.map(behind).filter(|it| *it > TOLERATED_LEAD);
    }

    pub fn stamp_leak(&mut self, now: Timestamp, steady: Timestamp) {
        self.leak_stamp = self.leaked_at.map(|leak| steady.minus(now.since(leak)));
    }

    /// The earliest date that the cluster may have given to a read after the leak. The margin covers
    /// the order's delay, and the clocks' drift since the leak.
    pub fn earliest_date(&self) -> Option<Timestamp> {
        let early = self.cluster_behind.map_or(Duration::ZERO, |it| it + LEAST_CORRECTION);
        Some(self.leaked_at?.minus(early))
    }

    pub fn check(&self, now: Timestamp) -> Result<(), String> {
        let is_unfit =
            |text: &String| text.len() > MAX_REASON_BYTES || text.chars().any(char::is_control);
        if self.reason.as_ref().is_some_and(is_unfit) {
            return Err(format!("a reason has at most {MAX_REASON_BYTES} bytes, on one line"));
        }
        // The operator's clock may be a little ahead.
        if self.leaked_at > Some(now.plus(Duration::from_mins(5))) {
            return Err("the time of the leak is in the future".into());
        }
        Ok(())
    }
}

/// Each part follows a semicolon.
impl std::fmt::Display for Incident {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.leaked_at.iter().try_for_each(|time| write!(f, "; leaked at {time}"))?;
        self.reason.iter().try_for_each(|reason| write!(f, "; reason: {reason}"))
    }
}

/// Waits a few seconds for one that is about to be issued.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCertificate {
    pub tenant: String,
    /// `None` for the newest.
    pub serial: Option<u64>,
}

/// Asks a voter to sign the certificate as its own replica of control has it. Needs no leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignCertificate {
    pub serial: u64,
}

/// The voters' own word on who they are. Their identities ask for a majority of the voters that
/// there were at the time, so after some have left it takes this to lower that number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterList {
    pub voters: BTreeSet<NodeId>,
    pub signatures: Vec<Signature>,
}

/// Asks a voter to sign that these are the voters, if its own replica of control says so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignVoters(pub BTreeSet<NodeId>);

/// The latest that enough voters have signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetVoterList;

/// Newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCertificates {
    pub tenants: Tenants,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateSummary {
    pub serial: u64,
    pub tenant: String,
    pub versions: Vec<KeyVersion>,
    pub destroyed_at: Timestamp,
    pub disks_outstanding: u32,
    /// Those of them that have an addendum.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub disks_accounted_for: u32,
    /// Those of them whose addenda tell of a theft.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub disks_stolen: u32,
    /// Nobody reported a leak of its versions.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub routine: bool,
    /// Its job has an exposure list, as a routine one does after the theft of a storage node.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub has_list: bool,
}

/// The audit chains' heads that certificates name: the furthest for each chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertifiedHeads;

/// Succeeds once the audit has every action that control has committed so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitRecorded {
    /// Only this tenant's actions count.
    pub tenant: Option<TenantId>,
}

requests! {
    AwaitRecorded => ControlResult<()>, "operator.await-recorded", Background, [Key];
    SignCertificate => Option<Signature>, "operator.sign-certificate", Background, [Key];
    SignVoters => Option<Signature>, "operator.sign-voters", Background, [Key];
    GetVoterList => ControlResult<Option<VoterList>>, "operator.voter-list", Background, [Key];
    GetCertificate => ControlResult<Certificate>, "operator.certificate", Background, [Key];
    ListCertificates => ControlResult<Vec<CertificateSummary>>, "operator.certificates", Background, [Key];
    CertifiedHeads => ControlResult<Vec<ChainHead>>, "operator.certified-heads", Background, [Key];
}
