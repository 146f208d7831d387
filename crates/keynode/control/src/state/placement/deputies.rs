//! Appointing and releasing deputies (rule 10).

use keyfall_proto::view::{ClusterView, Deputy, Move};
use keyfall_types::{GroupId, NodeId};

use super::change_group;

pub(in crate::state) fn add_deputy(view: &mut ClusterView, id: GroupId, step: Move) {
    let deputy = Deputy { member: step.from, node: step.to, since: view.next_revision() };
    view.groups[&id].deputies.push(deputy);
}

/// Returns the node that was this member's deputy, if it had one.
pub(in crate::state) fn remove_deputy(
    view: &mut ClusterView,
    id: GroupId,
    member: NodeId,
) -> Option<NodeId> {
    let at = view.groups[&id].deputies.iter().position(|it| it.member == member)?;
    Some(change_group(view, id).deputies.remove(at).node)
}
