//! Remembering which groups a node lost while it was down, so that it gets the same ones back.
//!
//! This only saves copying. A returning group moves and fills as any other does (rule 10).

use keyfall_proto::view::Move;
use keyfall_types::{FormatVersion, GroupId, NodeId};

use crate::state::State;

impl State {
    /// Call this as a move starts.
    pub(super) fn expect_return(&mut self, id: GroupId, Move { from, to }: Move) {
        let has_copies = self.view.groups[&id].witnesses().any(|node| node == from)
            || self.view.condition(from).missed_destruction;
        let may_return = !self.is_up(from) && !self.nodes[&from].stays_out;
        if self.format() >= FormatVersion::V5 && has_copies && may_return {
            self.change_condition(from, |it| _ = it.groups_due_back.insert(id, to));
        }
    }

    /// The node has the group again, or has it still.
    pub(super) fn end_return(&mut self, node: NodeId, id: GroupId) {
        self.change_condition(node, |condition| _ = condition.groups_due_back.remove(&id));
    }

    /// The node has lost those copies, needs their space, or is not to hold groups again.
    pub(in crate::state) fn give_up_returns(&mut self, node: NodeId) {
        self.change_condition(node, |condition| condition.groups_due_back.clear());
    }
}
