//! What nodes tell control, and ask of it. `Member::call_control` finds the leader.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::requests;
use keyfall_types::{
    ChunkId, GroupEpoch, GroupId, Incarnation, KeyVersion, NodeId, RangeId, Revision, SurveyId,
    TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::catalog::{ObjectName, Position, RangeDescriptor, Span};
use crate::view::Code;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ControlError {
    #[error("this key node does not lead control")]
    NotLeader(Option<NodeId>),
    #[error("control cannot be reached: {0}")]
    Unavailable(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    /// Refused because it is not safe yet.
    #[error("not safe yet")]
    Blocked(Vec<crate::operator::Blocker>),
    /// A registration follows an earlier start than this one, which is the node's latest.
    #[error("the node has started since")]
    #[serde(with = "keyfall_types::only_v2")]
    StartedSince(keyfall_types::Start),
    /// The token that gave the order does not allow it.
    #[error("{0}")]
    #[serde(with = "keyfall_types::only_v6")]
    Forbidden(String),
}

pub type ControlResult<T> = Result<T, ControlError>;

/// The caller holds all that the group's witnesses listed at `epoch`. Ends its move or its refill.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupFilled {
    pub group: GroupId,
    pub epoch: GroupEpoch,
    pub incarnation: Incarnation,
    /// A witness could not read a copy that no other supplied, so the caller may lack a chunk.
    pub in_doubt: bool,
}

/// An evicted node has offered its chunks and erased its disk. It becomes an empty member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiskErased {
    pub incarnation: Incarnation,
}

/// An evicted node has erased its catalogs. Refused until it has sent [`DiskErased`] too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CatalogsErased {
    pub start: keyfall_types::Start,
}

/// The node is about to open its catalog's log, so no later start may go by its last clean stop (rule 11).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpendCleanStop {
    pub start: keyfall_types::Start,
}

/// From range leaders, after a split or a change of members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportRanges {
    pub ranges: Vec<RangeDescriptor>,
}

/// The nodes whose disks may have copies of this group: its present and its former members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindHolders(pub GroupId);

/// The known ranges from the one that holds `from` onward. Any key node answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindRanges {
    pub from: Position,
    pub limit: u32,
}

/// Which nodes should hold the voters of this range? Control sees how many each node has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceRange {
    pub range: RangeDescriptor,
}

/// From a node that cannot read a segment under one of these revoked `versions`. Has
/// a survey that began after `after` found each of the tenant's chunks on two nodes under unrevoked
/// keys? Control starts one if need be, so the node asks until the answer is yes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsAllRewritten {
    pub tenant: TenantId,
    pub versions: BTreeSet<KeyVersion>,
    pub after: Revision,
}

/// From a node that cannot read a segment of this tenant. Has a survey since the node's start found
/// each of the tenant's chunks safe? Control starts one if need be, so the node asks until it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsAllSafe(pub TenantId);

/// What one range found in its part of a survey. A later report for the same span replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyFinding {
    pub survey: SurveyId,
    pub range: RangeId,
    /// What was scanned. The survey is done once spans without `lacking` chunks cover its own.
    pub span: Span,
    pub counts: SurveyCounts,
    /// Some of the chunks with too few good copies.
    pub lacking: Vec<LackingChunk>,
    /// The hash of the versions that `counts` has as exposed.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub exposed: Option<crate::exposure::ListPart>,
    /// The chunks that were passed over because they are written off. Unknown before format 6.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub excused: Option<BTreeSet<ChunkId>>,
    /// As in [`crate::quota::TenantUsage`].
    #[serde(default, with = "keyfall_types::since_v6")]
    pub record_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SurveyCounts {
    pub chunks: u64,
    pub bytes: u64,
    pub versions: u64,
    pub held_versions: u64,
    pub held_bytes: u64,
    /// What `keyfall exposure` lists. `None` for a job that began before format 2.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub exposed_versions: Option<u64>,
    /// The exclusive or of a hash of each.
    #[serde(default, with = "hex_since_v2")]
    pub exposed_digest: keyfall_types::Digest,
    /// Those of the chunks that are stored as shards. A certificate leaves it out if there are none.
    #[serde(default, with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub coded: CodedCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodedCounts {
    pub chunks: u64,
    pub bytes: u64,
    pub shards: u64,
    /// With parity.
    pub shard_bytes: u64,
}

impl CodedCounts {
    pub fn of(chunks: &[crate::chunk::ChunkRef]) -> Self {
        let each = chunks.iter().map(|chunk| (Code::of_group(chunk.group), u64::from(chunk.len)));
        let coded = each.filter(|(code, _)| *code != Code::Copies).map(|(code, bytes)| {
            let shards = code.seats() as u64;
            let shard_bytes = bytes.div_ceil(code.needed() as u64) * shards;
            Self { chunks: 1, bytes, shards, shard_bytes }
        });
        coded.fold(Self::default(), Self::plus)
    }

    fn plus(self, more: Self) -> Self {
        Self {
            chunks: self.chunks + more.chunks,
            bytes: self.bytes + more.bytes,
            shards: self.shards + more.shards,
            shard_bytes: self.shard_bytes + more.shard_bytes,
        }
    }
}

impl SurveyCounts {
    /// The copies and shards that all disks have of these chunks.
    pub fn records(&self) -> u64 {
        (self.chunks - self.coded.chunks) * Code::Copies.seats() as u64 + self.coded.shards
    }

    /// What those records hold.
    pub fn stored_bytes(&self) -> u64 {
        (self.bytes - self.coded.bytes) * Code::Copies.seats() as u64 + self.coded.shard_bytes
    }
}

/// A certificate says nothing of an exposure that was not counted.
impl Serialize for SurveyCounts {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.exposed_versions.is_some() || !to.is_human_readable() {
            return Self::serialize(self, to);
        }
        to.collect_map([
            ("chunks", self.chunks),
            ("bytes", self.bytes),
            ("versions", self.versions),
            ("held_versions", self.held_versions),
            ("held_bytes", self.held_bytes),
        ])
    }
}

impl<'de> Deserialize<'de> for SurveyCounts {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::deserialize(from)
    }
}

/// A certificate shows it in hex.
pub(crate) mod hex_since_v2 {
    use keyfall_types::{Digest, since_v2};
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(digest: &Digest, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.collect_str(digest)
        } else {
            since_v2::serialize(digest, to)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Digest, D::Error> {
        match from.is_human_readable() {
            true => String::deserialize(from)?.parse().map_err(de::Error::custom),
            false => since_v2::deserialize(from),
        }
    }
}

impl std::ops::Add for SurveyCounts {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        let (mine, theirs) = (self.exposed_digest.0, more.exposed_digest.0);
        Self {
            chunks: self.chunks + more.chunks,
            bytes: self.bytes + more.bytes,
            versions: self.versions + more.versions,
            held_versions: self.held_versions + more.held_versions,
            held_bytes: self.held_bytes + more.held_bytes,
            coded: self.coded.plus(more.coded),
            exposed_versions: self
                .exposed_versions
                .into_iter()
                .chain(more.exposed_versions)
                .reduce(std::ops::Add::add),
            exposed_digest: keyfall_types::Digest(std::array::from_fn(|at| {
                std::ops::BitXor::bitxor(mine[at], theirs[at])
            })),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LackingChunk {
    pub chunk: ChunkId,
    pub object: ObjectName,
    /// See [`Code::copies_worth`].
    pub good_copies: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSurveys {
    pub findings: Vec<SurveyFinding>,
}

/// How a node's sweep of one tenant stands. For display; never part of a proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepProgress {
    pub bytes_left: u64,
    pub copies_left: u64,
    /// Since the job began, or since this node last started.
    pub bytes_done: u64,
    pub copies_done: u64,
    pub key_calls: u64,
    /// Some of the chunks that have no good copy anywhere (rule 3).
    pub stuck: Vec<LackingChunk>,
    /// Why the sweep cannot go on, such as a disk error.
    pub trouble: Option<String>,
    /// That trouble lies with the keys, and not with the node.
    pub lacks_keys: bool,
    /// It waits for a turn, keys or space, which other sweeps may have. Only its own node needs this.
    #[serde(skip)]
    pub is_queued: bool,
    /// A damaged copy can be neither replaced nor called lost until this member answers.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub awaited: Option<NodeId>,
}

impl SweepProgress {
    pub fn is_held_up(&self) -> bool {
        self.trouble.is_some() || self.waits_for_others()
    }

    /// Whether it stands still for a reason that says nothing against its node.
    pub fn waits_for_others(&self) -> bool {
        self.lacks_keys || !self.stuck.is_empty() || self.awaited.is_some()
    }
}

/// What one node rewrote for a job, as far as it remembers. For the certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepTotals {
    pub bytes: u64,
    pub copies: u64,
    pub key_calls: u64,
}

/// How a key node's files stand, as revisions of the view. It speaks for the present start alone,
/// and replaces that start's earlier reports, since a file can rot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReport {
    /// It has synced the file of every version that is live at this revision (rule 5).
    pub held: Revision,
    /// It has erased, for good, every version that is destroyed at this revision.
    pub erased: Revision,
    /// What keeps those two from the newest revision, so that other tenants need not wait.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub gaps: Option<KeyGaps>,
    /// The voters whose copies of the audit this start has fetched in full.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub audit_level_with: BTreeSet<NodeId>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub root_at_upgrade: Option<RootAtUpgrade>,
    /// False if an erased key stays on the device, as with copy-on-write. `None` if not known.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub overwrites_in_place: Option<bool>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub kms_use: Option<KmsUse>,
    /// How many entries it has of each audit chain that has grown in this start.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub audit_ends: std::collections::BTreeMap<String, u64>,
}

/// What a key node's config says of a KMS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KmsUse {
    None,
    Wraps,
    Leaves,
}

/// The root key that a key node had when it was upgraded from format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootAtUpgrade {
    pub fingerprint: keyfall_types::Fingerprint,
    /// Nothing else showed that `keys/` was the node's own. That fails if another node had the same root key.
    pub is_only_proof: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyGaps {
    pub revision: Revision,
    /// For each tenant, the live versions of which the node has no sound file.
    pub lacking: BTreeMap<TenantId, BTreeSet<KeyVersion>>,
    /// The tenants of whom a destroyed key's file is left. `None` if that is not known.
    pub unerased: Option<BTreeSet<TenantId>>,
    /// The node's key files with the number of a version whose fingerprint control does not know.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub unidentified: Vec<(TenantId, KeyVersion, keyfall_types::Fingerprint)>,
    /// Its files for such a version, or for an unverified one, whose keys are known to have been committed.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub committed: Vec<(TenantId, KeyVersion, keyfall_types::Fingerprint)>,
}

impl KeyReport {
    /// The latest that it speaks of.
    pub fn revision(&self) -> Revision {
        self.gaps.iter().map(|gaps| gaps.revision).fold(self.held.max(self.erased), Revision::max)
    }

    /// Whether the node has every key that was live at `revision` and still is.
    pub fn holds_all(&self, revision: Revision) -> bool {
        self.held >= revision
    }

    /// The same for one key.
    pub fn holds(&self, tenant: TenantId, version: KeyVersion, revision: Revision) -> bool {
        self.holds_all(revision) || self.gaps_at(revision).is_some() && !self.lacks(tenant, version)
    }

    /// Whether the node has looked for the key, and has no sound file of it.
    pub fn lacks(&self, tenant: TenantId, version: KeyVersion) -> bool {
        let lacking = self.gaps.as_ref().and_then(|gaps| gaps.lacking.get(&tenant));
        lacking.is_some_and(|versions| versions.contains(&version))
    }

    /// Whether the tenant's keys that were destroyed by `revision` are gone for good.
    pub fn has_erased(&self, tenant: TenantId, revision: Revision) -> bool {
        let unerased = self.gaps_at(revision).and_then(|gaps| gaps.unerased.as_ref());
        self.erased >= revision || unerased.is_some_and(|tenants| !tenants.contains(&tenant))
    }

    fn gaps_at(&self, revision: Revision) -> Option<&KeyGaps> {
        self.gaps.as_ref().filter(|gaps| gaps.revision >= revision)
    }
}

/// A disk is nearly full once it stores more than this for each byte that it has to spare.
pub const STORED_PER_SPARE_BYTE: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillProgress {
    pub epoch: GroupEpoch,
    /// How many the node has fetched in this epoch, since it started.
    pub copies: u64,
    /// How long it has tried since the last of them, while it had a lease.
    pub stalled_for: std::time::Duration,
}

/// How far a deputy is with the shares of the tenants that have jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareReport {
    /// It speaks of the groups and jobs of this view.
    pub as_of: Revision,
    pub unfetched: std::collections::BTreeSet<TenantId>,
    /// Those of them for which it has no space, with the bytes that it lacks of each.
    pub too_large: std::collections::BTreeMap<TenantId, u64>,
}

/// Sent with each renewal. For display and placement; never part of a proof.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub time: Timestamp,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub foreground_p99_us: u32,
    pub sweep_bytes_per_s: u64,
    /// Only sweeps that are unfinished on this node, and a bounded number of those.
    pub sweeps: Vec<(TenantId, SweepProgress)>,
    pub activity: std::collections::BTreeMap<TenantId, crate::quota::Activity>,
    /// When an S3 request last failed through no fault of its own, and what its client was told.
    pub last_failure: Option<(Timestamp, String)>,
    /// Steadier than the p99, so it tells a slow machine from an unlucky one.
    pub foreground_p90_us: u32,
    /// How its wall clock is wrong, if it is.
    pub wrong_clock: Option<String>,
    /// The highest group that it has copies of, though its view does not keep that group on it.
    pub stray_group: Option<GroupId>,
    /// The bytes that running uploads have brought so far, of tenants with a quota.
    pub uploading: std::collections::BTreeMap<TenantId, u64>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub observations: crate::limping::Observations,
    /// Of the requests that it has answered since its last renewal.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub waits: crate::waits::ClientWaits,
    /// How long it has stood still each time since then, beside clients.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub stalls: crate::waits::Histogram,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub meter: SweepMeter,
    /// How much longer than it must the median probe of its peers took, in the last second.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub queueing_ms: Option<u32>,
    /// Unused. It keeps its place for nodes of 0.3.0.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub was_crowded: bool,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub backup: Option<crate::operator::KeptBackup>,
    /// Those of its `[s3]` table that a new node's config lacks. `None` without that table.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub s3_settings: Option<std::collections::BTreeSet<String>>,
    /// Some of its replicas of ranges in which most voters of a set are down or gone.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub stopped_replicas: Vec<crate::operator::ReplicaReport>,
    #[serde(default, with = "keyfall_types::since_v7")]
    pub trusted_cas: Option<TrustedCas>,
    /// The groups that it is filling.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub fills: std::collections::BTreeMap<GroupId, FillProgress>,
    /// The part of `stored_bytes` that live shards of each code take.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub coded_bytes: std::collections::BTreeMap<Code, u64>,
    /// The chunks that its gateway has written as shards since it started.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub chunks_coded: u64,
    /// Those that it should have coded, and wrote as copies.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub chunks_fell_back: u64,
    #[serde(default, with = "keyfall_types::since_v7")]
    pub shares: ShareReport,
}

impl NodeLoad {
    /// Dead records count as copies.
    pub fn bytes_of(&self, code: Code) -> u64 {
        match code {
            Code::Copies => self.stored_bytes.saturating_sub(self.coded_bytes.values().sum()),
            _ => self.coded_bytes.get(&code).copied().unwrap_or(0),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustedCas {
    /// The fingerprint of them all together.
    pub bundle: String,
    pub count: usize,
}

/// How all of a node's sweeps stood at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SweepMeter {
    /// These three count from the node's start.
    pub at: std::time::Duration,
    pub bytes_done: u64,
    /// Only a leader of 0.3.0 reads this, to pace the nodes of its release.
    pub bytes_read: u64,
    /// Without the sweeps that an operator steers, or that something holds up.
    pub bytes_left: u64,
}

requests! {
    GroupFilled => ControlResult<()>, "control.group-filled", Foreground, [Storage];
    CatalogsErased => ControlResult<()>, "control.catalogs-erased", Foreground, [Storage], OPEN_TO_EVICTED;
    DiskErased => ControlResult<()>, "control.disk-erased", Foreground, [Storage], OPEN_TO_EVICTED;
    SpendCleanStop => ControlResult<()>, "control.spend-clean-stop", Consensus, [Storage];
    ReportRanges => ControlResult<()>, "control.report-ranges", Foreground, [Storage];
    FindHolders => ControlResult<Vec<NodeId>>, "control.find-holders", Foreground, [Storage];
    FindRanges => ControlResult<Vec<RangeDescriptor>>, "control.find-ranges", Foreground, [Storage, Key];
    PlaceRange => ControlResult<Vec<NodeId>>, "control.place-range", Foreground, [Storage];
    IsAllRewritten => ControlResult<bool>, "control.is-all-rewritten", Foreground, [Storage];
    IsAllSafe => ControlResult<bool>, "control.is-all-safe", Foreground, [Storage];
    ReportSurveys => ControlResult<()>, "control.report-surveys", Foreground, [Storage];
}
