//! Storage nodes with several disks. Groups are on disks and ranges on nodes, never twice on one node.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{NodeChange, Order, quoted};
use keyfall_proto::view::{MOST_DISKS, Membership, Node, NodeKind, count_nodes, disk_name};
use keyfall_types::{FormatVersion, NodeId};

use super::{About, State, invalid};

/// No disk has this number. In an order it stands for all that the node has as the order is applied,
/// so none can join in between.
const EVERY_DISK: u8 = u8::MAX;

impl State {
    /// Whom an order for `name` is for: one member, or every disk of a node.
    pub fn addressee(&self, name: &str) -> ControlResult<NodeId> {
        let id = self.node_named(name)?;
        Ok(if self.view.nodes[&id].name == name { id } else { id.with_disk(EVERY_DISK) })
    }

    pub fn members_meant_by(&self, addressee: NodeId) -> Vec<NodeId> {
        match addressee.disk() {
            EVERY_DISK => self.view.disks_beside(addressee).collect(),
            _ => vec![addressee],
        }
    }

    /// An order for a node holds for all its disks or for none.
    pub(super) fn change_node(
        &mut self,
        order: &Order,
        addressee: NodeId,
        change: NodeChange,
    ) -> ControlResult<()> {
        let disks = self.members_meant_by(addressee);
        if change == NodeChange::Drain && !self.drain_gaps(&disks).is_empty() {
            let first = &self.view.nodes[&disks[0]];
            let name = if disks.len() > 1 { first.node_name() } else { &first.name }.to_owned();
            self.audit(&order.actor, "drain-refused", About::Cluster, name);
            return Err(ControlError::Blocked(Vec::new()));
        } else if addressee.disk() != EVERY_DISK {
            return self.change_member(order, addressee, change);
        }
        let before = self.clone();
        let (view, runs) = (&before.view, disks.iter().any(|id| self.is_up(*id)));
        // It may be down only because it gets no sealing key once it is erased. From format 6 it
        // rejoins only as it starts, so it need not have left with its node.
        let is_shut_out = |id: NodeId| {
            view.condition(id).has_erased_all
                && (view.is_evicted(id.node())
                    || view.condition(id.node()).barred
                    || view.format >= FormatVersion::V6)
        };
        // A disk that has failed or was taken out keeps its own fate.
        let mut meant = disks.iter().filter(|id| match change {
            NodeChange::Drain => !view.condition(**id).barred || !id.is_further_disk(),
            NodeChange::Resume => {
                view.is_up(**id) || !runs || !before.nodes[*id].stays_out || is_shut_out(**id)
            }
            _ => true,
        });
        let outcome = meant.try_for_each(|id| {
            self.change_member(order, *id, change)?;
            if id.is_further_disk() && view.is_evicted(*id) && !view.is_up(*id) {
                self.await_start_to_rejoin(*id);
            }
            Ok(())
        });
        if outcome.is_err() {
            *self = before.clone();
        }
        if let Err(ControlError::Blocked(_)) = outcome {
            let action = if change.evicts() { "evict-refused" } else { "drain-refused" };
            self.audit(&order.actor, action, About::Cluster, view.nodes[&disks[0]].node_name());
        }
        outcome
    }

    /// Only a start shows that the disk is still in its node's config. It then rejoins by itself, as
    /// any evicted disk does that no operator keeps out.
    fn await_start_to_rejoin(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 && !self.view.is_evicted(id) {
            self.view.nodes[&id].membership = Membership::Evicted;
            // A start that is only cut off has reported its erasure already, and would not again.
            self.nodes[&id].closed = true;
            self.publish_exit(id);
        }
    }

    /// A node's certificate speaks for any disk of it. So one that was sent away must not come back as a new disk.
    pub(super) fn check_further_disk(&self, id: NodeId, request: &Register) -> ControlResult<()> {
        if !id.is_further_disk() {
            return Ok(());
        } else if self.format() < FormatVersion::V5 {
            return invalid("further disks need every node on this release; upgrade the rest");
        }
        let Some(node) = self.view.nodes.get(&id.node()) else {
            return invalid("this disk can join once disk 0 of its node has");
        };
        let is_its_disk = (node.kind, request.kind) == (NodeKind::Storage, NodeKind::Storage)
            && id.disk() < MOST_DISKS
            && request.name == disk_name(node.node_name(), id.disk());
        if !is_its_disk {
            let name = node.node_name();
            return invalid(format!("this certificate belongs to {name:?}; check the config"));
        } else if self.nodes[&id.node()].stays_out && !self.nodes.contains_key(&id) {
            let name = quoted(&node.name);
            return invalid(format!(
                "{name} was drained or evicted, so its node gets no new disk; see `keyfall node resume {name}`"
            ));
        }
        Ok(())
    }

    /// Once a node has further disks, its own name means them all, and so disk 0 needs another.
    pub(super) fn name_first_disk(&mut self, beside: NodeId) {
        let first = beside.node();
        if self.view.disks_beside(first).count() > 1 && self.view.nodes.contains_key(&first) {
            let name = disk_name(self.view.nodes[&first].node_name(), 0);
            self.view.nodes[&first].name = name;
            self.nodes[&first].renamed_after.get_or_insert(self.last_serial);
        }
    }

    /// Addenda and attestations have a certificate's digest, so it keeps the names of its time.
    pub fn name_in_certificate(&self, id: NodeId, serial: u64) -> String {
        let Some(node) = self.view.nodes.get(&id) else { return id.to_string() };
        let is_earlier = self.nodes[&id].renamed_after >= Some(serial);
        if is_earlier { node.node_name().into() } else { node.name.clone() }
    }

    /// A node's disks are in one place, even those that are down.
    pub(super) fn take_disks_along(&mut self, id: NodeId) {
        let Node { address, zone, .. } = self.view.nodes[&id].clone();
        for disk in Vec::from_iter(self.view.disks_beside(id)) {
            let known = &self.view.nodes[&disk];
            if (&known.address, &known.zone) != (&address, &zone) {
                let known = &mut self.view.nodes[&disk];
                (known.address, known.zone) = (address.clone(), zone.clone());
            }
        }
    }

    /// The members that may be given groups.
    pub fn staying_disks(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.staying_storage().filter(|(id, _)| !self.view.condition(*id).catalog_only)
    }

    /// Over how many nodes both groups and ranges could be spread, if these disks were `gone` too.
    pub fn count_staying_nodes(&self, gone: &[NodeId]) -> usize {
        let other = |(id, _)| (!gone.contains(&id)).then_some(id);
        let for_groups = count_nodes(self.staying_disks().filter_map(other));
        for_groups.min(self.staying_nodes().filter_map(other).count())
    }

    /// The members that may be given ranges.
    pub fn staying_nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.staying_storage().filter(|(id, _)| !id.is_further_disk())
    }
}
