//! The key voters that a node has heard of, and whether they may go on without a silent one. It is
//! for voters that may have forgotten either (rule 11).

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::requests;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RolledVoter {
    pub name: String,
    pub address: String,
}

/// A key node never returns once it has left, so rolls of any age merge into the present one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VoterRoll {
    pub voters: BTreeMap<NodeId, RolledVoter>,
    left: BTreeSet<NodeId>,
    /// The setting, in the newest of the views. `None` from a node that has no view.
    trust_syncs: Option<(Revision, bool)>,
}

impl VoterRoll {
    pub fn of(view: &ClusterView) -> Self {
        let voter =
            |(id, address)| (id, RolledVoter { name: view.nodes[&id].name.clone(), address });
        let voters = view.voter_addresses().map(voter).collect();
        let trust_syncs = Some((view.revision, view.settings.trust_syncs));
        Self { voters, left: view.former_key_nodes().collect(), trust_syncs }
    }

    pub fn trusts_syncs(&self) -> Option<bool> {
        self.trust_syncs.map(|(_, trusts)| trusts)
    }

    pub fn merge(&mut self, other: Self) {
        self.trust_syncs = self.trust_syncs.max(other.trust_syncs);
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
