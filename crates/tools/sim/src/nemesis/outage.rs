//! Two storage nodes, or a zone, stay down until the cluster has done without them, though one may
//! return at any moment. Or one half works, alone or beside a dead one, until a job has ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::view::Membership;
use keyfall_types::TenantId;
use tokio::time::{sleep, timeout};

use super::any_node;
use super::losses::flip_bit;
use crate::cluster::{Cluster, Crash, Defect, Node, until};
use crate::{operator, pick};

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
    let early = pick(lost.iter().cloned()).filter(|_| rand::random());
    if let Some(node) = early.as_ref().filter(|_| rand::random_bool(0.4)) {
        // The others go only once it is evicted, so the cluster may need it back.
        let (alone, others) = lost.iter().cloned().partition::<Vec<_>, _>(|it| it.id == node.id);
        if !can_do_without(cluster, &alone) {
            return false;
        }
        cluster.trace.note("outages-in-turn", node.id);
        node.crash(cluster, Crash::random());
        let is_evicted = until(limit, || cluster.control.view().is_evicted(node.id)).await;
        assert!(is_evicted, "P6: the dead node {} is not evicted", node.id);
        lost = if can_do_without(cluster, &others) { others } else { Vec::new() };
    } else if !can_do_without(cluster, &lost) {
        return false;
    }
    let event = if lost.len() > 1 { "outage-of-several" } else { "outage-of-one" };
    cluster.trace.note(event, Vec::from_iter(lost.iter().map(|node| node.id)));
    lost.iter().for_each(|node| node.crash(cluster, Crash::random()));
    operator::reprotect(cluster, tenant).await.expect("P6: an outage stops no revocation");
    if let Some(node) = early {
        sleep(cluster.control.view().settings.evict_after.mul_f64(rand::random_range(0.0..2.0)))
            .await;
        cluster.trace.note("early-return", node.id);
        (0..rand::random_range(0..3)).for_each(|_| _ = flip_bit(cluster, &node));
        node.start(cluster);
        lost.retain(|other| other.id != node.id);
    }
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

/// Call it at rest. The job must end unaided, and no sound node may be sent away.
pub async fn outlast_a_defect(cluster: &Arc<Cluster>, tenant: TenantId, limit: Duration) -> bool {
    // An earlier fault's mark outlasts it, and may even turn into sickness meanwhile.
    let none_limps = || cluster.control.view().conditions.values().all(|it| it.limp.is_none());
    assert!(until(limit, none_limps).await, "P6: a sound node keeps its mark for limping");
    let (defect, disk, other) = (Defect::random(), any_node(cluster, 0.2), any_node(cluster, 0.0));
    let limping =
        if defect.is_of_one_disk() { disk } else { cluster.node(disk.id.node().first_disk()) };
    let dead = Some(other).filter(|other| other.id != limping.id && rand::random());
    let mut victims = Vec::from_iter(dead.iter().chain([&limping]).cloned());
    victims.retain(|node| !node.is_key_node());
    if !can_do_without(cluster, &victims) {
        return false;
    }
    cluster.trace.note(if dead.is_some() { "defect-beside-dead" } else { "lasting-defect" }, ());
    dead.iter().for_each(|node| node.crash(cluster, Crash::random()));
    let mut sent_away = BTreeSet::new();
    let has_ended = || {
        let view = cluster.control.view();
        for node in cluster.storage_nodes() {
            let is_member = view.nodes[&node.id].membership == Membership::Member;
            if operator::is_sent_away_late(cluster, node.id) {
                sent_away.insert(node.id);
            } else if is_member {
                sent_away.remove(&node.id);
            }
            let stays = (is_member || sent_away.contains(&node.id))
                && view.condition(node.id).limp.is_none_or(|limp| !limp.is_sickness);
            let is_victim = node.id.node().first_disk() == limping.id
                || victims.iter().any(|victim| victim.id == node.id);
            assert!(stays || is_victim, "P6: the sound node {} is given up", node.id);
        }
        view.tenants[&tenant].job.is_none()
    };
    let job = async {
        // As the command does, if it was talking to the node that limps.
        while operator::reprotect(cluster, tenant).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
        until(limit, has_ended).await
    };
    let has_ended = tokio::select! {
        never = defect.afflict(cluster.clone(), limping.clone()) => match never {},
        has_ended = timeout(limit, job) => has_ended == Ok(true),
    };
    assert!(has_ended, "P6: the defect holds up {:?}", cluster.state().destruction_gaps(tenant));
    dead.iter().for_each(|node| node.start(cluster));
    true
}

/// Otherwise only an operator can end the wait.
pub(super) fn can_do_without(cluster: &Cluster, lost: &[Arc<Node>]) -> bool {
    let state = cluster.state();
    let stays = |id| lost.iter().all(|node| node.id != id);
    let mut ranges = state.placement.directory().onward_from(&Default::default());
    cluster.gateways().iter().filter(|node| stays(node.id)).count() >= state.view.most_seats()
        && state
            .view
            .groups
            .values()
            .all(|group| group.nodes().filter(|id| stays(*id)).count() >= group.code().needed())
        && ranges.all(|range| {
            range.voters.iter().filter(|id| stays(**id)).count() * 2 > range.voters.len()
        })
}
