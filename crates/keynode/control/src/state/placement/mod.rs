//! Which nodes have each group and each range: groups' moves (rule 10) and refills (rule 11).
//!
//! The groups are in the view, so most rules here are functions of that alone.

mod deputies;
mod directory;
mod pairings;
mod returns;
mod splits;

use std::mem::take;

use imbl::Vector;
use keyfall_proto::catalog::{Position, RangeDescriptor, Span};
use keyfall_proto::view::{
    ClusterView, Code, Group, GroupMember, Membership, Move, NodeKind, Seats, count_nodes,
};
use keyfall_types::{FormatVersion, GroupEpoch, GroupId, NodeId, TenantId};

pub(super) use self::deputies::{add_deputy, remove_deputy};
pub use self::directory::Directory;
pub use self::pairings::NextPairing;
pub(super) use self::pairings::{EndedPairing, forget_pairings, give_up_pairs_of, pair_anew};
use self::returns::expect_return;
pub(super) use self::returns::{end_return, give_up_returns};
pub(super) use self::splits::split_groups;
use super::Members;
use super::context::Context;
use super::stored::Stored;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Placement {
    /// The first group of each batch that was made at one time, and so holds like shares of data.
    cohorts: Vec<GroupId>,
    directory: Directory,
    /// Only a snapshot of format 3 has any. Nothing reads them.
    ended_pairings: Vector<EndedPairing>,
}

impl Placement {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            cohorts: take(&mut stored.cohorts),
            directory: take(&mut stored.directory),
            ended_pairings: take(&mut stored.ended_pairings),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { cohorts, directory, ended_pairings } = self;
        stored.cohorts = cohorts;
        stored.directory = directory;
        stored.ended_pairings = ended_pairings;
    }

    pub fn cohorts(&self) -> &[GroupId] {
        &self.cohorts
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }
}

impl Placement {
    /// Where ranges begin among the tenant's names, in order.
    pub fn range_starts(&self, id: TenantId) -> Vec<Position> {
        let span = Span::of_tenant(id);
        let starts = self.directory.onward_from(&span.start).map(|range| &range.span.start);
        starts
            .skip_while(|it| **it <= span.start)
            .take_while(|it| span.contains(it))
            .cloned()
            .collect()
    }

    /// Makes a cohort of each code's groups that only `later` has, and returns those groups.
    fn note_later_cohorts(
        &mut self,
        view: &ClusterView,
        later: &ClusterView,
    ) -> Vec<(GroupId, Group)> {
        let mut unknown = Vec::new();
        for code in Code::ALL {
            let (first, known) = (view.next_group(code), unknown.len());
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

    pub(super) fn add_groups(
        &mut self,
        view: &mut ClusterView,
        first: GroupId,
        groups: &[impl AsRef<[NodeId]>],
    ) {
        let code = Code::of_group(first);
        let seat = |nodes: &[NodeId]| {
            let fits = count_nodes(nodes.iter().copied()) == nodes.len()
                && nodes.iter().all(|node| takes_groups(view, *node));
            let members = nodes.iter().map(|&node| GroupMember { node, filled: true });
            Seats::new(code, &Vec::from_iter(members)).filter(|_| fits).map(Group::new)
        };
        let groups: Option<Vec<_>> = groups.iter().map(|nodes| seat(nodes.as_ref())).collect();
        if let Some(groups) = groups.filter(|_| first == view.next_group(code)) {
            self.begin_cohort(first);
            view.groups.extend((first.0..).map(GroupId).zip(groups));
        }
    }

    /// `lost` has the entries that `range` overlaps and that have lost their majority.
    pub(super) fn note_range(&mut self, range: RangeDescriptor, lost: &[RangeDescriptor]) {
        self.directory.insert_beside(range, lost);
    }

    /// Adds the groups that only a lost part of the log has made.
    pub(super) fn add_lost_groups(
        &mut self,
        view: &mut ClusterView,
        lost: &ClusterView,
        least_epoch: u64,
    ) {
        for (id, mut group) in self.note_later_cohorts(view, lost) {
            (group.epoch.0, group.moving) = (group.epoch.0.max(least_epoch), None);
            view.groups.insert(id, group);
        }
    }

    pub(super) fn take_groups(&mut self, view: &mut ClusterView, later: &ClusterView) {
        self.note_later_cohorts(view, later);
        view.groups = later.groups.clone();
    }
}

pub(super) fn takes_groups(view: &ClusterView, node: NodeId) -> bool {
    let node = view.nodes.get(&node);
    node.is_some_and(|node| (node.kind, node.membership) == (NodeKind::Storage, Membership::Member))
}

pub(super) fn group_at(view: &ClusterView, id: GroupId, epoch: GroupEpoch) -> Option<&Group> {
    view.groups.get(&id).filter(|group| group.epoch == epoch)
}

fn change_group(view: &mut ClusterView, id: GroupId) -> &mut Group {
    let group = &mut view.groups[&id];
    group.epoch = group.epoch.next();
    group
}

/// The node may have lost anything, so nothing that it said or was sent counts any more.
pub(super) fn unfill(cx: &mut Context, node: NodeId) {
    abort_moves_to(cx, node);
    give_up_returns(cx, node);
    unfill_seats(cx.view, node);
}

pub(super) fn unfill_seats(view: &mut ClusterView, node: NodeId) {
    for id in view.groups_kept_on(node).map(|(id, _)| id).collect::<Vec<_>>() {
        for member in change_group(view, id).members.iter_mut().filter(|m| m.node == node) {
            member.filled = false;
        }
    }
}

/// The node's disk may have forgotten a copy that it acknowledged. A new epoch makes the other members
/// refuse the rest of that write, which could otherwise arrive after the node has compared (rule 11).
pub(super) fn end_writes_of_earlier_start(view: &mut ClusterView, members: &Members, node: NodeId) {
    if view.format < FormatVersion::V7 {
        return;
    }
    // A move has raised its group's epoch already, and its fill need not begin again.
    let open = view.groups_kept_on(node).filter(|(_, group)| {
        group.moving.is_none() && group.witnesses().any(|witness| witness == node)
    });
    // A fill of the earlier start may have counted copies that this one removes.
    let refilled = view.groups_kept_on(node).filter(|(_, group)| {
        members.may_have_destroyed_copies(view, node) && group.witnesses().all(|it| it != node)
    });
    for id in open.chain(refilled).map(|(id, _)| id).collect::<Vec<_>>() {
        change_group(view, id);
    }
}

pub(super) fn abort_moves_to(cx: &mut Context, node: NodeId) {
    let arriving = cx.view.groups_kept_on(node).filter(|(_, group)| !group.has_member(node));
    for id in arriving.map(|(id, _)| id).collect::<Vec<_>>() {
        abort_move(cx, id);
    }
}

pub(super) fn abort_move(cx: &mut Context, id: GroupId) {
    if let Some(step) = change_group(cx.view, id).moving.take() {
        end_return(cx, step.from, id);
    }
}

/// Whether the group is still at `epoch`, and can begin this move.
pub(super) fn may_start_move(
    view: &ClusterView,
    id: GroupId,
    epoch: GroupEpoch,
    step: Move,
) -> bool {
    let fits = |group: &Group| group.moving.is_none() && group.has_place_for(step);
    takes_groups(view, step.to) && group_at(view, id, epoch).is_some_and(fits)
}

pub(super) fn begin_move(cx: &mut Context, members: &Members, id: GroupId, step: Move) {
    change_group(cx.view, id).moving = Some(step);
    expect_return(cx, members, id, step);
}

/// Gives the seat to an unfilled member at once, with no move.
pub(super) fn replace_member(view: &mut ClusterView, id: GroupId, Move { from, to }: Move) {
    for member in change_group(view, id).members.iter_mut().filter(|m| m.node == from) {
        *member = GroupMember { node: to, filled: false };
    }
}

/// Makes the node a witness. Returns whose seat it has: that of the member whose move ends, or its own.
pub(super) fn seat_as_filled(view: &mut ClusterView, id: GroupId, node: NodeId) -> NodeId {
    let replaced = match view.groups[&id].moving {
        Some(Move { from, to }) if to == node => {
            change_group(view, id).moving = None;
            from
        }
        _ => node,
    };
    for member in view.groups[&id].members.iter_mut().filter(|m| m.node == replaced) {
        *member = GroupMember { node, filled: true };
    }
    replaced
}

/// Gives every group a new epoch, of at least `floor`. A lost control may have used the lower ones.
pub(super) fn raise_epochs_to(view: &mut ClusterView, floor: u64) {
    for id in view.groups.keys().copied().collect::<Vec<_>>() {
        let epoch = &mut view.groups[&id].epoch;
        *epoch = GroupEpoch(floor.max(epoch.0 + 1));
    }
}
