//! Splitting a group into its halves (rule 15).

use keyfall_types::GroupId;

use crate::state::context::Context;

/// Each half has the group's members, epoch and move, so a write that is under way stays valid.
/// Surveys and nodes' former groups keep the old id, which still means the same chunks.
pub(in crate::state) fn split_groups(cx: &mut Context, ids: &[GroupId]) {
    for id in ids {
        let Some(halves) = id.halves().filter(|_| cx.view.groups.contains_key(id)) else {
            continue;
        };
        let group = cx.view.groups.remove(id).expect("it is there");
        cx.view.groups.extend(halves.map(|half| (half, group.clone())));
    }
    for (node, condition) in cx.view.conditions.clone() {
        let due_back = condition.groups_due_back.iter().flat_map(|(id, taker)| {
            cx.view.groups_overlapping(*id).map(|(part, _)| (part, *taker))
        });
        let due_back = due_back.collect();
        cx.change_condition(node, |condition| condition.groups_due_back = due_back);
    }
}
