//! The cluster as control last described it. Every node keeps a copy, which deltas keep current.

mod clocks;
mod code;
mod delta;
mod deputies;
mod disks;
mod origins;
mod pairing;
mod questions;
mod registry;
mod rights;
mod sources;
mod splits;
mod stolen_backups;
mod successors;
mod thefts;
mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

pub use clocks::{ClockHistory, ClockStep, Credential, LEAST_CORRECTION};
pub use code::{Code, MOST_SEATS, Seats, ShardId};
pub use delta::{ViewDelta, ViewUpdate, changes};
pub use deputies::{Deputy, Excuse};
pub use disks::{MOST_DISKS, by_node, count_nodes, disk_name, one_of_each_node};
use imbl::{OrdMap, OrdSet};
use keyfall_types::{
    Fingerprint, FormatVersion, GroupEpoch, GroupId, Incarnation, JobId, KeyVersion, NodeId,
    Revision, Start, SurveyId, TenantId, Timestamp,
};
pub use pairing::Pairing;
pub use questions::EVERY_DISK;
pub use registry::{Act, KeyEnd, KeyHistory, Resumption};
pub use rights::{Action, KeyTerms, Resource, Rights};
use serde::{Deserialize, Serialize};
pub use stolen_backups::{BackupPlace, BackupRun, StolenBackupKeys, stolen_backup_refusal};
pub use successors::Succession;
pub use thefts::{StepEnd, Stolen, Theft, TheftStep};
pub use voters::FEWEST_VOTERS;

use crate::catalog::{RangeDescriptor, Span};
use crate::settings::Settings;

/// Far more than go by, as nodes stop and start, without one that a disk stores. A control that may
/// have forgotten anything skips at least so many.
pub const UNSTORED_REVISIONS: u64 = 1 << 20;

/// Cheap to clone, and `OrdMap::diff` finds what changed without walking what did not.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterView {
    pub revision: Revision,
    pub settings: Settings,
    /// The ranges that the founding storage nodes create at their first start.
    pub first_ranges: Arc<Vec<RangeDescriptor>>,
    /// The key from which access keys' secrets are derived. Sealing keys derive from it too.
    pub credential_key: Option<Fingerprint>,
    pub nodes: OrdMap<NodeId, Node>,
    /// They never overlap. Find a chunk's with [`Self::group_of`], since its origin may have split.
    pub groups: OrdMap<GroupId, Group>,
    pub tenants: OrdMap<TenantId, Arc<Tenant>>,
    /// By access key id. Secrets are not here: the key service derives them.
    pub access_keys: OrdMap<String, AccessKey>,
    pub surveys: OrdMap<SurveyId, Arc<Survey>>,
    /// Every member reads this version, so what is new in it may be stored and sent.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub format: FormatVersion,
    /// By name, the hash of an admin's token, or `None` once it is withdrawn. Outranks key nodes' files.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub admins: OrdMap<String, Option<String>>,
    /// The sealing key, and the versions of the credential key after the first.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub cluster_keys: OrdMap<(TenantId, KeyVersion), Fingerprint>,
    /// How far each audit chain has been moved out of the cluster.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub archived_chains: OrdMap<String, crate::audit::ChainHead>,
    /// Only of the nodes of which there is something to say.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub conditions: OrdMap<NodeId, Condition>,
    #[serde(default, with = "keyfall_types::since_v3")]
    pub pairing: Pairing,
    #[serde(default, with = "keyfall_types::since_v4")]
    pub restoration: Restoration,
    /// Each node's host. Apart from `nodes`, so that a node's starts and stops do not resend it.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub pins: OrdMap<NodeId, keyfall_net::pki::Pin>,
    #[serde(default, with = "keyfall_types::since_v6")]
    pub clocks: ClockHistory,
    /// For a credential that expires, how far the least time was ahead when it was made, if at all.
    /// For lifecycle rules, the furthest that it has been ahead.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub credential_leads: OrdMap<Credential, std::time::Duration>,
    /// Where backups are, for a control that is restored from one that does not know of the others.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub backup_places: OrdMap<String, BackupPlace>,
    /// The credential key may have leaked in this version and all earlier ones. It never falls.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub leaked_credential_version: Option<KeyVersion>,
    /// The fingerprint of the bundle of CAs that `keyfall pki` last made for the nodes.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub ca_bundle: Option<String>,
    /// By the number of the incident.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub thefts: OrdMap<u64, Arc<Theft>>,
    /// The keys of forgotten backups, with their places, so that a restore keeps them.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub former_backup_keys: OrdSet<(String, Fingerprint)>,
}

/// What follows from a restore of control (rule 14).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    /// A disk that has not been heard may know of a revocation, so gateways serve nobody.
    pub awaits_disks: bool,
    /// They were never revoked, but the backup lacks their salts. A newer backup brings them back.
    pub lost_access_keys: OrdMap<String, TenantId>,
    /// The backup is from before disks stored views, so any node or credential may have been sent away since.
    /// Until a later view turns up or an operator confirms them, only the admin token with this hash works.
    pub confirmer: Option<String>,
    /// For names that the backup lacks, the hash of the last token. It counts only if a key node's file has it too.
    pub later_admins: OrdMap<String, String>,
    /// An offline backup may have these keys in vain, and data may be under another of the same number.
    /// They take no new data, so that a late disk or a restored key file can still correct them.
    pub unverified_keys: OrdSet<(TenantId, KeyVersion)>,
    /// Where each restore took the steady clock up, oldest first.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub resumptions: Vec<Resumption>,
    /// The control that has recalled a lost end of its own log, and so began an era with no restore.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub recalled_by: Option<u64>,
    /// The entry of the admin token that the restore was run with. No other works while disks are
    /// awaited, since it could give up the very disks that know of its removal.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub restorer: Option<String>,
    /// Up to this revision, any node may have left a disk of which control knows nothing. Views from
    /// before format 6 do not name former disks, so a restore from them sets this.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub forgot_disks_at: Option<Revision>,
    /// What each of `lost_access_keys` allowed, so that a rotation can give it a successor.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub lost_rights: OrdMap<String, Rights>,
    /// A disk that was given up may know that these have left. They get no key, and start only on a
    /// restored host or after an operator's word.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub unconfirmed_key_nodes: OrdSet<NodeId>,
}

impl Restoration {
    pub fn is_key_unverified(&self, tenant: TenantId, version: KeyVersion) -> bool {
        self.unverified_keys.contains(&(tenant, version))
    }

    pub fn check_restorer(&self, entry: &str) -> crate::control::ControlResult<()> {
        if self.restorer.as_ref().is_none_or(|only| only == entry) {
            return Ok(());
        }
        let advice = "Control was restored, and has yet to hear of the tokens that were removed since \
                      the backup. Start the storage nodes, or use the admin token that `keyfall backup \
                      restore` was run with.";
        Err(crate::control::ControlError::Blocked(vec![crate::operator::Blocker::new(
            "token-unverified",
            advice,
        )]))
    }

    pub fn rules_out_token(&self, name: &str, hash: &str) -> bool {
        self.later_admins.get(name).is_some_and(|last| last != hash)
    }
}

impl ClusterView {
    /// Whether the change from `old` is of a kind that somebody waits for, and so nodes acknowledge.
    pub fn has_orders_since(&self, old: &Self) -> bool {
        !self.tenants.ptr_eq(&old.tenants)
            || !self.access_keys.ptr_eq(&old.access_keys)
            || self.admins != old.admins
            || !self.thefts.ptr_eq(&old.thefts)
            || self.settings != old.settings
            || self.pairing.since != old.pairing.since
            || self.has_lasting_conditions_since(old)
            || self.format >= FormatVersion::V4
                && !self.nodes.ptr_eq(&old.nodes)
                && !self.former_key_nodes().eq(old.former_key_nodes())
    }

    pub fn is_suspended(&self, tenant: TenantId) -> bool {
        self.tenants.get(&tenant).is_some_and(|it| it.is_suspended)
    }

    /// Whether the tenant's lifecycle rules must remove nothing now.
    pub fn do_rules_rest(&self, tenant: TenantId) -> bool {
        self.tenants.get(&tenant).is_some_and(|it| it.is_suspended || it.are_rules_paused)
    }

    /// As [`Self::known_access_key`], but also `None` while its tenant is suspended.
    pub fn usable_access_key(&self, id: &str) -> Option<&AccessKey> {
        self.known_access_key(id).filter(|key| !self.is_suspended(key.tenant))
    }

    /// `None` if it is unknown or revoked, or its tenant is being deleted.
    pub fn known_access_key(&self, id: &str) -> Option<&AccessKey> {
        let is_shut_out = |key: &&AccessKey| {
            self.tenants.get(&key.tenant).is_some_and(|it| it.deletion.is_some())
        };
        self.access_keys.get(id).filter(|key| !is_shut_out(key))
    }

    /// The access keys whose secrets follow from a leaked credential key, unless that was waived.
    /// Some may have expired.
    pub fn access_keys_at_risk(&self) -> impl Iterator<Item = (&String, &AccessKey)> {
        let keys = self.leaked_credential_version.iter().flat_map(|_| &self.access_keys);
        keys.filter(|(_, key)| self.is_at_risk(key))
    }

    pub fn is_at_risk(&self, key: &AccessKey) -> bool {
        let version = key.credential_version.or(Some(KeyVersion::FIRST));
        let waived = self.tenants.get(&key.tenant).and_then(|it| it.waived_credential_version);
        version <= self.leaked_credential_version && waived < self.leaked_credential_version
    }

    pub fn is_evicted(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.membership == Membership::Evicted)
    }

    pub fn is_storage(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.kind == NodeKind::Storage)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.up)
    }

    pub fn condition(&self, node: NodeId) -> &Condition {
        static SOUND: LazyLock<Condition> = LazyLock::new(Condition::default);
        self.conditions.get(&node).unwrap_or(&SOUND)
    }

    /// Up, and able to do its work.
    pub fn is_fit(&self, node: NodeId) -> bool {
        self.is_up(node) && !self.condition(node).sick
    }

    /// Whether more groups or ranges may be put on it.
    pub fn has_space(&self, node: NodeId) -> bool {
        self.is_fit(node) && !self.condition(node).full
    }

    /// Whether key nodes refuse it: it is evicted, or an operator has ordered that.
    pub fn is_denied_keys(&self, node: NodeId) -> bool {
        self.is_evicted(node) || self.condition(node).barred
    }

    /// Whether it gets no new names, even from a range that then cannot serve.
    pub fn is_denied_names(&self, node: NodeId) -> bool {
        self.condition(node).barred && !self.condition(node).gets_names
    }

    /// Whether an operator has given it up for good, and it has not started again since.
    pub fn is_abandoned(&self, node: NodeId) -> bool {
        self.condition(node).abandoned
    }

    pub fn abandoned(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.conditions.iter().filter(|(_, condition)| condition.abandoned).map(|(id, _)| *id)
    }

    pub fn witnesses_up(&self, group: &Group) -> impl Iterator<Item = NodeId> {
        group.witnesses().filter(|node| self.is_up(*node))
    }

    /// Those with a member that is down, sick or unfilled, or knows that it lacks copies.
    pub fn degraded_groups(&self) -> impl Iterator<Item = &Group> {
        let is_whole = |id: &GroupId, node| {
            self.is_fit(node) && !self.condition(node).groups_short.contains(id)
        };
        let degraded = self.groups.iter().filter(move |(id, group)| {
            group.witnesses().filter(|node| is_whole(id, *node)).count() < group.members.len()
        });
        degraded.map(|(_, group)| group)
    }

    /// These have held every key, and can never join again.
    pub fn former_key_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.keys().copied().filter(|id| self.is_former_key_node(*id))
    }

    pub fn is_former_key_node(&self, node: NodeId) -> bool {
        self.is_evicted(node) && self.nodes[&node].kind != NodeKind::Storage
    }

    /// The key nodes that vote in control, or will once they have caught up.
    pub fn key_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        let votes =
            |node: &Node| node.kind == NodeKind::KeyVoter && node.membership != Membership::Evicted;
        self.nodes.iter().filter(move |(_, node)| votes(node)).map(|(id, _)| *id)
    }

    pub fn voter_addresses(&self) -> impl Iterator<Item = (NodeId, String)> + '_ {
        self.key_voters().map(|id| (id, self.nodes[&id].address.clone()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeKind {
    Storage,
    KeyVoter,
    /// Serves keys, but has no vote in control.
    KeyLearner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Membership {
    Member,
    /// Its groups and ranges are moving away: it is being drained or evicted.
    Leaving,
    /// Counts for nothing, and gets no keys or data.
    /// If it returns, it offers its chunks, erases its disk and joins empty.
    Evicted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub kind: NodeKind,
    /// `host:port` for calls between nodes.
    pub address: String,
    /// The failure domain.
    pub zone: String,
    pub incarnation: Incarnation,
    pub start: Start,
    pub membership: Membership,
    /// False once its lease has run out. A hint for routing, never a ground for safety.
    pub up: bool,
}

/// What sets a node apart from a sound member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// It reports work that it cannot do, or has limped for long.
    pub sick: bool,
    pub full: bool,
    /// Its sweep will end well after the others', so they take what they can of its work.
    pub behind: bool,
    /// An operator has ordered its eviction. It gets no key while its data is rebuilt.
    pub barred: bool,
    /// Groups of which it lacks copies.
    pub groups_short: BTreeSet<GroupId>,
    /// Unused. Only the replay of a log of format 4 or earlier sets it.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub ahead: bool,
    /// An operator has given it up for good, so nobody waits for it and its Raft replicas never vote
    /// again. A storage node that returns after all loses this mark, and gets a new incarnation.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub abandoned: bool,
    /// An operator has ordered a drain, which a restore must not take for a silence.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub draining: bool,
    /// It is barred, but an operator lets it have new names where a range cannot serve without it.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub gets_names: bool,
    /// It is evicted and has erased its copies and its catalogs, so it is refused its sealing key.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub has_erased_all: bool,
    /// Groups that moved away while it was down, each with the node that took its place. It keeps
    /// their copies, so that it needs only the differences when they move back.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub groups_due_back: BTreeMap<GroupId, NodeId>,
    /// It has started with an empty or old folder, and has not served since.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub folder_wait: Option<FolderWait>,
    /// It works far worse than the others, so they take its leaderships, reads and new copies.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub limp: Option<crate::limping::Limp>,
    /// A grade that only nodes of release 0.3.0 give or read.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub restlessness: u8,
    /// This disk is kept for the catalog, so it gets no groups and gives up those that it has.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub catalog_only: bool,
    /// It is evicted, and has confirmed that the disk that it left with has no copies.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub has_erased_copies: bool,
    /// It is evicted, and that only ended a drain.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub was_drained: bool,
    /// When it last left a disk or a volume that has not come back. Certificates list those.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub left_disk_at: Option<Revision>,
    /// It is leaving, and its latest start has shown that its disk has no copies.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub has_emptied_disk: bool,
    /// The disk whose mount seems to be missing, and how deep its segments lay. Only format 6 lets
    /// such a node start.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub unmounted: Option<(Incarnation, u32)>,
    /// Where it last ran, or where an operator has let it start.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub place: Option<crate::lease::Place>,
    /// A key was destroyed without this disk's walk, and it has yet to show its erasure and to refill.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub missed_destruction: bool,
    /// An operator has sent it away, so only an operator makes it a member again.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub stays_out: bool,
    /// It has had its root key wrapped, and has not been told to leave the KMS since.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub needs_kms: bool,
    /// When this storage node was last evicted, until it has erased its disk.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub unerased_since: Option<Revision>,
    /// This storage node's join tokens were withdrawn before control had heard of it.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub is_withdrawn: bool,
}

impl Condition {
    /// Whether it seems to run on a bare mount point. Every write needs a copy on a disk that does not.
    pub fn is_unmounted(&self) -> bool {
        self.unmounted.is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FolderWait {
    Waiting,
    /// An operator has told this start to go on without the folder, whatever only that holds.
    GivenUp,
}

/// The nodes that hold the copies of some chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub epoch: GroupEpoch,
    pub members: Seats,
    /// While set, the group takes no writes (rule 10).
    pub moving: Option<Move>,
    /// At most one for each seat.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub deputies: Vec<Deputy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMember {
    pub node: NodeId,
    /// False from a new incarnation until it is refilled: no witness, and no part of a majority.
    pub filled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
}

impl GroupMember {
    const NOBODY: Self = Self { node: NodeId(0), filled: false };
}

impl Group {
    /// A new group, which takes writes.
    pub fn new(members: impl Into<Seats>) -> Self {
        Self { epoch: GroupEpoch(1), members: members.into(), moving: None, deputies: Vec::new() }
    }

    pub fn code(&self) -> Code {
        self.members.code()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().map(|member| member.node)
    }

    /// The members that count toward a majority.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.iter().filter(|member| member.filled).map(|member| member.node)
    }

    /// Whether its witnesses have no copy of any chunk, or too few shards.
    pub fn has_too_few_witnesses(&self) -> bool {
        self.witnesses().count() < self.code().needed()
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.nodes().any(|member| member == node)
    }

    /// Whether `node` should keep this group's copies: a member, or the target of a move.
    pub fn is_kept_on(&self, node: NodeId) -> bool {
        self.has_member(node) || self.moving.is_some_and(|step| step.to == node)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyState {
    Active,
    Retired,
    Revoked,
    Destroyed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    /// Always the highest version.
    pub active: KeyVersion,
    /// Every version that is not destroyed, the active one included.
    pub live_keys: BTreeMap<KeyVersion, LiveKey>,
    /// Present while any version is revoked.
    pub job: Option<Job>,
    pub steering: Steering,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub quota: crate::quota::Quota,
    /// At the last count. Gateways then take no new data.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub is_at_quota: bool,
    /// Of the newest job that has a list, open or ended. A routine job or a prune may be later.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub exposure: Option<crate::exposure::Exposure>,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub deletion: Option<Deletion>,
    /// The id of the order behind `deletion`, which tells it from one that was cancelled.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub deletion_order: Option<u64>,
    /// At the last count. Gateways then complete no upload either.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub is_at_object_quota: bool,
    /// Of its revoked versions and its latest ones, for the certificates of a restored control.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub history: BTreeMap<KeyVersion, KeyHistory>,
    /// It is deleted, and a later tenant has taken its name.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub is_name_taken: bool,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub written_off: Vec<crate::write_off::WrittenOff>,
    /// The cluster has backups, and none has the active version yet. So no sweep moves data under it.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub awaits_backup: bool,
    /// The leaked version when an admin last accepted the risk to its access keys. A later leak ends that.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub waived_credential_version: Option<KeyVersion>,
    /// A standing order: routine jobs keep every version younger than this.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub rekey_after: Option<std::time::Duration>,
    /// Its clients are refused, and its lifecycle rules rest. Jobs go on.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub is_suspended: bool,
    /// No new retention may be longer.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub max_retention: Option<std::time::Duration>,
    /// By the id of the access key that is replaced. It outlasts that key until the next rotation.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub successions: BTreeMap<String, Succession>,
    /// Its lifecycle rules rest, also while its clients are served.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub are_rules_paused: bool,
}

/// How far a tenant's deletion is. Its entry stays for good, so that an old disk still learns of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Deletion {
    /// It has no usable access key, and its objects and buckets are being deleted.
    Emptying,
    /// It has no bucket, so every copy is garbage. All its keys are revoked, and `active` names none.
    Emptied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveKey {
    pub fingerprint: Fingerprint,
    pub revoked: bool,
}

impl Tenant {
    /// The operator's steering, and the pause for a backup.
    pub fn pace(&self) -> Steering {
        Steering { paused: self.steering.paused || self.is_held_for_backup(), ..self.steering }
    }

    pub fn is_held_for_backup(&self) -> bool {
        self.awaits_backup && self.job.is_some() && !self.is_emptied()
    }

    pub fn is_emptied(&self) -> bool {
        self.deletion == Some(Deletion::Emptied)
    }

    /// What a deleted tenant is called once another has taken its name.
    pub fn name_once_taken(&self, id: TenantId) -> String {
        crate::operator::Names::once_taken(&self.name, id)
    }

    /// For reports, in which 0 stands for none.
    pub fn shown_active(&self) -> KeyVersion {
        if self.is_emptied() { KeyVersion(0) } else { self.active }
    }

    /// `None` for a version that is newer than this view.
    pub fn key_state(&self, version: KeyVersion) -> Option<KeyState> {
        (version <= self.active).then(|| match self.live_keys.get(&version) {
            None => KeyState::Destroyed,
            Some(key) if key.revoked => KeyState::Revoked,
            Some(_) if version == self.active => KeyState::Active,
            Some(_) => KeyState::Retired,
        })
    }

    /// Whether stores refuse records under `version` (rule 1).
    pub fn is_fenced(&self, version: KeyVersion) -> bool {
        self.key_state(version) >= Some(KeyState::Revoked)
    }

    pub fn revoked_versions(&self) -> impl Iterator<Item = KeyVersion> + '_ {
        self.live_keys.iter().filter(|(_, key)| key.revoked).map(|(version, _)| *version)
    }

    /// The job that revoked this version, if the view still says so.
    pub fn job_of(&self, version: KeyVersion) -> Option<JobId> {
        let open = self.job.filter(|_| self.key_state(version) == Some(KeyState::Revoked));
        self.history.get(&version).and_then(|it| it.job).or(open.map(|it| it.id))
    }

    /// The open job, or else the last that has ended.
    pub fn newest_job(&self) -> Option<JobId> {
        let ended = self.history.values().filter(|it| it.revoked.is_some()).filter_map(|it| it.job);
        let listed = self.exposure.as_ref().map(|it| it.job);
        self.job.map(|it| it.id).or(ended.chain(listed).max())
    }

    pub fn has_routine_job(&self) -> bool {
        self.job.is_some_and(|job| job.is_routine)
    }
}

/// The sweep of a tenant's revoked versions. A further revocation joins the open job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub deadline: Timestamp,
    /// The id of the order that began it. The jobs of one order take their turns as one.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub order: Option<u64>,
    /// The time that its order gave it, which makes it urgent.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub time_allowed: Option<std::time::Duration>,
    /// No version that it covers has leaked, so it lists no exposure and yields to other jobs.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub is_routine: bool,
}

impl Job {
    pub fn new(id: JobId, deadline: Timestamp) -> Self {
        Self { id, deadline, order: None, time_allowed: None, is_routine: false }
    }

    /// Only an urgent job has one.
    pub fn own_deadline(&self) -> Option<Timestamp> {
        self.time_allowed.map(|_| self.deadline)
    }

    /// Jobs that name no order were begun together if they have one deadline.
    pub fn order_number(&self) -> u64 {
        self.order.unwrap_or(self.deadline.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steering {
    pub paused: bool,
    /// For each node.
    pub limit_bytes_per_s: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    pub tenant: TenantId,
    pub rights: Rights,
    /// Random, and goes into the secret. So whoever once copied the credential key cannot work out
    /// the secrets of later access keys, whose ids are in every request.
    pub salt: [u8; 16],
    /// The version of the credential key that the secret derives from, unless it is the first.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub credential_version: Option<KeyVersion>,
}

/// Asks the ranges over `span` to confirm that every chunk they refer to has enough good copies:
/// the right digest, an unrevoked key, on witnesses. Serves destruction (rule 4) and eviction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub span: Span,
    /// Only chunks in these groups, which may have split since, or all.
    pub groups: Option<BTreeSet<GroupId>>,
    /// In a group of copies. Unless it is 0, a coded chunk needs the `safe` of its code.
    pub copies_needed: u8,
    /// Whether a copy under a revoked key counts. It does for an eviction during a job.
    pub accepts_revoked: bool,
    /// The dead disks that the job does without. Their deputies are asked in their place.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub excused: BTreeMap<NodeId, Excuse>,
}
