//! A range that would outlast the loss of any zone gives that up only when it must.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::{NodeId, RangeId};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Control's answer stands for a minute, and a range may take it late.
const ANSWERS_LAST: Duration = Duration::from_secs(75);

/// Whether no zone has half of the voters.
pub fn are_apart(view: &ClusterView, voters: &[NodeId]) -> bool {
    let zones = Vec::from_iter(voters.iter().map(|id| &view.nodes[id].zone));
    zones.iter().all(|zone| zones.iter().filter(|it| *it == zone).count() * 2 < zones.len())
}

/// Of each range that has a leader: the end of that one's log, and the voters that are in force. In the
/// middle of a change those are the old ones.
fn voters_in_force(cluster: &Cluster) -> Vec<(RangeId, (u64, u64), Vec<NodeId>)> {
    let nodes = cluster.gateways().into_iter().filter_map(|node| node.started());
    let reports = nodes.filter_map(|it| Some(it.node.storage()?.ranges.led())).flatten();
    let in_force = reports.filter_map(|report| {
        let voters = report.voter_sets.first()?.iter().map(|(node, _)| *node).collect();
        Some((report.range.id, report.log_end, voters))
    });
    in_force.collect()
}

/// Follows each change of voters. It never returns.
pub async fn check_ranges_outlast_a_zone(cluster: Arc<Cluster>) {
    let mut known = BTreeMap::<RangeId, ((u64, u64), Vec<NodeId>)>::new();
    // When each node was last one that its ranges may give up at any price.
    let mut had_to_go = BTreeMap::new();
    loop {
        let (state, now) = (cluster.state(), Instant::now());
        let view = &state.view;
        let zone_is_left = |id: &NodeId| {
            view.is_fit(*id)
                || state.members.unfit_for(&state.clock, *id) < view.settings.evict_after
        };
        let left = view.staying_nodes().filter(|(id, _)| zone_is_left(id));
        let left = left.filter(|(id, _)| !view.condition(*id).full);
        let zones = BTreeSet::from_iter(left.map(|(_, node)| &node.zone)).len();
        let must_go = view.gateways().filter(|(id, node)| {
            view.is_denied_keys(**id)
                || view.is_abandoned(**id)
                || node.membership != Membership::Member && zones < 3
        });
        had_to_go.extend(must_go.map(|(id, _)| (*id, now)));
        // The only node of its zone can replace a damaged replica only after its removal.
        let has_rot = || cluster.trace.counts().contains_key("damaged-file");
        let was_forced = |id: &NodeId| had_to_go.get(id).is_some_and(|at| now - *at < ANSWERS_LAST);
        for (range, log_end, new) in voters_in_force(&cluster) {
            let (seen_at, old) = known.entry(range).or_insert((log_end, new.clone()));
            if log_end > *seen_at {
                let is_weaker = are_apart(view, old) && !are_apart(view, &new);
                assert!(
                    !is_weaker || old.iter().any(was_forced) || has_rot(),
                    "P1: range {range} went from {old:?} to {new:?}, which would not outlast a zone",
                );
                (*seen_at, *old) = (log_end, new);
            }
        }
        sleep(LOOK_EVERY).await;
    }
}
