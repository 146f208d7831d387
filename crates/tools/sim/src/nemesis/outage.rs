//! Two storage nodes, or a zone, stay down until the cluster has done without them.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::view::COPIES;
use keyfall_types::TenantId;

use super::any_node;
use crate::cluster::{Cluster, Crash, Node, until};
use crate::operator;

/// Call it at rest, when every chunk has all its copies and so nothing can be lost. The job, the
/// evictions and the rebuild must then end unaided. Returns false if the cluster is too small.
pub async fn outlast_an_outage(cluster: &Arc<Cluster>, tenant: TenantId, limit: Duration) -> bool {
    let first = any_node(cluster, 0.0);
    let mut lost = cluster.zone_around(first.id);
    lost.retain(|node| !node.is_key_node());
    if lost.len() == 1 || rand::random() {
        let second = any_node(cluster, 0.0);
        lost.extend(lost.iter().all(|node| node.id != second.id).then_some(second));
    }
    if !can_do_without(cluster, &lost) {
        return false;
    }
    let event = if lost.len() > 1 { "outage-of-several" } else { "outage-of-one" };
    cluster.trace.note(event, Vec::from_iter(lost.iter().map(|node| node.id)));
    lost.iter().for_each(|node| node.crash(cluster, Crash::random()));
    operator::reprotect(cluster, tenant).await.expect("P6: an outage stops no revocation");
    let has_ended = || {
        let view = cluster.control.view();
        view.tenants[&tenant].job.is_none()
            && lost.iter().all(|node| view.is_evicted(node.id))
            && view.degraded_groups().next().is_none()
    };
    let has_ended = until(limit, has_ended).await;
    assert!(has_ended, "P6: the outage holds up {:?}", cluster.state().destruction_gaps(tenant));
    lost.iter().for_each(|node| node.start(cluster));
    true
}

/// Otherwise only an operator can end the wait.
fn can_do_without(cluster: &Cluster, lost: &[Arc<Node>]) -> bool {
    let state = cluster.state();
    let stays = |id| lost.iter().all(|node| node.id != id);
    let mut ranges = state.directory.onward_from(&Default::default());
    cluster.storage_nodes().len() - lost.len() >= COPIES
        && state.view.groups.values().all(|group| group.nodes().any(stays))
        && ranges.all(|range| {
            range.voters.iter().filter(|id| stays(**id)).count() * 2 > range.voters.len()
        })
}
