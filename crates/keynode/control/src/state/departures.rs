//! Draining and evicting nodes. A node goes only once its data is confirmed elsewhere.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{NodeChange, Order};
use keyfall_proto::view::{COPIES, MAJORITY, Membership, NodeKind, Survey};
use keyfall_types::{GroupId, Incarnation, NodeId, SurveyId};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, Gap, State, SurveyPurpose, invalid};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Stays a member, holding nothing, until it stops.
    Drain,
    Evict,
    /// Ends if the node comes back in time.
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
    former_groups: BTreeSet<GroupId>,
}

impl State {
    pub(super) fn change_node(
        &mut self,
        order: &Order,
        id: NodeId,
        change: NodeChange,
    ) -> ControlResult<()> {
        let Some(node) = self.view.nodes.get(&id).cloned() else {
            return Err(ControlError::NotFound(format!("there is no node {id}")));
        };
        let (action, reason) = match change {
            NodeChange::Resume => return self.resume(&order.actor, id),
            NodeChange::Drain => ("drain", Reason::Drain),
            NodeChange::Evict => ("evict", Reason::Evict),
        };
        if node.membership == Membership::Evicted {
            if !std::mem::replace(&mut self.nodes[&id].stays_out, true) {
                self.audit(&order.actor, action, About::Cluster, node.name);
            }
            return Ok(());
        }
        if node.membership == Membership::Member && !self.departure_gaps(id).is_empty() {
            self.audit(&order.actor, &format!("{action}-refused"), About::Cluster, node.name);
            return Err(ControlError::Blocked(Vec::new()));
        }
        self.audit(&order.actor, action, About::Cluster, node.name);
        if node.kind == NodeKind::Storage {
            self.nodes[&id].stays_out = true;
            self.begin_departure(&order.actor, id, reason);
        } else {
            self.evict(&order.actor, id);
        }
        Ok(())
    }

    /// Why the node cannot leave without risk to data or keys.
    pub fn departure_gaps(&self, id: NodeId) -> Vec<Gap> {
        match self.view.nodes[&id].kind {
            NodeKind::KeyLearner => Vec::new(),
            NodeKind::KeyVoter => self.voter_departure_gaps(id),
            NodeKind::Storage
                if self.staying_storage().filter(|(n, _)| *n != id).count() < COPIES =>
            {
                vec![Gap::TooFewNodes(id)]
            }
            NodeKind::Storage => {
                let mut missing = BTreeSet::new();
                for (_, group) in self.groups_kept_on(id).filter(|(_, group)| group.has_member(id))
                {
                    let ready: Vec<_> = self.view.witnesses_up(group).collect();
                    if ready.len() < MAJORITY {
                        missing.extend(group.nodes().filter(|n| *n != id && !ready.contains(n)));
                    }
                }
                missing.into_iter().map(Gap::NeededAsSource).collect()
            }
        }
    }

    /// Most of the remaining voters must be up, and hold every key (rule 5).
    fn voter_departure_gaps(&self, id: NodeId) -> Vec<Gap> {
        let remaining: Vec<_> = self.view.key_voters().filter(|voter| *voter != id).collect();
        let newest_key = self.newest_key_revision();
        let is_ready =
            |voter: &NodeId| self.is_up(*voter) && self.nodes[voter].keys.held >= newest_key;
        let lagging: Vec<_> = remaining.iter().copied().filter(|voter| !is_ready(voter)).collect();
        if remaining.len() < 2 {
            vec![Gap::TooFewNodes(id)]
        } else if lagging.len() * 2 >= remaining.len() {
            lagging.into_iter().map(Gap::KeyNotHeld).collect()
        } else {
            Vec::new()
        }
    }

    pub(super) fn evict_silent(&mut self, id: NodeId) {
        let silent = self.staying_storage().any(|(other, node)| other == id && !node.up);
        if silent && self.departure_gaps(id).is_empty() {
            let name = self.view.nodes[&id].name.clone();
            self.audit(CLUSTER_ACTOR, "evict", About::Cluster, name);
            self.begin_departure(CLUSTER_ACTOR, id, Reason::Silent);
        }
    }

    fn begin_departure(&mut self, actor: &str, id: NodeId, reason: Reason) {
        let (stage, former_groups) = (self.nodes[&id].departure.take())
            .map_or((DepartureStage::Moving, BTreeSet::new()), |old| {
                (old.stage, old.former_groups)
            });
        self.nodes[&id].departure =
            Some(Departure { reason, stage, actor: actor.into(), former_groups });
        self.view.nodes[&id].membership = Membership::Leaving;
        self.abort_moves_to(id);
        self.advance_departure(id);
    }

    fn resume(&mut self, actor: &str, id: NodeId) -> ControlResult<()> {
        let node = &self.view.nodes[&id];
        if node.kind != NodeKind::Storage && node.membership == Membership::Evicted {
            return invalid("an evicted key node cannot come back; add a new one");
        }
        self.audit(actor, "node-resume", About::Cluster, node.name.clone());
        let record = &mut self.nodes[&id];
        record.stays_out = false;
        if let Some(DepartureStage::Verifying(survey)) =
            record.departure.take().map(|old| old.stage)
        {
            self.end_survey(survey);
        }
        if self.nodes[&id].unerased_since.is_none() {
            self.view.nodes[&id].membership = Membership::Member;
        }
        Ok(())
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
        ranges.into_iter().for_each(|range| self.directory.insert(range));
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

    /// A witness has lost its disk, so what it confirmed may be gone.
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
                let survey = Survey {
                    span: Span::everything(),
                    groups: Some(departure.former_groups),
                    copies_needed: MAJORITY as u8,
                    accepts_revoked: true,
                };
                let survey = self.start_survey(SurveyPurpose::Departure(id), survey);
                self.set_departure_stage(id, DepartureStage::Verifying(survey));
            }
            DepartureStage::Verified
                if self.directory.ranges_on(id) == 0
                    && (departure.reason != Reason::Drain || !self.is_up(id)) =>
            {
                self.evict(&departure.actor, id);
            }
            _ => {}
        }
    }

    fn evict(&mut self, actor: &str, id: NodeId) {
        let revision = self.next_revision();
        let record = &mut self.nodes[&id];
        (record.departure, record.closed, record.unerased_since) = (None, true, Some(revision));
        self.view.nodes[&id].membership = Membership::Evicted;
        self.audit(actor, "evicted", About::Cluster, self.view.nodes[&id].name.clone());
        self.advance_jobs(self.jobs.keys().copied().collect::<Vec<_>>());
    }

    pub(super) fn disk_erased(
        &mut self,
        id: NodeId,
        incarnation: Incarnation,
    ) -> ControlResult<()> {
        let is_present =
            self.view.nodes.get(&id).is_some_and(|node| node.incarnation == incarnation);
        if !is_present || self.nodes[&id].closed {
            return invalid("the node must start again before it rejoins");
        }
        if self.nodes[&id].unerased_since.take().is_some() {
            self.audit(
                CLUSTER_ACTOR,
                "disk-erased",
                About::Cluster,
                self.view.nodes[&id].name.clone(),
            );
            if !self.nodes[&id].stays_out {
                self.view.nodes[&id].membership = Membership::Member;
            }
        }
        Ok(())
    }
}
