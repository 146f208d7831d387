//! An operator gives up dead nodes for good.
//!
//! The order ends every wait for their word, and nothing else: a storage node still leaves only
//! after a survey, and a key voter once the others hold its keys and its audit.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{AbandonedNodes, Blocker};
use keyfall_proto::view::NodeKind;
use keyfall_types::NodeId;

use super::{About, Reason, State, invalid};

impl State {
    /// The nodes of these names, and the members of these zones.
    pub fn nodes_meant(
        &self,
        names: &[String],
        zones: &[String],
    ) -> ControlResult<BTreeSet<NodeId>> {
        if names.is_empty() && zones.is_empty() {
            return invalid("name a node or a zone");
        }
        let mut meant = BTreeSet::new();
        for name in names {
            meant.extend(self.members_meant_by(self.addressee(name)?));
        }
        for zone in zones {
            let mut nodes =
                self.view.nodes.iter().filter(|(_, node)| node.zone == *zone).peekable();
            if nodes.peek().is_none() {
                let why = format!("no node is in the zone {zone:?}; see `keyfall node list`");
                return Err(ControlError::NotFound(why));
            }
            meant.extend(nodes.map(|(id, _)| *id).filter(|id| !self.view.is_evicted(*id)));
        }
        Ok(meant)
    }

    /// A key voter that is abandoned, and has yet to be evicted.
    pub fn abandoned_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.view.key_voters().filter(|id| self.view.is_abandoned(*id))
    }

    /// The voters that run, but whose audit is level with no other's. One that may have lost entries
    /// reports that until it has fetched from enough others.
    pub fn voters_refilling_audit(&self) -> impl Iterator<Item = NodeId> + '_ {
        let has_peers = self.view.key_voters().nth(1).is_some();
        let running =
            self.view.key_voters().filter(|id| self.is_up(*id) && !self.view.is_abandoned(*id));
        running.filter(move |id| has_peers && self.nodes[id].keys.audit_level_with.is_empty())
    }

    pub fn time_since_interruption(&self, id: NodeId) -> Duration {
        self.now.since(self.nodes[&id].interrupted_at)
    }

    fn abandonment_blockers(&self, order: &AbandonedNodes) -> Vec<Blocker> {
        let is_gone = |id: &NodeId| order.nodes.contains(id) || self.view.is_abandoned(*id);
        let running = order
            .nodes
            .iter()
            .filter(|id| self.is_up(**id) && !self.view.is_abandoned(**id) && !order.is_in_effect);
        let mut blockers: Vec<_> =
            running.map(|id| node_is_up(&self.view.nodes[id].name)).collect();
        let (gone, left): (Vec<_>, Vec<_>) = self.view.key_voters().partition(is_gone);
        if gone.len() >= left.len() {
            let advice = "Most voting key nodes must remain. Start one of these, even on an empty \
                          disk, or first add voters with `keyfall node add --role key`.";
            let names = gone.iter().map(|id| &self.view.nodes[id].name);
            blockers.extend(names.map(|name| Blocker::new("too-few-nodes", advice).on(name)));
        }
        blockers
    }

    pub(super) fn abandon(&mut self, actor: &str, order: &AbandonedNodes) -> ControlResult<()> {
        if let Some(id) = order.nodes.iter().find(|id| !self.nodes.contains_key(*id)) {
            return Err(ControlError::NotFound(format!("there is no node {id}")));
        }
        let blockers = self.abandonment_blockers(order);
        if !blockers.is_empty() {
            return Err(ControlError::Blocked(blockers));
        }
        let mut has_lost_witness = false;
        for &id in &order.nodes {
            // `node resume` leaves the mark, but takes the departure back.
            if self.view.is_abandoned(id) && self.nodes[&id].stays_out {
                continue;
            }
            let node = self.view.nodes[&id].clone();
            self.audit(actor, "abandon", About::Cluster, node.name);
            self.change_condition(id, |condition| condition.abandoned = true);
            let record = &mut self.nodes[&id];
            // It may only be cut off, and must get no lease when the link is mended.
            (record.closed, record.stays_out) = (true, true);
            record.former_disks.forbid_resuming();
            match node.kind {
                _ if self.view.is_evicted(id) => {}
                NodeKind::Storage => {
                    has_lost_witness = true;
                    self.give_up_pairs_of(id);
                    self.begin_departure(actor, id, Reason::Evict);
                }
                NodeKind::KeyLearner => self.evict(actor, id),
                NodeKind::KeyVoter => {}
            }
        }
        // A survey may have counted copies on these disks, or rows that only they had.
        if has_lost_witness {
            self.void_surveys();
        }
        Ok(())
    }
}

pub fn node_is_up(name: &str) -> Blocker {
    let advice = "Only a dead node can be abandoned. Stop it first, or move its data off with \
                  `keyfall node drain` or `keyfall node evict`, which lose nothing.";
    Blocker::new("node-up", advice).on(name)
}
