//! The present pairing, and the earlier ones that some pair may not have left (rule 13).

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_proto::view::Pairing;
use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::State;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextPairing {
    /// The pairing that it replaces.
    pub after: Revision,
    pub partners: BTreeMap<NodeId, NodeId>,
    /// Earlier pairings that one node of every pair has left.
    pub forget: Vec<Revision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedPairing {
    pub pairing: Pairing,
    /// The first view without it.
    pub ended: Revision,
}

impl State {
    pub(super) fn pair_anew(&mut self, next: NextPairing) {
        if next.after == self.view.pairing.since {
            self.ended_pairings.retain(|old| !next.forget.contains(&old.pairing.since));
            self.replace_pairing(next.partners);
        }
    }

    fn replace_pairing(&mut self, partners: BTreeMap<NodeId, NodeId>) {
        let since = self.next_revision();
        let next = Pairing { since, partners: Arc::new(partners) };
        let pairing = std::mem::replace(&mut self.view.pairing, next);
        self.ended_pairings.push_back(EndedPairing { pairing, ended: since });
    }

    /// An operator's order stands in for the word of a node that is down, so that a pair which is
    /// lost for good holds up no range.
    pub(super) fn give_up_pairs_of(&mut self, node: NodeId) {
        if self.is_up(node) {
            return;
        }
        if self.view.pairing.partners.contains_key(&node) {
            self.replace_pairing(BTreeMap::new());
        }
        for old in self.ended_pairings.iter_mut() {
            let partners = Arc::make_mut(&mut old.pairing.partners);
            partners.retain(|gateway, partner| ![*gateway, *partner].contains(&node));
        }
    }

    /// A restored control does not know the pairings since its backup. Its own must not come back.
    pub(super) fn forget_pairings(&mut self) {
        if self.view.pairing != Pairing::default() {
            self.replace_pairing(BTreeMap::new());
            self.ended_pairings.clear();
        }
    }
}
