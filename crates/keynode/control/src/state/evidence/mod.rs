//! The facts of each destruction, from which its certificate is worded whenever someone asks for it.
//!
//! A destruction's facts are kept first. Its certificate is issued once the key nodes have erased the
//! keys, and never changes after that. Later news of its disks goes into addenda.

mod addenda;
mod limits;
mod lists;
mod statements;

use std::mem::take;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use keyfall_proto::audit::ChainHead;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{
    DiskId, FormatVersion, JobId, KeyVersion, NodeId, Revision, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

pub(super) use self::addenda::Addenda;
pub use self::addenda::{Outstanding, WhyOutstanding};
pub use self::limits::SummedDisks;
use super::audit::About;
use super::context::Context;
use super::stored::Stored;
use super::{CLUSTER_ACTOR, Clock, DiskReport, Excuses, Keys, Members, Proof, incidents};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Evidence {
    /// By certificate serial.
    destructions: OrdMap<u64, Arc<Destroyed>>,
    /// Oldest first. A tenant with no destruction has no entry.
    serials: OrdMap<TenantId, Vec<u64>>,
    last_serial: u64,
    /// Destructions that wait for the key nodes to confirm their erasure.
    uncertified: OrdSet<u64>,
    /// The furthest head of each audit chain that any certificate names.
    certified_heads: OrdMap<String, ChainHead>,
    /// The audit's heads in certificates, by the first serial that they were issued with.
    issued_heads: OrdMap<u64, Arc<Vec<ChainHead>>>,
    addenda: Addenda,
}

impl Evidence {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            destructions: take(&mut stored.destructions),
            serials: take(&mut stored.tenants.serials),
            last_serial: take(&mut stored.last_serial),
            uncertified: take(&mut stored.uncertified),
            certified_heads: take(&mut stored.certified_heads),
            issued_heads: take(&mut stored.issued_heads),
            addenda: take(&mut stored.addenda),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self {
            destructions,
            serials,
            last_serial,
            uncertified,
            certified_heads,
            issued_heads,
            addenda,
        } = self;
        stored.destructions = destructions;
        stored.tenants.serials = serials;
        stored.last_serial = last_serial;
        stored.uncertified = uncertified;
        stored.certified_heads = certified_heads;
        stored.issued_heads = issued_heads;
        stored.addenda = addenda;
    }

    pub fn destructions(&self) -> &OrdMap<u64, Arc<Destroyed>> {
        &self.destructions
    }

    pub(super) fn last_serial(&self) -> u64 {
        self.last_serial
    }

    pub fn uncertified(&self) -> &OrdSet<u64> {
        &self.uncertified
    }

    pub fn certified_heads(&self) -> &OrdMap<String, ChainHead> {
        &self.certified_heads
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destroyed {
    pub tenant: TenantId,
    pub job: JobId,
    pub versions: Vec<KeyVersion>,
    pub active: KeyVersion,
    pub started_at: Timestamp,
    pub fenced_at: Option<Timestamp>,
    pub proof: Proof,
    pub destroyed_at: Timestamp,
    pub revision: Revision,
    pub reports: Vec<(DiskId, DiskReport)>,
    /// The nodes that were evicted since the oldest of the versions was made, and are not known to
    /// be clean.
    pub evicted: Vec<NodeId>,
    /// The nodes that came back with an empty disk in that time, where format 1 or a restore noted
    /// it.
    pub disks_replaced: Vec<NodeId>,
    pub issued: Option<Issued>,
    /// The places of the backups that held one of the versions.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub backups: Vec<String>,
    /// The nodes that had another disk in that time, which has not come back to be cleaned.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub former_disks: Vec<NodeId>,
    /// The job was steered, shared the nodes, or had a node interrupted. Its time then says nothing
    /// of their speed.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub held_back: bool,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub written_off: Vec<keyfall_proto::write_off::WrittenOff>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub list: Option<Arc<keyfall_proto::exposure::ExposureList>>,
    #[serde(default, with = "keyfall_types::since_v5")]
    pub swept_at: Option<Timestamp>,
    /// Present if each of `reports` is the sum of a node's disks.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub summed: Option<SummedDisks>,
    /// The members whose walks the proof did without.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub excused: Excuses,
    /// The incident and the place of each stolen backup that may have had one of the versions.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub stolen_backups: Vec<(u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub time: Timestamp,
    pub erased_on: Vec<NodeId>,
    pub unconfirmed: Vec<NodeId>,
    /// The heads of the audit's chains, which format 1 stores with each certificate.
    heads: Arc<Vec<ChainHead>>,
    /// From format 2, the key under which `issued_heads` has the heads.
    #[serde(default, with = "keyfall_types::since_v2")]
    shared_heads: Option<u64>,
    /// Whether storage nodes had begun to seal names, which changes what the certificate says of them.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub with_sealing: bool,
    /// Whether the certificate also says that older files show names, and what its counts leave
    /// out. Flags like this keep an issued certificate's words the same.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub excepts_older_files: bool,
    /// Whether it says that a key node's folder may have been swapped before anything showed that.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub excepts_older_key_folders: bool,
    /// Whether it says that a key node cannot tell its volume from a clone.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub excepts_clones: bool,
    /// The key nodes that have had the keys on a copy-on-write volume.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub copy_on_write: Vec<NodeId>,
    /// Whether it says that a restore may have lost sight of some former disks.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub excepts_forgotten_disks: bool,
    /// Whether `copy_on_write` stands for any file system that is not known to overwrite in place.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub doubts_other_file_systems: bool,
    /// The storage disks that a thief had, and that are listed for no other reason.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub stolen: Vec<NodeId>,
}

impl Destroyed {
    pub fn sums_all_nodes(&self) -> bool {
        self.summed.as_ref().is_some_and(|it| it.is_of_all_nodes)
    }

    fn oldest_key_made(&self, keys: &Keys) -> Revision {
        let oldest = keys.tenants()[&self.tenant].versions.get(&self.versions[0]);
        oldest.map(|it| it.made_no_earlier()).unwrap_or_default()
    }
}

/// What the certificates share that one command issues.
#[derive(Clone)]
struct Batch {
    heads: Arc<Vec<ChainHead>>,
    shared_heads: Option<u64>,
    excepts_older_key_folders: bool,
}

impl Evidence {
    pub fn last_destruction(&self, id: TenantId) -> Option<&Destroyed> {
        Some(&self.destructions[self.serials_of(id).last()?])
    }

    /// Whether every key node that is up has erased the keys.
    pub fn is_erased_where_up(
        &self,
        view: &ClusterView,
        members: &Members,
        facts: &Destroyed,
    ) -> bool {
        let mut up = view.key_nodes().filter(|(_, node)| node.up).peekable();
        up.peek().is_some()
            && up.all(|(id, _)| members[&id].keys.has_erased(facts.tenant, facts.revision))
    }

    pub fn heads_of<'a>(&'a self, issued: &'a Issued) -> &'a [ChainHead] {
        issued.shared_heads.map_or(&issued.heads, |key| &self.issued_heads[&key])
    }

    /// Notes which key nodes have erased the keys. One may have been evicted or have lost its disk
    /// since the destruction, before it could erase them.
    fn issue(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        members: &Members,
        keys: &Keys,
        serial: u64,
        batch: Batch,
    ) {
        let Batch { heads, shared_heads, excepts_older_key_folders } = batch;
        let facts = Arc::make_mut(&mut self.destructions[&serial]);
        let (mut erased_on, mut unconfirmed) = (Vec::new(), Vec::new());
        let is_key_node = |id: &NodeId| view.nodes[id].kind != NodeKind::Storage;
        for (id, record) in members.iter().filter(|(id, _)| is_key_node(id)) {
            let left_at = members.evicted_unerased_at(view, *id);
            let had_left = left_at.is_some_and(|since| since < facts.revision);
            if had_left || facts.evicted.contains(id) {
                continue;
            }
            let has_erased =
                record.keys.has_erased(facts.tenant, facts.revision) && !view.is_with_thief(*id);
            if has_erased { &mut erased_on } else { &mut unconfirmed }.push(*id);
            if record.disk_replaced >= Some(facts.revision) && !facts.disks_replaced.contains(id) {
                facts.disks_replaced.push(*id);
            }
            if record.former_disks.any_since(facts.revision) && !facts.former_disks.contains(id) {
                facts.former_disks.push(*id);
            }
        }
        if view.format >= FormatVersion::V5 {
            // A disk that control lost sight of in a restore is as outstanding as any other.
            facts.former_disks.append(&mut facts.disks_replaced);
            facts.former_disks.sort_unstable();
            facts.former_disks.dedup();
            // A survey that began before the upgrade left no time, and its end is the next one known.
            facts.swept_at.get_or_insert(facts.proof.verified_at);
        }
        let made = facts.oldest_key_made(keys);
        let mut copy_on_write = Vec::from_iter(self.addenda.unable_to_erase(made));
        copy_on_write.retain(|id| members[id].unerased_since.is_none_or(|left| left >= made));
        erased_on.retain(|id| !copy_on_write.contains(id));
        let stolen = members.keys().copied().filter(|id| {
            incidents::is_word_void(view, *id)
                && view.is_storage(*id)
                && !(facts.evicted.contains(id) || facts.excused.contains_key(id))
                && members.evicted_unerased_at(view, *id).is_none_or(|left| left >= made)
        });
        let stolen = stolen.collect();
        let with_sealing = view.format >= FormatVersion::V3;
        facts.issued = Some(Issued {
            time: clock.now(),
            erased_on,
            unconfirmed,
            copy_on_write,
            stolen,
            excepts_forgotten_disks: view.restoration.forgot_disks_at >= Some(made),
            heads,
            shared_heads,
            with_sealing,
            excepts_older_files: view.format >= FormatVersion::V4,
            excepts_older_key_folders,
            excepts_clones: view.format >= FormatVersion::V5,
            doubts_other_file_systems: view.format >= FormatVersion::V7,
        });
    }

    /// The serials of the tenant's certificates, oldest first. Some may not be issued yet.
    pub fn serials_of(&self, id: TenantId) -> &[u64] {
        self.serials.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Whether every destruction of the tenant's keys has its certificate.
    pub fn has_certified_all(&self, id: TenantId) -> bool {
        self.serials_of(id).iter().all(|serial| !self.uncertified.contains(serial))
    }

    /// Keeps the facts of a destruction, and returns the serial that its certificate will have.
    pub(super) fn keep(&mut self, cx: &mut Context, keys: &Keys, facts: Destroyed) -> u64 {
        let serial = self.add_uncertified(Arc::new(facts));
        self.make_room_for(cx, keys, serial);
        serial
    }

    fn add_uncertified(&mut self, facts: Arc<Destroyed>) -> u64 {
        self.last_serial += 1;
        self.serials.entry(facts.tenant).or_default().push(self.last_serial);
        self.destructions.insert(self.last_serial, facts);
        self.uncertified.insert(self.last_serial);
        self.last_serial
    }

    /// Goes on with serials above `floor`, since a lost control may have used the lower ones. It may also
    /// have issued the waiting certificates in other words, so those get new serials.
    pub(super) fn skip_serials_to(&mut self, cx: &mut Context, floor: u64) {
        self.last_serial = floor.max(self.last_serial);
        if cx.view.format < FormatVersion::V6 {
            return;
        }
        for old in std::mem::take(&mut self.uncertified) {
            let facts = self.destructions.remove(&old).expect("an unissued certificate has facts");
            let tenant = facts.tenant;
            self.serials[&tenant].retain(|serial| *serial != old);
            let new = self.add_uncertified(facts);
            let detail = format!("certificate {new} takes the place of certificate {old}");
            cx.audit(CLUSTER_ACTOR, "renumber-certificate", About::Tenant(tenant), detail);
        }
    }

    /// Issues those of `serials` that still wait, with these heads of the audit's chains, and returns them.
    pub(super) fn issue_all(
        &mut self,
        cx: &mut Context,
        members: &Members,
        keys: &Keys,
        serials: &[u64],
        heads: Vec<ChainHead>,
        may_have_run_old_formats: bool,
    ) -> Vec<u64> {
        for head in &heads {
            if self.certified_heads.get(&head.chain).is_none_or(|old| old.entries < head.entries) {
                self.certified_heads.insert(head.chain.clone(), head.clone());
            }
        }
        let mut serials = serials.to_vec();
        serials.retain(|serial| self.uncertified.remove(serial).is_some());
        let mut heads = Arc::new(heads);
        let shared = serials.first().copied().filter(|_| cx.view.format >= FormatVersion::V2);
        if let Some(first) = shared {
            let issued = self.destructions.values().filter_map(|facts| facts.issued.as_ref());
            let in_use: OrdSet<u64> = issued.filter_map(|issued| issued.shared_heads).collect();
            let kept =
                self.issued_heads.clone().into_iter().filter(|(key, _)| in_use.contains(key));
            self.issued_heads = kept.chain([(first, std::mem::take(&mut heads))]).collect();
        }
        let excepts_older_key_folders =
            cx.view.format >= FormatVersion::V5 && may_have_run_old_formats;
        let batch = Batch { heads, shared_heads: shared, excepts_older_key_folders };
        for serial in &serials {
            self.issue(cx.view, cx.clock, members, keys, *serial, batch.clone());
        }
        self.await_key_nodes(cx, serials.iter().copied());
        serials.iter().for_each(|serial| self.repeat_statements(cx, members, keys, *serial));
        serials
    }

    /// For tests that need more certificates than they can make.
    #[cfg(feature = "inspect")]
    pub fn destructions_mut(&mut self) -> &mut OrdMap<u64, Arc<Destroyed>> {
        &mut self.destructions
    }
}
