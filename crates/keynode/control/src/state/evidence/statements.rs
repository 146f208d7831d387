//! What admins have said of disks, kept for the certificates that list those disks later.

use imbl::OrdMap;
use keyfall_proto::operator::{DestroyedDisk, DiskOutcome, Tenants};
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::addenda::{is_theft, word_of_incident};
use super::{Destroyed, Evidence, Outstanding, WhyOutstanding};
use crate::state::context::Context;
use crate::state::members::UsedDisk;
use crate::state::{Keys, Members};

/// For each disk, at most one statement of its theft and one of its destruction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Statements(OrdMap<NodeId, Vec<(UsedDisk, DiskOutcome)>>);

impl Statements {
    fn of(&self, id: NodeId, disk: UsedDisk, is_of_theft: bool) -> Option<&DiskOutcome> {
        let mut all = self.0.get(&id)?.iter();
        all.find(|it| it.0 == disk && is_theft(&it.1) == is_of_theft).map(|it| &it.1)
    }

    /// Also drops the statements about disks that have been used again.
    fn keep(
        &mut self,
        view: &ClusterView,
        members: &Members,
        (id, disk): (NodeId, UsedDisk),
        outcome: &DiskOutcome,
    ) {
        if view.format >= FormatVersion::V8 && self.of(id, disk, is_theft(outcome)).is_none() {
            let mut disks = Vec::from_iter(members.unerased_former_disks(id).map(|it| it.0));
            disks.push(members.present_disk(view, id));
            let all = self.0.entry(id).or_default();
            all.push((disk, outcome.clone()));
            all.retain(|(disk, _)| disks.contains(disk));
        }
    }
}

/// The disks that a certificate's entry stands for, among those that the node had until `until`.
fn disks_behind(
    view: &ClusterView,
    members: &Members,
    keys: &Keys,
    facts: &Destroyed,
    (id, why): Outstanding,
    until: Revision,
) -> Vec<UsedDisk> {
    if why != WhyOutstanding::FormerDisk {
        let is_same = !members.may_have_changed_disk_since(view, id, facts.revision);
        return Vec::from_iter(is_same.then(|| members.present_disk(view, id)));
    }
    let held = facts.oldest_key_made(keys)..=until;
    let former = members.unerased_former_disks(id).filter(|(_, left)| held.contains(left));
    former.map(|(disk, _)| disk).collect()
}

/// The disks that a statement for all certificates is about, whether or not any lists them yet.
pub(super) fn disks_named(
    view: &ClusterView,
    members: &Members,
    word: &DestroyedDisk,
) -> Vec<(NodeId, UsedDisk)> {
    let is_for_all = word.tenants == Tenants::All && word.serial.is_none();
    let named = view.node_named(&word.node).ok().filter(|id| view.nodes[id].name == word.node);
    match named.filter(|_| is_for_all && view.format >= FormatVersion::V8) {
        Some(id) if word.is_former => {
            members.unerased_former_disks(id).map(|it| (id, it.0)).collect()
        }
        Some(id) if members.is_evicted_with_disk(view, id) => {
            vec![(id, members.present_disk(view, id))]
        }
        _ => Vec::new(),
    }
}

impl Evidence {
    /// `listed` has the certificates that `word` is about, each with its entry.
    pub(super) fn keep_statement(
        &mut self,
        view: &ClusterView,
        members: &Members,
        keys: &Keys,
        word: &DestroyedDisk,
        listed: &[(u64, Outstanding)],
        outcome: &DiskOutcome,
    ) {
        let mut meant = disks_named(view, members, word);
        for (serial, entry) in listed {
            let facts = &self.destructions[serial];
            let disks = disks_behind(view, members, keys, facts, *entry, facts.revision);
            meant.extend(disks.into_iter().map(|disk| (entry.0, disk)));
        }
        meant.into_iter().for_each(|it| self.addenda.statements.keep(view, members, it, outcome));
    }

    /// A stolen disk stays stolen, though its node goes on with another. Call this before a node
    /// changes its disk or is resumed.
    pub(in crate::state) fn keep_theft_of_disk(
        &mut self,
        view: &ClusterView,
        members: &Members,
        id: NodeId,
    ) {
        if let Some(word) = word_of_incident(view, id) {
            self.addenda.statements.keep(
                view,
                members,
                (id, members.present_disk(view, id)),
                &word,
            );
        }
    }

    /// Gives a new certificate an addendum for each entry that has a stolen disk, and for each whose
    /// disks are all destroyed.
    pub(super) fn repeat_statements(
        &mut self,
        cx: &mut Context,
        members: &Members,
        keys: &Keys,
        serial: u64,
    ) {
        let (facts, statements) =
            (self.destructions[&serial].clone(), self.addenda.statements.clone());
        for entry in facts.outstanding() {
            let disks =
                disks_behind(cx.view, members, keys, &facts, entry, cx.view.next_revision());
            let theft = disks.iter().find_map(|disk| statements.of(entry.0, *disk, true));
            let ends = disks.iter().map(|disk| statements.of(entry.0, *disk, false));
            let end = ends.collect::<Option<Vec<_>>>().and_then(|mut all| all.pop());
            for outcome in theft.into_iter().chain(end) {
                self.add_word_once(cx, serial, entry, outcome.clone());
            }
        }
    }
}
