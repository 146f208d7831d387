//! Draining and evicting nodes. A node goes only once its data is confirmed elsewhere.

use std::collections::BTreeSet;

use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{NodeChange, Order, quoted};
use keyfall_proto::view::{Membership, NodeKind};
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId, Revision, Start, SurveyId};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, Gap, State, SurveyPurpose, Without, invalid};
use crate::rebuilds::lost_majority;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Stays a member, holding nothing, until it stops.
    Drain,
    Evict,
    /// It was down or sick for too long. Ends if it is fit again in time.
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
    actor: String,
    /// Version 1 surveys only the groups that the node has left since.
    former_groups: BTreeSet<GroupId>,
    /// From this revision on, it was given no group.
    #[serde(default, with = "keyfall_types::since_v2")]
    since: Revision,
    /// Whether the node has yet said that its files of the access log are handed over. `None` if it
    /// has said nothing of them since it began to leave.
    #[serde(default, with = "keyfall_types::since_v7")]
    has_handed_log_over: Option<bool>,
}

impl State {
    pub(super) fn change_member(
        &mut self,
        order: &Order,
        id: NodeId,
        change: NodeChange,
    ) -> ControlResult<()> {
        let Some(node) = self.view.nodes.get(&id).cloned() else {
            return Err(ControlError::NotFound(format!("there is no node {id}")));
        };
        if self.format() >= FormatVersion::V4 {
            self.check_change(id, change)?;
        }
        let (action, reason) = match change {
            NodeChange::Resume => {
                let gives_up_keys = self.awaits_known_keys(id) && self.may_have_stand_in(id);
                self.accept_place(&order.actor, id);
                if node.membership == Membership::Member {
                    self.give_up_earlier_disk(id);
                }
                if gives_up_keys {
                    self.nodes[&id].told_known_keys = node.start;
                }
                self.give_up_folder(&order.actor, id);
                return self.resume(&order.actor, id);
            }
            NodeChange::Drain => ("drain", Reason::Drain),
            NodeChange::Evict => ("evict", Reason::Evict),
            NodeChange::EvictSharingNames => ("evict-sharing-names", Reason::Evict),
        };
        if node.membership == Membership::Evicted {
            self.nodes[&id].was_drained &= !change.evicts();
            self.publish_exit(id);
            if !std::mem::replace(&mut self.nodes[&id].stays_out, true) {
                self.audit(&order.actor, action, About::Cluster, node.name);
                self.give_up_pairs_of(id);
            }
            return Ok(());
        }
        if node.membership == Membership::Member && !self.is_safe(Without::Member(id)) {
            self.audit(&order.actor, &format!("{action}-refused"), About::Cluster, node.name);
            return Err(ControlError::Blocked(Vec::new()));
        }
        self.audit(&order.actor, action, About::Cluster, node.name);
        if node.kind == NodeKind::Storage {
            self.nodes[&id].stays_out = true;
            self.give_up_pairs_of(id);
            self.begin_departure(&order.actor, id, reason);
            let shares = change == NodeChange::EvictSharingNames;
            self.change_condition(id, |it| it.gets_names = it.barred && shares);
        } else {
            self.evict(&order.actor, id);
        }
        Ok(())
    }

    /// Refuses an order that would give a node rights that it must not have.
    pub fn check_change(&self, id: NodeId, change: NodeChange) -> ControlResult<()> {
        let (name, record) = (quoted(&self.view.nodes[&id].name), &self.nodes[&id]);
        let reason = record.departure.as_ref().map(|leaving| leaving.reason);
        match change {
            NodeChange::Drain if reason == Some(Reason::Evict) => invalid(format!(
                "{name} is being evicted, and a drain would give it keys again; if you mean that, \
                 first run `keyfall node resume {name}`"
            )),
            NodeChange::Resume if record.is_outdated && self.is_up(id) => invalid(format!(
                "{name} started before the cluster came to format {}; start it on this release first",
                self.format()
            )),
            NodeChange::Resume if self.is_reported_stolen(id) => invalid(format!(
                "{name} is reported as stolen, and stays out until that incident is closed; see \
                 `keyfall incident show`"
            )),
            _ => Ok(()),
        }
    }

    /// Whether a leaving node has shown that its disk holds no ciphertext.
    pub fn has_emptied_disk(&self, id: NodeId) -> bool {
        let record = &self.nodes[&id];
        let empty_at = record.standing.as_ref().and_then(|standing| standing.empty_at);
        // Its standing ends with its lease and with control, but its word holds until its next start.
        let told_earlier = self.view.condition(id).has_emptied_disk
            && !(self.is_up(id) && self.has_started_since_restore(id))
            && !self.recalls_lost_end();
        record.departure.as_ref().is_some_and(|it| told_earlier || empty_at >= Some(it.since))
    }

    /// Call this whenever a departure begins or a node's standing changes. A standing ends with its
    /// lease, but a drain must go on waiting while its node restarts.
    pub(super) fn note_log_hand_over(&mut self, id: NodeId) {
        let done_at = self.nodes[&id].standing.as_ref().and_then(|it| it.log_handed_over_at);
        if let Some(done_at) =
            done_at.filter(|_| self.is_up(id) && self.format() >= FormatVersion::V7)
            && let Some(departure) = &mut self.nodes[&id].departure
        {
            departure.has_handed_log_over =
                departure.has_handed_log_over.max(Some(done_at >= departure.since));
        }
    }

    /// Whether this draining node may have the last copies of some of the access log.
    fn keeps_log(&self, id: NodeId) -> bool {
        let departure = self.nodes[&id].departure.as_ref();
        departure
            .is_some_and(|it| it.reason == Reason::Drain && it.has_handed_log_over == Some(false))
    }

    /// The nodes that may still be copying the access log because this one is leaving. If it is down,
    /// the others count its files as lost, since a wait would only hold up jobs.
    pub(super) fn handing_log_over(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        let has_files = self.is_up(id) && !id.is_further_disk();
        let since = self.nodes[&id].departure.as_ref().filter(|_| has_files).map(|it| it.since);
        let fit = self.view.gateways().map(|(id, _)| *id).filter(|id| self.view.is_fit(*id));
        // A node that is not trusted must not hold up an eviction. Nor must one that is draining, which
        // waits without limit for its own files.
        let is_awaited = move |other: &NodeId| {
            !self.view.is_denied_keys(*other)
                && (*other == id || !self.view.condition(*other).draining)
        };
        let copying = fit.filter(is_awaited).filter(move |id| {
            let done = self.nodes[id].standing.as_ref().and_then(|it| it.log_handed_over_at);
            done.is_some() && done < since
        });
        copying.chain(self.keeps_log(id).then_some(id))
    }

    /// Whether the cluster can get nothing more from this drained node, which is too sick to empty its
    /// disk, or is down with files of the access log. Jobs wait for it as long as it is a member.
    pub fn is_drain_stuck(&self, id: NodeId) -> bool {
        self.view.condition(id).draining
            && !self.view.is_fit(id)
            && (!self.has_emptied_disk(id) || self.keeps_log(id) && !self.is_up(id))
            && self.gaps(Without::Disk(id)).iter().all(|gap| *gap == Gap::LogToHandOver(id))
    }

    pub(super) fn evict_silent(&mut self, id: NodeId) {
        if self.is_drain_stuck(id) {
            return self.evict(CLUSTER_ACTOR, id);
        }
        let silent = self.staying_storage().any(|(other, _)| other == id) && !self.view.is_fit(id);
        if silent && self.is_safe(Without::Member(id)) {
            let name = self.view.nodes[&id].name.clone();
            self.audit(CLUSTER_ACTOR, "evict", About::Cluster, name);
            self.begin_departure(CLUSTER_ACTOR, id, Reason::Silent);
        }
    }

    pub(super) fn begin_departure(&mut self, actor: &str, id: NodeId, reason: Reason) {
        let since =
            if self.format() < FormatVersion::V2 { Revision(0) } else { self.next_revision() };
        let (stage, actor, former_groups) = (DepartureStage::Moving, actor.into(), BTreeSet::new());
        let record = &mut self.nodes[&id];
        record.departure = Some(match record.departure.take() {
            Some(earlier) => Departure { reason, actor, ..earlier },
            None => {
                Departure { reason, stage, actor, former_groups, since, has_handed_log_over: None }
            }
        });
        self.note_rights(id);
        self.note_log_hand_over(id);
        self.view.nodes[&id].membership = Membership::Leaving;
        self.publish_exit(id);
        self.abort_moves_to(id);
        self.release_deputies_on(id);
        if reason != Reason::Silent {
            self.give_up_returns(id);
        }
        self.advance_departure(id);
    }

    pub(super) fn resume(&mut self, actor: &str, id: NodeId) -> ControlResult<()> {
        let node = &self.view.nodes[&id];
        let is_out = node.membership == Membership::Evicted || self.view.is_abandoned(id);
        if node.kind != NodeKind::Storage && is_out {
            return invalid("an evicted key node cannot come back; add a new one");
        }
        self.audit(actor, "node-resume", About::Cluster, node.name.clone());
        self.note_return_of_stolen(id);
        let record = &mut self.nodes[&id];
        record.stays_out = false;
        if let Some(DepartureStage::Verifying(survey)) =
            record.departure.take().map(|old| old.stage)
        {
            self.end_survey(survey);
        }
        self.note_rights(id);
        if self.nodes[&id].unerased_since.is_none() {
            self.readmit(id);
        }
        self.publish_exit(id);
        Ok(())
    }

    /// An outage counts only while the node is a member. Otherwise the one that it was evicted for
    /// would evict it again, unless a renewal came first.
    fn readmit(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 && self.view.is_evicted(id) {
            let record = &mut self.nodes[&id];
            record.unfit_since = record.unfit_since.and(Some(self.uptime));
        }
        self.view.nodes[&id].membership = Membership::Member;
    }

    pub(super) fn forgive_silence(&mut self, id: NodeId) {
        if self.nodes[&id]
            .departure
            .as_ref()
            .is_some_and(|leaving| leaving.reason == Reason::Silent)
        {
            _ = self.resume(CLUSTER_ACTOR, id);
        }
    }

    pub(super) fn left_group(&mut self, id: NodeId, group: GroupId) {
        if let Some(departure) = &mut self.nodes[&id].departure {
            departure.former_groups.insert(group);
            self.advance_departure(id);
        }
    }

    pub(super) fn report_ranges(&mut self, ranges: Vec<RangeDescriptor>) {
        for range in ranges {
            let is_lost = |old: &&RangeDescriptor| {
                self.format() >= FormatVersion::V6 && lost_majority(self, old).is_some()
            };
            let lost =
                Vec::from_iter(self.directory.overlapping(&range.span).filter(is_lost).cloned());
            self.directory.insert_beside(range, &lost);
        }
        self.advance_departures();
    }

    pub(super) fn departure_verified(&mut self, id: NodeId, survey: SurveyId) {
        self.end_survey(survey);
        self.set_departure_stage(id, DepartureStage::Verified);
        self.advance_departure(id);
    }

    fn leaving(&self) -> Vec<(NodeId, DepartureStage)> {
        let records = self.nodes.iter();
        records.filter_map(|(id, record)| Some((*id, record.departure.as_ref()?.stage))).collect()
    }

    pub(super) fn void_departure_surveys(&mut self) {
        for (id, stage) in self.leaving() {
            if let DepartureStage::Verifying(survey) = stage {
                self.end_survey(survey);
            }
            self.set_departure_stage(id, DepartureStage::Moving);
        }
        self.advance_departures();
    }

    fn set_departure_stage(&mut self, id: NodeId, stage: DepartureStage) {
        if let Some(departure) = &mut self.nodes[&id].departure {
            departure.stage = stage;
        }
    }

    pub(super) fn advance_departures(&mut self) {
        self.leaving().into_iter().for_each(|(id, _)| self.advance_departure(id));
    }

    fn advance_departure(&mut self, id: NodeId) {
        let Some(departure) = self.nodes[&id].departure.clone() else { return };
        match departure.stage {
            DepartureStage::Moving if self.groups_kept_on(id).next().is_none() => {
                let groups = match self.format() {
                    FormatVersion::V1 => Some(departure.former_groups),
                    _ => self.nodes[&id].former_groups.clone(),
                };
                let survey = self.survey_groups(SurveyPurpose::Departure(id), groups);
                self.set_departure_stage(id, DepartureStage::Verifying(survey));
            }
            _ if self.is_safe(Without::Disk(id))
                && (departure.reason != Reason::Drain || !self.is_up(id)) =>
            {
                self.evict(&departure.actor, id);
            }
            _ => {}
        }
    }

    pub(super) fn evict(&mut self, actor: &str, id: NodeId) {
        self.note_end_of_service(id);
        let unerased_since = (!self.has_emptied_disk(id)).then(|| self.next_revision());
        if self.format() >= FormatVersion::V5 {
            self.nodes[&id].evicted_at = self.next_revision();
            self.nodes[&id].was_drained = self.view.condition(id).draining;
        }
        let record = &mut self.nodes[&id];
        (record.departure, record.closed, record.unerased_since) = (None, true, unerased_since);
        record.former_disks.forbid_resuming();
        self.note_rights(id);
        self.give_up_returns(id);
        self.view.nodes[&id].membership = Membership::Evicted;
        self.publish_exit(id);
        self.audit(actor, "evicted", About::Cluster, self.view.nodes[&id].name.clone());
        self.advance_jobs(self.jobs.keys().copied().collect::<Vec<_>>());
    }

    /// Whether this storage node is evicted, and the disk that it left with has no copies.
    pub(super) fn has_erased_copies(&self, id: NodeId) -> bool {
        let record = &self.nodes[&id];
        self.view.is_evicted(id)
            && record.unerased_since.is_none()
            && !record.former_disks.any_since(record.evicted_at)
    }

    /// Puts in the view how the node left, so that a restore from an older backup learns it.
    /// Call this whenever that may have changed.
    pub(super) fn publish_exit(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 {
            let was_drained = self.view.is_evicted(id) && self.nodes[&id].was_drained;
            let marks = (self.has_erased_copies(id), was_drained);
            self.change_condition(id, |it| (it.has_erased_copies, it.was_drained) = marks);
            self.publish_former_disks(id);
        }
    }

    pub fn check_catalogs_erased(&self, id: NodeId, start: Start) -> ControlResult<()> {
        if !self.is_present_start(id, start) || self.nodes[&id].closed {
            return invalid("the node must start again");
        } else if self.nodes[&id].unerased_since.is_some() {
            return invalid("the node has yet to hand its copies over");
        }
        Ok(())
    }

    /// Only an operator gives the sealing key back, since whoever has the node's identity can claim
    /// to have found another disk.
    pub(super) fn catalogs_erased(&mut self, id: NodeId, start: Start) -> ControlResult<()> {
        self.check_catalogs_erased(id, start)?;
        let record = &self.nodes[&id];
        // It may run on an empty directory, while the disk that it was evicted with is not mounted.
        let has_other_disk = record.former_disks.any_since(record.evicted_at);
        let stays_out = self.view.is_evicted(id) && record.stays_out && !record.was_drained;
        if stays_out && !has_other_disk && !self.view.condition(id).has_erased_all {
            self.change_condition(id, |condition| condition.has_erased_all = true);
            let name = self.view.nodes[&id].name.clone();
            self.audit(CLUSTER_ACTOR, "catalogs-erased", About::Cluster, name);
        }
        Ok(())
    }

    pub(super) fn disk_erased(
        &mut self,
        id: NodeId,
        incarnation: Incarnation,
    ) -> ControlResult<()> {
        if self.format() >= FormatVersion::V4 && self.view.is_former_key_node(id) {
            // It stays out for good, but no key is as old as this.
            self.nodes[&id].unerased_since = Some(Revision(0));
            self.note_erased_disk(id);
            return Ok(());
        }
        let is_present =
            self.view.nodes.get(&id).is_some_and(|node| node.incarnation == incarnation);
        if !is_present || self.nodes[&id].closed {
            return invalid("the node must start again before it rejoins");
        }
        // A sick node runs while it leaves, and may have emptied its disk before its eviction.
        let left_empty = self.format() >= FormatVersion::V4
            && self.view.is_evicted(id)
            && !self.nodes[&id].stays_out;
        if self.nodes[&id].unerased_since.take().is_some() || left_empty {
            self.audit(
                CLUSTER_ACTOR,
                "disk-erased",
                About::Cluster,
                self.view.nodes[&id].name.clone(),
            );
            self.note_erased_disk(id);
            if self.format() >= FormatVersion::V2 {
                self.nodes[&id].former_groups = Some(BTreeSet::new());
            }
            if !self.nodes[&id].stays_out {
                self.readmit(id);
            }
            self.publish_exit(id);
        } else if self.view.condition(id).has_erased_copies {
            // A restore has that from another node's disk, on whose word no addendum is signed.
            self.note_erased_disk(id);
        }
        Ok(())
    }
}
