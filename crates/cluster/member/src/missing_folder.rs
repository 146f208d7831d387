//! A folder that is empty at a start may be a mount that is not there yet. To give the disk up for it
//! cannot be undone, so nodes do that only as far as their groups and ranges can spare them (rule 11).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Disk, Queue};
use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::control::{ControlResult, FindRanges};
use keyfall_proto::lease::WhichProcess;
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const RANGES_PER_CALL: u32 = 4096;
const WARN_EVERY: Duration = Duration::from_secs(30);

impl Member {
    /// Returns once the cluster can spare this node's disk. If the folder comes back meanwhile, this
    /// fails with [`io::ErrorKind::Interrupted`], and the next start finds the disk whole.
    pub async fn wait_to_give_up(
        &self,
        folder: &Arc<dyn Disk>,
        is_missing: fn(&dyn Disk) -> io::Result<bool>,
    ) -> io::Result<()> {
        self.wait_beside_loss(folder, is_missing, "all its files", "Mount the folder").await
    }

    pub(crate) async fn wait_beside_loss(
        &self,
        folder: &Arc<dyn Disk>,
        is_missing: fn(&dyn Disk) -> io::Result<bool>,
        lost: &str,
        advice: &str,
    ) -> io::Result<()> {
        let path = folder.path().display();
        let (mut clear_since, mut next_warning) = (Instant::now(), Instant::now());
        // A node that has stopped counts as up until its lease has surely ended.
        while clear_since.elapsed() < self.view().settings.lease * 2 {
            if let Some(obstacle) = self.obstacle().await {
                clear_since = Instant::now();
                if clear_since >= next_warning {
                    next_warning = clear_since + WARN_EVERY;
                    tracing::error!(
                        "{path} has lost {lost}, and {obstacle}, so this node waits. {advice}. If it \
                         is gone for good, start the node on an empty data directory, and keep this one"
                    );
                }
            }
            sleep(LOOK_EVERY).await;
            let looked_at = folder.clone();
            if !folder.run(Queue::Reads, move || is_missing(&*looked_at)).await? {
                return Err(io::Error::new(io::ErrorKind::Interrupted, format!("{path} is back")));
            }
        }
        Ok(())
    }

    /// Why this node's disk cannot be spared now.
    async fn obstacle(&self) -> Option<String> {
        let (view, doubted) = (self.view(), self.other_nodes_in_doubt().await);
        if doubted.is_empty() {
            return None;
        }
        let Ok(ranges) = self.all_ranges().await else {
            return Some("control does not answer".into());
        };
        let other = needed_beside(self.me(), &doubted, &view, &ranges)?;
        Some(format!("{} is starting or refilling too", view.nodes[&other].name))
    }

    async fn all_ranges(&self) -> ControlResult<Vec<RangeDescriptor>> {
        let (mut ranges, mut next) = (Vec::new(), Some(Position::default()));
        while let Some(from) = next {
            let page = self.call_control(FindRanges { from, limit: RANGES_PER_CALL }).await?;
            next = page.last().and_then(|range| range.span.end.clone());
            ranges.extend(page);
        }
        Ok(ranges)
    }

    /// Those that are being refilled, or that run with no lease and so may be waiting here too.
    async fn other_nodes_in_doubt(&self) -> BTreeSet<NodeId> {
        let view = self.view();
        let is_other = |id: &NodeId| *id != self.me() && !view.is_evicted(*id);
        let members = view.groups.values().flat_map(|group| &group.members);
        let unfilled = members.filter(|it| !it.filled).map(|it| it.node).filter(is_other);
        let down = view.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Storage && !node.up);
        let probe = async |id| {
            let answer = self.shared.finder.as_ref()?.net().call(id, WhichProcess, PROBE_TIMEOUT);
            answer.await.is_ok().then_some(id)
        };
        let probes: Vec<_> = down.map(|(id, _)| *id).filter(is_other).map(probe).collect();
        join_all(probes).await.into_iter().flatten().chain(unfilled).collect()
    }
}

/// One of `doubted` whose disk may not go together with this node's. Those that may are one node of
/// each group, and a minority of each range.
fn needed_beside(
    me: NodeId,
    doubted: &BTreeSet<NodeId>,
    view: &ClusterView,
    ranges: &[RangeDescriptor],
) -> Option<NodeId> {
    let lacks_majority = |range: &&RangeDescriptor| {
        // A voter that has been refilled may not have its replica back yet.
        let is_kept = |(nth, id): &(usize, &NodeId)| {
            let present = view.nodes.get(*id).map(|node| &node.incarnation);
            **id != me
                && !doubted.contains(id)
                && range.incarnations.get(*nth).is_none_or(|disk| Some(disk) == present)
        };
        range.voters.iter().enumerate().filter(is_kept).count() * 2 <= range.voters.len()
    };
    let groups = view.groups.values().filter(|group| group.has_member(me));
    let ranges = ranges.iter().filter(|range| range.voters.contains(&me)).filter(lacks_majority);
    let voters = ranges.flat_map(|range| range.voters.iter().copied());
    groups.flat_map(|group| group.nodes()).chain(voters).find(|id| doubted.contains(id))
}

#[cfg(test)]
mod tests {
    use keyfall_proto::catalog::Span;
    use keyfall_proto::view::{Group, GroupMember};
    use keyfall_types::{GroupEpoch, GroupId, RangeId};

    use super::*;

    #[test]
    fn disks_go_together_only_as_one_of_each_group_and_a_minority_of_each_range() {
        let members = [1, 2, 3].map(|id| GroupMember { node: NodeId(id), filled: true });
        let mut view = ClusterView::default();
        view.groups.insert(GroupId(1), Group { epoch: GroupEpoch(1), members, moving: None });
        let needed = |doubted: &[u32], voters: &[u32]| {
            let range = RangeDescriptor {
                id: RangeId(1),
                span: Span::everything(),
                generation: 1,
                voters: voters.iter().copied().map(NodeId).collect(),
                incarnations: Vec::new(),
            };
            let doubted = doubted.iter().copied().map(NodeId).collect();
            needed_beside(NodeId(1), &doubted, &view, &[range]).map(|id| id.0)
        };
        assert_eq!(needed(&[4], &[1, 2, 3, 4, 5]), None);
        assert_eq!(needed(&[2], &[1, 2, 3, 4, 5]), Some(2));
        assert_eq!(needed(&[4, 5], &[1, 2, 3, 4, 5]), Some(4));
        assert_eq!(needed(&[4], &[1, 2, 3, 4]), Some(4));
        assert_eq!(needed(&[4, 5], &[2, 4, 5]), None);
    }
}
