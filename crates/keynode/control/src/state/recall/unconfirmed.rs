//! A restore from before format 4, when no disk has stored a view (rule 14).
//!
//! Nothing then shows which nodes, tokens and access keys were sent away after the backup. So control
//! goes on gathering, and obeys only whoever restored it, until they have done that again and said so.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{Administer, Administration, Blocker, NodeChange};
use keyfall_proto::settings::Founder;
use keyfall_proto::view::{Group, GroupMember, NodeKind};
use keyfall_types::{FormatVersion, NodeId};

use crate::state::{About, CLUSTER_ACTOR, Command, Reason, State, check_name, invalid};

impl State {
    /// Of a backup: whether a restore of it may find no later view.
    pub fn may_need_confirmation(&self) -> bool {
        self.format() < FormatVersion::V4 || self.view.restoration.confirmer.is_some()
    }

    /// Every disk has answered or was given up, and none had a view.
    pub fn awaits_confirmation(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.awaits_confirmation)
    }

    fn was_confirmed(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.was_confirmed)
    }

    /// The orders that only take a right away, and the one that ends the wait.
    pub(super) fn serves_confirmation(&self, command: &Command) -> bool {
        let is_needed = match command {
            Command::RevokeAccessKey { .. } => true,
            Command::ChangeNode { change, .. } => *change == NodeChange::Evict,
            Command::Administer(Administer { order, change }) => match change {
                // No other token could confirm.
                Administration::SetAdmin { name, token_hash: None } => *name != order.actor,
                change => matches!(change, Administration::ConfirmAccessKeys(())),
            },
            _ => false,
        };
        is_needed && self.awaits_confirmation()
    }

    pub(in crate::state) fn confirm(&mut self) {
        if self.view.restoration.confirmer.take().is_some() {
            // No disk says whether the credential key was replaced after the backup, as for a leak.
            let next = self.next_credential_key().map(|(_, version)| version);
            let recall = self.recall_mut();
            recall.credential_version = recall.credential_version.max(next.unwrap_or_default());
            recall.was_confirmed = true;
            self.count_answers();
        }
    }

    pub(super) fn confirmation_blocker(&self) -> Option<Blocker> {
        let advice = "Control was restored from before format 4, and cannot know which nodes were evicted \
                      since, nor which admin tokens and access keys were withdrawn. It starts no storage \
                      node, serves no client and obeys no other token until you have said. Start every \
                      node that belongs to the cluster, and see that `keyfall node list` has it. Then \
                      evict, remove and revoke the rest again, and run `keyfall access-key confirm`.";
        self.awaits_confirmation().then(|| Blocker::new("restore-unconfirmed", advice))
    }

    /// A storage node that joined after the backup is listed, so that the operator confirms it too.
    pub(super) fn list_for_confirmation(&mut self, node: Founder) {
        if self.view.restoration.confirmer.is_some()
            && !self.nodes.contains_key(&node.id)
            && check_name("node", &node.name).is_ok()
            && self.node_named(&node.name).is_err()
        {
            self.audit(CLUSTER_ACTOR, "node-join", About::Cluster, &node.name);
            self.add_node(node);
        }
    }

    /// It joined after the backup, and was not there for the confirmation. So it may have been evicted.
    /// The same goes for a node that an earlier restored control never listed.
    pub(in crate::state) fn missed_confirmation(&self, id: NodeId, request: &Register) -> bool {
        let Some((recall, disk)) = self.recall.as_ref().zip(request.disk) else { return false };
        (recall.was_confirmed || disk.era.max(recall.unmarked_era) < recall.previous_era())
            && !self.nodes.contains_key(&id)
    }

    /// Whether a node that control has never heard of may have what this certificate is about.
    pub fn may_lack_nodes_at(&self, serial: u64) -> bool {
        self.recall.as_ref().and_then(|it| it.unlisted_nodes_after).is_some_and(|it| it < serial)
    }

    pub(in crate::state) fn check_confirmed(
        &self,
        id: NodeId,
        request: &Register,
    ) -> ControlResult<()> {
        if request.kind != NodeKind::Storage && self.missed_confirmation(id, request) {
            return invalid(
                "control was restored without this key node, which may have been evicted; add a new one",
            );
        }
        // Only the storage nodes' disks can show an earlier restore whose confirmation it missed.
        let is_unheard =
            self.recall.as_ref().is_some_and(|it| it.is_gathering || !it.awaited.is_empty());
        let is_stranger = request.disk.is_some() && !self.nodes.contains_key(&id);
        if self.format() >= FormatVersion::V5
            && request.kind != NodeKind::Storage
            && is_stranger
            && is_unheard
            && !self.awaits_confirmation()
        {
            let why = "it was restored without this key node, and first waits for the storage nodes; \
                       see `keyfall status`";
            return Err(ControlError::Unavailable(why.into()));
        }
        Ok(())
    }

    /// It gets no key, but hands over the copies that it has. `node resume` keeps it.
    pub(in crate::state) fn bar_unconfirmed(&mut self, id: NodeId) {
        let detail = format!("{}, which the restore lacked", self.view.nodes[&id].name);
        self.audit(CLUSTER_ACTOR, "evict", About::Cluster, detail);
        self.nodes[&id].stays_out = true;
        self.begin_departure(CLUSTER_ACTOR, id, Reason::Evict);
    }

    /// Its disk was given up, and only the backup says that it has any group.
    pub fn may_have_retired(&self, id: NodeId) -> bool {
        self.was_confirmed()
            && self.recall.as_ref().is_some_and(|recall| recall.given_up.contains(&id))
            && !self.has_started_since_restore(id)
    }

    /// The evicted members that are replaced with no copying, as too few others are left to copy from.
    pub fn retired_members(&self, group: &Group) -> impl Iterator<Item = NodeId> {
        let is_short = group.witnesses().filter(|id| !self.may_have_retired(*id)).count()
            < group.code().majority();
        group.members.into_iter().map(|GroupMember { node, .. }| node).filter(move |id| {
            is_short && self.may_have_retired(*id) && self.view.condition(*id).barred
        })
    }
}
