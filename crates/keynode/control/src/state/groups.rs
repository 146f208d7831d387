//! Placement groups: their moves (rule 10) and their refills (rule 11).

mod deputies;
mod returns;
mod splits;
mod stand_ins;

use keyfall_proto::control::{ControlResult, GroupFilled};
use keyfall_proto::operator::quoted;
use keyfall_proto::view::{
    ClusterView, Code, Group, GroupMember, Membership, Move, NodeKind, Seats, count_nodes,
};
use keyfall_types::{FormatVersion, GroupEpoch, GroupId, NodeId};

use super::{State, Step, invalid};

impl State {
    pub fn groups_kept_on(&self, node: NodeId) -> impl Iterator<Item = (GroupId, &Group)> {
        let groups = self.view.groups.iter().map(|(id, group)| (*id, group));
        groups.filter(move |(_, group)| group.is_kept_on(node))
    }

    pub fn next_group(&self, code: Code) -> GroupId {
        self.view.origins(code).map_or(code.group_ids().start, |it| GroupId(it.end() + 1))
    }

    /// The seats of the largest group, which is the fewest nodes that must stay.
    pub fn most_seats(&self) -> usize {
        self.view.codes().max().unwrap_or_default().seats()
    }

    /// Makes a cohort of each code's groups that only `later` has, and returns those groups.
    pub(super) fn note_later_cohorts(&mut self, later: &ClusterView) -> Vec<(GroupId, Group)> {
        let mut unknown = Vec::new();
        for code in Code::ALL {
            let (first, known) = (self.next_group(code), unknown.len());
            let groups = later.groups_with(code).filter(|(id, _)| *id >= first);
            unknown.extend(groups.map(|(id, group)| (id, group.clone())));
            if unknown.len() > known {
                self.begin_cohort(first);
            }
        }
        unknown
    }

    fn begin_cohort(&mut self, first: GroupId) {
        self.cohorts.insert(self.cohorts.partition_point(|other| *other <= first), first);
    }

    pub(super) fn take_step(&mut self, step: Step) {
        match step {
            Step::AddGroups { first, members } => self.add_groups(first, &members),
            Step::AddCodedGroups((first, members)) => self.add_groups(first, &members),
            Step::StartMove(id, epoch, step) => {
                let fits = |group: &Group| group.moving.is_none() && group.has_place_for(step);
                if self.takes_groups(step.to) && self.group_at(id, epoch).is_some_and(fits) {
                    if self.retired_members(&self.view.groups[&id]).any(|it| it == step.from) {
                        return self.replace_retired(id, step);
                    }
                    self.change_group(id).moving = Some(step);
                    self.expect_return(id, step);
                    self.nodes[&step.to]
                        .former_groups
                        .iter_mut()
                        .for_each(|ids| _ = ids.insert(id));
                }
            }
            Step::AbortMove(id, epoch) => {
                if self.group_at(id, epoch).is_some() {
                    self.abort_move(id);
                }
            }
            Step::AppointDeputy((id, step)) => self.appoint_deputy(id, step),
            Step::ReleaseDeputy((id, epoch, member)) => {
                if self.group_at(id, epoch).is_some() {
                    self.release_deputy(id, member);
                }
            }
            Step::SurveyWithout((tenant, excuses)) => self.survey_without(tenant, excuses),
            Step::SplitGroups(ids) => self.split_groups(&ids),
            Step::EvictSilent(node) => self.evict_silent(node),
            Step::SetBehind(nodes) => self.mark(&nodes, |condition| &mut condition.behind),
            Step::SetLimping(limps) => self.set_limping(&limps),
            Step::SetRestless(grades) => self.set_restless(&grades),
            Step::Pair(next) => self.pair_anew(next),
            Step::SetAhead(nodes) => self.mark(&nodes, |condition| &mut condition.ahead),
        }
    }

    /// The new member is unfilled, as an empty disk is. Whoever has the group's copies hands them over,
    /// and keeps them until enough members have them.
    fn replace_retired(&mut self, id: GroupId, Move { from, to }: Move) {
        for member in self.change_group(id).members.iter_mut().filter(|m| m.node == from) {
            *member = GroupMember { node: to, filled: false };
        }
        self.release_deputy(id, from);
        self.void_surveys();
        self.left_group(from, id);
    }

    fn takes_groups(&self, node: NodeId) -> bool {
        let node = self.view.nodes.get(&node);
        node.is_some_and(|node| {
            (node.kind, node.membership) == (NodeKind::Storage, Membership::Member)
        })
    }

    fn group_at(&self, id: GroupId, epoch: GroupEpoch) -> Option<&Group> {
        self.view.groups.get(&id).filter(|group| group.epoch == epoch)
    }

    fn change_group(&mut self, id: GroupId) -> &mut Group {
        let group = &mut self.view.groups[&id];
        group.epoch = group.epoch.next();
        group
    }

    fn add_groups(&mut self, first: GroupId, groups: &[impl AsRef<[NodeId]>]) {
        let code = Code::of_group(first);
        let seat = |nodes: &[NodeId]| {
            let fits = count_nodes(nodes.iter().copied()) == nodes.len()
                && nodes.iter().all(|node| self.takes_groups(*node));
            let members = nodes.iter().map(|&node| GroupMember { node, filled: true });
            Seats::new(code, &Vec::from_iter(members)).filter(|_| fits).map(Group::new)
        };
        let groups: Option<Vec<_>> = groups.iter().map(|nodes| seat(nodes.as_ref())).collect();
        if let Some(groups) = groups.filter(|_| first == self.next_group(code)) {
            self.begin_cohort(first);
            self.view.groups.extend((first.0..).map(GroupId).zip(groups));
        }
    }

    pub(super) fn group_filled(&mut self, node: NodeId, filled: &GroupFilled) -> ControlResult<()> {
        let id = filled.group;
        if self.view.nodes.get(&node).is_none_or(|node| node.incarnation != filled.incarnation) {
            return invalid("the node has a newer incarnation");
        }
        if self.view.groups.get(&id).is_some_and(|group| group.witnesses().any(|n| n == node)) {
            return Ok(());
        }
        let Some(group) = self.group_at(id, filled.epoch).filter(|group| group.is_kept_on(node))
        else {
            return invalid(format!("group {id} has changed since epoch {}", filled.epoch));
        };
        if self.may_have_destroyed_copies(node) {
            return invalid("the node has copies under a destroyed key, and must start again");
        }
        // The group would take writes on stand-ins alone, and lose them when the disks return.
        if group.has_too_few_witnesses()
            && self.nodes[&node].former_disks.awaits_one_before(filled.incarnation)
        {
            return invalid(format!(
                "too many of its members have other disks than before; start them on those, or if \
                 they are lost, run `keyfall node resume {}`",
                quoted(&self.view.nodes[&node].name)
            ));
        }
        if self.must_not_join(node, group) {
            return invalid(format!(
                "the cluster still waits for this node's earlier disk; start it on that, or if it is \
                 lost, run `keyfall node resume {}`",
                quoted(&self.view.nodes[&node].name)
            ));
        }
        let replaced = match group.moving {
            Some(Move { from, to }) if to == node => {
                self.change_group(id).moving = None;
                from
            }
            _ => node,
        };
        for member in self.view.groups[&id].members.iter_mut().filter(|m| m.node == replaced) {
            *member = GroupMember { node, filled: true };
        }
        if replaced != node {
            self.release_deputy(id, replaced);
            self.end_return(node, id);
            self.nodes[&replaced].former_groups.iter_mut().for_each(|ids| _ = ids.insert(id));
        }
        if filled.in_doubt {
            // What the ranges have confirmed may not hold for these members (rule 4).
            self.void_catalog_proofs();
            self.advance_jobs(self.jobs.keys().copied().collect::<Vec<_>>());
            self.void_departure_surveys();
            self.doubt_groups([id].into());
        }
        if replaced != node {
            self.left_group(replaced, id);
        }
        Ok(())
    }

    /// The members of the group, and the nodes that it has been on. A node is evicted only once the
    /// members have every live chunk.
    pub fn possible_holders(&self, group: GroupId) -> Vec<NodeId> {
        let present = Vec::from_iter(self.view.groups_overlapping(group));
        let may_hold = |id: &NodeId| {
            let former = self.nodes[id].former_groups.as_ref();
            present.iter().any(|(_, group)| group.is_held_on(*id))
                || former.is_none_or(|ids| ids.iter().any(|id| id.overlaps(group)))
        };
        self.storage_members().map(|(id, _)| id).filter(may_hold).collect()
    }

    /// The node may have lost anything, so nothing that it said or was sent counts any more.
    pub(super) fn unfill(&mut self, node: NodeId) {
        self.abort_moves_to(node);
        self.give_up_returns(node);
        self.unfill_seats(node);
    }

    pub(super) fn unfill_seats(&mut self, node: NodeId) {
        for id in self.groups_kept_on(node).map(|(id, _)| id).collect::<Vec<_>>() {
            for member in self.change_group(id).members.iter_mut().filter(|m| m.node == node) {
                member.filled = false;
            }
        }
    }

    /// The node's disk may have forgotten a copy that it acknowledged. A new epoch makes the other members
    /// refuse the rest of that write, which could otherwise arrive after the node has compared (rule 11).
    pub(super) fn end_writes_of_earlier_start(&mut self, node: NodeId) {
        if self.format() < FormatVersion::V7 {
            return;
        }
        // A move has raised its group's epoch already, and its fill need not begin again.
        let open = self.groups_kept_on(node).filter(|(_, group)| {
            group.moving.is_none() && group.witnesses().any(|witness| witness == node)
        });
        // A fill of the earlier start may have counted copies that this one removes.
        let refilled = self.groups_kept_on(node).filter(|(_, group)| {
            self.may_have_destroyed_copies(node) && group.witnesses().all(|it| it != node)
        });
        for id in open.chain(refilled).map(|(id, _)| id).collect::<Vec<_>>() {
            self.change_group(id);
        }
    }

    pub(super) fn abort_moves_to(&mut self, node: NodeId) {
        let arriving = self.groups_kept_on(node).filter(|(_, group)| !group.has_member(node));
        for id in arriving.map(|(id, _)| id).collect::<Vec<_>>() {
            self.abort_move(id);
        }
    }

    fn abort_move(&mut self, id: GroupId) {
        if let Some(step) = self.change_group(id).moving.take() {
            self.end_return(step.from, id);
        }
    }
}
