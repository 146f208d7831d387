//! When a group may move without a majority of its members (rule 10).

use keyfall_types::NodeId;

use super::{ClusterView, Group};

impl ClusterView {
    /// Whether a move may replace `from` with only what the members that are up can give.
    ///
    /// Those may lack acknowledged writes, so the fill is in doubt until a survey has judged it.
    pub fn may_replace_in_doubt(&self, group: &Group, from: NodeId) -> bool {
        // A node that is denied keys cannot refill, so to wait for it would never end.
        let stays_empty =
            |node| self.is_denied_keys(node) && group.witnesses().all(|witness| witness != node);
        let is_given_up = || match group.witnesses().next() {
            Some(_) => group.witnesses().all(|node| self.is_abandoned(node)),
            None => group.nodes().all(stays_empty),
        };
        (!self.is_up(from) || stays_empty(from))
            && (self.witnesses_up(group).next().is_some() || is_given_up())
    }
}
