//! The planner's steps, and the end of a fill.

use keyfall_proto::control::{ControlResult, GroupFilled};
use keyfall_proto::operator::quoted;
use keyfall_proto::view::Move;
use keyfall_types::{FormatVersion, GroupEpoch, GroupId, NodeId};

use crate::state::context::cx;
use crate::state::{State, Step, invalid, placement};

impl State {
    pub(in crate::state) fn take_step(&mut self, step: Step) {
        match step {
            Step::AddGroups { first, members } => {
                self.placement.add_groups(&mut self.view, first, &members)
            }
            Step::AddCodedGroups((first, members)) => {
                self.placement.add_groups(&mut self.view, first, &members)
            }
            Step::StartMove(id, epoch, step) => self.start_move(id, epoch, step),
            Step::AbortMove(id, epoch) => {
                if placement::group_at(&self.view, id, epoch).is_some() {
                    placement::abort_move(cx!(self), id);
                }
            }
            Step::AppointDeputy((id, step)) => self.appoint_deputy(id, step),
            Step::ReleaseDeputy((id, epoch, member)) => {
                if placement::group_at(&self.view, id, epoch).is_some() {
                    self.release_deputy(id, member);
                }
            }
            Step::SurveyWithout((tenant, excuses)) => self.survey_without(tenant, excuses),
            Step::SplitGroups(ids) => placement::split_groups(cx!(self), &ids),
            Step::EvictSilent(node) => self.evict_silent(node),
            Step::Readmit(node) => self.members.readmit_with_copies(cx!(self), node),
            Step::SurveyUnread((node, tenant)) => {
                self.surveys.survey_unread(cx!(self), node, tenant)
            }
            Step::SetBehind(nodes) => {
                self.members.mark(cx!(self), &nodes, |condition| &mut condition.behind)
            }
            Step::SetLimping(limps) => self.members.set_limping(cx!(self), &limps),
            Step::SetRestless(grades) => self.members.set_restless(cx!(self), &grades),
            Step::Pair(next) => placement::pair_anew(&mut self.view, next),
            Step::SetAhead(nodes) => {
                self.members.mark(cx!(self), &nodes, |condition| &mut condition.ahead)
            }
        }
    }

    /// Replaces a retired member without copying from it. The new member is unfilled, as an empty
    /// disk is. Whoever has the group's copies hands them over, and keeps them until enough members
    /// have them.
    fn replace_retired(&mut self, id: GroupId, Move { from, to }: Move) {
        placement::replace_member(&mut self.view, id, Move { from, to });
        self.release_deputy(id, from);
        self.void_surveys();
        self.left_group(from, id);
    }

    pub(in crate::state) fn group_filled(
        &mut self,
        node: NodeId,
        filled: &GroupFilled,
    ) -> ControlResult<()> {
        let id = filled.group;
        if self.view.nodes.get(&node).is_none_or(|node| node.incarnation != filled.incarnation) {
            return invalid("the node has a newer incarnation");
        }
        if self.view.groups.get(&id).is_some_and(|group| group.witnesses().any(|n| n == node)) {
            return Ok(());
        }
        let Some(group) = placement::group_at(&self.view, id, filled.epoch)
            .filter(|group| group.is_kept_on(node))
        else {
            return invalid(format!("group {id} has changed since epoch {}", filled.epoch));
        };
        if self.members.may_have_destroyed_copies(&self.view, node) {
            return invalid("the node has copies under a destroyed key, and must start again");
        }
        // The group would take writes on stand-ins alone, and lose them when the disks return.
        if group.has_too_few_witnesses()
            && self.members[&node].former_disks.awaits_one_before(filled.incarnation)
        {
            return invalid(format!(
                "too many of its members have other disks than before; start them on those, or if \
                 they are lost, run `keyfall node resume {}`",
                quoted(&self.view.nodes[&node].name)
            ));
        }
        if self.members.must_not_join(&self.view, &self.clock, &self.placement, node, group) {
            return invalid(format!(
                "the cluster still waits for this node's earlier disk; start it on that, or if it is \
                 lost, run `keyfall node resume {}`",
                quoted(&self.view.nodes[&node].name)
            ));
        }
        let replaced = placement::seat_as_filled(&mut self.view, id, node);
        if replaced != node {
            self.release_deputy(id, replaced);
            placement::end_return(cx!(self), node, id);
            self.members.note_holding(replaced, id);
        }
        if filled.in_doubt {
            // What the ranges have confirmed may not hold for these members (rule 4).
            match self.format() >= FormatVersion::V8 {
                // A refill takes no witness away.
                true if replaced == node => {}
                true => self.jobs.void_proofs_counting(&mut self.view, &mut self.surveys, replaced),
                false => self.jobs.void_catalog_proofs(&mut self.view, &mut self.surveys),
            }
            self.advance_jobs(self.jobs.keys().copied().collect::<Vec<_>>());
            self.void_departure_surveys();
            self.surveys.doubt_groups(cx!(self), [id].into());
        }
        if replaced != node {
            self.left_group(replaced, id);
        }
        Ok(())
    }

    /// The group keeps its epoch, so that neither a write nor a fill has to begin again.
    fn appoint_deputy(&mut self, id: GroupId, step: Move) {
        let Some(group) = self.view.groups.get(&id) else { return };
        let is_new = group.has_place_for(step) && !group.has_deputy_on(step.to);
        if is_new
            && self.recovery.may_appoint_deputies(&self.view)
            && placement::takes_groups(&self.view, step.to)
        {
            self.release_deputy(id, step.from);
            placement::add_deputy(&mut self.view, id, step);
            self.members.note_holding(step.to, id);
        }
    }

    /// Ends a deputy's term. Unless it has taken the member's seat, it will drop copies that a
    /// survey may have counted, so the proofs that relied on it lapse.
    fn release_deputy(&mut self, id: GroupId, member: NodeId) {
        let deputy = placement::remove_deputy(&mut self.view, id, member);
        if deputy.is_some_and(|node| !self.view.groups[&id].has_member(node)) {
            self.jobs.void_proofs_without(&mut self.view, &mut self.surveys, member);
        }
    }

    pub(super) fn release_deputies_on(&mut self, node: NodeId) {
        for (id, group) in self.view.groups.clone() {
            for deputy in group.deputies.iter().filter(|deputy| deputy.node == node) {
                self.release_deputy(id, deputy.member);
            }
        }
    }

    fn start_move(&mut self, id: GroupId, epoch: GroupEpoch, step: Move) {
        if !placement::may_start_move(&self.view, id, epoch, step) {
            return;
        }
        if self
            .recovery
            .retired_members(&self.view, &self.view.groups[&id])
            .any(|it| it == step.from)
        {
            return self.replace_retired(id, step);
        }
        placement::begin_move(cx!(self), &self.members, id, step);
        self.members.note_holding(step.to, id);
    }
}
