//! What an operator does, as control's driver would carry it out.

use std::sync::Arc;

use keyfall_control::state::{Command, FreshKey, KeyOrder};
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Destruction, NodeChange, Order, Steer};
use keyfall_store::SegmentKey;
use keyfall_types::{Fingerprint, NodeId, TenantId};
use tokio::time::sleep;

use crate::cluster::{Cluster, TENANTS};
use crate::{pick, random_ms};

const MOST_STORAGE_NODES: usize = 6;

fn order() -> Order {
    Order::by("sim")
}

/// A revocation returns once its fence holds.
pub async fn change_keys(
    cluster: &Cluster,
    tenant: TenantId,
    change: KeyOrder,
) -> ControlResult<()> {
    let order = order();
    let version = cluster.state().version_to_prepare(&order, &change, tenant)?;
    let fresh = version.map(|version| FreshKey { version, fingerprint: Fingerprint::default() });
    let is_rotation = change == KeyOrder::Rotate;
    let event = match &cluster.control.view().tenants[&tenant].job {
        _ if is_rotation => "rotate",
        Some(_) => "revoke-during-job",
        None => "revoke",
    };
    cluster.commit(Command::ChangeKeys { order, change, tenants: vec![(tenant, fresh)] }).await?;
    let revoked: Vec<_> = cluster.control.view().tenants[&tenant].revoked_versions().collect();
    cluster.trace.note(event, (tenant, &revoked));
    if !is_rotation {
        let acknowledged = cluster.control.fence().await;
        cluster.trace.note("fenced", (tenant, &revoked, &acknowledged));
        for version in revoked {
            cluster.fences.revocation_returned(SegmentKey { tenant, version }, &acknowledged);
        }
    }
    Ok(())
}

pub async fn destroy(cluster: &Cluster, tenant: TenantId, when: Destruction) -> ControlResult<()> {
    let command = Command::Destroy { order: order(), tenant, versions: Vec::new(), when };
    cluster.commit(command).await.map(drop)
}

pub async fn steer(cluster: &Cluster, steer: Steer) -> ControlResult<()> {
    cluster.trace.note("steer", steer);
    cluster
        .commit(Command::Steer { order: order(), tenants: TENANTS.into(), steer })
        .await
        .map(drop)
}

pub async fn change_node(cluster: &Cluster, node: NodeId, change: NodeChange) -> ControlResult<()> {
    cluster.commit(Command::ChangeNode { order: order(), node, change }).await?;
    cluster.trace.note("order-to-node", (node, change));
    Ok(())
}

/// Orders overlap, and control may refuse any of them.
pub(crate) async fn give_orders(cluster: Arc<Cluster>, moves_nodes: bool) {
    let mut running = tokio::task::JoinSet::new();
    loop {
        // The short pauses let one order overtake the work of the last.
        sleep(random_ms(if rand::random_bool(0.4) { 0..=60 } else { 0..=3000 })).await;
        running.spawn(give_order(cluster.clone(), moves_nodes));
    }
}

async fn give_order(cluster: Arc<Cluster>, moves_nodes: bool) -> ControlResult<()> {
    let tenant = TENANTS[usize::from(rand::random_bool(0.2))];
    let nodes = cluster.storage_nodes();
    let node = pick(&nodes).expect("there are nodes").id;
    match rand::random_range(0..if moves_nodes { 20 } else { 15 }) {
        0..=5 => change_keys(&cluster, tenant, KeyOrder::Reprotect { again: true }).await,
        6..=7 => {
            let versions = pick(cluster.control.view().tenants[&tenant].live_keys.keys().copied());
            change_keys(&cluster, tenant, KeyOrder::Revoke(Vec::from_iter(versions))).await
        }
        8..=9 => change_keys(&cluster, tenant, KeyOrder::Rotate).await,
        10..=11 => destroy(&cluster, tenant, Destruction::Now).await,
        12 => destroy(&cluster, tenant, Destruction::Cancel).await,
        13 => steer(&cluster, Steer::Limit(Some(rand::random_range(5_000..200_000)))).await,
        14 => {
            steer(&cluster, Steer::Pause).await?;
            sleep(random_ms(0..=2000)).await;
            steer(&cluster, Steer::Resume).await
        }
        15 if nodes.len() < MOST_STORAGE_NODES => {
            cluster.add_storage_node();
            Ok(())
        }
        16 => change_node(&cluster, node, NodeChange::Drain).await,
        17 => change_node(&cluster, node, NodeChange::Evict).await,
        _ => change_node(&cluster, node, NodeChange::Resume).await,
    }
}

/// Takes back whatever would keep the cluster from coming to rest.
pub(crate) async fn wind_down(cluster: &Cluster) {
    _ = steer(cluster, Steer::Resume).await;
    _ = steer(cluster, Steer::Limit(None)).await;
    for node in cluster.storage_nodes() {
        _ = change_node(cluster, node.id, NodeChange::Resume).await;
    }
    for tenant in TENANTS {
        _ = destroy(cluster, tenant, Destruction::At(cluster.trace.now())).await;
    }
}
