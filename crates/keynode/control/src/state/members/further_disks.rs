//! Storage nodes with several disks. Groups are on disks and ranges on nodes, never twice on one node.

use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::Register;
use keyfall_proto::operator::quoted;
use keyfall_proto::view::{ClusterView, MOST_DISKS, Membership, Node, NodeKind, disk_name};
use keyfall_types::{FormatVersion, NodeId, WholeNode};

use super::Members;
use crate::state::context::Context;
use crate::state::invalid;

impl Members {
    /// Keeps a resumed disk evicted until it starts, since only a start shows that it is still in
    /// its node's config. It then rejoins by itself, as any evicted disk does that no operator
    /// keeps out.
    pub(in crate::state) fn await_start_to_rejoin(&mut self, cx: &mut Context, id: NodeId) {
        if cx.view.format >= FormatVersion::V6 && !cx.view.is_evicted(id) {
            cx.view.nodes[&id].membership = Membership::Evicted;
            // A start that is only cut off has reported its erasure already, and would not again.
            self.records[&id].closed = true;
            self.publish_exit(cx, id);
        }
    }

    /// Refuses a further disk that does not belong to its node. A node's certificate speaks for all
    /// its disks, so a node that was sent away gets no new disk.
    pub(in crate::state) fn check_further_disk(
        &self,
        view: &ClusterView,
        id: NodeId,
        request: &Register,
    ) -> ControlResult<()> {
        if !id.is_further_disk() {
            return Ok(());
        } else if view.format < FormatVersion::V5 {
            return invalid("further disks need every node on this release; upgrade the rest");
        }
        let (disk, first) = (id.disk(), id.node().first_disk());
        let Some(node) = view.nodes.get(&first) else {
            return invalid("this disk can join once disk 0 of its node has");
        };
        let is_its_disk = (node.kind, request.kind) == (NodeKind::Storage, NodeKind::Storage)
            && disk.number() < MOST_DISKS
            && request.name == disk_name(node.node_name(), disk.number());
        if !is_its_disk {
            let name = node.node_name();
            return invalid(format!("this certificate belongs to {name:?}; check the config"));
        } else if self.records[&first].stays_out && !self.records.contains_key(&id) {
            let name = quoted(&node.name);
            return invalid(format!(
                "{name} was drained or evicted, so its node gets no new disk; see `keyfall node resume {name}`"
            ));
        }
        Ok(())
    }

    /// Once a node has further disks, its own name means them all, and so disk 0 needs another.
    pub(super) fn name_first_disk(
        &mut self,
        view: &mut ClusterView,
        node: WholeNode,
        last_serial: u64,
    ) {
        let first = node.first_disk();
        if view.disks_of(node).count() > 1 && view.nodes.contains_key(&first) {
            let name = disk_name(view.nodes[&first].node_name(), 0);
            view.nodes[&first].name = name;
            self.records[&first].renamed_after.get_or_insert(last_serial);
        }
    }

    /// The name that the node had when certificate `serial` was made. Addenda and attestations have
    /// the certificate's digest, so its names must not change.
    pub fn name_in_certificate(&self, view: &ClusterView, id: NodeId, serial: u64) -> String {
        let Some(node) = view.nodes.get(&id) else { return id.to_string() };
        let is_earlier = self.records[&id].renamed_after >= Some(serial);
        if is_earlier { node.node_name().into() } else { node.name.clone() }
    }
}

/// Gives all disks of the node the address and the zone of this one, even those that are down.
pub(super) fn take_disks_along(view: &mut ClusterView, id: NodeId) {
    let Node { address, zone, .. } = view.nodes[&id].clone();
    for disk in Vec::from_iter(view.disks_of(id.node())) {
        let known = &view.nodes[&disk];
        if (&known.address, &known.zone) != (&address, &zone) {
            let known = &mut view.nodes[&disk];
            (known.address, known.zone) = (address.clone(), zone.clone());
        }
    }
}
