//! Control goes on without a voter's word, so the end of its log may be lost (rule 11).
//!
//! Raft shows that by a gap in its terms. Control then skips the revisions that it may have used, and
//! serves as before, since it has nearly always lost nothing. A node that has a skipped revision proves
//! a loss. It is shown no view, and control reads what the disks remember, as after a restore.

use imbl::{OrdMap, OrdSet};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Blocker, quoted};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_raft::is_gap_in_terms;
use keyfall_types::{FormatVersion, NodeId, Revision, Start, Timestamp};
use serde::{Deserialize, Serialize};

use crate::state::restore::UNSTORED_REVISIONS;
use crate::state::{About, CLUSTER_ACTOR, State};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEnd {
    /// The revisions between these two were skipped.
    last: Revision,
    next: Revision,
    /// As of `last`. A skipped view can have withdrawn no later ones.
    access_keys: OrdSet<String>,
    admins: OrdMap<String, Option<String>>,
    /// Control has made changes since, which a skipped view must not replace.
    is_built_on: bool,
}

impl LostEnd {
    fn has(&self, revision: Revision) -> bool {
        self.last < revision && revision < self.next
    }
}

impl State {
    /// Whether the first command of `term` may follow a loss.
    pub fn may_lose_end_before(&self, term: u64) -> bool {
        self.format() >= FormatVersion::V5
            && self.cluster.is_some()
            && is_gap_in_terms(self.term, term)
    }

    /// Call this before each command.
    pub fn enter_term(&mut self, term: u64, time: Timestamp) {
        if !self.may_lose_end_before(term) {
            return;
        }
        let last = self.view.revision;
        // The lost part may have such a jump too, which the date puts below this one.
        let next = Revision(last.0.max(time.0) + UNSTORED_REVISIONS);
        self.lost_ends.push(LostEnd {
            last,
            next,
            access_keys: self.view.access_keys.keys().cloned().collect(),
            admins: self.view.admins.clone(),
            is_built_on: false,
        });
        // No fence holds on the word of a node that has a skipped revision.
        (self.view.revision, self.fence_revision, self.term) = (next, next, term);
    }

    /// Whether only a lost part of the log can have made this revision.
    pub fn has_forgotten(&self, revision: Revision) -> bool {
        self.lost_ends.iter().any(|end| end.has(revision))
    }

    /// If the node's disk may have a forgotten view, a revision that is below it.
    pub fn may_have_forgotten_view_of(&self, node: NodeId) -> Option<Revision> {
        let stored = self.nodes.get(&node).map(|record| record.stored_view);
        self.lost_ends.iter().find(|end| stored < Some(end.next)).map(|end| end.last)
    }

    /// Whether a storage node may yet name a key that only an abandoned voter has.
    pub(in crate::state) fn may_have_forgotten_keys(&self) -> bool {
        let is_unheard = |id| self.may_have_forgotten_view_of(id).is_some();
        self.recalls_lost_end() && self.awaits_disks()
            || self.storage_members().any(|(id, _)| is_unheard(id) && !self.view.is_abandoned(id))
    }

    /// The storage nodes that could show a forgotten view, each with whether it has shown that it has none.
    fn witnesses_of_lost_end(&self) -> impl Iterator<Item = (NodeId, bool)> + '_ {
        self.storage_members().filter_map(|(id, node)| {
            let is_heard = self.nodes[&id].fenced.1 >= self.lost_ends.last()?.next;
            (node.start > Start(0) && !self.view.is_abandoned(id)).then_some((id, is_heard))
        })
    }

    /// Whether a node that counts as up may be about to show a forgotten view.
    pub fn expects_word_on_lost_end(&self) -> bool {
        self.witnesses_of_lost_end().any(|(id, is_heard)| !is_heard && self.is_up(id))
    }

    /// A tenant's next key must not take the number of a forgotten one, nor a revocation leave that out.
    /// Any node may be the only one that was up to store it, so each is heard or given up first.
    pub fn check_key_numbers(&self) -> ControlResult<()> {
        let unheard = self.witnesses_of_lost_end().filter(|(_, is_heard)| !is_heard);
        let blockers = Vec::from_iter(unheard.map(|(id, _)| {
            let name = &self.view.nodes[&id].name;
            let advice = format!(
                "The key voters went on without one that was silent, and may have forgotten keys that \
                 this node knows. Start it. If it is gone for good, run `keyfall node abandon {}`.",
                quoted(name)
            );
            Blocker::new("node-down", advice).on(name)
        }));
        if blockers.is_empty() { Ok(()) } else { Err(ControlError::Blocked(blockers)) }
    }

    pub(in crate::state) fn note_changes_since(&mut self, before: &ClusterView) {
        let view = &self.view;
        let is_abandoned_since = |id| view.is_abandoned(id) && !before.is_abandoned(id);
        if self.lost_ends.last().is_some_and(|end| !end.is_built_on)
            && (!view.tenants.ptr_eq(&before.tenants)
                || !view.access_keys.ptr_eq(&before.access_keys)
                || !view.groups.ptr_eq(&before.groups)
                || view.admins != before.admins
                || view.settings != before.settings
                || !view.conditions.ptr_eq(&before.conditions)
                    && self.storage_members().any(|(id, _)| is_abandoned_since(id)))
        {
            self.lost_ends.iter_mut().for_each(|end| end.is_built_on = true);
        }
    }

    /// A node has shown this revision.
    pub(in crate::state) fn recall_if_forgotten(&mut self, revision: Revision) {
        if !self.has_forgotten(revision) {
            return;
        }
        let mut ends = std::mem::take(&mut self.lost_ends);
        let end = ends.swap_remove(ends.iter().position(|it| it.has(revision)).expect("it has"));
        let (id, era) = (self.era().expect("it is founded").id, self.least_start);
        let detail = format!("a node has revision {revision}, and the log ended at {}", end.last);
        self.audit(CLUSTER_ACTOR, "recall-lost-orders", About::Cluster, detail);
        self.jump_past(self.view.revision);
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            if self.view.nodes[&id].kind != NodeKind::KeyVoter {
                // It stays up, so that fences outwait its lease.
                let record = &mut self.nodes[&id];
                (record.closed, record.stopped_cleanly) = (true, false);
                (record.standing, record.former_groups) = (None, None);
                self.void_disk_reports(id);
            }
        }
        self.begin_recall(end.last, era);
        let own_revisions = (end.next, Revision(self.least_start.0));
        let recall = self.recall_mut();
        // A voter that heard of another era would set its state aside.
        (recall.id, recall.own_revisions) = (id, Some(own_revisions));
        if end.is_built_on {
            (recall.is_gathering, recall.awaited) = (false, OrdMap::new());
            (recall.access_keys, recall.admins) = (end.access_keys, end.admins);
            self.view.restoration.awaits_disks = false;
            self.begin_own_clock();
        }
    }

    /// Whether control recalls a lost end of its log, and so has the voters that it had.
    pub(in crate::state) fn recalls_lost_end(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.own_revisions.is_some())
    }
}
