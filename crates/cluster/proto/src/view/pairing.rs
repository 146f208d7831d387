//! Who confirms whose reads (rule 13).
//!
//! A leader's lone answer counts only if the leader, the gateway and the gateway's partner are three
//! nodes, none of which has left one pairing. So a leader that is silent can mislead nobody once one
//! node of every other pair has left it.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pairing {
    /// The view in which it began, which names it.
    pub since: Revision,
    /// Each gateway's partner. Without one it reads by quorum.
    pub partners: Arc<BTreeMap<NodeId, NodeId>>,
}

impl Pairing {
    /// A pair that may still take `leader`'s lone answers, or anyone's. `reached` gives a view that
    /// a node is known to have.
    pub fn holdout(
        &self,
        leader: Option<NodeId>,
        reached: impl Fn(NodeId) -> Revision,
        ended: Revision,
    ) -> Option<[NodeId; 2]> {
        let may_accept = |node: &NodeId| Some(*node) != leader && reached(*node) < ended;
        let mut pairs = self.partners.iter().map(|(gateway, partner)| [*gateway, *partner]);
        pairs.find(|pair| pair.iter().all(may_accept))
    }
}
