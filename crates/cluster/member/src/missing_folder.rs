//! A folder that is empty or old at a start may be a mount that is not there yet. To give the disk up for it
//! cannot be undone, so nodes do that only as far as their groups and ranges can do without them (rule 11).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_disk::{Disk, Queue};
use keyfall_proto::catalog::{NO_REPLICA, Position, RangeDescriptor};
use keyfall_proto::control::{ControlResult, FindRanges};
use keyfall_proto::lease::WhichProcess;
use keyfall_proto::store::ConfirmCopies;
use keyfall_proto::view::{ClusterView, FolderWait, NodeKind};
use keyfall_types::{NodeId, Revision};
use tokio::time::{Instant, sleep};

use crate::member::Member;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const RANGES_PER_CALL: u32 = 4096;
const WARN_EVERY: Duration = Duration::from_secs(30);

impl Member {
    /// Returns once the cluster can do without this node's disk. If the folder comes back meanwhile, this
    /// fails with [`io::ErrorKind::Interrupted`], and the next start finds the disk whole.
    pub async fn wait_to_give_up(
        &self,
        folder: &Arc<dyn Disk>,
        is_missing: fn(&dyn Disk) -> io::Result<bool>,
    ) -> io::Result<()> {
        // Its mount may only be late.
        let patience = self.view().settings.lease * 2;
        self.wait_beside_loss(
            folder,
            is_missing,
            patience,
            "has lost all its files",
            "Mount the folder",
        )
        .await
    }

    pub(crate) async fn wait_beside_loss(
        &self,
        folder: &Arc<dyn Disk>,
        is_missing: impl Fn(&dyn Disk) -> io::Result<bool> + Clone + Send + 'static,
        patience: Duration,
        loss: &str,
        advice: &str,
    ) -> io::Result<()> {
        let path = folder.path().display();
        let (mut clear_since, mut next_warning) = (Instant::now(), Instant::now());
        loop {
            let is_given_up =
                self.view().condition(self.me()).folder_wait == Some(FolderWait::GivenUp);
            if is_given_up {
                tracing::warn!("{path} {loss}, and an operator has given it up");
                return Ok(());
            } else if let Some(obstacle) = self.obstacle().await {
                clear_since = Instant::now();
                if clear_since >= next_warning {
                    next_warning = clear_since + WARN_EVERY;
                    tracing::error!(
                        "{path} {loss}, and {obstacle}, so this node waits. {advice}. If it \
                         is gone for good, follow the advice of `keyfall status`, or start the node on an empty \
                         data directory and keep this one"
                    );
                }
            } else if clear_since.elapsed() >= patience {
                return Ok(());
            }
            sleep(LOOK_EVERY).await;
            let (looked_at, is_missing) = (folder.clone(), is_missing.clone());
            // A folder that has just been mounted over gives an error, until the node restarts.
            if !folder.run(Queue::Reads, move || is_missing(&*looked_at)).await.unwrap_or(false) {
                return Err(io::Error::new(io::ErrorKind::Interrupted, format!("{path} is back")));
            }
        }
    }

    /// Why the cluster still needs this node's disk. It may go as the only loss of each of its groups, and
    /// beside a majority of each of its ranges. Silence shows no majority, so those must answer.
    async fn obstacle(&self) -> Option<String> {
        // It is in no group or range then, and control would not list them for it.
        // A fake member has no control to ask.
        if self.view().is_evicted(self.me()) || self.shared.finder.is_none() {
            return None;
        }
        let Ok(ranges) = self.all_ranges().await else {
            return Some("control does not answer".into());
        };
        let me = self.me();
        let ranges: Vec<_> = ranges.into_iter().filter(|it| it.voters.contains(&me)).collect();
        let view = self.view();
        let groups = view.groups.values().filter(|group| group.has_member(me));
        let partners: BTreeSet<_> =
            groups.flat_map(|it| it.nodes()).filter(|id| *id != me).collect();
        let voters = ranges.iter().flat_map(|range| range.voters.iter().copied());
        let (started, at_risk) = tokio::join!(
            self.started_among(voters.chain(partners.iter().copied()).collect()),
            self.other_nodes_at_risk()
        );
        // A node may have become a new incarnation before it answered.
        let view = self.view();
        // One that has just restarted counts as up until its lease has ended.
        let is_starting = |id: &NodeId| view.is_up(*id) && !started.contains(id);
        let partner = partners.into_iter().find(|id| at_risk.contains(id) || is_starting(id));
        let voter = || ranges.iter().find_map(|range| missed_by(range, me, &started, &view));
        let other = partner.or_else(voter)?;
        let name = view.nodes.get(&other).map_or("a node", |node| &node.name);
        Some(format!("{name} is down, starting or refilling"))
    }

    /// A node serves this call only once it has found its own folders in order.
    async fn started_among(&self, nodes: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let probe = async |id| {
            let call =
                ConfirmCopies { chunks: Vec::new(), accepts_revoked: true, revision: Revision(0) };
            let answer = self.shared.finder.as_ref()?.net().call(id, call, PROBE_TIMEOUT);
            answer.await.is_ok().then_some(id)
        };
        let is_worth_asking = |id: &NodeId| *id != self.me() && self.view().is_up(*id);
        let probes: Vec<_> = nodes.into_iter().filter(is_worth_asking).map(probe).collect();
        join_all(probes).await.into_iter().flatten().collect()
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
    async fn other_nodes_at_risk(&self) -> BTreeSet<NodeId> {
        let view = self.view();
        let is_other = |id: &NodeId| *id != self.me() && !view.is_evicted(*id);
        let members = view.groups.values().flat_map(|group| group.members);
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

/// A voter for want of which the range has no majority without this node.
fn missed_by(
    range: &RangeDescriptor,
    me: NodeId,
    started: &BTreeSet<NodeId>,
    view: &ClusterView,
) -> Option<NodeId> {
    // One that has a new disk may not have its replica back yet.
    let is_kept = |(nth, id): &(usize, NodeId)| {
        let present = view.nodes.get(id).map(|node| &node.incarnation);
        // One that missed the range's split has lost nothing, and may need this node to catch up.
        let disk = range.incarnations.get(*nth).filter(|it| **it != NO_REPLICA);
        started.contains(id) && disk.is_none_or(|it| Some(it) == present)
    };
    let others = range.voters.iter().copied().enumerate().filter(|(_, id)| *id != me);
    let (kept, missed): (Vec<_>, Vec<_>) = others.partition(is_kept);
    missed.first().map(|(_, id)| *id).filter(|_| kept.len() * 2 <= range.voters.len())
}

#[cfg(test)]
mod tests {
    use keyfall_proto::catalog::Span;
    use keyfall_types::{Incarnation, RangeId};

    use super::*;

    #[test]
    fn a_disk_goes_only_beside_a_majority_that_has_started_on_the_disks_of_its_replicas() {
        let missed = |voters: u32, started: &[u32], incarnations| {
            let voters = (1..=voters).map(NodeId).collect();
            let (id, span) = (RangeId(1), Span::everything());
            let range = RangeDescriptor { id, span, generation: 1, voters, incarnations };
            let started = started.iter().copied().map(NodeId).collect();
            missed_by(&range, NodeId(1), &started, &ClusterView::default()).map(|id| id.0)
        };
        assert_eq!(missed(3, &[2, 3], Vec::new()), None);
        assert_eq!(missed(3, &[2, 3], vec![NO_REPLICA; 3]), None);
        assert_eq!(missed(3, &[2], Vec::new()), Some(3));
        assert_eq!(missed(4, &[2, 3], Vec::new()), Some(4));
        assert_eq!(missed(5, &[2, 3, 5], Vec::new()), None);
        assert_eq!(missed(3, &[2, 3], vec![Incarnation::FIRST; 3]), Some(2));
    }
}
