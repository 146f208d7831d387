//! What an operator does, by the calls that the admin API makes.

use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use keyfall_control::state::KeyOrder;
use keyfall_net::Request;
use keyfall_proto::audit::{
    AuditCursor, AuditReport, ListAudit, OperatorAction, RecordActions, VerifyAudit,
};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::{AccessSecret, KeyError, RotateRootKey};
use keyfall_proto::operator::*;
use keyfall_proto::settings::SettingsChange;
use keyfall_proto::view::{Code, NodeKind};
use keyfall_s3_client::Credentials;
use keyfall_store::SegmentKey;
use keyfall_types::{NodeId, TenantId, Timestamp};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Started};
use crate::oracle::{self, Notes};
use crate::world::State;
use crate::{one_of, pick, random_ms, runbook};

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
    let (nodes, view) = (cluster.key_nodes(), cluster.control.view());
    let started = nodes
        .iter()
        .filter(|node| !view.is_former_key_node(node.id))
        .filter_map(|node| node.started());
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

/// The `names` must be new.
pub(crate) async fn create_tenants<const N: usize>(
    cluster: &Cluster,
    names: [&str; N],
) -> [Tenant; N] {
    let create = CreateTenants { order: order(), names: names.map(String::from).into() };
    let mut tenants = Vec::new();
    for created in ask(cluster, create).await.expect("a new cluster creates tenants") {
        let (access_key, name) = (created.access_key.expect("it is new"), created.tenant);
        let secret = AccessSecret { access_key: access_key.clone(), revision: created.revision };
        let secret = ask_keys(cluster, secret).await.expect("a new cluster derives secrets");
        let id = cluster.control.view().access_keys[&access_key].tenant;
        tenants.push(Tenant { id, name, credentials: Credentials::new(&access_key, &secret.0) });
    }
    tenants.try_into().ok().expect("each name has a tenant")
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
        KeyOrder::Reprotect { again } => {
            let leaked = cluster.control.view().tenants[&tenant].active;
            let changes = ask(cluster, Reprotect { order, tenants, again }).await?;
            if again {
                oracle::check_leak_counts(cluster, tenant, leaked);
            }
            changes
        }
        KeyOrder::Rekey(()) => match ask(cluster, Rekey { order, tenants }).await? {
            // The tenant had a job already, so this order has revoked nothing.
            changes if changes[0].attached => return Ok(()),
            changes => changes,
        },
        KeyOrder::Prune(_) => unreachable!("the simulation does not prune"),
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
    let names_the_disk = cluster.shape().disks > 1 && rand::random();
    change_by_name(cluster, node, names_the_disk, change).await
}

/// Unless it `names_the_disk`, an order for disk 0 means the whole node.
pub(crate) async fn change_by_name(
    cluster: &Cluster,
    node: NodeId,
    names_the_disk: bool,
    change: NodeChange,
) -> ControlResult<()> {
    let (order, mut name) = (order(), cluster.node(node).name());
    if names_the_disk {
        name = cluster.control.view().nodes.get(&node).map_or(name, |it| it.name.clone());
    }
    let order_id = order.id;
    if change != NodeChange::Resume {
        let is_meant =
            |id: &NodeId| *id == node || !names_the_disk && id.node().first_disk() == node;
        let meant = cluster.nodes().iter().map(|it| it.id).filter(is_meant).collect();
        cluster.unconfirmed_orders.lock().insert(order_id, meant);
    }
    ask(cluster, ChangeNode { order, node: name, change }).await?;
    cluster.unconfirmed_orders.lock().remove(&order_id);
    cluster.trace.note("order-to-node", (node, change));
    Ok(())
}

pub async fn set_code(cluster: &Cluster, code: Code) -> ControlResult<()> {
    cluster.trace.note("set-code", code);
    let change =
        Administration::Settings(SettingsChange { code: Some(code), ..Default::default() });
    ask(cluster, Administer { order: order(), change }).await
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Kind {
    Reprotect,
    Revoke,
    Rotate,
    Destroy,
    Cancel,
    Limit,
    Pause,
    RotateRootKey,
    Join,
    Drain,
    Evict,
    Resume,
    ReplaceKeyNode,
    SetCode,
    Rekey,
}

/// Orders overlap, and control may refuse any of them. Each run has its own mix.
pub(crate) async fn give_orders(cluster: Arc<Cluster>, moves_nodes: bool) {
    let weights = Kind::value_variants().iter().map(|kind| match kind {
        Kind::Reprotect => one_of([1, 6, 6, 20]),
        Kind::Join | Kind::Drain | Kind::Evict | Kind::Resume | Kind::ReplaceKeyNode
            if !moves_nodes =>
        {
            0
        }
        Kind::SetCode if cluster.shape().settings.code == Code::Copies => 0,
        Kind::SetCode => one_of([0, 0, 0, 1]),
        _ => one_of([0, 1, 2, 2, 12]),
    });
    let kinds = WeightedIndex::new(weights).expect("one is positive");
    let (mut running, longest_gap_ms) = (tokio::task::JoinSet::new(), one_of([1000, 3000, 3000]));
    running.spawn(keep_recording_notes(cluster.clone()));
    // The other operators would rather let the ranges wait.
    if moves_nodes && rand::random() {
        let cluster = cluster.clone();
        running.spawn(async move { runbook::keep_sharing_names(&cluster).await });
    }
    loop {
        match rand::random_range(0..5) {
            // So that one order overtakes the work of the last.
            0 | 1 => sleep(random_ms(0..=60)).await,
            2 => _ = timeout(random_ms(0..=longest_gap_ms), cluster.moments.next()).await,
            _ => sleep(random_ms(0..=longest_gap_ms)).await,
        }
        let kind = Kind::value_variants()[kinds.sample(&mut rand::rng())];
        running.spawn(give_order(cluster.clone(), kind));
    }
}

async fn keep_recording_notes(cluster: Arc<Cluster>) -> ControlResult<()> {
    let mut running = tokio::task::JoinSet::new();
    loop {
        sleep(random_ms(0..=800)).await;
        running.spawn(record_note(cluster.clone()));
    }
}

async fn record_note(cluster: Arc<Cluster>) -> ControlResult<()> {
    let (note, swaps) = (Notes::draw(), cluster.swaps.lock().len());
    let action = OperatorAction {
        time: Timestamp::now(),
        actor: "sim".into(),
        action: "note".into(),
        tenant: None,
        version: None,
        detail: note.clone(),
    };
    ask_keys(&cluster, RecordActions { actions: vec![action] }).await?;
    let lost = cluster.swaps.lock()[swaps..].iter().copied().collect();
    cluster.notes.acknowledged(&cluster, note, &lost);
    Ok(())
}

async fn give_order(cluster: Arc<Cluster>, kind: Kind) -> ControlResult<()> {
    let tenant = cluster.tenants()[usize::from(rand::random_bool(0.2))].id;
    let nodes = cluster.storage_nodes();
    let most_nodes = cluster.shape().storage_nodes as usize + MOST_JOINED_STORAGE_NODES;
    // Half the time one that is down, as an operator would.
    let down = pick(nodes.iter().filter(|node| !node.has_lease())).filter(|_| rand::random());
    let node = down.or_else(|| pick(&nodes)).expect("there are nodes").id;
    match kind {
        Kind::Reprotect => reprotect(&cluster, tenant).await,
        Kind::Revoke => {
            let versions = pick(cluster.control.view().tenants[&tenant].live_keys.keys().copied());
            change_keys(&cluster, tenant, KeyOrder::Revoke(Vec::from_iter(versions))).await
        }
        Kind::Rotate => change_keys(&cluster, tenant, KeyOrder::Rotate).await,
        Kind::Destroy => destroy(&cluster, tenant, Destruction::Now).await,
        Kind::Cancel => destroy(&cluster, tenant, Destruction::Cancel).await,
        Kind::Limit => steer(&cluster, Steer::Limit(Some(one_of([2_000, 10_000, 100_000])))).await,
        Kind::Pause => {
            steer(&cluster, Steer::Pause).await?;
            sleep(random_ms(0..=2000)).await;
            steer(&cluster, Steer::Resume).await
        }
        Kind::RotateRootKey => {
            ask_keys(&cluster, RotateRootKey).await?;
            cluster.trace.note("rotate-root-key", ());
            Ok(())
        }
        Kind::Join if cluster.gateways().len() < most_nodes => {
            cluster.join(NodeKind::Storage);
            Ok(())
        }
        Kind::Drain => change_node(&cluster, node, NodeChange::Drain).await,
        Kind::Evict => change_node(&cluster, node, NodeChange::Evict).await,
        Kind::Resume | Kind::Join => change_node(&cluster, node, NodeChange::Resume).await,
        Kind::ReplaceKeyNode => replace_key_node(&cluster).await,
        Kind::SetCode => set_code(&cluster, one_of(Code::ALL)).await,
        Kind::Rekey => change_keys(&cluster, tenant, KeyOrder::Rekey(())).await,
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
                // As the command line sends it, with the caller's own clock.
                let (from, until) = (Timestamp::now(), Timestamp::now());
                _ = destroy(&cluster, *id, Destruction::After(Wait { from, until })).await;
            }
        }
        sleep(Duration::from_secs(2)).await;
    }
}

/// Whether an order that failed or got no answer has sent the node away after all.
pub(crate) fn is_sent_away_late(cluster: &Cluster, node: NodeId) -> bool {
    cluster.unconfirmed_orders.lock().values().any(|meant| meant.contains(&node))
        && cluster.state().members.get(&node).is_some_and(|record| record.stays_out)
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Resume {
    All,
    /// Each by its disk's exact name, so that no eviction of another disk is undone.
    SentAwayLate,
}

pub(crate) async fn resume_nodes(cluster: Arc<Cluster>, which: Resume) {
    loop {
        let view = cluster.control.view();
        for (id, node) in &view.nodes {
            if node.kind == NodeKind::Storage
                && node.membership != keyfall_proto::view::Membership::Member
            {
                if which == Resume::All {
                    _ = change_node(&cluster, *id, NodeChange::Resume).await;
                } else if is_sent_away_late(&cluster, *id) {
                    _ = change_by_name(&cluster, *id, true, NodeChange::Resume).await;
                }
            }
        }
        sleep(Duration::from_secs(2)).await;
    }
}

/// A damaged copy stays until this order, since it looks like tampering.
pub(crate) async fn repair_audit(cluster: &Cluster) -> ControlResult<AuditReport> {
    let heads = ask(cluster, CertifiedHeads).await?;
    ask_keys(cluster, VerifyAudit { heads, repair: true }).await
}

/// The audit is sound, once copies that faults damaged are repaired, and has every revocation and note.
pub(crate) async fn check_audit(cluster: &Cluster, was_damaged: bool) {
    if was_damaged {
        repair_audit(cluster).await.expect("the audit answers at rest");
    }
    let heads = ask(cluster, CertifiedHeads).await.expect("control answers at rest");
    let report = ask_keys(cluster, VerifyAudit { heads, repair: false }).await;
    let report = report.expect("the audit answers at rest");
    assert!(report.problems.is_empty() && report.unreachable.is_empty(), "the audit: {report:?}");
    let (mut missing, mut cursor) = (cluster.fences.revoked(), Some(AuditCursor::default()));
    let mut notes = cluster.notes.all();
    while let Some(at) = cursor {
        let page = ask_keys(cluster, ListAudit { tenant: None, cursor: at, limit: 1000 }).await;
        let page = page.expect("the audit answers at rest");
        for line in page.lines.iter().filter(|line| line.action == "revoke") {
            let is_its =
                |key: &SegmentKey| line.tenant.as_ref() == Some(&cluster.tenant(key.tenant).name);
            missing.retain(|key| !is_its(key) || line.version != Some(key.version));
        }
        page.lines.iter().for_each(|line| _ = notes.remove(&line.detail));
        cursor = page.next;
    }
    assert!(missing.is_empty(), "the audit lacks the revocation of {missing:?}");
    assert!(notes.is_empty(), "the audit lacks {notes:?}");
}
