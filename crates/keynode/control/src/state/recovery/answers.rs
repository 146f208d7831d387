//! Whose disks control has read, and whom it still waits for.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{DiskMark, Register};
use keyfall_proto::operator::{Blocker, quoted};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{Incarnation, NodeId, Revision, Start};

use super::lost_ends::HIGHEST_BELIEVED;
use super::unverified_keys::end_verification;
use super::{Recall, Recovery};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Clock, Members};

/// The incarnation that stands for an empty directory.
const NO_DISK: Incarnation = Incarnation(0);

/// The recall as it will be once the latest answers have been counted.
pub(in crate::state) struct Tally {
    recall: Recall,
    revision: Revision,
    /// Present if the gathering ends. Control must then begin an era above this.
    pub newest: Option<Revision>,
}

impl Recovery {
    pub(in crate::state) fn has_a_started_voter(&self, view: &ClusterView) -> bool {
        self.recalls_lost_end()
            || view.key_voters().any(|id| self.has_started_since_restore(view, id))
    }

    /// The voters that were evicted after the backup, and had started before control learned of that.
    pub fn returned_voters(
        &self,
        view: &ClusterView,
        members: &Members,
    ) -> impl Iterator<Item = NodeId> {
        view.key_voters().filter(|id| view.awaits_disks() && members[id].stays_out)
    }

    /// Whether control takes this node's memory. It takes none from a node that an operator sent
    /// away, unless no other is left to ask.
    pub(in crate::state) fn is_believed(
        &self,
        view: &ClusterView,
        members: &Members,
        node: NodeId,
    ) -> bool {
        let is_last_resort = |recall: &Recall| recall.is_gathering && recall.awaited.is_empty();
        !(view.is_denied_keys(node) && members[&node].stays_out)
            || self.recall.as_ref().is_some_and(is_last_resort)
    }

    /// Only voters start under a view that may be outdated.
    pub(in crate::state) fn lets_start(&self, kind: NodeKind) -> bool {
        // A learner starts so that the operator sees it and can confirm it. That shows it no key
        // which it never had, since none has been made.
        let is_to_be_listed = kind == NodeKind::KeyLearner && self.awaits_confirmation();
        kind == NodeKind::KeyVoter || !self.is_gathering() || is_to_be_listed
    }

    /// Whether a disk may yet show that a key node has left, or that its join token is spent.
    pub fn admits_only_restored_hosts(&self, view: &ClusterView) -> bool {
        let is_unheard = |it: &Recall| it.is_gathering || !it.awaited.is_empty();
        view.restoration.restorer.is_some()
            && self.recall.as_ref().is_some_and(is_unheard)
            && !self.awaits_confirmation()
    }

    /// Whether an operator has given up a disk that has not answered since.
    pub(in crate::state) fn has_given_up_a_disk(&self, view: &ClusterView) -> bool {
        let is_unheard = |recall: &Recall, id: &NodeId| {
            let has_had_disk = view.nodes[id].start > Start(0);
            has_had_disk && recall.answers.get(id).is_none_or(|(_, disk)| *disk == NO_DISK)
        };
        self.recall.iter().any(|it| it.given_up.iter().any(|id| is_unheard(it, id)))
    }

    /// No node starts under an earlier control than its disk has seen.
    pub fn check_era(&self, clock: &Clock, request: &Register) -> ControlResult<()> {
        if !self.lets_start(request.kind) {
            let why = "it was restored, and waits for other storage nodes or an operator; see \
                       `keyfall status`";
            return Err(ControlError::Unavailable(why.into()));
        }
        match request.disk {
            Some(mark) if mark.era > self.least_start => Err(ControlError::NotLeader(None)),
            Some(mark) if request.kind == NodeKind::Storage => self.check_clock(clock, mark.era),
            _ => Ok(()),
        }
    }

    /// Whether a disk's view of this revision is later than all that control has read, and not its own.
    pub(in crate::state) fn is_newest(&self, revision: Revision) -> bool {
        let is_our_own = !self.is_gathering() && revision.0 > self.least_start.0
            || self.first_lost_end().is_some_and(|last| revision > last)
                && self.baseline_of(revision).is_none();
        !is_our_own && self.recall.iter().all(|recall| revision > recall.newest)
    }

    /// Whom control waits for, and the way on. Never empty while it waits.
    pub fn awaited_disks(&self, view: &ClusterView, members: &Members) -> Vec<Blocker> {
        let Some(recall) = self.recall.as_ref().filter(|_| view.awaits_disks()) else {
            return Vec::new();
        };
        let cause = match self.recalls_lost_end() {
            true => "has lost its latest orders with a voter",
            false => "was restored from a backup",
        };
        let why = format!(
            "Control {cause}. It serves no client and takes no order until it has read what each \
             storage node remembers of later orders."
        );
        let blocker = |id: &NodeId| {
            let name = &view.nodes[id].name;
            let (kind, step) = match recall.answers.contains_key(id) {
                true => ("other-disk", "This one runs on another disk. Start it on its own."),
                false => ("node-down", "Start this one."),
            };
            let advice = format!(
                "{why} {step} If its disk is lost for good, run `keyfall node resume {}` to go on without it.",
                quoted(name)
            );
            Blocker::new(kind, advice).on(name)
        };
        let returned = self.returned_voters(view, members, ).map(|id| {
            let name = &view.nodes[&id].name;
            let advice = format!(
                "This voter was evicted after the backup. Control serves no client and takes no order until it \
                 has evicted it again, which needs two other voters, and most of them up. Start or add those. \
                 To keep it instead, run `keyfall node resume {}`.",
                quoted(name)
            );
            Blocker::new("evicted-voter", advice).on(name)
        });
        let any = (recall.is_gathering && recall.awaited.is_empty() && !recall.awaits_confirmation)
            .then(|| Blocker::new("node-down", format!("{why} Start any storage node.")));
        let awaited = recall.awaited.keys().map(blocker).chain(any).chain(returned);
        awaited.chain(self.confirmation_blocker()).collect()
    }

    /// Whether control must read this disk before the node starts, and if so above which revision.
    pub(in crate::state) fn wants_memory_of(
        &self,
        view: &ClusterView,
        members: &Members,
        node: NodeId,
        request: &Register,
    ) -> Option<Revision> {
        let recall = self.recall.as_ref().filter(|_| request.kind == NodeKind::Storage)?;
        let has_answered = recall.answers.get(&node).is_some_and(|it| it.0 == request.nonce);
        let is_wanted = match request.disk {
            // Only the first disk with the newest view is read, and its evictions of key nodes need a voter.
            _ if recall.is_gathering && !self.has_a_started_voter(view) => false,
            // A node that was sent away is asked later, since the next view may show that it is a
            // member again.
            _ if recall.is_gathering => self.is_believed(view, members, node),
            Some(mark) => mark.era != self.least_start,
            None => recall.awaited.contains_key(&node),
        };
        (is_wanted && !has_answered)
            .then(|| self.first_lost_end().into_iter().fold(recall.newest, Revision::min))
    }

    /// Returns whether this is the node's first answer.
    pub(in crate::state) fn note_answer(
        &mut self,
        node: NodeId,
        nonce: u64,
        disk: Option<DiskMark>,
    ) -> bool {
        let incarnation = disk.map_or(NO_DISK, |mark| mark.incarnation);
        let recall = self.recall_mut();
        if let Some(mark) =
            disk.filter(|it| !recall.lost_ends.is_empty() && it.era.0 < HIGHEST_BELIEVED)
        {
            recall.latest_era = recall.latest_era.max(mark.era);
        }
        let is_first = recall.answers.insert(node, (nonce, incarnation)).is_none();
        if recall.awaited.get(&node).is_some_and(|awaited| *awaited <= incarnation) {
            recall.awaited.remove(&node);
        }
        is_first
    }

    pub(in crate::state) fn awaits_disk_of(&self, node: NodeId) -> bool {
        self.recall.iter().any(|it| it.awaited.contains_key(&node))
    }

    pub(in crate::state) fn note_newest_view(&mut self, revision: Revision) {
        self.recall_mut().newest = revision;
    }

    /// An operator says that control need not wait for these nodes' disks.
    pub(in crate::state) fn stop_awaiting(
        &mut self,
        cx: &mut Context,
        actor: &str,
        nodes: &[NodeId],
    ) {
        for node in nodes {
            let recall = self.recall_mut();
            if recall.awaited.contains_key(node) {
                recall.given_up.insert(*node);
                cx.audit(actor, "give-up-memory", About::Cluster, cx.view.nodes[node].name.clone());
            }
        }
    }

    /// Works out whom control still waits for. The caller passes the result to [`Self::end_waits`].
    pub(in crate::state) fn tally_answers(&mut self, view: &mut ClusterView) -> Option<Tally> {
        let (mut recall, mut newest) = (self.recall.clone()?, None);
        let is_excused = |id: &NodeId| recall.given_up.contains(id) || view.condition(*id).barred;
        if recall.is_gathering {
            let members = view.storage_members().filter(|(id, _)| !is_excused(id));
            let disks = members.map(|(id, node)| {
                (id, if node.start == Start(0) { NO_DISK } else { node.incarnation })
            });
            let answer = |id: &NodeId| recall.answers.get(id).map(|(_, disk)| *disk);
            recall.awaited = disks.filter(|(id, disk)| answer(id) < Some(*disk)).collect();
            let all_answered = recall.awaited.keys().all(|id| answer(id).is_some());
            // Answers from empty directories alone are not enough, since those may be disks that
            // are not mounted.
            let has_heard_a_disk = recall.answers.values().any(|(_, disk)| *disk != NO_DISK);
            // Once a node has started, it may write under an unverified key.
            let is_enough = has_heard_a_disk && recall.unverified_keys.is_empty()
                || recall.awaited.is_empty() && !recall.answers.is_empty();
            let is_unconfirmed = view.restoration.confirmer.is_some();
            recall.awaits_confirmation = all_answered && is_enough && is_unconfirmed;
            recall.is_gathering = !(all_answered && is_enough) || is_unconfirmed;
            if !recall.is_gathering {
                end_verification(view, &mut recall);
                newest = Some(recall.newest.max(Revision(recall.latest_era.0)));
            }
        } else {
            recall.awaited = recall.awaited.into_iter().filter(|(id, _)| !is_excused(id)).collect();
        }
        Some(Tally { recall, revision: view.revision, newest })
    }

    /// Ends each wait that has no more reason.
    pub(in crate::state) fn end_waits(
        &mut self,
        view: &mut ClusterView,
        clock: &mut Clock,
        members: &Members,
        Tally { mut recall, revision, newest }: Tally,
    ) {
        let has_heard_all = !recall.is_gathering && recall.awaited.is_empty();
        if view.awaits_disks()
            && has_heard_all
            && self.returned_voters(view, members).next().is_none()
        {
            recall.access_keys = view.access_keys.keys().cloned().collect();
            recall.admins = view.admins.clone();
            (view.restoration.awaits_disks, view.restoration.restorer) = (false, None);
        }
        self.recall = Some(recall);
        if newest.is_some() {
            self.begin_own_clock(view, clock);
            self.note_jump_from(revision);
        }
    }
}
