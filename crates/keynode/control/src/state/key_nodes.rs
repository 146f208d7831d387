//! The commands of format 2 that concern the key nodes' own keys and files.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::{CREDENTIAL_KEY, KeyHolder, KnownKeys, UNUSED_KEY};
use keyfall_proto::operator::{ArchiveAudit, RecordBackup, VoterList};
use keyfall_proto::view::ClusterView;
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, NodeId, Revision, Start, TenantId};
use serde::{Deserialize, Serialize};

use super::{About, CLUSTER_ACTOR, Command, Outcome, State};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyCommand {
    /// The command's new keys were spread to these disks.
    WithNewKeys(Vec<KeyHolder>, Box<Command>),
    AddClusterKey((TenantId, KeyVersion), Fingerprint),
    KnownKeys(NodeId, Start, BTreeMap<TenantId, KnownKeys>),
    Backup(RecordBackup),
    ArchiveAudit(ArchiveAudit),
    #[serde(with = "keyfall_types::only_v4")]
    ListVoters(VoterList),
    #[serde(with = "keyfall_types::only_v4")]
    OtherKeysFolder(NodeId),
    /// Comes before `KnownKeys` if one command cannot hold all, so the node is not yet heard.
    #[serde(with = "keyfall_types::only_v6")]
    SomeKnownKeys((NodeId, Start, BTreeMap<TenantId, KnownKeys>)),
}

impl KeyCommand {
    /// A node's report, in commands that the log can hold. Before format 6 it cannot be cut up.
    pub fn for_known_keys(
        node: NodeId,
        start: Start,
        known: BTreeMap<TenantId, KnownKeys>,
        format: keyfall_types::FormatVersion,
    ) -> Vec<Self> {
        const PIECE_BYTES: usize = 1 << 20;
        let most =
            if format >= keyfall_types::FormatVersion::V6 { PIECE_BYTES } else { usize::MAX };
        let (mut left, mut commands) = (known.into_iter().peekable(), Vec::new());
        loop {
            let piece = keyfall_types::until_bytes(&mut left, most).collect();
            if left.peek().is_none() {
                commands.push(Self::KnownKeys(node, start, piece));
                return commands;
            }
            commands.push(Self::SomeKnownKeys((node, start, piece)));
        }
    }
}

/// What control knows of the cluster's own keys beyond the view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterKeyRecord {
    /// When the newest was made.
    pub made: Revision,
    /// How many key nodes had left when the present credential key was made.
    former_key_nodes: usize,
    #[serde(default, with = "keyfall_types::since_v4")]
    voter_list: Option<VoterList>,
}

impl State {
    pub(super) fn key_command(&mut self, command: KeyCommand) -> ControlResult<Outcome> {
        match command {
            // A disk that was replaced or left meanwhile may have been counted toward the majority,
            // and no certificate would name it. The caller starts again, with other keys.
            KeyCommand::WithNewKeys(holders, _) if holders != self.view.key_holders() => {
                return Err(ControlError::NotLeader(None));
            }
            KeyCommand::WithNewKeys(_, command) => return self.dispatch_once(*command),
            KeyCommand::AddClusterKey(name, fingerprint) => self.add_cluster_key(name, fingerprint),
            KeyCommand::KnownKeys(node, start, known) => self.learn_keys(node, start, known, true),
            KeyCommand::SomeKnownKeys((node, start, known)) => {
                self.learn_keys(node, start, known, false)
            }
            KeyCommand::ListVoters(list) if self.has_voters(&list.voters) => {
                self.cluster_keys.voter_list = Some(list);
            }
            KeyCommand::ListVoters(_) => {}
            KeyCommand::OtherKeysFolder(node) => self.note_other_keys_folder(node)?,
            KeyCommand::Backup(record) => self.record_backup(record)?,
            KeyCommand::ArchiveAudit(order) => self.archive_audit(order),
        }
        Ok(Outcome::Done)
    }

    pub fn has_voters(&self, voters: &BTreeSet<NodeId>) -> bool {
        self.view.key_voters().eq(voters.iter().copied())
    }

    pub fn voter_list(&self) -> Option<&VoterList> {
        self.cluster_keys.voter_list.as_ref()
    }

    /// The next version of the key that S3 secrets derive from. `None` until the first is made.
    pub fn next_credential_key(&self) -> Option<(TenantId, KeyVersion)> {
        self.view.credential_key?;
        Some((CREDENTIAL_KEY.0, self.view.credential_version().next()))
    }

    /// Call it after [`Self::distrust_changes_since`]. The control that went on may have given that number to
    /// another key, because this one had leaked. So a restore replaces it.
    pub fn distrust_credential_key_since(&mut self, committed: &ClusterView) {
        let version = self.view.credential_version();
        if let Some(recall) =
            self.recall.as_mut().filter(|_| committed.credential_version() < version)
        {
            recall.credential_version = recall.credential_version.max(version.next());
        }
    }

    /// A key of its own that the cluster should make now.
    pub fn due_cluster_key(&self) -> Option<(TenantId, KeyVersion)> {
        if self.may_add_first_credential_key() {
            return Some(CREDENTIAL_KEY);
        }
        // A key node that has left may have kept the credential key.
        let has_left = self.view.former_key_nodes().count() > self.cluster_keys.former_key_nodes;
        // The one that had replaced it after a restored backup is lost.
        let is_outdated = self
            .recall
            .as_ref()
            .is_some_and(|it| it.credential_version > self.view.credential_version());
        self.next_credential_key()
            .filter(|_| has_left || is_outdated || self.is_credential_key_leaked())
    }

    /// Storage nodes store nothing without it. In format 4 it comes only with the first tenant.
    fn may_add_first_credential_key(&self) -> bool {
        self.view.credential_key.is_none() && self.view.format >= FormatVersion::V5
    }

    pub(super) fn add_cluster_key(
        &mut self,
        name: (TenantId, KeyVersion),
        fingerprint: Fingerprint,
    ) {
        if name == CREDENTIAL_KEY && self.may_add_first_credential_key() {
            self.cluster_keys.former_key_nodes = self.view.former_key_nodes().count();
            self.cluster_keys.made = self.next_revision();
            self.view.credential_key = Some(fingerprint);
            return;
        }
        let action = if Some(name) == self.next_credential_key() {
            self.cluster_keys.former_key_nodes = self.view.former_key_nodes().count();
            "replace-credential-key"
        } else if name == UNUSED_KEY && self.view.cluster_key(name).is_none() {
            "add-sealing-key"
        } else {
            return;
        };
        self.cluster_keys.made = self.next_revision();
        self.view.cluster_keys.insert(name, fingerprint);
        self.audit(CLUSTER_ACTOR, action, About::Cluster, fingerprint.to_string());
    }

    fn archive_audit(&mut self, ArchiveAudit { order, place, heads }: ArchiveAudit) {
        for head in heads {
            if !self.view.has_archived(&head.chain, head.entries) {
                let (chain, entries, hash) = (&head.chain, head.entries, &head.hash);
                let detail = format!("{entries} entries of {chain}, ending in {hash}, to {place}");
                self.audit(&order.actor, "audit-archive", About::Cluster, detail);
                self.view.archived_chains.insert(chain.clone(), head);
            }
        }
    }
}
