//! What a process leaves to the next one on the same log, so that a restart forgets nothing (rule 11).
//!
//! It holds only while the log ends where that process left it, and no other start has come between.
//!
//! A storage node's starts jump when control goes back, and control then cannot say which start was the
//! last. The other voters can: a copy has acknowledged nothing before a majority of them knew its start.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{NodeId, Start};
use serde::{Deserialize, Serialize};

use super::recovery::RecoveryState;
use crate::GroupKey;
use crate::machine::Position;

/// An era begins at least twice this far above every earlier start.
const LEAST_JUMP: u64 = 1 << 19;

type Floors = BTreeMap<GroupKey, Option<Position>>;

/// The numbers that a storage node has skipped, from its last start to its first in a new era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jump {
    pub from: Start,
    pub era: Start,
}

impl Jump {
    pub fn skips(self, start: Start) -> bool {
        self.from < start && start <= self.era
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The latest start that ran on this log.
    pub start: Start,
    /// The latest start that it has heard of for each node.
    pub starts: BTreeMap<NodeId, Start>,
    /// For each replica, the floor of the recovery that followed its last possible loss. One that has
    /// not finished that recovery is absent.
    pub floors: Floors,
    /// The replicas that have had to drop entries since then, because their machines were behind.
    pub shortened: BTreeSet<GroupKey>,
    /// If the disk has a record of a clean stop, the voters that would confirm it. An old image has
    /// the same record, so one of them must hear of the next start.
    pub witnesses: BTreeSet<NodeId>,
    /// On a storage node, what `starts` had for each node before that node's last jump.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub starts_before_jumps: BTreeMap<NodeId, Start>,
    /// The floors from before this node's last jump. They hold unless a start ran within it.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub before_jump: Option<(Jump, Floors)>,
}

fn has_reached(floors: &Floors, group: GroupKey, last: Option<Position>) -> bool {
    floors.get(&group).is_some_and(|floor| last >= *floor)
}

impl Lineage {
    /// Whether the replica, whose log ends at `last`, holds all that it has ever acknowledged.
    pub fn vouches_for(&self, group: GroupKey, last: Option<Position>) -> bool {
        has_reached(&self.floors, group, last)
    }

    /// The jump, if that is the only reason why it does not vouch for the replica.
    pub fn jump_in_doubt(&self, group: GroupKey, last: Option<Position>) -> Option<Jump> {
        let (jump, floors) = self.before_jump.as_ref()?;
        has_reached(floors, group, last).then_some(*jump)
    }

    pub fn forget(&mut self, group: GroupKey) {
        self.floors.remove(&group);
        self.before_jump.iter_mut().for_each(|(_, floors)| _ = floors.remove(&group));
    }

    /// A replica's recovery state as of its last possible loss. A crash that this covers is none.
    pub fn since_loss(&self, group: GroupKey, recovery: RecoveryState) -> RecoveryState {
        match (recovery, self.floors.get(&group)) {
            (RecoveryState::Recovered { .. }, Some(floor)) => {
                RecoveryState::Recovered { floor: *floor }
            }
            _ => recovery,
        }
    }

    /// The replica has had no earlier life, so even an empty log has all that it has acknowledged.
    pub fn note_first_life(&mut self, group: GroupKey) {
        self.floors.entry(group).or_insert(None);
    }

    /// A replica that had forgotten nothing keeps its earlier floor, so that another crash before it
    /// has caught up costs it nothing.
    pub fn note_recovery(
        &mut self,
        group: GroupKey,
        last: Option<Position>,
        floor: Option<Position>,
    ) {
        if !self.vouches_for(group, last) {
            self.floors.insert(group, floor);
        }
        self.shortened.remove(&group);
        self.witnesses.clear();
    }

    /// Control numbers a storage node's starts one by one, so a gap is a start that ran elsewhere.
    /// Only the first start of control's `era` may have had none before it.
    pub fn follow_with(&mut self, start: Start, era: Start) {
        if start != self.start && start != self.start.next() {
            let (jump, floors) = (Jump { from: self.start, era }, std::mem::take(&mut self.floors));
            let may_hold = start == era.next() && self.start < era && !self.starts.is_empty();
            self.before_jump = may_hold.then_some((jump, floors));
        }
        self.start = start;
    }

    /// Control is about to record a clean stop. A copy could start on that record without asking anybody,
    /// so no voter's word shows that none has.
    pub fn note_clean_stop(&mut self) {
        self.starts.clear();
        self.before_jump = None;
    }

    /// For a storage node.
    pub fn note_starts(&mut self, latest: &BTreeMap<NodeId, Start>) {
        for (node, start) in latest {
            let known = self.starts.entry(*node).or_insert(*start);
            if start.0 >= known.0.saturating_add(LEAST_JUMP) {
                self.starts_before_jumps.insert(*node, *known);
            }
            *known = *start.max(known);
        }
    }

    /// The starts of these nodes that may lie within their jumps.
    pub fn heard_starts(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<(NodeId, Start)> {
        let of = |node| {
            let lists = [&self.starts, &self.starts_before_jumps].into_iter();
            lists.filter_map(move |starts| Some((node, *starts.get(&node)?)))
        };
        nodes.flat_map(of).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupKey = GroupKey(1);

    fn at(index: u64) -> Option<Position> {
        Some(Position { term: 1, index })
    }

    #[test]
    fn a_recovery_counts_once_the_log_has_reached_its_floor_and_then_for_good() {
        let mut lineage = Lineage::default();
        assert!(!lineage.vouches_for(GROUP, at(9)));
        lineage.note_recovery(GROUP, at(3), at(5));
        assert!(!lineage.vouches_for(GROUP, at(4)) && lineage.vouches_for(GROUP, at(5)));
        lineage.note_recovery(GROUP, at(5), at(9));
        assert!(lineage.vouches_for(GROUP, at(5)));
    }

    #[test]
    fn only_the_very_next_start_follows() {
        for (start, follows) in [(6, false), (7, true), (8, true), (9, false)] {
            let floors = [(GROUP, None)].into();
            let mut lineage = Lineage { start: Start(7), floors, ..Lineage::default() };
            lineage.follow_with(Start(start), Start(0));
            assert_eq!(lineage.vouches_for(GROUP, None), follows, "{start}");
        }
    }
}
