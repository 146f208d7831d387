//! What an operator does, by the calls that the admin API makes.

use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::KeyOrder;
use keyfall_net::Request;
use keyfall_proto::audit::{AuditCursor, ListAudit, VerifyAudit};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::{AccessSecret, KeyError, RotateRootKey};
use keyfall_proto::operator::*;
use keyfall_proto::view::NodeKind;
use keyfall_s3_client::Credentials;
use keyfall_store::SegmentKey;
use keyfall_types::{NodeId, TenantId, Timestamp};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Started};
use crate::world::State;
use crate::{pick, random_ms};

const MOST_JOINED_STORAGE_NODES: usize = 2;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Tenant {
    pub id: TenantId,
    pub name: String,
    pub credentials: Credentials,
}

fn order() -> Order {
    Order::by("sim")
}

fn unavailable(why: &str) -> ControlError {
    ControlError::Unavailable(why.into())
}

async fn on_a_key_node<T: Send + 'static, F>(
    cluster: &Cluster,
    call: impl FnOnce(Started) -> F,
) -> ControlResult<T>
where
    F: Future<Output = ControlResult<T>> + Send + 'static,
{
    let started = cluster.key_nodes().into_iter().filter_map(|node| node.started());
    let Some(node) = pick(started.filter(|node| node.process.state() == State::Running)) else {
        sleep(Duration::from_millis(500)).await;
        return Err(unavailable("no key node runs"));
    };
    let answer = timeout(PATIENCE, node.process.clone().run(call(node))).await;
    answer.ok().flatten().unwrap_or_else(|| Err(unavailable("the key node gave no answer")))
}

/// Asks control through any key node, once.
pub async fn ask<R, T>(cluster: &Cluster, request: R) -> ControlResult<T>
where
    R: Request<Reply = ControlResult<T>> + Clone + Sync,
    T: Send + 'static,
{
    on_a_key_node(cluster, |at| async move { at.node.member().call_control(request).await }).await
}

/// Asks any key node's own key service or audit.
async fn ask_keys<R, T>(cluster: &Cluster, request: R) -> ControlResult<T>
where
    R: Request<Reply = Result<T, KeyError>>,
    T: Send + 'static,
{
    let call = async |Started { net, .. }| {
        let reply = net.call(net.me(), request, PATIENCE).await;
        reply
            .map_err(|error| unavailable(&error.to_string()))?
            .map_err(|error| unavailable(&error.to_string()))
    };
    on_a_key_node(cluster, call).await
}

pub(crate) async fn create_tenants(cluster: &Cluster) -> [Tenant; 2] {
    let create = CreateTenants { order: order(), names: vec!["large".into(), "small".into()] };
    let mut tenants = Vec::new();
    for created in ask(cluster, create).await.expect("a new cluster creates tenants") {
        let (access_key, name) = (created.access_key.expect("it is new"), created.tenant);
        let secret = AccessSecret { access_key: access_key.clone(), revision: created.revision };
        let secret = ask_keys(cluster, secret).await.expect("a new cluster derives secrets");
        let id = cluster.control.view().access_keys[&access_key].tenant;
        tenants.push(Tenant { id, name, credentials: Credentials::new(&access_key, &secret.0) });
    }
    tenants.try_into().ok().expect("two were named")
}

/// A revocation returns once its fence holds.
pub async fn change_keys(
    cluster: &Cluster,
    tenant: TenantId,
    change: KeyOrder,
) -> ControlResult<()> {
    let (order, tenants) = (order(), Tenants::one(&cluster.tenant(tenant).name));
    let event = match cluster.control.view().tenants[&tenant].job {
        Some(_) => "revoke-during-job",
        None => "revoke",
    };
    cluster.trace.note("order", (tenant, &change));
    let changes = match change {
        KeyOrder::Rotate => {
            ask(cluster, RotateKeys { order, tenants }).await?;
            cluster.trace.note("rotate", tenant);
            return Ok(());
        }
        KeyOrder::Revoke(versions) => ask(cluster, RevokeKeys { order, tenants, versions }).await?,
        KeyOrder::Reprotect { again } => ask(cluster, Reprotect { order, tenants, again }).await?,
    };
    let revoked = &changes[0].revoked_versions;
    cluster.trace.note(event, (tenant, revoked));
    for &version in revoked {
        cluster.fences.revocation_returned(cluster, SegmentKey { tenant, version });
    }
    Ok(())
}

pub async fn reprotect(cluster: &Cluster, tenant: TenantId) -> ControlResult<()> {
    change_keys(cluster, tenant, KeyOrder::Reprotect { again: true }).await
}

pub async fn destroy(cluster: &Cluster, tenant: TenantId, when: Destruction) -> ControlResult<()> {
    let tenant = cluster.tenant(tenant).name.clone();
    ask(cluster, DestroyKeys { order: order(), tenant, versions: Vec::new(), when }).await.map(drop)
}

pub async fn steer(cluster: &Cluster, steer: Steer) -> ControlResult<()> {
    cluster.trace.note("steer", steer);
    ask(cluster, SteerSweep { order: order(), tenants: Tenants::All, steer }).await
}

pub async fn change_node(cluster: &Cluster, node: NodeId, change: NodeChange) -> ControlResult<()> {
    ask(cluster, ChangeNode { order: order(), node: cluster.node(node).name(), change }).await?;
    cluster.trace.note("order-to-node", (node, change));
    Ok(())
}

/// Orders overlap, and control may refuse any of them.
pub(crate) async fn give_orders(cluster: Arc<Cluster>, moves_nodes: bool) {
    let (mut running, most_nodes) =
        (tokio::task::JoinSet::new(), cluster.storage_nodes().len() + MOST_JOINED_STORAGE_NODES);
    loop {
        // The short pauses let one order overtake the work of the last.
        sleep(random_ms(if rand::random_bool(0.4) { 0..=60 } else { 0..=3000 })).await;
        running.spawn(give_order(cluster.clone(), moves_nodes, most_nodes));
    }
}

async fn give_order(
    cluster: Arc<Cluster>,
    moves_nodes: bool,
    most_nodes: usize,
) -> ControlResult<()> {
    let tenant = cluster.tenants()[usize::from(rand::random_bool(0.2))].id;
    let nodes = cluster.storage_nodes();
    let node = pick(&nodes).expect("there are nodes").id;
    match rand::random_range(0..if moves_nodes { 23 } else { 16 }) {
        0..=5 => reprotect(&cluster, tenant).await,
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
        15 => {
            ask_keys(&cluster, RotateRootKey).await?;
            cluster.trace.note("rotate-root-key", ());
            Ok(())
        }
        16 if nodes.len() < most_nodes => {
            cluster.join(NodeKind::Storage);
            Ok(())
        }
        17 => change_node(&cluster, node, NodeChange::Drain).await,
        18..=19 => change_node(&cluster, node, NodeChange::Evict).await,
        20 => replace_key_node(&cluster).await,
        _ => change_node(&cluster, node, NodeChange::Resume).await,
    }
}

async fn replace_key_node(cluster: &Arc<Cluster>) -> ControlResult<()> {
    let founders = cluster.key_nodes();
    if founders.len() > cluster.founding_key_nodes() {
        return Ok(());
    }
    cluster.join(NodeKind::KeyVoter);
    sleep(random_ms(0..=3000)).await;
    let change = if rand::random() { NodeChange::Drain } else { NodeChange::Evict };
    change_node(cluster, pick(founders).expect("there are founders").id, change).await
}

/// Takes back whatever would keep the cluster from coming to rest. An order that got no answer may
/// still apply, so this goes on until it is dropped.
pub(crate) async fn wind_down(cluster: Arc<Cluster>) {
    loop {
        let view = cluster.control.view();
        for (id, tenant) in &view.tenants {
            if tenant.steering != Default::default() {
                _ = steer(&cluster, Steer::Resume).await;
                _ = steer(&cluster, Steer::Limit(None)).await;
            }
            if tenant.job.is_some() {
                _ = destroy(&cluster, *id, Destruction::At(Timestamp::now())).await;
            }
        }
        for (id, node) in &view.nodes {
            if node.kind == NodeKind::Storage
                && node.membership != keyfall_proto::view::Membership::Member
            {
                _ = change_node(&cluster, *id, NodeChange::Resume).await;
            }
        }
        sleep(Duration::from_secs(2)).await;
    }
}

/// The runbook's step for voters that crashed while another's disk was lost. It is only for a disk
/// that is not an old copy.
pub async fn skip_recovery(cluster: &Cluster) {
    for node in cluster.nodes().iter().filter(|node| !node.hides_a_loss()) {
        let Some((process, net)) = node.process() else { continue };
        let replicas = if node.is_key_node() {
            let skip = async move {
                net.call(net.me(), SkipRecovery { order: order() }, PATIENCE).await.ok()
            };
            process.run(skip).await.flatten()
        } else {
            ask(cluster, OverrideRecovery { order: order(), node: node.name() }).await.ok()
        };
        if replicas > Some(0) {
            cluster.trace.note("skip-recovery", (node.id, replicas));
        }
    }
}

/// A damaged copy stays until this order, since it looks like tampering.
pub(crate) async fn repair_audit(cluster: &Cluster) {
    if let Ok(heads) = ask(cluster, CertifiedHeads).await {
        _ = ask_keys(cluster, VerifyAudit { heads, repair: true }).await;
    }
}

/// The audit is sound, once copies that faults damaged are repaired, and has every revocation.
pub(crate) async fn check_audit(cluster: &Cluster, was_damaged: bool) {
    if was_damaged {
        repair_audit(cluster).await;
    }
    let heads = ask(cluster, CertifiedHeads).await.expect("control answers at rest");
    let report = ask_keys(cluster, VerifyAudit { heads, repair: false }).await;
    let report = report.expect("the audit answers at rest");
    assert!(report.problems.is_empty() && report.unreachable.is_empty(), "the audit: {report:?}");
    let (mut missing, mut cursor) = (cluster.fences.revoked(), Some(AuditCursor::default()));
    while let Some(at) = cursor {
        let page = ask_keys(cluster, ListAudit { tenant: None, cursor: at, limit: 1000 }).await;
        let page = page.expect("the audit answers at rest");
        for line in page.lines.iter().filter(|line| line.action == "revoke") {
            let is_its =
                |key: &SegmentKey| line.tenant.as_ref() == Some(&cluster.tenant(key.tenant).name);
            missing.retain(|key| !is_its(key) || line.version != Some(key.version));
        }
        cursor = page.next;
    }
    assert!(missing.is_empty(), "the audit lacks the revocation of {missing:?}");
}
