//! What a process leaves to the next one on the same log, so that a restart forgets nothing (rule 11).
//!
//! It holds only while the log ends where that process left it, and no other start has come between.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{NodeId, Start};
use serde::{Deserialize, Serialize};

use super::recovery::RecoveryState;
use crate::GroupKey;
use crate::machine::Position;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    /// The latest start that ran on this log.
    pub start: Start,
    /// On a key voter, the latest start that it has heard of for each node.
    pub starts: BTreeMap<NodeId, Start>,
    /// For each replica, the floor of the recovery that followed its last possible loss. One that has
    /// not finished that recovery is absent.
    pub floors: BTreeMap<GroupKey, Option<Position>>,
    /// The replicas that have had to drop entries since then, because their machines were behind.
    pub shortened: BTreeSet<GroupKey>,
    /// If the disk has a record of a clean stop, the voters that would confirm it. An old image has
    /// the same record, so one of them must hear of the next start.
    pub witnesses: BTreeSet<NodeId>,
}

impl Lineage {
    /// Whether the replica, whose log ends at `last`, holds all that it has ever acknowledged.
    pub fn vouches_for(&self, group: GroupKey, last: Option<Position>) -> bool {
        self.floors.get(&group).is_some_and(|floor| last >= *floor)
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
    pub fn follow_with(&mut self, start: Start) {
        if start != self.start && start != self.start.next() {
            self.floors.clear();
        }
        self.start = start;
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
            lineage.follow_with(Start(start));
            assert_eq!(lineage.vouches_for(GROUP, None), follows, "{start}");
        }
    }
}
