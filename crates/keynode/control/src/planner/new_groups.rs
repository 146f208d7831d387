//! Dealing out new groups: at the founding, for a newly chosen code, and after a restore.
//!
//! The founding is replayed from the log, so what a format deals must never change.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::Code;
use keyfall_types::{FormatVersion, GroupId, NodeId};

use super::balance::{cost, shares};
use super::copysets::GROUPS_PER_COPYSET;
use super::zones::{Zones, shortage, shuffle, without};
use crate::state::{State, Step};

const GROUPS_PER_NODE: usize = 30;
/// Below this, groups split.
pub(super) const FEWEST_GROUPS_PER_NODE: usize = 20;
/// Of so many equally empty nodes, a copyset takes the one that is new to most of its members.
const CANDIDATES: usize = 8;

/// The groups of a new cluster.
pub fn first_groups(state: &State) -> Option<Step> {
    let nodes = Vec::from_iter(state.view.staying_disks().map(|(id, _)| id));
    if nodes.is_empty() {
        return None;
    }
    cohort(state, Code::Copies, &nodes, GROUPS_PER_NODE * nodes.len() / Code::Copies.seats())
}

/// Whether the cluster is large enough for the code of its settings, and has no such groups yet.
pub fn awaits_coded_groups(state: &State) -> bool {
    let code = state.view.settings.code;
    state.view.write_code() != code && shortage(state, code).is_none()
}

/// The groups of a newly chosen code. A restored control first hears whether it has had some.
pub fn coded_groups(state: &State) -> Option<Step> {
    if !awaits_coded_groups(state)
        || state.view.awaits_disks()
        || state.recovery.awaits_confirmation()
    {
        return None;
    }
    let (code, nodes) = (state.view.settings.code, state.view.staying_disks().map(|(id, _)| id));
    let nodes = Vec::from_iter(nodes);
    cohort(state, code, &nodes, GROUPS_PER_NODE * nodes.len() / code.seats())
}

/// A cohort up to `stored`, which a disk has copies of. A restored control may have forgotten it, if
/// no disk had stored a view. Any members will do, since the holders hand their copies over.
pub fn forgotten_groups(state: &State, stored: GroupId) -> Option<Step> {
    let code = Code::of_group(stored);
    let count = stored
        .0
        .checked_sub(state.view.next_group(code).0)
        .filter(|_| state.recovery.was_restored())?
        + 1;
    let nodes = state.view.staying_disks().map(|(id, _)| id).filter(|id| state.view.has_space(*id));
    cohort(state, code, &Vec::from_iter(nodes), count as usize)
}

fn cohort(state: &State, code: Code, nodes: &[NodeId], count: usize) -> Option<Step> {
    let (zones, (emptiest, counts, pairs)) = (Zones::new(state, code), Default::default());
    let mut deal = Deal { code, zones, shares: shares(state), emptiest, counts, pairs };
    nodes.iter().for_each(|node| deal.give(*node, 0));
    let mut members = Vec::new();
    if state.format() < FormatVersion::V5 {
        members = (0..count).map(|_| deal.next_copyset(1, 1)).collect::<Option<_>>()?;
    } else {
        while members.len() < count {
            let groups = (count - members.len()).min(GROUPS_PER_COPYSET as usize);
            members.extend(vec![deal.next_copyset(groups as i32, CANDIDATES)?; groups]);
        }
        // Groups move in the order of their ids, so neighbours should have different sources.
        let step = GROUPS_PER_COPYSET as usize;
        members =
            (0..step).flat_map(|nth| members.iter().skip(nth).step_by(step)).cloned().collect();
        while members.iter_mut().filter_map(|group| deal.even_out(group)).count() > 0 {}
    }
    let first = state.view.next_group(code);
    Some(match code {
        Code::Copies => {
            let members = members.into_iter().map(|nodes| nodes.try_into().ok());
            Step::AddGroups { first, members: members.collect::<Option<_>>()? }
        }
        _ => Step::AddCodedGroups((first, with_even_seats(code, members))),
    })
}

/// Reads go to the data shards, so each group gives those to the members that have the fewest.
fn with_even_seats(code: Code, mut groups: Vec<Vec<NodeId>>) -> Vec<Vec<NodeId>> {
    let mut surplus = BTreeMap::<NodeId, i64>::new();
    let (data, parity) = (code.needed() as i64, (code.seats() - code.needed()) as i64);
    for (nth, members) in (0..).zip(&mut groups) {
        members.sort_by_key(|node| (surplus.get(node).copied().unwrap_or(0), shuffle(*node, nth)));
        for (seat, node) in members.iter().enumerate() {
            *surplus.entry(*node).or_default() += if seat < code.needed() { parity } else { -data };
        }
    }
    groups
}

/// The cost of a node's next group, and its turn among equals.
type Turn = (u64, u64, NodeId);

struct Deal<'a> {
    code: Code,
    zones: Zones<'a>,
    shares: BTreeMap<NodeId, u64>,
    emptiest: BTreeSet<Turn>,
    counts: BTreeMap<NodeId, u32>,
    /// The nodes that share a group, both ways round.
    pairs: BTreeSet<(NodeId, NodeId)>,
}

impl Deal<'_> {
    fn turn(&self, node: NodeId, count: u32) -> Turn {
        (cost(count + 1, self.shares[&node]), shuffle(node, count), node)
    }

    fn give(&mut self, node: NodeId, groups: i32) {
        let before = self.counts.get(&node).copied().unwrap_or(0);
        let after = before.saturating_add_signed(groups);
        self.counts.insert(node, after);
        self.emptiest.remove(&self.turn(node, before));
        self.emptiest.insert(self.turn(node, after));
    }

    fn next_copyset(&mut self, groups: i32, candidates: usize) -> Option<Vec<NodeId>> {
        let mut chosen = Vec::new();
        for _ in 0..self.code.seats() {
            let fits = |(_, _, node): &&Turn| self.zones.fits(&chosen, *node);
            let first = self.emptiest.iter().find(fits)?;
            let equals = self.emptiest.range(first..).take_while(|turn| turn.0 == first.0);
            let node =
                equals.filter(fits).take(candidates).map(|turn| turn.2).min_by_key(|node| {
                    chosen.iter().filter(|other| self.pairs.contains(&(*node, **other))).count()
                })?;
            self.give(node, groups);
            self.pairs.extend(chosen.iter().flat_map(|other| [(node, *other), (*other, node)]));
            chosen.push(node);
        }
        Some(chosen)
    }

    /// Replaces a member by an emptier node, if there is one. Zones seldom divide whole copysets evenly.
    fn even_out(&mut self, group: &mut [NodeId]) -> Option<()> {
        let (slot, to) = group.iter().enumerate().find_map(|(slot, from)| {
            let (last, staying) =
                (cost(self.counts[from], self.shares[from]), without(group.iter().copied(), *from));
            let mut emptier = self.emptiest.iter().take_while(|turn| turn.0 < last);
            emptier.find(|turn| self.zones.fits(&staying, turn.2)).map(|turn| (slot, turn.2))
        })?;
        self.give(std::mem::replace(&mut group[slot], to), -1);
        self.give(to, 1);
        Some(())
    }
}
