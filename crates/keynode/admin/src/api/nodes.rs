//! The cluster and its members.

use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use keyfall_proto::operator::{
    ChangeNode, ClusterStatus, GetClusterStatus, ListNodes, NodeChange, NodeInfo, OverrideRecovery,
    SkipRecovery,
};

use super::bodies::{self, NodeAction, Skipped};
use super::caller::Caller;
use super::error::Answer;

const SKIP_TIMEOUT: Duration = Duration::from_secs(15);

pub async fn cluster_status(caller: Caller) -> Answer<ClusterStatus> {
    caller.control(GetClusterStatus).await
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
        NodeAction::Resume => NodeChange::Resume,
    };
    caller.control(ChangeNode { order: caller.order(), node, change }).await
}

/// A key node is asked directly, since control is down while its voters wait (rule 11).
pub async fn skip_recovery(caller: Caller, Path(node): Path<String>) -> Answer<Skipped> {
    let (order, net) = (caller.order(), &caller.node.net);
    let replicas = if node == caller.node.name {
        net.call(net.me(), SkipRecovery { order }, SKIP_TIMEOUT).await?
    } else {
        caller.control(OverrideRecovery { order, node }).await?.0
    };
    Ok(Json(Skipped { replicas }))
}
