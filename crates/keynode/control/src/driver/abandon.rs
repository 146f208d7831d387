//! The leader's part in an order to abandon nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{
    Abandon, AbandonedNodes, Abandonment, Administer, Administration, Blocker, LostRange, Order,
};
use keyfall_types::{NodeId, Timestamp};
use tokio::time::timeout;

use super::rebuild::{describe, unheard};
use super::service::Service;
use crate::losses;
use crate::rebuilds::{Rebuild, ranges_without_majority};
use crate::state::{Command, State, node_is_up};

/// A lease that is not renewed has run out well within this many of its lengths.
const LEASES_TO_LAPSE: u32 = 2;
/// A machine that is off gives no answer at all, and the waiting voters serve only after this.
const PING_TIMEOUT: Duration = Duration::from_millis(700);

impl Service {
    pub async fn abandon(self: Arc<Self>, _: Peer, request: Abandon) -> ControlResult<Abandonment> {
        let Abandon { order, nodes, zones, dry_run } = request;
        let state = self.read().await?;
        let meant = state.view.nodes_meant(&nodes, &zones)?;
        let lapse = self.await_lapse_or_renewal(&state, &meant);
        tokio::try_join!(self.refuse_if_running(&state, &meant), lapse.map(Ok))?;
        let nodes = AbandonedNodes { nodes: meant.iter().copied().collect(), is_in_effect: false };
        let change = Administration::Abandon(nodes);
        let command = Command::Administer(Administer { order: order.clone(), change });
        let mut after = self.read().await?;
        after.apply(Timestamp::now(), command.clone())?;
        let ranges = self.ranges_to_rebuild(&after, &meant).await?;
        if dry_run {
            return Ok(losses::abandonment(&after, &meant, ranges));
        }
        self.commit(command).await?;
        tokio::join!(self.fence(), self.await_audit());
        // A repeat finishes what an interrupted order began, so this part has an id of its own.
        let rebuild = Order { id: rand::random(), key: None, ..order };
        let ranges =
            self.rebuild(rebuild, |state, range| is_lost_with(state, range, &meant)).await?;
        // The present state may no longer show the waits that the order has ended.
        Ok(losses::abandonment(&after, &meant, ranges))
    }

    /// A node that runs has no lease while it starts, or just after control has had no leader.
    async fn refuse_if_running(
        &self,
        state: &State,
        nodes: &BTreeSet<NodeId>,
    ) -> ControlResult<()> {
        let blocker = async |id: &NodeId| {
            // A process answers for its dead disks too. If it renews for another, the lease alone decides.
            let renews = state.view.disks_of(id.node()).any(|it| it != *id && state.view.is_up(it));
            let runs = !renews
                && !state.view.is_abandoned(*id)
                && self.net.is_running(*id, PING_TIMEOUT).await;
            runs.then(|| node_is_up(&state.view.nodes[id].name))
        };
        let blockers =
            Vec::from_iter(join_all(nodes.iter().map(blocker)).await.into_iter().flatten());
        if blockers.is_empty() { Ok(()) } else { Err(ControlError::Blocked(blockers)) }
    }

    /// A node that has just died counts as up until its lease runs out.
    async fn await_lapse_or_renewal(&self, before: &State, nodes: &BTreeSet<NodeId>) {
        let is_decided = |now: &State| {
            nodes.iter().all(|id| !now.view.is_up(*id))
                || nodes.iter().any(|id| now.members[id].renewals != before.members[id].renewals)
        };
        let patience = before.view.settings.lease * LEASES_TO_LAPSE;
        _ = timeout(patience, self.replica.wait_until(is_decided)).await;
    }

    /// Refuses an order after which a range would have no voter left.
    async fn ranges_to_rebuild(
        &self,
        after: &State,
        nodes: &BTreeSet<NodeId>,
    ) -> ControlResult<Vec<LostRange>> {
        // Voters that only wait must not be kept waiting while every node is asked.
        let loads = self.loads.lock().clone();
        if ranges_without_majority(after, &loads).values().all(|lost| lost.is_disjoint(nodes)) {
            return Ok(Vec::new());
        }
        let planned = self.plan_rebuilds(after).await.map_err(|node| {
            let advice = format!("{}, or abandon it too.", unheard(after, node));
            let blocker = Blocker::new("node-down", advice).on(&after.view.nodes[&node].name);
            ControlError::Blocked(vec![blocker])
        })?;
        let planned = planned.iter().filter(|range| is_lost_with(after, range, nodes));
        let ranges: Vec<_> = planned.clone().map(|range| describe(after, range)).collect();
        let lacks_voter = planned.filter(|range| !range.has_voter);
        let lacks_voter =
            lacks_voter.map(|range| LostRange { rebuilt_from: None, ..describe(after, range) });
        let blocker = |range| {
            let advice = format!(
                "A range would be lost for good, with {range}. Start one of those nodes, or leave \
                 one out of the order."
            );
            Blocker::new("range-lost", advice)
        };
        let blockers: Vec<_> = lacks_voter.map(blocker).collect();
        if blockers.is_empty() { Ok(ranges) } else { Err(ControlError::Blocked(blockers)) }
    }
}

/// Ranges that have lost their majority to other causes need another order.
fn is_lost_with(state: &State, range: &Rebuild, nodes: &BTreeSet<NodeId>) -> bool {
    range.lost.intersection(nodes).any(|id| state.view.is_abandoned(*id))
}
