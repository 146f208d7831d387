//! Keeping the replicas of one thing in different failure domains.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::{Code, FEWEST_VOTERS, Node};
use keyfall_types::NodeId;

use crate::state::State;

/// What a cluster lacks for a code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    Nodes { needed: usize },
    Zones,
}

/// For the placement groups of each code.
pub(super) struct GroupZones<'a>([Zones<'a>; Code::ALL.len()]);

impl<'a> GroupZones<'a> {
    pub fn new(state: &'a State) -> Self {
        Self(Code::ALL.map(|code| Zones::new(state, code)))
    }

    /// Whether `node` may have a seat beside `others`.
    pub fn fits(&self, code: Code, others: &[NodeId], node: NodeId) -> bool {
        self.0[code as usize].fits(others, node)
    }
}

/// Why the cluster should make no groups of `code`. Shards need a node to spare, since a job cannot
/// end while too few of a group's seats are filled.
pub fn shortage(state: &State, code: Code) -> Option<Shortage> {
    let needed = fewest_nodes(code);
    if code == Code::Copies {
        None
    } else if state.view.count_staying_nodes(&[]) < needed {
        Some(Shortage::Nodes { needed })
    } else {
        let most = most_in_one_zone(state.view.staying_disks(), code.seats(), &[]);
        (most > code.seats_per_zone()).then_some(Shortage::Zones)
    }
}

/// The code of a new cluster, from the zone of each storage node: 3+3 if the cluster could lose any one
/// node and still have no [`shortage`], and any one zone and still fill every seat, as a job needs.
/// `journal/forty-five-machines.md` has what that code costs.
pub fn default_code(zones: &[&str]) -> Code {
    let code = Code::ThreePlusThree;
    let fits_without = |lost: usize| {
        let rest = zones.iter().enumerate().filter(|(nth, _)| *nth != lost).map(|(_, zone)| *zone);
        fewest_in_one_zone(rest, code.seats()) <= code.seats_per_zone()
    };
    let is_large = zones.len() > fewest_nodes(code) && (0..zones.len()).all(fits_without);
    let fills_seats_without = |lost| zones.iter().filter(|it| *it != lost).count() >= code.seats();
    if is_large && zones.iter().all(fills_seats_without) { code } else { Code::Copies }
}

fn fewest_nodes(code: Code) -> usize {
    code.seats() + 1
}

pub(super) struct Zones<'a> {
    zone_of: BTreeMap<NodeId, &'a str>,
    /// The fewest replicas in one zone that the staying nodes allow.
    most_in_one: usize,
}

fn most_in_one_zone<'a>(
    staying: impl Iterator<Item = (NodeId, &'a Node)>,
    replicas: usize,
    leaving: &[NodeId],
) -> usize {
    let staying = staying.filter(|(id, _)| !leaving.contains(id));
    let zone_of_node = BTreeMap::from_iter(staying.map(|(id, it)| (id.node(), &it.zone)));
    fewest_in_one_zone(zone_of_node.into_values().map(String::as_str), replicas)
}

/// How many of `replicas` the fullest zone must take, given the zone of each node.
fn fewest_in_one_zone<'a>(zones: impl Iterator<Item = &'a str>, replicas: usize) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    zones.for_each(|zone| *sizes.entry(zone).or_default() += 1);
    let capacity = |limit: usize| sizes.values().map(|size| limit.min(*size)).sum::<usize>();
    (1..replicas).find(|limit| capacity(*limit) >= replicas).unwrap_or(replicas)
}

/// Whether one zone would have to hold more of a group's seats, or newly most of a range's voters.
/// The members in `gone` count neither before nor after.
pub fn crowds_zones_without(state: &State, gone: &[NodeId], leaving: &[NodeId]) -> bool {
    let leaving = &[gone, leaving].concat()[..];
    let outlasts_a_zone = |leaving: &[NodeId]| {
        let staying = state.view.staying_nodes().filter(|(id, _)| !leaving.contains(id));
        let voters = most_voters(staying.count());
        most_in_one_zone(state.view.staying_nodes(), voters, leaving) * 2 < voters
    };
    let is_crowded = |code: Code| {
        let most = |leaving| most_in_one_zone(state.view.staying_disks(), code.seats(), leaving);
        most(leaving) > most(gone).max(code.seats_per_zone())
    };
    state.view.codes().any(is_crowded) || (outlasts_a_zone(gone) && !outlasts_a_zone(leaving))
}

/// How many of `nodes` the zone with most of them has.
pub fn most_in_a_zone(state: &State, nodes: impl Iterator<Item = NodeId>) -> usize {
    let nodes = Vec::from_iter(nodes);
    nodes.iter().map(|node| state.view.count_in_zone_of(*node, &nodes)).max().unwrap_or(0)
}

/// Whether the staying nodes that `counts` accepts are in enough zones for a range to outlast one.
pub fn has_zones_for_a_range(state: &State, counts: impl Fn(NodeId) -> bool) -> bool {
    let nodes = state.view.staying_nodes().filter(|(id, _)| counts(*id));
    BTreeSet::from_iter(nodes.map(|(_, node)| &node.zone)).len() >= FEWEST_VOTERS
}

/// For each range, in a cluster with this many staying storage nodes.
fn most_voters(staying: usize) -> usize {
    if staying >= 5 { 5 } else { FEWEST_VOTERS }
}

/// The two zones of one node each, if they are all that there is beside a larger one. Most of five
/// voters would be in that one, while three outlast any zone.
pub fn zones_too_small_for_five(state: &State) -> Option<[&str; 2]> {
    let mut sizes = BTreeMap::<_, usize>::new();
    state.view.staying_nodes().for_each(|(_, node)| *sizes.entry(&*node.zone).or_default() += 1);
    let applies = sizes.len() == FEWEST_VOTERS && most_voters(sizes.values().sum()) > FEWEST_VOTERS;
    sizes.retain(|_, size| applies && *size == 1);
    Vec::from_iter(sizes.into_keys()).try_into().ok()
}

/// For each range.
pub fn voters_wanted(state: &State) -> usize {
    match zones_too_small_for_five(state) {
        Some(_) => FEWEST_VOTERS,
        None => most_voters(state.view.staying_nodes().count()),
    }
}

impl<'a> Zones<'a> {
    /// For a placement group.
    pub fn new(state: &'a State, code: Code) -> Self {
        Self::with(state, most_in_one_zone(state.view.staying_disks(), code.seats(), &[]))
    }

    pub fn for_range(state: &'a State, voters: usize) -> Self {
        Self::with(state, most_in_one_zone(state.view.staying_nodes(), voters, &[]))
    }

    fn with(state: &'a State, most_in_one: usize) -> Self {
        let zone_of = state.view.nodes.iter().map(|(id, node)| (*id, node.zone.as_str())).collect();
        Self { zone_of, most_in_one }
    }

    /// Whether `node` may hold a replica beside `others`.
    pub fn fits(&self, others: &[NodeId], node: NodeId) -> bool {
        let zone = self.zone_of.get(&node);
        let neighbours = others.iter().filter(|other| self.zone_of.get(other) == zone);
        node.is_apart_from(others) && neighbours.count() < self.most_in_one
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
