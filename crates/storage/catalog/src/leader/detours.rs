//! Calls a witness, through another node if the link to it is cut.
//!
//! A survey may need every seat of a group, and one cut link makes neither of its ends limp.

use std::time::Duration;

use keyfall_net::{Net, Request};
use keyfall_proto::store::{ConfirmCopies, MendCopies};
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::wire::Detour;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const CHECK_PEER_EVERY: Duration = Duration::from_millis(150);
/// A node that so many others cannot reach either is down, or limps and is soon replaced.
const DETOURS_TRIED: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// A witness that is silent to this node is not asked.
    Direct,
    ByDetours,
}

/// A call that another node passes on.
pub trait WitnessCall: Request + Clone {
    type Wrapped: Request<Reply = Option<Self::Reply>> + From<Detour<Self>>;
}

impl WitnessCall for ConfirmCopies {
    type Wrapped = Detour<Self>;
}

impl WitnessCall for MendCopies {
    type Wrapped = Detour<Self>;
}

pub async fn call_witness<R: WitnessCall>(
    net: &Net,
    view: &ClusterView,
    witness: NodeId,
    call: R,
    reach: Reach,
) -> Option<R::Reply> {
    if reach == Reach::Direct {
        return pass_on(net, Detour { witness, call }).await;
    }
    let reply = call_while_alive(net, witness, call.clone()).await;
    if reply.is_some() || !net.is_silent(witness) {
        return reply;
    }
    for node in detours(net, view, witness) {
        let detour = R::Wrapped::from(Detour { witness, call: call.clone() });
        if let Some(Some(reply)) = call_while_alive(net, node, detour).await {
            return Some(reply);
        }
    }
    None
}

/// The witness checks the call's revision and its own seat, whoever brings the call.
pub async fn pass_on<R: Request>(net: &Net, detour: Detour<R>) -> Option<R::Reply> {
    if net.is_silent(detour.witness) {
        return None;
    }
    call_while_alive(net, detour.witness, detour.call).await
}

/// A node that an operator evicts may be stolen, so no proof rests on its word.
fn detours(net: &Net, view: &ClusterView, witness: NodeId) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(view.nodes.keys().copied().filter(|&node| {
        view.is_storage(node)
            && view.is_up(node)
            && node.is_apart_from(&[net.me(), witness])
            && !view.is_denied_keys(node)
            && !view.is_abandoned(node)
    }));
    nodes.shuffle(&mut rand::rng());
    nodes.into_iter().filter(|node| !net.is_silent(*node)).take(DETOURS_TRIED).collect()
}

/// A busy node gets a long time, a frozen one does not.
async fn call_while_alive<R: Request>(net: &Net, node: NodeId, request: R) -> Option<R::Reply> {
    let silent = async {
        loop {
            sleep(CHECK_PEER_EVERY).await;
            if net.is_silent(node) {
                return;
            }
        }
    };
    tokio::select! {
        reply = net.call(node, request, CALL_TIMEOUT) => reply.ok(),
        () = silent => None,
    }
}

#[cfg(test)]
mod tests {
    use keyfall_key_client::FakeKeyService;
    use keyfall_net::Role;
    use keyfall_net::memory::Network;
    use keyfall_proto::view::{Condition, Membership, NodeKind};
    use keyfall_types::TenantId;

    use super::*;

    #[tokio::test]
    async fn rule_4_no_node_that_is_being_sent_away_speaks_for_a_witness() {
        let nodes = [1, 2, 3, 4, 5, 6, 7].map(NodeId);
        let [me, witness, barred, abandoned, evicted, down, sound] = nodes;
        let mut view = FakeKeyService::view(&nodes, TenantId(1), 1);
        nodes.iter().for_each(|id| view.nodes[id].kind = NodeKind::Storage);
        view.conditions.insert(barred, Condition { barred: true, ..Condition::default() });
        view.conditions.insert(abandoned, Condition { abandoned: true, ..Condition::default() });
        view.nodes[&evicted].membership = Membership::Evicted;
        view.nodes[&down].up = false;
        assert_eq!(detours(&Network::new(1).join(me, Role::Storage), &view, witness), [sound]);
    }
}
