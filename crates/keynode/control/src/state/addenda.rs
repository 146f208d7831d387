//! What became of the disks that certificates list as outstanding.

use imbl::{OrdMap, OrdSet};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{DestroyedDisk, DiskOutcome, Tenants, TheftStatement};
use keyfall_proto::view::Excuse;
use keyfall_types::{FormatVersion, NodeId, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, Destroyed, State, invalid};

/// Each of thousands of certificates may get a copy.
const MAX_STATEMENT_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WhyOutstanding {
    Evicted,
    /// A key node that was still a member.
    Unconfirmed,
    /// It stands for all that the node ran on earlier.
    FormerDisk,
    /// A key node's volume on which nothing can be overwritten. It may be a former one by now.
    CopyOnWrite,
    /// A storage node that was down and leaving, but still a member.
    Excused(Excuse),
}

pub type Outstanding = (NodeId, WhyOutstanding);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddendumFacts {
    pub disk: Outstanding,
    pub time: Timestamp,
    pub outcome: DiskOutcome,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Addenda {
    by_serial: OrdMap<u64, Vec<AddendumFacts>>,
    /// The certificates that lack a key node's word, so that its reports need no walk over all.
    unconfirmed: OrdSet<(NodeId, u64)>,
    /// The key nodes that have had a copy-on-write volume. `None` while they do, and then when they left it.
    #[serde(default, with = "keyfall_types::since_v6")]
    copy_on_write: OrdMap<NodeId, Option<Revision>>,
}

impl Addenda {
    /// The key nodes whose devices keep any key that existed at `revision`.
    pub fn unable_to_erase(&self, revision: Revision) -> impl Iterator<Item = NodeId> {
        let nodes = self.copy_on_write.iter();
        nodes.filter(move |(_, left)| left.is_none_or(|left| left >= revision)).map(|(id, _)| *id)
    }

    pub fn forget(&mut self, serial: u64, facts: &Destroyed) {
        self.by_serial.remove(&serial);
        facts.outstanding().for_each(|(node, _)| _ = self.unconfirmed.remove(&(node, serial)));
    }
}

impl Destroyed {
    /// In the certificate's order.
    pub fn outstanding(&self) -> impl Iterator<Item = Outstanding> {
        let evicted = self.evicted.iter().map(|id| (*id, WhyOutstanding::Evicted));
        let silent = self.issued.iter().flat_map(|issued| &issued.unconfirmed);
        let kept = self.issued.iter().flat_map(|issued| &issued.copy_on_write);
        let former = self.former_disks.iter().map(|id| (*id, WhyOutstanding::FormerDisk));
        evicted
            .chain(self.excused.iter().map(|(id, why)| (*id, WhyOutstanding::Excused(*why))))
            .chain(silent.map(|id| (*id, WhyOutstanding::Unconfirmed)))
            .chain(former)
            .chain(kept.map(|id| (*id, WhyOutstanding::CopyOnWrite)))
    }
}

impl State {
    pub fn addenda_of(&self, serial: u64) -> &[AddendumFacts] {
        self.addenda.by_serial.get(&serial).map_or(&[], Vec::as_slice)
    }

    /// As certificates are issued, and for the earlier ones as the format rises to 5.
    pub(super) fn await_key_nodes(&mut self, serials: impl IntoIterator<Item = u64>) {
        let has_addenda = self.view.format >= FormatVersion::V5;
        for serial in serials.into_iter().filter(|_| has_addenda) {
            let silent = self.destructions[&serial].issued.iter().flat_map(|it| &it.unconfirmed);
            self.addenda.unconfirmed.extend(silent.map(|node| (*node, serial)));
            self.note_stolen_disks(serial);
        }
    }

    /// After each of a key node's reports.
    pub(super) fn note_erased_keys(&mut self, id: NodeId) {
        self.note_kind_of_volume(id);
        for (_, serial) in
            Vec::from_iter(self.addenda.unconfirmed.range((id, 0)..=(id, u64::MAX)).copied())
        {
            let facts = &self.destructions[&serial];
            if self.nodes[&id].keys.has_erased(facts.tenant, facts.revision) {
                self.confirm_erasure(id, serial);
            }
        }
    }

    fn note_kind_of_volume(&mut self, id: NodeId) {
        match self.nodes[&id].keys.overwrites_in_place {
            Some(false) if self.format() >= FormatVersion::V6 => {
                self.addenda.copy_on_write.insert(id, None);
            }
            Some(true) => self.note_left_volume(id),
            _ => {}
        }
    }

    fn note_left_volume(&mut self, id: NodeId) {
        if self.addenda.copy_on_write.get(&id) == Some(&None) {
            self.addenda.copy_on_write.insert(id, Some(self.view.revision));
        }
    }

    /// An evicted node has erased all that its present disk had.
    pub(super) fn note_erased_disk(&mut self, id: NodeId) {
        self.note_left_volume(id);
        if self.format() >= FormatVersion::V5 {
            self.destructions.clone().keys().for_each(|serial| self.confirm_erasure(id, *serial));
        }
    }

    pub(super) fn confirm_erasure(&mut self, id: NodeId, serial: u64) {
        self.addenda.unconfirmed.remove(&(id, serial));
        let (record, revision) = (&self.nodes[&id], self.destructions[&serial].revision);
        // A node that runs on an empty directory has erased nothing.
        let may_be_another = record.former_disks.any_since(revision)
            || record.disk_replaced >= Some(revision)
            || self.view.restoration.forgot_disks_at >= Some(revision);
        let Some(disk) = self.listed_disk(serial, id, false).filter(|_| !may_be_another) else {
            return;
        };
        if self.destructions[&serial]
            .outstanding()
            .any(|it| it == (id, WhyOutstanding::CopyOnWrite))
        {
            return;
        }
        let is_known = |it: &AddendumFacts| it.disk == disk && it.outcome == DiskOutcome::Erased;
        if !self.addenda_of(serial).iter().any(is_known) {
            self.add_addendum(serial, disk, DiskOutcome::Erased);
        }
    }

    fn listed_disk(&self, serial: u64, id: NodeId, is_former: bool) -> Option<Outstanding> {
        let mut disks = self.destructions[&serial].outstanding();
        disks.find(|(node, why)| *node == id && (*why == WhyOutstanding::FormerDisk) == is_former)
    }

    /// The certificates that `word` is about, each with its entry for the disk.
    pub fn certificates_with(
        &self,
        word: &DestroyedDisk,
    ) -> ControlResult<Vec<(u64, Outstanding)>> {
        let DestroyedDisk { tenants, serial, node, is_former, statement, .. } = word;
        let is_unfit =
            statement.len() > MAX_STATEMENT_BYTES || statement.contains(char::is_control);
        if statement.trim().is_empty() || is_unfit {
            return invalid(format!(
                "a statement has 1 to {MAX_STATEMENT_BYTES} bytes, on one line"
            ));
        }
        let mut serials = match tenants {
            Tenants::All => OrdSet::<u64>::from_iter(self.destructions.keys().copied()),
            Tenants::Named(names) => {
                let ids: ControlResult<Vec<_>> =
                    names.iter().map(|it| self.tenant_named(it)).collect();
                ids?.iter().flat_map(|id| &self.tenants[id].destructions).copied().collect()
            }
        };
        serials = serials.relative_complement(self.uncertified.clone());
        let named = self.view.nodes.iter().filter(|(_, it)| it.goes_by(node));
        let named = Vec::from_iter(named.map(|(id, _)| *id));
        let listing = |is_former| {
            let disk = |serial| {
                let is_meant = |id: &&NodeId| {
                    self.view.nodes[*id].name == *node
                        || self.name_in_certificate(**id, serial) == *node
                };
                named
                    .iter()
                    .filter(is_meant)
                    .find_map(|id| self.listed_disk(serial, *id, is_former))
            };
            let chosen = serials.iter().filter(|it| serial.is_none_or(|only| only == **it));
            Vec::from_iter(chosen.filter_map(|serial| Some((*serial, disk(*serial)?))))
        };
        let found = listing(*is_former);
        if !found.is_empty() {
            return Ok(found);
        }
        Err(ControlError::NotFound(match (listing(!is_former).is_empty(), is_former) {
            (true, _) => format!(
                "no such certificate lists a disk of {node:?}; see `keyfall certificate list`"
            ),
            (false, true) => format!("no former disk of {node} is listed; leave out --former"),
            (false, false) => format!(
                "only a disk that {node} ran on earlier is listed; if you mean that, give --former"
            ),
        }))
    }

    pub(super) fn record_destroyed_disk(
        &mut self,
        actor: &str,
        word: &DestroyedDisk,
    ) -> ControlResult<()> {
        let mut listed = self.certificates_with(word)?;
        // One disk is listed twice if its node is also evicted or silent.
        for (serial, (id, _)) in listed.clone().into_iter().filter(|_| !word.is_former) {
            let same = (id, WhyOutstanding::CopyOnWrite);
            let mut disks = self.destructions[&serial].outstanding();
            listed.extend(disks.find(|it| *it == same).map(|disk| (serial, disk)));
        }
        for (serial, disk) in listed {
            let (attested_by, statement) = (actor.into(), word.statement.clone());
            let outcome = match word.is_stolen {
                true => DiskOutcome::Stolen(TheftStatement { attested_by, statement }),
                false => DiskOutcome::Destroyed { attested_by, statement },
            };
            self.add_word_once(serial, disk, outcome);
        }
        Ok(())
    }

    /// A stolen disk may turn up and be destroyed, and one that passed for destroyed may have been stolen.
    pub(super) fn add_word_once(&mut self, serial: u64, disk: Outstanding, outcome: DiskOutcome) {
        let is_theft = |it: &DiskOutcome| matches!(it, DiskOutcome::Stolen(_));
        let says_it = |known: &AddendumFacts| {
            known.disk == disk && is_theft(&known.outcome) == is_theft(&outcome)
        };
        if !self.addenda_of(serial).iter().any(says_it) {
            self.add_addendum(serial, disk, outcome);
        }
    }

    fn add_addendum(&mut self, serial: u64, disk: Outstanding, outcome: DiskOutcome) {
        let (actor, what) = match &outcome {
            DiskOutcome::Erased => (CLUSTER_ACTOR, "erased".into()),
            DiskOutcome::Destroyed { attested_by, statement } => {
                (&**attested_by, format!("destroyed: {statement}"))
            }
            DiskOutcome::Stolen(it) => (&*it.attested_by, format!("stolen: {}", it.statement)),
        };
        let detail =
            format!("certificate {serial}, a disk of {} is {what}", self.view.nodes[&disk.0].name);
        self.audit(actor, "addendum", About::Tenant(self.destructions[&serial].tenant), detail);
        let facts = AddendumFacts { disk, time: self.now, outcome };
        self.addenda.by_serial.entry(serial).or_default().push(facts);
    }
}
