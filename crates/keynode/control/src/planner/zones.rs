//! Keeping the replicas of one thing in different failure domains.

use std::collections::BTreeMap;

use keyfall_proto::view::COPIES;
use keyfall_types::NodeId;

use crate::state::State;

pub(super) struct Zones<'a> {
    zone_of: BTreeMap<NodeId, &'a str>,
    /// The fewest replicas in one zone that the staying nodes allow.
    most_in_one: usize,
}

fn most_in_one_zone(state: &State, replicas: usize, leaving: Option<NodeId>) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    let staying = state.staying_storage().filter(|(id, _)| Some(*id) != leaving);
    staying.for_each(|(_, node)| *sizes.entry(&node.zone).or_default() += 1);
    let capacity = |limit: usize| sizes.values().map(|size| limit.min(*size)).sum::<usize>();
    (1..replicas).find(|limit| capacity(*limit) >= replicas).unwrap_or(replicas)
}

/// Whether one zone would have to hold more of a chunk's copies, or newly most of a range's voters.
pub fn crowds_zones_without(state: &State, node: NodeId) -> bool {
    let staying = state.staying_storage().count();
    let outlasts_a_zone = |leaving: Option<NodeId>| {
        let voters = voters_wanted(staying - usize::from(leaving.is_some()));
        most_in_one_zone(state, voters, leaving) * 2 < voters
    };
    most_in_one_zone(state, COPIES, Some(node)) > most_in_one_zone(state, COPIES, None)
        || (outlasts_a_zone(None) && !outlasts_a_zone(Some(node)))
}

/// How many of `nodes` the zone with most of them has.
pub fn most_in_a_zone(state: &State, nodes: impl Iterator<Item = NodeId>) -> usize {
    let zones = Vec::from_iter(nodes.filter_map(|id| Some(&state.view.nodes.get(&id)?.zone)));
    zones.iter().map(|zone| zones.iter().filter(|it| *it == zone).count()).max().unwrap_or(0)
}

/// For each range, in a cluster with this many staying storage nodes.
pub fn voters_wanted(staying: usize) -> usize {
    if staying >= 5 { 5 } else { 3 }
}

impl<'a> Zones<'a> {
    pub fn new(state: &'a State, replicas: usize) -> Self {
        let most_in_one = most_in_one_zone(state, replicas, None);
        let zone_of = state.view.nodes.iter().map(|(id, node)| (*id, node.zone.as_str())).collect();
        Self { zone_of, most_in_one }
    }

    /// Whether `node` may hold a replica beside `others`.
    pub fn fits(&self, others: &[NodeId], node: NodeId) -> bool {
        let zone = self.zone_of.get(&node);
        let neighbours = others.iter().filter(|other| self.zone_of.get(other) == zone);
        !others.contains(&node) && neighbours.count() < self.most_in_one
    }
}

/// Differs for each node and each `round`, so that ties do not keep picking the same partners.
pub(super) fn shuffle(node: NodeId, round: u32) -> u64 {
    let mixed = (u64::from(node.0) << 32 | u64::from(round)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    (mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9)
}

pub(super) fn without(nodes: impl IntoIterator<Item = NodeId>, left_out: NodeId) -> Vec<NodeId> {
    nodes.into_iter().filter(|node| *node != left_out).collect()
}
