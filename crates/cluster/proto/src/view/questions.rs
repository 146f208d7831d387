//! The questions that control and its planner answer from the view alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keyfall_types::{FormatVersion, GroupId, KeyVersion, NodeId, Revision, Start, TenantId};

use super::{
    ClusterView, Code, Group, Membership, Node, NodeKind, Stolen, Tenant, Theft, count_nodes,
};
use crate::control::{ControlError, ControlResult};
use crate::keys::CREDENTIAL_KEY;

/// No disk has this number. In an order it stands for all the disks that the node has as the order is
/// applied, so none can join in between.
pub const EVERY_DISK: u8 = u8::MAX;

impl ClusterView {
    /// The nodes of these names, and the members of these zones.
    pub fn nodes_meant(
        &self,
        names: &[String],
        zones: &[String],
    ) -> ControlResult<BTreeSet<NodeId>> {
        if names.is_empty() && zones.is_empty() {
            return Err(ControlError::Invalid("name a node or a zone".into()));
        }
        let mut meant = BTreeSet::new();
        for name in names {
            meant.extend(self.members_meant_by(self.addressee(name)?));
        }
        for zone in zones {
            let mut nodes = self.nodes.iter().filter(|(_, node)| node.zone == *zone).peekable();
            if nodes.peek().is_none() {
                let why = format!("no node is in the zone {zone:?}; see `keyfall node list`");
                return Err(ControlError::NotFound(why));
            }
            meant.extend(nodes.map(|(id, _)| *id).filter(|id| !self.is_evicted(*id)));
        }
        Ok(meant)
    }

    /// The key voters that are abandoned, and have yet to be evicted.
    pub fn abandoned_voters(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.key_voters().filter(|id| self.is_abandoned(*id))
    }

    /// Whether a restored control would wait for this node's disk.
    pub fn would_be_asked(&self, id: NodeId) -> bool {
        let is_storage = self.nodes.get(&id).is_some_and(|it| it.kind == NodeKind::Storage);
        is_storage && !self.is_denied_keys(id)
    }

    pub fn check_release(&self, reads: FormatVersion) -> ControlResult<()> {
        let format = self.format;
        if reads < format {
            return Err(ControlError::Invalid(format!(
                "the cluster has format version {format}, but this release reads only {reads}; \
                 upgrade Keyfall on this node"
            )));
        }
        Ok(())
    }

    /// Whom an order for `name` is for: one member, or every disk of a node.
    pub fn addressee(&self, name: &str) -> ControlResult<NodeId> {
        let id = self.node_named(name)?;
        Ok(if self.nodes[&id].name == name { id } else { id.node().disk(EVERY_DISK).member() })
    }

    pub fn members_meant_by(&self, addressee: NodeId) -> Vec<NodeId> {
        match addressee.disk().number() {
            EVERY_DISK => self.disks_of(addressee.node()).collect(),
            _ => vec![addressee],
        }
    }

    /// The members that may be given groups.
    pub fn staying_disks(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.staying_storage().filter(|(id, _)| !self.condition(*id).catalog_only)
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

    pub fn groups_kept_on(&self, node: NodeId) -> impl Iterator<Item = (GroupId, &Group)> {
        let groups = self.groups.iter().map(|(id, group)| (*id, group));
        groups.filter(move |(_, group)| group.is_kept_on(node))
    }

    pub fn next_group(&self, code: Code) -> GroupId {
        self.origins(code).map_or(code.group_ids().start, |it| GroupId(it.end() + 1))
    }

    /// The seats of the largest group, which is the fewest nodes that must stay.
    pub fn most_seats(&self) -> usize {
        self.codes().max().unwrap_or_default().seats()
    }

    pub fn open_thefts(&self) -> impl Iterator<Item = (u64, &Theft)> {
        self.thefts.iter().filter(|(_, it)| it.is_open()).map(|(number, it)| (*number, &**it))
    }

    pub fn watched_thefts(&self) -> impl Iterator<Item = (u64, &Theft)> {
        let watched = self.thefts.iter().filter(|(_, it)| it.needs_watching());
        watched.map(|(number, it)| (*number, &**it))
    }

    pub fn name_of_stolen<'a>(&'a self, stolen: &'a Stolen) -> &'a str {
        match stolen {
            Stolen::Backup(place) => place,
            Stolen::KeyNode(id) | Stolen::StorageNode(id) => {
                self.nodes.get(id).map_or("a node that a restore has lost", |it| it.node_name())
            }
        }
    }

    /// Whether a thief still has this disk's node, even if the incident has closed.
    pub fn is_with_thief(&self, disk: NodeId) -> bool {
        self.thefts.values().any(|it| it.missing_node() == Some(disk.node().first_disk()))
    }

    /// Whether this storage node gets no start, lease, view or key: a thief has it, or its join token
    /// was withdrawn. A waiver of `shut-out` lets a member serve, and an operator who shares names
    /// with a leaving node lets it hand its copies over.
    pub fn is_locked_out(&self, disk: NodeId) -> bool {
        let id = disk.node().first_disk();
        let locks = |theft: &Theft| {
            theft.missing_node() == Some(id)
                && (!theft.is_left_uncontained()
                    || self.disks_of(id.node()).all(|disk| self.is_denied_keys(disk)))
        };
        self.condition(id).is_withdrawn
            || self.thefts.values().any(|it| locks(it))
                && self.is_storage(id)
                && !self.disks_of(id.node()).any(|disk| self.condition(disk).gets_names)
    }

    /// Those of [`super::Restoration::unconfirmed_key_nodes`] that have not been sent away.
    pub fn unconfirmed_key_nodes(&self) -> impl Iterator<Item = NodeId> {
        let all = self.restoration.unconfirmed_key_nodes.iter().copied();
        all.filter(|id| !self.is_evicted(*id) && !self.is_abandoned(*id))
    }

    /// Whether the disk left at the end of its drain, with no copies. A thief's word does not show that.
    pub fn has_left_drained(&self, disk: NodeId) -> bool {
        let condition = self.condition(disk);
        condition.was_drained && condition.has_erased_copies && !self.is_with_thief(disk)
    }

    pub fn stolen_disks(&self, theft: &Theft) -> Vec<NodeId> {
        theft.stolen().node().into_iter().flat_map(|id| self.disks_of(id.node())).collect()
    }

    pub fn token_names(&self) -> impl Iterator<Item = &str> {
        self.tokens().map(|(name, _)| name)
    }

    /// The name and the entry of each admin token that may work. That includes those which
    /// a restored control takes over from a key node's file at their next use.
    pub fn tokens(&self) -> impl Iterator<Item = (&str, &String)> {
        let later = self
            .restoration
            .later_admins
            .iter()
            .filter(|(name, _)| !self.admins.contains_key(*name));
        let known = self.admins.iter().filter_map(|(name, entry)| Some((name, entry.as_ref()?)));
        known.chain(later).map(|(name, entry)| (&**name, entry))
    }

    pub fn has_voters(&self, voters: &BTreeSet<NodeId>) -> bool {
        self.key_voters().eq(voters.iter().copied())
    }

    /// The next version of the key that S3 secrets derive from. `None` until the first is made.
    pub fn next_credential_key(&self) -> Option<(TenantId, KeyVersion)> {
        self.credential_key?;
        Some((CREDENTIAL_KEY.0, self.credential_version().next()))
    }

    /// Whether new access keys would be at risk too.
    pub fn is_credential_key_leaked(&self) -> bool {
        self.leaked_credential_version >= Some(self.credential_version())
    }

    /// The revision that the running command makes, if it changes the view.
    pub fn next_revision(&self) -> Revision {
        self.revision.next()
    }

    pub fn node_named(&self, name: &str) -> ControlResult<NodeId> {
        let found = self.nodes.iter().find(|(_, node)| node.goes_by(name));
        found.map(|(id, _)| *id).ok_or_else(|| {
            ControlError::NotFound(format!("no node is named {name:?}; see `keyfall node list`"))
        })
    }

    /// The storage nodes whose disks a proof must cover: all but the evicted.
    pub fn storage_members(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().map(|(id, node)| (*id, node)).filter(|(_, node)| {
            node.kind == NodeKind::Storage && node.membership != Membership::Evicted
        })
    }

    /// The storage nodes that may be given groups and ranges.
    pub fn staying_storage(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.storage_members().filter(|(_, node)| node.membership == Membership::Member)
    }

    /// The lease with 2% added, for clocks that run at different rates.
    pub fn longest_lease(&self) -> Duration {
        self.settings.lease * 51 / 50
    }

    /// What a node said longer ago than this no longer shows it as settled.
    pub fn longest_silence(&self) -> Duration {
        self.settings.lease * 3 / 5
    }

    pub fn is_present_start(&self, id: NodeId, start: Start) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.start == start)
    }

    pub fn awaits_disks(&self) -> bool {
        self.restoration.awaits_disks
    }

    pub fn tenant_mut(&mut self, id: TenantId) -> &mut Tenant {
        Arc::make_mut(&mut self.tenants[&id])
    }
}
