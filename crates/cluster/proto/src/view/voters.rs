//! Which voters let a range outlast the loss of a zone. Control chooses a range's voters by this, and
//! the range's leader each step on the way to them.

use keyfall_types::NodeId;

use super::ClusterView;

/// A range of two would not outlast the loss of one disk.
pub const FEWEST_VOTERS: usize = 3;

impl ClusterView {
    /// How many of `nodes` are in the zone of `node`.
    pub fn count_in_zone_of(&self, node: NodeId, nodes: &[NodeId]) -> usize {
        let zone = |id: &NodeId| self.nodes.get(id).map(|it| &it.zone);
        zone(&node).map_or(0, |own| nodes.iter().filter(|it| zone(it) == Some(own)).count())
    }

    /// Whether most of `voters` are left after the loss of any one zone.
    pub fn outlast_a_zone(&self, voters: &[NodeId]) -> bool {
        let in_zones = voters.iter().map(|voter| self.count_in_zone_of(*voter, voters));
        in_zones.max().unwrap_or(0) * 2 < voters.len()
    }

    /// Whether a range is as safe from the loss of a zone on the voters `to` as on `from`.
    ///
    /// A voter that is down counts, since it may return. One that an operator has given up does not.
    pub fn is_as_safe(&self, to: &[NodeId], from: &[NodeId]) -> bool {
        let is_given_up = |id: &NodeId| self.is_denied_keys(*id) || self.is_abandoned(*id);
        self.outlast_a_zone(to)
            || !self.outlast_a_zone(from)
            || from.iter().any(|id| is_given_up(id) && !to.contains(id))
    }
}
