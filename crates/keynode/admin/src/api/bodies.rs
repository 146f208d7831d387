//! The API's JSON, where it differs from the messages of `keyfall_proto::operator`.

use keyfall_proto::audit::AuditLine;
use keyfall_proto::keys::RootKeyRotated;
use keyfall_proto::operator::{Blocker, Tenants};
use keyfall_types::{KeyVersion, Timestamp};
use serde::{Deserialize, Serialize};

pub use super::packed::{Base64, PackedVersions, ReadIds};
pub use keyfall_proto::grant::{Grant, Role};

/// Requests with the same value in this header are one order, and must have the same body.
pub const IDEMPOTENCY_HEADER: &str = "idempotency-key";
/// On the answer to an order that took effect, what the operator must still know or do.
pub const WARNING_HEADER: &str = "keyfall-warning";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorCode {
    Invalid,
    Unauthorized,
    Forbidden,
    NotFound,
    NotSafeYet,
    Unavailable,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub blockers: Vec<Blocker>,
}

/// A list of names, or the string `"all"`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", expecting = "`tenants` must be a list of names, or \"all\"")]
pub enum Which {
    All,
    #[serde(untagged)]
    Named(Vec<String>),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaiveAccessKeys {
    pub tenants: Which,
    pub reason: String,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccessKeyAtRisk {
    pub tenant: String,
    pub access_key: String,
    pub label: Option<String>,
}

impl From<Which> for Tenants {
    fn from(which: Which) -> Self {
        match which {
            Which::All => Self::All,
            Which::Named(names) => Self::Named(names),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewTenants {
    pub names: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAccessKey {
    pub write: bool,
    pub release_locks: bool,
    /// A key node of the previous release refuses the fields that it does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<keyfall_proto::view::KeyTerms>,
}

#[derive(Serialize, Deserialize)]
pub struct TenantCredentials {
    pub tenant: String,
    /// False if the tenant or the key was there before.
    pub created: bool,
    /// `None` for an existing tenant whose access keys are all revoked.
    pub access_key: Option<String>,
    pub secret_key: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SomeTenants {
    pub tenants: Which,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub tenants: Which,
    pub every_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduleRekey {
    pub tenants: Which,
    /// `null` ends the standing order. It may not be left out.
    #[serde(deserialize_with = "Option::deserialize")]
    pub older_than_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MaxRetention {
    /// `null` lifts the cap. It may not be left out.
    #[serde(deserialize_with = "Option::deserialize")]
    pub max_retention_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    pub tenants: Which,
    #[serde(default)]
    pub versions: Vec<KeyVersion>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reprotect {
    pub tenants: Which,
    #[serde(default)]
    pub again: bool,
    #[serde(default)]
    pub attach: bool,
    /// A key node of the previous release refuses the fields that it does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leaked_at: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewReceipt {
    pub tenants: Vec<String>,
    pub sha256: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Prune {
    pub versions: Vec<KeyVersion>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(
    rename_all = "kebab-case",
    expecting = "`when` must be \"now\", \"never\" or an RFC 3339 time"
)]
pub enum When {
    #[default]
    Now,
    /// Cancels an earlier order.
    Never,
    #[serde(untagged)]
    At(Timestamp),
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Destroy {
    pub versions: Vec<KeyVersion>,
    pub when: When,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SweepAction {
    Pause,
    Resume,
    Limit,
    WithoutBackup,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sweep {
    pub tenants: Which,
    pub action: SweepAction,
    /// For `limit`. `None` lifts it.
    pub bytes_per_s: Option<u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeAction {
    Drain,
    Evict,
    EvictSharingNames,
    Resume,
    ResumeNotStolen,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeNode {
    pub action: NodeAction,
}

#[derive(Serialize, Deserialize)]
pub struct Skipped {
    /// How many Raft replicas were waiting.
    pub replicas: u32,
}

#[derive(Serialize, Deserialize)]
pub struct ControlBackup {
    /// In base64. It holds no key and no secret.
    pub control: String,
    /// Whether the cluster now knows the backup's place, and awaits its end.
    #[serde(default)]
    pub registered: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BeginBackup {
    pub place: String,
    /// The fingerprint of the backup key. Earlier releases refuse this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndBackup {
    pub place: String,
    /// `null` to forget the backup. It may not be left out.
    #[serde(deserialize_with = "Option::deserialize")]
    pub finished_at_revision: Option<keyfall_types::Revision>,
    /// Its file system keeps what is overwritten. Earlier releases refuse this field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub copy_on_write: bool,
    /// It lacks the keys that no voter has. Earlier releases refuse this field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_lost_keys: bool,
}

impl EndBackup {
    /// A step that finishes no run forgets the backup.
    pub fn of(place: String, step: keyfall_proto::operator::BackupStep) -> Self {
        use keyfall_proto::operator::BackupStep::{
            Finish, FinishCopyOnWrite, FinishWithoutLostKeys,
        };
        let finished_at_revision = match step {
            Finish(at) | FinishCopyOnWrite(at) | FinishWithoutLostKeys(at) => Some(at),
            _ => None,
        };
        let copy_on_write = matches!(step, FinishCopyOnWrite(_));
        let lacks_lost_keys = matches!(step, FinishWithoutLostKeys(_));
        Self { place, finished_at_revision, copy_on_write, lacks_lost_keys }
    }
}

#[derive(Serialize, Deserialize)]
pub struct UnusedKeys {
    pub tenant: String,
    pub versions: Vec<KeyVersion>,
}

#[derive(Serialize, Deserialize)]
pub struct ClosedAudit {
    pub open_chains: Vec<String>,
    pub names: keyfall_proto::operator::Names,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveAudit {
    pub place: String,
    pub heads: Vec<ArchivedChain>,
    /// The hashes of the exports of evidence that the archive records.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exports: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ArchivedChain {
    #[serde(flatten)]
    pub head: keyfall_proto::audit::ChainHead,
    /// Of the archive's file of the chain, as far as the head. The previous release ignores it.
    pub file_sha256: Option<String>,
}

/// Has either `rotated` or `error`.
#[derive(Serialize, Deserialize)]
pub struct RootKeyUse {
    /// A key node that has this root key.
    pub node: Option<String>,
    pub all_answered: bool,
}

#[derive(Serialize, Deserialize)]
pub struct RootKeyRotation {
    pub node: String,
    pub rotated: Option<RootKeyRotated>,
    pub error: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct AuditEntries {
    pub entries: Vec<AuditLine>,
    /// Control has gone back to an earlier state, so the audit may have lost entries.
    #[serde(default)]
    pub was_restored: bool,
    /// Some entries have been moved to an archive, so the key nodes no longer list them.
    #[serde(default)]
    pub has_archives: bool,
    /// The `cursor` of the next page, or `None` after the last.
    pub next: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct VerifyAudit {
    pub repair: bool,
}

/// The answer to an order that has nothing to report.
#[derive(Serialize, Deserialize)]
pub struct Done {}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewAdmin {
    pub name: String,
    /// Of the token, which is never sent.
    pub sha256: String,
    /// A key node of the previous release refuses the fields that it does not know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<Role>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
pub struct AdminInfo {
    pub name: String,
    pub role: Role,
    pub tenant: Option<String>,
    pub expires_at: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PkiStep {
    pub step: String,
    /// Names the bundle of CAs after the step.
    pub trust: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct AbandonNodes {
    pub nodes: Vec<String>,
    pub zones: Vec<String>,
    pub dry_run: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RebuildRanges {
    pub dry_run: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExposedVersions {
    pub job: keyfall_types::JobId,
    pub versions: Vec<keyfall_proto::exposure::ExposedVersion>,
    /// In place of `versions`, if that was asked for.
    #[serde(default)]
    pub packed: Option<PackedVersions>,
    /// For each of `versions`, the id under which the access log's [`ReadIds`] would have it.
    #[serde(default)]
    pub read_ids: Option<Base64>,
    /// The job ended before format 4, so a version may be late and not be marked.
    #[serde(default)]
    pub lacks_marks: bool,
    /// Control was restored since the job began, so the audit may have lost reads.
    #[serde(default)]
    pub predates_restore: bool,
    /// On the first page, once the cluster keeps an access log: the leak, or else the revocation.
    #[serde(default)]
    pub since: Option<Timestamp>,
    /// On the first page: the list's hashes, as its certificate has them.
    #[serde(default)]
    pub parts: Option<Vec<keyfall_proto::exposure::ListPart>>,
    /// On the first page: cursors that can be followed at the same time, in place of `next`. Each leads
    /// up to where the following one begins.
    #[serde(default)]
    pub sections: Vec<String>,
    /// Those that are up. The more there are, the more sections they can serve at once.
    #[serde(default)]
    pub storage_nodes: usize,
    /// The next page's cursor. A page may be empty, and not the last.
    pub next: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct AccessLogPage {
    pub records: Vec<keyfall_proto::access_log::AccessRecord>,
    pub gaps: Vec<LogGap>,
    /// The next page's cursor. A page may be empty, and not the last.
    pub next: Option<String>,
}

/// The access log may lack requests that this node answered between these times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogGap {
    pub node: String,
    pub from: Timestamp,
    pub to: Timestamp,
    /// The node was down, cut off or evicted, so it served none of them.
    #[serde(default)]
    pub only_refusals: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChunksToWriteOff {
    pub chunks: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DestroyedDisk {
    pub tenants: Which,
    pub serial: Option<u64>,
    pub node: String,
    #[serde(default)]
    pub former: bool,
    pub statement: String,
    #[serde(default)]
    pub dry_run: bool,
    /// The word is that it was stolen instead. Earlier releases refuse this field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stolen: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RotateAccessKeys {
    pub tenants: Which,
    pub overlap_s: u64,
    #[serde(default)]
    pub tenant_fetches: bool,
}

#[derive(Serialize, Deserialize)]
pub struct SuccessorCredentials {
    #[serde(flatten)]
    pub successor: keyfall_proto::operator::Successor,
    pub secret_key: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewIncident {
    pub stolen: keyfall_proto::operator::StolenKind,
    /// A node's name, or a backup's place.
    pub name: String,
    pub reason: Option<String>,
    pub leaked_at: Option<Timestamp>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WaiveSteps {
    pub incident: u64,
    pub steps: Vec<keyfall_proto::view::TheftStep>,
    pub reason: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsagePage {
    pub tenants: Vec<TenantHours>,
    /// The `since` of the next page.
    pub next: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantHours {
    pub tenant: String,
    pub hours: Vec<HourOfUsage>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HourOfUsage {
    pub start: Timestamp,
    /// What was stored as the hour ended, times the part of the hour that has passed.
    pub byte_hours: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub requests: u64,
    pub requests_by_class: keyfall_proto::usage::Requests,
    /// False if a failure may have left the figures too low.
    pub complete: bool,
    /// The hour has been summed up, so its figures are final.
    pub closed: bool,
}
