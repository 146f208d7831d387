//! The cluster's settings, who may give orders, and what is audited without being an order.

use keyfall_net::requests;
use keyfall_types::TenantId;
use serde::{Deserialize, Serialize};

use super::Order;
use crate::control::ControlResult;
use crate::settings::SettingsChange;

/// Returns once every node has the change, or has lost its lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Administer {
    pub order: Order,
    pub change: Administration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Administration {
    Settings(SettingsChange),
    /// `None` withdraws the name's token.
    SetAdmin {
        name: String,
        token_hash: Option<String>,
    },
    /// A token that only a key node's file has is being used. Does nothing if the name is known.
    AdoptAdmin {
        name: String,
        token_hash: String,
    },
    SetQuota {
        tenant: String,
        quota: crate::quota::Quota,
    },
    /// From control's leader, after a count.
    NoteUsage {
        tenant: String,
        usage: crate::quota::Usage,
    },
    /// Only an entry in the audit.
    Note {
        action: String,
        detail: String,
    },
    /// Ranges are about to be rebuilt without these nodes' earlier disks, which must never vote again.
    GiveUpDisks {
        nodes: Vec<keyfall_types::NodeId>,
        detail: String,
    },
    /// No access key of a restored backup that is left has been revoked since.
    #[serde(with = "keyfall_types::only_v4")]
    ConfirmAccessKeys(()),
    #[serde(with = "keyfall_types::only_v5")]
    Abandon(super::AbandonedNodes),
    /// The node of this name votes without its recovery. This only audits that, and remembers the order.
    #[serde(with = "keyfall_types::only_v5")]
    SkipRecovery(String),
    /// From control's leader, after its search.
    #[serde(with = "keyfall_types::only_v5")]
    WriteOff(crate::write_off::FruitlessSearch),
    #[serde(with = "keyfall_types::only_v5")]
    DestroyedDisk(super::DestroyedDisk),
    #[serde(with = "keyfall_types::only_v5")]
    Webhook(super::WebhookChange),
    /// These tenants keep the access keys that are at risk now, for the reason given.
    #[serde(with = "keyfall_types::only_v7")]
    WaiveAccessKeys((super::Tenants, String)),
    /// A step of `keyfall pki`, and the fingerprint of the bundle of CAs that it has left.
    #[serde(with = "keyfall_types::only_v7")]
    PkiStep((String, String)),
    /// The order may say why, and since when.
    #[serde(with = "keyfall_types::only_v7")]
    OpenIncident(crate::view::Stolen),
    #[serde(with = "keyfall_types::only_v7")]
    WaiveSteps(super::StepWaiver),
    /// This node has never started, and none of its join tokens may admit a host.
    #[serde(with = "keyfall_types::only_v8")]
    WithdrawNode(crate::settings::Founder),
    /// The catalog forgets the exposure list that outlasts this deleted tenant.
    #[serde(with = "keyfall_types::only_v8")]
    DropList(String),
    /// The wall clocks are right, so lifecycle rules may go by them.
    #[serde(with = "keyfall_types::only_v8")]
    ConfirmClocks(()),
}

/// A gateway is about to lift a hold or bypass a retention, and may once this is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLockRelease {
    pub tenant: TenantId,
    pub access_key: String,
    pub bypasses_retention: bool,
    /// The version's id. An object's name stays out of the audit, which is not sealed.
    pub version: String,
}

/// A gateway is about to replace a bucket's lifecycle rules, and may once this is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordLifecycleChange {
    pub tenant: TenantId,
    pub access_key: String,
    /// It tells the bucket, whose name stays out of the audit.
    pub bucket_created: keyfall_types::Timestamp,
    pub enabled_rules: usize,
    /// It leads to the access log's record, since several buckets may have that date.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub request_id: Option<String>,
}

/// A voter asks only itself this, and needs no leader for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhyNoVote;

/// Likewise. Replies with the names of the storage nodes that an abandonment would be refused for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSilentWitnesses;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NoVote {
    /// Its replica waits to hear from the others (rule 11).
    Restarted,
    /// Control is founded, afresh or from a backup, once the founders of these names answer.
    Unfounded { awaited: Vec<String>, is_restored: bool },
    /// As `Restarted`, but most voters have answered, and only those of these names are silent.
    Awaits { names: Vec<String>, can_abandon: bool },
    /// The voters were given backups that are too old to show which is the newest.
    BackupsDiffer,
}

/// For the audit, unless the token has used up its allowance of entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordRefusal {
    pub actor: String,
    pub tenant: Option<keyfall_types::TenantId>,
    pub detail: String,
}

requests! {
    RecordRefusal => ControlResult<()>, "operator.record-refusal", Background, [Key];
    Administer => ControlResult<()>, "operator.administer", Background, [Key];
    RecordLockRelease => ControlResult<()>, "control.record-lock-release", Foreground, [Storage];
    RecordLifecycleChange => ControlResult<()>, "control.record-lifecycle", Foreground, [Storage];
    WhyNoVote => Option<NoVote>, "operator.why-no-vote", Consensus, [Key];
    FindSilentWitnesses => Vec<String>, "operator.silent-witnesses", Consensus, [Key];
}
