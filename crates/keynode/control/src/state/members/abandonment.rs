//! An operator gives up dead nodes for good.
//!
//! The order ends every wait for their word, and nothing else: a storage node still leaves only
//! after a survey, and a key voter once the others hold its keys and its audit.

use std::time::Duration;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{AbandonedNodes, Blocker};
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;

use super::Members;
use crate::state::Clock;
use crate::state::audit::About;
use crate::state::context::Context;

pub fn node_is_up(name: &str) -> Blocker {
    let advice = "Only a dead node can be abandoned. Stop it first, or move its data off with \
                  `keyfall node drain` or `keyfall node evict`, which lose nothing.";
    Blocker::new("node-up", advice).on(name)
}

impl Members {
    /// The running voters whose audit is level with no other voter's. A voter that may have lost
    /// entries reports that until it has fetched from enough others.
    pub fn voters_refilling_audit(&self, view: &ClusterView) -> impl Iterator<Item = NodeId> {
        let has_peers = view.key_voters().nth(1).is_some();
        let running = view.key_voters().filter(|id| view.is_up(*id) && !view.is_abandoned(*id));
        running.filter(move |id| has_peers && self.records[id].keys.audit_level_with.is_empty())
    }

    pub fn time_since_interruption(&self, clock: &Clock, id: NodeId) -> Duration {
        clock.now().since(self.records[&id].interrupted_at)
    }

    /// Refuses an order that names an unknown or a running node, or that would leave too few voters.
    pub(in crate::state) fn check_abandonment(
        &self,
        view: &ClusterView,
        order: &AbandonedNodes,
    ) -> ControlResult<()> {
        if let Some(id) = order.nodes.iter().find(|id| !self.records.contains_key(*id)) {
            return Err(ControlError::NotFound(format!("there is no node {id}")));
        }
        let blockers = abandonment_blockers(view, order);
        if !blockers.is_empty() {
            return Err(ControlError::Blocked(blockers));
        }
        Ok(())
    }

    /// Returns false if the node was abandoned already.
    pub(in crate::state) fn mark_abandoned(
        &mut self,
        cx: &mut Context,
        actor: &str,
        id: NodeId,
    ) -> bool {
        // `node resume` leaves a node marked as abandoned, but ends its departure. The order then
        // applies again.
        if cx.view.is_abandoned(id) && self.records[&id].stays_out {
            return false;
        }
        let node = cx.view.nodes[&id].clone();
        cx.audit(actor, "abandon", About::Cluster, node.name);
        cx.change_condition(id, |condition| condition.abandoned = true);
        self.keep_out(cx, id);
        let record = &mut self.records[&id];
        // The node may only be cut off, and must get no lease when the link is mended.
        record.closed = true;
        record.former_disks.forbid_resuming();
        true
    }
}

fn abandonment_blockers(view: &ClusterView, order: &AbandonedNodes) -> Vec<Blocker> {
    let is_gone = |id: &NodeId| order.nodes.contains(id) || view.is_abandoned(*id);
    let running = order
        .nodes
        .iter()
        .filter(|id| view.is_up(**id) && !view.is_abandoned(**id) && !order.is_in_effect);
    let mut blockers: Vec<_> = running.map(|id| node_is_up(&view.nodes[id].name)).collect();
    let (gone, left): (Vec<_>, Vec<_>) = view.key_voters().partition(is_gone);
    if gone.len() >= left.len() {
        let advice = "Most voting key nodes must remain. Start one of these, even on an empty \
                          disk, or first add voters with `keyfall node add --role key`.";
        let names = gone.iter().map(|id| &view.nodes[id].name);
        blockers.extend(names.map(|name| Blocker::new("too-few-nodes", advice).on(name)));
    }
    blockers
}
