//! A node with several disks, as one entry.

use std::collections::BTreeMap;

use keyfall_proto::operator::{Blocker, NodeChange, NodeInfo, NodeState};
use keyfall_types::NodeId;

use crate::report::Reporter;
use crate::state::Gap;

const MOST_LISTED: usize = 20;
/// A node is in the first of these that any of its disks is in.
const STATES: [NodeState; 4] =
    [NodeState::Member, NodeState::Draining, NodeState::Evicting, NodeState::Drained];

impl Reporter {
    pub fn nodes(&self) -> Vec<NodeInfo> {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        self.members().into_iter().for_each(|it| nodes.entry(it.id.node()).or_default().push(it));
        let entry = |disks: Vec<_>| match <[_; 1]>::try_from(disks) {
            Ok([only]) => only,
            Err(disks) => self.sum_of(disks),
        };
        nodes.into_values().map(entry).collect()
    }

    /// For the answer to an order, which is about a node or about one of its disks.
    pub fn info_on(&self, addressee: NodeId) -> NodeInfo {
        let node = self.nodes().into_iter().find(|it| it.id.node() == addressee.node());
        let node = node.expect("nodes are never forgotten");
        node.disks.iter().find(|disk| disk.id == addressee).unwrap_or(&node).clone()
    }

    /// Why a drain or an eviction was refused.
    pub fn refusal_blockers(&self, addressee: NodeId, change: NodeChange) -> Vec<Blocker> {
        let disks = self.state.view.members_meant_by(addressee);
        let drain_gaps = self.state.drain_gaps(&disks);
        if change == NodeChange::Drain && !drain_gaps.is_empty() {
            return self.explain_gaps(&drain_gaps);
        } else if let [only] = disks[..] {
            return self.departure_blockers(only);
        }
        let mut causes = disks.iter().map(|id| self.state.departure_gaps(*id));
        // Each disk may be free to go alone, but not all together.
        let gaps = causes.find(|gaps| !gaps.is_empty());
        self.explain_gaps(&gaps.unwrap_or_else(|| vec![Gap::TooFewZones(disks[0])]))
    }

    fn sum_of(&self, disks: Vec<NodeInfo>) -> NodeInfo {
        let state = STATES.into_iter().find(|state| disks.iter().any(|it| it.state == *state));
        let has_left = |disk: &NodeInfo| self.state.view.is_evicted(disk.id);
        let have_all_left = disks.iter().all(has_left);
        let counted = || disks.iter().filter(|it| !has_left(it) || have_all_left);
        let mut blockers = Vec::new();
        for blocker in counted().flat_map(|it| &it.blockers) {
            blockers.extend((!blockers.contains(blocker)).then(|| blocker.clone()));
        }
        // Only a node whose disks are all erased may be called drained.
        let has_unerased =
            disks.iter().any(|it| self.state.members[&it.id].unerased_since.is_some());
        let shown = state.filter(|state| *state != NodeState::Drained || !has_unerased);
        NodeInfo {
            name: self.state.view.nodes[&disks[0].id].node_name().into(),
            state: shown.unwrap_or(NodeState::Evicted),
            up: counted().any(|it| it.up),
            settled: counted().all(|it| it.settled),
            silent_s: counted().map(|it| it.silent_s).min().unwrap_or(0),
            groups: counted().map(|it| it.groups).sum(),
            groups_unfilled: counted().map(|it| it.groups_unfilled).sum(),
            stored_bytes: counted().map(|it| it.stored_bytes).sum(),
            free_bytes: counted().map(|it| it.free_bytes).sum(),
            sweep_bytes_per_s: counted().map(|it| it.sweep_bytes_per_s).sum(),
            copies_missing: counted().map(|it| it.copies_missing).sum(),
            troubles: counted().flat_map(|it| it.troubles.clone()).collect(),
            blockers,
            disks: disks.clone(),
            ..disks[0].clone()
        }
    }

    /// Whether another disk of its node runs.
    pub(in crate::report) fn is_down_alone(&self, disk: NodeId) -> bool {
        self.state.view.disks_of(disk.node()).any(|other| other != disk && !self.seems_down(other))
    }

    /// So a dead node is named once, and one order covers all its disks.
    pub(in crate::report) fn name_of_what_is_down(&self, disk: NodeId) -> &str {
        let view = &self.state.view;
        let is_one_of_many = view.disks_of(disk.node()).count() > 1 && !self.is_down_alone(disk);
        if is_one_of_many { view.nodes[&disk].node_name() } else { self.name(disk) }
    }

    /// On nodes that run, since the count of nodes that are up does not show these.
    pub(super) fn disks_down(&self) -> Vec<Blocker> {
        let down = self
            .state
            .view
            .staying_storage()
            .filter(|(id, disk)| !disk.up && self.is_down_alone(*id))
            // A disk that waits has a problem of its own, with other advice.
            .filter(|(id, _)| self.folder_wait(*id).is_none());
        let blockers = down.take(MOST_LISTED).map(|(id, disk)| {
            let advice = format!(
                "This disk is down, though its node runs; the node's log says why. Mend or replace \
                 it, or {}.",
                self.way_without(id)
            );
            Blocker::new("disk-down", advice).on(&disk.name)
        });
        blockers.collect()
    }
}
