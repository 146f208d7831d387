//! The stages of a drain or an eviction, and how an evicted node may come back.

use std::collections::BTreeSet;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{NodeChange, quoted};
use keyfall_proto::view::{ClusterView, Membership, NodeKind};
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId, Revision, Start, SurveyId};
use serde::{Deserialize, Serialize};

use super::Members;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{
    CLUSTER_ACTOR, Placement, Recovery, SurveyPurpose, Surveys, incidents, invalid,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// The node gives up all its data, and stays a member until it stops.
    Drain,
    Evict,
    /// The node was down or sick for too long. The departure ends if it is fit again in time.
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DepartureStage {
    Moving,
    Verifying(SurveyId),
    Verified,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub reason: Reason,
    pub stage: DepartureStage,

    pub(in crate::state) actor: String,
    /// The groups that the node has left since it began to leave. Format 1 surveys only these.
    former_groups: BTreeSet<GroupId>,
    /// From this revision on, control gave the node no group.
    #[serde(default, with = "keyfall_types::since_v2")]
    since: Revision,
    /// Whether the node has yet said that its files of the access log are handed over. `None` if it
    /// has said nothing of them since it began to leave.
    #[serde(default, with = "keyfall_types::since_v7")]
    has_handed_log_over: Option<bool>,
}

impl Members {
    /// Refuses an order that would give a node rights that it must not have.
    pub(in crate::state) fn check_change(
        &self,
        view: &ClusterView,
        id: NodeId,
        change: NodeChange,
    ) -> ControlResult<()> {
        let (name, record) = (quoted(&view.nodes[&id].name), &self.records[&id]);
        let reason = record.departure.as_ref().map(|leaving| leaving.reason);
        match change {
            NodeChange::Drain if reason == Some(Reason::Evict) => invalid(format!(
                "{name} is being evicted, and a drain would give it keys again; if you mean that, \
                 first run `keyfall node resume {name}`"
            )),
            NodeChange::Resume if view.condition(id).is_withdrawn => invalid(format!(
                "the join tokens of {name} are withdrawn, and would work again; add the host under \
                 another name, with `keyfall node add`"
            )),
            NodeChange::Resume if record.is_outdated && view.is_up(id) => invalid(format!(
                "{name} started before the cluster came to format {}; start it on this release first",
                view.format
            )),
            NodeChange::Resume if incidents::is_kept_out_as_stolen(view, id) => invalid(format!(
                "{name} is reported as stolen, and stays out until that incident is closed; see \
                 `keyfall incident show`"
            )),
            _ => Ok(()),
        }
    }

    /// Whether a leaving node has shown that its disk holds no ciphertext.
    pub fn has_emptied_disk(&self, view: &ClusterView, recovery: &Recovery, id: NodeId) -> bool {
        let record = &self.records[&id];
        let empty_at = record.standing.as_ref().and_then(|standing| standing.empty_at);
        // A node's standing ends with its lease, and in a restore. But a disk that was empty stays
        // so until the node next starts.
        let told_earlier = view.condition(id).has_emptied_disk
            && !(view.is_up(id) && recovery.has_started_since_restore(view, id))
            && !recovery.recalls_lost_end();
        record.departure.as_ref().is_some_and(|it| told_earlier || empty_at >= Some(it.since))
    }

    /// When the node was evicted, unless its disk is known to be erased. A stolen node's word on that
    /// does not count, since the thief may say anything and may have a copy.
    pub(in crate::state) fn evicted_unerased_at(
        &self,
        view: &ClusterView,
        id: NodeId,
    ) -> Option<Revision> {
        let record = &self.records[&id];
        let is_stolen = view.is_evicted(id) && view.is_with_thief(id);
        record.unerased_since.max(is_stolen.then_some(record.evicted_at))
    }

    /// Call this whenever a departure begins or a node's standing changes. A standing ends with its
    /// lease, but a drain must go on waiting while its node restarts.
    pub(super) fn note_log_hand_over(&mut self, view: &ClusterView, id: NodeId) {
        let done_at = self.records[&id].standing.as_ref().and_then(|it| it.log_handed_over_at);
        if let Some(done_at) =
            done_at.filter(|_| view.is_up(id) && view.format >= FormatVersion::V7)
            && let Some(departure) = &mut self.records[&id].departure
        {
            departure.has_handed_log_over =
                departure.has_handed_log_over.max(Some(done_at >= departure.since));
        }
    }

    /// Whether this draining node may have the last copies of some of the access log.
    pub(in crate::state) fn keeps_log(&self, id: NodeId) -> bool {
        let departure = self.records[&id].departure.as_ref();
        departure
            .is_some_and(|it| it.reason == Reason::Drain && it.has_handed_log_over == Some(false))
    }

    /// The nodes that may still be copying the access log because `id` is leaving. If `id` is down,
    /// this names no other node: they count its files as lost, and a wait would only hold up jobs.
    pub(in crate::state) fn handing_log_over(
        &self,
        view: &ClusterView,
        id: NodeId,
    ) -> impl Iterator<Item = NodeId> {
        let has_files = view.is_up(id) && !id.is_further_disk();
        let since = self.records[&id].departure.as_ref().filter(|_| has_files).map(|it| it.since);
        let fit = view.gateways().map(|(id, _)| *id).filter(|id| view.is_fit(*id));
        // A node that is not trusted must not hold up an eviction. Nor must one that is draining, which
        // waits without limit for its own files.
        let is_awaited = move |other: &NodeId| {
            !view.is_denied_keys(*other) && (*other == id || !view.condition(*other).draining)
        };
        let copying = fit.filter(is_awaited).filter(move |id| {
            let done = self.records[id].standing.as_ref().and_then(|it| it.log_handed_over_at);
            done.is_some() && done < since
        });
        copying.chain(self.keeps_log(id).then_some(id))
    }

    pub(super) fn resume(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        surveys: &mut Surveys,
        actor: &str,
        id: NodeId,
    ) -> ControlResult<()> {
        let node = &cx.view.nodes[&id];
        let is_out = node.membership == Membership::Evicted || cx.view.is_abandoned(id);
        if node.kind != NodeKind::Storage && is_out {
            return invalid("an evicted key node cannot come back; add a new one");
        }
        cx.audit(actor, "node-resume", About::Cluster, node.name.clone());
        if actor != CLUSTER_ACTOR {
            incidents::note_return_of_stolen(cx, actor, id);
        }
        incidents::note_return_in_format_7(cx.view, id);
        self.let_back(cx, id);
        self.end_departure(cx, recovery, surveys, id);
        Ok(())
    }

    /// Makes the node a member again, unless it must first erase its disk.
    pub(super) fn end_departure(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        surveys: &mut Surveys,
        id: NodeId,
    ) {
        if let Some(DepartureStage::Verifying(survey)) =
            self.records[&id].departure.take().map(|old| old.stage)
        {
            surveys.end_survey(cx.view, survey);
        }
        self.note_rights(cx, recovery, id);
        if self.records[&id].unerased_since.is_none() {
            self.readmit(cx, id);
        }
        self.publish_exit(cx, id);
    }

    /// Makes the node a member, and counts its outage from now. Otherwise the outage that it was
    /// evicted for would evict it again, unless a renewal came first.
    fn readmit(&mut self, cx: &mut Context, id: NodeId) {
        if cx.view.is_evicted(id) && incidents::is_word_void(cx.view, id) {
            return self.keep_out(cx, id);
        }
        if cx.view.format >= FormatVersion::V6 && cx.view.is_evicted(id) {
            let record = &mut self.records[&id];
            record.unfit_since = record.unfit_since.and(Some(cx.clock.uptime()));
        }
        cx.view.nodes[&id].membership = Membership::Member;
    }

    /// Whether this evicted node would have rejoined by now, but that it cannot hand its copies over.
    pub fn is_kept_out_by_copies(&self, view: &ClusterView, id: NodeId) -> bool {
        let Some(record) = self.records.get(&id) else { return false };
        view.format >= FormatVersion::V8
            && view.is_evicted(id)
            && view.is_fit(id)
            && !view.is_abandoned(id)
            && !view.is_with_thief(id)
            && !record.stays_out
            && !record.closed
            && record.standing.as_ref().is_some_and(|it| it.hand_over_failure.is_some())
    }

    /// The node is then as one that a job has done without: it must start again, which removes what
    /// it has under destroyed keys, and open jobs wait for its walk (rule 4).
    pub(in crate::state) fn readmit_with_copies(&mut self, cx: &mut Context, id: NodeId) {
        if self.is_kept_out_by_copies(cx.view, id) {
            let detail = format!("{}, with its copies", cx.view.nodes[&id].name);
            cx.audit(CLUSTER_ACTOR, "node-resume", About::Cluster, detail);
            self.records[&id].unerased_since = None;
            self.note_missed_destruction(cx, id);
            self.readmit(cx, id);
            self.publish_exit(cx, id);
        }
    }

    pub(super) fn forgive_silence(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        surveys: &mut Surveys,
        id: NodeId,
    ) {
        if self.records[&id]
            .departure
            .as_ref()
            .is_some_and(|leaving| leaving.reason == Reason::Silent)
        {
            _ = self.resume(cx, recovery, surveys, CLUSTER_ACTOR, id);
        }
    }

    pub(in crate::state) fn leaving(&self) -> Vec<(NodeId, DepartureStage)> {
        let records = self.records.iter();
        records.filter_map(|(id, record)| Some((*id, record.departure.as_ref()?.stage))).collect()
    }

    pub(in crate::state) fn set_departure_stage(&mut self, id: NodeId, stage: DepartureStage) {
        if let Some(departure) = &mut self.records[&id].departure {
            departure.stage = stage;
        }
    }

    /// Whether this storage node is evicted, and the disk that it left with has no copies.
    pub(super) fn has_erased_copies(&self, view: &ClusterView, id: NodeId) -> bool {
        let record = &self.records[&id];
        view.is_evicted(id)
            && record.unerased_since.is_none()
            && !record.former_disks.any_since(record.evicted_at)
    }

    /// Puts in the view how the node left, so that a restore from an older backup learns it.
    /// Call this whenever that may have changed.
    pub(in crate::state) fn publish_exit(&mut self, cx: &mut Context, id: NodeId) {
        if cx.view.format >= FormatVersion::V6 {
            let was_drained = cx.view.is_evicted(id) && self.records[&id].was_drained;
            let marks = (self.has_erased_copies(cx.view, id), was_drained);
            cx.change_condition(id, |it| (it.has_erased_copies, it.was_drained) = marks);
            self.publish_former_disks(cx, id);
        }
        if cx.view.format >= FormatVersion::V8 && cx.view.is_storage(id) {
            cx.change_condition(id, |it| it.unerased_since = self.records[&id].unerased_since);
        }
    }

    pub fn check_catalogs_erased(
        &self,
        view: &ClusterView,
        id: NodeId,
        start: Start,
    ) -> ControlResult<()> {
        if !view.is_present_start(id, start) || self.records[&id].closed {
            return invalid("the node must start again");
        } else if self.records[&id].unerased_since.is_some() {
            return invalid("the node has yet to hand its copies over");
        }
        Ok(())
    }

    /// An evicted node says that it has erased its catalogs, so it gets no sealing key from now on.
    /// Only an operator undoes that, since whoever has the node's identity can claim to have found
    /// another disk.
    pub(in crate::state) fn catalogs_erased(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        start: Start,
    ) -> ControlResult<()> {
        self.check_catalogs_erased(cx.view, id, start)?;
        let record = &self.records[&id];
        // The node may run on an empty directory, while the disk that it was evicted with is not
        // mounted.
        let has_other_disk = record.former_disks.any_since(record.evicted_at);
        let stays_out = cx.view.is_evicted(id) && record.stays_out && !record.was_drained;
        if stays_out && !has_other_disk && !cx.view.condition(id).has_erased_all {
            cx.change_condition(id, |condition| condition.has_erased_all = true);
            let name = cx.view.nodes[&id].name.clone();
            cx.audit(CLUSTER_ACTOR, "catalogs-erased", About::Cluster, name);
        }
        Ok(())
    }

    /// An operator has sent the node away, so only an operator makes it a member again.
    pub(in crate::state) fn keep_out(&mut self, cx: &mut Context, id: NodeId) {
        self.records[&id].stays_out = true;
        self.publish_record(cx, id);
    }

    fn let_back(&mut self, cx: &mut Context, id: NodeId) {
        let record = &mut self.records[&id];
        if std::mem::take(&mut record.stays_out) && cx.view.format >= FormatVersion::V8 {
            record.let_back_at = cx.view.next_revision();
        }
        self.publish_record(cx, id);
    }

    /// An operator's `node resume`, which also accepts the disk and the folders that the node has now.
    pub(in crate::state) fn resume_by_order(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        placement: &Placement,
        surveys: &mut Surveys,
        actor: &str,
        id: NodeId,
    ) -> ControlResult<()> {
        let node = cx.view.nodes[&id].clone();
        let gives_up_keys =
            self.awaits_known_keys(recovery, id) && self.may_have_stand_in(cx.view, recovery, id);
        self.accept_place(cx, actor, id);
        if node.membership == Membership::Member {
            self.give_up_earlier_disk(cx, placement, id);
        }
        if gives_up_keys {
            self.records[&id].told_known_keys = node.start;
        }
        self.give_up_folder(cx, actor, id);
        self.resume(cx, recovery, surveys, actor, id)
    }

    /// An operator resumes a running node, of which this disk is down. The disk then counts as one
    /// that left for its silence: it rejoins if it returns, and holds up nothing if it does not.
    pub(in crate::state) fn resume_on_return(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        actor: &str,
        id: NodeId,
    ) {
        cx.audit(actor, "node-resume", About::Cluster, cx.view.nodes[&id].name.clone());
        if !incidents::is_kept_out_as_stolen(cx.view, id) {
            incidents::note_return_of_stolen(cx, actor, id);
        }
        self.let_back(cx, id);
        let record = &mut self.records[&id];
        // A start that has reported its erasure already would not report it again.
        record.closed |= cx.view.is_evicted(id) && record.unerased_since.is_none();
        if record.departure.is_some() {
            self.mark_leaving(cx, recovery, actor, id, Reason::Silent);
        }
    }

    /// An operator sends away a node that is evicted already. Returns whether it could have rejoined.
    pub(in crate::state) fn confirm_eviction(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        change: NodeChange,
    ) -> bool {
        self.records[&id].was_drained &= !change.evicts();
        self.publish_exit(cx, id);
        let could_rejoin = !self.records[&id].stays_out;
        self.keep_out(cx, id);
        could_rejoin
    }

    /// Marks the node as leaving. A departure that is under way keeps its progress.
    pub(in crate::state) fn mark_leaving(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        actor: &str,
        id: NodeId,
        reason: Reason,
    ) {
        let since =
            if cx.view.format < FormatVersion::V2 { Revision(0) } else { cx.view.next_revision() };
        let (stage, actor, former_groups) = (DepartureStage::Moving, actor.into(), BTreeSet::new());
        let record = &mut self.records[&id];
        record.departure = Some(match record.departure.take() {
            Some(earlier) => Departure { reason, actor, ..earlier },
            None => {
                Departure { reason, stage, actor, former_groups, since, has_handed_log_over: None }
            }
        });
        self.note_rights(cx, recovery, id);
        self.note_log_hand_over(cx.view, id);
        cx.view.nodes[&id].membership = Membership::Leaving;
        self.publish_exit(cx, id);
    }

    /// Returns whether the node is leaving.
    pub(in crate::state) fn note_left_group(&mut self, id: NodeId, group: GroupId) -> bool {
        let departure = self.records[&id].departure.as_mut();
        departure.map(|it| it.former_groups.insert(group)).is_some()
    }

    /// Has the catalog confirm that the other members have every chunk of the groups that the node had.
    pub(in crate::state) fn verify_departure(
        &mut self,
        cx: &mut Context,
        surveys: &mut Surveys,
        id: NodeId,
        departure: Departure,
    ) {
        let groups = match cx.view.format {
            FormatVersion::V1 => Some(departure.former_groups),
            _ => self.records[&id].former_groups.clone(),
        };
        let survey = surveys.survey_groups(cx, SurveyPurpose::Departure(id), groups);
        self.set_departure_stage(id, DepartureStage::Verifying(survey));
    }

    /// Takes every departure back to its first stage, so that each gets a new survey.
    pub(in crate::state) fn restart_departures(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
    ) {
        for (id, stage) in self.leaving() {
            if let DepartureStage::Verifying(survey) = stage {
                surveys.end_survey(view, survey);
            }
            self.set_departure_stage(id, DepartureStage::Moving);
        }
    }

    pub(in crate::state) fn mark_evicted(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        actor: &str,
        id: NodeId,
    ) {
        self.note_end_of_service(cx.view, cx.clock, recovery, id);
        let unerased_since =
            (!self.has_emptied_disk(cx.view, recovery, id)).then(|| cx.view.next_revision());
        if cx.view.format >= FormatVersion::V5 {
            self.records[&id].evicted_at = cx.view.next_revision();
            self.records[&id].was_drained = cx.view.condition(id).draining;
        }
        let record = &mut self.records[&id];
        (record.departure, record.closed, record.unerased_since) = (None, true, unerased_since);
        record.former_disks.forbid_resuming();
        self.note_rights(cx, recovery, id);
        cx.view.nodes[&id].membership = Membership::Evicted;
        self.publish_exit(cx, id);
        let ends_drain = cx.view.format >= FormatVersion::V8 && cx.view.condition(id).was_drained;
        let (actor, action) = match (ends_drain, unerased_since) {
            (true, None) => (actor, "drained"),
            // The operator ordered a drain, and no eviction.
            (true, Some(_)) => (CLUSTER_ACTOR, "evicted"),
            (false, _) => (actor, "evicted"),
        };
        cx.audit(actor, action, About::Cluster, cx.view.nodes[&id].name.clone());
    }

    /// The evicted node has no disk for certificates to list, and no catalog to get a sealing key for.
    pub(in crate::state) fn note_never_started(&mut self, cx: &mut Context, id: NodeId) {
        let is_storage = cx.view.is_storage(id);
        self.records[&id].unerased_since = (!is_storage).then_some(Revision(0));
        cx.change_condition(id, |condition| condition.has_erased_all = is_storage);
        self.publish_exit(cx, id);
    }

    /// An evicted node says that it has erased its disk. Returns whether certificates may take its word.
    pub(in crate::state) fn accept_erasure(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        incarnation: Incarnation,
    ) -> ControlResult<bool> {
        if cx.view.format >= FormatVersion::V4 && cx.view.is_former_key_node(id) {
            // The key node stays out for good. No key is as old as revision 0, so no new
            // certificate lists it.
            self.records[&id].unerased_since = Some(Revision(0));
            return Ok(true);
        }
        let is_present = cx.view.nodes.get(&id).is_some_and(|node| node.incarnation == incarnation);
        if !is_present || self.records[&id].closed {
            return invalid("the node must start again before it rejoins");
        }
        // A sick node runs while it leaves, and may have emptied its disk before its eviction.
        let left_empty = cx.view.format >= FormatVersion::V4
            && cx.view.is_evicted(id)
            && !self.records[&id].stays_out;
        if self.records[&id].unerased_since.take().is_some() || left_empty {
            cx.audit(CLUSTER_ACTOR, "disk-erased", About::Cluster, cx.view.nodes[&id].name.clone());
            if cx.view.format >= FormatVersion::V2 {
                self.records[&id].former_groups = Some(BTreeSet::new());
            }
            if !self.records[&id].stays_out {
                self.readmit(cx, id);
            }
            self.publish_exit(cx, id);
            return Ok(true);
        }
        // A restore may have learned of the erasure from another node's disk, whose word gives no addendum.
        Ok(cx.view.condition(id).has_erased_copies)
    }
}
