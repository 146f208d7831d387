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
use keyfall_proto::view::{ClusterView, UNSTORED_REVISIONS};
use keyfall_types::{Incarnation, NodeId, Revision, Start, Timestamp};
use serde::{Deserialize, Serialize};

use super::lost_views::Baseline;
use super::{Era, Recall, Recovery};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Clock, Members};

/// No date gives a revision or an era as high as this. Control ignores a node that claims one,
/// which would use the numbers up.
pub(super) const HIGHEST_BELIEVED: u64 = 1 << 52;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEnd {
    /// The revisions between these two were skipped.
    last: Revision,
    next: Revision,
    /// The revisions between each of these pairs were skipped too, as the recall of this end began
    /// and ended.
    jumps: Vec<(Revision, Revision)>,
    /// What control had at `last`. A skipped view can have withdrawn only these credentials.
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

/// What control knew as a node proved that the end of its log was lost.
pub(in crate::state) struct Loss {
    /// The gap that lost the node's revision.
    end: LostEnd,
    ends: Vec<LostEnd>,
    unheard: OrdMap<NodeId, Incarnation>,
    era: Era,
    earlier: Recall,
    was_waiting: bool,
    revision: Revision,
}

impl Loss {
    /// The revision at which the log had ended.
    pub fn last_revision(&self) -> Revision {
        self.end.last
    }

    pub fn era(&self) -> Start {
        self.era.least_start
    }
}

impl Recovery {
    /// Whether only a lost part of the log can have made this revision.
    pub fn has_forgotten(&self, revision: Revision) -> bool {
        self.lost_ends.iter().any(|end| end.has(revision))
    }

    /// If the node's disk may have a forgotten view, a revision that is below it.
    pub fn may_have_forgotten_view_of(
        &self,
        view: &ClusterView,
        members: &Members,
        node: NodeId,
    ) -> Option<Revision> {
        // A disk that turns up after a recall may be ahead of all that were read.
        let has_started = members.contains_key(&node) && self.has_started_since_restore(view, node);
        let is_late = !has_started && !self.is_gathering() && self.is_believed(view, members, node);
        let recalled = self.recalled_ends().first().filter(|_| is_late);
        self.end_unknown_to(members, node).or(recalled).map(|end| end.last)
    }

    /// Whether control may have lost orders, by a gap or a restore, since the node last renewed.
    pub fn has_gone_back_without(&self, members: &Members, node: NodeId) -> bool {
        let gap = self.lost_ends.last().map(|end| end.next).unwrap_or_default();
        let fenced = members.get(&node).map(|record| record.fenced.1).unwrap_or_default();
        fenced < gap.max(Revision(self.least_start.0))
    }

    fn end_unknown_to(&self, members: &Members, node: NodeId) -> Option<&LostEnd> {
        let stored = members.get(&node).map(|record| record.stored_view);
        self.lost_ends.iter().find(|end| stored < Some(end.next))
    }

    /// Whether `revision` is later than control's own after a gap in its log, which proves a loss.
    /// That does not hold while control gathers, since it is about to jump past every view.
    pub(in crate::state) fn is_ahead(&self, view: &ClusterView, revision: Revision) -> bool {
        let has_had_gap = !self.lost_ends.is_empty() || self.recalls_lost_end();
        has_had_gap
            && !self.is_gathering()
            && view.revision < revision
            && revision.0 < HIGHEST_BELIEVED
    }

    /// Whether a storage node may yet name a key that only an abandoned voter has.
    pub(in crate::state) fn may_have_forgotten_keys(
        &self,
        view: &ClusterView,
        members: &Members,
    ) -> bool {
        let is_unheard =
            |id| self.end_unknown_to(members, id).is_some() || self.awaits_lost_view_of(id);
        self.recalls_lost_end() && view.awaits_disks()
            || view.storage_members().any(|(id, _)| is_unheard(id) && !view.is_abandoned(id))
    }

    fn awaits_lost_view_of(&self, node: NodeId) -> bool {
        self.recalls_lost_end() && self.awaits_disk_of(node)
    }

    /// The storage nodes that may yet show a forgotten view.
    pub(in crate::state) fn unheard_since_gap(
        &self,
        view: &ClusterView,
        members: &Members,
    ) -> impl Iterator<Item = NodeId> {
        let next = self.lost_ends.last().map(|end| end.next);
        view.storage_members().filter_map(move |(id, node)| {
            let is_unheard = Some(members[&id].fenced.1) < next || self.awaits_lost_view_of(id);
            (is_unheard && node.start > Start(0) && !view.is_abandoned(id)).then_some(id)
        })
    }

    /// Whether a node that counts as up may be about to show a forgotten view.
    pub fn expects_word_on_lost_end(&self, view: &ClusterView, members: &Members) -> bool {
        self.unheard_since_gap(view, members).any(|id| view.is_up(id))
    }

    /// Refuses new key versions until each storage node is heard or given up. Any one may be the
    /// only node that stored a forgotten version. A new key must not take that number, nor a
    /// revocation leave it out.
    pub fn check_key_numbers(&self, view: &ClusterView, members: &Members) -> ControlResult<()> {
        let blockers = Vec::from_iter(self.unheard_since_gap(view, members, ).map(|id| {
            let name = &view.nodes[&id].name;
            let advice = format!(
                "The key voters went on without one that was silent, and may have forgotten keys that \
                 this node knows. Start it. If it is gone for good, run `keyfall node abandon {}`.",
                quoted(name)
            );
            Blocker::new("node-down", advice).on(name)
        }));
        if blockers.is_empty() { Ok(()) } else { Err(ControlError::Blocked(blockers)) }
    }

    pub(in crate::state) fn note_changes_since(
        &mut self,
        view: &ClusterView,
        before: &ClusterView,
    ) {
        let is_abandoned_since = |id| view.is_abandoned(id) && !before.is_abandoned(id);
        if self.lost_ends.last().is_some_and(|end| !end.is_built_on)
            && (!view.tenants.ptr_eq(&before.tenants)
                || !view.access_keys.ptr_eq(&before.access_keys)
                || !view.groups.ptr_eq(&before.groups)
                || view.admins != before.admins
                || view.settings != before.settings
                || !view.conditions.ptr_eq(&before.conditions)
                    && view.storage_members().any(|(id, _)| is_abandoned_since(id)))
        {
            self.lost_ends.iter_mut().for_each(|end| end.is_built_on = true);
        }
    }

    /// Notes the revisions that the recall has just jumped over, since none of them is control's
    /// own.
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
    pub(in crate::state) fn baseline_of(&self, revision: Revision) -> Option<&Baseline> {
        let ends = self.recalled_ends();
        let is_ahead = self.is_gathering() && revision.0 >= self.least_start.0;
        let end = ends.iter().find(|end| end.has(revision)).or(ends.last().filter(|_| is_ahead));
        end.map(|end| &end.baseline)
    }

    /// Skips the revisions that a lost end of the log may have used.
    pub(in crate::state) fn skip_revisions(
        &mut self,
        view: &mut ClusterView,
        term: u64,
        time: Timestamp,
    ) {
        let last = view.revision;
        // The lost part may have such a jump too. Jumping to the date puts this one above it. Where
        // revisions are ahead of the date, the date's last digits still keep the two apart.
        let from = if last.0 > time.0 { last.0 + time.0 % UNSTORED_REVISIONS } else { time.0 };
        let next = Revision(from + UNSTORED_REVISIONS);
        self.lost_ends.push(LostEnd {
            last,
            next,
            jumps: Vec::new(),
            baseline: Baseline::of(view),
            is_built_on: false,
        });
        (view.revision, self.term) = (next, term);
    }

    pub(in crate::state) fn revision_proving_loss(
        &self,
        view: &ClusterView,
        disk: DiskMark,
        theirs: &ClusterView,
    ) -> Option<Revision> {
        // A control that was restored elsewhere has replaced this one, which must not outbid it (rule 14).
        let is_of_later_control = disk.era > self.least_start
            && theirs.revision.0 >= disk.era.0
            && theirs.restoration.recalled_by != Some(self.present_era().id);
        let shown = theirs.revision.max(Revision(disk.era.0));
        let proofs = [shown, theirs.revision].into_iter().filter(|_| !is_of_later_control);
        proofs.filter(|it| self.has_forgotten(*it) || self.is_ahead(view, *it)).max()
    }

    /// Audits a loss, if a node has shown a revision that only a lost part of the log can have made.
    /// The caller then begins a recall, and passes the result to [`Self::recall_loss`].
    pub(in crate::state) fn notice_loss(
        &mut self,
        cx: &mut Context,
        members: &Members,
        revision: Revision,
    ) -> Option<Loss> {
        if !self.has_forgotten(revision) && !self.is_ahead(cx.view, revision) {
            return None;
        }
        let disk_of = |id| (id, cx.view.nodes[&id].incarnation);
        let unheard = OrdMap::from_iter(self.unheard_since_gap(cx.view, members).map(disk_of));
        let ends = [self.recalled_ends(), &self.lost_ends].concat();
        let end = ends.iter().find(|it| it.has(revision)).or(ends.last()).expect("a gap").clone();
        let (earlier, was_waiting) =
            (self.recall.clone().unwrap_or_default(), cx.view.awaits_disks());
        let detail = format!("a node has revision {revision}, and the log ended at {}", end.last);
        cx.audit(CLUSTER_ACTOR, "recall-lost-orders", About::Cluster, detail);
        let (era, revision) = (self.present_era(), cx.view.revision);
        Some(Loss { end, ends, unheard, era, earlier, was_waiting, revision })
    }

    /// Turns the recall that has just begun into one of a lost end, for which control keeps its voters.
    pub(in crate::state) fn recall_loss(
        &mut self,
        view: &mut ClusterView,
        clock: &mut Clock,
        loss: Loss,
    ) {
        let Loss { end, ends, unheard, era: Era { id, .. }, earlier, was_waiting, revision } = loss;
        view.restoration.recalled_by = Some(id);
        let recall = self.recall_mut();
        // A voter that heard of another era would set its state aside.
        (recall.id, recall.lost_orders) = (id, earlier.lost_orders);
        recall.lost_ends = ends.into_iter().map(|it| LostEnd { is_built_on: true, ..it }).collect();
        if end.is_built_on && !earlier.is_gathering {
            (recall.is_gathering, recall.awaited) = (false, unheard.union(earlier.awaited));
            (recall.access_keys, recall.admins) = (end.baseline.access_keys, end.baseline.admins);
            view.restoration.awaits_disks = was_waiting;
            self.begin_own_clock(view, clock);
        }
        self.note_jump_from(revision);
    }
}
