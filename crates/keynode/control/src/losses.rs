//! What may be lost with nodes that are abandoned.

use std::collections::BTreeSet;

use keyfall_proto::operator::{Abandonment, LostRange};
use keyfall_proto::view::{Code, NodeKind};
use keyfall_types::NodeId;

use crate::state::State;

const CONTROL_RISK: &str = "Control: if other voting key nodes have restarted, and their disks forgot \
    synced writes or were put back from a snapshot, the latest orders, keys and audit entries. \
    Control takes revocations back from the storage nodes, but data under a lost key cannot be read, \
    so keep these nodes' disks.";
const CATALOG_RISK: &str = "The catalog: if other storage nodes have restarted, and their disks forgot \
    synced writes or were put back from a snapshot, the last seconds' writes, deletes and locks.";
const COPIES_RISK: &str = "Objects: any chunk whose only good copies are on these nodes, or that \
    needs their shards. It is not written off: it holds up their eviction and its key's destruction, and comes back if they do.";
/// For an order that is given without a leader.
pub const SECOND_CONTROL_RISK: &str = "If voting key nodes were added, and every node that answers has \
    missed or forgotten that, they can lead a second control with the nodes of this order. So make sure \
    that these are stopped, and not just cut off.";

/// `after` is the state once the order for the nodes that are `meant` has been applied.
pub fn abandonment(after: &State, meant: &BTreeSet<NodeId>, ranges: Vec<LostRange>) -> Abandonment {
    let view = &after.view;
    let (given_up, left): (Vec<NodeId>, Vec<NodeId>) =
        meant.iter().partition(|id| view.is_abandoned(**id));
    let has = |kind| given_up.iter().any(|id| view.nodes[id].kind == kind);
    let groups_with_fewer_than = |least: fn(Code) -> usize| {
        let groups = view.groups.values();
        let touched = groups.filter(|group| given_up.iter().any(|id| group.has_member(*id)));
        touched.filter(|group| view.witnesses_up(group).count() < least(group.code())).count()
            as u32
    };
    let groups_with_no_copy = groups_with_fewer_than(Code::needed);
    let groups_with_one_copy = groups_with_fewer_than(Code::majority) - groups_with_no_copy;
    let mut may_be_lost = Vec::new();
    may_be_lost.extend(has(NodeKind::KeyVoter).then(|| CONTROL_RISK.into()));
    let refilling =
        after.members.voters_refilling_audit(&after.view).filter(|_| has(NodeKind::KeyVoter));
    may_be_lost.extend(refilling.map(|id| {
        format!(
            "The audit: {} may have lost entries, such as reads under a revoked key. Any that only \
             these nodes still have will be missing from every listing, so keep their `audit` folders.",
            view.nodes[&id].name
        )
    }));
    if has(NodeKind::Storage) {
        may_be_lost.extend([CATALOG_RISK, COPIES_RISK].map(String::from));
    }
    if groups_with_one_copy > 0 {
        may_be_lost.push(format!(
            "{groups_with_one_copy} placement group(s) have one copy left on a running node, or \
             just enough shards, which may lack their latest chunks."
        ));
    }
    if groups_with_no_copy > 0 {
        may_be_lost.push(format!(
            "{groups_with_no_copy} placement group(s) have no copy left on a running node, or too \
             few shards, so no object with a chunk in them can be read."
        ));
    }
    may_be_lost.extend(ranges.iter().map(|range| format!("A range is rebuilt, with {range}.")));
    let names = |ids: &[NodeId]| ids.iter().map(|id| view.nodes[id].name.clone()).collect();
    Abandonment {
        nodes: names(&given_up),
        nodes_left: names(&left),
        has_leader: true,
        may_be_lost,
        groups_with_one_copy,
        groups_with_no_copy,
        ranges,
    }
}
