//! Replays the pairings of format 3. Nothing reads them, but each took a revision of the view.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_proto::view::Pairing;
use keyfall_types::{NodeId, Revision};
use serde::{Deserialize, Serialize};

use super::State;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextPairing {
    pub after: Revision,
    pub partners: BTreeMap<NodeId, NodeId>,
    pub forget: Vec<Revision>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedPairing {
    pub pairing: Pairing,
    pub ended: Revision,
}

impl State {
    pub(super) fn pair_anew(&mut self, next: NextPairing) {
        if next.after == self.view.pairing.since {
            self.replace_pairing(next.partners);
        }
    }

    fn replace_pairing(&mut self, partners: BTreeMap<NodeId, NodeId>) {
        let since = self.next_revision();
        self.view.pairing = Pairing { since, partners: Arc::new(partners) };
    }

    pub(super) fn give_up_pairs_of(&mut self, node: NodeId) {
        if !self.is_up(node) && self.view.pairing.partners.contains_key(&node) {
            self.replace_pairing(BTreeMap::new());
        }
    }

    pub(super) fn forget_pairings(&mut self) {
        if self.view.pairing != Pairing::default() {
            self.replace_pairing(BTreeMap::new());
        }
    }
}
