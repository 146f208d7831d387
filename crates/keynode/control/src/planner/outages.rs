//! Which storage nodes have been down or sick for long enough that the cluster does without them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::view::{Code, Group, Membership};
use keyfall_types::NodeId;

use super::{Ages, can_wait};
use crate::state::State;

/// An outage that has lasted this part of `evict_after` is more than a restart.
const RESTART_DIVISOR: u32 = 10;

pub struct Outages<'a> {
    state: &'a State,
    /// For how long each storage member that is down or sick has been so.
    lasted: BTreeMap<NodeId, Duration>,
}

impl<'a> Outages<'a> {
    pub fn of(state: &'a State, ages: &impl Ages) -> Self {
        let unfit = state.view.storage_members().filter(|(id, _)| !state.view.is_fit(*id));
        let lasted = unfit.map(|(id, node)| match node.up {
            true => (id, state.members.unfit_for(&state.clock, id)),
            false => (id, state.members.unfit_for(&state.clock, id).max(ages.silence(id))),
        });
        Self { state, lasted: lasted.collect() }
    }

    /// Whether so many nodes fail that the fault is more likely the network's or a key node's.
    ///
    /// One zone may fail as a whole, so the worst is left out. So are the nodes that an operator
    /// has sent away. Of the rest, a third may fail. A node fails if most of its disks do.
    pub fn is_widespread(&self) -> bool {
        let add = |(unfit, all): &mut (usize, usize), is_unfit: bool| {
            (*unfit, *all) = (*unfit + usize::from(is_unfit), *all + 1);
        };
        let (mut nodes, mut zones) = (BTreeMap::new(), BTreeMap::new());
        for (id, disk) in self.state.view.storage_members() {
            let is_unfit = self.lasted.contains_key(&id);
            if !(is_unfit && self.state.members[&id].stays_out) {
                add(nodes.entry((&disk.zone, id.node())).or_default(), is_unfit);
            }
        }
        for ((zone, _), (unfit, all)) in nodes {
            add(zones.entry(zone).or_default(), unfit * 2 > all);
        }
        let unfit: usize = zones.values().map(|zone| zone.0).sum();
        let all: usize = zones.values().map(|zone| zone.1).sum();
        let explains_it = |(unfit_there, there): &(usize, usize)| {
            all - there >= Code::Copies.seats() && (unfit - unfit_there) * 3 <= all - there
        };
        unfit * 3 > all && !zones.values().any(explains_it)
    }

    /// The staying nodes that have been down or sick for `evict_after`.
    pub fn overdue(&self) -> BTreeSet<NodeId> {
        self.staying_after(self.state.view.settings.evict_after).collect()
    }

    /// The nodes whose seats need others, and that cannot do their work until then.
    pub fn lost(&self) -> BTreeSet<NodeId> {
        let members = self.state.view.storage_members();
        let leaving = members.filter(|(_, node)| node.membership != Membership::Member);
        let gone = leaving.map(|(id, _)| id).filter(|id| !can_wait(self.state, *id));
        gone.chain(self.overdue()).collect()
    }

    /// The drained nodes that have been too sick to empty their disks for `evict_after`.
    pub(super) fn stuck_drains(&self) -> impl Iterator<Item = NodeId> {
        let limit = self.state.view.settings.evict_after;
        let overdue = self.lasted.iter().filter(move |(_, lasted)| **lasted >= limit);
        overdue.map(|(id, _)| *id).filter(|id| self.state.is_drain_stuck(*id))
    }

    /// The staying nodes that a job waits for, and that are not just restarting.
    pub(super) fn awaited_by_jobs(&self) -> BTreeSet<NodeId> {
        let is_awaited = |id: &NodeId| {
            let incarnation = self.state.view.nodes[id].incarnation;
            self.state.jobs.values().any(|job| !job.has_report(*id, incarnation))
        };
        self.staying_after(self.restart_time()).filter(is_awaited).collect()
    }

    /// Whether enough members are up for a move that replaces `from`.
    ///
    /// A move from fewer than a majority costs a survey, so it first waits out a restart.
    pub fn has_sources(&self, group: &Group, from: NodeId) -> bool {
        let view = &self.state.view;
        let is_gone = |node: NodeId| view.is_abandoned(node) || self.outlasts_a_restart(node);
        group.witnesses().filter(|node| view.is_source(group, *node)).count()
            >= group.code().majority()
            || view.may_replace_in_doubt(group, from)
                && group.witnesses().all(|node| view.is_up(node) || is_gone(node))
    }

    pub(super) fn outlasts_a_restart(&self, node: NodeId) -> bool {
        self.lasted.get(&node) >= Some(&self.restart_time())
    }

    fn restart_time(&self) -> Duration {
        self.state.view.settings.evict_after / RESTART_DIVISOR
    }

    fn staying_after(&self, time: Duration) -> impl Iterator<Item = NodeId> {
        let staying = self.state.view.staying_storage().map(|(id, _)| id);
        staying.filter(move |id| self.lasted.get(id) >= Some(&time))
    }
}
