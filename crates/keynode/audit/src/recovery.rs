//! When a voter's copies count toward the audit's majority (rule 11).
//!
//! A voter may start with an empty or old `audit/`. Unless its proof shows that it still has all that
//! it acknowledged, it counts only once it has fetched from enough others.

use std::collections::BTreeMap;

use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Start};
use serde::{Deserialize, Serialize};

use crate::author::Holders;

/// How far a node's copies can be believed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// They may lack anything.
    Suspect,
    /// They are those of the start before, but the disk may have lost its last writes.
    Undamaged,
    /// They have all that the node ever acknowledged. The release of format 4 claims this of any copy.
    #[default]
    Complete,
}

/// Every committed entry was acknowledged by one of any half of the voters.
pub(crate) fn have_all_committed(view: &ClusterView, nodes: &BTreeMap<NodeId, Condition>) -> bool {
    let complete = view.key_voters().filter(|id| nodes.get(id) == Some(&Condition::Complete));
    complete.count() * 2 >= view.key_voters().count()
}

/// Whether some node in `fetched` with complete copies has each committed entry.
pub(crate) fn is_vouched_for(view: &ClusterView, fetched: &BTreeMap<NodeId, Condition>) -> bool {
    let Holders { nodes, needed } = Holders::of(view);
    let complete = nodes.iter().filter(|id| fetched.get(id) == Some(&Condition::Complete));
    complete.count() + needed > nodes.len()
}

/// Whether an operator has given up the entries that no node in `fetched` has.
pub(crate) fn is_loss_accepted(
    view: &ClusterView,
    fetched: &BTreeMap<NodeId, Condition>,
    is_skipped: bool,
) -> bool {
    let is_given_up = |id: &NodeId| view.is_abandoned(*id) && !fetched.contains_key(id);
    is_skipped || Holders::of(view).nodes.iter().any(is_given_up)
}

/// The nodes that may have the only copies of committed entries, beside those in `fetched`.
pub(crate) fn unheard(view: &ClusterView, fetched: &BTreeMap<NodeId, Condition>) -> Vec<NodeId> {
    let may_have_more = |id: &NodeId| !fetched.contains_key(id) && view.nodes[id].start > Start(0);
    let nodes = Holders::of(view).nodes.into_iter().filter(may_have_more);
    if is_vouched_for(view, fetched) { Vec::new() } else { nodes.collect() }
}

/// The nodes that a voter must still fetch from before its copies are complete.
///
/// It has all entries of those in `fetched`, which includes itself. `is_skipped` is an operator's order.
pub(crate) fn awaited(
    view: &ClusterView,
    fetched: &BTreeMap<NodeId, Condition>,
    is_skipped: bool,
) -> Vec<NodeId> {
    let Holders { nodes, needed } = Holders::of(view);
    let at_least = |least| nodes.iter().filter(|id| fetched.get(id) >= Some(&least)).count();
    if is_vouched_for(view, fetched) {
        return Vec::new();
    }
    let has_majority = at_least(Condition::Suspect) * 2 > view.key_voters().count();
    let trusts_disks = view.settings.trust_syncs && at_least(Condition::Undamaged) >= needed;
    let is_excused = |id: NodeId| {
        // One that has never started under this control has acknowledged nothing.
        let is_given_up = is_skipped || view.is_abandoned(id) || view.nodes[&id].start == Start(0);
        has_majority && is_given_up || trusts_disks && !view.is_up(id)
    };
    nodes.iter().copied().filter(|id| !fetched.contains_key(id) && !is_excused(*id)).collect()
}

#[cfg(test)]
mod tests {
    use Condition::{Complete, Suspect, Undamaged};
    use keyfall_key_client::FakeKeyService;
    use keyfall_types::TenantId;

    use super::*;

    fn view_of(voters: u32) -> ClusterView {
        FakeKeyService::view(&Vec::from_iter((0..voters).map(NodeId)), TenantId(1), 1)
    }

    #[test]
    fn rule_11_a_voter_goes_on_once_all_have_answered_or_a_complete_one_in_every_majority() {
        for voters in 2..=6 {
            let view = view_of(voters);
            let majorities = (0..1_u32 << voters).filter(|set| set.count_ones() * 2 > voters);
            for case in 0..4_usize.pow(voters - 1) {
                let answers = [None, Some(Suspect), Some(Undamaged), Some(Complete)];
                let answer = |id: u32| Some((NodeId(id), answers[case >> (2 * id - 2) & 3]?));
                let fetched: BTreeMap<_, _> =
                    (1..voters).filter_map(answer).chain([(NodeId(0), Suspect)]).collect();
                let has_complete = |set: u32| {
                    fetched.iter().any(|(id, it)| set >> id.0 & 1 == 1 && *it == Complete)
                };
                let overlaps = majorities.clone().all(has_complete);
                assert_eq!(have_all_committed(&view, &fetched), overlaps, "{fetched:?}");
                let goes_on = overlaps || fetched.len() == voters as usize;
                assert_eq!(awaited(&view, &fetched, false).is_empty(), goes_on, "{fetched:?}");
            }
        }
    }

    #[test]
    fn trusting_syncs_excuses_a_voter_that_is_down_but_not_an_emptied_folder() {
        let mut view = view_of(3);
        view.settings.trust_syncs = true;
        let waits = |view: &ClusterView, own| {
            !awaited(view, &[(NodeId(0), own), (NodeId(1), Undamaged)].into(), false).is_empty()
        };
        assert!(waits(&view, Undamaged));
        view.nodes[&NodeId(2)].up = false;
        assert!(!waits(&view, Undamaged) && waits(&view, Suspect));
    }
}
