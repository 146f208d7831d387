//! Dealing out new groups: at the founding and after a restore.
//!
//! The founding is replayed from the log, so what a format deals must never change.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::Code;
use keyfall_types::{FormatVersion, GroupId, NodeId};

use super::balance::{cost, shares};
use super::triples::GROUPS_PER_TRIPLE;
use super::zones::{Zones, shuffle, without};
use crate::state::{State, Step};

const GROUPS_PER_NODE: usize = 30;
/// Below this, groups split.
pub(super) const FEWEST_GROUPS_PER_NODE: usize = 20;
/// Of so many equally empty nodes, a triple takes the one that is new to most of its members.
const CANDIDATES: usize = 8;

/// The groups of a new cluster.
pub fn first_groups(state: &State) -> Option<Step> {
    let nodes = Vec::from_iter(state.staying_disks().map(|(id, _)| id));
    if nodes.is_empty() {
        return None;
    }
    cohort(state, &nodes, GROUPS_PER_NODE * nodes.len() / Code::Copies.seats())
}

/// A cohort up to `stored`, which a disk has copies of. A restored control may have forgotten it, if
/// no disk had stored a view. Any members will do, since the holders hand their copies over.
pub fn forgotten_groups(state: &State, stored: GroupId) -> Option<Step> {
    let count = stored.0.checked_sub(state.next_group().0).filter(|_| state.was_restored())? + 1;
    let nodes = state.staying_disks().map(|(id, _)| id).filter(|id| state.view.has_space(*id));
    cohort(state, &Vec::from_iter(nodes), count as usize)
}

fn cohort(state: &State, nodes: &[NodeId], count: usize) -> Option<Step> {
    let (zones, (emptiest, counts, pairs)) =
        (Zones::new(state, Code::Copies.seats()), Default::default());
    let mut deal = Deal { zones, shares: shares(state), emptiest, counts, pairs };
    nodes.iter().for_each(|node| deal.give(*node, 0));
    let mut members = Vec::new();
    if state.format() < FormatVersion::V5 {
        members = (0..count).map(|_| deal.next_triple(1, 1)).collect::<Option<_>>()?;
    } else {
        while members.len() < count {
            let groups = (count - members.len()).min(GROUPS_PER_TRIPLE as usize);
            members.extend(vec![deal.next_triple(groups as i32, CANDIDATES)?; groups]);
        }
        // Groups move in the order of their ids, so neighbours should have different sources.
        let step = GROUPS_PER_TRIPLE as usize;
        members =
            (0..step).flat_map(|nth| members.iter().skip(nth).step_by(step)).copied().collect();
        while members.iter_mut().filter_map(|group| deal.even_out(group)).count() > 0 {}
    }
    Some(Step::AddGroups { first: state.next_group(), members })
}

/// The cost of a node's next group, and its turn among equals.
type Turn = (u64, u64, NodeId);

struct Deal<'a> {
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

    fn next_triple(
        &mut self,
        groups: i32,
        candidates: usize,
    ) -> Option<[NodeId; Code::Copies.seats()]> {
        let mut chosen = Vec::new();
        for _ in 0..Code::Copies.seats() {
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
        chosen.try_into().ok()
    }

    /// Replaces a member by an emptier node, if there is one. Zones seldom divide whole triples evenly.
    fn even_out(&mut self, group: &mut [NodeId; Code::Copies.seats()]) -> Option<()> {
        let (slot, to) = group.iter().enumerate().find_map(|(slot, from)| {
            let (last, staying) =
                (cost(self.counts[from], self.shares[from]), without(*group, *from));
            let mut emptier = self.emptiest.iter().take_while(|turn| turn.0 < last);
            emptier.find(|turn| self.zones.fits(&staying, turn.2)).map(|turn| (slot, turn.2))
        })?;
        self.give(std::mem::replace(&mut group[slot], to), -1);
        self.give(to, 1);
        Some(())
    }
}
