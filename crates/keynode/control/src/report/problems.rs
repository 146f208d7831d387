//! What makes clients' requests fail, for the cluster's status.

use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::operator::Blocker;
use keyfall_proto::view::Membership;
use keyfall_types::NodeId;

use super::Reporter;

/// A failed request is shown for this long.
const RECENT: Duration = Duration::from_mins(1);

impl Reporter {
    pub(super) fn service_problems(&self) -> Vec<Blocker> {
        let nodes = self.state.view.nodes.iter();
        let up = nodes.filter(|(_, node)| node.up && node.membership != Membership::Evicted);
        let up: Vec<_> = up.map(|(id, _)| *id).collect();
        let troubles = up.iter().filter_map(|node| self.trouble(*node));
        let failures = up.iter().filter_map(|node| self.failing_requests(*node));
        self.ranges_without_quorum().into_iter().chain(troubles).chain(failures).collect()
    }

    fn ranges_without_quorum(&self) -> Option<Blocker> {
        let is_up = |node: &&NodeId| self.state.is_up(**node);
        let ranges = self.state.directory.onward_from(&Position::default());
        let lacking = ranges
            .filter(|range| range.voters.iter().filter(is_up).count() * 2 <= range.voters.len());
        let count = Some(lacking.count()).filter(|count| *count > 0)?;
        let advice = format!(
            "{count} catalog range(s) have no majority of their nodes, so requests for their objects fail. \
             Start the nodes that `keyfall node list` shows as down."
        );
        Some(Blocker { kind: "no-quorum".into(), node: None, object: None, advice })
    }

    fn failing_requests(&self, node: NodeId) -> Option<Blocker> {
        let load = self.loads.get(&node)?;
        let (_, answer) =
            load.last_failure.as_ref().filter(|(at, _)| load.time.since(*at) < RECENT)?;
        let advice = format!(
            "S3 requests failed here in the last minute, with: {answer} See the node's log, and `keyfall node list`."
        );
        Some(self.on_node(node, "requests-failing", advice))
    }
}
