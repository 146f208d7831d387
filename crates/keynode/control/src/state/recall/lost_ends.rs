//! Control goes on without a voter's word, so the end of its log may be lost (rule 11).
//!
//! Raft shows that by a gap in its terms. Control then skips the revisions that it may have used, and
//! serves as before, since it has nearly always lost nothing. A node that has a skipped revision proves
//! a loss. It is shown no view, and control reads what the disks remember, as after a restore.
//!
//! The lost part may have had such a gap and a recall of its own. Its revisions and its era can then be
//! ahead of control's, and a disk that shows those proves a loss too.

use imbl::OrdMap;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::DiskMark;
use keyfall_proto::operator::{Blocker, quoted};
use keyfall_proto::view::{ClusterView, NodeKind, UNSTORED_REVISIONS};
use keyfall_raft::is_gap_in_terms;
use keyfall_types::{FormatVersion, NodeId, Revision, Start, Timestamp};
use serde::{Deserialize, Serialize};

use super::lost_views::Baseline;
use crate::state::{About, CLUSTER_ACTOR, State};

/// No date gives a revision or an era as high. A node that claims one must not use the numbers up.
pub(super) const HIGHEST_BELIEVED: u64 = 1 << 52;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEnd {
    /// The revisions between these two were skipped.
    last: Revision,
    next: Revision,
    /// So were those between each of these pairs, as its recall began and ended.
    jumps: Vec<(Revision, Revision)>,
    /// As of `last`. A skipped view can have withdrawn no later ones.
    baseline: Baseline,
    /// Control has made changes since, which a skipped view must not replace.
    is_built_on: bool,
}

impl LostEnd {
    fn has(&self, revision: Revision) -> bool {
        let mut skipped = self.jumps.iter().copied().chain([(self.last, self.next)]);
        skipped.any(|(last, next)| last < revision && revision < next)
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
        // Where revisions are ahead of the date, it still keeps the two apart.
        let from = if last.0 > time.0 { last.0 + time.0 % UNSTORED_REVISIONS } else { time.0 };
        let next = Revision(from + UNSTORED_REVISIONS);
        self.lost_ends.push(LostEnd {
            last,
            next,
            jumps: Vec::new(),
            baseline: Baseline::of(&self.view),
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
        // A disk that turns up after a recall may be ahead of all that were read.
        let has_started = self.nodes.contains_key(&node) && self.has_started_since_restore(node);
        let is_late = !has_started && !self.is_gathering() && self.is_believed(node);
        let recalled = self.recalled_ends().first().filter(|_| is_late);
        self.end_unknown_to(node).or(recalled).map(|end| end.last)
    }

    /// Whether control may have lost orders, by a gap or a restore, since the node last renewed.
    pub fn has_gone_back_without(&self, node: NodeId) -> bool {
        let gap = self.lost_ends.last().map(|end| end.next).unwrap_or_default();
        let fenced = self.nodes.get(&node).map(|record| record.fenced.1).unwrap_or_default();
        fenced < gap.max(Revision(self.least_start.0))
    }

    fn end_unknown_to(&self, node: NodeId) -> Option<&LostEnd> {
        let stored = self.nodes.get(&node).map(|record| record.stored_view);
        self.lost_ends.iter().find(|end| stored < Some(end.next))
    }

    /// The revision by which this disk and its view prove a loss, if they do.
    pub fn loss_shown_by(&self, disk: DiskMark, view: &ClusterView) -> Option<Revision> {
        if self.is_of_another_cluster(Some(disk)) {
            return None;
        }
        // A control that was restored elsewhere has replaced this one, which must not outbid it (rule 14).
        let is_of_later_control = disk.era > self.least_start
            && view.revision.0 >= disk.era.0
            && view.restoration.recalled_by != self.era().map(|era| era.id);
        let shown = view.revision.max(Revision(disk.era.0));
        let proofs = [shown, view.revision].into_iter().filter(|_| !is_of_later_control);
        proofs.filter(|it| self.has_forgotten(*it) || self.is_ahead(*it)).max()
    }

    /// While control gathers, it is about to jump past every view.
    pub(in crate::state) fn is_ahead(&self, revision: Revision) -> bool {
        let has_had_gap = !self.lost_ends.is_empty() || self.recalls_lost_end();
        has_had_gap
            && !self.is_gathering()
            && self.view.revision < revision
            && revision.0 < HIGHEST_BELIEVED
    }

    /// Whether a storage node may yet name a key that only an abandoned voter has.
    pub(in crate::state) fn may_have_forgotten_keys(&self) -> bool {
        let is_unheard = |id| self.end_unknown_to(id).is_some() || self.awaits_lost_view_of(id);
        self.recalls_lost_end() && self.awaits_disks()
            || self.storage_members().any(|(id, _)| is_unheard(id) && !self.view.is_abandoned(id))
    }

    fn awaits_lost_view_of(&self, node: NodeId) -> bool {
        self.recalls_lost_end() && self.recall.iter().any(|it| it.awaited.contains_key(&node))
    }

    /// The storage nodes that may yet show a forgotten view.
    pub(in crate::state) fn unheard_since_gap(&self) -> impl Iterator<Item = NodeId> + '_ {
        let next = self.lost_ends.last().map(|end| end.next);
        self.storage_members().filter_map(move |(id, node)| {
            let is_unheard = Some(self.nodes[&id].fenced.1) < next || self.awaits_lost_view_of(id);
            (is_unheard && node.start > Start(0) && !self.view.is_abandoned(id)).then_some(id)
        })
    }

    /// Whether a node that counts as up may be about to show a forgotten view.
    pub fn expects_word_on_lost_end(&self) -> bool {
        self.unheard_since_gap().any(|id| self.is_up(id))
    }

    /// A tenant's next key must not take the number of a forgotten one, nor a revocation leave that out.
    /// Any node may be the only one that was up to store it, so each is heard or given up first.
    pub fn check_key_numbers(&self) -> ControlResult<()> {
        let blockers = Vec::from_iter(self.unheard_since_gap().map(|id| {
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
        if !self.has_forgotten(revision) && !self.is_ahead(revision) {
            return;
        }
        let disk_of = |id| (id, self.view.nodes[&id].incarnation);
        let unheard = OrdMap::from_iter(self.unheard_since_gap().map(disk_of));
        let ends = [self.recalled_ends(), &self.lost_ends].concat();
        let end = ends.iter().find(|it| it.has(revision)).or(ends.last()).expect("a gap").clone();
        let (id, era) = (self.era().expect("it is founded").id, self.least_start);
        let (earlier, was_waiting) = (self.recall.clone().unwrap_or_default(), self.awaits_disks());
        let detail = format!("a node has revision {revision}, and the log ended at {}", end.last);
        self.audit(CLUSTER_ACTOR, "recall-lost-orders", About::Cluster, detail);
        let before = self.view.revision;
        self.jump_past(revision);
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
        self.view.restoration.recalled_by = Some(id);
        let recall = self.recall_mut();
        // A voter that heard of another era would set its state aside.
        (recall.id, recall.lost_orders) = (id, earlier.lost_orders);
        recall.lost_ends = ends.into_iter().map(|it| LostEnd { is_built_on: true, ..it }).collect();
        if end.is_built_on && !earlier.is_gathering {
            (recall.is_gathering, recall.awaited) = (false, unheard.union(earlier.awaited));
            (recall.access_keys, recall.admins) = (end.baseline.access_keys, end.baseline.admins);
            self.view.restoration.awaits_disks = was_waiting;
            self.begin_own_clock();
        }
        self.note_jump_from(before);
    }

    /// No revision that a recall has jumped over is control's own.
    pub(super) fn note_jump_from(&mut self, before: Revision) {
        let jump = (before, Revision(self.least_start.0));
        self.recall_mut().lost_ends.last_mut().into_iter().for_each(|end| end.jumps.push(jump));
    }

    fn recalled_ends(&self) -> &[LostEnd] {
        self.recall.as_ref().map_or(&[], |recall| &recall.lost_ends)
    }

    /// Whether control recalls a lost end of its log, and so has the voters that it had.
    pub(in crate::state) fn recalls_lost_end(&self) -> bool {
        !self.recalled_ends().is_empty()
    }

    /// Every view of a lost part is above this.
    pub(super) fn first_lost_end(&self) -> Option<Revision> {
        self.recalled_ends().first().map(|end| end.last)
    }

    /// What control had before the lost part that made this revision, if one did.
    pub(super) fn baseline_of(&self, revision: Revision) -> Option<&Baseline> {
        let ends = self.recalled_ends();
        let is_ahead = self.is_gathering() && revision.0 >= self.least_start.0;
        let end = ends.iter().find(|end| end.has(revision)).or(ends.last().filter(|_| is_ahead));
        end.map(|end| &end.baseline)
    }
}
