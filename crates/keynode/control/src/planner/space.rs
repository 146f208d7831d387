//! How many more groups a node has space for.
//!
//! The groups of one code are taken to be of one size. Where that errs, the node itself refuses in time.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::control::{NodeLoad, STORED_PER_SPARE_BYTE};
use keyfall_proto::view::Code;
use keyfall_types::NodeId;

use super::Loads;
use crate::state::State;

/// A move that can wait leaves this part of each disk free.
const FREE_DIVISOR: u64 = 10;

/// The space that some nodes have, beyond the groups that are moving to them.
#[derive(Default)]
pub(super) struct Room {
    seat_bytes: BTreeMap<Code, u64>,
    /// Only of the nodes that have told their space.
    bytes: BTreeMap<NodeId, u64>,
}

impl Room {
    /// On `nodes`, if their clients are to keep their space.
    pub fn beside_clients(state: &State, loads: &Loads, nodes: &[NodeId]) -> Self {
        Self::new(state, loads, nodes, FREE_DIVISOR)
    }

    /// On the staying nodes, until they call themselves nearly full, which ends every move to them.
    pub fn at_most(state: &State, loads: &Loads) -> Self {
        let has_told = |id: &NodeId| loads.get(id).is_some_and(|load| capacity(load) > 0);
        let nodes = Vec::from_iter(state.view.staying_disks().map(|(id, _)| id).filter(has_told));
        Self::new(state, loads, &nodes, STORED_PER_SPARE_BYTE + 1)
    }

    fn new(state: &State, loads: &Loads, nodes: &[NodeId], free_divisor: u64) -> Self {
        let spare = |load: &NodeLoad| load.free_bytes.saturating_sub(capacity(load) / free_divisor);
        let bytes = nodes.iter().filter_map(|id| Some((*id, spare(loads.get(id)?)))).collect();
        let mut room = Self { seat_bytes: seat_bytes(state, loads, nodes), bytes };
        for group in state.view.groups.values() {
            group.moving.inspect(|step| room.take(step.to, group.code()));
        }
        room
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.bytes.keys().copied()
    }

    /// How many more groups of `code` fit on the node, if it has told its space.
    pub fn groups_on(&self, node: NodeId, code: Code) -> Option<u64> {
        Some(self.bytes.get(&node)? / self.seat_bytes[&code])
    }

    pub fn has_one(&self, node: NodeId, code: Code) -> bool {
        self.groups_on(node, code) > Some(0)
    }

    /// Whether all nodes together have space for a seat of each of these codes.
    pub fn fits_all(&self, seats: impl Iterator<Item = Code>) -> bool {
        let mut counts = BTreeMap::<_, f64>::new();
        seats.for_each(|code| *counts.entry(code).or_default() += 1.0);
        let fitting = |code| {
            self.nodes().filter_map(|id| self.groups_on(id, code)).fold(0, u64::saturating_add)
        };
        let parts = counts.into_iter().map(|(code, count)| count / fitting(code) as f64);
        parts.sum::<f64>() <= 1.0
    }

    pub fn take(&mut self, node: NodeId, code: Code) {
        let seat_bytes = self.seat_bytes[&code];
        self.bytes.entry(node).and_modify(|bytes| *bytes = bytes.saturating_sub(seat_bytes));
    }
}

/// The nodes to which a further move could fail.
pub fn without_room(state: &State, loads: &Loads) -> BTreeSet<NodeId> {
    let room = Room::at_most(state, loads);
    room.nodes().filter(|id| !state.view.codes().all(|code| room.has_one(*id, code))).collect()
}

pub(super) fn spare_beside_clients(load: &NodeLoad) -> u64 {
    load.free_bytes.saturating_sub(capacity(load) / FREE_DIVISOR)
}

fn capacity(load: &NodeLoad) -> u64 {
    load.stored_bytes + load.free_bytes
}

/// For each code, what a member keeps of one group, by the mean of `nodes`.
fn seat_bytes(state: &State, loads: &Loads, nodes: &[NodeId]) -> BTreeMap<Code, u64> {
    let known = BTreeMap::from_iter(nodes.iter().filter_map(|id| Some((*id, loads.get(id)?))));
    let mean = |code| {
        let members = state.view.groups_with(code).flat_map(|(_, group)| group.nodes());
        let seats = members.filter(|node| known.contains_key(node)).count() as u64;
        let bytes: u64 = known.values().map(|load| load.bytes_of(code)).sum();
        (code, bytes.div_ceil(seats.max(1)).max(1))
    };
    Code::ALL.map(mean).into()
}
