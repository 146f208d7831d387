//! A power cut that one node does not survive, and an operator who follows `keyfall status`.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::operator::{ListNodes, NodeChange, NodeState};
use keyfall_proto::view::NodeKind;
use tokio::time::{sleep, timeout};

use super::a_while;
use crate::cluster::{Cluster, Crash, Node};
use crate::{operator, random_ms, runbook};

/// Other faults may keep `status` from naming the dead node alone.
const PATIENCE: Duration = Duration::from_secs(15);

/// A storage node returns after all. A key voter is replaced.
pub async fn cut_power(cluster: &Arc<Cluster>, dead: &Arc<Node>) -> Option<()> {
    if dead.is_key_node() {
        // So that the voters that remain are a majority, whenever the order arrives.
        let nodes = operator::ask(cluster, ListNodes).await.ok()?;
        let mut voters = nodes.iter().filter(|node| node.kind != NodeKind::Storage);
        let are_founders = cluster.key_nodes().len() == cluster.founding_key_nodes();
        (are_founders && voters.all(|it| it.state == NodeState::Member && it.settled))
            .then_some(())?;
    }
    cluster.losses.lock().insert(dead.id);
    cluster.trace.note("power-cut", dead.id);
    let mut nodes = cluster.nodes();
    nodes.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
    nodes.retain(|node| node.id != dead.id);
    nodes.iter().for_each(|node| node.start(cluster));
    if dead.is_key_node() {
        cluster.join(NodeKind::KeyVoter);
    }
    let follow_status = async {
        loop {
            sleep(random_ms(200..=2000)).await;
            let order = runbook::order_to_abandon(cluster, &[dead.id]);
            if runbook::advised_to_abandon(cluster).await == [dead.id].into()
                && runbook::abandon(cluster, order).await.is_ok()
            {
                return cluster.trace.note("abandoned", dead.id);
            }
        }
    };
    _ = timeout(PATIENCE, follow_status).await;
    a_while().await;
    dead.start(cluster);
    if !dead.is_key_node() {
        _ = operator::change_node(cluster, dead.id, NodeChange::Resume).await;
    }
    Some(())
}
