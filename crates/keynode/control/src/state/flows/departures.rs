//! Draining and evicting nodes. A node goes only once its data is confirmed elsewhere.

use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{AbandonedNodes, NodeChange, Order};
use keyfall_proto::settings::Founder;
use keyfall_proto::view::{EVERY_DISK, Membership, NodeKind};
use keyfall_types::{FormatVersion, GroupId, Incarnation, NodeId, Start, SurveyId};

use crate::rebuilds::lost_majority;
use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{
    CLUSTER_ACTOR, DepartureStage, Gap, Reason, State, Without, check_name, invalid, placement,
};

impl State {
    pub(super) fn abandon(&mut self, actor: &str, order: &AbandonedNodes) -> ControlResult<()> {
        self.members.check_abandonment(&self.view, order)?;
        let mut has_lost_witness = false;
        for &id in &order.nodes {
            if !self.members.mark_abandoned(cx!(self), actor, id) {
                continue;
            }
            self.withdraw_unused_tokens(id);
            match self.view.nodes[&id].kind {
                _ if self.view.is_evicted(id) => {}
                NodeKind::Storage => {
                    has_lost_witness = true;
                    placement::give_up_pairs_of(&mut self.view, id);
                    self.begin_departure(actor, id, Reason::Evict);
                }
                NodeKind::KeyLearner => self.evict(actor, id),
                NodeKind::KeyVoter => {}
            }
        }
        // A survey may have counted copies on these disks, or rows that only they had.
        if has_lost_witness {
            self.void_surveys();
        }
        Ok(())
    }

    /// Control first hears of a node when it starts. So to withdraw an unused join token, it adds
    /// that node as one that an operator has evicted.
    pub(super) fn withdraw_node(&mut self, actor: &str, node: Founder) -> ControlResult<()> {
        check_name("node", &node.name)?;
        let id = node.id;
        match (self.view.nodes.get(&id), self.view.node_named(&node.name)) {
            // It has joined meanwhile, so the caller's next order finds it.
            (Some(known), _) if known.goes_by(&node.name) => return Ok(()),
            (None, Err(_)) if !id.is_further_disk() => {}
            _ => {
                return invalid(
                    "another node has that id or name; is this the cluster's own folder?",
                );
            }
        }
        self.audit(actor, "withdraw-node", About::Cluster, &node.name);
        self.add_node(node);
        self.members.keep_out(cx!(self), id);
        self.evict(actor, id);
        self.withdraw_unused_tokens(id);
        // A restored control may only have forgotten the node.
        if !self.recovery.was_restored() {
            self.members.note_never_started(cx!(self), id);
        }
        Ok(())
    }

    /// A storage node that has never started is sent away for good, since all its join tokens would
    /// work again if it were resumed. A key node never comes back anyway.
    fn withdraw_unused_tokens(&mut self, id: NodeId) {
        let is_unused = self.view.nodes[&id].start == Start(0) && !id.is_further_disk();
        if is_unused && self.view.is_storage(id) && self.format() >= FormatVersion::V8 {
            cx!(self).change_condition(id, |it| it.is_withdrawn = true);
        }
    }

    fn change_member(
        &mut self,
        order: &Order,
        id: NodeId,
        change: NodeChange,
    ) -> ControlResult<()> {
        let Some(node) = self.view.nodes.get(&id).cloned() else {
            return Err(ControlError::NotFound(format!("there is no node {id}")));
        };
        if self.format() >= FormatVersion::V4 {
            self.members.check_change(&self.view, id, change)?;
        }
        let (action, reason) = match change {
            NodeChange::Resume | NodeChange::ResumeNotStolen => {
                self.view.restoration.unconfirmed_key_nodes.remove(&id);
                return self.members.resume_by_order(
                    cx!(self),
                    &self.recovery,
                    &self.placement,
                    &mut self.surveys,
                    &order.actor,
                    id,
                );
            }
            NodeChange::Drain => ("drain", Reason::Drain),
            NodeChange::Evict => ("evict", Reason::Evict),
            NodeChange::EvictSharingNames => ("evict-sharing-names", Reason::Evict),
        };
        if node.membership == Membership::Evicted {
            if change.evicts() {
                self.withdraw_unused_tokens(id);
            }
            if self.members.confirm_eviction(cx!(self), id, change) {
                self.audit(&order.actor, action, About::Cluster, node.name);
                placement::give_up_pairs_of(&mut self.view, id);
            }
            return Ok(());
        }
        if node.membership == Membership::Member && !self.is_safe(Without::Member(id)) {
            self.audit(&order.actor, &format!("{action}-refused"), About::Cluster, node.name);
            return Err(ControlError::Blocked(Vec::new()));
        }
        self.audit(&order.actor, action, About::Cluster, node.name);
        if node.kind == NodeKind::Storage {
            self.members.keep_out(cx!(self), id);
            placement::give_up_pairs_of(&mut self.view, id);
            self.begin_departure(&order.actor, id, reason);
            if change.evicts() {
                self.withdraw_unused_tokens(id);
            }
            let shares = change == NodeChange::EvictSharingNames;
            cx!(self).change_condition(id, |it| it.gets_names = it.barred && shares);
        } else {
            self.evict(&order.actor, id);
        }
        Ok(())
    }

    /// Whether the cluster can get nothing more from this drained node, which is too sick to empty its
    /// disk, or is down with files of the access log. Jobs wait for it as long as it is a member.
    pub fn is_drain_stuck(&self, id: NodeId) -> bool {
        self.view.condition(id).draining
            && !self.view.is_fit(id)
            && (!self.members.has_emptied_disk(&self.view, &self.recovery, id)
                || self.members.keeps_log(id) && !self.view.is_up(id))
            && self.gaps(Without::Disk(id)).iter().all(|gap| *gap == Gap::LogToHandOver(id))
    }

    pub(super) fn evict_silent(&mut self, id: NodeId) {
        if self.is_drain_stuck(id) {
            return self.evict(CLUSTER_ACTOR, id);
        }
        let silent =
            self.view.staying_storage().any(|(other, _)| other == id) && !self.view.is_fit(id);
        if silent && self.is_safe(Without::Member(id)) {
            let name = self.view.nodes[&id].name.clone();
            self.audit(CLUSTER_ACTOR, "evict", About::Cluster, name);
            self.begin_departure(CLUSTER_ACTOR, id, Reason::Silent);
        }
    }

    pub(super) fn begin_departure(&mut self, actor: &str, id: NodeId, reason: Reason) {
        self.members.mark_leaving(cx!(self), &self.recovery, actor, id, reason);
        placement::abort_moves_to(cx!(self), id);
        self.release_deputies_on(id);
        if reason != Reason::Silent {
            placement::give_up_returns(cx!(self), id);
        }
        self.advance_departure(id);
    }

    pub(super) fn left_group(&mut self, id: NodeId, group: GroupId) {
        if self.members.note_left_group(id, group) {
            self.advance_departure(id);
        }
    }

    pub(in crate::state) fn report_ranges(&mut self, ranges: Vec<RangeDescriptor>) {
        for range in ranges {
            let is_lost = |old: &&RangeDescriptor| {
                self.format() >= FormatVersion::V6 && lost_majority(self, old).is_some()
            };
            let lost = Vec::from_iter(
                self.placement.directory().overlapping(&range.span).filter(is_lost).cloned(),
            );
            self.placement.note_range(range, &lost);
        }
        self.advance_departures();
    }

    pub(super) fn departure_verified(&mut self, id: NodeId, survey: SurveyId) {
        self.surveys.end_survey(&mut self.view, survey);
        self.members.set_departure_stage(id, DepartureStage::Verified);
        self.advance_departure(id);
    }

    pub(super) fn void_departure_surveys(&mut self) {
        self.members.restart_departures(&mut self.view, &mut self.surveys);
        self.advance_departures();
    }

    pub(super) fn advance_departures(&mut self) {
        self.members.leaving().into_iter().for_each(|(id, _)| self.advance_departure(id));
    }

    fn advance_departure(&mut self, id: NodeId) {
        let Some(departure) = self.members[&id].departure.clone() else { return };
        match departure.stage {
            DepartureStage::Moving if self.view.groups_kept_on(id).next().is_none() => {
                self.members.verify_departure(cx!(self), &mut self.surveys, id, departure);
            }
            _ if self.is_safe(Without::Disk(id))
                && (departure.reason != Reason::Drain || !self.view.is_up(id)) =>
            {
                self.evict(&departure.actor, id);
            }
            _ => {}
        }
    }

    pub(super) fn evict(&mut self, actor: &str, id: NodeId) {
        self.members.mark_evicted(cx!(self), &self.recovery, actor, id);
        placement::give_up_returns(cx!(self), id);
        self.advance_jobs(self.jobs.keys().copied().collect::<Vec<_>>());
    }

    pub(in crate::state) fn disk_erased(
        &mut self,
        id: NodeId,
        incarnation: Incarnation,
    ) -> ControlResult<()> {
        if self.members.accept_erasure(cx!(self), id, incarnation)? {
            self.evidence.note_erased_disk(cx!(self), &self.members, id);
        }
        Ok(())
    }

    /// An order for a node holds for all its disks or for none.
    pub(in crate::state) fn change_node(
        &mut self,
        order: &Order,
        addressee: NodeId,
        change: NodeChange,
    ) -> ControlResult<()> {
        let disks = self.view.members_meant_by(addressee);
        let change =
            if change == NodeChange::ResumeNotStolen { NodeChange::Resume } else { change };
        if change == NodeChange::Resume {
            for id in Vec::from_iter(self.view.disks_of(addressee.node())) {
                self.evidence.keep_theft_of_disk(&self.view, &self.members, id);
            }
        }
        if change == NodeChange::Drain && !self.drain_gaps(&disks).is_empty() {
            let first = &self.view.nodes[&disks[0]];
            let name = if disks.len() > 1 { first.node_name() } else { &first.name }.to_owned();
            self.audit(&order.actor, "drain-refused", About::Cluster, name);
            return Err(ControlError::Blocked(Vec::new()));
        } else if addressee.disk().number() != EVERY_DISK {
            return self.change_member(order, addressee, change);
        }
        let before = self.clone();
        let (view, runs) = (&before.view, disks.iter().any(|id| self.view.is_up(*id)));
        // An erased disk may be down only because it gets no sealing key, so the order resumes it
        // too. Before format 6 that holds only if it left with its node.
        let is_shut_out = |id: NodeId| {
            let first = id.node().first_disk();
            view.condition(id).has_erased_all
                && (view.is_evicted(first)
                    || view.condition(first).barred
                    || view.format >= FormatVersion::V6)
        };
        // Control cannot tell whether such a disk has failed, was taken out, or is still starting.
        let is_missing = |id: NodeId| {
            runs && !view.is_up(id) && before.members[&id].stays_out && !is_shut_out(id)
        };
        let mut meant = disks.iter().filter(|id| match change {
            NodeChange::Drain => !view.condition(**id).barred || !id.is_further_disk(),
            NodeChange::Resume => !is_missing(**id) || view.format >= FormatVersion::V7,
            _ => true,
        });
        let outcome = meant.try_for_each(|id| {
            if change == NodeChange::Resume && is_missing(*id) {
                self.members.resume_on_return(cx!(self), &self.recovery, &order.actor, *id);
                return Ok(());
            }
            self.change_member(order, *id, change)?;
            if id.is_further_disk() && view.is_evicted(*id) && !view.is_up(*id) {
                self.members.await_start_to_rejoin(cx!(self), *id);
            }
            Ok(())
        });
        if outcome.is_err() {
            *self = before.clone();
        }
        if let Err(ControlError::Blocked(_)) = outcome {
            let action = if change.evicts() { "evict-refused" } else { "drain-refused" };
            self.audit(&order.actor, action, About::Cluster, view.nodes[&disks[0]].node_name());
        }
        outcome
    }
}
