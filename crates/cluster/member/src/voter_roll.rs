//! The key voters that a node has heard of, and whether they may go on without a silent one. It is
//! for voters that may have forgotten either (rule 11).

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::requests;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RolledNode {
    pub name: String,
    pub address: String,
}

/// A key node never returns once it has left, so rolls of any age merge into the present one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VoterRoll {
    pub voters: BTreeMap<NodeId, RolledNode>,
    left: BTreeSet<NodeId>,
    /// The setting, in the newest of the views. `None` from a node that has no view.
    trust_syncs: Option<(Revision, bool)>,
    /// Those of the newest view, which may know of yet later voters.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub witnesses: BTreeMap<NodeId, RolledNode>,
}

/// The storage nodes that may have stored a view which the key voters have forgotten. One that had not
/// started by `view` may have done so since.
pub fn witnesses(view: &ClusterView) -> BTreeSet<NodeId> {
    let is_gone = |id| view.is_evicted(id) || view.is_abandoned(id);
    view.nodes.keys().copied().filter(|id| view.is_storage(*id) && !is_gone(*id)).collect()
}

impl VoterRoll {
    pub fn of(view: &ClusterView) -> Self {
        let rolled = |id| {
            let node = &view.nodes[&id];
            (id, RolledNode { name: node.name.clone(), address: node.address.clone() })
        };
        Self {
            voters: view.key_voters().map(rolled).collect(),
            left: view.former_key_nodes().collect(),
            trust_syncs: Some((view.revision, view.settings.trust_syncs)),
            witnesses: witnesses(view).into_iter().map(rolled).collect(),
        }
    }

    pub fn trusts_syncs(&self) -> Option<bool> {
        self.trust_syncs.map(|(_, trusts)| trusts)
    }

    pub fn merge(&mut self, other: Self) {
        if other.trust_syncs > self.trust_syncs {
            (self.trust_syncs, self.witnesses) = (other.trust_syncs, other.witnesses);
        }
        self.left.extend(other.left);
        for (id, voter) in other.voters {
            self.voters.entry(id).or_insert(voter);
        }
        self.voters.retain(|id, _| !self.left.contains(id));
    }
}

/// A storage node answers from its stored view, and a key voter from the end of its log. One that
/// cannot read that answers `None`.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetVoterRoll;

requests! {
    GetVoterRoll => Option<VoterRoll>, "member.voter-roll", Consensus, [Key], OPEN_TO_EVICTED;
}
