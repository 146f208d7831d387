//! Remembering which groups a node lost while it was down, so that it gets the same ones back.
//!
//! This only saves copying. A returning group moves and fills as any other does (rule 10).

use keyfall_proto::view::Move;
use keyfall_types::{FormatVersion, GroupId, NodeId};

use crate::state::Members;
use crate::state::context::Context;

/// Notes that a node which is down should get this group back. Call this as the group's move
/// starts.
pub(super) fn expect_return(
    cx: &mut Context,
    members: &Members,
    id: GroupId,
    Move { from, to }: Move,
) {
    let has_copies = cx.view.groups[&id].witnesses().any(|node| node == from)
        || cx.view.condition(from).missed_destruction;
    let may_return = !cx.view.is_up(from) && !members[&from].stays_out;
    if cx.view.format >= FormatVersion::V5 && has_copies && may_return {
        cx.change_condition(from, |it| _ = it.groups_due_back.insert(id, to));
    }
}

/// Forgets that the group is due back, since the node has it again or never lost it.
pub(in crate::state) fn end_return(cx: &mut Context, node: NodeId, id: GroupId) {
    cx.change_condition(node, |condition| _ = condition.groups_due_back.remove(&id));
}

/// Forgets all groups that are due back to the node. It has lost those copies, needs their space,
/// or is not to hold groups again.
pub(in crate::state) fn give_up_returns(cx: &mut Context, node: NodeId) {
    cx.change_condition(node, |condition| condition.groups_due_back.clear());
}
