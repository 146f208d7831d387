//! Splitting groups as the cluster grows, so that old data can spread over all nodes.

use keyfall_proto::view::Code;

use super::balance::{code_of, groups_of};
use super::new_groups::FEWEST_GROUPS_PER_NODE;
use crate::state::{State, Step};

/// One group more is then within a tenth of a node's share. Format 4 may have left many cohorts.
const FEWEST_OF_EACH_COHORT: usize = 10;

/// A cohort splits all at once, so that its groups stay of one size.
pub(super) fn splits(state: &State) -> Option<Step> {
    // A split would have a straggler's deputies begin again.
    if state.view.conditions.values().any(|condition| condition.behind) {
        return None;
    }
    let disks = state.view.staying_disks().count();
    let mut chosen = Vec::new();
    for cohort in 1..=state.placement.cohorts().len() {
        // Any one code may have nearly all the data, so each needs enough groups by itself.
        let code = code_of(state, cohort);
        let alike = state
            .placement
            .cohorts()
            .iter()
            .filter(|first| Code::of_group(**first) == code)
            .count();
        let per_node = (FEWEST_GROUPS_PER_NODE / alike).max(FEWEST_OF_EACH_COHORT);
        let ids = || groups_of(state, cohort).map(|(id, _)| id);
        if ids().count() * code.seats() < per_node * disks {
            // A restore can join cohorts that have not split equally often.
            let least = ids().map(|id| id.splits()).min();
            chosen.extend(ids().filter(|id| Some(id.splits()) == least && id.halves().is_some()));
        }
    }
    (!chosen.is_empty()).then_some(Step::SplitGroups(chosen))
}
