//! What became of the disks that certificates list as outstanding.

use imbl::{OrdMap, OrdSet};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{DestroyedDisk, DiskOutcome, Tenants, TheftStatement};
use keyfall_proto::view::{ClusterView, Excuse};
use keyfall_types::{FormatVersion, NodeId, Revision, Timestamp};
use serde::{Deserialize, Serialize};

use super::statements::{Statements, disks_named};
use super::{Destroyed, Evidence};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Keys, Members, incidents, invalid};

/// A statement must be short, since each of thousands of certificates may get a copy.
const MAX_STATEMENT_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WhyOutstanding {
    Evicted,
    /// A key node that was still a member, and had not confirmed its erasure.
    Unconfirmed,
    /// Any disk that the node ran on earlier. One entry stands for them all.
    FormerDisk,
    /// A key node's volume that cannot overwrite a file in place. The node may have left it since.
    CopyOnWrite,
    /// A storage node that was down and leaving, but still a member.
    Excused(Excuse),
    /// A storage node that was reported as stolen, and was still a member.
    #[serde(with = "keyfall_types::only_v8")]
    Stolen(()),
}

pub type Outstanding = (NodeId, WhyOutstanding);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddendumFacts {
    pub disk: Outstanding,
    pub time: Timestamp,
    pub outcome: DiskOutcome,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct Addenda {
    by_serial: OrdMap<u64, Vec<AddendumFacts>>,
    /// Each key node with the certificates whose erasure it has not confirmed, so that its reports
    /// need no walk over all certificates.
    unconfirmed: OrdSet<(NodeId, u64)>,
    /// The key nodes that have had a copy-on-write volume, each with the revision at which it left
    /// that volume. `None` means that it still has it.
    #[serde(default, with = "keyfall_types::since_v6")]
    copy_on_write: OrdMap<NodeId, Option<Revision>>,
    #[serde(default, with = "keyfall_types::since_v8")]
    pub(super) statements: Statements,
}

pub(super) fn is_theft(outcome: &DiskOutcome) -> bool {
    matches!(outcome, DiskOutcome::Stolen(_))
}

/// What an incident says of this disk, if a thief has its node.
pub(super) fn word_of_incident(view: &ClusterView, id: NodeId) -> Option<DiskOutcome> {
    let (number, theft) = incidents::thefts_of_node(view, id).next()?;
    let (attested_by, statement) = (theft.opened().actor.clone(), format!("incident {number}"));
    Some(DiskOutcome::Stolen(TheftStatement { attested_by, statement }))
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
    /// The disks that may still have the keys or copies under them, in the order in which the
    /// certificate lists them.
    pub fn outstanding(&self) -> impl Iterator<Item = Outstanding> {
        let evicted = self.evicted.iter().map(|id| (*id, WhyOutstanding::Evicted));
        let silent = self.issued.iter().flat_map(|issued| &issued.unconfirmed);
        let kept = self.issued.iter().flat_map(|issued| &issued.copy_on_write);
        let stolen = self.issued.iter().flat_map(|issued| &issued.stolen);
        let former = self.former_disks.iter().map(|id| (*id, WhyOutstanding::FormerDisk));
        evicted
            .chain(self.excused.iter().map(|(id, why)| (*id, WhyOutstanding::Excused(*why))))
            .chain(stolen.map(|id| (*id, WhyOutstanding::Stolen(()))))
            .chain(silent.map(|id| (*id, WhyOutstanding::Unconfirmed)))
            .chain(former)
            .chain(kept.map(|id| (*id, WhyOutstanding::CopyOnWrite)))
    }
}

impl Evidence {
    pub fn addenda_of(&self, serial: u64) -> &[AddendumFacts] {
        self.addenda.by_serial.get(&serial).map_or(&[], Vec::as_slice)
    }

    /// Notes which key nodes these certificates still wait for, and which of their disks are
    /// stolen. Control calls this as it issues them, and for all earlier ones as the format rises
    /// to 5.
    pub(in crate::state) fn await_key_nodes(
        &mut self,
        cx: &mut Context,
        serials: impl IntoIterator<Item = u64>,
    ) {
        let has_addenda = cx.view.format >= FormatVersion::V5;
        for serial in serials.into_iter().filter(|_| has_addenda) {
            let silent = self.destructions[&serial].issued.iter().flat_map(|it| &it.unconfirmed);
            self.addenda.unconfirmed.extend(silent.map(|node| (*node, serial)));
            self.note_stolen_disks(cx, serial);
        }
    }

    /// Gives an addendum to each certificate whose keys the node has now erased. Call this after
    /// each of its reports.
    pub(in crate::state) fn note_erased_keys(
        &mut self,
        cx: &mut Context,
        members: &Members,
        id: NodeId,
    ) {
        self.note_kind_of_volume(cx.view, members, id);
        for (_, serial) in
            Vec::from_iter(self.addenda.unconfirmed.range((id, 0)..=(id, u64::MAX)).copied())
        {
            let facts = &self.destructions[&serial];
            if members[&id].keys.has_erased(facts.tenant, facts.revision) {
                self.confirm_erasure(cx, members, id, serial);
            }
        }
    }

    fn note_kind_of_volume(&mut self, view: &ClusterView, members: &Members, id: NodeId) {
        match members[&id].keys.overwrites_in_place {
            Some(false) if view.format >= FormatVersion::V6 => {
                self.addenda.copy_on_write.insert(id, None);
            }
            Some(true) => self.note_left_volume(view, id),
            _ => {}
        }
    }

    fn note_left_volume(&mut self, view: &ClusterView, id: NodeId) {
        if self.addenda.copy_on_write.get(&id) == Some(&None) {
            self.addenda.copy_on_write.insert(id, Some(view.revision));
        }
    }

    /// An evicted node has erased its present disk, so the certificates that list that disk get an
    /// addendum.
    pub(in crate::state) fn note_erased_disk(
        &mut self,
        cx: &mut Context,
        members: &Members,
        id: NodeId,
    ) {
        self.note_left_volume(cx.view, id);
        if cx.view.format >= FormatVersion::V5 {
            self.destructions
                .clone()
                .keys()
                .for_each(|serial| self.confirm_erasure(cx, members, id, *serial));
        }
    }

    fn confirm_erasure(&mut self, cx: &mut Context, members: &Members, id: NodeId, serial: u64) {
        self.addenda.unconfirmed.remove(&(id, serial));
        if incidents::is_word_void(cx.view, id) {
            return;
        }
        let revision = self.destructions[&serial].revision;
        // A node that runs on an empty directory has erased nothing.
        let may_be_another = members.may_have_changed_disk_since(cx.view, id, revision);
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
            self.add_addendum(cx, serial, disk, DiskOutcome::Erased);
        }
    }

    fn listed_disk(&self, serial: u64, id: NodeId, is_former: bool) -> Option<Outstanding> {
        let mut disks = self.destructions[&serial].outstanding();
        disks.find(|(node, why)| *node == id && (*why == WhyOutstanding::FormerDisk) == is_former)
    }

    /// The certificates that `word` is about, each with its entry for the disk.
    pub(in crate::state) fn certificates_with(
        &self,
        view: &ClusterView,
        members: &Members,
        keys: &Keys,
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
                    names.iter().map(|it| keys.tenant_named(view, it)).collect();
                ids?.iter().flat_map(|id| self.serials_of(*id)).copied().collect()
            }
        };
        serials = serials.relative_complement(self.uncertified.clone());
        let named = view.nodes.iter().filter(|(_, it)| it.goes_by(node));
        let named = Vec::from_iter(named.map(|(id, _)| *id));
        let listing = |is_former| {
            let disk = |serial| {
                let is_meant = |id: &&NodeId| {
                    view.nodes[*id].name == *node
                        || members.name_in_certificate(view, **id, serial) == *node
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
        // If only the other kind of disk is listed, the operator has more likely mistaken it.
        let is_early =
            || !disks_named(view, members, word).is_empty() && listing(!is_former).is_empty();
        if !found.is_empty() || is_early() {
            return Ok(found);
        }
        let which = match (serial, tenants) {
            (Some(_), _) => " with that number",
            (None, Tenants::Named(_)) => " of those tenants",
            (None, Tenants::All) => "",
        };
        let has_disks = view.nodes.values().any(|it| it.node_name() == node && it.name != *node);
        Err(ControlError::NotFound(match (listing(!is_former).is_empty(), is_former) {
            (true, _) if has_disks => format!(
                "{node} has several disks, and no certificate{which} lists its disk 0; name a disk \
                 as the certificate does, such as {node}/1"
            ),
            (true, _) => format!(
                "no certificate{which} lists a disk of {node:?}; if a later job's does, run this \
                 again then"
            ),
            (false, true) => format!("no former disk of {node} is listed; leave out --former"),
            (false, false) => format!(
                "only a disk that {node} ran on earlier is listed; if you mean that, give --former"
            ),
        }))
    }

    pub(in crate::state) fn record_destroyed_disk(
        &mut self,
        cx: &mut Context,
        members: &Members,
        keys: &Keys,
        actor: &str,
        word: &DestroyedDisk,
    ) -> ControlResult<()> {
        let mut listed = self.certificates_with(cx.view, members, keys, word)?;
        // One disk is listed twice if its node is also evicted or silent.
        for (serial, (id, _)) in listed.clone().into_iter().filter(|_| !word.is_former) {
            let same = (id, WhyOutstanding::CopyOnWrite);
            let mut disks = self.destructions[&serial].outstanding();
            listed.extend(disks.find(|it| *it == same).map(|disk| (serial, disk)));
        }
        let (attested_by, statement) = (actor.into(), word.statement.clone());
        let (outcome, action) = match word.is_stolen {
            true => (DiskOutcome::Stolen(TheftStatement { attested_by, statement }), "disk-stolen"),
            false => (DiskOutcome::Destroyed { attested_by, statement }, "disk-destroyed"),
        };
        if cx.view.format >= FormatVersion::V8 {
            let which = if word.is_former { ", former disks" } else { "" };
            cx.audit(
                actor,
                action,
                About::Cluster,
                format!("{}{which}: {}", word.node, word.statement),
            );
        }
        self.keep_statement(cx.view, members, keys, word, &listed, &outcome);
        for (serial, disk) in listed {
            self.add_word_once(cx, serial, disk, outcome.clone());
        }
        Ok(())
    }

    /// Adds at most one addendum of theft and one of any other kind for each disk. A stolen disk
    /// may turn up and be destroyed, and one that passed for destroyed may have been stolen.
    pub(super) fn add_word_once(
        &mut self,
        cx: &mut Context,
        serial: u64,
        disk: Outstanding,
        outcome: DiskOutcome,
    ) {
        let says_it = |known: &AddendumFacts| {
            known.disk == disk && is_theft(&known.outcome) == is_theft(&outcome)
        };
        if !self.addenda_of(serial).iter().any(says_it) {
            self.add_addendum(cx, serial, disk, outcome);
        }
    }

    fn add_addendum(
        &mut self,
        cx: &mut Context,
        serial: u64,
        disk: Outstanding,
        outcome: DiskOutcome,
    ) {
        let (actor, what) = match &outcome {
            DiskOutcome::Erased => (CLUSTER_ACTOR, "erased".into()),
            DiskOutcome::Destroyed { attested_by, statement } => {
                (&**attested_by, format!("destroyed: {statement}"))
            }
            DiskOutcome::Stolen(it) => (&*it.attested_by, format!("stolen: {}", it.statement)),
        };
        let detail =
            format!("certificate {serial}, a disk of {} is {what}", cx.view.nodes[&disk.0].name);
        cx.audit(actor, "addendum", About::Tenant(self.destructions[&serial].tenant), detail);
        let facts = AddendumFacts { disk, time: cx.clock.now(), outcome };
        self.addenda.by_serial.entry(serial).or_default().push(facts);
    }

    /// Gives an issued certificate an addendum for each stolen disk that it lists as outstanding.
    fn note_stolen_disks(&mut self, cx: &mut Context, serial: u64) {
        for disk @ (id, why) in Vec::from_iter(self.destructions[&serial].outstanding()) {
            let word = word_of_incident(cx.view, id);
            if let Some(word) = word.filter(|_| why != WhyOutstanding::FormerDisk) {
                self.add_word_once(cx, serial, disk, word);
            }
        }
    }

    /// Whether a certificate that is not issued yet will say that its proof did without this disk.
    pub(in crate::state) fn will_name_excused(&self, id: NodeId) -> bool {
        self.uncertified.iter().any(|serial| self.destructions[serial].excused.contains_key(&id))
    }

    /// An excused or readmitted disk has returned, and has no copies under the keys that were destroyed up to `walked_at`.
    pub(in crate::state) fn confirm_walk(
        &mut self,
        cx: &mut Context,
        members: &Members,
        id: NodeId,
        walked_at: Revision,
    ) {
        for (serial, facts) in self.destructions.clone() {
            let is_readmitted = cx.view.format >= FormatVersion::V8
                && facts.evicted.contains(&id)
                && !cx.view.is_evicted(id);
            if (facts.excused.contains_key(&id) || is_readmitted) && facts.revision <= walked_at {
                self.confirm_erasure(cx, members, id, serial);
            }
        }
    }

    /// An incident was opened, so the issued certificates may list disks that are now known as stolen.
    pub(in crate::state) fn note_theft(&mut self, cx: &mut Context) {
        let issued = self.destructions.keys().filter(|serial| !self.uncertified.contains(*serial));
        for serial in Vec::from_iter(issued.copied()) {
            self.note_stolen_disks(cx, serial);
        }
    }
}
