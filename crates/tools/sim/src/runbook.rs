//! An operator who follows `keyfall status` when voters wait for a dead node, or for an evicted one.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_net::Request;
use keyfall_proto::control::ControlError;
use keyfall_proto::operator::{
    Abandon, AbandonWithoutLeader, Abandonment, GetClusterStatus, NoVote, NodeChange, Order,
    OverrideError, WhyNoVote,
};
use keyfall_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Node};
use crate::{operator, pick, random_ms};

const PATIENCE: Duration = Duration::from_secs(15);
const COMMAND: &str = "`keyfall node abandon ";

/// As the admin API of a key node does, which need not have joined. `None` if it gives no answer.
pub async fn ask_itself<R: Request>(voter: &Node, request: R) -> Option<R::Reply> {
    let (process, net) = voter.process()?;
    let call = async move { net.call(net.me(), request, PATIENCE).await.ok() };
    timeout(PATIENCE, process.run(call)).await.ok()??
}

fn has_leader(cluster: &Cluster) -> bool {
    cluster.key_nodes().iter().any(|node| node.has_lease())
}

/// The nodes that `keyfall status` says to abandon, if they cannot be started.
pub async fn advised_to_abandon(cluster: &Cluster) -> BTreeSet<NodeId> {
    let mut names = Vec::new();
    if has_leader(cluster) {
        let status = operator::ask(cluster, GetClusterStatus).await;
        for problem in status.into_iter().flat_map(|status| status.problems) {
            let command =
                problem.advice.split_once(COMMAND).filter(|_| problem.kind == "no-quorum");
            let arguments = command.and_then(|(_, rest)| rest.split('`').next());
            names.extend(arguments.iter().flat_map(|it| it.split(' ')).map(String::from));
        }
    } else {
        for voter in cluster.key_nodes() {
            if let Some(Some(NoVote::Awaits { names: awaited, can_abandon: true })) =
                ask_itself(&voter, WhyNoVote).await
            {
                names.extend(awaited);
            }
        }
    }
    cluster.nodes().iter().filter(|node| names.contains(&node.name())).map(|node| node.id).collect()
}

/// Gives `node evict --share-names` whenever `status` advises it.
pub async fn keep_sharing_names(cluster: &Cluster) -> ! {
    loop {
        sleep(random_ms(200..=2000)).await;
        let status = operator::ask(cluster, GetClusterStatus).await;
        for problem in status.into_iter().flat_map(|status| status.problems) {
            let advises = |node: &Node| {
                let advice = problem.advice.replace("/0 ", " ");
                advice.contains(&format!("node evict {} --share-names", node.name()))
            };
            if let Some(node) = cluster.storage_nodes().iter().find(|node| advises(node)) {
                cluster.trace.note("share-names", node.id);
                _ = operator::change_node(cluster, node.id, NodeChange::EvictSharingNames).await;
            }
        }
    }
}

pub fn order_to_abandon(cluster: &Cluster, nodes: &[NodeId]) -> Abandon {
    let nodes = nodes.iter().map(|id| cluster.node(*id).name()).collect();
    Abandon { order: Order::by("sim"), nodes, zones: Vec::new(), dry_run: false }
}

/// Sends the order once, to the leader if there is one.
pub async fn abandon(cluster: &Cluster, order: Abandon) -> Result<Abandonment, OverrideError> {
    cluster.trace.note("order-to-abandon", &order.nodes);
    if has_leader(cluster) {
        return Ok(operator::ask(cluster, order).await?);
    }
    let silence = || ControlError::Unavailable("no key node answers".into());
    let voters = cluster.key_nodes().into_iter().filter(|node| node.process().is_some());
    let voter = pick(voters).ok_or_else(silence)?;
    ask_itself(&voter, AbandonWithoutLeader(order)).await.ok_or_else(silence)?
}
