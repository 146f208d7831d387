//! What control and the admin API ask of the audit. Any key node answers.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use keyfall_net::requests;
use keyfall_types::{ChunkId, KeyVersion, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::keys::{KeyError, Purpose};

/// Adds operator actions to the audit. Answered once they are synced on most voters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordActions {
    pub actions: Vec<OperatorAction>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorAction {
    pub time: Timestamp,
    pub actor: String,
    /// Such as `revoke`, `destroy`, `destroy-refused` or `evict`.
    pub action: String,
    pub tenant: Option<TenantId>,
    pub version: Option<KeyVersion>,
    pub detail: String,
}

/// The actor of whatever the cluster does by itself.
pub const CLUSTER_ACTOR: &str = "cluster";

/// The action of an entry which says that earlier ones may be missing.
pub const AUDIT_GAP: &str = "audit-gap";

/// Refuses a name under which the cluster or a node is audited, such as `custodian:s3`.
pub fn check_admin_name(name: &str) -> Result<(), String> {
    if name == CLUSTER_ACTOR || name.contains(':') {
        return Err(format!(
            "the audit keeps {name:?} for the cluster itself; choose another name"
        ));
    }
    Ok(())
}

/// Whether `status` warns of a key node's volume.
pub fn is_nearly_full(stored_bytes: u64, free_bytes: u64) -> bool {
    /// Ten million audited reads.
    const LOW_BYTES: u64 = 1 << 30;
    free_bytes < LOW_BYTES.min(stored_bytes / 9)
}

/// The newest entry of each audit chain that most voters hold, for a certificate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditHeads;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChainHead {
    pub chain: String,
    pub entries: u64,
    /// In hexadecimal.
    pub hash: String,
}

/// The asked node begins a new chain, and replies with its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseChain;

/// One page of all chains' entries, merged by time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAudit {
    /// `None` lists everything, also what concerns no tenant.
    pub tenant: Option<TenantId>,
    pub cursor: AuditCursor,
    /// A page may be shorter and still not be the last.
    pub limit: u32,
}

/// One page of the chunks that clients have read under a tenant's revoked keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReadChunks {
    pub tenant: TenantId,
    pub since: Timestamp,
    pub cursor: AuditCursor,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadChunks {
    /// Each is here once, but may be in other pages too.
    pub chunks: Vec<ChunkId>,
    /// `None` after the last page.
    pub next: Option<AuditCursor>,
}

/// The last entries of all chains that pass the filter, newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewestAudit {
    pub tenant: Option<TenantId>,
    pub limit: u32,
    pub filter: AuditFilter,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditFilter {
    /// Leaves out the uses of keys, and their refusals.
    pub orders_only: bool,
    /// Each of its words is found in some field, in any case.
    pub text: String,
    /// Only entries with a lower [`AuditLine::rank`].
    pub before: Option<(Timestamp, u64, String)>,
}

impl AuditFilter {
    pub fn passes(&self, line: &AuditLine) -> bool {
        let is_use = line.action.ends_with("-unwrap") || line.action == "refused";
        let purpose = line.purpose.map(|purpose| format!("{purpose:?}")).unwrap_or_default();
        // As the status page shows them.
        let time = line.time.to_string().replace('T', " ");
        let version = line.version.map(|version| format!("version {version}")).unwrap_or_default();
        let fields = [&time, &line.actor, &line.action, &version, &purpose, &line.detail];
        let is_found = |term: &String| fields.iter().any(|it| it.to_lowercase().contains(term));
        !(self.orders_only && is_use)
            && self.before.as_ref().is_none_or(|before| line.rank() < *before)
            && self.terms().iter().all(is_found)
    }

    /// A number stays with the word before it, as in `version 1`, since any date would match it alone.
    fn terms(&self) -> Vec<String> {
        let words = Vec::from_iter(self.text.split_whitespace());
        let terms = words.chunk_by(|_, next| next.parse::<u64>().is_ok());
        terms.map(|words| words.join(" ").to_lowercase()).collect()
    }
}

impl AuditLine {
    /// Orders the entries of all chains.
    pub fn rank(&self) -> (Timestamp, u64, String) {
        (self.time, self.entry, self.chain.clone())
    }
}

/// Where a listing stands: a byte offset in each chain. The default is the beginning.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditCursor(pub BTreeMap<String, u64>);

impl fmt::Display for AuditCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(chain, offset)| write!(f, "{chain}.{offset}_"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not an audit cursor; pass the one that the previous page gave")]
pub struct BadCursor;

impl FromStr for AuditCursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let place = |part: &str| {
            let (chain, offset) = part.split_once('.')?;
            Some((chain.to_owned(), offset.parse().ok()?))
        };
        text.split_terminator('_').map(place).collect::<Option<_>>().map(Self).ok_or(BadCursor)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditPage {
    pub lines: Vec<AuditLine>,
    /// `None` after the last page.
    pub next: Option<AuditCursor>,
}

/// An entry as `keyfall audit list` prints it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditLine {
    pub time: Timestamp,
    /// An operator, or a node's role and name, such as `custodian:s3`.
    pub actor: String,
    pub action: String,
    pub tenant: Option<String>,
    pub version: Option<KeyVersion>,
    /// How many keys were released or refused. One for anything else.
    pub count: u64,
    pub purpose: Option<Purpose>,
    /// For a read through the custodian: the ids of its chunks.
    pub chunks: Vec<String>,
    /// For a sweep or repair batch: BLAKE3 of its chunk ids, in the order asked for.
    pub digest: Option<String>,
    pub detail: String,
    pub chain: String,
    /// The entry's number in its chain, from 1.
    pub entry: u64,
}

/// Has every voter check each of its copies, against the other voters' and against `heads`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyAudit {
    pub heads: Vec<ChainHead>,
    /// Sets a damaged copy aside and fetches it again, if another voter has a sound one.
    pub repair: bool,
}

/// The SHA-256 of the asked voter's file of each chain, as far as its head. Only a holder of a copy
/// knows that. The reply leaves out the chains of which the voter cannot read that much.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HashChains {
    pub heads: Vec<ChainHead>,
}

/// Has the other voters read their copies. The report names only what keeps this one from leaving.
/// Control asks its own node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckRemaining {
    pub leaving: NodeId,
}

/// An operator has skipped this voter's recovery, so it waits for no silent voter's entries. Control
/// asks its own node. The reply says whether it was waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipAuditWait;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditReport {
    pub chains: u64,
    pub entries: u64,
    /// Names of the voters whose copies were read, and have all that they acknowledged.
    pub checked: Vec<String>,
    pub unreachable: Vec<String>,
    pub problems: Vec<AuditProblem>,
    pub repaired: Vec<AuditProblem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditProblem {
    pub node: String,
    pub chain: String,
    /// The entry in question, from 1.
    pub entry: u64,
    pub fault: ChainFault,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ChainFault {
    #[error("was altered")]
    Altered,
    #[error("is missing")]
    Missing,
    #[error("and all after it are missing")]
    Truncated,
    #[error("or an earlier one differs from what another voter or a certificate holds")]
    Diverged,
    #[error("cannot be read from the disk")]
    Unreadable,
    #[error("is in an index file that was altered")]
    BadIndex,
}

impl fmt::Display for AuditProblem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, chain, entry, fault } = self;
        write!(f, "on {node}, entry {entry} of chain {chain} {fault}")
    }
}

requests! {
    CloseChain => Result<String, KeyError>, "audit.close", Background, [Key];
    RecordActions => Result<(), KeyError>, "audit.record", Foreground, [Key];
    AuditHeads => Result<Vec<ChainHead>, KeyError>, "audit.heads", Foreground, [Key];
    ListAudit => Result<AuditPage, KeyError>, "audit.list", Background, [Key];
    ListReadChunks => Result<ReadChunks, KeyError>, "audit.read-chunks", Background, [Key];
    NewestAudit => Result<Vec<AuditLine>, KeyError>, "audit.newest", Background, [Key];
    VerifyAudit => Result<AuditReport, KeyError>, "audit.verify", Background, [Key];
    HashChains => BTreeMap<ChainHead, String>, "audit.hash-chains", Background, [Key];
    SkipAuditWait => bool, "audit.skip-wait", Foreground, [Key];
    CheckRemaining => Result<AuditReport, KeyError>, "audit.check-remaining", Background, [Key];
}
