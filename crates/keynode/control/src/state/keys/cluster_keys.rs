//! The cluster's own keys, and the signed list of its voters.

use keyfall_proto::keys::{CREDENTIAL_KEY, UNUSED_KEY};
use keyfall_proto::operator::VoterList;
use keyfall_proto::view::ClusterView;
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, Revision, TenantId};
use serde::{Deserialize, Serialize};

use super::Keys;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Recovery};

/// What control knows of the cluster's own keys beyond the view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterKeyRecord {
    /// The revision that made the newest of them.
    pub made: Revision,
    /// How many key nodes had left when the present credential key was made.
    former_key_nodes: usize,
    #[serde(default, with = "keyfall_types::since_v4")]
    voter_list: Option<VoterList>,
}

impl Keys {
    pub fn voter_list(&self) -> Option<&VoterList> {
        self.cluster_keys.voter_list.as_ref()
    }

    /// The key for its own use that the cluster should make now, if any.
    pub fn due_cluster_key(
        &self,
        view: &ClusterView,
        recovery: &Recovery,
    ) -> Option<(TenantId, KeyVersion)> {
        if may_add_first_credential_key(view) {
            return Some(CREDENTIAL_KEY);
        }
        // A key node that has left may have kept the credential key.
        let has_left = view.former_key_nodes().count() > self.cluster_keys.former_key_nodes;
        // A lost control had replaced the credential key after the backup, and the new key is lost.
        let is_outdated = recovery.least_credential_version() > view.credential_version();
        view.next_credential_key()
            .filter(|_| has_left || is_outdated || view.is_credential_key_leaked())
    }

    pub(in crate::state) fn add_cluster_key(
        &mut self,
        cx: &mut Context,
        name: (TenantId, KeyVersion),
        fingerprint: Fingerprint,
    ) {
        if name == CREDENTIAL_KEY && may_add_first_credential_key(cx.view) {
            self.cluster_keys.former_key_nodes = cx.view.former_key_nodes().count();
            self.cluster_keys.made = cx.view.next_revision();
            cx.view.credential_key = Some(fingerprint);
            return;
        }
        let action = if Some(name) == cx.view.next_credential_key() {
            self.cluster_keys.former_key_nodes = cx.view.former_key_nodes().count();
            "replace-credential-key"
        } else if name == UNUSED_KEY && cx.view.cluster_key(name).is_none() {
            "add-sealing-key"
        } else {
            return;
        };
        self.cluster_keys.made = cx.view.next_revision();
        cx.view.cluster_keys.insert(name, fingerprint);
        cx.audit(CLUSTER_ACTOR, action, About::Cluster, fingerprint.to_string());
    }

    /// Keeps the signed list, unless the voters have changed since it was made.
    pub(in crate::state) fn list_voters(&mut self, view: &ClusterView, list: VoterList) {
        if view.has_voters(&list.voters) {
            self.cluster_keys.voter_list = Some(list);
        }
    }

    /// The revision that made the newest of the cluster's own keys.
    pub(in crate::state) fn newest_cluster_key(&self) -> Revision {
        self.cluster_keys.made
    }
}

/// Whether the first credential key is due. Storage nodes store nothing without it. In format 4 it
/// comes only with the first tenant.
fn may_add_first_credential_key(view: &ClusterView) -> bool {
    view.credential_key.is_none() && view.format >= FormatVersion::V5
}
