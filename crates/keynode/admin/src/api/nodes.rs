//! The cluster and its members.

use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use keyfall_proto::operator::{
    Abandon, AbandonWithoutLeader, Abandonment, Administration, Blocker, ChangeNode, ClusterStatus,
    GetClusterStatus, ListNodes, LostRange, NodeChange, NodeInfo, OverrideRecovery, RebuildRanges,
    SkipOwnRecovery,
};
use keyfall_proto::settings::Founder;
use keyfall_types::Timestamp;

use super::bodies::{self, Done, NodeAction, Skipped};
use super::caller::Caller;
use super::error::Answer;

const EXPIRY_WARNING: Duration = Duration::from_hours(30 * 24);
const OVERRIDE_TIMEOUT: Duration = Duration::from_secs(15);

pub async fn cluster_status(caller: Caller) -> Answer<ClusterStatus> {
    let Json(mut status) = caller.control(GetClusterStatus).await?;
    let identity = caller.node.identity();
    let endings = [
        (
            "ca-expiring",
            identity.trust().expires(),
            "The CA",
            "Replace it, beginning with `keyfall pki new-ca`",
        ),
        (
            "certificate-expiring",
            identity.expires(),
            "This key node's certificate",
            "Run `keyfall pki renew`",
        ),
    ];
    for (kind, expires, what, step) in endings {
        let expires = Timestamp::from(expires);
        if expires.since(Timestamp::now()) < EXPIRY_WARNING {
            let advice = format!("{what} expires at {expires}. {step}.");
            status.problems.push(Blocker::new(kind, advice).on(&caller.node.name));
        }
    }
    Ok(Json(status))
}

pub async fn list(caller: Caller) -> Answer<Vec<NodeInfo>> {
    caller.control(ListNodes).await
}

pub async fn change(
    caller: Caller,
    Path(node): Path<String>,
    Json(body): Json<bodies::ChangeNode>,
) -> Answer<NodeInfo> {
    let change = match body.action {
        NodeAction::Drain => NodeChange::Drain,
        NodeAction::Evict => NodeChange::Evict,
        NodeAction::EvictSharingNames => NodeChange::EvictSharingNames,
        NodeAction::Resume => NodeChange::Resume,
        NodeAction::ResumeNotStolen => {
            caller.refuse_during_upgrade()?;
            NodeChange::ResumeNotStolen
        }
    };
    if change == NodeChange::Drain || change.evicts() && !caller.node.is_unconfirmed() {
        caller.node.refuse_while_restoring().await?;
    }
    caller.control(ChangeNode { order: caller.order(), node, change }).await
}

pub async fn withdraw(caller: Caller, Json(node): Json<Founder>) -> Answer<Done> {
    caller.refuse_during_upgrade()?;
    caller.node.refuse_while_restoring().await?;
    caller.administer(Administration::WithdrawNode(node)).await
}

/// A key node is asked directly, since control is down while its voters wait (rule 11).
pub async fn skip_recovery(caller: Caller, Path(node): Path<String>) -> Answer<Skipped> {
    let (order, net) = (caller.order(), &caller.node.net);
    let replicas = if node == caller.node.name {
        net.call(net.me(), SkipOwnRecovery { order, node }, OVERRIDE_TIMEOUT).await??
    } else {
        caller.control(OverrideRecovery { order, node }).await?.0
    };
    Ok(Json(Skipped { replicas }))
}

pub async fn abandon(
    caller: Caller,
    Json(bodies::AbandonNodes { nodes, zones, dry_run }): Json<bodies::AbandonNodes>,
) -> Answer<Abandonment> {
    let (request, net) =
        (Abandon { order: caller.order(), nodes, zones, dry_run }, &caller.node.net);
    if !caller.is_way_out {
        return caller.control(request).await;
    }
    Ok(Json(net.call(net.me(), AbandonWithoutLeader(request), OVERRIDE_TIMEOUT).await??))
}

pub async fn rebuild_ranges(
    caller: Caller,
    Json(body): Json<bodies::RebuildRanges>,
) -> Answer<Vec<LostRange>> {
    caller.control(RebuildRanges { order: caller.order(), dry_run: body.dry_run }).await
}
