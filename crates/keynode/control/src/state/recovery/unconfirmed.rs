//! A restore from before format 4, when no disk has stored a view (rule 14).
//!
//! Nothing then shows which nodes, tokens and access keys were sent away after the backup. So control
//! goes on gathering, and obeys only whoever restored it, until they have done that again and said so.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{Administer, Administration, Blocker, NodeChange};
use keyfall_proto::view::{ClusterView, Group, GroupMember, NodeKind};
use keyfall_types::{FormatVersion, NodeId};

use super::Recovery;
use crate::state::{Command, Members, invalid};

impl Recovery {
    /// Whether a restore of this state may find no later view on the disks, and so need an
    /// operator's confirmation.
    pub fn may_need_confirmation(&self, view: &ClusterView) -> bool {
        view.format < FormatVersion::V4 || view.restoration.confirmer.is_some()
    }

    /// Whether control waits only for an operator. Every disk has answered or was given up, and
    /// none had a view.
    pub fn awaits_confirmation(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.awaits_confirmation)
    }

    fn was_confirmed(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| recall.was_confirmed)
    }

    /// Whether control obeys this order while it waits for a confirmation. It obeys those that only
    /// take a right away, and the one that ends the wait.
    pub(in crate::state) fn serves_confirmation(&self, command: &Command) -> bool {
        let is_needed = match command {
            Command::RevokeAccessKey { .. } => true,
            Command::ChangeNode { change, .. } => *change == NodeChange::Evict,
            Command::Administer(Administer { order, change }) => match change {
                // The operator must keep their own token, since no other could confirm.
                Administration::SetAdmin { name, token_hash: None } => *name != order.actor,
                change => matches!(change, Administration::ConfirmAccessKeys(())),
            },
            _ => false,
        };
        is_needed && self.awaits_confirmation()
    }

    pub(super) fn confirmation_blocker(&self) -> Option<Blocker> {
        let advice = "Control was restored from before format 4, and cannot know which nodes were evicted \
                      since, nor which admin tokens and access keys were withdrawn. It starts no storage \
                      node, serves no client and obeys no other token until you have said. Start every \
                      node that belongs to the cluster, and see that `keyfall node list` has it. Then \
                      evict, remove and revoke the rest again, and run `keyfall access-key confirm`.";
        self.awaits_confirmation().then(|| Blocker::new("restore-unconfirmed", advice))
    }

    /// Whether this node joined after the backup and was not there for the confirmation, so that it
    /// may have been evicted. The same goes for a node that an earlier restored control never
    /// listed.
    pub(in crate::state) fn missed_confirmation(
        &self,
        members: &Members,
        id: NodeId,
        request: &Register,
    ) -> bool {
        let Some((recall, disk)) = self.recall.as_ref().zip(request.disk) else { return false };
        (recall.was_confirmed || disk.era.max(recall.unmarked_era) < recall.previous_era())
            && !members.contains_key(&id)
    }

    /// Whether a node that control has never heard of may have what this certificate is about.
    pub fn may_lack_nodes_at(&self, serial: u64) -> bool {
        self.recall.as_ref().and_then(|it| it.unlisted_nodes_after).is_some_and(|it| it < serial)
    }

    pub(in crate::state) fn check_confirmed(
        &self,
        view: &ClusterView,
        members: &Members,
        id: NodeId,
        request: &Register,
    ) -> ControlResult<()> {
        if request.kind != NodeKind::Storage && self.missed_confirmation(members, id, request) {
            return invalid(
                "control was restored without this key node, which may have been evicted; add a new one",
            );
        }
        // Only the storage nodes' disks can show an earlier restore whose confirmation it missed.
        let is_unheard =
            self.recall.as_ref().is_some_and(|it| it.is_gathering || !it.awaited.is_empty());
        let is_stranger = request.disk.is_some() && !members.contains_key(&id);
        if view.format >= FormatVersion::V5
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

    /// Whether the node may have left before the restore. An operator gave its disk up, and only
    /// the backup says that it has any group.
    pub(in crate::state) fn may_have_retired(&self, view: &ClusterView, id: NodeId) -> bool {
        self.was_confirmed()
            && self.recall.as_ref().is_some_and(|recall| recall.given_up.contains(&id))
            && !self.has_started_since_restore(view, id)
    }

    /// The evicted members that are replaced with no copying, as too few others are left to copy from.
    pub fn retired_members(
        &self,
        view: &ClusterView,
        group: &Group,
    ) -> impl Iterator<Item = NodeId> {
        let is_short = group.witnesses().filter(|id| !self.may_have_retired(view, *id)).count()
            < group.code().majority();
        group.members.into_iter().map(|GroupMember { node, .. }| node).filter(move |id| {
            is_short && self.may_have_retired(view, *id) && view.condition(*id).barred
        })
    }

    /// Returns whether control was waiting for an operator's confirmation.
    pub(in crate::state) fn note_confirmation(&mut self, view: &mut ClusterView) -> bool {
        let was_awaited = view.restoration.confirmer.take().is_some();
        if was_awaited {
            // No disk says whether the credential key was replaced after the backup, as for a leak.
            let next = view.next_credential_key().map(|(_, version)| version);
            self.note_credential_version(next.unwrap_or_default());
            self.recall_mut().was_confirmed = true;
        }
        was_awaited
    }
}
